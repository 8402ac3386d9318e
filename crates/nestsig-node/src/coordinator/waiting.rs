//! Sessions that wait for a child's nonces or for room in its window, and why they do.
//!
//! Refills have no deadline and no failure reply. One probe at a time diagnoses the child for all
//! waiting sessions, so an outage costs few attempts and a bounded number of sealed reports.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Instant;

use super::blame::{Evidence, Suspicion};
use super::context::{Context, Owner, Round};
use super::session::{SessionIndex, SessionRequest};
use super::trees::Tree;
use crate::control::TreeId;
use crate::control::admission::Admission;
use crate::control::parameters::{
    MIN_ATTEMPT_TIMEOUT, PROBE_INTERVAL, RECOVERY_TIME, SETTLING_TIME,
};
use crate::fanout::{ChildId, Fanout, Outcome, RoundHeader};
use crate::report::Reason;

/// The client, the tree, and whether the sessions have reserved nonces.
type FlowKey = (Arc<str>, TreeId, bool);

/// Sessions that wait for the same reason.
struct Flow {
    blocker: ChildId,
    /// By deadline.
    sessions: BTreeMap<(Instant, SessionIndex), Arc<SessionRequest>>,
}

pub(super) struct Probe {
    child_id: ChildId,
    tree: Arc<Tree>,
    header: RoundHeader,
    started_at: Instant,
}

/// What waits for one child.
struct Queue {
    /// They take turns.
    flows: VecDeque<FlowKey>,
    /// When the child last had a nonce, or the queue formed.
    supplied_at: Instant,
    /// `None` while a probe is in flight.
    probe_at: Option<Instant>,
    probed_tree_id: TreeId,
}

#[derive(Default)]
pub(super) struct WaitingSessions {
    flows: BTreeMap<FlowKey, Flow>,
    queues: BTreeMap<ChildId, Queue>,
    /// The latest finding of a probe or an attempt about each child.
    diagnoses: BTreeMap<ChildId, Suspicion>,
}

impl WaitingSessions {
    pub(super) fn get_next_timeout(&self) -> Option<Instant> {
        self.queues.values().filter_map(|queue| queue.probe_at).min()
    }

    pub(super) fn get_diagnosis(&self, child_id: ChildId) -> Option<&Suspicion> {
        self.diagnoses.get(&child_id)
    }

    /// Returns the child that earlier sessions of the same client and tree wait for.
    pub(super) fn get_blocker(&self, request: &SessionRequest) -> Option<ChildId> {
        if self.flows.is_empty() {
            return None;
        }
        self.flows
            .get(&get_flow_key(request))
            .filter(|flow| !flow.sessions.is_empty())
            .map(|flow| flow.blocker)
    }

    pub(super) fn insert_session(
        &mut self,
        now: Instant,
        request: &Arc<SessionRequest>,
        blocker: ChildId,
        admission: &mut Admission,
    ) {
        let flow = self.flows.entry(get_flow_key(request)).or_insert_with_key(|key| {
            push_flow(&mut self.queues, now, blocker, key.clone());
            Flow { blocker, sessions: BTreeMap::new() }
        });
        flow.sessions.insert((request.context.round_deadline, request.index), request.clone());
        admission.add_waiting_sessions(&request.tree.child_ids, flow.blocker, 1);
    }

    pub(super) fn remove_session(&mut self, request: &SessionRequest, admission: &mut Admission) {
        let flow =
            self.flows.get_mut(&get_flow_key(request)).expect("a waiting session has a flow");
        flow.sessions.remove(&(request.context.round_deadline, request.index));
        admission.add_waiting_sessions(&request.tree.child_ids, flow.blocker, -1);
    }

