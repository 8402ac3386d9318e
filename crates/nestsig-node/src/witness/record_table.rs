//! The records of all signers, and how much of them is on disk.
//!
//! A change applies from memory at once, so the disk never delays a signature or a freeze.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::records::{RecordRequest, RecordStatus};
use super::signer_record::{ReplicaId, SignerRecord};

/// The records by signer name.
pub type SignerRecords = BTreeMap<Arc<str>, SignerRecord>;

type StartSave = Box<dyn FnMut(u64, SignerRecords) + Send>;

#[derive(Default)]
pub(super) struct RecordTable {
    records: SignerRecords,
    /// The number of each record's latest change.
    change_numbers: BTreeMap<Arc<str>, u64>,
    change_count: u64,
    submitted_change_count: u64,
    saved_change_count: u64,
    start_save: Option<StartSave>,
}

impl RecordTable {
    /// A killed predecessor may not have synced `records`, so they count as a change.
    pub(super) fn load(records: SignerRecords, start_save: StartSave) -> Self {
        let change_numbers = records.keys().map(|name| (name.clone(), 1)).collect();
        let start_save = Some(start_save);
        Self { records, change_numbers, change_count: 1, start_save, ..Self::default() }
    }

    pub(super) fn get_record(&self, signer_name: &str) -> Option<&SignerRecord> {
        self.records.get(signer_name)
    }

    pub(super) fn count_frozen_signers(&self) -> usize {
        self.records.values().filter(|record| record.freeze_id.is_some()).count()
    }

    /// Returns whether the record has changed.
    pub(super) fn apply_request(&mut self, signer_name: &Arc<str>, request: RecordRequest) -> bool {
        let record = self.records.entry(signer_name.clone()).or_default();
        let previous_freeze_id = record.freeze_id;
        let mut is_changed = false;
        match request {
            RecordRequest::SetSettings { replica, settings, legacy_freeze } => {
                if let Some(value) = record.legacy_registers.take_value(&legacy_freeze) {
                    record.add_freeze(value);
                }
                is_changed = record.update_settings(replica, settings);
            }
            RecordRequest::Freeze { id } => record.add_freeze(id),
            RecordRequest::Unfreeze { id } => _ = record.freeze_id.take_if(|held| *held == id),
        }
        if record.freeze_id != previous_freeze_id {
            let is_frozen = record.freeze_id.is_some();
            tracing::warn!(signer = &**signer_name, is_frozen, "a signer's freeze has changed");
            is_changed = true;
        }
        if is_changed {
            self.change_count += 1;
            self.change_numbers.insert(signer_name.clone(), self.change_count);
        }
        is_changed
    }

    /// Returns the status for a link whose `request_count` requests last reported `digest` for `replica`.
    pub(super) fn get_status(
        &self,
        signer_name: &str,
        (replica, digest): &(ReplicaId, [u8; 32]),
        request_count: u32,
    ) -> Option<RecordStatus> {
        let record = self.records.get(signer_name)?;
        Some(RecordStatus {
            request_count,
            freeze_id: record.freeze_id,
            settings: record.compare_settings(replica, digest),
            is_saved: self.change_numbers.get(signer_name) <= Some(&self.saved_change_count),
        })
    }

    pub(super) fn submit_changes(&mut self) {
        if let Some(start_save) = &mut self.start_save
            && self.submitted_change_count != self.change_count
        {
            self.submitted_change_count = self.change_count;
            start_save(self.change_count, self.records.clone());
        }
    }

    pub(super) fn finish_save(&mut self, change_count: u64) {
        self.saved_change_count = change_count;
    }
}
