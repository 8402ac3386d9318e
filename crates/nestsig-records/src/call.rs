//! The calls that a coordinator answers, independent of the transport.
//!
//! The API servers parse and authorize. The coordinator checks IDs, lengths, ranges and names.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use nestsig_musig::{KeySelector, PartialSignature, PublicKey};
use nestsig_wire::report::{Reason, UNDISCLOSED};
use nestsig_wire::reservation_id::InstallationId;
use nestsig_wire::{AttemptId, Epoch};

use crate::records::SessionRecord;

/// The timeout of a call that gives none.
pub const DEFAULT_TIMEOUT: Duration = Duration::from_secs(2);
/// A shorter timeout leaves no time to attribute a failure.
pub const MIN_TIMEOUT: Duration = Duration::from_millis(100);
/// The longest timeout.
pub const MAX_TIMEOUT: Duration = Duration::from_secs(60);

/// A client's request. Each variant names the [`Answer`] that it gets.
#[derive(Clone, Debug)]
#[expect(missing_docs, reason = "the variants document their fields")]
pub enum Call {
    /// [`Answer::Key`]: the key that `selector` selects in `tree`.
    GetKey { tree: String, selector: KeySelector },
    /// [`Answer::Key`]: the funding key of `channel` in `tree`.
    GetFundingKey { tree: String, channel: u32 },
    /// [`Answer::Session`]: signs, or repeats the recorded outcome.
    Sign(SignCall),
    /// [`Answer::Session`]: the recorded outcome.
    GetSession { session_id: String },
    /// [`Answer::Session`]: the recorded outcome, if it is that of this request. It never signs.
    LookUpRequest(SignCall),
    /// [`Answer::Explanation`]: the session's record.
    ExplainSession { session_id: String },
    /// [`Answer::Erased`]: replaces a recorded result with a tombstone.
    EraseSession { session_id: String },
    /// [`Answer::Reservation`]: reserves a nonce for a counterparty, or repeats the recorded one.
    ReserveNonce { nonce_id: String, tree: String, channel: u32 },
    /// [`Answer::ReservationState`]: asks the signers whether they still hold a reserved nonce.
    GetNonce { nonce_id: String },
    /// [`Answer::ReservationState`]: discards a reserved nonce, unless a session consumed it.
    ReleaseNonce { nonce_id: String },
    /// [`Answer::NoncePage`]: the reservations that the nodes of `tree` hold, from `page_token` on.
    ListNonces { tree: String, page_token: AttemptId },
    /// [`Answer::NonceEpoch`]: a value that changes whenever reservations of `tree` may be lost or at risk.
    GetNonceEpoch { tree: String },
    /// [`Answer::Status`]: the health of the caller's trees.
    GetStatus,
}

/// A request for a signature. With a counterparty in `selector` it is the counterparty call.
#[derive(Clone, Debug)]
pub struct SignCall {
    /// The idempotency key. Both signing calls share one namespace.
    pub session_id: String,
    /// The tree's name.
    pub tree: String,
    /// Selects the root key.
    pub selector: KeySelector,
    /// Signed exactly as given.
    pub message: Bytes,
    /// Passed to the signers' policies.
    pub policy_data: Bytes,
    /// If present, it must be the selected x-only key.
    pub expected_public_key: Option<[u8; 32]>,
    /// Counterparty call only: the reservation to consume, instead of a fresh nonce.
    pub nonce_id: Option<String>,
    /// Counterparty call only: checked before the reserved nonce is consumed.
    pub counterparty_partial_signature: Option<PartialSignature>,
}

impl Call {
    /// Returns the session or nonce ID that it concerns.
    pub fn get_id(&self) -> Option<&str> {
        match self {
            Self::Sign(call) | Self::LookUpRequest(call) => Some(&call.session_id),
            Self::GetSession { session_id }
            | Self::ExplainSession { session_id }
            | Self::EraseSession { session_id } => Some(session_id),
            Self::ReserveNonce { nonce_id, .. }
            | Self::GetNonce { nonce_id }
            | Self::ReleaseNonce { nonce_id } => Some(nonce_id),
            Self::GetKey { .. }
            | Self::GetFundingKey { .. }
            | Self::ListNonces { .. }
            | Self::GetNonceEpoch { .. }
            | Self::GetStatus => None,
        }
    }
}

