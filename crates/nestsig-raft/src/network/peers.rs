//! Typed calls to other members, addressed by ID.

use std::collections::BTreeMap;
use std::future::ready;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::stream::{self, BoxStream};
use futures::{Stream, StreamExt};
use parking_lot::Mutex;

use super::Transport;
use super::message::{
    Envelope, Extension, Operation, Outcome, PROTOCOL_VERSION, Request, Response, Status,
    build_sequence_error,
};
use crate::config::{MemberAddresses, MemberId};
use crate::error::{ReplicationError, Result};
use crate::history::ForkDetector;
use crate::quorum_pair::FollowerVote;
use crate::storage::StoreId;
use crate::types::{Membership, decode, encode, get_addresses};

pub(crate) const STATUS_TIMEOUT: Duration = Duration::from_secs(2);

pub(crate) struct Peers {
    transport: Arc<dyn Transport>,
    configured_addresses: MemberAddresses,
    /// From the latest membership seen.
    replicated_addresses: Mutex<MemberAddresses>,
    /// Shared with `fork_detector`.
    pub(crate) store_id: Arc<OnceLock<StoreId>>,
    /// Whether this process has had a current log, which shows that its disk is not an old one.
    pub(crate) has_been_current: AtomicBool,
    /// Lets tests observe that the rejoin guard has refused.
    #[cfg(test)]
    pub(crate) failed_poll_count: std::sync::atomic::AtomicU64,
    /// `None` on the command line.
    fork_detector: Option<Arc<ForkDetector>>,
}

/// The answers of all members to one round of status requests.
pub(crate) struct Poll {
    /// The status with the greatest `last_log_id`.
    pub(crate) latest: Status,
    /// Covers at least every voter and learner in the membership of `latest`.
    pub(crate) statuses: BTreeMap<MemberId, Result<Status>>,
}

impl Peers {
    pub(crate) fn new(transport: Arc<dyn Transport>, addresses: MemberAddresses) -> Self {
        Self {
            transport,
            configured_addresses: addresses,
            replicated_addresses: Mutex::default(),
            store_id: Arc::default(),
            has_been_current: AtomicBool::new(false),
            #[cfg(test)]
            failed_poll_count: 0.into(),
            fork_detector: None,
        }
    }

    pub(crate) fn with_fork_detector(self, fork_detector: Arc<ForkDetector>) -> Self {
        Self {
            store_id: fork_detector.store_id.clone(),
            fork_detector: Some(fork_detector),
            ..self
        }
    }

    pub(crate) fn set_membership(&self, membership: &Membership) {
        *self.replicated_addresses.lock() = get_addresses(membership);
    }

    /// Returns every known member. A configured address overrides a replicated one.
    pub(crate) fn get_addresses(&self) -> MemberAddresses {
        let mut addresses = self.replicated_addresses.lock().clone();
        addresses.extend(self.configured_addresses.clone());
        addresses
    }

