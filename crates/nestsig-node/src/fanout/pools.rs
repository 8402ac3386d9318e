//! The pool of each child's nonces, sized by recent demand and spread over its replicas.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use nestsig_musig::Contribution;

use super::replica::Health;
use super::{Child, ChildId, ChildNonce, Fanout};
use crate::machine::PeerId;
use crate::wire::{NonceId, NoticeKind, ParentRecord};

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
/// A batch whose nonces come from two replicas splits in two, and again at each level below. Long
/// runs of one replica's nonces keep most batches whole.
const MIN_TURN_LENGTH: usize = 512;
/// Unused nonces count against quotas that other parents share, so idle pools shrink.
const TRIM_INTERVAL: Duration = Duration::from_secs(1);

/// The parts of a pool's target size.
struct PoolSize {
    /// For an idle node, and for work that is waiting.
    base: usize,
    /// For the expected requests.
    demand: usize,
}

impl Child {
    /// Counts a signing request with a pooled nonce.
    pub(super) fn record_demand(&mut self, now: Instant) {
        if self.demand.get_rate(now) < MIN_SUSTAINED_RATE {
            self.ramp_started_at = Some(now);
        }
        self.demand.record_events(now, 1);
    }
}

impl<T> Fanout<T> {
    /// Returns the number of nonces that [`Self::take_nonces`] could take from `child_id`.
    pub(crate) fn count_nonces(&self, child_id: ChildId, accepts_stale: bool) -> usize {
        let child = &self.children[child_id.0];
        child.pool.len() + if accepts_stale { child.stale_pool.len() } else { 0 }
    }

