//! Remembers recent cancellations, because one can precede the nonce that it cancels: the commit
//! request may still be in a job, or in transit on an earlier link.

use std::collections::BTreeMap;

use nestsig_wire::AttemptId;
use nestsig_wire::reservation_id::get_attempt_family;

use super::Request;
use crate::recent_set::RecentSet;

/// Four seconds of releases at 4,000 per second, which is how long a silent link stays open.
const CAPACITY: usize = 16_384;

/// The parent's index and the attempt of each of the latest cancellations.
pub(super) type RecentCancellations = RecentSet<(usize, AttemptId), CAPACITY>;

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
