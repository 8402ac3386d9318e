//! Executes the tasks' commands to the tree: it decides when each gets its round, and whom it names.

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use nestsig_node::ConfigError;
use nestsig_node::control::admission::{
    Admission, Blocker, FlowKey, Removal, Stage, Stages, Waiter,
};
use nestsig_node::control::hedging::{HedgeRequest, Hedging, HedgingPolicy, Load};
use nestsig_node::control::margins::{MIN_BLAME_TIMEOUT, MIN_RETRY_TIMEOUT, compute_tree_timeout};
use nestsig_node::fanout::{ChildId, FetchTarget};
use nestsig_records::call::{
    CallError, ChildStatus, Culprit, CulpritReason, DEFAULT_TIMEOUT, ErrorCode, ReplicaStatus,
    TaskId,
};
use nestsig_wire::AttemptId;
use nestsig_wire::listing::Label;
use nestsig_wire::machine::Metric;
use nestsig_wire::report::{AuditSecretKey, Reason};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha20Rng;

use super::rounds::{Purpose, Round, Rounds};
use super::slots::{Applicant, compute_horizon};
use crate::blame::blocker_history::BlockerHistory;
use crate::blame::diagnoses::Diagnoses;
use crate::blame::probes::{Probes, compute_probe_timeout};
use crate::blame::stall_traces::StallTraces;
use crate::blame::{Blame, Inquiry, LeaderState, Suspicion};
use crate::config::CoordinatorConfig;
use crate::reservation::commitment::{AttemptKey, restore_nonces};
use crate::reservation::holder_failure::HolderFailure;
use crate::reservation::labels::LabelKey;
use crate::reservation::listing::PendingPages;
use crate::reservation::outages::{Outages, SHORT_FETCH_TIMEOUT, is_lasting_outage};
use crate::reservation::queries::{Query, QueryKind};
use crate::reservation::refusals::RefusedFlows;
use crate::session::attempt::SessionRequest;
use crate::task::{Demand, Denial, Event, Need, ReservationResult, TreeCommand};
use crate::timer_batches::TimerBatches;
use crate::trees::{Tree, Trees};

/// The interval at which waiting calls are checked for rejection and expiry.
const SWEEP_INTERVAL: Duration = Duration::from_millis(4);
/// More flows than this take their turns only at that interval.
const MAX_PROMPT_FLOW_COUNT: usize = 64;
/// A tree that has a queue, and whose attempts take longer than this, is not hedged.
const MAX_HEDGED_LATENCY: Duration = Duration::from_millis(150);
/// A reservation with less time than this uses all of it for one round.
const MIN_SPLIT_TIMEOUT: Duration = Duration::from_secs(1);
/// Fetches share an attempt ID for this long, so that equal losses share their sealed reports.
const FETCH_ID_LIFETIME: Duration = Duration::from_secs(1);
/// Stands for a probe where a task's ID is expected. No task has it.
const PROBE_ID: TaskId = 0;
/// The same for a sample of the retryable failures.
const SAMPLE_ID: TaskId = 1;
/// The same for the trace of a stalled child.
const STALL_TRACE_ID: TaskId = 2;
/// The same for the trace of a slow attempt.
const SLOW_TRACE_ID: TaskId = 3;
/// A shorter wait for a slot or a nonce is not attributed to a child in the session's details.
const MIN_REPORTED_WAIT: Duration = Duration::from_millis(10);

pub(crate) struct Dispatcher {
    pub(crate) trees: Arc<Trees>,
    pub(crate) rounds: Rounds,
    /// The inquiries that await the job that opens their reports.
    pub(crate) inquiries: Vec<(TaskId, Inquiry)>,
    pub(crate) hedge_timers: TimerBatches,
    pub(crate) audit_key: AuditSecretKey,
    /// Whether the store serves only reads, so that no new call can start.
    pub(crate) is_store_read_only: bool,
    admission: Admission<Applicant>,
    refused_flows: RefusedFlows<Applicant>,
    queries: Admission<Query>,
    hedging: Hedging,
    diagnoses: Diagnoses,
    blockers: BlockerHistory,
    outages: Outages,
    probes: Probes,
    pub(crate) stall_traces: StallTraces,
    /// With its expiry.
    fetch_id: Option<(AttemptId, Instant)>,
    sweep_at: Option<Instant>,
    attempt_key: AttemptKey,
    /// `None` until the store's settings are known.
    pub(crate) label_key: Option<LabelKey>,
    pub(crate) pending_pages: PendingPages,
    rng: ChaCha20Rng,
}

