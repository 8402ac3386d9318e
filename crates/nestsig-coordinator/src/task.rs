//! The interface of a call in progress.
//!
//! A task is a state machine that touches nothing but its own fields. It emits [`Command`]s, and each
//! result returns as an [`Event`].

use std::sync::Arc;
use std::time::{Duration, Instant};

use nestsig_node::control::hedging::HedgeRequest;
use nestsig_node::fanout::{ChildId, ChildNonce, Signed};
use nestsig_records::call::{Answer, CallError, Culprit, Origin, Reservation, ResultLogger};
use nestsig_records::records::{Consumption, ReservationRecord, SessionOutcome};
use nestsig_wire::{AttemptId, NonceState};

use crate::blame::{Blame, Evidence, Inquiry};
use crate::durability::store_queue::{StoreReply, StoreRequest};
use crate::reservation::commitment::Commitment;
use crate::session::attempt::{Attempt, NewAttempt, SessionRequest};
use crate::trees::Tree;

/// The delay before the third retry. It doubles with each further one.
const INITIAL_RETRY_DELAY: Duration = Duration::from_millis(25);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(400);

pub(crate) trait Task: Send {
    /// An answer or an error ends the task. One that has emitted [`Command::Answer`] may end with either.
    fn handle_event(&mut self, now: Instant, event: Event, commands: &mut Commands)
    -> Step<Answer>;

    /// Returns the request of a session.
    fn get_session_request(&self) -> Option<&SessionRequest> {
        None
    }

    /// Returns the child that has kept a session with pooled nonces from being signed so far.
    fn find_suspect(&self) -> Option<ChildId> {
        None
    }
}

/// `Ok(None)` while a state machine waits for a further event.
pub(crate) type Step<T> = Result<Option<T>, CallError>;

pub(crate) enum Event {
    /// Its batch is due. If it `has_waited` for another call with its session ID, that may have a record.
    Started {
        has_waited: bool,
    },
    /// It must wait for another call with its session ID. [`Event::Started`] follows.
    Queued,
    Stored(StoreReply),
    TimerFired,
    /// A hedge timer has fired. It may be one that the task no longer needs.
    HedgeDue,
    KeyDerived,
    /// The audit log has the line of the session's result.
    ResultLogged,
    Validated(Result<(), CallError>),
    /// It has a slot for one attempt with these nonces, which usually takes this long.
    Granted(Vec<ChildNonce>, Duration),
    /// It has spent most of its time waiting for this child.
    Delayed(ChildId),
    Denied(Denial),
    Prepared(Result<Box<Attempt>, CallError>, Vec<ChildNonce>),
    /// A child has skipped the attempt with this number.
    Overtaken(usize),
    /// Every child has answered the attempt.
    Answered(Box<Attempt>, Signed),
    Verified(Box<SessionOutcome>),
    /// The attempt with this number has failed, or a reservation's round with 0.
    Failed(usize, Box<Evidence>),
    Committed(Box<(Commitment, Option<Reservation>)>),
    /// The worst state of the nonce's parts, and the subtree that has lost one.
    Queried(NonceState, Option<Arc<str>>),
    Checked(CheckResult),
    /// The attempt with a reserved nonce has ended before any child was asked.
    Unsent,
    /// The attempt with a reserved nonce still waits for this child.
    Awaiting(ChildId),
    /// The node that delays the attempt with a reserved nonce, or `None` if every holder has answered that none does.
    Traced(Option<Culprit>),
    /// No other coordinator shares the record store, or an earlier task has abandoned the claim or seen it time out.
    ClaimExpired,
    /// The answer to an inquiry, or the verdict on a child that fails every request while the task waits.
    Blamed(Blame),
}

/// Whether a reserved nonce can sign now.
pub(crate) enum CheckResult {
    Ready,
    /// It may sign later.
    Unavailable(Blame),
    /// This node, at or below this child, says only that it cannot sign now. A group without checks says
    /// the same if a node below it has stopped.
    Unexplained(Culprit, ChildId),
    /// This node no longer has its part, which this consumption records.
    Lost(Culprit, Consumption),
}

/// Why a [`Demand`] gets no slot.
pub(crate) enum Denial {
    Overloaded(CallError),
    /// Too little time is left, after waiting for this child.
    Expired(Option<ChildId>),
    /// The hedge or retry would not help now.
    Postponed,
    /// A holder of the reserved nonce cannot be asked.
    Unreachable,
}

/// A request for a slot in the window of each child of a tree.
pub(crate) struct Demand {
    pub(crate) tree: Arc<Tree>,
    pub(crate) origin: Origin,
    pub(crate) need: Need,
    pub(crate) payload_bytes: usize,
    /// The call's arrival, or the end of its reserved nonce's check. No earlier time counts as overload.
    pub(crate) ready_at: Instant,
    /// Whether the call has started no round yet.
    pub(crate) is_first: bool,
}

impl Demand {
    pub(crate) fn for_session(request: &SessionRequest, need: Need, is_first: bool) -> Self {
        let (tree, origin) = (request.tree.clone(), request.origin.clone());
        let (payload_bytes, ready_at) = (request.call.count_payload_bytes(), origin.opened_at);
        Self { tree, origin, need, payload_bytes, ready_at, is_first }
    }
}

