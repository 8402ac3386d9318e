//! The entries of a table. Only [`Slots::merge_entry`] changes one, so none can return to an earlier state.

use std::collections::VecDeque;
use std::ops::Range;

use super::entry::{Entry, State};
use super::{REPLICA_COUNT, SLOT_COUNT};

#[derive(Default)]
struct Slot {
    entry: Entry,
    /// Whether a peer has reported exactly `entry`.
    is_confirmed: bool,
    is_unsent: bool,
    is_unread: bool,
}

pub(super) struct Slots {
    /// This replica opens the slots with this remainder modulo [`REPLICA_COUNT`].
    own_index: u32,
    /// The slots beyond its end have their initial entry.
    slots: Vec<Slot>,
    /// Own slots that have been closed. Some may be in use again.
    closed_slots: VecDeque<u32>,
    /// Each own slot below it has been opened.
    unused_slot: u32,
    /// The slots that no checkpoint has listed since their latest change.
    unsent_slots: VecDeque<u32>,
    /// Whether a peer or a request may be waiting for one of `unsent_slots`.
    has_urgent_change: bool,
    /// The slots whose latest change or confirmation the caller has not read.
    unread_slots: VecDeque<u32>,
    live_count: usize,
}

impl Slots {
    pub(super) fn new(own_index: u8) -> Self {
        Self {
            own_index: own_index.into(),
            slots: Vec::new(),
            closed_slots: VecDeque::new(),
            unused_slot: own_index.into(),
            unsent_slots: VecDeque::new(),
            has_urgent_change: false,
            unread_slots: VecDeque::new(),
            live_count: 0,
        }
    }

    /// Returns the entry of `index` and whether it is confirmed, unless it is the initial one.
    pub(super) fn get_entry(&self, index: u32) -> Option<(&Entry, bool)> {
        let slot = self.slots.get(index as usize).filter(|slot| slot.entry.version > 0)?;
        Some((&slot.entry, slot.is_confirmed))
    }

    /// Iterates over the entries in `range` that are not the initial one.
    pub(super) fn iter_entries(&self, range: Range<u32>) -> impl Iterator<Item = (u32, &Entry)> {
        (range.start..range.end.min(self.slots.len() as u32))
            .filter_map(|index| Some((index, self.get_entry(index)?.0)))
    }

    pub(super) fn count_live_entries(&self) -> usize {
        self.live_count
    }

    /// Merges `entry` into the slot `index`, which is below [`SLOT_COUNT`]. If a peer's witnessed frame `is_reporting`
    /// it and it is the result, that confirms it.
    pub(super) fn merge_entry(&mut self, index: u32, entry: &Entry, is_reporting: bool) {
        self.slots.resize_with(self.slots.len().max(index as usize + 1), Slot::default);
        let Some(slot) = self.slots.get_mut(index as usize) else { return };
        let merged = slot.entry.merge(entry);
        let is_changed = merged != slot.entry;
        let is_confirmed = (is_reporting && merged == *entry) || (slot.is_confirmed && !is_changed);
        if (is_changed || is_confirmed != slot.is_confirmed) && !slot.is_unread {
            slot.is_unread = true;
            self.unread_slots.push_back(index);
        }
        slot.is_confirmed = is_confirmed;
        if is_changed {
            let is_live = merged.state != State::Closed;
            self.live_count += usize::from(is_live);
            self.live_count -= usize::from(slot.entry.state != State::Closed);
            slot.entry = merged;
            if !is_live && index % REPLICA_COUNT as u32 == self.own_index {
                self.closed_slots.push_back(index);
            }
            self.queue_unsent_slot(index);
        }
    }

    /// Returns a closed slot that this replica may open, and its next version.
    pub(super) fn take_closed_slot(&mut self) -> Option<(u32, u64)> {
        loop {
            let index = self.closed_slots.pop_front().or_else(|| {
                let index = Some(self.unused_slot).filter(|index| *index < SLOT_COUNT)?;
                self.unused_slot += REPLICA_COUNT as u32;
                Some(index)
            })?;
            match self.get_entry(index) {
                None => return Some((index, 1)),
                Some((&Entry { version, state: State::Closed }, _)) if version < u64::MAX => {
                    return Some((index, version + 1));
                }
                Some(_) => {}
            }
        }
    }

    /// Makes a later checkpoint list the slot `index`.
    pub(super) fn queue_unsent_slot(&mut self, index: u32) {
        if let Some(slot) = self.slots.get_mut(index as usize) {
            self.has_urgent_change |= slot.entry.state != State::Closed;
            if !std::mem::replace(&mut slot.is_unsent, true) {
                self.unsent_slots.push_back(index);
            }
        }
    }

    pub(super) fn pop_unsent_slot(&mut self) -> Option<(u32, &Entry)> {
        let index = self.unsent_slots.pop_front()?;
        self.has_urgent_change &= !self.unsent_slots.is_empty();
        let slot = self.slots.get_mut(index as usize)?;
        slot.is_unsent = false;
        Some((index, &slot.entry))
    }

    pub(super) fn count_unsent_slots(&self) -> usize {
        self.unsent_slots.len()
    }

    pub(super) fn has_urgent_change(&self) -> bool {
        self.has_urgent_change
    }

    pub(super) fn pop_unread_slot(&mut self) -> Option<u32> {
        let index = self.unread_slots.pop_front()?;
        self.slots.get_mut(index as usize)?.is_unread = false;
        Some(index)
    }

    pub(super) fn has_unread_slots(&self) -> bool {
        !self.unread_slots.is_empty()
    }
}
