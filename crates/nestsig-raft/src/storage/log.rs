//! openraft's log storage: a cache of recent entries in front of a group-commit writer task.
//!
//! An appended entry is readable at once, so the leader replicates it while its own sync runs, and
//! a leader with a slow disk commits at the speed of its followers.

use std::collections::VecDeque;
use std::fmt::Debug;
use std::io;
use std::ops::{Bound, Range, RangeBounds};
use std::sync::Arc;
use std::time::Duration;

use nestsig_store::StoreMetrics;
use openraft::storage::{IOFlushed, RaftLogStorage};
use openraft::type_config::TypeConfigExt;
use openraft::{EntryPayload, LogIdOptionExt, LogState, RaftLogReader};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::time::Instant;

use super::Storage;
use super::disk::{LogDatabase, LogSummary, Mutation};
use super::prefetch::Prefetcher;
use crate::error::Result;
use crate::network::message::PAGE_BYTES;
use crate::runtime::{run_blocking, spawn_task};
use crate::types::{Command, LogEntry, LogId, Records, Types, Vote};

/// The most bytes that may wait for the writer, and the fewest that the cache keeps. An entry
/// therefore leaves the cache only after it is on disk.
const CACHE_BYTES: usize = 16 << 20;

struct WriteRequest {
    mutation: Mutation,
    callback: Option<IOFlushed<Types>>,
    queue_permit: OwnedSemaphorePermit,
}

/// The log as it is once all queued writes complete.
struct Cache {
    summary: LogSummary,
    /// A suffix of the log.
    entries: VecDeque<LogEntry>,
    byte_count: usize,
    /// The greatest ID of a membership entry that was appended since the log was opened.
    last_membership_log_id: Option<LogId>,
    /// When the last vote's sync ended. `None` while one is in progress.
    vote_synced_at: Option<Instant>,
    /// The durations of the last two votes' syncs.
    vote_sync_durations: [Duration; 2],
}

impl Cache {
    fn push_entry(&mut self, entry: LogEntry) {
        self.summary.last = Some(entry.log_id);
        if let EntryPayload::Membership(_) = entry.payload {
            self.last_membership_log_id = self.last_membership_log_id.max(Some(entry.log_id));
        }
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
    size_of::<LogEntry>()
        + get_records(entry).iter().map(nestsig_store::Entry::count_bytes).sum::<usize>()
}

#[derive(Clone)]
pub(crate) struct LogReader {
    database: Arc<dyn LogDatabase>,
    cache: Arc<Mutex<Cache>>,
}

impl LogReader {
    pub(crate) fn get_summary(&self) -> LogSummary {
        self.cache.lock().summary
    }

    pub(crate) fn get_last_membership_log_id(&self) -> Option<LogId> {
        self.cache.lock().last_membership_log_id
    }

    /// Returns when the last vote's sync ended, and the shorter duration of the last two, which a
    /// single stall does not raise.
    pub(crate) fn get_vote_sync(&self) -> Option<(Instant, Duration)> {
        let cache = self.cache.lock();
        let [previous, last] = cache.vote_sync_durations;
        Some((cache.vote_synced_at?, previous.min(last)))
    }

    /// Returns the cached entry from `start_index` on that was proposed with `records`.
    pub(crate) fn find_insertion(&self, records: &Records, start_index: u64) -> Option<LogId> {
        let cache = self.cache.lock();
        let mut entries =
            cache.entries.iter().rev().take_while(|entry| entry.log_id.index >= start_index);
        entries.find_map(|entry| match &entry.payload {
            EntryPayload::Normal(Command::Insert(other)) if Arc::ptr_eq(&other.0, &records.0) => {
                Some(entry.log_id)
            }
            _ => None,
        })
    }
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

pub(crate) struct LogStore {
    pub(crate) reader: LogReader,
    prefetcher: Prefetcher,
    queue_bytes: Arc<Semaphore>,
    requests: mpsc::UnboundedSender<WriteRequest>,
    /// Saved with the next entry, so that it costs no sync.
    unsaved_committed: Option<LogId>,
}

impl LogStore {
    pub(crate) async fn open(storage: &Storage, metrics: Arc<Mutex<StoreMetrics>>) -> Result<Self> {
        let database = storage.log.clone();
        let summary = run_blocking(move || database.read_summary()).await?;
        let cache = Cache {
            summary,
            entries: VecDeque::new(),
            byte_count: 0,
            last_membership_log_id: None,
            vote_synced_at: Some(Instant::now()),
            vote_sync_durations: [Duration::ZERO; 2],
        };
        let (requests, receiver) = mpsc::unbounded_channel();
        spawn_task(run_writer(storage.log.clone(), receiver, metrics));
        Ok(Self {
            reader: LogReader { database: storage.log.clone(), cache: Arc::new(Mutex::new(cache)) },
            prefetcher: storage.state_machine.prefetcher.clone(),
            queue_bytes: Arc::new(Semaphore::new(CACHE_BYTES)),
            requests,
            unsaved_committed: None,
        })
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
            WriteRequest { mutation, callback, queue_permit: permit.map_err(io::Error::other)? };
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
async fn run_writer(
    database: Arc<dyn LogDatabase>,
    mut receiver: mpsc::UnboundedReceiver<WriteRequest>,
    metrics: Arc<Mutex<StoreMetrics>>,
) {
    let mut requests = Vec::new();
    while receiver.recv_many(&mut requests, usize::MAX).await > 0 {
        let (mut mutations, mut completions, mut record_count) = (Vec::new(), Vec::new(), 0);
        for WriteRequest { mutation, callback, queue_permit } in requests.drain(..) {
            if let Mutation::Append(entry) = &mutation {
                record_count += get_records(entry).len();
            }
            mutations.push(mutation);
            completions.push((callback, queue_permit));
        }
        let (database, start_time) = (database.clone(), Instant::now());
        let result = run_blocking(move || database.write_mutations(&mutations)).await;
        let duration = start_time.elapsed();
        for callback in completions.into_iter().filter_map(|(callback, _)| callback) {
            callback.io_completed(result.clone().map_err(io::Error::from));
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
        let start_time = Instant::now();
        self.reader.cache.lock().vote_synced_at = None;
        self.sync_mutation(Mutation::SaveVote(*vote)).await?;
        let mut cache = self.reader.cache.lock();
        (cache.summary.vote, cache.vote_synced_at) = (Some(*vote), Some(Instant::now()));
        cache.vote_sync_durations = [cache.vote_sync_durations[1], start_time.elapsed()];
        Ok(())
    }

    /// The member applies the saved entries itself before it starts Raft, so `read_committed` keeps
    /// its default.
    async fn save_committed(&mut self, committed: Option<LogId>) -> io::Result<()> {
        self.unsaved_committed = committed;
        Ok(())
    }

    async fn append<I>(&mut self, entries: I, callback: IOFlushed<Types>) -> io::Result<()>
    where
        I: IntoIterator<Item = LogEntry> + Send,
        I::IntoIter: Send,
    {
        if let Some(log_id) = self.unsaved_committed.take() {
            self.submit_mutation(Mutation::SaveCommitted(log_id), None).await?;
        }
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

    /// Does not wait for its own write: openraft sends no heartbeat while this call runs.
    async fn purge(&mut self, log_id: LogId) -> io::Result<()> {
        self.submit_mutation(Mutation::Purge(log_id), None).await?;
        let mut cache = self.reader.cache.lock();
        cache.retain_indexes(log_id.index.saturating_add(1)..u64::MAX);
        cache.summary.purged = Some(log_id);
        cache.summary.last = cache.summary.last.max(Some(log_id));
        Ok(())
    }
}
