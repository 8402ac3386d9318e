//! The top node of every tree: sessions, attempts and durable records.
//!
//! Every call in progress is a state machine: a `session`, or an `operation`. It acts on the shared
//! `context`, and [`Coordinator`] routes each result back to it as an event.

mod admission;
mod attempt;
mod blame;
mod bookmarks;
pub mod call;
mod claim;
mod context;
mod erasure;
mod expiry;
mod hedging;
mod intake;
mod lookup;
mod operation;
mod pending_calls;
pub mod records;
mod reservation;
mod reservation_state;
mod session;
mod session_table;
mod short_calls;
mod starvation;
mod status;
mod store_queue;
mod trees;
mod validation;
mod warm_up;

use std::time::{Duration, Instant};

use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;

use self::admission::Permit;
pub use self::bookmarks::{BookmarkEvent, BookmarkRelay};
use self::call::{Answer, Call, CallError, Culprit, ErrorCode, Request};
use self::context::{Context, Owner, Round};
pub use self::expiry::select_expired_keys;
pub use self::hedging::HedgingPolicy;
pub use self::intake::DEFAULT_MAX_BATCH_DELAY;
use self::intake::QueuedCall;
use self::operation::{OperationEvent, Progress};
use self::reservation_state::{Intent, start_reservation_call};
use self::session::{SessionEvent, SessionIndex};
use self::session_table::{NewSession, SessionTable, derive_session_keys};
use self::short_calls::SHORT_TIMEOUT_BOUND;
use self::store_queue::StoreReply;
pub use self::store_queue::{EXPIRED_VALUE, StoreEffect, StoreOperation, StoreResult};
pub use self::trees::TreeConfig;
use crate::ConfigError;
use crate::fanout::{ChildConfig, Fanout, Outcome};
use crate::machine::{Action, Event, Metric, StateMachine, start_batch_jobs};
use crate::report::AuditSecretKey;

/// How long after start-up a child that supplies no nonces keeps the coordinator unready. Later the
/// coordinator is ready regardless, since other trees and all recorded sessions still work.
const STARTUP_GRACE_PERIOD: Duration = Duration::from_secs(10);
const MAX_PENDING_CALLS: usize = 131_072;

/// The configuration of a coordinator.
#[derive(Clone, Debug)]
pub struct CoordinatorConfig {
    /// Every child of a top node.
    pub children: Vec<ChildConfig>,
    /// The trees.
    pub trees: Vec<TreeConfig>,
    /// Opens failure reports.
    pub audit_key: AuditSecretKey,
    /// When to start further attempts.
    pub hedging: HedgingPolicy,
    /// The longest time that a call waits for others to share its batch.
    pub max_batch_delay: Duration,
}

/// The state machine of one coordinator.
pub struct Coordinator {
    context: Context,
    sessions: SessionTable,
    bookmarks: BookmarkRelay,
    audit_key: AuditSecretKey,
    advanced_at: Option<Instant>,
    has_started_up: bool,
    is_store_ready: bool,
    is_draining: bool,
}

impl Coordinator {
    /// Creates a coordinator. `seed` must be fresh.
    pub fn new(config: CoordinatorConfig, seed: [u8; 32]) -> Result<Self, ConfigError> {
        let mut fanout = Fanout::new();
        fanout.enable_overtaking_detection();
        let context = Context {
            trees: trees::Trees::default().rebuild(&config, &mut fanout)?,
            fanout,
            intake: intake::Intake::new(config.max_batch_delay),
            hedging: hedging::Hedging::new(config.hedging),
            rng: ChaCha20Rng::from_seed(seed),
            store: Default::default(),
            calls: Default::default(),
            operations: Default::default(),
            starvation: Default::default(),
            admission: Default::default(),
            warm_up: Default::default(),
            timers: Default::default(),
            session_deadlines: Default::default(),
            attempts: Default::default(),

            commitments: Vec::new(),
            blame_requests: Vec::new(),
            timer_count: 0,
            signed_count: 0,
            failed_count: 0,
        };
        Ok(Self {
            context,
            sessions: SessionTable::default(),
            bookmarks: BookmarkRelay::default(),
            audit_key: config.audit_key,
            advanced_at: None,
            has_started_up: false,
            is_store_ready: true,
            is_draining: false,
        })
    }

    /// Applies `config` to later calls. On an error nothing changes.
    pub fn reconfigure(&mut self, config: CoordinatorConfig) -> Result<(), ConfigError> {
        self.context.trees = self.context.trees.rebuild(&config, &mut self.context.fanout)?;
        self.audit_key = config.audit_key;
        self.context.hedging.policy = config.hedging;
        self.context.intake.max_batch_delay = config.max_batch_delay;
        Ok(())
    }

