//! The coordinators that share a store, and their statuses.
//!
//! Each coordinator has a row, which stays until an operator removes it: one that is cut off from PostgreSQL
//! looks like one that has stopped. While it has peers, it writes each status to that row and reads theirs, on
//! a connection of the read pool. These rows are no records, and their commits append no link.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use nestsig_store::{PeerView, STATUS_LIFETIME, StatusExchange, StoreError};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use tokio_postgres::{Client, Statement};

use crate::ConnectError;
use crate::connection::Connection;
use crate::keys::MEMBER_KEYS;
use crate::pool::Pool;
use crate::request_groups::{ReadGroup, ReadRequest};

/// A coordinator counts as the only one for this long after it has started to read the rows. So a new one
/// waits as long before it serves.
const VIEW_LIFETIME: Duration = Duration::from_secs(1);
/// The longest pause between two reads of the rows.
const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// A status that was written longer ago is ignored, since its age counts from its arrival.
const MAX_DELIVERY_DELAY: Duration = Duration::from_millis(500);
const WARNING_INTERVAL: Duration = Duration::from_secs(60);

/// A row's value is the server's time of the write (8 bytes), and the status.
const SELECT_MEMBERS: &str = "
    SELECT key, value, timestamptz_send(clock_timestamp()) FROM nestsig_records WHERE key >= $1 AND key < $2";
/// Unless `$3` is set, the commit waits for neither the disk nor a standby.
const UPSERT_MEMBER: &str = "
    INSERT INTO nestsig_records SELECT $1, timestamptz_send(clock_timestamp()) || $2::bytea
    WHERE CASE WHEN $3 THEN true ELSE set_config('synchronous_commit', 'off', true) <> '' END
    ON CONFLICT (key) DO UPDATE SET value = excluded.value";
const DELETE_MEMBERS: &str = "DELETE FROM nestsig_records WHERE key = ANY($1)";

pub(crate) struct MemberStatements {
    select_members: Statement,
    upsert_member: Statement,
}

impl MemberStatements {
    pub(crate) async fn prepare(client: &Client) -> Result<Self, tokio_postgres::Error> {
        let (select_members, upsert_member) =
            futures::try_join!(client.prepare(SELECT_MEMBERS), client.prepare(UPSERT_MEMBER))?;
        Ok(Self { select_members, upsert_member })
    }
}

/// One run of a coordinator.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct MemberId {
    pub(crate) name: String,
    /// Drawn at random, so that two processes with one name are peers.
    process_id: u64,
}

impl MemberId {
    fn to_key(&self) -> Vec<u8> {
        [MEMBER_KEYS.start, &self.process_id.to_be_bytes(), self.name.as_bytes()].concat()
    }

    fn from_key(key: &[u8]) -> Option<Self> {
        let (process_id, name) = key.strip_prefix(MEMBER_KEYS.start)?.split_first_chunk()?;
        let name = String::from_utf8(name.to_vec()).ok()?;
        Some(Self { name, process_id: u64::from_be_bytes(*process_id) })
    }
}

pub(crate) struct MemberRow {
    written_at_us: i64,
    age: Duration,
    status: Bytes,
}

pub(crate) type MemberRows = BTreeMap<MemberId, MemberRow>;

/// The changes that precede a read of the rows.
#[derive(Default)]
pub(crate) struct MemberUpdate {
    /// A row to write, with its status.
    pub(crate) written: Option<(MemberId, Bytes)>,
    /// Whether that write must be durable, as a new row must.
    pub(crate) is_durable: bool,
    pub(crate) deleted: Vec<MemberId>,
}

pub(crate) async fn update_members(
    connection: &Connection,
    update: &MemberUpdate,
) -> Result<MemberRows, ConnectError> {
    let Connection { client, members: statements, .. } = connection;
    let write_row = async {
        let Some((id, status)) = &update.written else { return Ok(0) };
        let statement = &statements.upsert_member;
        client.execute(statement, &[&id.to_key(), &&status[..], &update.is_durable]).await
    };
    let delete_rows = async {
        let keys = Vec::from_iter(update.deleted.iter().map(MemberId::to_key));
        if keys.is_empty() { Ok(0) } else { client.execute(DELETE_MEMBERS, &[&keys]).await }
    };
    let read_rows = async {
        // The old row must not go before the new one exists.
        write_row.await?;
        delete_rows.await?;
        client.query(&statements.select_members, &[&MEMBER_KEYS.start, &MEMBER_KEYS.end]).await
    };
    let mut rows = MemberRows::new();
    for row in read_rows.await? {
        let (value, now): (&[u8], &[u8]) = (row.try_get(1)?, row.try_get(2)?);
        if let Some(id) = MemberId::from_key(row.try_get(0)?)
            && let (Some((time, status)), Ok(now)) = (value.split_first_chunk(), now.try_into())
        {
            let written_at_us = i64::from_be_bytes(*time);
            let age = Duration::from_micros(i64::from_be_bytes(now).abs_diff(written_at_us));
            rows.insert(id, MemberRow { written_at_us, age, status: status.to_vec().into() });
        }
    }
    Ok(rows)
}

#[derive(Default)]
struct View {
    /// The start of the latest read.
    read_at: Option<Instant>,
    /// The rows of that read, without the own one.
    peers: MemberRows,
}

#[derive(Default)]
pub(crate) struct Membership {
    exchange: StatusExchange,
    view: Mutex<View>,
}