impl SignCall {
    /// Returns the bytes of its message and policy data.
    pub fn count_payload_bytes(&self) -> usize {
        self.message.len() + self.policy_data.len()
    }
}

/// The authenticated client behind a call.
#[derive(Debug, Default)]
pub struct Caller {
    /// The client's name. Only the client that created a record can erase or release it.
    pub name: Arc<str>,
    /// The names of the trees that it may use, or `None` for all. It may use a key only if this
    /// has all of the key's names.
    pub trees: Option<std::collections::HashSet<String>>,
    /// The other clients whose records it may read.
    pub readable_owners: Vec<String>,
    /// The other clients whose reservations it may release.
    pub releasable_owners: Vec<String>,
    /// All clients that may reserve nonces, in the configured order. Each of several must leave some quota.
    pub reserving_clients: Arc<[Arc<str>]>,
}

impl Caller {
    /// Returns whether it may release the reservations of the client `owner`.
    pub fn can_release_nonces_of(&self, owner: &str) -> bool {
        *self.name == *owner || self.releasable_owners.iter().any(|name| name == owner)
    }

    /// Returns whether it may read the records of the client `owner`.
    pub fn can_read_records_of(&self, owner: &str) -> bool {
        *self.name == *owner || self.readable_owners.iter().any(|name| name == owner)
    }
}

/// The result of a call that succeeded.
#[derive(Clone, Debug, PartialEq)]
pub enum Answer {
    /// A public key.
    Key(PublicKey),
    /// A durably recorded result.
    Session(SessionResult),
    /// A session's ID and record. Its result must not reach the client.
    Explanation(Box<(String, SessionRecord)>),
    /// The session has a tombstone.
    Erased,
    /// A durably recorded reservation.
    Reservation(Reservation),
    /// A reservation and its current state.
    ReservationState(Reservation, ReservationState, ReservationDetails),
    /// Nonce IDs, and the token of the next page unless this is the last.
    NoncePage(Vec<String>, Option<AttemptId>),
    /// The tree's current nonce epoch.
    NonceEpoch(Epoch),
    /// Health as far as the caller may see it.
    Status(Vec<TreeStatus>),
}

/// What a session produced.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SessionResult {
    /// The x-only root key.
    pub public_key: [u8; 32],
    /// The BIP-340 signature. Absent only for a counterparty call without the counterparty's part.
    pub signature: Option<[u8; 64]>,
    /// Counterparty call only: the tree's public nonce and partial signature.
    pub partial: Option<([u8; 66], [u8; 32])>,
}

/// What the counterparty needs from a reserved nonce.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Reservation {
    /// The tree's key in the channel's 2-of-2.
    pub funding_key: [u8; 33],
    /// The tree's BIP-327 public nonce.
    pub public_nonce: [u8; 66],
}

impl Reservation {
    /// Returns `funding_key`, unless it is zero: the nonce has signed, and only its tree can derive the key.
    pub fn get_funding_key(&self) -> Option<[u8; 33]> {
        Some(self.funding_key).filter(|key| *key != [0; _])
    }
}

/// What a query tells about a reservation besides its state.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ReservationDetails {
    /// The tree of its funding key. It has none if no tree with its key is configured, since the recorded name
    /// may now have another key.
    pub tree: Option<Arc<str>>,
    /// The channel of its funding key.
    pub channel: u32,
    /// Whether the only holder of a part is silent or cordoned.
    pub is_at_risk: bool,
}

/// The state of a reservation.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ReservationState {
    /// Every signer holds its part.
    Live,
    /// A node did not answer, and none reported a loss.
    Unknown,
    /// A holder no longer has its part, for example after a restart.
    Lost,
    /// The session with this ID consumed it.
    Consumed(String),
    /// The client released it.
    Released,
}

