//! Sends a signing request with a reserved nonce to further replicas of a child, until one signs.
//!
//! The replica that knows the nonce's ID gets a Sign. Any other is a *substitute*, and gets a FetchAndSign. It declines
//! unless it has the same nonce or can rebuild it. The request is identical everywhere, so the first signature is the result.
//!
//! Evidence about a replica's own process, such as a closed link or a missed heartbeat, moves a request at once.
//! Lateness and failures may have their cause further down, so [`HedgeControl`] limits those hedges.
//! If no replica signs, the round fails with the holder's fault, and only a [fetch](super::fetch) finds a loss.
//!
//! | The holder | A substitute is asked |
//! |---|---|
//! | Has restarted, is disconnected, silent or quarantined, or keeps losing to substitutes | First |
//! | Has missed a heartbeat | As well |
//! | Has signed later requests, has signed nothing for too long, or fails retryably | As a hedge |

use std::time::{Duration, Instant};

use nestsig_wire::machine::PeerId;
use nestsig_wire::report::Reason;
use nestsig_wire::timers::Timers;
use nestsig_wire::{
    Capabilities, FetchAndSignRequest, NonceState, ParentRecord, SignRequest, SigningContext,
};
use rustc_hash::FxHashMap;

use super::signing::{remove_large_data, select_hints};
use super::{Children, FetchTarget, Round, RoundKind, RoundTable, create_request_header};
use crate::fanout::blame::{explain_closed_link, quarantine_replica};
use crate::fanout::hedge_control::HedgeControl;
use crate::fanout::replica::Health;
use crate::fanout::round::Reply;
use crate::fanout::{ChildNonce, Fault, ReplicaSet, RoundHeader};

/// A request that no later one overtakes is overdue after this long, plus two medians.
const MIN_OVERDUE_AGE: Duration = Duration::from_millis(50);

/// What all rounds share.
#[derive(Default)]
pub(super) struct Substitutes {
    /// The round of each pending request that has an ID of its own. A link's request IDs must ascend.
    round_ids: FxHashMap<u64, u64>,
    hedge_timers: Timers<(PeerId, u64)>,
    controls: FxHashMap<PeerId, HedgeControl>,
    /// The replicas that were suspect at the latest check.
    suspect_peers: Vec<PeerId>,
    pub(super) request_count: u64,
}

/// The requests of one round. A part with a [single-use request](crate::fanout::single_use) has none.
pub(super) struct Substitution {
    header: RoundHeader,
    target: FetchTarget,
    context: SigningContext,
    requests: Vec<PartRequest>,
    declined_peers: Vec<PeerId>,
}

struct PartRequest {
    /// Of the part among the round's replies.
    index: usize,
    peer: PeerId,
    request_id: u64,
    sent_at: Instant,
    names_nonce_id: bool,
    is_pending: bool,
    /// The failure that has ended it.
    fault: Option<Fault>,
}

/// How fit a replica is for a request, from best to worst.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Fitness {
    Fit,
    /// It has missed a heartbeat. A holder is still asked, since it may have the only copy.
    Unresponsive,
    /// It is asked only after the others.
    Avoided,
}

impl Substitution {
    pub(super) fn new(header: RoundHeader, target: FetchTarget, context: SigningContext) -> Self {
        Self { header, target, context, requests: Vec::new(), declined_peers: Vec::new() }
    }

    fn list_requests(&self, index: usize) -> impl DoubleEndedIterator<Item = &PartRequest> {
        self.requests.iter().filter(move |request| request.index == index)
    }

    fn list_pending(&self, index: usize) -> impl DoubleEndedIterator<Item = &PartRequest> {
        self.list_requests(index).filter(|request| request.is_pending)
    }
}

impl<T> Round<T> {
    fn get_substitution(&self) -> Option<(&[ChildNonce], &Substitution)> {
        let RoundKind::Sign { nonces, substitution } = &self.kind else { return None };
        Some((nonces, substitution.as_ref()?))
    }
}

