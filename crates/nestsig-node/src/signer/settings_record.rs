//! Lets a signer that was rolled back together with its disk learn that its settings are outdated.
//!
//! Each witness has one register per replica, which outlives the replica's processes. A process writes the
//! digest of its settings there, and is outdated if it finds other settings that a later process has written, or
//! that it has written itself in a discarded execution. What it wrote in this execution never counts, at any
//! witness. On a new link it reads the register before it asks for the incarnation's head, so the answer precedes
//! every signature that the link releases. An outdated process never writes its settings over the evidence.

use std::sync::Arc;

use nestsig_signer_core::{Head, Token};

use crate::witness::{
    EMPTY_REGISTER, RegisterValue, WitnessReply, WitnessRequest, derive_register_token,
};

/// A hash of everything that decides what a signer permits.
pub type SettingsDigest = [u8; 32];

/// The digest of a process that stops, because its files may change before the next one starts.
pub(super) const STOPPED_DIGEST: SettingsDigest = [0xff; 32];

/// The digest of a process that has frozen itself, until its driver sets another.
pub(super) const OUTDATED_DIGEST: SettingsDigest = [0xfe; 32];
/// Marks a process ID that is larger than that of every predecessor.
const ORDERED_ID_FLAG: u64 = 1 << 63;

/// One process of a signer's replica.
#[derive(Clone, Copy)]
pub struct ReplicaProcess {
    token: Token,
    id: u64,
    first_version: u64,
}

impl ReplicaProcess {
    /// `description` must be the same in every process of the replica, and differ from that of any other.
    /// `id` must be random. `start_time_us` orders the processes at a witness that has not seen them all.
    pub fn new(description: &[u8], id: [u8; 8], start_time_us: u64) -> Self {
        let id = u64::from_be_bytes(id) & !ORDERED_ID_FLAG;
        Self { token: derive_register_token(description), id, first_version: start_time_us }
    }

    /// `start_time_us` must be on the replica's disk, and exceed the one that was there. Such a process can
    /// tell a successor from a predecessor before it has reached a witness.
    pub fn from_saved_start_time(description: &[u8], start_time_us: u64) -> Self {
        Self {
            id: start_time_us | ORDERED_ID_FLAG,
            ..Self::new(description, [0; 8], start_time_us)
        }
    }

    fn is_known_predecessor_of(&self, other_id: u64) -> bool {
        self.id & ORDERED_ID_FLAG != 0 && self.id < other_id
    }
}

/// Whether a witness has a signer's current settings.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum RecordState {
    /// The witness has not answered yet.
    #[default]
    Pending,
    /// It cannot write to its disk, or is of a release without registers.
    Unsaved,
    /// They outlast its restart.
    Saved,
}

/// Every digest that a process has had.
#[derive(Clone)]
pub(super) struct SettingsHistory {
    process: ReplicaProcess,
    former_digests: Vec<SettingsDigest>,
    digest: SettingsDigest,
}

impl SettingsHistory {
    pub(super) fn new(process: ReplicaProcess, digest: SettingsDigest) -> Self {
        Self { process, former_digests: Vec::new(), digest }
    }

    pub(super) fn set_digest(&mut self, digest: SettingsDigest) {
        if digest != self.digest {
            self.former_digests.push(std::mem::replace(&mut self.digest, digest));
        }
    }

    fn encode_value(&self, version: u64) -> Head {
        let value = RegisterValue {
            digest_prefix: RegisterValue::truncate_digest(&self.digest),
            process_id: self.process.id,
            index: self.former_digests.len() as u32,
            is_loaded: false,
            version,
        };
        value.encode()
    }

    /// Returns the digest of the settings that apply, which a stopping process keeps.
    fn get_applied_digest(&self) -> &SettingsDigest {
        self.former_digests.last().filter(|_| self.digest == STOPPED_DIGEST).unwrap_or(&self.digest)
    }

    fn contains_entry(&self, value: &RegisterValue) -> bool {
        let mut digests = self.former_digests.iter().chain([&self.digest]);
        digests.nth(value.index as usize).is_some_and(|digest| value.has_digest(digest))
    }
}

