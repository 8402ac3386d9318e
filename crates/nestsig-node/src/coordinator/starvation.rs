//! Sessions that wait for a child's nonces, and the probes that find out why there are none.
//!
//! Refills have no deadline and no failure reply. One probe at a time diagnoses the child for all
//! waiting sessions, so an outage costs no attempts and a bounded number of sealed reports.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::{Duration, Instant};

use super::attempts::MIN_ATTEMPT_TIMEOUT;
use super::blame::{Blame, Evidence, Weight};
use super::call::Culprit;
use super::sessions::SessionIndex;
use super::{Coordinator, Round};
use crate::fanout::{ChildId, ChildNonce, Fault, MIN_BLAME_TIMEOUT, RoundHeader, was_stalled};
use crate::report::Reason;

/// The pause before the first probe and between probes.
const PROBE_INTERVAL: Duration = Duration::from_millis(15);
/// Probe timeouts start at [`MIN_ATTEMPT_TIMEOUT`], which suits the shortest sessions, and grow
/// with the outage up to this, which suits distant and busy subtrees.
const MAX_PROBE_TIMEOUT: Duration = Duration::from_millis(600);
/// A diagnosed child that supplies nothing for this long is unavailable rather than busy.
const OUTAGE_THRESHOLD: Duration = Duration::from_millis(200);
const MAX_CAUSES: usize = 16;

/// A session's position in a child's queue.
#[derive(Clone, Copy, Debug)]
pub(super) struct Starved {
    child_id: ChildId,
    since: Instant,
}

pub(super) struct Probe {
    child_id: ChildId,
    header: RoundHeader,
    started_at: Instant,
}

/// A period in which every failed probe named the same culprit.
struct Cause {
    culprit: Culprit,
    period: Range<Instant>,
}

struct Queue {
    /// May contain sessions that have left.
    sessions: VecDeque<SessionIndex>,
    /// When the child last supplied a nonce, or the queue formed.
    supplied_at: Instant,
    /// `None` while a probe is in flight.
    probe_at: Option<Instant>,
    diagnosis: Option<Culprit>,
    /// Recent diagnoses, oldest first. Sessions still expire while the queue drains after an outage.
    causes: VecDeque<Cause>,
    is_outage: bool,
}

impl Queue {
    fn set_diagnosis(&mut self, diagnosis: Option<Culprit>, period: Range<Instant>) {
        match (&diagnosis, self.causes.back_mut()) {
            (None, _) => {}
            (Some(_), Some(cause)) if diagnosis == self.diagnosis => cause.period.end = period.end,
            (Some(culprit), _) => {
                if self.causes.len() == MAX_CAUSES {
                    self.causes.pop_front();
                }
                self.causes.push_back(Cause { culprit: culprit.clone(), period });
            }
        }
        self.diagnosis = diagnosis;
    }

    /// Returns the culprit that accounts for most of the time after `since`.
    fn find_main_cause(&self, since: Instant) -> Option<&Culprit> {
        let causes = self.causes.iter().filter(|cause| cause.period.end > since);
        let longest = causes.max_by_key(|cause| cause.period.end - cause.period.start.max(since));
        longest.map(|cause| &cause.culprit).or(self.diagnosis.as_ref())
    }
}

#[derive(Default)]
pub(super) struct Starvation(BTreeMap<ChildId, Queue>);

impl Starvation {
    pub(super) fn get_next_timeout(&self) -> Option<Instant> {
        self.0.values().filter_map(|queue| queue.probe_at).min()
    }

    pub(super) fn get_diagnosis(&self, child_id: ChildId) -> Option<&Culprit> {
        self.0.get(&child_id)?.diagnosis.as_ref()
    }
}

impl Coordinator {
    pub(super) fn enter_starvation(
        &mut self,
        now: Instant,
        index: SessionIndex,
        child_id: ChildId,
    ) {
        let Some(session) = self.sessions.get_undecided(index) else { return };
        session.starved = Some(Starved { child_id, since: now });
        // Asking all children now lets their refills overlap.
        session.request.tree.child_ids.iter().for_each(|id| *self.fanout.get_backlog_mut(*id) += 1);
        let queue = self.starvation.0.entry(child_id).or_insert_with(|| Queue {
            sessions: VecDeque::new(),
            supplied_at: now,
            probe_at: Some(now + PROBE_INTERVAL),
            diagnosis: None,
            causes: VecDeque::new(),
            is_outage: false,
        });
        queue.sessions.push_back(index);
        if queue.is_outage {
            session.permit.release_unit();
        }
    }

