//! The interface of a call in progress.
//!
//! A task is a state machine that touches nothing but its own fields. It emits [`Command`]s, and each
//! result returns as an [`Event`].

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use nestsig_node::control::hedging::{HedgeOutcome, HedgeRequest};
use nestsig_node::fanout::{ChildId, ChildNonce, Signed};
use nestsig_records::call::{Answer, CallError, Culprit, Origin, Reservation, ResultLogger};
use nestsig_records::records::{ReservationRecord, ReservedPart, SessionOutcome};
use nestsig_wire::{AttemptId, NonceState};

use crate::blame::{Blame, Evidence, Inquiry};
use crate::durability::store_queue::{StoreReply, StoreRequest};
use crate::reservation::abandoned_attempts::AbandonedAttempt;
use crate::reservation::commitment::Commitment;
use crate::session::attempt::{Attempt, NewAttempt, SessionRequest};
use crate::session::timeline::Wait;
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
    /// It has a slot for one attempt with these nonces, which usually takes this long.
    Granted(Vec<ChildNonce>, Duration),
    /// It has spent most of its time waiting for this child.
    Delayed(ChildId),
    /// A session has waited for a slot or a nonce. It only concerns its details.
    Waited(Wait),
    Denied(Denial),
    Prepared(Result<Box<Attempt>, CallError>, Vec<ChildNonce>),
    /// A child has skipped the attempt with this number.
    Overtaken(usize),
    /// Every child has answered the attempt.
    Answered(Box<Attempt>, Signed),
    Verified(Box<SessionOutcome>),
    /// The attempt with pooled nonces and this number has failed, or a reservation's round with 0.
    Failed(usize, Box<Evidence>),
    Committed {
        result: Box<(Commitment, Option<Reservation>)>,
        is_store_ready: bool,
    },
    /// The worst state of a reserved nonce's parts.
    Queried(NonceState),
    Fetched(FetchResult),
    Listed(Result<ListedPage, CallError>),
    /// The attempt with a reserved nonce has failed.
    Unsigned(Blame),
    /// A session's fetch has waited in vain for this holder, which has been silent for this long.
    HolderSilent(Culprit, Duration),
    /// The answer to an inquiry, or the verdict on a child that fails every request while the task waits.
    Blamed(Blame),
}

/// What a fetch of a reserved nonce has found.
pub(crate) enum FetchResult {
    /// Its parts, each under the ID that its present holder knows.
    Found(Vec<ReservedPart>),
    Lost(Loss),
    /// The only holder of a part is silent. A session's fetch fails with that node instead.
    Silent,
    Unknown,
}

/// A holder lacks its part of a reserved nonce.
pub(crate) struct Loss {
    pub(crate) culprit: Culprit,
    /// Whether a peer coordinator may have consumed that part, and be about to record its session.
    pub(crate) is_provisional: bool,
}

/// A page of the children, with its labels opened.
pub(crate) struct ListedPage {
    pub(crate) nonce_ids: BTreeMap<AttemptId, String>,
    pub(crate) next_page_token: Option<AttemptId>,
}

/// Why a [`Demand`] gets no slot.
pub(crate) enum Denial {
    Overloaded(CallError),
    /// Too little time is left, after waiting for this child.
    Expired(Option<ChildId>),
    /// The hedge or retry would not help now.
    Postponed,
}

/// A request for a slot in the window of each child of a tree.
pub(crate) struct Demand {
    pub(crate) tree: Arc<Tree>,
    pub(crate) origin: Origin,
    pub(crate) need: Need,
    pub(crate) payload_bytes: usize,
    /// Whether the call has started no round yet.
    pub(crate) is_first: bool,
}

impl Demand {
    pub(crate) fn for_session(request: &SessionRequest, need: Need, is_first: bool) -> Self {
        let (tree, origin) = (request.tree.clone(), request.origin.clone());
        let payload_bytes = request.call.count_payload_bytes();
        Self { tree, origin, need, payload_bytes, is_first }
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

/// How the rounds of a reservation have ended.
pub(crate) enum ReservationResult {
    Reserved,
    /// This node has refused, and the first round had started at this time.
    Refused(Box<Culprit>, Instant),
    Undecided,
}

/// What a task asks of the tree.
pub(crate) enum TreeCommand {
    Acquire(Demand),
    /// Like `Acquire`, for as many attempts as the hedging budget allows.
    Hedge(Demand, HedgeRequest),
    /// Tells the reservations that wait for the rounds of this one how they have ended.
    FinishReserving(Demand, ReservationResult),
    SetHedgeTimer(Instant),
    RecordHedge(Arc<Tree>, HedgeOutcome),
    /// Sends an attempt in the slot that was granted for it. Reserved nonces come with the attempt ID of their reservation.
    Send(Box<Attempt>, Vec<ChildNonce>, Option<AttemptId>),
    ReturnNonces(Vec<ChildNonce>),
    /// Drops the partial signatures that this coordinator keeps for a reservation.
    RemoveReplies(Arc<Tree>, Arc<ReservationRecord>),
    /// Finds the parts of a reserved nonce, which groups rebuild if necessary. For a session it waits for absent
    /// holders. [`Event::Fetched`] follows by `deadline`.
    Fetch {
        tree: Arc<Tree>,
        nonce_id: Arc<str>,
        record: Arc<ReservationRecord>,
        deadline: Instant,
        is_for_session: bool,
    },
    /// Asks the holders of a reserved nonce for its state by a deadline.
    Query(Arc<Tree>, Arc<ReservationRecord>, Instant),
    /// Asks the children of a tree for a page of their reservations, from an attempt ID on and by a deadline.
    List(Arc<Tree>, AttemptId, Instant),
    /// Tells the signers to discard the nonce that they reserved under an attempt, in a tree or else anywhere.
    Cancel(Option<Arc<Tree>>, AttemptId),
    /// Like `Cancel`, once the store has shown that the attempt is not recorded.
    Abandon(AbandonedAttempt),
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
    DeriveKey(Arc<SessionRequest>),
    /// Computes an attempt's session values.
    Prepare(NewAttempt),
    Verify(Box<Attempt>, Signed),
    /// [`Event::ResultLogged`] follows.
    LogResult(ResultLogger),
    /// Answers the call while the task runs on.
    Answer(Box<Result<Answer, CallError>>),
    /// Sets the culprits to report if the call ends with an unknown outcome.
    SetCulprits(Vec<Culprit>),
    /// Like `SetCulprits`, also for the repeats that wait for this task.
    ShareCulprit(Culprit),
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
