//! Paces the calls that the coordinator answers on its own thread: keys, status and nonce epochs.
//! Admission control does not see their cost, and a burst of them would delay every session.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use nestsig_proto::v1::call::Request;
use nestsig_proto::v1::reply::Response;
use nestsig_proto::v1::{Error, ErrorCode, GetNonceEpochRequest};
use nestsig_records::call::DEFAULT_TIMEOUT;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::Api;
use crate::clients::Client;
use crate::quota::Lease;

/// The most queries in the coordinator at once. A status call counts as all of them.
pub(crate) const MAX_CONCURRENT_QUERY_COUNT: u32 = 32;
/// How long a status call keeps its permits after its answer, per listed child: about ten times
/// what listing the child takes.
const STATUS_DELAY_PER_CHILD: Duration = Duration::from_micros(2);
const EPOCH_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// What the queries of one client share.
#[derive(Default)]
pub(crate) struct ClientQueries {
    /// Held while a query waits for its permits, so that clients are served round robin.
    queue_head: tokio::sync::Mutex<()>,
    /// Each tree's latest epoch, and when a long poll should next read it.
    epochs: Mutex<HashMap<String, (Bytes, Instant)>>,
}

impl ClientQueries {
    /// Returns whether a long poll must ask the coordinator. One poll per interval asks for all.
    fn claim_epoch_query(&self, tree: &str, known_epoch: &Bytes) -> bool {
        let (mut epochs, now) = (self.epochs.lock(), Instant::now());
        let Some((epoch, due_at)) = epochs.get_mut(tree) else { return true };
        let is_due = *due_at <= now;
        if is_due {
            *due_at = now + EPOCH_POLL_INTERVAL;
        }
        is_due || epoch != known_epoch
    }
}

pub(crate) fn is_query(request: &Request) -> bool {
    use Request::{GetFundingKey, GetKey, GetNonceEpoch, GetStatus};
    matches!(request, GetKey(_) | GetFundingKey(_) | GetStatus(_) | GetNonceEpoch(_))
}

/// Runs the queries of one call. Dropping its futures cancels them.
pub(crate) struct QueryRunner {
    pub(crate) api: Api,
    pub(crate) client: Arc<Client>,
    pub(crate) connection_id: u64,
}

impl QueryRunner {
    pub(crate) async fn run_query(&self, request: Request) -> Result<Response, Error> {
        let is_status = matches!(request, Request::GetStatus(_));
        let permit_count = if is_status { MAX_CONCURRENT_QUERY_COUNT } else { 1 };
        let acquire_permits = async {
            let _guard = self.client.queries.queue_head.lock().await;
            self.api.get_query_permits().acquire_many_owned(permit_count).await
        };
        let Ok(Ok(permits)) = tokio::time::timeout(DEFAULT_TIMEOUT, acquire_permits).await else {
            let message = format!("the call waited {DEFAULT_TIMEOUT:?} behind other queries");
            return Err(Error::new(ErrorCode::Overloaded, message));
        };
        let response = self.api.submit_query(&self.client, self.connection_id, request)?;
        // The task outlives a cancellation, since the coordinator does the work regardless.
        let (sender, receiver) = tokio::sync::oneshot::channel();
        tokio::spawn(async move {
            let response = response.await;
            let delay = STATUS_DELAY_PER_CHILD * count_listed_children(&response) as u32;
            let _ = sender.send(response);
            if !delay.is_zero() {
                tokio::time::sleep(delay).await;
            }
            drop(permits);
        });
        Ok(crate::service::receive_response(receiver).await)
    }

    /// A denied `poll_lease` prevents only the wait, so the limit on long polls hides no change.
    pub(crate) async fn wait_for_epoch_change(
        &self,
        request: GetNonceEpochRequest,
        deadline: Instant,
        poll_lease: Option<Result<Lease, Error>>,
    ) -> Result<Response, Error> {
        let queries = &self.client.queries;
        let must_return =
            || Instant::now() >= deadline || self.api.get_shutdown_token().is_cancelled();
        loop {
            let response = self.run_query(Request::GetNonceEpoch(request.clone())).await?;
            let Response::NonceEpoch(current) = &response else { return Ok(response) };
            let entry = (current.epoch.clone(), Instant::now() + EPOCH_POLL_INTERVAL);
            queries.epochs.lock().insert(request.tree.clone(), entry);
            if Some(&current.epoch) != request.known_epoch.as_ref() {
                return Ok(response);
            }
            if let Some(Err(rejection)) = poll_lease {
                return Err(rejection);
            }
            if must_return() {
                return Ok(response);
            }
            while !must_return() && !queries.claim_epoch_query(&request.tree, &current.epoch) {
                tokio::time::sleep(EPOCH_POLL_INTERVAL).await;
            }
        }
    }
}

/// Returns the number of children in a status, whose size has no fixed bound, and otherwise 0.
pub(crate) fn count_listed_children(response: &Response) -> usize {
    let Response::CoordinatorStatus(status) = response else { return 0 };
    status.trees.iter().map(|tree| tree.children.len()).sum()
}
