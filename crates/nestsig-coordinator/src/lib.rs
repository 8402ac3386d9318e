//! The top node of every tree: sessions, attempts and durable records.
//!
//! Every call in progress is a `task`: a state machine that takes events and emits commands.
//! [`Coordinator`] passes each command to the store, a job or the `dispatcher`, which runs the rounds
//! on the tree, and routes each result back as an event.

mod access;
mod answer_queue;
mod blame;
mod config;
mod connectivity;
mod durability;
mod peers;
mod phase_times;
mod reservation;
mod scheduler;
mod session;
mod task;
mod task_table;
mod timer_batches;
mod trees;
mod validation;

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use nestsig_node::ConfigError;
use nestsig_node::control::TreeId;
use nestsig_node::control::admission::Stage;
use nestsig_node::control::batching::Batching;
pub use nestsig_node::control::batching::DEFAULT_MAX_BATCH_DELAY;
pub use nestsig_node::control::hedging::HedgingPolicy;
use nestsig_node::control::margins::compute_tree_timeout;
use nestsig_node::fanout::{ListPurpose, ListQuery, Signed};
use nestsig_records::call::{
    Answer, Call, CallError, Caller, ErrorCode, Origin, Request, ResultLogger, TaskId, TreeStatus,
};
use nestsig_signer_core::hash::hash_parts;
use nestsig_store::{Response, StoreError};
use nestsig_wire::AttemptId;
use nestsig_wire::machine::{Action, Event, Metric, StateMachine, start_batch_jobs};

pub use self::answer_queue::AnswerExecutor;
use self::blame::Inquiry;
pub use self::config::{CoordinatorConfig, TreeConfig};
use self::connectivity::Connectivity;
use self::durability::RollbackDetector;
pub use self::durability::expiry::select_expired_keys;
use self::durability::history_writes::{AddedKeys, HistoryWrites};
use self::durability::store_queue::{Requesters, StoreQueue};
pub use self::durability::{
    DiscardedRecords, EXPIRED_VALUE, FirstStart, RecoveryOptions, StoreEffect, StoreOperation,
    StoreResult, StoreState, StoreStatus, StoreWitnessAddress, StoreWitnessConfig,
};
pub use self::peers::PEER_STATUS_INTERVAL;
use self::peers::PeerStatuses;
use self::reservation::Reserving;
use self::reservation::commitment::aggregate_commitments;
use self::reservation::labels::LabelKey;
use self::reservation::listing::NonceListing;
pub use self::reservation::reconciliation::RECONCILIATION_INTERVAL;
use self::reservation::reconciliation::{PAGE_TIMEOUT, Reconciler, ReconcilerCommand};
use self::reservation::reservation_state::{Intent, ReservationCall};
use self::scheduler::dispatcher::Dispatcher;
use self::scheduler::pacing::{CallKind, Pacing};
use self::scheduler::rounds::Rounds;
use self::session::Session;
use self::session::attempt::{
    Attempt, NewAttempt, SessionRequest, derive_missing_keys, prepare_attempts, verify_attempts,
};
use self::session::erasure::Erasure;
use self::session::explanation::Explanation;
use self::session::lookup::Lookup;
use self::session::unknown_tree::{UnknownTreeReservation, UnknownTreeSession};
use self::task::{Command, Commands, Counter, Event as TaskEvent, Task, TreeCommand};
use self::task_table::{PendingCall, TaskTable};
use self::timer_batches::TimerBatches;

/// How long after start-up a child that supplies no nonces keeps the coordinator unready. Later
/// [`Connectivity`] decides, since other trees and all recorded sessions still work.
const STARTUP_GRACE_PERIOD: Duration = Duration::from_secs(10);

/// Who receives the result of a store operation.
enum StoreCaller {
    Tasks { requesters: Requesters, added_keys: AddedKeys, write_count: usize, started_at: Instant },
    Reconciler,
    AbandonedAttempts,
    Driver(Box<dyn FnOnce(StoreResult) + Send>),
}

/// How a call is served.
enum Route {
    Answer(Answer),
    /// The task, its tree if it names one, and the bytes of its message and policy data.
    Task(Box<dyn Task>, TreeId, usize),
}

/// The arithmetic that awaits a job.
#[derive(Default)]
struct JobQueue {
    keys: Vec<(TaskId, Arc<SessionRequest>)>,
    preparations: Vec<(TaskId, AttemptId, NewAttempt)>,
    verifications: Vec<(TaskId, Box<Attempt>, Signed)>,
}

