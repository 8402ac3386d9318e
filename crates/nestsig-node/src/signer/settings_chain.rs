//! Lets a signer that was rolled back together with its disk learn that its settings are outdated.
//!
//! Beside its incarnation, a signer holds a second hash chain at each witness, which it extends whenever
//! the digest of its settings changes. On a new link it asks for that chain's head before it asks for the
//! incarnation's, so the answer precedes every signature that the link releases.

use nestsig_signer_core::{Head, Token, compute_initial_head, compute_next_head};

use crate::witness::{WitnessReply, WitnessRequest};

/// A hash of everything that decides what a signer permits.
pub type SettingsDigest = [u8; 32];

#[derive(Default)]
pub(super) struct SettingsChain {
    /// Nothing is sent without it.
    current_digest: Option<SettingsDigest>,
    record: Option<Record>,
    /// Whether the witness has reported the record's head on this link.
    is_synchronized: bool,
    is_awaiting_reply: bool,
    is_outdated: bool,
    /// It lasts until the witness reports the chain's state.
    known_rollback: Option<Rollback>,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Rollback {
    /// This process is a restored copy, so a lost chain may hide a change.
    Restored,
    /// The signer has frozen itself. A second report must not undo its owner's resumption.
    Reported,
}

/// What the witness is known to hold.
struct Record {
    token: Token,
    head: Head,
    digest: SettingsDigest,
    /// An extension that may still arrive, so no other is sent until it is acknowledged.
    pending_digest: Option<SettingsDigest>,
}

impl SettingsChain {
    pub(super) fn set_digest(&mut self, digest: Option<SettingsDigest>) {
        self.current_digest = digest;
    }

    pub(super) fn record_rollback(&mut self, rollback: Rollback) {
        self.known_rollback = Some(rollback);
    }

    pub(super) fn reset_link(&mut self) {
        (self.is_synchronized, self.is_awaiting_reply) = (false, false);
    }

    /// Returns whether the witness has reported a change that this process did not make, since the last call.
    pub(super) fn take_outdated_flag(&mut self) -> bool {
        std::mem::take(&mut self.is_outdated)
    }

    /// Returns the request to send on the open link, if one is due.
    pub(super) fn poll_request(&mut self) -> Option<WitnessRequest> {
        let current_digest = self.current_digest.filter(|_| !self.is_awaiting_reply)?;
        let request = match &mut self.record {
            None => WitnessRequest::Register,
            Some(record) if !self.is_synchronized => WitnessRequest::Resume { token: record.token },
            Some(record) if record.pending_digest.is_none() && record.digest == current_digest => {
                return None;
            }
            Some(record) => WitnessRequest::Extend {
                token: record.token,
                previous_head: record.head,
                batch_digest: *record.pending_digest.get_or_insert(current_digest),
            },
        };
        self.is_awaiting_reply = true;
        Some(request)
    }

    /// Returns whether `reply` was for this chain. Any new token serves either chain.
    pub(super) fn handle_reply(&mut self, reply: WitnessReply) -> bool {
        let Some(digest) = self.current_digest.filter(|_| self.is_awaiting_reply) else {
            return false;
        };
        match (reply, &mut self.record) {
            (WitnessReply::Registered { token }, None) => {
                let head = compute_initial_head(&token);
                self.record = Some(Record { token, head, digest, pending_digest: None });
                self.is_synchronized = true;
            }
            (
                WitnessReply::Resumed { token, head } | WitnessReply::Extended { token, head },
                Some(record),
            ) if token == record.token => {
                // A copy that has reloaded a current disk has the settings that its original recorded.
                let mut known_digests = record.pending_digest.into_iter().chain([digest]);
                let recorded =
                    known_digests.find(|next| compute_next_head(&record.head, next) == head);
                if let Some(digest) = recorded {
                    *record = Record { token, head, digest, pending_digest: None };
                } else if head != record.head {
                    self.is_outdated |= self.known_rollback != Some(Rollback::Reported);
                    self.record = None;
                }
                self.is_synchronized = true;
            }
            // Only the head tells another process's change from a duplicate of our own.
            (WitnessReply::Conflict { token }, Some(record)) if token == record.token => {
                self.is_synchronized = false;
            }
            (WitnessReply::UnknownIncarnation { token }, Some(record)) if token == record.token => {
                // The original may have recorded a change under a token that this copy lacks.
                self.is_outdated |= self.known_rollback == Some(Rollback::Restored);
                self.record = None;
            }
            _ => return false,
        }
        self.known_rollback.take_if(|_| self.is_synchronized || self.record.is_none());
        self.is_awaiting_reply = false;
        true
    }
}
