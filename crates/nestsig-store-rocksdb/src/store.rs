//! The embedded record store of a single coordinator.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, SyncSender, TrySendError};
use std::thread::{self, JoinHandle};

use async_trait::async_trait;
use bytes::Bytes;
use nestsig_store::merged_requests::{MAX_QUEUED_REQUESTS, ReplySender, WriteRequest};
use nestsig_store::{
    Consistency, Entry, Horizon, RecordStore, StoreError, StoreMetrics, VoidedPositions,
    validate_entries, validate_keys,
};
use parking_lot::{Mutex, RwLock};
use tokio::sync::oneshot;

use crate::database::scan_readable_keys;
use crate::directory::check_no_incomplete_restore;
use crate::engine::OpenMode;
use crate::positions::find_uncovered_key;
use crate::watermark::contains_created_store;
use crate::writer::{SharedState, Writer};
use crate::{Database, Durability, OpenError, RocksConfig, read_records, scan_keys};

/// A [`RecordStore`] in a local directory.
///
/// After a write error it keeps serving reads, and reopens itself once the disk has space.
pub struct RocksStore {
    state: Arc<SharedState>,
    /// `None` after shutdown.
    request_sender: RwLock<Option<SyncSender<WriteRequest>>>,
    writer_thread: Mutex<Option<JoinHandle<()>>>,
}

impl RocksStore {
    /// Creates an empty store in `directory`, which must not hold one. Completes an interrupted call.
    pub fn create(directory: &Path) -> Result<(), OpenError> {
        check_no_incomplete_restore(directory)?;
        if contains_created_store(directory)? {
            return Err(OpenError::AlreadyExists { directory: directory.into() });
        }
        Database::open_or_create(&RocksConfig::new(directory), &[]).map(drop)
    }

    /// Makes the closed store in `directory` pass the bookmarks that name `positions`.
    pub fn accept_loss(directory: &Path, positions: &VoidedPositions) -> Result<(), OpenError> {
        let database = Database::open(&RocksConfig::new(directory), &[])?;
        let mut batch = database.create_batch();
        (batch.accept_loss(positions).and_then(|()| batch.commit(Durability::Synced)))
            .map_err(|error| OpenError::from_store(directory, error))
    }

    /// Opens an existing store. Blocks during log recovery.
    pub fn open(config: RocksConfig) -> Result<Self, OpenError> {
        Self::open_with_mode(config, OpenMode::ReadWrite)
    }

    /// Opens an existing store, and modifies no file before the first write. Until that write has
    /// succeeded or failed, a read may return a record that is not durable.
    pub fn open_for_inspection(config: RocksConfig) -> Result<Self, OpenError> {
        Self::open_with_mode(config, OpenMode::ReadOnly)
    }

    fn open_with_mode(config: RocksConfig, mode: OpenMode) -> Result<Self, OpenError> {
        let state = Arc::new(SharedState {
            database: RwLock::new(Ok(Arc::new(Database::open_with_mode(&config, &[], mode)?))),
            is_writable: AtomicBool::new(true),
            generation: 0.into(),
            metrics: Mutex::default(),
        });
        let (request_sender, request_receiver) = mpsc::sync_channel(MAX_QUEUED_REQUESTS);
        let writer = Writer::new(config.clone(), Arc::clone(&state), mode);
        let writer_thread = thread::Builder::new()
            .name("store-writer".into())
            .spawn(move || writer.serve_requests(&request_receiver))
            .map_err(|error| OpenError::from_io(&config.directory, error))?;
        Ok(Self {
            state,
            request_sender: RwLock::new(Some(request_sender)),
            writer_thread: Mutex::new(Some(writer_thread)),
        })
    }

    async fn submit_request<T>(
        &self,
        create_request: impl FnOnce(ReplySender<T>) -> WriteRequest,
    ) -> Result<Vec<T>, StoreError> {
        let (reply_sender, reply_receiver) = oneshot::channel();
        let request = create_request(reply_sender);
        match self.request_sender.read().as_ref().map(|sender| sender.try_send(request)) {
            Some(Ok(())) => {}
            Some(Err(TrySendError::Full(_))) => {
                return Err(StoreError::QueueFull { limit: MAX_QUEUED_REQUESTS });
            }
            Some(Err(TrySendError::Disconnected(_))) | None => return Err(StoreError::ShutDown),
        }
        reply_receiver.await.map_err(|_| StoreError::ShutDown)?
    }

    /// Tells the writer to exit after the queued requests, and returns its thread on the first call.
    fn stop_writer(&self) -> Option<JoinHandle<()>> {
        self.request_sender.write().take();
        self.writer_thread.lock().take()
    }
}

#[async_trait]
impl RecordStore for RocksStore {
    async fn get(
        &self,
        keys: Vec<Bytes>,
        _consistency: Consistency,
    ) -> Result<Vec<Option<Bytes>>, StoreError> {
        validate_keys(&keys)?;
        let database = self.state.database.read().clone()?;
        read_records(database, keys).await
    }

    async fn insert_if_absent(
        &self,
        entries: Vec<Entry>,
    ) -> Result<Vec<Option<Bytes>>, StoreError> {
        validate_entries(&entries)?;
        self.submit_request(|reply| WriteRequest::Insert(entries, reply)).await
    }

    async fn erase(&self, entries: Vec<Entry>) -> Result<Vec<Option<Bytes>>, StoreError> {
        validate_entries(&entries)?;
        self.submit_request(|reply| WriteRequest::Erase(entries, reply)).await
    }

    async fn scan_keys(&self, start_key: Bytes) -> Result<Vec<Bytes>, StoreError> {
        let database = self.state.database.read().clone()?;
        scan_keys(database, start_key).await
    }

    async fn scan_readable_keys(&self, start_key: Bytes) -> Result<Vec<Bytes>, StoreError> {
        let database = self.state.database.read().clone()?;
        scan_readable_keys(database, start_key).await
    }

    async fn expire(&self, horizon: Horizon, keys: Vec<Bytes>) -> Result<(), StoreError> {
        validate_keys(&keys)?;
        self.submit_request(|reply| WriteRequest::Expire(horizon, keys, reply)).await.map(drop)
    }

    fn is_readable(&self) -> bool {
        self.state.database.read().is_ok()
    }

    fn is_ready(&self) -> bool {
        self.state.is_writable.load(Ordering::Relaxed)
    }

    fn get_generation(&self) -> u64 {
        self.state.generation.load(Ordering::SeqCst)
    }

    fn is_shared(&self) -> bool {
        false
    }

    async fn find_uncovered_key(
        &self,
        keys: Vec<Bytes>,
        position_keys: Vec<Bytes>,
    ) -> Result<Option<Bytes>, StoreError> {
        let database = self.state.database.read().clone()?;
        find_uncovered_key(database, keys, position_keys).await
    }

    fn get_metrics(&self) -> StoreMetrics {
        let is_damaged = self.state.database.read().as_ref().is_ok_and(|open| open.is_damaged());
        StoreMetrics { is_damaged, ..self.state.metrics.lock().clone() }
    }

    async fn shutdown(&self) {
        if let Some(thread) = self.stop_writer() {
            // The panic hook has already reported a panic of the thread.
            let _ = tokio::task::spawn_blocking(move || thread.join()).await;
        }
    }
}

impl Drop for RocksStore {
    fn drop(&mut self) {
        if let Some(thread) = self.stop_writer() {
            let _ = thread.join();
        }
    }
}
