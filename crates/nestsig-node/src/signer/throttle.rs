//! The tasks with reserved nonces that wait for the rate limit.
//!
//! A session needs a token at every limited signer, so all must select the same ones. They therefore serve the nonces
//! in the order of their first requests, which a repeat does not change. While requests with pooled nonces arrive too,
//! the queue leaves them half of the rate.

use std::collections::BTreeMap;
use std::num::NonZeroU32;
use std::time::{Duration, Instant};

use nestsig_wire::AttemptId;
use nestsig_wire::timers::Timers;

use super::policy::PolicyEngine;
use super::signing::UnsignedTask;
use crate::token_bucket::TokenBucket;

/// How long a request with a pooled nonce keeps its half of the rate from the queue.
const POOLED_DEMAND_LIFETIME: Duration = Duration::from_secs(2);

/// The time of the binding, the attempt ID as an order that all signers share, and a serial number.
type Rank = (Instant, AttemptId, u64);

#[derive(Default)]
pub(super) struct Throttle {
    tasks: BTreeMap<Rank, UnsignedTask>,
    deadlines: Timers<Rank>,
    insertion_count: u64,
    share: TokenBucket,
    /// Until when `share` applies.
    shared_until: Option<Instant>,
}

impl Throttle {
    pub(super) fn record_pooled_request(&mut self, now: Instant) {
        self.shared_until = Some(now + POOLED_DEMAND_LIFETIME);
    }

    pub(super) fn insert_task(&mut self, bound_at: Instant, task: UnsignedTask) {
        self.insertion_count += 1;
        let request = &task.0.request;
        let rank = (bound_at, request.header.attempt_id, self.insertion_count);
        self.deadlines.insert(request.deadline, rank);
        self.tasks.insert(rank, task);
    }

    /// Removes the first task, if the rate limit has a token for it.
    pub(super) fn pop_admitted(
        &mut self,
        now: Instant,
        policy: &mut PolicyEngine,
    ) -> Option<UnsignedTask> {
        self.shared_until.take_if(|time| *time <= now);
        let mut share = self.share;
        let is_admitted = !self.tasks.is_empty()
            && self.get_shared_rate(policy).is_none_or(|rate| share.take_token(now, rate))
            && policy.take_token(now);
        let (rank, task) = is_admitted.then(|| self.tasks.pop_first())??;
        self.share = share;
        self.deadlines.remove(task.0.request.deadline, rank);
        Some(task)
    }

    pub(super) fn pop_expired(&mut self, now: Instant) -> Option<UnsignedTask> {
        self.tasks.remove(&self.deadlines.pop_expired(now)?)
    }

    pub(super) fn remove_if(
        &mut self,
        predicate: impl Fn(&UnsignedTask) -> bool,
    ) -> Vec<UnsignedTask> {
        let matches = self.tasks.extract_if(.., |_, task| predicate(task));
        let remove_deadline = |(rank, task): (Rank, UnsignedTask)| {
            self.deadlines.remove(task.0.request.deadline, rank);
            task
        };
        matches.map(remove_deadline).collect()
    }

    pub(super) fn get_next_timeout(&self, policy: &PolicyEngine) -> Option<Instant> {
        let deadline = self.deadlines.get_next_timeout()?;
        let share_time =
            self.get_shared_rate(policy).and_then(|rate| self.share.get_refill_time(rate));
        Some(policy.get_refill_time().max(share_time).map_or(deadline, |time| time.min(deadline)))
    }

    fn get_shared_rate(&self, policy: &PolicyEngine) -> Option<NonZeroU32> {
        let rate = self.shared_until.and(policy.policy().max_signatures_per_second)?;
        NonZeroU32::new(rate.get().div_ceil(2))
    }
}
