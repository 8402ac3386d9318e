//! Gives bookmarks to the replicas, and learns which ones they have received.
//!
//! A bookmark has no reply, but a link is ordered: the reply to a later query confirms it. Bookmarks
//! have indexes that start at 1 and grow. Every connected replica is sent each one before any can confirm
//! it, since the fastest replicas may fail together with the coordinator.
//!
//! An [exchange](ParentRecord::Exchange) is a bookmark that its replica orders among those of the other
//! coordinators: the earlier ones precede its confirmation, and it precedes the confirmations of later ones.

use std::time::{Duration, Instant};

use nestsig_wire::machine::PeerId;
use nestsig_wire::progress::{PROGRESS_QUERY_FLAG, encode_progress_query};
use nestsig_wire::{Announcement, Bookmark, Capabilities, MAX_BOOKMARKS, ParentRecord};

use super::ReplicaSet;
use super::replica::Replica;
use crate::control::ChildId;
use crate::control::liveness::{HEARTBEAT_INTERVAL, SILENT_TICK_COUNT};

/// The request ID of index 0. It exceeds those of all other queries.
pub(super) const FIRST_REQUEST_ID: u64 = PROGRESS_QUERY_FLAG | 1 << 62;
/// A sent bookmark's issuer starts with this many bytes of its recipient's replica ID. Releases up to
/// 8f30687 send zeros.
const RECIPIENT_BYTES: usize = 8;
/// Each bookmark may stop all trees for one read, so a link may forward only this many per
/// [`FORWARDING_PERIOD`].
const MAX_FORWARDED_BOOKMARKS: usize = 64;
const FORWARDING_PERIOD: Duration = Duration::from_secs(1);
/// A paused coordinator reads the bookmarks of several periods at once. After this many its links have closed.
const MAX_BUFFERED_PERIODS: usize = 5;

/// The confirmations on one link.
#[derive(Debug, Default)]
pub(super) struct BookmarkConfirmation {
    /// The bookmarks up to this index are sent, or precede the link.
    handled_index: u64,
    requested_index: u64,
    confirmed_index: u64,
    /// The index of the last exchange, or 0.
    exchanged_index: u64,
    received_bookmarks: Vec<Bookmark>,
    /// How many further bookmarks the replica may send before `period_end`.
    bookmark_credit: usize,
    period_end: Option<Instant>,
}

impl BookmarkConfirmation {
    /// Withholds the bookmarks up to `index` from this link.
    pub(super) fn skip_bookmarks(&mut self, index: u64) {
        self.handled_index = index;
    }

    /// Returns a heartbeat whose reply confirms `index`.
    fn create_query(&mut self, index: u64) -> ParentRecord {
        (self.handled_index, self.requested_index) = (index, index);
        ParentRecord::Query {
            request_id: FIRST_REQUEST_ID + index,
            timeout: HEARTBEAT_INTERVAL,
            nonce_id: encode_progress_query(0),
        }
    }

    /// Consumes a bookmark that arrived after the hello.
    pub(super) fn receive_bookmark(
        &mut self,
        now: Instant,
        bookmark: Bookmark,
    ) -> Result<(), String> {
        if self.exchanged_index == 0 {
            return Err("sent a bookmark after its hello, without an exchange".into());
        }
        if self.period_end.is_none_or(|period_end| period_end <= now) {
            let idle_duration =
                now - self.period_end.replace(now + FORWARDING_PERIOD).unwrap_or(now);
            let period_count = 1 + idle_duration.div_duration_f64(FORWARDING_PERIOD) as usize;
            let credit = MAX_FORWARDED_BOOKMARKS * period_count.min(MAX_BUFFERED_PERIODS);
            self.bookmark_credit = self.bookmark_credit.max(credit);
        }
        self.bookmark_credit = self.bookmark_credit.checked_sub(1).ok_or_else(|| {
            format!("forwarded over {MAX_FORWARDED_BOOKMARKS} bookmarks in {FORWARDING_PERIOD:?}")
        })?;
        self.received_bookmarks.push(bookmark);
        Ok(())
    }

