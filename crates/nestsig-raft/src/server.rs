//! The receiving side of calls between members.

use std::future::ready;
use std::pin::pin;
use std::sync::Arc;

use futures::channel::oneshot;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt, TryStreamExt};
use openraft::raft::AppendEntriesRequest;
use openraft::{LogIdOptionExt, RaftLogReader};

use crate::error::{ReplicationError, Result};
use crate::guard::check_store_id;
use crate::member::Member;
use crate::network::message::{
    ConfirmedHeads, Envelope, Extension, Operation, PROTOCOL_VERSION, Phase, Request, Response,
    Status, build_sequence_error,
};
use crate::network::{Frames, Handler};
use crate::quorum_pair::{FollowerVote, wait_for_leader_sync};
use crate::replica::Replica;
use crate::runtime::run_blocking;
use crate::storage::snapshot::SnapshotMerge;
use crate::types::{LogId, Types, Vote, decode, decode_prefix, encode};

type Requests = BoxStream<'static, Result<Request>>;
type Responses = BoxStream<'static, Result<Response>>;

pub(crate) fn create_handler(member: Arc<Member>) -> Handler {
    Arc::new(move |frames| {
        let responses = handle_call(member.clone(), frames).into_stream().try_flatten();
        tokio_stream::StreamExt::map_while(responses, |response| encode(&response).ok()).boxed()
    })
}

async fn handle_call(member: Arc<Member>, mut frames: Frames) -> Result<Responses> {
    let build_first_request_error = || build_sequence_error("the first request of a call");
    let first_frame = frames.next().await.ok_or_else(build_first_request_error)?;
    let (Envelope { store_id, request, .. }, suffix) = parse_request(&member, &first_frame)?;
    let (history, follower) =
        match (!suffix.is_empty()).then(|| decode_prefix(suffix)).transpose()? {
            Some((Extension::History(history), suffix)) => {
                let heads = (!suffix.is_empty()).then(|| decode(suffix)).transpose()?;
                let ConfirmedHeads(heads) = heads.unwrap_or_default();
                let lacks_heads = |log_id| member.lacks_heads(&heads, log_id);
                member.fork_detector.check_caller(store_id, &history, lacks_heads)?;
                (Some(history), None)
            }
            Some((Extension::FollowerVote(follower), _)) => (None, Some(follower)),
            None => (None, None),
        };
    if let Err(error) = member.check_not_diverged() {
        let (Request::GetStatus, Some(_)) = (request, history) else { return Err(error) };
        // The other members' guards need an answer, and must treat this disk as lost.
        let status = Status {
            store_id: member.peers.store_id.get().copied(),
            phase: Phase::Rejoining,
            applied_log_id: None,
            state: Default::default(),
        };
        return Ok(stream::once(ready(Ok(Response::Status(status)))).boxed());
    }

    let receiver = member.clone();
    let requests = frames.map(move |frame| Ok(parse_request(&receiver, &frame)?.0.request)).boxed();
    let response = match request {
        Request::GetStatus => Response::Status(member.get_status().await?),
        Request::Execute { operation, may_relay: true } => {
            Response::Execute(member.router.send_to_leader(operation).await?)
        }
        Request::Execute { operation, may_relay: false } => {
            let replica = member.get_replica()?;
            match follower {
                Some(follower) => return Ok(execute_for_follower(replica, operation, follower)),
                None => Response::Execute(replica.execute_operation(operation, None).await?),
            }
        }
        Request::Append(first_request) => {
            return append_entries(&member, first_request, requests);
        }
        Request::Vote { request, is_pre_vote } => {
            Response::Vote(member.get_replica()?.handle_vote(request, is_pre_vote).await?)
        }
        Request::TransferLeader(request) => {
            Response::TransferLeader(member.get_replica()?.handle_transfer_leader(request).await?)
        }
        Request::BeginSnapshot { vote, start } => {
            let replica = member.get_replica()?;
            tracing::info!(
                log_index = start.applied.log_id.index(),
                "receiving a snapshot of the store"
            );
            let (state_machine, history) =
                (replica.state_machine.clone(), history.unwrap_or_default());
            if let Some(position) = start.applied.log_id {
                truncate_higher_term_tail(&replica, vote, position).await?;
            }
            let is_tombstone_of = member.config.is_tombstone_of;
            let begin_merge =
                move || Ok(SnapshotMerge::new(state_machine, is_tombstone_of, start, history));
            receive_snapshot(&replica, vote, run_blocking(begin_merge).await?, requests).await?
        }
        Request::ReadDisk(read) => Response::DiskView(member.read_disk(read).await?),
        Request::ReadLog { previous } => Response::LogEntries(member.read_log(previous).await?),
        Request::ListMemberIds => {
            Response::MemberIds(member.fork_detector.history.lock().member_ids.clone())
        }
        Request::PeerStatus { sender_id, payload } => {
            member.statuses.receive_status(sender_id, payload);
            Response::Acknowledgement
        }
        Request::SnapshotPage(_) | Request::FinishSnapshot => {
            return Err(build_first_request_error());
        }
    };
    Ok(stream::once(ready(Ok(response))).boxed())
}

