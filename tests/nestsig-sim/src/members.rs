//! Runs the coordinators on the members of a real replicated store, in place of the store's model.
//!
//! `nestsig-raft` implements [`StoreMembers`] in its tests, on its own executor, disks and network.

use std::collections::BTreeMap;
use std::time::Duration;

use nestsig_chain::Heads;
use nestsig_store::{Request, Response, StoreError};

use crate::Simulation;
use crate::driver::Input;
use crate::process::ProcessId;

/// The resolution of the members' timers.
const BUSY_POLL_INTERVAL: Duration = Duration::from_millis(1);
const READINESS_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Starts the given number of members of an empty store, with the given seed.
pub type StartMembers = fn(usize, u64) -> Box<dyn StoreMembers>;

/// A fault of one member. It lasts until [`StoreMembers::clear_faults`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MemberFault {
    /// It stops, and loses its unsynced writes.
    PowerLoss,
    /// It does not run.
    Pause,
    /// No other member hears it.
    Partition,
    /// Its disk refuses writes.
    FullDisk,
    /// It stops, and its disk returns to the snapshot with this index.
    RestoredDisk(usize),
}

/// The members of a replicated store, on a virtual clock of their own. Each coordinator uses the member with its
/// replica index.
pub trait StoreMembers {
    /// Passes `request` to the member `index`. A member that stops never answers.
    fn start_request(&mut self, index: usize, request_id: u64, request: Request);

    /// Runs until at least `time` after the start, and returns the requests that have ended.
    fn run_until(&mut self, time: Duration) -> Vec<(u64, Result<Response, StoreError>)>;

    /// Returns whether the member `index` expects writes, and reads, to succeed.
    fn get_readiness(&self, index: usize) -> (bool, bool);

    /// Passes `heads` to [`RecordStore::report_witnessed_heads`](nestsig_store::RecordStore::report_witnessed_heads) of the member `index`.
    fn report_witnessed_heads(&self, index: usize, heads: Option<Heads>);

    /// Passes `heads` to [`RecordStore::report_confirmed_heads`](nestsig_store::RecordStore::report_confirmed_heads) of the member `index`.
    fn report_confirmed_heads(&self, index: usize, heads: Heads);

    /// Copies every disk at once, and returns the index of that snapshot. Snapshot 0 has empty disks.
    fn take_snapshot(&mut self) -> usize;

    /// Applies `fault` to the member `index`.
    fn inject_fault(&mut self, index: usize, fault: MemberFault);

    /// Ends the faults of the member `index`, and starts it if it has stopped.
    fn clear_faults(&mut self, index: usize);
}

pub(crate) struct MemberAdapter {
    members: Box<dyn StoreMembers>,
    /// By request ID, the coordinator and its serial number.
    requests: BTreeMap<u64, (ProcessId, u64)>,
    request_count: u64,
    is_poll_scheduled: bool,
    /// What each coordinator was last told.
    readiness: BTreeMap<ProcessId, (bool, bool)>,
}

impl MemberAdapter {
    pub(crate) fn new(members: Box<dyn StoreMembers>) -> Self {
        let (requests, readiness) = Default::default();
        Self { members, requests, request_count: 0, is_poll_scheduled: false, readiness }
    }
}

impl Simulation {
    /// Lets the members' clock catch up, delivers their results, and returns them.
    pub(crate) fn advance_members(&mut self) -> &mut dyn StoreMembers {
        let now = self.now;
        for (request_id, result) in self.get_adapter().members.run_until(now) {
            if let Some((id, serial_number)) = self.get_adapter().requests.remove(&request_id) {
                self.deliver_input(id, Input::FinishStoreOperation(serial_number, result));
            }
        }
        &mut *self.get_adapter().members
    }

    pub(crate) fn start_member_request(
        &mut self,
        id: ProcessId,
        serial_number: u64,
        request: Request,
    ) {
        let adapter = self.get_adapter();
        adapter.request_count += 1;
        adapter.requests.insert(adapter.request_count, (id, serial_number));
        let (request_id, replica) = (adapter.request_count, self.processes[id].replica);
        self.advance_members().start_request(replica, request_id, request);
        self.schedule_member_poll();
    }

    /// Tells each coordinator whether its member is ready, and the member what the witnesses hold, and reschedules itself.
    pub(crate) fn forward_member_readiness(&mut self) {
        for id in self.list_coordinators() {
            let replica = self.processes[id].replica;
            let status =
                self.processes[id].driver.as_ref().and_then(|driver| driver.get_store_status());
            let heads = status.as_ref().and_then(|status| status.find_latest_heads());
            self.advance_members().report_witnessed_heads(replica, heads);
            let confirmed = status.map(|status| status.confirmed).unwrap_or_default();
            self.advance_members().report_confirmed_heads(replica, confirmed.heads);
            let readiness @ (is_ready, is_readable) = self.advance_members().get_readiness(replica);
            if self.get_adapter().readiness.insert(id, readiness) != Some(readiness) {
                self.deliver_input(id, Input::SetStoreReady(is_ready));
                self.deliver_input(id, Input::SetStoreReadOnly(!is_ready && is_readable));
            }
        }
        self.schedule_task(READINESS_POLL_INTERVAL, Self::forward_member_readiness);
    }

    fn get_adapter(&mut self) -> &mut MemberAdapter {
        self.members.as_mut().expect("the run has real members")
    }

    fn schedule_member_poll(&mut self) {
        let Some(adapter) = &mut self.members else { return };
        adapter.requests.retain(|_, (id, _)| self.processes[*id].driver.is_some());
        if !adapter.requests.is_empty() && !std::mem::replace(&mut adapter.is_poll_scheduled, true)
        {
            self.schedule_task(BUSY_POLL_INTERVAL, |simulation| {
                simulation.get_adapter().is_poll_scheduled = false;
                simulation.advance_members();
                simulation.schedule_member_poll();
            });
        }
    }
}
