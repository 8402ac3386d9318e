//! The pool of each child's nonces, sized by recent demand and spread over its replicas.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use super::replica::Health;
use super::{ChildId, ChildNonce, ReplicaSet, Withdrawal};
use crate::estimators::RateEstimate;
use crate::machine::{Metric, PeerId};
use crate::report::Reason;
use crate::wire::{NoticeKind, ParentRecord};

/// The size of an idle pool.
pub(crate) const MIN_POOL_SIZE: usize = 16;
const MAX_POOL_SIZE: usize = 8192;
/// The most nonces that waiting work adds to a pool, even beyond [`MAX_POOL_SIZE`]. This keeps a
/// child's return after an outage from causing a burst of refills.
const MAX_BACKLOG: usize = 1024;
/// A pool covers demand for this long, plus two round trips to the child. Queuing is left out of
/// them: it would enlarge the pools exactly when the signers have no time to fill them.
const POOL_HORIZON: Duration = Duration::from_millis(150);
/// The horizon when a load starts, and right after a withdrawal. Replacing a whole pool at once, at
/// every level, would delay other replicas enough to be withdrawn too.
const INITIAL_POOL_HORIZON: Duration = Duration::from_millis(30);
/// The horizon then grows by the elapsed time divided by this.
const RAMP_DIVISOR: u32 = 8;
/// Requests per second below which the horizon stays at its initial value.
const MIN_SUSTAINED_RATE: f64 = 100.0;
/// A signer holds the nonces of the pools at every level above it.
const MAX_POOL_HORIZON: Duration = Duration::from_millis(400);
/// Unused nonces count against quotas that other parents share, so idle pools shrink.
const TRIM_INTERVAL: Duration = Duration::from_secs(1);

/// The parts of a pool's target size.
struct PoolSize {
    /// For an idle node, and for work that is waiting.
    base: usize,
    /// For the expected requests.
    demand: usize,
}

#[derive(Debug, Default)]
struct Pool {
    nonces: VecDeque<ChildNonce>,
    /// Withdrawn nonces that still sign. One is released for each replacement that arrives.
    stale_nonces: VecDeque<ChildNonce>,
    /// Counts signing requests. Refills also replace withdrawn nonces, so pools that they sized
    /// would grow with every withdrawal.
    demand: RateEstimate,
    /// The number of nonces that the owner is waiting for.
    backlog: usize,
    /// Whether the last refill was urgent.
    is_urgent: bool,
    /// The latest withdrawal, or request at a low rate.
    ramp_started_at: Option<Instant>,
}

/// The pools of all children.
#[derive(Default)]
pub(super) struct Pools {
    /// Indexed by [`ChildId`].
    pools: Vec<Pool>,
    withdrawal: Option<Withdrawal>,
    trim_at: Option<Instant>,
}

impl Pools {
    pub(super) fn add_missing_pools(&mut self, replicas: &ReplicaSet) {
        self.pools.resize_with(replicas.count_children(), Pool::default);
    }

    /// Counts a signing request with a pooled nonce.
    pub(super) fn record_demand(&mut self, now: Instant, child_id: ChildId) {
        let pool = &mut self.pools[child_id.0];
        if pool.demand.get_rate(now) < MIN_SUSTAINED_RATE {
            pool.ramp_started_at = Some(now);
        }
        pool.demand.record_events(now, 1);
    }

    pub(super) fn is_in_use(&self, now: Instant, child_id: ChildId) -> bool {
        self.pools[child_id.0].demand.get_rate(now) >= 1.0
    }

    /// Returns the number of nonces that [`Self::take_nonces`] could take from `child_id`.
    pub(super) fn count_nonces(&self, child_id: ChildId, accepts_stale: bool) -> usize {
        let pool = &self.pools[child_id.0];
        pool.nonces.len() + if accepts_stale { pool.stale_nonces.len() } else { 0 }
    }

    /// Takes one nonce of every child, or returns the first child that has none.
    pub(super) fn take_nonces(
        &mut self,
        child_ids: &[ChildId],
        accepts_stale: bool,
    ) -> Result<Vec<ChildNonce>, ChildId> {
        if let Some(empty) = child_ids.iter().find(|id| self.count_nonces(**id, accepts_stale) == 0)
        {
            return Err(*empty);
        }
        let mut nonces = Vec::with_capacity(child_ids.len());
        for child_id in child_ids {
            let pool = &mut self.pools[child_id.0];
            nonces.extend(pool.nonces.pop_front().or_else(|| pool.stale_nonces.pop_front()));
        }
        Ok(nonces)
    }

