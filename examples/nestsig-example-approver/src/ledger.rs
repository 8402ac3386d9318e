//! Keeps the approved transactions in a file.
//!
//! Invariant: a spend is on disk before it is approved. Each decision reads the file under a lock,
//! so the limit holds across restarts, and across processes with the same file.

use std::fs::File;
use std::path::PathBuf;
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::{Context, Result};
use bitcoin::Amount;
use nestsig_config::files;

use crate::limit::DailyLimit;
use crate::spend::Spend;

pub(crate) struct Ledger {
    path: PathBuf,
    limit: Amount,
    /// Time continues from this Unix time on the monotonic clock, so a step of the wall clock
    /// frees nothing.
    start_unix_time: Duration,
    started_at: Instant,
}

impl Ledger {
    /// Creates the file if it is missing. Fails unless it is valid and can be replaced.
    pub(crate) fn open(path: PathBuf, limit: Amount) -> Result<Self> {
        let (start_unix_time, started_at) = (UNIX_EPOCH.elapsed()?, Instant::now());
        let ledger = Self { path, limit, start_unix_time, started_at };
        let _lock = ledger.lock_file()?;
        let state =
            if ledger.path.try_exists()? { ledger.read_state()? } else { DailyLimit::new(limit) };
        ledger.write_state(&state)?;
        Ok(ledger)
    }

    /// Returns the reason for refusing `spend`, or `None` once it is recorded. Blocks on the disk.
    pub(crate) fn record_spend(&self, spend: Spend) -> Result<Option<anyhow::Error>> {
        let _lock = self.lock_file()?;
        let previous_state = self.read_state()?;
        let mut state = previous_state.clone();
        let decision = state.record_spend(self.start_unix_time + self.started_at.elapsed(), spend);
        if decision.is_ok() && state != previous_state {
            self.write_state(&state)?;
        }
        Ok(decision.err())
    }

    fn lock_file(&self) -> Result<File> {
        let path = self.path.with_added_extension("lock");
        let file = File::create(&path).and_then(|file| file.lock().map(|()| file));
        file.with_context(|| format!("--state-file: cannot lock {}", path.display()))
    }

    fn read_state(&self) -> Result<DailyLimit> {
        DailyLimit::from_json(self.limit, &files::read_text(&self.path)?)
            .with_context(|| format!("--state-file: cannot parse {}", self.path.display()))
    }

    fn write_state(&self, state: &DailyLimit) -> Result<()> {
        Ok(files::replace_public_file(&self.path, state.to_json()?)?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn limit_holds_across_restarts_and_fails_closed() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("spends.json");
        let open_ledger = |limit_sat| Ledger::open(path.clone(), Amount::from_sat(limit_sat));
        let is_approved = |ledger: &Ledger, hash_byte, amount_sat| {
            let (transaction_hash, amount) = ([hash_byte; 32], Amount::from_sat(amount_sat));
            ledger.record_spend(Spend { transaction_hash, amount }).map(|reason| reason.is_none())
        };
        let first = open_ledger(100).unwrap();
        assert!(is_approved(&first, 1, 60).unwrap());
        let second = open_ledger(100).unwrap();
        assert!(!is_approved(&second, 2, 41).unwrap());
        assert!(is_approved(&second, 2, 40).unwrap());
        assert!(!is_approved(&first, 3, 1).unwrap());
        assert!(!is_approved(&open_ledger(50).unwrap(), 3, 1).unwrap());

        std::fs::write(&path, "").unwrap();
        assert!(is_approved(&first, 3, 1).is_err());
        assert!(open_ledger(100).is_err());
    }
}
