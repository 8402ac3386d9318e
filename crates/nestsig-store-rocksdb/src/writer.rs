//! The embedded store's writer thread: group commit, and recovery from write errors.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::thread;
use std::time::{Duration, Instant};

use bytes::Bytes;
use nestsig_store::merged_requests::{CommitGroup, WriteRequest};
use nestsig_store::{StoreError, StoreMetrics};
use parking_lot::{Mutex, RwLock};

use crate::directory::{has_space_for_recovery, sync_logs};
use crate::engine::OpenMode;
use crate::{Database, Durability, OpenError, RocksConfig};

const REOPEN_INTERVAL: Duration = Duration::from_millis(250);

/// The state that the writer thread publishes.
pub(crate) struct SharedState {
    /// The open database, or the reason why it is closed.
    pub(crate) database: RwLock<Result<Arc<Database>, StoreError>>,
    pub(crate) is_writable: AtomicBool,
    /// Grows whenever the database closes: the directory may be replaced before it reopens.
    pub(crate) generation: AtomicU64,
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
        Self { config, state, failure: None, is_read_only: mode == OpenMode::ReadOnly }
    }

    /// Serves `requests` until their sender is dropped, then closes the database.
    pub(crate) fn serve_requests(mut self, requests: &Receiver<WriteRequest>) {
        loop {
            match requests.recv_timeout(REOPEN_INTERVAL) {
                Ok(request) => {
                    let queued_requests = std::iter::once(request).chain(requests.try_iter());
                    self.serve_group(CommitGroup::collect_requests(queued_requests));
                }
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => break,
            }
            self.detect_failure();
            if let Some(failure) =
                self.failure.take_if(|failure| failure.next_reopen_time <= Instant::now())
            {
                self.reopen_database(failure.error);
            }
        }
        self.state.is_writable.store(false, Ordering::Relaxed);
        self.close_database(StoreError::ShutDown);
    }

    fn serve_group(&mut self, group: CommitGroup) {
        if std::mem::take(&mut self.is_read_only) {
            self.enable_writes();
        }
        let result = self.commit_group(&group);
        // Without a write failure, a lookup has failed, which concerns only the call with that key.
        if result.is_err() && self.failure.is_none() && group.get_request_count() > 1 {
            let first_count = group.get_request_count() / 2;
            let mut requests = group.into_requests();
            self.serve_group(CommitGroup::collect_requests(requests.by_ref().take(first_count)));
            self.serve_group(CommitGroup::collect_requests(requests));
            return;
        }
        let (insert_result, erase_result) = match result {
            Ok([inserted_values, erased_values]) => (Ok(inserted_values), Ok(erased_values)),
            Err(error) => (Err(error.clone()), Err(error)),
        };
        group
            .expired_keys
            .send_replies(erase_result.as_ref().map(|_| Vec::new()).map_err(Clone::clone));
        group.inserts.send_replies(insert_result);
        group.erasures.send_replies(erase_result);
    }

    fn commit_group(&mut self, group: &CommitGroup) -> Result<[Vec<Option<Bytes>>; 2], StoreError> {
        let database = self.state.database.read().clone()?;
        let mut batch = database.create_batch();
        let values =
            [batch.insert_if_absent(&group.inserts.inputs)?, batch.erase(&group.erasures.inputs)?];
        if let Some(horizon) = group.horizon {
            batch.expire(horizon, &group.expired_keys.inputs)?;
        }
        let record_count = batch.get_changed_record_count();
        if record_count == 0 {
            // Every visible value is already durable.
            return Ok(values);
        }
        if let Some(failure) = &self.failure {
            return Err(failure.error.clone());
        }
        batch.list_written_keys();
        let start_time = Instant::now();
        if let Err(error) = batch.commit(Durability::Synced) {
            tracing::error!(%error, "commit failed; writes fail until the record store is reopened");
            self.state.metrics.lock().failed_sync_count += 1;
            self.record_failure(error.clone());
            return Err(error);
        }
        self.state.metrics.lock().record_sync(start_time.elapsed(), record_count);
        Ok(values)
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

    /// On a full disk the database stays read-only, once all of its log is synced.
    fn enable_writes(&mut self) {
        let error =
            StoreError::Unavailable("it cannot be opened for writing; its disk may be full".into());
        let is_synced = (self.state.database.read().as_ref())
            .is_ok_and(|database| database.watermark.covers_last_commit(&self.config.directory));
        if !is_synced {
            self.close_database(error.clone());
        }
        self.reopen_database(error);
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
        if matches!(has_space_for_recovery(&self.config.directory), Ok(false)) {
            let is_closed = self.state.database.read().is_err();
            if is_closed && let Err(error) = self.reopen_for_reads() {
                tracing::warn!(%error, "cannot reopen the record store for reading");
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
        self.state.generation.fetch_add(previous.is_ok().into(), Ordering::SeqCst);
        let Ok(mut database) = previous else { return };
        // Reads in progress hold references, and the directory stays locked until the last drop.
        while let Err(shared_database) = Arc::try_unwrap(database) {
            database = shared_database;
            thread::sleep(Duration::from_millis(1));
        }
    }
}
