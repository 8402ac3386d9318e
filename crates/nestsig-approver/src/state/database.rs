//! The SQLite file.
//!
//! Its clock counts the milliseconds that approvers have measured on their monotonic clocks. No date
//! is stored, so the system time has no effect, and time that nobody measured only delays spending.

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::Instant;

use anyhow::{Context, Result, bail, ensure};
use nestsig_config::files;
use nestsig_sqlite::{Access, Transaction};
use rusqlite::types::Type;
use rusqlite::{Connection, OpenFlags, OptionalExtension, Row};
use serde::Serialize;

use super::format_1::FundingRecord;
use super::funding::Funding;
use super::{Amounts, FundingKey};

/// "nsap" in ASCII.
const APPLICATION_ID: i32 = 0x6e73_6170;
const FORMAT_VERSION: i32 = 2;
const WINDOW_MS: i64 = 24 * 60 * MINUTE_MS;
const MINUTE_MS: i64 = 60_000;
/// The amounts in `totals` are the sums of `charges`.
const SCHEMA: &str = "
    CREATE TABLE totals (wallet_sat INTEGER NOT NULL, channels_sat INTEGER NOT NULL,
        funding_sat INTEGER NOT NULL, funding_count INTEGER NOT NULL, clock_ms INTEGER NOT NULL) STRICT;
    INSERT INTO totals VALUES (0, 0, 0, 0, 0);
    CREATE TABLE charges (wallet_sat INTEGER NOT NULL, channels_sat INTEGER NOT NULL,
        funding_sat INTEGER NOT NULL, id BLOB PRIMARY KEY, expires_at_ms INTEGER NOT NULL) STRICT, WITHOUT ROWID;
    CREATE INDEX charges_by_expiry ON charges (expires_at_ms);
    CREATE TABLE fundings (key BLOB NOT NULL UNIQUE, record TEXT NOT NULL) STRICT;";

/// What counts towards the limits.
#[derive(Clone, Copy, Serialize)]
pub struct Usage {
    #[serde(flatten)]
    amounts: Amounts,
    funding_count: u64,
}

/// Creates an empty state at `path`, and fails if that exists.
pub fn create_state(path: &Path) -> Result<()> {
    let mut connection = Connection::open_in_memory()?;
    connection.pragma_update(None, "application_id", APPLICATION_ID)?;
    connection.pragma_update(None, "user_version", FORMAT_VERSION)?;
    connection.execute_batch(SCHEMA)?;
    let bytes = connection.serialize(rusqlite::MAIN_DB)?;
    // SQLite would apply the log of a deleted state to the new one.
    nestsig_sqlite::check_no_remnants(&files::resolve_file(path)?).context("state_file")?;
    Ok(files::create_secret_file(path, &*bytes)?)
}

/// Reads the usage as of the latest write, which a running approver makes at least every 10 s.
pub fn read_usage(path: &Path) -> Result<Usage> {
    let read_file = || {
        check_existence(path)?;
        let flags = OpenFlags::SQLITE_OPEN_READ_ONLY;
        let connection = Connection::open_with_flags(std::path::absolute(path)?, flags)?;
        check_format(&connection)?;
        anyhow::Ok(read_totals(&connection)?.0)
    };
    read_file().with_context(|| format!("state_file {}", path.display()))
}

/// An empty state would grant every limit again, and forget every channel's balance.
fn check_existence(path: &Path) -> Result<()> {
    ensure!(path.try_exists()?, "it does not exist; a new approver needs `nestsig-approver init`");
    Ok(())
}

fn check_format(connection: &Connection) -> Result<()> {
    let application_id = read_pragma(connection, "application_id")?;
    ensure!(application_id == APPLICATION_ID, "it is not an approver's state");
    let version = read_pragma(connection, "user_version")?;
    ensure!(
        (1..=FORMAT_VERSION).contains(&version),
        "expected format 1 to {FORMAT_VERSION}, got {version}"
    );
    Ok(())
}

