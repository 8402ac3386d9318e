//! The coordinators, their requests to the store, and their clients.

use std::collections::BTreeMap;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use bytes::Bytes;
use nestsig_chain::{Heads, Link};
use nestsig_coordinator::{
    Coordinator, CoordinatorConfig, EXPIRED_VALUE, HedgingPolicy, RecoveryOptions, StoreEffect,
    StoreOperation, StoreState, StoreWitnessConfig,
};
use nestsig_records::call::{self, Answer, Call, Caller, DEFAULT_TIMEOUT, ErrorCode};
use nestsig_records::records::{
    SessionOutcome, SessionRecord, decode_record, encode_key, encode_record,
};
use nestsig_store::{Change, Entry, Horizon, Request, Response, StoreError, Write};
use nestsig_wire::machine::{Action, Event, PeerId, StateMachine};
use nestsig_wire::report::AuditSecretKey;
use rand::RngExt;

use super::checker::Outcome;
use super::{RemovedSafeguard, Run};
use crate::store_witnesses::{create_config, parse_address};
use crate::trace::format_variant;

/// An index into [`Run::coordinators`].
pub(super) type CoordinatorId = usize;

/// A call's index, and what its client has learned.
type CallOutcome = (usize, Outcome);

/// Clients choose among this many of the latest IDs.
const RECENT_ID_COUNT: u64 = 6;

#[derive(Clone)]
pub(super) enum Input {
    Event(Event),
    Advance,
    Reconfigure(StoreWitnessConfig),
    FinishRequest(u64, Result<Response, StoreError>),
    /// A call with this index and connection, and the write that its session needs. Without one it is a lookup.
    Call {
        index: usize,
        connection_id: u64,
        id: String,
        change: Option<Change>,
    },
    BeginRecovery(RecoveryOptions),
}

pub(super) struct CoordinatorProcess {
    machine: Option<Coordinator>,
    seed: [u8; 32],
    initial_config: StoreWitnessConfig,
    /// With `seed` and `initial_config`, they determine its memory.
    input_log: Vec<(Duration, Input)>,
    pub(super) store_index: usize,
    pub(super) witness_indexes: BTreeMap<PeerId, usize>,
    answers: (mpsc::Sender<CallOutcome>, mpsc::Receiver<CallOutcome>),
    step_at: Option<Duration>,
    pub(super) is_paused: bool,
}

fn build_config(store: StoreWitnessConfig) -> CoordinatorConfig {
    CoordinatorConfig {
        children: Vec::new(),
        trees: Vec::new(),
        audit_key: AuditSecretKey::from_bytes(&[1; _]),
        hedging: HedgingPolicy::Off,
        max_batch_delay: Duration::ZERO,
        store,
    }
}

fn create_entry(id: &str, outcome: SessionOutcome) -> Entry {
    let record = SessionRecord {
        request_digest: [0; _],
        tree: "tree".into(),
        owner: "client".into(),
        public_key: [0; _],
        outcome,
    };
    Entry::new(encode_key::<SessionRecord>(id), encode_record(&record))
}

fn encode_signature(call_index: usize) -> [u8; 64] {
    std::array::from_fn(|index| call_index.to_le_bytes().get(index).copied().unwrap_or(0))
}

fn decode_signature(signature: [u8; 64]) -> usize {
    usize::from_le_bytes(std::array::from_fn(|index| signature[index]))
}

fn convert_value(value: Bytes) -> Option<Outcome> {
    if value == EXPIRED_VALUE {
        return Some(Outcome::Expired);
    }
    match decode_record::<SessionRecord>(value).ok()?.outcome {
        SessionOutcome::Signed(signature) => Some(Outcome::Stored(decode_signature(signature))),
        _ => Some(Outcome::Erased),
    }
}

fn convert_answer(result: Result<Answer, ErrorCode>) -> Option<Outcome> {
    match result {
        Ok(Answer::Session(session)) => Some(Outcome::Signed(decode_signature(session.signature?))),
        Err(ErrorCode::NotFound) => Some(Outcome::NotFound),
        Err(ErrorCode::Erased) => Some(Outcome::Erased),
        Err(ErrorCode::Expired) => Some(Outcome::Expired),
        _ => None,
    }
}