impl Dispatcher {
    /// Creates a dispatcher without trees. `seed` must be fresh.
    pub(crate) fn new(audit_key: &AuditSecretKey, seed: [u8; 32]) -> Self {
        let mut rounds = Rounds::default();
        rounds.fanout.enable_overtaking_detection();
        rounds.fanout.enable_deferred_cancellation();
        rounds.fanout.set_has_peers(true);
        Self {
            trees: Arc::default(),
            rounds,
            inquiries: Vec::new(),
            hedge_timers: TimerBatches::default(),
            audit_key: audit_key.clone(),
            is_store_read_only: false,
            admission: Admission::default(),
            refused_flows: RefusedFlows::default(),
            queries: Admission::default(),
            hedging: Hedging::default(),
            diagnoses: Diagnoses::default(),
            blockers: BlockerHistory::default(),
            outages: Outages::default(),
            probes: Probes::default(),
            stall_traces: StallTraces::default(),
            fetch_id: None,
            sweep_at: None,
            attempt_key: AttemptKey::new(audit_key),
            label_key: None,
            pending_pages: PendingPages::default(),
            rng: ChaCha20Rng::from_seed(seed),
        }
    }

    /// Applies `config` to later calls. On an error nothing changes.
    pub(crate) fn configure(&mut self, config: CoordinatorConfig) -> Result<(), ConfigError> {
        self.trees = Arc::new(self.trees.rebuild(&config, &mut self.rounds.fanout)?);
        self.rounds.slots.set_child_count(self.rounds.fanout.replicas().count_children());
        self.attempt_key = AttemptKey::new(&config.audit_key);
        self.label_key = None;
        self.audit_key = config.audit_key;
        self.hedging.policy = config.hedging;
        Ok(())
    }

    pub(crate) fn draw_attempt_id(&mut self) -> AttemptId {
        self.rng.random::<u128>().to_le_bytes()
    }

    pub(crate) fn execute_command(&mut self, now: Instant, id: TaskId, command: TreeCommand) {
        match command {
            TreeCommand::Acquire(demand) => {
                let applicant = self.refused_flows.admit_waiter(Applicant { id, demand });
                applicant.into_iter().for_each(|applicant| self.acquire_slot(now, applicant))
            }
            TreeCommand::FinishReserving(demand, result) => {
                self.finish_reserving(now, Applicant { id, demand }.get_flow_key(), result)
            }
            TreeCommand::Hedge(demand, request) => {
                self.request_hedge(now, Applicant { id, demand }, request)
            }
            TreeCommand::SetHedgeTimer(_) if self.hedging.policy == HedgingPolicy::Off => {}
            TreeCommand::SetHedgeTimer(due_at) => {
                self.hedge_timers.insert_timer(due_at, Duration::ZERO, id)
            }
            TreeCommand::RecordHedge(tree, outcome) => {
                let withdrawn_at =
                    self.rounds.fanout.replicas().get_withdrawal_time(&tree.child_ids);
                self.hedging.record_outcome(now, tree.id, outcome, withdrawn_at)
            }
            TreeCommand::Send(attempt, nonces, reservation_id) => {
                let SessionRequest { call, tree, origin, .. } = &*attempt.request;
                let target = reservation_id.zip(call.nonce_id.as_deref()).map(|(id, nonce_id)| {
                    FetchTarget::for_signing(id, self.seal_label(&id, nonce_id))
                });
                let (tree, attempt_id, deadline) =
                    (tree.clone(), attempt.id, origin.round_deadline);
                let purpose = Purpose::Attempt(attempt, (nonces, target));
                self.rounds.submit_round(now, Round::new(id, purpose, tree, attempt_id, deadline));
            }
            TreeCommand::Fetch { tree, nonce_id, record, mut deadline, is_for_session } => {
                let outage_duration = self.outages.find_longest(now, tree.id);
                if is_for_session && is_lasting_outage(outage_duration, deadline - now) {
                    let latency = self.rounds.fanout.estimate_median_latency(&tree.child_ids);
                    deadline = deadline.min(now + SHORT_FETCH_TIMEOUT + 4 * latency);
                }
                let target = FetchTarget {
                    reservation_id: record.attempt_id,
                    label: self.seal_label(&record.attempt_id, &nonce_id),
                    awaits_holders: is_for_session,
                    accepts_cached: false,
                };
                let kind = QueryKind::Fetch(self.renew_fetch_id(now), target);
                self.submit_query(now, Query { id, tree, record, queued_at: now, deadline, kind })
            }
            TreeCommand::RemoveReplies(tree, record) => {
                let nonces = restore_nonces(self.rounds.fanout.replicas(), &tree, &record);
                self.rounds.fanout.remove_kept_replies(&nonces.unwrap_or_default())
            }
            TreeCommand::ReturnNonces(mut nonces) => {
                // A reserved nonce ends only with its record.
                nonces.retain(|nonce| !nonce.is_reserved());
                self.rounds.slots.release_slots(now, id, 1);
                self.rounds.fanout.return_nonces(now, nonces);
            }
            TreeCommand::Query(tree, record, deadline) => {
                let kind = QueryKind::State;
                self.submit_query(now, Query { id, tree, record, queued_at: now, deadline, kind })
            }
            TreeCommand::List(tree, first_id, deadline) => {
                let fanout = &mut self.rounds.fanout;
                let result =
                    self.pending_pages.request_page(now, fanout, id, &tree, first_id, deadline);
                self.rounds
                    .events
                    .extend(result.err().map(|error| (id, Event::Listed(Err(error)))));
            }
            TreeCommand::Cancel(tree, attempt_id) => {
                let child_ids =
                    tree.as_ref().map_or(self.trees.get_child_ids(), |tree| &tree.child_ids);
                self.rounds.fanout.cancel_reservation(now, child_ids, attempt_id)
            }
            TreeCommand::Abandon(attempt) => self.rounds.abandon_attempt(now, attempt),
            TreeCommand::CancelFamily { tree, owner, nonce_id } => {
                let child_ids =
                    tree.as_ref().map_or(self.trees.get_child_ids(), |tree| &tree.child_ids);
                let family = self.attempt_key.derive_family(&owner, &nonce_id);
                self.rounds.fanout.cancel_reservation(now, child_ids, family);
            }
            TreeCommand::Blame(inquiry) => self.start_inquiry(now, id, inquiry),
        }
    }

