//! The gRPC transport.

use std::sync::Arc;

use axum::middleware;
use nestsig_proto::FILE_DESCRIPTOR_SET;
use nestsig_proto::limits::MAX_REQUEST_BYTES;
use nestsig_proto::v1::coordinator_server::{Coordinator, CoordinatorServer, SERVICE_NAME};
use nestsig_proto::v1::{self, call, reply};
use tonic::service::Routes;
use tonic::{Request, Response, Status, Streaming};
use tonic_health::ServingStatus;
use tonic_health::pb::health_server::{self, HealthServer};
use tonic_health::server::{HealthReporter, HealthService};
use tonic_reflection::server::Builder;

use crate::Api;
use crate::metering::{RoutePolicy, Transport, meter_request};
use crate::origin::Origin;
use crate::server::FLOW_CONTROL_WINDOW_BYTES;
use crate::stream::ReplyStream;

pub(crate) fn build_router(api: Api, health: HealthReporter) -> axum::Router {
    let configure_reflection = || {
        Builder::configure()
            .register_encoded_file_descriptor_set(FILE_DESCRIPTOR_SET)
            .register_encoded_file_descriptor_set(tonic_health::pb::FILE_DESCRIPTOR_SET)
            .with_service_name(SERVICE_NAME)
            .with_service_name(health_server::SERVICE_NAME)
    };
    let invariant = "the build script writes a valid descriptor set";
    let transport =
        Transport { get_route_policy, encode_error: |error| Status::from(error.1).into_http() };
    let coordinator = CoordinatorServer::new(GrpcService(api.clone()));
    Routes::new(coordinator.max_decoding_message_size(MAX_REQUEST_BYTES))
        .add_service(
            HealthServer::new(HealthService::from_health_reporter(health))
                .max_decoding_message_size(MAX_REQUEST_BYTES),
        )
        .add_service(
            (configure_reflection().build_v1().expect(invariant))
                .max_decoding_message_size(MAX_REQUEST_BYTES),
        )
        .add_service(
            (configure_reflection().build_v1alpha().expect(invariant))
                .max_decoding_message_size(MAX_REQUEST_BYTES),
        )
        .into_axum_router()
        .layer(middleware::from_fn_with_state((api, transport), meter_request))
        .with_state(())
}

fn get_route_policy(path: &str) -> RoutePolicy {
    let is_reflection = path.starts_with("/grpc.reflection.");
    let stream_buffer_bytes = match path {
        "/nestsig.v1.Coordinator/StreamCalls" => Some(MAX_REQUEST_BYTES),
        // Reflection stops reading when its client does.
        _ if is_reflection => Some(FLOW_CONTROL_WINDOW_BYTES as usize),
        _ => None,
    };
    let is_public = is_reflection || path.starts_with("/grpc.health.");
    RoutePolicy { is_public, stream_buffer_bytes }
}

/// Sets the status of the whole server, whose name is empty, and of the coordinator service.
pub(crate) async fn report_health(health: &HealthReporter, is_serving: bool) {
    let status = if is_serving { ServingStatus::Serving } else { ServingStatus::NotServing };
    for service_name in ["", SERVICE_NAME] {
        health.set_service_status(service_name, status).await;
    }
}

/// Follows the coordinator's availability. At shutdown it ends the `Watch` calls, which would delay the exit.
pub(crate) async fn maintain_health(api: Api, mut health: HealthReporter) {
    let mut readiness = api.watch_outages();
    readiness.mark_changed();
    while api.get_shutdown_token().run_until_cancelled(readiness.changed()).await.is_some() {
        report_health(&health, api.is_available()).await;
    }
    report_health(&health, false).await;
    for service_name in ["", SERVICE_NAME] {
        health.clear_service_status(service_name).await;
    }
}

fn split_request<T>(request: Request<T>) -> Result<(Arc<Origin>, T), Status> {
    let (_, mut extensions, message) = request.into_parts();
    let origin = extensions.remove().ok_or_else(|| Status::internal("expected an origin"))?;
    Ok((origin, message))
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
                let (origin, calls) = split_request(request)?;
                Ok(Response::new(ReplyStream::new(self.0.clone(), origin, calls)))
            }

            $(async fn $method(
                &self,
                request: Request<v1::$request>,
            ) -> Result<Response<v1::$response>, Status> {
                let (origin, request) = split_request(request)?;
                let request = call::Request::$variant(request);
                match self.0.execute_call(&origin, request).await {
                    reply::Response::$response(response) => Ok(Response::new(response.into())),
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
    list_sessions: ListSessions(ListSessionsRequest) -> SessionPage,
    explain_session: ExplainSession(ExplainSessionRequest) -> SessionDetails,
    erase_session: EraseSession(SessionRequest) -> Erasure,
    reserve_nonce: ReserveNonce(ReserveNonceRequest) -> Reservation,
    get_nonce: GetNonce(NonceRequest) -> NonceStatus,
    release_nonce: ReleaseNonce(NonceRequest) -> NonceStatus,
    list_nonces: ListNonces(ListNoncesRequest) -> NoncePage,
    get_nonce_epoch: GetNonceEpoch(GetNonceEpochRequest) -> NonceEpoch,
    get_status: GetStatus(GetStatusRequest) -> CoordinatorStatus,
}