    /// Sets whether the store expects operations to succeed. While it does not, calls are rejected
    /// at once, so that clients turn to another coordinator.
    pub fn set_store_ready(&mut self, is_ready: bool) {
        if is_ready && !self.is_store_ready {
            self.context.warm_up = warm_up::WarmUp::default();
        }
        self.is_store_ready = is_ready;
    }

    /// Sets whether a store that is not ready still serves reads. Recorded answers are then returned.
    pub fn set_store_read_only(&mut self, is_read_only: bool) {
        self.context.store.is_read_only = is_read_only;
    }

    /// Returns the driver's interface to the children's bookmarks.
    pub fn get_bookmark_relay(&mut self) -> &mut BookmarkRelay {
        &mut self.bookmarks
    }

    /// Accepts or rejects a client's call. `request.respond` is called once, by the timeout,
    /// which counts from `received_at`.
    pub fn submit(&mut self, received_at: Instant, request: Request) {
        let Request { call, caller, connection_id, timeout, respond } = request;
        match validation::validate_call(&call, timeout)
            .and_then(|()| self.admit_call(received_at, timeout))
        {
            Ok(permit) => {
                let context = self.context.calls.insert_call(
                    received_at,
                    caller,
                    connection_id,
                    timeout,
                    respond,
                );
                self.context.intake.push_call(QueuedCall { call, context, permit });
            }
            Err(error) => self.context.calls.send_answer(respond, Err(error), &[]),
        }
    }

    /// Ends the calls of a closed connection that only wait for another call's session. Its other
    /// calls run on, so that a repeat finds their outcomes.
    pub fn cancel_repeats(&mut self, connection_id: u64) {
        self.context.calls.cancel_repeats(connection_id);
    }

    fn admit_call(&mut self, now: Instant, timeout: Duration) -> Result<Permit, CallError> {
        if self.is_draining {
            return Err(CallError::new(ErrorCode::Overloaded, "the coordinator is shutting down"));
        }
        if !self.is_store_ready && !self.context.store.is_read_only {
            return Err(CallError::new(
                ErrorCode::Overloaded,
                "this coordinator's record store is unavailable",
            ));
        }
        if self.context.calls.count_calls() >= MAX_PENDING_CALLS {
            let message = format!("{MAX_PENDING_CALLS} calls are pending, which is the limit");
            return Err(CallError::new(ErrorCode::Overloaded, message));
        }
        if timeout < SHORT_TIMEOUT_BOUND {
            self.context
                .calls
                .short_call_limit
                .admit_call(now, self.context.admission.signing.count_permits())?;
        }
        self.context.admission.admit_call(now)
    }

    fn release_batch(&mut self, now: Instant, actions: &mut Vec<Action<Self>>) {
        let batch = self.context.intake.take_batch(now);
        self.context.warm_up.record_batch(now, batch.len());
        let mut new_sessions = Vec::with_capacity(batch.len());
        for queued in batch {
            let call_id = queued.context.id;
            if let Some(result) = self.route_call(now, queued, &mut new_sessions).transpose() {
                self.context.calls.answer_call(call_id, result);
            }
        }
        start_batch_jobs(
            &mut new_sessions,
            actions,
            derive_session_keys,
            |coordinator, now, new, key| {
                coordinator.sessions.open_session(now, new, key, &mut coordinator.context);
            },
        );
    }

    /// Returns the call's answer, or `None` if a state machine has taken the call over.
    fn route_call(
        &mut self,
        now: Instant,
        queued: QueuedCall,
        new_sessions: &mut Vec<NewSession>,
    ) -> Result<Option<Answer>, CallError> {
        let (QueuedCall { call, context: origin, permit }, context) = (queued, &mut self.context);
        let find_tree = |name: &str| context.trees.find_tree(&origin.caller, name);
        match call {
            Call::GetKey { tree, selector } => {
                return Ok(Some(Answer::Key(find_tree(&tree)?.key.derive_key(&selector)?)));
            }
            Call::GetFundingKey { tree, channel } => {
                return Ok(Some(Answer::Key(find_tree(&tree)?.key.derive_funding_key(channel)?)));
            }
            Call::GetNonceEpoch { tree } => {
                return Ok(Some(Answer::NonceEpoch(
                    context.fanout.replicas().combine_epochs(&find_tree(&tree)?.child_ids),
                )));
            }

            Call::GetStatus => {
                return Ok(Some(Answer::Status(status::collect_status(
                    now,
                    context,
                    &origin.caller,
                ))));
            }
            Call::Sign(call) => new_sessions.push(NewSession {
                tree: find_tree(&call.tree)?,
                call,
                context: origin,
                permit,
            }),
            Call::GetSession { session_id } => lookup::start_lookup(origin, session_id, context),
            Call::EraseSession { session_id } => {
                erasure::start_erasure(origin, session_id, context)
            }
            Call::ReserveNonce { nonce_id, tree, channel } => {
                let tree = find_tree(&tree)?;
                reservation::start_reservation(origin, permit, nonce_id, tree, channel, context);
            }
            Call::GetNonce { nonce_id } => {
                start_reservation_call(origin, permit, nonce_id, Intent::Query, context)
            }
            Call::ReleaseNonce { nonce_id } => {
                start_reservation_call(origin, permit, nonce_id, Intent::Release, context)
            }
        }
        Ok(None)
    }

