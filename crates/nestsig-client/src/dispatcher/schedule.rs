//! When each pending call must be reconciled again, so that a tick visits no other call.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Instant;

use super::coordinators::Mask;

/// The coordinators that cannot get a call. A repeat is possible for all calls with equal values, or for none.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Exclusions {
    pub(super) always: Mask,
    pub(super) while_unavailable: Mask,
}

/// What one call waits for, besides a reply or a change in the set of responsive coordinators.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Wakeup {
    pub(super) due_at: Instant,
    /// Set while the call lacks a copy.
    pub(super) repeat: Option<Exclusions>,
}

/// The tags of the pending calls, by [`Wakeup`].
#[derive(Default)]
pub(super) struct Schedule {
    timers: BTreeSet<(Instant, u64)>,
    repeat_queues: BTreeMap<Exclusions, BTreeSet<u64>>,
}

impl Schedule {
    pub(super) fn replace_wakeup(&mut self, tag: u64, old: Option<Wakeup>, new: Option<Wakeup>) {
        if old == new {
            return;
        }
        if let Some(Wakeup { due_at, repeat }) = old {
            self.timers.remove(&(due_at, tag));
            if let Some(queue) = repeat.and_then(|key| self.repeat_queues.get_mut(&key)) {
                queue.remove(&tag);
            }
        }
        if let Some(Wakeup { due_at, repeat }) = new {
            self.timers.insert((due_at, tag));
            if let Some(exclusions) = repeat {
                self.repeat_queues.entry(exclusions).or_default().insert(tag);
            }
        }
    }

    /// Returns the calls that are due, and the oldest `repeat_budget` calls of each queue that `can_repeat`,
    /// in the order of submission.
    pub(super) fn list_due_tags(
        &mut self,
        now: Instant,
        repeat_budget: usize,
        can_repeat: impl Fn(Exclusions) -> bool,
    ) -> Vec<u64> {
        self.repeat_queues.retain(|_, queue| !queue.is_empty());
        let repeats = (self.repeat_queues.iter())
            .filter(|(exclusions, _)| can_repeat(**exclusions))
            .flat_map(|(_, queue)| queue.iter().take(repeat_budget));
        let timers = self.timers.range(..=(now, u64::MAX)).map(|(_, tag)| tag);
        let mut tags: Vec<_> = timers.chain(repeats).copied().collect();
        tags.sort_unstable();
        tags.dedup();
        tags
    }
}