    /// Updates the windows, and starts or ends the calls that wait for them.
    pub(crate) fn serve_waiters(&mut self, now: Instant) {
        for child_id in self.list_children() {
            let stages = [Stage::Signing(child_id), Stage::Reserving(child_id)];
            for (stage, progress) in
                stages.into_iter().zip(self.rounds.fanout.take_progress(now, child_id))
            {
                if progress.delivered_count > 0 {
                    self.diagnoses.record_delivery(now, child_id, stage);
                }
                self.rounds.slots.record_progress(now, stage, progress);
            }
            let gap = self.rounds.slots[Stage::Signing(child_id)].measure_gap(now);
            let get_latency = || self.rounds.fanout.estimate_median_latency(&[child_id]);
            if let Some(trace) = self.stall_traces.poll_child(now, child_id, gap, get_latency)
                && self.rounds.trace_oldest_attempt(now, STALL_TRACE_ID, &trace)
            {
                self.stall_traces.record_start(&trace);
            }
        }
        self.rounds.trace_slow_attempts(now, SLOW_TRACE_ID);
        for (child_id, tree, evidence) in std::mem::take(&mut self.rounds.finished_probes) {
            self.probes.finish_probe(now, child_id, tree.id);
            if evidence.is_none() {
                self.diagnoses.record_successful_probe(now, child_id, tree.id);
            }
            self.start_inquiry(
                now,
                PROBE_ID,
                Inquiry { tree, opened_at: now, evidence, blocker: None },
            );
        }
        for (tree, evidence) in std::mem::take(&mut self.rounds.failure_samples) {
            let inquiry = Inquiry { tree, opened_at: now, evidence: Some(evidence), blocker: None };
            self.start_inquiry(now, SAMPLE_ID, inquiry);
        }
        self.probes.record_supply(|child_id| self.rounds.fanout.count_nonces(child_id) > 0);
        let is_sweep_due = self.sweep_at.take_if(|sweep_at| *sweep_at <= now).is_some();
        if is_sweep_due {
            let due = self.refused_flows.take_due_waiters(now);
            due.into_iter().for_each(|applicant| self.acquire_slot(now, applicant));
        }
        if is_sweep_due || self.admission.count_flows() <= MAX_PROMPT_FLOW_COUNT {
            let mut blocked_count = 0;
            while let Some((applicant, blocker)) =
                self.admission.pop_ready(now, &mut blocked_count, &self.rounds)
            {
                self.grant_slot(now, applicant, Some(blocker));
            }
            self.request_nonces(now);
        }
        if is_sweep_due {
            self.remove_overdue(now);
            self.start_probes(now);
        }
        self.serve_queries(now, is_sweep_due);
        if self.admission.count_flows() + self.queries.count_flows() > 0
            || !self.refused_flows.is_empty()
        {
            self.sweep_at.get_or_insert(now + SWEEP_INTERVAL);
        }
    }

