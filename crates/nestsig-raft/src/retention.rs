//! The conditions under which a leader lets records expire.

use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::config::MemberId;
use crate::error::{ReplicationError, Result};
use crate::network::message::Request;
use crate::network::peers::{Peers, STATUS_TIMEOUT, run_with_timeout};
use crate::replica::Replica;

/// Longer than openraft's pause before it repeats a snapshot that an earlier expiry interrupted.
const SNAPSHOT_RETRY_WINDOW: Duration = Duration::from_millis(500);

/// Suspends expiry while a snapshot is sent, because an expiry would invalidate it.
#[derive(Default)]
pub(crate) struct ExpiryLock {
    holder_count: usize,
    last_release_time: Option<Instant>,
}

/// Holds an [`ExpiryLock`] until it is dropped.
pub(crate) struct ExpiryGuard(Arc<Mutex<ExpiryLock>>);

impl ExpiryGuard {
    pub(crate) fn new(lock: Arc<Mutex<ExpiryLock>>) -> Self {
        lock.lock().holder_count += 1;
        Self(lock)
    }
}

impl Drop for ExpiryGuard {
    fn drop(&mut self) {
        let mut lock = self.0.lock();
        lock.holder_count -= 1;
        lock.last_release_time = Some(Instant::now());
    }
}

/// Once retention has started, it continues while a member is down.
pub(crate) async fn check_expiry_allowed(leader: &Replica) -> Result<()> {
    if !leader.state_machine.has_horizon().await? {
        let membership = leader.get_metrics().membership_config;
        let member_ids: Vec<_> = membership.nodes().map(|(member_id, _)| *member_id).collect();
        try_join_all(member_ids.into_iter().map(|id| check_support(&leader.peers, id))).await?;
    }
    let ExpiryLock { holder_count, last_release_time } = *leader.expiry_lock.lock();
    if holder_count > 0
        || last_release_time.is_some_and(|time| time.elapsed() < SNAPSHOT_RETRY_WINDOW)
    {
        return Err(ReplicationError::from_unavailable("a member is receiving a snapshot"));
    }
    Ok(())
}

/// Fails unless the member checks the horizon with each insertion.
pub(crate) async fn check_support(peers: &Peers, member_id: MemberId) -> Result<()> {
    let call = peers.send_request(member_id, Request::CheckRetentionSupport);
    run_with_timeout(STATUS_TIMEOUT, call).await.map(drop).map_err(|error| {
        ReplicationError::Unavailable(format!(
            "member {member_id} is down or runs a release without retention: {error}"
        ))
    })
}
