//! Closes the links to the addresses that a reload has removed.
//!
//! A reserved nonce allows one attempt, and its reply comes only on the link of its request. Such a link therefore
//! stays open, in [`LinkState::Removed`], until the rounds that sign with reserved nonces no longer wait for it.
//! It sends only traces, is never dialed again, and counts as closed for every other purpose.

use std::time::Instant;

use nestsig_wire::Capabilities;
use nestsig_wire::machine::{Action, PeerId, StateMachine};
use nestsig_wire::outbox::MAX_DEFERRAL;

use super::replica::LinkState;
use super::round_table::Children;
use super::{ChildId, Fanout, ReplicaSet};

/// A link that the driver has yet to disconnect.
pub(super) struct RemovedLink {
    peer: PeerId,
    /// The rounds with reserved nonces that may still wait for `peer`.
    request_ids: Vec<u64>,
}

impl RemovedLink {
    pub(super) fn flush_traces<M: StateMachine>(
        &self,
        now: Instant,
        replicas: &mut ReplicaSet,
        actions: &mut Vec<Action<M>>,
    ) {
        replicas[self.peer].link.outbox.flush_to_peer(now, self.peer, actions);
    }
}

impl<T> Fanout<T> {
    /// Withdraws the nonces of `peer`, whose address is removed, and fails the rounds that can be retried.
    pub(super) fn remove_link<M: StateMachine>(
        &mut self,
        now: Instant,
        peer: PeerId,
        actions: &mut Vec<Action<M>>,
    ) {
        let Children { replicas, pools } = &mut self.children;
        replicas[peer].tags.removed_at = Some(now);
        replicas.peer_tags.record_removal();
        pools.record_withdrawal().has_new_epoch = true;
        let request_ids = self.rounds.list_reserved_signings(peer);
        if request_ids.is_empty() || !replicas[peer].is_connected() {
            self.close_link(now, peer);
            return actions.push(Action::Disconnect { peer });
        }
        pools.withdraw_nonces(now, replicas, peer);
        // The outbox has the releases of the pooled nonces, and possibly one of the signing requests.
        replicas[peer].link.outbox.flush_to_peer(now + MAX_DEFERRAL, peer, actions);
        let takes_traces = replicas[peer].supports(Capabilities::CHECKS);
        replicas[peer].reset_link(LinkState::Removed);
        replicas[peer].link.takes_traces_after_removal = takes_traces;
        self.rounds.abort_rounds(now, &mut self.children, peer);
        self.removed_links.push(RemovedLink { peer, request_ids });
    }

    /// Returns the removed link of `child_id` that the round with a state that `is_match` waits for.
    pub(super) fn find_removed_link(
        &self,
        child_id: ChildId,
        is_match: impl Fn(&T) -> bool,
    ) -> Option<PeerId> {
        let mut peers = self.removed_links.iter().map(|link| link.peer);
        peers.find(|peer| {
            self.list_awaited_peers(child_id)
                .any(|(state, awaited)| awaited == *peer && is_match(state))
        })
    }

    /// Disconnects each removed link that has closed, or that no round waits for.
    pub(super) fn disconnect_removed_links<M: StateMachine>(
        &mut self,
        now: Instant,
        actions: &mut Vec<Action<M>>,
    ) {
        self.removed_links.retain_mut(|RemovedLink { peer, request_ids }| {
            let peer = *peer;
            while request_ids.pop_if(|id| !self.rounds.is_awaiting_reply(*id, peer)).is_some() {}
            let replica = &mut self.children.replicas[peer];
            if replica.link.state == LinkState::Removed && !request_ids.is_empty() {
                return true;
            }
            replica.reset_link(LinkState::Closed);
            if !request_ids.is_empty() {
                self.rounds.abort_rounds(now, &mut self.children, peer);
            }
            actions.push(Action::Disconnect { peer });
            false
        });
    }
}
