//! Lets a signer that was rolled back together with its disk learn that its settings are outdated.
//!
//! Each witness has one register per replica, which outlives the replica's processes. A process writes the
//! digest of its settings there, and is outdated if it finds other settings with a later version. On a new
//! link it reads the register before it asks for the incarnation's head, so the answer precedes every signature
//! that the link releases.

use nestsig_signer_core::{Head, Token};

use crate::witness::{EMPTY_REGISTER, WitnessReply, WitnessRequest, derive_register_token};

/// A hash of everything that decides what a signer permits.
pub type SettingsDigest = [u8; 32];

/// The digest of a process that stops, because its files may change before the next one starts.
pub(super) const STOPPED_DIGEST: SettingsDigest = [0xff; 32];

/// A register's value is this much of a digest, and then a version.
const DIGEST_BYTES: usize = 24;

/// One process of a signer's replica.
#[derive(Clone, Copy)]
pub struct ReplicaProcess {
    token: Token,
    first_version: u64,
}

impl ReplicaProcess {
    /// `description` must be the same in every process of the replica, and differ from that of any other.
    /// `start_time_us` orders those processes at a witness that has not seen them all.
    pub fn new(description: &[u8], start_time_us: u64) -> Self {
        Self { token: derive_register_token(description), first_version: start_time_us }
    }
}

#[derive(Default)]
pub(super) struct SettingsRecord {
    /// Nothing is sent without it.
    current: Option<(ReplicaProcess, SettingsDigest)>,
    /// The register's last known value.
    known_value: Head,
    /// The last acknowledged write of this process. Until there is one, any value is a predecessor's.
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
    pub(super) fn set_digest(&mut self, current: Option<(ReplicaProcess, SettingsDigest)>) {
        self.current = current;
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
        let (ReplicaProcess { token, first_version }, digest) = self.current?;
        let is_own_value = self.written_value == Some(self.known_value);
        let is_recorded = is_own_value && has_digest(&self.known_value, &digest);
        // The successor of a stopping process may already own the register.
        let needs_write = !is_recorded && (is_own_value || digest != STOPPED_DIGEST);
        let request = match self.link_state {
            LinkState::Unread | LinkState::Synchronized
                if needs_write || self.pending_value.is_some() =>
            {
                let previous_head = self.known_value;
                let version = get_version(&previous_head).max(self.last_version).max(first_version);
                let mut value = digest;
                value[DIGEST_BYTES..].copy_from_slice(&version.saturating_add(1).to_be_bytes());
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
        let Some((ReplicaProcess { token: own_token, .. }, digest)) = self.current else {
            return false;
        };
        match reply {
            _ if self.link_state != LinkState::AwaitingReply => return false,
            WitnessReply::Resumed { token, head } if token == own_token => {
                self.is_outdated |=
                    digest != STOPPED_DIGEST && self.may_hide_change(&head, &digest);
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
    fn may_hide_change(&self, value: &Head, current_digest: &SettingsDigest) -> bool {
        let Some(written_value) = &self.written_value else { return false };
        // A copy that has reloaded a current disk has the settings that its original recorded.
        let mut own_digests =
            [written_value, current_digest].into_iter().chain(&self.pending_value);
        match self.known_rollback {
            Some(Rollback::Reported) => false,
            rollback if *value == EMPTY_REGISTER => rollback == Some(Rollback::Restored),
            _ => {
                get_version(value) > self.last_version
                    && !own_digests.any(|digest| has_digest(value, digest))
            }
        }
    }
}

fn has_digest(value: &Head, digest: &SettingsDigest) -> bool {
    value[..DIGEST_BYTES] == digest[..DIGEST_BYTES]
}

fn get_version(value: &Head) -> u64 {
    u64::from_be_bytes(std::array::from_fn(|index| value[DIGEST_BYTES + index]))
}
