//! A round: one request to every child of a node, ending with all replies or the first fault.

use std::sync::Arc;
use std::time::{Duration, Instant};

use nestsig_musig::{
    PartialCheck, PartialSignature, PublicKey, SessionValues, verify_partial_signatures,
};

use super::margins::{MIN_BLAME_TIMEOUT, was_stalled};
use super::replica::Health;
use super::reserved::UnsentSigning;
use super::{ChildId, ChildNonce, Fanout};
use crate::machine::PeerId;
use crate::report::{Finding, Reason};
use crate::wire::{
    AttemptId, Failure, KeyBytes, NonceState, ParentRecord, Report, RequestHeader, SignRequest,
    SigningContext,
};

/// A child that serves no refill for this long is blamed even if it answers probes.
const MAX_REFILL_DELAY: Duration = Duration::from_millis(500);

/// What every request of a round shares.
#[derive(Clone, Copy, Debug)]
pub(crate) struct RoundHeader {
    pub(crate) attempt_id: AttemptId,
    pub(crate) tree_key: KeyBytes,
    pub(crate) deadline: Instant,
}

/// Why a round failed.
#[derive(Clone, Debug)]
pub(crate) struct Fault {
    pub(crate) finding: Finding,
    /// The blamed child's own report, if it sent one.
    pub(crate) report: Option<Report>,
    pub(crate) is_retryable: bool,
}

impl Fault {
    /// Creates a fault that this node observed. Without `child` it names no child.
    pub(crate) fn new(child: Option<&Arc<str>>, reason: Reason, is_retryable: bool) -> Self {
        Self {
            finding: Finding { child: child.cloned(), reason: Some(reason) },
            report: None,
            is_retryable,
        }
    }
}

/// The unverified replies of a signing round, in the order of the children.
#[derive(Debug)]
pub(crate) struct Signed {
    nonces: Vec<ChildNonce>,
    signatures: Vec<PartialSignature>,
}

impl Signed {
    pub(crate) fn sum_signatures(&self) -> PartialSignature {
        self.signatures.iter().copied().sum()
    }

    /// Returns the replicas whose partial signatures are wrong.
    pub(crate) fn find_invalid_peers(
        &self,
        child_keys: &[PublicKey],
        get_child_values: impl Fn(usize) -> SessionValues,
    ) -> Vec<PeerId> {
        let checks: Vec<_> = (self.nonces.iter().zip(&self.signatures).zip(child_keys).enumerate())
            .map(|(index, ((nonce, signature), key))| PartialCheck {
                values: get_child_values(index),
                key: *key,
                nonce: nonce.contribution.nonce,
                signature: *signature,
            })
            .collect();
        let results = self.nonces.iter().zip(verify_partial_signatures(&checks));
        results.filter(|(_, is_valid)| !is_valid).map(|(nonce, _)| nonce.peer).collect()
    }
}

/// How a round ended.
#[derive(Debug)]
pub(crate) enum Outcome {
    Committed(Vec<ChildNonce>),
    Signed(Signed),
    /// The worst state, and the name of the child that reported a loss.
    Queried(NonceState, Option<Arc<str>>),
    Failed(Fault),
}

pub(super) enum Reply {
    Nonce(Box<ChildNonce>),
    Signature(PartialSignature),
    State(NonceState),
    Failure(Failure),
    /// The reply's value did not parse.
    Invalid(Reason),
}

enum RoundKind {
    Commit { is_reserved: bool },
    Sign { nonces: Vec<ChildNonce> },
    Query,
}

pub(super) struct Round<T> {
    pub(super) state: T,
    kind: RoundKind,
    started_at: Instant,
    deadline: Instant,
    replies: Vec<(PeerId, Option<Reply>)>,
}

impl<T> Round<T> {
    pub(super) fn list_pending_peers(&self) -> impl Iterator<Item = PeerId> {
        self.replies.iter().filter(|(_, reply)| reply.is_none()).map(|(peer, _)| *peer)
    }
}