    /// Answers `inquiry`, whose evidence has been opened as `suspicion`.
    pub(crate) fn finish_inquiry(
        &mut self,
        now: Instant,
        id: TaskId,
        inquiry: &Inquiry,
        suspicion: Option<Suspicion>,
    ) {
        if id == SAMPLE_ID {
            self.rounds.sampled_trees.remove(&inquiry.tree.id);
            let budgets = &mut self.rounds.retry_budgets;
            match suspicion.map(|suspicion| suspicion.culprit.reason) {
                Some(CulpritReason::Reported(Reason::RateLimited)) => {
                    budgets.record_refusal(now, inquiry.tree.id)
                }
                Some(CulpritReason::Undisclosed) => {
                    budgets.record_undisclosed_reason(now, inquiry.tree.id)
                }
                _ => {}
            }
            return;
        }
        if let Some(suspicion) = &suspicion {
            self.diagnoses.record_suspicion(suspicion, id == PROBE_ID);
        }
        if id != PROBE_ID {
            let replicas = self.rounds.fanout.replicas();
            let blame = self.diagnoses.assign_blame(now, inquiry, suspicion.as_ref(), replicas);
            return self.rounds.events.push_back((id, Event::Blamed(blame)));
        }
        let Some(Suspicion { culprit, is_verdict: true, tree_id, child_id, .. }) = suspicion else {
            return;
        };
        // After any other verdict the sessions wait, since the child may return.
        let failed = self.admission.remove_flows(|key, blocker| {
            blocker == Blocker { stage: Stage::Signing(child_id), lacks_nonce: true }
                && (culprit.reason == Reason::InvalidNonce.into()
                    || culprit.reason == Reason::Refused.into() && key.tree_id == tree_id)
        });
        for Applicant { id, .. } in failed {
            self.rounds.events.push_back((id, Event::Blamed(Blame::Verdict(culprit.clone()))));
        }
    }

    /// Notes what the trace of a stalled child has found. That is never a verdict.
    pub(crate) fn finish_trace(&mut self, id: TaskId, suspicion: Suspicion) {
        if id == SLOW_TRACE_ID {
            return self.rounds.finish_slow_trace(&suspicion);
        }
        let culprit = Culprit::new(suspicion.culprit.path.clone(), CulpritReason::Late);
        self.diagnoses.record_stall(Suspicion { culprit, is_verdict: false, ..suspicion });
    }

    /// Tells the task `id` of `failure`, whose report has been opened as `suspicion`. The calls that wait behind
    /// its attempt share the path of a late node.
    pub(crate) fn finish_holder_failure(
        &mut self,
        now: Instant,
        id: TaskId,
        failure: &HolderFailure,
        suspicion: Option<Suspicion>,
    ) {
        if let Some(late) =
            suspicion.as_ref().filter(|found| found.culprit.reason == CulpritReason::Late)
        {
            self.diagnoses.record_suspicion(late, false);
        }
        let event = match failure.create_event(now, suspicion, self.rounds.fanout.replicas()) {
            Event::Unsigned(Blame::Verdict(culprit))
                if failure.is_fetch && culprit.reason == Reason::Timeout.into() =>
            {
                let Inquiry { tree, opened_at, .. } = &failure.inquiry;
                let duration = self.outages.record_silence(tree.id, &culprit.path, *opened_at..now);
                Event::HolderSilent(culprit, duration)
            }
            event => event,
        };
        self.rounds.events.push_back((id, event));
    }

    /// Returns the culprit of the repeat `request`, which has waited for `leader`. A round of the leader that has
    /// lasted for half of the repeat's time decides the child.
    pub(crate) fn find_repeat_culprit(
        &self,
        now: Instant,
        request: &SessionRequest,
        leader: LeaderState,
    ) -> Option<Culprit> {
        let (opened_at, replicas) = (request.origin.opened_at, self.rounds.fanout.replicas());
        let min_wait = (now - opened_at) / 2;
        let awaited = leader.wait.filter(|(started_at, _)| now - *started_at >= min_wait);
        let child_id = match (awaited, leader.shared_culprit) {
            (Some((_, id)), Some(shared)) if *shared.path[0] == **replicas.get_child_name(id) => {
                return Some(shared);
            }
            (Some((_, id)), _) => id,
            (None, Some(shared)) => return Some(shared),
            (None, None) => self.find_stalled_child(now, request, min_wait).or(leader.suspect)?,
        };
        Some(self.diagnoses.name_late_subtree(child_id, opened_at..now, None, replicas))
    }

