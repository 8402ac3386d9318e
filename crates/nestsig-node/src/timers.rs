//! A queue of deadlines.

use std::collections::BTreeSet;
use std::time::Instant;

/// Keys ordered by the time at which they expire.
#[derive(Debug)]
pub(crate) struct Timers<K>(BTreeSet<(Instant, K)>);

impl<K> Default for Timers<K> {
    fn default() -> Self {
        Self(BTreeSet::new())
    }
}

impl<K: Copy + Ord> Timers<K> {
    pub(crate) fn insert(&mut self, deadline: Instant, key: K) {
        self.0.insert((deadline, key));
    }

    pub(crate) fn remove(&mut self, deadline: Instant, key: K) {
        self.0.remove(&(deadline, key));
    }

    pub(crate) fn get_next_timeout(&self) -> Option<Instant> {
        self.0.first().map(|(deadline, _)| *deadline)
    }

    pub(crate) fn pop_expired(&mut self, now: Instant) -> Option<K> {
        self.get_next_timeout().filter(|deadline| *deadline <= now)?;
        self.0.pop_first().map(|(_, key)| key)
    }
}
