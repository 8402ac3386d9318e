//! The agreement between coordinators on which replicas are silent, and on which exist.
//!
//! A coordinator that lacks a link cannot tell whose fault that is. Each therefore publishes a status: a
//! version byte, its calls per second in 4 bytes, and for each replica that misses heartbeats a 4-byte tag
//! and the number of missed ticks in 2. Entries with 0 ticks follow: its list of replica tags.
//!
//! A child is silent only if at least one peer reports, and all that report agree. Statuses travel over the Raft links
//! or through a PostgreSQL table, and match replicas by their position in `addresses`.

use std::time::{Duration, Instant};

use bytes::{Buf, BufMut, Bytes};
use nestsig_node::fanout::{ChildId, Fanout, ReplicaSet};
use nestsig_signer_core::hash::hash_parts;
use nestsig_wire::reservation_id::ReplicaTag;
use rustc_hash::FxHashSet;

/// How often the driver must exchange statuses.
pub const PEER_STATUS_INTERVAL: Duration = Duration::from_millis(50);
/// An older status counts as no answer.
const STATUS_LIFETIME: Duration = Duration::from_millis(200);
/// The round trip to a distant replica makes it miss up to this many ticks per heartbeat.
const MAX_HEALTHY_TICK_COUNT: u32 = 9;
const FORMAT_VERSION: u8 = 1;
const HEADER_BYTES: usize = 5;
const ENTRY_BYTES: usize = 6;
/// Keeps a status within every store's limit. A replica that is left out is not blamed.
const MAX_ENTRY_COUNT: usize = 640;
/// The entries with 0 ticks that always fit: a truncated list of tags.
const MIN_TRAILER_ENTRY_COUNT: usize = 2;

/// The entries of each peer's latest status, and when they expire.
#[derive(Default)]
pub(crate) struct PeerStatuses(Vec<(Instant, Bytes)>);

impl PeerStatuses {
    /// Replaces the statuses with `statuses`, each of which has its age. Returns the sum of their rates.
    pub(crate) fn set_statuses(&mut self, now: Instant, statuses: Vec<(Duration, Bytes)>) -> f64 {
        let mut total_rate = 0.0;
        self.0.clear();
        for (age, mut status) in statuses {
            if let (Ok(FORMAT_VERSION), Ok(rate)) = (status.try_get_u8(), status.try_get_u32())
                && age < STATUS_LIFETIME
            {
                total_rate += f64::from(rate);
                self.0.push((now + (STATUS_LIFETIME - age), status));
            }
        }
        total_rate
    }

    /// Returns whether a peer misses a replica, and so needs this coordinator to watch idle links too.
    pub(crate) fn has_missing_replica(&self, now: Instant) -> bool {
        self.list_current(now).any(|entries| !matches!(entries[..], [] | [_, _, _, _, 0, 0, ..]))
    }

    /// Tells `fanout` what each peer has last observed.
    pub(crate) fn report_statuses<T>(&self, now: Instant, fanout: &mut Fanout<T>) {
        for entries in self.list_current(now) {
            fanout.record_peer_report(|child_name, index| {
                find_missed_ticks(entries, child_name, index)
            });
        }
    }

    /// Lists for each peer, by [`ChildId`], whether a replica of that child answers it.
    pub(crate) fn list_reached_children(
        &self,
        now: Instant,
        replicas: &ReplicaSet,
    ) -> impl Iterator<Item = Vec<bool>> {
        self.list_current(now).map(move |entries| {
            let is_reached = |child_id| {
                let name = replicas.get_child_name(child_id);
                (0..replicas.count_replicas(child_id))
                    .any(|index| find_missed_ticks(entries, name, index) <= MAX_HEALTHY_TICK_COUNT)
            };
            (0..replicas.count_children()).map(ChildId).map(is_reached).collect()
        })
    }

    fn list_current(&self, now: Instant) -> impl Iterator<Item = &Bytes> {
        self.0.iter().filter(move |(expires_at, _)| now < *expires_at).map(|(_, entries)| entries)
    }
}

pub(crate) fn create_status<T>(rate: f64, fanout: &Fanout<T>) -> Bytes {
    let mut status = vec![FORMAT_VERSION];
    status.put_u32(rate as u32);
    let missed_ticks = fanout.list_missed_ticks().take(MAX_ENTRY_COUNT - MIN_TRAILER_ENTRY_COUNT);
    for (child_name, index, tick_count) in missed_ticks {
        status.put_slice(&compute_tag(child_name, index));
        status.put_u16(tick_count.try_into().unwrap_or(u16::MAX));
    }
    let entry_count = (status.len() - HEADER_BYTES) / ENTRY_BYTES;
    for tag in fanout.replicas().list_tags(MAX_ENTRY_COUNT - entry_count) {
        status.put_slice(&tag);
        status.put_u16(0);
    }
    status.into()
}

/// Returns when each of `statuses` arrived, and the replica tags that it lists. An old status counts too, since
/// the replicas of a coordinator outlast it.
pub(crate) fn collect_replica_tags(
    now: Instant,
    statuses: &[(Duration, Bytes)],
) -> Vec<(Instant, FxHashSet<ReplicaTag>)> {
    let collect_tags = |status: &Bytes| {
        let entries = status.get(HEADER_BYTES..).filter(|_| status.starts_with(&[FORMAT_VERSION]));
        (entries.unwrap_or_default().as_chunks::<ENTRY_BYTES>().0.iter())
            .filter_map(|entry| ReplicaTag::try_from(entry.strip_suffix(&[0, 0])?).ok())
            .collect()
    };
    let convert_status = |(age, status): &(Duration, Bytes)| {
        (now.checked_sub(*age).unwrap_or(now), collect_tags(status))
    };
    statuses.iter().map(convert_status).collect()
}

fn find_missed_ticks(entries: &[u8], child_name: &str, replica_index: usize) -> u32 {
    let (tag, (entries, _)) =
        (compute_tag(child_name, replica_index), entries.as_chunks::<ENTRY_BYTES>());
    let entry = entries.iter().find(|entry| entry.starts_with(&tag));
    entry.map_or(0, |[.., high, low]| u16::from_be_bytes([*high, *low]).into())
}

/// Coordinators may reach one replica under different addresses, so the tag has none.
fn compute_tag(child_name: &str, replica_index: usize) -> [u8; 4] {
    let digest = hash_parts(
        "nestsig/peer-status",
        &[&(replica_index as u32).to_be_bytes(), child_name.as_bytes()],
    );
    std::array::from_fn(|index| digest[index])
}
