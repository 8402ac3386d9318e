//! A limit on the amount approved in any 24 hours.
//!
//! Invariant: an approval counts until approvers have measured 24 hours on their monotonic clocks.
//! The file holds its remaining time and no date, so no process compares another's clock, or the
//! wall clock, with its own. Time that nobody measured only delays spending.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Result, ensure};
use bitcoin::Amount;
use serde::{Deserialize, Serialize};

use crate::spend::Spend;

const WINDOW: Duration = Duration::from_hours(24);
/// An approval counts this much longer, so that most inputs of a transaction need not renew it.
const RENEWAL_MARGIN: Duration = Duration::from_secs(1);
const MAX_SPENDS_PER_WINDOW: usize = 10_000;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct StoredApproval {
    id: u64,
    amount_sat: u64,
    /// Rounded up.
    remaining_s: u32,
}

#[derive(Clone, Copy, PartialEq, Eq)]
struct Approval {
    /// Drawn at each renewal, so that other processes notice it.
    id: u64,
    amount_sat: u64,
    expires_at: Duration,
    /// Whether this process has set `expires_at`. Otherwise it may expire earlier in another one.
    is_own: bool,
}

/// Every `now` is a reading of one monotonic clock.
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

    /// Replaces the approvals with those in `text`, which was written before `now`. One that is
    /// already known keeps the time that has been measured for it.
    pub(crate) fn load_json(&mut self, now: Duration, text: &str) -> serde_json::Result<()> {
        let stored: BTreeMap<String, StoredApproval> = serde_json::from_str(text)?;
        let approvals = stored.into_iter().map(|(hash, stored)| {
            let StoredApproval { id, amount_sat, remaining_s } = stored;
            let known = self.approvals.get(&hash).filter(|known| known.id == id);
            let expires_at = now + Duration::from_secs(remaining_s.into());
            let expires_at = known.map_or(expires_at, |known| known.expires_at.min(expires_at));
            let is_own = known.is_some_and(|known| known.is_own);
            (hash, Approval { id, amount_sat, expires_at, is_own })
        });
        self.approvals = approvals.collect();
        Ok(())
    }

    pub(crate) fn to_json(&self, now: Duration) -> serde_json::Result<String> {
        let stored = self.list_approvals(now).map(|(hash, approval)| {
            let remaining_s = (approval.expires_at - now).as_secs_f64().ceil() as u32;
            (hash, StoredApproval { id: approval.id, amount_sat: approval.amount_sat, remaining_s })
        });
        serde_json::to_string(&BTreeMap::from_iter(stored))
    }

    /// Counts a transaction once, with the largest amount that any of its inputs or attempts asks
    /// for, until 24 hours after its latest approval.
    pub(crate) fn record_spend(&mut self, now: Duration, spend: Spend) -> Result<()> {
        let hash = hex::encode(spend.transaction_hash);
        let others = self.list_approvals(now).filter(|(other_hash, _)| **other_hash != hash);
        let amounts = Vec::from_iter(others.map(|(_, approval)| approval.amount_sat));
        let remaining = amounts.iter().copied().fold(self.limit.to_sat(), u64::saturating_sub);
        let mut amount_sat = spend.amount.to_sat();
        ensure!(
            amount_sat <= remaining,
            "the transaction spends {amount_sat} sat, expected at most {remaining}"
        );
        ensure!(
            amounts.len() < MAX_SPENDS_PER_WINDOW,
            "expected at most {MAX_SPENDS_PER_WINDOW} transactions in 24 hours"
        );
        if let Some(known) = self.approvals.get(&hash).filter(|known| known.expires_at > now) {
            if known.is_own && known.expires_at >= now + WINDOW && known.amount_sat >= amount_sat {
                return Ok(());
            }
            amount_sat = amount_sat.max(known.amount_sat);
        }
        let (id, expires_at) = (rand::random(), now + WINDOW + RENEWAL_MARGIN);
        self.approvals.insert(hash, Approval { id, amount_sat, expires_at, is_own: true });
        Ok(())
    }

    fn list_approvals(&self, now: Duration) -> impl Iterator<Item = (&String, &Approval)> {
        self.approvals.iter().filter(move |(_, approval)| approval.expires_at > now)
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
        assert!(limit.record_spend(now + WINDOW, create_spend(2, 41)).is_err());
        limit.record_spend(now + WINDOW + RENEWAL_MARGIN, create_spend(2, 100)).unwrap();
    }

    #[test]
    fn repeated_approval_restarts_the_window() {
        let mut limit = DailyLimit::new(Amount::from_sat(100));
        for hour_count in [0, 23] {
            limit.record_spend(Duration::from_hours(hour_count), create_spend(1, 100)).unwrap();
        }
        assert!(limit.record_spend(Duration::from_hours(46), create_spend(2, 1)).is_err());
        limit
            .record_spend(Duration::from_hours(47) + RENEWAL_MARGIN, create_spend(2, 100))
            .unwrap();
    }

    #[test]
    fn restart_continues_with_the_remaining_time_on_any_clock() {
        let hour = Duration::from_hours(1);
        for (first_start, second_start) in [(hour, 1_000 * hour), (1_000 * hour, hour)] {
            let [mut first, mut second] = [100; 2].map(Amount::from_sat).map(DailyLimit::new);
            first.record_spend(first_start, create_spend(1, 100)).unwrap();
            let text = first.to_json(first_start + 10 * hour).unwrap();
            for hour_count in [0, 7, 14] {
                let now = second_start + hour_count * hour;
                second.load_json(now, &text).unwrap();
                assert!(second.record_spend(now, create_spend(2, 1)).is_err());
            }
            let now = second_start + 14 * hour + RENEWAL_MARGIN;
            second.record_spend(now, create_spend(2, 100)).unwrap();
        }
    }

    #[test]
    fn renewal_by_another_process_restarts_the_window() {
        let [mut first, mut second] = [100; 2].map(Amount::from_sat).map(DailyLimit::new);
        first.record_spend(Duration::ZERO, create_spend(1, 100)).unwrap();
        let now = Duration::from_hours(23);
        second.load_json(now, &first.to_json(Duration::ZERO).unwrap()).unwrap();
        second.record_spend(now, create_spend(1, 100)).unwrap();
        first.load_json(now, &second.to_json(now).unwrap()).unwrap();
        assert!(first.record_spend(now + WINDOW, create_spend(2, 1)).is_err());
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