    /// Takes the session out of its queue, noting the child that it waited for.
    pub(super) fn leave_starvation(&mut self, now: Instant, index: SessionIndex) {
        let Some(session) = self.sessions.get_undecided(index) else { return };
        let Some(Starved { child_id, since }) = session.starved.take() else { return };
        let request = &session.request;
        request.tree.child_ids.iter().for_each(|id| *self.fanout.get_backlog_mut(*id) -= 1);
        let deadline = request.context.round_deadline;
        if now - since < MIN_BLAME_TIMEOUT || was_stalled(now, request.opened_at, deadline) {
            return;
        }
        let cause = self.starvation.0.get(&child_id).and_then(|queue| queue.find_main_cause(since));
        let timeout = deadline - request.opened_at;
        let weight = if cause.is_some() && (now - since) * 2 > timeout {
            // Whichever child misses the remaining time is not the one responsible.
            Weight::Decisive
        } else if (deadline - now) * 4 < timeout {
            Weight::Starvation
        } else {
            return;
        };
        let culprit = cause.cloned().unwrap_or_else(|| Culprit {
            path: vec![self.fanout.replicas().get_child_name(child_id).to_string()],
            reason: Reason::Timeout.as_str().into(),
            sealed_report: None,
        });
        session.blame.add_evidence(weight, Evidence::Opened(vec![culprit]));
    }

    pub(super) fn resume_starved_sessions(&mut self, now: Instant) {
        while let Some((&child_id, queue)) = (self.starvation.0.iter_mut()).find(|(id, queue)| {
            !queue.sessions.is_empty() && self.fanout.count_nonces(**id, false) > 0
        }) {
            (queue.supplied_at, queue.is_outage) = (now, false);
            if let Some(index) =
                queue.sessions.pop_front().filter(|index| self.is_waiting_for(*index, child_id))
            {
                self.leave_starvation(now, index);
                self.start_attempt(now, index);
            }
        }
    }

    pub(super) fn start_probes(&mut self, now: Instant) {
        let is_due = |queue: &Queue| queue.probe_at.is_some_and(|probe_at| probe_at <= now);
        let due_queues: Vec<_> =
            self.starvation.0.extract_if(.., |_, queue| is_due(queue)).collect();
        for (child_id, mut queue) in due_queues {
            while queue
                .sessions
                .pop_front_if(|index| !self.is_waiting_for(*index, child_id))
                .is_some()
            {}
            let Some(session) =
                queue.sessions.front().and_then(|index| self.sessions.get_undecided(*index))
            else {
                continue;
            };
            let (tree, waited) = (session.request.tree.clone(), now - queue.supplied_at);
            if waited < PROBE_INTERVAL {
                queue.probe_at = Some(queue.supplied_at + PROBE_INTERVAL);
            } else {
                queue.probe_at = None;
                let header = self.create_round_header(
                    &tree,
                    now + (waited * 2).clamp(MIN_ATTEMPT_TIMEOUT, MAX_PROBE_TIMEOUT),
                );
                let probe = Probe { child_id, header, started_at: now };
                self.fanout.start_commit(now, header, &[child_id], false, Round::Probe(probe));
            }
            if !queue.is_outage && queue.diagnosis.is_some() && waited >= OUTAGE_THRESHOLD {
                queue.is_outage = true;
                for index in &queue.sessions {
                    if let Some(session) = self.sessions.get_undecided(*index) {
                        session.permit.release_unit();
                    }
                }
            }
            self.starvation.0.insert(child_id, queue);
        }
    }

    pub(super) fn finish_probe(
        &mut self,
        now: Instant,
        probe: Probe,
        result: Result<Vec<ChildNonce>, Fault>,
    ) {
        match result {
            Ok(nonces) => {
                self.fanout.return_nonces(now, nonces);
                self.record_diagnosis(now, &probe, None, true);
            }
            Err(fault) => {
                let is_retryable = fault.is_retryable;
                self.find_culprits(
                    Blame::from_fault(probe.header.attempt_id, fault),
                    move |coordinator, now, mut culprits| {
                        coordinator.record_diagnosis(now, &probe, culprits.pop(), is_retryable);
                    },
                );
            }
        }
    }

    fn record_diagnosis(
        &mut self,
        now: Instant,
        probe: &Probe,
        diagnosis: Option<Culprit>,
        is_retryable: bool,
    ) {
        let Some(queue) = self.starvation.0.get_mut(&probe.child_id) else { return };
        queue.probe_at = Some(now + PROBE_INTERVAL);
        queue.set_diagnosis(diagnosis.clone(), probe.started_at..now);
        let Some(culprit) =
            diagnosis.filter(|_| !is_retryable && queue.supplied_at < probe.started_at)
        else {
            return;
        };

        // A full quota of pooled nonces frees up as the attempts in flight finish.
        if culprit.reason == Reason::QuotaExceeded.as_str() {
            return;
        }

        // A quarantine concerns every tree. Any other refusal may concern only the probed one.
        let is_quarantine = [Reason::InvalidPartialSignature, Reason::InvalidNonce]
            .map(Reason::as_str)
            .contains(&culprit.reason.as_str());
        for index in queue.sessions.clone() {
            if self.is_waiting_for(index, probe.child_id)
                && let Some(session) = self.sessions.get_undecided(index)
                && (is_quarantine || session.request.tree.key_bytes == probe.header.tree_key)
            {
                session
                    .blame
                    .add_evidence(Weight::Decisive, Evidence::Opened(vec![culprit.clone()]));
                self.stop_attempts(now, index);
            }
        }
    }

    fn is_waiting_for(&mut self, index: SessionIndex, child_id: ChildId) -> bool {
        let starved = self.sessions.get_undecided(index).and_then(|session| session.starved);
        starved.is_some_and(|starved| starved.child_id == child_id)
    }
}
