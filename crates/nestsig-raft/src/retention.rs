//! The conditions under which a leader lets records expire.

use std::sync::Arc;
use std::time::Duration;

use nestsig_store::{Horizon, INTENT_KEY_PREFIX};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::error::{ReplicationError, Result};
use crate::replica::Replica;
use crate::types::Command;

/// Longer than openraft's pause before it repeats a snapshot that an earlier expiry interrupted.
const SNAPSHOT_RETRY_WINDOW: Duration = Duration::from_millis(500);

/// Returns whether an expiry may delete `key`. A snapshot's receiver deletes each such key that the snapshot lacks.
pub(crate) fn may_delete_key(horizon: Horizon, key: &[u8]) -> bool {
    key.starts_with(INTENT_KEY_PREFIX) || horizon.covers_key(key)
}

/// Returns whether `command` invalidates a snapshot from before it, whose replay needs the earlier horizon. A deletion
/// without a horizon names only write intents.
pub(crate) fn affects_snapshots(command: &Command) -> bool {
    matches!(command, Command::Expire { horizon, .. } if *horizon != Horizon::default())
}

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

pub(crate) fn check_expiry_allowed(leader: &Replica) -> Result<()> {
    let ExpiryLock { holder_count, last_release_time } = *leader.expiry_lock.lock();
    if holder_count > 0
        || last_release_time.is_some_and(|time| time.elapsed() < SNAPSHOT_RETRY_WINDOW)
    {
        return Err(ReplicationError::from_unavailable("a member is receiving a snapshot"));
    }
    Ok(())
}
