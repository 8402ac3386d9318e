//! The embedded record store of a single coordinator.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, SyncSender, TrySendError};
use std::thread::{self, JoinHandle};

use async_trait::async_trait;
use bytes::Bytes;
use nestsig_store::MAX_QUEUED_REQUESTS;
use nestsig_store::{
    Consistency, Read, RecordStore, Snapshot, StoreError, StoreMetrics, Values, Write,
    validate_keys,
};
use parking_lot::{Mutex, RwLock};
use tokio::sync::{oneshot, watch};

use crate::commit_group::WriteRequest;
use crate::database::scan_readable_keys;
use crate::directory::check_no_incomplete_restore;
use crate::engine::OpenMode;
use crate::watermark::contains_created_store;
use crate::writer::{SharedState, Writer};
use crate::{Database, OpenError, RocksConfig, read_records, read_snapshot, scan_keys};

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

    /// Opens an existing store. Blocks during log recovery.
    pub fn open(config: RocksConfig) -> Result<Self, OpenError> {
        Self::open_with_mode(config, OpenMode::ReadWrite)
    }

    /// Opens an existing store, and modifies no file before the first write. Until then, it
    /// runs no purge and creates no checkpoint. A write of no entries suffices.
    pub fn open_for_inspection(config: RocksConfig) -> Result<Self, OpenError> {
        Self::open_with_mode(config, OpenMode::ReadOnly)
    }

    fn open_with_mode(config: RocksConfig, mode: OpenMode) -> Result<Self, OpenError> {
        let state = Arc::new(SharedState {
            database: RwLock::new(Ok(Arc::new(Database::open_with_mode(&config, &[], mode)?))),
            is_writable: AtomicBool::new(true),
            is_enabling_writes: watch::Sender::new(false),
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

    async fn get_database(&self) -> Result<Arc<Database>, StoreError> {
        if let Ok(database) = &*self.state.database.read() {
            return Ok(database.clone());
        }
        // `self` holds the sender, so the channel is open.
        let _ = self.state.is_enabling_writes.subscribe().wait_for(|is_set| !is_set).await;
        self.state.database.read().clone()
    }

    /// Tells the writer to exit after the queued requests, and returns its thread on the first call.
    fn stop_writer(&self) -> Option<JoinHandle<()>> {
        self.request_sender.write().take();
        self.writer_thread.lock().take()
    }
}

#[async_trait]
impl RecordStore for RocksStore {
    async fn get(&self, keys: Vec<Bytes>, _: Consistency) -> Result<Values, StoreError> {
        validate_keys(&keys)?;
        read_records(self.get_database().await?, keys).await
    }

    async fn read_snapshot(&self, read: Read) -> Result<Snapshot, StoreError> {
        validate_keys(&read.keys)?;
        read_snapshot(self.get_database().await?, read.keys, read.since).await
    }

    async fn write_change(&self, write: Write) -> Result<Snapshot, StoreError> {
        write.change.validate()?;
        let (reply, reply_receiver) = oneshot::channel();
        let request = WriteRequest { write, reply };
        match self.request_sender.read().as_ref().map(|sender| sender.try_send(request)) {
            Some(Ok(())) => {}
            Some(Err(TrySendError::Full(_))) => {
                return Err(StoreError::QueueFull { limit: MAX_QUEUED_REQUESTS });
            }
            Some(Err(TrySendError::Disconnected(_))) | None => return Err(StoreError::ShutDown),
        }
        reply_receiver.await.map_err(|_| StoreError::ShutDown)?
    }

    async fn scan_keys(&self, start_key: Bytes) -> Result<Vec<Bytes>, StoreError> {
        scan_keys(self.get_database().await?, start_key).await
    }

    async fn scan_readable_keys(&self, start_key: Bytes) -> Result<Vec<Bytes>, StoreError> {
        scan_readable_keys(self.get_database().await?, start_key).await
    }

    fn is_readable(&self) -> bool {
        self.state.database.read().is_ok() || *self.state.is_enabling_writes.borrow()
    }

    fn is_ready(&self) -> bool {
        self.state.is_writable.load(Ordering::Relaxed)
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
