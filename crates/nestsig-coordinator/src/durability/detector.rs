//! Runs the operations on the store, and withholds each result until the witnesses have checked it.

use std::collections::{BTreeMap, VecDeque};
use std::mem::discriminant;
use std::sync::Arc;
use std::time::{Duration, Instant};

use nestsig_chain::{
    Advance, Closure, ClusterVersion, Heads, Phase, Position, Settings, compute_quorum_size,
};
use nestsig_records::records::{ReservationRecord, SessionRecord, StoredRecord};
use nestsig_signer_core::hash::hash_parts;
use nestsig_store::{
    Change, Configuration, Read, Request, Response, Snapshot, StoreError, Values, Write,
};
use nestsig_wire::machine::{Action, Event, Metric, StateMachine};

use super::closure::is_closed;
use super::history::History;
use super::intent_log::{IntentLog, SentIntent};
use super::invalidation::{DiscardedRecords, Invalidation};
use super::operation::{Freshness, PendingResult, is_expired, omit_closed_keys};
use super::recovery::{RecoveryEnd, begin_recovery, finish_recovery};
use super::transitions::{Transitions, create_configuration};
use super::witness_links::{ReplyIndex, RequestIndex, WitnessLinks};
use super::{
    EXPIRED_VALUE, FirstStart, RecoveryOptions, StoreOperation, StoreResult, StoreState,
    StoreStatus, StoreWitnessConfig,
};

/// The store is checked this often even without calls.
const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// The pause after a check, or a change of the settings, that the store has failed.
const RETRY_INTERVAL: Duration = Duration::from_millis(50);
/// While a result has awaited the witnesses for this long, clients are told to use another coordinator.
const STALL_DURATION: Duration = Duration::from_millis(500);
/// Likewise while the store has returned no snapshot for this long after the start of a check.
const STORE_STALL_DURATION: Duration = Duration::from_millis(1500);
/// Once a result has awaited the witnesses for this long, operations fail until a check passes.
const WITNESS_TIMEOUT: Duration = Duration::from_secs(2);

/// A request that the driver must run on the record store. It passes the result to
/// [`Coordinator::finish_store_request`](crate::Coordinator::finish_store_request).
#[derive(Debug)]
pub struct StoreEffect {
    /// Names the request in that call.
    pub id: u64,
    /// What to do.
    pub request: Request,
}

/// When an operation of the detector itself starts next. Only one of each kind is in progress.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Schedule {
    Due,
    At(Instant),
    Running,
}

impl Schedule {
    fn is_due(self, now: Instant) -> bool {
        self == Self::Due || matches!(self, Self::At(time) if time <= now)
    }

    fn make_due(&mut self) {
        if *self != Self::Running {
            *self = Self::Due;
        }
    }
}

/// Who receives a result that the witnesses have checked.
enum Recipient<Caller> {
    Caller(Caller),
    IntentLog,
}

/// Why an operation runs.
enum Purpose<Caller> {
    Caller(Recipient<Caller>),
    /// A read without keys. It finds out the store's state, and brings the history up to date.
    Check,
    /// A change of the settings. The check that follows tells whether it has applied.
    Transition,
    /// A step that precedes the end of a recovery, which has this change of the settings.
    Invalidation(Box<(Invalidation, Configuration)>),
}

struct Operation<Caller> {
    purpose: Purpose<Caller>,
    operation: StoreOperation,
    /// The first request that followed the arrival of each of its calls.
    ask_index: RequestIndex,
    /// Whether a client may learn its result.
    is_answer: bool,
    /// The intent of each of its runs.
    intents: Vec<SentIntent>,
}

impl<Caller> Operation<Caller> {
    fn new(purpose: Purpose<Caller>, operation: StoreOperation, ask_index: RequestIndex) -> Self {
        Self { purpose, operation, ask_index, is_answer: false, intents: Vec::new() }
    }
}

struct RunningOperation<Caller> {
    operation: Operation<Caller>,
    since: Heads,
    first_later_reply: ReplyIndex,
    closed_indexes: Vec<usize>,
    has_intent: bool,
}

struct WaitingOperation<Caller> {
    operation: Operation<Caller>,
    result: PendingResult,
    is_fresh: bool,
    /// The request that proposes its checkpoint, until a check has followed the replies to that.
    proposal_index: Option<RequestIndex>,
    started_at: Instant,
}

