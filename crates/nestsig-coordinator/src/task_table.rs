//! The tasks in memory and their calls. Each call is answered exactly once, by its deadline.

use std::collections::hash_map::Entry as MapEntry;
use std::collections::{BTreeMap, VecDeque};
use std::hash::{BuildHasher, RandomState};
use std::time::{Duration, Instant};

use nestsig_node::control::memory::{MemoryBudget, Permit};
use nestsig_node::fanout::ChildId;
use nestsig_records::call::{Answer, CallError, Culprit, ErrorCode, Responder, TaskId};
use nestsig_wire::machine::Metric;
use nestsig_wire::{AttemptId, KeyBytes};
use rustc_hash::FxHashMap;
use slab::Slab;

use crate::answer_queue::AnswerQueue;
use crate::blame::{LeaderState, RoundWait};
use crate::durability::RequestIndex;
use crate::phase_times::{PhaseClock, PhaseTimes, SAMPLING_INTERVAL};
use crate::session::attempt::SessionRequest;
use crate::task::{Event, Task};
use crate::timer_batches::TimerBatches;

/// A call may expire this much before its deadline, so that the calls of a batch share a timer.
const DEADLINE_TOLERANCE: Duration = Duration::from_millis(2);

/// A call that is not yet answered.
pub(crate) struct PendingCall {
    pub(crate) respond: Responder,
    pub(crate) connection_id: u64,
    pub(crate) deadline: Instant,
    pub(crate) is_nonce_query: bool,
}

/// The low bits of a task's ID are its index, so recent tasks share cache lines. The others never repeat.
#[derive(Default)]
struct Entries {
    slab: Slab<(TaskId, Entry)>,
    insertion_count: u64,
}

impl Entries {
    /// The memory budget allows far fewer tasks.
    const INDEX_COUNT: u64 = 1 << 20;

    fn allocate_id(&mut self) -> TaskId {
        self.insertion_count += 1;
        self.insertion_count * Self::INDEX_COUNT + self.slab.vacant_key() as u64
    }

    fn find_index(&self, id: TaskId) -> Option<usize> {
        let index = (id % Self::INDEX_COUNT) as usize;
        (self.slab.get(index)?.0 == id).then_some(index)
    }

    fn get_mut(&mut self, id: TaskId) -> Option<&mut Entry> {
        self.find_index(id).map(|index| &mut self.slab[index].1)
    }
}

struct Entry {
    task: Box<dyn Task>,
    /// `None` once answered. A task may outlive its call.
    call: Option<PendingCall>,
    permit: Permit,
    culprits: Vec<Culprit>,
    attempt_ids: Vec<AttemptId>,
    role: Role,
    /// The first request to the store's witnesses that followed the call's arrival.
    ask_index: RequestIndex,
    /// Whether it has read a session whose erasure may be lost.
    is_result_withheld: bool,
    /// Whether it queries a reservation whose record may be lost. A watcher takes `expired` for a regular end.
    may_query_lost_record: bool,
    phase_clock: Option<Box<PhaseClock>>,
}

impl Entry {
    fn filter_result(&self, result: Result<Answer, CallError>) -> Result<Answer, CallError> {
        if self.is_result_withheld && matches!(result, Ok(Answer::Session(_))) {
            let message = "the session precedes an accepted loss of records, which may include its \
                           erasure; its result is withheld until the operator sets store.repeated_erasures";
            return Err(CallError::new(ErrorCode::OutcomeUnknown, message));
        }
        if self.may_query_lost_record
            && result.as_ref().is_err_and(|error| error.code == ErrorCode::Expired)
        {
            let message = "the nonce ID has no record, and precedes an accepted loss of records";
            return Err(CallError::new(ErrorCode::NotFound, message));
        }
        result
    }
}

/// Of the calls with one session ID and tree key, only one runs at a time. The others share its culprits.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Role {
    Independent,
    /// It runs the session whose ID has this hash.
    Leader(u64),
    /// It starts when the leader with this hash has ended.
    Follower(u64),
}

