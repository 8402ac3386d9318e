//! The [`Transport`] over gRPC with mutual TLS. Both sides must have the coordinators' name.

use std::collections::HashMap;
use std::error::Error;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::{BoxFuture, Shared};
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt, TryStreamExt};
use nestsig_proto::v1::ReplicationFrame;
use nestsig_proto::v1::replication_client::ReplicationClient;
use nestsig_proto::v1::replication_server::{Replication, ReplicationServer};
use nestsig_store::MAX_VALUE_BYTES;
use nestsig_tls::{Credentials, Identity, Listener, Target, create_channel, create_endpoint};
use parking_lot::Mutex;
use tonic::transport::{Channel, Server};
use tonic::{Request, Response, Status, Streaming};

use super::message::{MAX_OPERATION_ENTRIES, PAGE_BYTES};
use super::{Frames, Handler, Transport};
use crate::error::{ReplicationError, Result};

/// Exceeds the keys of the largest read. It also admits a snapshot's two million links.
const MAX_REQUEST_BYTES: usize = 64 << 20;
const MAX_RESPONSE_BYTES: usize = MAX_OPERATION_ENTRIES * MAX_VALUE_BYTES + PAGE_BYTES;
/// Far below the connection's window, so that a stalled snapshot cannot block heartbeats.
const STREAM_WINDOW_BYTES: u32 = 4 << 20;
const CONNECTION_WINDOW_BYTES: u32 = 64 << 20;
/// A resumed member reads every call that timed out meanwhile. h2's default closes a connection at 21.
const MAX_CANCELLED_CALLS: usize = 16_384;
const KEEPALIVE_INTERVAL: Duration = Duration::from_millis(500);
const KEEPALIVE_TIMEOUT: Duration = Duration::from_secs(2);

pub(crate) struct GrpcTransport {
    credentials: Credentials,
    /// No connection is opened before it has completed.
    current_revocations: Shared<BoxFuture<'static, ()>>,
    channels: Mutex<HashMap<String, Channel>>,
}

impl GrpcTransport {
    pub(crate) fn new(credentials: &Credentials) -> Self {
        let current_revocations = std::future::ready(()).boxed().shared();
        Self { credentials: credentials.clone(), current_revocations, channels: Mutex::default() }
    }

    /// Makes every call wait for `current_revocations`.
    pub(crate) fn delay_calls(self, current_revocations: Shared<BoxFuture<'static, ()>>) -> Self {
        Self { current_revocations, ..self }
    }

    fn get_channel(&self, address: &str) -> Channel {
        let mut channels = self.channels.lock();
        let channel = channels.entry(address.to_owned()).or_insert_with(|| {
            let endpoint = create_endpoint()
                .initial_stream_window_size(STREAM_WINDOW_BYTES)
                .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
                .http2_keep_alive_interval(KEEPALIVE_INTERVAL)
                .keep_alive_timeout(KEEPALIVE_TIMEOUT)
                // Between followers the connection is idle until an election needs it.
                .keep_alive_while_idle(true);
            let target = Target::for_node(&self.credentials.get_identity().name, address);
            create_channel(&self.credentials, target, endpoint)
        });
        channel.clone()
    }
}

#[async_trait]
impl Transport for GrpcTransport {
    async fn exchange_frames(
        &self,
        address: &str,
        requests: Frames,
    ) -> Result<BoxStream<'static, Result<Bytes>>> {
        self.current_revocations.clone().await;
        let mut client =
            ReplicationClient::new(nestsig_tls::remove_status_details(self.get_channel(address)))
                .max_decoding_message_size(MAX_RESPONSE_BYTES);
        let call: BoxFuture<_> =
            Box::pin(client.exchange(requests.map(|payload| ReplicationFrame { payload })));
        let responses = call.await.map_err(convert_status)?.into_inner();
        Ok(responses.map_ok(|frame| frame.payload).map_err(convert_status).boxed())
    }
}

/// tonic's own message is often only "transport error"; the innermost source names the cause.
fn convert_status(status: Status) -> ReplicationError {
    let cause = std::iter::successors(status.source(), |&error| error.source()).last();
    ReplicationError::Unavailable(cause.map_or(status.message().to_owned(), ToString::to_string))
}

struct Service {
    peer_name: Arc<str>,
    handler: Handler,
}

#[async_trait]
impl Replication for Service {
    type ExchangeStream = BoxStream<'static, Result<ReplicationFrame, Status>>;

    async fn exchange(
        &self,
        request: Request<Streaming<ReplicationFrame>>,
    ) -> Result<Response<Self::ExchangeStream>, Status> {
        (request.extensions().get::<Identity>())
            .ok_or_else(|| Status::unauthenticated("expected a client certificate"))?
            .check_name(&self.peer_name)
            .map_err(|error| Status::permission_denied(error.to_string()))?;
        let requests = tokio_stream::StreamExt::map_while(request.into_inner(), |frame| {
            Some(frame.ok()?.payload)
        });
        let responses = (self.handler)(requests.boxed());
        Ok(Response::new(responses.map(|payload| Ok(ReplicationFrame { payload })).boxed()))
    }
}

pub(crate) async fn serve_calls(
    listener: Listener,
    peer_name: Arc<str>,
    handler: Handler,
) -> Result<()> {
    let service = ReplicationServer::new(Service { peer_name, handler })
        .max_decoding_message_size(MAX_REQUEST_BYTES);
    Server::builder()
        .initial_stream_window_size(STREAM_WINDOW_BYTES)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
        .http2_keepalive_interval(Some(KEEPALIVE_INTERVAL))
        .http2_keepalive_timeout(Some(KEEPALIVE_TIMEOUT))
        .http2_max_pending_accept_reset_streams(Some(MAX_CANCELLED_CALLS))
        .serve_with_incoming(service, listener.into_stream())
        .await
        .map_err(ReplicationError::from_unavailable)
}
