//! The insertion of a record that cannot be computed again.
//!
//! It is repeated until the store has answered, also past the call's deadline.

use std::time::Instant;

use nestsig_records::call::CallError;
use nestsig_records::records::StoredRecord;

use crate::durability::store_queue::{StoreReply, StoreRequest};
use crate::task::{Command, Commands, Event, compute_retry_delay};

pub(crate) struct RetriedInsertion {
    request: StoreRequest,
    failure_count: u32,
    /// `None` while a write is in progress.
    retry_at: Option<Instant>,
}

impl RetriedInsertion {
    pub(crate) fn start<R: StoredRecord>(id: &str, record: &R, commands: &mut Commands) -> Self {
        let request = StoreRequest::insert_record(id, record);
        commands.push(request.clone().into());
        Self { request, failure_count: 0, retry_at: None }
    }

    /// Returns whether `reply` has the inserted record, and no other one.
    pub(crate) fn is_stored(&self, reply: &StoreReply) -> bool {
        matches!(&self.request, StoreRequest::Insert(_, value) if reply.get_value() == Some(value))
    }

    /// Returns the store's reply once a write has succeeded.
    pub(crate) fn handle_event(
        &mut self,
        now: Instant,
        event: Event,
        commands: &mut Commands,
    ) -> Option<StoreReply> {
        match event {
            Event::Stored(reply) => {
                let Some(error) = reply.get_error() else { return Some(reply) };
                self.failure_count = self.failure_count.saturating_add(1);
                self.retry_at = Some(schedule_retry(now, self.failure_count, error, commands));
            }
            Event::TimerFired if self.retry_at.is_some_and(|retry_at| retry_at <= now) => {
                self.retry_at = None;
                commands.push(self.request.clone().into());
            }
            _ => {}
        }
        None
    }
}

/// Sets the timer that follows the store's `failure_count`-th `error`, and returns its time. After the immediate
/// retries the call is answered with that error, so that its client can turn to another coordinator.
pub(super) fn schedule_retry(
    now: Instant,
    failure_count: u32,
    error: &CallError,
    commands: &mut Commands,
) -> Instant {
    let delay = compute_retry_delay(failure_count);
    if !delay.is_zero() {
        commands.push(Command::Answer(Box::new(Err(error.clone()))));
    }
    commands.push(Command::SetTimer(now + delay));
    now + delay
}
