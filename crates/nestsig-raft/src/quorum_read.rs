//! A linearizable read that needs no leader and writes nothing, for members whose disks are full.
//!
//! The latest log of a quorum would win an election, so it holds every committed entry. A key that
//! none of its unapplied entries changes therefore has its applied value.
//!
//! An unapplied insertion may be uncommitted, unless it is of a position that a bookmark names.
//! Such a position therefore counts once that log has it, and follows every applied record.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use nestsig_store::{HORIZON_KEY, Horizon, is_system_key};
use openraft::{EntryPayload, LogIdOptionExt};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::batcher::CALL_TIMEOUT;
use crate::config::MemberId;
use crate::error::{ReplicationError, Result};
use crate::history::History;
use crate::member::Member;
use crate::network::message::{MAX_OPERATION_ENTRIES, Request, Response, build_sequence_error};
use crate::network::peers::{Peers, run_with_timeout};
use crate::runtime::run_blocking;
use crate::storage::Storage;
use crate::types::{Command, LogId, Membership, Values, is_quorum};

const RETRY_INTERVAL: Duration = Duration::from_millis(50);
/// Keeps a silent member from delaying the next attempt.
const VIEW_TIMEOUT: Duration = Duration::from_secs(1);

/// What the disk of one member holds for some keys, followed by some positions' keys.
#[derive(Serialize, Deserialize)]
pub(crate) struct DiskView {
    floor_log_id: Option<LogId>,
    applied_log_id: Option<LogId>,
    values: Values,
    log: LogView,
    /// From [`Response::Coverage`].
    #[serde(skip)]
    uncovered_key: Option<Bytes>,
}

#[derive(Serialize, Deserialize)]
struct LogView {
    last_log_id: Option<LogId>,
    membership: Membership,
    /// One element for each key.
    writes: Vec<PendingWrites>,
}

/// The last unapplied entries that name a key.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct PendingWrites {
    /// Also an expiry after which a client key's absence has another meaning.
    insertion: Option<LogId>,
    removal: Option<LogId>,
}

/// What the disks of a quorum show together.
struct QuorumView {
    /// The current value of each key.
    values: Values,
    has_applied_position: bool,
    /// Whether the latest log inserts one of the positions after the writes of all `values`.
    has_unapplied_position: bool,
    uncovered_key: Option<Bytes>,
}

/// Describes `keys` and `position_keys` on a disk for which the rejoin guard has produced `floor_log_id`.
pub(crate) async fn read_view(
    storage: Storage,
    floor_log_id: Option<LogId>,
    keys: Vec<Bytes>,
    position_keys: Vec<Bytes>,
) -> Result<DiskView> {
    let state_machine = storage.state_machine.clone();
    let log_keys = [&keys[..], &position_keys].concat();
    let log = run_blocking(move || scan_log(&storage, &log_keys)).await?;
    // Read after the scan, so that it covers the entries that were purged meanwhile.
    let applied_log_id = state_machine.get_applied_log_id();
    let mut values = state_machine.read_records(keys).await?;
    if !position_keys.is_empty() {
        // Read last, so that an absent position follows the writes of `values`.
        values.extend(state_machine.read_records(position_keys).await?);
    }
    Ok(DiskView { floor_log_id, applied_log_id, values, log, uncovered_key: None })
}

fn scan_log(storage: &Storage, keys: &[Bytes]) -> Result<LogView> {
    let last_log_id = storage.log.read_summary()?.last;
    let horizon_end_key = [HORIZON_KEY, &[0]].concat();
    let horizon_page =
        storage.state_machine.database.read_page(HORIZON_KEY, Some(&horizon_end_key))?;
    let applied_horizon = Horizon::decode(horizon_page.first().map(|entry| &entry.value[..]));
    let applied = storage.state_machine.get_applied();
    let mut membership = applied.membership.membership().clone();
    let mut writes: HashMap<_, _> =
        keys.iter().map(|key| (&key[..], PendingWrites::default())).collect();
    let mut indexes = applied.log_id.next_index()..last_log_id.next_index();
    loop {
        let entries = storage.log.read_page(indexes.clone())?;
        let Some(last_entry) = entries.last() else { break };
        indexes.start = last_entry.log_id.index + 1;
        for entry in entries.into_iter().filter(|entry| Some(entry.log_id) > applied.log_id) {
            match entry.payload {
                EntryPayload::Blank => {}
                EntryPayload::Membership(later_membership) => membership = later_membership,
                EntryPayload::Normal(command) => {
                    if let Command::Expire { horizon, .. } = &command {
                        for (key, pending) in
                            writes.iter_mut().filter(|(key, _)| !is_system_key(key))
                        {
                            if horizon.covers_key(key) && !applied_horizon.covers_key(key) {
                                pending.insertion = Some(entry.log_id);
                            }
                        }
                    }
                    // With other keys, the horizon matters only as far as it covers them.
                    for key in
                        command.iterate_keys().filter(|key| *key != HORIZON_KEY || keys.len() == 1)
                    {
                        let Some(pending) = writes.get_mut(key) else { continue };
                        match command {
                            Command::Insert(_) => pending.insertion = Some(entry.log_id),
                            _ => pending.removal = Some(entry.log_id),
                        }
                    }
                }
            }
        }
    }
    storage.check_log_continuity()?;
    let writes = keys.iter().map(|key| writes[&key[..]]).collect();
    Ok(LogView { last_log_id: last_log_id.max(applied.log_id), membership, writes })
}

/// Returns the current value of each key.
pub(crate) async fn read_from_quorum(member: &Member, keys: &[Bytes]) -> Result<Values> {
    let (start_time, mut values) = (Instant::now(), Values::new());
    for keys in keys.chunks(MAX_OPERATION_ENTRIES) {
        values.extend(read_current_view(member, keys, &[], start_time).await?.values);
    }
    Ok(values)
}