    /// Returns the child that the sessions on the tree of `request` are waiting for. A healthy, busy child also owes
    /// replies, so it must have a verdict or a gap of `min_gap`, or lack the pooled nonce that `request` needs.
    fn find_stalled_child(
        &self,
        now: Instant,
        request: &SessionRequest,
        min_gap: Duration,
    ) -> Option<ChildId> {
        let Rounds { fanout, slots, .. } = &self.rounds;
        let stalls = request.tree.child_ids.iter().map(|&id| {
            let gap = slots[Stage::Signing(id)].measure_gap(now);
            let has_verdict = self.diagnoses.get_current_verdict(id).is_some();
            (has_verdict, fanout.count_nonces(id) == 0, gap, fanout.owes_reply(id), id)
        });
        let stalls = stalls.filter(|&(has_verdict, lacks_nonce, gap, owes_reply, _)| {
            (lacks_nonce || owes_reply)
                && (lacks_nonce && request.call.nonce_id.is_none() || has_verdict || gap >= min_gap)
        });
        stalls.max().map(|(.., child_id)| child_id)
    }

    /// Fires the hedge timers that are due, if a batch `is_preparing` or the next one is overdue.
    pub(crate) fn fire_hedge_timers(&mut self, now: Instant, is_preparing: bool) {
        if is_preparing || self.rounds.get_hold_time() <= Some(now) {
            while let Some(ids) = self.hedge_timers.pop_due_batch(now) {
                self.rounds.events.extend(ids.into_iter().map(|id| (id, Event::HedgeDue)));
            }
        }
    }

    pub(crate) fn get_next_timeout(&self) -> Option<Instant> {
        let hedge_at = self.hedge_timers.get_next_timeout();
        let hedge_at = hedge_at.and(hedge_at.max(self.rounds.get_hold_time()));
        [self.sweep_at, hedge_at, self.rounds.get_next_timeout()].into_iter().flatten().min()
    }

    pub(crate) fn describe_child(&self, now: Instant, child_id: ChildId) -> ChildStatus {
        let (replicas, verdict) =
            (self.rounds.fanout.replicas(), self.diagnoses.get_current_verdict(child_id));
        let pooled_nonce_count = self.rounds.fanout.count_nonces(child_id);
        ChildStatus {
            name: replicas.get_child_name(child_id).to_string(),
            pooled_nonce_count,
            fault: verdict.filter(|_| pooled_nonce_count == 0).cloned(),
            replicas: (replicas.list_replicas(now, child_id))
                .zip(replicas.list_cordons(child_id))
                .zip(replicas.list_installation_ids(child_id))
                .zip(replicas.list_replication_flags(child_id))
                .map(|((((health, latency), is_cordoned), installation_id), is_replicated)| {
                    let state = match health.as_str() {
                        "healthy" if is_cordoned => "cordoned",
                        state => state,
                    };
                    ReplicaStatus { state, latency, installation_id, is_replicated }
                })
                .collect(),
        }
    }

    pub(crate) fn collect_metrics(&self, now: Instant, metrics: &mut Vec<Metric>) {
        self.rounds.fanout.collect_metrics(now, metrics);
        let waiting_count: usize = self.admission.list_flows().map(|(.., count)| count).sum();
        let help = "Calls that wait for a slot or a nonce.";
        metrics.push(Metric::new("waiting_calls", help, waiting_count as f64));
        let children = self.trees.get_child_ids().iter();
        let stages = children.flat_map(|id| [Stage::Signing(*id), Stage::Reserving(*id)]);
        let horizon = compute_horizon(compute_tree_timeout(DEFAULT_TIMEOUT));
        for stage in stages.chain([Stage::Arithmetic, Stage::Recording]) {
            let (load, size) = (
                self.rounds.slots[stage].get_load(),
                self.rounds.slots[stage].compute_size(horizon),
            );
            for (name, help, count) in [
                ("admitted_calls", "Rounds, jobs or writes in progress in a stage.", load),
                ("admission_limit", "A stage's window for the default timeout.", size),
            ] {
                let metric =
                    Metric::new(name, help, count as f64).with_label("stage", stage.as_str());
                metrics.push(metric.with_label("child", self.get_child_name(stage).unwrap_or("")));
            }
        }
    }

    fn get_child_name(&self, stage: Stage) -> Option<&str> {
        Some(self.rounds.fanout.replicas().get_child_name(stage.get_child_id()?))
    }

    fn list_children(&self) -> impl Iterator<Item = ChildId> + use<> {
        (0..self.rounds.fanout.replicas().count_children()).map(ChildId)
    }

    fn deny_slot(&mut self, id: TaskId, denial: Denial) {
        self.rounds.events.push_back((id, Event::Denied(denial)));
    }

