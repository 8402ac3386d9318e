//! The signing requests that wait for the task of their reserved nonce.
//!
//! One task at a time works with a reserved nonce, and all identical requests share its result. The task can
//! outlast them. Its signature is then kept for the next one.

use std::collections::BTreeMap;
use std::time::Instant;

use nestsig_signer_core::IncarnationId;
use nestsig_wire::timers::Timers;

use crate::parents::{Request, ReservationKey};

#[derive(Default)]
pub(super) struct JoinedRequests {
    /// For each task, the incarnation of its nonce and its unanswered requests, which their links' limits bound.
    tasks: BTreeMap<ReservationKey, (IncarnationId, Vec<Request>)>,
    deadlines: Timers<ReservationKey>,
}

impl JoinedRequests {
    /// Returns the incarnation of the nonce `key`, if a task has that nonce.
    pub(super) fn get_incarnation(&self, key: &ReservationKey) -> Option<IncarnationId> {
        self.tasks.get(key).map(|(incarnation_id, _)| *incarnation_id)
    }

    pub(super) fn insert_request(
        &mut self,
        key: ReservationKey,
        incarnation_id: IncarnationId,
        request: Request,
    ) {
        self.deadlines.insert(request.deadline, key);
        self.tasks.entry(key).or_insert((incarnation_id, Vec::new())).1.push(request);
    }

    /// Returns the requests that the end of the task with `request` answers. With a pooled nonce, that is itself.
    pub(super) fn finish_task(
        &mut self,
        request: Request,
    ) -> impl Iterator<Item = Request> + use<> {
        let mut joined = Vec::new();
        if let Some((key, (_, requests))) =
            request.reservation.and_then(|key| self.tasks.remove_entry(&key))
        {
            requests.iter().for_each(|other| self.deadlines.remove(other.deadline, key));
            joined = requests;
        }
        request.reservation.is_none().then_some(request).into_iter().chain(joined)
    }

    /// Removes one task's requests whose deadline has passed, and returns them with the incarnation of its nonce.
    pub(super) fn pop_expired(&mut self, now: Instant) -> Option<(IncarnationId, Vec<Request>)> {
        let (incarnation_id, requests) = self.tasks.get_mut(&self.deadlines.pop_expired(now)?)?;
        Some((
            *incarnation_id,
            requests.extract_if(.., |request| request.deadline <= now).collect(),
        ))
    }

    pub(super) fn get_next_timeout(&self) -> Option<Instant> {
        self.deadlines.get_next_timeout()
    }
}