impl<T> Fanout<T> {
    /// Obtains a nonce of each of `child_ids` by a deadline. Unless `is_reserved`, a child with a
    /// pooled nonce is not asked: it would be blamed if that pool had filled its quota.
    pub(crate) fn start_commit(
        &mut self,
        now: Instant,
        header: RoundHeader,
        child_ids: &[ChildId],
        is_reserved: bool,
        state: T,
    ) {
        let mut replies = Vec::with_capacity(child_ids.len());
        let mut fault = None;
        for &child_id in child_ids {
            let pooled = if is_reserved { None } else { self.take_nonces(&[child_id], false).ok() };
            if let Some(nonce) = pooled.into_iter().flatten().next() {
                replies.push((nonce.peer, Some(Reply::Nonce(Box::new(nonce)))));
            } else if let Some(peer) = self.select_replica(now, child_id, 1) {
                replies.push((peer, None));
            } else {
                fault = Some(self.explain_missing_child(now, child_id));
                break;
            }
        }
        let request = ParentRecord::Commit {
            header: self.allocate_header(now, header, replies.iter().map(|(peer, _)| *peer)),
            is_reserved,
        };
        let is_finished = fault.is_some() || replies.iter().all(|(_, reply)| reply.is_some());
        for (peer, _) in replies.iter().filter(|(_, reply)| reply.is_none() && !is_finished) {
            self.get_replica_mut(*peer).send_request(now, &request);
        }
        self.insert_round(now, header.deadline, replies, RoundKind::Commit { is_reserved }, state);
        if is_finished {
            self.finish_round(now, self.last_request_id, fault);
        }
    }

    /// Asks the replica behind each of `nonces` for a partial signature.
    pub(crate) fn start_signing(
        &mut self,
        now: Instant,
        header: RoundHeader,
        nonces: Vec<ChildNonce>,
        context: SigningContext,
        state: T,
    ) {
        self.send_or_postpone_signing(now, UnsentSigning { header, nonces, context, state });
    }

    /// Starts a signing round, or fails it if a replica cannot be asked.
    pub(super) fn send_signing(&mut self, now: Instant, signing: UnsentSigning<T>) {
        let UnsentSigning { header, nonces, context, state } = signing;
        if let Some(fault) = nonces.iter().find_map(|nonce| self.check_replica(now, nonce.peer)) {
            self.return_nonces(now, nonces);
            return self.finished_rounds.push_back((state, Outcome::Failed(fault)));
        }
        let request = SignRequest {
            header: self.allocate_header(now, header, nonces.iter().map(|nonce| nonce.peer)),
            nonce_id: [0; 16],
            context,
        };
        let mut record = ParentRecord::Sign(request);
        for nonce in &nonces {
            if let ParentRecord::Sign(request) = &mut record {
                request.nonce_id = nonce.id;
            }
            let replica = &mut self.replicas[nonce.peer.0 as usize];
            replica.send_request(now, &record);
            if self.detects_overtaking {
                self.children[replica.child.0].request_order.record_request(
                    now,
                    self.last_request_id,
                    nonce.peer,
                );
            }
            if nonce.generation.is_some() {
                self.children[replica.child.0].record_demand(now);
            }
        }
        let replies = nonces.iter().map(|nonce| (nonce.peer, None)).collect();
        self.insert_round(now, header.deadline, replies, RoundKind::Sign { nonces }, state);
    }

    /// Asks the replica behind each of the reserved `nonces` whether it still holds it.
    pub(crate) fn start_query(
        &mut self,
        now: Instant,
        deadline: Instant,
        nonces: &[ChildNonce],
        state: T,
    ) {
        self.last_request_id += 1;
        let peers = nonces.iter().map(|nonce| nonce.peer);
        let (request_id, timeout) =
            (self.last_request_id, self.compute_child_timeout(now, deadline, peers));
        let replies = nonces.iter().map(|nonce| (nonce.peer, None)).collect();
        self.insert_round(now, deadline, replies, RoundKind::Query, state);
        for nonce in nonces {
            let replica = self.get_replica_mut(nonce.peer);
            if replica.is_connected() {
                replica.send_request(
                    now,
                    &ParentRecord::Query { request_id, timeout, nonce_id: nonce.id },
                );
            } else {
                self.handle_reply(now, nonce.peer, request_id, Reply::State(NonceState::Unknown));
            }
        }
    }

    pub(crate) fn pop_finished_round(&mut self) -> Option<(T, Outcome)> {
        self.finished_rounds.pop_front()
    }

    /// Quarantines the senders of wrong partial signatures, and returns the fault of the first.
    pub(crate) fn blame_invalid_peers(&mut self, now: Instant, peers: &[PeerId]) -> Fault {
        let reason = Reason::InvalidPartialSignature;
        peers.iter().for_each(|peer| self.quarantine_replica(now, *peer, reason));
        match peers.first() {
            Some(peer) => self.create_quarantine_fault(now, *peer, reason),
            None => Fault::new(None, Reason::InvalidContext, false),
        }
    }

