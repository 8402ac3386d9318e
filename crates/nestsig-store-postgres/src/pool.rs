//! A request queue served by workers that each keep one connection open.
//!
//! A pool that lends one connection per call could not merge the calls that wait for it.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use nestsig_store::MAX_QUEUED_REQUESTS;
use nestsig_store::{StoreError, StoreMetrics};
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};

use crate::ConnectError;
use crate::connection::Connection;
use crate::health::{ServerHealth, terminate_waiting_backend};
use crate::schema::SchemaMode;
use crate::servers::ServerSelector;

/// A connection that takes longer for one operation is replaced.
const OPERATION_TIMEOUT: Duration = Duration::from_secs(10);
const RECONNECT_INTERVAL: Duration = Duration::from_millis(100);
const IDLE_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// After this many idle checks in a row, one connection also probes a commit.
const IDLE_CHECKS_PER_PROBE: u32 = 10;

pub(crate) type Reply<Output> = oneshot::Sender<Result<Output, StoreError>>;

/// Requests that one worker executes together.
pub(crate) trait RequestGroup: Send + Sized + 'static {
    type Request: Send;
    const IS_WRITE: bool;

    /// Consumes `requests` until the group is full.
    fn merge_requests(requests: impl Iterator<Item = Self::Request>) -> Self;

    /// Executes and answers the requests. An error means that `connection` is unusable.
    fn execute_requests(
        self,
        connection: &Connection,
        metrics: &Mutex<StoreMetrics>,
    ) -> impl Future<Output = Result<(), ConnectError>> + Send;

    fn fail_requests(self, error: StoreError);
}

struct PoolHealth {
    connected_count: usize,
    last_error: StoreError,
}

pub(crate) struct Pool<Group: RequestGroup> {
    sender: mpsc::Sender<Group::Request>,
    receiver: tokio::sync::Mutex<mpsc::Receiver<Group::Request>>,
    health: Mutex<PoolHealth>,
    selector: Arc<ServerSelector>,
    server_health: Arc<ServerHealth>,
    pub(crate) metrics: Mutex<StoreMetrics>,
}

impl<Group: RequestGroup> Pool<Group> {
    /// The caller must start [`Self::run_worker`] `worker_count` times.
    pub(crate) fn new(
        worker_count: usize,
        selector: Arc<ServerSelector>,
        server_health: Arc<ServerHealth>,
    ) -> Arc<Self> {
        let (sender, receiver) = mpsc::channel(MAX_QUEUED_REQUESTS);
        let health = PoolHealth { connected_count: worker_count, last_error: StoreError::ShutDown };
        Arc::new(Self {
            sender,
            receiver: receiver.into(),
            health: health.into(),
            selector,
            server_health,
            metrics: Mutex::default(),
        })
    }

    /// Fails if the pool is closed or has no connection, or if commits block.
    pub(crate) fn check_health(&self) -> Result<(), StoreError> {
        if self.sender.is_closed() {
            return Err(StoreError::ShutDown);
        }
        self.server_health.check_commits()?;
        let health = self.health.lock();
        if health.connected_count == 0 { Err(health.last_error.clone()) } else { Ok(()) }
    }

    /// Queues the request that `create_request` returns, and waits for its reply.
    pub(crate) async fn call<Output>(
        &self,
        create_request: impl FnOnce(Reply<Output>) -> Group::Request,
    ) -> Result<Output, StoreError> {
        let (reply_sender, reply_receiver) = oneshot::channel();
        self.submit_request(create_request(reply_sender))?;
        reply_receiver.await.map_err(|_| StoreError::ShutDown)?
    }

    fn submit_request(&self, request: Group::Request) -> Result<(), StoreError> {
        self.check_health()?;
        self.sender.try_send(request).map_err(|error| match error {
            mpsc::error::TrySendError::Full(_) => {
                StoreError::QueueFull { limit: MAX_QUEUED_REQUESTS }
            }
            mpsc::error::TrySendError::Closed(_) => StoreError::ShutDown,
        })
    }

