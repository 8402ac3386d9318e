//! The index of the reservations' labels, and the answers to a parent's `List`.
//!
//! A group's children cannot tell its parents apart, and an attempt ID suffices for a cancellation. A group therefore
//! appends a hash of its parent's name to each label that it forwards, and lists an entry only to that parent.

use std::collections::BTreeMap;
use std::num::NonZeroU32;
use std::ops::RangeInclusive;
use std::time::Instant;

use nestsig_signer_core::hash::hash_parts;
use nestsig_wire::listing::{
    CLIENT_LIST_FLAG, FULL_RANGE, Label, ListRequest, MAX_LABEL_BYTES, MAX_PAGE_ENTRIES, Page,
    PageEntry,
};
use nestsig_wire::machine::LinkId;
use nestsig_wire::{AttemptId, ChildRecord};

use super::link::Link;
use super::quota::Account;
use super::{ParentItem, Parents, Request};
use crate::token_bucket::TokenBucket;

/// The pages with several entries that one link gets per second. A coordinator asks for 50, and each level of
/// replicated groups can double that.
const MAX_PAGE_RATE: NonZeroU32 = NonZeroU32::new(1000).unwrap();
/// The unanswered `List` requests of one link.
const MAX_PENDING_LIST_COUNT: usize = 1024;

/// What may list a reservation in this node's stead.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Issuer {
    /// The link on which this replica has issued it.
    Link(LinkId),
    /// The index of the replica that has opened its [shared](super::shared) entry.
    Peer(u8),
}

/// What a `List` needs to know of a reservation.
pub(super) struct LabelEntry {
    pub(super) label: Label,
    /// `None` if a fetch or a join has rebuilt it.
    pub(super) issuer: Option<Issuer>,
}

/// The parent's index, the attempt ID and a number that distinguishes the nonces of one attempt.
type LabelKey = (u32, AttemptId, u32);

#[derive(Default)]
pub(super) struct LabelIndex {
    /// Its attempt IDs are big-endian integers, which compare faster than arrays.
    entries: BTreeMap<(u32, [u64; 2], u32), LabelEntry>,
    /// Of the entries, by their issuer. No count is 0.
    counts: BTreeMap<Option<Issuer>, usize>,
}

impl LabelIndex {
    pub(super) fn insert(&mut self, key: LabelKey, entry: LabelEntry) {
        *self.counts.entry(entry.issuer).or_default() += 1;
        self.entries.insert(convert_key(key), entry);
    }

    pub(super) fn get_label(&self, key: &LabelKey) -> Option<&Label> {
        Some(&self.entries.get(&convert_key(*key))?.label)
    }

    pub(super) fn remove(&mut self, key: &LabelKey) {
        if let Some(LabelEntry { issuer, .. }) = self.entries.remove(&convert_key(*key))
            && let Some(count) = self.counts.get_mut(&issuer)
        {
            *count -= 1;
            if *count == 0 {
                self.counts.remove(&issuer);
            }
        }
    }
}

#[derive(Default)]
pub(super) struct LinkListings {
    /// Whether a `List` has arrived since the latest `Relist`. A parent that sends none may not know that record.
    accepts_relist: bool,
    /// Whether its latest page of all attempt IDs may have made the parent stop asking.
    may_seem_empty: bool,
    pending_count: usize,
    pages: TokenBucket,
}

/// An admitted `List`.
#[derive(Debug)]
#[must_use]
pub struct Listing {
    /// The arrival time plus the request's timeout.
    pub deadline: Instant,
    /// As requested.
    pub range: RangeInclusive<AttemptId>,
    pub(crate) request_id: u64,
    link: LinkId,
    /// The node's own reservations.
    page: Page,
}

impl<T> Parents<T> {
    pub(super) fn admit_listing(&mut self, now: Instant, link_id: LinkId, request: ListRequest) {
        let Some(link) = self.links.get_mut(&link_id) else { return };
        link.listings.accepts_relist = true;
        link.listings.pending_count += 1;
        let (parent_index, pending_count) = (link.parent_index, link.listings.pending_count);
        let page = self.create_own_page(parent_index as u32, &request);
        let ListRequest { request_id, timeout, range, omits_open_links } = request;
        if let Some(link) = self.links.get_mut(&link_id).filter(|_| range == FULL_RANGE) {
            link.listings.may_seem_empty = omits_open_links && page == Page::create_empty(&range);
        }
        let listing = Listing { deadline: now + timeout, range, link: link_id, request_id, page };
        if pending_count <= MAX_PENDING_LIST_COUNT {
            self.items.push_back(ParentItem::List(listing));
        } else if request_id & CLIENT_LIST_FLAG != 0 {
            self.drop_listing(listing);
        } else {
            self.send_page(now, listing, None);
            self.request_relist_if(now, |id, _| id == link_id);
        }
    }