/// The state machine of one coordinator.
pub struct Coordinator {
    tasks: TaskTable,
    pacing: Pacing,
    batching: Batching<TaskId>,
    dispatcher: Dispatcher,
    store: StoreQueue,
    jobs: JobQueue,
    timers: TimerBatches,
    commands: Commands,
    detector: RollbackDetector<StoreCaller>,
    reconciler: Reconciler,
    /// The latest reading of the wall clock.
    unix_time: Option<(Instant, Duration)>,
    history: HistoryWrites,
    peers: PeerStatuses,
    connectivity: Connectivity,
    /// The times of the first and the latest `advance`.
    uptime: Option<(Instant, Instant)>,
    has_started_up: bool,
    is_store_ready: bool,
    is_draining: bool,
    /// Indexed by [`Counter`].
    counts: [u64; 5],
}

impl Coordinator {
    /// Creates a coordinator. `seed` must be fresh.
    pub fn new(config: CoordinatorConfig, seed: [u8; 32]) -> Result<Self, ConfigError> {
        let mut coordinator = Self {
            tasks: TaskTable::default(),
            pacing: Pacing::default(),
            batching: Batching::new(config.max_batch_delay),
            dispatcher: Dispatcher::new(&config.audit_key, seed),
            store: StoreQueue::default(),
            jobs: JobQueue::default(),
            timers: TimerBatches::default(),
            commands: Commands::new(),
            detector: RollbackDetector::new(hash_parts("nestsig/rollback-detector", &[&seed])),
            reconciler: Reconciler::default(),
            unix_time: None,
            history: HistoryWrites::new(hash_parts("nestsig/history", &[&seed])),
            peers: PeerStatuses::default(),
            connectivity: Connectivity::default(),
            uptime: None,
            has_started_up: false,
            is_store_ready: true,
            is_draining: false,
            counts: [0; 5],
        };
        coordinator.reconfigure(config)?;
        Ok(coordinator)
    }

    /// Applies `config` to later calls. On an error nothing changes.
    pub fn reconfigure(&mut self, config: CoordinatorConfig) -> Result<(), ConfigError> {
        let (max_batch_delay, store_config) = (config.max_batch_delay, config.store.clone());
        self.dispatcher.configure(config)?;
        self.detector.configure(store_config);
        self.batching.max_delay = max_batch_delay;
        Ok(())
    }

    /// Adds the names and top nodes of trees that an earlier process had, oldest first. They sign nothing,
    /// but a repeat is compared with its record under them.
    pub fn add_former_trees(
        &mut self,
        former_trees: impl IntoIterator<Item = (Arc<str>, nestsig_musig::GroupKey)>,
    ) {
        let trees = Arc::make_mut(&mut self.dispatcher.trees);
        former_trees.into_iter().for_each(|(name, key)| trees.add_former_key(name, key));
    }

    /// Removes the trees whose names fail `is_kept`, and keeps the links to their children.
    pub fn retain_trees(&mut self, is_kept: impl Fn(&str) -> bool) {
        self.dispatcher.trees = Arc::new(self.dispatcher.trees.filter_trees(is_kept));
    }

    /// Returns the status that the driver must send to the peer coordinators, every [`PEER_STATUS_INTERVAL`].
    pub fn create_peer_status(&self, now: Instant) -> Bytes {
        peers::create_status(self.batching.get_rate(now), &self.dispatcher.rounds.fanout)
    }

    /// Takes each peer's latest status, with its age. While the coordinator `has_peers`, which it assumes
    /// at first, they must confirm that a child is silent. While it `has_silent_peer`, the store counts a
    /// coordinator whose status is overdue or has never arrived.
    pub fn set_peer_statuses(
        &mut self,
        now: Instant,
        has_peers: bool,
        has_silent_peer: bool,
        statuses: Vec<(Duration, Bytes)>,
    ) {
        self.dispatcher.rounds.fanout.set_has_peers(has_peers);
        self.dispatcher.rounds.fanout.set_tags_of_peers(
            now,
            peers::collect_replica_tags(now, &statuses),
            has_silent_peer,
        );
        self.batching.peer_rate = self.peers.set_statuses(now, statuses);
        self.pacing.has_busy_peer = self.batching.peer_rate >= 1.0;
    }

    /// Tells the time since the Unix epoch, by which coordinators align their batches and date their records.
    pub fn set_wall_clock(&mut self, now: Instant, unix_time: Duration) {
        self.batching.set_wall_clock(now, unix_time);
        self.unix_time = Some((now, unix_time));
        self.detector.set_unix_time(unix_time);
    }