#[derive(Default)]
pub(crate) struct TaskTable {
    entries: Entries,
    /// The followers of each leader, by the hash of their session ID. A collision only delays a call.
    followers: FxHashMap<u64, VecDeque<TaskId>>,
    /// What a leader knows to delay its session, by that hash.
    shared_culprits: FxHashMap<u64, Culprit>,
    /// Clients choose session IDs, so their hash is keyed.
    id_hasher: RandomState,
    deadlines: TimerBatches,
    pub(crate) memory: MemoryBudget,
    call_count: usize,
    answer_counts: BTreeMap<&'static str, u64>,
    pub(crate) answers: AnswerQueue,
    phase_times: PhaseTimes,
}

impl TaskTable {
    pub(crate) fn hash_session(&self, session_id: &str, tree_key: &KeyBytes) -> u64 {
        self.id_hasher.hash_one((session_id, tree_key))
    }

    /// Adds a task, and returns its ID and whether it must wait for an earlier one with its `session_hash`.
    pub(crate) fn insert_task(
        &mut self,
        task: Box<dyn Task>,
        call: PendingCall,
        permit: Permit,
        session_hash: Option<u64>,
        ask_index: RequestIndex,
    ) -> (TaskId, bool) {
        let id = self.entries.allocate_id();
        let role = match session_hash.map(|hash| self.followers.entry(hash)) {
            None => Role::Independent,
            Some(MapEntry::Vacant(entry)) => {
                Role::Leader(*entry.insert_entry(VecDeque::new()).key())
            }
            Some(MapEntry::Occupied(entry)) => {
                let (hash, followers) = (*entry.key(), entry.into_mut());
                while followers.pop_front_if(|id| self.entries.find_index(*id).is_none()).is_some()
                {
                }
                followers.push_back(id);
                Role::Follower(hash)
            }
        };
        self.deadlines.insert_timer(call.deadline, DEADLINE_TOLERANCE, id);
        self.call_count += 1;
        let (call, culprits, attempt_ids) = (Some(call), Vec::new(), Vec::new());
        let phase_clock = (self.entries.insertion_count.is_multiple_of(SAMPLING_INTERVAL))
            .then(|| task.get_session_request().filter(|request| request.call.nonce_id.is_none()))
            .flatten()
            .map(|request| Box::new(PhaseClock::new(request.origin.opened_at)));
        let entry = Entry {
            task,
            call,
            permit,
            culprits,
            attempt_ids,
            role,
            ask_index,
            is_result_withheld: false,
            may_query_lost_record: false,
            phase_clock,
        };
        self.entries.slab.insert((id, entry));
        (id, matches!(role, Role::Follower(_)))
    }

    pub(crate) fn contains_task(&self, id: TaskId) -> bool {
        self.entries.find_index(id).is_some()
    }

    pub(crate) fn get_ask_index(&self, id: TaskId) -> Option<RequestIndex> {
        self.entries.find_index(id).map(|index| self.entries.slab[index].1.ask_index)
    }

    /// Keeps the task `id` from answering with a signature.
    pub(crate) fn withhold_result(&mut self, id: TaskId) {
        self.entries.get_mut(id).into_iter().for_each(|entry| entry.is_result_withheld = true);
    }

    /// Notes that the task `id` has read the key of a reservation which an accepted loss has closed.
    pub(crate) fn mark_closed_reservation(&mut self, id: TaskId) {
        if let Some(entry) = self.entries.get_mut(id) {
            entry.may_query_lost_record =
                entry.call.as_ref().is_some_and(|call| call.is_nonce_query);
        }
    }

    /// Returns the task `id`, which must then handle `event`.
    pub(crate) fn get_recipient(
        &mut self,
        now: Instant,
        id: TaskId,
        event: &Event,
    ) -> Option<&mut Box<dyn Task>> {
        let entry = self.entries.get_mut(id)?;
        entry.phase_clock.iter_mut().for_each(|clock| clock.record_event(now, event));
        Some(&mut entry.task)
    }

