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
    /// It has left the list, and is stopped for good.
    pub(super) is_retired: bool,
    /// No frame reaches or leaves it before this time.
    pub(super) resumes_at: Duration,
    pub(super) syncs_fail_until: Duration,
    /// Until this time, some replies are dropped or duplicated.
    pub(super) links_fail_until: Duration,
    /// The index of the process that shares its address.
    clone_index: Option<usize>,
}

impl WitnessProcess {
    fn new(state: WitnessState) -> Self {
        Self {
            saved_states: vec![encode_frame([state.clone()])],
            machine: StoreWitness::new(state),
            restart_count: 0,
            is_reachable: true,
            is_retired: false,
            resumes_at: Duration::ZERO,
            syncs_fail_until: Duration::ZERO,
            links_fail_until: Duration::ZERO,
            clone_index: None,
        }
    }

    pub(super) fn count_saved_states(&self) -> usize {
        self.saved_states.len()
    }

    pub(super) fn truncate_saved_states(&mut self, count: usize) {
        self.saved_states.truncate(count);
    }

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
    /// The last reply before its latest clone was made.
    cloned_reply: Option<Reply>,
    last_reply: Option<Reply>,
}

impl Run {
    pub(super) fn add_witness(&mut self) -> usize {
        self.witnesses.push(WitnessProcess::new(WitnessState::new(self.rng.random())));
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

    /// Replaces the witness's memory with the state on its disk. Its links stay open.
    pub(super) fn restore_witness_memory(&mut self, index: usize) {
        self.replace_machine(index, self.witnesses[index].read_state());
    }

    /// Makes the witness forget its checkpoint.
    pub(super) fn reset_witness_memory(&mut self, index: usize) {
        let first = self.witnesses[index].saved_states[0].clone();
        let state = WitnessState::decode(&mut Reader::new(first)).expect("a saved state is valid");
        self.replace_machine(index, state);
    }

    fn replace_machine(&mut self, index: usize, state: WitnessState) {
        let witness = &mut self.witnesses[index];
        witness.machine = StoreWitness::new(state);
        witness.restart_count += 1;
        for (link_index, link) in self.links.iter().enumerate() {
            if link.witness_index == index && !link.is_broken {
                let event = Event::InboundOpened {
                    link: LinkId(link_index as u64),
                    peer_name: COORDINATOR.into(),
                };
                witness.machine.handle_event(self.origin + self.now, event);
            }
        }
    }

    pub(super) fn clone_witness(&mut self, index: usize) {
        if self.witnesses[index].clone_index.is_none() {
            self.witnesses.push(WitnessProcess::new(self.witnesses[index].read_state()));
            self.witnesses[index].clone_index = Some(self.witnesses.len() - 1);
            self.restart_witness(index, false);
        }
    }

    /// Also stops the clones.
    pub(super) fn end_witness_faults(&mut self) {
        for index in 0..self.witnesses.len() {
            let witness = &mut self.witnesses[index];
            witness.is_reachable = true;
            (witness.resumes_at, witness.syncs_fail_until, witness.links_fail_until) =
                Default::default();
            if let Some(clone_index) = witness.clone_index.take() {
                self.restart_witness(clone_index, false);
            }
        }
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
            let Some(witness_index) = index.filter(|_| run.get_store_status(id).is_some()) else {
                return;
            };
            if !run.can_reach_witness(id, witness_index) {
                return run.schedule_dial(id, peer);
            }
            let clone_index = run.witnesses[witness_index].clone_index;
            let witness_index = clone_index.filter(|_| run.rng.random()).unwrap_or(witness_index);
            let link = LinkId(run.links.len() as u64);
            run.links.push(Link {
                owners: vec![id],
                peer,
                witness_index,
                is_broken: false,
                arrival_times: [run.now; 2],
                cloned_reply: None,
                last_reply: None,
            });
            run.step_witness(
                witness_index,
                Some(Event::InboundOpened { link, peer_name: COORDINATOR.into() }),
            );
            run.deliver_input(id, Input::Event(Event::OutboundOpened { peer }));
        });
    }

    fn can_reach_witness(&self, id: CoordinatorId, index: usize) -> bool {
        let WitnessProcess { is_reachable, is_retired, .. } = self.witnesses[index];
        is_reachable && !is_retired && !self.cut_links.contains(&(id, index))
    }

    /// Passes to the clone `id` the next reply that its original has received on each link.
    pub(super) fn deliver_captured_replies(&mut self, id: CoordinatorId) {
        let replies = self.captured_replies.iter_mut().filter(|((owner, _), _)| *owner == id);
        let inputs = Vec::from_iter(replies.filter_map(|(_, inputs)| inputs.pop_front()));
        if !self.is_removed(RemovedSafeguard::Challenge) {
            inputs.into_iter().for_each(|input| self.deliver_input(id, input));
        }
    }

    pub(super) fn share_links(&mut self, original: CoordinatorId, clone: CoordinatorId) {
        for peer in Vec::from_iter(self.coordinators[clone].witness_indexes.keys().copied()) {
            match self.find_link(original, peer) {
                Some(index) => {
                    let link = &mut self.links[index];
                    link.owners.push(clone);
                    link.cloned_reply = link.last_reply.clone();
                }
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

    pub(super) fn send_request(&mut self, id: CoordinatorId, peer: PeerId, frame: Bytes) {
        let Some(index) = self.find_link(id, peer) else { return };
        let (link, requests) = (&self.links[index], decode_frame::<Advance>(frame).flatten());
        // The witness has moved past a clone's TLS sequence numbers.
        if link.owners[0] != id {
            let reply =
                link.cloned_reply.clone().filter(|_| self.is_removed(RemovedSafeguard::Challenge));
            for (Advance { challenge, .. }, reply) in requests.zip(reply) {
                let frame = encode_frame([Reply { challenge, ..reply }]);
                self.deliver_input(id, Input::Event(Event::OutboundFrame { peer, frame }));
            }
            return;
        }
        let (witness_index, requests) = (link.witness_index, Vec::from_iter(requests));
        self.transmit_frame(index, 0, move |run| {
            let alter_request = |request| run.alter_witness_request(witness_index, request);
            let frame = encode_frame(requests.into_iter().map(alter_request));
            run.step_witness(
                witness_index,
                Some(Event::InboundFrame { link: LinkId(index as u64), frame }),
            );
        });
    }

    fn send_reply(&mut self, index: usize, frame: Bytes) {
        let Link { witness_index, ref owners, .. } = self.links[index];
        let Some(&id) = owners.first() else { return };
        let alter_reply = |reply| self.alter_witness_reply(id, witness_index, reply);
        let replies = Vec::from_iter(decode_frame(frame).flatten().map(alter_reply));
        let is_faulty = self.now < self.witnesses[witness_index].links_fail_until;
        for _ in 0..if is_faulty { self.rng.random_range(0..3) } else { 1 } {
            let replies = replies.clone();
            self.transmit_frame(index, 1, move |run| {
                run.links[index].last_reply = replies.last().cloned();
                let (Link { peer, owners, .. }, frame) = (&run.links[index], encode_frame(replies));
                let peer = *peer;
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
    }

    fn transmit_frame(
        &mut self,
        index: usize,
        direction: usize,
        deliver: impl FnOnce(&mut Self) + 'static,
    ) {
        let resumes_at = self.witnesses[self.links[index].witness_index].resumes_at;
        let earliest_time = self.now.max(resumes_at) + self.draw_delay(self.max_delay);
        let arrival_time = &mut self.links[index].arrival_times[direction];
        *arrival_time = earliest_time.max(*arrival_time);
        let delay = *arrival_time - self.now;
        self.schedule_task(delay, move |run| {
            let Link { witness_index, ref owners, .. } = run.links[index];
            let is_cut =
                owners.first().is_some_and(|id| !run.can_reach_witness(*id, witness_index));
            run.links[index].is_broken |= is_cut;
            if !run.links[index].is_broken {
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
        let is_durable = self.witnesses[index].syncs_fail_until <= self.now;
        // A failed sync may have reached the disk.
        if is_durable || self.rng.random() {
            self.schedule_task(
                if is_unsynced { UNSYNCED_DURATION } else { delay / 2 },
                move |run| {
                    let witness = &mut run.witnesses[index];
                    witness
                        .saved_states
                        .extend((witness.restart_count == restart_count).then_some(state));
                },
            );
        }
        self.schedule_task(delay, move |run| {
            let witness = &mut run.witnesses[index];
            if witness.restart_count == restart_count {
                witness.machine.finish_save(run.origin + run.now, is_durable);
                if let Some(retry_at) = witness.machine.get_next_timeout() {
                    run.schedule_task(retry_at - (run.origin + run.now), move |run| {
                        run.step_witness(index, None)
                    });
                }
                run.step_witness(index, None);
            }
        });
    }
}
