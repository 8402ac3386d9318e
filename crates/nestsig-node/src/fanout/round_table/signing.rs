//! The round that asks for partial signatures.
//!
//! With reserved nonces it may be repeated, so it never waits for a holder that is disconnected or silent. It would
//! occupy a slot that the sessions at other replicas need.

use std::time::Instant;

use bytes::Bytes;
use nestsig_musig::PartialSignature;
use nestsig_wire::machine::PeerId;
use nestsig_wire::report::Reason;
use nestsig_wire::{
    Capabilities, MAX_BASIC_POLICY_DATA_BYTES, ParentRecord, SignRequest, SigningContext,
};

use super::substitutes::Substitution;
use super::{Children, FetchTarget, RoundKind, RoundTable, create_request_header};
use crate::fanout::blame::{explain_closed_link, explain_silent_holder};
use crate::fanout::replica::Replica;
use crate::fanout::round::Reply;
use crate::fanout::single_use::{MIN_SINGLE_USE_TIMEOUT, Usage};
use crate::fanout::{ChildNonce, Fault, Outcome, ReplicaSet, RoundHeader};

/// What a signing round asks of each child.
pub(in crate::fanout) struct SigningRequest {
    pub(in crate::fanout) header: RoundHeader,
    /// The reservation, if the nonces are reserved.
    pub(in crate::fanout) target: Option<FetchTarget>,
    pub(in crate::fanout) context: SigningContext,
}

/// How a round gets the partial signature for a reserved nonce.
#[derive(Clone, Copy)]
enum Route {
    /// Its holder is asked for the first and only time.
    SingleUse,
    /// An earlier request has consumed it.
    Used(Usage),
    /// This replica is asked first, and [others](super::substitutes) may follow.
    Repeatable(PeerId),
}

/// Gives `context` those of the hints that `replica` accepts.
pub(super) fn select_hints(
    replica: &Replica,
    final_nonce_hint: Option<[u8; 64]>,
    root_point: Option<[u8; 64]>,
    context: &mut SigningContext,
) {
    context.final_nonce_hint = final_nonce_hint.filter(|_| replica.supports(Capabilities::HINTS));
    context.root_point = root_point.filter(|_| replica.supports(Capabilities::ROOT_POINTS));
}

/// Removes the policy data of `context` if it is too large for `replica`, and returns what it has removed.
pub(super) fn remove_large_data(replica: &Replica, context: &mut SigningContext) -> Option<Bytes> {
    let is_too_large = context.policy_data.len() > MAX_BASIC_POLICY_DATA_BYTES
        && !replica.supports(Capabilities::LARGE_POLICY_DATA);
    is_too_large.then(|| std::mem::take(&mut context.policy_data))
}

impl<T> RoundTable<T> {
    /// Starts a signing round, or fails it without a request if a replica cannot be asked.
    pub(in crate::fanout) fn start_signing(
        &mut self,
        now: Instant,
        children: &mut Children,
        SigningRequest { header, target, context }: SigningRequest,
        mut nonces: Vec<ChildNonce>,
        state: T,
    ) {
        let Children { replicas, pools } = children;
        let routes = match self.locate_nonces(now, replicas, &header, &mut nonces, &context) {
            Ok(routes) => routes,
            Err(fault) => {
                let pooled = nonces.into_iter().filter(|nonce| !nonce.is_reserved());
                pooled.for_each(|nonce| pools.insert_nonce(now, replicas, nonce));
                return self.finished_rounds.push_back((state, Outcome::Failed(fault)));
            }
        };
        let replies = nonces.iter().enumerate().map(|(index, nonce)| match routes.get(index) {
            Some(Route::Used(Usage::Signed(signature))) => {
                (nonce.peer, Reply::Signature(*signature))
            }
            Some(Route::Repeatable(peer)) => (*peer, Reply::Pending),
            _ => (nonce.peer, Reply::Pending),
        });
        let substitution =
            target.map(|target| Box::new(Substitution::new(header, target, context.clone())));
        let (replies, kind) = (replies.collect(), RoundKind::Sign { nonces, substitution });
        let (round_id, _) = self.insert_round(now, replicas, header.deadline, replies, kind, state);
        let round = &self.rounds[&round_id];
        let RoundKind::Sign { nonces, .. } = &round.kind else { return };
        let (hint, root_point) = (context.final_nonce_hint, context.root_point);
        let header = create_request_header(round_id, round.child_timeout, header);
        let mut record = ParentRecord::Sign(SignRequest { header, nonce_id: [0; 16], context });
        let mut removed_data = None;
        for (index, nonce) in nonces.iter().enumerate() {
            match (routes.get(index), &mut record) {
                (Some(&Route::Used(Usage::Sent { peer, request_id, .. })), _) => {
                    self.single_use.join_request(peer, request_id, round_id);
                    continue;
                }
                (Some(Route::Repeatable(_)), _) => {}
                (None | Some(Route::SingleUse), ParentRecord::Sign(request)) => {
                    (request.header, request.nonce_id) = (header, nonce.id);
                    select_hints(&replicas[nonce.peer], hint, root_point, &mut request.context);
                    if let Some(data) = removed_data {
                        request.context.policy_data = data;
                    }
                    removed_data = remove_large_data(&replicas[nonce.peer], &mut request.context);
                    if nonce.is_reserved() {
                        request.header.timeout = header.timeout.max(MIN_SINGLE_USE_TIMEOUT);
                        let digest = request.context.compute_digest(&header.tree_key);
                        let expires_at = now + request.header.timeout;
                        self.single_use
                            .record_request(replicas, nonce, digest, round_id, expires_at);
                    } else {
                        pools.get_size_mut(replicas[nonce.peer].child).record_request(now);
                    }
                    replicas[nonce.peer].link.outbox.push(now, &record);
                    replicas[nonce.peer].signings.record_request(now, round_id);
                }
                _ => continue,
            }
            replicas.get_child_mut(nonce.peer).signing_rate.record_events(now, 1);
        }
        if round.missing_count == 0 {
            return self.finish_round(now, children, round_id, None);
        }
        for (index, route) in routes.into_iter().enumerate() {
            if let Route::Repeatable(_) = route {
                self.start_part(now, replicas, round_id, index);
            }
        }
    }

