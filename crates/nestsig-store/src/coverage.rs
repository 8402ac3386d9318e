//! Makes results wait until a [confirmed](crate::bookmark_holders) bookmark covers them.
//!
//! A bookmark covers the operations that completed before its attempt started. While none can be issued or
//! held, reads still return the records that precede an earlier one, so that channels can close.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::{Notify, watch};
use tokio::time::timeout;

use crate::bookmark_check::RecordReader;
use crate::bookmark_holders::{BookmarkHolders, MissingHolder};
use crate::unconfirmed_writes::UnconfirmedWrites;
use crate::{Consistency, HolderStatus, Horizon, RecordStore, StoreError};

/// How often a result waits for another position, if a store that is ready has rejected one.
const POSITION_RETRY_COUNT: u64 = 2;
pub(crate) const READINESS_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Exceeds the time after which a silent link closes.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a bookmark that a child holds waits for the file, whose volume may hang.
const FILE_TIMEOUT: Duration = Duration::from_millis(100);

/// Whether a confirmed bookmark covers a result.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Coverage {
    Confirmed,
    /// Another process has written it, and probably has confirmed a bookmark.
    Unknown,
    /// This process has written it. A read names the key, so that its other keys can be read without it.
    Missing(Option<Bytes>),
}

/// Selects what ends the wait for a holder before [`CONFIRMATION_TIMEOUT`].
#[derive(Clone, Copy, PartialEq, Eq)]
enum Waiter {
    /// It has [unknown](Coverage::Unknown) coverage, and passes if only a failed file could hold a bookmark.
    Read,
    /// It fails as soon as a holder is missing, so that the other keys of its batch can be returned.
    UncoveredRead,
    /// It keeps waiting for a child, since every link may be waiting for a retransmission.
    Write,
}

/// Attempts to issue a bookmark are numbered from 1.
#[derive(Default)]
struct Progress {
    /// The first attempt in the store's current generation.
    first_attempt: u64,
    published_attempt: u64,
    /// The last attempt that has failed, with its error.
    failure: Option<(u64, StoreError)>,
    holders: BookmarkHolders,
}

pub(crate) struct CoverageTracker {
    store: Arc<dyn RecordStore>,
    progress: watch::Sender<Progress>,
    bookmark_request: Notify,
    started_attempt: AtomicU64,
    unconfirmed_writes: Mutex<UnconfirmedWrites>,
    /// Each waiting result that fails without a bookmark holds a clone.
    requirement_token: Arc<()>,
}

impl CoverageTracker {
    pub(crate) fn new(store: Arc<dyn RecordStore>) -> Self {
        let (progress, bookmark_request, started_attempt, unconfirmed_writes, requirement_token) =
            Default::default();
        Self {
            store,
            progress,
            bookmark_request,
            started_attempt,
            unconfirmed_writes,
            requirement_token,
        }
    }

    /// Runs `write`, which inserts or erases `entries`, unless no bookmark could be confirmed for it.
    pub(crate) async fn track_write<T>(
        &self,
        entries: &[(Bytes, Bytes)],
        write: impl Future<Output = Result<T, StoreError>>,
    ) -> Result<T, StoreError> {
        self.check_holders()?;
        let new_entries = self.find_new_entries(entries).await;
        let hashes =
            self.lock_unconfirmed_writes().start_write(new_entries.as_deref().unwrap_or(entries));
        let result = write.await;
        self.lock_unconfirmed_writes().finish_write(&hashes, self.get_next_attempt());
        result
    }

    /// Records the `values` that a write of `entries` has returned under a confirmed bookmark.
    pub(crate) fn confirm_write(&self, entries: &[(Bytes, Bytes)], values: &[Option<Bytes>]) {
        let mut writes = self.lock_unconfirmed_writes();
        for ((key, _), value) in entries.iter().zip(values) {
            value.iter().for_each(|value| writes.confirm_entry(key, value));
        }
    }

    /// Returns the `entries` that a read-only store does not hold yet, or `None` if all must be tracked.
    /// Writing the others changes nothing, and tracking them would withhold them until there is space.
    async fn find_new_entries(&self, entries: &[(Bytes, Bytes)]) -> Option<Vec<(Bytes, Bytes)>> {
        if self.store.is_ready() || !self.store.is_readable() {
            return None;
        }
        let keys = entries.iter().map(|(key, _)| key.clone()).collect();
        let values = self.store.get(keys, Consistency::Local).await.ok()?;
        let new_entries = (entries.iter().zip(values))
            .filter(|((_, value), stored_value)| stored_value.as_ref() != Some(value));
        Some(new_entries.map(|(entry, _)| entry.clone()).collect())
    }

