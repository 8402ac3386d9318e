//! Tells a silent replica from a link that waits for TCP.
//!
//! After a partition, TCP's next retransmission can take as long again. An open link that misses heartbeats
//! cannot be closed, since its requests would lose their nonces. Its replica therefore gets a second link,
//! which ends at its first frame.

use std::collections::BTreeSet;

use nestsig_wire::machine::{Action, Event, PeerId, StateMachine};
use nestsig_wire::{ParentRecord, encode_frame};

use super::ReplicaSet;
use crate::control::liveness::{DialStep, HEARTBEAT_INTERVAL};

/// Set in the [`PeerId`] of a diagnostic link. The other bits are those of its replica.
const DIAGNOSTIC_LINK_FLAG: u32 = 1 << 30;

#[derive(Default)]
pub(super) struct DiagnosticLinks {
    /// The replicas that have an open or opening diagnostic link.
    peers: BTreeSet<PeerId>,
    /// Those whose link has opened, and needs a hello.
    opened_peers: Vec<PeerId>,
}

impl DiagnosticLinks {
    /// Consumes the event of a diagnostic link, and returns any other.
    pub(super) fn intercept_event(
        &mut self,
        event: Event,
        replicas: &mut ReplicaSet,
    ) -> Option<Event> {
        let peer = match event {
            Event::OutboundConnected { peer, .. }
            | Event::OutboundOpened { peer }
            | Event::OutboundFrame { peer, .. }
            | Event::OutboundClosed { peer }
                if peer.0 & DIAGNOSTIC_LINK_FLAG != 0 =>
            {
                PeerId(peer.0 & !DIAGNOSTIC_LINK_FLAG)
            }
            _ => return Some(event),
        };
        let liveness = &mut replicas[peer].liveness;
        match event {
            _ if !liveness.needs_diagnosis() => {}
            Event::OutboundConnected { was_unreachable: true, .. } => {
                liveness.record_dial_step(DialStep::Connected)
            }
            Event::OutboundOpened { .. } => {
                liveness.record_dial_step(DialStep::Authenticated);
                self.opened_peers.push(peer);
            }
            Event::OutboundFrame { .. } => liveness.record_dial_step(DialStep::Answered),
            _ => {}
        }
        None
    }

    /// Closes the links that are no longer needed, and sends the hellos on the others.
    pub(super) fn advance_links<M: StateMachine>(
        &mut self,
        replicas: &ReplicaSet,
        actions: &mut Vec<Action<M>>,
    ) {
        let finished =
            self.peers.extract_if(.., |peer| !replicas[*peer].liveness.needs_diagnosis());
        actions.extend(finished.map(|peer| Action::Disconnect { peer: get_link_id(peer) }));
        for peer in self.opened_peers.drain(..) {
            let parent_keys = replicas.get_child(peer).parent_keys.clone();
            let frame = encode_frame([ParentRecord::Hello { parent_keys }]);
            actions.push(Action::SendOutbound { peer: get_link_id(peer), frame });
        }
    }

    /// Dials each replica that is about to be silent on an open link.
    pub(super) fn open_links<M: StateMachine>(
        &mut self,
        replicas: &ReplicaSet,
        actions: &mut Vec<Action<M>>,
    ) {
        for peer in replicas.list_configured_peers() {
            let replica = &replicas[peer];
            let timeout = HEARTBEAT_INTERVAL * replica.tick_limit;
            let silence = HEARTBEAT_INTERVAL * replica.liveness.get_missed_tick_count();
            if replica.liveness.needs_diagnosis()
                && silence >= timeout.min(timeout / 2 + replica.get_round_trip())
                && self.peers.insert(peer)
            {
                actions.push(Action::Connect {
                    peer: get_link_id(peer),
                    name: replicas.get_peer_name(peer).clone(),
                    address: replica.address.clone(),
                });
            }
        }
    }

    /// Returns the ID of the diagnostic link of `peer`, if it has one.
    pub(super) fn find_link(&self, peer: PeerId) -> Option<PeerId> {
        self.peers.contains(&peer).then(|| get_link_id(peer))
    }
}

fn get_link_id(peer: PeerId) -> PeerId {
    PeerId(peer.0 | DIAGNOSTIC_LINK_FLAG)
}
