//! Serves a [`ChannelSigner`] over gRPC and mutual TLS, for a node in another language.

mod calls;
mod convert;
mod losses;

use std::sync::Arc;
use std::time::Duration;

use nestsig_channel::ChannelSigner;
use nestsig_tls::{Identity, Listener};
use tonic::service::interceptor::InterceptedService;
use tonic::transport::Server;
use tonic::{Request, Status};

use crate::calls::Calls;
use crate::losses::LostChannels;
use crate::v1::channel_signer_server::ChannelSignerServer;

/// The messages, the client and the server of the package `nestsig.channel.v1`.
#[allow(missing_docs, reason = "generated code")]
pub mod v1 {
    tonic::include_proto!("nestsig.channel.v1");
}

/// Above 32 requests with 65,536 bytes of `policy_data` each.
const MAX_REQUEST_BYTES: usize = 4 << 20;
/// Further calls of a connection wait in the client.
const MAX_STREAM_COUNT: u32 = 16_384;
/// It holds a request of every stream. h2 closes a connection with too many small unread frames,
/// and that budget grows with the window.
const CONNECTION_WINDOW_BYTES: u32 = 64 << 20;
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(20);

/// Serves the identity `node_name` alone, until the future is dropped.
pub async fn serve_signer(
    signer: ChannelSigner,
    listener: Listener,
    node_name: String,
) -> Result<(), tonic::transport::Error> {
    let lost_channels = Arc::<LostChannels>::default();
    let calls = Calls { signer: signer.clone(), lost_channels: lost_channels.clone() };
    let server = ChannelSignerServer::new(calls).max_decoding_message_size(MAX_REQUEST_BYTES);
    // It runs before the request's body is read.
    let authorize = move |request: Request<()>| match request.extensions().get::<Identity>() {
        Some(identity) if *identity.name == node_name => Ok(request),
        _ => {
            Err(Status::permission_denied("the certificate's identity is not the service's --node"))
        }
    };
    let router = Server::builder()
        .max_concurrent_streams(MAX_STREAM_COUNT)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
        // After a pause it reads every call that timed out. h2's default closes the connection at 21.
        .http2_max_pending_accept_reset_streams(Some(MAX_STREAM_COUNT as usize))
        .http2_keepalive_interval(Some(KEEPALIVE_INTERVAL))
        .add_service(InterceptedService::new(server, authorize));
    tokio::select! {
        result = router.serve_with_incoming(listener.into_stream()) => result,
        never = lost_channels.collect_losses(&signer) => match never {},
    }
}
