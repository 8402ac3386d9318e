//! Answers a parent that asks for a reservation by the attempt ID of its commit request.
//!
//! A fetch creates no nonce. A group may create an entry for the aggregate that it rebuilds from its children.
//!
//! A FetchAndSign reaches the node as a fetch. If that finds the expected nonce, it continues as a Sign with the node's own ID.

use std::time::Instant;

use nestsig_musig::Contribution;
use nestsig_wire::listing::Label;
use nestsig_wire::machine::LinkId;
use nestsig_wire::reservation_id::get_attempt_family;
use nestsig_wire::{
    AttemptId, ChildRecord, FetchAndSignRequest, FetchRequest, NonceState, RequestHeader,
    SignRequest,
};

use super::listing::{Issuer, LabelEntry};
use super::quota::Account;
use super::{ParentItem, Parents, Query, Request, RequestKey};
use crate::fanout::FetchTarget;

/// An admitted fetch.
#[derive(Debug)]
#[must_use]
pub struct Fetch {
    /// Its header, and the node's entry for the reservation if that exists.
    pub query: Query,
    /// Whether a group's entry suffices as the answer.
    pub(crate) accepts_cached: bool,
    reservation_id: AttemptId,
    awaits_holders: bool,
    label: Option<Label>,
    account: Account,
}

/// What the result of a fetch depends on: the parent, the reservation, the attempt ID that binds a report, and
/// whether it awaits holders.
pub(crate) type FetchKey = (usize, AttemptId, Option<AttemptId>, bool);

impl Fetch {
    pub(crate) fn get_key(&self) -> FetchKey {
        let attempt_id = self.query.header.map(|header| header.attempt_id);
        (self.account.parent_index, self.reservation_id, attempt_id, self.awaits_holders)
    }
}

impl<T> Parents<T> {
    pub(super) fn admit_fetch_and_sign(
        &mut self,
        now: Instant,
        link: LinkId,
        mut signing: Box<FetchAndSignRequest>,
        is_overloaded: bool,
    ) {
        let SignRequest { header, nonce_id: reservation_id, .. } = signing.request;
        let label = signing.label.take();
        let request = FetchRequest {
            header,
            reservation_id,
            awaits_holders: false,
            accepts_cached: true,
            label,
        };
        self.admit_fetch(now, link, request, Some(signing), is_overloaded)
    }

    pub(super) fn admit_fetch(
        &mut self,
        now: Instant,
        link_id: LinkId,
        request: FetchRequest,
        signing: Option<Box<FetchAndSignRequest>>,
        is_overloaded: bool,
    ) {
        let FetchRequest { header, reservation_id, awaits_holders, accepts_cached, label } =
            request;
        let commit_header = RequestHeader { attempt_id: reservation_id, ..header };
        let account =
            self.quotas.select_share(self.links[&link_id].get_account(true), &commit_header);
        // Without an entry, the ID only selects the variant of a loss's report.
        let nonce_id = self.find_reserved_id(account, &reservation_id);
        let key = (account.parent_index, nonce_id.unwrap_or(reservation_id));
        let family = get_attempt_family(&reservation_id);
        self.pending_fetches
            .insert((family, RequestKey { link: link_id, request_id: header.request_id }));
        let query = Query {
            accepts_failure: awaits_holders,
            signing,
            fetched_family: Some(family),
            ..Query::from_header(now, link_id, header, key)
        };
        if is_overloaded {
            return self.send_nonce_state(now, query, NonceState::Unknown);
        }
        // A group's children cannot tell its parents apart, so only the tree's own may rebuild.
        if nonce_id.is_none()
            && let Err(reason) = self.check_request(link_id, &header, true, false)
        {
            return self.reject_query(now, query, reason);
        }
        let fetch = Fetch { query, accepts_cached, reservation_id, awaits_holders, label, account };
        self.items.push_back(ParentItem::Fetch(Box::new(fetch)));
    }

    /// Returns what a group must fetch from its children for `fetch`.
    pub(crate) fn create_fetch_target(&self, fetch: &Fetch) -> FetchTarget {
        let label = self.create_child_label(fetch.account, fetch.label.as_ref());
        FetchTarget {
            reservation_id: fetch.reservation_id,
            label,
            awaits_holders: fetch.awaits_holders,
            accepts_cached: fetch.accepts_cached,
        }
    }

