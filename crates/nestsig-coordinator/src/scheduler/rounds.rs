//! Runs rounds on the tree, and turns their outcomes into events.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use nestsig_node::control::TreeId;
use nestsig_node::control::admission::{Stage, Waiter};
use nestsig_node::control::retries::RetryBudgets;
use nestsig_node::fanout::{
    ChildId, ChildNonce, Fanout, Fault, FetchTarget, KnownParts, Outcome, RoundHeader, Signed,
};
use nestsig_records::call::TaskId;
use nestsig_wire::listing::Label;
use nestsig_wire::machine::PeerId;
use nestsig_wire::report::is_blank_report;
use nestsig_wire::{AttemptId, NonceState};
use rustc_hash::FxHashSet;

use super::slots::{RoundPermit, Slots};
use crate::blame::delays::Delays;
use crate::blame::stall_traces::StallTrace;
use crate::blame::{Evidence, Inquiry, RoundWait};
use crate::durability::StoreResult;
use crate::reservation::abandoned_attempts::{AbandonedAttempt, AbandonedAttempts};
use crate::reservation::commitment::{Commitment, HeldCommitments, create_parts, restore_nonces};
use crate::reservation::holder_failure::HolderFailure;
use crate::reservation::queries::{Query, QueryKind};
use crate::session::attempt::{Attempt, SessionRequest};
use crate::task::{Event, FetchResult};
use crate::trees::Tree;

/// A round waits for a batch for at most this part of its time.
const MAX_HOLD_DIVISOR: u32 = 8;

/// What a round is for.
pub(crate) enum Purpose {
    /// The nonces, and the reservation of reserved ones, stay here until the attempt is sent.
    Attempt(Box<Attempt>, (Vec<ChildNonce>, Option<FetchTarget>)),
    Reservation {
        nonce_id: Arc<str>,
        channel: u32,
        label: Option<Label>,
    },
    Query,
    Fetch,
    Trace,
    Probe(ChildId),
}

pub(crate) struct Round {
    id: TaskId,
    purpose: Purpose,
    tree: Arc<Tree>,
    header: RoundHeader,
    started_at: Instant,
    permit: Option<RoundPermit>,
}

impl Round {
    pub(crate) fn new(
        id: TaskId,
        purpose: Purpose,
        tree: Arc<Tree>,
        attempt_id: AttemptId,
        deadline: Instant,
    ) -> Self {
        let header = RoundHeader { attempt_id, tree_key: tree.key_bytes, deadline };
        Self { id, purpose, tree, header, started_at: deadline, permit: None }
    }

    /// Returns its attempt, and when that was sent.
    pub(super) fn get_attempt(&self) -> Option<(&Attempt, Instant)> {
        let Purpose::Attempt(attempt, _) = &self.purpose else { return None };
        Some((attempt, self.started_at))
    }
}

#[derive(Default)]
pub(crate) struct Rounds {
    pub(crate) fanout: Fanout<Round>,
    pub(crate) slots: Slots,
    pub(super) delays: Delays,
    /// What the tasks must learn, in order.
    pub(crate) events: VecDeque<(TaskId, Event)>,
    /// The reserved nonces that await aggregation.
    pub(crate) commitments: Vec<(TaskId, Commitment)>,
    held_commitments: HeldCommitments,
    pub(crate) abandoned_attempts: AbandonedAttempts,
    /// The probes that have ended, each with its tree and fault if it has failed.
    pub(crate) finished_probes: Vec<(ChildId, Arc<Tree>, Option<Box<Evidence>>)>,
    pub(crate) retry_budgets: RetryBudgets,
    /// Retryable failures whose reports must be opened, to learn whether a rate limit caused them.
    pub(crate) failure_samples: Vec<(Arc<Tree>, Box<Evidence>)>,
    /// The trees of which one such report is being opened.
    pub(crate) sampled_trees: FxHashSet<TreeId>,
    /// The attempts and fetches of reserved nonces that await the job that opens their reports.
    pub(crate) holder_failures: Vec<(TaskId, HolderFailure)>,
    /// The traces that have found a delay, and await the job that opens their reports.
    pub(crate) finished_traces: Vec<(TaskId, Inquiry)>,
    /// The rounds that wait for the next batch, which costs far less than frames of their own.
    held_rounds: Vec<Round>,
    /// Whether an attempt was sent in this step.
    has_sent_batch: bool,
    /// When they stop waiting.
    held_until: Option<Instant>,
}

