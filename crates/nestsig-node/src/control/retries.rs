//! Limits the retries and hedges of a tree in which a signer's rate limit has refused an attempt.
//!
//! An attempt that one signer refuses uses a token of every other signer. Retries that each session timed
//! by itself would therefore keep all rate limits exhausted under a load that is below each of them. After a
//! refusal, a tree's retries pause so that the signers' buckets refill, and then resume as in TCP's slow start.
//!
//! A failure with an undisclosed reason may be a refusal too. Exhausted rate limits fail first attempts, whatever
//! their client. Such a failure therefore counts only while most first attempts of the tree fail, and pauses
//! only the clients of which that is true as well.

use std::sync::Arc;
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
/// The bound, in both directions, of a failure score: the failed first attempts minus the signed ones.
const MAX_FAILURE_SCORE: i8 = 8;

struct Budget {
    first_refusal_at: Instant,
    last_refusal_at: Instant,
    paused_until: Option<Instant>,
    credit_count: u32,
    /// The time of the latest refusal whose report has disclosed a rate limit.
    disclosed_at: Option<Instant>,
}

/// The failure scores of one tree. Most first attempts fail if a score is positive.
struct FailureScores {
    total: i8,
    by_client: FxHashMap<Arc<str>, i8>,
}

#[derive(Default)]
pub struct RetryBudgets {
    budgets: FxHashMap<TreeId, Budget>,
    failure_scores: FxHashMap<TreeId, FailureScores>,
}

impl RetryBudgets {
    /// Notes that the first attempt of a session of `client` was signed, or `has_failed` retryably.
    pub fn record_first_attempt(&mut self, tree_id: TreeId, client: &Arc<str>, has_failed: bool) {
        let scores = self.failure_scores.entry(tree_id).or_insert_with(|| FailureScores {
            total: -MAX_FAILURE_SCORE,
            by_client: FxHashMap::default(),
        });
        for score in [&mut scores.total, scores.by_client.entry(client.clone()).or_default()] {
            let change = if has_failed { 1 } else { -1 };
            *score = (*score + change).clamp(-MAX_FAILURE_SCORE, MAX_FAILURE_SCORE);
        }
    }

    /// Notes that the report of a retryable failure is sealed to another auditor.
    pub fn record_undisclosed_reason(&mut self, now: Instant, tree_id: TreeId) {
        if self.failure_scores.get(&tree_id).is_some_and(|scores| scores.total > 0) {
            self.pause_retries(now, tree_id);
        }
    }

    pub fn record_refusal(&mut self, now: Instant, tree_id: TreeId) {
        self.pause_retries(now, tree_id).disclosed_at = Some(now);
    }

    pub fn record_signature(&mut self, now: Instant, tree_id: TreeId) {
        if let Some(budget) = self.find_budget(now, tree_id) {
            budget.credit_count += if budget.paused_until.is_some() { 1 } else { 2 * RETRY_COST };
        }
    }

    /// Charges a retry or a hedge of `client`, unless it must wait.
    pub fn admit_retry(&mut self, now: Instant, tree_id: TreeId, client: &str) -> bool {
        let score =
            self.failure_scores.get(&tree_id).and_then(|scores| scores.by_client.get(client));
        let is_failing = score.is_some_and(|score| *score > 0);
        let budget = self.find_budget(now, tree_id).filter(|budget| {
            is_failing || budget.disclosed_at.is_some_and(|time| now < time + BUDGET_LIFETIME)
        });
        let Some(budget) = budget else { return true };
        let Some(credit_count) = budget.credit_count.checked_sub(RETRY_COST) else { return false };
        budget.credit_count = credit_count;
        true
    }

    fn pause_retries(&mut self, now: Instant, tree_id: TreeId) -> &mut Budget {
        let (first_refusal_at, credit_count, disclosed_at) = (self.find_budget(now, tree_id))
            .map_or((now, 0, None), |budget| {
                (budget.first_refusal_at, budget.credit_count.min(RETRY_COST), budget.disclosed_at)
            });
        let paused_until = Some(now + ((now - first_refusal_at) / 2).clamp(MIN_PAUSE, MAX_PAUSE));
        let budget = Budget {
            first_refusal_at,
            last_refusal_at: now,
            paused_until,
            credit_count,
            disclosed_at,
        };
        self.budgets.entry(tree_id).insert_entry(budget).into_mut()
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

    /// Records pairs of failed first attempts of the client `failing`, each after a signed one of all `signed_clients`.
    fn record_undisclosed_failures(now: Instant, signed_clients: &[&str]) -> RetryBudgets {
        let mut budgets = RetryBudgets::default();
        for _ in 0..100 {
            for client in signed_clients {
                budgets.record_first_attempt(0, &Arc::from(*client), false);
            }
            for _ in 0..2 {
                budgets.record_first_attempt(0, &"failing".into(), true);
                budgets.record_undisclosed_reason(now, 0);
            }
        }
        budgets
    }

    #[test]
    fn undisclosed_failures_pause_retries_only_if_most_first_attempts_fail() {
        for (signed_count, is_admitted) in [(18, true), (3, true), (1, false), (0, false)] {
            let now = Instant::now();
            let mut budgets = record_undisclosed_failures(now, &vec!["failing"; signed_count]);
            assert_eq!((0..2).all(|_| budgets.admit_retry(now, 0, "failing")), is_admitted);
        }
    }

    #[test]
    fn only_a_disclosed_refusal_pauses_the_retries_of_another_client() {
        let now = Instant::now();
        let mut budgets = record_undisclosed_failures(now, &["other"]);
        assert!(!budgets.admit_retry(now, 0, "failing"));
        assert!((0..100).all(|_| budgets.admit_retry(now, 0, "other")));
        budgets.record_refusal(now, 0);
        assert!(!budgets.admit_retry(now, 0, "other"));
    }

    #[test]
    fn refusal_pauses_the_retries_of_its_tree_which_then_follow_the_signatures() {
        let (mut budgets, now) = (RetryBudgets::default(), Instant::now());
        let count_retries = |budgets: &mut RetryBudgets, delay, tree_id| {
            (0..100).filter(|_| budgets.admit_retry(now + delay, tree_id, "client")).count()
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