    /// Rejects new requests and drops the queued ones. The workers must have stopped.
    pub(crate) async fn close_queue(&self) {
        let mut receiver = self.receiver.lock().await;
        receiver.close();
        while receiver.recv().await.is_some() {}
    }

    /// Serves requests on `connection` and its replacements until the task is aborted.
    pub(crate) async fn run_worker(
        self: Arc<Self>,
        mut connection: Connection,
        probes_when_idle: bool,
    ) {
        let mut last_error = None;
        loop {
            let process_id = connection.backend_process_id;
            let Err(error) = self.serve_requests(connection, probes_when_idle, last_error).await;
            last_error = Some(error.clone());
            self.record_error(error, 1);
            connection = loop {
                self.fail_queued_requests_if_disconnected();
                match self.selector.connect(SchemaMode::RequireExisting).await {
                    Ok(connection) => break connection,
                    Err(error) => self.record_error(error, 0),
                }
                tokio::time::sleep(RECONNECT_INTERVAL).await;
            };
            if let Some(ConnectError::Timeout(_)) = last_error {
                terminate_waiting_backend(&connection, process_id).await;
            }
            self.health.lock().connected_count += 1;
        }
    }

    /// `last_error` has ended the previous connection of the worker.
    async fn serve_requests(
        &self,
        mut connection: Connection,
        probes_when_idle: bool,
        mut last_error: Option<ConnectError>,
    ) -> Result<Infallible, ConnectError> {
        let (server, mut idle_check_count) = (&self.server_health, 0);
        let mut is_read_only = connection.server.is_read_only();
        loop {
            let error = last_error.take();
            if matches!(error, Some(ConnectError::Timeout(_)))
                || server.check_commits().is_err()
                || idle_check_count == IDLE_CHECKS_PER_PROBE
            {
                idle_check_count = 0;
                server.probe_commit(&connection).await?;
            }
            if Group::IS_WRITE
                && (matches!(error, Some(ConnectError::Statement(_)))
                    || std::mem::take(&mut is_read_only)
                    || server.rejects_inserts())
            {
                server.probe_insert(&connection).await?;
            }
            tokio::select! {
                biased;
                error = connection.wait_until_unusable() => return Err(error),
                Some(group) = self.receive_group() => {
                    idle_check_count = 0;
                    group.execute_requests(&connection, &self.metrics).await?;
                }
                () = tokio::time::sleep(IDLE_CHECK_INTERVAL) => {
                    idle_check_count += u32::from(probes_when_idle);
                    apply_timeout(connection.check_durability()).await?;
                }
            }
        }
    }

    async fn receive_group(&self) -> Option<Group> {
        let mut receiver = self.receiver.lock().await;
        let first_request = receiver.recv().await?;
        let queued_requests = std::iter::from_fn(|| receiver.try_recv().ok());
        Some(Group::merge_requests(std::iter::once(first_request).chain(queued_requests)))
    }

    fn record_error(&self, error: ConnectError, lost_connection_count: usize) {
        let error = StoreError::from(error);
        let mut health = self.health.lock();
        if lost_connection_count > 0 || error != health.last_error {
            tracing::warn!(%error, "reconnecting to PostgreSQL");
        }
        health.connected_count -= lost_connection_count;
        health.last_error = error;
    }

    fn fail_queued_requests_if_disconnected(&self) {
        if let (Err(error), Ok(mut receiver)) = (self.check_health(), self.receiver.try_lock()) {
            while let Ok(request) = receiver.try_recv() {
                Group::merge_requests(std::iter::once(request)).fail_requests(error.clone());
            }
        }
    }
}

pub(crate) async fn apply_timeout<T>(
    operation: impl Future<Output = Result<T, ConnectError>>,
) -> Result<T, ConnectError> {
    tokio::time::timeout(OPERATION_TIMEOUT, operation)
        .await
        .map_err(|_| ConnectError::Timeout(OPERATION_TIMEOUT))?
}
