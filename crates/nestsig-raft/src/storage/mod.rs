//! openraft's log storage and state machine, on a member's [`Disk`].

pub(crate) mod chain_effect;
pub(crate) mod disk;
mod failed_read;
pub(crate) mod initialize;
pub(crate) mod log;
mod prefetch;
mod rocks;
mod segment_log;
pub(crate) mod snapshot;
pub(crate) mod state_machine;

use std::sync::Arc;

use openraft::{LogIdOptionExt, StorageHelper};

use self::disk::{Disk, LogDatabase, Mutation};
use self::log::LogStore;
use self::state_machine::StateMachine;
use crate::config::ReplicationConfig;
use crate::error::{ReplicationError, Result};
use crate::history::ForkDetector;
use crate::network::message::ConsensusState;

/// Drawn at random when a store is initialized, so that members of different stores never mix.
pub(crate) type StoreId = u64;

/// The open databases of a member.
#[derive(Clone)]
pub(crate) struct Storage {
    pub(crate) log: Arc<dyn LogDatabase>,
    pub(crate) state_machine: StateMachine,
}

impl Storage {
    pub(crate) fn open(
        config: &ReplicationConfig,
        disk: &dyn Disk,
        fork_detector: Arc<ForkDetector>,
    ) -> Result<Self> {
        let embedded_store_error = ReplicationError::Invalid(format!(
            "directory {} holds an embedded store; run `nestsig store init` to replicate its \
             records, or empty it to join an existing replicated store",
            config.database.directory.display()
        ));
        if disk.has_embedded_records()? {
            return Err(embedded_store_error);
        }
        let state_machine = StateMachine::open(config, disk, fork_detector)?;
        // An interrupted `store init` has converted the database, but has not stored its ID.
        if state_machine.read_store_id()?.is_none()
            && state_machine.database.has_client_records()?
        {
            return Err(embedded_store_error);
        }
        Ok(Self { log: disk.open_log()?, state_machine })
    }

    /// Returns what the disk holds, which may be out of date.
    pub(crate) async fn read_consensus_state(&self) -> Result<ConsensusState> {
        let mut log = LogStore::open(self, Arc::default()).await?;
        let mut state_machine = self.state_machine.clone();
        let mut helper = StorageHelper::new(&mut log, &mut state_machine);
        let memberships = helper.get_membership().await.map_err(ReplicationError::from_storage)?;
        let summary = log.reader.get_summary();
        Ok(ConsensusState {
            vote: summary.vote,
            last_log_id: summary.last.max(state_machine.get_applied_log_id()),
            membership: memberships.effective().membership().clone(),
        })
    }

    /// Fails if entries are neither applied nor in the log, as when only the records are an old copy.
    pub(crate) fn check_log_continuity(&self) -> Result<()> {
        let first_index = self.log.read_summary()?.purged.next_index();
        match self.state_machine.get_applied_log_id().next_index() {
            next_index if next_index < first_index => Err(build_gap_error(first_index, next_index)),
            _ => Ok(()),
        }
    }

    /// Completes the installation of a snapshot if the log ends before it with a higher term, which
    /// openraft 0.10.2 takes for a later log (`journal/raft-higher-term-tail.md`).
    pub(crate) fn purge_higher_term_tail(&self) -> Result<()> {
        match self.log.read_summary()?.last.zip(self.state_machine.get_applied_log_id()) {
            Some((last, applied)) if last > applied && last.index < applied.index => {
                self.log.write_mutations(&[Mutation::Purge(applied)])
            }
            _ => Ok(()),
        }
    }

    /// Durably applies the entries before `end_index`, one page at a time. At start-up,
    /// openraft takes the applied position for a durable snapshot.
    pub(crate) fn apply_log(&self, end_index: u64) -> Result<()> {
        loop {
            let start_index = self.state_machine.get_applied_log_id().next_index();
            let entries = self.log.read_page(start_index..end_index)?;
            match entries.first().map(|entry| entry.log_id.index) {
                None => return self.state_machine.sync_records(),
                Some(index) if index == start_index => {
                    self.state_machine.apply_entries(&entries)?
                }
                Some(index) => return Err(build_gap_error(index, start_index)),
            };
        }
    }
}

fn build_gap_error(first_index: u64, expected_index: u64) -> ReplicationError {
    ReplicationError::Storage(format!(
        "the log starts at index {first_index}, expected {expected_index}: the records are older \
         than the log; empty the store directory"
    ))
}
