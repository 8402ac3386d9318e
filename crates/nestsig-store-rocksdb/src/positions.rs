//! Shows which records were written after a position.
//!
//! Each commit lists the hashes of the keys that it writes, in order, in a ring buffer that its
//! [change number](Change) indexes. A position is such a key. A commit without a list, as from a restore,
//! a snapshot or release 8f30687, ends the known history.

use std::collections::HashSet;
use std::sync::Arc;

use bytes::Bytes;
use nestsig_store::StoreError;
use rocksdb::WriteBatch;
use sha2::{Digest, Sha256};

use crate::change_log::Change;
use crate::database::run_disk_read;
use crate::{Database, Engine};

/// Far exceeds the commits that can follow the last position that a bookmark names.
const LISTED_COMMIT_COUNT: u64 = 1024;

type KeyHash = [u8; 8];

fn hash_key(key: &Bytes) -> KeyHash {
    let digest = Sha256::digest(key);
    std::array::from_fn(|index| digest[index])
}

/// The value is the big-endian change number, followed by the hashes.
fn build_list_key(change_number: u64) -> Vec<u8> {
    [b"recent_keys/", &(change_number % LISTED_COMMIT_COUNT).to_be_bytes()[..]].concat()
}

/// Adds the list of the next change of `engine`, which writes `keys`, to `batch`.
pub(crate) fn stage_key_list(engine: &Engine, batch: &mut WriteBatch, keys: &[Bytes]) {
    let change_number = engine.change_log.get_next_number();
    let fields =
        Vec::from_iter([change_number.to_be_bytes()].into_iter().chain(keys.iter().map(hash_key)));
    batch.put(build_list_key(change_number), fields.as_flattened());
}

/// Performs [`RecordStore::find_uncovered_key`](nestsig_store::RecordStore::find_uncovered_key).
pub async fn find_uncovered_key(
    database: Arc<Database>,
    keys: Vec<Bytes>,
    position_keys: Vec<Bytes>,
) -> Result<Option<Bytes>, StoreError> {
    run_disk_read(database, move |engine| search_key_lists(engine, &keys, &position_keys)).await
}

fn search_key_lists(
    engine: &Engine,
    keys: &[Bytes],
    position_keys: &[Bytes],
) -> Result<Option<Bytes>, StoreError> {
    if engine.get_records(position_keys)?.iter().all(Option::is_none) {
        return Ok(None);
    }
    let position_hashes: HashSet<_> = position_keys.iter().map(hash_key).collect();
    let mut later_hashes = HashSet::<KeyHash>::new();
    for change_number in (1..=Change::read_last(engine.as_raw())?.number).rev() {
        let list = engine.as_raw().get(build_list_key(change_number))?.unwrap_or_default();
        let Some(hashes) = list.strip_prefix(&change_number.to_be_bytes()) else { break };
        let hashes: &[KeyHash] = hashes.as_chunks().0;
        let position_index = hashes.iter().rposition(|hash| position_hashes.contains(hash));
        later_hashes.extend(&hashes[position_index.map_or(0, |index| index + 1)..]);
        if position_index.is_some() {
            break;
        }
    }
    Ok(keys.iter().find(|key| later_hashes.contains(&hash_key(key))).cloned())
}