    /// Lets `executor` call the responders of large batches.
    pub fn set_answer_executor(&mut self, executor: AnswerExecutor) {
        self.tasks.answers.executor = Some(executor);
    }

    /// Sets whether the store expects operations to succeed. While it does not, calls are rejected
    /// at once, so that clients turn to another coordinator.
    pub fn set_store_ready(&mut self, is_ready: bool) {
        self.is_store_ready = is_ready;
    }

    /// Sets whether a store that is not ready still serves reads. Recorded answers are then returned.
    pub fn set_store_read_only(&mut self, is_read_only: bool) {
        self.dispatcher.is_store_read_only = is_read_only;
    }

    /// Takes the result of the [`StoreEffect`] with `id`.
    pub fn finish_store_request(
        &mut self,
        now: Instant,
        id: u64,
        result: Result<Response, StoreError>,
    ) {
        self.detector.finish_request(now, id, result);
    }

    /// Runs `operation` for the driver. Its result passes the same checks as an answer.
    pub fn submit_store_operation(
        &mut self,
        operation: StoreOperation,
        respond: impl FnOnce(StoreResult) + Send + 'static,
    ) {
        self.detector.submit_operation(StoreCaller::Driver(Box::new(respond)), operation, None);
    }

    /// Fails unless `caller` may now list the sessions of `tree`, which may be a removed one.
    pub fn check_listing(&self, caller: &Caller, tree: &str) -> Result<(), CallError> {
        self.check_availability()?;
        let trees = &self.dispatcher.trees;
        match trees.find_tree_key(tree) {
            Some(_) => trees::check_tree_access(caller, tree),
            None => trees.find_tree(caller, tree).map(drop),
        }
    }

    /// Returns what is known of the store and its witnesses.
    pub fn get_store_status(&self) -> StoreStatus {
        self.detector.get_status()
    }

    /// Returns whether the store's witnesses accept it, and answer promptly.
    pub fn is_store_witnessed(&self) -> bool {
        self.detector.is_ready()
    }

    /// Sets whether a store that has no witnesses yet may get them.
    pub fn set_first_start(&mut self, first_start: FirstStart) {
        self.detector.set_first_start(first_start);
    }

    /// Accepts that the store may lack confirmed records, and returns its new branch. Only for an operator's command.
    pub fn begin_store_recovery(&mut self, options: RecoveryOptions) -> Result<u64, String> {
        self.detector.begin_recovery(options)
    }

    /// Accepts or rejects a client's call. `request.respond` is called once, by the timeout,
    /// which counts from `received_at`.
    pub fn submit(&mut self, received_at: Instant, request: Request) {
        let Request { call, caller, connection_id, timeout, respond, log_result } = request;
        if let Err(error) =
            validation::validate_call(&call, timeout).and_then(|()| self.check_availability())
        {
            return self.tasks.send_answer(respond, Err(error), Vec::new());
        }
        let session_hash = match &call {
            Call::Sign(call) => (self.dispatcher.trees.find_tree_key(&call.tree))
                .map(|tree_key| self.tasks.hash_session(&call.session_id, &tree_key)),
            _ => None,
        };
        let ask_index = self.detector.record_call(connection_id, call.get_id().unwrap_or_default());
        let is_nonce_query = matches!(call, Call::GetNonce { .. });
        let kind = CallKind::from_call(&call);
        let (client, deadline) = (caller.name.clone(), received_at + timeout);
        let round_deadline = received_at + compute_tree_timeout(timeout);
        let unix_time =
            self.unix_time.map_or(Duration::ZERO, |(set_at, time)| time + (received_at - set_at));
        let origin = Origin { caller, opened_at: received_at, unix_time, round_deadline };
        if session_hash.is_some() {
            self.dispatcher.stall_traces.record_session(&origin);
        }
        let result = match self.route_call(call, origin, log_result) {
            Ok(Route::Task(task, tree_id, bytes)) => {
                if let Some(permit) = self.tasks.memory.acquire_permit(client, tree_id, bytes) {
                    let call = PendingCall { respond, connection_id, deadline, is_nonce_query };
                    return match self.tasks.insert_task(task, call, permit, session_hash, ask_index)
                    {
                        (id, false) => {
                            if self.pacing.admit_call(received_at, id, kind, connection_id, timeout)
                            {
                                self.batching.push_call(received_at, id)
                            }
                        }
                        (id, true) => self.queue_events([id], || TaskEvent::Queued),
                    };
                }
                let message =
                    "this client and tree have used up their share of the memory for pending calls";
                Err(CallError::new(ErrorCode::Overloaded, message))
            }
            Ok(Route::Answer(answer)) => Ok(answer),
            Err(error) => Err(error),
        };
        self.tasks.send_answer(respond, result, Vec::new());
    }

