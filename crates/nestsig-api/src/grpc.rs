//! The gRPC transport.

use nestsig_proto::FILE_DESCRIPTOR_SET;
use nestsig_proto::limits::MAX_REQUEST_BYTES;
use nestsig_proto::v1::coordinator_server::{Coordinator, CoordinatorServer, SERVICE_NAME};
use nestsig_proto::v1::{self, call, reply};
use tonic::service::Routes;
use tonic::{Request, Response, Status, Streaming};
use tonic_reflection::server::Builder;

use crate::Api;
use crate::stream::ReplyStream;

pub(crate) fn build_router(api: Api, extra_routes: Routes) -> axum::Router {
    let configure_reflection = || {
        Builder::configure()
            .register_encoded_file_descriptor_set(FILE_DESCRIPTOR_SET)
            .with_service_name(SERVICE_NAME)
    };
    let invariant = "the build script writes a valid descriptor set";
    extra_routes
        .add_service(
            CoordinatorServer::new(GrpcService(api)).max_decoding_message_size(MAX_REQUEST_BYTES),
        )
        .add_service(configure_reflection().build_v1().expect(invariant))
        .add_service(configure_reflection().build_v1alpha().expect(invariant))
        .prepare()
        .into_axum_router()
}

struct GrpcService(Api);

/// Implements the service from a list of `method: CallVariant(RequestType) -> ResponseType`.
macro_rules! implement_coordinator {
    ($($method:ident: $variant:ident($request:ident) -> $response:ident,)*) => {
        #[tonic::async_trait]
        impl Coordinator for GrpcService {
            type StreamCallsStream = ReplyStream;

            async fn stream_calls(
                &self,
                request: Request<Streaming<v1::CallBatch>>,
            ) -> Result<Response<ReplyStream>, Status> {
                let (_, mut extensions, calls) = request.into_parts();
                Ok(Response::new(ReplyStream::new(self.0.clone(), extensions.remove(), calls)))
            }

            $(async fn $method(
                &self,
                request: Request<v1::$request>,
            ) -> Result<Response<v1::$response>, Status> {
                let (_, extensions, request) = request.into_parts();
                let request = call::Request::$variant(request);
                match self.0.execute_call(extensions.get(), request).await {
                    reply::Response::$response(response) => Ok(Response::new(response)),
                    reply::Response::Error(error) => Err(error.into()),
                    _ => Err(Status::internal(concat!("expected a ", stringify!($response)))),
                }
            })*
        }
    };
}

implement_coordinator! {
    get_key: GetKey(GetKeyRequest) -> Key,
    get_funding_key: GetFundingKey(GetFundingKeyRequest) -> FundingKey,
    sign: Sign(SignRequest) -> Session,
    sign_with_counterparty: SignWithCounterparty(CounterpartySignRequest) -> Session,
    get_session: GetSession(SessionRequest) -> Session,
    erase_session: EraseSession(SessionRequest) -> Erasure,
    reserve_nonce: ReserveNonce(ReserveNonceRequest) -> Reservation,
    get_nonce: GetNonce(NonceRequest) -> NonceStatus,
    release_nonce: ReleaseNonce(NonceRequest) -> NonceStatus,
    get_nonce_epoch: GetNonceEpoch(GetNonceEpochRequest) -> NonceEpoch,
    get_status: GetStatus(GetStatusRequest) -> CoordinatorStatus,
}
