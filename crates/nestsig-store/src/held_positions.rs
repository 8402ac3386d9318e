//! The positions whose bookmarks a child has confirmed to this coordinator or to a peer.
//!
//! While no child is reachable or the store is full, they decide which records can be returned.

use std::collections::{HashMap, VecDeque};

use bytes::Bytes;

use crate::reserved::Position;

/// Exceeds the bookmarks that can be published before a silent link closes.
const MAX_UNCONFIRMED_POSITIONS: usize = 4096;

#[derive(Default)]
pub(crate) struct HeldPositions {
    time_ms_by_issuer: HashMap<u64, u64>,
    /// This process's published positions that no child has confirmed, with their attempts.
    unconfirmed_positions: VecDeque<(u64, Position)>,
}

impl HeldPositions {
    /// Records the `position` that `attempt` publishes. Attempts must grow.
    pub(crate) fn record_attempt(&mut self, attempt: u64, position: Position) {
        if self.unconfirmed_positions.len() == MAX_UNCONFIRMED_POSITIONS {
            self.unconfirmed_positions.pop_front();
        }
        self.unconfirmed_positions.push_back((attempt, position));
    }

    pub(crate) fn confirm_attempt(&mut self, attempt: u64) {
        while let Some((_, position)) =
            self.unconfirmed_positions.pop_front_if(|(other, _)| *other <= attempt)
        {
            self.insert_position(position);
        }
    }

    pub(crate) fn insert_position(&mut self, Position { time_ms, issuer }: Position) {
        let last_time_ms = self.time_ms_by_issuer.entry(issuer).or_default();
        *last_time_ms = time_ms.max(*last_time_ms);
    }

    pub(crate) fn get_position(&self, issuer: u64) -> Option<Position> {
        Some(Position { time_ms: *self.time_ms_by_issuer.get(&issuer)?, issuer })
    }

    /// Returns the key of each issuer's last position.
    pub(crate) fn list_keys(&self) -> impl Iterator<Item = Bytes> {
        let entries = self.time_ms_by_issuer.iter();
        entries.map(|(&issuer, &time_ms)| Position { time_ms, issuer }.to_key())
    }
}
