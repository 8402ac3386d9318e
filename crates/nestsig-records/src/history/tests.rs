//! Writers with crashes, failed writes and duplicates, against a model of what they have recorded.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use futures::executor::block_on;
use nestsig_store::{Entry, Horizon, MAX_VALUE_BYTES, SCAN_PAGE_KEYS, UNREADABLE_VALUE, Values};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::{Cursor, HistoryWriter, KEY_PREFIX, Query, RecordSource, SourceFuture, list_sessions};
use crate::call::Caller;
use crate::details::SessionDetails;
use crate::records::{SessionOutcome, SessionRecord, decode_record, encode_key, encode_record};

const START_MS: u64 = 1_800_000_000_000;

#[derive(Default)]
struct Store {
    records: BTreeMap<Bytes, Bytes>,
    read_bytes: AtomicUsize,
}

impl RecordSource for Store {
    fn check_tree<'a>(&'a self, _: &'a Arc<Caller>, _: &'a str) -> SourceFuture<'a, ()> {
        Box::pin(async { Ok(()) })
    }

    fn scan_keys(&self, start_key: Bytes) -> SourceFuture<'_, Vec<Bytes>> {
        let keys = Vec::from_iter(
            self.records.range(start_key..).take(SCAN_PAGE_KEYS).map(|(key, _)| key.clone()),
        );
        self.read_bytes.fetch_add(keys.iter().map(Bytes::len).sum(), Relaxed);
        Box::pin(async { Ok(keys) })
    }

    fn read_values(&self, keys: Vec<Bytes>) -> SourceFuture<'_, Values> {
        let values = Vec::from_iter(keys.iter().map(|key| self.records.get(key).cloned()));
        self.read_bytes.fetch_add(values.iter().flatten().map(Bytes::len).sum(), Relaxed);
        Box::pin(async { Ok(values) })
    }
}

impl Store {
    fn insert_entries(&mut self, entries: Vec<Entry>) {
        for Entry { key, value } in entries {
            assert!(value.len() <= MAX_VALUE_BYTES);
            self.records.entry(key).or_insert(value);
        }
    }

    fn record_sessions(&mut self, writer: &mut HistoryWriter, mut entries: Vec<Entry>) {
        writer.extend_insertion(&mut entries);
        entries.iter().rev().take(2).for_each(|entry| writer.confirm_key(&entry.key));
        self.insert_entries(entries);
        self.insert_entries(writer.take_index().unwrap_or_default());
    }

    /// Returns the IDs of all pages, and their unreadable records.
    fn list_ids(&self, query: &Query, is_time_up: bool) -> (Vec<String>, u32) {
        let (mut ids, mut unreadable_count, mut cursor) = (Vec::new(), 0, None);
        loop {
            let page =
                block_on(list_sessions(self, &Query { cursor, ..*query }, || is_time_up)).unwrap();
            assert!(page.sessions.len() <= query.limit);
            ids.extend(page.sessions.into_iter().map(|(id, _)| id));
            unreadable_count += page.unreadable_count;
            let Some(next) = page.next_cursor else { return (ids, unreadable_count) };
            assert_ne!(cursor.replace(next.to_string().parse::<Cursor>().unwrap()), Some(next));
        }
    }

    fn select_ids(&self, query: &Query) -> BTreeSet<String> {
        let sessions = self.records.iter().filter_map(|(key, value)| {
            let id = str::from_utf8(key.strip_prefix(b"s")?).unwrap();
            let record: SessionRecord = decode_record(value.clone()).unwrap();
            let details = record.details?;
            let is_selected = *record.tree == *query.tree
                && record.owner == query.caller.name
                && id.starts_with(query.id_prefix)
                && details.unix_time_ms >= query.since_ms
                && (query.channel.is_none() || query.channel == details.channel);
            is_selected.then(|| id.into())
        });
        sessions.collect()
    }
}

fn create_entry(
    id: &str,
    tree: &str,
    owner: &str,
    channel: Option<u32>,
    unix_time_ms: u64,
) -> Entry {
    let record = SessionRecord {
        tree: tree.into(),
        outcome: SessionOutcome::Signed([1; _]),
        details: Some(SessionDetails { channel, unix_time_ms, ..SessionDetails::default() }),
        ..SessionRecord::create_erased_unused(owner.into())
    };
    Entry::new(encode_key::<SessionRecord>(id), encode_record(&record))
}

