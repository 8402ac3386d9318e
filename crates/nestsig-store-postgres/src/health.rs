//! Whether a server that accepts connections can also record a session.
//!
//! A failed operation only causes a probe, so one lost connection or deadlock leaves the store
//! ready. A failed probe is repeated until it succeeds.

use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use nestsig_store::StoreError;

use crate::ConnectError;
use crate::connection::Connection;
use crate::pool::apply_timeout;

/// An empty commit that takes longer counts as blocked.
const MAX_COMMIT_DURATION: Duration = Duration::from_secs(2);

/// Needs new pages in both the table and its index.
const PROBE_INSERT: &str = "
    BEGIN;
    INSERT INTO nestsig_records (key, value)
    SELECT convert_to(rpad(format('probe %s %s', pg_backend_pid(), index), 500), 'UTF8'), ''
    FROM generate_series(1, 64) AS index;
    ROLLBACK";

const TERMINATE_WAITING_BACKEND: &str = "
    SELECT pg_terminate_backend(pid) FROM pg_stat_activity
    WHERE pid = $1 AND usename = session_user AND wait_event = 'SyncRep'";

#[derive(Default)]
pub(crate) struct ServerHealth {
    blocks_commits: AtomicBool,
    rejects_inserts: AtomicBool,
}

impl ServerHealth {
    /// Fails while commits block. Reads then fail too, since each is confirmed by a commit.
    pub(crate) fn check_commits(&self) -> Result<(), StoreError> {
        if self.blocks_commits.load(Ordering::Relaxed) {
            let message = "PostgreSQL completes no commit; a synchronous standby may be down";
            return Err(StoreError::Unavailable(message.into()));
        }
        Ok(())
    }

    pub(crate) fn can_commit(&self) -> bool {
        self.check_commits().is_ok() && !self.rejects_inserts()
    }

    pub(crate) fn rejects_inserts(&self) -> bool {
        self.rejects_inserts.load(Ordering::Relaxed)
    }

    pub(crate) async fn probe_commit(&self, connection: &Connection) -> Result<(), ConnectError> {
        let mut commit = pin!(apply_timeout(connection.confirm_reads()));
        match tokio::time::timeout(MAX_COMMIT_DURATION, &mut commit).await {
            Ok(result) => result?,
            Err(_) => {
                if !self.blocks_commits.swap(true, Ordering::Relaxed)
                    && let Err(error) = self.check_commits()
                {
                    tracing::error!(%error, "the record store is not ready");
                }
                commit.await?;
            }
        }
        self.blocks_commits.store(false, Ordering::Relaxed);
        Ok(())
    }

    pub(crate) async fn probe_insert(&self, connection: &Connection) -> Result<(), ConnectError> {
        let error = match apply_timeout(connection.execute_batch(PROBE_INSERT)).await {
            Err(error @ ConnectError::Statement(_)) => error,
            Err(error) => return Err(error),
            Ok(()) => {
                self.rejects_inserts.store(false, Ordering::Relaxed);
                return Ok(());
            }
        };
        if !self.rejects_inserts.swap(true, Ordering::Relaxed) {
            tracing::error!(%error, "PostgreSQL rejects inserts, so the record store only serves reads");
        }
        apply_timeout(connection.execute_batch("ROLLBACK")).await
    }
}

/// Ends the backend of a closed connection if it waits for a standby. That wait has no timeout and
/// ignores the disconnection, so each such backend would keep counting toward `max_connections`.
pub(crate) async fn terminate_waiting_backend(connection: &Connection, process_id: i32) {
    let client = &connection.client;
    let terminate = async { Ok(client.execute(TERMINATE_WAITING_BACKEND, &[&process_id]).await?) };
    if let Err(error) = apply_timeout(terminate).await {
        tracing::warn!(%error, process_id, "cannot end the backend of a closed connection");
    }
}
