//! The round that finds each child's part of a reservation, at whichever replica has it or can rebuild it.
//!
//! A group only caches its reservations, so a sibling can be a *substitute* for its holder. A signer's sibling
//! cannot, and answers with a loss. Only the possible holders' answers therefore show that a part is lost.
//!
//! The replicas of a child are asked one after another, since each group that is asked asks its own children.
//! The round ends as [`Outcome::Fetched`], as [`Outcome::Lost`], or without a result. Then a session's
//! round is [`Outcome::Failed`] if it can name a node.

use std::collections::VecDeque;
use std::iter::zip;
use std::time::Instant;

use nestsig_wire::listing::Label;
use nestsig_wire::machine::PeerId;
use nestsig_wire::report::{Finding, Reason};
use nestsig_wire::{AttemptId, Capabilities, FetchRequest, NonceState, ParentRecord, Report};

use super::{Children, Round, RoundKind, RoundTable, create_request_header};
use crate::fanout::blame::blame_silent_holder;
use crate::fanout::holders::Holders;
use crate::fanout::replica::Health;
use crate::fanout::round::Reply;
use crate::fanout::{ChildId, ChildNonce, Fault, Outcome, ReplicaSet, RoundHeader};

/// The reservation that a round looks for.
#[derive(Clone, Debug)]
pub struct FetchTarget {
    /// The attempt ID of its commit request.
    pub reservation_id: AttemptId,
    /// The label for the entries that groups rebuild.
    pub label: Option<Label>,
    /// Whether the round waits for a holder that is silent or disconnected, if no substitute has its part.
    pub awaits_holders: bool,
    /// Whether a signing request follows, which shows by itself that the parts below a group's entry exist.
    pub accepts_cached: bool,
}

impl FetchTarget {
    /// Describes a reservation to the substitutes of a signing round.
    pub fn for_signing(reservation_id: AttemptId, label: Option<Label>) -> Self {
        Self { reservation_id, label, awaits_holders: false, accepts_cached: true }
    }
}

