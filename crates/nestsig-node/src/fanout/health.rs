//! Routing around slow and faulty replicas, and reporting their state.

use std::time::{Duration, Instant};

use sha2::{Digest, Sha256};

use super::replica::Health;
use super::{ChildId, ChildNonce, Fanout};
use crate::machine::{Metric, PeerId};
use crate::report::Reason;
use crate::wire::{Epoch, NoticeKind};

impl<T> Fanout<T> {
    /// Returns the health and median latency of each replica of `child_id`.
    pub(crate) fn list_replicas(
        &self,
        now: Instant,
        child_id: ChildId,
    ) -> impl Iterator<Item = (Health, Duration)> {
        let replicas = self.children[child_id.0].peers.iter().map(|peer| self.get_replica(*peer));
        replicas.map(move |replica| (replica.get_health(now), replica.latency.get_median()))
    }

    /// Returns whether each of `child_ids` has a pooled nonce or is supplying them on time.
    pub(crate) fn is_supplied(&self, now: Instant, child_ids: &[ChildId]) -> bool {
        child_ids.iter().all(|child_id| {
            let is_in_use = self.children[child_id.0].demand.get_rate(now) >= 1.0;
            self.count_nonces(*child_id, true) > 0
                || is_in_use && self.get_child_health(now, *child_id) <= Health::Slow
        })
    }

    /// Returns the usual duration of a signing round with `nonces`.
    pub(crate) fn estimate_round_latency(&self, nonces: &[ChildNonce]) -> Duration {
        nonces
            .iter()
            .map(|nonce| self.get_replica(nonce.peer).latency.get_median())
            .max()
            .unwrap_or_default()
    }

    /// Returns a digest of the last known epoch of every replica of `child_ids`.
    pub(crate) fn combine_epochs(&self, child_ids: &[ChildId]) -> Epoch {
        let mut hasher = Sha256::new();
        for peer in child_ids.iter().flat_map(|child_id| &self.children[child_id.0].peers) {
            hasher.update(self.get_replica(*peer).epoch.unwrap_or_default());
        }
        let digest = hasher.finalize();
        std::array::from_fn(|index| digest[index])
    }

    pub(crate) fn collect_metrics(&self, now: Instant, metrics: &mut Vec<Metric>) {
        for child in self.children.iter().filter(|child| !child.peers.is_empty()) {
            let pool_depth =
                Metric::new("pool_depth", "Pooled nonces of a child.", child.pool.len() as f64);
            metrics.push(pool_depth.with_label("child", &child.name));
            for (index, peer) in child.peers.iter().enumerate() {
                let replica = self.get_replica(*peer);
                let health = replica.get_health(now);
                let samples = [
                    (
                        "child_latency_seconds",
                        "Median latency of a replica's partial signatures.",
                        replica.latency.get_median().as_secs_f64(),
                    ),
                    (
                        "child_connected",
                        "Whether the link to a replica is open.",
                        f64::from(replica.is_connected()),
                    ),
                    (
                        "child_slow",
                        "Whether a replica is overdue.",
                        f64::from(health == Health::Slow),
                    ),
                    (
                        "child_quarantined",
                        "Whether a replica is quarantined.",
                        f64::from(health == Health::Quarantined),
                    ),
                    (
                        "quarantines_total",
                        "Quarantines of a replica.",
                        replica.quarantine_count as f64,
                    ),
                ];
                metrics.extend(samples.map(|(name, help, value)| {
                    Metric::new(name, help, value)
                        .with_label("child", &child.name)
                        .with_label("replica", index)
                }));
            }
        }
    }

    /// Returns the health of the best replica of `child_id`.
    pub(super) fn get_child_health(&self, now: Instant, child_id: ChildId) -> Health {
        self.list_replicas(now, child_id)
            .map(|(health, _)| health)
            .min()
            .unwrap_or(Health::Disconnected)
    }

    /// Withdraws the nonces of each overdue replica that has a healthy sibling. The withdrawal
    /// reaches the coordinator as an ordinary notice, so its next hedge avoids the replica.
    pub(super) fn withdraw_stalled_replicas(&mut self, now: Instant) {
        for peer in (0..self.replicas.len() as u32).map(PeerId) {
            let replica = self.get_replica(peer);
            if replica.reply_due_at.is_some_and(|due_at| due_at <= now)
                && !replica.is_withdrawn
                && self.get_child_health(now, replica.child) == Health::Healthy
            {
                self.get_replica_mut(peer).is_withdrawn = true;
                self.withdraw_nonces(now, peer, NoticeKind::Stale);
            }
        }
    }

    pub(super) fn quarantine_replica(&mut self, now: Instant, peer: PeerId, reason: Reason) {
        let is_failed_early_probe = self.get_replica(peer).is_in_early_probe(now);
        if self.get_replica_mut(peer).begin_quarantine(now, reason) {
            let (child, address) = (self.get_peer_name(peer), &self.get_replica(peer).address);
            tracing::warn!(%child, %address, reason = reason.as_str(), "quarantined a replica");
            self.withdraw_nonces(now, peer, NoticeKind::Lost);
            if !is_failed_early_probe {
                self.probe_quarantined_siblings(now, peer);
            }
        }
    }

    /// Ends the quarantines of the siblings of `peer` if no replica is left. Their faults may be
    /// over, and sessions would otherwise fail at once.
    fn probe_quarantined_siblings(&mut self, now: Instant, peer: PeerId) {
        let child_id = self.get_replica(peer).child;
        if self.list_replicas(now, child_id).all(|(health, _)| health == Health::Quarantined) {
            for sibling in self.children[child_id.0].peers.iter().filter(|other| **other != peer) {
                self.replicas[sibling.0 as usize].end_quarantine_early(now);
            }
        }
    }
}
