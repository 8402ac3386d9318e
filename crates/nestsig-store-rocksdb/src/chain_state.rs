//! The horizon, the settings and the links of a store, which every snapshot shows.
//!
//! They are kept in memory, so that a damaged block fails only the calls that need its records. A write
//! becomes visible inside RocksDB, which no lock here may cover, since it waits for a sync. The writer
//! therefore *stages* its update first, and the first thread that sees the write applies the update.

use bytes::Bytes;
use nestsig_chain::{Chain, Heads, Link};
use nestsig_store::{Horizon, Snapshot, StoreError};
use parking_lot::Mutex;
use rocksdb::{DB, IteratorMode, PrefixRange, ReadOptions, WriteBatch};

use crate::write_counter::{decode_integer, read_integer};

/// The index of a RocksDB store's only stream.
pub const STREAM_INDEX: usize = 0;
/// Followed by a big-endian sequence number. The value is the link's hash.
const LINK_KEY_PREFIX: &[u8] = b"link/";
/// Counts the updates, and so tells whether a RocksDB snapshot has the staged one.
const UPDATE_COUNT_KEY: &[u8] = b"chain_update_count";

/// What one write changes. The changes of the links take effect in the order of the fields.
#[derive(Default)]
pub(crate) struct ChainUpdate {
    pub(crate) horizon: Horizon,
    pub(crate) settings: Option<Bytes>,
    pub(crate) deletes_all_links: bool,
    pub(crate) new_links: Vec<Link>,
    pub(crate) first_kept: Heads,
}

#[derive(Default)]
struct State {
    update_count: u64,
    horizon: Horizon,
    settings: Option<Bytes>,
    chain: Chain,
    staged_update: Option<ChainUpdate>,
}

impl State {
    fn apply_staged_update(&mut self) {
        let Some(update) = self.staged_update.take() else { return };
        self.update_count += 1;
        (self.horizon, self.settings) = (update.horizon, update.settings);
        if update.deletes_all_links {
            self.chain = Chain::default();
        }
        update.new_links.into_iter().for_each(|link| self.chain.push_link(STREAM_INDEX, link));
        self.chain.prune_links(&update.first_kept);
    }

    /// Applies the staged update if the database, whose count `read_count` returns, has it.
    fn follow_database(
        &mut self,
        read_count: impl FnOnce() -> Result<Option<Vec<u8>>, rocksdb::Error>,
    ) -> Result<(), StoreError> {
        if self.staged_update.is_some()
            && decode_integer(&read_count()?.unwrap_or_default()) > self.update_count
        {
            self.apply_staged_update();
        }
        Ok(())
    }

    fn copy_state(&self, since: &Heads) -> Snapshot {
        let (horizon, settings) = (self.horizon, self.settings.clone());
        Snapshot { values: Vec::new(), horizon, settings, chain: self.chain.copy_suffix(since) }
    }
}

#[derive(Default)]
pub(crate) struct ChainState(Mutex<State>);

impl ChainState {
    /// Loads the links of `rocksdb`, whose records have `horizon` and `settings`.
    pub(crate) fn load_state(
        &self,
        rocksdb: &DB,
        horizon: Horizon,
        settings: Option<Bytes>,
    ) -> Result<(), StoreError> {
        let (update_count, chain) =
            (read_integer(rocksdb, UPDATE_COUNT_KEY)?, read_chain(rocksdb)?);
        *self.0.lock() = State { update_count, horizon, settings, chain, staged_update: None };
        Ok(())
    }

    /// Returns the current state, without values.
    pub(crate) fn read_state(&self, rocksdb: &DB, since: &Heads) -> Result<Snapshot, StoreError> {
        let mut state = self.0.lock();
        state.follow_database(|| rocksdb.get(UPDATE_COUNT_KEY))?;
        Ok(state.copy_state(since))
    }

