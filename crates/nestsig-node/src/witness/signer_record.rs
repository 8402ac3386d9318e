//! What a witness keeps on its disk for each signer name: the freeze, and the version of each replica's settings.
//!
//! A record releases no signature, so an old or copied one lets no nonce sign twice.
//!
//! The records are in a file beside the witness's configuration, with the extension `signers`, without which it does
//! not start. To make room for further replicas, remove old ones from it while the witness is stopped.

use std::collections::BTreeMap;

use nestsig_signer_core::hash::hash_parts;

use super::legacy_registers::LegacyRegisters;

/// A further replica's settings are not recorded. Its freeze is, and nothing is evicted.
pub const MAX_REPLICAS_PER_SIGNER: usize = 4096;

/// Distinguishes a freeze from every other, so that lifting it cannot lift a later one.
pub type FreezeId = [u8; 32];
/// The same in every process of one replica.
pub type ReplicaId = [u8; 32];

/// Identifies what a replica permits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SettingsVersion {
    /// Increases with each change of `digest`.
    pub number: u64,
    /// A hash of the settings.
    pub digest: [u8; 32],
}

/// How a replica's settings compare with those in the record.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SettingsState {
    /// The record has the same digest, under this number.
    Current(u64),
    /// The record has other settings, under this number, which is not smaller.
    Outdated(u64),
    /// The record has [`MAX_REPLICAS_PER_SIGNER`] other replicas.
    Unrecorded,
}

/// The durable state of one signer name.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SignerRecord {
    /// While it is present, the witness extends no chain of this signer.
    pub freeze_id: Option<FreezeId>,
    /// The latest settings of each replica.
    pub replicas: BTreeMap<ReplicaId, SettingsVersion>,
    /// What a witness of 21bc6881 has saved.
    pub legacy_registers: LegacyRegisters,
}

impl SignerRecord {
    /// A repeated freeze gets an ID that depends on both, so no request can bring back an earlier one.
    pub(super) fn add_freeze(&mut self, id: FreezeId) {
        self.freeze_id = Some(match self.freeze_id {
            Some(earlier) if earlier != id => hash_parts("nestsig/freeze-id", &[&earlier, &id]),
            _ => id,
        });
    }

    /// Records `settings` unless they are outdated, and returns whether the record has changed.
    pub(super) fn update_settings(
        &mut self,
        replica: ReplicaId,
        settings: SettingsVersion,
    ) -> bool {
        let is_new = match self.replicas.get(&replica) {
            Some(recorded) => recorded.number < settings.number,
            None => self.replicas.len() < MAX_REPLICAS_PER_SIGNER,
        };
        self.replicas.extend(is_new.then_some((replica, settings)));
        is_new
    }

    pub(super) fn compare_settings(&self, replica: &ReplicaId, digest: &[u8; 32]) -> SettingsState {
        match self.replicas.get(replica) {
            Some(recorded) if recorded.digest == *digest => SettingsState::Current(recorded.number),
            Some(recorded) => SettingsState::Outdated(recorded.number),
            None => SettingsState::Unrecorded,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn full_record_keeps_every_replica() {
        let (mut record, settings) = (SignerRecord::default(), SettingsVersion::default());
        let derive_id = |index: usize| hash_parts("test", &[&index.to_be_bytes()]);
        for index in 0..=MAX_REPLICAS_PER_SIGNER {
            let is_recorded = record.update_settings(derive_id(index), settings);
            assert_eq!(is_recorded, index < MAX_REPLICAS_PER_SIGNER);
        }
        assert!(
            record.update_settings(derive_id(0), SettingsVersion { number: 1, digest: [1; 32] })
        );
        assert_eq!(record.compare_settings(&derive_id(0), &[0; 32]), SettingsState::Outdated(1));
    }
}
