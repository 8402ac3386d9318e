//! The coordinators, and their requests to the store.

use std::collections::BTreeMap;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use nestsig_coordinator::{
    Coordinator, CoordinatorConfig, HedgingPolicy, RecoveryOptions, StoreEffect, StoreOperation,
    StoreState, StoreStatus, StoreWitnessConfig,
};
use nestsig_records::call::{self, Call, Caller, DEFAULT_TIMEOUT};
use nestsig_store::{Change, Request, Response, StoreError};
use nestsig_wire::machine::{Action, Event, PeerId, StateMachine};
use nestsig_wire::report::AuditSecretKey;
use rand::RngExt;

use super::checker::Outcome;
use super::clients::{convert_answer, convert_value};
use super::{RemovedSafeguard, Run};
use crate::store_witnesses::parse_address;
use crate::trace::format_variant;

/// An index into [`Run::coordinators`].
pub(super) type CoordinatorId = usize;

/// A call's index, and what its client has learned.
type CallOutcome = (usize, Outcome);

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
    pub(super) ignores_reloads: bool,
    traced_status: String,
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

impl Run {
    pub(super) fn start_coordinator(&mut self, store_index: usize) -> CoordinatorId {
        let (seed, config) = (self.rng.random(), self.create_store_config());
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
            ignores_reloads: false,
            traced_status: String::new(),
        });
        self.coordinators.len() - 1
    }

    /// Starts a paused copy of the memory of `original`, on a copy of its store. It keeps the original's links.
    pub(super) fn clone_coordinator(&mut self, original: CoordinatorId) -> CoordinatorId {
        let store_index = self.copy_store(original);
        let process = &self.coordinators[original];
        let (inputs, witness_indexes) =
            (process.input_log.clone(), process.witness_indexes.clone());
        let id = self.create_coordinator(process.seed, process.initial_config.clone(), store_index);
        let mut running_requests = BTreeMap::new();
        for (time, input) in inputs {
            if let Input::FinishRequest(request_id, _) = &input {
                running_requests.remove(request_id);
            }
            for action in self.apply_input(id, time, input) {
                if let Action::Effect(effect) = action {
                    running_requests.insert(effect.id, effect);
                }
            }
        }
        running_requests
            .into_values()
            .for_each(|effect| self.execute_action(id, Action::Effect(effect)));
        // The calls in its memory continue, but their earlier answers are not sent again.
        let ignores_reloads = self.coordinators[original].ignores_reloads;
        let clone = &mut self.coordinators[id];
        clone.answers.1.try_iter().for_each(drop);
        (clone.witness_indexes, clone.is_paused) = (witness_indexes, true);
        clone.ignores_reloads = ignores_reloads;
        self.share_links(original, id);
        self.reload_coordinators();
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

    pub(super) fn get_store_status(&self, id: CoordinatorId) -> Option<StoreStatus> {
        Some(self.coordinators[id].machine.as_ref()?.get_store_status())
    }

    /// Returns whether the coordinator has accepted the command.
    pub(super) fn begin_recovery(&mut self, id: CoordinatorId, replaces_witnesses: bool) -> bool {
        // A replaced list leaves only the clock to tell which IDs are closed.
        let cutoff_ms = (self.is_removed(RemovedSafeguard::Cutoff).then_some(0))
            .or(replaces_witnesses.then(|| self.get_latest_id_time_ms()));
        let id_prefix = Some(format!("{:08x}-", self.rng.random::<u32>()).into());
        let options = RecoveryOptions { id_prefix, cutoff_ms, replaces_witnesses };
        self.print_trace(|| format!("coordinator {id} recovers with {options:?}"));
        self.checker.record_recovery();
        let process = &mut self.coordinators[id];
        process.input_log.push((self.now, Input::BeginRecovery(options.clone())));
        let result = process.machine.as_mut().map(|machine| machine.begin_store_recovery(options));
        self.request_step(id, self.now);
        matches!(result, Some(Ok(_)))
    }

    pub(super) fn deliver_input(&mut self, id: CoordinatorId, input: Input) {
        if matches!(input, Input::Reconfigure(_)) && self.coordinators[id].ignores_reloads {
            return;
        }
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
            self.print_trace(|| format!("call {index} returns {outcome:?}"));
            self.checker.check_answer(index, outcome, self.now);
            self.increment_count(format!("answer {}", format_variant(&outcome)));
        }
        let Some(machine) = &self.coordinators[id].machine else { return };
        let (status, timeout) = (machine.get_store_status(), machine.get_next_timeout());
        self.print_status_change(id, &status);
        self.check_store_state(&status.state);
        let closure = status.settings.as_ref().and_then(|settings| settings.closure.as_ref());
        // The command prints the prefix once its branch is confirmed.
        if let Some(prefix) = closure.and_then(|closure| closure.open_prefixes.last())
            && status.state == StoreState::Trusted
        {
            self.id_prefix = prefix.to_string();
        }
        let closure_id = closure.map(|closure| closure.id);
        if closure_id.is_some() && self.is_removed(RemovedSafeguard::WithheldResults) {
            let config =
                StoreWitnessConfig { repeated_erasures: closure_id, ..self.create_store_config() };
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

    fn print_status_change(&mut self, id: CoordinatorId, status: &StoreStatus) {
        let Some(settings) = status.settings.as_ref().filter(|_| self.is_traced) else { return };
        let lists = [Some(&settings.witnesses.current), settings.witnesses.next.as_ref()];
        let line = format!(
            "coordinator {id} on store {}: {}, branch {}, {}, witnesses {:?}, cutoff {:?}",
            self.coordinators[id].store_index,
            format_variant(&status.state),
            settings.branch,
            format_variant(&settings.phase),
            Vec::from_iter(
                lists.iter().flatten().map(|ids| Vec::from_iter(ids.iter().map(|id| id[0])))
            ),
            settings.closure.as_ref().map(|closure| closure.cutoff_ms),
        );
        if line != self.coordinators[id].traced_status {
            self.print_trace(|| line.clone());
            self.coordinators[id].traced_status = line;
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
        request: Request,
    ) -> Result<Response, StoreError> {
        let is_write = matches!(request, Request::Write(_));
        if is_write && self.is_store_full {
            return Err(StoreError::Unavailable("the disk is full".into()));
        }
        let response = self.run_altered_request(id, request)?;
        let is_acknowledgement_lost =
            is_write && !self.have_faults_ended && self.rng.random_ratio(1, 20);
        if is_acknowledgement_lost { Err(StoreError::ShutDown) } else { Ok(response) }
    }
}