    /// Like [`Self::read_state`], and also returns the records in that state.
    pub(crate) fn take_snapshot<'db>(
        &self,
        rocksdb: &'db DB,
        since: &Heads,
    ) -> Result<(Snapshot, rocksdb::Snapshot<'db>), StoreError> {
        let mut state = self.0.lock();
        let records = rocksdb.snapshot();
        state.follow_database(|| records.get(UPDATE_COUNT_KEY))?;
        Ok((state.copy_state(since), records))
    }

    /// Returns the last link, and an update that changes nothing. Only the writer may call it.
    pub(crate) fn start_update(&self) -> (Link, ChainUpdate) {
        let state = self.0.lock();
        let (horizon, settings) = (state.horizon, state.settings.clone());
        let head = state.chain.get_heads().get_link(STREAM_INDEX);
        (head, ChainUpdate { horizon, settings, ..ChainUpdate::default() })
    }

    /// Adds `update` to `batch`, and passes that to `write_batch`. No update may follow a failed one.
    pub(crate) fn write_update(
        &self,
        rocksdb: &DB,
        mut batch: WriteBatch,
        update: ChainUpdate,
        write_batch: impl FnOnce(WriteBatch) -> Result<(), StoreError>,
    ) -> Result<(), StoreError> {
        let mut state = self.0.lock();
        let is_empty = (update.horizon, &update.settings) == (state.horizon, &state.settings)
            && !update.deletes_all_links
            && update.new_links.is_empty();
        if is_empty {
            drop(state);
            return write_batch(batch);
        }
        batch.put(UPDATE_COUNT_KEY, (state.update_count + 1).to_be_bytes());
        stage_links(&mut batch, &state.chain, &update);
        state.staged_update = Some(update);
        drop(state);
        let result = write_batch(batch);
        let mut state = self.0.lock();
        match result {
            Ok(()) => state.apply_staged_update(),
            // A failed write may be visible. After an error here, each read repeats the check.
            Err(_) => drop(state.follow_database(|| rocksdb.get(UPDATE_COUNT_KEY))),
        }
        result
    }
}

fn build_link_key(sequence: u64) -> Vec<u8> {
    [LINK_KEY_PREFIX, &sequence.to_be_bytes()].concat()
}

/// Makes `batch` apply `update` to the stored `chain`.
fn stage_links(batch: &mut WriteBatch, chain: &Chain, update: &ChainUpdate) {
    if update.deletes_all_links {
        batch.delete_range(build_link_key(0), build_link_key(u64::MAX));
    }
    update.new_links.iter().for_each(|link| batch.put(build_link_key(link.sequence), link.hash));
    let Some(head) = update.new_links.last() else { return };
    let end_sequence = update.first_kept.get_link(STREAM_INDEX).sequence.min(head.sequence);
    // Overlapping range deletions would slow every read of their memtable.
    let start_sequence = chain.iterate_links().next().map_or(0, |(_, link)| link.sequence);
    if start_sequence < end_sequence {
        batch.delete_range(build_link_key(start_sequence), build_link_key(end_sequence));
    }
}

/// Returns the stored links, or those that follow the last damaged block.
pub(crate) fn read_chain(rocksdb: &DB) -> Result<Chain, StoreError> {
    let mut options = ReadOptions::default();
    options.set_iterate_range(PrefixRange(LINK_KEY_PREFIX));
    options.fill_cache(false);
    let mut links = Vec::new();
    for item in rocksdb.iterator_opt(IteratorMode::End, options) {
        let (key, value) = match item {
            Ok(item) => item,
            Err(error) if links.is_empty() => return Err(error.into()),
            Err(error) => {
                tracing::warn!(%error, "cannot read the record store's older links");
                break;
            }
        };
        let sequence = decode_integer(&key);
        let hash = (*value).try_into().map_err(|_| {
            let length = value.len();
            StoreError::Unavailable(format!("link {sequence} has {length} bytes, expected 32"))
        })?;
        links.push((STREAM_INDEX, Link { sequence, hash }));
    }
    Ok(links.into_iter().rev().collect())
}
