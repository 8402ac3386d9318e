//! The witnesses, their disks, and the links to them.

use std::time::Duration;

use bytes::Bytes;
use nestsig_chain::{Advance, Checkpoint, Reply, SaveState, StoreWitness, WitnessState};
use nestsig_wire::machine::{Action, Event, LinkId, PeerId, StateMachine};
use nestsig_wire::{Reader, Record, decode_frame, encode_frame};
use rand::RngExt;

use super::coordinators::{CoordinatorId, Input};
use super::{RemovedSafeguard, Run};
use crate::COORDINATOR;

const DIAL_INTERVAL: Duration = Duration::from_millis(100);
/// How long the save of a witness that does not wait for it takes.
const UNSYNCED_DURATION: Duration = Duration::from_secs(5);

pub(super) struct WitnessProcess {
    machine: StoreWitness,
    /// Every state that was durable, oldest first.
    saved_states: Vec<Bytes>,
    restart_count: u64,
    /// While false, its frames are lost and no link opens.
    pub(super) is_reachable: bool,
}

impl WitnessProcess {
    fn read_state(&self) -> WitnessState {
        let saved = self.saved_states.last().cloned().expect("a witness has a first state");
        WitnessState::decode(&mut Reader::new(saved)).expect("a saved state is valid")
    }

    pub(super) fn read_saved_checkpoint(&self) -> Checkpoint {
        let state = self.read_state();
        state
            .iterate_checkpoints()
            .next()
            .map(|(.., checkpoint)| checkpoint.clone())
            .unwrap_or_default()
    }
}

/// Its index in [`Run::links`] is its [`LinkId`].
pub(super) struct Link {
    /// The coordinator that has opened it, and its clones. Each gets every reply.
    owners: Vec<CoordinatorId>,
    peer: PeerId,
    witness_index: usize,
    /// Once a frame is lost, all later ones are.
    is_broken: bool,
    /// Of the last request and the last reply.
    arrival_times: [Duration; 2],
}

impl Run {
    pub(super) fn add_witness(&mut self) -> usize {
        let state = WitnessState::new(self.rng.random());
        self.witnesses.push(WitnessProcess {
            saved_states: vec![encode_frame([state.clone()])],
            machine: StoreWitness::new(state),
            restart_count: 0,
            is_reachable: true,
        });
        self.witnesses.len() - 1
    }

    pub(super) fn draw_witness_index(&mut self) -> usize {
        self.configured_indexes[self.rng.random_range(0..self.configured_indexes.len())]
    }

    /// Starts the witness again from its disk. Its links close, or with `is_silent` only break.
    pub(super) fn restart_witness(&mut self, index: usize, is_silent: bool) {
        let witness = &mut self.witnesses[index];
        witness.machine = StoreWitness::new(witness.read_state());
        witness.restart_count += 1;
        let mut ends = Vec::new();
        for link in self.links.iter_mut().filter(|link| link.witness_index == index) {
            link.is_broken = true;
            ends.extend(link.owners.iter().filter(|_| !is_silent).map(|id| (*id, link.peer)));
        }
        ends.into_iter().for_each(|(id, peer)| self.close_link(id, peer));
    }

    /// Returns the witness's disk to a random earlier state.
    pub(super) fn restore_disk(&mut self, index: usize) {
        let states = &mut self.witnesses[index].saved_states;
        states.truncate(self.rng.random_range(1..=states.len()));
    }

    pub(super) fn erase_disk(&mut self, index: usize) {
        if self.is_removed(RemovedSafeguard::NewWitnessId) {
            return self.witnesses[index].saved_states.truncate(1);
        }
        self.witnesses[index].saved_states =
            vec![encode_frame([WitnessState::new(self.rng.random())])];
    }

    pub(super) fn schedule_dial(&mut self, id: CoordinatorId, peer: PeerId) {
        let delay = self.draw_delay(DIAL_INTERVAL);
        self.schedule_task(delay, move |run| {
            let index = run.coordinators[id].witness_indexes.get(&peer).copied();
            let Some(witness_index) = index.filter(|_| run.get_store_state(id).is_some()) else {
                return;
            };
            if !run.witnesses[witness_index].is_reachable {
                return run.schedule_dial(id, peer);
            }
            let link = LinkId(run.links.len() as u64);
            run.links.push(Link {
                owners: vec![id],
                peer,
                witness_index,
                is_broken: false,
                arrival_times: [run.now; 2],
            });
            run.step_witness(
                witness_index,
                Some(Event::InboundOpened { link, peer_name: COORDINATOR.into() }),
            );
            run.deliver_input(id, Input::Event(Event::OutboundOpened { peer }));
        });
    }

    pub(super) fn share_links(&mut self, original: CoordinatorId, clone: CoordinatorId) {
        for peer in Vec::from_iter(self.coordinators[clone].witness_indexes.keys().copied()) {
            match self.find_link(original, peer) {
                Some(index) => self.links[index].owners.push(clone),
                None => self.schedule_dial(clone, peer),
            }
        }
    }

