//! Carries the coordinators' statuses in PostgreSQL notifications, on a connection of its own.
//!
//! A peer that is cut off from PostgreSQL looks like one that has stopped, so a coordinator that has ever known
//! a peer never concludes that it is alone. Any two that are connected at one time know each other before both
//! serve: the later one finds the lock of the earlier one, and notifies it.
//!
//! Locks and notifications reach the whole database, so a sender's ID names its schema.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use nestsig_store::{PeerView, StatusExchange};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::Instant;
use tokio_postgres::{AsyncMessage, Client};

use crate::ConnectError;
use crate::config::ConnectionParameters;
use crate::connection::CONFIGURE_SESSION;
use crate::pool::{RECONNECT_INTERVAL, apply_timeout};
use crate::schema::ANNOUNCE_RETENTION_SUPPORT;

/// A status needs no durability, and must not wait for a standby.
const START_LISTENING: &str = "SET synchronous_commit = off; LISTEN nestsig_status_v1";
/// The payload is the sender's ID (8 bytes, big-endian) and its status, in hex. A new connection sends only the ID.
const SEND_STATUS: &str = "SELECT pg_notify('nestsig_status_v1', $1)";
/// Each status connection holds an advisory lock whose key is its sender's ID.
const LOCK_ID: &str = "SELECT pg_advisory_lock_shared($1::bigint)";
const SELECT_LOCKED_IDS: &str = "
    SELECT classid::bigint << 32 | objid::bigint FROM pg_locks JOIN pg_database ON oid = database
    WHERE locktype = 'advisory' AND objsubid = 1 AND datname = current_database()";
const SELECT_SCHEMA: &str =
    "SELECT relnamespace FROM pg_class WHERE oid = 'nestsig_records'::regclass";
/// A sender's ID is this marker, the low 16 bits of its schema's OID, and 24 random bits. An ID without
/// the marker may belong to any schema.
const SCHEMA_MARKER: [u8; 3] = *b"sch";
/// A coordinator whose own status has not come back for this long would miss those of others too.
const MAX_ECHO_AGE: Duration = Duration::from_secs(1);
/// How often the locks are read while a sender is silent.
const LOCK_POLL_INTERVAL: Duration = Duration::from_millis(500);

pub(crate) struct StatusChannel {
    pub(crate) exchange: StatusExchange,
    random_bytes: [u8; 3],
    own_id: AtomicU64,
    has_known_peer: AtomicBool,
    /// The senders, including this one, that held a lock at the latest read or have notified since.
    connected_ids: Mutex<BTreeSet<u64>>,
    /// Whether the peers have been told of this coordinator, or the error of the latest attempt.
    join_result: watch::Sender<Option<Result<(), ConnectError>>>,
}

impl StatusChannel {
    pub(crate) fn new() -> Self {
        Self {
            exchange: StatusExchange::default(),
            random_bytes: rand::random(),
            own_id: AtomicU64::default(),
            has_known_peer: AtomicBool::default(),
            connected_ids: Mutex::default(),
            join_result: watch::Sender::default(),
        }
    }

    pub(crate) fn get_peer_view(&self) -> PeerView {
        let mut statuses = self.exchange.list_statuses();
        let own_id = self.own_id.load(Ordering::Relaxed);
        let echo = statuses.extract_if(.., |status| status.peer_id == own_id).next();
        let is_listening = echo.is_some_and(|echo| echo.age < MAX_ECHO_AGE);
        PeerView {
            has_peers: !is_listening || self.has_known_peer.load(Ordering::Relaxed),
            has_silent_peer: !is_listening || self.has_silent_sender(),
            statuses,
        }
    }

    fn has_silent_sender(&self) -> bool {
        self.exchange.has_silent_peer(self.connected_ids.lock().iter())
    }

    /// Returns this coordinator's ID in the schema `schema_oid`.
    fn set_schema(&self, schema_oid: u32) -> u64 {
        let bytes =
            [&SCHEMA_MARKER[..], &(schema_oid as u16).to_be_bytes(), &self.random_bytes].concat();
        let own_id = u64::from_be_bytes(std::array::from_fn(|index| bytes[index]));
        self.own_id.store(own_id, Ordering::Relaxed);
        own_id
    }

    fn receive_status(&self, sender_id: [u8; 8], payload: &[u8]) {
        let own_id = self.own_id.load(Ordering::Relaxed).to_be_bytes();
        let schema_prefix = &own_id[..own_id.len() - self.random_bytes.len()];
        if sender_id.starts_with(schema_prefix) || !sender_id.starts_with(&SCHEMA_MARKER) {
            self.has_known_peer.fetch_or(sender_id != own_id, Ordering::Relaxed);
            self.connected_ids.lock().insert(u64::from_be_bytes(sender_id));
            if !payload.is_empty() {
                self.exchange
                    .receive_status(u64::from_be_bytes(sender_id), payload.to_vec().into());
            }
        }
    }

