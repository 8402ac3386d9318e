//! What happened to the cluster, as evidence for the checkers of blame and of lost reservations.

use std::collections::HashMap;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use nestsig_wire::machine::Event;
use nestsig_wire::{ParentRecord, decode_frame};

use super::witnesses::WitnessSet;
use crate::cluster::Role;
use crate::driver::{Input, Output};
use crate::process::{Process, ProcessId};
use crate::{CallIndex, Fault, Simulation, WITNESS};

/// The time in which a repaired node reconnects, registers at a witness and supplies nonces.
pub(super) const RECOVERY_DURATION: Duration = Duration::from_millis(500);
/// The time in which keepalives close a dead link. It also exceeds the longest drain.
const LINK_EXPIRY_DURATION: Duration = Duration::from_secs(5);

pub(super) type Period = RangeInclusive<Duration>;

fn has_overlap(first: &Period, second: &Period) -> bool {
    first.start() <= second.end() && second.start() <= first.end()
}

pub(super) struct FaultPeriod {
    pub name: String,
    pub replica: usize,
    pub fault: Fault,
    started_at: Duration,
    /// When its effects have ended. `None` while it lasts.
    ends_at: Option<Duration>,
}

impl FaultPeriod {
    pub(super) fn is_fault_of(&self, process: &Process) -> bool {
        self.name == process.name && self.replica == process.replica
    }

    /// Returns whether it has started less than `delay` after the end of `earlier`.
    pub(super) fn starts_within(&self, earlier: &Self, delay: Duration) -> bool {
        earlier.ends_at.is_none_or(|ends_at| self.started_at < ends_at + delay)
    }

    pub(super) fn is_fault_of_any(&self, witnesses: &WitnessSet) -> bool {
        self.name == WITNESS && witnesses.contains(&self.replica)
    }
}

/// Every fault of a process so far.
#[derive(Default)]
pub(crate) struct FaultHistory {
    periods: Vec<FaultPeriod>,
}

impl FaultHistory {
    pub(crate) fn record_start(&mut self, now: Duration, name: &str, replica: usize, fault: Fault) {
        let name = name.into();
        self.periods.push(FaultPeriod { name, replica, fault, started_at: now, ends_at: None });
    }

    pub(crate) fn record_end(&mut self, now: Duration, name: &str, replica: usize) {
        let periods = self.periods.iter_mut();
        for period in periods.filter(|period| period.name == name && period.replica == replica) {
            let ends_at = match period.fault {
                Fault::SilentLink
                | Fault::GracefulRestart
                | Fault::MemoryRollback
                | Fault::MemoryClone => now.max(period.started_at + LINK_EXPIRY_DURATION),
                Fault::SlowNetwork(delay) | Fault::SlowJobs(delay) => now + delay,
                Fault::DelayedReplies(records) | Fault::HeldRequests(records) => {
                    now + records.delay
                }
                _ => now,
            };
            period.ends_at.get_or_insert(ends_at + RECOVERY_DURATION);
        }
    }

    /// Lists the faults that had an effect at any time of `period`.
    pub(super) fn list_faults(&self, period: &Period) -> Vec<&FaultPeriod> {
        let is_active = |fault: &&FaultPeriod| {
            has_overlap(period, &(fault.started_at..=fault.ends_at.unwrap_or(Duration::MAX)))
        };
        self.periods.iter().filter(is_active).collect()
    }
}

/// The periods during which a condition of the whole cluster held.
#[derive(Default)]
pub(crate) struct ConditionHistory {
    periods: Vec<Period>,
    active_since: Option<Duration>,
}

impl ConditionHistory {
    pub(crate) fn set_active(&mut self, now: Duration, is_active: bool) {
        self.periods.extend(self.active_since.map(|start| start..=now + RECOVERY_DURATION));
        self.active_since = is_active.then_some(now);
    }

    pub(crate) fn was_active(&self, period: &Period) -> bool {
        self.active_since.is_some_and(|start| start <= *period.end())
            || self.periods.iter().any(|other| has_overlap(period, other))
    }
}

/// What the inputs and outputs of the processes have shown.
#[derive(Default)]
pub(super) struct TrafficHistory {
    /// When its coordinator read each call.
    pub acceptance_times: HashMap<CallIndex, Duration>,
    /// For each message of a counterparty session, when which coordinator first sent a signing request.
    pub first_attempts: HashMap<Bytes, (Duration, ProcessId)>,
    /// The time, the dialer and the dialed address of each link that has closed.
    pub closed_links: Vec<(Duration, ProcessId, Arc<str>)>,
}

impl Simulation {
    pub(crate) fn observe_input(&mut self, id: ProcessId, input: &Input) {
        if self.processes[id].role.is_child() {
            self.checkers.parent_views.record_requests(input);
        }
        let traffic = &mut self.checkers.traffic;
        match input {
            Input::Submit(index, ..) => _ = traffic.acceptance_times.insert(*index, self.now),
            Input::SetStoreReady(is_ready) => {
                self.checkers.unready_stores.entry(id).or_default().set_active(self.now, !is_ready)
            }
            Input::Event(Event::OutboundClosed { peer }) => {
                let address = self.processes[id].dialed_addresses.get(peer);
                traffic.closed_links.extend(address.map(|address| (self.now, id, address.clone())));
            }
            _ => self.record_received_nonces(id, input),
        }
    }

    pub(crate) fn observe_output(&mut self, id: ProcessId, output: &Output) {
        let (Role::Coordinator, Output::Send(_, frame)) = (self.processes[id].role, output) else {
            return;
        };
        for mut record in decode_frame::<ParentRecord>(frame.clone()).flatten() {
            if let Some(request) = record.get_sign_request_mut()
                && request.context.selector.counterparty.is_some()
            {
                let attempts = &mut self.checkers.traffic.first_attempts;
                attempts.entry(request.context.message.clone()).or_insert((self.now, id));
            }
        }
    }
}