impl Substitutes {
    /// Returns the best replica for the reserved `nonce`, apart from those that `was_asked`.
    pub(super) fn select_replica(
        &self,
        now: Instant,
        replicas: &ReplicaSet,
        nonce: &ChildNonce,
        was_asked: impl Fn(PeerId) -> bool,
    ) -> Option<PeerId> {
        let child = replicas.get_child(nonce.peer);
        let holder = replicas.check_holder(nonce).is_ok().then_some(nonce.peer);
        // Otherwise all of a failed stripe's load would move to the first of the others.
        let offset = match child.striping.count_used_stripes() {
            0 | 1 => 0,
            _ => usize::from(nonce.contribution.digest[0]),
        };
        let candidates = child.peers.iter().copied().enumerate().filter(|&(_, peer)| {
            !was_asked(peer) && (Some(peer) == holder || replicas.is_substitute(peer))
        });
        let best = candidates.min_by_key(|&(index, peer)| {
            let fitness = self.assess_replica(now, replicas, peer);
            (
                Some(peer) != holder || fitness == Fitness::Avoided,
                fitness,
                !replicas[peer].supports(Capabilities::REPLICATED),
                replicas[peer].get_health(now) >= Health::Failing,
                (index + offset) % child.peers.len(),
            )
        });
        best.map(|(_, peer)| peer)
    }

    pub(super) fn get_next_timeout(&self) -> Option<Instant> {
        self.hedge_timers.get_next_timeout()
    }

    /// Forgets the requests of a round that has ended, and returns the replicas that have declined one.
    pub(super) fn remove_requests(
        &mut self,
        replicas: &mut ReplicaSet,
        ended: Option<Box<Substitution>>,
    ) -> Vec<PeerId> {
        let Some(mut ended) = ended else { return Vec::new() };
        ended.requests.iter_mut().for_each(|request| self.end_request(replicas, request));
        ended.declined_peers
    }

    fn end_request(&mut self, replicas: &mut ReplicaSet, request: &mut PartRequest) {
        if std::mem::take(&mut request.is_pending) {
            replicas[request.peer].signings.remove_request(request.request_id);
            self.round_ids.remove(&request.request_id);
        }
    }

    fn get_control(&mut self, peer: PeerId) -> &mut HedgeControl {
        self.controls.entry(peer).or_default()
    }

    fn assess_replica(&self, now: Instant, replicas: &ReplicaSet, peer: PeerId) -> Fitness {
        match replicas[peer].get_health(now) {
            Health::Quarantined | Health::Silent => Fitness::Avoided,
            _ if self.controls.get(&peer).is_some_and(|control| control.is_avoided(now)) => {
                Fitness::Avoided
            }
            Health::Unresponsive => Fitness::Unresponsive,
            _ => Fitness::Fit,
        }
    }
}

impl<T> RoundTable<T> {
    /// Sends the first request for the part `index` to the replica of its reply, and hedges that if it is unresponsive.
    pub(super) fn start_part(
        &mut self,
        now: Instant,
        replicas: &mut ReplicaSet,
        round_id: u64,
        index: usize,
    ) {
        let peer = self.rounds[&round_id].replies[index].0;
        self.substitutes.get_control(peer).record_request();
        self.send_part_request(now, replicas, (round_id, index), peer, round_id);
        if self.substitutes.assess_replica(now, replicas, peer) != Fitness::Fit {
            self.bypass_suspects(now, replicas, round_id, index);
        }
    }

    /// Consumes `reply` if it declines a request. Otherwise returns the round that it answers.
    pub(super) fn route_reply(
        &mut self,
        now: Instant,
        children: &mut Children,
        peer: PeerId,
        request_id: u64,
        reply: &Reply,
    ) -> Option<u64> {
        let Some((round_id, position)) = self.find_part_request(peer, request_id) else {
            return Some(request_id);
        };
        let (replicas, round) = (&mut children.replicas, self.rounds.get_mut(&round_id)?);
        let RoundKind::Sign { nonces, substitution: Some(substitution) } = &mut round.kind else {
            return None;
        };
        let PartRequest { index, names_nonce_id, .. } = substitution.requests[position];
        match reply {
            Reply::Signature(_) => {}
            Reply::State(NonceState::Lost | NonceState::Unknown) if !names_nonce_id => {
                substitution.declined_peers.push(peer);
                self.substitutes.end_request(replicas, &mut substitution.requests[position]);
                self.continue_part(now, children, round_id, index, true);
                return None;
            }
            _ => {
                self.reject_part_reply(now, children, peer, (round_id, position));
                return None;
            }
        }
        (round.replies[index].0, nonces[index].peer) = (peer, peer);
        replicas[peer].signings.record_result(now, request_id);
        let requests = substitution.requests.iter_mut().enumerate();
        let mut has_hedge = false;
        for (other_position, request) in requests.filter(|(_, request)| request.index == index) {
            has_hedge |= other_position > position;
            if other_position < position && (request.is_pending || request.fault.is_some()) {
                let signed_at = replicas[request.peer].link.last_signature.map(|(at, _)| at);
                let control = self.substitutes.get_control(request.peer);
                control.record_win(now, request.sent_at, signed_at);
            }
            self.substitutes.end_request(replicas, request);
        }
        if has_hedge {
            self.substitutes.get_control(peer).record_futile_hedge();
        }
        Some(round_id)
    }