/// What happens next to a [`WaitingOperation`].
enum Step {
    Wait,
    Repeat,
    Release,
    Refuse(String),
}

/// Detects a store that is an older copy or a fork. `Caller` identifies who receives a result.
pub(crate) struct RollbackDetector<Caller> {
    config: StoreWitnessConfig,
    owner: Arc<str>,
    seed: [u8; 32],
    unix_time_ms: u64,
    state: StoreState,
    history: History,
    links: WitnessLinks,
    first_start: FirstStart,
    transitions: Transitions,
    intent_log: IntentLog,
    discarded: DiscardedRecords,
    /// Whether a snapshot of the history's chain was fresh. An unchecked copy must not advance a lagging witness.
    may_propose: bool,
    /// The latest time in the ID of a record that a result had, here or at a witness.
    latest_id_time_ms: u64,
    /// The latest state that such a result came from.
    latest_answer: Position,
    queued: VecDeque<Operation<Caller>>,
    running: BTreeMap<u64, RunningOperation<Caller>>,
    waiting: Vec<WaitingOperation<Caller>>,
    finished: VecDeque<(Recipient<Caller>, StoreResult)>,
    next_effect_id: u64,
    /// Whether a reply or a snapshot has arrived since `waiting` was last examined.
    has_news: bool,
    is_stalled: bool,
    /// The start of the first check after the latest snapshot.
    store_wait_started_at: Option<Instant>,
    is_store_stalled: bool,
    next_check: Schedule,
    next_transition: Schedule,
}

impl<Caller> RollbackDetector<Caller> {
    /// `seed` must be fresh.
    pub(crate) fn new(seed: [u8; 32]) -> Self {
        Self {
            config: StoreWitnessConfig::default(),
            owner: "".into(),
            seed,
            unix_time_ms: 0,
            state: StoreState::Unchecked,
            history: History::default(),
            links: WitnessLinks::new(hash_parts("nestsig/store-challenge", &[&seed])),
            first_start: FirstStart::Allowed,
            transitions: Transitions::default(),
            intent_log: IntentLog::new(hash_parts("nestsig/intent-seed", &[&seed])),
            discarded: DiscardedRecords::default(),
            may_propose: false,
            latest_id_time_ms: 0,
            latest_answer: Position::default(),
            queued: VecDeque::new(),
            running: BTreeMap::new(),
            waiting: Vec::new(),
            finished: VecDeque::new(),
            next_effect_id: 0,
            has_news: false,
            is_stalled: false,
            store_wait_started_at: None,
            is_store_stalled: false,
            next_check: Schedule::Due,
            next_transition: Schedule::Due,
        }
    }

    /// Applies `config`, whose names must not change.
    pub(crate) fn configure(&mut self, config: StoreWitnessConfig) {
        self.links.configure(&config.witnesses);
        (self.owner, self.config, self.has_news) = (config.format_owner(), config, true);
    }

    pub(crate) fn set_first_start(&mut self, first_start: FirstStart) {
        (self.first_start, self.has_news) = (first_start, true);
    }

    pub(crate) fn set_unix_time(&mut self, unix_time: Duration) {
        self.unix_time_ms = unix_time.as_millis() as u64;
    }

    /// Consumes the event of a witness's link, and returns any other.
    pub(crate) fn intercept_event(&mut self, event: Event) -> Option<Event> {
        if !WitnessLinks::owns_event(&event) {
            return Some(event);
        }
        self.links.handle_event(event);
        self.has_news = true;
        None
    }

    /// Notes the arrival of a call for `id`, and returns the `ask_index` of its operations.
    pub(crate) fn record_call(&mut self, connection_id: u64, id: &str) -> RequestIndex {
        self.links.record_call(connection_id, id)
    }

    /// Queues `operation`. Without an `ask_index` it is maintenance, and counts as a call that arrives now.
    pub(crate) fn submit_operation(
        &mut self,
        caller: Caller,
        operation: StoreOperation,
        ask_index: Option<RequestIndex>,
    ) {
        let is_answer = ask_index.is_some() || matches!(operation, StoreOperation::Write(_));
        let ask_index = ask_index.unwrap_or(self.links.get_next_request_index());
        let purpose = Purpose::Caller(Recipient::Caller(caller));
        self.queue_operation(Operation {
            is_answer,
            ..Operation::new(purpose, operation, ask_index)
        });
    }

