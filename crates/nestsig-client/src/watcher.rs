//! Finds the reservations that were lost, or are at risk.
//!
//! Invariant: every tracked reservation is queried after its tracking starts, and after any
//! coordinator's nonce epoch changes, until some coordinator knows its state. Each coordinator is
//! polled under the name that it has for the reservation's tree. The queries run in the background,
//! so they do not depend on how long a caller waits. The reply to the first call with a nonce ID
//! counts as a query.

mod table;

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use futures::future::join_all;
use tokio::sync::Notify;
use tokio::task::JoinSet;

use self::table::{NonceTable, Query, is_permanent};
use crate::dispatcher::Route;
use crate::{Client, Error, ErrorCode, GetNonceEpochRequest, Reservation, ReserveNonceRequest};

/// The reservations queried at once: half of the burst that a coordinator admits. A query that it
/// rejects is repeated later.
const QUERY_BATCH_SIZE: usize = 2_048;
/// The longest delay of a new reservation's query. One that is untracked earlier needs none.
const QUERY_INTERVAL: Duration = Duration::from_secs(1);
/// The pause between the queries of the reservations whose only holder is silent.
const SILENT_QUERY_INTERVAL: Duration = Duration::from_secs(5);
const POLL_WAIT_MS: u32 = 1_000;
/// The polls without a wait that follow an `overloaded` one. They are not limited as long polls are.
const SHORT_POLL_COUNT: u32 = 60;
const RETRY_DELAY: Duration = Duration::from_millis(200);

/// Tracks reservations. It queries each one once, and again whenever the nonce epoch of its tree
/// changes on any coordinator, until the watcher is dropped.
///
/// One task loops on [`wait_for_losses`](Self::wait_for_losses) while others reserve nonces.
pub struct NonceWatcher {
    scanner: Arc<Scanner>,
    /// Dropping the set stops the scanner.
    tasks: JoinSet<()>,
}

/// The result of [`NonceWatcher::run_final_scan`].
#[derive(Debug)]
pub struct FinalScan {
    /// The lost reservations that no wait has returned.
    pub lost_ids: Vec<String>,
    /// The reservations whose state no coordinator reported.
    pub unknown_ids: Vec<String>,
    /// What [`NonceWatcher::take_ended_ids`] would return.
    pub ended_ids: Vec<String>,
}

impl NonceWatcher {
    /// Creates a watcher that reserves nonces of `tree`, and tracks no reservation yet.
    pub fn new(client: Client, tree: &str) -> Self {
        let table = Mutex::new(NonceTable::new(client.get_coordinator_count()));
        let (has_queries, has_results) = (Notify::new(), Notify::new());
        let scanner =
            Arc::new(Scanner { client, tree: tree.into(), table, has_queries, has_results });
        let mut tasks = JoinSet::new();
        tasks.spawn_on(scanner.clone().run_queries(), scanner.client.get_runtime());
        Self { scanner, tasks }
    }

    /// Reserves a nonce, or repeats its reservation, and tracks it.
    pub async fn reserve_nonce(&self, nonce_id: &str, channel: u32) -> Result<Reservation, Error> {
        let Scanner { client, tree, .. } = &*self.scanner;
        self.execute_reservation(client.build_reservation(nonce_id, tree, channel)).await
    }

    /// Like [`Self::reserve_nonce`], for an ID that no earlier call has sent. This saves the first
    /// query, since only a repeat can return a reservation that was lost before the call.
    pub async fn reserve_new_nonce(
        &self,
        nonce_id: &str,
        channel: u32,
    ) -> Result<Reservation, Error> {
        let Scanner { client, tree, .. } = &*self.scanner;
        let scan_count = self.scanner.lock_table().get_scan_count();
        let reservation = client.reserve_nonce(nonce_id, tree, channel).await?;
        self.scanner.lock_table().track_new_nonce(nonce_id, tree, scan_count);
        Ok(reservation)
    }