    /// Returns the label under which a group's children must keep their parts of a reservation of `account` with `label`.
    pub(super) fn create_child_label(
        &self,
        account: Account,
        label: Option<&Label>,
    ) -> Option<Label> {
        let suffix = compute_label_suffix(self.quotas.get_parent_name(account));
        let label = [&label?[..], &suffix].concat();
        (label.len() <= MAX_LABEL_BYTES).then(|| label.into())
    }

    /// Like [`Self::create_child_label`], for the reservation that `request` creates.
    pub(crate) fn create_commit_label(&self, request: &Request) -> Option<Label> {
        self.create_child_label(request.account, request.label.as_ref())
    }

    /// Answers `listing`. A group adds its children's merged page.
    pub(crate) fn send_page(&mut self, now: Instant, listing: Listing, child_page: Option<Page>) {
        let Some(link) = self.links.get_mut(&listing.link) else { return };
        link.listings.pending_count -= 1;
        let mut page = listing.page;
        if let Some(Page { last_id, entries }) = child_page {
            let suffix = compute_label_suffix(&link.parent_name);
            let entries = entries.into_iter().filter_map(|PageEntry { attempt_id, label }| {
                Some(PageEntry { attempt_id, label: label.strip_suffix(&suffix)?.into() })
            });
            page.merge_page(Page { last_id, entries: entries.collect() });
        }
        if page.entries.len() > 1 && !link.listings.pages.take_token(now, MAX_PAGE_RATE) {
            page.truncate_entries(1);
        }
        link.outbox.push(now, &ChildRecord::Page { request_id: listing.request_id, page });
    }

    /// Leaves `listing` unanswered.
    pub(crate) fn drop_listing(&mut self, listing: Listing) {
        if let Some(link) = self.links.get_mut(&listing.link) {
            link.listings.pending_count -= 1;
        }
    }

    /// Tells every parent that a cancellation may have been lost, or a page may have lacked entries.
    pub(crate) fn request_relist(&mut self, now: Instant) {
        self.request_relist_if(now, |_, _| true);
    }

    /// Makes the parent of `account` ask again, since it has gained an entry that no open link omits.
    pub(super) fn announce_listed_entry(&mut self, now: Instant, account: Account) {
        self.request_relist_if(now, |_, link| {
            link.parent_index == account.parent_index && link.listings.may_seem_empty
        });
    }

    /// Like [`Self::request_relist`], on each link that matches `is_affected`.
    pub(super) fn request_relist_if(
        &mut self,
        now: Instant,
        is_affected: impl Fn(LinkId, &Link<T>) -> bool,
    ) {
        for (link_id, link) in &mut self.links {
            if is_affected(*link_id, link) && std::mem::take(&mut link.listings.accepts_relist) {
                link.outbox.push(now, &ChildRecord::Relist);
            }
        }
    }

    pub(super) fn is_listed_elsewhere(&self, issuer: Option<Issuer>) -> bool {
        issuer.is_some_and(|issuer| match issuer {
            Issuer::Link(link) => self.links.contains_key(&link),
            Issuer::Peer(index) => self.responsive_peers[usize::from(index)],
        })
    }

    /// Examines at most one page of reservations, even if it then omits them.
    fn create_own_page(&self, parent_index: u32, request: &ListRequest) -> Page {
        let (first_id, last_id) = request.range.clone().into_inner();
        let keys = convert_key((parent_index, first_id, 0))
            ..=convert_key((parent_index, last_id, u32::MAX));
        let mut page = Page::create_empty(&request.range);
        let LabelIndex { entries, counts } = self.reserved.get_labels();
        let is_omitted =
            |issuer: &Option<Issuer>| request.omits_open_links && self.is_listed_elsewhere(*issuer);
        if counts.keys().all(is_omitted) {
            return page;
        }
        let entries = entries.range(keys).take(MAX_PAGE_ENTRIES);
        for (index, (&(_, [high, low], _), entry)) in entries.enumerate() {
            let attempt_id = (u128::from(high) << u64::BITS | u128::from(low)).to_be_bytes();
            if !is_omitted(&entry.issuer) {
                page.entries.push(PageEntry { attempt_id, label: entry.label.clone() });
            }
            if index + 1 == MAX_PAGE_ENTRIES {
                page.last_id = attempt_id;
            }
        }
        page.entries.dedup_by_key(|entry| entry.attempt_id);
        page
    }
}

fn convert_key((parent_index, attempt_id, index): LabelKey) -> (u32, [u64; 2], u32) {
    let id = u128::from_be_bytes(attempt_id);
    (parent_index, [(id >> u64::BITS) as u64, id as u64], index)
}

fn compute_label_suffix(parent_name: &str) -> [u8; 8] {
    let digest = hash_parts("nestsig/label-suffix", &[parent_name.as_bytes()]);
    std::array::from_fn(|index| digest[index])
}
