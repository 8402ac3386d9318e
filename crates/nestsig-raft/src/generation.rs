//! Counts the events after which a member may see an older store than before.
//!
//! While a member is in a working quorum, its own log keeps the others from going back. Outside one,
//! it relies on disks that may have been replaced: its own, and that of any member that restarted.

use std::collections::BTreeSet;

use parking_lot::Mutex;

use crate::config::MemberId;

#[derive(Default)]
struct State {
    generation: u64,
    is_ready: bool,
    unreachable_ids: BTreeSet<MemberId>,
}

/// The source of [`RecordStore::get_generation`](nestsig_store::RecordStore::get_generation).
#[derive(Default)]
pub(crate) struct GenerationCounter(Mutex<State>);

impl GenerationCounter {
    pub(crate) fn get_generation(&self) -> u64 {
        self.0.lock().generation
    }

    /// Must precede the publication of `is_ready`.
    pub(crate) fn set_ready(&self, is_ready: bool) {
        let mut state = self.0.lock();
        state.generation += u64::from(is_ready && !state.is_ready);
        state.is_ready = is_ready;
    }

    /// Records whether a call has reached `target_id`. Must precede the use of its response.
    pub(crate) fn record_call(&self, target_id: MemberId, is_reachable: bool) {
        let mut state = self.0.lock();
        if !is_reachable {
            state.unreachable_ids.insert(target_id);
        } else if state.unreachable_ids.remove(&target_id) && !state.is_ready {
            state.generation += 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn restart_of_a_peer_counts_only_outside_the_quorum_and_each_return_counts_once() {
        let counter = GenerationCounter::default();
        for (is_ready, expected) in [(true, 1), (true, 1), (false, 2), (false, 3), (true, 4)] {
            counter.set_ready(is_ready);
            for is_reachable in [true, false, false, true, true] {
                counter.record_call(1, is_reachable);
            }
            assert_eq!(counter.get_generation(), expected);
        }
    }
}
