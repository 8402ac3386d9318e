//! The attempts of a session with pooled nonces: the first one, its hedges and its retries.

use std::sync::Arc;
use std::time::{Duration, Instant};

use nestsig_node::control::hedging::{HedgeTimer, MAX_ATTEMPTS};
use nestsig_node::fanout::ChildId;
use nestsig_records::records::SessionOutcome;

use super::attempt::{NewAttempt, SessionRequest};
use crate::blame::failed_rounds::FailedRounds;
use crate::blame::store_delay::StoreDelay;
use crate::blame::{Blame, Evidence, Inquiry};
use crate::task::{
    Command, Commands, Counter, Demand, Denial, Event, Need, Step, TreeCommand, compute_retry_delay,
};

/// The interval at which a retry asks for its tree's budget again.
const BUDGET_POLL_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    /// It waits for a slot.
    Waiting,
    /// Attempts are in flight, and further ones may start.
    Signing,
    /// No attempt is in flight, and a timer starts the next.
    BackingOff,
    /// It fails unless an attempt in flight succeeds.
    Closing,
}

pub(crate) struct PooledAttempts {
    request: Arc<SessionRequest>,
    state: State,
    started_count: usize,
    active_count: usize,
    /// How often all attempts in flight have failed.
    failure_count: u32,
    hedge_timer: HedgeTimer,
    failed_rounds: FailedRounds,
    blocker: Option<ChildId>,
    store_delay: StoreDelay,
}

impl PooledAttempts {
    pub(crate) fn start(
        request: Arc<SessionRequest>,
        store_delay: StoreDelay,
        commands: &mut Commands,
    ) -> Self {
        let mut attempts = Self {
            hedge_timer: HedgeTimer::new(request.origin.opened_at, request.origin.round_deadline),
            request,
            state: State::Waiting,
            started_count: 0,
            active_count: 0,
            failure_count: 0,
            failed_rounds: FailedRounds::default(),
            blocker: None,
            store_delay,
        };
        attempts.acquire_slot(commands);
        attempts
    }

    /// Returns the outcome to record, once it is decided.
    pub(crate) fn handle_event(
        &mut self,
        now: Instant,
        event: Event,
        commands: &mut Commands,
    ) -> Step<SessionOutcome> {
        let set_hedge_timer = |due_at| Command::from(TreeCommand::SetHedgeTimer(due_at));
        match event {
            Event::Granted(nonces, _) if self.state == State::Closing => {
                commands.push(TreeCommand::ReturnNonces(nonces).into())
            }
            Event::Granted(nonces, latency) => {
                let is_sibling =
                    std::mem::replace(&mut self.state, State::Signing) == State::Signing;
                self.started_count += 1;
                self.active_count += 1;
                let (request, number) = (self.request.clone(), self.started_count);
                let due_at = self.hedge_timer.record_attempt(now, number, latency, is_sibling);
                commands.extend(due_at.map(set_hedge_timer));
                commands.push(Command::Prepare(NewAttempt { request, id: None, number, nonces }));
                commands.extend((self.active_count > 1).then_some(Command::Count(Counter::Hedges)));
            }
            Event::Prepared(Ok(attempt), nonces) => {
                commands.push(TreeCommand::Send(attempt, nonces, None).into())
            }
            Event::Prepared(Err(error), nonces) => {
                commands.push(TreeCommand::ReturnNonces(nonces).into());
                return Err(error);
            }
            Event::Overtaken(number) => commands
                .extend(self.hedge_timer.record_overtaking(now, number).map(set_hedge_timer)),
            Event::HedgeDue if self.state == State::Signing => {
                if let Some(hedge) = self.hedge_timer.take_request(now) {
                    self.state = State::Waiting;
                    commands.push(TreeCommand::Hedge(self.create_demand(), hedge).into());
                }
            }
            Event::Answered(attempt, signed) => {
                if let Some(outcome) = self.hedge_timer.record_answer(now, attempt.number) {
                    commands
                        .push(TreeCommand::RecordHedge(self.request.tree.clone(), outcome).into());
                }
                commands.push(Command::Verify(attempt, signed));
            }
            Event::Verified(outcome) => return Ok(Some(*outcome)),
            Event::Failed(number, evidence) => self.record_failure(now, number, evidence, commands),
            Event::TimerFired => self.acquire_slot(commands),
            Event::Denied(_) if self.state == State::Closing => {}
            Event::Delayed(child_id) => self.blocker = Some(child_id),
            Event::Denied(Denial::Postponed) if self.active_count == 0 => {
                self.schedule_retry(now + BUDGET_POLL_INTERVAL, commands)
            }
            Event::Denied(Denial::Postponed) => {
                self.state = State::Signing;
                commands.push(set_hedge_timer(self.hedge_timer.postpone_request(now)));
            }
            Event::Denied(Denial::Overloaded(error)) => return Err(error),
            Event::Denied(Denial::Expired(blocker)) => {
                self.blocker = self.blocker.or(blocker);
                self.stop_attempts(commands);
            }
            // An attempt in flight may still succeed.
            Event::Blamed(_) if self.active_count > 0 => self.stop_attempts(commands),
            Event::Blamed(Blame::Verdict(culprit)) => {
                return Ok(Some(SessionOutcome::Failed(vec![culprit])));
            }
            Event::Blamed(Blame::Awaited(culprit)) => {
                return Err(self.store_delay.report_lateness(&self.request.origin, culprit));
            }
            _ => {}
        }
        Ok(None)
    }