    /// Commits a new branch, and returns its number. The store serves again once the witnesses have moved to it.
    pub(crate) fn begin_recovery(&mut self, options: RecoveryOptions) -> Result<u64, String> {
        if let StoreState::Unsupported(error) = self.state {
            return Err(format!("the store cannot be recovered, because {error}"));
        }
        if !self.history.is_loaded() || self.next_transition == Schedule::Running {
            return Err("the store cannot be read, or is being written; repeat the command".into());
        }
        let (owner, salt) = (self.owner.clone(), self.draw_salt());
        let configuration =
            begin_recovery(options, owner, salt, self.unix_time_ms, &self.history, &self.links)?;
        let branch = Settings::read_branch(Some(&configuration.settings));
        self.queue_transition(configuration);
        Ok(branch)
    }

    pub(crate) fn pop_result(&mut self) -> Option<(Caller, StoreResult)> {
        loop {
            match self.finished.pop_front()? {
                (Recipient::Caller(caller), result) => return Some((caller, result)),
                (Recipient::IntentLog, result) => {
                    let operation = self.intent_log.finish_operation(result.ok());
                    self.queue_log_operation(operation);
                }
            }
        }
    }

    pub(crate) fn get_state(&self) -> &StoreState {
        &self.state
    }

    /// Returns whether operations are expected to succeed without a long wait.
    pub(crate) fn is_ready(&self) -> bool {
        self.state == StoreState::Trusted && !self.is_stalled && !self.is_store_stalled
    }

    pub(crate) fn get_settings(&self) -> Option<&Settings> {
        self.history.get_settings().map(|settings| &**settings)
    }

    pub(crate) fn get_closure(&self) -> Option<&Closure> {
        self.history.get_settings()?.closure.as_ref()
    }

    /// Returns whether `key` can get no record. Only then can retention or a recovery have removed one that it had.
    pub(crate) fn is_expired(&self, key: &[u8]) -> bool {
        is_expired(self.history.get_horizon(), self.get_closure(), key)
    }

    /// Returns whether `key` is that of a reservation which an accepted loss may include.
    pub(crate) fn is_closed_reservation(&self, key: &[u8]) -> bool {
        key.first() == Some(&ReservationRecord::KEY_PREFIX) && is_closed(self.get_closure(), key)
    }

    /// Returns whether the session under `key` may have had an erasure that is lost.
    pub(crate) fn is_withheld(&self, key: &[u8]) -> bool {
        let is_pending = |closure: &&Closure| self.config.repeated_erasures != Some(closure.id);
        key.first() == Some(&SessionRecord::KEY_PREFIX)
            && is_closed(self.get_closure().filter(is_pending), key)
    }

    pub(crate) fn get_status(&self) -> StoreStatus {
        let (answering_ids, configured_count) = self.links.list_configured_ids();
        let quorum_size = compute_quorum_size(configured_count);
        // While the store cannot be read, only equal replies show a confirmation.
        let replies = || self.links.iterate_replies().map(|reply| &reply.checkpoint);
        let agreed =
            replies().find(|first| replies().filter(|other| other == first).count() >= quorum_size);
        let confirmed = agreed.filter(|agreed| agreed.supersedes(self.history.get_confirmed()));
        StoreStatus {
            confirmed: confirmed.unwrap_or(self.history.get_confirmed()).clone(),
            has_configured_quorum: answering_ids.len() >= quorum_size,
            discarded: self.discarded,
            state: self.state.clone(),
            is_loaded: self.history.is_loaded(),
            settings: self.history.get_settings().cloned(),
            are_settings_confirmed: self.history.are_settings_confirmed(),
            horizon: self.history.get_horizon(),
            witnessed: self.links.iterate_replies().map(|reply| reply.checkpoint.clone()).collect(),
            witness_ids: self.links.iterate_replies().map(|reply| reply.witness_id).collect(),
        }
    }

    /// Takes the result of the [`StoreEffect`] with `id`.
    pub(crate) fn finish_request(
        &mut self,
        now: Instant,
        id: u64,
        result: Result<Response, StoreError>,
    ) {
        let Some(running) = self.running.remove(&id) else { return };
        match result {
            Ok(Response::Values(values)) => self.finish_peek(running.operation, values),
            Ok(Response::Snapshot(snapshot)) => self.record_snapshot(now, running, snapshot),
            // The store was replaced, or has pruned those links. A check tells which.
            Err(StoreError::MissingLinks) => {
                self.require_check();
                self.queue_operation(running.operation);
            }
            Err(cause) => self.fail_operation(now, running.operation, cause),
        }
    }

