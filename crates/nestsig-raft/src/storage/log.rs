//! openraft's log storage: a cache of recent entries in front of a group-commit writer thread.
//!
//! An appended entry is readable at once, so the leader replicates it while its own sync runs, and
//! a leader with a slow disk commits at the speed of its followers.

use std::collections::VecDeque;
use std::fmt::Debug;
use std::io;
use std::ops::{Bound, Range, RangeBounds};
use std::sync::{Arc, mpsc};
use std::thread::JoinHandle;
use std::time::Instant;

use nestsig_store::{RocksConfig, StoreMetrics};
use openraft::storage::{IOFlushed, RaftLogStorage};
use openraft::type_config::TypeConfigExt;
use openraft::{EntryPayload, LogIdOptionExt, LogState, RaftLogReader};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::log_database::{LogDatabase, LogSummary, Mutation};
use super::prefetch::Prefetcher;
use super::run_blocking;
use crate::error::{ReplicationError, Result};
use crate::network::message::PAGE_BYTES;
use crate::types::{LogEntry, LogId, Types, Vote, get_entry_bytes};

/// The most bytes that may wait for the writer, and the fewest that the cache keeps. An entry
/// therefore leaves the cache only after it is on disk.
const CACHE_BYTES: usize = 16 << 20;

struct WriteRequest {
    mutation: Mutation,
    callback: Option<IOFlushed<Types>>,
    _queue_permit: OwnedSemaphorePermit,
}

/// The log as it is once all queued writes complete.
struct Cache {
    summary: LogSummary,
    /// A suffix of the log.
    entries: VecDeque<LogEntry>,
    byte_count: usize,
}

impl Cache {
    fn push_entry(&mut self, entry: LogEntry) {
        self.summary.last = Some(entry.log_id);
        self.byte_count += get_log_entry_bytes(&entry);
        self.entries.push_back(entry);
        while let Some(oldest_bytes) = self.entries.front().map(get_log_entry_bytes)
            && self.byte_count - oldest_bytes >= CACHE_BYTES
        {
            self.entries.pop_front();
            self.byte_count -= oldest_bytes;
        }
    }

    fn retain_indexes(&mut self, indexes: Range<u64>) {
        self.entries.retain(|entry| indexes.contains(&entry.log_id.index));
        self.byte_count = self.entries.iter().map(get_log_entry_bytes).sum();
    }

    /// Returns `None` if the page starts before the cached suffix.
    fn read_page(&self, indexes: &Range<u64>) -> Option<Vec<LogEntry>> {
        let offset = indexes.start.checked_sub(self.entries.front()?.log_id.index)?;
        let mut page_bytes = 0;
        let entries = self.entries.iter().skip(usize::try_from(offset).ok()?).take_while(|entry| {
            let is_in_page = page_bytes < PAGE_BYTES && entry.log_id.index < indexes.end;
            page_bytes += get_log_entry_bytes(entry);
            is_in_page
        });
        Some(entries.cloned().collect())
    }
}

fn get_records(entry: &LogEntry) -> &[nestsig_store::Entry] {
    match &entry.payload {
        EntryPayload::Normal(command) => command.get_entries(),
        EntryPayload::Blank | EntryPayload::Membership(_) => &[],
    }
}

fn get_log_entry_bytes(entry: &LogEntry) -> usize {
    size_of::<LogEntry>() + get_records(entry).iter().map(get_entry_bytes).sum::<usize>()
}

#[derive(Clone)]
pub(crate) struct LogReader {
    database: Arc<LogDatabase>,
    cache: Arc<Mutex<Cache>>,
}

impl RaftLogReader<Types> for LogReader {
    async fn limited_get_log_entries(&mut self, start: u64, end: u64) -> io::Result<Vec<LogEntry>> {
        let indexes = {
            let cache = self.cache.lock();
            // The disk may still hold entries whose purge is queued.
            let indexes = start.max(cache.summary.purged.next_index())..end;
            if let Some(entries) = cache.read_page(&indexes) {
                return Ok(entries);
            }
            indexes
        };
        let database = self.database.clone();
        Ok(run_blocking(move || database.read_page(indexes)).await?)
    }

    async fn try_get_log_entries<R: RangeBounds<u64> + Clone + Debug + Send>(
        &mut self,
        range: R,
    ) -> io::Result<Vec<LogEntry>> {
        let Range { mut start, end } = convert_bounds(&range);
        let mut entries = Vec::new();
        while start < end {
            let page = self.limited_get_log_entries(start, end).await?;
            let Some(last_entry) = page.last() else { break };
            start = last_entry.log_id.index + 1;
            entries.extend(page);
        }
        Ok(entries)
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        Ok(self.cache.lock().summary.vote)
    }
}

fn convert_bounds(range: &impl RangeBounds<u64>) -> Range<u64> {
    let start = match range.start_bound() {
        Bound::Included(index) => *index,
        Bound::Excluded(index) => index.saturating_add(1),
        Bound::Unbounded => 0,
    };
    let end = match range.end_bound() {
        Bound::Included(index) => index.saturating_add(1),
        Bound::Excluded(index) => *index,
        Bound::Unbounded => u64::MAX,
    };
    start..end
}

/// Joins the writer on drop, so that the directory can be opened again.
struct WriterThread(Option<JoinHandle<()>>);

impl Drop for WriterThread {
    fn drop(&mut self) {
        if self.0.take().is_some_and(|thread| thread.join().is_err()) {
            tracing::error!("the log writer thread panicked");
        }
    }
}