    pub(super) fn handle_reply(
        &mut self,
        now: Instant,
        peer: PeerId,
        request_id: u64,
        mut reply: Reply,
    ) {
        if let Reply::Invalid(reason) = reply {
            self.quarantine_replica(now, peer, reason);
        }
        let replica = &mut self.replicas[peer.0 as usize];
        // A signer that waits for its witness or approver still answers commits and queries.
        if !(replica.is_signature_due && matches!(reply, Reply::Nonce(_) | Reply::State(_))) {
            replica.record_reply();
        }
        // A query gets a substitute reply for a disconnected replica, which confirms nothing.
        if replica.is_connected() {
            replica.cancellations.confirm_before(request_id);
        }
        let pending = self.rounds.get_mut(&request_id).and_then(|round| {
            let index = round
                .replies
                .iter()
                .position(|(other, reply)| *other == peer && reply.is_none())?;
            Some((round, index))
        });
        let Some((round, index)) = pending else {
            if let Reply::Nonce(nonce) = reply {
                self.release_nonce(now, *nonce);
            }
            return;
        };
        match (&mut reply, &round.kind) {
            (Reply::Signature(_), RoundKind::Sign { .. }) => {
                self.children[replica.child.0].request_order.expect_replies(now, round.started_at);
                replica.latency.record_sample(now - round.started_at)
            }
            (Reply::Nonce(nonce), RoundKind::Commit { is_reserved: true }) => {
                nonce.generation = None
            }
            (Reply::Nonce(_), RoundKind::Commit { .. }) | (Reply::State(_), RoundKind::Query) => {}
            (_, kind) => {
                let reason = match kind {
                    RoundKind::Sign { .. } => Reason::InvalidPartialSignature,
                    RoundKind::Commit { .. } | RoundKind::Query => Reason::InvalidNonce,
                };
                let fault = self.explain_reply(now, peer, reply, reason);
                return self.finish_round(now, request_id, Some(fault));
            }
        }
        let is_decisive = matches!(reply, Reply::State(NonceState::Lost));
        round.replies[index].1 = Some(reply);
        if is_decisive || round.list_pending_peers().next().is_none() {
            self.finish_round(now, request_id, None);
        }
    }

    /// Fails the rounds that wait for `peer`, whose link closed.
    pub(super) fn abort_rounds(&mut self, now: Instant, peer: PeerId) {
        let waiting = self
            .rounds
            .iter()
            .filter(|(_, round)| round.list_pending_peers().any(|other| other == peer));
        let mut request_ids: Vec<_> = waiting.map(|(request_id, _)| *request_id).collect();
        request_ids.sort_unstable();
        for request_id in request_ids {
            self.finish_round(now, request_id, self.check_replica(now, peer));
        }
    }

    pub(super) fn expire_rounds(&mut self, now: Instant) {
        while let Some(request_id) = self.round_deadlines.pop_expired(now) {
            let Some(round) = self.rounds.get(&request_id) else { continue };
            // Of several missing replicas, the one that has been silent longest is responsible.
            let culprit = round.list_pending_peers().min_by_key(|peer| {
                let due_at = self.get_replica(*peer).reply_due_at;
                (due_at.is_none(), due_at)
            });
            // A signing round has the session's deadline, so no time is left for another attempt.
            let is_retryable = !matches!(round.kind, RoundKind::Sign { .. });
            let can_blame = round.deadline >= round.started_at + MIN_BLAME_TIMEOUT
                && !was_stalled(now, round.started_at, round.deadline);
            let fault = match culprit.filter(|_| can_blame) {
                Some(peer) => {
                    Fault::new(Some(self.get_peer_name(peer)), Reason::Timeout, is_retryable)
                }
                None => Fault::new(None, Reason::DeadlineTooShort, is_retryable),
            };
            self.finish_round(now, request_id, Some(fault));
        }
    }

    fn allocate_header(
        &mut self,
        now: Instant,
        header: RoundHeader,
        peers: impl Iterator<Item = PeerId>,
    ) -> RequestHeader {
        self.last_request_id += 1;
        RequestHeader {
            request_id: self.last_request_id,
            timeout: self.compute_child_timeout(now, header.deadline, peers),
            attempt_id: header.attempt_id,
            tree_key: header.tree_key,
        }
    }

