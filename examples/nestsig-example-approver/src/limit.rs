//! A limit on the amount approved in any 24 hours.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Result, ensure};
use bitcoin::Amount;
use serde::{Deserialize, Serialize};

use crate::spend::Spend;

const WINDOW: Duration = Duration::from_hours(24);
const MAX_SPENDS_PER_WINDOW: usize = 10_000;

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Approval {
    /// The time of the latest approval. It is rounded up, so most inputs leave it unchanged.
    unix_time_s: u64,
    amount_sat: u64,
}

#[derive(Clone, PartialEq, Eq)]
pub(crate) struct DailyLimit {
    limit: Amount,
    /// By the transaction's hash in hex.
    approvals: BTreeMap<String, Approval>,
}

impl DailyLimit {
    pub(crate) fn new(limit: Amount) -> Self {
        Self { limit, approvals: BTreeMap::new() }
    }

    pub(crate) fn from_json(limit: Amount, text: &str) -> serde_json::Result<Self> {
        Ok(Self { limit, approvals: serde_json::from_str(text)? })
    }

    pub(crate) fn to_json(&self) -> serde_json::Result<String> {
        serde_json::to_string(&self.approvals)
    }

    /// Counts a transaction once, with the largest amount that any of its inputs or attempts asks
    /// for, until 24 hours after its latest approval. `now` is the Unix time.
    pub(crate) fn record_spend(&mut self, now: Duration, spend: Spend) -> Result<()> {
        self.approvals.retain(|_, approval| {
            now.saturating_sub(Duration::from_secs(approval.unix_time_s)) < WINDOW
        });
        let hash = hex::encode(spend.transaction_hash);
        let others = self.approvals.iter().filter(|(other_hash, _)| **other_hash != hash);
        let amounts = others.map(|(_, approval)| approval.amount_sat);
        let remaining = amounts.clone().fold(self.limit.to_sat(), u64::saturating_sub);
        let amount_sat = spend.amount.to_sat();
        ensure!(
            amount_sat <= remaining,
            "the transaction spends {amount_sat} sat, expected at most {remaining}"
        );
        ensure!(
            amounts.count() < MAX_SPENDS_PER_WINDOW,
            "expected at most {MAX_SPENDS_PER_WINDOW} transactions in 24 hours"
        );
        let unix_time_s = now.as_secs() + u64::from(now.subsec_nanos() > 0);
        let approval = self.approvals.entry(hash).or_insert(Approval { unix_time_s, amount_sat });
        approval.unix_time_s = approval.unix_time_s.max(unix_time_s);
        approval.amount_sat = approval.amount_sat.max(amount_sat);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_spend(txid_byte: u8, amount_sat: u64) -> Spend {
        Spend { transaction_hash: [txid_byte; 32], amount: Amount::from_sat(amount_sat) }
    }

    #[test]
    fn limit_recovers_after_the_window() {
        let (mut limit, now) = (DailyLimit::new(Amount::from_sat(100)), Duration::ZERO);
        limit.record_spend(now, create_spend(1, 60)).unwrap();
        assert!(limit.record_spend(now + WINDOW / 2, create_spend(2, 41)).is_err());
        limit.record_spend(now + WINDOW, create_spend(2, 100)).unwrap();
    }

    #[test]
    fn repeated_approval_restarts_the_window() {
        let mut limit = DailyLimit::new(Amount::from_sat(100));
        for hour_count in [0, 23] {
            limit.record_spend(Duration::from_hours(hour_count), create_spend(1, 100)).unwrap();
        }
        assert!(limit.record_spend(Duration::from_hours(46), create_spend(2, 1)).is_err());
        limit.record_spend(Duration::from_hours(47), create_spend(2, 100)).unwrap();
    }

    /// Change returns to the script of only one input, so the inputs' amounts differ.
    #[test]
    fn inputs_with_different_scripts_count_as_one_transaction() {
        let (mut limit, now) = (DailyLimit::new(Amount::from_sat(100)), Duration::ZERO);
        for amount_sat in [50, 70, 60] {
            limit.record_spend(now, create_spend(1, amount_sat)).unwrap();
        }
        assert!(limit.record_spend(now, create_spend(2, 31)).is_err());
        limit.record_spend(now, create_spend(2, 30)).unwrap();
    }

    /// A txid does not cover the amounts of the inputs.
    #[test]
    fn understated_inputs_do_not_approve_the_real_transaction() {
        let (mut limit, now) = (DailyLimit::new(Amount::from_sat(100)), Duration::ZERO);
        limit.record_spend(now, create_spend(1, 1)).unwrap();
        assert!(limit.record_spend(now, create_spend(1, 1_000)).is_err());
    }
}
