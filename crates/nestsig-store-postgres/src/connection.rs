//! One session with PostgreSQL. After any error it must be dropped.

use std::future::poll_fn;
use std::sync::Arc;

use tokio::task::JoinHandle;
use tokio_postgres::error::Severity;
use tokio_postgres::{AsyncMessage, Client, Statement};

use crate::ConnectError;
use crate::durability::{CommitScope, SELECT_SETTINGS, check_settings};
use crate::members::MemberStatements;
use crate::pool::apply_timeout;
use crate::reads::ReadStatements;
use crate::schema::{SchemaMode, prepare_schema};
use crate::servers::{Server, Session};
use crate::writes::WriteStatements;

/// Each statement needs a new snapshot, hence the isolation level. Sequential and bitmap scans are off
/// because a plan that is cached while the table is small would use them.
///
/// A backend that waits for a lock does not notice that its client has disconnected. Without
/// `lock_timeout`, each timed-out connection would count toward `max_connections` until the unlock.
/// Likewise, the server must end the transaction of a lost coordinator, whose locks block the others.
///
/// With `row_security` off, a policy that would hide rows causes an error instead.
const CONFIGURE_SESSION: &str = "
    SET default_transaction_isolation = 'read committed';
    SET client_min_messages = warning;
    SET enable_bitmapscan = off;
    SET enable_seqscan = off;
    SET idle_in_transaction_session_timeout = '2s';
    SET jit = off;
    SET lock_timeout = '10s';
    SET max_parallel_workers_per_gather = 0;
    SET plan_cache_mode = force_generic_plan;
    SET row_security = off;
    SET tcp_keepalives_idle = 5;
    SET tcp_keepalives_interval = 1;
    SET tcp_user_timeout = '10s';";

/// The task that performs a connection's I/O. It must not outlive a timed-out request.
struct IoTask(JoinHandle<()>);

impl Drop for IoTask {
    fn drop(&mut self) {
        self.0.abort();
    }
}

pub(crate) struct Connection {
    pub(crate) client: Client,
    pub(crate) server: Arc<Server>,
    pub(crate) backend_process_id: i32,
    pub(crate) reads: ReadStatements,
    pub(crate) writes: WriteStatements,
    pub(crate) members: MemberStatements,
    select_settings: Statement,
    io_task: IoTask,
}

impl Connection {
    /// Checks the tables and the settings behind `session`, and prepares the statements.
    pub(crate) async fn prepare(
        session: Session,
        schema_mode: SchemaMode,
    ) -> Result<Self, ConnectError> {
        let Session { client, mut stream, server, backend_process_id, guard } = session;
        let read_messages = async move {
            while let Some(Ok(message)) = poll_fn(|context| stream.poll_message(context)).await {
                // If the wait for a synchronous standby is cancelled, the server sends a warning
                // and then reports success. Closing the connection here withholds that success.
                if let AsyncMessage::Notice(notice) = message
                    && notice.parsed_severity() == Some(Severity::Warning)
                    && notice.routine() == Some("SyncRepWaitForLSN")
                {
                    tracing::warn!(
                        warning = notice.message(),
                        "PostgreSQL commit is not replicated"
                    );
                    break;
                }
            }
        };
        let io_task =
            IoTask(tokio::spawn(async move { _ = guard.run_future(read_messages).await }));
        apply_timeout(async {
            client.batch_execute(CONFIGURE_SESSION).await?;
            prepare_schema(&client, schema_mode).await?;
            let (select_settings, reads, writes, members) = futures::try_join!(
                client.prepare(SELECT_SETTINGS),
                ReadStatements::prepare(&client),
                WriteStatements::prepare(&client),
                MemberStatements::prepare(&client),
            )?;
            let connection = Self {
                client,
                server,
                backend_process_id,
                reads,
                writes,
                members,
                select_settings,
                io_task,
            };
            connection.check_durability().await?;
            Ok(connection)
        })
        .await
    }

    /// Returns the reason once the connection is of no further use. Must not be called again after that.
    pub(crate) async fn wait_until_unusable(&mut self) -> ConnectError {
        tokio::select! {
            _ = &mut self.io_task.0 => ConnectError::Server("connection closed".into()),
            () = self.server.wait_until_abandoned() => ConnectError::OtherServer,
        }
    }

    /// Follows every commit, because a configuration reload changes the settings of open sessions.
    pub(crate) async fn check_durability(&self) -> Result<CommitScope, ConnectError> {
        check_settings(&self.client.query_one(&self.select_settings, &[&false]).await?)
    }

    /// Returns once the synchronous standbys have every commit that this session has seen.
    ///
    /// A restart or a cancelled wait makes a commit visible before a standby has it. The log is replicated
    /// in order, so a later commit proves that the standby has it.
    pub(crate) async fn confirm_reads(&self) -> Result<(), ConnectError> {
        check_settings(&self.client.query_one(&self.select_settings, &[&true]).await?).map(drop)
    }

    pub(crate) async fn execute_batch(&self, statements: &str) -> Result<(), ConnectError> {
        Ok(self.client.batch_execute(statements).await?)
    }
}