/// Yields the outcome, preceded by a notice if this member syncs the entry before it commits it.
fn execute_for_follower(
    replica: Arc<Replica>,
    operation: Operation,
    follower: FollowerVote,
) -> Responses {
    let (sender, notice) = oneshot::channel();
    let outcome = async move {
        let sync = wait_for_leader_sync(&replica, &operation, follower);
        let mut execution = pin!(replica.execute_operation(operation, Some(follower)));
        tokio::select! {
            biased;
            result = &mut execution => return result.map(Response::Execute),
            Some(log_id) = sync => drop(sender.send(Ok(Response::Synced(log_id)))),
        }
        execution.await.map(Response::Execute)
    };
    let notice = notice.into_stream().filter_map(|notice| ready(notice.ok()));
    stream::select(notice, outcome.into_stream()).boxed()
}

/// Also returns the bytes after the envelope.
fn parse_request<'frame>(member: &Member, frame: &'frame [u8]) -> Result<(Envelope, &'frame [u8])> {
    let version: u32 = decode(frame)?;
    if version != PROTOCOL_VERSION {
        let message = format!("protocol version is {version}, expected {PROTOCOL_VERSION}");
        return Err(ReplicationError::Invalid(message));
    }
    let (Envelope { store_id, target_id, request, .. }, suffix) = decode_prefix(frame)?;
    let member_id = member.config.member_id;
    if target_id != member_id {
        let message = format!("member_id at this address is {member_id}, expected {target_id}");
        return Err(ReplicationError::Invalid(message));
    }
    check_store_id(member.peers.store_id.get().copied(), store_id)?;

    // openraft asserts these properties instead of returning an error.
    let is_valid_leader = |vote: &Vote, last_log_id: Option<LogId>| {
        vote.is_committed()
            && vote.leader_id.node_id != member_id
            && last_log_id.is_none_or(|id| id.leader_id <= vote.leader_id && id.index < u64::MAX)
    };
    let is_consistent = match &request {
        Request::Append(append) => {
            let mut previous = append.prev_log_id;
            is_valid_leader(&append.vote, previous)
                && append.entries.iter().all(|entry| {
                    let log_id = Some(entry.log_id);
                    let is_next = entry.log_id.index == previous.next_index() && log_id > previous;
                    previous = log_id;
                    is_next && is_valid_leader(&append.vote, log_id)
                })
        }
        Request::BeginSnapshot { vote, start } => is_valid_leader(vote, start.applied.log_id),
        Request::Vote { request, .. } => {
            !request.vote.is_committed() && request.vote.leader_id.node_id != member_id
        }
        _ => true,
    };
    if !is_consistent {
        let message = "the request's vote and log IDs are inconsistent".to_owned();
        return Err(ReplicationError::Invalid(message));
    }

    Ok((Envelope { version, store_id, target_id, request }, suffix))
}

