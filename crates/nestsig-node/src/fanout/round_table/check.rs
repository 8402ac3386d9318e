//! The round that checks whether the holders still have a reserved nonce, or traces a stalled attempt.
//!
//! It ends as [`Outcome::Queried`] if every holder is ready, as [`Outcome::Lost`] if one lacks its part, and
//! otherwise as [`Outcome::Failed`].

use std::time::Instant;

use nestsig_wire::machine::PeerId;
use nestsig_wire::report::{Finding, Reason};
use nestsig_wire::{NonceState, ParentRecord, Report};

use super::search::{Targets, select_targets};
use super::{Children, Round, RoundKind, RoundTable, create_request_header};
use crate::fanout::round::Reply;
use crate::fanout::{ChildNonce, Fault, Outcome, ReplicaSet, RoundHeader};

impl<T> RoundTable<T> {
    /// Asks the holder of each of the reserved `nonces` about it. The round waits for one that cannot be
    /// asked, until a link of its child opens.
    pub(in crate::fanout) fn start_check(
        &mut self,
        now: Instant,
        children: &mut Children,
        header: RoundHeader,
        nonces: &[ChildNonce],
        state: T,
    ) {
        let replicas = &mut children.replicas;
        let Targets { requests, searches } = select_targets(replicas, &self.single_use, nonces);
        let replies = requests.iter().map(|(peer, ..)| (*peer, Reply::Pending));
        let (request_id, round) = self.insert_round(
            now,
            replicas,
            header.deadline,
            replies.collect(),
            RoundKind::Check,
            state,
        );
        let header = create_request_header(request_id, round.child_timeout, header);
        round.searches = searches;
        for (peer, nonce_id, can_ask) in requests {
            if !can_ask {
                round.is_sent = false;
                continue;
            }
            let record = if replicas[peer].supports_checks() {
                replicas[peer].checks.record_request(now, request_id);
                ParentRecord::Check { header, nonce_id }
            } else {
                ParentRecord::Query { request_id, timeout: header.timeout, nonce_id }
            };
            replicas[peer].link.outbox.push(now, &record);
        }
        if round.missing_count == 0 {
            self.finish_round(now, children, request_id, None);
        }
    }

    /// Asks `peer` which node delays the attempt of `header`. The round ends as a check does. A replica that takes
    /// no traces counts as one without a delay.
    pub(in crate::fanout) fn start_trace(
        &mut self,
        now: Instant,
        children: &mut Children,
        header: RoundHeader,
        peer: PeerId,
        state: T,
    ) {
        let replicas = &mut children.replicas;
        let replies = vec![(peer, Reply::Pending)];
        let (request_id, round) =
            self.insert_round(now, replicas, header.deadline, replies, RoundKind::Check, state);
        let header = create_request_header(request_id, round.child_timeout, header);
        if replicas[peer].supports_checks() {
            replicas[peer].link.outbox.push(now, &ParentRecord::Trace { header });
        } else if replicas[peer].is_connected() {
            self.finish_round(now, children, request_id, None);
        }
    }

    /// Consumes the `report` with which `peer` has answered that the nonce of `request_id` is lost.
    pub(in crate::fanout) fn handle_loss(
        &mut self,
        now: Instant,
        children: &mut Children,
        peer: PeerId,
        request_id: u64,
        report: Report,
    ) {
        let Some(round @ Round { kind: RoundKind::Check, .. }) = self.rounds.get_mut(&request_id)
        else {
            return self.reject_reply(now, children, peer, request_id, None);
        };
        let Some(index) = round.find_missing_reply(peer) else { return };
        // Unless it ends the search, the report concerns a replica that never had the nonce.
        if round.interpret_state(&mut children.replicas, peer, NonceState::Lost) != NonceState::Lost
        {
            let reply = Reply::State(NonceState::Lost);
            return self.handle_reply(now, children, peer, request_id, reply);
        }
        round.replies[index].1 = Reply::State(NonceState::Lost);
        let child = Some(children.replicas.get_peer_name(peer).clone());
        let finding = Finding { child, reason: None };
        let fault = Fault { finding, report: Some(report), is_retryable: true };
        self.finish_round(now, children, request_id, Some(fault));
    }
}

/// Returns the outcome of a check that has ended with `replies` and `fault`. A child that has answered
/// without a report is named itself.
pub(super) fn create_outcome(
    replicas: &ReplicaSet,
    replies: &[(PeerId, Reply)],
    fault: Option<Fault>,
) -> Outcome {
    let blame_state = |expected, reason| {
        let (peer, _) = (replies.iter())
            .find(|(_, reply)| matches!(reply, Reply::State(state) if *state == expected))?;
        Some(Fault::new(Some(replicas.get_peer_name(*peer)), reason, true))
    };
    if let Some(loss) = blame_state(NonceState::Lost, Reason::NonceLost) {
        return Outcome::Lost(fault.unwrap_or(loss));
    }
    let fault = fault.or_else(|| blame_state(NonceState::Unknown, Reason::Unavailable));
    fault.map_or(Outcome::Queried(NonceState::Live), Outcome::Failed)
}