impl Rounds {
    /// Starts `round` in the slot that its task holds. A batch consists of attempts, and
    /// a task's other rounds wait for the next one.
    pub(crate) fn submit_round(&mut self, now: Instant, round: Round) {
        match &round.purpose {
            Purpose::Attempt(..) => self.has_sent_batch = true,
            Purpose::Probe(_) => {}
            _ => {
                let latest_start = now + (round.header.deadline - now) / MAX_HOLD_DIVISOR;
                self.held_until = self.held_until.min(Some(latest_start));
                return self.held_rounds.push(round);
            }
        }
        self.start_round(now, round);
    }

    /// Returns until when work waits for the next batch.
    pub(crate) fn get_hold_time(&self) -> Option<Instant> {
        self.held_until
    }

    /// Starts the held rounds with a batch, or once the one after `get_interval` is overdue. Returns whether
    /// one started, which frees its slot in the coordinator's arithmetic.
    pub(crate) fn release_rounds(
        &mut self,
        now: Instant,
        get_interval: impl FnOnce() -> Duration,
    ) -> bool {
        let has_rounds = !self.held_rounds.is_empty();
        let is_due =
            std::mem::take(&mut self.has_sent_batch) || has_rounds && self.held_until <= Some(now);
        if is_due {
            self.held_until = Some(now + get_interval() * 3 / 2);
            for round in std::mem::take(&mut self.held_rounds) {
                self.start_round(now, round);
            }
            // A pause of this process can have outlasted a held round.
            self.fanout.expire_rounds(now);
        }
        is_due && has_rounds
    }

    /// Asks the holders of a reserved nonce for its state.
    pub(crate) fn start_query(&mut self, now: Instant, query: Query) {
        let nonces = restore_nonces(self.fanout.replicas(), &query.tree, &query.record);
        let Some(nonces) = nonces.filter(|_| now < query.deadline) else {
            return self.events.push_back(query.create_unanswered_event());
        };
        let (flow, Query { id, tree, record, deadline, kind, .. }) = (query.get_flow_key(), query);
        let permit = Some(self.slots.add_round(now, flow, &tree, Stage::Querying));
        let create_round = |purpose, attempt_id| Round {
            permit,
            started_at: now,
            ..Round::new(id, purpose, tree, attempt_id, deadline)
        };
        match kind {
            QueryKind::State => {
                let round = create_round(Purpose::Query, record.attempt_id);
                self.fanout.start_query(now, deadline, &nonces, round)
            }
            QueryKind::Fetch(attempt_id, target) => {
                let round = create_round(Purpose::Fetch, attempt_id);
                self.fanout.start_fetch(now, round.header, target, KnownParts::All(&nonces), round)
            }
        }
    }

    /// Asks the replica that a stalled child's oldest attempt waits for, if a session has less time than that
    /// attempt. Returns whether it has asked. The result is for the task `id`.
    pub(crate) fn trace_oldest_attempt(
        &mut self,
        now: Instant,
        id: TaskId,
        trace: &StallTrace,
    ) -> bool {
        let attempts = self.fanout.list_awaited_peers(trace.child_id).filter(|(round, _)| {
            let Purpose::Attempt(attempt, _) = &round.purpose else { return false };
            round.started_at <= trace.latest_attempt_start
                && round.header.deadline - attempt.request.origin.opened_at > trace.min_tree_timeout
        });
        let Some((attempt, peer)) = attempts.min_by_key(|(round, _)| round.started_at) else {
            return false;
        };
        let (tree, attempt_id) = (attempt.tree.clone(), attempt.header.attempt_id);
        self.start_trace(now, id, tree, attempt_id, peer, trace.deadline);
        true
    }

    pub(super) fn start_trace(
        &mut self,
        now: Instant,
        id: TaskId,
        tree: Arc<Tree>,
        attempt_id: AttemptId,
        peer: PeerId,
        deadline: Instant,
    ) {
        let round =
            Round { started_at: now, ..Round::new(id, Purpose::Trace, tree, attempt_id, deadline) };
        self.fanout.start_trace(now, round.header, peer, round);
    }

    /// Lists the unfinished attempts and fetches.
    pub(crate) fn list_waits(&self) -> Vec<(TaskId, RoundWait)> {
        (self.fanout.list_awaited_children())
            .filter(|(round, _)| matches!(round.purpose, Purpose::Attempt(..) | Purpose::Fetch))
            .map(|(round, child_id)| (round.id, (round.started_at, child_id)))
            .collect()
    }

