//! What a signer's owner allows it to sign.

use std::num::NonZeroU32;
use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use rustc_hash::FxHashSet;

use crate::enrollment::Enrollments;
use crate::wire::KeyBytes;

/// A signer's policy, which applies in addition to the enrollments. A request must satisfy every
/// rule that is present.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Policy {
    /// The names of the allowed trees.
    pub trees: Option<Vec<String>>,
    /// The allowed channels. If present, a request without a channel is refused.
    pub channels: Option<Vec<RangeInclusive<u32>>>,
    /// The sustained rate of partial signatures, and the size of the largest burst.
    pub max_signatures_per_second: Option<NonZeroU32>,
    /// Refuses every request.
    pub is_frozen: bool,
    /// If present, an external approver must also allow the request within this time.
    pub approver_timeout: Option<Duration>,
}

#[derive(Debug, PartialEq, Eq)]
pub(super) enum Decision {
    Allow,
    /// Names the rule that the request violates.
    Refuse(&'static str),
    AskApprover {
        timeout: Duration,
    },
}

/// Evaluates a [`Policy`].
pub(super) struct PolicyEngine {
    policy: Policy,
    allowed_tree_keys: FxHashSet<KeyBytes>,
    /// When the rate limit's token bucket will be full again.
    bucket_full_at: Option<Instant>,
}

impl PolicyEngine {
    pub(super) fn new(policy: Policy, enrollments: &Enrollments) -> Self {
        let allowed_tree_keys = policy
            .trees
            .iter()
            .flatten()
            .filter_map(|name| enrollments.find_tree_key(name))
            .collect();
        Self { policy, allowed_tree_keys, bucket_full_at: None }
    }

    pub(super) fn policy(&self) -> &Policy {
        &self.policy
    }

    /// Replaces the policy without refilling the token bucket.
    pub(super) fn reload(&mut self, policy: Policy, enrollments: &Enrollments) {
        *self = Self { bucket_full_at: self.bucket_full_at, ..Self::new(policy, enrollments) };
    }

    pub(crate) fn decide_request(
        &mut self,
        now: Instant,
        tree_key: &KeyBytes,
        channel: Option<u32>,
    ) -> Decision {
        let rules = &self.policy;
        if rules.is_frozen {
            return Decision::Refuse("frozen");
        }
        if rules.trees.is_some() && !self.allowed_tree_keys.contains(tree_key) {
            return Decision::Refuse("trees");
        }
        if let Some(ranges) = &rules.channels
            && !channel.is_some_and(|channel| ranges.iter().any(|range| range.contains(&channel)))
        {
            return Decision::Refuse("channels");
        }
        if let Some(rate) = rules.max_signatures_per_second {
            const WINDOW: Duration = Duration::from_secs(1);
            let full_at = self.bucket_full_at.map_or(now, |at| at.max(now)) + WINDOW / rate.get();
            if full_at > now + WINDOW {
                return Decision::Refuse("max_signatures_per_second");
            }
            self.bucket_full_at = Some(full_at);
        }
        rules.approver_timeout.map_or(Decision::Allow, |timeout| Decision::AskApprover { timeout })
    }
}
