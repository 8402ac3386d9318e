//! Answers a parent that asks for a reservation by the attempt ID of its commit request.
//!
//! A fetch creates no nonce. A group may create an entry for the aggregate that it rebuilds from its children.

use std::time::Instant;

use nestsig_musig::Contribution;
use nestsig_wire::listing::Label;
use nestsig_wire::machine::LinkId;
use nestsig_wire::report::Reason;
use nestsig_wire::{AttemptId, ChildRecord, FetchRequest, NonceState, RequestHeader};

use super::listing::LabelEntry;
use super::quota::Account;
use super::{ParentItem, Parents, Query};
use crate::fanout::FetchTarget;

/// An admitted fetch.
#[derive(Debug)]
#[must_use]
pub struct Fetch {
    /// Its header, and the node's entry for the reservation if that exists.
    pub query: Query,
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
    pub(super) fn admit_fetch(
        &mut self,
        now: Instant,
        link_id: LinkId,
        request: FetchRequest,
        is_overloaded: bool,
    ) {
        let FetchRequest { header, reservation_id, awaits_holders, label } = request;
        let commit_header = RequestHeader { attempt_id: reservation_id, ..header };
        let account =
            self.quotas.select_share(self.links[&link_id].get_account(true), &commit_header);
        // Without an entry, the ID only selects the variant of a loss's report.
        let nonce_id = self.find_reserved_id(account, &reservation_id);
        let key = (account.parent_index, nonce_id.unwrap_or(reservation_id));
        let query = Query {
            accepts_failure: awaits_holders,
            ..Query::from_header(now, link_id, header, key)
        };
        if is_overloaded {
            return self.send_nonce_state(now, query, NonceState::Unknown);
        }
        // A group's children cannot tell its parents apart, so only the tree's own may rebuild.
        if nonce_id.is_none() && self.check_request(link_id, &header, true, false).is_err() {
            return self.reject_query(now, query, Reason::Refused);
        }
        let fetch = Fetch { query, reservation_id, awaits_holders, label, account };
        self.items.push_back(ParentItem::Fetch(Box::new(fetch)));
    }

    /// Returns what a group must fetch from its children for `fetch`.
    pub(crate) fn create_fetch_target(&self, fetch: &Fetch) -> FetchTarget {
        let label = self.create_child_label(fetch.account, fetch.label.as_ref());
        FetchTarget {
            reservation_id: fetch.reservation_id,
            label,
            awaits_holders: fetch.awaits_holders,
        }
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
        if self.is_draining
            || self.quotas.get_available(account) == 0
            || self.is_foreign_attempt(account, &reservation_id)
        {
            return self.send_nonce_state(now, query, NonceState::Unknown);
        }
        self.quotas.acquire(account);
        // The parent may have no entry of its own, so no open link keeps this one from being listed.
        let label = label.map(|label| LabelEntry { label, link: None });
        query.key.1 = self.insert_reserved_nonce(account, reservation_id, label, value);
        self.announce_listed_entry(now, account);
        self.send_fetched_nonce(now, query, contribution);
    }

    pub(crate) fn send_fetched_nonce(
        &mut self,
        now: Instant,
        query: Query,
        contribution: &Contribution,
    ) {
        let (nonce, digest) = (contribution.nonce.to_uncompressed(), contribution.digest);
        let reply = ChildRecord::Nonce {
            request_id: query.request_id,
            nonce_id: query.key.1,
            nonce,
            digest,
        };
        self.send_reply(now, query.link, query.deadline, &reply);
    }
}
