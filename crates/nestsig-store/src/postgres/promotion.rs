//! Refuses a promoted standby unless its promotion has stopped the former primary.
//!
//! A client cannot fence a server. But while a promotion would leave the primary able to commit, its
//! table names its timeline. A standby copies that row, and gets a later timeline when it is promoted.

use tokio_postgres::Client;

use super::ConnectError;
use super::failover::is_promotion_safe;

/// Holds a system identifier and a timeline, both big-endian, or nothing if a promotion is safe.
const PRIMARY_KEY: &[u8] = b"\0primary";
const SYSTEM_IDENTIFIER_BYTES: usize = 8;

const SELECT_RECORD: &str =
    "SELECT coalesce((SELECT value FROM nestsig_records WHERE key = $1), '')";
/// The name of a log file starts with its timeline.
const SELECT_TIMELINE: &str = "
    SELECT int8send(system_identifier) || decode(left(pg_walfile_name(pg_current_wal_lsn()), 8), 'hex')
    FROM pg_control_system()";

/// Fails if the server of `client` may be a second primary, and otherwise updates the record.
pub(super) async fn check_promotion(
    client: &Client,
    is_failover_fenced: bool,
) -> Result<(), ConnectError> {
    let stored_value: Vec<u8> =
        client.query_one(SELECT_RECORD, &[&PRIMARY_KEY]).await?.try_get(0)?;
    let mut value = Vec::new();
    if !is_failover_fenced {
        let timeline: Vec<u8> = client.query_one(SELECT_TIMELINE, &[]).await?.try_get(0)?;
        if timeline.get(..SYSTEM_IDENTIFIER_BYTES) == stored_value.get(..SYSTEM_IDENTIFIER_BYTES)
            && timeline > stored_value
        {
            return Err(ConnectError::UnfencedPromotion);
        }
        if !is_promotion_safe(client).await? {
            value = timeline;
        }
    }
    if value != stored_value {
        // It need not wait for a standby, which receives it before any later record.
        let [key, value] = [PRIMARY_KEY, &value].map(hex::encode);
        let statements = format!(
            "BEGIN; SET LOCAL synchronous_commit = local;
             INSERT INTO nestsig_records VALUES (decode('{key}', 'hex'), decode('{value}', 'hex'))
             ON CONFLICT (key) DO UPDATE SET value = excluded.value; COMMIT"
        );
        client.batch_execute(&statements).await?;
    }
    Ok(())
}