#[derive(Default)]
pub(super) struct SettingsRecord {
    /// Nothing is sent without it.
    history: Option<Arc<SettingsHistory>>,
    /// The register's last known value.
    known_value: Head,
    known_value_state: RecordState,
    /// The last acknowledged write of this process. Without one, no version shows which process is the later one.
    written_value: Option<Head>,
    /// A write that may still arrive, so no other is sent until the witness answers.
    pending_value: Option<Head>,
    /// The version of the last answered write. One address can lead to a witness that has an earlier one.
    last_version: u64,
    write_count: u64,
    link_state: LinkState,
    is_outdated: bool,
    /// It lasts until the witness reports the register's value.
    known_rollback: Option<Rollback>,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum LinkState {
    #[default]
    Unread,
    AwaitingReply,
    Synchronized,
    /// The witness is of a release without registers.
    Unsupported,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Rollback {
    /// This process is a restored copy, so a witness that has restarted may have missed a change.
    Restored,
    /// The signer has frozen itself. A second report must not undo its owner's resumption.
    Reported,
}

impl SettingsRecord {
    pub(super) fn set_history(&mut self, history: Option<Arc<SettingsHistory>>) {
        self.history = history;
    }

    /// The next link may lead to another witness, whose versions are unrelated.
    pub(super) fn clear_written_value(&mut self) {
        self.written_value = None;
    }

    pub(super) fn record_rollback(&mut self, rollback: Rollback) {
        self.known_rollback = Some(rollback);
    }

    pub(super) fn write_count(&self) -> u64 {
        self.write_count
    }

    pub(super) fn get_state(&self) -> RecordState {
        if self.link_state == LinkState::Unsupported {
            RecordState::Unsaved
        } else if self.is_recorded() && self.pending_value.is_none() {
            self.known_value_state
        } else {
            RecordState::Pending
        }
    }

    fn is_recorded(&self) -> bool {
        let value = RegisterValue::decode(&self.known_value);
        self.written_value == Some(self.known_value)
            && self.history.as_ref().is_some_and(|history| value.has_digest(&history.digest))
    }

    pub(super) fn reset_link(&mut self) {
        self.link_state = LinkState::Unread;
    }

    /// Returns whether the witness has reported a change that this process did not make, since the last call.
    pub(super) fn take_outdated_flag(&mut self) -> bool {
        std::mem::take(&mut self.is_outdated)
    }

    /// Returns the request to send on the open link, if one is due.
    pub(super) fn poll_request(&mut self) -> Option<WitnessRequest> {
        let history = self.history.as_ref()?;
        let (ReplicaProcess { token, first_version, .. }, digest) =
            (history.process, history.digest);
        let is_own_value = self.written_value == Some(self.known_value);
        // The successor of a stopping process may already own the register.
        let needs_write = !self.is_recorded() && (is_own_value || digest != STOPPED_DIGEST);
        let request = match self.link_state {
            // A write would hide that the register is empty.
            LinkState::Unread if self.known_rollback == Some(Rollback::Restored) => {
                WitnessRequest::Resume { token }
            }
            LinkState::Unread | LinkState::Synchronized
                if needs_write || self.pending_value.is_some() =>
            {
                let previous_head = self.known_value;
                let version = get_version(&previous_head).max(self.last_version).max(first_version);
                let value = history.encode_value(version.saturating_add(1));
                let batch_digest = *self.pending_value.get_or_insert(value);
                WitnessRequest::Extend { token, previous_head, batch_digest }
            }
            LinkState::Unread => WitnessRequest::Resume { token },
            _ => return None,
        };
        self.link_state = LinkState::AwaitingReply;
        Some(request)
    }

    /// Returns whether `reply` was for the register.
    pub(super) fn handle_reply(&mut self, reply: WitnessReply) -> bool {
        let Some(history) = &self.history else { return false };
        let own_token = history.process.token;
        match reply {
            WitnessReply::SaveResult { token, is_saved } if token == own_token => {
                self.known_value_state =
                    if is_saved { RecordState::Saved } else { RecordState::Unsaved };
            }
            _ if self.link_state != LinkState::AwaitingReply => return false,
            WitnessReply::Resumed { token, head } if token == own_token => {
                self.is_outdated |= self.may_hide_change(&head, history);
                self.last_version =
                    self.pending_value.as_ref().map_or(self.last_version, get_version);
                if self.pending_value.take() == Some(head) {
                    self.written_value = Some(head);
                    self.write_count += 1;
                }
                (self.known_value, self.known_rollback) = (head, None);
                self.known_value_state = RecordState::Pending;
                self.link_state = LinkState::Synchronized;
            }
            WitnessReply::UnknownIncarnation { token } if token == own_token => {
                self.link_state = LinkState::Unsupported;
            }
            _ => return false,
        }
        true
    }

    /// Returns whether the register's value `head` may stand for settings that this process has missed.
    fn may_hide_change(&self, head: &Head, history: &SettingsHistory) -> bool {
        let value = RegisterValue::decode(head);
        let is_restored = self.known_rollback == Some(Rollback::Restored);
        if self.known_rollback == Some(Rollback::Reported) {
            false
        } else if is_restored && (value.is_loaded || *head == EMPTY_REGISTER) {
            true
        } else if value.has_digest(history.get_applied_digest()) {
            // A copy that has reloaded a current disk has the settings that its original recorded.
            false
        } else if value.process_id == history.process.id {
            !history.contains_entry(&value)
        } else {
            is_restored
                || history.process.is_known_predecessor_of(value.process_id)
                || (self.written_value.is_some() && value.version > self.last_version)
        }
    }
}

fn get_version(head: &Head) -> u64 {
    RegisterValue::decode(head).version
}