    /// Quarantines `peer` for its invalid reply to the `request` that [`Self::find_part_request`] has found.
    pub(super) fn reject_part_reply(
        &mut self,
        now: Instant,
        children: &mut Children,
        peer: PeerId,
        request: (u64, usize),
    ) {
        let Some((_, substitution)) = self.rounds[&request.0].get_substitution() else { return };
        let replicas = &mut children.replicas;
        let mut fault = quarantine_replica(now, replicas, peer, Reason::InvalidPartialSignature);
        fault.is_retryable &= replicas.has_substitute(peer, &substitution.declined_peers);
        self.fail_part_request(now, children, request, fault);
    }

    /// Returns the round and the position in its [`Substitution`] of the pending request `request_id` to `peer`.
    pub(super) fn find_part_request(&self, peer: PeerId, request_id: u64) -> Option<(u64, usize)> {
        let round_id = self.substitutes.round_ids.get(&request_id).copied().unwrap_or(request_id);
        let round = self.rounds.get(&round_id)?;
        let position = round.get_substitution()?.1.requests.iter().position(|request| {
            (request.peer, request.request_id) == (peer, request_id)
                && request.is_pending
                && round.replies[request.index].1.is_missing()
        })?;
        Some((round_id, position))
    }

    /// Ends the request at `position` of the round `round_id` with the failure `fault`.
    pub(super) fn fail_part_request(
        &mut self,
        now: Instant,
        children: &mut Children,
        (round_id, position): (u64, usize),
        fault: Fault,
    ) {
        let replicas = &mut children.replicas;
        let Some(Round { kind: RoundKind::Sign { substitution: Some(substitution), .. }, .. }) =
            self.rounds.get_mut(&round_id)
        else {
            return;
        };
        let (request, is_retryable) = (&mut substitution.requests[position], fault.is_retryable);
        let PartRequest { index, peer, names_nonce_id, .. } = *request;
        // It lacks its witness or a child, and so may report a verdict that holds only for itself.
        let is_impaired = !replicas[peer].supports(Capabilities::REPLICATED)
            && replicas.is_child_replicated(replicas[peer].child);
        // Without replication, only its withdrawn nonces suggest that. A standby has none either, so this takes a token.
        let is_starved = !replicas[peer].link.has_issued_nonces
            && !replicas[peer].supports(Capabilities::REPLICATED);
        if names_nonce_id && !is_retryable && !is_impaired && !is_starved {
            return self.finish_round(now, children, round_id, Some(fault));
        }
        request.fault = Some(fault);
        self.substitutes.end_request(replicas, request);
        let is_last = substitution.list_pending(index).next().is_none();
        let asks_next = is_last
            && (is_impaired
                || self.has_unasked_holder(replicas, round_id, index)
                || (is_retryable || is_starved) && self.substitutes.get_control(peer).take_token());
        self.continue_part(now, children, round_id, index, asks_next);
    }

    /// Ends the pending requests to each replica that `is_gone`, and asks the next ones.
    pub(super) fn replace_requests(
        &mut self,
        now: Instant,
        children: &mut Children,
        is_gone: impl Fn(&ReplicaSet, PeerId) -> bool,
    ) {
        let mut parts = Vec::new();
        for (round_id, round) in &mut self.rounds {
            let RoundKind::Sign { substitution: Some(substitution), .. } = &mut round.kind else {
                continue;
            };
            for request in &mut substitution.requests {
                if request.is_pending && is_gone(&children.replicas, request.peer) {
                    self.substitutes.end_request(&mut children.replicas, request);
                    parts.push((*round_id, request.index));
                }
            }
        }
        parts.sort_unstable();
        parts.dedup();
        for (round_id, index) in parts {
            let substitution = self.rounds.get(&round_id).and_then(Round::get_substitution);
            let is_last = substitution
                .is_some_and(|(_, substitution)| substitution.list_pending(index).next().is_none());
            self.continue_part(now, children, round_id, index, is_last);
        }
    }

