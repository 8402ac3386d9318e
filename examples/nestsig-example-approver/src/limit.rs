//! A limit on the amount approved in any 24 hours.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use bitcoin::Amount;

use crate::spend::Spend;

const WINDOW: Duration = Duration::from_hours(24);
const MAX_SPENDS_PER_WINDOW: usize = 10_000;

/// Its state is in memory, so a restart resets the limit.
pub(crate) struct DailyLimit {
    limit: Amount,
    spends: HashMap<[u8; 32], (Instant, Amount)>,
}

impl DailyLimit {
    pub(crate) fn new(limit: Amount) -> Self {
        Self { limit, spends: HashMap::new() }
    }

    /// Counts a transaction once, with the largest amount that any of its inputs or attempts asks for.
    pub(crate) fn record_spend(&mut self, now: Instant, spend: Spend) -> Result<()> {
        self.spends.retain(|_, (approved_at, _)| now - *approved_at < WINDOW);
        if self
            .spends
            .get(&spend.transaction_hash)
            .is_some_and(|(_, amount)| *amount >= spend.amount)
        {
            return Ok(());
        }
        let other_spends = self.spends.iter().filter(|(hash, _)| **hash != spend.transaction_hash);
        let spent: Amount = other_spends.clone().map(|(_, (_, amount))| *amount).sum();
        let (actual, remaining) = (spend.amount.to_sat(), (self.limit - spent).to_sat());
        ensure!(
            actual <= remaining,
            "the transaction spends {actual} sat, expected at most {remaining}"
        );
        ensure!(
            other_spends.count() < MAX_SPENDS_PER_WINDOW,
            "expected at most {MAX_SPENDS_PER_WINDOW} transactions in 24 hours"
        );
        self.spends.insert(spend.transaction_hash, (now, spend.amount));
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
        let (mut limit, now) = (DailyLimit::new(Amount::from_sat(100)), Instant::now());
        limit.record_spend(now, create_spend(1, 60)).unwrap();
        assert!(limit.record_spend(now + WINDOW / 2, create_spend(2, 41)).is_err());
        limit.record_spend(now + WINDOW, create_spend(2, 100)).unwrap();
    }

    /// Change returns to the script of only one input, so the inputs' amounts differ.
    #[test]
    fn inputs_with_different_scripts_count_as_one_transaction() {
        let (mut limit, now) = (DailyLimit::new(Amount::from_sat(100)), Instant::now());
        for amount_sat in [50, 70, 60] {
            limit.record_spend(now, create_spend(1, amount_sat)).unwrap();
        }
        assert!(limit.record_spend(now, create_spend(2, 31)).is_err());
        limit.record_spend(now, create_spend(2, 30)).unwrap();
    }

    /// A txid does not cover the amounts of the inputs.
    #[test]
    fn understated_inputs_do_not_approve_the_real_transaction() {
        let (mut limit, now) = (DailyLimit::new(Amount::from_sat(100)), Instant::now());
        limit.record_spend(now, create_spend(1, 1)).unwrap();
        assert!(limit.record_spend(now, create_spend(1, 1_000)).is_err());
    }
}