impl Membership {
    pub(crate) fn publish_status(&self, payload: Bytes) -> Result<(), StoreError> {
        self.exchange.publish_status(payload)
    }

    pub(crate) fn get_peer_view(&self) -> PeerView {
        let view = self.view.lock();
        let is_stale = view.read_at.is_none_or(|time| time.elapsed() >= VIEW_LIFETIME);
        let peer_ids = view.peers.keys().map(|id| &id.process_id);
        PeerView {
            has_peers: is_stale || !view.peers.is_empty(),
            has_silent_peer: is_stale || self.exchange.has_silent_peer(peer_ids),
            statuses: self.exchange.list_statuses(),
        }
    }

    /// Replaces the rows of earlier runs of the coordinator `name`. Once no other coordinator takes itself for
    /// the only one, it returns the task that exchanges statuses.
    pub(crate) async fn join(
        self: Arc<Self>,
        pool: Arc<Pool<ReadGroup>>,
        name: &str,
    ) -> Result<impl Future<Output = ()> + use<>, StoreError> {
        let own_id = MemberId { name: name.into(), process_id: rand::random() };
        let mut rows = self.read_rows(&pool, &own_id, MemberUpdate::default()).await?;
        let earlier_ids = Vec::from_iter(rows.into_iter().filter(|id| id.name == name));
        let is_new = earlier_ids.is_empty();
        let written = Some((own_id.clone(), Bytes::new()));
        let update = MemberUpdate { written, is_durable: true, deleted: earlier_ids };
        // A store that cannot be written still serves lookups, and the task repeats the write.
        let registration = self.read_rows(&pool, &own_id, update);
        let registration = tokio::time::timeout(VIEW_LIFETIME, registration).await;
        rows = registration.ok().and_then(Result::ok).unwrap_or_default();
        if is_new && rows.len() > 1 {
            sleep(VIEW_LIFETIME).await;
        }
        Ok(self.exchange_statuses(pool, own_id.clone(), rows.contains(&own_id)))
    }

    async fn exchange_statuses(
        self: Arc<Self>,
        pool: Arc<Pool<ReadGroup>>,
        own_id: MemberId,
        mut has_own_row: bool,
    ) {
        let mut own_status = self.exchange.watch_own_status();
        // The peers may be starting too.
        let mut next_warning_time = Instant::now() + STATUS_LIFETIME;
        own_status.mark_changed();
        loop {
            let status = (own_status.has_changed().unwrap_or_default() && self.has_stored_peers())
                .then(|| own_status.borrow_and_update().clone());
            let written = status.or_else(|| (!has_own_row).then(Bytes::new));
            let (deleted, silent_names) = self.list_stopped_peers(&own_id);
            let written = written.map(|status| (own_id.clone(), status));
            let update = MemberUpdate { written, is_durable: !has_own_row, deleted };
            // The pool reports an outage.
            let mut result = self.read_rows(&pool, &own_id, update).await;
            if result.is_err() {
                result = self.read_rows(&pool, &own_id, MemberUpdate::default()).await;
            }
            has_own_row = result.as_ref().map_or(has_own_row, |ids| ids.contains(&own_id));
            if result.is_ok() && !silent_names.is_empty() && Instant::now() >= next_warning_time {
                next_warning_time = Instant::now() + WARNING_INTERVAL;
                tracing::warn!(
                    ?silent_names,
                    "coordinators of the PostgreSQL store send no status, so failed children and lost \
                     nonces may stay undecided; start them, or run `nestsig store coordinators --remove NAME`"
                );
            }
            if self.has_stored_peers() {
                let mut next_status = own_status.clone();
                let _ = tokio::time::timeout(POLL_INTERVAL, next_status.changed()).await;
            } else {
                sleep(POLL_INTERVAL).await;
            }
        }
    }

    fn has_stored_peers(&self) -> bool {
        !self.view.lock().peers.is_empty()
    }

    /// Returns the other runs of this coordinator that have stopped, and the names of the other stopped peers.
    fn list_stopped_peers(&self, own_id: &MemberId) -> (Vec<MemberId>, Vec<String>) {
        let view = self.view.lock();
        let stopped = view.peers.iter().filter(|(_, row)| row.age >= STATUS_LIFETIME);
        let (own_runs, others): (Vec<_>, Vec<_>) =
            stopped.map(|(id, _)| id.clone()).partition(|id| id.name == own_id.name);
        (own_runs, others.into_iter().map(|id| id.name).collect())
    }

    /// Performs `update`, receives the new statuses, and returns the IDs of all rows.
    async fn read_rows(
        &self,
        pool: &Pool<ReadGroup>,
        own_id: &MemberId,
        update: MemberUpdate,
    ) -> Result<BTreeSet<MemberId>, StoreError> {
        let read_at = Some(Instant::now());
        let mut peers = pool.call(|reply| ReadRequest::UpdateMembers(update, reply)).await?;
        let ids = peers.keys().cloned().collect();
        peers.remove(own_id);
        let mut view = self.view.lock();
        for (id, row) in &peers {
            let previous_time_us = view.peers.get(id).map(|previous| previous.written_at_us);
            let is_new = previous_time_us != Some(row.written_at_us);
            if is_new && row.age < MAX_DELIVERY_DELAY && !row.status.is_empty() {
                self.exchange.receive_status(id.process_id, row.status.clone());
            }
        }
        *view = View { read_at, peers };
        Ok(ids)
    }
}