    /// Hedges the requests that are overdue, or whose replicas have become suspect. Ages are checked only if `is_tick`.
    pub(in crate::fanout) fn hedge_requests(
        &mut self,
        now: Instant,
        children: &mut Children,
        is_tick: bool,
    ) {
        let replicas = &mut children.replicas;
        for peer in replicas.list_peers() {
            for request_id in std::mem::take(&mut replicas[peer].link.overdue_ids) {
                // Without a sample, every request is overdue.
                let latency = replicas[peer].get_latency();
                if !latency.is_zero() && self.find_part_request(peer, request_id).is_some() {
                    let due_at = now + self.substitutes.get_control(peer).get_delay(latency);
                    self.substitutes.hedge_timers.insert(due_at, (peer, request_id));
                }
            }
        }
        while let Some((peer, request_id)) = self.substitutes.hedge_timers.pop_expired(now) {
            self.hedge_overdue_request(now, replicas, peer, request_id);
        }
        let suspect_peers = Vec::from_iter(replicas.list_configured_peers().filter(|peer| {
            replicas.get_child(*peer).peers.len() > 1
                && self.substitutes.assess_replica(now, replicas, *peer) != Fitness::Fit
        }));
        if suspect_peers == self.substitutes.suspect_peers && !is_tick {
            return;
        }
        let mut requests = Vec::new();
        for (round_id, round) in &self.rounds {
            let Some((_, substitution)) = round.get_substitution() else { continue };
            for request in substitution.requests.iter().filter(|request| request.is_pending) {
                let PartRequest { index, peer, request_id, sent_at, .. } = *request;
                let is_suspect = suspect_peers.contains(&peer);
                if is_suspect || now - sent_at > MIN_OVERDUE_AGE + 2 * replicas[peer].get_latency()
                {
                    requests.push((*round_id, index, request_id, peer, is_suspect));
                }
            }
        }
        requests.sort_unstable();
        for (round_id, index, request_id, peer, is_suspect) in requests {
            if is_suspect {
                self.bypass_suspects(now, replicas, round_id, index);
            } else {
                self.hedge_overdue_request(now, replicas, peer, request_id);
            }
        }
        if is_tick || !suspect_peers.is_empty() {
            self.skip_unresponsive_replicas(now, children);
        }
        self.substitutes.suspect_peers = suspect_peers;
    }

    /// Asks another replica if there is a token, and `request_id` is the latest pending request of its part.
    fn hedge_overdue_request(
        &mut self,
        now: Instant,
        replicas: &mut ReplicaSet,
        peer: PeerId,
        request_id: u64,
    ) -> Option<()> {
        let (round_id, position) = self.find_part_request(peer, request_id)?;
        let (_, substitution) = self.rounds[&round_id].get_substitution()?;
        let index = substitution.requests[position].index;
        substitution.list_pending(index).next_back().filter(|latest| latest.peer == peer)?;
        let next_peer = self.select_next_replica(now, replicas, round_id, index)?;
        (self.substitutes.get_control(peer).take_token())
            .then(|| self.ask_replica(now, replicas, round_id, index, next_peer))
    }

    /// Asks a fit replica if every pending request of the part `index` waits for a suspect one.
    fn bypass_suspects(
        &mut self,
        now: Instant,
        replicas: &mut ReplicaSet,
        round_id: u64,
        index: usize,
    ) -> Option<()> {
        let is_fit = |peer| self.substitutes.assess_replica(now, replicas, peer) == Fitness::Fit;
        let (_, substitution) = self.rounds.get(&round_id)?.get_substitution()?;
        if substitution.list_pending(index).any(|request| is_fit(request.peer)) {
            return None;
        }
        let peer = self.select_next_replica(now, replicas, round_id, index)?;
        is_fit(peer).then(|| self.ask_replica(now, replicas, round_id, index, peer))
    }