/// A subtree that is responsible for a failure.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Culprit {
    /// Node names from a child of the top node downwards. Empty for the counterparty or the coordinator.
    pub path: Vec<String>,
    /// What it did or failed to do.
    pub reason: CulpritReason,
    /// With the reason `undisclosed`: the rest of the report, for the last node's own auditor.
    pub sealed_report: Option<Bytes>,
}

impl Culprit {
    /// Names the subtree at `path`.
    pub fn new(path: Vec<String>, reason: impl Into<CulpritReason>) -> Self {
        Self { path, reason: reason.into(), sealed_report: None }
    }
}

/// Why a call names a culprit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CulpritReason {
    /// What the node or its parent found.
    Reported(Reason),
    /// The call waited for it, and there is no evidence of a fault.
    Late,
    /// Its part of the reserved nonce had signed, but was lost or released before the session was recorded.
    Interrupted,
    /// It has sealed its finding to another auditor, or sent a malformed report.
    Undisclosed,
    /// The counterparty's partial signature does not verify.
    InvalidCounterpartySignature,
}

impl CulpritReason {
    /// Returns whether it holds for one request only, and so is no evidence for another call.
    pub fn concerns_request(self) -> bool {
        matches!(
            self,
            Self::Reported(Reason::Refused | Reason::Conflict) | Self::InvalidCounterpartySignature
        )
    }

    /// Returns the name in the API and in records.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Reported(reason) => reason.as_str(),
            Self::Late => "late",
            Self::Interrupted => "interrupted",
            Self::Undisclosed => UNDISCLOSED,
            Self::InvalidCounterpartySignature => "invalid_counterparty_partial_signature",
        }
    }
}

impl From<Reason> for CulpritReason {
    fn from(reason: Reason) -> Self {
        Self::Reported(reason)
    }
}

/// Parses a recorded name. One that only a later version knows is undisclosed.
impl From<&str> for CulpritReason {
    fn from(name: &str) -> Self {
        let mut reasons =
            Reason::ALL.map(Self::Reported).into_iter().chain([Self::Late, Self::Interrupted]);
        reasons.find(|reason| reason.as_str() == name).unwrap_or(Self::Undisclosed)
    }
}

impl std::fmt::Display for CulpritReason {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(self.as_str())
    }
}

/// The class of a call's error.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ErrorCode {
    /// For a session, recorded: this ID will never have a signature.
    Failed,
    /// Recorded: a restart erased the session's reserved nonce.
    NonceLost,
    /// The result was erased.
    Erased,
    /// The ID is older than the retention horizon, and has no record.
    Expired,
    /// The ID is recorded for another request.
    Conflict,
    /// The store did not answer by the deadline, or a subtree was late. The ID may be repeated.
    OutcomeUnknown,
    /// No record has this ID.
    NotFound,
    /// Rejected: a parameter is invalid.
    InvalidRequest,
    /// Rejected: the caller may not make this call.
    Unauthorized,
    /// Rejected: the coordinator is at its limit or is shutting down.
    Overloaded,
}

impl ErrorCode {
    /// Returns the code's name in the API.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Failed => "failed",
            Self::NonceLost => "nonce_lost",
            Self::Erased => "erased",
            Self::Expired => "expired",
            Self::Conflict => "conflict",
            Self::OutcomeUnknown => "outcome_unknown",
            Self::NotFound => "not_found",
            Self::InvalidRequest => "invalid_request",
            Self::Unauthorized => "unauthorized",
            Self::Overloaded => "overloaded",
        }
    }
}

/// The result of a call that did not succeed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{}: {message}", code.as_str())]
pub struct CallError {
    /// The error's class.
    pub code: ErrorCode,
    /// A description for people.
    pub message: String,
    /// The responsible subtrees, where known.
    pub culprits: Vec<Culprit>,
}

impl CallError {
    /// Creates an error without culprits.
    pub fn new(code: ErrorCode, message: impl Into<String>) -> Self {
        Self { code, message: message.into(), culprits: Vec::new() }
    }

    /// Creates an error whose message names `culprits` after `summary`.
    pub fn blame_culprits(code: ErrorCode, summary: &str, culprits: Vec<Culprit>) -> Self {
        let details = culprits
            .iter()
            .map(|culprit| format!("; {}: {}", culprit.path.join("/"), culprit.reason));
        Self { code, message: std::iter::once(summary.into()).chain(details).collect(), culprits }
    }