    /// Connects, and returns once this coordinator and the connected ones know each other.
    pub(crate) async fn join_peers(&self) -> Result<(), ConnectError> {
        let mut results = self.join_result.subscribe();
        // An empty status is within the limit, and `self` holds the sender.
        let _ = self.exchange.publish_status(Bytes::new());
        let _ = results.wait_for(Option::is_some).await;
        self.join_result.borrow().clone().unwrap_or(Ok(()))
    }

    /// Starts listening on `client`, finds the connected coordinators and notifies them. Returns the own ID.
    async fn announce_sender(&self, client: &Client) -> Result<u64, ConnectError> {
        // The lock of a coordinator whose host is lost must end with its keepalives.
        client.batch_execute(CONFIGURE_SESSION).await?;
        client.batch_execute(ANNOUNCE_RETENTION_SUPPORT).await?;
        let own_id = self.set_schema(client.query_one(SELECT_SCHEMA, &[]).await?.try_get(0)?);
        client.batch_execute(START_LISTENING).await?;
        client.execute(LOCK_ID, &[&own_id.cast_signed()]).await?;
        self.read_locks(client).await?;
        client.execute(SEND_STATUS, &[&format!("{own_id:016x}")]).await?;
        Ok(own_id)
    }

    /// Notes the senders that hold a lock, and forgets those that have lost theirs.
    async fn read_locks(&self, client: &Client) -> Result<(), ConnectError> {
        let mut disconnected_ids = self.connected_ids.lock().clone();
        for row in client.query(SELECT_LOCKED_IDS, &[]).await? {
            let sender_id = row.try_get::<_, i64>(0)?.cast_unsigned();
            disconnected_ids.remove(&sender_id);
            if sender_id.to_be_bytes().starts_with(&SCHEMA_MARKER) {
                self.receive_status(sender_id.to_be_bytes(), &[]);
            }
        }
        self.connected_ids.lock().retain(|id| !disconnected_ids.contains(id));
        Ok(())
    }

    /// Returns a task that connects once a status is published, and again after each error.
    pub(crate) fn create_task(
        self: Arc<Self>,
        parameters: Arc<ConnectionParameters>,
    ) -> impl Future<Output = ()> {
        let mut own_status = self.exchange.watch_own_status();
        async move {
            while own_status.changed().await.is_ok() {
                let Err(error) = self.exchange_statuses(&parameters).await;
                // The store's other connections report an outage.
                tracing::debug!(%error, "cannot exchange statuses with other coordinators");
                self.join_result.send_replace(Some(Err(error)));
                tokio::time::sleep(RECONNECT_INTERVAL).await;
            }
        }
    }

    async fn exchange_statuses(
        &self,
        parameters: &ConnectionParameters,
    ) -> Result<Infallible, ConnectError> {
        let (client, mut stream) = parameters.connect().await?;
        let receive_statuses = async {
            while let Some(Ok(message)) = poll_fn(|context| stream.poll_message(context)).await {
                if let AsyncMessage::Notification(notification) = message
                    && let Ok(bytes) = hex::decode(notification.payload())
                    && let Some((id, payload)) = bytes.split_first_chunk()
                {
                    self.receive_status(*id, payload);
                }
            }
            Err(ConnectError::Server("connection closed".into()))
        };
        let send_statuses = async {
            let mut own_status = self.exchange.watch_own_status();
            let own_id = apply_timeout(self.announce_sender(&client)).await?;
            self.join_result.send_replace(Some(Ok(())));
            let statement = apply_timeout(async { Ok(client.prepare(SEND_STATUS).await?) }).await?;
            let mut locks_read_at = Instant::now();
            loop {
                if locks_read_at.elapsed() >= LOCK_POLL_INTERVAL && self.has_silent_sender() {
                    apply_timeout(self.read_locks(&client)).await?;
                    locks_read_at = Instant::now();
                }
                // It cannot fail, because `self` holds the sender.
                let _ = own_status.changed().await;
                let payload = hex::encode(&*own_status.borrow_and_update());
                let text = format!("{own_id:016x}{payload}");
                apply_timeout(async { Ok(client.execute(&statement, &[&text]).await?) }).await?;
            }
        };
        tokio::select! {
            result = receive_statuses => result,
            result = send_statuses => result,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_sender_in_another_schema_is_no_peer_and_a_peer_is_never_forgotten() {
        let [same_schema_id, other_schema_id] =
            [2200, 16_385].map(|oid| StatusChannel::new().set_schema(oid));
        for (sender_id, is_peer) in [(same_schema_id, true), (other_schema_id, false), (7, true)] {
            let mut channel = StatusChannel::new();
            let own_id = channel.set_schema(2200);
            channel.receive_status(sender_id.to_be_bytes(), b"status");
            assert_eq!(channel.get_peer_view().statuses.len(), usize::from(is_peer));
            // Every status expires.
            channel.exchange = StatusExchange::default();
            channel.receive_status(own_id.to_be_bytes(), b"status");
            assert_eq!(channel.get_peer_view().has_peers, is_peer, "sender {sender_id:x}");
        }
    }
}