    /// Returns the number of nonces of `child_id` that the owner is waiting for.
    pub(super) fn get_backlog_mut(&mut self, child_id: ChildId) -> &mut usize {
        &mut self.pools[child_id.0].backlog
    }

    pub(super) fn take_withdrawal(&mut self) -> Option<Withdrawal> {
        self.withdrawal.take()
    }

    pub(super) fn record_withdrawal(&mut self, kind: NoticeKind) -> &mut Withdrawal {
        let withdrawal = self.withdrawal.get_or_insert(Withdrawal { kind, has_new_epoch: false });
        withdrawal.kind = withdrawal.kind.max(kind);
        withdrawal
    }

    /// Takes back nonces that were never sent to round 2. Reusing them in another aggregate is safe,
    /// since any parent could, and it confines the cost of a restart to the restarted node's path.
    pub(super) fn return_nonces(
        &mut self,
        now: Instant,
        replicas: &mut ReplicaSet,
        nonces: impl IntoIterator<Item = ChildNonce>,
    ) {
        for nonce in nonces {
            let replica = replicas.get_replica(nonce.peer);
            let child_id = replica.child;
            if nonce.generation == Some(replica.generation)
                && replica.get_health(now) <= Health::Slow
                && !replica.is_withdrawn
            {
                self.pools[child_id.0].nonces.push_back(nonce);
                self.trim_at.get_or_insert_with(|| now + TRIM_INTERVAL);
            } else {
                release_nonce(now, replicas, nonce);
            }
        }
    }

    pub(super) fn receive_pooled_nonce(
        &mut self,
        now: Instant,
        replicas: &mut ReplicaSet,
        nonce: ChildNonce,
    ) {
        let child_id = replicas.get_replica(nonce.peer).child;
        if let Some(replaced) = self.pools[child_id.0].stale_nonces.pop_front() {
            release_nonce(now, replicas, replaced);
        }
        self.return_nonces(now, replicas, [nonce]);
    }

    /// Removes the nonces of `peer` from the pool, and records that the owner's are affected too.
    pub(super) fn withdraw_nonces(
        &mut self,
        now: Instant,
        replicas: &mut ReplicaSet,
        peer: PeerId,
        kind: NoticeKind,
    ) {
        self.record_withdrawal(kind);
        self.trim_at.get_or_insert_with(|| now + TRIM_INTERVAL);
        let replica = replicas.get_replica_mut(peer);
        replica.generation += 1;
        let (child_id, latency) = (replica.child, replica.latency.get_median());
        replicas.get_request_order(child_id).expect_replies(now, now - latency);
        let pool = &mut self.pools[child_id.0];
        pool.ramp_started_at = Some(now);
        pool.stale_nonces.extend(extract_nonces(&mut pool.nonces, peer));
        if kind != NoticeKind::Stale {
            for nonce in extract_nonces(&mut pool.stale_nonces, peer) {
                release_nonce(now, replicas, nonce);
            }
        }
    }

    /// Withdraws the nonces of each overdue replica that has a healthy sibling. The withdrawal
    /// reaches the coordinator as an ordinary notice, so its next hedge avoids the replica.
    pub(super) fn withdraw_stalled_replicas(&mut self, now: Instant, replicas: &mut ReplicaSet) {
        for peer in replicas.list_peers() {
            let replica = replicas.get_replica(peer);
            if replica.reply_due_at.is_some_and(|due_at| due_at <= now)
                && !replica.is_withdrawn
                && replicas.get_child_health(now, replica.child) == Health::Healthy
            {
                replicas.get_replica_mut(peer).is_withdrawn = true;
                self.withdraw_nonces(now, replicas, peer, NoticeKind::Stale);
            }
        }
    }