    /// Like [`Self::reserve_nonce`], for a request with its own timeout.
    pub async fn execute_reservation(
        &self,
        request: ReserveNonceRequest,
    ) -> Result<Reservation, Error> {
        let nonce_id = request.nonce_id.clone();
        let reservation = self.scanner.client.execute_reservation(request).await?;
        self.scanner.lock_table().track_nonce(&nonce_id);
        Ok(reservation)
    }

    /// Tracks an existing reservation, which may already be lost.
    pub fn track_nonce(&self, nonce_id: &str) {
        self.scanner.lock_table().track_nonce(nonce_id);
        self.scanner.has_queries.notify_one();
    }

    /// Stops tracking a reservation that was consumed or released.
    pub fn untrack_nonce(&self, nonce_id: &str) {
        self.scanner.lock_table().untrack_nonce(nonce_id);
    }

    /// Waits until tracked reservations are lost, and returns their IDs, each only once. Many
    /// losses take several calls. An outage delays the result and is not an error. Cancel safe.
    ///
    /// Fails if the coordinators reject the tree, or a nonce ID, which the error names and which
    /// stays tracked.
    pub async fn wait_for_losses(&self) -> Result<Vec<String>, Error> {
        loop {
            if let Some(result) = self.take_result() {
                return result;
            }
            self.wait_for_result().await;
        }
    }

    /// Returns the tracked reservations that ended over a retention period ago, each only once. They
    /// cannot sign, and nothing shows any more whether they were consumed, released or lost.
    pub fn take_ended_ids(&self) -> Vec<String> {
        self.scanner.lock_table().take_ended_ids()
    }

    /// Returns the tracked reservations whose only holder is silent or cordoned, by their latest queries. They may
    /// still sign. Replace them before that holder restarts.
    pub fn list_at_risk_ids(&self) -> Vec<String> {
        self.scanner.lock_table().list_at_risk_ids()
    }

    /// Returns what [`Self::wait_for_losses`] would return without waiting.
    pub fn take_result(&self) -> Option<Result<Vec<String>, Error>> {
        self.scanner.lock_table().take_result()
    }

    /// Waits until [`Self::take_result`] has a result, and leaves it there.
    pub async fn wait_for_result(&self) {
        loop {
            let notification = self.scanner.has_results.notified();
            if self.scanner.lock_table().has_result() {
                return;
            }
            notification.await;
        }
    }

    /// Stops watching, and queries every tracked reservation once more, if need be on each
    /// coordinator.
    pub async fn run_final_scan(mut self) -> FinalScan {
        self.tasks.shutdown().await;
        let scanner = self.scanner;
        scanner.lock_table().enqueue_all();
        for _ in 0..=scanner.client.get_coordinator_count() {
            let queries = scanner.lock_table().take_queries(usize::MAX);
            for batch in queries.chunks(QUERY_BATCH_SIZE) {
                scanner.query_batch(batch).await;
            }
        }
        let mut table = scanner.lock_table();
        table.enqueue_silent();
        let unknown_ids = table.take_queries(usize::MAX).into_iter().map(|query| query.nonce_id);
        FinalScan {
            unknown_ids: unknown_ids.collect(),
            lost_ids: table.take_lost_ids(),
            ended_ids: table.take_ended_ids(),
        }
    }
}

/// Runs a watcher's polls and queries.
struct Scanner {
    client: Client,
    tree: String,
    table: Mutex<NonceTable>,
    has_queries: Notify,
    has_results: Notify,
}

