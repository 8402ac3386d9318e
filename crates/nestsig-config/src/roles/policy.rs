//! A signer's `[policy]` table.

use std::collections::HashSet;
use std::num::NonZeroU32;
use std::ops::RangeInclusive;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::common::ensure_in_range;
use super::restrictions::{intersect_rules, parse_entries, parse_field};
use crate::error::{Result, ensure};
use crate::{Address, Name};

const DEFAULT_APPROVER_TIMEOUT_MS: u64 = 500;
const APPROVER_TIMEOUT_RANGE_MS: RangeInclusive<u64> = 1..=60_000;

/// What a signer agrees to sign. A request must satisfy every rule that is present.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PolicyConfig {
    /// Decides which other fields are accepted.
    pub kind: PolicyKind,
    /// Refuses every request.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub frozen: bool,
    /// The allowed trees. All enrolled trees if absent.
    pub trees: Option<Vec<Name>>,
    /// The allowed channels. If present, a request without a channel is refused.
    pub channels: Option<Vec<ChannelRange>>,
    /// The highest rate of partial signatures. Unlimited if absent.
    pub max_signatures_per_second: Option<NonZeroU32>,
    /// The identity in the approver's certificate.
    pub name: Option<Name>,
    /// The approver's address.
    pub address: Option<Address>,
    /// The time to wait for the approver's decision.
    pub timeout_ms: Option<u64>,
}

/// The `kind` of a policy. Each accepts the fields of the previous ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum PolicyKind {
    /// Has no rule but `frozen`.
    AllowAll,
    /// Has only local rules.
    Rules,
    /// Applies the local rules, then asks an external gRPC approver.
    Approver,
}

/// An inclusive range of channel indexes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ChannelRange {
    /// The lowest index.
    pub first: u32,
    /// The highest index.
    pub last: u32,
}

impl ChannelRange {
    pub(super) fn intersect_all(
        left: &Option<Vec<Self>>,
        right: &Option<Vec<Self>>,
    ) -> Option<Vec<Self>> {
        intersect_rules(left, right, |left, right| {
            let overlaps = left.iter().flat_map(|left| {
                right.iter().map(|right| Self {
                    first: left.first.max(right.first),
                    last: left.last.min(right.last),
                })
            });
            // Without repeats, any number of intersections with one list has a bounded length.
            let mut seen = HashSet::new();
            overlaps
                .filter(|range| range.first <= range.last && seen.insert((range.first, range.last)))
                .collect()
        })
    }

    pub(super) fn validate_all(
        field: impl std::fmt::Display,
        ranges: &Option<Vec<Self>>,
    ) -> Result<()> {
        for Self { first, last } in ranges.iter().flatten() {
            ensure!(
                first <= last && *last < 1 << 31,
                "{field}: expected first <= last < 2^31, got {first} and {last}"
            );
        }
        Ok(())
    }
}

impl PolicyConfig {
    /// Returns a policy with no field but `kind`.
    pub fn new(kind: PolicyKind) -> Self {
        Self {
            kind,
            frozen: false,
            trees: None,
            channels: None,
            max_signatures_per_second: None,
            name: None,
            address: None,
            timeout_ms: None,
        }
    }

    /// Returns the rules in the valid fields of `table`, whatever its `kind`.
    pub(super) fn from_valid_fields(table: &toml::Value) -> Self {
        let (name, address) = parse_field(table, "name").zip(parse_field(table, "address")).unzip();
        Self {
            kind: if name.is_some() { PolicyKind::Approver } else { PolicyKind::Rules },
            frozen: parse_field(table, "frozen") == Some(true),
            trees: parse_entries(table, "trees"),
            channels: parse_entries(table, "channels"),
            max_signatures_per_second: parse_field(table, "max_signatures_per_second"),
            name,
            address,
            timeout_ms: parse_field(table, "timeout_ms")
                .filter(|timeout_ms| APPROVER_TIMEOUT_RANGE_MS.contains(timeout_ms)),
        }
    }

    /// Returns the approver's identity and address, if there is one.
    pub fn get_approver(&self) -> Option<(&Name, &Address)> {
        self.name.as_ref().zip(self.address.as_ref())
    }

    /// Returns the time to wait for the approver, if there is one.
    pub fn get_approver_timeout(&self) -> Option<Duration> {
        let timeout = Duration::from_millis(self.timeout_ms.unwrap_or(DEFAULT_APPROVER_TIMEOUT_MS));
        (self.kind == PolicyKind::Approver).then_some(timeout)
    }

    /// Returns the rules of both policies, with the approver of `self` if it has one. `trees` is left
    /// to the signer, which knows their keys.
    pub(super) fn intersect(&self, other: &Self) -> Self {
        let approver_source = if self.kind == PolicyKind::Approver { self } else { other };
        Self {
            kind: self.kind.max(other.kind),
            frozen: self.frozen || other.frozen,
            trees: self.trees.clone(),
            channels: ChannelRange::intersect_all(&self.channels, &other.channels),
            max_signatures_per_second: intersect_rules(
                &self.max_signatures_per_second,
                &other.max_signatures_per_second,
                |first, second| *first.min(second),
            ),
            ..approver_source.clone()
        }
    }

    /// Checks the limits, and that the fields belong to `kind`.
    pub fn validate(&self) -> Result<()> {
        let (has_rules, has_approver) =
            (self.kind != PolicyKind::AllowAll, self.kind == PolicyKind::Approver);
        for (field, is_present, is_accepted) in [
            ("trees", self.trees.is_some(), has_rules),
            ("channels", self.channels.is_some(), has_rules),
            ("max_signatures_per_second", self.max_signatures_per_second.is_some(), has_rules),
            ("name", self.name.is_some(), has_approver),
            ("address", self.address.is_some(), has_approver),
            ("timeout_ms", self.timeout_ms.is_some(), has_approver),
        ] {
            ensure!(is_accepted || !is_present, "policy: unknown field `{field}` for this `kind`");
        }
        ensure!(
            !has_approver || self.get_approver().is_some(),
            "policy: expected the `name` and `address` of the approver"
        );
        ChannelRange::validate_all("policy.channels", &self.channels)?;
        ensure_in_range("policy.timeout_ms", self.timeout_ms, APPROVER_TIMEOUT_RANGE_MS)
    }
}