/// What the owner knows of the parts.
pub enum KnownParts<'a> {
    All(&'a [ChildNonce]),
    /// It is a group without an entry, and has these children.
    None(&'a [ChildId]),
}

pub(super) struct Fetch {
    header: RoundHeader,
    target: FetchTarget,
    /// One for each of the round's replies.
    searches: Vec<Search>,
}

/// The search for one child's part.
struct Search {
    known: Option<ChildNonce>,
    /// The replicas that have yet to be asked, in order.
    candidates: VecDeque<PeerId>,
    /// Those of the possible holders that have not answered with a loss.
    holders: Holders,
    /// The latest report of a possible holder's loss.
    report: Option<Report>,
    /// The first failure that a replica has reported.
    fault: Option<Fault>,
    /// Whether a replica has answered without a result, and so may still be a substitute.
    has_unknown_answer: bool,
    /// Whether a replica has answered that the only holder at or below it is silent.
    has_silent_answer: bool,
}

/// A replica's answer to a fetch, or to the query that replaces it.
pub(super) enum Answer {
    Found(Box<ChildNonce>),
    Lost(Option<Report>),
    Failed(Fault),
    Silent,
    Unknown,
}

impl Search {
    fn new(
        now: Instant,
        replicas: &ReplicaSet,
        child_id: ChildId,
        known: Option<&ChildNonce>,
    ) -> Self {
        let peers = replicas.get_peers(child_id);
        let holders = match known {
            Some(nonce) => replicas.list_holders(nonce),
            None => Holders { peers: peers.to_vec(), is_exhaustive: true },
        };
        let is_substitute = |peer: &PeerId| {
            !holders.peers.contains(peer)
                && replicas[*peer].supports(Capabilities::FETCH)
                && is_responsive(replicas, *peer)
        };
        let substitutes = peers.iter().copied().filter(is_substitute);
        let mut candidates = Vec::from_iter(holders.peers.iter().copied().chain(substitutes));
        candidates.sort_by_key(|peer| {
            (!is_responsive(replicas, *peer), !is_punctual(now, replicas, *peer))
        });
        let known = known.map(ChildNonce::copy_reserved);
        Self {
            known,
            candidates: candidates.into(),
            holders,
            report: None,
            fault: None,
            has_unknown_answer: false,
            has_silent_answer: false,
        }
    }

    fn describe_loss(&mut self, replicas: &ReplicaSet, peer: PeerId) -> Fault {
        let child = Some(replicas.get_peer_name(peer));
        match self.report.take() {
            Some(report) => {
                let finding = Finding { child: child.cloned(), reason: None };
                Fault { finding, report: Some(report), is_retryable: true }
            }
            // A child without fetches may have its part, which only this node's lost entry could name.
            None => Fault::new(child.filter(|_| self.known.is_some()), Reason::NonceLost, true),
        }
    }
}

fn is_responsive(replicas: &ReplicaSet, peer: PeerId) -> bool {
    replicas[peer].is_connected() && !replicas.is_silent(peer)
}

/// Returns whether `peer` is responsive, and has not even missed a heartbeat.
fn is_punctual(now: Instant, replicas: &ReplicaSet, peer: PeerId) -> bool {
    is_responsive(replicas, peer)
        && !matches!(replicas[peer].get_health(now), Health::Unresponsive | Health::Silent)
}

impl<T> RoundTable<T> {
    pub(in crate::fanout) fn start_fetch(
        &mut self,
        now: Instant,
        children: &mut Children,
        header: RoundHeader,
        target: FetchTarget,
        parts: KnownParts,
        state: T,
    ) {
        let replicas = &children.replicas;
        let searches =
            match parts {
                KnownParts::All(nonces) => Vec::from_iter(nonces.iter().map(|nonce| {
                    Search::new(now, replicas, replicas[nonce.peer].child, Some(nonce))
                })),
                KnownParts::None(child_ids) => Vec::from_iter(
                    child_ids.iter().map(|child_id| Search::new(now, replicas, *child_id, None)),
                ),
            };
        let first_peers =
            searches.iter().map(|search| Some((*search.candidates.front()?, Reply::Unasked)));
        let Some(replies) = first_peers.collect::<Option<Vec<_>>>() else {
            return self.finished_rounds.push_back((state, Outcome::Queried(NonceState::Unknown)));
        };
        let fetch = Box::new(Fetch { header, target, searches });
        let (search_count, kind) = (fetch.count_initial_searches(), RoundKind::Fetch(fetch));
        let (round_id, _) = self.insert_round(now, replicas, header.deadline, replies, kind, state);
        (0..search_count).for_each(|index| self.start_search(now, children, round_id, index));
    }

    /// Consumes the `answer` of `peer`.
    pub(super) fn handle_fetch_answer(
        &mut self,
        now: Instant,
        children: &mut Children,
        peer: PeerId,
        round_id: u64,
        answer: Answer,
    ) {
        let Some(round) = self.rounds.get_mut(&round_id) else { return };
        let (Some(index), RoundKind::Fetch(fetch)) =
            (round.find_missing_reply(peer), &mut round.kind)
        else {
            return;
        };
        children.replicas[peer].fetches.record_result(now, round_id);
        let search = &mut fetch.searches[index];
        let report = match answer {
            Answer::Found(nonce)
                if search
                    .known
                    .as_ref()
                    .is_none_or(|known| known.contribution == nonce.contribution) =>
            {
                return self.finish_search(now, children, round_id, index, *nonce);
            }
            Answer::Found(_) => None,
            Answer::Lost(report) => report,
            Answer::Failed(fault) => {
                search.fault.get_or_insert(fault);
                return self.ask_next_replica(now, children, round_id, index);
            }
            Answer::Silent => {
                search.has_silent_answer = true;
                return self.ask_next_replica(now, children, round_id, index);
            }
            Answer::Unknown => {
                search.has_unknown_answer = true;
                return self.ask_next_replica(now, children, round_id, index);
            }
        };
        let Holders { peers, is_exhaustive } = &mut search.holders;
        if peers.extract_if(.., |holder| *holder == peer).count() > 0 {
            search.report = report.or(search.report.take());
            if peers.is_empty() && *is_exhaustive {
                let fault = search.describe_loss(&children.replicas, peer);
                round.replies[index].1 = Reply::State(NonceState::Lost);
                return self.finish_round(now, children, round_id, Some(fault));
            }
        }
        self.ask_next_replica(now, children, round_id, index)
    }

    /// Makes each search that waits for an unresponsive replica ask the next one.
    pub(super) fn skip_unresponsive_replicas(&mut self, now: Instant, children: &mut Children) {
        let mut skipped = Vec::new();
        for (round_id, round) in &mut self.rounds {
            let RoundKind::Fetch(fetch) = &mut round.kind else { continue };
            for (index, (search, (peer, reply))) in
                fetch.searches.iter_mut().zip(&round.replies).enumerate()
            {
                let is_punctual = |peer: &PeerId| is_punctual(now, &children.replicas, *peer);
                if reply.is_missing()
                    && !is_punctual(peer)
                    && search.candidates.front().is_some_and(is_punctual)
                {
                    search.candidates.push_back(*peer);
                    skipped.push((*round_id, index));
                }
            }
        }
        skipped.sort_unstable();
        skipped
            .into_iter()
            .for_each(|(round_id, index)| self.ask_next_replica(now, children, round_id, index));
    }

    fn start_search(&mut self, now: Instant, children: &mut Children, round_id: u64, index: usize) {
        let Some(Round { kind: RoundKind::Fetch(fetch), .. }) = self.rounds.get(&round_id) else {
            return;
        };
        match &fetch.searches[index].known {
            // This node has the reply of the request that has consumed the part, or awaits it.
            Some(known) if self.single_use.contains_nonce(&children.replicas, known) => {
                self.finish_search(now, children, round_id, index, known.copy_reserved())
            }
            _ => self.ask_next_replica(now, children, round_id, index),
        }
    }

    fn ask_next_replica(
        &mut self,
        now: Instant,
        children: &mut Children,
        round_id: u64,
        index: usize,
    ) {
        let Some(round) = self.rounds.get_mut(&round_id) else { return };
        let RoundKind::Fetch(fetch) = &mut round.kind else { return };
        let (replicas, search) = (&mut children.replicas, &mut fetch.searches[index]);
        let is_first = search.candidates.front() == Some(&round.replies[index].0);
        replicas[round.replies[index].0].fetches.remove_request(round_id);
        let is_worth_asking =
            |peer: &PeerId| fetch.target.awaits_holders || is_responsive(replicas, *peer);
        let Some(peer) = std::iter::from_fn(|| search.candidates.pop_front()).find(is_worth_asking)
        else {
            // Another child may still show a loss.
            return self.set_fetch_reply(
                now,
                children,
                round_id,
                index,
                Reply::State(NonceState::Unknown),
            );
        };
        round.replies[index] = (peer, Reply::Pending);
        let timeout = round.child_timeout.saturating_sub(now - round.started_at);
        let header = create_request_header(round_id, timeout, fetch.header);
        let FetchTarget { reservation_id, label, awaits_holders, accepts_cached } =
            fetch.target.clone();
        let accepts_cached =
            accepts_cached && replicas[peer].supports(Capabilities::FETCH_AND_SIGN);
        let record = match &search.known {
            // The round then ends when a link of this child opens.
            _ if !replicas[peer].is_connected() => return,
            _ if replicas[peer].supports(Capabilities::FETCH) => {
                ParentRecord::Fetch(FetchRequest {
                    header,
                    reservation_id,
                    awaits_holders,
                    accepts_cached,
                    label,
                })
            }
            Some(known) => {
                ParentRecord::Query { request_id: round_id, timeout, nonce_id: known.id }
            }
            None => {
                return self.handle_fetch_answer(now, children, peer, round_id, Answer::Lost(None));
            }
        };
        // A replica's overdue replies are tracked in the order of their rounds.
        if is_first && round_id == self.last_request_id {
            replicas[peer].fetches.record_request(now, round_id);
        }
        replicas[peer].link.outbox.push(now, &record);
    }

    fn finish_search(
        &mut self,
        now: Instant,
        children: &mut Children,
        round_id: u64,
        index: usize,
        mut nonce: ChildNonce,
    ) {
        nonce.generation = None;
        self.set_fetch_reply(now, children, round_id, index, Reply::Nonce(Box::new(nonce)));
    }

    fn set_fetch_reply(
        &mut self,
        now: Instant,
        children: &mut Children,
        round_id: u64,
        index: usize,
        reply: Reply,
    ) {
        let Some(round) = self.rounds.get_mut(&round_id) else { return };
        let RoundKind::Fetch(fetch) = &round.kind else { return };
        let unstarted_indexes =
            if index == 0 { fetch.count_initial_searches()..fetch.searches.len() } else { 0..0 };
        round.replies[index].1 = reply;
        round.missing_count -= 1;
        if round.missing_count == 0 {
            return self.finish_round(now, children, round_id, None);
        }
        unstarted_indexes.for_each(|index| self.start_search(now, children, round_id, index));
    }
}

impl Fetch {
    /// Without an entry, every replica below may be asked. After a loss of all parts, one child's search suffices.
    /// A signing request expects no loss, and must not wait for one child after another.
    fn count_initial_searches(&self) -> usize {
        let is_parallel = self.searches[0].known.is_some() || self.target.accepts_cached;
        if is_parallel { self.searches.len() } else { 1 }
    }

    /// Interprets the `state` with which `peer` has answered for the part `index`.
    pub(super) fn interpret_state(
        &self,
        replicas: &ReplicaSet,
        peer: PeerId,
        index: usize,
        state: NonceState,
    ) -> Answer {
        match (state, &self.searches[index].known) {
            (NonceState::Live, Some(known)) if !replicas[peer].supports(Capabilities::FETCH) => {
                Answer::Found(Box::new(ChildNonce { peer, ..known.copy_reserved() }))
            }
            (NonceState::Lost, _) => Answer::Lost(None),
            (NonceState::Silent, _) if !self.target.awaits_holders => Answer::Silent,
            _ => Answer::Unknown,
        }
    }

    /// Returns the outcome of the round, which has ended with `replies` and `fault`. It releases nothing that it has found.
    pub(super) fn create_outcome(
        self,
        replicas: &ReplicaSet,
        replies: Vec<(PeerId, Reply)>,
        fault: Option<Fault>,
    ) -> Outcome {
        let is_lost =
            replies.iter().any(|(_, reply)| matches!(reply, Reply::State(NonceState::Lost)));
        let mut nonces = Vec::new();
        let (mut reported_fault, mut silent_holder) = (None, None);
        let mut state = NonceState::Unknown;
        for (search, (peer, reply)) in zip(self.searches, replies) {
            if let Reply::Nonce(nonce) = reply {
                nonces.push(Some(*nonce));
                continue;
            }
            nonces.push(None);
            reported_fault = reported_fault.or(search.fault);
            let is_silent = !search.has_unknown_answer
                && search.holders.peers.iter().all(|holder| replicas.is_silent(*holder));
            // A replica that has yet to answer may be a substitute.
            if reply.has_arrived()
                && (is_silent && !search.holders.peers.is_empty()
                    || search.has_silent_answer && !search.has_unknown_answer)
            {
                state = NonceState::Silent;
            }
            silent_holder = silent_holder
                .or((is_silent && search.holders.peers.contains(&peer)).then_some(peer));
        }
        match (nonces.into_iter().collect(), fault) {
            (Some(nonces), _) => Outcome::Fetched(nonces),
            (None, Some(fault)) if is_lost => Outcome::Lost(fault),
            (None, fault) => reported_fault
                .or_else(|| Some(blame_silent_holder(replicas, silent_holder?)))
                .or(fault)
                .filter(|_| self.target.awaits_holders)
                .map_or(Outcome::Queried(state), Outcome::Failed),
        }
    }
}
