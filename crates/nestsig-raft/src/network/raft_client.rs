//! The sending side of openraft's RPCs.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures::future::BoxFuture;
use futures::stream::BoxStream;
use futures::{FutureExt, Stream, StreamExt};
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::RPCOption;
use openraft::raft::{
    AppendEntriesRequest, AppendResult, SnapshotResponse, TransferLeaderRequest,
    TransferLeaderResponse, VoteRequest, VoteResponse,
};
use openraft::{BasicNode, RaftNetworkFactory, RaftNetworkV2};
use parking_lot::Mutex;
use tokio::sync::mpsc;
use tokio::time::Instant;
use tokio_stream::wrappers::ReceiverStream;

use super::message::{Phase, Request, Response, build_sequence_error};
use super::peers::{Peers, STATUS_TIMEOUT, run_with_timeout};
use crate::config::MemberId;
use crate::error::{ReplicationError, Result};
use crate::retention::{ExpiryGuard, ExpiryLock};
use crate::runtime::run_blocking;
use crate::storage::snapshot::{SnapshotMerge, SnapshotReader};
use crate::storage::state_machine::StateMachine;
use crate::types::{Snapshot, Types, Vote};

/// Delays only a follower's local reads, because results come from the leader.
const MAX_COMMIT_NOTICE_DELAY: Duration = Duration::from_millis(10);
/// A transfer that makes no progress for this long ends, and expiry then resumes for as long.
const SNAPSHOT_STALL_TIMEOUT: Duration = Duration::from_secs(20);

type RpcResult<T> = Result<T, RPCError<Types>>;

impl From<ReplicationError> for RPCError<Types> {
    fn from(error: ReplicationError) -> Self {
        Self::Unreachable(Unreachable::new(&error))
    }
}

#[derive(Clone)]
pub(crate) struct RaftClientFactory {
    pub(crate) peers: Arc<Peers>,
    pub(crate) state_machine: StateMachine,
    pub(crate) expiry_lock: Arc<Mutex<ExpiryLock>>,
    pub(crate) compaction_interval: Duration,
    /// When a transfer longer than `compaction_interval` last sent a page. It pauses compaction.
    pub(crate) last_snapshot_activity: Arc<Mutex<Option<Instant>>>,
}

impl RaftNetworkFactory<Types> for RaftClientFactory {
    type Network = RaftClient;

    async fn new_client(&mut self, target_id: MemberId, _: &BasicNode) -> RaftClient {
        RaftClient { shared: self.clone(), target_id }
    }
}

pub(crate) struct RaftClient {
    shared: RaftClientFactory,
    target_id: MemberId,
}

impl RaftClient {
    async fn send_request(&self, request: Request) -> Result<Response> {
        self.shared.peers.send_request(self.target_id, request).await
    }

    async fn request_vote(
        &self,
        request: VoteRequest<Types>,
        is_pre_vote: bool,
    ) -> RpcResult<VoteResponse<Types>> {
        match self.send_request(Request::Vote { request, is_pre_vote }).await? {
            Response::Vote(response) => Ok(response),
            _ => Err(build_sequence_error("a vote response").into()),
        }
    }

    async fn send_snapshot(&self, vote: Vote) -> Result<SnapshotResponse<Types>> {
        // openraft retries every 100 ms, so no page is read for a member that is down.
        if self.shared.peers.get_status(self.target_id).await?.phase == Phase::Rejoining {
            return Err(ReplicationError::from_unavailable("the snapshot's receiver is rejoining"));
        }
        let expiry_guard = ExpiryGuard::new(self.shared.expiry_lock.clone());
        // openraft repeats a failed transfer with its first position, which an expiry may have
        // passed. The receiver skips the entries up to the later one.
        let state_machine = self.shared.state_machine.clone();
        let (reader, start) = run_blocking(move || SnapshotReader::open(state_machine)).await?;
        let (sender, receiver) = mpsc::channel(1);
        let first_request = Request::BeginSnapshot { vote, start };
        let requests = futures::stream::iter([first_request]).chain(ReceiverStream::new(receiver));
        let response = tokio::select! {
            biased;
            response = self.shared.peers.send_requests(self.target_id, requests) => Some(response?),
            result = self.produce_pages(reader, sender) => result.map(|()| None)?,
        };
        let Some(response) = response else {
            tracing::warn!(member_id = self.target_id, "a snapshot's receiver makes no progress");
            drop(expiry_guard);
            tokio::time::sleep(SNAPSHOT_STALL_TIMEOUT).await;
            return Err(ReplicationError::from_unavailable("the snapshot's receiver is blocked"));
        };
        match response {
            Response::Snapshot(response) => Ok(response),
            _ => Err(build_sequence_error("a snapshot response")),
        }
    }