fn create_query<'a>(caller: &'a Caller, channel: Option<u32>) -> Query<'a> {
    Query { caller, id_prefix: "", tree: "main", channel, since_ms: 0, cursor: None, limit: 1_000 }
}

fn create_caller() -> Caller {
    Caller { name: "node".into(), ..Caller::default() }
}

#[test]
fn every_recorded_session_is_listed_once_whatever_fails() {
    let caller = create_caller();
    for seed in 0..12 {
        let (mut store, mut random) = (Store::default(), StdRng::seed_from_u64(seed));
        let mut writers = [(); 3].map(|()| HistoryWriter::new(random.random()));
        let (mut time_ms, mut previous_entries) = (START_MS, Vec::new());
        let (max_gap_ms, max_size) = [(10, 4), (100, 60), (40_000, 3)][seed as usize % 3];
        for _ in 0..1_500 {
            time_ms += random.random_range(0..max_gap_ms);
            let index = random.random_range(0..3);
            // The clocks differ, and sometimes step back.
            let own_time_ms =
                time_ms + 700 * index as u64 - if random.random_bool(0.01) { 20_000 } else { 0 };
            let mut entries = Vec::from_iter((0..random.random_range(1..=max_size)).map(|_| {
                let id =
                    format!("{}-{}", ["a", "b"][random.random_range(0..2)], random.random::<u32>());
                let (tree, owner) =
                    [("main", "node"), ("main", "node"), ("other", "node"), ("main", "other")]
                        [random.random_range(0..4)];
                let channel = random.random_bool(0.9).then(|| random.random_range(0..40));
                create_entry(&id, tree, owner, channel, own_time_ms - random.random_range(0..20))
            }));
            // A retry, or another coordinator's run of the same sessions.
            if random.random_bool(0.1) {
                entries.append(&mut previous_entries);
            }
            previous_entries = entries.clone();
            let writer = &mut writers[index];
            match random.random_range(0..100) {
                0 => *writer = HistoryWriter::new(random.random()),
                // The write fails, or its result or the following index is lost.
                fault @ 1..10 => {
                    writer.extend_insertion(&mut entries);
                    store.insert_entries(if fault < 5 { entries } else { Vec::new() });
                    drop(writer.take_index());
                }
                _ => store.record_sessions(writer, entries),
            }
        }
        for _ in 0..12 {
            let query = Query {
                id_prefix: ["", "a-"][random.random_range(0..2)],
                since_ms: [0, random.random_range(START_MS..time_ms)][random.random_range(0..2)],
                limit: [7, 1_000][random.random_range(0..2)],
                ..create_query(&caller, random.random_bool(0.8).then(|| random.random_range(0..40)))
            };
            let (mut ids, unreadable_count) = store.list_ids(&query, random.random());
            ids.sort();
            assert_eq!(
                (ids, unreadable_count),
                (Vec::from_iter(store.select_ids(&query)), 0),
                "seed {seed}"
            );
        }
    }
}

/// Returns 2 minutes of 2,000 sessions/s. Every second one is of channel 0.
fn create_busy_store() -> Store {
    let (mut store, mut writer) = (Store::default(), HistoryWriter::new(1));
    for batch in 0..12_001 {
        let entries = (20 * batch..20 * batch + 20).map(|number| {
            let channel = number % 2 * (number % 100_000);
            create_entry(
                &format!("{number:036}"),
                "main",
                "node",
                Some(channel),
                START_MS + 10 * u64::from(batch),
            )
        });
        store.record_sessions(&mut writer, entries.collect());
    }
    store
}

