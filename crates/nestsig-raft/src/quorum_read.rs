//! A linearizable read that needs no leader and writes nothing, for members whose disks are full.
//!
//! The latest log of a quorum would win an election, so it holds every committed entry. A key that
//! none of its unapplied entries changes therefore has its applied value.
//!
//! An unapplied entry may be uncommitted, unless a witness holds its link or a later one. The read
//! applies those entries in memory, so that its snapshot contains what the witnesses hold.

use std::collections::{BTreeMap, HashSet};
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use nestsig_chain::Heads;
use nestsig_store::{Read, StoreError};
use openraft::{EntryPayload, LogIdOptionExt};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::batcher::CALL_TIMEOUT;
use crate::config::MemberId;
use crate::encoding::SnapshotFields;
use crate::error::{ReplicationError, Result};
use crate::history::History;
use crate::member::Member;
use crate::network::message::{ReadOperation, Request, Response};
use crate::network::peers::run_with_timeout;
use crate::pending_commands::{PendingCommand, extend_snapshot};
use crate::runtime::run_blocking;
use crate::storage::Storage;
use crate::storage::chain_effect::advance_state;
use crate::types::{Command, LogId, Membership, StoreSnapshot, is_quorum};

const RETRY_INTERVAL: Duration = Duration::from_millis(50);
/// Keeps a silent member from delaying the next attempt.
const VIEW_TIMEOUT: Duration = Duration::from_secs(1);
/// How long a read waits for a leader to decide a write of one of its keys. Its other keys wait too.
const UNDECIDED_KEY_TIMEOUT: Duration = Duration::from_millis(500);

/// What the disk of one member holds for a read.
#[derive(Serialize, Deserialize)]
pub(crate) struct DiskView {
    floor_log_id: Option<LogId>,
    /// `snapshot` may reflect later entries too.
    applied_log_id: Option<LogId>,
    #[serde(with = "SnapshotFields")]
    snapshot: StoreSnapshot,
    log: LogView,
}

#[derive(Serialize, Deserialize)]
struct LogView {
    last_log_id: Option<LogId>,
    membership: Membership,
    commands: Vec<PendingCommand>,
}

/// Describes a disk for which the rejoin guard has produced `floor_log_id`.
pub(crate) async fn read_view(
    storage: Storage,
    floor_log_id: Option<LogId>,
    read: ReadOperation,
) -> Result<DiskView> {
    let (state_machine, keys) = (storage.state_machine.clone(), read.keys.clone());
    let log = run_blocking(move || scan_log(&storage, &keys)).await?;
    // Read after the scan, so that it covers the entries that were purged meanwhile.
    let applied_log_id = state_machine.get_applied_log_id();
    let snapshot = state_machine.read_snapshot(read.keys, read.since).await?;
    Ok(DiskView { floor_log_id, applied_log_id, snapshot, log })
}

/// Returns whether the applied chain of `storage`, or its log, has `heads`.
pub(crate) async fn has_heads(storage: Storage, heads: Heads) -> Result<bool> {
    let read = ReadOperation { keys: Vec::new(), since: heads.clone() };
    let DiskView { snapshot, applied_log_id, log, .. } = read_view(storage, None, read).await?;
    let witnessed = std::slice::from_ref(&heads);
    let snapshot = extend_snapshot(snapshot, &[], applied_log_id, &log.commands, witnessed);
    Ok(snapshot.is_ok_and(|snapshot| snapshot.chain.contains(&heads)))
}