    /// Follows the end of a request for the part `index`. The round fails if it then has none pending.
    fn continue_part(
        &mut self,
        now: Instant,
        children: &mut Children,
        round_id: u64,
        index: usize,
        asks_next: bool,
    ) {
        let replicas = &mut children.replicas;
        if asks_next && let Some(peer) = self.select_next_replica(now, replicas, round_id, index) {
            self.ask_replica(now, replicas, round_id, index, peer);
        }
        let Some(round) = self.rounds.get_mut(&round_id) else { return };
        let Some((nonces, substitution)) = round.get_substitution() else { return };
        let awaited_peer = substitution.list_pending(index).next().map(|oldest| oldest.peer);
        let (peer, reply) = &round.replies[index];
        if !reply.is_missing() || awaited_peer == Some(*peer) {
            return;
        }
        if let Some(awaited_peer) = awaited_peer {
            return round.replies[index] = (awaited_peer, Reply::Pending);
        }
        let fault = (substitution.list_requests(index).find_map(|request| request.fault.clone()))
            .or_else(|| replicas.check_holder(&nonces[index]).err())
            .unwrap_or_else(|| explain_closed_link(replicas, nonces[index].peer));
        self.finish_round(now, children, round_id, Some(fault));
    }

    fn has_unasked_holder(&self, replicas: &ReplicaSet, round_id: u64, index: usize) -> bool {
        self.rounds[&round_id].get_substitution().is_some_and(|(nonces, substitution)| {
            replicas.check_holder(&nonces[index]).is_ok()
                && !substitution.list_requests(index).any(|request| request.names_nonce_id)
        })
    }

    fn select_next_replica(
        &self,
        now: Instant,
        replicas: &ReplicaSet,
        round_id: u64,
        index: usize,
    ) -> Option<PeerId> {
        let round = self.rounds.get(&round_id).filter(|round| {
            round.replies[index].1.is_missing() && now < round.started_at + round.child_timeout
        })?;
        let (nonces, substitution) = round.get_substitution()?;
        self.substitutes.select_replica(now, replicas, &nonces[index], |peer| {
            // A process without binding may have replaced the holder.
            !replicas[peer].supports(Capabilities::BINDING)
                || substitution.list_requests(index).any(|request| request.peer == peer)
        })
    }

    fn ask_replica(
        &mut self,
        now: Instant,
        replicas: &mut ReplicaSet,
        round_id: u64,
        index: usize,
        peer: PeerId,
    ) {
        self.last_request_id += 1;
        self.substitutes.round_ids.insert(self.last_request_id, round_id);
        self.send_part_request(now, replicas, (round_id, index), peer, self.last_request_id);
    }

    fn send_part_request(
        &mut self,
        now: Instant,
        replicas: &mut ReplicaSet,
        (round_id, index): (u64, usize),
        peer: PeerId,
        request_id: u64,
    ) {
        let Some(round) = self.rounds.get_mut(&round_id) else { return };
        let RoundKind::Sign { nonces, substitution: Some(substitution) } = &mut round.kind else {
            return;
        };
        let (nonce, replica) = (&nonces[index], &replicas[peer]);
        let timeout = round.child_timeout.saturating_sub(now - round.started_at);
        let header = create_request_header(request_id, timeout, substitution.header);
        let mut request =
            SignRequest { header, nonce_id: nonce.id, context: substitution.context.clone() };
        let SigningContext { final_nonce_hint, root_point, .. } = substitution.context;
        select_hints(replica, final_nonce_hint, root_point, &mut request.context);
        remove_large_data(replica, &mut request.context);
        let names_nonce_id = peer == nonce.peer && replicas.check_holder(nonce).is_ok();
        let record = if names_nonce_id {
            ParentRecord::Sign(request)
        } else {
            self.substitutes.request_count += 1;
            ParentRecord::FetchAndSign(Box::new(FetchAndSignRequest {
                nonce: nonce.contribution.nonce.to_uncompressed(),
                digest: nonce.contribution.digest,
                label: substitution.target.label.clone(),
                request: SignRequest { nonce_id: substitution.target.reservation_id, ..request },
            }))
        };
        replicas[peer].link.outbox.push(now, &record);
        replicas[peer].signings.record_request(now, request_id);
        substitution.requests.push(PartRequest {
            index,
            peer,
            request_id,
            sent_at: now,
            names_nonce_id,
            is_pending: true,
            fault: None,
        });
    }
}
