//! Shows which records of an embedded store precede a position.
//!
//! A position's value is the next [address](super::layout) at the time of its insertion, as a big-endian
//! integer. Inline values, which include tombstones, have no address and always count as earlier.

use std::sync::atomic::Ordering;

use bytes::Bytes;

use super::Engine;
use crate::StoreError;

pub(super) fn encode_next_address(engine: &Engine) -> Bytes {
    Bytes::copy_from_slice(&engine.next_address.load(Ordering::Relaxed).to_be_bytes())
}

/// Performs [`RecordStore::find_uncovered_key`](crate::RecordStore::find_uncovered_key).
pub(super) fn find_uncovered_key(
    engine: &Engine,
    keys: &[Bytes],
    position_keys: &[Bytes],
) -> Result<Option<Bytes>, StoreError> {
    let positions = engine.get_records(position_keys)?.into_iter().flatten();
    // The positions of releases up to 8f30687 are empty.
    let addresses = positions.filter_map(|value| value.first_chunk().copied());
    let Some(end_address) = addresses.map(u64::from_be_bytes).max() else { return Ok(None) };
    let mut records = std::iter::zip(keys, engine.locate_records(keys, false)?);
    Ok(records.find_map(|(key, record)| (record?.address? >= end_address).then(|| key.clone())))
}
