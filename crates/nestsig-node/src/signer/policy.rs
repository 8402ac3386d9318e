//! What a signer's owner allows it to sign.

use std::num::NonZeroU32;
use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use rustc_hash::FxHashSet;

use crate::enrollment::Enrollments;
use crate::report::Reason;
use crate::token_bucket::TokenBucket;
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

/// A condition for signing that a request does not meet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Rule {
    Enrollment,
    Frozen,
    Trees,
    Channels,
    Approver,
    RateLimit,
    ApproverUnavailable,
    AuditLog,
}

impl Rule {
    /// Returns the name in the audit log and in metrics.
    pub(super) fn as_str(self) -> &'static str {
        match self {
            Self::Enrollment => "enrollment",
            Self::Frozen => "frozen",
            Self::Trees => "trees",
            Self::Channels => "channels",
            Self::Approver => "approver",
            Self::RateLimit => "max_signatures_per_second",
            Self::ApproverUnavailable => "approver_unavailable",
            Self::AuditLog => "audit_log",
        }
    }

    /// Returns what the parent is told. Only the owner's decisions are final, because another
    /// replica or a later attempt can meet the other conditions.
    pub(super) fn get_reason(self) -> Reason {
        match self {
            Self::Enrollment | Self::Frozen | Self::Trees | Self::Channels | Self::Approver => {
                Reason::Refused
            }
            Self::RateLimit => Reason::RateLimited,
            Self::ApproverUnavailable | Self::AuditLog => Reason::Unavailable,
        }
    }
}

#[derive(Debug, PartialEq, Eq)]
pub(super) enum Decision {
    Allow,
    Refuse(Rule),
    AskApprover { timeout: Duration },
}

/// Evaluates a [`Policy`].
pub(super) struct PolicyEngine {
    policy: Policy,
    allowed_tree_keys: FxHashSet<KeyBytes>,
    rate_limit: TokenBucket,
}

impl PolicyEngine {
    pub(super) fn new(policy: Policy, enrollments: &Enrollments) -> Self {
        let allowed_tree_keys = policy
            .trees
            .iter()
            .flatten()
            .filter_map(|name| enrollments.find_tree_key(name))
            .collect();
        Self { policy, allowed_tree_keys, rate_limit: TokenBucket::default() }
    }

    pub(super) fn policy(&self) -> &Policy {
        &self.policy
    }

    /// Replaces the policy without refilling the token bucket.
    pub(super) fn reload(&mut self, policy: Policy, enrollments: &Enrollments) {
        *self = Self { rate_limit: self.rate_limit, ..Self::new(policy, enrollments) };
    }

    pub(crate) fn decide_request(
        &mut self,
        now: Instant,
        tree_key: &KeyBytes,
        channel: Option<u32>,
    ) -> Decision {
        let rules = &self.policy;
        if rules.is_frozen {
            return Decision::Refuse(Rule::Frozen);
        }
        if rules.trees.is_some() && !self.allowed_tree_keys.contains(tree_key) {
            return Decision::Refuse(Rule::Trees);
        }
        if let Some(ranges) = &rules.channels
            && !channel.is_some_and(|channel| ranges.iter().any(|range| range.contains(&channel)))
        {
            return Decision::Refuse(Rule::Channels);
        }
        if rules
            .max_signatures_per_second
            .is_some_and(|rate| !self.rate_limit.take_token(now, rate))
        {
            return Decision::Refuse(Rule::RateLimit);
        }
        rules.approver_timeout.map_or(Decision::Allow, |timeout| Decision::AskApprover { timeout })
    }
}
