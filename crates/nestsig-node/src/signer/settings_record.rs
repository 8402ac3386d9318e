//! Lets a signer that was rolled back together with its disk learn that its settings are outdated.
//!
//! Each witness has one register per replica, which outlives the replica's processes. A process writes the
//! digest of its settings there, and is outdated if it finds other settings that a later process has written, or
//! that it has written itself in a discarded execution. What it wrote in this execution never counts, at any
//! witness. On a new link it reads the register before it asks for the incarnation's head, so the answer precedes
//! every signature that the link releases.

use std::sync::Arc;

use nestsig_signer_core::{Head, Token};

use crate::witness::{EMPTY_REGISTER, WitnessReply, WitnessRequest, derive_register_token};

/// A hash of everything that decides what a signer permits.
pub type SettingsDigest = [u8; 32];

/// The digest of a process that stops, because its files may change before the next one starts.
pub(super) const STOPPED_DIGEST: SettingsDigest = [0xff; 32];

/// A register's value is a digest's prefix, the writer's ID, the digest's index in its history, and a version.
const PROCESS_ID_OFFSET: usize = 12;
const INDEX_OFFSET: usize = 20;
const VERSION_OFFSET: usize = 24;

/// One process of a signer's replica.
#[derive(Clone, Copy)]
pub struct ReplicaProcess {
    token: Token,
    id: [u8; 8],
    first_version: u64,
}

impl ReplicaProcess {
    /// `description` must be the same in every process of the replica, and differ from that of any other.
    /// `id` must be random. `start_time_us` orders the processes at a witness that has not seen them all.
    pub fn new(description: &[u8], id: [u8; 8], start_time_us: u64) -> Self {
        Self { token: derive_register_token(description), id, first_version: start_time_us }
    }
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
        let (mut value, index) = (self.digest, self.former_digests.len() as u32);
        value[PROCESS_ID_OFFSET..INDEX_OFFSET].copy_from_slice(&self.process.id);
        value[INDEX_OFFSET..VERSION_OFFSET].copy_from_slice(&index.to_be_bytes());
        value[VERSION_OFFSET..].copy_from_slice(&version.to_be_bytes());
        value
    }

    fn has_former_digest(&self, value: &Head) -> bool {
        let index = u32::from_be_bytes(read_field(value, INDEX_OFFSET));
        self.former_digests.get(index as usize).is_some_and(|digest| has_digest(value, digest))
    }
}

#[derive(Default)]
pub(super) struct SettingsRecord {
    /// Nothing is sent without it.
    history: Option<Arc<SettingsHistory>>,
    /// The register's last known value.
    known_value: Head,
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
    /// This process is a restored copy, so an empty register may hide a change.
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
        let is_recorded = is_own_value && has_digest(&self.known_value, &digest);
        // The successor of a stopping process may already own the register.
        let needs_write = !is_recorded && (is_own_value || digest != STOPPED_DIGEST);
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
            _ if self.link_state != LinkState::AwaitingReply => return false,
            WitnessReply::Resumed { token, head } if token == own_token => {
                self.is_outdated |=
                    history.digest != STOPPED_DIGEST && self.may_hide_change(&head, history);
                self.last_version =
                    self.pending_value.as_ref().map_or(self.last_version, get_version);
                if self.pending_value.take() == Some(head) {
                    self.written_value = Some(head);
                    self.write_count += 1;
                }
                (self.known_value, self.known_rollback) = (head, None);
                self.link_state = LinkState::Synchronized;
            }
            WitnessReply::UnknownIncarnation { token } if token == own_token => {
                self.link_state = LinkState::Unsupported;
            }
            _ => return false,
        }
        true
    }

    /// Returns whether the register's `value` may stand for settings that this process has missed.
    fn may_hide_change(&self, value: &Head, history: &SettingsHistory) -> bool {
        let is_restored = self.known_rollback == Some(Rollback::Restored);
        // A copy that has reloaded a current disk has the settings that its original recorded.
        if self.known_rollback == Some(Rollback::Reported) || has_digest(value, &history.digest) {
            false
        } else if read_field(value, PROCESS_ID_OFFSET) == history.process.id {
            !history.has_former_digest(value)
        } else if *value == EMPTY_REGISTER || self.written_value.is_none() {
            is_restored
        } else {
            get_version(value) > self.last_version
        }
    }
}

fn has_digest(value: &Head, digest: &SettingsDigest) -> bool {
    value[..PROCESS_ID_OFFSET] == digest[..PROCESS_ID_OFFSET]
}

fn get_version(value: &Head) -> u64 {
    u64::from_be_bytes(read_field(value, VERSION_OFFSET))
}

fn read_field<const N: usize>(value: &Head, offset: usize) -> [u8; N] {
    std::array::from_fn(|index| value[offset + index])
}
