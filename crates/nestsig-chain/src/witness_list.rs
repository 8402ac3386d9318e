//! Which witnesses vote on a store.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::{BufMut, BytesMut};
use nestsig_wire::{DecodeError, Reader, Record, put_bytes};

use crate::checkpoint::read_sequence;
use crate::messages::read_text;

/// Drawn at random when a witness creates its state, so one that has lost its state is another voter.
pub type WitnessId = [u8; 16];

/// How a coordinator reaches a store witness.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct WitnessAddress {
    /// The name in its certificate.
    pub name: Arc<str>,
    /// Where it listens.
    pub address: Arc<str>,
}

impl Record for WitnessAddress {
    fn encode(&self, buffer: &mut BytesMut) {
        put_bytes(buffer, self.name.as_bytes());
        put_bytes(buffer, self.address.as_bytes());
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let name = read_text(reader, "witness name")?;
        Ok(Self { name, address: read_text(reader, "witness address")? })
    }
}

/// Returns how many of `witness_count` witnesses form a quorum. From two on, any two quorums share two.
pub fn compute_quorum_size(witness_count: usize) -> usize {
    if witness_count == 1 { 1 } else { witness_count.div_ceil(2) + 1 }
}

/// Orders the lists of a store. A change starts only from a confirmed list, so only unconfirmed lists share
/// a version with another one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct ListVersion {
    /// The branch that installed the list. An unfinished recovery keeps the version of the list that it fences.
    pub branch: u64,
    /// The number of earlier lists on that branch.
    pub index: u64,
}

/// The voters of a store. The default value has none, and so no quorum.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct WitnessList {
    /// The present voters.
    pub current: BTreeSet<WitnessId>,
    /// During a change, the future voters. A decision then needs a quorum of both sets.
    pub next: Option<BTreeSet<WitnessId>>,
    /// Grows with each change.
    pub version: ListVersion,
}

impl WitnessList {
    /// Returns whether the witnesses that satisfy `predicate` can decide.
    pub fn has_quorum(&self, predicate: impl Fn(&WitnessId) -> bool) -> bool {
        self.iterate_sets().all(|ids| {
            ids.iter().filter(|id| predicate(id)).count() >= compute_quorum_size(ids.len())
        })
    }

    /// Returns whether `id` votes.
    pub fn contains(&self, id: &WitnessId) -> bool {
        self.iterate_sets().any(|ids| ids.contains(id))
    }

    fn iterate_sets(&self) -> impl Iterator<Item = &BTreeSet<WitnessId>> {
        std::iter::once(&self.current).chain(&self.next)
    }
}

impl Record for WitnessList {
    fn encode(&self, buffer: &mut BytesMut) {
        buffer.put_u64(self.version.branch);
        buffer.put_u64(self.version.index);
        buffer.put_u8(self.next.is_some().into());
        for ids in self.iterate_sets() {
            buffer.put_u32(ids.len() as u32);
            ids.iter().for_each(|id| buffer.put_slice(id));
        }
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let version = ListVersion { branch: read_sequence(reader)?, index: read_sequence(reader)? };
        let is_changing = reader.read_bool("witness change flag")?;
        let mut read_set = || reader.read_list(Reader::read_array).map(BTreeSet::from_iter);
        Ok(Self { current: read_set()?, next: is_changing.then(read_set).transpose()?, version })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_quorums_share_two_witnesses() {
        assert_eq!([0, 1, 4, 6].map(compute_quorum_size), [1, 1, 3, 4]);
        assert!(
            (2..=16)
                .all(|count| (count + 2..=2 * count).contains(&(2 * compute_quorum_size(count))))
        );
    }

    #[test]
    fn change_needs_a_quorum_of_both_sets() {
        let create_set = |bytes: [u8; 4]| bytes.map(|byte| [byte; 16]).into();
        let list = WitnessList {
            current: create_set([1, 2, 3, 4]),
            next: Some(create_set([2, 3, 4, 5])),
            ..WitnessList::default()
        };
        let has_quorum = |bytes: &[u8]| list.has_quorum(|id| bytes.contains(&id[0]));
        assert!(has_quorum(&[2, 3, 4]) && has_quorum(&[1, 2, 3, 5]));
        assert!(!has_quorum(&[1, 2, 3]) && !has_quorum(&[3, 4, 5]));
    }
}