    fn route_to_session(&mut self, now: Instant, index: SessionIndex, event: SessionEvent) {
        self.sessions.handle_event(now, index, event, &mut self.context);
    }

    fn route_to_operation(
        &mut self,
        now: Instant,
        call_id: pending_calls::CallId,
        event: OperationEvent,
    ) {
        let context = &mut self.context;
        let mut operation =
            context.operations.remove(&call_id).expect("an operation waits for its event");
        match operation.handle_event(now, event, context) {
            Ok(Progress::Pending) => drop(context.operations.insert(call_id, operation)),
            Ok(Progress::Answered(answer)) => context.calls.answer_call(call_id, Ok(*answer)),
            Ok(Progress::Finished) => {}
            Err(error) => context.calls.answer_call(call_id, Err(error)),
        }
    }

    fn route_store_reply(&mut self, now: Instant, owner: Owner, reply: StoreReply) {
        match owner {
            Owner::Session(index) => self.route_to_session(now, index, SessionEvent::Stored(reply)),
            Owner::Operation(id) => self.route_to_operation(now, id, OperationEvent::Stored(reply)),
            Owner::Probe(_) => unreachable!("a probe does not use the store"),
        }
    }

    fn route_culprits(&mut self, now: Instant, owner: Owner, culprits: Vec<Culprit>) {
        match owner {
            Owner::Session(index) => {
                self.route_to_session(now, index, SessionEvent::CulpritsFound(culprits))
            }
            Owner::Operation(id) => {
                self.route_to_operation(now, id, OperationEvent::CulpritsFound(culprits))
            }
            Owner::Probe(child_id) => {
                let refused =
                    self.context.starvation.record_diagnosis(now, child_id, culprits.first());
                for (index, culprit) in refused.into_iter().zip(culprits.iter().cycle()) {
                    self.route_to_session(now, index, SessionEvent::ChildRefused(culprit.clone()));
                }
            }
        }
    }

    fn route_timers(&mut self, now: Instant) {
        while let Some((_, owner)) = self.context.timers.pop_expired(now) {
            match owner {
                Owner::Session(index) => {
                    self.route_to_session(now, index, SessionEvent::TimerFired)
                }
                Owner::Operation(id) => {
                    self.route_to_operation(now, id, OperationEvent::TimerFired)
                }
                Owner::Probe(_) => unreachable!("a probe sets no timer"),
            }
        }
    }

    fn route_finished_rounds(&mut self, now: Instant) {
        while let Some((round, outcome)) = self.context.fanout.pop_finished_round() {
            match round {
                Round::Attempt(attempt) => {
                    let index = attempt.request.index;
                    let event = match outcome {
                        Outcome::Signed(signed) => SessionEvent::Answered(attempt, signed),
                        Outcome::Failed(fault) => SessionEvent::AttemptFailed(attempt, fault),
                        outcome => unreachable!("a signing round ended with {outcome:?}"),
                    };
                    self.route_to_session(now, index, event);
                }
                Round::Operation(id) => {
                    self.route_to_operation(now, id, OperationEvent::RoundFinished(outcome))
                }
                Round::Probe(child_id) => {
                    starvation::finish_probe(now, child_id, outcome, &mut self.context)
                }
            }
        }
    }

    fn route_overtaken_attempts(&mut self, now: Instant) {
        let Context { fanout, hedging, .. } = &mut self.context;
        hedging.overtaking_check_at =
            fanout.visit_overtaken_rounds(now, hedging.reordering_window, |round| {
                if let Round::Attempt(attempt) = round
                    && let Some(session) = self.sessions.get_session_mut(attempt.request.index)
                {
                    session.record_overtaking(now, attempt, hedging);
                }
            });
    }

