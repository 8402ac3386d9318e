//! Signing requests, queries and fetches for reserved nonces.
//!
//! A task borrows its [`Payload`] from the nonce's entry. If it is refused or times out, it returns the unused
//! nonce, or the signature that has replaced it. So only the end of the nonce's incarnation, or an invalid
//! request, loses a reservation.

use std::time::Instant;

use nestsig_signer_core::IncarnationId;
use nestsig_wire::report::Reason;
use nestsig_wire::{NonceState, SigningContext};

use super::Signer;
use super::signing::{Payload, SigningTask};
use crate::parents::{Query, Request, ReservationKey};

impl Signer {
    /// Answers `request` with a kept reply, joins it to the task that has its nonce `key`, or starts a task.
    pub(super) fn handle_reserved_signing(
        &mut self,
        now: Instant,
        key: ReservationKey,
        request: Request,
        context: Box<SigningContext>,
    ) {
        let violated_rule = self.policy.check_rules(&self.parents, &request, &context.selector);
        if let Some(reply) = self.parents.take_kept_reply(&request) {
            if violated_rule.is_none() && !self.policy.needs_approval(reply.approver_generation) {
                let signature = reply.signature.to_bytes();
                self.parents.keep_reply(&request, reply);
                return self.parents.send_partial_signature(now, request, signature);
            }
            // A new task asks the current approver, and logs the signature again after a refusal's line.
            if let Some(value) = self.parents.get_reserved_value(&request) {
                *value = Some(Payload::Signature(reply.signature, reply.incarnation_id));
            }
        }
        if let Some(rule) = violated_rule {
            return self.replies.refuse_request(&mut self.parents, request, context, rule);
        }
        let joined = &mut self.replies.joined_requests;
        if let Some(incarnation_id) = joined.get_incarnation(&key) {
            return joined.insert_request(key, incarnation_id, request);
        }
        let is_usable = match self.parents.get_reserved_value(&request).and_then(Option::take) {
            Some(payload) if self.can_sign(now, &payload) => Ok(payload),
            payload => Err(payload),
        };
        let payload = match is_usable {
            // Only a fetch gives a parent the ID of an entry, so this follows a failed task.
            Ok(Payload::Entry(entry_id)) => {
                match self.key.derive_nonces(&[entry_id]).pop().flatten() {
                    Some(nonce) => Payload::Nonce(nonce),
                    None => return self.parents.reject_request(request, Reason::NonceLost),
                }
            }
            Ok(payload) => payload,
            Err(payload) => {
                let value = self.parents.get_reserved_value(&request).map(|value| *value = payload);
                let reason = if value.is_some() { Reason::Unavailable } else { Reason::NonceLost };
                return self.parents.reject_request(request, reason);
            }
        };
        let task =
            SigningTask::new(request.copy_description(), context, payload.get_incarnation_id());
        self.replies.joined_requests.insert_request(key, task.incarnation_id, request);
        match payload {
            Payload::Nonce(nonce) => {
                self.parents.keep_contribution(&task.request, *nonce.contribution());
                let bound_at = self.parents.get_binding_time(&task.request).unwrap_or(now);
                self.throttle.insert_task(bound_at, (task, nonce));
                self.resume_throttled_tasks(now)
            }
            Payload::Signature(signature, _) => self.finished_tasks.push((task, signature)),
            Payload::Entry(_) => unreachable!("its nonce is derived above"),
        }
    }

    /// Returns false if a signature would wait for a witness or the peers, for as long as they stall.
    fn can_sign(&self, now: Instant, payload: &Payload) -> bool {
        let is_shared = match payload {
            Payload::Nonce(nonce) => nonce.get_entry_id().is_some(),
            Payload::Entry(_) => true,
            Payload::Signature(..) => return true,
        };
        self.witnesses.is_responsive(now, payload.get_incarnation_id())
            && !(is_shared && self.lacks_peers())
    }

    fn lacks_peers(&self) -> bool {
        self.replication.as_ref().is_some_and(|replication| !replication.has_responsive_peer())
    }

    /// Ends the requests whose tasks have outlasted them.
    pub(super) fn expire_joined_requests(&mut self, now: Instant) {
        while let Some((incarnation_id, requests)) = self.replies.joined_requests.pop_expired(now) {
            let reason = self.find_stall_reason(now, incarnation_id);
            for request in requests {
                match reason {
                    Some(reason) => self.parents.reject_request(request, reason),
                    None => self.parents.drop_request(request),
                }
            }
        }
    }

    pub(super) fn handle_query(&mut self, now: Instant, query: Query) {
        let state = match self.parents.get_queried_nonce(&query) {
            Some(payload) if !self.can_sign(now, payload) => NonceState::Unknown,
            _ if self.parents.is_at_risk(&query) => NonceState::AtRisk,
            _ => NonceState::Live,
        };
        self.parents.send_nonce_state(now, query, state);
    }

    pub(super) fn handle_fetch(&mut self, now: Instant, query: Query) {
        let contribution = match self.parents.get_queried_nonce(&query) {
            Some(payload) if !self.can_sign(now, payload) => {
                return self.parents.reject_query(now, query, Reason::Unavailable);
            }
            Some(Payload::Nonce(nonce)) => Some(*nonce.contribution()),
            Some(&Payload::Entry(entry_id)) => return self.queue_fetch(entry_id, query),
            _ => self.parents.get_bound_contribution(&query),
        };
        match contribution {
            Some(contribution) => self.parents.send_fetched_nonce(now, query, &contribution),
            None if self.may_lack_entries() => {
                self.parents.reject_query(now, query, Reason::Unavailable)
            }
            None => self.parents.reject_query(now, query, Reason::NonceLost),
        }
    }

    /// Returns what keeps a task with a nonce of `incarnation_id` from ending, other than time.
    fn find_stall_reason(&mut self, now: Instant, incarnation_id: IncarnationId) -> Option<Reason> {
        if let Some(rule) = self.policy.get_stop_rule() {
            return Some(rule.get_reason());
        }
        let is_blocked = !self.witnesses.is_responsive(now, incarnation_id)
            || self.lacks_peers()
            || self.replies.probe_audit_log_failure(now);
        is_blocked.then_some(Reason::Unavailable)
    }
}