    /// Returns a session that no child blocks any more. It must then remove itself.
    pub(super) fn find_ready_session(
        &mut self,
        now: Instant,
        fanout: &Fanout<Round>,
        admission: &mut Admission,
    ) -> Option<SessionIndex> {
        let mut next_id = ChildId(0);
        while let Some((&child_id, queue)) =
            self.queues.range_mut(next_id..).find(|(_, queue)| !queue.flows.is_empty())
        {
            if fanout.count_nonces(child_id, false) > 0 {
                queue.supplied_at = now;
            }
            let key = queue.flows.pop_front()?;
            let flow = self.flows.get_mut(&key)?;
            let mut sessions = flow.sessions.values();
            let Some(oldest) = sessions.next() else {
                self.flows.remove(&key);
                continue;
            };
            let newest = sessions.next_back().unwrap_or(oldest);
            // An attempt at a silent child serves as a probe, so it should have the most time.
            let is_silent =
                admission.measure_silence(now, child_id) > oldest.context.round_deadline - now;
            let find_blocker =
                |request: &SessionRequest| find_blocker(now, request, false, fanout, admission);
            let request = if is_silent || find_blocker(oldest).is_some() { newest } else { oldest };
            match find_blocker(request) {
                None => {
                    queue.flows.push_back(key);
                    return Some(request.index);
                }
                Some(blocker) if blocker == child_id => {
                    queue.flows.push_front(key);
                    next_id = ChildId(child_id.0 + 1);
                }
                Some(blocker) => {
                    let count = flow.sessions.len() as isize;
                    admission.add_waiting_sessions(
                        &[],
                        std::mem::replace(&mut flow.blocker, blocker),
                        -count,
                    );
                    admission.add_waiting_sessions(&[], blocker, count);
                    push_flow(&mut self.queues, now, blocker, key);
                }
            }
        }
        None
    }

    /// Keeps `suspicion` for the sessions that wait for its child, and so have no evidence of their own.
    pub(super) fn record_diagnosis(
        &mut self,
        now: Instant,
        mut suspicion: Suspicion,
        admission: &Admission,
    ) {
        let earlier = self.diagnoses.get(&suspicion.child_id);
        if let Some(earlier) = earlier.filter(|earlier| {
            earlier.period.end >= suspicion.period.start || earlier.is_current(now, admission)
        }) {
            // A node that returns from an outage blames its children until its links have reopened. The
            // sessions that waited for it still have it as their culprit.
            let is_below = suspicion.culprit.path.len() > earlier.culprit.path.len()
                && suspicion.culprit.path.starts_with(&earlier.culprit.path);
            if is_below && earlier.is_confirmed && now < earlier.period.end + 2 * SETTLING_TIME {
                return;
            }
            // A round with less time may end higher on the same path.
            if earlier.culprit.path.starts_with(&suspicion.culprit.path)
                && earlier.culprit.reason == suspicion.culprit.reason
            {
                suspicion.culprit = earlier.culprit.clone();
                suspicion.period.start = suspicion.period.start.min(earlier.period.start);
                suspicion.period.end = suspicion.period.end.max(earlier.period.end);
                suspicion.is_confirmed |= earlier.is_confirmed;
            }
        }
        // The sessions of an outage still expire while its backlog drains, and need its diagnosis.
        let is_replaceable = |earlier: &Suspicion| {
            let is_weaker = earlier.is_confirmed && !suspicion.is_confirmed;
            earlier.period.end + SETTLING_TIME * u32::from(is_weaker) <= suspicion.period.end
        };
        if earlier.is_none_or(is_replaceable) {
            self.diagnoses.insert(suspicion.child_id, suspicion);
        }
    }

    /// Records the result of the probe of `child_id`, and returns the sessions that it fails.
    pub(super) fn record_probe_result(
        &mut self,
        now: Instant,
        child_id: ChildId,
        suspicion: Option<&Suspicion>,
        admission: &Admission,
    ) -> Vec<SessionIndex> {
        // A child that has supplied a nonce since the probe started is only busy.
        let supplied_at = self.queues.get(&child_id).map(|queue| queue.supplied_at);
        let suspicion = suspicion.filter(|suspicion| supplied_at < Some(suspicion.period.start));
        if let Some(suspicion) = suspicion {
            self.record_diagnosis(now, suspicion.clone(), admission);
        }
        let queue = self.queues.get_mut(&child_id).expect("a queue outlives its probe");
        queue.probe_at = Some(now + PROBE_INTERVAL);
        let proven = suspicion.filter(|suspicion| suspicion.is_proven);
        let is_refused = |(_, tree_id, _): &&FlowKey| match proven
            .map(|suspicion| suspicion.culprit.reason.as_str())
        {
            None => false,
            // A full quota of pooled nonces frees up as the attempts in flight finish.
            Some(reason) if reason == Reason::QuotaExceeded.as_str() => false,
            Some(reason) if reason == Reason::InvalidNonce.as_str() => true,
            // A refusal may concern only the probed tree.
            Some(_) => *tree_id == queue.probed_tree_id,
        };
        let flows = queue.flows.iter().filter(is_refused);
        flows.flat_map(|key| self.flows[key].sessions.keys().map(|(_, index)| *index)).collect()
    }
}

