//! Keeps a signer's freeze and the version of its settings at its witnesses, which a restore of its disk does not reach.
//!
//! Each link starts by reporting the settings, and the witness answers with the status of its record. A replica
//! that finds a freeze there is frozen too, and passes that on to its other witnesses. One that finds later settings
//! is *outdated*, which stops only that replica. Both last until the owner's `unfreeze`, which lifts exactly what this
//! process has seen. The witnesses enforce both, so nothing here must win a race with a signature.
//!
//! The version counts the changes of the policy, enrollments, parents, CAs, revoked keys and witnesses.

use std::collections::BTreeSet;

use crate::witness::{
    FreezeId, LegacyDigest, RecordRequest, RecordStatus, ReplicaId, SettingsState, SettingsVersion,
};

/// What a replica's disk says at its start.
#[derive(Clone, Copy, Debug, Default)]
pub struct ReplicaState {
    /// Differs from that of every other replica.
    pub id: ReplicaId,
    /// The settings that it last saved.
    pub settings: SettingsVersion,
    /// Whether it had found later settings at a witness.
    pub is_outdated: bool,
    /// What 21bc6881 recorded for a frozen replica with its current files.
    pub legacy_freeze: LegacyDigest,
}

/// A change that the driver must write to the replica's disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StateChange {
    /// A witness has a freeze of this signer.
    Frozen,
    /// A witness has later settings of this replica.
    Outdated,
    /// The settings have this version now.
    Settings(SettingsVersion),
}

/// What one witness has been told, and has reported.
#[derive(Default)]
pub(super) struct RecordLink {
    /// The owner's freeze that the witness must still confirm, and the `request_count` that does so on this link.
    pending_freeze: Option<(FreezeId, Option<u32>)>,
    request_count: u32,
    sent_settings: Option<SettingsVersion>,
    status: Option<RecordStatus>,
    /// Whether this link has carried the current freeze. A sibling's `unfreeze` then holds while the link lasts.
    has_carried_freeze: bool,
    /// How often the witness has answered all requests, on any link.
    write_count: u64,
}

impl RecordLink {
    pub(super) fn reset(&mut self) {
        let pending_freeze = self.pending_freeze.map(|(id, _)| (id, None));
        *self = Self { pending_freeze, write_count: self.write_count, ..Self::default() };
    }

    pub(super) fn queue_freeze(&mut self, id: Option<FreezeId>) {
        (self.pending_freeze, self.has_carried_freeze) = (id.map(|id| (id, None)), false);
    }

    /// Returns whether the witness has said that it extends no chain.
    pub(super) fn is_refusing(&self) -> bool {
        self.status.is_some_and(|status| status.refuses_extensions())
    }

    pub(super) fn write_count(&self) -> u64 {
        self.write_count
    }

    fn get_current_status(&self) -> Option<RecordStatus> {
        self.status.filter(|status| status.request_count == self.request_count)
    }
}

#[derive(Default)]
pub(super) struct FreezeState {
    replica: ReplicaState,
    freeze_id: Option<FreezeId>,
    /// The freezes that this process has made or been told of since its last `unfreeze`.
    seen_ids: BTreeSet<FreezeId>,
    /// A witness that was unreachable during an `unfreeze` may still have one of these.
    lifted_ids: BTreeSet<FreezeId>,
    /// The largest number of other settings that a witness has reported.
    max_reported_number: u64,
    /// The owner has replaced the settings with smaller numbers.
    min_conflicting_number: u64,
    changes: Vec<StateChange>,
}

impl FreezeState {
    pub(super) fn new(replica: ReplicaState) -> Self {
        Self { replica, ..Self::default() }
    }

    pub(super) fn is_frozen(&self) -> bool {
        self.freeze_id.is_some()
    }

    pub(super) fn get_freeze_id(&self) -> Option<FreezeId> {
        self.freeze_id
    }

    pub(super) fn get_replica_state(&self) -> ReplicaState {
        self.replica
    }

    /// Returns whether the replica is outdated, while its siblings may sign.
    pub(super) fn stops_only_itself(&self) -> bool {
        self.replica.is_outdated && !self.is_frozen()
    }

    /// Returns whether the replica is frozen or outdated.
    pub(super) fn is_stopped(&self) -> bool {
        self.is_frozen() || self.replica.is_outdated
    }

