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
use tonic::service::Routes;

use crate::Api;

/// Further connections to one listener wait in the kernel's backlog.
const MAX_CONNECTION_COUNT: usize = 8_192;
const MAX_STREAMS_PER_CONNECTION: u32 = 16_384;
const FLOW_CONTROL_WINDOW_BYTES: u32 = 4 * 1024 * 1024;
/// An HTTP/2 connection is closed after this much silence, and as much again without a pong.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(20);
/// The length of the bytes with which a client starts an HTTP/2 connection.
const PREFACE_BYTES: usize = 24;
/// An HTTP/1.1 connection is closed if the next request's header takes longer.
const IDLE_TIMEOUT: Duration = Duration::from_secs(300);
/// How long a shutdown waits for the calls in progress.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(3);

impl Api {
    /// Serves gRPC, with reflection and `extra_routes`, until `shutdown` is cancelled and the
    /// calls in progress are answered, for which it waits at most 3 s.
    pub async fn serve_grpc(
        &self,
        listener: Listener,
        extra_routes: Routes,
        shutdown: CancellationToken,
    ) {
        let router = crate::grpc::build_router(self.clone(), extra_routes);
        self.serve_router(listener, router, shutdown).await;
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
                connection = listener.accept(), if connections.len() < MAX_CONNECTION_COUNT => {
                    connections.spawn(serve_connection(connection, router.clone(), shutdown.clone()));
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

async fn serve_connection(connection: Connection, router: Router, shutdown: CancellationToken) {
    let Connection { stream, peer, remote_address } = connection;
    let router = TowerToHyperService::new(router);
    let service = service_fn(move |mut request: hyper::Request<Incoming>| {
        request.extensions_mut().insert(peer.clone());
        router.call(request)
    });
    let mut builder = Builder::new(TokioExecutor::new());
    builder.http1().timer(TokioTimer::new()).header_read_timeout(IDLE_TIMEOUT);
    builder
        .http2()
        .timer(TokioTimer::new())
        .max_concurrent_streams(MAX_STREAMS_PER_CONNECTION)
        // By default, h2 closes the connection if it reads 21 calls with their cancellations, which
        // happens when a client's deadlines pass while this process is paused.
        .max_pending_accept_reset_streams(MAX_STREAMS_PER_CONNECTION as usize)
        .initial_connection_window_size(FLOW_CONTROL_WINDOW_BYTES)
        .initial_stream_window_size(FLOW_CONTROL_WINDOW_BYTES)
        .keep_alive_interval(KEEPALIVE_INTERVAL)
        .keep_alive_timeout(KEEPALIVE_INTERVAL);
    // Detecting the version from the first bytes would have no timeout.
    let is_http2 = stream.get_ref().1.alpn_protocol() == Some(b"h2");
    let builder = if is_http2 { builder.http2_only() } else { builder.http1_only() };

    // hyper starts its keepalive only after the preface, for which it would wait without a timeout.
    let (mut reader, writer) = tokio::io::split(stream);
    let mut preface = vec![0; if is_http2 { PREFACE_BYTES } else { 0 }];
    let read_preface =
        tokio::time::timeout(2 * KEEPALIVE_INTERVAL, reader.read_exact(&mut preface));
    let Some(Ok(Ok(_))) = shutdown.run_until_cancelled(read_preface).await else {
        return tracing::debug!(%remote_address, "an API connection sent no HTTP/2 preface");
    };
    let stream = tokio::io::join(Cursor::new(preface).chain(reader), writer);

    let mut connection = pin!(builder.serve_connection(TokioIo::new(stream), service));
    let result = match shutdown.run_until_cancelled(connection.as_mut()).await {
        Some(result) => result,
        None => {
            connection.as_mut().graceful_shutdown();
            connection.await
        }
    };
    if let Err(error) = result {
        tracing::debug!(%remote_address, %error, "an API connection failed");
    }
}
