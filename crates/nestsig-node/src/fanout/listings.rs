//! Asks every replica of every child for a page of its reservations, and merges the replies.
//!
//! A merged page omits the replicas that cannot answer. That does not harm a pass, because each of them calls for
//! a new one once it can: by its hello, or by its late reply.
//!
//! A group omits the reservations of open links, so its children usually have nothing to list. That can change only
//! with a `Relist`, so they are not asked until then, and a pass costs nothing below the top level.
//!
//! A client's list must have every reservation that a reachable node holds. If a replica cannot be asked, its siblings
//! therefore omit nothing, since its links may still be open. If one is asked and does not answer, the page is complete
//! only if all asked replicas of another child have, since each child has a part of every reservation.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use nestsig_wire::listing::{
    CLIENT_LIST_FLAG, EXHAUSTIVE_LIST_FLAG, FULL_RANGE, ListRequest, MAX_PAGE_ENTRIES, Page,
};
use nestsig_wire::machine::PeerId;
use nestsig_wire::{AttemptId, Capabilities, ParentRecord};

use super::Fanout;
use super::replica_set::ReplicaSet;
use crate::control::ChildId;
use crate::control::margins::compute_child_timeout;

/// Who needs a page.
#[derive(Clone, Copy)]
pub enum ListPurpose<'a> {
    /// A pass over all children, which does not ask these replicas.
    Reconciliation { excluded_peers: &'a [PeerId] },
    /// A client's list of the reservations at these children.
    Client { child_ids: &'a [ChildId], is_exhaustive: bool },
}

/// What the owner wants listed.
pub struct ListQuery<'a> {
    /// When the page is due without the missing replies.
    pub deadline: Instant,
    pub range: RangeInclusive<AttemptId>,
    /// See [`ListRequest::omits_open_links`].
    pub omits_open_links: bool,
    pub purpose: ListPurpose<'a>,
}

/// The result of a [`ListQuery`].
pub struct MergedPage {
    /// As [`Fanout::start_listing`] has returned it.
    pub id: u64,
    pub page: Page,
    /// The replica that has allowed the least progress through the range.
    pub limiting_peer: Option<PeerId>,
    /// Whether a client's list lacks the reservations of a replica that has not answered in time.
    pub is_incomplete: bool,
}

/// What a link has shown of its replica's pages.
#[derive(Debug, Default)]
pub(super) struct LinkListing {
    /// Whether it has sent no page since a `List` timed out.
    is_overdue: bool,
    /// Whether it has nothing to list with [`ListRequest::omits_open_links`].
    is_empty: bool,
    /// The latest request ID when its latest `Relist` arrived. A page up to that one may be outdated.
    outdated_request_id: u64,
}

struct PendingListing {
    omits_open_links: bool,
    deadline: Instant,
    range: RangeInclusive<AttemptId>,
    page: Page,
    awaited_peers: Vec<PeerId>,
    /// For a client's list, the replicas of each child that were asked, if any were.
    asked_peers: Option<Vec<Vec<PeerId>>>,
    /// The awaited replicas whose links have closed.
    closed_peers: Vec<PeerId>,
    /// The least attempt ID up to which a reply alone would fill half of the page.
    limit: Option<(AttemptId, PeerId)>,
}

#[derive(Default)]
pub(super) struct Listings {
    pending: BTreeMap<u64, PendingListing>,
    finished: VecDeque<MergedPage>,
    last_request_id: u64,
    /// Whether a cancellation may have been lost, or a page may have lacked entries.
    pub(super) needs_relist: bool,
}

impl Listings {
    pub(super) fn handle_relist(&mut self, link: &mut LinkListing) {
        (link.is_empty, link.outdated_request_id) = (false, self.last_request_id);
        self.needs_relist = true;
    }

    pub(super) fn handle_page(
        &mut self,
        replicas: &mut ReplicaSet,
        peer: PeerId,
        request_id: u64,
        page: Page,
    ) -> Result<(), String> {
        let request_id = request_id & !(CLIENT_LIST_FLAG | EXHAUSTIVE_LIST_FLAG);
        let link = &mut replicas[peer].link.listing;
        self.needs_relist |= std::mem::take(&mut link.is_overdue);
        let listing = self.pending.get_mut(&request_id);
        let Some(listing) = listing.filter(|listing| listing.awaited_peers.contains(&peer)) else {
            return Ok(());
        };
        if !page.is_valid_for(&listing.range) {
            return Err("sent a page that is unsorted or exceeds the requested range".into());
        }
        link.is_empty |= listing.omits_open_links
            && listing.range == FULL_RANGE
            && page == Page::create_empty(&FULL_RANGE)
            && request_id > link.outdated_request_id;
        let middle_entry = page.entries.get(MAX_PAGE_ENTRIES / 2);
        let limit = (middle_entry.map_or(page.last_id, |entry| entry.attempt_id), peer);
        listing.limit = Some(listing.limit.map_or(limit, |earlier| earlier.min(limit)));
        listing.page.merge_page(page);
        listing.awaited_peers.retain(|other| *other != peer);
        if listing.awaited_peers.is_empty() {
            self.finish_listing(request_id);
        }
        Ok(())
    }

    /// Stops waiting for `peer`, whose link has closed.
    pub(super) fn remove_peer(&mut self, peer: PeerId) {
        self.finish_listings_if(|listing| {
            listing
                .closed_peers
                .extend(listing.awaited_peers.extract_if(.., |other| *other == peer));
            listing.awaited_peers.is_empty()
        });
    }

