//! The rounds that ask one replica of each child a question: a query of a reserved nonce, and a trace.

use std::time::Instant;

use nestsig_wire::machine::PeerId;
use nestsig_wire::{Capabilities, NonceState, ParentRecord};

use super::{Children, RoundKind, RoundTable, create_request_header};
use crate::fanout::round::Reply;
use crate::fanout::{ChildNonce, ReplicaSet, RoundHeader};

impl<T> RoundTable<T> {
    /// Asks the likely holder of each of the reserved `nonces` whether it has its part. Only a fetch asks the others.
    pub(in crate::fanout) fn start_query(
        &mut self,
        now: Instant,
        children: &mut Children,
        deadline: Instant,
        nonces: &[ChildNonce],
        state: T,
    ) {
        let replicas = &mut children.replicas;
        let (mut replies, mut nonce_ids, mut uncertain_peers) =
            (Vec::new(), Vec::new(), Vec::new());
        // This node has the reply for a nonce that its own request has consumed, or awaits it.
        for nonce in nonces.iter().filter(|nonce| !self.single_use.contains_nonce(replicas, nonce))
        {
            let peer = replicas.find_holder(nonce);
            let can_ask =
                replicas[peer].is_connected() && !is_silent_beside_sibling(replicas, peer);
            replies.push((
                peer,
                if can_ask { Reply::Pending } else { Reply::State(NonceState::Unknown) },
            ));
            nonce_ids.extend(can_ask.then_some((peer, nonce.id)));
            uncertain_peers.extend((!replicas.is_only_holder(peer, nonce)).then_some(peer));
        }
        let kind = RoundKind::Query { uncertain_peers };
        let (request_id, round) = self.insert_round(now, replicas, deadline, replies, kind, state);
        for (peer, nonce_id) in nonce_ids {
            let query = ParentRecord::Query { request_id, timeout: round.child_timeout, nonce_id };
            replicas[peer].link.outbox.push(now, &query);
        }
        if round.missing_count == 0 {
            self.finish_round(now, children, request_id, None);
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