    fn find_link(&self, id: CoordinatorId, peer: PeerId) -> Option<usize> {
        self.links.iter().rposition(|link| link.peer == peer && link.owners.contains(&id))
    }

    /// Returns whether the coordinator had a link to `peer`.
    pub(super) fn leave_link(&mut self, id: CoordinatorId, peer: PeerId) -> bool {
        let Some(index) = self.find_link(id, peer) else { return false };
        let link = &mut self.links[index];
        link.is_broken |= link.owners[0] == id;
        link.owners.retain(|owner| *owner != id);
        true
    }

    pub(super) fn close_link(&mut self, id: CoordinatorId, peer: PeerId) {
        if self.leave_link(id, peer) {
            self.deliver_input(id, Input::Event(Event::OutboundClosed { peer }));
            self.schedule_dial(id, peer);
        }
    }

    pub(super) fn send_request(&mut self, id: CoordinatorId, peer: PeerId, mut frame: Bytes) {
        // The witness has moved past a clone's sequence numbers.
        let Some(index) =
            self.find_link(id, peer).filter(|index| self.links[*index].owners[0] == id)
        else {
            return;
        };
        if self.is_removed(RemovedSafeguard::AdoptionOfConfirmedOnly) {
            frame = encode_frame(decode_frame(frame).flatten().map(|request: Advance| {
                match &request.proposal {
                    Some(proposal) => {
                        let confirmed = Checkpoint {
                            branch: proposal.branch,
                            heads: proposal.chain.get_heads(),
                        };
                        Advance { confirmed, ..request }
                    }
                    None => request,
                }
            }));
        }
        self.transmit_frame(index, 0, move |run| {
            let event = Event::InboundFrame { link: LinkId(index as u64), frame };
            run.step_witness(run.links[index].witness_index, Some(event));
        });
    }

    fn send_reply(&mut self, index: usize, frame: Bytes) {
        let alter_reply = |reply: Reply| match self.removed_safeguard {
            Some(RemovedSafeguard::Freshness) if !reply.has_proposal => {
                Reply { checkpoint: Checkpoint::default(), ..reply }
            }
            Some(RemovedSafeguard::Confirmation) => Reply { has_proposal: true, ..reply },
            _ => reply,
        };
        let frame = encode_frame(decode_frame(frame).flatten().map(alter_reply));
        self.transmit_frame(index, 1, move |run| {
            let Link { peer, ref owners, .. } = run.links[index];
            for (owner_index, id) in owners.clone().into_iter().enumerate() {
                let input = Input::Event(Event::OutboundFrame { peer, frame: frame.clone() });
                if owner_index == 0 {
                    run.deliver_input(id, input);
                } else {
                    run.captured_replies.entry((id, peer)).or_default().push_back(input);
                }
            }
        });
    }

    fn transmit_frame(
        &mut self,
        index: usize,
        direction: usize,
        deliver: impl FnOnce(&mut Self) + 'static,
    ) {
        let earliest_time = self.now + self.draw_delay(self.max_delay);
        let arrival_time = &mut self.links[index].arrival_times[direction];
        *arrival_time = earliest_time.max(*arrival_time);
        let delay = *arrival_time - self.now;
        self.schedule_task(delay, move |run| {
            let link = &mut run.links[index];
            link.is_broken |= !run.witnesses[link.witness_index].is_reachable;
            if !link.is_broken {
                deliver(run);
            }
        });
    }

    fn step_witness(&mut self, index: usize, event: Option<Event>) {
        let (machine, mut actions) = (&mut self.witnesses[index].machine, Vec::new());
        event.into_iter().for_each(|event| machine.handle_event(self.origin + self.now, event));
        machine.advance(self.origin + self.now, &mut actions);
        for action in actions {
            match action {
                Action::Effect(SaveState(state)) => self.start_save(index, state),
                Action::SendInbound { link, frame } => self.send_reply(link.0 as usize, frame),
                _ => {
                    panic!("availability: store witness {index} has rejected a correct coordinator")
                }
            }
        }
    }

    fn start_save(&mut self, index: usize, state: Bytes) {
        let (restart_count, delay) =
            (self.witnesses[index].restart_count, self.draw_delay(self.max_delay));
        let is_unsynced = self.is_removed(RemovedSafeguard::SyncBeforeReply);
        self.schedule_task(if is_unsynced { UNSYNCED_DURATION } else { delay / 2 }, move |run| {
            let witness = &mut run.witnesses[index];
            witness.saved_states.extend((witness.restart_count == restart_count).then_some(state));
        });
        self.schedule_task(delay, move |run| {
            if run.witnesses[index].restart_count == restart_count {
                run.witnesses[index].machine.finish_save(run.origin + run.now, true);
                run.step_witness(index, None);
            }
        });
    }
}
