//! Keeps the connections of a store on one of the URL's servers, and moves them to another.
//!
//! Any server that is not in recovery will do, since the witnesses check every snapshot. The choice
//! matters only for availability.
//!
//! One server must be reachable at start-up.
//!
//! | Event | The store |
//! |---|---|
//! | A connection closes, or is silent for 10 s | Reconnects every 100 ms. It skips a host after `connect_timeout` (1 s), plus 2 s for the handshake or 9 s for the last host. |
//! | The witnesses refuse the server | Moves to the next listed one, if there is one. |
//! | Commits wait for a standby | Is not ready after about 12 s, ends the backends of its replaced connections, and moves to another writable server. |
//! | The server is full or read-only | Is not ready, but answers lookups and repeats. It moves to another writable server. |
//! | A coordinator is lost in a transaction | Is unblocked by the server after 2 s. |

use std::sync::{Arc, Weak};
use std::time::{Duration, SystemTime};

use nestsig_chain::{Heads, MAX_STREAM_COUNT};
use nestsig_tls::SnapshotGuard;
use parking_lot::Mutex;
use tokio::sync::{Notify, SetOnce};
use tokio_postgres::config::SslMode;
use tokio_postgres::tls::MakeTlsConnect;
use tokio_postgres::{Client, Config, Socket};
use tokio_postgres_rustls::MakeRustlsConnect;

use crate::config::ConnectionParameters;
use crate::connection::Connection;
use crate::health::ServerHealth;
use crate::hosts::try_hosts;
use crate::schema::SchemaMode;
use crate::{ConnectError, PostgresConfig};

const SELECT_SERVER: &str = "
    SELECT pg_is_in_recovery(), pg_postmaster_start_time(), current_database()::text,
        current_setting('transaction_read_only')::boolean, pg_backend_pid()";

/// The pause after a search for another server.
const SEARCH_INTERVAL: Duration = Duration::from_secs(1);
/// For this long after a move, a reported refusal may concern the previous server.
const SETTLING_PERIOD: Duration = Duration::from_secs(2);

type TlsStream = <MakeRustlsConnect as MakeTlsConnect<Socket>>::Stream;

/// Tells a database of one run of a server from all others.
#[derive(Clone, PartialEq, Eq)]
struct ServerId {
    start_time: SystemTime,
    database: String,
}

/// What the connections to one server share.
pub(crate) struct Server {
    id: ServerId,
    host_index: usize,
    /// As the first connection found it.
    is_read_only: bool,
    abandonment: SetOnce<()>,
    /// Those of a recent snapshot.
    heads: Mutex<Heads>,
}

impl Server {
    pub(crate) fn is_read_only(&self) -> bool {
        self.is_read_only
    }

    pub(crate) fn set_heads(&self, heads: Heads) {
        *self.heads.lock() = heads;
    }

    /// Returns the streams, those with the lowest sequence numbers first. Every stream must keep growing,
    /// since a witness that holds a lost link catches up only once its stream has passed it.
    pub(crate) fn sort_streams(&self) -> Vec<i32> {
        let (heads, mut streams) =
            (self.heads.lock().clone(), Vec::from_iter(0..MAX_STREAM_COUNT as i32));
        streams.sort_by_key(|&stream| heads.get_link(stream as usize).sequence);
        streams
    }

    pub(crate) async fn wait_until_abandoned(&self) {
        self.abandonment.wait().await;
    }
}

/// A new connection, whose `stream` nothing polls yet.
pub(crate) struct Session {
    pub(crate) client: Client,
    pub(crate) stream: tokio_postgres::Connection<Socket, TlsStream>,
    pub(crate) server: Arc<Server>,
    pub(crate) backend_process_id: i32,
    pub(crate) guard: ConnectionGuard,
}

/// Ends a connection before a process that may have resumed from a snapshot repeats its TLS record nonces.
#[derive(Clone, Copy)]
pub(crate) struct ConnectionGuard {
    /// `None` unless TLS is required, since the network can otherwise replace the connection anyway.
    generation: Option<u64>,
}

impl ConnectionGuard {
    fn new(address: &Config) -> Self {
        let requires_tls = address.get_ssl_mode() == SslMode::Require;
        Self { generation: requires_tls.then(|| SnapshotGuard::get_instance().check_generation()) }
    }

    /// Returns `None` once the connection that `future` drives must end.
    pub(crate) async fn run_future<F: Future>(self, future: F) -> Option<F::Output> {
        match self.generation {
            Some(generation) => {
                SnapshotGuard::get_instance().guard_connection(generation, future).await
            }
            None => Some(future.await),
        }
    }
}

#[derive(Default)]
struct Selection {
    /// It stays selected while it has a connection.
    server: Weak<Server>,
    /// The host that new connections try first.
    host_index: usize,
}