impl Scanner {
    async fn run_queries(self: Arc<Self>) {
        let mut polls = JoinSet::new();
        self.lock_table().insert_tree(&self.tree);
        let mut queried_at = Instant::now();
        loop {
            for tree in self.lock_table().take_new_trees() {
                for index in 0..self.client.get_coordinator_count() {
                    polls.spawn(self.clone().poll_epoch(tree.to_string(), index));
                }
            }
            let queries = self.lock_table().take_queries(QUERY_BATCH_SIZE);
            self.query_batch(&queries).await;
            if queries.len() == QUERY_BATCH_SIZE {
                queried_at = Instant::now();
            } else if queried_at.elapsed() >= SILENT_QUERY_INTERVAL {
                queried_at = Instant::now();
                self.lock_table().enqueue_silent();
            }
            if queries.len() < QUERY_BATCH_SIZE {
                let _ = tokio::time::timeout(QUERY_INTERVAL, self.has_queries.notified()).await;
            }
        }
    }

    async fn query_batch(&self, queries: &[Query]) {
        let calls = (queries.iter())
            .map(|query| self.client.query_nonce(&query.nonce_id, Route::Turn(query.turn)));
        let mut needs_retry = false;
        for (query, result) in queries.iter().zip(join_all(calls).await) {
            if let Some(tree) = result.as_ref().ok().and_then(|status| status.tree.as_deref()) {
                self.record_tree(&query.nonce_id, tree);
            }
            needs_retry |= !self.lock_table().record_status(&query.nonce_id, result);
        }
        self.has_results.notify_waiters();
        if needs_retry {
            tokio::time::sleep(RETRY_DELAY).await;
            self.has_queries.notify_one();
        }
    }

    fn record_tree(&self, nonce_id: &str, tree: &str) {
        if self.lock_table().record_tree(nonce_id, tree) {
            self.has_queries.notify_one();
        }
    }

    /// An epoch is one coordinator's view: that of a coordinator which is cut off from a signer,
    /// or has not been reloaded, does not change with the others. The rejection of a name that had
    /// an epoch, or none yet, counts as a change.
    async fn poll_epoch(self: Arc<Self>, tree: String, coordinator_index: usize) {
        let mut request = GetNonceEpochRequest { tree, known_epoch: None, wait_ms: None };
        let (mut previous_view, mut short_poll_count) = (None, 0);
        loop {
            request.wait_ms = Some(POLL_WAIT_MS);
            if short_poll_count > 0 {
                (request.wait_ms, short_poll_count) = (Some(0), short_poll_count - 1);
                tokio::time::sleep(Duration::from_millis(POLL_WAIT_MS.into())).await;
            }
            let result = self.client.poll_nonce_epoch(request.clone(), coordinator_index).await;
            if request.tree == self.tree {
                self.lock_table().record_poll(coordinator_index, result.as_ref().err().cloned());
                self.has_results.notify_waiters();
            }
            request.known_epoch = match result {
                Ok(reply) => Some(reply.epoch),
                Err(error) if is_permanent(&error) => None,
                Err(error) => {
                    if error.code() == ErrorCode::Overloaded {
                        short_poll_count = SHORT_POLL_COUNT;
                    }
                    tokio::time::sleep(RETRY_DELAY).await;
                    continue;
                }
            };
            if previous_view.replace(request.known_epoch.clone()).as_ref()
                != Some(&request.known_epoch)
            {
                self.lock_table().enqueue_all();
                self.has_queries.notify_one();
            }
            if request.known_epoch.is_none() {
                self.discover_tree_name(&request.tree, coordinator_index).await;
                tokio::time::sleep(QUERY_INTERVAL).await;
            }
        }
    }

    /// Asks the coordinator that rejects the name `tree` for its own name of that tree. The other
    /// queries may all go to coordinators that still have the rejected one.
    async fn discover_tree_name(&self, tree: &str, coordinator_index: usize) {
        let Some(nonce_id) = self.lock_table().find_nonce_of_tree(tree) else { return };
        let result = self.client.query_nonce(&nonce_id, Route::Only(coordinator_index)).await;
        if let Some(tree) = result.ok().and_then(|status| status.tree) {
            self.record_tree(&nonce_id, &tree);
        }
    }

    fn lock_table(&self) -> MutexGuard<'_, NonceTable> {
        self.table.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