    fn route_hedge_timers(&mut self, now: Instant) {
        if !self.context.attempts.is_batch_forming()
            && self.context.hedging.get_next_timeout().is_none_or(|due_at| now < due_at)
        {
            return;
        }
        self.context.hedging.held_until =
            Some(now + self.context.intake.compute_batch_interval(now) * 2);
        let has_capacity =
            self.context.admission.signing.get_utilization() < hedging::MAX_UTILIZATION;
        while let Some(index) = self.context.hedging.timers.pop_expired(now) {
            self.route_to_session(now, index, SessionEvent::HedgeDue { has_capacity });
        }
    }

    fn start_jobs(&mut self, actions: &mut Vec<Action<Self>>) {
        let (context, audit_key) = (&mut self.context, self.audit_key.clone());
        context.attempts.start_jobs(actions);
        start_batch_jobs(
            &mut context.commitments,
            actions,
            reservation::aggregate_commitments,
            |coordinator, now, commitment, funding| {
                let event =
                    OperationEvent::NonceAggregated(commitment.nonces, funding.ok().map(Box::new));
                coordinator.route_to_operation(now, commitment.call_id, event);
            },
        );
        start_batch_jobs(
            &mut context.blame_requests,
            actions,
            move |batch| batch.iter().map(|(_, blame)| blame.open_evidence(&audit_key)).collect(),
            |coordinator, now, (owner, _), culprits| {
                coordinator.route_culprits(now, owner, culprits)
            },
        );
    }
}

impl StateMachine for Coordinator {
    type Effect = StoreEffect;

    fn handle_event(&mut self, now: Instant, event: Event) {
        self.context.fanout.handle_event(now, event);
    }

    fn advance(&mut self, now: Instant, actions: &mut Vec<Action<Self>>) {
        self.advanced_at = Some(now);
        self.has_started_up = self.has_started_up
            || self.context.warm_up.measure_uptime(now) >= STARTUP_GRACE_PERIOD
            || self.context.fanout.is_supplied(now, self.context.trees.get_child_ids());

        self.route_timers(now);
        // Rounds expire before their sessions, and sessions before their calls, so that each
        // outer timeout already knows the culprits.
        self.context.fanout.update_state(now, actions);
        self.route_finished_rounds(now);
        while let Some(index) = self.context.session_deadlines.pop_expired(now) {
            self.route_to_session(now, index, SessionEvent::DeadlineReached);
        }
        self.context.calls.expire_calls(now);

        self.route_overtaken_attempts(now);
        self.release_batch(now, actions);
        while let Some(index) = self.context.starvation.pop_ready_session(now, &self.context.fanout)
        {
            self.route_to_session(now, index, SessionEvent::ChildReady);
        }
        self.route_hedge_timers(now);
        for index in starvation::start_probes(now, &mut self.context) {
            self.route_to_session(now, index, SessionEvent::OutageDetected);
        }
        self.route_finished_rounds(now);

        let Context { trees, fanout, .. } = &mut self.context;
        self.bookmarks.exchange_bookmarks(now, trees.get_child_ids(), fanout, actions);
        self.context.fanout.flush_links(now, true, actions);
        self.context.store.flush_operations(actions);
        self.start_jobs(actions);
    }

    fn get_next_timeout(&self) -> Option<Instant> {
        let timeouts = [
            self.context.fanout.get_next_timeout(),
            self.context.session_deadlines.get_next_timeout(),
            self.context.calls.get_next_timeout(),
            self.context.intake.get_next_timeout(),
            self.context.hedging.get_next_timeout(),
            self.context.starvation.get_next_timeout(),
            self.context.timers.get_next_timeout(),
        ];
        timeouts.into_iter().flatten().min()
    }

    fn is_ready(&self) -> bool {
        self.has_started_up && self.is_store_ready && !self.is_draining
    }

    fn begin_shutdown(&mut self, _now: Instant) {
        self.is_draining = true;
    }

    fn is_idle(&self) -> bool {
        self.context.calls.count_calls() == 0
    }

    fn collect_metrics(&self, metrics: &mut Vec<Metric>) {
        self.context.calls.collect_metrics(metrics);
        self.context.admission.collect_metrics(metrics);
        for (outcome, count) in
            [("signed", self.context.signed_count), ("failed", self.context.failed_count)]
        {
            let help = "Sessions that ran on this coordinator.";
            metrics.push(
                Metric::new("sessions_total", help, count as f64).with_label("outcome", outcome),
            );
        }
        self.context.attempts.collect_metrics(metrics);
        if let Some(now) = self.advanced_at {
            self.context.fanout.collect_metrics(now, metrics);
        }
    }
}
