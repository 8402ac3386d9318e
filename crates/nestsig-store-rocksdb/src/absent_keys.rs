//! A negative cache, which lets the writer skip the lookup of a key that was just read.
//!
//! A lookup probes the filter of every level and costs more than the insert. Reads run in
//! parallel, but the writer does not. See `journal/store-growth.md`.

use std::hash::{BuildHasher, RandomState};

use parking_lot::Mutex;

/// Eight times the keys between their read and their insert on a member with a backlog. A collision costs one lookup.
const SLOT_COUNT: usize = 1 << 18;

#[derive(Default)]
struct Slot {
    /// The number of completed writes of keys that map to this slot.
    write_count: u64,
    absent_key: Option<Box<[u8]>>,
}

/// The state of a key's slot before the key is looked up in the database.
pub(crate) struct SlotVersion {
    slot_index: usize,
    write_count: u64,
}

/// A direct-mapped set of keys that have no record.
///
/// An entry is stale between a write and its [`Self::invalidate_key`], so only the thread that
/// writes may rely on [`Self::contains_key`].
pub(crate) struct AbsentKeys {
    hasher: RandomState,
    slots: Box<[Mutex<Slot>]>,
}

impl AbsentKeys {
    pub(crate) fn new() -> Self {
        let slots = (0..SLOT_COUNT).map(|_| Mutex::default()).collect();
        Self { hasher: RandomState::new(), slots }
    }

    pub(crate) fn contains_key(&self, key: &[u8]) -> bool {
        self.slots[self.get_slot_index(key)].lock().absent_key.as_deref() == Some(key)
    }

    pub(crate) fn get_version(&self, key: &[u8]) -> SlotVersion {
        let slot_index = self.get_slot_index(key);
        SlotVersion { slot_index, write_count: self.slots[slot_index].lock().write_count }
    }

    /// Adds `key`, unless it may have been written since `version`, which precedes its lookup.
    pub(crate) fn insert_key(&self, key: &[u8], version: SlotVersion) {
        let mut slot = self.slots[version.slot_index].lock();
        if slot.write_count == version.write_count {
            slot.absent_key = Some(key.into());
        }
    }

    /// Must follow every write of `key`, once that write is visible to lookups.
    pub(crate) fn invalidate_key(&self, key: &[u8]) {
        let mut slot = self.slots[self.get_slot_index(key)].lock();
        slot.write_count += 1;
        slot.absent_key = None;
    }

    fn get_slot_index(&self, key: &[u8]) -> usize {
        self.hasher.hash_one(key) as usize % SLOT_COUNT
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn write_invalidates_a_completed_lookup() {
        let keys = AbsentKeys::new();
        keys.insert_key(b"key", keys.get_version(b"key"));
        assert!(keys.contains_key(b"key"));
        keys.invalidate_key(b"key");
        assert!(!keys.contains_key(b"key"));
    }

    #[test]
    fn write_invalidates_a_lookup_in_progress() {
        let keys = AbsentKeys::new();
        let version = keys.get_version(b"key");
        keys.invalidate_key(b"key");
        keys.insert_key(b"key", version);
        assert!(!keys.contains_key(b"key"));
    }

    /// A member that has fallen behind looks up 32 full log entries ahead of the one that it applies.
    #[test]
    fn backlog_of_prefetched_keys_evicts_few_of_them() {
        const BACKLOG: u32 = 32 * 1024;
        let (keys, mut miss_count) = (AbsentKeys::new(), 0);
        let look_up_key = |key: &[u8]| keys.insert_key(key, keys.get_version(key));
        for index in 0..5 * BACKLOG {
            look_up_key(&index.to_be_bytes());
            let Some(key) = index.checked_sub(BACKLOG).map(u32::to_be_bytes) else { continue };
            if !keys.contains_key(&key) {
                miss_count += 1;
                look_up_key(&key);
            }
            keys.invalidate_key(&key);
        }
        assert!(miss_count < BACKLOG, "{miss_count} misses in {} writes", 4 * BACKLOG);
    }

    #[test]
    fn colliding_key_is_not_reported_absent() {
        let keys = AbsentKeys::new();
        keys.insert_key(b"key", keys.get_version(b"key"));
        let colliding_key = (0..u64::MAX)
            .map(u64::to_be_bytes)
            .find(|key| keys.get_slot_index(key) == keys.get_slot_index(b"key"));
        assert!(!keys.contains_key(&colliding_key.unwrap()));
    }
}