    /// Releases the results that the replies and snapshots allow.
    pub(crate) fn update_results(&mut self, now: Instant) {
        if std::mem::take(&mut self.has_news) {
            self.update_confirmed();
            for waiting in std::mem::take(&mut self.waiting) {
                self.examine_operation(now, waiting);
            }
            self.plan_transition(now);
        }
        let wait = self.find_oldest_wait().map_or(Duration::ZERO, |started_at| now - started_at);
        self.is_stalled = wait >= STALL_DURATION;
        self.is_store_stalled =
            self.store_wait_started_at.is_some_and(|time| now >= time + STORE_STALL_DURATION);
        if wait >= WITNESS_TIMEOUT {
            let mut cause = self.links.describe_witnesses(
                self.get_own_settings().as_ref().map(|settings| &settings.witnesses),
            );
            if self.history.get_settings().is_none() {
                cause += "; a store's first start needs all of them, and a write";
                if let FirstStart::Delayed(reason) = &self.first_start {
                    cause = format!("{cause}; {reason}");
                }
            }
            self.set_state(now, StoreState::Unwitnessed(cause));
            self.next_check.make_due();
        }
    }

    /// Starts the queued operations, and sends the witnesses' requests.
    pub(crate) fn flush<M: StateMachine<Effect = StoreEffect>>(
        &mut self,
        now: Instant,
        actions: &mut Vec<Action<M>>,
    ) {
        if self.next_check.is_due(now) {
            self.next_check = Schedule::Running;
            self.store_wait_started_at.get_or_insert(now);
            let ask_index = self.links.get_next_request_index();
            let operation = StoreOperation::Read(Vec::new());
            self.queued.push_front(Operation::new(Purpose::Check, operation, ask_index));
            if self.state != StoreState::Trusted {
                self.links.redial_witnesses(actions);
            }
        }
        if self.state == StoreState::Trusted {
            let commit_count = self.history.get_checkpoint().heads.count_commits();
            let operation = self.intent_log.start_operation(now, commit_count);
            self.queue_log_operation(operation);
        }
        for operation in std::mem::take(&mut self.queued) {
            if self.state == StoreState::Trusted || !matches!(operation.purpose, Purpose::Caller(_))
            {
                actions.push(Action::Effect(self.start_operation(operation)));
            } else {
                self.queued.push_back(operation);
            }
        }
        let (settings, history) = (self.get_own_settings(), &self.history);
        let origin = settings.as_ref().and_then(|settings| match &settings.phase {
            Phase::Recovering { origin, .. } => Some(origin.fingerprint),
            Phase::Active | Phase::Restored { .. } => None,
        });
        let create_request = || {
            let has_proposal = history.is_loaded() && (self.may_propose || origin.is_some());
            let request = Advance {
                confirmed: history.get_confirmed().clone(),
                confirmed_witnesses: history.get_confirmed_witnesses().clone(),
                proposal: has_proposal.then(|| history.create_proposal()),
                latest_id_time_ms: self.latest_id_time_ms,
                latest_answer: self.latest_answer,
                origin: origin.unwrap_or_default(),
                ..Advance::default()
            };
            (request, has_proposal.then(|| history.get_checkpoint().clone()))
        };
        let voters = settings.as_ref().map(|settings| &settings.witnesses);
        self.links.flush_links(now, &self.config.store_name, voters, create_request, actions);
    }

    /// Returns whether [`Self::pop_result`] has something, although no input has arrived.
    pub(crate) fn has_results(&self) -> bool {
        !self.finished.is_empty()
    }

    pub(crate) fn get_next_timeout(&self) -> Option<Instant> {
        let max_wait = if self.is_stalled { WITNESS_TIMEOUT } else { STALL_DURATION };
        let check_at = if let Schedule::At(time) = self.next_check { Some(time) } else { None };
        let timeouts = [
            self.find_oldest_wait().map(|started_at| started_at + max_wait),
            check_at,
            (self.store_wait_started_at.filter(|_| !self.is_store_stalled))
                .map(|started_at| started_at + STORE_STALL_DURATION),
            self.links.get_next_timeout(),
        ];
        timeouts.into_iter().flatten().min()
    }

