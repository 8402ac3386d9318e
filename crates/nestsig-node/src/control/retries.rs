//! Limits the retries and hedges of a tree in which a signer's rate limit has refused an attempt.
//!
//! An attempt that one signer refuses uses a token of every other signer. Retries that each session timed
//! by itself would therefore keep all rate limits exhausted under a load that is below each of them. After a
//! refusal, a tree's retries pause so that the signers' buckets refill, and then resume as in TCP's slow start.
//! A failure with an undisclosed reason counts as a refusal only while over a fifth of the tree's attempts fail.

use std::time::{Duration, Instant};

use rustc_hash::FxHashMap;

use super::TreeId;

/// A pause is half as long as the refusals have lasted, at least this,
const MIN_PAUSE: Duration = Duration::from_millis(100);
/// and at most the burst of a signer's bucket.
const MAX_PAUSE: Duration = Duration::from_secs(1);
/// A tree has a budget until this long after its latest refusal.
const BUDGET_LIFETIME: Duration = Duration::from_millis(1500);
/// The credits that a retry costs. During a pause, a signed attempt earns one.
const RETRY_COST: u32 = 64;
/// The credits at the end of a pause.
const INITIAL_CREDIT_COUNT: u32 = 16 * RETRY_COST;
/// A retryable failure adds this to its tree's failure score, and a signed attempt subtracts one.
const FAILURE_WEIGHT: u32 = 4;
/// From this failure score on, a failure with an undisclosed reason counts as a refusal.
const OVERLOAD_FAILURE_SCORE: u32 = 8 * FAILURE_WEIGHT;
const MAX_FAILURE_SCORE: u32 = 2 * OVERLOAD_FAILURE_SCORE;

struct Budget {
    first_refusal_at: Instant,
    last_refusal_at: Instant,
    paused_until: Option<Instant>,
    credit_count: u32,
}

#[derive(Default)]
pub(crate) struct RetryBudgets {
    budgets: FxHashMap<TreeId, Budget>,
    failure_scores: FxHashMap<TreeId, u32>,
}

impl RetryBudgets {
    /// Notes a retryable failure, whatever its reason.
    pub(crate) fn record_failure(&mut self, tree_id: TreeId) {
        let score = self.failure_scores.entry(tree_id).or_default();
        *score = (*score + FAILURE_WEIGHT).min(MAX_FAILURE_SCORE);
    }

    /// Notes that the report of a retryable failure is sealed to another auditor.
    pub(crate) fn record_undisclosed_reason(&mut self, now: Instant, tree_id: TreeId) {
        if self.failure_scores.get(&tree_id).is_some_and(|score| *score >= OVERLOAD_FAILURE_SCORE) {
            self.record_refusal(now, tree_id);
        }
    }

    pub(crate) fn record_refusal(&mut self, now: Instant, tree_id: TreeId) {
        let (first_refusal_at, credit_count) = (self.find_budget(now, tree_id))
            .map_or((now, 0), |budget| {
                (budget.first_refusal_at, budget.credit_count.min(RETRY_COST))
            });
        let paused_until = Some(now + ((now - first_refusal_at) / 2).clamp(MIN_PAUSE, MAX_PAUSE));
        let budget = Budget { first_refusal_at, last_refusal_at: now, paused_until, credit_count };
        self.budgets.insert(tree_id, budget);
    }

    pub(crate) fn record_signature(&mut self, now: Instant, tree_id: TreeId) {
        if let Some(score) = self.failure_scores.get_mut(&tree_id) {
            *score = score.saturating_sub(1);
        }
        if let Some(budget) = self.find_budget(now, tree_id) {
            budget.credit_count += if budget.paused_until.is_some() { 1 } else { 2 * RETRY_COST };
        }
    }

    /// Charges a retry or a hedge, unless it must wait.
    pub(crate) fn admit_retry(&mut self, now: Instant, tree_id: TreeId) -> bool {
        let Some(budget) = self.find_budget(now, tree_id) else { return true };
        let Some(credit_count) = budget.credit_count.checked_sub(RETRY_COST) else { return false };
        budget.credit_count = credit_count;
        true
    }

    fn find_budget(&mut self, now: Instant, tree_id: TreeId) -> Option<&mut Budget> {
        let budget = self.budgets.get_mut(&tree_id)?;
        if budget.paused_until.take_if(|paused_until| *paused_until <= now).is_some() {
            budget.credit_count = INITIAL_CREDIT_COUNT;
        }
        (now < budget.last_refusal_at + BUDGET_LIFETIME).then_some(budget)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn undisclosed_failures_pause_retries_only_if_they_are_frequent() {
        for (signatures_per_failure, is_admitted) in [(9, true), (4, true), (3, false), (0, false)]
        {
            let (mut budgets, now) = (RetryBudgets::default(), Instant::now());
            for _ in 0..100 {
                (0..signatures_per_failure).for_each(|_| budgets.record_signature(now, 0));
                budgets.record_failure(0);
                budgets.record_undisclosed_reason(now, 0);
            }
            assert_eq!((0..2).all(|_| budgets.admit_retry(now, 0)), is_admitted);
        }
    }

    #[test]
    fn refusal_pauses_the_retries_of_its_tree_which_then_follow_the_signatures() {
        let (mut budgets, now) = (RetryBudgets::default(), Instant::now());
        let count_retries = |budgets: &mut RetryBudgets, delay, tree_id| {
            (0..100).filter(|_| budgets.admit_retry(now + delay, tree_id)).count()
        };
        budgets.record_refusal(now, 0);
        assert_eq!(count_retries(&mut budgets, Duration::ZERO, 0), 0);
        assert_eq!(count_retries(&mut budgets, Duration::ZERO, 1), 100);
        assert_eq!(count_retries(&mut budgets, MIN_PAUSE, 0), 16);
        budgets.record_signature(now + MIN_PAUSE, 0);
        assert_eq!(count_retries(&mut budgets, MIN_PAUSE, 0), 2);
        assert_eq!(count_retries(&mut budgets, BUDGET_LIFETIME, 0), 100);
    }
}