impl Run {
    pub(super) fn start_coordinator(&mut self, store_index: usize) -> CoordinatorId {
        let (seed, config) = (self.rng.random(), create_config(self.configured_indexes.clone()));
        let id = self.create_coordinator(seed, config, store_index);
        self.request_step(id, self.now);
        id
    }

    fn create_coordinator(
        &mut self,
        seed: [u8; 32],
        config: StoreWitnessConfig,
        store_index: usize,
    ) -> CoordinatorId {
        self.coordinators.push(CoordinatorProcess {
            machine: Some(
                Coordinator::new(build_config(config.clone()), seed).expect("the config is valid"),
            ),
            seed,
            initial_config: config,
            input_log: Vec::new(),
            store_index,
            witness_indexes: BTreeMap::new(),
            answers: mpsc::channel(),
            step_at: None,
            is_paused: false,
        });
        self.coordinators.len() - 1
    }

    /// Starts a paused copy of the memory of `original`, on a copy of its store. It keeps the original's links.
    pub(super) fn clone_coordinator(&mut self, original: CoordinatorId) -> CoordinatorId {
        let process = &self.coordinators[original];
        let (inputs, witness_indexes) =
            (process.input_log.clone(), process.witness_indexes.clone());
        self.stores.push(self.stores[process.store_index].clone());
        let id = self.create_coordinator(
            process.seed,
            process.initial_config.clone(),
            self.stores.len() - 1,
        );
        inputs.into_iter().for_each(|(time, input)| drop(self.apply_input(id, time, input)));
        let clone = &mut self.coordinators[id];
        clone.answers.1.try_iter().for_each(drop);
        (clone.witness_indexes, clone.is_paused) = (witness_indexes, true);
        self.share_links(original, id);
        id
    }

    pub(super) fn kill_coordinator(&mut self, id: CoordinatorId) {
        self.coordinators[id].machine = None;
    }

    pub(super) fn list_running_coordinators(&self) -> Vec<CoordinatorId> {
        (0..self.coordinators.len()).filter(|id| self.coordinators[*id].machine.is_some()).collect()
    }

    pub(super) fn draw_coordinator(&mut self) -> CoordinatorId {
        let ids = self.list_running_coordinators();
        ids[self.rng.random_range(0..ids.len())]
    }

    pub(super) fn get_store_state(&self, id: CoordinatorId) -> Option<StoreState> {
        Some(self.coordinators[id].machine.as_ref()?.get_store_status().state)
    }

    /// Returns whether the coordinator has accepted the command.
    pub(super) fn begin_recovery(&mut self, id: CoordinatorId, replaces_witnesses: bool) -> bool {
        // A replaced list leaves only the clock to tell which IDs are closed.
        let cutoff_ms = (self.is_removed(RemovedSafeguard::Cutoff).then_some(0))
            .or(replaces_witnesses.then(|| self.get_latest_id_time_ms()));
        let options = RecoveryOptions { id_prefix: None, cutoff_ms, replaces_witnesses };
        let process = &mut self.coordinators[id];
        process.input_log.push((self.now, Input::BeginRecovery(options.clone())));
        let result = process.machine.as_mut().map(|machine| machine.begin_store_recovery(options));
        self.request_step(id, self.now);
        matches!(result, Some(Ok(_)))
    }

    fn get_latest_id_time_ms(&self) -> u64 {
        RECENT_ID_COUNT + self.counts.get("call").unwrap_or(&0) / 5
    }