/// Returns the first child that keeps `request` from starting an attempt.
pub(super) fn find_blocker(
    now: Instant,
    request: &SessionRequest,
    accepts_stale: bool,
    fanout: &Fanout<Round>,
    admission: &Admission,
) -> Option<ChildId> {
    let (child_ids, remaining) = (&request.tree.child_ids, request.context.round_deadline - now);
    let lacks_nonce = |child_id: &ChildId| {
        request.call.nonce_id.is_none() && fanout.count_nonces(*child_id, accepts_stale) == 0
    };
    child_ids.iter().copied().find(lacks_nonce).or_else(|| {
        admission.find_full_child(now, remaining, child_ids, request.call.count_payload_bytes())
    })
}

/// Probes each child that sessions wait for and that has had no nonce for a while.
pub(super) fn start_probes(now: Instant, context: &mut Context) {
    let is_due = |queue: &Queue| queue.probe_at.is_some_and(|probe_at| probe_at <= now);
    let due_queues: Vec<_> =
        context.waiting.queues.extract_if(.., |_, queue| is_due(queue)).collect();
    for (child_id, mut queue) in due_queues.into_iter().filter(|(_, queue)| !queue.flows.is_empty())
    {
        let mut sessions =
            queue.flows.iter().flat_map(|key| context.waiting.flows[key].sessions.values());
        let waited = now - queue.supplied_at;
        let needs_probe =
            waited >= PROBE_INTERVAL && !context.calls.admission.is_rejecting(now, child_id);
        queue.probe_at = Some(now + PROBE_INTERVAL);
        if let Some(tree) =
            sessions.next().filter(|_| needs_probe).map(|request| request.tree.clone())
        {
            // The first timeout suits the shortest sessions, and later ones distant and busy subtrees.
            let silence = context.calls.admission.measure_silence(now, child_id).max(waited);
            let header = context.create_round_header(
                &tree,
                now + (2 * silence).clamp(MIN_ATTEMPT_TIMEOUT, 2 * RECOVERY_TIME),
            );
            (queue.probe_at, queue.probed_tree_id) = (None, tree.id);
            let probe = Box::new(Probe { child_id, tree, header, started_at: now });
            context.fanout.start_commit(now, header, &[child_id], false, Round::Probe(probe));
        }
        context.waiting.queues.insert(child_id, queue);
    }
}

pub(super) fn finish_probe(now: Instant, probe: Probe, outcome: Outcome, context: &mut Context) {
    match outcome {
        Outcome::Committed(nonces) => {
            context.fanout.return_nonces(now, nonces);
            context.waiting.record_probe_result(
                now,
                probe.child_id,
                None,
                &context.calls.admission,
            );
        }
        Outcome::Failed(fault) => {
            let evidence =
                Evidence::new(probe.started_at..now, probe.header, fault, &probe.tree, context);
            context.blame_requests.push((Owner::Probe(probe.child_id), evidence));
        }
        outcome => unreachable!("a probe ended with {outcome:?}"),
    }
}

fn get_flow_key(request: &SessionRequest) -> FlowKey {
    (request.context.caller.name.clone(), request.tree.id, request.call.nonce_id.is_some())
}

fn push_flow(queues: &mut BTreeMap<ChildId, Queue>, now: Instant, child_id: ChildId, key: FlowKey) {
    let create_queue = || Queue {
        flows: VecDeque::new(),
        supplied_at: now,
        probe_at: Some(now + PROBE_INTERVAL),
        probed_tree_id: 0,
    };
    queues.entry(child_id).or_insert_with(create_queue).flows.push_back(key);
}