/// Ends the call at a request that differs from an applied entry, which openraft would take for a match. The leader's
/// next call has its current history, and so reveals a fork.
fn append_entries(
    member: &Member,
    first_request: AppendEntriesRequest<Types>,
    requests: Requests,
) -> Result<Responses> {
    let (replica, fork_detector) = (member.get_replica()?, member.fork_detector.clone());
    let is_consistent = move |request: &AppendEntriesRequest<Types>| {
        let log_ids = request.entries.iter().map(|entry| entry.log_id);
        fork_detector.history.lock().matches_entries(request.prev_log_id.into_iter().chain(log_ids))
    };
    if !is_consistent(&first_request) {
        return Err(ReplicationError::from_unavailable(
            "the request differs from an applied entry",
        ));
    }
    let later_requests =
        tokio_stream::StreamExt::map_while(requests, move |request| match request {
            Ok(Request::Append(request)) => Some(request).filter(&is_consistent),
            _ => None,
        });
    let results = replica.raft.stream_append(stream::iter([first_request]).chain(later_requests));
    let responses = results.map_ok(|result| Response::Append(result.map_err(Into::into)));
    Ok(responses.map_err(ReplicationError::from_unavailable).boxed())
}

/// Deletes the entries that precede the snapshot's `position` but have a higher term, and so were never
/// committed. openraft 0.10.2 takes such a log for a later one (`journal/raft-higher-term-tail.md`).
async fn truncate_higher_term_tail(replica: &Replica, vote: Vote, position: LogId) -> Result<()> {
    let Some(last) = replica.log.get_summary().last else { return Ok(()) };
    if last <= position || last.index >= position.index {
        return Ok(());
    }
    let start_index = replica.state_machine.get_applied_log_id().next_index();
    let entries = replica.log.clone().try_get_log_entries(start_index..=last.index).await;
    let entries = entries.map_err(ReplicationError::from_storage)?;
    let Some(first) = entries.iter().find(|entry| entry.log_id > position) else { return Ok(()) };
    // A conflicting `prev_log_id` is the only way to make openraft truncate its log.
    let prev_log_id = Some(LogId::new(position.leader_id, first.log_id.index));
    let request =
        AppendEntriesRequest { vote, prev_log_id, entries: Vec::new(), leader_commit: None };
    replica.raft.append_entries(request).await.map(drop).map_err(ReplicationError::from_unavailable)
}

async fn receive_snapshot(
    replica: &Replica,
    vote: Vote,
    mut merge: SnapshotMerge,
    mut requests: Requests,
) -> Result<Response> {
    let (mut record_count, mut is_complete) = (0, false);
    while !is_complete {
        let (page, last_log_id) = match requests.try_next().await? {
            Some(Request::SnapshotPage(page)) if !page.records.0.is_empty() => {
                (page.records.0, page.last_log_id)
            }
            Some(Request::FinishSnapshot) => Default::default(),
            _ => return Err(build_sequence_error("a snapshot page")),
        };
        (record_count, is_complete) = (record_count + page.len(), page.is_empty());
        let result =
            run_blocking(move || merge.merge_page(&page, last_log_id).map(|()| merge)).await;
        if let Err(ReplicationError::Storage(error)) = &result {
            // RocksDB refuses further writes until the member reopens it.
            tracing::error!(error, "cannot write a snapshot page");
            let _ = replica.raft.shutdown().await;
        }
        merge = result?;
    }
    tracing::info!(record_count, "received a snapshot of the store");
    let response = replica.raft.install_full_snapshot(vote, merge.into()).await;
    response.map(Response::Snapshot).map_err(ReplicationError::from_unavailable)
}
