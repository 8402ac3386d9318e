//! Carries the coordinators' statuses in PostgreSQL notifications, on a connection of its own.
//!
//! A peer that is cut off from PostgreSQL looks like one that has stopped, so a coordinator that has ever heard
//! a peer never concludes that it is alone. Notifications reach the whole database, so a sender's ID names its schema.

use std::convert::Infallible;
use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use tokio_postgres::AsyncMessage;

use super::ConnectError;
use super::config::ConnectionParameters;
use super::pool::{RECONNECT_INTERVAL, apply_timeout};
use super::schema::ANNOUNCE_RETENTION_SUPPORT;
use crate::{PeerView, StatusExchange};

/// A status needs no durability, and must not wait for a standby.
const START_LISTENING: &str = "SET synchronous_commit = off; LISTEN nestsig_status_v1";
/// The payload is the sender's ID (8 bytes, big-endian) and its status, in hex.
const SEND_STATUS: &str = "SELECT pg_notify('nestsig_status_v1', $1)";
const SELECT_SCHEMA: &str =
    "SELECT relnamespace FROM pg_class WHERE oid = 'nestsig_records'::regclass";
/// A sender's ID is this marker, the low 16 bits of its schema's OID, and 24 random bits. An ID without
/// the marker may belong to any schema.
const SCHEMA_MARKER: [u8; 3] = *b"sch";
/// A coordinator whose own status has not come back for this long would miss those of others too.
const MAX_ECHO_AGE: Duration = Duration::from_secs(1);

pub(super) struct StatusChannel {
    pub(super) exchange: StatusExchange,
    random_bytes: [u8; 3],
    own_id: AtomicU64,
    has_heard_peer: AtomicBool,
}

impl StatusChannel {
    pub(super) fn new() -> Self {
        Self {
            exchange: StatusExchange::default(),
            random_bytes: rand::random(),
            own_id: AtomicU64::default(),
            has_heard_peer: AtomicBool::default(),
        }
    }

    pub(super) fn get_peer_view(&self) -> PeerView {
        let mut statuses = self.exchange.list_statuses();
        let own_id = self.own_id.load(Ordering::Relaxed);
        let echo = statuses.extract_if(.., |status| status.peer_id == own_id).next();
        let is_listening = echo.is_some_and(|echo| echo.age < MAX_ECHO_AGE);
        PeerView {
            has_peers: !is_listening || self.has_heard_peer.load(Ordering::Relaxed),
            statuses,
        }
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
            self.has_heard_peer.fetch_or(sender_id != own_id, Ordering::Relaxed);
            self.exchange.receive_status(u64::from_be_bytes(sender_id), payload.to_vec().into());
        }
    }

    /// Returns a task that connects once a status is published, and again after each error.
    pub(super) fn create_task(
        self: Arc<Self>,
        parameters: Arc<ConnectionParameters>,
    ) -> impl Future<Output = ()> {
        let mut own_status = self.exchange.watch_own_status();
        async move {
            while own_status.changed().await.is_ok() {
                let Err(error) = self.exchange_statuses(&parameters).await;
                // The store's other connections report an outage.
                tracing::debug!(%error, "cannot exchange statuses with other coordinators");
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
            apply_timeout(async { Ok(client.batch_execute(ANNOUNCE_RETENTION_SUPPORT).await?) })
                .await?;
            let select_schema =
                async { Ok(client.query_one(SELECT_SCHEMA, &[]).await?.try_get(0)?) };
            let own_id = self.set_schema(apply_timeout(select_schema).await?);
            apply_timeout(async { Ok(client.batch_execute(START_LISTENING).await?) }).await?;
            let statement = apply_timeout(async { Ok(client.prepare(SEND_STATUS).await?) }).await?;
            loop {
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