    pub(super) fn start_call_at(&mut self, coordinator_id: CoordinatorId) {
        self.increment_count("call".into());
        let kind = self.rng.random_range(0..20);
        let time_ms = self.get_latest_id_time_ms() - self.rng.random_range(0..RECENT_ID_COUNT);
        let id = format!("00000000-{time_ms:04x}-7000-8000-000000000000");
        let index = self.checker.record_call(&id, self.now);
        let change = match kind {
            0..7 => Some(Change::Insert(vec![create_entry(
                &id,
                SessionOutcome::Signed(encode_signature(index)),
            )])),
            7..10 if self.checker.has_record(&id) => {
                Some(Change::Erase(vec![create_entry(&id, SessionOutcome::Erased)]))
            }
            10 if time_ms + RECENT_ID_COUNT - 1 == self.get_latest_id_time_ms() => {
                Some(Change::Expire {
                    horizon: Horizon { time_ms: time_ms + 1, clock_ms: 0 },
                    keys: vec![encode_key::<SessionRecord>(&id)],
                })
            }
            _ => None,
        };
        let connection_id =
            if self.is_removed(RemovedSafeguard::ChallengeBinding) { 0 } else { self.rng.random() };
        self.deliver_input(coordinator_id, Input::Call { index, connection_id, id, change });
    }

    /// Returns whether the coordinator records an ID that no client has used.
    pub(super) fn try_new_session(&mut self, coordinator_id: CoordinatorId) -> bool {
        let id = format!("00000001-{coordinator_id:04x}-7000-8000-000000000000");
        let index = self.checker.record_call(&id, self.now);
        let change = Some(Change::Insert(vec![create_entry(
            &id,
            SessionOutcome::Signed(encode_signature(index)),
        )]));
        self.deliver_input(
            coordinator_id,
            Input::Call { index, connection_id: 0, id: id.clone(), change },
        );
        self.run_for(Duration::from_secs(1));
        self.checker.has_record(&id)
    }

    pub(super) fn deliver_input(&mut self, id: CoordinatorId, input: Input) {
        self.apply_input(id, self.now, input);
        let step_at = self.now + self.draw_delay(self.max_delay / 4);
        self.request_step(id, step_at);
    }

    pub(super) fn request_step(&mut self, id: CoordinatorId, step_at: Duration) {
        if self.coordinators[id].step_at.is_none_or(|earlier| step_at < earlier) {
            self.coordinators[id].step_at = Some(step_at);
            self.schedule_task(step_at - self.now, move |run| {
                if run.coordinators[id].step_at.take_if(|due_at| *due_at == step_at).is_some() {
                    run.step_coordinator(id);
                }
            });
        }
    }

    fn apply_input(
        &mut self,
        id: CoordinatorId,
        time: Duration,
        input: Input,
    ) -> Vec<Action<Coordinator>> {
        let (process, now, mut actions) =
            (&mut self.coordinators[id], self.origin + time, Vec::new());
        let Some(machine) = &mut process.machine else { return actions };
        process.input_log.push((time, input.clone()));
        match input {
            Input::Event(event) => machine.handle_event(now, event),
            Input::Advance => machine.advance(now, &mut actions),
            Input::Reconfigure(config) => {
                machine.reconfigure(build_config(config)).expect("the config is valid")
            }
            Input::FinishRequest(id, result) => machine.finish_store_request(now, id, result),
            Input::BeginRecovery(options) => drop(machine.begin_store_recovery(options)),
            Input::Call { index, connection_id, id, change } => {
                let sender = process.answers.0.clone();
                let send_outcome = move |outcome: Option<Outcome>| {
                    _ = outcome.map(|outcome| sender.send((index, outcome)))
                };
                let (call, respond): (_, call::Responder) = match change {
                    None => (
                        Call::GetSession { session_id: id },
                        Box::new(move |result, _| {
                            send_outcome(convert_answer(result.map_err(|error| error.code)))
                        }),
                    ),
                    Some(change) => {
                        machine.submit_store_operation(
                            StoreOperation::Write(change),
                            move |result| {
                                send_outcome(
                                    result
                                        .ok()
                                        .and_then(|mut values| convert_value(values.pop()??)),
                                );
                            },
                        );
                        (Call::GetStatus, Box::new(|_, _| ()))
                    }
                };
                let caller = Arc::new(Caller { name: "client".into(), ..Caller::default() });
                machine.submit(
                    now,
                    call::Request {
                        call,
                        caller,
                        connection_id,
                        timeout: DEFAULT_TIMEOUT,
                        log_result: None,
                        respond,
                    },
                );
            }
        }
        actions
    }

