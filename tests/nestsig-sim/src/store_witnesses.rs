//! The store's witnesses, which coordinators reach as they reach the store.
//!
//! Here they only crash. [`crate::store_history`] has their other faults.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use nestsig_chain::{Checkpoint, Heads, Reply, SaveState, StoreWitness, WitnessState};
use nestsig_coordinator::{StoreWitnessAddress, StoreWitnessConfig};
use nestsig_wire::machine::{Action, Event, LinkId, PeerId, StateMachine};
use nestsig_wire::{Reader, Record, encode_frame};

use crate::driver::Input;
use crate::faults::rewrite_frame;
use crate::process::ProcessId;
use crate::{COORDINATOR, PlantedBug, Simulation};

pub(crate) const WITNESS_COUNT: usize = 4;
const DIAL_INTERVAL: Duration = Duration::from_millis(50);
const ADDRESS_PREFIX: &str = "store-witness/";

/// Returns a coordinator's settings for the witnesses with `indexes`.
pub(crate) fn create_config(indexes: impl IntoIterator<Item = usize>) -> StoreWitnessConfig {
    let create_address = |index| {
        let address = format!("{ADDRESS_PREFIX}{index}");
        StoreWitnessAddress { name: address.as_str().into(), address: address.into() }
    };
    StoreWitnessConfig {
        coordinator_name: COORDINATOR.into(),
        store_name: "default".into(),
        witnesses: indexes.into_iter().map(create_address).collect(),
        repeated_erasures: None,
    }
}

pub(crate) fn create_default_config() -> StoreWitnessConfig {
    create_config(0..WITNESS_COUNT)
}

/// Returns the index of the store witness at `address`, if there is one.
pub(crate) fn parse_address(address: &str) -> Option<usize> {
    address.strip_prefix(ADDRESS_PREFIX)?.parse().ok()
}

/// What a coordinator does on a link to a store witness.
#[derive(Debug)]
pub(crate) enum WitnessAction {
    Open,
    Send(Bytes),
    Reset,
}

struct Link {
    id: ProcessId,
    peer: PeerId,
    witness_index: usize,
    /// Of the last request and the last reply.
    arrival_times: [Duration; 2],
}

pub(crate) struct StoreWitnesses {
    /// `None` while a witness is down.
    machines: Vec<Option<StoreWitness>>,
    /// The durable state of each witness, and the number of its crashes.
    disks: Vec<(Bytes, u64)>,
    links: BTreeMap<LinkId, Link>,
    open_links: BTreeMap<(ProcessId, PeerId), LinkId>,
}

impl Default for StoreWitnesses {
    fn default() -> Self {
        let states = (0..WITNESS_COUNT).map(|index| WitnessState::new([index as u8; _]));
        Self {
            machines: states.clone().map(|state| Some(StoreWitness::new(state))).collect(),
            disks: states.map(|state| (encode_frame([state]), 0)).collect(),
            links: BTreeMap::new(),
            open_links: BTreeMap::new(),
        }
    }
}

impl Simulation {
    /// Stops the store witness `index`, which loses its unsynced state.
    pub fn crash_store_witness(&mut self, index: usize) {
        self.print_trace(|| format!("store witness {index} crashes"));
        self.increment_count("fault StoreWitnessCrash".into());
        let StoreWitnesses { machines, disks, links, open_links } = &mut self.store_witnesses;
        (machines[index], disks[index].1) = (None, disks[index].1 + 1);
        let closed_links = open_links.extract_if(.., |_, link| links[link].witness_index == index);
        for ((id, peer), _) in Vec::from_iter(closed_links) {
            self.execute_witness_action(id, peer, index, WitnessAction::Reset);
        }
    }

    /// Starts the store witness `index` from its disk, unless it is running.
    pub fn start_store_witness(&mut self, index: usize) {
        let saved = self.store_witnesses.disks[index].0.clone();
        let state = WitnessState::decode(&mut Reader::new(saved)).expect("a saved state is valid");
        self.store_witnesses.machines[index].get_or_insert(StoreWitness::new(state));
    }

