//! The rounds that ask a question: a query of a reserved nonce, and a trace.

use std::ops::Range;
use std::time::Instant;

use nestsig_wire::machine::PeerId;
use nestsig_wire::{Capabilities, NonceState, ParentRecord};

use super::{Children, RoundKind, RoundTable, create_request_header};
use crate::fanout::round::Reply;
use crate::fanout::{ChildNonce, ReplicaSet, RoundHeader};

/// The replicas that a query asks for one child's part.
pub(super) struct QueriedPart {
    /// Among the round's replies.
    indexes: Range<usize>,
    /// Whether no other replica can have the part.
    is_exhaustive: bool,
}

impl QueriedPart {
    pub(super) fn combine_states(&self, replies: &[(PeerId, Reply)]) -> NonceState {
        let states = replies[self.indexes.clone()].iter().map(|(_, reply)| match reply {
            Reply::State(state) => *state,
            _ => NonceState::Unknown,
        });
        match states.min() {
            Some(state @ (NonceState::Live | NonceState::AtRisk)) => state,
            Some(NonceState::Lost) if self.is_exhaustive => NonceState::Lost,
            _ => NonceState::Unknown,
        }
    }
}

impl<T> RoundTable<T> {
    /// Asks each possible issuer of the reserved `nonces` whether it has its part. Only a fetch asks their substitutes.
    pub(in crate::fanout) fn start_query(
        &mut self,
        now: Instant,
        children: &mut Children,
        deadline: Instant,
        nonces: &[ChildNonce],
        state: T,
    ) {
        let replicas = &mut children.replicas;
        let (mut replies, mut nonce_ids, mut parts) = (Vec::new(), Vec::new(), Vec::new());
        // This node has the reply for a nonce that its own request has consumed, or awaits it.
        for nonce in nonces.iter().filter(|nonce| !self.single_use.contains_nonce(replicas, nonce))
        {
            let (issuers, holders) =
                (replicas.list_possible_issuers(nonce).peers, replicas.list_holders(nonce));
            parts.push(QueriedPart {
                indexes: replies.len()..replies.len() + issuers.len(),
                is_exhaustive: holders.is_exhaustive && holders.peers == issuers,
            });
            for peer in issuers {
                let can_ask =
                    replicas[peer].is_connected() && !is_silent_beside_sibling(replicas, peer);
                replies.push((
                    peer,
                    if can_ask { Reply::Pending } else { Reply::State(NonceState::Unknown) },
                ));
                nonce_ids.extend(can_ask.then_some((peer, nonce.id)));
            }
        }
        let kind = RoundKind::Query { parts };
        let (request_id, round) = self.insert_round(now, replicas, deadline, replies, kind, state);
        for (peer, nonce_id) in nonce_ids {
            let timeout = round.child_timeout;
            let query = if replicas[peer].supports(Capabilities::ASSESSMENTS) {
                ParentRecord::Assess { request_id, timeout, nonce_id }
            } else {
                ParentRecord::Query { request_id, timeout, nonce_id }
            };
            replicas[peer].link.outbox.push(now, &query);
        }
        if round.missing_count == 0 {
            self.finish_round(now, children, request_id, None);
        }
    }

    /// Consumes the `state` that is the reply `index` of the query `round_id`.
    pub(super) fn handle_query_answer(
        &mut self,
        now: Instant,
        children: &mut Children,
        round_id: u64,
        index: usize,
        state: NonceState,
    ) {
        let Some(round) = self.rounds.get_mut(&round_id) else { return };
        let RoundKind::Query { parts } = &round.kind else { return };
        let Some(part) = parts.iter().find(|part| part.indexes.contains(&index)) else { return };
        let replica = &children.replicas[round.replies[index].0];
        // A replica that cannot assess its own risk cannot replace a cordoned sibling either.
        let is_irreplaceable = replica.supports(Capabilities::CORDONED)
            && !replica.supports(Capabilities::ASSESSMENTS);
        // A replica without peers answers live only for its own nonces, and cannot know that its siblings share theirs.
        let is_isolated = !replica.supports(Capabilities::REPLICATED)
            && children.replicas.has_sharing_issuer(now, replica.child);
        let is_at_risk = is_irreplaceable || is_isolated;
        let min_state = if is_at_risk { NonceState::AtRisk } else { NonceState::Live };
        round.replies[index].1 = Reply::State(state.max(min_state));
        round.missing_count -= 1;
        let part_state = part.combine_states(&round.replies);
        if part_state < NonceState::Unknown {
            let replies = round.replies[part.indexes.clone()].iter_mut();
            for (_, reply) in replies.filter(|(_, reply)| reply.is_missing()) {
                *reply = Reply::State(NonceState::Unknown);
                round.missing_count -= 1;
            }
        }
        if part_state == NonceState::Lost || round.missing_count == 0 {
            self.finish_round(now, children, round_id, None);
        }
    }

    /// Ends each query that waits for a silent replica, which leaves a fetch the time to ask its sibling.
    pub(in crate::fanout) fn end_silent_queries(&mut self, now: Instant, children: &mut Children) {
        let replicas = &children.replicas;
        let rounds = self.rounds.iter().filter(|(_, round)| {
            matches!(round.kind, RoundKind::Query { .. })
                && round.list_missing_peers().any(|peer| is_silent_beside_sibling(replicas, peer))
        });
        let mut round_ids = Vec::from_iter(rounds.map(|(round_id, _)| *round_id));
        round_ids.sort_unstable();
        round_ids.into_iter().for_each(|round_id| self.finish_round(now, children, round_id, None));
    }

    /// Asks `peer` which node delays the attempt of `header`. The round fails with that node, and a replica that
    /// takes no traces counts as one without a delay.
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
            self.insert_round(now, replicas, header.deadline, replies, RoundKind::Trace, state);
        let header = create_request_header(request_id, round.child_timeout, header);
        if replicas[peer].supports(Capabilities::FETCH)
            || replicas[peer].supports(Capabilities::TRACES)
        {
            replicas[peer].link.outbox.push(now, &ParentRecord::Trace { header });
        } else if replicas[peer].is_connected() {
            self.finish_round(now, children, request_id, None);
        }
    }
}

/// Returns whether `peer` is silent, and another replica of its child is not.
fn is_silent_beside_sibling(replicas: &ReplicaSet, peer: PeerId) -> bool {
    replicas.is_silent(peer) && !replicas.is_child_silent(peer)
}