    /// Records the results of the tasks whose [`ResultLogger`] has made their lines durable.
    pub fn record_logged_results(&mut self, now: Instant, task_ids: Vec<TaskId>) {
        self.queue_events(task_ids, || TaskEvent::ResultLogged);
        self.deliver_queued_events(now);
    }

    /// Returns whether its links let it sign in no tree, while those of a peer do. Clients should avoid it.
    pub fn is_isolated(&self) -> bool {
        self.connectivity == Connectivity::Isolated
    }

    /// Ends the calls of a closed connection that only wait for another call's session. Its other
    /// calls run on, so that a repeat finds their outcomes.
    pub fn cancel_repeats(&mut self, connection_id: u64) {
        self.tasks.cancel_followers(connection_id);
    }

    fn can_record(&self) -> bool {
        self.is_store_ready && self.detector.is_ready()
    }

    fn check_availability(&self) -> Result<(), CallError> {
        let message = if self.is_draining {
            "the coordinator is shutting down".into()
        } else if let Some(cause) = self.detector.get_state().describe_failure() {
            format!("this coordinator's record store is unavailable, because {cause}")
        } else if !self.is_store_ready && !self.dispatcher.is_store_read_only {
            "this coordinator's record store is unavailable".into()
        } else {
            return Ok(());
        };
        Err(CallError::new(ErrorCode::Overloaded, message))
    }

    fn route_call(
        &self,
        call: Call,
        origin: Origin,
        log_result: Option<ResultLogger>,
    ) -> Result<Route, CallError> {
        let (trees, replicas) = (&self.dispatcher.trees, self.dispatcher.rounds.fanout.replicas());
        let find_tree = |name: &str| trees.find_tree(&origin.caller, name);
        let route_task = |task| Route::Task(task, 0, 0);
        let route_reservation = |origin, id: String, intent| {
            route_task(Box::new(ReservationCall::new(origin, &id, intent, trees.clone())))
        };
        Ok(match call {
            Call::GetKey { tree, selector } => {
                Route::Answer(Answer::Key(find_tree(&tree)?.key.derive_key(&selector)?))
            }
            Call::GetFundingKey { tree, channel } => {
                Route::Answer(Answer::Key(find_tree(&tree)?.key.derive_funding_key(channel)?))
            }
            Call::GetNonceEpoch { tree } => {
                // A reservation is lost with its record.
                let loss_id = self.detector.get_closure().map_or(&[][..], |closure| &closure.id);
                Route::Answer(Answer::NonceEpoch(
                    replicas.combine_epochs(loss_id, &find_tree(&tree)?.child_ids),
                ))
            }
            Call::GetStatus => {
                let statuses = trees.list_trees(&origin.caller).map(|tree| TreeStatus {
                    name: tree.name.to_string(),
                    key: tree.key.key(),
                    children: (tree.child_ids.iter())
                        .map(|child_id| self.dispatcher.describe_child(origin.opened_at, *child_id))
                        .collect(),
                });
                Route::Answer(Answer::Status(statuses.collect()))
            }
            Call::Sign(call) => {
                let tree = match find_tree(&call.tree) {
                    Err(rejection) if !trees.contains_tree(&call.tree) => {
                        let payload_bytes = call.count_payload_bytes() + call.tree.len();
                        let task =
                            UnknownTreeSession::new(origin.caller, trees.clone(), call, rejection);
                        return Ok(Route::Task(Box::new(task), 0, payload_bytes));
                    }
                    result => result?,
                };
                let (tree_id, payload_bytes) = (tree.id, call.count_payload_bytes());
                // A top-level child that signs once would leave its reply with a coordinator that may have no store.
                let may_speculate = call.nonce_id.is_some()
                    && !tree.child_ids.iter().any(|id| replicas.consumes_reserved_nonces(*id));
                let request = SessionRequest::new(call, tree, origin);
                let session = Session::new(request, trees.clone(), may_speculate, log_result);
                Route::Task(Box::new(session), tree_id, payload_bytes)
            }
            Call::ReserveNonce { nonce_id, tree, channel } => {
                let tree = match find_tree(&tree) {
                    Err(rejection) if !trees.contains_tree(&tree) => {
                        let (caller, trees, payload_bytes) =
                            (origin.caller, trees.clone(), tree.len());
                        let task = UnknownTreeReservation {
                            caller,
                            trees,
                            nonce_id,
                            tree_name: tree,
                            channel,
                            rejection,
                            repeat: None,
                        };
                        return Ok(Route::Task(Box::new(task), 0, payload_bytes));
                    }
                    result => result?,
                };
                let tree_id = tree.id;
                Route::Task(Box::new(Reserving::new(origin, &nonce_id, tree, channel)), tree_id, 0)
            }
            Call::GetSession { session_id } => {
                route_task(Box::new(Lookup::new(origin.caller, trees.clone(), session_id)))
            }
            Call::LookUpRequest(call) => {
                let payload_bytes = call.count_payload_bytes() + call.tree.len();
                let lookup = Lookup::for_request(origin, trees.clone(), call)?;
                Route::Task(Box::new(lookup), 0, payload_bytes)
            }
            Call::ExplainSession { session_id } => {
                route_task(Box::new(Explanation { caller: origin.caller, session_id }))
            }
            Call::EraseSession { session_id } => {
                route_task(Box::new(Erasure::new(origin, session_id)))
            }
            Call::ListNonces { tree, page_token } => {
                let tree = find_tree(&tree)?;
                let tree_id = tree.id;
                Route::Task(Box::new(NonceListing::new(origin, tree, page_token)), tree_id, 0)
            }
            Call::GetNonce { nonce_id } => route_reservation(origin, nonce_id, Intent::Query),
            Call::ReleaseNonce { nonce_id } => route_reservation(origin, nonce_id, Intent::Release),
        })
    }