    /// Returns the reservation that `request` signs with, as a group's children know it.
    pub(crate) fn create_signing_target(&self, request: &Request) -> Option<FetchTarget> {
        let (reservation_id, label) = self.reserved.get_name(&request.reservation?)?;
        Some(FetchTarget::for_signing(
            reservation_id,
            self.create_child_label(request.account, label),
        ))
    }

    /// Returns what the node keeps for the reservation of `fetch`, whose entry may have been created since its arrival.
    pub(crate) fn find_fetched_value(&mut self, fetch: &mut Fetch) -> Option<&mut T> {
        fetch.query.key.1 = self.find_reserved_id(fetch.account, &fetch.reservation_id)?;
        self.reserved.get_mut(&fetch.query.key)?.value.as_mut()
    }

    /// Returns the contribution of the nonce that `query` names, if a request has bound it.
    pub(crate) fn get_bound_contribution(&self, query: &Query) -> Option<Contribution> {
        self.reserved.get(&query.key)?.binding.as_ref()?.contribution
    }

    /// Creates an entry with `value` for the reservation of `fetch`, which has none, and answers with `contribution`.
    pub(crate) fn insert_rebuilt_nonce(
        &mut self,
        now: Instant,
        fetch: Fetch,
        contribution: &Contribution,
        value: T,
    ) {
        let Fetch { mut query, reservation_id, label, account, .. } = fetch;
        let is_cancelled = !self.end_fetch(&query);
        if is_cancelled
            || self.is_draining
            || self.quotas.get_available(account) == 0
            || self.is_foreign_attempt(account, &reservation_id)
        {
            return self.send_nonce_state(now, query, NonceState::Unknown);
        }
        self.quotas.acquire(account);
        // Only the sender of a FetchAndSign is sure to have an entry of its own, and so to forward a cancellation.
        let link = query.signing.is_some().then_some(query.link);
        let label = label.map(|label| LabelEntry { label, issuer: link.map(Issuer::Link) });
        query.key.1 = self.insert_reserved_nonce(account, reservation_id, label, value);
        if link.is_none_or(|link| !self.links.contains_key(&link)) {
            self.announce_listed_entry(now, account);
        }
        self.send_fetched_nonce(now, query, contribution);
    }

    pub(crate) fn send_fetched_nonce(
        &mut self,
        now: Instant,
        query: Query,
        contribution: &Contribution,
    ) {
        let (nonce, digest) = (contribution.nonce.to_uncompressed(), contribution.digest);
        self.end_fetch(&query);
        if let Some(signing) = query.signing {
            if (signing.nonce, signing.digest) != (nonce, digest) {
                let query = Query { signing: None, ..query };
                return self.send_nonce_state(now, query, NonceState::Lost);
            }
            let mut request = SignRequest { nonce_id: query.key.1, ..signing.request };
            request.header.timeout = query.deadline - now;
            return self.admit_signing(now, query.link, request, false);
        }
        let reply = ChildRecord::Nonce {
            request_id: query.request_id,
            nonce_id: query.key.1,
            nonce,
            digest,
        };
        self.send_reply(now, query.link, query.deadline, &reply);
    }

    /// Returns whether `query` is that of a fetch whose reservation was not cancelled since its arrival.
    pub(super) fn end_fetch(&mut self, query: &Query) -> bool {
        let key = RequestKey { link: query.link, request_id: query.request_id };
        query.fetched_family.is_some_and(|family| self.pending_fetches.remove(&(family, key)))
    }

    pub(super) fn cancel_fetches(&mut self, attempt_id: &AttemptId) {
        let [first, last] = [0, u64::MAX].map(|id| {
            (get_attempt_family(attempt_id), RequestKey { link: LinkId(id), request_id: id })
        });
        self.pending_fetches.extract_if(first..=last, |_| true).for_each(drop);
    }

    /// Returns whether a fetch has become a signing request since the node took its items.
    pub(crate) fn has_fetched_signing(&self) -> bool {
        self.items.iter().any(|item| matches!(item, ParentItem::SignReserved { .. }))
    }
}
