//! The approver's answers to checks, until their signing requests arrive.
//!
//! An approval covers one request with one nonce, and counts only while its approver is the current one.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use bytes::BytesMut;
use nestsig_signer_core::hash::hash_parts;
use nestsig_wire::timers::Timers;
use nestsig_wire::{NonceId, SigningContext};

use super::approval::{Approval, encode_question};
use crate::enrollment::Enrollment;

/// The longest timeout of a call. A later check or signing request asks the approver again.
const DECISION_LIFETIME: Duration = Duration::from_secs(60);
/// Beyond this many, the oldest decision is forgotten. If all are pending, a further check fails.
const MAX_PREAPPROVAL_COUNT: usize = 32_768;

/// Identifies an approver, a reserved nonce, and all that the approver is told about a request.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct RequestDigest([u8; 32]);

impl RequestDigest {
    pub(super) fn compute(
        approver_generation: u64,
        nonce_id: &NonceId,
        enrollment: &Enrollment,
        context: &SigningContext,
    ) -> Self {
        let mut question = BytesMut::new();
        encode_question(&mut question, enrollment, context);
        let parts = [&approver_generation.to_be_bytes()[..], nonce_id, &question];
        Self(hash_parts("nestsig/preapproval", &parts))
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Preapproval {
    Pending,
    Decided(Approval),
}

#[derive(Default)]
pub(super) struct Preapprovals {
    /// Each with its time in `expiries`, once it has one.
    entries: BTreeMap<RequestDigest, (Preapproval, Option<Instant>)>,
    expiries: Timers<RequestDigest>,
    /// The answers since the last [`Self::expire_decisions`].
    answered_digests: Vec<RequestDigest>,
}

impl Preapprovals {
    /// Returns the state of the request with `digest`. Checks that run together share a denial, and a later
    /// one asks again.
    pub(super) fn consult_preapproval(
        &mut self,
        now: Instant,
        digest: RequestDigest,
    ) -> Option<Preapproval> {
        let (state, expires_at) = *self.entries.get(&digest)?;
        if expires_at.is_some_and(|expires_at| expires_at < now) {
            self.remove_entry(digest);
            return None;
        }
        if state == Preapproval::Decided(Approval::Denied) {
            self.set_expiry(digest, now);
        }
        Some(state)
    }

    /// Notes that the approver is being asked, unless too many answers are pending.
    pub(super) fn start_preapproval(&mut self, digest: RequestDigest) -> bool {
        if self.entries.len() >= MAX_PREAPPROVAL_COUNT {
            let oldest_expiry = self.expiries.get_next_timeout();
            let Some(oldest) = oldest_expiry.and_then(|time| self.expiries.pop_expired(time))
            else {
                return false;
            };
            self.entries.remove(&oldest);
        }
        self.entries.insert(digest, (Preapproval::Pending, None));
        true
    }

    pub(super) fn record_answer(&mut self, digest: RequestDigest, approval: Approval) {
        self.entries.insert(digest, (Preapproval::Decided(approval), None));
        self.answered_digests.push(digest);
    }

    /// Returns whether the request with `digest` is approved, and forgets that.
    pub(super) fn take_approval(&mut self, now: Instant, digest: RequestDigest) -> bool {
        let is_approved =
            self.consult_preapproval(now, digest) == Some(Preapproval::Decided(Approval::Approved));
        if is_approved {
            self.remove_entry(digest);
        }
        is_approved
    }

    /// Forgets the old decisions, and the failed calls. Call it after the waiting checks have seen the answers.
    pub(super) fn expire_decisions(&mut self, now: Instant) {
        for digest in std::mem::take(&mut self.answered_digests) {
            match self.entries.get(&digest) {
                Some((Preapproval::Decided(Approval::Unavailable), _)) => self.remove_entry(digest),
                Some((Preapproval::Decided(_), None)) => {
                    self.set_expiry(digest, now + DECISION_LIFETIME)
                }
                _ => {}
            }
        }
        while let Some(digest) = self.expiries.pop_expired(now) {
            self.entries.remove(&digest);
        }
    }

    fn set_expiry(&mut self, digest: RequestDigest, expires_at: Instant) {
        let Some((_, expiry)) = self.entries.get_mut(&digest) else { return };
        if let Some(previous) = expiry.replace(expires_at) {
            self.expiries.remove(previous, digest);
        }
        self.expiries.insert(expires_at, digest);
    }

    fn remove_entry(&mut self, digest: RequestDigest) {
        if let Some((_, Some(expires_at))) = self.entries.remove(&digest) {
            self.expiries.remove(expires_at, digest);
        }
    }
}
