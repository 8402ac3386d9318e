//! The plain HTTP endpoints `/metrics`, `/health`, `/ready` and `/timeline` of a process.
//!
//! They serve 128 connections at a time. A ready coordinator has a ready store, reaches a child, and can sign unless
//! no peer can. A ready signer with `[replication]` has the table, its first witness and a responsive peer.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use axum::response::IntoResponse;
use axum::routing::get;
use axum::{Json, Router};
use futures::future::try_join_all;
use http::StatusCode;
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use nestsig_wire::machine::{Metric, StateMachine};
use tokio::net::TcpListener;
use tokio::sync::Semaphore;

use crate::driver::Driver;
use crate::error::describe_failure;
use crate::timeline::TimelineEvent;
use crate::{Handle, metrics, process};

/// A node whose I/O thread does not answer within this time is unhealthy.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(5);
/// The port is unauthenticated, so it must not use up the file descriptors that links need.
const MAX_CONNECTIONS: usize = 128;
const REQUEST_HEADER_TIMEOUT: Duration = Duration::from_secs(10);

const TIMELINE_DURATION: Duration = Duration::from_millis(500);

/// A part of a process that is not a state machine, such as a record store.
pub trait Dependency: Send + Sync + 'static {
    /// Returns the name under which `/ready` reports it.
    fn get_name(&self) -> &str;

    /// Returns whether it can serve requests now.
    fn is_ready(&self) -> bool;

    /// Appends its metrics.
    fn collect_metrics(&self, metrics: &mut Vec<Metric>);
}

/// A function that only appends metrics.
impl<F: Fn(&mut Vec<Metric>) + Send + Sync + 'static> Dependency for F {
    fn get_name(&self) -> &str {
        "metrics"
    }

    fn is_ready(&self) -> bool {
        true
    }

    fn collect_metrics(&self, metrics: &mut Vec<Metric>) {
        self(metrics);
    }
}

/// What a process reports on.
pub struct Monitor<M: StateMachine> {
    /// The nodes of the process.
    pub nodes: Vec<Handle<M>>,
    /// What those nodes depend on.
    pub dependencies: Vec<Arc<dyn Dependency>>,
}

type Unavailable = (StatusCode, String);

impl<M: StateMachine> Monitor<M> {
    /// Serves the endpoints in a task of the current runtime, and returns the bound address.
    pub async fn start_server(self: Arc<Self>, address: SocketAddr) -> crate::Result<SocketAddr> {
        let describe = || describe_failure(format!("listen on {address}"));
        let listener = TcpListener::bind(address).await.map_err(describe())?;
        let local_address = listener.local_addr().map_err(describe())?;
        let router = Router::new()
            .route("/metrics", get(Self::get_metrics))
            .route("/health", get(Self::get_health))
            .route("/ready", get(Self::get_readiness))
            .route("/timeline", get(Self::record_timeline));
        #[cfg(feature = "fault-injection")]
        let router = router.merge(crate::fault::create_router());
        tokio::spawn(serve_connections(listener, router.with_state(self)));
        Ok(local_address)
    }

    async fn get_metrics(
        State(monitor): State<Arc<Self>>,
    ) -> Result<impl IntoResponse, Unavailable> {
        let mut samples = process::collect_metrics();
        crate::logging::collect_metrics(&mut samples);
        for (name, node_samples) in monitor.query_nodes(|driver| driver.collect_metrics()).await? {
            samples.extend(node_samples.into_iter().map(|metric| metric.with_label("node", name)));
        }
        monitor.dependencies.iter().for_each(|dependency| dependency.collect_metrics(&mut samples));
        let text = metrics::encode_metrics(samples)
            .map_err(|error| (StatusCode::INTERNAL_SERVER_ERROR, error.to_string()))?;
        Ok(([(http::header::CONTENT_TYPE, metrics::CONTENT_TYPE)], text))
    }

    async fn get_health(State(monitor): State<Arc<Self>>) -> Result<&'static str, Unavailable> {
        monitor.query_nodes(|_| ()).await.map(|_| "healthy\n")
    }

    async fn get_readiness(State(monitor): State<Arc<Self>>) -> Result<&'static str, Unavailable> {
        let nodes = monitor.query_nodes(|driver| driver.describe_unreadiness()).await?;
        let mut names =
            Vec::from_iter(nodes.into_iter().filter_map(|(_, description)| description));
        let parts = monitor.dependencies.iter().filter(|part| !part.is_ready());
        names.extend(parts.map(|part| part.get_name().into()));
        if names.is_empty() {
            return Ok("ready\n");
        }
        Err((StatusCode::SERVICE_UNAVAILABLE, format!("not ready: {}\n", names.join(", "))))
    }

    async fn record_timeline(
        State(monitor): State<Arc<Self>>,
    ) -> Result<Json<Vec<TimelineEvent>>, Unavailable> {
        monitor
            .query_nodes(|driver| {
                driver
                    .network
                    .timeline
                    .start_recording(driver.handle.name.clone(), TIMELINE_DURATION)
            })
            .await?;
        tokio::time::sleep(TIMELINE_DURATION).await;
        let recordings =
            monitor.query_nodes(|driver| driver.network.timeline.take_events()).await?;
        Ok(Json(recordings.into_iter().flat_map(|(_, events)| events).collect()))
    }

    /// Returns each node's name with the result of `query`.
    async fn query_nodes<T: Send + 'static>(
        &self,
        query: fn(&mut Driver<M>) -> T,
    ) -> Result<Vec<(&str, T)>, Unavailable> {
        let mut queries = Vec::new();
        for node in &self.nodes {
            queries.push(async move {
                let (name, call) =
                    (node.get_name(), node.call_driver(move |driver, _| query(driver)));
                match tokio::time::timeout(RESPONSE_TIMEOUT, call).await {
                    Ok(Some(result)) => Ok((name, result)),
                    _ => {
                        Err((StatusCode::SERVICE_UNAVAILABLE, format!("not responding: {name}\n")))
                    }
                }
            });
        }
        try_join_all(queries).await
    }
}

async fn serve_connections(mut listener: TcpListener, router: Router) {
    let capacity = Arc::new(Semaphore::new(MAX_CONNECTIONS));
    while let Ok(permit) = capacity.clone().acquire_owned().await {
        let (socket, _) = axum::serve::Listener::accept(&mut listener).await;
        let connection = http1::Builder::new()
            .timer(TokioTimer::new())
            .header_read_timeout(REQUEST_HEADER_TIMEOUT)
            .serve_connection(TokioIo::new(socket), TowerToHyperService::new(router.clone()));
        tokio::spawn(async move {
            let _ = connection.await;
            drop(permit);
        });
    }
}