    pub(super) fn expire_listings(&mut self, now: Instant, replicas: &mut ReplicaSet) {
        self.finish_listings_if(|listing| {
            let is_expired = listing.deadline <= now;
            for peer in listing.awaited_peers.iter().filter(|_| is_expired) {
                replicas[*peer].link.listing.is_overdue = true;
            }
            is_expired
        });
    }

    pub(super) fn get_next_timeout(&self) -> Option<Instant> {
        self.pending.values().map(|listing| listing.deadline).min()
    }

    fn finish_listings_if(&mut self, mut is_finished: impl FnMut(&mut PendingListing) -> bool) {
        let listings = self.pending.iter_mut();
        let ids = listings.filter_map(|(id, listing)| is_finished(listing).then_some(*id));
        Vec::from_iter(ids).into_iter().for_each(|id| self.finish_listing(id));
    }

    fn finish_listing(&mut self, id: u64) {
        let Some(listing) = self.pending.remove(&id) else { return };
        let missing_peers = [listing.awaited_peers, listing.closed_peers].concat();
        let lacks_page =
            |peers: &Vec<PeerId>| peers.iter().any(|peer| missing_peers.contains(peer));
        let is_incomplete = !missing_peers.is_empty()
            && listing.asked_peers.is_some_and(|children| children.iter().all(lacks_page));
        let limiting_peer = listing.limit.map(|(_, peer)| peer);
        self.finished.push_back(MergedPage {
            id,
            page: listing.page,
            limiting_peer,
            is_incomplete,
        });
    }
}

impl<T> Fanout<T> {
    /// Asks the children for their pages. Returns the ID of the merged one.
    pub fn start_listing(&mut self, now: Instant, query: ListQuery) -> u64 {
        let ListQuery { deadline, range, omits_open_links, purpose } = query;
        let (listings, replicas) = (&mut self.listings, &mut self.children.replicas);
        listings.last_request_id += 1;
        let (request_id, mut awaited_peers) = (listings.last_request_id, Vec::new());
        let (recipients, asked_peers) = select_recipients(replicas, purpose, &range);
        for (peer, flags) in recipients {
            let omits_open_links = omits_open_links && flags & EXHAUSTIVE_LIST_FLAG == 0;
            let replica = &mut replicas[peer];
            let link = &mut replica.link.listing;
            if !omits_open_links {
                // After this request, the replica owes no `Relist` for an earlier empty page.
                (link.is_empty, link.outdated_request_id) = (false, request_id);
            } else if link.is_empty {
                continue;
            }
            awaited_peers.extend((!link.is_overdue || flags != 0).then_some(peer));
            let timeout =
                compute_child_timeout(deadline - now, Duration::ZERO, replica.get_round_trip());
            let (request_id, range) = (request_id | flags, range.clone());
            let request = ListRequest { request_id, timeout, range, omits_open_links };
            replica.link.outbox.push(now, &ParentRecord::List(request));
        }
        let is_finished = awaited_peers.is_empty();
        let listing = PendingListing {
            omits_open_links,
            deadline,
            page: Page::create_empty(&range),
            range,
            awaited_peers,
            asked_peers,
            closed_peers: Vec::new(),
            limit: None,
        };
        listings.pending.insert(request_id, listing);
        if is_finished {
            listings.finish_listing(request_id);
        }
        request_id
    }

    pub fn pop_merged_page(&mut self) -> Option<MergedPage> {
        self.listings.finished.pop_front()
    }

    /// Returns whether a cancellation may have been lost, or a page may have lacked entries, since the last call.
    pub fn take_relist_request(&mut self) -> bool {
        std::mem::take(&mut self.listings.needs_relist)
    }
}

/// A replica, and the flags of its request ID.
type Recipient = (PeerId, u64);

/// Returns the replicas to ask, and [`PendingListing::asked_peers`].
fn select_recipients(
    replicas: &ReplicaSet,
    purpose: ListPurpose,
    range: &RangeInclusive<AttemptId>,
) -> (Vec<Recipient>, Option<Vec<Vec<PeerId>>>) {
    let can_list = |peer: &PeerId| {
        replicas[*peer].is_connected() && replicas[*peer].supports(Capabilities::LISTS)
    };
    match purpose {
        ListPurpose::Reconciliation { excluded_peers } => {
            // A silent replica must not delay every page. It is asked once per pass, in case a frame was lost.
            let is_first_page = range.start() == FULL_RANGE.start();
            let peers = replicas.list_configured_peers().filter(can_list).filter(|peer| {
                !excluded_peers.contains(peer)
                    && (is_first_page || !replicas[*peer].link.listing.is_overdue)
            });
            (peers.map(|peer| (peer, 0)).collect(), None)
        }
        ListPurpose::Client { child_ids, is_exhaustive } => {
            let (mut recipients, mut asked_peers) = (Vec::new(), Vec::new());
            for child_id in child_ids {
                let mut peers = replicas.get_peers(*child_id).to_vec();
                peers.retain(|peer| can_list(peer) && !replicas.is_silent(*peer));
                let has_all =
                    !peers.is_empty() && peers.len() == replicas.count_replicas(*child_id);
                let depth_flag = if has_all && !is_exhaustive { 0 } else { EXHAUSTIVE_LIST_FLAG };
                recipients.extend(peers.iter().map(|peer| (*peer, CLIENT_LIST_FLAG | depth_flag)));
                asked_peers.extend((!peers.is_empty()).then_some(peers));
            }
            (recipients, Some(asked_peers))
        }
    }
}