    /// Turns the finished and the overtaken rounds into events, and passes the duration of each answered
    /// attempt to `record_latency`.
    pub(crate) fn collect_rounds(
        &mut self,
        now: Instant,
        mut record_latency: impl FnMut(Duration),
    ) {
        while let Some((mut round, outcome)) = self.fanout.pop_finished_round() {
            if let Some(permit) = round.permit.take() {
                if matches!(outcome, Outcome::Signed(_)) {
                    self.slots.record_signature(now, &permit);
                }
                self.slots.finish_round(permit);
            }
            let is_loss = matches!(outcome, Outcome::Lost(_));
            if let Outcome::Failed(fault) | Outcome::Lost(fault) = outcome {
                self.fail_round(now, round, fault, is_loss);
                continue;
            }
            let Round { id, tree, header: RoundHeader { attempt_id, .. }, .. } = round;
            match (outcome, round.purpose) {
                (Outcome::Signed(signed), Purpose::Attempt(attempt, _)) => {
                    record_latency(now - round.started_at);
                    self.record_answer(now, &attempt.request, round.started_at, &signed);
                    self.retry_budgets.record_signature(now, tree.id);
                    self.score_attempt(&attempt, false);
                    self.events.push_back((id, Event::Answered(attempt, signed)));
                }
                (Outcome::Fetched(nonces), _) => {
                    let parts = create_parts(self.fanout.replicas(), &nonces);
                    self.events.push_back((id, Event::Fetched(FetchResult::Found(parts))))
                }
                (Outcome::Queried(NonceState::Silent), Purpose::Fetch) => {
                    self.events.push_back((id, Event::Fetched(FetchResult::Silent)))
                }
                (Outcome::Queried(_), Purpose::Fetch) => {
                    self.events.push_back((id, Event::Fetched(FetchResult::Unknown)))
                }
                (Outcome::Queried(_), Purpose::Trace) => {}
                (Outcome::Queried(state), _) => self.events.push_back((id, Event::Queried(state))),
                (Outcome::Committed(nonces), Purpose::Reservation { channel, .. }) => {
                    let parts = create_parts(self.fanout.replicas(), &nonces);
                    let commitment = Commitment { attempt_id, tree, channel, parts };
                    self.held_commitments.push_commitment(id, commitment, &nonces);
                }
                (Outcome::Committed(nonces), Purpose::Probe(child_id)) => {
                    self.fanout.return_nonces(now, nonces);
                    self.finished_probes.push((child_id, tree, None));
                }
                (outcome, _) => unreachable!("a round of another kind ended with {outcome:?}"),
            }
        }
        self.held_commitments.release_commitments(
            now,
            self.fanout.replicas(),
            &mut self.commitments,
        );
        self.fanout.visit_overtaken_rounds(now, |round| {
            if let Purpose::Attempt(attempt, _) = &round.purpose {
                self.events.push_back((round.id, Event::Overtaken(attempt.number)));
            }
        });
    }

    /// Quarantines the `peers` that sent wrong partial signatures for the `attempt` of the task `id`, and fails that.
    pub(crate) fn reject_signatures(
        &mut self,
        now: Instant,
        id: TaskId,
        attempt: &Attempt,
        signed: &Signed,
        peers: &[PeerId],
    ) {
        let (fault, request) =
            (self.fanout.blame_invalid_peers(now, signed, peers), &attempt.request);
        let evidence =
            Evidence::new(fault, attempt.id, &request.tree, self.fanout.replicas(), now..now);
        self.fail_attempt(id, attempt, evidence);
    }

    /// Cancels `attempt` once the store has shown that it is not recorded.
    pub(crate) fn abandon_attempt(&mut self, now: Instant, attempt: AbandonedAttempt) {
        if let Some(attempt) = self.abandoned_attempts.push_attempt(attempt) {
            self.fanout.cancel_reservation(now, &attempt.child_ids, attempt.attempt_id);
        }
    }

    /// Consumes the `result` of the read that [`AbandonedAttempts::pop_operation`] has returned.
    pub(crate) fn cancel_abandoned_attempts(&mut self, now: Instant, result: StoreResult) {
        for attempt in self.abandoned_attempts.handle_store_result(now, result) {
            self.fanout.cancel_reservation(now, &attempt.child_ids, attempt.attempt_id);
        }
    }

    pub(crate) fn get_next_timeout(&self) -> Option<Instant> {
        let held_until = self.held_until.filter(|_| !self.held_rounds.is_empty());
        [
            held_until,
            self.held_commitments.get_next_timeout(),
            self.abandoned_attempts.get_next_timeout(),
            self.fanout.get_next_timeout(),
        ]
        .into_iter()
        .flatten()
        .min()
    }

    fn start_round(&mut self, now: Instant, mut round: Round) {
        round.permit = self.slots.use_slot(now, round.id);
        round.started_at = now;
        match &mut round.purpose {
            Purpose::Attempt(attempt, nonces) => {
                let (context, (nonces, target)) =
                    (attempt.create_context(), std::mem::take(nonces));
                attempt
                    .request
                    .lock_timeline()
                    .record_attempt(now, self.fanout.get_next_request_id());
                self.fanout.start_signing(now, round.header, nonces, target, context, round);
            }
            &mut Purpose::Probe(id) => {
                self.fanout.start_commit(now, round.header, &[id], false, None, round)
            }
            Purpose::Reservation { label, .. } => {
                let (label, tree) = (label.take(), round.tree.clone());
                self.fanout.start_commit(now, round.header, &tree.child_ids, true, label, round)
            }
            purpose => {
                unreachable!("{:?} is sent without a batch", std::mem::discriminant(purpose))
            }
        }
    }

