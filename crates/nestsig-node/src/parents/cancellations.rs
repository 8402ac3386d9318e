//! Remembers recent cancellations, because one can precede the nonce that it cancels: the commit
//! request may still be in a job, or in transit on an earlier link.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use super::Request;
use crate::wire::AttemptId;
use crate::wire::reservation_id::get_attempt_family;

/// Four seconds of releases at 4,000 per second, which is how long a silent link stays open.
const CAPACITY: usize = 16_384;

/// The parent's index and the attempt of each of the latest cancellations.
#[derive(Default)]
pub(super) struct RecentCancellations {
    keys: BTreeSet<(usize, AttemptId)>,
    insertion_order: VecDeque<(usize, AttemptId)>,
}

impl RecentCancellations {
    pub(super) fn insert(&mut self, parent_index: usize, attempt_id: AttemptId) {
        if self.keys.insert((parent_index, attempt_id)) {
            self.insertion_order.push_back((parent_index, attempt_id));
        }
        if let Some(oldest) = self.insertion_order.pop_front_if(|_| self.keys.len() > CAPACITY) {
            self.keys.remove(&oldest);
        }
    }

    pub(super) fn contains(&self, parent_index: usize, attempt_id: AttemptId) -> bool {
        self.keys.contains(&(parent_index, attempt_id))
    }
}

/// The parent's index and the number of unanswered requests, for each family that awaits a reservation.
#[derive(Default)]
pub(super) struct PendingReservations(BTreeMap<AttemptId, (usize, usize)>);

impl PendingReservations {
    pub(super) fn get_parent(&self, attempt_id: &AttemptId) -> Option<usize> {
        self.0.get(&get_attempt_family(attempt_id)).map(|(parent_index, _)| *parent_index)
    }

    pub(super) fn insert(&mut self, request: &Request) {
        if request.creates_reservation {
            self.0
                .entry(get_attempt_family(&request.header.attempt_id))
                .or_insert((request.account.parent_index, 0))
                .1 += 1;
        }
    }

    pub(super) fn remove(&mut self, request: &Request) {
        if request.creates_reservation
            && let Some((_, count)) =
                self.0.get_mut(&get_attempt_family(&request.header.attempt_id))
        {
            *count -= 1;
            if *count == 0 {
                self.0.remove(&get_attempt_family(&request.header.attempt_id));
            }
        }
    }
}
