//! The first admitted signing request binds its reserved nonce.
//!
//! Any replica of the parent may then send that request again, and any other one fails with
//! [`Reason::Conflict`]. A signer's partial signature stays with the nonce's entry until the parent releases or cancels it.
//!
//! The binding only makes requests idempotent. A secret nonce signs once because signing takes it by value.

use std::time::Instant;

use nestsig_musig::Contribution;
use nestsig_signer_core::{IncarnationId, ReleasedSignature};
use nestsig_wire::ChildRecord;
use nestsig_wire::report::Reason;

use super::reserved::ReservationKey;
use super::{Parents, Request};

pub(super) struct Binding {
    /// See [`SigningContext::compute_digest`](nestsig_wire::SigningContext::compute_digest).
    request_digest: [u8; 32],
    bound_at: Instant,
    /// It outlasts the secret nonce that it belongs to.
    pub(super) contribution: Option<Contribution>,
    pub(super) reply: Option<KeptReply>,
}

/// A partial signature that a signer has allowed to be sent.
pub(crate) struct KeptReply {
    pub(crate) signature: ReleasedSignature,
    /// The incarnation of its nonce.
    pub(crate) incarnation_id: IncarnationId,
    /// Identifies the approver that allowed it, if any.
    pub(crate) approver_generation: Option<u64>,
}

impl<T> Parents<T> {
    /// Binds the nonce `key` to the request with `request_digest`, unless it is gone or bound to another.
    pub(super) fn bind_nonce(
        &mut self,
        now: Instant,
        key: &ReservationKey,
        request_digest: [u8; 32],
    ) -> Result<(), Reason> {
        let binding = (self.reserved.get_mut(key).ok_or(Reason::NonceLost)?.binding)
            .get_or_insert_with(|| {
                Box::new(Binding { request_digest, bound_at: now, contribution: None, reply: None })
            });
        (binding.request_digest == request_digest).then_some(()).ok_or(Reason::Conflict)
    }

    /// Removes the partial signature that the reserved nonce of `request` has already given.
    pub(crate) fn take_kept_reply(&mut self, request: &Request) -> Option<KeptReply> {
        self.get_binding_mut(request)?.reply.take()
    }

    /// Returns when the first request with the reserved nonce of `request` arrived.
    pub(crate) fn get_binding_time(&self, request: &Request) -> Option<Instant> {
        Some(self.reserved.get(&request.reservation?)?.binding.as_ref()?.bound_at)
    }

    /// Keeps `contribution` for the fetches of the reserved nonce of `request`.
    pub(crate) fn keep_contribution(&mut self, request: &Request, contribution: Contribution) {
        self.get_binding_mut(request)
            .into_iter()
            .for_each(|binding| binding.contribution = Some(contribution));
    }

    /// Keeps `reply` for the later requests with the reserved nonce of `request`, if it has one.
    pub(crate) fn keep_reply(&mut self, request: &Request, reply: KeptReply) {
        if let Some(binding) = self.get_binding_mut(request) {
            binding.reply = Some(reply);
        }
    }

    /// Returns the binding of the reserved nonce of `request`, once a task has taken that nonce.
    fn get_binding_mut(&mut self, request: &Request) -> Option<&mut Binding> {
        let entry = self.reserved.get_mut(&request.reservation?)?;
        entry.binding.as_deref_mut().filter(|_| entry.value.is_none())
    }

    /// Returns what the node keeps for the reserved nonce of `request`, unless it has been released.
    pub(crate) fn get_reserved_value(&mut self, request: &Request) -> Option<&mut Option<T>> {
        Some(&mut self.reserved.get_mut(&request.reservation?)?.value)
    }

    /// Removes the reserved nonce of `request`, if it has one, because that can never sign.
    pub(crate) fn discard_reservation(&mut self, request: &Request) {
        if let Some((account, value)) =
            request.reservation.and_then(|key| self.reserved.remove(&key))
        {
            self.release_nonce(account, value);
        }
    }

    /// Answers a signing request.
    pub(crate) fn send_partial_signature(
        &mut self,
        now: Instant,
        request: Request,
        signature: [u8; 32],
    ) {
        let request_id = request.header.request_id;
        let reply = ChildRecord::PartialSignature { request_id, signature };
        self.send_reply(now, request.link, request.deadline, &reply);
        self.end_request(&request);
    }
}
