//! Completes a follower's operation in one round trip, when it and the leader are a quorum.
//!
//! Forwarding costs one round trip and the leader's own quorum another. But a follower that
//! forwards a read has itself confirmed the leadership, and a follower that has synced an entry
//! knows that it is committed once the leader has synced it too. It then has the result of its insertion, or of a read at the end of the leader's log. The crate's README.md has
//! the safety argument.

use std::future::ready;
use std::pin::pin;
use std::sync::atomic::Ordering;

use futures::{StreamExt, stream};
use openraft::LogIdOptionExt;
use openraft::raft::{AppendEntriesRequest, FlushPoint};
use serde::{Deserialize, Serialize};

use crate::config::MemberId;
use crate::error::Result;
use crate::network::message::{
    Operation, Outcome, ReadOperation, Request, Response, build_sequence_error,
};
use crate::network::peers::Peers;
use crate::replica::Replica;
use crate::runtime::spawn_task;
use crate::types::{Command, LogId, Types, Vote, is_quorum};

/// The vote that a follower held after an operation had started.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct FollowerVote {
    member_id: MemberId,
    pub(crate) vote: Vote,
}

/// Returns whether `leader` leads under the follower's vote, and the two are a quorum of a
/// membership that no pending entry changes.
pub(crate) fn is_quorum_pair(leader: &Replica, follower: FollowerVote) -> bool {
    let (leader_id, applied) = (*leader.raft.node_id(), leader.state_machine.get_applied());
    let FollowerVote { member_id, vote } = follower;
    // A restarted member still has the saved vote of its last leadership.
    leader.raft.as_leader().is_ok_and(|leadership| *leadership.leader_id() == vote.leader_id)
        && leader.log.get_summary().vote == Some(vote)
        && applied.log_id.is_some_and(|log_id| log_id.leader_id == vote.leader_id)
        && applied.log_id >= leader.log.get_last_membership_log_id()
        && is_quorum(applied.membership.membership(), |id| id == leader_id || id == member_id)
}

/// Returns the read that yields the result of `operation` once its entry is applied, if there is one.
fn get_result_read(operation: &Operation) -> Option<ReadOperation> {
    match operation {
        Operation::Read(read) => Some(read.clone()),
        Operation::Write { command: Command::Insert(records), since, .. } => {
            Some(ReadOperation { keys: records.get_keys(), since: since.clone() })
        }
        _ => None,
    }
}

/// Returns the ID of the entry on which `operation` waits, once `leader` has synced it. It must be called
/// before the operation starts. Yields `None` if the follower may not commit the entry, or need not.
pub(crate) fn wait_for_leader_sync<'leader>(
    leader: &'leader Replica,
    operation: &Operation,
    follower: FollowerVote,
) -> impl Future<Output = Option<LogId>> + use<'leader> {
    let (last_log_id, is_read) =
        (leader.log.get_summary().last, matches!(operation, Operation::Read(_)));
    let records = match operation {
        Operation::Write { command: Command::Insert(records), .. } => Some(records.clone()),
        _ => None,
    };
    let is_needed =
        records.is_some() || is_read && last_log_id > leader.state_machine.get_applied_log_id();
    let find_entry = move || match &records {
        Some(records) => leader.log.find_insertion(records, last_log_id.next_index()),
        None => last_log_id,
    };
    let mut progress = leader.raft.watch_log_progress();
    async move {
        while is_needed && is_quorum_pair(leader, follower) {
            if let Some(log_id) = find_entry()
                && log_id.leader_id == follower.vote.leader_id
                && progress.get().is_some_and(|point| is_flushed(&point, follower.vote, log_id))
            {
                return Some(log_id);
            }
            progress.changed().await.ok()?;
        }
        None
    }
}

fn is_flushed(point: &FlushPoint<Types>, vote: Vote, log_id: LogId) -> bool {
    point.vote == vote && point.last_log_id >= Some(log_id)
}

/// Sends `operation` from `follower` to its leader. A read or an insertion ends with the follower's own commit
/// or with the leader's outcome, whichever is first.
pub(crate) async fn forward_operation(
    follower: &Replica,
    peers: &Peers,
    leader_id: MemberId,
    operation: Operation,
) -> Result<Outcome> {
    let status_count = follower.status_count.load(Ordering::SeqCst);
    let (member_id, vote) = (*follower.raft.node_id(), follower.log.get_summary().vote);
    let vote = vote.map(|vote| FollowerVote { member_id, vote });
    let result_read = get_result_read(&operation);
    let requests = stream::once(ready(Request::Execute { operation, may_relay: false }));
    let mut responses = peers.open_stream(leader_id, requests, vote).await?;
    let mut response = responses.next().await.transpose()?;
    if let (&Some(Response::Synced(log_id)), Some(read)) = (&response, result_read) {
        let commit = pin!(commit_entry(follower, log_id, read, status_count));
        response = tokio::select! {
            biased;
            response = responses.next() => response.transpose()?,
            Some(outcome) = commit => Some(Response::Execute(outcome)),
        };
    }
    // Dropping an HTTP/2 stream before its end resets it.
    spawn_task(responses.for_each(|_| ready(())));
    match response {
        Some(Response::Execute(outcome)) => Ok(outcome),
        _ => Err(build_sequence_error("an outcome")),
    }
}

/// Commits and applies the entry `log_id`, which its leader has synced, and then performs `read`.
async fn commit_entry(
    follower: &Replica,
    log_id: LogId,
    read: ReadOperation,
    initial_status_count: u64,
) -> Option<Outcome> {
    let vote = Vote::new_committed(log_id.leader_id.term, log_id.leader_id.node_id);
    let target = Some(FlushPoint::new(vote, Some(log_id)));
    let point = follower.raft.watch_log_progress().wait_until_ge(&target).await.ok()??;
    // Since it synced the entry, the leader may have lost its disk and taken its floor from a
    // status that lacked the entry.
    if !is_flushed(&point, vote, log_id)
        || follower.status_count.load(Ordering::SeqCst) != initial_status_count
    {
        return None;
    }
    let log_id = Some(log_id);
    let notice =
        AppendEntriesRequest { vote, prev_log_id: log_id, entries: vec![], leader_commit: log_id };
    follower.raft.append_entries(notice).await.ok()?.ok()?;
    follower.raft.watch_apply_progress().wait_until_ge(&log_id).await.ok()?;
    let snapshot = follower.state_machine.read_snapshot(read.keys, read.since).await.ok()?;
    Some(Outcome { store_id: follower.floor.store_id, log_id, snapshot })
}