    pub(crate) fn collect_metrics(&self, metrics: &mut Vec<Metric>) {
        let samples = [
            (
                "store_refused",
                "1 if the record store may lack confirmed records.",
                matches!(self.state, StoreState::Refused(_)).into(),
            ),
            (
                "store_horizon_seconds",
                "Unix time before which UUIDv7 IDs have expired, or 0.",
                self.history.get_horizon().time_ms as f64 / 1000.0,
            ),
        ];
        metrics.extend(samples.map(|(name, help, value)| Metric::new(name, help, value)));
        let settings = self.get_own_settings();
        self.links.collect_metrics(settings.as_ref().map(|settings| &settings.witnesses), metrics);
    }

    /// Returns the store's settings, unless its witnesses know it under another name.
    fn get_own_settings(&self) -> Option<Arc<Settings>> {
        self.history.get_settings().filter(|settings| settings.owner == self.owner).cloned()
    }

    fn find_oldest_wait(&self) -> Option<Instant> {
        self.waiting.first().map(|waiting| waiting.started_at)
    }

    fn draw_salt(&mut self) -> [u8; 16] {
        self.seed = hash_parts("nestsig/store-seed", &[&self.seed]);
        let hash = hash_parts("nestsig/store-salt", &[&self.seed]);
        std::array::from_fn(|index| hash[index])
    }

    fn queue_operation(&mut self, operation: Operation<Caller>) {
        match (self.state.describe_failure(), operation) {
            (Some(cause), Operation { purpose: Purpose::Caller(caller), .. }) => {
                self.finished.push_back((caller, Err(StoreError::Unavailable(cause))));
            }
            (_, operation) => self.queued.push_back(operation),
        }
    }

    fn queue_log_operation(&mut self, operation: Option<StoreOperation>) {
        let Some(operation) = operation else { return };
        let purpose = Purpose::Caller(Recipient::IntentLog);
        self.queue_operation(Operation::new(
            purpose,
            operation,
            self.links.get_next_request_index(),
        ));
    }

    fn queue_transition(&mut self, configuration: Configuration) {
        let write = StoreOperation::Write(Change::Configure(Box::new(configuration)));
        self.queue_transition_step(Purpose::Transition, write);
    }

    fn queue_transition_step(&mut self, purpose: Purpose<Caller>, operation: StoreOperation) {
        self.next_transition = Schedule::Running;
        self.queued.push_back(Operation::new(purpose, operation, RequestIndex::default()));
    }

    fn end_recovery(&mut self, RecoveryEnd { settings, fork_closure }: RecoveryEnd) {
        let configuration = create_configuration(&settings, &self.history);
        let Some(closure) = fork_closure else { return self.queue_transition(configuration) };
        let (invalidation, scan) = Invalidation::start(closure);
        self.queue_transition_step(
            Purpose::Invalidation(Box::new((invalidation, configuration))),
            scan,
        );
    }

    fn continue_invalidation(
        &mut self,
        mut state: Box<(Invalidation, Configuration)>,
        values: Values,
    ) {
        if self.history.get_settings_value() != state.1.expected_settings.as_ref()
            || !self.history.is_loaded()
        {
            (self.next_transition, self.has_news) = (Schedule::Due, true);
            return;
        }
        match state.0.finish_operation(values, &mut self.discarded) {
            Some(operation) => self.queue_transition_step(Purpose::Invalidation(state), operation),
            None => self.queue_transition(state.1),
        }
    }

    fn plan_transition(&mut self, now: Instant) {
        if !self.next_transition.is_due(now) || !self.history.is_loaded() {
            return;
        }
        let settings = self.get_own_settings().filter(|_| self.history.are_settings_confirmed());
        let configuration = match settings {
            None if self.history.get_settings().is_none()
                && self.first_start == FirstStart::Allowed =>
            {
                let (owner, salt) = (self.owner.clone(), self.draw_salt());
                Transitions::create_first_settings(owner, salt, &self.links)
            }
            Some(settings) if settings.phase != Phase::Active => {
                let end = finish_recovery(&settings, &self.history, &self.links);
                return end.into_iter().for_each(|end| self.end_recovery(end));
            }
            Some(settings) if self.state == StoreState::Trusted => {
                self.transitions.create_next_settings(&settings, &self.history, &self.links)
            }
            _ => None,
        };
        configuration.into_iter().for_each(|configuration| self.queue_transition(configuration));
    }

