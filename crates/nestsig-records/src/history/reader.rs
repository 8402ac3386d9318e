//! Lists a page of sessions. The history only proposes IDs: each session's own record decides.

use std::collections::{BTreeSet, VecDeque};
use std::pin::Pin;

use bytes::{Buf, Bytes};
use nestsig_store::{SCAN_PAGE_KEYS, Values};

use super::keys::{
    BUCKET_COUNT, Cursor, FORMAT_VERSION, Kind, MAX_BATCH_COUNT, RecordId, WINDOW_MS,
    compute_window_end, hash_selection, hash_tree, select_bucket,
};
use super::writer::INDEX_ENTRY_BYTES;
use crate::call::{CallError, Caller};
use crate::records::{SessionRecord, decode_record, encode_key};

/// The most segments and batches of one read. Each step doubles its number, starting from 1.
const MAX_SEGMENTS_PER_READ: usize = 128;
const MAX_BATCHES_PER_READ: usize = 128;

/// The result of a [`RecordSource`].
pub type SourceFuture<'a, T> = Pin<Box<dyn Future<Output = Result<T, CallError>> + Send + 'a>>;

/// The record store, as a listing uses it.
pub trait RecordSource: Send + Sync {
    /// Fails unless `tree` is or was configured, and `caller` may read its records.
    fn check_tree<'a>(
        &'a self,
        caller: &'a std::sync::Arc<Caller>,
        tree: &'a str,
    ) -> SourceFuture<'a, ()>;

    /// Returns the first [`SCAN_PAGE_KEYS`] keys from `start_key` on, of a state that is at least
    /// as recent as the latest read.
    fn scan_keys(&self, start_key: Bytes) -> SourceFuture<'_, Vec<Bytes>>;

    /// Reads linearizably. An expired or discarded record is `None`.
    fn read_values(&self, keys: Vec<Bytes>) -> SourceFuture<'_, Values>;
}

/// Selects sessions.
pub struct Query<'a> {
    /// Only the records that it may read are listed.
    pub caller: &'a Caller,
    /// What their IDs start with.
    pub id_prefix: &'a str,
    /// The tree's name.
    pub tree: &'a str,
    /// Without it, the sessions of all keys.
    pub channel: Option<u32>,
    /// The earliest Unix time.
    pub since_ms: u64,
    /// From the previous page.
    pub cursor: Option<Cursor>,
    /// The most sessions. At least 1.
    pub limit: usize,
}

/// Sessions in the order of their batches.
#[derive(Default)]
pub struct Page {
    /// Each with its ID.
    pub sessions: Vec<(String, SessionRecord)>,
    /// `None` at the end of the history.
    pub next_cursor: Option<Cursor>,
    /// The damaged or withheld records that it has skipped. Each may hide sessions.
    pub unreadable_count: u32,
}

/// Returns the next page of `query`. It ends early, but not without progress, once `is_time_up`.
pub async fn list_sessions(
    source: &dyn RecordSource,
    query: &Query<'_>,
    is_time_up: impl Fn() -> bool,
) -> Result<Page, CallError> {
    let start = Cursor::from_time(query.since_ms);
    let cursor = query.cursor.filter(|cursor| cursor.batch_id >= start.batch_id).unwrap_or(start);
    // It makes the scans see every session that was recorded before this call.
    source.read_values(vec![cursor.batch_id.encode_key(Kind::Batch)]).await?;
    let (mut markers, mut batch_keys) =
        (KeyScan::new(source, Kind::Marker), KeyScan::new(source, Kind::Batch));
    let mut listing = Listing {
        source,
        query,
        tree_hash: hash_tree(query.tree.as_bytes()),
        cursor,
        page: Page::default(),
    };
    let (mut segment_count, mut batch_count) = (1, 1);
    loop {
        let mut segments = Vec::<RecordId>::new();
        let mut time_ms = compute_window_end(listing.cursor.batch_id.time_ms);
        while segments.len() < segment_count
            && let Some(first) = markers.seek_time(time_ms).await?
        {
            segments.extend(markers.take_until(first.time_ms).await?);
            time_ms = first.time_ms;
        }
        let Some(last_time_ms) = segments.last().map(|segment| segment.time_ms) else {
            return Ok(listing.page);
        };
        let mut batch_ids = &listing.find_batches(&segments, &mut batch_keys).await?[..];
        while !batch_ids.is_empty() {
            let chunk;
            (chunk, batch_ids) = batch_ids.split_at(batch_count.min(batch_ids.len()));
            batch_count = MAX_BATCHES_PER_READ.min(2 * batch_count);
            if !listing.read_batches(chunk).await? || is_time_up() {
                return Ok(listing.interrupt_listing());
            }
        }
        listing.cursor = Cursor::from_time(last_time_ms + 1);
        segment_count = MAX_SEGMENTS_PER_READ.min(2 * segment_count);
        if is_time_up() {
            return Ok(listing.interrupt_listing());
        }
    }
}

