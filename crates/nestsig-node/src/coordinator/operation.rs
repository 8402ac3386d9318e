//! The state machines of all calls but those that run a session.

use std::time::Instant;

use nestsig_musig::{PublicKey, PublicNonce};
use rustc_hash::FxHashMap;

use super::blame::Suspicion;
use super::call::{Answer, CallError};
use super::context::Context;
use super::pending_calls::CallId;
use super::store_queue::StoreReply;
use crate::fanout::{ChildNonce, Outcome};

/// The result of the one thing that an operation waits for.
#[derive(Debug)]
pub(super) enum OperationEvent {
    Stored(StoreReply),
    RoundFinished(Outcome),
    NonceAggregated(Vec<ChildNonce>, Option<Box<(PublicKey, PublicNonce)>>),
    ReportOpened(Option<Box<Suspicion>>),
    TimerFired,
}

/// The state of an operation after an event.
pub(super) enum Progress {
    Pending,
    Answered(Box<Answer>),
    /// The operation has answered its call, or passed it to another operation.
    Finished,
}

impl From<Answer> for Progress {
    fn from(answer: Answer) -> Self {
        Self::Answered(Box::new(answer))
    }
}

/// An error answers the call and ends the operation.
pub(super) type StepResult = Result<Progress, CallError>;

pub(super) trait Operation: Send {
    fn handle_event(
        &mut self,
        now: Instant,
        event: OperationEvent,
        context: &mut Context,
    ) -> StepResult;
}

/// The operations that wait for an event. One may outlive its call.
pub(super) type Operations = FxHashMap<CallId, Box<dyn Operation>>;
