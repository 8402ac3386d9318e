//! The statuses that coordinators exchange through their store.
//!
//! They pass a partition from the tree. An outage of the store loses them, and a coordinator's slow or unreliable
//! links delay or drop them. A peer counts until it is removed from the cluster, as a member of a store does.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use nestsig_coordinator::PEER_STATUS_INTERVAL;
use nestsig_records::call::Call;
use nestsig_store::STATUS_LIFETIME;
use rand::RngExt;

use crate::driver::Input;
use crate::process::ProcessId;
use crate::{COORDINATOR, Simulation};

/// A peer without a status for this long is silent.
const MAX_STATUS_GAP: Duration = Duration::from_secs(1);

/// What one coordinator knows of its peers.
#[derive(Clone, Debug, Default)]
pub(crate) struct PeerView {
    pub has_peers: bool,
    pub has_silent_peer: bool,
    /// Each with its age.
    pub statuses: Vec<(Duration, Bytes)>,
}

#[derive(Default)]
pub(crate) struct StatusExchange {
    /// By receiver and the sender's replica index, the latest status and its arrival time.
    received: BTreeMap<ProcessId, BTreeMap<usize, (Duration, Bytes)>>,
    /// The numbers of silent and of forgotten peers that each coordinator was last told of.
    absent_counts: BTreeMap<ProcessId, (usize, usize)>,
    /// The statuses that every coordinator was last told of.
    last_statuses: Vec<(ProcessId, Bytes)>,
    /// All statuses before this time are lost.
    resumes_at: Duration,
}

/// Returns whether the sender of `status` has calls, or misses a replica.
fn is_active(status: &[u8]) -> bool {
    // The rate and the first entry's missed ticks.
    status[1..5] != [0; 4] || status.get(9..11).is_some_and(|ticks| ticks != [0; 2])
}

impl Simulation {
    /// Drops the coordinators' statuses for `duration`.
    pub fn drop_peer_statuses(&mut self, duration: Duration) {
        self.status_exchange.resumes_at = self.now + duration;
    }

    /// Sends every status, and reschedules itself. So that an idle cluster takes no step, a machine gets its view
    /// only while a status is active, when one changes after a nonce was reserved, and when a peer leaves or returns.
    pub(crate) fn exchange_peer_statuses(&mut self) {
        self.schedule_task(PEER_STATUS_INTERVAL, Self::exchange_peer_statuses);
        let peer_count = self.cluster.spec.count_replicas(COORDINATOR) - 1;
        if peer_count == 0 {
            return;
        }
        let statuses: Vec<_> = (self.processes.iter().enumerate())
            .filter(|(_, process)| !process.faults.is_paused)
            .filter_map(|(id, process)| {
                Some((id, process.driver.as_ref()?.create_peer_status(self.origin + self.now)?))
            })
            .collect();
        let mut is_complete = true;
        for (sender, status) in &statuses {
            for (receiver, _) in statuses.iter().filter(|(receiver, _)| receiver != sender) {
                is_complete &= self.send_status(*sender, *receiver, status.clone());
            }
        }
        let has_reservation =
            || self.calls.iter().any(|entry| matches!(entry.call, Call::ReserveNonce { .. }));
        let has_news = statuses.iter().any(|(_, status)| is_active(status))
            || statuses != self.status_exchange.last_statuses && has_reservation();
        for (id, _) in &statuses {
            let received = self.status_exchange.received.get(id).into_iter().flatten();
            let views = received.map(|(_, (time, status))| (self.now - *time, status.clone()));
            let statuses = Vec::from_iter(views.filter(|(age, _)| *age < STATUS_LIFETIME));
            let recent_count = statuses.iter().filter(|(age, _)| *age < MAX_STATUS_GAP).count();
            let counts = (
                peer_count.saturating_sub(recent_count),
                peer_count.saturating_sub(statuses.len()),
            );
            let previous = self.status_exchange.absent_counts.insert(*id, counts);
            if has_news || previous.unwrap_or_default() != counts {
                let view = PeerView { has_peers: true, has_silent_peer: counts.0 > 0, statuses };
                self.deliver_input(*id, Input::SetPeerStatuses(view));
            }
        }
        if has_news && is_complete {
            self.status_exchange.last_statuses = statuses;
        }
    }

    /// Returns whether `status` has arrived at once.
    fn send_status(&mut self, sender: ProcessId, receiver: ProcessId, status: Bytes) -> bool {
        let is_unreliable =
            [sender, receiver].iter().any(|id| self.processes[*id].faults.has_unreliable_links);
        if self.now < self.status_exchange.resumes_at
            || !self.can_exchange_statuses(sender, receiver)
            || is_unreliable && self.rng.random_ratio(1, 4)
        {
            return false;
        }
        let (replica, delay) =
            (self.processes[sender].replica, self.processes[sender].faults.send_delay);
        let receive_status = move |simulation: &mut Self| {
            let received = simulation.status_exchange.received.entry(receiver).or_default();
            received.insert(replica, (simulation.now, status));
        };
        if delay.is_zero() {
            receive_status(self);
        } else {
            self.schedule_task(delay, receive_status);
        }
        delay.is_zero()
    }
}
