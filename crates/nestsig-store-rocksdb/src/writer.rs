//! The embedded store's writer thread: group commit, and recovery from write errors.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::thread;
use std::time::{Duration, Instant};

use nestsig_store::{Snapshot, StoreError, StoreMetrics, Values};
use parking_lot::{Mutex, RwLock};
use tokio::sync::watch;

use crate::commit_group::{CommitGroup, WriteRequest};
use crate::directory::{has_space_for_recovery, sync_logs};
use crate::engine::OpenMode;
use crate::{Database, Durability, OpenError, RecordBatch, RocksConfig};

const REOPEN_INTERVAL: Duration = Duration::from_millis(250);

/// The state that the writer thread publishes.
pub(crate) struct SharedState {
    /// The open database, or the reason why it is closed.
    pub(crate) database: RwLock<Result<Arc<Database>, StoreError>>,
    pub(crate) is_writable: AtomicBool,
    /// Set while the first write reopens the database. Reads wait for that.
    pub(crate) is_enabling_writes: watch::Sender<bool>,
    pub(crate) metrics: Mutex<StoreMetrics>,
}

struct WriteFailure {
    error: StoreError,
    next_reopen_time: Instant,
}

pub(crate) struct Writer {
    config: RocksConfig,
    state: Arc<SharedState>,
    /// Set from a failed write until the database has been reopened.
    failure: Option<WriteFailure>,
    /// Whether the first write must reopen the database.
    is_read_only: bool,
}

impl Writer {
    pub(crate) fn new(config: RocksConfig, state: Arc<SharedState>, mode: OpenMode) -> Self {
        let is_read_only = mode == OpenMode::ReadOnly;
        let mut writer = Self { config, state, failure: None, is_read_only };
        if is_read_only {
            writer.ensure_synced_reads();
        }
        writer
    }

    /// Serves `requests` until their sender is dropped, then closes the database.
    pub(crate) fn serve_requests(mut self, requests: &Receiver<WriteRequest>) {
        loop {
            match requests.recv_timeout(REOPEN_INTERVAL) {
                Ok(request) => {
                    let mut queued = std::iter::once(request).chain(requests.try_iter()).peekable();
                    while queued.peek().is_some() {
                        self.serve_group(CommitGroup::collect_requests(&mut queued));
                        self.recover_from_failure();
                    }
                }
                Err(RecvTimeoutError::Timeout) => self.recover_from_failure(),
                Err(RecvTimeoutError::Disconnected) => break,
            }
        }
        self.state.is_writable.store(false, Ordering::Relaxed);
        self.close_database(StoreError::ShutDown);
    }

    fn recover_from_failure(&mut self) {
        self.detect_failure();
        if let Some(failure) =
            self.failure.take_if(|failure| failure.next_reopen_time <= Instant::now())
        {
            self.reopen_database(failure.error);
        }
    }

    fn serve_group(&mut self, mut group: CommitGroup) {
        if std::mem::take(&mut self.is_read_only) {
            self.enable_writes();
        }
        let result = self.commit_group(&mut group);
        // Without a write failure, a lookup has failed, which concerns only the call with that key.
        if result.is_err()
            && self.failure.is_none()
            && let Some(later_half) = group.split_off_half()
        {
            self.serve_group(group);
            return self.serve_group(later_half);
        }
        group.send_replies(result);
    }

    /// Returns the values of each request, and the state in which the keys have them.
    fn commit_group(
        &mut self,
        group: &mut CommitGroup,
    ) -> Result<(Vec<Values>, Snapshot), StoreError> {
        let database = self.state.database.read().clone()?;
        group.check_preconditions(&database)?;
        if group.is_empty() {
            return Ok(Default::default());
        }
        let mut batch = database.create_batch();
        let values = group.stage_changes(&database, &mut batch)?;
        // Without a change, every visible value is already durable.
        if batch.get_changed_record_count() > 0 {
            self.commit_batch(batch)?;
        }
        Ok((values, database.read_state(&group.find_earliest_heads())?))
    }