#[test]
fn index_spares_a_channel_the_other_batches_and_keeps_the_order() {
    let (store, caller) = (create_busy_store(), create_caller());
    let (ids, _) = store.list_ids(&create_query(&caller, Some(7)), false);
    assert_eq!(ids, [7, 100_007, 200_007].map(|number| format!("{number:036}")));
    let history = store.records.iter().filter(|(key, _)| key[0] == KEY_PREFIX);
    let history_bytes: usize = history.map(|(_, value)| value.len()).sum();
    assert!(
        store.read_bytes.load(Relaxed) < history_bytes / 20,
        "{history_bytes} {:?}",
        store.read_bytes
    );

    let (ids, _) = store.list_ids(&create_query(&caller, Some(0)), false);
    assert!(ids.len() == 120_010 && ids.is_sorted());
}

#[test]
fn retention_leaves_every_later_session_listed_and_finally_no_record() {
    let (mut store, caller) = (create_busy_store(), create_caller());
    let horizon = Horizon { time_ms: START_MS + 100_000, clock_ms: 0 };
    store.records.retain(|key, _| !horizon.covers_key(key));
    assert_eq!(
        store.list_ids(&create_query(&caller, Some(7)), false).0,
        [format!("{:036}", 200_007)]
    );
    let horizon = Horizon { time_ms: START_MS + 135_000, clock_ms: 0 };
    assert!(store.records.keys().all(|key| key[0] != KEY_PREFIX || horizon.covers_key(key)));
}

#[test]
fn unreadable_records_are_counted_and_an_unreadable_index_hides_nothing() {
    let (mut store, mut writer, caller) =
        (Store::default(), HistoryWriter::new(1), create_caller());
    for (id, offset_ms) in [("a", 0), ("b", 1), ("c", 2), ("d", 15_000)] {
        store.record_sessions(
            &mut writer,
            vec![create_entry(id, "main", "node", None, START_MS + offset_ms)],
        );
    }
    for prefix in [&b"hi"[..], b"hb", b"sb"] {
        *store.records.iter_mut().find(|(key, _)| key.starts_with(prefix)).unwrap().1 =
            UNREADABLE_VALUE.into();
    }
    for is_time_up in [false, true] {
        assert_eq!(
            store.list_ids(&create_query(&caller, None), is_time_up),
            (vec!["c".into(), "d".into()], 2)
        );
    }
}

#[test]
fn full_batches_of_the_longest_ids_stay_within_the_limit_of_a_value() {
    let (mut store, mut writer, caller) =
        (Store::default(), HistoryWriter::new(1), create_caller());
    for batch in 0..80 {
        let entries = (0..1_021).map(|index| {
            let id = format!("{:x<128}", format!("{index}-{batch}-"));
            // Alternating trees defeat the removal of repeated index entries.
            create_entry(
                &id,
                ["main", "other"][index % 2],
                "node",
                Some(index as u32 / 2 % 2 * 34),
                START_MS,
            )
        });
        store.record_sessions(&mut writer, entries.collect());
    }
    assert_eq!(store.list_ids(&create_query(&caller, None), false).0.len(), 80 * 511);
}

#[test]
fn stored_formats_do_not_change() {
    let (mut store, mut writer) = (Store::default(), HistoryWriter::new(0));
    let entries = [("id-1", Some(7)), ("id-2", None)]
        .map(|(id, channel)| create_entry(id, "t", "o", channel, START_MS + 1));
    store.record_sessions(&mut writer, entries.into());
    writer.extend_insertion(&mut vec![create_entry("later", "t", "o", None, START_MS + 15_000)]);
    store.insert_entries(writer.take_index().unwrap());
    let records = store.records.iter().map(|(key, value)| {
        // A session's record ends with the fields that the writer reads and sets.
        let tail = if key[0] == KEY_PREFIX { value } else { &value[value.len() - 14..] };
        format!("{} {}", str::from_utf8(key).unwrap(), hex::encode(tail))
    });
    let expected = [
        "hb01a3185c-5001-7000-9e37-79b97f4a7c15 01f10c3da300000007000469642d31f10c3da3ffffffff030132",
        "hi01a3185c-8a97-7040-9e37-79b97f4a7c15 01172add9c3a960000e8d522643a960000",
        "hm01a3185c-8a97-7000-9e37-79b97f4a7c15 01",
        "sid-1 01a3185c5001000000077f4a7c15",
        "sid-2 01a3185c5001ffffffff7f4a7c15",
    ];
    assert_eq!(Vec::from_iter(records), expected);
}
