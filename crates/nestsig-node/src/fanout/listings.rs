//! Asks every replica of every child for a page of its reservations, and merges the replies.
//!
//! A merged page omits the replicas that cannot answer. It needs no flag for that, because each of them calls for
//! a new pass once it can: by its hello, or by its late reply.
//!
//! A group omits the reservations of open links, so its children usually have nothing to list. That can change only
//! with a `Relist`, so they are not asked until then, and a pass costs nothing below the top level.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use nestsig_wire::listing::{FULL_RANGE, ListRequest, MAX_PAGE_ENTRIES, Page};
use nestsig_wire::machine::PeerId;
use nestsig_wire::{AttemptId, Capabilities, ParentRecord};

use super::Fanout;
use super::replica_set::ReplicaSet;
use crate::control::margins::compute_child_timeout;

/// What the owner wants listed.
pub struct ListQuery<'a> {
    /// When the page is due without the missing replies.
    pub deadline: Instant,
    pub range: RangeInclusive<AttemptId>,
    /// See [`ListRequest::omits_open_links`].
    pub omits_open_links: bool,
    /// The replicas that are not asked.
    pub excluded_peers: &'a [PeerId],
}

/// The result of a [`ListQuery`].
pub struct MergedPage {
    /// As [`Fanout::start_listing`] has returned it.
    pub id: u64,
    pub page: Page,
    /// The replica that has allowed the least progress through the range.
    pub limiting_peer: Option<PeerId>,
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
            listing.awaited_peers.retain(|other| *other != peer);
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
        let Some(PendingListing { page, limit, .. }) = self.pending.remove(&id) else { return };
        let limiting_peer = limit.map(|(_, peer)| peer);
        self.finished.push_back(MergedPage { id, page, limiting_peer });
    }
}

impl<T> Fanout<T> {
    /// Asks the children for their pages. Returns the ID of the merged one.
    pub fn start_listing(&mut self, now: Instant, query: ListQuery) -> u64 {
        let ListQuery { deadline, range, omits_open_links, excluded_peers } = query;
        let (listings, replicas) = (&mut self.listings, &mut self.children.replicas);
        listings.last_request_id += 1;
        let (request_id, mut awaited_peers) = (listings.last_request_id, Vec::new());
        for peer in Vec::from_iter(replicas.list_configured_peers()) {
            let replica = &mut replicas[peer];
            // A silent replica must not delay every page. It is asked once per pass, in case a frame was lost.
            let LinkListing { is_overdue, is_empty, .. } = replica.link.listing;
            if !replica.is_connected()
                || !replica.supports(Capabilities::LISTS)
                || is_empty && omits_open_links
                || excluded_peers.contains(&peer)
                || is_overdue && range.start() != FULL_RANGE.start()
            {
                continue;
            }
            let timeout =
                compute_child_timeout(deadline - now, Duration::ZERO, replica.get_round_trip());
            let request =
                ListRequest { request_id, timeout, range: range.clone(), omits_open_links };
            replica.link.outbox.push(now, &ParentRecord::List(request));
            awaited_peers.extend((!is_overdue).then_some(peer));
        }
        let is_finished = awaited_peers.is_empty();
        let page = Page::create_empty(&range);
        let listing =
            PendingListing { omits_open_links, deadline, range, page, awaited_peers, limit: None };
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