/// Returns whether the store has `position_key`, which a bookmark names.
pub(crate) async fn has_position_in_quorum(member: &Member, position_key: Bytes) -> Result<bool> {
    let view = read_current_view(member, &[], &[position_key], Instant::now()).await?;
    Ok(view.has_applied_position || view.has_unapplied_position)
}

/// Returns one of `keys` whose current value follows all `position_keys`.
pub(crate) async fn find_uncovered_key_in_quorum(
    member: &Member,
    keys: &[Bytes],
    position_keys: &[Bytes],
) -> Result<Option<Bytes>> {
    let start_time = Instant::now();
    for keys in keys.chunks(MAX_OPERATION_ENTRIES) {
        let view = read_current_view(member, keys, position_keys, start_time).await?;
        if view.uncovered_key.is_some() && !view.has_unapplied_position {
            return Ok(view.uncovered_key);
        }
    }
    Ok(None)
}

async fn read_current_view(
    member: &Member,
    keys: &[Bytes],
    position_keys: &[Bytes],
    start_time: Instant,
) -> Result<QuorumView> {
    loop {
        match poll_views(member, keys, position_keys).await {
            Err(_) if start_time.elapsed() < CALL_TIMEOUT => {}
            result => return result,
        }
        tokio::time::sleep(RETRY_INTERVAL).await;
    }
}

/// Returns the first keys from `start_key` on, from the most current disk of a quorum.
pub(crate) async fn scan_from_quorum(member: &Member, start_key: &Bytes) -> Result<Vec<Bytes>> {
    let request_keys = |member_id| async move {
        let call = member
            .peers
            .send_request(member_id, Request::ScanDisk { start_key: start_key.clone() });
        match run_with_timeout(VIEW_TIMEOUT, call).await {
            Ok(Response::DiskKeys { applied, keys }) => Some((member_id, (applied, keys))),
            _ => None,
        }
    };
    let calls = Vec::from_iter(member.peers.get_addresses().into_keys().map(request_keys));
    let scans = BTreeMap::from_iter(futures::future::join_all(calls).await.into_iter().flatten());
    let latest = scans.values().max_by_key(|(applied, _)| applied.log_id).filter(|(applied, _)| {
        is_quorum(applied.membership.membership(), |member_id| scans.contains_key(&member_id))
    });
    latest.map(|(_, keys)| keys.clone()).ok_or_else(|| {
        ReplicationError::Unavailable(format!(
            "the disks of members {:?} are not a quorum",
            scans.keys()
        ))
    })
}

async fn request_view(
    peers: &Peers,
    member_id: MemberId,
    keys: &[Bytes],
    position_keys: &[Bytes],
) -> Result<DiskView> {
    if !keys.is_empty() && !position_keys.is_empty() {
        let request =
            Request::CheckCoverage { keys: keys.to_vec(), position_keys: position_keys.to_vec() };
        match peers.send_request(member_id, request).await {
            Ok(Response::Coverage { view, uncovered_key }) => {
                return Ok(DiskView { uncovered_key, ..view });
            }
            // Release 8f30687 cannot decode that request.
            Ok(_) | Err(ReplicationError::Invalid(_)) => {}
            Err(error) => return Err(error),
        }
    }
    match peers.send_request(member_id, Request::ReadDisk([keys, position_keys].concat())).await? {
        Response::DiskView(view) => Ok(view),
        _ => Err(build_sequence_error("a disk's view")),
    }
}

/// Returns a view that has the current value of each of `keys`.
async fn poll_views(
    member: &Member,
    keys: &[Bytes],
    position_keys: &[Bytes],
) -> Result<QuorumView> {
    let (peers, history) = (&member.peers, member.fork_detector.history.lock().clone());
    let start_call = |member_id| async move {
        let call = request_view(peers, member_id, keys, position_keys);
        (member_id, run_with_timeout(VIEW_TIMEOUT, call).await)
    };
    let mut calls: FuturesUnordered<_> =
        peers.get_addresses().into_keys().map(start_call).collect();
    let mut views = BTreeMap::new();
    loop {
        let error = match select_current_view(&views, &history, keys.len()) {
            Ok(view) => return Ok(view),
            Err(error) => error,
        };
        if let (member_id, Ok(view)) = calls.next().await.ok_or(error)?
            && [view.values.len(), view.log.writes.len()] == [keys.len() + position_keys.len(); 2]
        {
            views.insert(member_id, view);
        }
    }
}

/// The elements of each view from `key_count` on describe positions.
fn select_current_view(
    views: &BTreeMap<MemberId, DiskView>,
    history: &History,
    key_count: usize,
) -> Result<QuorumView> {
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
        return Err(ReplicationError::Unavailable(message));
    };
    let is_insertion_unapplied = |value: &Option<Bytes>, writes: &PendingWrites| {
        value.is_none() && writes.insertion > view.applied_log_id
    };
    let (values, positions) = view.values.split_at(key_count);
    let (key_writes, position_writes) = log.writes.split_at(key_count);
    let is_undecided = values.iter().zip(key_writes).any(|(value, writes)| {
        is_insertion_unapplied(value, writes) || writes.removal > view.applied_log_id
    });
    if is_undecided {
        return Err(ReplicationError::from_unavailable("a write of the key awaits a leader"));
    }
    Ok(QuorumView {
        values: values.to_vec(),
        has_applied_position: positions.iter().any(Option::is_some),
        has_unapplied_position: (positions.iter().zip(position_writes))
            .any(|(value, writes)| is_insertion_unapplied(value, writes)),
        uncovered_key: view.uncovered_key.clone(),
    })
}
