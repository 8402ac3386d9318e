//! Connection handling, common to both transports.

use std::io::Cursor;
use std::pin::pin;
use std::time::Duration;

use axum::Router;
use hyper::body::Incoming;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::server::conn::auto::Builder;
use hyper_util::service::TowerToHyperService;
use nestsig_tls::{Connection, Listener};
use tokio::io::AsyncReadExt;
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;
use tonic_health::server::HealthReporter;

use crate::{Api, grpc};

const MAX_STREAMS_PER_CONNECTION: u32 = 16_384;
/// For an identity that is not in `clients` when it connects.
const MAX_STREAMS_PER_UNLISTED_CONNECTION: u32 = 100;
const MAX_HTTP1_BUFFER_BYTES: usize = 32 * 1024;
pub(crate) const FLOW_CONTROL_WINDOW_BYTES: u32 = 4 * 1024 * 1024;
/// An HTTP/2 connection is closed after this much silence, and as much again without a pong.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(20);
/// The length of the bytes with which a client starts an HTTP/2 connection.
const PREFACE_BYTES: usize = 24;
/// An HTTP/1.1 connection is closed if the next request's header takes longer.
const IDLE_TIMEOUT: Duration = Duration::from_secs(300);
/// How long a shutdown waits for the calls in progress.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(3);

impl Api {
    /// Serves gRPC, with reflection and health checks, until `shutdown` is cancelled and the
    /// calls in progress are answered, for which it waits at most 3 s.
    pub async fn serve_grpc(&self, listener: Listener, shutdown: CancellationToken) {
        let health = HealthReporter::new();
        grpc::report_health(&health, self.is_available()).await;
        let router = grpc::build_router(self.clone(), health.clone());
        tokio::join!(
            grpc::maintain_health(self.clone(), health),
            self.serve_router(listener, router, shutdown)
        );
    }

    /// Serves HTTP/JSON. It returns like [`Self::serve_grpc`].
    pub async fn serve_http(&self, listener: Listener, shutdown: CancellationToken) {
        self.serve_router(listener, crate::http::build_router(self.clone()), shutdown).await;
    }

    async fn serve_router(
        &self,
        mut listener: Listener,
        router: Router,
        shutdown: CancellationToken,
    ) {
        let mut connections = JoinSet::new();
        loop {
            tokio::select! {
                connection = listener.accept() => {
                    let (router, shutdown) = (router.clone(), shutdown.clone());
                    connections.spawn(serve_connection(self.clone(), connection, router, shutdown));
                }
                Some(_) = connections.join_next() => {}
                () = shutdown.cancelled() => break,
            }
        }
        drop(listener);
        self.get_shutdown_token().cancel();
        if tokio::time::timeout(DRAIN_TIMEOUT, connections.join_all()).await.is_err() {
            tracing::warn!("closing the API connections that remain after {DRAIN_TIMEOUT:?}");
        }
    }
}

async fn serve_connection(
    api: Api,
    connection: Connection,
    router: Router,
    shutdown: CancellationToken,
) {
    let (identity, remote_address) = (connection.peer.clone(), connection.remote_address);
    let is_client = api.find_client(&identity).is_ok();
    let (origin, _leases) = match api.get_pools(is_client).admit_connection(connection.id, identity)
    {
        Ok(admission) => admission,
        Err(error) => {
            let client = &connection.peer.name;
            return tracing::warn!(%client, %error, "refused an API connection");
        }
    };
    let max_stream_count =
        if is_client { MAX_STREAMS_PER_CONNECTION } else { MAX_STREAMS_PER_UNLISTED_CONNECTION };
    let router = TowerToHyperService::new(router);
    let request_origin = origin.clone();
    let service = service_fn(move |mut request: hyper::Request<Incoming>| {
        request.extensions_mut().insert(request_origin.clone());
        router.call(request)
    });
    let mut builder = Builder::new(TokioExecutor::new());
    builder
        .http1()
        .timer(TokioTimer::new())
        .header_read_timeout(IDLE_TIMEOUT)
        .max_buf_size(MAX_HTTP1_BUFFER_BYTES);
    builder
        .http2()
        .timer(TokioTimer::new())
        .max_concurrent_streams(max_stream_count)
        // By default, h2 closes the connection if it reads 21 calls with their cancellations, which
        // happens when a client's deadlines pass while this process is paused.
        .max_pending_accept_reset_streams(max_stream_count as usize)
        .initial_connection_window_size(FLOW_CONTROL_WINDOW_BYTES)
        .initial_stream_window_size(FLOW_CONTROL_WINDOW_BYTES)
        .keep_alive_interval(KEEPALIVE_INTERVAL)
        .keep_alive_timeout(KEEPALIVE_INTERVAL);
    // Detecting the version from the first bytes would have no timeout.
    let is_http2 = connection.stream.get_ref().1.alpn_protocol() == Some(b"h2");
    let builder = if is_http2 { builder.http2_only() } else { builder.http1_only() };

    // hyper starts its keepalive only after the preface, for which it would wait without a timeout.
    let (mut reader, writer) = tokio::io::split(connection);
    let mut preface = vec![0; if is_http2 { PREFACE_BYTES } else { 0 }];
    let read_preface =
        tokio::time::timeout(2 * KEEPALIVE_INTERVAL, reader.read_exact(&mut preface));
    let Some(Ok(Ok(_))) = shutdown.run_until_cancelled(read_preface).await else {
        return tracing::debug!(%remote_address, "an API connection sent no HTTP/2 preface");
    };
    let stream = tokio::io::join(Cursor::new(preface).chain(reader), writer);

    let mut connection = pin!(builder.serve_connection(TokioIo::new(stream), service));
    let result = tokio::select! {
        result = shutdown.run_until_cancelled(connection.as_mut()) => result,
        // Later calls then use a new connection, which has the limits of the new class.
        () = api.wait_for_listing_change(&origin.identity, is_client), if is_http2 => None,
    };
    let result = match result {
        Some(result) => result,
        None => {
            connection.as_mut().graceful_shutdown();
            connection.await
        }
    };
    api.report_disconnection(&origin);
    if let Err(error) = result {
        tracing::debug!(%remote_address, %error, "an API connection failed");
    }
}
