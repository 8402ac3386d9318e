//! The round that asks for partial signatures.
//!
//! With reserved nonces it may be repeated, so it never waits for a holder that is disconnected or silent. It would
//! occupy a slot that the sessions at other replicas need.

use std::time::Instant;

use nestsig_musig::PartialSignature;
use nestsig_wire::machine::PeerId;
use nestsig_wire::report::Reason;
use nestsig_wire::{Capabilities, ParentRecord, SignRequest, SigningContext};

use super::{Children, RoundKind, RoundTable, create_request_header};
use crate::fanout::blame::{explain_closed_link, explain_silent_holder};
use crate::fanout::round::Reply;
use crate::fanout::single_use::{MIN_SINGLE_USE_TIMEOUT, Usage};
use crate::fanout::{ChildNonce, Fault, Outcome, ReplicaSet, RoundHeader};

impl<T> RoundTable<T> {
    /// Starts a signing round, or fails it without a request if a replica cannot be asked.
    pub(in crate::fanout) fn start_signing(
        &mut self,
        now: Instant,
        children: &mut Children,
        header: RoundHeader,
        mut nonces: Vec<ChildNonce>,
        context: SigningContext,
        state: T,
    ) {
        let Children { replicas, pools } = children;
        let usages = match self.locate_nonces(now, replicas, &header, &mut nonces, &context) {
            Ok(usages) => usages,
            Err(fault) => {
                let pooled = nonces.into_iter().filter(|nonce| !nonce.is_reserved());
                pooled.for_each(|nonce| pools.insert_nonce(now, replicas, nonce));
                return self.finished_rounds.push_back((state, Outcome::Failed(fault)));
            }
        };
        let get_usage = |index: usize| usages.get(index).copied().flatten();
        let replies = nonces.iter().enumerate().map(|(index, nonce)| match get_usage(index) {
            Some(Usage::Signed(signature)) => (nonce.peer, Reply::Signature(signature)),
            _ => (nonce.peer, Reply::Pending),
        });
        let (replies, kind) = (replies.collect(), RoundKind::Sign { nonces });
        let (round_id, _) = self.insert_round(now, replicas, header.deadline, replies, kind, state);
        let round = &self.rounds[&round_id];
        let RoundKind::Sign { nonces } = &round.kind else { return };
        let (hint, root_point) = (context.final_nonce_hint, context.root_point);
        let header = create_request_header(round_id, round.child_timeout, header);
        let mut record = ParentRecord::Sign(SignRequest { header, nonce_id: [0; 16], context });
        for (index, nonce) in nonces.iter().enumerate() {
            match (get_usage(index), &mut record) {
                (Some(Usage::Sent { peer, request_id, .. }), _) => {
                    self.single_use.join_request(peer, request_id, round_id);
                    continue;
                }
                (None, ParentRecord::Sign(request)) => {
                    let replica = &replicas[nonce.peer];
                    (request.header, request.nonce_id) = (header, nonce.id);
                    request.context.final_nonce_hint =
                        hint.filter(|_| replica.supports(Capabilities::HINTS));
                    request.context.root_point =
                        root_point.filter(|_| replica.supports(Capabilities::ROOT_POINTS));
                    if nonce.is_reserved() && !replica.supports(Capabilities::BINDING) {
                        request.header.timeout = header.timeout.max(MIN_SINGLE_USE_TIMEOUT);
                        let digest = request.context.compute_digest(&header.tree_key);
                        let expires_at = now + request.header.timeout;
                        self.single_use
                            .record_request(replicas, nonce, digest, round_id, expires_at);
                    }
                }
                _ => continue,
            }
            let replica = &mut replicas[nonce.peer];
            replica.link.outbox.push(now, &record);
            replica.signings.record_request(now, round_id);
            if !nonce.is_reserved() {
                pools.get_size_mut(replica.child).record_request(now);
            }
            replicas.get_child_mut(nonce.peer).signing_rate.record_events(now, 1);
        }
        if round.missing_count == 0 {
            self.finish_round(now, children, round_id, None);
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

    /// Fails the rounds with reserved nonces that wait for a silent holder.
    pub(in crate::fanout) fn fail_silent_signings(
        &mut self,
        now: Instant,
        children: &mut Children,
    ) {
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

    /// Sets the replica of each of `nonces`, unless one cannot be asked. If they are reserved, returns for each
    /// the earlier request that has consumed it.
    fn locate_nonces(
        &mut self,
        now: Instant,
        replicas: &ReplicaSet,
        header: &RoundHeader,
        nonces: &mut [ChildNonce],
        context: &SigningContext,
    ) -> Result<Vec<Option<Usage>>, Fault> {
        let mut usages = Vec::new();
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
            match usage {
                None => replicas.check_holder(nonce)?,
                Some((_, Usage::Sent { peer, .. })) if replicas.is_silent(peer) => {
                    return Err(explain_silent_holder(replicas, peer));
                }
                Some(_) => {}
            }
            usages.push(usage.map(|(_, usage)| usage));
        }
        Ok(usages)
    }
}