    fn commit_batch(&mut self, batch: RecordBatch) -> Result<(), StoreError> {
        if let Some(failure) = &self.failure {
            return Err(failure.error.clone());
        }
        let (start_time, record_count) = (Instant::now(), batch.get_changed_record_count());
        if let Err(error) = batch.commit(Durability::Synced) {
            tracing::error!(%error, "commit failed; writes fail until the record store is reopened");
            self.state.metrics.lock().failed_sync_count += 1;
            self.record_failure(error.clone());
            return Err(error);
        }
        self.state.metrics.lock().record_sync(start_time.elapsed(), record_count);
        Ok(())
    }

    /// Notices a failure that a background task has met.
    fn detect_failure(&mut self) {
        let result = self
            .state
            .database
            .read()
            .as_ref()
            .map_or(Ok(()), |database| database.check_writable());
        if let (None, Err(error)) = (&self.failure, result) {
            tracing::error!(%error, "writes fail until the record store is reopened");
            self.record_failure(error);
        }
    }

    /// A read-only open also replays log records whose sync was interrupted or has failed.
    fn ensure_synced_reads(&mut self) {
        let is_synced = (self.state.database.read().as_ref())
            .is_ok_and(|database| database.watermark.covers_last_commit(&self.config.directory));
        if !is_synced {
            let error = StoreError::Unavailable("its write-ahead log cannot be synced".into());
            self.close_database(error.clone());
            self.reopen_database(error);
        }
    }

    /// On a full disk the database stays read-only.
    fn enable_writes(&mut self) {
        let message = "it cannot be opened for writing; its disk may be full";
        self.failure = None;
        self.state.is_enabling_writes.send_replace(true);
        self.reopen_database(StoreError::Unavailable(message.into()));
        self.state.is_enabling_writes.send_replace(false);
    }

    fn reopen_for_reads(&self) -> Result<(), OpenError> {
        let directory = &self.config.directory;
        sync_logs(directory).map_err(|error| OpenError::from_io(directory, error))?;
        let database = Database::open_read_only(&self.config, &[])?;
        *self.state.database.write() = Ok(Arc::new(database));
        Ok(())
    }

    fn record_failure(&mut self, error: StoreError) {
        self.state.is_writable.store(false, Ordering::Relaxed);
        let next_reopen_time = Instant::now() + REOPEN_INTERVAL;
        self.failure = Some(WriteFailure { error, next_reopen_time });
    }

    /// Runs crash recovery, which makes the failed write either durable or absent. Retrying the
    /// sync instead is unsafe: Linux marks the pages of a failed sync as clean.
    fn reopen_database(&mut self, previous_error: StoreError) {
        // While the disk is full a reopen would fail, and the open database still serves reads.
        if self.is_read_only || matches!(has_space_for_recovery(&self.config.directory), Ok(false))
        {
            let is_closed = self.state.database.read().is_err();
            if is_closed && let Err(error) = self.reopen_for_reads() {
                tracing::warn!(%error, "cannot reopen the record store for reading");
            }
            if self.is_read_only && self.state.database.read().is_ok() {
                return self.state.is_writable.store(true, Ordering::Relaxed);
            }
            return self.record_failure(previous_error);
        }
        self.close_database(previous_error.clone());
        match Database::open(&self.config, &[]) {
            Ok(database) => {
                *self.state.database.write() = Ok(Arc::new(database));
                self.state.is_writable.store(true, Ordering::Relaxed);
                tracing::info!("opened the record store for writing");
            }
            Err(error) => {
                tracing::warn!(%error, "cannot reopen the record store");
                self.record_failure(previous_error);
            }
        }
    }

    fn close_database(&self, reason: StoreError) {
        let previous = std::mem::replace(&mut *self.state.database.write(), Err(reason));
        let Ok(mut database) = previous else { return };
        // Reads in progress hold references, and the directory stays locked until the last drop.
        while let Err(shared_database) = Arc::try_unwrap(database) {
            database = shared_database;
            thread::sleep(Duration::from_millis(1));
        }
    }
}
