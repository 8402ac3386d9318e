//! Adds the history's records to a coordinator's insertions.
//!
//! A batch has, per session: the tree's hash (4), the channel (4), the length of the prefix that
//! its ID shares with the previous one (1), and the rest of the ID with its length (1). An index
//! has, per selection and batch: the selection's hash (4), the milliseconds from the batch to the
//! window's end (2), and the batch's number (2). Each value starts with the format version.

use bytes::{BufMut, Bytes};
use nestsig_store::Entry;

use super::keys::{
    BUCKET_COUNT, FORMAT_VERSION, Kind, MAX_BATCH_COUNT, RecordId, SEGMENT_ID_MASK, WINDOW_MS,
    compute_window_end, hash_selection, hash_tree, select_bucket,
};
use crate::details::{EncodedSession, set_batch_tag};
use crate::records::{SessionRecord, StoredRecord};

/// The most entries that [`HistoryWriter::extend_insertion`] adds: a marker and a batch.
pub const MAX_ADDED_ENTRY_COUNT: usize = 2;
pub(super) const INDEX_ENTRY_BYTES: usize = 8;
/// An index up to this size is one record.
const MAX_UNSPLIT_INDEX_BYTES: usize = 8 << 10;
/// A segment ends at either size. They bound the write of its index, and each of its values.
const MAX_INDEX_BYTES: usize = 512 << 10;
const MAX_BUCKET_BYTES: usize = 128 << 10;
/// Odd, so that the IDs do not repeat, and far from the step of the batch tags.
const SEGMENT_ID_STEP: u64 = 0x9e37_79b9_7f4a_7c15;

struct Segment {
    marker_id: RecordId,
    /// Until the store has confirmed it, every insertion carries the marker.
    is_marker_stored: bool,
    batch_count: u16,
    buckets: Vec<Vec<u8>>,
}

impl Segment {
    fn count_index_bytes(&self) -> usize {
        self.buckets.iter().map(Vec::len).sum()
    }

    fn accepts_batch(&self, time_ms: u64) -> bool {
        compute_window_end(time_ms) == self.marker_id.time_ms
            && self.batch_count < MAX_BATCH_COUNT
            && self.count_index_bytes() < MAX_INDEX_BYTES
            && self.buckets.iter().all(|bucket| bucket.len() < MAX_BUCKET_BYTES)
    }

    fn index_batch(&mut self, selection_hash: u32, batch_id: RecordId) {
        let offset_ms = self.marker_id.time_ms - batch_id.time_ms;
        let entry = u64::from(selection_hash) << 32 | offset_ms << 16 | u64::from(batch_id.number);
        let bucket = &mut self.buckets[usize::from(select_bucket(selection_hash))];
        if !bucket.ends_with(&entry.to_be_bytes()) {
            bucket.put_u64(entry);
        }
    }

    fn encode_index(self) -> Vec<Entry> {
        let encode_entry = |number, bytes: &[u8]| {
            let key = RecordId { number, ..self.marker_id }.encode_key(Kind::Index);
            Entry::new(key, [&[FORMAT_VERSION], bytes].concat())
        };
        if self.count_index_bytes() <= MAX_UNSPLIT_INDEX_BYTES {
            return vec![encode_entry(BUCKET_COUNT, &self.buckets.concat())];
        }
        std::iter::zip(0.., &self.buckets)
            .map(|(number, bytes)| encode_entry(number, bytes))
            .collect()
    }
}

/// One coordinator's part of the history. It has no timer, so an idle store gets no write.
pub struct HistoryWriter {
    last_segment_id: u64,
    segment: Option<Segment>,
    unsent_index: Vec<Entry>,
}

impl HistoryWriter {
    /// `seed` must be random, since it tells this process's segments from all others.
    pub fn new(seed: u64) -> Self {
        Self { last_segment_id: seed, segment: None, unsent_index: Vec::new() }
    }

    /// If `entries` insert sessions, tags those and appends the records that list them.
    pub fn extend_insertion(&mut self, entries: &mut Vec<Entry>) {
        let sessions = entries.iter().filter_map(parse_session);
        let Some(time_ms) = sessions.map(|session| session.unix_time_ms).max() else { return };
        let segment = self.select_segment(time_ms);
        let batch_id = RecordId { time_ms, number: segment.batch_count, ..segment.marker_id };
        segment.batch_count += 1;

        let mut batch = Vec::with_capacity(48 * entries.len());
        batch.put_u8(FORMAT_VERSION);
        let (mut previous_id, mut previous_tree_hash): (&[u8], _) = (&[], None);
        for entry in entries.iter_mut() {
            let Some(EncodedSession { tree, channel, .. }) = parse_session(entry) else { continue };
            let tree_hash = hash_tree(tree);
            if previous_tree_hash.replace(tree_hash) != Some(tree_hash) {
                segment.index_batch(hash_selection(tree_hash, None), batch_id);
            }
            if channel.is_some() {
                segment.index_batch(hash_selection(tree_hash, channel), batch_id);
            }
            set_batch_tag(&mut entry.value, batch_id.compute_batch_tag());
            let id = &entry.key[1..];
            let shared_length =
                std::iter::zip(id, previous_id).take_while(|(new, old)| new == old).count();
            batch.put_u32(tree_hash);
            batch.put_u32(channel.unwrap_or(u32::MAX));
            batch.put_slice(&[shared_length as u8, (id.len() - shared_length) as u8]);
            batch.put_slice(&id[shared_length..]);
            previous_id = id;
        }
        if !segment.is_marker_stored {
            entries.push(Entry::new(
                segment.marker_id.encode_key(Kind::Marker),
                &[FORMAT_VERSION][..],
            ));
        }
        entries.push(Entry::new(batch_id.encode_key(Kind::Batch), batch));
    }

    /// Notes that the store holds `key`, which one of the added entries has.
    pub fn confirm_key(&mut self, key: &Bytes) {
        if let Some(segment) = &mut self.segment {
            segment.is_marker_stored |=
                RecordId::parse_key(Kind::Marker, key) == Some(segment.marker_id);
        }
    }

    /// Returns the indexes of the segments that have ended, for an insertion of their own.
    pub fn take_index(&mut self) -> Option<Vec<Entry>> {
        Some(std::mem::take(&mut self.unsent_index)).filter(|entries| !entries.is_empty())
    }

    fn select_segment(&mut self, time_ms: u64) -> &mut Segment {
        // After a longer gap the process may be a restored snapshot, whose original added batches.
        if let Some(ended) = self.segment.take_if(|segment| !segment.accepts_batch(time_ms))
            && time_ms <= ended.marker_id.time_ms + WINDOW_MS
        {
            self.unsent_index.extend(ended.encode_index());
        }
        self.segment.get_or_insert_with(|| {
            self.last_segment_id = self.last_segment_id.wrapping_add(SEGMENT_ID_STEP);
            let segment_id = self.last_segment_id & SEGMENT_ID_MASK;
            Segment {
                marker_id: RecordId { time_ms: compute_window_end(time_ms), number: 0, segment_id },
                is_marker_stored: false,
                batch_count: 0,
                buckets: vec![Vec::new(); BUCKET_COUNT.into()],
            }
        })
    }
}

fn parse_session(entry: &Entry) -> Option<EncodedSession<'_>> {
    EncodedSession::parse(&entry.value)
        .filter(|_| entry.key.first() == Some(&SessionRecord::KEY_PREFIX))
}
