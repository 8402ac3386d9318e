//! Carries the coordinators' statuses in PostgreSQL notifications, on a connection of its own.

use std::convert::Infallible;
use std::future::poll_fn;
use std::sync::Arc;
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
/// A coordinator whose own status has not come back for this long would miss those of others too.
const MAX_ECHO_AGE: Duration = Duration::from_secs(1);

pub(super) struct StatusChannel {
    pub(super) exchange: StatusExchange,
    own_id: u64,
}

impl StatusChannel {
    pub(super) fn new() -> Self {
        Self { exchange: StatusExchange::default(), own_id: rand::random() }
    }

    pub(super) fn get_peer_view(&self) -> PeerView {
        let mut statuses = self.exchange.list_statuses();
        let echo = statuses.extract_if(.., |status| status.peer_id == self.own_id).next();
        let is_listening = echo.is_some_and(|echo| echo.age < MAX_ECHO_AGE);
        PeerView { has_peers: !is_listening || !statuses.is_empty(), statuses }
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
                    self.exchange.receive_status(u64::from_be_bytes(*id), payload.to_vec().into());
                }
            }
            Err(ConnectError::Server("connection closed".into()))
        };
        let send_statuses = async {
            let mut own_status = self.exchange.watch_own_status();
            let start_listening = format!("{ANNOUNCE_RETENTION_SUPPORT}; {START_LISTENING}");
            apply_timeout(async { Ok(client.batch_execute(&start_listening).await?) }).await?;
            let statement = apply_timeout(async { Ok(client.prepare(SEND_STATUS).await?) }).await?;
            loop {
                // It cannot fail, because `self` holds the sender.
                let _ = own_status.changed().await;
                let payload = hex::encode(&*own_status.borrow_and_update());
                let text = format!("{:016x}{payload}", self.own_id);
                apply_timeout(async { Ok(client.execute(&statement, &[&text]).await?) }).await?;
            }
        };
        tokio::select! {
            result = receive_statuses => result,
            result = send_statuses => result,
        }
    }
}