    /// Succeeds once the receiver has stalled, during the pages or after the last one.
    async fn produce_pages(
        &self,
        mut reader: SnapshotReader,
        sender: mpsc::Sender<Request>,
    ) -> Result<()> {
        let start_time = Instant::now();
        loop {
            let permit = match tokio::time::timeout(SNAPSHOT_STALL_TIMEOUT, sender.reserve()).await
            {
                Ok(Ok(permit)) => permit,
                // The call has ended, and its response gives the reason.
                Ok(Err(_)) => break,
                Err(_) => return Ok(()),
            };
            // Short attempts do not count: a receiver with a full disk causes them indefinitely.
            if start_time.elapsed() > self.shared.compaction_interval {
                *self.shared.last_snapshot_activity.lock() = Some(Instant::now());
            }
            let page;
            (page, reader) = run_blocking(move || Ok((reader.read_page()?, reader))).await?;
            if page.records.0.is_empty() {
                permit.send(Request::FinishSnapshot);
                break;
            }
            permit.send(Request::SnapshotPage(page));
        }
        drop(sender);
        tokio::time::sleep(SNAPSHOT_STALL_TIMEOUT).await;
        Ok(())
    }
}

/// openraft follows each commit with a request that has no entries. Under load, the next request
/// with entries carries the same commit index, so the empty one is dropped if that comes soon.
fn defer_commit_notices(
    requests: impl Stream<Item = AppendEntriesRequest<Types>> + Unpin,
) -> impl Stream<Item = AppendEntriesRequest<Types>> {
    futures::stream::unfold(requests.enumerate().fuse(), |mut requests| async move {
        let (request_index, mut request) = requests.next().await?;
        let deadline = tokio::time::Instant::now() + MAX_COMMIT_NOTICE_DELAY;
        // The first request of a stream may be a heartbeat or a probe.
        while request_index > 0
            && request.entries.is_empty()
            && let Ok(Some((_, next))) = tokio::time::timeout_at(deadline, requests.next()).await
        {
            request = next;
        }
        Some((request, requests))
    })
}

/// Yields an error if fewer than `sent_count` responses have arrived, and none follows for `timeout`.
///
/// openraft purges no entry that a stream has in flight, and a member with a blocked disk still
/// answers the transport's keep-alive. Its stream would keep erased values in the leader's log.
fn limit_response_time(
    responses: BoxStream<'static, Result<Response>>,
    sent_count: Arc<AtomicUsize>,
    timeout: Duration,
) -> impl Stream<Item = Result<Response>> {
    let state = (responses, sent_count, 0);
    futures::stream::unfold(state, move |(mut responses, sent_count, received_count)| async move {
        loop {
            let is_response_due = sent_count.load(Ordering::Relaxed) > received_count;
            let response = match run_with_timeout(timeout, responses.next().map(Ok)).await {
                Ok(response) => response?,
                Err(error) if is_response_due => Err(error),
                Err(_) => continue,
            };
            return Some((response, (responses, sent_count, received_count + 1)));
        }
    })
}

fn parse_append_response(response: Result<Response>) -> RpcResult<AppendResult<Types>> {
    match response? {
        Response::Append(result) => Ok(result.map_err(Into::into)),
        _ => Err(build_sequence_error("an append response").into()),
    }
}

/// `RPCOption`'s timeouts are as short as the heartbeat interval, so they would fail calls on a
/// loaded machine. The transport's keep-alive detects a dead peer instead, as openraft recommends.
impl RaftNetworkV2<Types> for RaftClient {
    type SnapshotData = Option<SnapshotMerge>;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<Types>,
        _: RPCOption,
    ) -> RpcResult<AppendResult<Types>> {
        parse_append_response(self.send_request(Request::Append(request)).await)
    }

    fn stream_append<'s, S>(
        &'s mut self,
        requests: S,
        _: RPCOption,
    ) -> BoxFuture<'s, RpcResult<BoxStream<'s, RpcResult<AppendResult<Types>>>>>
    where
        S: Stream<Item = AppendEntriesRequest<Types>> + Send + Unpin + 'static,
    {
        let timeout = self.shared.compaction_interval.max(STATUS_TIMEOUT);
        let sent_count = Arc::new(AtomicUsize::new(0));
        let counter = sent_count.clone();
        let requests = defer_commit_notices(requests).map(move |request| {
            counter.fetch_add(1, Ordering::Relaxed);
            Request::Append(request)
        });
        Box::pin(async move {
            let call = self.shared.peers.open_stream(self.target_id, requests.boxed(), None);
            let responses = run_with_timeout(timeout, call).await?;
            let responses = limit_response_time(responses, sent_count, timeout);
            Ok(responses.map(parse_append_response).boxed())
        })
    }

    async fn vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> RpcResult<VoteResponse<Types>> {
        self.request_vote(request, false).await
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> RpcResult<VoteResponse<Types>> {
        self.request_vote(request, true).await
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        _: Snapshot,
        cancellation: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        tokio::select! {
            biased;
            closed = cancellation => Err(closed.into()),
            result = self.send_snapshot(vote) => {
                result.map_err(|error| Unreachable::new(&error).into())
            }
        }
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<Types>,
        _: RPCOption,
    ) -> RpcResult<TransferLeaderResponse<Types>> {
        match self.send_request(Request::TransferLeader(request)).await? {
            Response::TransferLeader(response) => Ok(response),
            _ => Err(build_sequence_error("a leadership transfer response").into()),
        }
    }
}
