//! The receiving side of calls between members.

use std::future::ready;
use std::sync::Arc;

use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt, TryStreamExt};
use openraft::LogIdOptionExt;
use openraft::raft::AppendEntriesRequest;

use crate::error::{ReplicationError, Result};
use crate::guard::check_store_id;
use crate::member::Member;
use crate::network::message::{
    Envelope, PROTOCOL_VERSION, Request, Response, build_sequence_error,
};
use crate::network::{Frames, Handler};
use crate::replica::Replica;
use crate::storage::run_blocking;
use crate::storage::state_machine::Applied;
use crate::types::{LogId, Types, Vote, decode, encode};

type Requests = BoxStream<'static, Result<Request>>;
type Responses = BoxStream<'static, Result<Response>>;

pub(crate) fn create_handler(member: Arc<Member>) -> Handler {
    Arc::new(move |frames| {
        let responses = handle_call(member.clone(), frames).into_stream().try_flatten();
        tokio_stream::StreamExt::map_while(responses, |response| encode(&response).ok()).boxed()
    })
}

async fn handle_call(member: Arc<Member>, frames: Frames) -> Result<Responses> {
    let receiver = member.clone();
    let mut requests: Requests = frames.map(move |frame| parse_request(&receiver, &frame)).boxed();
    let response = match requests.try_next().await? {
        Some(Request::GetStatus) => Response::Status(member.get_status().await?),
        Some(Request::Execute { operation, may_relay: true }) => {
            Response::Execute(member.router.send_to_leader(operation).await?)
        }
        Some(Request::Execute { operation, may_relay: false }) => {
            Response::Execute(member.get_replica()?.execute_operation(operation).await?)
        }
        Some(Request::Append(first_request)) => {
            return Ok(append_entries(&*member.get_replica()?, first_request, requests));
        }
        Some(Request::Vote { request, is_pre_vote }) => {
            Response::Vote(member.get_replica()?.handle_vote(request, is_pre_vote).await?)
        }
        Some(Request::TransferLeader(request)) => {
            Response::TransferLeader(member.get_replica()?.handle_transfer_leader(request).await?)
        }
        Some(Request::BeginSnapshot { vote, applied }) => {
            receive_snapshot(&*member.get_replica()?, vote, applied, requests).await?
        }
        Some(Request::SnapshotPage(_) | Request::FinishSnapshot) | None => {
            return Err(build_sequence_error("the first request of a call"));
        }
    };
    Ok(stream::once(ready(Ok(response))).boxed())
}

fn parse_request(member: &Member, frame: &[u8]) -> Result<Request> {
    let version: u32 = decode(frame)?;
    if version != PROTOCOL_VERSION {
        let message = format!("protocol version is {version}, expected {PROTOCOL_VERSION}");
        return Err(ReplicationError::Invalid(message));
    }
    let Envelope { store_id, target_id, request, .. } = decode(frame)?;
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
        Request::BeginSnapshot { vote, applied } => is_valid_leader(vote, applied.log_id),
        Request::Vote { request, .. } => {
            !request.vote.is_committed() && request.vote.leader_id.node_id != member_id
        }
        _ => true,
    };
    if !is_consistent {
        let message = "the request's vote and log IDs are inconsistent".to_owned();
        return Err(ReplicationError::Invalid(message));
    }
    Ok(request)
}

fn append_entries(
    replica: &Replica,
    first_request: AppendEntriesRequest<Types>,
    requests: Requests,
) -> Responses {
    let later_requests = tokio_stream::StreamExt::map_while(requests, |request| match request {
        Ok(Request::Append(request)) => Some(request),
        _ => None,
    });
    let results = replica.raft.stream_append(stream::iter([first_request]).chain(later_requests));
    results
        .map_ok(|result| Response::Append(result.map_err(Into::into)))
        .map_err(ReplicationError::from_unavailable)
        .boxed()
}

async fn receive_snapshot(
    replica: &Replica,
    vote: Vote,
    applied: Applied,
    mut requests: Requests,
) -> Result<Response> {
    let (state_machine, log_id) = (replica.state_machine.clone(), applied.log_id);
    tracing::info!(log_index = log_id.index(), "receiving a snapshot of the store");
    let merge = run_blocking(move || Ok(state_machine.begin_merge(log_id))).await?;
    let mut record_count = 0;
    loop {
        let records = match requests.try_next().await? {
            Some(Request::SnapshotPage(records)) => records,
            Some(Request::FinishSnapshot) => break,
            _ => return Err(build_sequence_error("a snapshot page")),
        };
        record_count += records.0.len();
        let state_machine = replica.state_machine.clone();
        let result = run_blocking(move || state_machine.merge_page(merge, &records.0)).await;
        if let Err(ReplicationError::Storage(error)) = &result {
            // RocksDB refuses further writes until the member reopens it.
            tracing::error!(error, "cannot write a snapshot page");
            let _ = replica.raft.shutdown().await;
        }
        result?;
    }
    tracing::info!(record_count, "received a snapshot of the store");
    let response = replica.raft.install_full_snapshot(vote, applied.into()).await;
    response.map(Response::Snapshot).map_err(ReplicationError::from_unavailable)
}