    /// Returns the least coverage among the `values` that were read for `keys` under `horizon`.
    pub(crate) fn find_coverage(
        &self,
        keys: &[Bytes],
        values: &[Option<Bytes>],
        horizon: Horizon,
    ) -> Coverage {
        let knows_all_writes = !self.store.is_shared() && {
            let progress = self.progress.borrow();
            progress.holders.get_confirmed_attempt() >= progress.first_attempt
        };
        let writes = self.lock_unconfirmed_writes();
        let coverages = keys.iter().zip(values).map(|(key, value)| match value {
            Some(value) if writes.contains_entry(key, value) => {
                Coverage::Missing(Some(key.clone()))
            }
            Some(_) if !knows_all_writes => Coverage::Unknown,
            // Retention advances the horizon without the gate.
            None if horizon.refuses_key(key) => Coverage::Unknown,
            _ => Coverage::Confirmed,
        });
        coverages.max().unwrap_or(Coverage::Confirmed)
    }

    /// Waits until the result of an operation that has completed with `coverage` may be returned. If that is
    /// unknown and no bookmark can be issued or held, `check_positions` finds an uncovered key. Its argument
    /// is [`Self::lacks_child`].
    pub(crate) async fn cover_result<Check: Future<Output = Result<Option<Bytes>, StoreError>>>(
        &self,
        coverage: Coverage,
        check_positions: impl FnOnce(bool) -> Check,
    ) -> Result<(), StoreError> {
        match coverage {
            Coverage::Confirmed => Ok(()),
            Coverage::Unknown => {
                if !self.lacks_child() {
                    match self.wait_for_position(true).await {
                        Ok(attempt) => match self.wait_for_holder(attempt, Waiter::Read).await {
                            Err(_) if self.lacks_child() => {}
                            result => return result,
                        },
                        Err(error) if self.store.is_ready() => return Err(error),
                        Err(_) => {}
                    }
                }
                // A server with a full disk keeps serving its records, but one that has failed does not.
                let check = check_positions(self.lacks_child());
                match futures::try_join!(self.store.read_identity(), check)? {
                    (_, Some(key)) => self.cover_key(key).await,
                    (_, None) => Ok(()),
                }
            }
            Coverage::Missing(None) => self.wait_for_bookmark(Waiter::Write).await,
            Coverage::Missing(Some(key)) => self.cover_key(key).await,
        }
    }

    /// Returns whether a bookmark needs a child, and none is reachable.
    pub(crate) fn lacks_child(&self) -> bool {
        self.progress.borrow().holders.find_missing_holder() == Some(MissingHolder::Child)
    }

    pub(crate) fn request_bookmark(&self) {
        self.bookmark_request.notify_one();
    }

    pub(crate) async fn wait_for_request(&self) {
        self.bookmark_request.notified().await;
    }

    /// Forgets what was confirmed, because the store may have records that this process has not written.
    pub(crate) fn start_generation(&self) {
        self.progress.send_modify(|progress| progress.first_attempt = self.get_next_attempt());
    }

    /// Returns whether an attempt should reach the store.
    pub(crate) fn should_write_position(&self) -> bool {
        self.may_accept_position(Arc::strong_count(&self.requirement_token) == 1)
    }

    /// A forwarded write fails only after a timeout if all disks are full, so optional bookmarks skip it.
    fn may_accept_position(&self, is_optional: bool) -> bool {
        self.store.is_ready() || (!is_optional && self.store.can_forward_writes())
    }

    /// Returns the number of a new attempt to issue a bookmark.
    pub(crate) fn start_attempt(&self) -> u64 {
        self.started_attempt.fetch_add(1, Ordering::SeqCst) + 1
    }

    pub(crate) fn finish_attempt(&self, attempt: u64, result: Result<(), StoreError>) {
        self.progress.send_modify(|progress| match result {
            Ok(()) => progress.published_attempt = attempt,
            Err(error) => progress.failure = Some((attempt, error)),
        });
    }

    pub(crate) fn get_holder_status(&self) -> HolderStatus {
        self.progress.borrow().holders.get_status()
    }

