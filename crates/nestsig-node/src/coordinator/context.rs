//! What the state machines of sessions and other operations act on.

use std::time::Instant;

use rand::RngExt;
use rand_chacha::ChaCha20Rng;

use super::admission::Admission;
use super::attempt::{Attempt, AttemptQueue};
use super::blame::Blame;
use super::hedging::Hedging;
use super::intake::Intake;
use super::operation::Operations;
use super::pending_calls::{CallId, PendingCalls};
use super::reservation::Commitment;
use super::session::SessionIndex;
use super::starvation::Starvation;
use super::store_queue::StoreQueue;
use super::trees::{Tree, Trees};
use super::warm_up::WarmUp;
use crate::fanout::{ChildId, Fanout, RoundHeader};
use crate::timers::Timers;

/// The state machine that receives the result of a store operation, a timer or a job.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Owner {
    Session(SessionIndex),
    Operation(CallId),
    Probe(ChildId),
}

/// The purpose of a round.
pub(super) enum Round {
    Attempt(Box<Attempt>),
    Operation(CallId),
    Probe(ChildId),
}

/// The facilities that all operations share. None calls back: each result arrives as an event.
pub(super) struct Context {
    pub(super) trees: Trees,
    pub(super) fanout: Fanout<Round>,
    pub(super) store: StoreQueue,
    pub(super) calls: PendingCalls,
    pub(super) operations: Operations,
    pub(super) intake: Intake,
    pub(super) starvation: Starvation,
    pub(super) admission: Admission,
    pub(super) hedging: Hedging,
    pub(super) warm_up: WarmUp,
    pub(super) timers: Timers<(u64, Owner)>,
    pub(super) timer_count: u64,
    pub(super) session_deadlines: Timers<SessionIndex>,
    pub(super) attempts: AttemptQueue,
    pub(super) commitments: Vec<Commitment>,
    /// Opening a report takes a key exchange per level, so it runs as a job.
    pub(super) blame_requests: Vec<(Owner, Blame)>,
    pub(super) rng: ChaCha20Rng,
    pub(super) signed_count: u64,
    pub(super) failed_count: u64,
}

impl Context {
    pub(super) fn create_round_header(&mut self, tree: &Tree, deadline: Instant) -> RoundHeader {
        let attempt_id = self.rng.random::<u128>().to_le_bytes();
        RoundHeader { attempt_id, tree_key: tree.key_bytes, deadline }
    }

    pub(super) fn set_timer(&mut self, due_at: Instant, owner: Owner) {
        self.timer_count += 1;
        self.timers.insert(due_at, (self.timer_count, owner));
    }
}
