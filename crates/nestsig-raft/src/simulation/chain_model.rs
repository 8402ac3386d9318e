//! The state that each link stands for, and the check of snapshots against it.

use std::collections::BTreeMap;

use bytes::Bytes;
use nestsig_chain::{Digest, Heads, Link, SETTINGS_KEY};
use nestsig_store::{HORIZON_KEY, Horizon};
use nestsig_store_rocksdb::STREAM_INDEX;

use super::disk::DiskImage;
use crate::types::{Command, StoreSnapshot};

/// Applies each command once, to the exact state before it. A member may apply it to later records.
pub(super) struct ChainModel {
    records_by_hash: BTreeMap<Digest, BTreeMap<Bytes, Bytes>>,
}

impl ChainModel {
    pub(super) fn new(first_link: Link, records: BTreeMap<Bytes, Bytes>) -> Self {
        Self { records_by_hash: [(first_link.hash, records)].into() }
    }

    /// Records that a member has appended `link` to `previous` for `command`.
    pub(super) fn add_link(&mut self, previous: Link, command: &Command, link: Link) {
        assert_eq!(link.sequence, previous.sequence + 1);
        if !self.records_by_hash.contains_key(&link.hash) {
            let mut image = DiskImage::default();
            image.records = self.records_by_hash[&previous.hash].clone();
            image.execute_command(command, None);
            if let Command::Configure(configuration) = command {
                image.records.insert(SETTINGS_KEY.into(), configuration.settings.clone());
            }
            self.records_by_hash.insert(link.hash, image.records);
        }
    }

    /// Checks that `snapshot`, which was read for `keys`, is the state at its last link.
    pub(super) fn check_snapshot(&self, keys: &[Bytes], snapshot: &StoreSnapshot) {
        let heads: Heads = snapshot.chain.get_heads();
        if heads.is_empty() {
            return assert!(snapshot.values.iter().all(Option::is_none), "wrong result: no link");
        }
        let records = &self.records_by_hash[&heads.get_link(STREAM_INDEX).hash];
        let expected = StoreSnapshot {
            values: keys.iter().map(|key| records.get(key).cloned()).collect(),
            horizon: Horizon::decode(records.get(HORIZON_KEY).map(|value| &value[..])),
            settings: records.get(SETTINGS_KEY).cloned(),
            chain: snapshot.chain.clone(),
        };
        assert!(*snapshot == expected, "wrong result: the snapshot of {snapshot:?} is not atomic");
    }
}