    /// Removes a task, answers its call with `result`, and returns the followers that must now start: all
    /// if they will find a record, and otherwise the next leader.
    pub(crate) fn finish_task(
        &mut self,
        id: TaskId,
        result: Result<Answer, CallError>,
    ) -> VecDeque<TaskId> {
        let Some(index) = self.entries.find_index(id) else { return VecDeque::new() };
        let (_, mut entry) = self.entries.slab.remove(index);
        entry.phase_clock.iter().for_each(|clock| self.phase_times.add_session(clock));
        let is_recorded = result.as_ref().err().is_none_or(|error| {
            matches!(error.code, ErrorCode::Failed | ErrorCode::NonceLost | ErrorCode::Erased)
        });
        let result = entry.filter_result(result);
        let mut culprits = match &result {
            Err(error) if error.culprits.is_empty() => entry.culprits,
            Err(error) => error.culprits.clone(),
            Ok(_) => Vec::new(),
        };
        if let Some(call) = entry.call.take() {
            self.answer_pending_call(call, result, culprits.clone(), entry.attempt_ids);
        }
        self.memory.release_permit(entry.permit);
        let Role::Leader(hash) = entry.role else { return VecDeque::new() };
        self.shared_culprits.remove(&hash);
        let mut started = self.followers.remove(&hash).unwrap_or_default();
        started.retain(|id| self.contains_task(*id));
        if !is_recorded {
            // The followers have waited for the same subtree, and may have no time left for a round.
            culprits.retain(|culprit| !culprit.reason.concerns_request());
            started.iter().for_each(|id| self.set_culprits(*id, culprits.clone()));
        }
        let role = if is_recorded { Role::Independent } else { Role::Leader(hash) };
        if !is_recorded && !started.is_empty() {
            self.followers.insert(hash, started.split_off(1));
        }
        for id in &started {
            self.entries.get_mut(*id).into_iter().for_each(|entry| entry.role = role);
        }
        started
    }

    /// Answers the call of the task `id`, unless it is answered. Only a follower ends with its call.
    pub(crate) fn answer_call(&mut self, id: TaskId, result: Result<Answer, CallError>) {
        match self.entries.get_mut(id) {
            Some(Entry { role: Role::Follower(_), .. }) => drop(self.finish_task(id, result)),
            Some(entry) => {
                let Some(call) = entry.call.take() else { return };
                let (culprits, attempt_ids) = (entry.culprits.clone(), entry.attempt_ids.clone());
                let result = entry.filter_result(result);
                self.answer_pending_call(call, result, culprits, attempt_ids);
            }
            None => {}
        }
    }

    /// Answers a call that has no task.
    pub(crate) fn send_answer(
        &mut self,
        respond: Responder,
        result: Result<Answer, CallError>,
        attempt_ids: Vec<AttemptId>,
    ) {
        let code = result.as_ref().map_or_else(|error| error.code.as_str(), |_| "ok");
        *self.answer_counts.entry(code).or_default() += 1;
        self.answers.send_answer(respond, result, attempt_ids);
    }

    pub(crate) fn set_culprits(&mut self, id: TaskId, culprits: Vec<Culprit>) {
        if let Some(entry) = self.entries.get_mut(id) {
            entry.culprits = culprits;
            if let Role::Leader(hash) = entry.role {
                self.shared_culprits.remove(&hash);
            }
        }
    }

    /// Like [`Self::set_culprits`], also for the present and later followers of the task `id`, until the next such call.
    pub(crate) fn share_culprit(&mut self, id: TaskId, culprit: Culprit) {
        let Some(entry) = self.entries.get_mut(id) else { return };
        entry.culprits = vec![culprit.clone()];
        if let Role::Leader(hash) = entry.role {
            self.shared_culprits.insert(hash, culprit);
        }
    }

    pub(crate) fn record_attempt(&mut self, id: TaskId, attempt_id: AttemptId) {
        if let Some(entry) =
            self.entries.get_mut(id).filter(|entry| !entry.attempt_ids.contains(&attempt_id))
        {
            entry.attempt_ids.push(attempt_id);
        }
    }

    pub(crate) fn get_attempt_ids(&self, id: TaskId) -> &[AttemptId] {
        self.entries.find_index(id).map_or(&[], |index| &self.entries.slab[index].1.attempt_ids)
    }

    pub(crate) fn cancel_followers(&mut self, connection_id: u64) {
        let is_affected = |id: &TaskId| {
            let call = self
                .entries
                .find_index(*id)
                .and_then(|index| self.entries.slab[index].1.call.as_ref());
            call.is_some_and(|call| call.connection_id == connection_id)
        };
        let ids: Vec<_> = self.followers.values().flatten().copied().filter(is_affected).collect();
        for id in ids {
            let error = CallError::new(ErrorCode::OutcomeUnknown, "the client's connection closed");
            self.answer_call(id, Err(error));
        }
    }

