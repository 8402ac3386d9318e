//! Keeps the approved transactions in a file.
//!
//! Invariant: a spend is on disk before it is approved. Each decision reads the file under a lock,
//! so the limit holds across restarts, and across processes with any path to the same file.

use std::fs::File;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, PoisonError};
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use bitcoin::Amount;
use nestsig_config::files;

use crate::limit::DailyLimit;
use crate::spend::Spend;

/// Its methods block on the disk.
pub(crate) struct Ledger {
    path: PathBuf,
    /// The approvals of the latest read or write.
    state: Mutex<DailyLimit>,
    started_at: Instant,
}

impl Ledger {
    /// Creates the file if it is missing. Fails unless it is valid.
    pub(crate) fn open(path: PathBuf, limit: Amount) -> Result<Self> {
        let (mut state, started_at) = (DailyLimit::new(limit), Instant::now());
        let (file_path, _lock) = lock_file(&path)?;
        if file_path.try_exists()? {
            read_state(&file_path, &mut state, started_at)?;
        }
        write_state(&file_path, &state, started_at)?;
        Ok(Self { path, state: Mutex::new(state), started_at })
    }

    /// Returns the reason for refusing `spend`, or `None` once it is recorded.
    pub(crate) fn record_spend(&self, spend: Spend) -> Result<Option<anyhow::Error>> {
        let mut state = self.state.lock().unwrap_or_else(PoisonError::into_inner);
        let (file_path, _lock) = lock_file(&self.path)?;
        read_state(&file_path, &mut state, self.started_at)?;
        let mut new_state = state.clone();
        let decision = new_state.record_spend(self.started_at.elapsed(), spend);
        if new_state != *state {
            write_state(&file_path, &new_state, self.started_at)?;
            *state = new_state;
        }
        Ok(decision.err())
    }

    /// Saves the time that has passed, which a restart would otherwise have to measure again.
    pub(crate) fn save_remaining_times(&self) -> Result<()> {
        let mut state = self.state.lock().unwrap_or_else(PoisonError::into_inner);
        let (file_path, _lock) = lock_file(&self.path)?;
        read_state(&file_path, &mut state, self.started_at)?;
        write_state(&file_path, &state, self.started_at)
    }
}

/// Returns the file that `path` leads to, and the lock beside that file.
fn lock_file(path: &Path) -> Result<(PathBuf, File)> {
    let file_path = files::resolve_file(path)?;
    let lock_path = file_path.with_added_extension("lock");
    let lock = File::create(&lock_path).and_then(|file| file.lock().map(|()| file));
    let lock =
        lock.with_context(|| format!("--state-file: cannot lock {}", lock_path.display()))?;
    Ok((file_path, lock))
}

fn read_state(path: &Path, state: &mut DailyLimit, started_at: Instant) -> Result<()> {
    let text = files::read_text(path)?;
    // Replacing the file would give each of its names a limit of its own.
    let (link_count, name) = (path.metadata()?.nlink(), path.display());
    ensure!(link_count == 1, "--state-file: {name} has {link_count} hard links, expected 1");
    (state.load_json(started_at.elapsed(), &text))
        .with_context(|| format!("--state-file: cannot parse {name}"))
}

fn write_state(path: &Path, state: &DailyLimit, started_at: Instant) -> Result<()> {
    Ok(files::replace_public_file(path, state.to_json(started_at.elapsed())?)?)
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

    #[test]
    fn symbolic_link_shares_the_lock_and_hard_link_is_refused() {
        let directory = tempfile::tempdir().unwrap();
        let [path, symbolic_link, hard_link] =
            ["spends.json", "symbolic", "hard"].map(|name| directory.path().join(name));
        std::os::unix::fs::symlink(&path, &symbolic_link).unwrap();
        Ledger::open(symbolic_link.clone(), Amount::ZERO).unwrap();
        let lock = lock_file(&symbolic_link).unwrap();
        assert!(File::create(path.with_added_extension("lock")).unwrap().try_lock().is_err());
        drop(lock);

        std::fs::hard_link(&path, &hard_link).unwrap();
        let error = Ledger::open(hard_link, Amount::ZERO).err().unwrap();
        assert!(error.to_string().contains("2 hard links"), "{error}");
    }
}