    /// Returns the child that failed the latest attempt, or for which one started late.
    pub(crate) fn find_suspect(&self) -> Option<ChildId> {
        let suspect = self.failed_rounds.get_latest_child().or(self.blocker);
        suspect.filter(|_| !self.store_delay.is_dominant(&self.request.origin))
    }

    fn create_demand(&self) -> Demand {
        Demand::for_session(&self.request, Need::PooledNonces(1), self.started_count == 0)
    }

    fn acquire_slot(&mut self, commands: &mut Commands) {
        self.state = State::Waiting;
        commands.push(TreeCommand::Acquire(self.create_demand()).into());
    }

    fn record_failure(
        &mut self,
        now: Instant,
        number: usize,
        evidence: Box<Evidence>,
        commands: &mut Commands,
    ) {
        self.active_count -= 1;
        let is_retryable = evidence.fault.is_retryable && self.started_count < MAX_ATTEMPTS;
        self.failed_rounds.record_round(evidence);
        match self.state {
            State::Waiting if is_retryable => {}
            State::Signing if is_retryable && self.active_count > 0 => {
                let due_at = self.hedge_timer.record_overtaking(now, number);
                commands.extend(due_at.map(|due_at| TreeCommand::SetHedgeTimer(due_at).into()));
            }
            State::Signing if is_retryable => {
                self.failure_count += 1;
                self.schedule_retry(now + compute_retry_delay(self.failure_count), commands);
            }
            _ => self.stop_attempts(commands),
        }
    }

    fn schedule_retry(&mut self, retry_at: Instant, commands: &mut Commands) {
        if retry_at >= self.request.origin.round_deadline {
            return self.stop_attempts(commands);
        }
        self.state = State::BackingOff;
        commands.push(Command::SetTimer(retry_at));
    }

    /// Starts no more attempts, and asks for the culprit once none is in flight.
    fn stop_attempts(&mut self, commands: &mut Commands) {
        self.state = State::Closing;
        if self.active_count == 0 {
            let (tree, opened_at) = (self.request.tree.clone(), self.request.origin.opened_at);
            let inquiry = Inquiry {
                tree,
                opened_at,
                evidence: self.failed_rounds.take_evidence(),
                blocker: self.blocker,
            };
            commands.push(TreeCommand::Blame(inquiry).into());
        }
    }
}
