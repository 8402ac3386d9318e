//! A queue of deadlines.

use std::collections::BTreeSet;
use std::time::Instant;

/// Keys ordered by the time at which they expire.
#[derive(Debug)]
pub struct Timers<K>(BTreeSet<(Instant, K)>);

impl<K> Default for Timers<K> {
    fn default() -> Self {
        Self(BTreeSet::new())
    }
}

impl<K: Copy + Ord> Timers<K> {
    /// Makes `key` expire at `deadline`.
    pub fn insert(&mut self, deadline: Instant, key: K) {
        self.0.insert((deadline, key));
    }

    /// Cancels the timer that has this `deadline` and `key`.
    pub fn remove(&mut self, deadline: Instant, key: K) {
        self.0.remove(&(deadline, key));
    }

    /// Returns the earliest deadline.
    pub fn get_next_timeout(&self) -> Option<Instant> {
        self.0.first().map(|(deadline, _)| *deadline)
    }

    /// Removes and returns the earliest key whose deadline has passed.
    pub fn pop_expired(&mut self, now: Instant) -> Option<K> {
        self.get_next_timeout().filter(|deadline| *deadline <= now)?;
        self.0.pop_first().map(|(_, key)| key)
    }
}