    /// Passes `event` to the task `id`, and then every event that follows from it.
    fn deliver_event(&mut self, now: Instant, id: TaskId, event: TaskEvent) {
        self.run_task(now, id, event);
        self.deliver_queued_events(now);
    }

    fn queue_events(&mut self, ids: impl IntoIterator<Item = TaskId>, create: fn() -> TaskEvent) {
        self.dispatcher.rounds.events.extend(ids.into_iter().map(|id| (id, create())));
    }

    /// Returns whether there was an event.
    fn deliver_queued_events(&mut self, now: Instant) -> bool {
        let has_events = !self.dispatcher.rounds.events.is_empty();
        while let Some((id, event)) = self.dispatcher.rounds.events.pop_front() {
            self.run_task(now, id, event);
        }
        has_events
    }

    fn run_task(&mut self, now: Instant, id: TaskId, event: TaskEvent) {
        let Some(task) = self.tasks.get_recipient(now, id, &event) else {
            if let TaskEvent::Granted(nonces, _) | TaskEvent::Prepared(_, nonces) = event {
                self.dispatcher.execute_command(now, id, TreeCommand::ReturnNonces(nonces));
            }
            return;
        };
        let mut commands = std::mem::take(&mut self.commands);
        let result = task.handle_event(now, event, &mut commands).transpose();
        commands.drain(..).for_each(|command| self.execute_command(now, id, command));
        self.commands = commands;
        if let Some(result) = result {
            self.dispatcher.rounds.slots.release_slots(now, id, usize::MAX);
            let followers = self.tasks.finish_task(id, result);
            self.queue_events(followers, || TaskEvent::Started { has_waited: true });
        }
    }

    fn execute_command(&mut self, now: Instant, id: TaskId, command: Command) {
        match command {
            Command::Tree(command) => self.dispatcher.execute_command(now, id, command),
            Command::Store(request) => self.store.push_request(id, request),
            Command::SetTimer(due_at) if due_at <= now => {
                self.queue_events([id], || TaskEvent::TimerFired)
            }
            Command::SetTimer(due_at) => self.timers.insert_timer(due_at, Duration::ZERO, id),
            Command::DeriveKey(request) => self.jobs.keys.push((id, request)),
            Command::Prepare(attempt) => {
                let attempt_id = attempt.id.unwrap_or_else(|| self.dispatcher.draw_attempt_id());
                self.counts[Counter::Attempts as usize] += 1;
                self.tasks.record_attempt(id, attempt_id);
                self.jobs.preparations.push((id, attempt_id, attempt));
            }
            Command::Verify(attempt, signed) => {
                self.dispatcher.rounds.slots[Stage::Arithmetic].add_load(now, 1);
                self.jobs.verifications.push((id, attempt, signed));
            }
            Command::LogResult(log_result) => log_result(id, self.tasks.get_attempt_ids(id)),
            Command::Answer(result) => self.tasks.answer_call(id, *result),
            Command::ShareCulprit(culprit) => self.tasks.share_culprit(id, culprit),
            Command::SetCulprits(culprits) => self.tasks.set_culprits(id, culprits),
            Command::Count(counter) => self.counts[counter as usize] += 1,
        }
    }