/// Reads the IDs of one kind in ascending order, with one scan for neighbouring ones.
struct KeyScan<'a> {
    source: &'a dyn RecordSource,
    kind: Kind,
    ids: VecDeque<RecordId>,
    /// Where the next scan starts, or `None` after the last one.
    next_key: Option<Bytes>,
}

impl<'a> KeyScan<'a> {
    fn new(source: &'a dyn RecordSource, kind: Kind) -> Self {
        Self { source, kind, ids: VecDeque::new(), next_key: Some(Bytes::new()) }
    }

    /// Skips the IDs before `time_ms`, and returns the next one without taking it.
    async fn seek_time(&mut self, time_ms: u64) -> Result<Option<RecordId>, CallError> {
        self.ids.drain(..self.ids.partition_point(|id| id.time_ms < time_ms));
        if self.ids.is_empty()
            && let Some(next_key) = self.next_key.take()
        {
            let start_key = next_key.max(RecordId::from_time(time_ms).encode_key(self.kind));
            let keys = self.source.scan_keys(start_key).await?;
            self.ids.extend(keys.iter().map_while(|key| RecordId::parse_key(self.kind, key)));
            let last_key = keys.last().filter(|_| self.ids.len() == SCAN_PAGE_KEYS);
            self.next_key = last_key.map(|key| [key, &[0][..]].concat().into());
        }
        Ok(self.ids.front().copied())
    }

    /// Takes the IDs up to and including `time_ms`, after [`Self::seek_time`].
    async fn take_until(&mut self, time_ms: u64) -> Result<Vec<RecordId>, CallError> {
        let mut ids = Vec::new();
        while self.seek_time(0).await?.is_some_and(|id| id.time_ms <= time_ms) {
            ids.extend(self.ids.pop_front());
        }
        Ok(ids)
    }
}

struct Listing<'a> {
    source: &'a dyn RecordSource,
    query: &'a Query<'a>,
    tree_hash: u32,
    /// The first entry that has not been examined.
    cursor: Cursor,
    page: Page,
}