    fn acquire_slot(&mut self, now: Instant, applicant: Applicant) {
        let Applicant { id, demand } = &applicant;
        if self.is_store_read_only && demand.is_first {
            let message = "this coordinator's audit log or record store cannot write, and returns only recorded answers";
            let error = CallError::new(ErrorCode::Overloaded, message);
            return self.deny_slot(*id, Denial::Overloaded(error));
        }
        if demand.is_first {
            self.rounds.slots.record_demand(now, demand);
            if !matches!(demand.need, Need::Reservation { .. }) {
                self.rounds.fanout.record_demand(now, &demand.tree.child_ids);
            }
        } else if let Need::PooledNonces(_) = demand.need
            && !self.rounds.retry_budgets.admit_retry(
                now,
                demand.tree.id,
                &demand.origin.caller.name,
            )
        {
            return self.deny_slot(*id, Denial::Postponed);
        }
        if let Some(applicant) = self.admission.admit_waiter(now, applicant, &self.rounds) {
            self.grant_slot(now, applicant, None);
        }
    }

    fn finish_reserving(&mut self, now: Instant, key: FlowKey, result: ReservationResult) {
        let started = match result {
            ReservationResult::Reserved => self.refused_flows.record_success(&key),
            ReservationResult::Undecided => self.refused_flows.remove_flow(&key),
            ReservationResult::Refused(culprit, started_at) => {
                let queued = self.admission.remove_flows(|other, _| *other == key);
                let (queued, retries) = queued.into_iter().partition(Applicant::is_first);
                for Applicant { id, .. } in
                    self.refused_flows.record_refusal(now, key, started_at, queued)
                {
                    let blame = Blame::Awaited(Some(Culprit::clone(&culprit)));
                    self.rounds.events.push_back((id, Event::Blamed(blame)));
                }
                retries
            }
        };
        started.into_iter().for_each(|applicant| self.acquire_slot(now, applicant));
    }

    fn request_hedge(&mut self, now: Instant, mut applicant: Applicant, mut request: HedgeRequest) {
        let Tree { id, child_ids, .. } = &*applicant.demand.tree;
        // Behind a long queue, a hedge takes longer than a stall, and lengthens the queue.
        let load = match self.rounds.fanout.has_spare_capacity(child_ids) {
            _ if self.admission.is_backlogged(&applicant.get_flow_key()) => Load::Overload,
            true => Load::Light,
            false if request.latency > MAX_HEDGED_LATENCY => Load::Overload,
            false => Load::Moderate,
        };
        let gaps = child_ids
            .iter()
            .map(|child_id| self.rounds.slots[Stage::Signing(*child_id)].measure_gap(now));
        let (mut gap, opened_at) =
            (gaps.max().unwrap_or_default(), applicant.demand.origin.opened_at);
        let has_delivered = |child_id: &ChildId| {
            self.rounds.slots[Stage::Signing(*child_id)].get_delivery_time() >= Some(opened_at)
        };
        let signed_at =
            self.rounds.slots.get_shares().get_signature_time(&applicant.get_flow_key());
        if signed_at < Some(opened_at) && child_ids.iter().all(has_delivered) {
            request.record_flow_stall();
            gap = gap.max(now - opened_at);
        }
        request.record_withdrawal(self.rounds.fanout.replicas().get_withdrawal_time(child_ids));
        if request.is_probe_behind_queue(self.rounds.fanout.measure_queue_delay(child_ids), gap) {
            return self.deny_slot(applicant.id, Denial::Postponed);
        }
        match self.hedging.admit_hedges(now, *id, request, load, gap) {
            0 => self.deny_slot(applicant.id, Denial::Postponed),
            count => {
                applicant.demand.need = Need::PooledNonces(count);
                self.acquire_slot(now, applicant);
            }
        }
    }