    /// The call carries `follower` if it is given, and otherwise this member's history.
    pub(crate) async fn open_stream(
        &self,
        target_id: MemberId,
        requests: impl Stream<Item = Request> + Send + 'static,
        follower: Option<FollowerVote>,
    ) -> Result<BoxStream<'static, Result<Response>>> {
        let mut extension = match (follower, &self.fork_detector) {
            (Some(follower), _) => Some((Extension::FollowerVote(follower), None)),
            (None, Some(detector)) => {
                let heads = detector.get_confirmed_heads();
                Some((Extension::History(detector.history.lock().clone()), heads))
            }
            (None, None) => None,
        };
        let address = self.get_addresses().remove(&target_id).ok_or_else(|| {
            ReplicationError::Unavailable(format!("member {target_id} has no known address"))
        })?;
        let store_id = self.store_id.get().copied();
        let frames = tokio_stream::StreamExt::map_while(requests, move |request| {
            let envelope = Envelope { version: PROTOCOL_VERSION, store_id, target_id, request };
            match extension.take() {
                Some((extension, Some(heads))) => encode(&(envelope, extension, heads)).ok(),
                Some((extension, None)) => encode(&(envelope, extension)).ok(),
                None => encode(&envelope).ok(),
            }
        });
        let responses = self.transport.exchange_frames(&address, frames.boxed()).await;
        Ok(responses?.map(|frame| decode::<Result<Response>>(&frame?)?).boxed())
    }

    /// Sends `requests` and returns the only response.
    pub(crate) async fn send_requests(
        &self,
        target_id: MemberId,
        requests: impl Stream<Item = Request> + Send + 'static,
    ) -> Result<Response> {
        let mut responses = self.open_stream(target_id, requests, None).await?;
        let response = responses.next().await.ok_or_else(|| build_sequence_error("a response"))?;
        if let (Err(ReplicationError::Diverged(reason)), Some(detector)) =
            (&response, &self.fork_detector)
        {
            return Err(detector.handle_rejection(reason));
        }
        // Dropping an HTTP/2 stream before its end resets it.
        responses.next().await;
        response
    }

    pub(crate) async fn send_request(
        &self,
        target_id: MemberId,
        request: Request,
    ) -> Result<Response> {
        self.send_requests(target_id, stream::once(ready(request))).await
    }

    pub(crate) async fn relay_operation(
        &self,
        target_id: MemberId,
        operation: Operation,
    ) -> Result<Outcome> {
        match self.send_request(target_id, Request::Execute { operation, may_relay: true }).await? {
            Response::Execute(outcome) => Ok(outcome),
            _ => Err(build_sequence_error("an outcome")),
        }
    }

    pub(crate) async fn get_status(&self, target_id: MemberId) -> Result<Status> {
        let call = self.send_request(target_id, Request::GetStatus);
        match run_with_timeout(STATUS_TIMEOUT, call).await? {
            Response::Status(status) => Ok(status),
            _ => Err(build_sequence_error("a status")),
        }
    }

    /// Returns the members that must answer a poll whose latest log has `membership`. Every disk in it
    /// may be from before the other configured members joined, unless those are known to have left.
    fn list_required_members(&self, membership: &Membership) -> MemberAddresses {
        let mut members = self.configured_addresses.clone();
        if self.has_been_current.load(Ordering::Relaxed) {
            members.clear();
        } else if let Some(detector) = &self.fork_detector
            // An only voter has no other evidence, and a removed ID may have been added again.
            && membership.voter_ids().count() > 1
        {
            let history = detector.history.lock();
            members.retain(|member_id, _| !history.member_ids.contains(member_id));
        }
        members.extend(get_addresses(membership));
        members
    }

    /// Asks the known members for their status, and then the members that the latest log names,
    /// until each of those has answered or failed.
    pub(crate) async fn poll_members(&self) -> Result<Poll> {
        let request_status =
            |member_id| async move { (member_id, self.get_status(member_id).await) };
        let mut requested_ids: Vec<_> = self.get_addresses().into_keys().collect();
        let mut calls: stream::FuturesUnordered<_> =
            requested_ids.iter().copied().map(request_status).collect();
        let mut statuses = BTreeMap::new();
        let mut latest: Option<Status> = None;
        while let Some((member_id, result)) = calls.next().await {
            let latest_log_id = latest.as_ref().and_then(|status| status.state.last_log_id);
            if let Ok(status) = &result
                && status.state.last_log_id > latest_log_id
            {
                self.set_membership(&status.state.membership);
                latest = Some(status.clone());
            }
            statuses.insert(member_id, result);
            let Some(latest) = &latest else { continue };
            let members = self.list_required_members(&latest.state.membership);
            if members.keys().all(|member_id| statuses.contains_key(member_id)) {
                let is_complete = members.keys().all(|id| matches!(statuses.get(id), Some(Ok(_))));
                // After a failure, a pending call may still reveal a later membership.
                if is_complete || calls.is_empty() {
                    statuses.retain(|member_id, _| members.contains_key(member_id));
                    return Ok(Poll { latest: latest.clone(), statuses });
                }
            }
            for member_id in members.into_keys() {
                if !requested_ids.contains(&member_id) {
                    requested_ids.push(member_id);
                    calls.push(request_status(member_id));
                }
            }
        }
        let is_new_store =
            statuses.values().all(|result| matches!(result, Ok(Status { store_id: None, .. })));
        let advice = if is_new_store { "; a new store needs `nestsig store init`" } else { "" };
        let details = statuses.into_iter().map(|(member_id, result)| match result {
            Ok(Status { store_id: None, .. }) => format!("member {member_id}: empty directory"),
            Ok(_) => format!("member {member_id}: no usable copy of its store"),
            Err(error) => format!("member {member_id}: {error}"),
        });
        Err(ReplicationError::Unavailable(format!(
            "no reachable member holds a store ({}){advice}",
            details.collect::<Vec<_>>().join("; ")
        )))
    }
}

pub(crate) async fn run_with_timeout<T>(
    timeout: Duration,
    future: impl Future<Output = Result<T>>,
) -> Result<T> {
    let result = tokio::time::timeout(timeout, future).await;
    result.map_err(|_| ReplicationError::Unavailable(format!("no response within {timeout:?}")))?
}
