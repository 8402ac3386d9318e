//! Lists sessions from any page token, in a history whose records may be edited. A listing must end, and return
//! only the caller's sessions of the tree. An intact history must list exactly the selected ones.

#![no_main]

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use futures::executor::block_on;
use libfuzzer_sys::arbitrary::{self, Arbitrary};
use libfuzzer_sys::fuzz_target;
use nestsig_fuzz::{Edit, apply_edits};
use nestsig_records::call::Caller;
use nestsig_records::details::SessionDetails;
use nestsig_records::history::{
    Cursor, HistoryWriter, Query, RecordSource, SourceFuture, list_sessions,
};
use nestsig_records::records::{SessionOutcome, SessionRecord, encode_key, encode_record};
use nestsig_store::{Entry, SCAN_PAGE_KEYS, Values};

const START_MS: u64 = 1_800_000_000_000;

#[derive(Default)]
struct Store(BTreeMap<Bytes, Bytes>);

impl RecordSource for Store {
    fn check_tree<'a>(&'a self, _: &'a Arc<Caller>, _: &'a str) -> SourceFuture<'a, ()> {
        Box::pin(async { Ok(()) })
    }

    fn scan_keys(&self, start_key: Bytes) -> SourceFuture<'_, Vec<Bytes>> {
        let keys = self.0.range(start_key..).take(SCAN_PAGE_KEYS).map(|(key, _)| key.clone());
        Box::pin(async { Ok(keys.collect()) })
    }

    fn read_values(&self, keys: Vec<Bytes>) -> SourceFuture<'_, Values> {
        Box::pin(async move { Ok(keys.iter().map(|key| self.0.get(key).cloned()).collect()) })
    }
}

#[derive(Arbitrary, Debug)]
struct Session {
    /// Since the previous session. A clock may go back.
    delay_ms: i16,
    channel: Option<u8>,
    is_in_tree: bool,
    is_own: bool,
}

#[derive(Arbitrary, Debug)]
struct Input {
    channel: Option<u8>,
    since_ms: Option<u64>,
    limit: u8,
    is_time_up: bool,
    /// Of the first page's token.
    token_edits: Vec<Edit>,
    /// With the index of a record.
    record_edits: Vec<(u8, Edit)>,
    insertions: Vec<Vec<Session>>,
}

/// Returns the store, and the IDs that `query` selects.
fn record_sessions(insertions: &[Vec<Session>], query: &Query) -> (Store, BTreeSet<String>) {
    let (mut store, mut selected_ids) = (Store::default(), BTreeSet::new());
    let (mut writer, mut unix_time_ms) = (HistoryWriter::new(1), START_MS);
    for (insertion_index, sessions) in insertions.iter().enumerate() {
        let mut entries = Vec::new();
        for (index, &Session { delay_ms, channel, is_in_tree, is_own }) in
            sessions.iter().enumerate()
        {
            let (id, channel) = (format!("{insertion_index}-{index}"), channel.map(u32::from));
            unix_time_ms = unix_time_ms.saturating_add_signed(delay_ms.into());
            let owner = if is_own { &query.caller.name } else { "other" };
            let record = SessionRecord {
                tree: if is_in_tree { query.tree } else { "other" }.into(),
                outcome: SessionOutcome::Signed([1; _]),
                details: Some(SessionDetails {
                    channel,
                    unix_time_ms,
                    ..SessionDetails::default()
                }),
                ..SessionRecord::create_erased_unused(owner.into())
            };
            entries.push(Entry::new(encode_key::<SessionRecord>(&id), encode_record(&record)));
            let has_channel = query.channel.is_none() || query.channel == channel;
            if is_in_tree && is_own && has_channel && unix_time_ms >= query.since_ms {
                selected_ids.insert(id);
            }
        }
        writer.extend_insertion(&mut entries);
        entries.iter().for_each(|entry| writer.confirm_key(&entry.key));
        for Entry { key, value } in
            entries.into_iter().chain(writer.take_index().into_iter().flatten())
        {
            store.0.entry(key).or_insert(value);
        }
    }
    (store, selected_ids)
}

fuzz_target!(|input: Input| {
    let caller = &Caller { name: "client".into(), ..Caller::default() };
    let mut query = Query {
        caller,
        id_prefix: "",
        tree: "main",
        channel: input.channel.map(u32::from),
        since_ms: input.since_ms.map_or(0, |offset_ms| START_MS.wrapping_add(offset_ms)),
        cursor: None,
        limit: usize::from(input.limit).max(1),
    };
    let (mut store, expected_ids) = record_sessions(&input.insertions, &query);
    for (index, edit) in &input.record_edits {
        if let Some(value) = store.0.values_mut().nth((*index).into()) {
            *value = apply_edits(value, std::slice::from_ref(edit)).into();
        }
    }
    let (mut ids, mut tokens) = (Vec::new(), BTreeSet::new());
    loop {
        let page = block_on(list_sessions(&store, &query, || input.is_time_up)).unwrap();
        assert!(page.sessions.len() <= query.limit);
        for (id, record) in page.sessions {
            assert_eq!((&*record.tree, &record.owner), (query.tree, &caller.name));
            ids.push(id);
        }
        let Some(token) = page.next_cursor.map(|cursor| cursor.to_string()) else { break };
        let edits = if query.cursor.is_none() { &input.token_edits[..] } else { &[] };
        assert!(query.cursor.is_none() || tokens.insert(token.clone()), "{token} repeats");
        let Ok(cursor) = String::from_utf8_lossy(&apply_edits(token.as_bytes(), edits)).parse()
        else {
            return assert!(!edits.is_empty(), "{token} does not parse");
        };
        assert_eq!(Cursor::to_string(&cursor).parse(), Ok(cursor));
        query.cursor = Some(cursor);
    }
    if input.token_edits.is_empty() && input.record_edits.is_empty() {
        ids.sort();
        assert_eq!(ids, Vec::from_iter(expected_ids));
    }
});
