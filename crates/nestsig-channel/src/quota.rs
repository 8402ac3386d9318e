//! At a full quota, gives the slot that a commitment frees back to its channel, not to a new funding.

use std::collections::{BTreeSet, HashMap};
use std::time::Duration;

use nestsig_client::{Error as ServiceError, ErrorCode};
use tokio::sync::watch;
use tokio::time::Instant;

use crate::service::has_reason;

/// For how long a refused reservation keeps its priority without being repeated.
const PRIORITY_DURATION: Duration = Duration::from_secs(30);

/// The reservations of fundings that have a commitment.
#[derive(Default)]
struct Reservations {
    /// Whether any reservation has met the quota.
    has_met_quota: bool,
    next_ticket: u64,
    pending_tickets: BTreeSet<u64>,
    refusal_times_by_nonce_id: HashMap<String, Instant>,
}

#[derive(Default)]
pub(crate) struct Quota(watch::Sender<Reservations>);

impl Quota {
    /// Runs `reservation`, which must not be cancelled.
    pub(crate) async fn observe_reservation<T>(
        &self,
        nonce_id: &str,
        has_priority: bool,
        reservation: impl Future<Output = Result<T, ServiceError>>,
    ) -> Result<T, ServiceError> {
        let mut ticket = 0;
        self.0.send_if_modified(|state| {
            (ticket, state.next_ticket) = (state.next_ticket, state.next_ticket + 1);
            state.pending_tickets.extend(has_priority.then_some(ticket));
            false
        });
        let result = reservation.await;
        let is_refused = result.as_ref().is_err_and(|error| has_reason(error, "quota_exceeded"));
        self.0.send_if_modified(|state| {
            state.has_met_quota |= is_refused;
            if is_refused && has_priority {
                state.refusal_times_by_nonce_id.insert(nonce_id.into(), Instant::now());
            } else if result.is_ok() {
                state.refusal_times_by_nonce_id.remove(nonce_id);
            }
            state.pending_tickets.remove(&ticket)
        });
        result
    }

    /// Fails while a reservation with priority lacks a slot. A new funding calls it before and after
    /// its own reservations.
    pub(crate) async fn check_spare_slot(&self) -> Result<(), ServiceError> {
        let end_ticket = self.0.borrow().next_ticket;
        let has_results = |state: &Reservations| {
            !state.has_met_quota || state.pending_tickets.range(..end_ticket).next().is_none()
        };
        drop(self.0.subscribe().wait_for(has_results).await);
        let mut refused_count = 0;
        self.0.send_if_modified(|Reservations { refusal_times_by_nonce_id: times, .. }| {
            times.retain(|_, refused_at| refused_at.elapsed() < PRIORITY_DURATION);
            refused_count = times.len();
            false
        });
        if refused_count > 0 {
            let message = format!(
                "a signer's quota of reservations is full, and open channels need {refused_count}"
            );
            return Err(ServiceError::new(ErrorCode::Overloaded, message));
        }
        Ok(())
    }
}