    /// Ends, grants and starts rounds. Returns whether that may have caused further work.
    fn advance_rounds(&mut self, now: Instant) -> bool {
        let ratio = self.batching.peer_rate / self.batching.get_rate(now).max(1.0);
        self.dispatcher.rounds.fanout.set_peer_rate_ratio(ratio);
        let record_latency = |latency| self.batching.record_attempt_latency(latency);
        self.dispatcher.rounds.collect_rounds(now, record_latency);
        self.deliver_queued_events(now);
        self.dispatcher.serve_waiters(now);
        let has_events = self.deliver_queued_events(now);
        self.dispatcher.hedge_timers.drop_unneeded(|id| self.tasks.contains_task(id));
        self.dispatcher.fire_hedge_timers(now, !self.jobs.preparations.is_empty());
        let has_released =
            self.dispatcher.rounds.release_rounds(now, || self.batching.compute_interval(now));
        self.deliver_queued_events(now)
            || has_released
            || has_events
            || self.dispatcher.rounds.fanout.has_finished_round()
    }

    fn advance_reconciler(&mut self, now: Instant) {
        let (reconciler, dispatcher) = (&mut self.reconciler, &mut self.dispatcher);
        if dispatcher.rounds.fanout.take_relist_request() {
            reconciler.request_pass(now);
        }
        loop {
            while let Some(page) = dispatcher.rounds.fanout.pop_merged_page() {
                let label_key = dispatcher.label_key.as_ref();
                match dispatcher.pending_pages.finish_page(&page, label_key) {
                    Some(event) => dispatcher.rounds.events.push_back(event),
                    None => {
                        reconciler.handle_page(now, page, |entry| label_key?.open_own_label(entry))
                    }
                }
            }
            match reconciler.pop_command(now) {
                None => return,
                Some(ReconcilerCommand::List { range, ref excluded_peers }) => {
                    let deadline = now + PAGE_TIMEOUT;
                    let purpose = ListPurpose::Reconciliation { excluded_peers };
                    let query = ListQuery { deadline, range, omits_open_links: false, purpose };
                    dispatcher.rounds.fanout.start_listing(now, query);
                }
                Some(ReconcilerCommand::Store(operation)) => {
                    self.detector.submit_operation(StoreCaller::Reconciler, operation, None)
                }
                Some(ReconcilerCommand::Cancel { tree_key, attempt_id }) => {
                    let tree =
                        tree_key.and_then(|key| dispatcher.trees.get_tree_by_key(&key)).cloned();
                    let command = TreeCommand::Cancel(tree, attempt_id);
                    dispatcher.execute_command(now, TaskId::default(), command);
                }
            }
        }
    }

    fn submit_store_operations(&mut self, now: Instant) {
        while let Some((mut operation, requesters)) =
            self.store.pop_operation(self.tasks.count_calls() == 0)
        {
            let is_write = matches!(operation, StoreOperation::Write(_));
            let write_count = if is_write { requesters.count_requests() } else { 0 };
            self.dispatcher.rounds.slots[Stage::Recording].add_load(now, write_count as isize);
            let ask_indexes =
                requesters.iterate_tasks().filter_map(|(id, _)| self.tasks.get_ask_index(id));
            let ask_index = ask_indexes.max().unwrap_or_default();
            let added_keys = self.history.extend_operation(&mut operation);
            let caller =
                StoreCaller::Tasks { requesters, added_keys, write_count, started_at: now };
            self.detector.submit_operation(caller, operation, Some(ask_index));
        }
        if let Some(operation) = self.dispatcher.rounds.abandoned_attempts.pop_operation(now) {
            self.detector.submit_operation(StoreCaller::AbandonedAttempts, operation, None);
        }
        if let Some(operation) = self.history.pop_index_write() {
            self.submit_store_operation(operation, drop);
        }
    }

