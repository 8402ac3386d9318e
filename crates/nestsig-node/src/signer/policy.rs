//! What a signer's owner allows it to sign.

use std::num::NonZeroU32;
use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use nestsig_musig::KeySelector;
use nestsig_wire::KeyBytes;
use nestsig_wire::report::Reason;
use rustc_hash::FxHashSet;

use super::signing::{Payload, SigningTask};
use crate::enrollment::Enrollments;
use crate::parents::{Parents, Request};
use crate::token_bucket::TokenBucket;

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
    Outdated,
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
            Self::Outdated => "outdated",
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
            Self::Outdated | Self::ApproverUnavailable | Self::AuditLog => Reason::Unavailable,
        }
    }
}

/// Evaluates a [`Policy`].
pub(super) struct PolicyEngine {
    policy: Policy,
    /// Present while the signer is frozen or outdated, whatever `policy` says.
    stop_rule: Option<Rule>,
    allowed_tree_keys: FxHashSet<KeyBytes>,
    rate_limit: TokenBucket,
    approver_generation: u64,
}

impl PolicyEngine {
    pub(super) fn new(policy: Policy, enrollments: &Enrollments) -> Self {
        let allowed_tree_keys = policy
            .trees
            .iter()
            .flatten()
            .filter_map(|name| enrollments.find_tree_key(name))
            .collect();
        Self {
            policy,
            stop_rule: None,
            allowed_tree_keys,
            rate_limit: TokenBucket::default(),
            approver_generation: 0,
        }
    }

    pub(super) fn policy(&self) -> &Policy {
        &self.policy
    }

    /// Replaces the policy without refilling the token bucket.
    pub(super) fn reload(&mut self, policy: Policy, enrollments: &Enrollments) {
        *self = Self {
            stop_rule: self.stop_rule,
            rate_limit: self.rate_limit,
            approver_generation: self.approver_generation,
            ..Self::new(policy, enrollments)
        };
    }

    /// Returns whether the value has changed.
    pub(super) fn set_stop_rule(&mut self, rule: Option<Rule>) -> bool {
        std::mem::replace(&mut self.stop_rule, rule) != rule
    }

    /// Returns the rule that forbids every request, if any.
    pub(super) fn get_stop_rule(&self) -> Option<Rule> {
        self.stop_rule.or(self.policy.is_frozen.then_some(Rule::Frozen))
    }

    pub(super) fn is_frozen(&self) -> bool {
        self.get_stop_rule().is_some()
    }

    pub(super) fn invalidate_approvals(&mut self) {
        self.approver_generation += 1;
    }

    /// Identifies the current approver, if there is one.
    pub(super) fn get_approver_generation(&self) -> Option<u64> {
        self.policy.approver_timeout.map(|_| self.approver_generation)
    }

    pub(super) fn allows_tree(&self, tree_key: &KeyBytes) -> bool {
        self.policy.trees.is_none() || self.allowed_tree_keys.contains(tree_key)
    }

    /// Charges one request to the rate limit, and returns whether it is within the limit.
    pub(super) fn take_token(&mut self, now: Instant) -> bool {
        self.policy
            .max_signatures_per_second
            .is_none_or(|rate| self.rate_limit.take_token(now, rate))
    }

    /// Returns from when the rate limit allows another signature.
    pub(super) fn get_refill_time(&self) -> Option<Instant> {
        self.rate_limit.get_refill_time(self.policy.max_signatures_per_second?)
    }

    /// Returns the enrollment or local rule that now forbids `task`, other than the rate limit.
    pub(super) fn find_violated_rule(
        &self,
        parents: &Parents<Payload>,
        task: &SigningTask,
    ) -> Option<Rule> {
        self.check_rules(parents, &task.request, &task.context.selector)
    }

    /// Like [`Self::find_violated_rule`], for a request that has no task.
    pub(super) fn check_rules(
        &self,
        parents: &Parents<Payload>,
        request: &Request,
        selector: &KeySelector,
    ) -> Option<Rule> {
        let (enrollments, tree_key) = (parents.enrollments(), &request.header.tree_key);
        let parent_name = parents.get_parent_name(request);
        if !enrollments.allows_parent(tree_key, parent_name)
            || enrollments.get_for_mode(tree_key, selector.counterparty.is_some()).is_none()
        {
            return Some(Rule::Enrollment);
        }
        if let Some(rule) = self.get_stop_rule() {
            return Some(rule);
        }
        if !self.allows_tree(tree_key) {
            return Some(Rule::Trees);
        }
        let ranges = self.policy.channels.as_ref()?;
        let is_allowed = selector
            .channel
            .is_some_and(|channel| ranges.iter().any(|range| range.contains(&channel)));
        (!is_allowed).then_some(Rule::Channels)
    }

    /// Returns whether there is an approver, other than the one that `asked_generation` identifies.
    pub(super) fn needs_approval(&self, asked_generation: Option<u64>) -> bool {
        let generation = self.get_approver_generation();
        generation.is_some() && generation != asked_generation
    }
}