    /// Ignores a `request_id` beyond the last query, which would confirm future bookmarks.
    pub(super) fn record_reply(&mut self, request_id: u64) {
        let index = request_id - FIRST_REQUEST_ID;
        if (self.confirmed_index..=self.requested_index).contains(&index) {
            self.confirmed_index = index;
        }
    }
}

/// Performs [`Fanout::send_bookmark`](super::Fanout::send_bookmark).
pub(super) fn send_bookmark(
    now: Instant,
    replicas: &mut ReplicaSet,
    (index, mut bookmark): (u64, Bookmark),
    min_exchange_index: u64,
) {
    let needs_bookmark = |replica: &Replica| {
        replica.is_connected()
            && replica.supports(Capabilities::BOOKMARKS)
            && replica.link.bookmark_confirmation.handled_index < index
    };
    let peers =
        Vec::from_iter(replicas.list_peers().filter(|peer| needs_bookmark(&replicas[*peer])));
    for peer in peers {
        let link = &mut replicas[peer].link;
        let replica_id = link.handshake.announcement().map_or([0; _], |known| known.replica_id);
        bookmark.issuer[..RECIPIENT_BYTES].copy_from_slice(&replica_id[..RECIPIENT_BYTES]);
        let confirmation = &mut link.bookmark_confirmation;
        if confirmation.exchanged_index < min_exchange_index.max(1)
            && link.handshake.supports(Capabilities::EXCHANGES)
        {
            confirmation.exchanged_index = index;
            confirmation.bookmark_credit += MAX_BOOKMARKS;
            link.outbox.push(now, &ParentRecord::Exchange(bookmark));
        } else {
            link.outbox.push(now, &ParentRecord::Bookmark(bookmark));
        }
        link.outbox.push(now, &confirmation.create_query(index));
    }
}

/// Performs [`Fanout::take_exchanged_bookmarks`](super::Fanout::take_exchanged_bookmarks).
pub(super) fn take_exchanged_bookmarks(
    replicas: &mut ReplicaSet,
) -> impl Iterator<Item = Vec<Bookmark>> {
    let lists = replicas.list_peers().map(|peer| {
        std::mem::take(&mut replicas[peer].link.bookmark_confirmation.received_bookmarks)
    });
    lists.filter(|bookmarks| !bookmarks.is_empty())
}

/// Returns whether `peer` has yet to confirm the last exchange on its link.
pub fn is_exchange_pending(replicas: &ReplicaSet, peer: PeerId) -> bool {
    let confirmation = &replicas[peer].link.bookmark_confirmation;
    confirmation.confirmed_index < confirmation.exchanged_index
}

/// Returns whether the process that made `announcement` has itself received one of its `bookmarks`.
/// One that has only read them from its disk may have missed later ones while it was down.
pub(super) fn has_received_bookmark(announcement: Announcement, bookmarks: &[Bookmark]) -> bool {
    let recipient = &announcement.replica_id[..RECIPIENT_BYTES];
    bookmarks.iter().any(|bookmark| bookmark.issuer.starts_with(recipient))
        || bookmarks.last().is_some_and(|last| last.issuer.starts_with(&[0; RECIPIENT_BYTES]))
}

/// Returns the greatest index that a connected replica has confirmed, or 0.
pub fn find_confirmed_index(replicas: &ReplicaSet) -> u64 {
    let links = replicas.list_peers().map(|peer| &replicas[peer].link);
    links.map(|link| link.bookmark_confirmation.confirmed_index).max().unwrap_or(0)
}

/// Returns whether `peer` can still be expected to reply. Peer coordinators have no say in this.
pub fn is_replica_reachable(replicas: &ReplicaSet, peer: PeerId) -> bool {
    let (replica, tick_limit) = (&replicas[peer], replicas[peer].tick_limit);
    let limit = if replica.is_connected() { tick_limit } else { tick_limit.min(SILENT_TICK_COUNT) };
    replica.liveness.get_missed_tick_count() < limit && !replica.liveness.is_link_stalled()
}

/// Returns whether a replica of `child_id` is [reachable](is_replica_reachable).
pub fn is_child_reachable(replicas: &ReplicaSet, child_id: ChildId) -> bool {
    replicas.get_peers(child_id).iter().any(|peer| is_replica_reachable(replicas, *peer))
}
