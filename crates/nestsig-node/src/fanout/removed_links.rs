//! Closes the links to the addresses that a reload has removed.
//!
//! The reply to a [single-use request](super::single_use) comes only on its own link. That link therefore delivers
//! such replies until none is awaited, and counts as closed for every other purpose.

use std::time::Instant;

use nestsig_wire::machine::{Action, Event, PeerId, StateMachine};
use nestsig_wire::outbox::MAX_DEFERRAL;
use nestsig_wire::{ChildRecord, decode_frame};

use super::Fanout;
use super::round_table::Children;

impl<T> Fanout<T> {
    pub(super) fn remove_link<M: StateMachine>(
        &mut self,
        now: Instant,
        peer: PeerId,
        actions: &mut Vec<Action<M>>,
    ) {
        let Children { replicas, pools } = &mut self.children;
        replicas[peer].tags.removed_at = Some(now);
        pools.record_withdrawal().has_new_epoch = true;
        if self.rounds.single_use.awaits_reply(now, peer) {
            // The link stays open, so the child must be told to free its pooled nonces.
            pools.withdraw_nonces(now, replicas, peer);
            replicas[peer].link.outbox.flush_to_peer(now + MAX_DEFERRAL, peer, actions);
        }
        self.removed_peers.push(peer);
        self.close_link(now, peer);
    }

    /// Consumes the event of a removed link, and returns any other.
    pub(super) fn intercept_removed_link_event(
        &mut self,
        now: Instant,
        event: Event,
    ) -> Option<Event> {
        match event {
            Event::OutboundFrame { peer, frame } if self.removed_peers.contains(&peer) => {
                for record in decode_frame(frame).map_while(Result::ok) {
                    if let ChildRecord::PartialSignature { .. } | ChildRecord::Failure { .. } =
                        record
                    {
                        self.handle_signing_reply(now, peer, record);
                    }
                }
            }
            Event::OutboundClosed { peer } if self.removed_peers.contains(&peer) => {
                self.rounds.single_use.remove_requests(peer)
            }
            event => return Some(event),
        }
        None
    }

    pub(super) fn disconnect_removed_links<M: StateMachine>(
        &mut self,
        now: Instant,
        actions: &mut Vec<Action<M>>,
    ) {
        let is_unused = |peer: &mut PeerId| !self.rounds.single_use.awaits_reply(now, *peer);
        for peer in Vec::from_iter(self.removed_peers.extract_if(.., is_unused)) {
            self.rounds.single_use.remove_requests(peer);
            self.rounds.abort_rounds(now, &mut self.children, peer);
            actions.push(Action::Disconnect { peer });
        }
    }
}