    fn start_operation(&mut self, mut operation: Operation<Caller>) -> StoreEffect {
        let (since, mut closed_indexes) = (self.history.get_since(), Vec::new());
        let mut intent = None;
        let request = match &operation.operation {
            StoreOperation::Scan(start_key) => Request::Scan(start_key.clone()),
            StoreOperation::Peek(keys) => Request::Get(keys.clone()),
            StoreOperation::Read(keys) => {
                let replies = self.links.iterate_replies();
                let witnessed = replies.map(|reply| reply.checkpoint.heads.clone()).collect();
                Request::Read(Read { keys: keys.clone(), since: since.clone(), witnessed })
            }
            StoreOperation::Write(change) => {
                let mut open_change;
                (open_change, closed_indexes) = omit_closed_keys(change, self.get_closure());
                intent =
                    self.intent_log.prepend_intent(&mut open_change, self.history.get_confirmed());
                let branch = self.history.get_checkpoint().branch;
                let is_caller = matches!(operation.purpose, Purpose::Caller(_));
                let required =
                    if is_caller { self.history.get_required() } else { Heads::default() };
                Request::Write(Write {
                    change: open_change,
                    branch,
                    required,
                    since: since.clone(),
                })
            }
        };
        // The request for a peek's calls overlaps their signing. The proposal of a running write will serve.
        let is_write = |running: &RunningOperation<_>| {
            matches!(running.operation.operation, StoreOperation::Write(_))
        };
        let needs_request = match request {
            Request::Scan(_) => false,
            Request::Get(_) => !self.running.values().any(is_write),
            Request::Read(_) | Request::Write(_) => true,
        };
        if needs_request {
            self.links.require_request(operation.ask_index);
        }
        let (id, first_later_reply) = (self.next_effect_id, self.links.get_next_reply_index());
        self.next_effect_id += 1;
        let has_intent = intent.is_some();
        operation.intents.extend(intent);
        self.running.insert(
            id,
            RunningOperation { operation, since, first_later_reply, closed_indexes, has_intent },
        );
        StoreEffect { id, request }
    }

    fn finish_peek(&mut self, mut operation: Operation<Caller>, values: Values) {
        let (horizon, closure) = (self.history.get_horizon(), self.get_closure());
        let has_expired_key =
            (operation.operation.iterate_keys().zip(&values)).any(|(key, value)| match value {
                Some(value) => value == EXPIRED_VALUE,
                None => is_expired(horizon, closure, key),
            });
        if has_expired_key {
            operation.operation =
                StoreOperation::Read(operation.operation.iterate_keys().cloned().collect());
            return self.queue_operation(operation);
        }
        self.finish_unchecked(operation, values);
    }

    fn finish_unchecked(&mut self, operation: Operation<Caller>, values: Values) {
        match operation.purpose {
            Purpose::Caller(caller) => self.finished.push_back((caller, Ok(values))),
            Purpose::Invalidation(state) => self.continue_invalidation(state, values),
            Purpose::Check | Purpose::Transition => {}
        }
    }

