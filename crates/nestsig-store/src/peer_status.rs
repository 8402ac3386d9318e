//! Best-effort status messages between the coordinators that share a store. Nothing is stored.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::Instant;

use crate::StoreError;
use crate::record_store::check_limit;

/// Maximum length of a status. In hex, it fits the payload of a PostgreSQL notification.
pub const MAX_STATUS_BYTES: usize = 3968;
/// A received status is forgotten after this time.
pub const STATUS_LIFETIME: Duration = Duration::from_secs(10);
/// A peer without a status for this time may have changed its replicas unnoticed.
const MAX_STATUS_GAP: Duration = Duration::from_secs(1);
const MAX_PEERS: usize = 256;

/// The latest status of another coordinator.
#[derive(Clone, Debug)]
pub struct PeerStatus {
    /// The member ID, or with PostgreSQL a random number of that process.
    pub peer_id: u64,
    /// The time since the status arrived.
    pub age: Duration,
    /// What the peer published.
    pub payload: Bytes,
}

/// What a coordinator knows of the others that share its store.
#[derive(Clone, Debug, Default)]
pub struct PeerView {
    /// False only if this coordinator is known to be the only one.
    pub has_peers: bool,
    /// Whether a coordinator that the store still counts, as a member or a connection, has no recent status.
    pub has_silent_peer: bool,
    /// One element per peer whose last status is younger than [`STATUS_LIFETIME`].
    pub statuses: Vec<PeerStatus>,
}

/// The status that a store has to send, and those that it has received.
#[derive(Default)]
pub struct StatusExchange {
    own_status: watch::Sender<Bytes>,
    received_statuses: Mutex<BTreeMap<u64, (Instant, Bytes)>>,
}

impl StatusExchange {
    /// Replaces a status that has not been sent yet.
    pub fn publish_status(&self, payload: Bytes) -> Result<(), StoreError> {
        check_limit("status length", payload.len(), MAX_STATUS_BYTES)?;
        self.own_status.send_replace(payload);
        Ok(())
    }

    /// Returns a receiver that changes with each published status.
    pub fn watch_own_status(&self) -> watch::Receiver<Bytes> {
        self.own_status.subscribe()
    }

    /// Keeps `payload` as the status of `peer_id`, unless it exceeds a limit.
    pub fn receive_status(&self, peer_id: u64, payload: Bytes) {
        let mut statuses = self.received_statuses.lock();
        statuses.retain(|id, (time, _)| *id != peer_id && time.elapsed() < STATUS_LIFETIME);
        if payload.len() <= MAX_STATUS_BYTES && statuses.len() < MAX_PEERS {
            statuses.insert(peer_id, (Instant::now(), payload));
        }
    }

    /// Returns whether one of `peer_ids` has sent no status in the last second.
    pub fn has_silent_peer<'a>(&self, peer_ids: impl IntoIterator<Item = &'a u64>) -> bool {
        let statuses = self.received_statuses.lock();
        let is_recent = |(time, _): &(Instant, Bytes)| time.elapsed() < MAX_STATUS_GAP;
        !peer_ids.into_iter().all(|peer_id| statuses.get(peer_id).is_some_and(is_recent))
    }

    /// Returns the received statuses that are younger than [`STATUS_LIFETIME`].
    pub fn list_statuses(&self) -> Vec<PeerStatus> {
        let statuses = self.received_statuses.lock();
        let statuses = statuses.iter().map(|(&peer_id, (time, payload))| PeerStatus {
            peer_id,
            age: time.elapsed(),
            payload: payload.clone(),
        });
        statuses.filter(|status| status.age < STATUS_LIFETIME).collect()
    }
}
