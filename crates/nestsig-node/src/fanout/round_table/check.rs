//! The round that checks whether a reserved nonce can sign now, or traces its stalled attempt.
//!
//! It consumes nothing. It ends as [`Outcome::Queried`] if every holder is ready, as [`Outcome::Lost`] if
//! one lacks its part, and otherwise as [`Outcome::Failed`]. No other replica can replace a holder, so the
//! silence of the holder alone is a verdict.

use std::time::Instant;

use nestsig_wire::machine::PeerId;
use nestsig_wire::report::{Finding, Reason};
use nestsig_wire::{Capabilities, NonceState, ParentRecord, Report, SignRequest, SigningContext};

use super::search::{Targets, select_targets};
use super::{Children, Round, RoundKind, RoundTable, create_request_header};
use crate::fanout::round::Reply;
use crate::fanout::{ChildNonce, Fault, Outcome, ReplicaSet, RoundHeader};

impl<T> RoundTable<T> {
    /// Asks the holder of each of the reserved `nonces` about `context`. The round waits for one that cannot be
    /// asked, until a link of its child opens.
    pub(in crate::fanout) fn start_check(
        &mut self,
        now: Instant,
        replicas: &mut ReplicaSet,
        header: RoundHeader,
        nonces: &[ChildNonce],
        context: Option<SigningContext>,
        state: T,
    ) {
        let Targets { requests, searches } = select_targets(replicas, nonces);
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
            let record = if replicas[peer].supports(Capabilities::CHECKS) {
                replicas[peer].checks.record_request(now, request_id);
                context.clone().map_or(ParentRecord::Check { header, nonce_id }, |context| {
                    ParentRecord::CheckSigning(SignRequest { header, nonce_id, context })
                })
            } else {
                ParentRecord::Query { request_id, timeout: header.timeout, nonce_id }
            };
            replicas[peer].link.outbox.push(now, &record);
        }
    }

    /// Asks each of `peers` which node delays the attempt of `header`. The round ends as a check does, and a
    /// replica that cannot be asked counts as one without a delay, unless its link is closed.
    pub(in crate::fanout) fn start_trace(
        &mut self,
        now: Instant,
        children: &mut Children,
        header: RoundHeader,
        peers: impl Iterator<Item = PeerId>,
        state: T,
    ) {
        let replicas = &mut children.replicas;
        let replies = peers
            .filter(|peer| {
                !replicas[*peer].is_connected() || replicas[*peer].supports(Capabilities::CHECKS)
            })
            .map(|peer| (peer, Reply::Pending));
        let (request_id, round) = self.insert_round(
            now,
            replicas,
            header.deadline,
            replies.collect(),
            RoundKind::Check,
            state,
        );
        let header = create_request_header(request_id, round.child_timeout, header);
        for &(peer, _) in &round.replies {
            if replicas[peer].is_connected() || replicas[peer].link.takes_traces_after_removal {
                replicas[peer].link.outbox.push(now, &ParentRecord::Trace { header });
            }
        }
        if round.missing_count == 0 {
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

/// Returns the verdict on the first holder that is silent and has not answered `round`. If several replicas
/// may be the holder, that must hold for all of them.
pub(super) fn blame_silent_holder<T>(replicas: &ReplicaSet, round: &Round<T>) -> Option<Fault> {
    let is_silent =
        |(peer, reply): &(PeerId, Reply)| reply.is_missing() && replicas.is_silent(*peer);
    let (peer, _) = (round.replies.iter())
        .find(|entry| is_silent(entry) && round.list_open_candidates(entry.0).all(is_silent))?;
    Some(Fault::new(Some(replicas.get_peer_name(*peer)), Reason::Timeout, false))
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
    fault.map_or(Outcome::Queried(NonceState::Live, None), Outcome::Failed)
}