    /// Answers the calls whose deadlines have passed. A follower has no round, and names what `find_culprit`
    /// makes of its leader's state. `list_waits` returns the unfinished rounds of each task.
    pub(crate) fn expire_calls(
        &mut self,
        now: Instant,
        list_waits: impl Fn() -> Vec<(TaskId, RoundWait)>,
        find_culprit: impl Fn(&SessionRequest, LeaderState) -> Option<Culprit>,
    ) {
        self.deadlines.drop_unneeded(|id| self.entries.find_index(id).is_some());
        let (mut leader_waits, mut leader_suspects) = (None, None);
        while let Some(ids) = self.deadlines.pop_due_batch(now) {
            for id in ids {
                let message =
                    "the record store confirmed no outcome; repeat the call with the same ID";
                let mut culprit = None;
                if let Some(Role::Follower(hash)) = self.entries.get_mut(id).map(|entry| entry.role)
                {
                    let waits =
                        leader_waits.get_or_insert_with(|| self.index_leader_waits(list_waits()));
                    let suspects =
                        leader_suspects.get_or_insert_with(|| self.index_leader_suspects());
                    let leader = LeaderState {
                        wait: waits.get(&hash).copied(),
                        shared_culprit: self.shared_culprits.get(&hash).cloned(),
                        suspect: suspects.get(&hash).copied(),
                    };
                    culprit = self.entries.get_mut(id).and_then(|entry| {
                        if leader.shared_culprit.is_some() {
                            entry.culprits.clear();
                        }
                        find_culprit(entry.task.get_session_request()?, leader)
                    });
                }
                let error = match culprit {
                    None => CallError::new(ErrorCode::OutcomeUnknown, message),
                    culprit => CallError::report_lateness(culprit),
                };
                self.answer_call(id, Err(error));
            }
        }
    }

    /// Returns whether no task is left, not even one that has outlived its call.
    pub(crate) fn is_empty(&self) -> bool {
        self.entries.slab.is_empty()
    }

    pub(crate) fn count_calls(&self) -> usize {
        self.call_count
    }

    pub(crate) fn get_next_timeout(&self) -> Option<Instant> {
        self.deadlines.get_next_timeout()
    }

    pub(crate) fn collect_metrics(&self, metrics: &mut Vec<Metric>) {
        metrics.push(Metric::new(
            "pending_calls",
            "Calls that await their answers.",
            self.call_count as f64,
        ));
        self.phase_times.collect_metrics(metrics);
        metrics.extend(self.answer_counts.iter().map(|(code, count)| {
            Metric::new("answers_total", "Answers to clients.", *count as f64)
                .with_label("code", code)
        }));
    }

    /// Returns the longest of each leader's `waits`, by the hash of its session.
    fn index_leader_waits(&mut self, waits: Vec<(TaskId, RoundWait)>) -> FxHashMap<u64, RoundWait> {
        let mut longest = FxHashMap::default();
        for (id, wait) in waits {
            if let Some(Role::Leader(hash)) = self.entries.get_mut(id).map(|entry| entry.role) {
                let known: &mut RoundWait = longest.entry(hash).or_insert(wait);
                *known = wait.min(*known);
            }
        }
        longest
    }

    fn index_leader_suspects(&self) -> FxHashMap<u64, ChildId> {
        let suspects = self.entries.slab.iter().filter_map(|(_, (_, entry))| match entry.role {
            Role::Leader(hash) => Some((hash, entry.task.find_suspect()?)),
            _ => None,
        });
        suspects.collect()
    }

    fn answer_pending_call(
        &mut self,
        call: PendingCall,
        mut result: Result<Answer, CallError>,
        culprits: Vec<Culprit>,
        attempt_ids: Vec<AttemptId>,
    ) {
        if let Err(error @ CallError { code: ErrorCode::OutcomeUnknown, .. }) = &mut result
            && error.culprits.is_empty()
        {
            error.culprits = culprits;
        }
        self.call_count -= 1;
        self.send_answer(call.respond, result, attempt_ids);
    }
}