    pub(crate) fn execute_witness_action(
        &mut self,
        id: ProcessId,
        peer: PeerId,
        index: usize,
        action: WitnessAction,
    ) {
        match action {
            WitnessAction::Open if self.processes[id].driver.is_none() => {}
            WitnessAction::Open if self.store_witnesses.machines[index].is_none() => self
                .schedule_task(DIAL_INTERVAL, move |simulation| {
                    simulation.execute_witness_action(id, peer, index, WitnessAction::Open)
                }),
            WitnessAction::Open => {
                let link = LinkId(self.store_witnesses.links.len() as u64);
                self.store_witnesses.links.insert(
                    link,
                    Link { id, peer, witness_index: index, arrival_times: [self.now; 2] },
                );
                self.store_witnesses.open_links.insert((id, peer), link);
                self.run_store_witness(
                    index,
                    Some(Event::InboundOpened { link, peer_name: COORDINATOR.into() }),
                );
                self.deliver_input(id, Input::WitnessEvent(Event::OutboundOpened { peer }));
            }
            WitnessAction::Send(frame) => {
                let Some(&link) = self.store_witnesses.open_links.get(&(id, peer)) else { return };
                self.transmit_witness_frame(link, 0, move |simulation| {
                    simulation.run_store_witness(index, Some(Event::InboundFrame { link, frame }));
                });
            }
            WitnessAction::Reset => {
                self.store_witnesses.open_links.remove(&(id, peer));
                self.deliver_input(id, Input::WitnessEvent(Event::OutboundClosed { peer }));
                self.execute_witness_action(id, peer, index, WitnessAction::Open);
            }
        }
    }

    fn transmit_witness_frame(
        &mut self,
        link: LinkId,
        direction: usize,
        deliver: impl FnOnce(&mut Self) + 'static,
    ) {
        let earliest_time = self.now + self.draw_delay(self.timing.network);
        let Some(link) = self.store_witnesses.links.get_mut(&link) else { return };
        let arrival_time = earliest_time.max(link.arrival_times[direction]);
        link.arrival_times[direction] = arrival_time;
        self.schedule_task(arrival_time - self.now, deliver);
    }

    fn run_store_witness(&mut self, index: usize, event: Option<Event>) {
        let Some(machine) = &mut self.store_witnesses.machines[index] else { return };
        let (now, crash_count) = (self.origin + self.now, self.store_witnesses.disks[index].1);
        event.into_iter().for_each(|event| machine.handle_event(now, event));
        let mut actions = Vec::new();
        machine.advance(now, &mut actions);
        for action in actions {
            match action {
                Action::Effect(SaveState(state)) => {
                    let delay = self.draw_delay(self.timing.network);
                    self.schedule_task(delay, move |simulation| {
                        let StoreWitnesses { machines, disks, .. } =
                            &mut simulation.store_witnesses;
                        if let Some(machine) =
                            machines[index].as_mut().filter(|_| disks[index].1 == crash_count)
                        {
                            disks[index].0 = state;
                            machine.finish_save(simulation.origin + simulation.now, true);
                        }
                        simulation.run_store_witness(index, None);
                    });
                }
                Action::SendInbound { link, mut frame } => {
                    if self.options.planted_bug == Some(PlantedBug::NoStoreWitnesses) {
                        frame = rewrite_frame(&frame, |reply: Reply| {
                            let checkpoint =
                                Checkpoint { heads: Heads::default(), ..reply.checkpoint };
                            vec![Reply { checkpoint, has_proposal: true, ..reply }]
                        });
                    }
                    self.transmit_witness_frame(link, 1, move |simulation| {
                        let Link { id, peer, .. } = simulation.store_witnesses.links[&link];
                        if simulation.store_witnesses.open_links.get(&(id, peer)) == Some(&link) {
                            simulation.deliver_input(
                                id,
                                Input::WitnessEvent(Event::OutboundFrame { peer, frame }),
                            );
                        }
                    })
                }
                _ => {
                    panic!("availability: store witness {index} has rejected a correct coordinator")
                }
            }
        }
    }
}
