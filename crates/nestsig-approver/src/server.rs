//! `nestsig.v1.Approver` over mutual TLS.

use std::net::SocketAddr;
use std::sync::Arc;

use nestsig_proto::v1::approver_server::{self, ApproverServer};
use nestsig_proto::v1::{ApproveRequest, ApproveResponse};
use nestsig_tls::{Identity, Listener};
use tonic::service::interceptor::InterceptedService;
use tonic::transport::{Error, Server};
use tonic::{Request, Response, Status};

use crate::{Approver, Config};

/// Above a request with the longest message and `policy_data`.
const MAX_REQUEST_BYTES: usize = 128 << 10;
/// Further calls of a connection wait in the signer.
const MAX_STREAM_COUNT: u32 = 16_384;
/// It holds a request of every stream. A full window makes the signer send small frames, and h2
/// closes the connection once too many of those are unread.
const CONNECTION_WINDOW_BYTES: u32 = 64 << 20;

struct Service(Arc<Approver>);

#[tonic::async_trait]
impl approver_server::Approver for Service {
    async fn approve(
        &self,
        request: Request<ApproveRequest>,
    ) -> Result<Response<ApproveResponse>, Status> {
        let signer = get_identity(&request)?.name.clone();
        let result = self.0.decide_request(signer, request.into_inner()).await;
        result.map(Response::new).map_err(|error| Status::unavailable(format!("{error:#}")))
    }
}

fn get_identity<T>(request: &Request<T>) -> Result<&Identity, Status> {
    request.extensions().get().ok_or_else(|| Status::unauthenticated("expected a certificate"))
}

/// Returns the bound address, and the future that serves `approver` on it.
pub fn bind_server(
    config: &Config,
    approver: Arc<Approver>,
) -> anyhow::Result<(SocketAddr, impl Future<Output = Result<(), Error>> + use<>)> {
    let credentials = nestsig_host::tls_directory::watch_credentials(config.directory.clone())?;
    let listener = Listener::bind(config.listen, &credentials)?;
    let server =
        ApproverServer::new(Service(approver.clone())).max_decoding_message_size(MAX_REQUEST_BYTES);
    // Any other holder of a certificate from the CA could use up the limits.
    let authorize = move |request: Request<()>| match approver
        .is_signer_allowed(&get_identity(&request)?.name)
    {
        true => Ok(request),
        false => Err(Status::permission_denied(
            "the certificate's identity is not in the approver's `signers`",
        )),
    };
    let router = Server::builder()
        .max_concurrent_streams(MAX_STREAM_COUNT)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
        // After a pause it reads every call that timed out. h2's default closes the connection at 21.
        .http2_max_pending_accept_reset_streams(Some(MAX_STREAM_COUNT as usize))
        .add_service(InterceptedService::new(server, authorize));
    Ok((listener.get_local_address(), router.serve_with_incoming(listener.into_stream())))
}