    fn record_snapshot(
        &mut self,
        now: Instant,
        running: RunningOperation<Caller>,
        mut snapshot: Snapshot,
    ) {
        let RunningOperation { operation, since, first_later_reply, closed_indexes, has_intent } =
            running;
        self.store_wait_started_at = None;
        snapshot.values.drain(..snapshot.values.len().min(has_intent.into()));
        if let Err(error) = ClusterVersion::check_settings(snapshot.settings.as_deref()) {
            self.set_state(now, StoreState::Unsupported(error));
            return self.fail_operation(now, operation, StoreError::Unavailable(error.to_string()));
        }
        let settings = match self.history.decode_settings(&snapshot) {
            Ok(settings) => settings,
            Err(error) => {
                let cause = format!("its settings are unreadable: {error}");
                self.set_state(now, StoreState::Refused(cause.clone()));
                return self.fail_operation(now, operation, StoreError::Unavailable(cause));
            }
        };
        let previous =
            (self.history.get_checkpoint().clone(), self.latest_id_time_ms, self.latest_answer);
        let does_fit = self.history.record_snapshot(&snapshot, settings.clone(), &since);
        if !does_fit || self.history.get_checkpoint().branch != previous.0.branch {
            self.require_check();
        }
        self.has_news = true;
        let result = PendingResult::new(
            &operation.operation,
            snapshot,
            settings,
            &closed_indexes,
            first_later_reply,
            operation.is_answer,
        );
        match (result, &operation.purpose) {
            (Err(cause), _) => self.fail_operation(now, operation, StoreError::Unavailable(cause)),
            (Ok(_), Purpose::Transition) => self.next_transition = Schedule::Due,
            (Ok(result), Purpose::Invalidation(_)) => {
                self.finish_unchecked(operation, result.into_values())
            }
            (Ok(_), Purpose::Caller(_)) if self.state.describe_failure().is_some() => {
                self.queue_operation(operation)
            }
            (Ok(result), Purpose::Caller(_) | Purpose::Check) => {
                self.latest_id_time_ms = self.latest_id_time_ms.max(result.get_latest_id_time_ms());
                self.latest_answer = self.latest_answer.max(result.get_answer_position());
                self.waiting.push(WaitingOperation {
                    operation,
                    result,
                    is_fresh: false,
                    proposal_index: None,
                    started_at: now,
                });
            }
        }
        if (self.history.get_checkpoint(), self.latest_id_time_ms, self.latest_answer)
            != (&previous.0, previous.1, previous.2)
        {
            self.links.require_request(self.links.get_next_request_index());
        }
    }

    /// Starts no operation of a caller until the store has passed a check.
    fn require_check(&mut self) {
        self.may_propose = false;
        if self.state == StoreState::Trusted {
            self.state = StoreState::Unchecked;
        }
        self.next_check.make_due();
    }

    fn fail_operation(&mut self, now: Instant, operation: Operation<Caller>, cause: StoreError) {
        match operation.purpose {
            Purpose::Caller(caller) => self.finished.push_back((caller, Err(cause))),
            Purpose::Check => {
                self.next_check = Schedule::At(now + RETRY_INTERVAL);
                if self.state == StoreState::Unchecked {
                    self.fail_callers(&cause);
                }
            }
            Purpose::Transition | Purpose::Invalidation(_) => {
                tracing::warn!(%cause, "cannot write the record store's settings");
                self.next_transition = Schedule::At(now + CHECK_INTERVAL);
            }
        }
    }

    /// Fails the operations of callers that are not running.
    fn fail_callers(&mut self, cause: &StoreError) {
        let is_caller = |operation: &Operation<_>| matches!(operation.purpose, Purpose::Caller(_));
        let (mut failed, queued): (Vec<_>, _) = self.queued.drain(..).partition(is_caller);
        self.queued = queued.into();
        let waiting = self.waiting.extract_if(.., |waiting| is_caller(&waiting.operation));
        failed.extend(waiting.map(|waiting| waiting.operation));
        for operation in failed {
            if let Purpose::Caller(caller) = operation.purpose {
                self.finished.push_back((caller, Err(cause.clone())));
            }
        }
    }

    fn set_state(&mut self, now: Instant, state: StoreState) {
        let previous = std::mem::replace(&mut self.state, state);
        let has_changed = discriminant(&previous) != discriminant(&self.state);
        let Some(cause) = self.state.describe_failure() else {
            if has_changed {
                tracing::info!("the record store's witnesses accept it");
            }
            return;
        };
        if has_changed {
            tracing::error!("the record store serves nothing, because {cause}");
        }
        self.may_propose &=
            !matches!(self.state, StoreState::Refused(_) | StoreState::Unsupported(_));
        self.fail_callers(&StoreError::Unavailable(cause));
        if self.waiting.pop().is_some() {
            self.next_check = Schedule::At(now + CHECK_INTERVAL);
        }
    }

    fn update_confirmed(&mut self) {
        let Some(settings) = self.get_own_settings() else { return };
        self.links.follow_list(&settings);
        self.history.update_confirmed(&settings.witnesses, &self.links);
        let votes = self
            .links
            .iterate_replies()
            .filter(|reply| settings.witnesses.contains(&reply.witness_id));
        for reply in votes {
            self.latest_id_time_ms = self.latest_id_time_ms.max(reply.latest_id_time_ms);
            self.latest_answer = self.latest_answer.max(reply.latest_answer);
        }
    }

