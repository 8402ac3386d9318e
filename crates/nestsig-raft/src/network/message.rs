//! Messages between members. A request frame is an [`Envelope`] and an optional [`Extension`], and
//! a response frame is a `Result<Response>`. A receiver ignores further bytes.

use std::collections::BTreeSet;
use std::fmt;

use bytes::Bytes;
use nestsig_chain::{Chain, Heads};
use openraft::raft::{
    AppendEntriesRequest, SnapshotResponse, StreamAppendResult, TransferLeaderRequest,
    TransferLeaderResponse, VoteRequest, VoteResponse,
};
use serde::{Deserialize, Serialize};

use crate::config::MemberId;
use crate::encoding::{SnapshotFields, record};
use crate::error::ReplicationError;
use crate::history::History;
use crate::quorum_pair::FollowerVote;
use crate::quorum_read::DiskView;
use crate::storage::StoreId;
use crate::storage::state_machine::Applied;
use crate::types::{Command, LogEntry, LogId, Membership, Records, StoreSnapshot, Types, Vote};

pub(crate) const PROTOCOL_VERSION: u32 = 2;
/// A batch, a page of the log or a page of a snapshot ends with the item that reaches this size.
pub(crate) const PAGE_BYTES: usize = nestsig_store::MAX_ATOMIC_BYTES;
/// A larger write is split. A read is atomic, so only its merging stops at this size.
pub(crate) const MAX_OPERATION_ENTRIES: usize = nestsig_store::MAX_ATOMIC_ENTRIES;

#[derive(Serialize, Deserialize)]
pub(crate) struct Envelope {
    /// Stays the first field in every version.
    pub(crate) version: u32,
    /// `None` from an empty disk or from the command line.
    pub(crate) store_id: Option<StoreId>,
    /// Prevents one process from being counted as two members after an address changes.
    pub(crate) target_id: MemberId,
    pub(crate) request: Request,
}

/// Follows the first envelope of a call.
#[derive(Serialize, Deserialize)]
pub(crate) enum Extension {
    /// What the caller has applied. Its [`ConfirmedHeads`] follow, except from release ceed05a4.
    History(History),
    /// Accompanies an operation that a follower sends to its leader.
    FollowerVote(FollowerVote),
}

/// The latest heads of a member's chain that the store's witnesses have confirmed.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct ConfirmedHeads(#[serde(with = "record")] pub(crate) Heads);

#[derive(Serialize, Deserialize)]
pub(crate) enum Request {
    GetStatus,
    /// If `may_relay` is set, a follower passes the operation on to its leader.
    Execute {
        operation: Operation,
        may_relay: bool,
    },
    /// Followed by more of the same.
    Append(AppendEntriesRequest<Types>),
    Vote {
        request: VoteRequest<Types>,
        is_pre_vote: bool,
    },
    TransferLeader(TransferLeaderRequest<Types>),
    /// Followed by any number of `SnapshotPage` and one `FinishSnapshot`.
    BeginSnapshot {
        vote: Vote,
        start: SnapshotStart,
    },
    SnapshotPage(SnapshotPage),
    FinishSnapshot,
    ReadDisk(ReadOperation),
    PeerStatus {
        sender_id: MemberId,
        payload: Bytes,
    },
    ReadLog {
        previous: LogId,
    },
    /// Asks for the present and the removed members.
    ListMemberIds,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Response {
    Status(Status),
    Execute(Outcome),
    Append(StreamAppendResult<Types>),
    Vote(VoteResponse<Types>),
    TransferLeader(TransferLeaderResponse<Types>),
    Snapshot(SnapshotResponse<Types>),
    /// May precede the outcome of a read or an insertion that came with a [`FollowerVote`].
    Synced(LogId),
    DiskView(DiskView),
    Acknowledgement,
    LogEntries(Vec<LogEntry>),
    MemberIds(BTreeSet<MemberId>),
}

/// The state at a snapshot's position, except for the records and the horizon.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct SnapshotStart {
    pub(crate) applied: Applied,
    pub(crate) settings: Option<Bytes>,
    #[serde(with = "record")]
    pub(crate) chain: Chain,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct SnapshotPage {
    pub(crate) records: Records,
    /// The records reflect no later entry.
    pub(crate) last_log_id: Option<LogId>,
}

/// The keys and the first links that a snapshot must have.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ReadOperation {
    pub(crate) keys: Vec<Bytes>,
    #[serde(with = "record")]
    pub(crate) since: Heads,
}

/// Work for the leader. Every operation may be repeated.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Operation {
    Read(ReadOperation),
    /// On another branch than `branch`, or without the links `required`, the leader proposes nothing, and returns no log ID.
    Write {
        command: Command,
        branch: u64,
        #[serde(with = "record")]
        required: Heads,
        #[serde(with = "record")]
        since: Heads,
    },
    /// Commits an empty entry, for the rejoin guard.
    Barrier,
    AddLearner {
        member_id: MemberId,
        address: String,
    },
    PromoteLearner(MemberId),
    DemoteVoter(MemberId),
    RemoveLearner(MemberId),
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Outcome {
    pub(crate) store_id: StoreId,
    /// The entry that the operation committed. `None` for a read.
    pub(crate) log_id: Option<LogId>,
    #[serde(with = "SnapshotFields")]
    pub(crate) snapshot: StoreSnapshot,
}

/// What Raft assumes that a member never loses.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ConsensusState {
    pub(crate) vote: Option<Vote>,
    pub(crate) last_log_id: Option<LogId>,
    /// The last membership in the log.
    pub(crate) membership: Membership,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Status {
    /// `None` for an empty disk.
    pub(crate) store_id: Option<StoreId>,
    pub(crate) phase: Phase,
    pub(crate) applied_log_id: Option<LogId>,
    pub(crate) state: ConsensusState,
}

/// What a member is doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Phase {
    /// It does not know yet what its disk may have lost, and takes no part in consensus.
    Rejoining,
    /// It is receiving or applying entries that it lacks.
    CatchingUp,
    /// It votes, but has no contact with a leader.
    NoLeader,
    /// It is current and follows a leader.
    Follower,
    /// It leads a quorum.
    Leader,
}

impl Phase {
    /// Returns whether the member is current and part of a working quorum.
    pub fn is_ready(self) -> bool {
        matches!(self, Self::Follower | Self::Leader)
    }
}

impl fmt::Display for Phase {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

pub(crate) fn build_sequence_error(expected: &str) -> ReplicationError {
    ReplicationError::Invalid(format!("unexpected message or end of stream, expected {expected}"))
}