fn read_pragma(connection: &Connection, name: &str) -> rusqlite::Result<i32> {
    connection.pragma_query_value(None, name, |row| row.get(0))
}

/// Rewrites the records of format 1, in one transaction.
fn upgrade_format(file: &mut nestsig_sqlite::Database) -> Result<()> {
    if read_pragma(file.get_connection(), "user_version")? == FORMAT_VERSION {
        return Ok(());
    }
    let transaction = file.begin_transaction()?;
    let row_ids = transaction
        .prepare("SELECT rowid FROM fundings")?
        .query_map([], |row| row.get(0))?
        .collect::<rusqlite::Result<Vec<i64>>>()?;
    for row_id in row_ids {
        let text: String = transaction
            .prepare_cached("SELECT record FROM fundings WHERE rowid = ?")?
            .query_one([row_id], |row| row.get(0))?;
        let funding = Funding::from(serde_json::from_str::<FundingRecord>(&text)?);
        transaction
            .prepare_cached("UPDATE fundings SET record = ? WHERE rowid = ?")?
            .execute((serde_json::to_string(&funding)?, row_id))?;
    }
    transaction.pragma_update(None, "user_version", FORMAT_VERSION)?;
    Ok(transaction.commit()?)
}

fn read_unsigned(row: &Row, index: usize) -> rusqlite::Result<u64> {
    let value: i64 = row.get(index)?;
    value.try_into().map_err(|_| rusqlite::Error::IntegralValueOutOfRange(index, value))
}

fn read_amounts(row: &Row) -> rusqlite::Result<Amounts> {
    Ok(Amounts {
        wallet_sat: read_unsigned(row, 0)?,
        channels_sat: read_unsigned(row, 1)?,
        funding_sat: read_unsigned(row, 2)?,
    })
}

fn encode_amounts(amounts: Amounts) -> [i64; 3] {
    [amounts.wallet_sat, amounts.channels_sat, amounts.funding_sat].map(u64::cast_signed)
}

/// Returns the usage and the clock.
fn read_totals(connection: &Connection) -> rusqlite::Result<(Usage, i64)> {
    connection.prepare_cached("SELECT * FROM totals")?.query_one([], |row| {
        Ok((
            Usage { amounts: read_amounts(row)?, funding_count: read_unsigned(row, 3)? },
            row.get(4)?,
        ))
    })
}

pub(super) struct Database {
    file: nestsig_sqlite::Database,
    opened_at: Instant,
    initial_clock_ms: i64,
}

impl Database {
    /// Fails while another approver has the file, under any path.
    pub(super) fn open(path: &Path) -> Result<Self> {
        check_existence(path)?;
        // Each name would have a write-ahead log of its own.
        let link_count = path.metadata()?.nlink();
        ensure!(link_count == 1, "it has {link_count} hard links, expected 1");
        let mut file = match nestsig_sqlite::Database::open(path, Access::WithReaders) {
            Err(error @ nestsig_sqlite::Error::InUse) => {
                bail!("{error}; one approver serves all replicas of a signer")
            }
            result => result?,
        };
        let connection = file.get_connection();
        check_format(connection)?;
        connection.pragma_update(None, "cache_size", -131_072)?;
        upgrade_format(&mut file).context("cannot convert format 1")?;
        let initial_clock_ms = read_totals(file.get_connection())?.1;
        Ok(Self { file, opened_at: Instant::now(), initial_clock_ms })
    }

    /// Starts a transaction, in which the charges of over 24 hours ago are deleted.
    pub(super) fn begin_batch(&mut self) -> Result<Batch<'_>> {
        let now_ms = self.initial_clock_ms + self.opened_at.elapsed().as_millis() as i64;
        let transaction = self.file.begin_transaction()?;
        let mut usage = read_totals(&transaction)?.0;
        let query = "DELETE FROM charges WHERE expires_at_ms < ? RETURNING *";
        for expired in transaction.prepare_cached(query)?.query_map([now_ms], read_amounts)? {
            usage.amounts = usage.amounts.combine_amounts(expired?, u64::saturating_sub);
        }
        Ok(Batch { transaction, now_ms, usage })
    }
}