pub(crate) struct ServerSelector {
    pub(crate) parameters: ConnectionParameters,
    selection: Mutex<Selection>,
    refusals: Notify,
}

impl ServerSelector {
    pub(crate) fn new(config: &PostgresConfig) -> Result<Self, ConnectError> {
        let (selection, refusals) = Default::default();
        Ok(Self { parameters: config.try_into()?, selection, refusals })
    }

    /// Connects to the selected server. If there is none, it selects the first that is not in recovery.
    pub(crate) async fn connect(&self, mode: SchemaMode) -> Result<Connection, ConnectError> {
        let is_selectable = |server: &Server| {
            self.selection.lock().server.upgrade().is_none_or(|selected| selected.id == server.id)
        };
        let session = loop {
            let host_index = self.selection.lock().host_index;
            let mut session = self.open_session(host_index, is_selectable).await?;
            let mut selection = self.selection.lock();
            match selection.server.upgrade() {
                Some(selected) if selected.id == session.server.id => session.server = selected,
                Some(_) => continue,
                None => selection.server = Arc::downgrade(&session.server),
            }
            selection.host_index = session.server.host_index;
            break session;
        };
        let next_index = session.server.host_index + 1;
        Connection::prepare(session, mode).await.inspect_err(|_| {
            let mut selection = self.selection.lock();
            if selection.server.strong_count() == 0 {
                selection.host_index = next_index;
            }
        })
    }

    pub(crate) fn report_refusal(&self) {
        self.refusals.notify_waiters();
    }

    /// Moves to another server, if there is one, while the selected one is refused or cannot commit.
    pub(crate) async fn replace_unusable_servers(self: Arc<Self>, health: Arc<ServerHealth>) {
        let mut refused_id = None;
        loop {
            let refusal = tokio::time::timeout(SEARCH_INTERVAL, self.refusals.notified());
            let is_refused = refusal.await.is_ok();
            let Some((id, host_index)) = self.get_selected_server() else { continue };
            if is_refused {
                refused_id = Some(id.clone());
            } else if health.can_commit() {
                continue;
            }
            let is_candidate = |server: &Server| {
                server.id != id
                    && refused_id.as_ref() != Some(&server.id)
                    && (is_refused || !server.is_read_only)
            };
            if let Ok(session) = self.open_session(host_index + 1, is_candidate).await
                && let Ok(connection) =
                    Connection::prepare(session, SchemaMode::RequireExisting).await
            {
                let host_index = connection.server.host_index;
                tracing::warn!(is_refused, host_index, "moving to another PostgreSQL server");
                self.select_server(&connection.server);
                tokio::time::sleep(SETTLING_PERIOD).await;
            }
        }
    }

    fn get_selected_server(&self) -> Option<(ServerId, usize)> {
        let server = self.selection.lock().server.upgrade()?;
        Some((server.id.clone(), server.host_index))
    }

    fn select_server(&self, server: &Arc<Server>) {
        let selection = Selection { server: Arc::downgrade(server), host_index: server.host_index };
        let previous = std::mem::replace(&mut *self.selection.lock(), selection).server;
        if let Some(previous) = previous.upgrade() {
            let _ = previous.abandonment.set(());
        }
    }

    /// Connects to the first server from `first_host_index` on that is not in recovery and `is_accepted`.
    async fn open_session(
        &self,
        first_host_index: usize,
        is_accepted: impl Fn(&Server) -> bool,
    ) -> Result<Session, ConnectError> {
        let (hosts, tls) = self.parameters.get_hosts();
        let (tls, is_accepted) = (&tls, &is_accepted);
        let open_connection = move |host_index, address: Config, guard| async move {
            let (client, mut stream) = address.connect(tls.clone()).await?;
            let row = tokio::select! {
                row = client.query_typed_one(SELECT_SERVER, &[]) => row?,
                result = &mut stream => {
                    result?;
                    return Err(ConnectError::Server("connection closed".into()));
                }
            };
            let server = Server {
                id: ServerId { start_time: row.try_get(1)?, database: row.try_get(2)? },
                host_index,
                is_read_only: row.try_get(3)?,
                abandonment: SetOnce::new(),
                heads: Mutex::default(),
            };
            if row.try_get(0)? {
                return Err(ConnectError::InRecovery);
            }
            if !is_accepted(&server) {
                return Err(ConnectError::OtherServer);
            }
            let backend_process_id = row.try_get(4)?;
            Ok(Session { client, stream, server: server.into(), backend_process_id, guard })
        };
        let connect_address = move |host_index, address: Config| async move {
            let guard = ConnectionGuard::new(&address);
            let result = guard.run_future(open_connection(host_index, address, guard)).await;
            result.unwrap_or_else(|| Err(ConnectError::Server("this process was paused".into())))
        };
        try_hosts(&hosts, first_host_index, connect_address).await
    }
}