    /// Takes one nonce of every child, or returns the first child that has none.
    pub(crate) fn take_nonces(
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
            let child = &mut self.children[child_id.0];
            nonces.extend(child.pool.pop_front().or_else(|| child.stale_pool.pop_front()));
        }
        Ok(nonces)
    }

    /// Returns the number of nonces of `child_id` that the owner is waiting for.
    pub(crate) fn get_backlog_mut(&mut self, child_id: ChildId) -> &mut usize {
        &mut self.children[child_id.0].backlog
    }

    /// Takes back nonces that were never sent to round 2. Reusing them in another aggregate is safe,
    /// since any parent could, and it confines the cost of a restart to the restarted node's path.
    pub(crate) fn return_nonces(
        &mut self,
        now: Instant,
        nonces: impl IntoIterator<Item = ChildNonce>,
    ) {
        for nonce in nonces {
            let replica = self.get_replica(nonce.peer);
            let child_id = replica.child;
            if nonce.generation == Some(replica.generation)
                && replica.get_health(now) <= Health::Slow
                && !replica.is_withdrawn
            {
                self.children[child_id.0].pool.push_back(nonce);
                self.trim_at.get_or_insert_with(|| now + TRIM_INTERVAL);
            } else {
                self.release_nonce(now, nonce);
            }
        }
    }

    /// Returns whether any of the pooled `nonces` was withdrawn since it was received.
    pub(crate) fn is_any_withdrawn(&self, nonces: &[ChildNonce]) -> bool {
        nonces.iter().any(|nonce| nonce.generation != Some(self.get_replica(nonce.peer).generation))
    }

    /// Returns the index, among its child's replicas, of the replica that issued `nonce`.
    pub(crate) fn find_replica_index(&self, nonce: &ChildNonce) -> Option<usize> {
        let child = &self.children[self.get_replica(nonce.peer).child.0];
        child.peers.iter().position(|peer| *peer == nonce.peer)
    }

    /// Rebuilds a reserved nonce from its stored form, unless its replica was removed.
    pub(crate) fn restore_reserved_nonce(
        &self,
        child_id: ChildId,
        replica_index: usize,
        id: NonceId,
        contribution: Contribution,
    ) -> Option<ChildNonce> {
        let peer = *self.children[child_id.0].peers.get(replica_index)?;
        Some(ChildNonce { peer, generation: None, id, contribution })
    }

    pub(super) fn receive_pooled_nonce(&mut self, now: Instant, nonce: ChildNonce) {
        let child_id = self.get_replica(nonce.peer).child;
        if let Some(replaced) = self.children[child_id.0].stale_pool.pop_front() {
            self.release_nonce(now, replaced);
        }
        self.return_nonces(now, [nonce]);
    }

    pub(crate) fn release_nonce(&mut self, now: Instant, nonce: ChildNonce) {
        self.get_replica_mut(nonce.peer)
            .send_deferred(now, &ParentRecord::Release { nonce_id: nonce.id });
    }

    /// Removes the nonces of `peer` from the pool, and records that the owner's are affected too.
    pub(super) fn withdraw_nonces(&mut self, now: Instant, peer: PeerId, kind: NoticeKind) {
        self.record_withdrawal(kind);
        self.trim_at.get_or_insert_with(|| now + TRIM_INTERVAL);
        let replica = &mut self.replicas[peer.0 as usize];
        replica.generation += 1;
        let child = &mut self.children[replica.child.0];
        child.request_order.expect_replies(now, now - replica.latency.get_median());
        child.ramp_started_at = Some(now);
        child.stale_pool.extend(extract_nonces(&mut child.pool, peer));
        if kind != NoticeKind::Stale {
            for nonce in extract_nonces(&mut child.stale_pool, peer) {
                self.release_nonce(now, nonce);
            }
        }
    }

    pub(super) fn refill_pool(&mut self, now: Instant, child_id: ChildId, allows_urgency: bool) {
        let PoolSize { base, demand } = self.compute_pool_size(now, child_id);
        let child = &mut self.children[child_id.0];
        let is_urgent = allows_urgency && child.pool.len() <= (base + demand) / 4;
        let became_urgent = !std::mem::replace(&mut child.is_urgent, is_urgent) && is_urgent;
        // Urgent work competes with signing, so it fills only half of the pool.
        let target_size = base + if is_urgent { demand / 2 } else { demand };
        let missing_count = target_size.saturating_sub(child.pool.len());
        if missing_count == 0 {
            return;
        }
        // Credits at an overdue replica are not counted on while another replica is healthy.
        let best_health = self.get_child_health(now, child_id);
        let mut credit_count = 0;
        for peer in &self.children[child_id.0].peers {
            let replica = &mut self.replicas[peer.0 as usize];
            if replica.credit_count > 0 && replica.get_health(now) == best_health {
                credit_count += replica.credit_count;
                if became_urgent {
                    replica.request_nonces(now, 0, true);
                }
            }
        }
        let count = missing_count.saturating_sub(credit_count);
        if count > 0
            && let Some(peer) = self.select_replica(now, child_id, count)
        {
            let replica = self.get_replica_mut(peer);
            replica.is_withdrawn = false;
            replica.request_nonces(now, count, is_urgent);
        }
    }

    /// Chooses the replica to ask for `count` nonces, by stride scheduling with shares inversely
    /// proportional to latency. A replica keeps its turn for [`MIN_TURN_LENGTH`] nonces.
    pub(super) fn select_replica(
        &mut self,
        now: Instant,
        child_id: ChildId,
        count: usize,
    ) -> Option<PeerId> {
        /// A slow replica keeps a small share, so that its recovery is observed.
        const MAX_LATENCY_RATIO: f64 = 32.0;

        let health =
            Some(self.get_child_health(now, child_id)).filter(|health| *health <= Health::Slow)?;
        let child = &mut self.children[child_id.0];
        let candidates = (child.peers.iter().map(|peer| (*peer, &self.replicas[peer.0 as usize])))
            .filter(|(_, replica)| replica.get_health(now) == health);
        let min_latency =
            candidates.clone().map(|(_, replica)| replica.latency.get_median()).min()?;
        let ongoing_turn = child.turn.filter(|(current, length)| {
            *length < MIN_TURN_LENGTH && candidates.clone().any(|(peer, _)| peer == *current)
        });
        let (next_peer, next) =
            candidates.min_by(|(_, a), (_, b)| a.virtual_time.total_cmp(&b.virtual_time))?;
        child.virtual_time = child.virtual_time.max(next.virtual_time);
        let (peer, length) = ongoing_turn.unwrap_or((next_peer, 0));
        child.turn = Some((peer, length + count));
        let replica = &mut self.replicas[peer.0 as usize];
        let stride =
            replica.latency.get_median().div_duration_f64(min_latency).min(MAX_LATENCY_RATIO);
        replica.virtual_time = replica.virtual_time.max(child.virtual_time) + stride * count as f64;
        Some(peer)
    }

    pub(super) fn trim_pools(&mut self, now: Instant) {
        if self.trim_at.take_if(|trim_at| *trim_at <= now).is_none() {
            return;
        }
        for index in 0..self.children.len() {
            let PoolSize { base, demand } = self.compute_pool_size(now, ChildId(index));
            let max_size = 2 * (base + demand);
            let child = &mut self.children[index];
            let mut excess = Vec::new();
            // No replacement arrives for a stale nonce once the pool is full.
            if child.pool.len() >= MIN_POOL_SIZE {
                excess.extend(child.stale_pool.drain(..));
            }
            for pool in [&mut child.pool, &mut child.stale_pool] {
                excess.extend(pool.drain(..pool.len().saturating_sub(max_size)));
                pool.shrink_to(2 * max_size);
                if pool.len() > 2 * MIN_POOL_SIZE {
                    self.trim_at = Some(now + TRIM_INTERVAL);
                }
            }
            excess.into_iter().for_each(|nonce| self.release_nonce(now, nonce));
        }
    }

    fn compute_pool_size(&self, now: Instant, child_id: ChildId) -> PoolSize {
        let child = &self.children[child_id.0];
        let latency =
            child.peers.iter().map(|peer| self.get_replica(*peer).latency.get_minimum()).min();
        let ramp_time = child.ramp_started_at.map_or(Duration::MAX, |at| now - at);
        let horizon = POOL_HORIZON.min(INITIAL_POOL_HORIZON + ramp_time / RAMP_DIVISOR);
        let horizon = (horizon + 2 * latency.unwrap_or_default()).min(MAX_POOL_HORIZON);
        let demand = child.demand.get_rate(now) * horizon.as_secs_f64();
        PoolSize {
            base: MIN_POOL_SIZE + child.backlog.min(MAX_BACKLOG),
            demand: (demand as usize).min(MAX_POOL_SIZE - MIN_POOL_SIZE),
        }
    }
}

fn extract_nonces(pool: &mut VecDeque<ChildNonce>, peer: PeerId) -> VecDeque<ChildNonce> {
    let (extracted, retained) = pool.drain(..).partition(|nonce| nonce.peer == peer);
    *pool = retained;
    extracted
}
