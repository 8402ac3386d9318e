//! A group's reservations are a cache. A fetch refreshes the holders of an entry, or rebuilds it from the children.
//!
//! The aggregate of a reserved nonce has no offset, so every replica computes the same one.

use std::time::Instant;

use nestsig_musig::aggregate_with_offsets;
use nestsig_wire::{NonceState, RequestHeader};

use super::aggregation::Aggregate;
use super::failed_fetches::FetchFailure;
use super::{Group, Round};
use crate::fanout::{ChildNonce, Fault, KnownParts, RoundHeader};
use crate::parents::Fetch;

impl Group {
    pub(super) fn start_fetch(&mut self, now: Instant, fetch: Box<Fetch>) {
        if fetch.accepts_cached
            && let Some(aggregate) = self.parents.get_queried_nonce(&fetch.query)
        {
            let contribution = aggregate.nonce.contribution();
            return self.parents.send_fetched_nonce(now, fetch.query, &contribution);
        }
        if let Some(failure) = self.failed_fetches.find_result(now, &fetch.get_key()) {
            return self.fail_fetch(now, *fetch, failure);
        }
        let Some(RequestHeader { attempt_id, tree_key, .. }) = fetch.query.header else { return };
        let header = RoundHeader { attempt_id, tree_key, deadline: fetch.query.deadline };
        let target = self.parents.create_fetch_target(&fetch);
        let parts = match self.parents.get_queried_nonce(&fetch.query) {
            Some(aggregate) => KnownParts::All(&aggregate.children),
            None => KnownParts::None(&self.child_ids),
        };
        self.fanout.start_fetch(now, header, target, parts, Round::Fetch(fetch));
    }

    pub(super) fn fail_fetch(&mut self, now: Instant, fetch: Fetch, failure: FetchFailure) {
        let is_loss = matches!(failure, FetchFailure::Lost(_));
        match failure {
            FetchFailure::Lost(fault) | FetchFailure::Failed(fault) => {
                let Fault { finding, report, is_retryable } = fault;
                self.parents.fail_query(now, fetch.query, is_loss, is_retryable, finding, report)
            }
            FetchFailure::Silent => {
                self.parents.send_nonce_state(now, fetch.query, NonceState::Silent)
            }
            FetchFailure::Unknown => {
                self.parents.send_nonce_state(now, fetch.query, NonceState::Unknown)
            }
        }
    }

    pub(super) fn finish_fetch(
        &mut self,
        now: Instant,
        mut fetch: Fetch,
        children: Vec<ChildNonce>,
    ) {
        if let Some(aggregate) = self.parents.find_fetched_value(&mut fetch) {
            let (contribution, mut pairs) =
                (aggregate.nonce.contribution(), aggregate.children.iter().zip(&children));
            // A concurrent fetch has rebuilt the entry, and a dishonest child may have sent each another part.
            if pairs.all(|(kept, fetched)| kept.contribution == fetched.contribution) {
                aggregate.children = children;
            }
            return self.parents.send_fetched_nonce(now, fetch.query, &contribution);
        }
        let is_cancelled = self
            .has_forwarded_cancellation(&self.parents.create_fetch_target(&fetch).reservation_id);
        match aggregate_with_offsets(&self.key, &[children.as_slice()], &[None]).pop() {
            Some(Ok(nonce)) if !is_cancelled => {
                let aggregate = Box::new(Aggregate { nonce, offset: None, children });
                self.parents.insert_rebuilt_nonce(now, fetch, &nonce.contribution(), aggregate)
            }
            _ => self.parents.send_nonce_state(now, fetch.query, NonceState::Unknown),
        }
    }
}
