//! The store's witnesses, which coordinators reach as they reach the store. Only [`store_history`](crate::store_history)
//! gives them faults.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use nestsig_chain::{StoreWitness, WitnessState};
use nestsig_coordinator::{StoreWitnessAddress, StoreWitnessConfig};
use nestsig_wire::machine::{Action, Event, LinkId, PeerId, StateMachine};

use crate::driver::Input;
use crate::process::ProcessId;
use crate::{COORDINATOR, Simulation};

const WITNESS_COUNT: usize = 4;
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
    /// Of the last request and the last reply.
    arrival_times: [Duration; 2],
}

pub(crate) struct StoreWitnesses {
    machines: Vec<StoreWitness>,
    links: BTreeMap<LinkId, Link>,
    open_links: BTreeMap<(ProcessId, PeerId), LinkId>,
}

impl Default for StoreWitnesses {
    fn default() -> Self {
        let create_witness = |index| StoreWitness::new(WitnessState::new([index as u8; _]));
        let machines = (0..WITNESS_COUNT).map(create_witness).collect();
        Self { machines, links: BTreeMap::new(), open_links: BTreeMap::new() }
    }
}

impl Simulation {
    pub(crate) fn execute_witness_action(
        &mut self,
        id: ProcessId,
        peer: PeerId,
        index: usize,
        action: WitnessAction,
    ) {
        match action {
            WitnessAction::Open => {
                let link = LinkId(self.store_witnesses.links.len() as u64);
                self.store_witnesses
                    .links
                    .insert(link, Link { id, peer, arrival_times: [self.now; 2] });
                self.store_witnesses.open_links.insert((id, peer), link);
                self.run_store_witness(
                    index,
                    Some(Event::InboundOpened { link, peer_name: COORDINATOR.into() }),
                );
                self.deliver_input(id, Input::WitnessEvent(Event::OutboundOpened { peer }));
            }
            WitnessAction::Send(frame) => {
                let link = self.store_witnesses.open_links[&(id, peer)];
                self.transmit_witness_frame(link, 0, move |simulation| {
                    simulation.run_store_witness(index, Some(Event::InboundFrame { link, frame }));
                });
            }
            WitnessAction::Reset => {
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
        let (machine, now) = (&mut self.store_witnesses.machines[index], self.origin + self.now);
        event.into_iter().for_each(|event| machine.handle_event(now, event));
        let mut actions = Vec::new();
        machine.advance(now, &mut actions);
        for action in actions {
            match action {
                Action::Effect(_) => {
                    let delay = self.draw_delay(self.timing.network);
                    self.schedule_task(delay, move |simulation| {
                        let now = simulation.origin + simulation.now;
                        simulation.store_witnesses.machines[index].finish_save(now, true);
                        simulation.run_store_witness(index, None);
                    });
                }
                Action::SendInbound { link, frame } => {
                    self.transmit_witness_frame(link, 1, move |simulation| {
                        let Link { id, peer, .. } = simulation.store_witnesses.links[&link];
                        if simulation.store_witnesses.open_links[&(id, peer)] == link {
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
