//! Timers that are nearly always cancelled.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

/// The tasks that are due at each time. The tasks of a batch share one entry, and none is cancelled
/// by itself: the owner ignores a timer that it no longer needs.
#[derive(Default)]
pub(crate) struct TimerBatches(BTreeMap<Instant, Vec<u64>>);

impl TimerBatches {
    /// Sets a timer that fires at `due_at`, or up to `tolerance` earlier.
    pub(crate) fn insert_timer(&mut self, due_at: Instant, tolerance: Duration, id: u64) {
        match self.0.range_mut(..=due_at).next_back() {
            Some((shared_at, ids)) if due_at - *shared_at <= tolerance => ids.push(id),
            _ => drop(self.0.insert(due_at, vec![id])),
        }
    }

    /// Removes the earliest batch if it is due.
    pub(crate) fn pop_due_batch(&mut self, now: Instant) -> Option<Vec<u64>> {
        Some(self.0.first_entry().filter(|entry| *entry.key() <= now)?.remove())
    }

    /// Drops the earliest timers until one `is_needed`, so that the others wake nobody.
    pub(crate) fn drop_unneeded(&mut self, is_needed: impl Fn(u64) -> bool) {
        while let Some(mut entry) = self.0.first_entry() {
            while entry.get_mut().pop_if(|id| !is_needed(*id)).is_some() {}
            if !entry.get().is_empty() {
                return;
            }
            entry.remove();
        }
    }

    pub(crate) fn get_next_timeout(&self) -> Option<Instant> {
        self.0.keys().next().copied()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn timers_share_an_entry_within_the_tolerance_and_never_fire_late() {
        let (mut timers, origin) = (TimerBatches::default(), Instant::now());
        let at = |ms| origin + Duration::from_millis(ms);
        for ms in [10, 12, 13, 9, 5] {
            timers.insert_timer(at(ms), Duration::from_millis(2), ms);
        }
        timers.drop_unneeded(|id| id != 5);
        assert_eq!(timers.get_next_timeout(), Some(at(9)));
        let batches: Vec<_> = std::iter::from_fn(|| timers.pop_due_batch(at(12))).collect();
        assert_eq!(batches, [vec![9], vec![10, 12]]);
    }
}