    pub(in crate::fanout) fn handle_signature(
        &mut self,
        now: Instant,
        children: &mut Children,
        peer: PeerId,
        request_id: u64,
        signature: PartialSignature,
    ) {
        for round_id in self.single_use.finish_request(peer, request_id, Some(signature)) {
            self.handle_reply(now, children, peer, round_id, Reply::Signature(signature));
        }
    }

    /// Fails the rounds with reserved nonces that wait for a silent holder without a substitute.
    pub(in crate::fanout) fn fail_silent_signings(
        &mut self,
        now: Instant,
        children: &mut Children,
    ) {
        self.replace_requests(now, children, ReplicaSet::is_silent);
        let replicas = &children.replicas;
        let rounds = self.rounds.iter().filter(|(_, round)| round.is_reserved_signing());
        let mut failures = Vec::from_iter(rounds.filter_map(|(round_id, round)| {
            let peer = round.list_missing_peers().find(|peer| replicas.is_silent(*peer))?;
            Some((*round_id, explain_silent_holder(replicas, peer)))
        }));
        failures.sort_unstable_by_key(|(round_id, _)| *round_id);
        for (round_id, fault) in failures {
            self.finish_round(now, children, round_id, Some(fault));
        }
    }

    /// Sets the replica of each of `nonces`, unless one cannot be asked. If they are reserved, returns their routes.
    fn locate_nonces(
        &mut self,
        now: Instant,
        replicas: &ReplicaSet,
        header: &RoundHeader,
        nonces: &mut [ChildNonce],
        context: &SigningContext,
    ) -> Result<Vec<Route>, Fault> {
        let mut routes = Vec::new();
        for nonce in nonces {
            if !nonce.is_reserved() {
                if !replicas[nonce.peer].is_connected() {
                    return Err(explain_closed_link(replicas, nonce.peer));
                }
                continue;
            }
            let usage = self.single_use.find_usage(now, replicas, nonce);
            nonce.peer = match usage {
                Some((digest, _)) if digest != context.compute_digest(&header.tree_key) => {
                    let name = replicas.get_peer_name(nonce.peer);
                    return Err(Fault::new(Some(name), Reason::Conflict, false));
                }
                Some((_, Usage::Sent { peer, .. })) => peer,
                _ => replicas.find_holder(nonce),
            };
            let holder = &replicas[nonce.peer];
            routes.push(match usage {
                Some((_, Usage::Sent { peer, .. })) if replicas.is_silent(peer) => {
                    return Err(explain_silent_holder(replicas, peer));
                }
                Some((_, usage)) => Route::Used(usage),
                None if holder.is_connected() && !holder.supports(Capabilities::BINDING) => {
                    replicas.check_holder(nonce).map(|()| Route::SingleUse)?
                }
                None => match self.substitutes.select_replica(now, replicas, nonce, |_| false) {
                    Some(peer) => Route::Repeatable(peer),
                    None => replicas.check_holder(nonce).map(|()| Route::Repeatable(nonce.peer))?,
                },
            });
        }
        Ok(routes)
    }
}
