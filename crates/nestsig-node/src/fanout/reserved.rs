//! Carries requests about reserved nonces across a reconnection.
//!
//! A reserved nonce outlives its link. A lost cancellation would therefore occupy a signer's quota
//! until it restarts, and a signing request that failed for a closed link would waste the nonce.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use super::{ChildId, ChildNonce, Fanout, RoundHeader};
use crate::machine::PeerId;
use crate::wire::{AttemptId, ParentRecord, SigningContext};

/// 3 MiB per replica. Further cancellations are sent once, if the link is open.
const MAX_UNCONFIRMED_CANCELLATIONS: usize = 131_072;
/// Covers a redial. A longer wait would let the sessions of one outage fill the admission limit.
const RECONNECTION_TIMEOUT: Duration = Duration::from_millis(250);

/// The cancellations that a replica may not have received, each with the last request ID before it.
#[derive(Debug, Default)]
pub(super) struct Cancellations(VecDeque<(u64, AttemptId)>);

impl Cancellations {
    /// A link is ordered, so a reply to `request_id` confirms all earlier records.
    pub(super) fn confirm_before(&mut self, request_id: u64) {
        while self.0.pop_front_if(|(previous_id, _)| *previous_id < request_id).is_some() {}
    }
}

/// A signing round that has not been sent.
pub(super) struct UnsentSigning<T> {
    pub(super) header: RoundHeader,
    pub(super) nonces: Vec<ChildNonce>,
    pub(super) context: SigningContext,
    pub(super) state: T,
}

impl<T> Fanout<T> {
    /// Tells every replica of `child_ids` to discard the nonce reserved under `attempt_id`.
    pub(crate) fn cancel_reservation(
        &mut self,
        now: Instant,
        child_ids: &[ChildId],
        attempt_id: AttemptId,
    ) {
        for peer in child_ids.iter().flat_map(|child_id| &self.children[child_id.0].peers) {
            let replica = &mut self.replicas[peer.0 as usize];
            replica.send_deferred(now, &ParentRecord::Cancel { attempt_id });
            if replica.cancellations.0.len() < MAX_UNCONFIRMED_CANCELLATIONS {
                replica.cancellations.0.push_back((self.last_request_id, attempt_id));
            }
        }
    }

    /// Repeats the unconfirmed cancellations on the new link to `peer`.
    pub(super) fn repeat_cancellations(&mut self, now: Instant, peer: PeerId) {
        let replica = &mut self.replicas[peer.0 as usize];
        for &(_, attempt_id) in &replica.cancellations.0 {
            replica.outbox.push_deferred(now, &ParentRecord::Cancel { attempt_id });
        }
    }

    /// Sends `signing`, unless it can wait for the link to the holder of a reserved nonce.
    pub(super) fn send_or_postpone_signing(&mut self, now: Instant, signing: UnsentSigning<T>) {
        if self.needs_reconnection(&signing)
            && now + 2 * RECONNECTION_TIMEOUT < signing.header.deadline
        {
            self.postponed_signings.push_back((now + RECONNECTION_TIMEOUT, signing));
        } else {
            self.send_signing(now, signing);
        }
    }

    /// Sends the postponed rounds whose links are all open.
    pub(super) fn resume_postponed_signings(&mut self, now: Instant) {
        for (expires_at, signing) in std::mem::take(&mut self.postponed_signings) {
            if self.needs_reconnection(&signing) {
                self.postponed_signings.push_back((expires_at, signing));
            } else {
                self.send_signing(now, signing);
            }
        }
    }

    pub(super) fn expire_postponed_signings(&mut self, now: Instant) {
        while let Some((_, signing)) =
            self.postponed_signings.pop_front_if(|(expires_at, _)| *expires_at <= now)
        {
            self.send_signing(now, signing);
        }
    }

    fn needs_reconnection(&self, signing: &UnsentSigning<T>) -> bool {
        let mut nonces = signing.nonces.iter();
        nonces
            .any(|nonce| nonce.generation.is_none() && !self.get_replica(nonce.peer).is_connected())
    }
}
