//! Refuses a promoted server unless its promotion is known to have stopped the former primary.
//!
//! A client cannot fence a server. But the table names its primary's timeline and its *successors*: the
//! standbys that every commit was seen to wait for. Any standby copies that row, and gets a later timeline
//! when it is promoted. A successor is identified by its start time, which no copy of its files inherits.

use std::sync::atomic::Ordering;
use std::time::{Duration, SystemTime};

use tokio_postgres::Client;

use crate::ConnectError;
use crate::connection::{Connection, ConnectionSlot};
use crate::failover::{AwaitedStandby, list_awaited_standbys};
use crate::pool::apply_timeout;
use crate::schema::SchemaMode;

const PRIMARY_KEY: &[u8] = b"\0primary";
const STANDBY_POLL_INTERVAL: Duration = Duration::from_millis(250);
/// A new standby may accept connections only after a while. After this many polls, it takes a new
/// connection to record it.
const UPDATES_PER_CHANGE: u32 = 20;

/// The name of a log file starts with its timeline.
const SELECT_PRIMARY: &str = "
    SELECT coalesce((SELECT value FROM nestsig_records WHERE key = $1), ''), system_identifier,
        ('x' || left(pg_walfile_name(pg_current_wal_lsn()), 8))::bit(32)::bigint,
        pg_postmaster_start_time(), pg_has_role('pg_read_all_stats', 'USAGE')
    FROM pg_control_system()";

/// The value of [`PRIMARY_KEY`], with all fields as big-endian 8-byte integers.
#[derive(Default, PartialEq, Eq)]
struct PrimaryRecord {
    system_identifier: i64,
    timeline: i64,
    successors: Vec<Successor>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
struct Successor {
    /// Identifies the primary's process that sends the log to this standby. The evidence ends with it.
    sender_start_time_us: i64,
    start_time_us: i64,
}

impl PrimaryRecord {
    fn decode(value: &[u8]) -> Self {
        let pairs = value.as_chunks().0.as_chunks::<2>().0.iter();
        let mut pairs = pairs.map(|pair| pair.map(i64::from_be_bytes));
        let [system_identifier, timeline] = pairs.next().unwrap_or_default();
        let successors = pairs.map(|[sender_start_time_us, start_time_us]| Successor {
            sender_start_time_us,
            start_time_us,
        });
        Self { system_identifier, timeline, successors: successors.collect() }
    }

