//! Submits clients' calls and keeps their history.

use std::ops::Range;
use std::time::Duration;

use nestsig_records::call::{Answer, Call, CallError, DEFAULT_TIMEOUT};
use rand::RngExt;
use rand::seq::IndexedRandom;

use crate::cluster::{Role, format_address};
use crate::driver::Input;
use crate::process::ProcessId;
use crate::{COORDINATOR, Simulation};

/// The position of a call in the history.
pub type CallIndex = usize;

/// One call of the history.
#[derive(Clone, Debug)]
pub struct CallEntry {
    /// What the client sent.
    pub call: Call,
    /// The answer. It stays `None` if the coordinator stopped first.
    pub result: Option<Result<Answer, CallError>>,
    /// The time until the answer.
    pub latency: Duration,
    /// The virtual time at which the client sent it.
    pub submitted_at: Duration,
    pub(crate) timeout: Duration,
    pub(crate) coordinator: ProcessId,
}

impl CallEntry {
    /// Returns the tree that the call sends requests to.
    pub(crate) fn get_tree(&self) -> Option<&str> {
        match &self.call {
            Call::Sign(call) => Some(&call.tree),
            Call::ReserveNonce { tree, .. } => Some(tree),
            _ => None,
        }
    }
}

impl Simulation {
    /// Sends `call` to a random running coordinator, unless there is none.
    pub fn submit_call(&mut self, call: Call, timeout: Duration) -> Option<CallIndex> {
        let mut ids = self.list_running_processes();
        ids.retain(|id| {
            self.processes[*id].role == Role::Coordinator
                && self.processes[*id].drain_started_at.is_none()
        });
        let id = *ids.choose(&mut self.rng)?;
        Some(self.submit_to_process(id, call, timeout))
    }

    /// Sends `call` to the coordinator with index `replica`, which must be running.
    pub fn submit_to_replica(&mut self, replica: usize, call: Call) -> CallIndex {
        let id = self.find_processes(&format_address(COORDINATOR, replica))[0];
        self.submit_to_process(id, call, DEFAULT_TIMEOUT)
    }

    /// Sends `call` to a random coordinator and runs until it is answered.
    pub fn execute_call(&mut self, call: Call) -> Result<Answer, CallError> {
        let index = self.submit_call(call, DEFAULT_TIMEOUT).expect("a coordinator is running");
        self.wait_for_result(index)
    }

    /// Returns the call `index`, which may be unanswered.
    pub fn get_call(&self, index: CallIndex) -> &CallEntry {
        &self.calls[index]
    }

    /// Runs until the call `index` is answered.
    pub fn wait_for_result(&mut self, index: CallIndex) -> Result<Answer, CallError> {
        self.wait_for_calls(index..index + 1).remove(0).result.expect("the coordinator is running")
    }

    /// Runs until each call in `indexes` is answered or has lost its coordinator.
    pub fn wait_for_calls(&mut self, indexes: Range<CallIndex>) -> Vec<CallEntry> {
        for index in indexes.clone() {
            let is_finished = |simulation: &Self| {
                let entry = &simulation.calls[index];
                entry.result.is_some() || simulation.processes[entry.coordinator].driver.is_none()
            };
            self.run_until(self.calls[index].timeout * 2, is_finished);
            assert!(
                is_finished(self),
                "promise 4: call {index} has no answer after twice its timeout"
            );
        }
        self.calls[indexes].to_vec()
    }

    /// Runs `submit` at Poisson arrival times for `duration`, and returns the calls that it made.
    /// Some of them are still in flight.
    pub fn run_load(
        &mut self,
        rate_per_s: u32,
        duration: Duration,
        mut submit: impl FnMut(&mut Self),
    ) -> Range<CallIndex> {
        let (first_index, ends_at) = (self.calls.len(), self.now + duration);
        while self.now < ends_at {
            submit(self);
            let gap_s = -(1.0 - self.rng.random::<f64>()).ln() / f64::from(rate_per_s);
            self.run_for(
                Duration::from_micros((gap_s * 1e6) as u64).min(ends_at.saturating_sub(self.now)),
            );
        }
        first_index..self.calls.len()
    }

    pub(crate) fn record_answer(&mut self, index: CallIndex, result: Result<Answer, CallError>) {
        self.print_answer_trace(index, &result);
        self.check_answer(index, &result);
        match &result {
            Ok(_) => self.increment_count("answer ok".into()),
            Err(error) => {
                self.increment_count(format!("answer {}", error.code.as_str()));
                error.culprits.iter().for_each(|culprit| {
                    self.increment_count(format!("culprit {}", culprit.reason))
                });
            }
        }
        let entry = &mut self.calls[index];
        (entry.result, entry.latency) = (Some(result), self.now - entry.submitted_at);
    }

    fn submit_to_process(
        &mut self,
        coordinator: ProcessId,
        call: Call,
        timeout: Duration,
    ) -> CallIndex {
        let index = self.calls.len();
        self.deliver_input(coordinator, Input::Submit(index, Box::new(call.clone()), timeout));
        let submitted_at = self.now;
        self.calls.push(CallEntry {
            call,
            result: None,
            latency: Duration::MAX,
            submitted_at,
            timeout,
            coordinator,
        });
        index
    }
}