    /// Ends a call that has waited for `culprit` without evidence of a fault. Nothing is recorded.
    pub fn report_lateness(culprit: Option<Culprit>) -> Self {
        let summary =
            "the signers did not finish within timeout_ms; repeat the call with the same ID";
        Self::blame_culprits(ErrorCode::OutcomeUnknown, summary, Vec::from_iter(culprit))
    }

    /// Rejects a wrong counterparty partial signature. Nothing is recorded or consumed.
    pub fn blame_counterparty() -> Self {
        let message = "counterparty_partial_signature does not verify for this key, message and \
                       pair of nonces";
        Self {
            culprits: vec![Culprit::new(Vec::new(), CulpritReason::InvalidCounterpartySignature)],
            ..Self::new(ErrorCode::InvalidRequest, message)
        }
    }
}

/// Receives the result of one call, exactly once, with the IDs of the signing attempts that it
/// started. It must not block.
pub type Responder = Box<dyn FnOnce(Result<Answer, CallError>, &[AttemptId]) + Send>;

/// Writes the audit line of a session's result, with its attempts. Once that is durable, the driver passes
/// the task's ID to the coordinator, which only then records the result.
pub type ResultLogger = Box<dyn FnOnce(TaskId, &[AttemptId]) + Send>;

/// A call with its origin and deadline.
pub struct Request {
    /// What the client asks for.
    pub call: Call,
    /// Who asks.
    pub caller: Arc<Caller>,
    /// Identifies the client's connection. It derives from the TLS session, so a clone of the coordinator
    /// gives no other connection the same one.
    pub connection_id: u64,
    /// Time until the answer is due.
    pub timeout: Duration,
    /// Receives the answer.
    pub respond: Responder,
    /// Present if the coordinator has an audit log, and the call can sign.
    pub log_result: Option<ResultLogger>,
}

/// Identifies a call in progress. Never reused.
pub type TaskId = u64;

/// Who made an accepted call, and when.
#[derive(Clone)]
pub struct Origin {
    /// The authenticated client.
    pub caller: Arc<Caller>,
    /// When the call arrived.
    pub opened_at: Instant,
    /// The same, since the Unix epoch. Retention counts from it if the call ends a reservation.
    pub unix_time: Duration,
    /// When the tree must have answered.
    pub round_deadline: Instant,
}

impl Origin {
    /// Returns the time from the call's arrival to `round_deadline`.
    pub fn get_tree_timeout(&self) -> Duration {
        self.round_deadline - self.opened_at
    }
}

/// The health of one tree.
#[derive(Clone, Debug, PartialEq)]
pub struct TreeStatus {
    /// The tree's name.
    pub name: String,
    /// The untweaked tree key.
    pub key: PublicKey,
    /// The children of the top node.
    pub children: Vec<ChildStatus>,
}

/// The health of one child of a top node.
#[derive(Clone, Debug, PartialEq)]
pub struct ChildStatus {
    /// The child's name.
    pub name: String,
    /// The number of its nonces in the coordinator's pool.
    pub pooled_nonce_count: usize,
    /// Why it supplies no nonces, if it does not.
    pub fault: Option<Culprit>,
    /// Its replicas.
    pub replicas: Vec<ReplicaStatus>,
}

/// The health of one replica of a child.
#[derive(Clone, Debug, PartialEq)]
pub struct ReplicaStatus {
    /// One of `healthy`, `cordoned`, `slow`, `draining`, `quarantined` and `disconnected`.
    pub state: &'static str,
    /// The estimated median latency of its partial signatures.
    pub latency: Duration,
    /// What identifies it at every parent, once it has answered.
    pub installation_id: Option<InstallationId>,
    /// Whether its siblings can sign with the nonces that it reserves.
    pub is_replicated: bool,
}

impl From<nestsig_musig::Error> for CallError {
    fn from(error: nestsig_musig::Error) -> Self {
        Self::new(ErrorCode::InvalidRequest, error.to_string())
    }
}
