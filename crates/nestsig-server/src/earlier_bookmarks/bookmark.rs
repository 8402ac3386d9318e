//! A bookmark of a release up to 21bc6881, and that release's rules for comparing it with a store.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use nestsig_chain::SETTINGS_KEY;
use nestsig_store::{HORIZON_KEY, Horizon};

pub(super) const PAYLOAD_BYTES: usize = 96;
/// Only a store that such a release has used has this record.
pub(super) const IDENTITY_KEY: &[u8] = b"\0identity";
const CHECKSUM_OFFSET: usize = 56;
/// A position's key continues with a time and an issuer. A store that has it has all earlier commits.
const POSITION_PREFIX: &[u8] = b"\0p";

/// Who has kept a bookmark.
#[derive(Clone)]
pub(super) enum Holder {
    File(PathBuf),
    /// A child's name and address.
    Replica(String),
}

/// The claim that a store has reached a position.
pub(super) struct Bookmark {
    holder: Holder,
    /// The store ID and the branch.
    identity: [u64; 2],
    time_ms: u64,
    issuer: u64,
    logical_time: u64,
    is_from_972cbe9: bool,
}

impl Bookmark {
    /// Returns `None` if the file at `path` is missing, empty or damaged.
    pub(super) fn read_file(path: &Path) -> Result<Option<Self>> {
        let content = match std::fs::read(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            result => result.with_context(|| format!("cannot read {}", path.display()))?,
        };
        ensure!(
            [0, PAYLOAD_BYTES].contains(&content.len()),
            "{}: expected {PAYLOAD_BYTES} bytes, got {}; correct bookmark_file, or delete the file",
            path.display(),
            content.len()
        );
        Ok(Self::decode_payload(&content, Holder::File(path.into())))
    }

    /// Returns the last of one replica's `payloads`, and those of its store with a later time. The others precede it.
    pub(super) fn select_latest(payloads: &[Bytes], holder: &Holder) -> Vec<Self> {
        let decode_payload = |payload: &Bytes| Self::decode_payload(payload, holder.clone());
        let mut bookmarks = Vec::from_iter(payloads.iter().filter_map(decode_payload));
        if let Some(&Self { identity, time_ms, .. }) = bookmarks.last() {
            bookmarks
                .retain(|bookmark| bookmark.identity == identity && bookmark.time_ms >= time_ms);
        }
        bookmarks
    }

    fn decode_payload(payload: &[u8], holder: Holder) -> Option<Self> {
        let [version, store_id, branch, time_ms, issuer, branch_tag, logical_time, checksum] =
            decode_integers(payload)?;
        // Releases before 21bc6881 wrote no checksum.
        let is_intact = (logical_time, checksum) == (0, 0)
            || checksum == u64::from(crc32c::crc32c(&payload[..CHECKSUM_OFFSET]));
        let (identity, is_from_972cbe9) = ([store_id, branch], branch_tag == 0);
        (version == 1 && is_intact).then_some(Self {
            holder,
            identity,
            time_ms,
            issuer,
            logical_time,
            is_from_972cbe9,
        })
    }

    /// Returns how `store` falls short of it.
    pub(super) fn describe_loss(&self, store: &dyn RecordReader) -> Result<Option<String>> {
        let (holder, remedy) = match &self.holder {
            Holder::File(path) => (path.display().to_string(), "delete that file"),
            Holder::Replica(name) => (name.clone(), "stop that replica meanwhile"),
        };
        let is_satisfied = (self.is_satisfied(store)).with_context(|| {
            format!("cannot compare the store with the bookmark of {holder}; {remedy} to skip this")
        })?;
        Ok((!is_satisfied).then(|| format!(
            "it is an older copy, or another store: {holder} shows confirmed records up to Unix time {} ms, which it \
             lacks, so their IDs could get a second signature (if that bookmark is wrong, {remedy})",
            self.time_ms
        )))
    }

    fn is_satisfied(&self, store: &dyn RecordReader) -> Result<bool> {
        let position_key = encode_key(POSITION_PREFIX, &[self.time_ms, self.issuer]);
        // An accepted loss also covers a position whose block is damaged.
        let position = store.read_value(&position_key);
        if matches!(position, Ok(Some(_))) || self.is_voided(store)? {
            return Ok(true);
        }
        position?;
        // Other coordinators have already started on it, and its witnesses vouch for it.
        if store.read_value(SETTINGS_KEY)?.is_some() {
            return Ok(true);
        }
        let identity = store.read_value(IDENTITY_KEY)?;
        let Some(identity @ [_, branch]) =
            identity.and_then(|value| decode_integers(value.get(1..)?))
        else {
            return Ok(false);
        };
        let was_used_by_972cbe9 = store.read_value(&encode_key(b"\0owner", &[branch]))?.is_some();
        if identity != self.identity {
            // That release voided all lower branches when it started.
            return Ok(self.is_from_972cbe9 && was_used_by_972cbe9 && branch > self.identity[1]);
        }
        let horizon = Horizon::decode(store.read_value(HORIZON_KEY)?.as_deref());
        if !horizon.covers_key(&position_key) {
            return Ok(false);
        }
        // Retention keeps the last expired position of each issuer. That of 972cbe9 keeps none.
        if self.is_from_972cbe9 || self.has_expired_successor(store, horizon, &position_key)? {
            return Ok(true);
        }
        let earliest = store.scan_keys(POSITION_PREFIX)?.first().and_then(decode_position);
        Ok(was_used_by_972cbe9 && earliest.is_none_or(|[time_ms, _]| time_ms > self.time_ms))
    }