    /// Starts what `applicant` needs, now that nothing blocks it, unless waiting for `blocker` took too long.
    fn grant_slot(&mut self, now: Instant, applicant: Applicant, blocker: Option<Blocker>) {
        let Applicant { id, demand: Demand { tree, origin, need, is_first, .. } } = &applicant;
        let (id, remaining) = (*id, origin.round_deadline - now);
        let min_timeout = if *is_first { MIN_BLAME_TIMEOUT } else { MIN_RETRY_TIMEOUT };
        // Only attempts can correct the latency, so a call with half of its time always starts one.
        let half_timeout = origin.get_tree_timeout() / 2;
        let child_id = blocker.and_then(|blocker| blocker.stage.get_child_id());
        let is_too_late = remaining < min_timeout
            || remaining < half_timeout
                && remaining < self.rounds.fanout.estimate_min_latency(&tree.child_ids);
        if is_too_late {
            return self.deny_slot(id, self.explain_expiry(now, &applicant.demand, child_id));
        }
        let child_id =
            child_id.map(|id| self.blockers.find_main_blocker(tree, origin.opened_at..now, id));
        if let Some(child_id) = child_id.filter(|_| remaining < half_timeout) {
            self.rounds.events.push_back((id, Event::Delayed(child_id)));
        }
        let is_session = !matches!(need, Need::Reservation { .. });
        if let Some(child_id) = child_id
            .filter(|_| *is_first && is_session && now - origin.opened_at >= MIN_REPORTED_WAIT)
        {
            let wait = self.rounds.delays.describe_wait(
                child_id,
                origin.opened_at..now,
                self.rounds.fanout.replicas(),
            );
            self.rounds.events.push_back((id, Event::Waited(wait)));
        }
        match need {
            Need::PooledNonces(count) => {
                if *is_first {
                    self.hedging.record_session(tree.id);
                }
                for _ in 0..*count {
                    let Ok(nonces) = self.rounds.fanout.take_nonces(&tree.child_ids) else { break };
                    let latency = self.rounds.fanout.estimate_round_latency(&nonces);
                    self.rounds.slots.take_slot(now, &applicant);
                    self.rounds.events.push_back((id, Event::Granted(nonces, latency)));
                }
            }
            Need::ReservedNonce(record) => {
                let Some(nonces) = restore_nonces(self.rounds.fanout.replicas(), tree, record)
                else {
                    return self.deny_slot(id, Denial::Expired(None));
                };
                let latency = self.rounds.fanout.estimate_min_latency(&tree.child_ids);
                self.rounds.slots.take_slot(now, &applicant);
                self.rounds.events.push_back((id, Event::Granted(nonces, latency)));
            }
            Need::Reservation { nonce_id, channel } => {
                // Without a queue, the first round leaves time for another, which avoids a stalled replica.
                let has_queue = self.rounds.find_blocker(now, &applicant, true).is_some();
                let is_shortened =
                    *is_first && blocker.is_none() && !has_queue && remaining > MIN_SPLIT_TIMEOUT;
                let deadline = now + if is_shortened { remaining / 2 } else { remaining };
                let attempt_id =
                    self.attempt_key.draw_attempt(now, &origin.caller, nonce_id, &mut self.rng);
                let label = self.seal_label(&attempt_id, nonce_id);
                let round = Round::new(
                    id,
                    Purpose::Reservation { nonce_id: nonce_id.clone(), channel: *channel, label },
                    tree.clone(),
                    attempt_id,
                    deadline,
                );
                self.rounds.slots.take_slot(now, &applicant);
                self.rounds.submit_round(now, round);
            }
        }
    }

    /// Tells each pool how many nonces the waiting sessions will have slots for.
    fn request_nonces(&mut self, now: Instant) {
        self.list_children().for_each(|child_id| *self.rounds.fanout.get_backlog_mut(child_id) = 0);
        for (Applicant { demand, .. }, _, waiter_count) in self.admission.list_flows() {
            let Need::PooledNonces(_) = demand.need else { continue };
            let latency = self.rounds.fanout.estimate_min_latency(&demand.tree.child_ids);
            let count = self.rounds.slots.predict_free_slots(now, demand, latency);
            for child_id in demand.tree.child_ids.iter().copied() {
                let backlog = self.rounds.fanout.get_backlog_mut(child_id);
                *backlog = (*backlog + waiter_count).min(count).max(*backlog);
            }
        }
    }

    fn explain_expiry(
        &self,
        now: Instant,
        demand: &Demand,
        last_blocker: Option<ChildId>,
    ) -> Denial {
        let period = demand.origin.opened_at..now;
        Denial::Expired(
            last_blocker.map(|id| self.blockers.find_main_blocker(&demand.tree, period, id)),
        )
    }

    fn remove_overdue(&mut self, now: Instant) {
        for (applicant, blocker, _) in self.admission.list_flows() {
            if let Some(child_id) = blocker.stage.get_child_id() {
                self.blockers.record_blocker(now, applicant.demand.tree.id, child_id);
            }
        }
        let removed = self.admission.remove_overdue(now, &self.rounds);
        for (Applicant { id, demand }, blocker, removal) in removed {
            let opened_at = demand.origin.opened_at;
            let event = if removal == Removal::Expired {
                Event::Denied(self.explain_expiry(now, &demand, blocker.stage.get_child_id()))
            } else if let Some(culprit) = self.diagnoses.find_verdict(
                &demand.tree,
                opened_at..now,
                None,
                None,
                self.rounds.fanout.replicas(),
            ) {
                Event::Blamed(Blame::Verdict(culprit.clone()))
            } else {
                let stage = self.get_child_name(blocker.stage).unwrap_or("this coordinator");
                let waited_ms = (now - opened_at).as_millis();
                let message =
                    format!("the call waited {waited_ms} ms for {stage}, which is at its capacity");
                Event::Denied(Denial::Overloaded(CallError::new(ErrorCode::Overloaded, message)))
            };
            self.rounds.events.push_back((id, event));
        }
    }