pub(crate) struct LogStore {
    reader: LogReader,
    prefetcher: Prefetcher,
    queue_bytes: Arc<Semaphore>,
    /// Declared before `_writer`: dropping it ends the thread.
    requests: mpsc::Sender<WriteRequest>,
    _writer: WriterThread,
}

impl LogStore {
    pub(super) fn open(
        config: &RocksConfig,
        prefetcher: Prefetcher,
        metrics: Arc<Mutex<StoreMetrics>>,
    ) -> Result<Self> {
        let database = Arc::new(LogDatabase::open(config)?);
        let cache =
            Cache { summary: database.read_summary()?, entries: VecDeque::new(), byte_count: 0 };
        let reader = LogReader { database: database.clone(), cache: Arc::new(Mutex::new(cache)) };
        let (requests, receiver) = mpsc::channel();
        let writer = std::thread::Builder::new()
            .name("raft-log".to_owned())
            .spawn(move || run_writer(&database, &receiver, &metrics))
            .map_err(ReplicationError::from_storage)?;
        let queue_bytes = Arc::new(Semaphore::new(CACHE_BYTES));
        Ok(Self { reader, prefetcher, queue_bytes, requests, _writer: WriterThread(Some(writer)) })
    }

    pub(crate) fn get_vote(&self) -> Option<Vote> {
        self.reader.cache.lock().summary.vote
    }

    pub(super) fn get_last_log_id(&self) -> Option<LogId> {
        self.reader.cache.lock().summary.last
    }

    async fn submit_mutation(
        &self,
        mutation: Mutation,
        callback: Option<IOFlushed<Types>>,
    ) -> io::Result<()> {
        let entry = if let Mutation::Append(entry) = &mutation { Some(entry) } else { None };
        let byte_count = entry.map_or(0, get_log_entry_bytes).min(CACHE_BYTES) as u32;
        let permit = self.queue_bytes.clone().acquire_many_owned(byte_count).await;
        if let Some(entry) = entry {
            self.prefetcher.start_lookups(entry);
            self.reader.cache.lock().push_entry(entry.clone());
        }
        let request =
            WriteRequest { mutation, callback, _queue_permit: permit.map_err(io::Error::other)? };
        self.requests.send(request).map_err(|_| io::Error::other("an earlier log write failed"))
    }

    async fn sync_mutation(&self, mutation: Mutation) -> io::Result<()> {
        let (sender, receiver) = Types::oneshot();
        self.submit_mutation(mutation, Some(IOFlushed::signal(sender))).await?;
        receiver.await.map_err(io::Error::other)?
    }
}

/// Commits all queued requests with one sync. Stops at the first error, because a later write
/// would leave a gap in the log.
fn run_writer(
    database: &LogDatabase,
    receiver: &mpsc::Receiver<WriteRequest>,
    metrics: &Mutex<StoreMetrics>,
) {
    while let Ok(first_request) = receiver.recv() {
        let requests: Vec<_> = std::iter::once(first_request).chain(receiver.try_iter()).collect();
        let start_time = Instant::now();
        let result = database.write(requests.iter().map(|request| &request.mutation));
        let duration = start_time.elapsed();
        let mut record_count = 0;
        for request in requests {
            if let Mutation::Append(entry) = &request.mutation {
                record_count += get_records(entry).len();
            }
            if let Some(callback) = request.callback {
                callback.io_completed(result.clone().map_err(io::Error::from));
            }
        }
        if result.is_err() {
            metrics.lock().failed_sync_count += 1;
            return;
        }
        metrics.lock().record_sync(duration, record_count);
    }
}

impl RaftLogStorage<Types> for LogStore {
    type LogReader = LogReader;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        let summary = self.reader.cache.lock().summary;
        Ok(LogState { last_purged_log_id: summary.purged, last_log_id: summary.last })
    }

    async fn get_log_reader(&mut self) -> LogReader {
        self.reader.clone()
    }

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        self.sync_mutation(Mutation::SaveVote(*vote)).await?;
        self.reader.cache.lock().summary.vote = Some(*vote);
        Ok(())
    }

    async fn append<I>(&mut self, entries: I, callback: IOFlushed<Types>) -> io::Result<()>
    where
        I: IntoIterator<Item = LogEntry> + Send,
        I::IntoIter: Send,
    {
        let mut entries = entries.into_iter();
        // Without entries, the callback must still follow the writes that are already queued.
        let mut mutation = entries.next().map_or(Mutation::None, Mutation::Append);
        for entry in entries {
            self.submit_mutation(mutation, None).await?;
            mutation = Mutation::Append(entry);
        }
        self.submit_mutation(mutation, Some(callback)).await
    }

    async fn truncate_after(&mut self, last_log_id: Option<LogId>) -> io::Result<()> {
        self.sync_mutation(Mutation::TruncateFrom(last_log_id.next_index())).await?;
        let mut cache = self.reader.cache.lock();
        cache.retain_indexes(0..last_log_id.next_index());
        cache.summary.last = last_log_id.min(cache.summary.last).max(cache.summary.purged);
        Ok(())
    }

    /// Does not wait for the disk: openraft sends no heartbeat while this call runs.
    async fn purge(&mut self, log_id: LogId) -> io::Result<()> {
        self.submit_mutation(Mutation::Purge(log_id), None).await?;
        let mut cache = self.reader.cache.lock();
        cache.retain_indexes(log_id.index.saturating_add(1)..u64::MAX);
        cache.summary.purged = Some(log_id);
        cache.summary.last = cache.summary.last.max(Some(log_id));
        Ok(())
    }
}
