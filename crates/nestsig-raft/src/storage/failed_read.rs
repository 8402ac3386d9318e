//! A record database that remembers a failed read, until a repeat of that read succeeds.

use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use nestsig_chain::Heads;
use nestsig_store::Entry;
use nestsig_store_rocksdb::Durability;
use parking_lot::Mutex;

use super::disk::{Change, RecordDatabase};
use crate::error::Result;
use crate::runtime::run_blocking;
use crate::types::{StoreSnapshot, Values};

#[derive(Clone)]
enum Read {
    Records(Vec<Bytes>),
    Keys { start_key: Bytes },
    Page { start_key: Vec<u8>, end_key: Option<Vec<u8>> },
}

pub(super) struct MonitoredRecords {
    database: Arc<dyn RecordDatabase>,
    failed_read: Mutex<Option<Read>>,
}

impl MonitoredRecords {
    pub(super) fn new(database: Arc<dyn RecordDatabase>) -> Self {
        Self { database, failed_read: Mutex::default() }
    }

    pub(super) fn has_failed_read(&self) -> bool {
        self.failed_read.lock().is_some()
    }

    pub(super) async fn repeat_failed_read(&self) -> Result<()> {
        let Some(read) = self.failed_read.lock().clone() else { return Ok(()) };
        let database = self.database.clone();
        match read {
            Read::Records(keys) => drop(database.read_records(keys).await?),
            Read::Keys { start_key } => drop(database.scan_keys(start_key).await?),
            Read::Page { start_key, end_key } => {
                run_blocking(move || database.read_page(&start_key, end_key.as_deref())).await?;
            }
        }
        self.failed_read.lock().take();
        Ok(())
    }

    fn record_failure(&self, read: Read) {
        self.failed_read.lock().get_or_insert(read);
    }
}

#[async_trait]
impl RecordDatabase for MonitoredRecords {
    fn read_metadata(&self, key: &str) -> Result<Option<Bytes>> {
        self.database.read_metadata(key)
    }

    fn read_page(&self, start: &[u8], end: Option<&[u8]>) -> Result<Vec<Entry>> {
        self.database.read_page(start, end).inspect_err(|_| {
            self.record_failure(Read::Page {
                start_key: start.into(),
                end_key: end.map(Into::into),
            });
        })
    }

    fn check_writable(&self) -> Result<()> {
        self.database.check_writable()
    }

    fn is_damaged(&self) -> bool {
        self.database.is_damaged()
    }

    fn has_client_records(&self) -> Result<bool> {
        self.database.has_client_records()
    }

    async fn scan_keys(&self, start_key: Bytes) -> Result<Vec<Bytes>> {
        let result = self.database.scan_keys(start_key.clone()).await;
        result.inspect_err(|_| self.record_failure(Read::Keys { start_key }))
    }

    async fn read_records(&self, keys: Vec<Bytes>) -> Result<Values> {
        let result = self.database.read_records(keys.clone()).await;
        result.inspect_err(|_| self.record_failure(Read::Records(keys)))
    }

    fn read_state(&self, since: &Heads) -> Result<StoreSnapshot> {
        self.database.read_state(since)
    }

    async fn read_snapshot(&self, keys: Vec<Bytes>, since: Heads) -> Result<StoreSnapshot> {
        let result = self.database.read_snapshot(keys.clone(), since).await;
        result.inspect_err(|_| self.record_failure(Read::Records(keys)))
    }

    async fn prefetch_records(&self, keys: Vec<Bytes>) {
        self.database.prefetch_records(keys).await;
    }

    fn write_changes(&self, changes: &[Change], durability: Durability) -> Result<Vec<Values>> {
        self.database.write_changes(changes, durability)
    }
}