    /// Later attempts do not count, since they belong mostly to the sessions that keep failing.
    fn score_attempt(&mut self, Attempt { request, number, .. }: &Attempt, has_failed: bool) {
        if *number == 1 {
            let client = &request.origin.caller.name;
            self.retry_budgets.record_first_attempt(request.tree.id, client, has_failed);
        }
    }

    fn fail_attempt(&mut self, id: TaskId, attempt: &Attempt, evidence: Box<Evidence>) {
        self.record_failure(&attempt.request, &evidence);
        let SessionRequest { call, tree, origin, .. } = &*attempt.request;
        if call.nonce_id.is_none() {
            return self.events.push_back((id, Event::Failed(attempt.number, evidence)));
        }
        let (tree, opened_at) = (tree.clone(), origin.opened_at);
        let inquiry = Inquiry { tree, opened_at, evidence: Some(evidence), blocker: None };
        self.holder_failures.push((id, HolderFailure { inquiry, is_loss: false, is_fetch: false }));
    }

    fn fail_round(&mut self, now: Instant, round: Round, fault: Fault, is_loss: bool) {
        let Round { id, purpose, tree, header, started_at, .. } = round;
        let period = started_at..now.min(header.deadline);
        let evidence =
            Evidence::new(fault, header.attempt_id, &tree, self.fanout.replicas(), period);
        let stage = match &purpose {
            Purpose::Attempt(..) => evidence.child_id.map(Stage::Signing),
            &Purpose::Probe(child_id) => {
                return self.finished_probes.push((child_id, tree, Some(evidence)));
            }
            Purpose::Fetch | Purpose::Trace => {
                let inquiry = Inquiry {
                    tree,
                    opened_at: started_at,
                    evidence: Some(evidence),
                    blocker: None,
                };
                if matches!(purpose, Purpose::Trace) {
                    return self.finished_traces.push((id, inquiry));
                }
                return self
                    .holder_failures
                    .push((id, HolderFailure { inquiry, is_loss, is_fetch: true }));
            }
            Purpose::Reservation { nonce_id, .. } if evidence.fault.report.is_none() => {
                let attempt = AbandonedAttempt {
                    attempt_id: header.attempt_id,
                    nonce_id: nonce_id.clone(),
                    child_ids: tree.child_ids.clone(),
                };
                self.abandon_attempt(now, attempt);
                evidence.child_id.map(Stage::Reserving)
            }
            _ => {
                self.fanout.cancel_reservation(now, &tree.child_ids, header.attempt_id);
                evidence.child_id.map(Stage::Reserving)
            }
        };
        let has_expired = now - started_at > header.deadline - now;
        let has_report =
            evidence.fault.report.as_ref().is_some_and(|report| !is_blank_report(report));
        match (stage, has_expired, evidence.fault.is_retryable) {
            (Some(Stage::Signing(_)), false, true) if has_report => {
                if let Purpose::Attempt(attempt, _) = &purpose {
                    self.score_attempt(attempt, true);
                }
                if self.sampled_trees.insert(tree.id) {
                    self.failure_samples.push((tree, evidence.clone()));
                }
            }
            // A refusal frees the round's slot at every child. Otherwise the window of one whose own
            // refusals arrive second would never grow, and the calls behind it would name that child.
            // Only a child's own answers show that it is not stalled.
            (Some(Stage::Reserving(refusing_id)), false, _) if has_report => {
                for &child_id in tree.child_ids.iter() {
                    let window = &mut self.slots[Stage::Reserving(child_id)];
                    if child_id == refusing_id
                        || self.fanout.replicas().has_answered_reservation(child_id, started_at)
                    {
                        window.record_deliveries(now, 1, now - started_at)
                    } else {
                        window.record_departures(now, 1, now - started_at)
                    }
                }
            }
            (Some(stage), true, true) => self.slots[stage].record_expiry(now, started_at),
            // A prompt verdict is work that the child has done. Silence says nothing about its rate.
            (Some(stage), false, false) => {
                self.slots[stage].record_deliveries(now, 1, now - started_at)
            }
            _ => {}
        }
        match purpose {
            Purpose::Attempt(attempt, _) => self.fail_attempt(id, &attempt, evidence),
            _ => self.events.push_back((id, Event::Failed(0, evidence))),
        }
    }
}