    fn deliver_store_results(&mut self, now: Instant) {
        self.detector.update_results(now);
        if let Some(settings) = self.detector.get_settings()
            && !self.dispatcher.label_key.as_ref().is_some_and(|key| key.is_for_branch(settings))
        {
            self.dispatcher.label_key = Some(LabelKey::new(&self.dispatcher.audit_key, settings));
            // An accepted loss ends reservations, and an earlier pass could open no label.
            self.reconciler.request_pass(now);
        }
        while let Some((caller, mut result)) = self.detector.pop_result() {
            let (requesters, write_count, started_at) = match caller {
                StoreCaller::Tasks { requesters, added_keys, write_count, started_at } => {
                    self.history.strip_result(added_keys, &mut result);
                    (requesters, write_count, started_at)
                }
                StoreCaller::Reconciler => {
                    self.reconciler.handle_store_result(now, result);
                    continue;
                }
                StoreCaller::AbandonedAttempts => {
                    self.dispatcher.rounds.cancel_abandoned_attempts(now, result);
                    continue;
                }
                StoreCaller::Driver(respond) => {
                    respond(result);
                    continue;
                }
            };
            self.tasks.answers.expect_answers(write_count);
            if write_count > 0 {
                let window = &mut self.dispatcher.rounds.slots[Stage::Recording];
                window.record_deliveries(now, write_count, now - started_at);
                window.add_load(now, -(write_count as isize));
            }
            for (id, key) in requesters.iterate_tasks() {
                if self.detector.is_withheld(key) {
                    self.tasks.withhold_result(id);
                } else if self.detector.is_closed_reservation(key) {
                    self.tasks.mark_closed_reservation(id);
                }
            }
            let is_expired = |key: &[u8]| self.detector.is_expired(key);
            for (id, reply) in self.store.handle_result(requesters, result, is_expired) {
                self.deliver_event(now, id, TaskEvent::Stored(reply));
            }
        }
    }

    fn start_jobs(&mut self, actions: &mut Vec<Action<Self>>) {
        let (JobQueue { keys, preparations, verifications }, dispatcher) =
            (&mut self.jobs, &mut self.dispatcher);
        start_batch_jobs(
            preparations,
            actions,
            prepare_attempts,
            |this, now, (id, _, new), attempt| {
                this.deliver_event(now, id, TaskEvent::Prepared(attempt, new.nonces))
            },
        );
        start_batch_jobs(
            verifications,
            actions,
            verify_attempts,
            |this, now, (id, attempt, signed), result| {
                let window = &mut this.dispatcher.rounds.slots[Stage::Arithmetic];
                window.record_deliveries(now, 1, now - attempt.request.origin.opened_at);
                window.add_load(now, -1);
                match result {
                    Ok(outcome) => this.run_task(now, id, TaskEvent::Verified(Box::new(outcome))),
                    Err(peers) => {
                        this.dispatcher.rounds.reject_signatures(now, id, &attempt, &signed, &peers)
                    }
                }
                this.deliver_queued_events(now);
            },
        );
        start_batch_jobs(
            keys,
            actions,
            |batch| {
                derive_missing_keys(batch.iter().map(|(_, request)| &**request));
                vec![(); batch.len()]
            },
            |this, now, (id, _), ()| this.deliver_event(now, id, TaskEvent::KeyDerived),
        );
        start_batch_jobs(
            &mut dispatcher.rounds.commitments,
            actions,
            aggregate_commitments,
            |this, now, (id, item), result| {
                let window = &mut this.dispatcher.rounds.slots[Stage::Arithmetic];
                window.record_deliveries(now, 1, Duration::ZERO);
                let (result, is_store_ready) = (Box::new((item, result)), this.can_record());
                this.deliver_event(now, id, TaskEvent::Committed { result, is_store_ready })
            },
        );
        let audit_key = dispatcher.audit_key.clone();
        start_batch_jobs(
            &mut dispatcher.rounds.holder_failures,
            actions,
            move |batch| reservation::holder_failure::open_reports(batch, &audit_key),
            |this, now, (id, failure), suspicion| {
                this.dispatcher.finish_holder_failure(now, id, &failure, suspicion);
                this.deliver_queued_events(now);
            },
        );
        let audit_key = dispatcher.audit_key.clone();
        let open_reports = move |batch: &[(TaskId, Inquiry)]| {
            batch.iter().map(|(_, inquiry)| inquiry.open_report(&audit_key)).collect()
        };
        start_batch_jobs(
            &mut dispatcher.rounds.finished_traces,
            actions,
            open_reports.clone(),
            |this, _, (id, _), suspicion: Option<_>| {
                suspicion.into_iter().for_each(|found| this.dispatcher.finish_trace(id, found))
            },
        );
        start_batch_jobs(
            &mut dispatcher.inquiries,
            actions,
            open_reports,
            |this, now, (id, inquiry), suspicion| {
                this.dispatcher.finish_inquiry(now, id, &inquiry, suspicion);
                this.deliver_queued_events(now);
            },
        );
    }
}

