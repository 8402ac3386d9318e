//! Offline conversion of an embedded store into a replicated one, and back.
//!
//! A member never creates a store by itself, so an empty disk is never mistaken for a new store.

use std::fs;
use std::path::Path;
use std::sync::Arc;

use nestsig_store::CommitDigest;
use nestsig_store_rocksdb::directory::sync_path;
use nestsig_store_rocksdb::{Database, Durability, OpenError, STREAM_INDEX};
use openraft::BasicNode;

use super::Storage;
use super::disk::{Change, Disk, Mutation};
use super::rocks::{LOG_DIRECTORY_NAME, METADATA_COLUMN_FAMILY};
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
    write_initial_state(config, &Storage { log: disk.open_log()?, state_machine }, membership)
}

/// Turns the directory of a stopped member into an embedded store that has every entry of its log.
/// Records that never reached this member are lost. It leaves an embedded store as it is, so an
/// interrupted call can be repeated.
pub fn detach_store(config: &ReplicationConfig) -> Result<()> {
    // The caller initializes the result with the same configuration, which must not fail afterwards.
    build_membership(config)?;
    let directory = &config.database.directory;
    // A writable open would create a missing store, and convert an embedded one.
    match Database::open_read_only(&config.database, &[]).map(drop) {
        Ok(()) => {}
        Err(OpenError::Missing { .. }) => return Err(build_no_copy_error(directory)),
        Err(OpenError::UnexpectedColumnFamily { .. }) => {
            apply_whole_log(config)?;
            Database::drop_column_family(&config.database, METADATA_COLUMN_FAMILY)
                .map_err(ReplicationError::from_storage)?;
        }
        Err(error) => return Err(ReplicationError::from_storage(error)),
    }
    if is_replicated_store(directory) {
        let log_directory = directory.join(LOG_DIRECTORY_NAME);
        (fs::remove_dir_all(&log_directory).and_then(|()| sync_path(directory))).map_err(
            |error| {
                ReplicationError::Storage(format!(
                    "cannot delete {}: {error}",
                    log_directory.display()
                ))
            },
        )?;
    }
    Ok(())
}

fn apply_whole_log(config: &ReplicationConfig) -> Result<()> {
    let state_machine = StateMachine::open(config, &config.database, Arc::default())?;
    if state_machine.get_applied_log_id().is_none() {
        // An interrupted `initialize_store` has converted the database, but has not stored its ID.
        let has_content = state_machine.get_head_state().settings.is_some()
            || state_machine.database.has_client_records()?;
        let is_complete = has_content && state_machine.read_store_id()?.is_none();
        return is_complete
            .then_some(())
            .ok_or_else(|| build_no_copy_error(&config.database.directory));
    }
    // Otherwise the log could insert another value for a key that a partial snapshot has deleted.
    state_machine.database.write_changes(&[Change::StoreRequiredHorizon], Durability::Synced)?;
    // Any entry in the log may have been acknowledged, even if this member never learned that.
    Storage { log: config.database.open_log()?, state_machine: state_machine.clone() }
        .apply_log(u64::MAX)?;
    if state_machine.check_valid_at(state_machine.get_applied_log_id()).is_ok() {
        return Ok(());
    }
    // The witnesses may have confirmed the last link, but not the later records of a snapshot.
    let head = state_machine.get_head_state().chain.get_heads().get_link(STREAM_INDEX);
    let mut digest = CommitDigest::default();
    digest.add_settings(&generate_random_number().to_be_bytes());
    let link = (head.sequence > 0).then(|| head.compute_successor(&digest.finish()));
    let changes =
        link.map(Change::PushLink).into_iter().chain([Change::MarkPartialSnapshot(false)]);
    state_machine.database.write_changes(&Vec::from_iter(changes), Durability::Synced).map(drop)
}

fn build_no_copy_error(directory: &Path) -> ReplicationError {
    let directory = directory.display();
    ReplicationError::Invalid(format!(
        "directory {directory} holds no complete copy of a replicated store"
    ))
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
    storage.state_machine.save_store_id(generate_random_number(), applied, None)
}
