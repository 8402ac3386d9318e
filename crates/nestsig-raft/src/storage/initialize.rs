//! Offline creation of a replicated store.
//!
//! A member never creates a store by itself, so an empty disk is never mistaken for a new store.

use std::path::Path;
use std::sync::Arc;

use nestsig_store::VoidedPositions;
use nestsig_store_rocksdb::{Database, Durability, OpenError};
use openraft::BasicNode;

use super::Storage;
use super::disk::{Change, Disk, Mutation};
use super::rocks::LOG_DIRECTORY_NAME;
use super::state_machine::{Applied, StateMachine};
use crate::config::{MAX_MEMBERS, ReplicationConfig};
use crate::error::{ReplicationError, Result};
use crate::runtime::generate_random_number;
use crate::types::{LogId, Membership, StoredMembership, Vote};

/// Returns whether a member of a replicated store has used `directory`.
pub fn is_replicated_store(directory: &Path) -> bool {
    directory.join(LOG_DIRECTORY_NAME).exists()
}

/// Creates a replicated store whose voters are `config.members`, keeping the records of an
/// embedded store in the directory. Run it for one member; the others start with empty directories.
pub fn initialize_store(config: &ReplicationConfig) -> Result<()> {
    initialize_disk(config, &config.database)
}

pub(crate) fn initialize_disk(config: &ReplicationConfig, disk: &dyn Disk) -> Result<()> {
    let membership = build_membership(config)?;
    let state_machine = StateMachine::open(config, disk, Arc::default())?;
    if let Some(store_id) = state_machine.read_store_id()? {
        return Err(ReplicationError::Invalid(format!(
            "directory {} already belongs to replicated store {store_id:016x}",
            config.database.directory.display()
        )));
    }
    write_initial_state(config, &Storage { log: disk.open_log()?, state_machine }, membership, None)
}

/// Creates a new replicated store from one stopped member of a store that has lost its majority.
/// Records that never reached this member are lost, and the bookmarks that name `positions` are void.
pub fn recover_store(config: &ReplicationConfig, positions: &VoidedPositions) -> Result<()> {
    let membership = build_membership(config)?;
    let no_data_error = ReplicationError::Invalid(format!(
        "directory {} holds no complete copy of a replicated store",
        config.database.directory.display()
    ));
    // A writable open would create a missing store, and convert an embedded one.
    if let Ok(_) | Err(OpenError::Missing { .. }) = Database::open_read_only(&config.database, &[])
    {
        return Err(no_data_error);
    }
    let state_machine = StateMachine::open(config, &config.database, Arc::default())?;
    if state_machine.get_applied().log_id.is_none() {
        return Err(no_data_error);
    }
    let storage = Storage { log: config.database.open_log()?, state_machine };
    // Otherwise the log could insert another value for a key that a partial snapshot has deleted.
    storage
        .state_machine
        .database
        .write_changes(&[Change::StoreRequiredHorizon], Durability::Synced)?;
    // Any entry in the log may have been acknowledged, even if this member never learned that.
    storage.apply_log(u64::MAX)?;
    write_initial_state(config, &storage, membership, Some(Change::AcceptLoss(positions)))
}

fn build_membership(config: &ReplicationConfig) -> Result<Membership> {
    let ReplicationConfig { member_id, members, .. } = config;
    if !members.contains_key(member_id) || members.len() > MAX_MEMBERS {
        return Err(ReplicationError::Invalid(format!(
            "members has IDs {:?}, expected at most {MAX_MEMBERS} including member_id {member_id}",
            members.keys()
        )));
    }
    let nodes = members.iter().map(|(member_id, address)| (*member_id, BasicNode::new(address)));
    Ok(nodes.collect::<std::collections::BTreeMap<_, _>>().into())
}

/// Presents the records as a snapshot at index 0, which the other members then need.
fn write_initial_state(
    config: &ReplicationConfig,
    storage: &Storage,
    membership: Membership,
    change: Option<Change>,
) -> Result<()> {
    let vote = Vote::new(1, config.member_id);
    let log_id = LogId::new(*vote.leader_id(), 0);
    // The store ID is written last, so an interrupted call can be repeated.
    let mutations = [
        Mutation::TruncateFrom(0),
        Mutation::Purge(log_id),
        Mutation::SaveCommitted(log_id),
        Mutation::SaveVote(vote),
    ];
    storage.log.write_mutations(&mutations)?;
    let applied = Applied {
        log_id: Some(log_id),
        membership: StoredMembership::new(Some(log_id), membership),
    };
    storage.state_machine.save_store_id(generate_random_number(), applied, change)
}