/// Identifies the amounts that expire together.
#[derive(Clone, Copy)]
pub(super) enum ChargeId {
    Transaction([u8; 32]),
    /// All channel updates of one minute share a row.
    CurrentMinute,
}

/// Dropping it discards its writes.
pub(super) struct Batch<'a> {
    transaction: Transaction<'a>,
    now_ms: i64,
    usage: Usage,
}

impl Batch<'_> {
    pub(super) fn get_used_amounts(&self) -> Amounts {
        self.usage.amounts
    }

    pub(super) fn get_funding_count(&self) -> u64 {
        self.usage.funding_count
    }

    pub(super) fn increment_funding_count(&mut self) {
        self.usage.funding_count += 1;
    }

    fn encode_charge_id(&self, id: ChargeId) -> Vec<u8> {
        match id {
            ChargeId::Transaction(hash) => hash.into(),
            ChargeId::CurrentMinute => (self.now_ms / MINUTE_MS).to_be_bytes().into(),
        }
    }

    pub(super) fn read_charge(&self, id: ChargeId) -> rusqlite::Result<Amounts> {
        let mut statement =
            self.transaction.prepare_cached("SELECT * FROM charges WHERE id = ?")?;
        Ok(statement
            .query_one([self.encode_charge_id(id)], read_amounts)
            .optional()?
            .unwrap_or_default())
    }

    /// Adds `amounts` to the charge `id`, all of which then counts for 24 hours from now.
    pub(super) fn add_charge(&mut self, id: ChargeId, amounts: Amounts) -> rusqlite::Result<()> {
        let total = self.read_charge(id)?.combine_amounts(amounts, u64::saturating_add);
        let [wallet_sat, channels_sat, funding_sat] = encode_amounts(total);
        let values = (
            wallet_sat,
            channels_sat,
            funding_sat,
            self.encode_charge_id(id),
            self.now_ms + WINDOW_MS,
        );
        self.transaction
            .prepare_cached("REPLACE INTO charges VALUES (?, ?, ?, ?, ?)")?
            .execute(values)?;
        self.usage.amounts = self.usage.amounts.combine_amounts(amounts, u64::saturating_add);
        Ok(())
    }

    pub(super) fn read_funding(&self, key: &FundingKey) -> rusqlite::Result<Option<Funding>> {
        let mut statement =
            self.transaction.prepare_cached("SELECT record FROM fundings WHERE key = ?")?;
        let result = statement.query_one([key.0], |row| {
            serde_json::from_str(row.get_ref(0)?.as_str()?).map_err(|error| {
                rusqlite::Error::FromSqlConversionFailure(0, Type::Text, error.into())
            })
        });
        result.optional()
    }

    pub(super) fn write_funding(
        &mut self,
        key: &FundingKey,
        funding: &Funding,
    ) -> rusqlite::Result<()> {
        let record = serde_json::to_string(funding)
            .map_err(|error| rusqlite::Error::ToSqlConversionFailure(error.into()))?;
        let query =
            "INSERT INTO fundings VALUES (?1, ?2) ON CONFLICT (key) DO UPDATE SET record = ?2";
        self.transaction.prepare_cached(query)?.execute((key.0, record)).map(drop)
    }

    pub(super) fn commit_writes(self) -> Result<()> {
        let [wallet_sat, channels_sat, funding_sat] = encode_amounts(self.usage.amounts);
        let values = (
            wallet_sat,
            channels_sat,
            funding_sat,
            self.usage.funding_count.cast_signed(),
            self.now_ms,
        );
        let query = "UPDATE totals SET wallet_sat = ?, channels_sat = ?, funding_sat = ?, funding_count = ?, clock_ms = ?";
        self.transaction.prepare_cached(query)?.execute(values)?;
        Ok(self.transaction.commit()?)
    }
}
