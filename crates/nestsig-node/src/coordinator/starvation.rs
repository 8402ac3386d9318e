//! Sessions that wait for a child's nonces, and the probes that find out why there are none.
//!
//! Refills have no deadline and no failure reply. One probe at a time diagnoses the child for all
//! waiting sessions, so an outage costs no attempts and a bounded number of sealed reports.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use super::attempt::MIN_ATTEMPT_TIMEOUT;
use super::blame::{Blame, Evidence, Weight};
use super::call::Culprit;
use super::context::{Context, Owner, Round};
use super::session::{SessionIndex, SessionRequest};
use crate::fanout::{ChildId, Fanout, MIN_BLAME_TIMEOUT, Outcome, RoundHeader, was_stalled};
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
    position: u64,
}

#[derive(Clone, Copy)]
struct Probe {
    is_retryable: bool,
    header: RoundHeader,
    started_at: Instant,
}

/// A period in which every failed probe named the same culprit.
struct Cause {
    culprit: Culprit,
    period: Range<Instant>,
}

struct Queue {
    /// By position. `None` for a session that has left.
    sessions: BTreeMap<u64, Option<Arc<SessionRequest>>>,
    last_position: u64,
    probe: Option<Probe>,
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
    fn list_sessions(&self) -> impl Iterator<Item = &Arc<SessionRequest>> {
        self.sessions.values().flatten()
    }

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

    pub(super) fn has_outage(&self, child_id: ChildId) -> bool {
        self.0.get(&child_id).is_some_and(|queue| queue.is_outage)
    }

    pub(super) fn enter_queue(
        &mut self,
        now: Instant,
        child_id: ChildId,
        request: &Arc<SessionRequest>,
        fanout: &mut Fanout<Round>,
    ) -> Starved {
        // Asking all children now lets their refills overlap.
        request.tree.child_ids.iter().for_each(|id| *fanout.get_backlog_mut(*id) += 1);
        let queue = self.0.entry(child_id).or_insert_with(|| Queue {
            sessions: BTreeMap::new(),
            last_position: 0,
            probe: None,
            supplied_at: now,
            probe_at: Some(now + PROBE_INTERVAL),
            diagnosis: None,
            causes: VecDeque::new(),
            is_outage: false,
        });

        queue.last_position += 1;
        queue.sessions.insert(queue.last_position, Some(request.clone()));
        Starved { child_id, since: now, position: queue.last_position }
    }

    /// Takes the session out of its queue, and adds the child that it waited for to `blame`.
    pub(super) fn leave_queue(
        &mut self,
        now: Instant,
        starved: Starved,
        request: &SessionRequest,
        fanout: &mut Fanout<Round>,
        blame: &mut Blame,
    ) {
        let Starved { child_id, since, position } = starved;
        if let Some(entry) =
            self.0.get_mut(&child_id).and_then(|queue| queue.sessions.get_mut(&position))
        {
            *entry = None;
        }
        request.tree.child_ids.iter().for_each(|id| *fanout.get_backlog_mut(*id) -= 1);
        let deadline = request.context.round_deadline;
        if now - since < MIN_BLAME_TIMEOUT || was_stalled(now, request.opened_at, deadline) {
            return;
        }
        let cause = self.0.get(&child_id).and_then(|queue| queue.find_main_cause(since));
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
            path: vec![fanout.replicas().get_child_name(child_id).to_string()],
            reason: Reason::Timeout.as_str().into(),
            sealed_report: None,
        });
        blame.add_evidence(weight, Evidence::Opened(vec![culprit]));
    }

    /// Removes the oldest session of a child that has a nonce.
    pub(super) fn pop_ready_session(
        &mut self,
        now: Instant,
        fanout: &Fanout<Round>,
    ) -> Option<SessionIndex> {
        let mut queues = self.0.iter_mut().filter(|(id, queue)| {
            !queue.sessions.is_empty() && fanout.count_nonces(**id, false) > 0
        });
        queues.find_map(|(_, queue)| {
            (queue.supplied_at, queue.is_outage) = (now, false);
            std::iter::from_fn(|| queue.sessions.pop_first())
                .find_map(|(_, request)| Some(request?.index))
        })
    }

    /// Records the result of the probe of `child_id`, and returns the sessions that it fails.
    pub(super) fn record_diagnosis(
        &mut self,
        now: Instant,
        child_id: ChildId,
        diagnosis: Option<&Culprit>,
    ) -> Vec<SessionIndex> {
        let Some(queue) = self.0.get_mut(&child_id) else { return Vec::new() };
        let Some(probe) = queue.probe.take() else { return Vec::new() };
        queue.probe_at = Some(now + PROBE_INTERVAL);
        queue.set_diagnosis(diagnosis.cloned(), probe.started_at..now);
        // A full quota of pooled nonces frees up as the attempts in flight finish.
        let Some(culprit) = diagnosis.filter(|culprit| {
            !probe.is_retryable
                && queue.supplied_at < probe.started_at
                && culprit.reason != Reason::QuotaExceeded.as_str()
        }) else {
            return Vec::new();
        };
        // A quarantine concerns every tree. Any other refusal may concern only the probed one.
        let is_quarantine = [Reason::InvalidPartialSignature, Reason::InvalidNonce]
            .map(Reason::as_str)
            .contains(&culprit.reason.as_str());

        let sessions = queue
            .list_sessions()
            .filter(|request| is_quarantine || request.tree.key_bytes == probe.header.tree_key);
        sessions.map(|request| request.index).collect()
    }
}