    pub(super) fn drain_changes(&mut self) -> impl Iterator<Item = StateChange> {
        self.changes.drain(..)
    }

    /// An outdated replica keeps its number, so that no edit replaces the later settings at a witness.
    pub(super) fn set_settings_digest(&mut self, digest: [u8; 32]) {
        let ReplicaState { settings, is_outdated, .. } = self.replica;
        if digest != settings.digest {
            let number = settings.number.saturating_add((!is_outdated).into());
            self.set_settings(SettingsVersion { number, digest });
        }
    }

    pub(super) fn freeze(&mut self, id: FreezeId) {
        self.freeze_id = Some(id);
        self.seen_ids.insert(id);
    }

    pub(super) fn unfreeze(&mut self) {
        self.freeze_id = None;
        self.lifted_ids.append(&mut self.seen_ids);
        self.changes.retain(|change| matches!(change, StateChange::Settings(_)));
        if std::mem::take(&mut self.replica.is_outdated) {
            let SettingsVersion { number, digest } = self.replica.settings;
            self.min_conflicting_number = number.max(self.max_reported_number).saturating_add(1);
            self.set_settings(SettingsVersion { number: self.min_conflicting_number, digest });
        }
    }

    pub(super) fn handle_status(&mut self, link: &mut RecordLink, status: RecordStatus) {
        let was_current = link.get_current_status().is_some();
        link.status = Some(status);
        link.write_count += u64::from(!was_current && link.get_current_status().is_some());
        (link.pending_freeze)
            .take_if(|(_, count)| count.is_some_and(|count| count <= status.request_count));
        if let Some(id) = status.freeze_id.filter(|id| !self.lifted_ids.contains(id)) {
            link.has_carried_freeze = true;
            self.seen_ids.insert(id);
            if self.freeze_id.is_none() {
                self.freeze_id = Some(id);
                self.changes.push(StateChange::Frozen);
            }
        }
        let own = self.replica.settings;
        match status.settings {
            SettingsState::Outdated(number) if number >= self.min_conflicting_number => {
                self.max_reported_number = self.max_reported_number.max(number);
                if !std::mem::replace(&mut self.replica.is_outdated, true) {
                    self.changes.push(StateChange::Outdated);
                }
            }
            // This replica has lost count, but has the latest settings.
            SettingsState::Current(number) if number > own.number => {
                let is_answer =
                    link.get_current_status().is_some() && link.sent_settings == Some(own);
                let number = number.saturating_add((!is_answer).into());
                self.set_settings(SettingsVersion { number, ..own });
            }
            _ => {}
        }
    }

    /// Returns the next request to send on the open `link`.
    pub(super) fn poll_request(&self, link: &mut RecordLink) -> Option<RecordRequest> {
        let ReplicaState { id: replica, settings, legacy_freeze, .. } = self.replica;
        let request = if link.sent_settings.replace(settings) != Some(settings) {
            RecordRequest::SetSettings { replica, settings, legacy_freeze }
        } else if let Some((id, count @ None)) = &mut link.pending_freeze {
            *count = Some(link.request_count.wrapping_add(1));
            RecordRequest::Freeze { id: *id }
        } else {
            match (self.freeze_id, link.get_current_status()?.freeze_id) {
                (Some(id), _) if !link.has_carried_freeze => RecordRequest::Freeze { id },
                (None, Some(id)) if self.lifted_ids.contains(&id) => RecordRequest::Unfreeze { id },
                _ => return None,
            }
        };
        link.has_carried_freeze |= matches!(request, RecordRequest::Freeze { .. });
        link.request_count = link.request_count.wrapping_add(1);
        Some(request)
    }

    /// Returns the witness's status, if that is on its disk and answers all that this replica has to say.
    pub(super) fn get_saved_status(&self, link: &RecordLink) -> Option<RecordStatus> {
        let is_sent =
            link.sent_settings == Some(self.replica.settings) && link.pending_freeze.is_none();
        link.get_current_status().filter(|status| status.is_saved && is_sent)
    }

    fn set_settings(&mut self, settings: SettingsVersion) {
        self.replica.settings = settings;
        self.changes.push(StateChange::Settings(settings));
    }
}