impl StateMachine for Coordinator {
    type Effect = StoreEffect;

    fn handle_event(&mut self, now: Instant, event: Event) {
        let Some(event) = self.detector.intercept_event(event) else { return };
        self.dispatcher.rounds.fanout.handle_event(now, event);
    }

    fn advance(&mut self, now: Instant, actions: &mut Vec<Action<Self>>) {
        let started_at = self.uptime.map_or(now, |(started_at, _)| started_at);
        self.uptime = Some((started_at, now));
        self.deliver_store_results(now);
        self.tasks.answers.flush_batch();
        let Dispatcher { trees, rounds: Rounds { fanout, .. }, .. } = &mut self.dispatcher;
        self.has_started_up = self.has_started_up
            || now - started_at >= STARTUP_GRACE_PERIOD
            || fanout.is_supplied(now, trees.get_child_ids());

        fanout.update_state(now, actions);
        while let Some(ids) = self.pacing.pop_due_calls(now) {
            ids.into_iter().for_each(|id| self.batching.push_call(now, id));
        }
        for id in self.batching.take_batch(now) {
            self.run_task(now, id, TaskEvent::Started { has_waited: false });
        }
        while let Some(ids) = self.timers.pop_due_batch(now) {
            self.queue_events(ids, || TaskEvent::TimerFired);
        }
        // Rounds end before waiting calls, and those before their deadlines, so that each outer timeout
        // already knows the culprits.
        while self.advance_rounds(now) {}
        self.tasks.expire_calls(
            now,
            || self.dispatcher.rounds.list_waits(),
            |request, leader| self.dispatcher.find_repeat_culprit(now, request, leader),
        );
        self.timers.drop_unneeded(|id| self.tasks.contains_task(id));
        self.advance_reconciler(now);
        self.deliver_queued_events(now);

        let fanout = &mut self.dispatcher.rounds.fanout;
        let has_missed_tick = fanout.run_heartbeats(now, self.peers.has_missing_replica(now));
        if has_missed_tick {
            self.peers.report_statuses(now, fanout);
        }
        if has_missed_tick || self.connectivity != Connectivity::Sufficient {
            self.connectivity = Connectivity::assess_links(
                now,
                &self.dispatcher.trees,
                fanout.replicas(),
                &self.peers,
            );
        }
        fanout.flush_links(now, true, actions);
        self.submit_store_operations(now);
        self.detector.flush(now, actions);
        self.start_jobs(actions);
        // An operation has failed without a request.
        if self.detector.has_results() {
            self.advance(now, actions);
        }
    }

    fn get_next_timeout(&self) -> Option<Instant> {
        let timeouts = [
            self.dispatcher.get_next_timeout(),
            self.tasks.get_next_timeout(),
            self.pacing.get_next_timeout(),
            self.batching.get_next_timeout(),
            self.timers.get_next_timeout(),
            self.detector.get_next_timeout(),
            self.reconciler.get_next_timeout(),
        ];
        timeouts.into_iter().flatten().min()
    }

    fn is_ready(&self) -> bool {
        self.connectivity == Connectivity::Sufficient
            && self.has_started_up
            && self.can_record()
            && !self.is_draining
    }

    fn begin_shutdown(&mut self, _now: Instant) {
        self.is_draining = true;
    }

    fn is_idle(&self) -> bool {
        self.tasks.is_empty()
    }

    fn collect_metrics(&self, metrics: &mut Vec<Metric>) {
        let sessions = ("sessions_total", "Sessions that ran on this coordinator.");
        let counters = [
            (sessions, Some("signed")),
            (sessions, Some("failed")),
            (
                ("lost_reservations_total", "Reservations that a query or a session found lost."),
                None,
            ),
            (("attempts_total", "Attempts, including hedges and retries."), None),
            (("hedges_total", "Attempts started while another was in flight."), None),
        ];
        for (((name, help), outcome), count) in counters.into_iter().zip(self.counts) {
            let mut metric = Metric::new(name, help, count as f64);
            metric.labels.extend(outcome.map(|outcome| ("outcome", outcome.into())));
            metrics.push(metric);
        }
        self.tasks.collect_metrics(metrics);
        self.detector.collect_metrics(metrics);
        self.reconciler.collect_metrics(metrics);
        if let Some((_, now)) = self.uptime {
            self.dispatcher.collect_metrics(now, metrics);
        }
    }
}
