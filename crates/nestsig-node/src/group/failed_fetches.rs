//! The latest fetches that have found no part.
//!
//! A parent then asks this group's siblings, and its own siblings ask this group again. Without these results,
//! the replicas of each level would multiply the searches below them.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use rustc_hash::FxHashMap;

use crate::fanout::Fault;
use crate::parents::FetchKey;

/// It covers the searches of the parent's other replicas, and delays the discovery of a returned holder by as much.
const RESULT_LIFETIME: Duration = Duration::from_millis(100);
/// With a report each, they take about 16 MiB.
const MAX_RESULT_COUNT: usize = 16_384;

#[derive(Clone)]
pub(super) enum FetchFailure {
    Lost(Fault),
    Failed(Fault),
    Silent,
    Unknown,
}

#[derive(Default)]
pub(super) struct FailedFetches {
    results: FxHashMap<FetchKey, FetchFailure>,
    expiries: VecDeque<(Instant, FetchKey)>,
}

impl FailedFetches {
    pub(super) fn insert_result(&mut self, now: Instant, key: FetchKey, failure: FetchFailure) {
        self.remove_expired(now);
        if self.results.insert(key, failure).is_none() {
            self.expiries.push_back((now + RESULT_LIFETIME, key));
        }
    }

    pub(super) fn find_result(&mut self, now: Instant, key: &FetchKey) -> Option<FetchFailure> {
        self.remove_expired(now);
        self.results.get(key).cloned()
    }

    fn remove_expired(&mut self, now: Instant) {
        while let Some((_, key)) = (self.expiries).pop_front_if(|(expires_at, _)| {
            *expires_at <= now || self.results.len() > MAX_RESULT_COUNT
        }) {
            self.results.remove(&key);
        }
    }
}
