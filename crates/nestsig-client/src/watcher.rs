//! Finds the reservations that a restart invalidated.

use std::collections::{HashSet, VecDeque};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use futures::future::join_all;

use crate::{
    Bytes, Client, Error, ErrorCode, GetNonceEpochRequest, NonceState, Reservation,
    ReserveNonceRequest,
};

/// The reservations queried at once, between two polls of the epoch: half of the burst that a
/// coordinator admits. A query that it rejects is repeated later.
const QUERY_BATCH_SIZE: usize = 2_048;
/// Also the longest delay before a newly tracked reservation is queried.
const POLL_WAIT_MS: u32 = 1_000;
const RETRY_DELAY: Duration = Duration::from_millis(200);

/// Tracks the reservations of one tree, and queries them whenever the tree's nonce epoch changes.
///
/// One task loops on [`wait_for_losses`](Self::wait_for_losses) while others reserve nonces.
pub struct NonceWatcher {
    client: Client,
    tree: String,
    state: Mutex<State>,
    /// Held during a whole wait, which makes concurrent waits take turns.
    known_epoch: tokio::sync::Mutex<Option<Bytes>>,
}

#[derive(Default)]
struct State {
    tracked_ids: HashSet<String>,
    /// The reservations that have not been seen live since the last epoch change.
    unchecked_ids: VecDeque<String>,
    epoch_change_count: u64,
}

impl NonceWatcher {
    /// Creates a watcher that tracks no reservation yet.
    pub fn new(client: Client, tree: &str) -> Self {
        Self { client, tree: tree.into(), state: Mutex::default(), known_epoch: Default::default() }
    }

    /// Reserves a new nonce and tracks it. Unlike [`Self::track_nonce`], this needs no query.
    pub async fn reserve_nonce(&self, nonce_id: &str, channel: u32) -> Result<Reservation, Error> {
        let request = self.client.build_reservation(nonce_id, &self.tree, channel);
        self.execute_reservation(request).await
    }

    /// Like [`Self::reserve_nonce`], for a request with its own timeout. It must name this tree.
    pub async fn execute_reservation(
        &self,
        request: ReserveNonceRequest,
    ) -> Result<Reservation, Error> {
        let initial_change_count = self.lock_state().epoch_change_count;
        let nonce_id = request.nonce_id.clone();
        let reservation = self.client.execute_reservation(request).await?;
        let mut state = self.lock_state();
        if state.epoch_change_count != initial_change_count {
            state.unchecked_ids.push_back(nonce_id.clone());
        }
        state.tracked_ids.insert(nonce_id);
        Ok(reservation)
    }

    /// Tracks an existing reservation, which may already be lost.
    pub fn track_nonce(&self, nonce_id: &str) {
        let mut state = self.lock_state();
        if state.tracked_ids.insert(nonce_id.into()) {
            state.unchecked_ids.push_back(nonce_id.into());
        }
    }

    /// Stops tracking a reservation that was consumed or released.
    pub fn untrack_nonce(&self, nonce_id: &str) {
        self.lock_state().tracked_ids.remove(nonce_id);
    }

    /// Waits until tracked reservations are lost, and returns their IDs, each only once. Many
    /// losses take several calls. An outage delays the result and is not an error. Cancel safe.
    pub async fn wait_for_losses(&self) -> Result<Vec<String>, Error> {
        let mut known_epoch = self.known_epoch.lock().await;
        loop {
            let scan = async {
                self.poll_epoch(&mut known_epoch).await?;
                self.query_unchecked_nonces().await
            };
            match scan.await {
                Ok(lost_ids) if lost_ids.is_empty() => {}
                Err(error) if !is_permanent(&error) => tokio::time::sleep(RETRY_DELAY).await,
                result => return result,
            }
        }
    }

    async fn poll_epoch(&self, known_epoch: &mut Option<Bytes>) -> Result<(), Error> {
        let wait_ms =
            Some(if self.lock_state().unchecked_ids.is_empty() { POLL_WAIT_MS } else { 0 });
        let request = GetNonceEpochRequest {
            tree: self.tree.clone(),
            known_epoch: known_epoch.clone(),
            wait_ms,
        };
        let epoch = Some(self.client.get_nonce_epoch(request).await?.epoch);
        if epoch != *known_epoch {
            *known_epoch = epoch;
            let mut state = self.lock_state();
            state.epoch_change_count += 1;
            state.unchecked_ids = state.tracked_ids.iter().cloned().collect();
        }
        Ok(())
    }

    /// Queries one batch, and returns the lost IDs in it.
    async fn query_unchecked_nonces(&self) -> Result<Vec<String>, Error> {
        let nonce_ids: Vec<_> =
            self.lock_state().unchecked_ids.iter().take(QUERY_BATCH_SIZE).cloned().collect();
        let results = join_all(nonce_ids.iter().map(|id| self.client.get_nonce(id))).await;
        let nonce_states = results.into_iter().map(|result| match result {
            Ok(status) => Ok(status.state()),
            // For example after the store was restored from a backup. No session can use it.
            Err(error) if matches!(error.code(), ErrorCode::NotFound | ErrorCode::Expired) => {
                Ok(NonceState::Lost)
            }
            Err(error) if is_permanent(&error) => Err(error),
            Err(_) => Ok(NonceState::Unknown),
        });
        let nonce_states = nonce_states.collect::<Result<Vec<_>, _>>()?;
        if nonce_states.contains(&NonceState::Unknown) && !nonce_states.contains(&NonceState::Lost)
        {
            tokio::time::sleep(RETRY_DELAY).await;
        }

        let mut state = self.lock_state();
        state.unchecked_ids.drain(..nonce_ids.len());
        let mut lost_ids = Vec::new();
        for (nonce_id, nonce_state) in nonce_ids.into_iter().zip(nonce_states) {
            match nonce_state {
                _ if !state.tracked_ids.contains(&nonce_id) => {}
                NonceState::Live => {}
                NonceState::Unknown => state.unchecked_ids.push_back(nonce_id),
                NonceState::Lost => lost_ids.extend(state.tracked_ids.take(&nonce_id)),
                NonceState::Consumed | NonceState::Released => {
                    drop(state.tracked_ids.take(&nonce_id))
                }
            }
        }
        Ok(lost_ids)
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

fn is_permanent(error: &Error) -> bool {
    matches!(error.code(), ErrorCode::InvalidRequest | ErrorCode::Unauthorized)
}