    pub(crate) fn update_holders(&self, update: impl FnOnce(&mut BookmarkHolders)) {
        self.progress.send_modify(|progress| update(&mut progress.holders));
    }

    fn get_next_attempt(&self) -> u64 {
        self.started_attempt.load(Ordering::SeqCst) + 1
    }

    fn lock_unconfirmed_writes(&self) -> MutexGuard<'_, UnconfirmedWrites> {
        let confirmed_attempt = self.progress.borrow().holders.get_confirmed_attempt();
        let mut writes = self.unconfirmed_writes.lock();
        writes.remove_confirmed(confirmed_attempt);
        writes
    }

    fn check_holders(&self) -> Result<(), StoreError> {
        Ok(self.progress.borrow().holders.find_missing_holder().map_or(Ok(()), Err)?)
    }

    /// Like [`Self::wait_for_bookmark`], for a read of `key`.
    async fn cover_key(&self, key: Bytes) -> Result<(), StoreError> {
        let result = async {
            self.check_holders()?;
            self.wait_for_bookmark(Waiter::UncoveredRead).await
        };
        result.await.map_err(|error| StoreError::WithheldKey { key, cause: error.to_string() })
    }

    /// Waits until a new bookmark is confirmed.
    async fn wait_for_bookmark(&self, waiter: Waiter) -> Result<(), StoreError> {
        let _requirement = self.requirement_token.clone();
        let attempt = self.wait_for_position(false).await?;
        self.wait_for_holder(attempt, waiter).await
    }

    /// Waits until `attempt` is confirmed.
    async fn wait_for_holder(&self, attempt: u64, waiter: Waiter) -> Result<(), StoreError> {
        let holder = wait_for_output(&self.progress, |Progress { holders, .. }| {
            match holders.find_missing_holder() {
                _ if holders.has_holder(attempt) => Some(Ok(())),
                Some(MissingHolder::Child) if waiter == Waiter::Write => None,
                missing_holder => missing_holder.map(Err),
            }
        });
        match timeout(CONFIRMATION_TIMEOUT, holder).await {
            Ok(Err(MissingHolder::ChildAndFile)) if waiter == Waiter::Read => return Ok(()),
            Ok(result) => result?,
            Err(_) => {
                let message = format!("no bookmark was confirmed within {CONFIRMATION_TIMEOUT:?}");
                return Err(StoreError::Unavailable(message));
            }
        }
        let confirmation = wait_for_output(&self.progress, |Progress { holders, .. }| {
            (holders.get_confirmed_attempt() >= attempt).then_some(())
        });
        if timeout(FILE_TIMEOUT, confirmation).await.is_err() {
            self.update_holders(BookmarkHolders::skip_file);
        }
        if self.store.has_lossy_failover() {
            // A peer collects once after a promotion. If the server still answers, that is yet to come.
            self.store.read_identity().await?;
        }
        Ok(())
    }

    /// Requests a bookmark, and returns its attempt once it or a later one is published.
    async fn wait_for_position(&self, is_optional: bool) -> Result<u64, StoreError> {
        let attempt = self.get_next_attempt();
        self.request_bookmark();
        while self.may_accept_position(is_optional) {
            let outcome = wait_for_output(&self.progress, |progress| {
                if progress.published_attempt >= attempt {
                    return Some(Ok(attempt));
                }
                let (failed_attempt, error) = progress.failure.as_ref()?;
                let retry_count = if self.store.is_ready() { POSITION_RETRY_COUNT } else { 0 };
                (*failed_attempt >= attempt + retry_count).then(|| Err(error.clone()))
            });
            if let Ok(result) = timeout(READINESS_POLL_INTERVAL, outcome).await {
                return result;
            }
        }
        Err(create_read_only_error())
    }
}

pub(crate) fn create_read_only_error() -> StoreError {
    StoreError::Unavailable("it accepts no writes, so no bookmark can cover the result".into())
}

/// Waits until `read_state` returns an output for the value of `sender`.
pub(crate) async fn wait_for_output<State, T>(
    sender: &watch::Sender<State>,
    mut read_state: impl FnMut(&State) -> Option<T>,
) -> T {
    let mut receiver = sender.subscribe();
    loop {
        if let Some(output) = read_state(&receiver.borrow_and_update()) {
            return output;
        }
        // It cannot fail, because the sender is borrowed.
        let _ = receiver.changed().await;
    }
}