    pub(super) fn refill_pool(
        &mut self,
        now: Instant,
        replicas: &mut ReplicaSet,
        child_id: ChildId,
        allows_urgency: bool,
    ) {
        let PoolSize { base, demand } = self.compute_pool_size(now, replicas, child_id);
        let pool = &mut self.pools[child_id.0];
        let is_urgent = allows_urgency && pool.nonces.len() <= (base + demand) / 4;
        let became_urgent = !std::mem::replace(&mut pool.is_urgent, is_urgent) && is_urgent;
        // Urgent work competes with signing, so it fills only half of the pool.
        let target_size = base + if is_urgent { demand / 2 } else { demand };
        let missing_count = target_size.saturating_sub(pool.nonces.len());
        if missing_count == 0 {
            return;
        }
        // Credits at an overdue replica are not counted on while another replica is healthy.
        let best_health = replicas.get_child_health(now, child_id);
        let mut credit_count = 0;
        replicas.visit_replicas(child_id, |replica| {
            if replica.credit_count > 0 && replica.get_health(now) == best_health {
                credit_count += replica.credit_count;
                if became_urgent {
                    replica.request_nonces(now, 0, true);
                }
            }
        });
        let count = missing_count.saturating_sub(credit_count);
        if count > 0
            && let Some(peer) = replicas.select_replica(now, child_id, count)
        {
            let replica = replicas.get_replica_mut(peer);
            replica.is_withdrawn = false;
            replica.request_nonces(now, count, is_urgent);
        }
    }

    pub(super) fn trim_pools(&mut self, now: Instant, replicas: &mut ReplicaSet) {
        if self.trim_at.take_if(|trim_at| *trim_at <= now).is_none() {
            return;
        }
        for index in 0..self.pools.len() {
            let PoolSize { base, demand } = self.compute_pool_size(now, replicas, ChildId(index));
            let max_size = 2 * (base + demand);
            let pool = &mut self.pools[index];
            let mut excess = Vec::new();
            // No replacement arrives for a stale nonce once the pool is full.
            if pool.nonces.len() >= MIN_POOL_SIZE {
                excess.extend(pool.stale_nonces.drain(..));
            }
            for pool in [&mut pool.nonces, &mut pool.stale_nonces] {
                excess.extend(pool.drain(..pool.len().saturating_sub(max_size)));
                pool.shrink_to(2 * max_size);
                if pool.len() > 2 * MIN_POOL_SIZE {
                    self.trim_at = Some(now + TRIM_INTERVAL);
                }
            }
            excess.into_iter().for_each(|nonce| release_nonce(now, replicas, nonce));
        }
    }

    pub(super) fn quarantine_replica(
        &mut self,
        now: Instant,
        replicas: &mut ReplicaSet,
        peer: PeerId,
        reason: Reason,
    ) {
        if replicas.quarantine_replica(now, peer, reason) {
            self.withdraw_nonces(now, replicas, peer, NoticeKind::Lost);
        }
    }

    pub(super) fn get_next_timeout(&self) -> Option<Instant> {
        self.trim_at
    }

    pub(super) fn collect_metrics(&self, replicas: &ReplicaSet, metrics: &mut Vec<Metric>) {
        for (child_id, pool) in (0..).map(ChildId).zip(&self.pools) {
            if !replicas.get_peers(child_id).is_empty() {
                let depth = Metric::new(
                    "pool_depth",
                    "Pooled nonces of a child.",
                    pool.nonces.len() as f64,
                );
                metrics.push(depth.with_label("child", replicas.get_child_name(child_id)));
            }
        }
    }

    fn compute_pool_size(
        &self,
        now: Instant,
        replicas: &ReplicaSet,
        child_id: ChildId,
    ) -> PoolSize {
        let pool = &self.pools[child_id.0];
        let latency = replicas
            .get_peers(child_id)
            .iter()
            .map(|peer| replicas.get_replica(*peer).latency.get_minimum())
            .min();
        let ramp_time = pool.ramp_started_at.map_or(Duration::MAX, |at| now - at);
        let horizon = POOL_HORIZON.min(INITIAL_POOL_HORIZON + ramp_time / RAMP_DIVISOR);
        let horizon = (horizon + 2 * latency.unwrap_or_default()).min(MAX_POOL_HORIZON);
        let demand = pool.demand.get_rate(now) * horizon.as_secs_f64();
        PoolSize {
            base: MIN_POOL_SIZE + pool.backlog.min(MAX_BACKLOG),
            demand: (demand as usize).min(MAX_POOL_SIZE - MIN_POOL_SIZE),
        }
    }
}

pub(super) fn release_nonce(now: Instant, replicas: &mut ReplicaSet, nonce: ChildNonce) {
    replicas
        .get_replica_mut(nonce.peer)
        .send_deferred(now, &ParentRecord::Release { nonce_id: nonce.id });
}

fn extract_nonces(pool: &mut VecDeque<ChildNonce>, peer: PeerId) -> VecDeque<ChildNonce> {
    let (extracted, retained) = pool.drain(..).partition(|nonce| nonce.peer == peer);
    *pool = retained;
    extracted
}