    fn seal_label(&self, attempt_id: &AttemptId, nonce_id: &str) -> Option<Label> {
        Some(self.label_key.as_ref()?.seal_label(attempt_id, nonce_id))
    }

    fn renew_fetch_id(&mut self, now: Instant) -> AttemptId {
        let current = self.fetch_id.filter(|(_, expires_at)| now < *expires_at);
        let current = current.unwrap_or_else(|| (self.draw_attempt_id(), now + FETCH_ID_LIFETIME));
        self.fetch_id.insert(current).0
    }

    fn submit_query(&mut self, now: Instant, query: Query) {
        if let Some(query) = self.queries.admit_waiter(now, query, self.rounds.slots.get_shares()) {
            self.rounds.start_query(now, query);
        }
    }

    fn serve_queries(&mut self, now: Instant, is_sweep_due: bool) {
        if is_sweep_due {
            for (query, ..) in self.queries.remove_overdue(now, self.rounds.slots.get_shares()) {
                self.rounds.events.push_back(query.create_unanswered_event());
            }
            let Rounds { fanout, slots, .. } = &mut self.rounds;
            let child_count = fanout.replicas().count_children();
            slots.update_unanswered_counts(child_count, || fanout.count_unanswered_requests());
        } else if self.queries.count_flows() > MAX_PROMPT_FLOW_COUNT {
            return;
        }
        let mut blocked_count = 0;
        while let Some((query, _)) =
            self.queries.pop_ready(now, &mut blocked_count, self.rounds.slots.get_shares())
        {
            self.rounds.start_query(now, query);
        }
    }

    /// Probes every child that a waiting session lacks a nonce of, since any may be its culprit.
    fn start_probes(&mut self, now: Instant) {
        let mut due_probes = Vec::new();
        for (applicant, ..) in
            self.admission.list_flows().filter(|(_, blocker, _)| blocker.lacks_nonce)
        {
            let Demand { tree, origin, .. } = &applicant.demand;
            for &child_id in
                tree.child_ids.iter().filter(|id| self.rounds.fanout.count_nonces(**id) == 0)
            {
                if let Some(due_at) = self.probes.record_starvation(now, child_id, tree.id) {
                    due_probes.push((due_at, origin.get_tree_timeout(), child_id, tree.clone()));
                }
            }
        }
        due_probes.sort_by_key(|(due_at, timeout, ..)| (*due_at, *timeout));
        for (_, timeout, child_id, tree) in due_probes {
            if self.probes.start_probe(now, child_id, tree.id) {
                let latency = self.rounds.fanout.estimate_min_latency(&[child_id]);
                let deadline = now + compute_probe_timeout(timeout, latency);
                let (purpose, attempt_id) = (Purpose::Probe(child_id), self.draw_attempt_id());
                self.rounds
                    .submit_round(now, Round::new(PROBE_ID, purpose, tree, attempt_id, deadline));
            }
        }
    }

    /// Opening a report takes a key exchange per level, so it is left to a job.
    fn start_inquiry(&mut self, now: Instant, id: TaskId, inquiry: Inquiry) {
        if inquiry.evidence.as_ref().is_some_and(|evidence| evidence.fault.report.is_some()) {
            return self.inquiries.push((id, inquiry));
        }
        self.finish_inquiry(now, id, &inquiry, inquiry.open_report(&self.audit_key));
    }
}

impl Stages<Applicant> for Rounds {
    fn find_blocker(
        &self,
        now: Instant,
        applicant: &Applicant,
        is_draining: bool,
    ) -> Option<Blocker> {
        let demand = &applicant.demand;
        if let Need::PooledNonces(_) = demand.need
            && let Some(id) =
                demand.tree.child_ids.iter().find(|id| self.fanout.count_nonces(**id) == 0)
        {
            return Some(Blocker { stage: Stage::Signing(*id), lacks_nonce: true });
        }
        let stage = self.slots.find_full_stage(now, demand, is_draining)?;
        Some(Blocker { stage, lacks_nonce: false })
    }

    fn get_run_period(&self, now: Instant, blocker: Blocker) -> Option<Range<Instant>> {
        self.slots[blocker.stage].get_run_period(now, blocker.lacks_nonce)
    }

    fn has_enough_time(&self, now: Instant, Applicant { demand, .. }: &Applicant) -> bool {
        let latency = self.fanout.estimate_median_latency(&demand.tree.child_ids);
        // The median lags behind a queue that is growing.
        let windows = demand.tree.child_ids.iter().map(|id| &self.slots[Stage::Signing(*id)]);
        let latency =
            windows.filter_map(|window| window.estimate_queue_time()).fold(latency, Duration::max);
        now + latency * 3 / 2 + MIN_BLAME_TIMEOUT < demand.origin.round_deadline
    }
}
