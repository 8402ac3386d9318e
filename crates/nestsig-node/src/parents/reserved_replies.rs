//! The partial signatures under reserved nonces, kept for the successor of a parent that has stopped.
//!
//! A reserved nonce signs once, so its session is lost if the reply is. A node therefore keeps the reply until the
//! parent cancels the nonce ID. A successor's check of the same request is answered live, and after such a check the
//! identical signing request gets the same 32 bytes. No secret nonce is kept, and nothing is computed twice.
//!
//! The stopped parent's request may still be in transit, so a check counts whether it precedes or follows that request.
//! The node decides on each answer from a kept reply, so a signer's current rules apply. A refusal keeps the reply.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use bytes::BytesMut;
use nestsig_signer_core::hash::hash_parts;
use nestsig_wire::{NonceId, Record, RequestHeader, SigningContext};

use super::failures::FailedRequest;
use super::reserved::ReservationKey;

/// The latest replies that are kept for each parent, if it cancels none. Twice as many take about 12 MiB.
const MIN_REPLY_COUNT: usize = 32_768;

pub(super) struct ReservedReply {
    request_digest: [u8; 32],
    /// `None` if only a successor's check has arrived.
    nonce_path_digest: Option<[u8; 32]>,
    is_checked: bool,
    /// `None` while the request is in progress.
    pub(super) signature: Option<[u8; 32]>,
}

#[derive(Default)]
pub(super) struct ReservedReplies {
    /// By parent index, two generations with the newer one first.
    replies: BTreeMap<usize, [BTreeMap<NonceId, ReservedReply>; 2]>,
    /// The latest repeat of each request in progress.
    repeats: BTreeMap<ReservationKey, FailedRequest>,
}

impl ReservedReplies {
    pub(super) fn is_empty(&self) -> bool {
        self.replies.values().flatten().all(BTreeMap::is_empty)
    }

    pub(super) fn count_signatures(&self) -> usize {
        let replies = self.replies.values().flatten().flat_map(BTreeMap::values);
        replies.filter(|reply| reply.signature.is_some()).count()
    }

    /// Notes the request that has consumed the nonce `key`.
    pub(super) fn start_request(
        &mut self,
        key: ReservationKey,
        header: &RequestHeader,
        context: &SigningContext,
    ) {
        let request_digest = digest_request(header, context);
        let is_checked =
            self.get_reply(&key).is_some_and(|reply| reply.request_digest == request_digest);
        let nonce_path_digest = Some(digest_nonce_path(context));
        let reply =
            ReservedReply { request_digest, nonce_path_digest, is_checked, signature: None };
        self.insert_reply(key, reply);
    }

    /// Keeps the `signature` of the request that has consumed `key`, if it has one. Returns its waiting repeat.
    pub(super) fn finish_request(
        &mut self,
        key: &ReservationKey,
        signature: Option<[u8; 32]>,
    ) -> Option<FailedRequest> {
        match self.get_reply_mut(key) {
            Some(reply) if signature.is_some() => reply.signature = signature,
            _ => self.remove_replies(key.0, key.1..=key.1),
        }
        self.repeats.remove(key)
    }

    /// Notes a successor's check of the nonce `key`, which `is_unused` or has been consumed.
    pub(super) fn record_check(
        &mut self,
        key: ReservationKey,
        header: &RequestHeader,
        context: &SigningContext,
        is_unused: bool,
    ) {
        let request_digest = digest_request(header, context);
        if is_unused {
            let reply = ReservedReply {
                request_digest,
                nonce_path_digest: None,
                is_checked: true,
                signature: None,
            };
            self.insert_reply(key, reply);
        } else if let Some(reply) = self.get_reply_mut(&key) {
            reply.is_checked |= reply.request_digest == request_digest;
        }
    }

    /// Returns whether this request is the one that has consumed `key`, and has not failed.
    pub(super) fn contains_request(
        &self,
        key: &ReservationKey,
        header: &RequestHeader,
        context: &SigningContext,
    ) -> bool {
        self.get_reply(key).is_some_and(|reply| {
            reply.nonce_path_digest.is_some()
                && reply.request_digest == digest_request(header, context)
        })
    }

    /// Returns the reply for a signing request that was checked, and equals the one that has consumed `key`.
    pub(super) fn find_checked_reply(
        &self,
        key: &ReservationKey,
        header: &RequestHeader,
        context: &SigningContext,
    ) -> Option<&ReservedReply> {
        self.get_reply(key).filter(|reply| {
            reply.is_checked
                && reply.request_digest == digest_request(header, context)
                && reply.nonce_path_digest == Some(digest_nonce_path(context))
        })
    }

    /// Makes `repeat` wait for the request in progress with `key`. Returns the repeat that it replaces.
    pub(super) fn insert_repeat(
        &mut self,
        key: ReservationKey,
        repeat: FailedRequest,
    ) -> Option<FailedRequest> {
        self.repeats.insert(key, repeat)
    }

    pub(super) fn remove_replies(
        &mut self,
        parent_index: usize,
        nonce_ids: RangeInclusive<NonceId>,
    ) {
        for generation in self.replies.get_mut(&parent_index).into_iter().flatten() {
            generation.extract_if(nonce_ids.clone(), |_, _| true).for_each(drop);
        }
    }

    fn insert_reply(&mut self, (parent_index, nonce_id): ReservationKey, reply: ReservedReply) {
        let [newer, older] = self.replies.entry(parent_index).or_default();
        if newer.len() >= MIN_REPLY_COUNT {
            *older = std::mem::take(newer);
        }
        newer.insert(nonce_id, reply);
    }

    fn get_reply(&self, (parent_index, nonce_id): &ReservationKey) -> Option<&ReservedReply> {
        self.replies.get(parent_index)?.iter().find_map(|generation| generation.get(nonce_id))
    }

    fn get_reply_mut(
        &mut self,
        (parent_index, nonce_id): &ReservationKey,
    ) -> Option<&mut ReservedReply> {
        let mut generations = self.replies.get_mut(parent_index)?.iter_mut();
        generations.find_map(|generation| generation.get_mut(nonce_id))
    }
}

/// Omits the policy data and the hints, which a repeat may change and the signature does not depend on.
fn digest_request(header: &RequestHeader, context: &SigningContext) -> [u8; 32] {
    let mut selector = BytesMut::new();
    context.selector.encode(&mut selector);
    hash_parts("nestsig/reserved-request", &[&header.tree_key, &selector, &context.message])
}

fn digest_nonce_path(context: &SigningContext) -> [u8; 32] {
    hash_parts("nestsig/reserved-nonce-path", &[&context.nonce_path])
}