pub(crate) enum Need {
    /// Up to this many attempts with pooled nonces. Each is an [`Event::Granted`].
    PooledNonces(usize),
    /// One attempt with the nonce of this reservation.
    ReservedNonce(Arc<ReservationRecord>),
    /// A round that reserves a nonce. It ends with [`Event::Committed`] or [`Event::Failed`].
    Reservation { nonce_id: Arc<str>, channel: u32 },
}

/// What a task asks of the tree.
pub(crate) enum TreeCommand {
    Acquire(Demand),
    /// Like `Acquire`, for as many attempts as the hedging budget allows.
    Hedge(Demand, HedgeRequest),
    SetHedgeTimer(Instant),
    /// Sends an attempt in the slot that was granted for it.
    Send(Box<Attempt>, Vec<ChildNonce>),
    /// Like `Send`, for the attempt with a reserved nonce, which has a deadline of its own.
    SendClaimed(Box<Attempt>, Vec<ChildNonce>, Instant),
    /// Asks for [`Event::Awaiting`], if the task has an unfinished round.
    FindAwaitedChild,
    ReturnNonces(Vec<ChildNonce>),
    /// Asks the holders of a reserved nonce whether it can sign a request now. [`Event::Checked`] follows by a deadline.
    Check {
        request: Arc<SessionRequest>,
        record: Arc<ReservationRecord>,
        deadline: Instant,
        /// Whether an earlier attempt has ended without an outcome, so that a holder's kept reply counts too.
        is_takeover: bool,
    },
    /// Like `Check`, without a request, for a nonce that a query has found lost.
    DiagnoseLoss(Arc<Tree>, Arc<ReservationRecord>, Instant),
    /// Asks the holders of a reserved nonce by a deadline which node delays an attempt. [`Event::Traced`] may follow.
    Trace(Arc<Tree>, Arc<ReservationRecord>, AttemptId, Instant),
    /// Probes a child of a tree if it supplies no nonces, for a call that gives the tree this timeout.
    Probe(Arc<Tree>, ChildId, Duration),
    /// Asks the holders of a reserved nonce for its state by a deadline.
    Query(Arc<Tree>, Arc<ReservationRecord>, Instant),
    /// Tells the signers to discard the nonce that they reserved under an attempt, in a tree or else anywhere.
    Cancel(Option<Arc<Tree>>, AttemptId),
    /// Cancels every attempt of `owner` to reserve `nonce_id`, recorded or not, in `tree` or else anywhere.
    CancelFamily {
        tree: Option<Arc<Tree>>,
        owner: Arc<str>,
        nonce_id: Arc<str>,
    },
    Blame(Inquiry),
}

pub(crate) enum Command {
    Tree(TreeCommand),
    Store(StoreRequest),
    SetTimer(Instant),
    /// Like `SetTimer`, unless [`Event::ClaimExpired`] holds for the claim with this attempt ID.
    WaitForPeer(AttemptId, Instant),
    /// Remembers that no later task needs to wait for the claim with this attempt ID.
    RecordExpiredClaim(AttemptId),
    DeriveKey(Arc<SessionRequest>),
    /// Checks the request's key and the counterparty's part against the reserved nonce.
    Validate(Arc<SessionRequest>, Arc<ReservationRecord>),
    /// Computes an attempt's session values.
    Prepare(NewAttempt),
    Verify(Box<Attempt>, Signed),
    /// Adds another run's attempt to the call's audit entry. A signer logs only the first one that it signs.
    RecordAttempt(AttemptId),
    /// [`Event::ResultLogged`] follows.
    LogResult(ResultLogger),
    /// Answers the call while the task runs on.
    Answer(Box<Result<Answer, CallError>>),
    /// Sets the culprits to report if the call ends with an unknown outcome.
    SetCulprits(Vec<Culprit>),
    /// Like `SetCulprits`, also for the repeats that wait for this task.
    ShareCulprit(Option<Culprit>),
    Count(Counter),
}

#[derive(Clone, Copy)]
pub(crate) enum Counter {
    SignedSessions,
    FailedSessions,
    LostReservations,
    Attempts,
    Hedges,
}

/// The commands that one event causes, in order.
pub(crate) type Commands = Vec<Command>;

impl From<TreeCommand> for Command {
    fn from(command: TreeCommand) -> Self {
        Self::Tree(command)
    }
}

impl From<StoreRequest> for Command {
    fn from(request: StoreRequest) -> Self {
        Self::Store(request)
    }
}

/// Returns the pause after `failure_count` failures in a row. Each round uses a nonce at every signer, so
/// only the retries that a restart or a failover needs are immediate.
pub(crate) fn compute_retry_delay(failure_count: u32) -> Duration {
    let exponent = failure_count.checked_sub(3);
    exponent.map_or(Duration::ZERO, |exponent| {
        INITIAL_RETRY_DELAY.saturating_mul(2u32.saturating_pow(exponent)).min(MAX_RETRY_DELAY)
    })
}
