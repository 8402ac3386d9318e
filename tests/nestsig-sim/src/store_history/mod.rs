//! Seeded runs of coordinators, copies of their store, and its witnesses, without a tree.
//!
//! The clients write records as sessions do, and look them up through the coordinator's own calls. The
//! checker sees only what they send and get.

mod checker;
mod coordinators;
mod faults;
mod witnesses;

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use nestsig_coordinator::StoreState;
use nestsig_store::testing::MemoryStore;
use nestsig_wire::machine::PeerId;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use self::checker::Checker;
use self::coordinators::{CoordinatorId, CoordinatorProcess, Input};
use self::witnesses::{Link, WitnessProcess};

const FAULT_COUNT: usize = 40;

/// A safeguard that a run removes, by altering what correct machines send, save or read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RemovedSafeguard {
    /// A reply says nothing of the witness's checkpoint, unless that is the proposal.
    Freshness,
    /// A witness acknowledges every proposal.
    Confirmation,
    /// A challenge does not depend on the calls, so a clone accepts its original's replies.
    ChallengeBinding,
    /// A link's hash depends only on its sequence number.
    ContentInHash,
    /// A snapshot's values may come from another copy than its links.
    AtomicSnapshot,
    /// A witness replies before its state is durable.
    SyncBeforeReply,
    /// Any number of witnesses may be stale at once.
    OneStaleWitness,
    /// A witness that has lost its state keeps its ID.
    NewWitnessId,
    /// A witness takes every proposal for a confirmed checkpoint.
    AdoptionOfConfirmedOnly,
    /// A recovery closes no ID.
    Cutoff,
    /// A recovery withholds no result.
    WithheldResults,
}

type Task = Box<dyn FnOnce(&mut Run)>;

struct Run {
    rng: ChaCha8Rng,
    origin: Instant,
    now: Duration,
    tasks: BTreeMap<(Duration, u64), Task>,
    task_count: u64,
    removed_safeguard: Option<RemovedSafeguard>,
    /// Whether the store is never copied. It must then never be refused.
    is_store_intact: bool,
    stream_count: usize,
    max_delay: Duration,
    stores: Vec<MemoryStore>,
    is_store_full: bool,
    coordinators: Vec<CoordinatorProcess>,
    witnesses: Vec<WitnessProcess>,
    /// The indexes of the witnesses that the coordinators' configuration lists.
    configured_indexes: Vec<usize>,
    stale_index: Option<usize>,
    is_list_changing: bool,
    have_faults_ended: bool,
    links: Vec<Link>,
    /// The replies to a coordinator's original that its clone has yet to get.
    captured_replies: BTreeMap<(CoordinatorId, PeerId), VecDeque<Input>>,
    checker: Checker,
    counts: BTreeMap<String, u64>,
}

/// Runs one seed, and returns how often each fault and answer occurred.
///
/// # Panics
///
/// If an answer contradicts another, or the service stops although it should not.
pub fn run_store_seed(
    seed: u64,
    removed_safeguard: Option<RemovedSafeguard>,
) -> BTreeMap<String, u64> {
    let mut run = Run::start(seed, removed_safeguard);
    for _ in 0..FAULT_COUNT {
        run.inject_fault();
        let max_duration_ms = [5, 50, 50, 1500][run.rng.random_range(0..4)];
        let call_count = run.rng.random_range(0..12);
        for _ in 0..call_count {
            let id = run.draw_coordinator();
            run.start_call_at(id);
            let pause = run.draw_delay(Duration::from_millis(max_duration_ms) / call_count);
            run.run_for(pause);
        }
    }
    run.check_availability();
    run.counts
}

impl Run {
    fn start(seed: u64, removed_safeguard: Option<RemovedSafeguard>) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let (witness_count, stream_count) =
            ([4, 4, 6][rng.random_range(0..3)], rng.random_range(1..=3));
        let mut run = Self {
            origin: Instant::now(),
            now: Duration::ZERO,
            tasks: BTreeMap::new(),
            task_count: 0,
            removed_safeguard,
            is_store_intact: rng.random_ratio(1, 4),
            stream_count,
            max_delay: Duration::from_millis([1, 5, 30][rng.random_range(0..3)]),
            stores: vec![MemoryStore::new(stream_count)],
            is_store_full: false,
            coordinators: Vec::new(),
            witnesses: Vec::new(),
            configured_indexes: (0..witness_count).collect(),
            stale_index: None,
            is_list_changing: false,
            have_faults_ended: true,
            links: Vec::new(),
            captured_replies: BTreeMap::new(),
            checker: Checker::default(),
            counts: BTreeMap::new(),
            rng,
        };
        (0..witness_count).for_each(|_| _ = run.add_witness());
        (0..run.rng.random_range(1..=3)).for_each(|_| _ = run.start_coordinator(0));
        run.run_for(Duration::from_secs(1));
        run.have_faults_ended = false;
        run
    }

    /// Ends all faults. An intact store must then answer by itself, and any other after a recovery. Both
    /// must go on without as many witnesses as a quorum allows.
    fn check_availability(&mut self) {
        self.end_faults();
        self.have_faults_ended = true;
        self.run_for(Duration::from_secs(10));
        if !self.is_store_intact {
            let store_index = self.rng.random_range(0..self.stores.len());
            self.list_running_coordinators().into_iter().for_each(|id| self.kill_coordinator(id));
            let id = self.start_coordinator(store_index);
            self.run_for(Duration::from_secs(1));
            // An old copy may list witnesses that are gone.
            let is_started = self.begin_recovery(id, false) || self.begin_recovery(id, true);
            assert!(is_started, "availability: no recovery starts");
            self.run_for(Duration::from_secs(10));
        }
        for _ in 0..self.configured_indexes.len() / 2 - 1 {
            let index = self.draw_witness_index();
            self.witnesses[index].is_reachable = false;
        }
        for id in self.list_running_coordinators() {
            assert!(
                self.try_new_session(id),
                "availability: a coordinator records nothing: {:?}",
                self.get_store_state(id)
            );
        }
    }

    fn check_store_state(&mut self, state: &StoreState) {
        if let StoreState::Refused(cause) = state {
            assert!(!self.is_store_intact, "availability: the intact store is refused: {cause}");
            self.increment_count("refusal".into());
        }
    }

    fn run_for(&mut self, duration: Duration) {
        let deadline = self.now + duration;
        while let Some(entry) = self.tasks.first_entry().filter(|entry| entry.key().0 <= deadline) {
            self.now = entry.key().0;
            entry.remove()(self);
        }
        self.now = deadline;
    }

    fn schedule_task(&mut self, delay: Duration, task: impl FnOnce(&mut Self) + 'static) {
        self.task_count += 1;
        self.tasks.insert((self.now + delay, self.task_count), Box::new(task));
    }

    fn draw_delay(&mut self, maximum: Duration) -> Duration {
        self.rng.random_range(maximum / 20..=maximum)
    }

    fn is_removed(&self, safeguard: RemovedSafeguard) -> bool {
        self.removed_safeguard == Some(safeguard)
    }

    fn increment_count(&mut self, name: String) {
        *self.counts.entry(name).or_default() += 1;
    }
}