    fn examine_operation(&mut self, now: Instant, mut waiting: WaitingOperation<Caller>) {
        let is_check = matches!(waiting.operation.purpose, Purpose::Check);
        // An earlier operation has just refused the store.
        let is_failed = !is_check && self.state.describe_failure().is_some();
        match if is_failed { Step::Repeat } else { self.select_step(now, &mut waiting) } {
            Step::Wait => self.waiting.push(waiting),
            Step::Repeat => self.queue_operation(waiting.operation),
            Step::Release => match waiting.operation.purpose {
                Purpose::Caller(caller) => {
                    self.intent_log.confirm_insertion(waiting.operation.intents);
                    self.finished.push_back((caller, Ok(waiting.result.into_values())))
                }
                Purpose::Check | Purpose::Transition | Purpose::Invalidation(_) => {
                    self.next_check = Schedule::At(now + CHECK_INTERVAL)
                }
            },
            Step::Refuse(cause) => {
                self.waiting.push(waiting);
                self.set_state(now, StoreState::Refused(cause));
            }
        }
    }

    fn select_step(&mut self, now: Instant, waiting: &mut WaitingOperation<Caller>) -> Step {
        let (result, is_check) =
            (&waiting.result, matches!(waiting.operation.purpose, Purpose::Check));
        if !self.history.contains(result.get_checkpoint()) {
            return Step::Repeat;
        }
        let (settings, latest_settings) = (result.get_settings(), self.history.get_settings());
        let is_current = settings == latest_settings.map(Arc::as_ref);
        let freshness = match settings {
            Some(Settings { phase: Phase::Restored { .. }, .. }) => {
                return Step::Refuse("it was restored from a backup".into());
            }
            Some(Settings { owner, .. }) if *owner != self.owner => {
                return Step::Refuse(format!("it belongs to `{owner}`, expected `{}`", self.owner));
            }
            None | Some(Settings { phase: Phase::Recovering { .. }, .. })
                if !is_check || !is_current =>
            {
                return Step::Repeat;
            }
            None => match &self.first_start {
                FirstStart::Refused(cause) => return Step::Refuse(cause.clone()),
                FirstStart::Allowed | FirstStart::Delayed(_) => result.check_novelty(&self.links),
            },
            Some(Settings { phase: Phase::Recovering { .. }, .. }) => Freshness::Undecided,
            Some(_) if waiting.is_fresh => Freshness::Fresh,
            Some(Settings { witnesses, .. }) => result.check_freshness(
                waiting.operation.ask_index,
                witnesses,
                &self.history,
                &self.links,
            ),
        };
        let voters = settings.map(|settings| &settings.witnesses);
        match (freshness, voters) {
            (Freshness::Undecided, _) | (Freshness::Fresh, None) => Step::Wait,
            (Freshness::Outdated, _) => Step::Repeat,
            (Freshness::Contradicted, _) => {
                let witnesses = self.links.describe_witnesses(voters);
                Step::Refuse(format!("it is at {}, but {witnesses}", result.get_checkpoint()))
            }
            (Freshness::Fresh, Some(_)) => self.select_fresh_step(now, waiting),
        }
    }

    fn select_fresh_step(&mut self, now: Instant, waiting: &mut WaitingOperation<Caller>) -> Step {
        let Some(settings) = self.get_own_settings() else { return Step::Repeat };
        let is_check = matches!(waiting.operation.purpose, Purpose::Check);
        if !std::mem::replace(&mut waiting.is_fresh, true) {
            if is_check {
                self.set_state(now, StoreState::Trusted);
                if !std::mem::replace(&mut self.may_propose, true) {
                    self.links.require_request(self.links.get_next_request_index());
                }
            }
            waiting.proposal_index = Some(self.links.get_current_request_index());
        }
        let voters = &settings.witnesses;
        if waiting.result.is_confirmed(voters, &self.history, &self.links) {
            return Step::Release;
        }
        let is_answered = |index: &mut _| {
            voters.has_quorum(|id| self.links.find_replies(id, *index).next().is_some())
        };
        // The witnesses are ahead, or on a fork. A newer snapshot tells which.
        if waiting.proposal_index.take_if(is_answered).is_some() {
            if is_check {
                waiting.operation.ask_index = self.links.get_next_request_index();
                return Step::Repeat;
            }
            self.next_check.make_due();
        }
        Step::Wait
    }
}
