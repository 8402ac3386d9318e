//! A member's disk: one RocksDB database for the records, and another for the log and the vote.
//!
//! RocksDB serializes the writes of a database. With a single one, applying a committed entry
//! would wait for the sync of the next log entry, and a commit would cost two syncs.

pub(crate) mod initialize;
pub(crate) mod log;
mod log_database;
mod prefetch;
pub(crate) mod state_machine;

use std::sync::Arc;

use nestsig_store::rocks::Database;
use nestsig_store::{RocksConfig, StoreMetrics};
use openraft::StorageHelper;
use parking_lot::Mutex;
use serde::de::DeserializeOwned;

use self::log::LogStore;
use self::state_machine::StateMachine;
use crate::error::{ReplicationError, Result};
use crate::network::message::ConsensusState;

const LOG_DIRECTORY_NAME: &str = "raft-log";
/// Holds the metadata of each database.
const METADATA_COLUMN_FAMILY: &str = "raft";

/// Drawn at random when a store is initialized, so that members of different stores never mix.
pub(crate) type StoreId = u64;

pub(crate) struct Storage {
    pub(crate) log: LogStore,
    pub(crate) state_machine: StateMachine,
}

impl Storage {
    pub(crate) fn open(config: &RocksConfig, metrics: Arc<Mutex<StoreMetrics>>) -> Result<Self> {
        let state_machine = StateMachine::open(config)?;
        if state_machine.read_store_id()?.is_none()
            && state_machine.get_database().has_client_records()?
        {
            return Err(ReplicationError::Invalid(format!(
                "directory {} holds an embedded store; run `nestsig store init` to replicate its \
                 records, or empty it to join an existing replicated store",
                config.directory.display()
            )));
        }
        let log = LogStore::open(config, state_machine.prefetcher.clone(), metrics)?;
        Ok(Self { log, state_machine })
    }

    /// Returns what the disk holds, which may be out of date.
    pub(crate) async fn read_consensus_state(&mut self) -> Result<ConsensusState> {
        let mut helper = StorageHelper::new(&mut self.log, &mut self.state_machine);
        let memberships = helper.get_membership().await.map_err(ReplicationError::from_storage)?;
        Ok(ConsensusState {
            vote: self.log.get_vote(),
            last_log_id: self.log.get_last_log_id().max(self.state_machine.get_applied().log_id),
            membership: memberships.effective().membership().clone(),
        })
    }
}

/// Runs disk I/O outside the thread that sends heartbeats.
pub(crate) async fn run_blocking<T: Send + 'static>(
    function: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    tokio::task::spawn_blocking(function).await.map_err(ReplicationError::from_storage)?
}

fn read_metadata<T: DeserializeOwned>(database: &Database, key: &str) -> Result<Option<T>> {
    let column_family = database.get_column_family(METADATA_COLUMN_FAMILY)?;
    let value = database.as_raw().get_cf(column_family, key);
    let value = value.map_err(ReplicationError::from_storage)?;
    value.map(|bytes| crate::types::decode(&bytes)).transpose()
}