    /// Returns whether `store recover` has accepted the loss of this position.
    fn is_voided(&self, store: &dyn RecordReader) -> Result<bool> {
        let voided = store.read_value(b"\0voided")?.unwrap_or_default();
        let mut pairs = voided.get(1..).unwrap_or_default().chunks(16).filter_map(decode_integers);
        if pairs.any(|[issuer, time_ms]| issuer == self.issuer && self.time_ms <= time_ms) {
            return Ok(true);
        }
        let limit = store.read_value(b"\0voided-before")?.and_then(|value| decode_integers(&value));
        Ok(limit.is_some_and(|[logical_time, time_ms]| {
            self.logical_time < logical_time && self.time_ms < time_ms
        }))
    }

    fn has_expired_successor(
        &self,
        store: &dyn RecordReader,
        horizon: Horizon,
        position_key: &[u8],
    ) -> Result<bool> {
        let mut start_key = position_key.to_vec();
        loop {
            let keys = store.scan_keys(&start_key)?;
            for key in &keys {
                match decode_position(key).filter(|_| horizon.covers_key(key)) {
                    Some([_, issuer]) if issuer == self.issuer => return Ok(true),
                    Some(_) => {}
                    None => return Ok(false),
                }
            }
            let Some(last_key) = keys.last() else { return Ok(false) };
            start_key = [&last_key[..], &[0]].concat();
        }
    }
}

/// Returns the first `N` big-endian integers of `bytes`.
fn decode_integers<const N: usize>(bytes: &[u8]) -> Option<[u64; N]> {
    Some(bytes.as_chunks().0.first_chunk()?.map(u64::from_be_bytes))
}

/// Returns the time and the issuer in `key`, if that is a position's.
fn decode_position(key: &Bytes) -> Option<[u64; 2]> {
    decode_integers(key.strip_prefix(POSITION_PREFIX)?)
}

fn encode_key(prefix: &[u8], integers: &[u64]) -> Vec<u8> {
    prefix.iter().copied().chain(integers.iter().flat_map(|value| value.to_be_bytes())).collect()
}

pub(super) trait RecordReader {
    fn read_value(&self, key: &[u8]) -> Result<Option<Bytes>>;

    /// Returns one page of keys from `start_key` on.
    fn scan_keys(&self, start_key: &[u8]) -> Result<Vec<Bytes>>;
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    impl RecordReader for BTreeMap<Vec<u8>, Vec<u8>> {
        fn read_value(&self, key: &[u8]) -> Result<Option<Bytes>> {
            Ok(self.get(key).cloned().map(Bytes::from))
        }

        fn scan_keys(&self, start_key: &[u8]) -> Result<Vec<Bytes>> {
            Ok(self
                .range(start_key.to_vec()..)
                .take(1)
                .map(|(key, _)| key.clone().into())
                .collect())
        }
    }

    #[test]
    fn missing_position_passes_only_if_voided_or_deleted_by_retention() {
        let bookmark = Bookmark {
            holder: Holder::File(PathBuf::new()),
            identity: [7, 0],
            time_ms: 100,
            issuer: 5,
            logical_time: 2,
            is_from_972cbe9: false,
        };
        let build_position =
            |time_ms, issuer| (encode_key(POSITION_PREFIX, &[time_ms, issuer]), vec![]);
        let build_record = |key: &[u8], values: [u64; 2]| (key.to_vec(), encode_key(&[1], &values));
        let build_limit =
            |values: [u64; 2]| (b"\0voided-before".to_vec(), encode_key(&[], &values));
        let horizon = build_record(HORIZON_KEY, [200, 300]);
        let owner = (encode_key(b"\0owner", &[0]), vec![]);
        for (expected, records) in [
            (true, vec![build_position(100, 5)]),
            (false, vec![build_position(99, 5), build_position(101, 5)]),
            (true, vec![build_record(b"\0voided", [5, 100])]),
            (false, vec![build_record(b"\0voided", [5, 99])]),
            (true, vec![build_limit([3, 101])]),
            (false, vec![build_limit([2, 101])]),
            (true, vec![horizon.clone(), build_position(110, 6), build_position(120, 5)]),
            (false, vec![horizon.clone(), build_position(110, 6), build_position(200, 5)]),
            (true, vec![horizon.clone(), owner.clone(), build_position(200, 6)]),
            (false, vec![horizon.clone(), owner.clone(), build_position(99, 5)]),
            (true, vec![(SETTINGS_KEY.to_vec(), vec![])]),
        ] {
            let mut store = BTreeMap::from_iter(records);
            store.extend([build_record(b"\0identity", [7, 0])]);
            assert_eq!(bookmark.is_satisfied(&store).unwrap(), expected, "{store:?}");
        }
    }
}
