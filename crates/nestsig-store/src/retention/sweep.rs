//! One pass over a store's keys that deletes the expired records.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use tokio::time::Instant;
use uuid::Uuid;

use super::ExpiringStore;
use crate::horizon::split_timed_key;
use crate::system_keys::parse_position_time_ms;
use crate::{
    FIRST_CLIENT_KEY, Horizon, SCAN_PAGE_KEYS, StoreError, UNREADABLE_VALUE, is_system_key,
};

/// Bounds the time for which a deletion delays the inserts behind it.
const MAX_KEYS_PER_DELETION: usize = 128;
/// A page waits for about six store operations in sequence.
const MAX_CONCURRENT_PAGES: usize = 8;

/// Returns the keys to delete atomically on account of a key that the horizon covers.
///
/// The second parameter returns a key's value, or `None` if that has yet to be read. The function
/// then returns `None` as well, and is called again. The values of one call are from one snapshot.
/// A damaged value is [`UNREADABLE_VALUE`].
pub type SelectExpiredKeys =
    fn(&[u8], &mut dyn FnMut(&Bytes) -> Option<Option<Bytes>>) -> Option<Vec<Bytes>>;

/// Deletes what `select_keys` names for each key that `horizon`, which `store` has reached, covers.
/// Returns the part of its time that went to keys which remain, and which the next sweep visits again.
pub async fn sweep_store(
    store: &(impl ExpiringStore + ?Sized),
    horizon: Horizon,
    select_keys: SelectExpiredKeys,
) -> Result<Duration, StoreError> {
    let (start_time, mut listed_count, mut deleted_count) = (Instant::now(), 0, 0);
    let mut next_key = (horizon.time_ms > 0).then(Bytes::new);
    while next_key.is_some() {
        let mut pages = Vec::new();
        while let Some(start_key) = next_key.take_if(|_| pages.len() < MAX_CONCURRENT_PAGES) {
            let keys = store.list_keys(start_key).await?;
            listed_count += keys.len();
            next_key = keys.get(SCAN_PAGE_KEYS - 1).map(|key| find_next_key(key, horizon));
            pages.push(sweep_page(store, horizon, select_keys, keys));
        }
        deleted_count += try_join_all(pages).await?.iter().sum::<usize>();
    }
    let remaining_count = listed_count.saturating_sub(deleted_count);
    Ok(start_time.elapsed().mul_f64(remaining_count as f64 / listed_count.max(1) as f64))
}

/// Returns the number of deleted keys, some of which may be on other pages.
async fn sweep_page(
    store: &(impl ExpiringStore + ?Sized),
    horizon: Horizon,
    select_keys: SelectExpiredKeys,
    mut keys: Vec<Bytes>,
) -> Result<usize, StoreError> {
    keys.retain(|key| horizon.covers_key(key));
    let positions = keys.extract_if(.., |key| is_system_key(key));
    let mut groups = Vec::from_iter(positions.map(|key| vec![key]));
    groups.extend(select_groups(store, keys, select_keys).await?);
    for groups in groups.chunks(MAX_KEYS_PER_DELETION) {
        delete_groups(store, horizon, groups.to_vec()).await?;
    }
    Ok(groups.iter().map(Vec::len).sum())
}

/// Deletes those of `groups` that have no key in a damaged block.
async fn delete_groups(
    store: &(impl ExpiringStore + ?Sized),
    horizon: Horizon,
    mut groups: Vec<Vec<Bytes>>,
) -> Result<(), StoreError> {
    loop {
        match store.expire_keys(horizon, groups.concat()).await {
            Err(StoreError::UnreadableKey { key, .. })
                if groups.iter().any(|group| group.contains(&key)) =>
            {
                groups.retain(|group| !group.contains(&key));
            }
            result => return result,
        }
    }
}

/// Returns the key at which the scan continues, past the keys that differ from `last_key` only by
/// being younger.
fn find_next_key(last_key: &[u8], horizon: Horizon) -> Bytes {
    let successor = [last_key, &[0]].concat();
    if horizon.covers_key(last_key) {
        successor.into()
    } else if let Some((prefix, _)) = split_timed_key(last_key) {
        let present = Uuid::from_u64_pair(horizon.clock_ms << 16, 0).to_string();
        let mut next_text = present.into_bytes();
        if let Some(text) = find_next_covered_spelling(&last_key[prefix.len()..], horizon) {
            next_text = next_text.min(text);
        }
        successor.max([prefix, &next_text].concat()).into()
    } else if parse_position_time_ms(last_key).is_some() {
        FIRST_CLIENT_KEY.into()
    } else {
        successor.into()
    }
}

/// Returns the least text after the UUID `text` that starts one which `horizon` covers. There may be
/// one although `text` is younger, because upper-case digits precede lower-case ones.
fn find_next_covered_spelling(text: &[u8], horizon: Horizon) -> Option<Vec<u8>> {
    const EARLIEST_UUID: &[u8] = b"00000000-0000-7000-8000-000000000000";
    const TIME_LENGTH: usize = 13;
    (0..TIME_LENGTH).rev().find_map(|index| {
        let digits = b"abcdef".iter().filter(|digit| **digit > text[index]);
        let mut starts = digits.map(|digit| [&text[..index], &[*digit]].concat());
        starts.find(|start| horizon.covers_key(&[start, &EARLIEST_UUID[index + 1..]].concat()))
    })
}

/// Returns the non-empty result of `select_keys` for each of `undecided_keys`.
///
/// Each round reads all that the undecided keys need, also what an earlier one has read. Values from
/// two rounds could show a state that never existed, such as a finished reservation without its ending.
async fn select_groups(
    store: &(impl ExpiringStore + ?Sized),
    mut undecided_keys: Vec<Bytes>,
    select_keys: SelectExpiredKeys,
) -> Result<Vec<Vec<Bytes>>, StoreError> {
    let (mut groups, mut unreadable_keys) = (Vec::new(), HashSet::new());
    let mut values: HashMap<Bytes, Option<Bytes>> = HashMap::new();
    // A key's needs only grow, so that the rounds end although the values change.
    let mut needs = HashMap::<Bytes, BTreeSet<Bytes>>::new();
    loop {
        undecided_keys.retain(|key| {
            let mut needed_keys = needs.remove(key).unwrap_or_default();
            let mut get_value = |key: &Bytes| {
                if unreadable_keys.contains(key) {
                    return Some(Some(Bytes::from_static(UNREADABLE_VALUE)));
                }
                needed_keys.insert(key.clone());
                values.get(key).cloned()
            };
            let Some(group) = select_keys(key, &mut get_value) else {
                needs.insert(key.clone(), needed_keys);
                return true;
            };
            groups.extend((!group.is_empty()).then_some(group));
            false
        });
        if undecided_keys.is_empty() {
            return Ok(groups);
        }
        let keys = needs.values().flatten().filter(|key| !unreadable_keys.contains(*key));
        let keys = Vec::from_iter(BTreeSet::from_iter(keys.cloned()));
        match store.read_values(keys.clone()).await {
            Err(StoreError::UnreadableKey { key, .. }) if keys.contains(&key) => {
                unreadable_keys.insert(key);
            }
            result => values = keys.into_iter().zip(result?).collect(),
        }
    }
}