impl Listing<'_> {
    fn interrupt_listing(self) -> Page {
        Page { next_cursor: Some(self.cursor), ..self.page }
    }

    /// Returns, in order, the batches from the cursor on that may have selected sessions.
    /// `segments` are all those of some windows.
    async fn find_batches(
        &self,
        segments: &[RecordId],
        batch_keys: &mut KeyScan<'_>,
    ) -> Result<Vec<RecordId>, CallError> {
        let hash = hash_selection(self.tree_hash, self.query.channel);
        let keys = segments.iter().flat_map(|segment| {
            [BUCKET_COUNT, select_bucket(hash)]
                .map(|number| RecordId { number, ..*segment }.encode_key(Kind::Index))
        });
        let values = self.source.read_values(keys.collect()).await?;
        let (mut batch_ids, mut unindexed) = (BTreeSet::new(), Vec::new());
        for (segment, values) in std::iter::zip(segments, values.chunks(2)) {
            let Some(index) =
                values.iter().flatten().find_map(|value| value.strip_prefix(&[FORMAT_VERSION]))
            else {
                unindexed.push(*segment);
                continue;
            };
            let entries = index
                .as_chunks::<INDEX_ENTRY_BYTES>()
                .0
                .iter()
                .map(|entry| u64::from_be_bytes(*entry));
            batch_ids.extend(entries.filter(|entry| (entry >> 32) as u32 == hash).map(|entry| {
                RecordId {
                    time_ms: segment.time_ms.saturating_sub(entry >> 16 & 0xffff),
                    number: entry as u16 % MAX_BATCH_COUNT,
                    ..*segment
                }
            }));
        }
        for window in unindexed.chunk_by(|first, second| first.time_ms == second.time_ms) {
            let end_ms = window[0].time_ms;
            batch_keys
                .seek_time(self.cursor.batch_id.time_ms.max(end_ms - end_ms % WINDOW_MS))
                .await?;
            let is_unindexed =
                |id: &RecordId| window.iter().any(|segment| segment.segment_id == id.segment_id);
            batch_ids.extend(batch_keys.take_until(end_ms).await?.into_iter().filter(is_unindexed));
        }
        if self.cursor.entry_index == u16::MAX {
            batch_ids.remove(&self.cursor.batch_id);
        }
        Ok(batch_ids.range(self.cursor.batch_id..).copied().collect())
    }

    /// Adds the sessions of `batch_ids` to the page. Returns whether that has room for more.
    async fn read_batches(&mut self, batch_ids: &[RecordId]) -> Result<bool, CallError> {
        let keys = batch_ids.iter().map(|id| id.encode_key(Kind::Batch)).collect();
        let mut candidates = Vec::new();
        for (&batch_id, value) in std::iter::zip(batch_ids, self.source.read_values(keys).await?) {
            let first_index =
                if batch_id == self.cursor.batch_id { self.cursor.entry_index } else { 0 };
            // An index may name a batch whose insertion has failed.
            let Some(entries) = value.map_or(Some(Vec::new()), |value| self.select_entries(&value))
            else {
                self.page.unreadable_count += u32::from(first_index == 0);
                continue;
            };
            let entries = entries.into_iter().filter(|(index, _)| *index >= first_index);
            candidates
                .extend(entries.map(|(entry_index, id)| (Cursor { batch_id, entry_index }, id)));
            if self.page.sessions.len() + candidates.len() >= self.query.limit {
                candidates.truncate(self.query.limit - self.page.sessions.len());
                self.read_sessions(candidates).await?;
                return Ok(false);
            }
        }
        self.read_sessions(candidates).await?;
        if let Some(&batch_id) = batch_ids.last() {
            self.cursor = Cursor { batch_id, entry_index: u16::MAX };
        }
        Ok(true)
    }

    /// Returns the index and the ID of each selected entry, or `None` if `batch` is invalid.
    fn select_entries(&self, batch: &[u8]) -> Option<Vec<(u16, String)>> {
        let (mut batch, mut id, mut entries) =
            (batch.strip_prefix(&[FORMAT_VERSION])?, Vec::new(), Vec::new());
        for index in 0..u16::MAX {
            let Ok(tree_hash) = batch.try_get_u32() else { break };
            let channel = batch.try_get_u32().ok()?;
            id.truncate(batch.try_get_u8().ok()?.into());
            let suffix_length = batch.try_get_u8().ok()?;
            id.extend_from_slice(batch.split_off(..suffix_length.into())?);
            if tree_hash == self.tree_hash
                && self.query.channel.is_none_or(|selected| selected == channel)
                && id.starts_with(self.query.id_prefix.as_bytes())
            {
                entries.push((index, str::from_utf8(&id).ok()?.into()));
            }
        }
        Some(entries)
    }

    /// Adds those of `candidates` that their batch has recorded, and moves the cursor past them.
    async fn read_sessions(&mut self, candidates: Vec<(Cursor, String)>) -> Result<(), CallError> {
        let Some(&(last, _)) = candidates.last() else { return Ok(()) };
        let keys = candidates.iter().map(|(_, id)| encode_key::<SessionRecord>(id)).collect();
        for ((position, id), value) in
            std::iter::zip(candidates, self.source.read_values(keys).await?)
        {
            let Query { caller, tree, since_ms, .. } = self.query;
            match value.map(decode_record::<SessionRecord>) {
                Some(Ok(record)) => {
                    let is_listed = record.details.as_ref().is_some_and(|details| {
                        details.batch_tag == position.batch_id.compute_batch_tag()
                            && details.unix_time_ms >= *since_ms
                    });
                    if is_listed
                        && *record.tree == **tree
                        && caller.can_read_records_of(&record.owner)
                    {
                        self.page.sessions.push((id, record));
                    }
                }
                Some(Err(_)) => self.page.unreadable_count += 1,
                None => {}
            }
        }
        self.cursor = Cursor { entry_index: last.entry_index + 1, ..last };
        Ok(())
    }
}