    fn step_coordinator(&mut self, id: CoordinatorId) {
        if self.coordinators[id].is_paused {
            return;
        }
        for action in self.apply_input(id, self.now, Input::Advance) {
            self.execute_action(id, action);
        }
        for (index, outcome) in Vec::from_iter(self.coordinators[id].answers.1.try_iter()) {
            self.checker.check_answer(index, outcome, self.now);
            self.increment_count(format!("answer {}", format_variant(&outcome)));
        }
        let Some(machine) = &self.coordinators[id].machine else { return };
        let (status, timeout) = (machine.get_store_status(), machine.get_next_timeout());
        self.check_store_state(&status.state);
        let closure_id = status.settings.and_then(|settings| Some(settings.closure.as_ref()?.id));
        if closure_id.is_some() && self.is_removed(RemovedSafeguard::WithheldResults) {
            let config = StoreWitnessConfig {
                repeated_erasures: closure_id,
                ..create_config(self.configured_indexes.clone())
            };
            self.apply_input(id, self.now, Input::Reconfigure(config));
        }
        if let Some(timeout) = timeout.map(|timeout| timeout - self.origin) {
            assert!(
                timeout > self.now,
                "scheduling: a coordinator's timeout is due after its step"
            );
            self.request_step(id, timeout);
        }
    }

    fn execute_action(&mut self, id: CoordinatorId, action: Action<Coordinator>) {
        match action {
            Action::Connect { peer, address, .. } => {
                self.coordinators[id]
                    .witness_indexes
                    .extend(parse_address(&address).map(|index| (peer, index)));
                self.schedule_dial(id, peer);
            }
            Action::Disconnect { peer } => {
                self.coordinators[id].witness_indexes.remove(&peer);
                self.leave_link(id, peer);
            }
            Action::ResetOutbound { peer, .. } => self.close_link(id, peer),
            Action::SendOutbound { peer, frame } => self.send_request(id, peer, frame),
            Action::Effect(StoreEffect { id: request_id, request }) => {
                let delays = [(); 2].map(|()| self.draw_delay(self.max_delay));
                self.schedule_task(delays[0], move |run| {
                    let result = run.run_store_request(id, request);
                    run.schedule_task(delays[1], move |run| {
                        run.deliver_input(id, Input::FinishRequest(request_id, result))
                    });
                });
            }
            _ => {}
        }
    }

    fn run_store_request(
        &mut self,
        id: CoordinatorId,
        mut request: Request,
    ) -> Result<Response, StoreError> {
        let has_constant_hashes = self.is_removed(RemovedSafeguard::ContentInHash);
        if let Request::Write(Write { change, .. }) = &mut request {
            if self.is_store_full {
                return Err(StoreError::Unavailable("the disk is full".into()));
            }
            if let (Change::Configure(configuration), true) = (change, has_constant_hashes) {
                configuration.required = Heads::default();
            }
        }
        let mut response = self.stores[self.coordinators[id].store_index].run_request(&request)?;
        if let Response::Snapshot(snapshot) = &mut response {
            if has_constant_hashes {
                let erase_hash = |(index, link)| (index, Link { hash: [0; _], ..link });
                snapshot.chain = snapshot.chain.iterate_links().map(erase_hash).collect();
            }
            if let (Request::Read(read), true) =
                (&request, self.is_removed(RemovedSafeguard::AtomicSnapshot))
            {
                let other_store = &self.stores[self.rng.random_range(0..self.stores.len())];
                snapshot.values = other_store.read_snapshot(&read.keys, &read.since).values;
            }
        }
        let is_acknowledgement_lost = matches!(request, Request::Write(_))
            && !self.have_faults_ended
            && self.rng.random_ratio(1, 20);
        if is_acknowledgement_lost { Err(StoreError::ShutDown) } else { Ok(response) }
    }
}
