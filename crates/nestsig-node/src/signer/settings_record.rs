//! Lets a signer that was rolled back together with its disk learn that its settings are outdated.
//!
//! Each witness has one register per replica, which outlives the replica's processes. A process writes the
//! digest of its settings there, and is outdated if it finds other settings that a later process has written, or
//! that it has written itself in another execution. Each write is unique, and exactly those that this execution has
//! sent never count, at any witness. On a new link it reads the register before it asks for the incarnation's head,
//! so the answer precedes every signature that the link releases. An outdated process never writes its settings over
//! the evidence.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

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
/// How far the versions of one execution may differ between witnesses, which count its writes separately.
const VERSION_MARGIN: u64 = 256;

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

/// A process's current settings, and what it has sent to its witnesses.
#[derive(Clone)]
pub(super) struct SettingsHistory {
    process: ReplicaProcess,
    digest: SettingsDigest,
    /// The digest of the settings that apply, which a stopping process keeps.
    applied_digest: SettingsDigest,
    change_count: u64,
    /// Every later write has a larger version.
    min_version: u64,
    /// Shared by all records, because one witness can appear at the address of another.
    sent_values: Arc<Mutex<BTreeSet<Head>>>,
}

impl SettingsHistory {
    pub(super) fn new(process: ReplicaProcess, digest: SettingsDigest) -> Self {
        Self {
            process,
            digest,
            applied_digest: digest,
            change_count: 0,
            min_version: process.first_version,
            sent_values: Arc::default(),
        }
    }

    /// With `is_forced`, the witnesses get a new write even if `digest` is unchanged.
    pub(super) fn set_digest(&mut self, digest: SettingsDigest, is_forced: bool) {
        self.change_count += u64::from(is_forced || digest != self.digest);
        self.digest = digest;
        if digest != STOPPED_DIGEST {
            self.applied_digest = digest;
        }
    }

    /// Separates all later writes from those of the execution that wrote `reported`.
    pub(super) fn record_report(&mut self, reported: &RegisterValue) -> Rollback {
        let max_version = reported.version.max(self.min_version).saturating_add(VERSION_MARGIN);
        // A stopping process must stay below its successor.
        if self.digest != STOPPED_DIGEST {
            self.min_version = max_version.saturating_add(VERSION_MARGIN);
        }
        Rollback::Reported { process_id: reported.process_id, max_version }
    }

    fn create_value(&self, previous_version: u64, elapsed: Duration) -> Head {
        let value = RegisterValue {
            digest_prefix: RegisterValue::truncate_digest(&self.digest),
            process_id: self.process.id,
            write_id: RegisterValue::derive_write_id(elapsed),
            is_loaded: false,
            version: previous_version.max(self.min_version).saturating_add(1),
        };
        self.lock_sent_values().insert(value.encode());
        value.encode()
    }

    fn has_sent(&self, value: RegisterValue) -> bool {
        self.lock_sent_values().contains(&RegisterValue { is_loaded: false, ..value }.encode())
    }

    fn lock_sent_values(&self) -> MutexGuard<'_, BTreeSet<Head>> {
        self.sent_values.lock().unwrap_or_else(PoisonError::into_inner)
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
    /// The history's change count at the creation of `written_value`.
    written_change_count: u64,
    /// A write that may still arrive, so no other is sent until the witness answers.
    pending_value: Option<Head>,
    pending_change_count: u64,
    /// The origin of the write IDs.
    start_time: Option<Instant>,
    /// The version of the last answered write. One address can lead to a witness that has an earlier one.
    last_version: u64,
    write_count: u64,
    link_state: LinkState,
    /// A value that shows a missed change, until the signer has handled it.
    reported_value: Option<RegisterValue>,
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
    /// The signer has frozen itself. A second report must not undo its owner's resumption, so values up to
    /// `max_version` do not count if they are of this process or of `process_id`.
    Reported { process_id: u64, max_version: u64 },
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
        let change_count = self.history.as_ref().map(|history| history.change_count);
        self.written_value == Some(self.known_value)
            && change_count == Some(self.written_change_count)
    }

    pub(super) fn reset_link(&mut self) {
        self.link_state = LinkState::Unread;
    }

    /// Returns the value in which the witness has reported a missed change, since the last call.
    pub(super) fn take_reported_value(&mut self) -> Option<RegisterValue> {
        self.reported_value.take()
    }

    /// Only the first call has an effect.
    pub(super) fn set_start_time(&mut self, now: Instant) {
        self.start_time.get_or_insert(now);
    }

    /// Returns the request to send on the open link, if one is due.
    pub(super) fn poll_request(&mut self, now: Instant) -> Option<WitnessRequest> {
        let history = self.history.as_ref()?;
        let (token, digest) = (history.process.token, history.digest);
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
                let batch_digest = *self.pending_value.get_or_insert_with(|| {
                    self.pending_change_count = history.change_count;
                    let version = get_version(&previous_head).max(self.last_version);
                    history.create_value(version, now - self.start_time.unwrap_or(now))
                });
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
                if self.may_hide_change(&head, history) {
                    self.reported_value = Some(RegisterValue::decode(&head));
                }
                self.last_version =
                    self.pending_value.as_ref().map_or(self.last_version, get_version);
                if self.pending_value.take() == Some(head) {
                    self.written_value = Some(head);
                    self.written_change_count = self.pending_change_count;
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
        if let Some(Rollback::Reported { process_id, max_version }) = self.known_rollback
            && [process_id, history.process.id].contains(&value.process_id)
            && value.version <= max_version
        {
            false
        } else if is_restored && (value.is_loaded || *head == EMPTY_REGISTER) {
            true
        } else if value.has_digest(&history.applied_digest) {
            // A copy that has reloaded a current disk has the settings that its original recorded.
            false
        } else if value.process_id == history.process.id {
            !history.has_sent(value)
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