fn scan_log(storage: &Storage, keys: &[Bytes]) -> Result<LogView> {
    let last_log_id = storage.log.read_summary()?.last;
    let (applied, mut state) = storage.state_machine.get_position();
    let mut membership = applied.membership.membership().clone();
    let (keys, mut commands) = (HashSet::from_iter(keys), Vec::new());
    let mut indexes = applied.log_id.next_index()..last_log_id.next_index();
    loop {
        let entries = storage.log.read_page(indexes.clone())?;
        let Some(last_entry) = entries.last() else { break };
        if entries[0].log_id.index != indexes.start {
            let message = format!("log entry {} was purged during the read", indexes.start);
            return Err(ReplicationError::Unavailable(message));
        }
        indexes.start = last_entry.log_id.index + 1;
        for entry in entries.into_iter().filter(|entry| Some(entry.log_id) > applied.log_id) {
            match entry.payload {
                EntryPayload::Blank => {}
                EntryPayload::Membership(later_membership) => membership = later_membership,
                EntryPayload::Normal(command) => {
                    let link =
                        advance_state(&mut state, &command, &*storage.state_machine.database)?;
                    if link.is_some() || !matches!(command, Command::Configure(_)) {
                        commands.push(PendingCommand::new(entry.log_id, link, command, &keys));
                    }
                }
            }
        }
    }
    storage.check_log_continuity()?;
    Ok(LogView { last_log_id: last_log_id.max(applied.log_id), membership, commands })
}

/// Performs [`RecordStore::read_snapshot`](nestsig_store::RecordStore::read_snapshot).
pub(crate) async fn read_from_quorum(
    member: &Member,
    read: &Read,
) -> Result<StoreSnapshot, StoreError> {
    let start_time = Instant::now();
    loop {
        match poll_views(member, read).await {
            Err(StoreError::UnreadableKey { .. })
                if start_time.elapsed() < UNDECIDED_KEY_TIMEOUT => {}
            Err(StoreError::Unavailable(_)) if start_time.elapsed() < CALL_TIMEOUT => {}
            result => return result,
        }
        tokio::time::sleep(RETRY_INTERVAL).await;
    }
}

async fn poll_views(member: &Member, read: &Read) -> Result<StoreSnapshot, StoreError> {
    let (peers, history) = (&member.peers, member.fork_detector.history.lock().clone());
    let start_call = |member_id| async move {
        let operation = ReadOperation { keys: read.keys.clone(), since: read.since.clone() };
        let call = peers.send_request(member_id, Request::ReadDisk(operation));
        (member_id, run_with_timeout(VIEW_TIMEOUT, call).await)
    };
    let mut calls: FuturesUnordered<_> =
        peers.get_addresses().into_keys().map(start_call).collect();
    let mut views = BTreeMap::new();
    loop {
        let error = match combine_views(&views, &history, read) {
            Ok(snapshot) => return Ok(snapshot),
            Err(error) => error,
        };
        if let (member_id, Ok(Response::DiskView(view))) = calls.next().await.ok_or(error)?
            && view.snapshot.values.len() == read.keys.len()
            // A former only voter may have applied its fork between the scan of its log and the read.
            && !view.applied_log_id.is_some_and(|log_id| history.contradicts(log_id))
        {
            views.insert(member_id, view);
        }
    }
}

fn combine_views(
    views: &BTreeMap<MemberId, DiskView>,
    history: &History,
    read: &Read,
) -> Result<StoreSnapshot, StoreError> {
    let log = views.values().map(|view| &view.log).max_by_key(|log| log.last_log_id);
    // The old disk of a former only voter would be a quorum by itself.
    let log = log.filter(|log| history.is_prefix_of(log.last_log_id));
    let log = log.filter(|log| {
        is_quorum(&log.membership, |member_id| {
            views.get(&member_id).is_some_and(|view| view.floor_log_id <= log.last_log_id)
        })
    });
    let Some((log, view)) = log.zip(views.values().max_by_key(|view| view.applied_log_id)) else {
        let message = format!("the disks of members {:?} are not a current quorum", views.keys());
        return Err(StoreError::Unavailable(message));
    };
    let (snapshot, applied) = (view.snapshot.clone(), view.applied_log_id);
    extend_snapshot(snapshot, &read.keys, applied, &log.commands, &read.witnessed).map_err(|key| {
        StoreError::UnreadableKey { key, cause: "a write of the key awaits a leader".into() }
    })
}