    /// Registers the round of the most recently allocated request ID.
    fn insert_round(
        &mut self,
        now: Instant,
        deadline: Instant,
        replies: Vec<(PeerId, Option<Reply>)>,
        kind: RoundKind,
        state: T,
    ) {
        let round = Round { state, kind, started_at: now, deadline, replies };
        self.rounds.insert(self.last_request_id, Box::new(round));
        self.round_deadlines.insert(deadline, self.last_request_id);
    }

    fn finish_round(&mut self, now: Instant, request_id: u64, fault: Option<Fault>) {
        let Some(round) = self.rounds.remove(&request_id) else { return };
        self.round_deadlines.remove(round.deadline, request_id);
        let (mut committed, mut signatures, mut nonce_state) =
            (Vec::new(), Vec::new(), NonceState::Live);
        let mut lost_child = None;
        for (peer, reply) in round.replies {
            if let Some(Reply::State(NonceState::Lost)) = reply {
                lost_child = Some(self.get_peer_name(peer).clone());
            }
            match reply {
                Some(Reply::Nonce(nonce)) => committed.push(*nonce),
                Some(Reply::Signature(signature)) => signatures.push(signature),
                Some(Reply::State(state)) => nonce_state = nonce_state.max(state),
                _ => nonce_state = nonce_state.max(NonceState::Unknown),
            }
        }
        let fault = match round.kind {
            RoundKind::Commit { is_reserved: false } => {
                fault.or_else(|| self.find_ignored_refills(now, &committed))
            }
            _ => fault,
        };
        let outcome = match (round.kind, fault) {
            (RoundKind::Query, _) => Outcome::Queried(nonce_state, lost_child),
            (_, Some(fault)) => {
                self.return_nonces(now, committed);
                Outcome::Failed(fault)
            }
            (RoundKind::Commit { .. }, None) => Outcome::Committed(committed),
            (RoundKind::Sign { nonces }, None) => Outcome::Signed(Signed { nonces, signatures }),
        };
        self.finished_rounds.push_back((round.state, outcome));
    }

    /// Blames a child that answered a probe although it leaves its pool empty.
    fn find_ignored_refills(&self, now: Instant, committed: &[ChildNonce]) -> Option<Fault> {
        let culprit =
            committed.iter().map(|nonce| self.get_replica(nonce.peer)).find(|replica| {
                replica.nonce_due_at.is_some_and(|due_at| due_at + MAX_REFILL_DELAY < now)
                    && self.count_nonces(replica.child, false) == 0
            })?;
        Some(Fault::new(Some(self.get_child_name(culprit.child)), Reason::Timeout, true))
    }

    /// Returns the fault for a reply that does not complete its request. Any such reply but a
    /// failure is a protocol violation, which is blamed with `reason`.
    fn explain_reply(&mut self, now: Instant, peer: PeerId, reply: Reply, reason: Reason) -> Fault {
        if let Reply::Failure(Failure { is_retryable, report }) = reply {
            let finding = Finding { child: Some(self.get_peer_name(peer).clone()), reason: None };
            return Fault { finding, report: Some(report), is_retryable };
        }
        self.quarantine_replica(now, peer, reason);
        self.create_quarantine_fault(now, peer, reason)
    }

    /// Returns the fault that keeps `peer` from being asked to sign, if any.
    fn check_replica(&self, now: Instant, peer: PeerId) -> Option<Fault> {
        let replica = self.get_replica(peer);
        match replica.get_health(now) {
            Health::Healthy | Health::Slow | Health::Draining => None,
            Health::Quarantined => {
                Some(self.create_quarantine_fault(now, peer, replica.quarantine.as_ref()?.reason))
            }
            Health::Disconnected => {
                Some(Fault::new(Some(self.get_peer_name(peer)), Reason::Timeout, true))
            }
        }
    }

    fn explain_missing_child(&self, now: Instant, child_id: ChildId) -> Fault {
        let child = &self.children[child_id.0];
        let best_peer =
            child.peers.iter().min_by_key(|peer| self.get_replica(**peer).get_health(now));
        let fault = best_peer.and_then(|peer| self.check_replica(now, *peer));
        fault.unwrap_or_else(|| Fault::new(Some(&child.name), Reason::Timeout, true))
    }

    /// A session fails at once only if every replica of the child is quarantined.
    fn create_quarantine_fault(&self, now: Instant, peer: PeerId, reason: Reason) -> Fault {
        let mut replicas = self.list_replicas(now, self.get_replica(peer).child);
        let is_retryable = replicas.any(|(health, _)| health != Health::Quarantined);
        Fault::new(Some(self.get_peer_name(peer)), reason, is_retryable)
    }
}
