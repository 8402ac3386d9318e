//! The part of the rate limit that passed checks have promised to their signing requests.
//!
//! A booking is no token: the request still waits for one, ahead of those with pooled nonces. Bookings keep
//! that wait below the timeout of an attempt, even if every booked request arrives at once.
//!
//! A request may wait for another signer for seconds after its booking. Bookings therefore leave the backlog at
//! the limit's rate, which admits such requests at that rate. At most [`BOOKING_LIFETIME`] of it is then booked
//! beyond the backlog, since a coordinator repeats a check that took longer. A repeated check therefore keeps
//! only a booking that is still in the backlog, and otherwise needs a new one.
//!
//! A check needs a booking at every limited signer. Full signers that each booked the next check to arrive would book
//! different ones, and pass none. A check therefore has a *rank* that is the same at every signer, and is booked
//! only if the backlog has room for it after that share of its tree's recent refusals. All signers thus select
//! the checks of the lowest ranks, each as many as its limit allows.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use nestsig_wire::timers::Timers;
use nestsig_wire::{AttemptId, KeyBytes, NonceId, RequestHeader};

use super::policy::Backlog;
use crate::control::estimators::RateEstimate;
use crate::control::margins::BOOKING_LIFETIME;

/// A booking needs a backlog within this, of which the bucket absorbs one second.
const MAX_BACKLOG: Duration = Duration::from_secs(3);
/// The same without the bookings of other trees. A tree that waits for another signer thus leaves some.
const MAX_TREE_BACKLOG: Duration = Duration::from_secs(2);
/// Beyond this backlog, bookings leave half of the rate to requests with pooled nonces,
const MAX_UNPACED_BACKLOG: Duration = Duration::from_millis(500);
/// if one has arrived within this time.
const POOLED_DEMAND_LIFETIME: Duration = Duration::from_secs(2);
/// Paced bookings may be this early.
const PACING_TOLERANCE: Duration = Duration::from_millis(500);

#[derive(Clone, Copy)]
struct Booking {
    tree_key: KeyBytes,
    /// When it leaves the backlog.
    drained_at: Instant,
    expires_at: Instant,
}

#[derive(Default)]
pub(super) struct Bookings {
    bookings: BTreeMap<NonceId, Booking>,
    expiries: Timers<NonceId>,
    tree_counts: BTreeMap<KeyBytes, usize>,
    /// By tree, so that one tree's backlog of checks does not displace another's.
    refusal_rates: BTreeMap<KeyBytes, RateEstimate>,
    /// When the limit would have signed every booked request, had each arrived at once.
    drained_at: Option<Instant>,
    pooled_request_at: Option<Instant>,
    next_paced_at: Option<Instant>,
}

impl Bookings {
    /// Returns whether `nonce_id` has a booking, or gets one behind `backlog` for the check with `header`.
    pub(super) fn book(
        &mut self,
        now: Instant,
        nonce_id: NonceId,
        &RequestHeader { tree_key, attempt_id, .. }: &RequestHeader,
        backlog: Backlog,
    ) -> bool {
        while let Some(expired_id) = self.expiries.pop_expired(now) {
            self.remove_booking(&expired_id);
        }
        let expires_at = now + BOOKING_LIFETIME;
        let booking = self.bookings.get(&nonce_id).copied();
        self.remove_booking(&nonce_id);
        if let Some(booking) = booking.filter(|booking| now < booking.drained_at) {
            self.insert_booking(nonce_id, Booking { expires_at, ..booking });
            return true;
        }
        let tree_count = self.tree_counts.get(&tree_key).copied().unwrap_or_default();
        let undrained_time = self.drained_at.map_or(Duration::ZERO, |time| time - now);
        let [tree_time, total_time] = [tree_count, self.bookings.len()]
            .map(|count| undrained_time.min(backlog.interval * count as u32));
        let [tree_backlog, total_backlog] =
            [tree_time, total_time].map(|time| backlog.add_requests(1) + time);
        let is_paced = tree_backlog > MAX_UNPACED_BACKLOG
            && self.pooled_request_at.is_some_and(|time| now < time + POOLED_DEMAND_LIFETIME);
        let paced_at = self.next_paced_at.map_or(now, |time| time.max(now));
        let refusal_rate = self.refusal_rates.entry(tree_key).or_default();
        let refusal_count = refusal_rate.get_rate(now) * RateEstimate::TIME_CONSTANT_S;
        // One of them may be this request's own.
        let competitor_count = (refusal_count - 1.0).max(0.0);
        let headroom = backlog.interval.mul_f64(competitor_count * get_rank(&attempt_id));
        if tree_backlog + headroom > MAX_TREE_BACKLOG
            || total_backlog + headroom > MAX_BACKLOG
            || is_paced && paced_at + 2 * headroom > now + PACING_TOLERANCE
        {
            refusal_rate.record_events(now, 1);
            return false;
        }
        if is_paced {
            self.next_paced_at = Some(paced_at + 2 * backlog.interval);
        }
        let drained_at = now + total_time + backlog.interval;
        self.drained_at = Some(drained_at);
        self.insert_booking(nonce_id, Booking { tree_key, drained_at, expires_at });
        true
    }

    pub(super) fn record_pooled_request(&mut self, now: Instant) {
        self.pooled_request_at = Some(now);
    }

    pub(super) fn remove_booking(&mut self, nonce_id: &NonceId) {
        let Some(Booking { tree_key, expires_at, .. }) = self.bookings.remove(nonce_id) else {
            return;
        };
        self.expiries.remove(expires_at, *nonce_id);
        match self.tree_counts.get_mut(&tree_key) {
            Some(count @ 2..) => *count -= 1,
            _ => _ = self.tree_counts.remove(&tree_key),
        }
    }

    fn insert_booking(&mut self, nonce_id: NonceId, booking: Booking) {
        self.bookings.insert(nonce_id, booking);
        self.expiries.insert(booking.expires_at, nonce_id);
        *self.tree_counts.entry(booking.tree_key).or_default() += 1;
    }
}

/// Returns a uniform value from 0 to 1. The coordinator draws the end of a check's ID at random, and groups forward it.
fn get_rank(&[.., high_byte, low_byte]: &AttemptId) -> f64 {
    f64::from(u16::from_be_bytes([high_byte, low_byte])) / f64::from(u16::MAX)
}