/// Starts the probes that are due. Returns the sessions of the children that became unavailable.
pub(super) fn start_probes(now: Instant, context: &mut Context) -> Vec<SessionIndex> {
    let is_due = |queue: &Queue| queue.probe_at.is_some_and(|probe_at| probe_at <= now);
    let due_queues: Vec<_> =
        context.starvation.0.extract_if(.., |_, queue| is_due(queue)).collect();
    let mut affected_sessions = Vec::new();
    for (child_id, mut queue) in due_queues {
        while let Some(entry) = queue.sessions.first_entry().filter(|entry| entry.get().is_none()) {
            entry.remove();
        }
        let Some(tree) = queue.list_sessions().next().map(|request| request.tree.clone()) else {
            continue;
        };
        let waited = now - queue.supplied_at;
        if waited < PROBE_INTERVAL {
            queue.probe_at = Some(queue.supplied_at + PROBE_INTERVAL);
        } else {
            let timeout = (waited * 2).clamp(MIN_ATTEMPT_TIMEOUT, MAX_PROBE_TIMEOUT);
            let header = context.create_round_header(&tree, now + timeout);
            (queue.probe_at, queue.probe) =
                (None, Some(Probe { header, started_at: now, is_retryable: true }));
            context.fanout.start_commit(now, header, &[child_id], false, Round::Probe(child_id));
        }
        if !queue.is_outage && queue.diagnosis.is_some() && waited >= OUTAGE_THRESHOLD {
            queue.is_outage = true;
            affected_sessions.extend(queue.list_sessions().map(|request| request.index));
        }
        context.starvation.0.insert(child_id, queue);
    }
    affected_sessions
}

pub(super) fn finish_probe(
    now: Instant,
    child_id: ChildId,
    outcome: Outcome,
    context: &mut Context,
) {
    let probe = context.starvation.0.get_mut(&child_id).and_then(|queue| queue.probe.as_mut());
    match (outcome, probe) {
        (Outcome::Committed(nonces), _) => {
            context.fanout.return_nonces(now, nonces);
            context.starvation.record_diagnosis(now, child_id, None);
        }
        (Outcome::Failed(fault), Some(probe)) => {
            probe.is_retryable = fault.is_retryable;
            let blame = Blame::from_fault(probe.header.attempt_id, fault);
            context.blame_requests.push((Owner::Probe(child_id), blame));
        }
        (outcome, _) => unreachable!("a probe ended with {outcome:?}"),
    }
}