    fn encode(&self) -> Vec<u8> {
        let successors = (self.successors.iter())
            .flat_map(|successor| [successor.sender_start_time_us, successor.start_time_us]);
        let fields = [self.system_identifier, self.timeline].into_iter().chain(successors);
        fields.flat_map(i64::to_be_bytes).collect()
    }
}

/// Fails if the server of `client` may be a second primary, and otherwise updates the record.
pub(crate) async fn check_promotion(
    client: &Client,
    slot: &ConnectionSlot,
) -> Result<(), ConnectError> {
    let row = apply_timeout(async { Ok(client.query_one(SELECT_PRIMARY, &[&PRIMARY_KEY]).await?) })
        .await?;
    let stored = PrimaryRecord::decode(row.try_get(0)?);
    let (system_identifier, timeline) = (row.try_get(1)?, row.try_get(2)?);
    let (start_time_us, can_identify_standbys) = (convert_time(row.try_get(3)?), row.try_get(4)?);
    let is_same_system = system_identifier == stored.system_identifier;
    let is_same_timeline = is_same_system && timeline == stored.timeline;
    let mut record = PrimaryRecord { system_identifier, timeline, successors: Vec::new() };
    if !slot.is_failover_fenced {
        let is_successor =
            stored.successors.iter().any(|known| known.start_time_us == start_time_us);
        if is_same_system && !is_same_timeline && !is_successor {
            return Err(ConnectError::UnfencedPromotion);
        }
        let known = if is_same_timeline { &stored.successors[..] } else { &[] };
        record.successors = find_successors(client, slot, known, can_identify_standbys).await?;
    } else if is_same_timeline {
        return Ok(());
    }
    if record == stored {
        return Ok(());
    }
    // It need not wait for a standby, which receives it before any later record.
    let [key, value] = [PRIMARY_KEY, &record.encode()].map(hex::encode);
    let statements = format!(
        "SET LOCAL synchronous_commit = local;
         INSERT INTO nestsig_records VALUES (decode('{key}', 'hex'), decode('{value}', 'hex'))
         ON CONFLICT (key) DO UPDATE SET value = excluded.value"
    );
    match apply_timeout(async { Ok(client.batch_execute(&statements).await?) }).await {
        // A server that rejects writes, as on a full disk, still serves its records.
        Err(error @ ConnectError::Statement(_)) if is_same_timeline || slot.is_failover_fenced => {
            tracing::warn!(%error, "cannot record which PostgreSQL standbys may be promoted");
            Ok(())
        }
        result => result,
    }
}

/// Updates the record whenever the awaited standbys change, until the task is aborted.
pub(crate) async fn follow_standbys(slot: ConnectionSlot) {
    loop {
        if slot.had_standbys.load(Ordering::Relaxed) {
            // The pools report an unusable server.
            let _ = poll_standbys(&slot).await;
        }
        tokio::time::sleep(STANDBY_POLL_INTERVAL).await;
    }
}

async fn poll_standbys(slot: &ConnectionSlot) -> Result<(), ConnectError> {
    let connection = Connection::connect(slot, SchemaMode::RequireExisting).await?;
    let (client, mut last_standbys, mut update_count) = (connection.get_client(), None, 0);
    while slot.had_standbys.load(Ordering::Relaxed) {
        tokio::time::sleep(STANDBY_POLL_INTERVAL).await;
        let standbys = Some(apply_timeout(list_awaited_standbys(client)).await?);
        if standbys != last_standbys {
            (last_standbys, update_count) = (standbys, 0);
        }
        if update_count < UPDATES_PER_CHANGE {
            update_count += 1;
            check_promotion(client, slot).await?;
            if update_count == UPDATES_PER_CHANGE {
                apply_timeout(report_unrecorded_standbys(client)).await?;
            }
        }
    }
    Ok(())
}

async fn report_unrecorded_standbys(primary: &Client) -> Result<(), ConnectError> {
    let row = primary.query_one(SELECT_PRIMARY, &[&PRIMARY_KEY]).await?;
    let successors = PrimaryRecord::decode(row.try_get(0)?).successors;
    for AwaitedStandby { name, sender_start_time_us } in list_awaited_standbys(primary).await? {
        if !successors.iter().any(|known| known.sender_start_time_us == sender_start_time_us) {
            tracing::warn!(
                "a promotion of synchronous standby {name:?} would be refused; list it in the URL, set \
                 that application_name in its primary_conninfo, and grant pg_read_all_stats to the \
                 store's role"
            );
        }
    }
    Ok(())
}

/// Returns those of `known` that commits still wait for, and the other such standbys in the URL.
async fn find_successors(
    primary: &Client,
    slot: &ConnectionSlot,
    known: &[Successor],
    can_identify_standbys: bool,
) -> Result<Vec<Successor>, ConnectError> {
    let standbys = apply_timeout(list_awaited_standbys(primary)).await?;
    let find_known = |standby: &AwaitedStandby| {
        known
            .iter()
            .copied()
            .find(|known| known.sender_start_time_us == standby.sender_start_time_us)
    };
    let mut survey = None;
    if can_identify_standbys && standbys.iter().any(|standby| find_known(standby).is_none()) {
        survey = Some(slot.parameters.survey_servers().await);
    }
    let find_successor = |standby: &AwaitedStandby| {
        find_known(standby).or_else(|| {
            let start_time_us = convert_time(survey.as_ref()?.find_standby(&standby.name)?);
            Some(Successor { sender_start_time_us: standby.sender_start_time_us, start_time_us })
        })
    };
    Ok(standbys.iter().filter_map(find_successor).collect())
}

fn convert_time(time: SystemTime) -> i64 {
    time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_micros() as i64
}
