//! Seeded runs of coordinators, copies of their store, and its witnesses, without a tree.
//!
//! The clients write records as sessions do, and look them up through the coordinator's own calls. The
//! checker sees only what they send and get.

mod checker;
mod clients;
mod coordinators;
mod faults;
mod operator;
mod safeguards;
mod witnesses;

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use nestsig_chain::ClosureId;
use nestsig_coordinator::StoreState;
use nestsig_store::testing::MemoryStore;
use nestsig_wire::machine::PeerId;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use self::checker::Checker;
use self::coordinators::{CoordinatorId, CoordinatorProcess, Input};
use self::faults::SETTLING_DURATION;
pub use self::safeguards::RemovedSafeguard;
use self::witnesses::{Link, WitnessProcess};

const FAULT_COUNT: usize = 40;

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
    /// The earlier values of `configured_indexes`.
    earlier_configurations: Vec<Vec<usize>>,
    stale_index: Option<usize>,
    is_list_changing: bool,
    /// Whether a recovery may be unfinished.
    is_recovering: bool,
    have_faults_ended: bool,
    links: Vec<Link>,
    /// Pairs of a coordinator and the index of a witness that it cannot reach.
    cut_links: Vec<(CoordinatorId, usize)>,
    /// The prefix of the clients' IDs that have no UUIDv7.
    id_prefix: String,
    repeated_erasures: Option<ClosureId>,
    is_traced: bool,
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
            earlier_configurations: Vec::new(),
            stale_index: None,
            is_list_changing: false,
            is_recovering: false,
            have_faults_ended: true,
            links: Vec::new(),
            cut_links: Vec::new(),
            id_prefix: "first-".into(),
            repeated_erasures: None,
            is_traced: std::env::var_os("NESTSIG_SIM_TRACE").is_some(),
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

    /// Ends all faults. An intact store must then answer by itself, and any other after a recovery. Both must
    /// go on without as many witnesses as a quorum allows, although the others may still lag.
    fn check_availability(&mut self) {
        self.have_faults_ended = true;
        if !self.is_store_intact {
            self.settle_cluster();
            let store_index = self.rng.random_range(0..self.stores.len());
            self.complete_recovery(store_index);
        }
        if self.is_list_changing || !self.is_store_intact {
            self.settle_cluster();
        }
        self.end_faults();
        let down_count = self.configured_indexes.len() / 2 - 1;
        for index in self.configured_indexes.sample(&mut self.rng, down_count) {
            self.witnesses[*index].is_reachable = false;
        }
        if self.rng.random() {
            self.list_running_coordinators()
                .into_iter()
                .for_each(|id| self.restart_coordinator(id));
        }
        self.run_for(SETTLING_DURATION);
        for id in self.list_running_coordinators() {
            assert!(
                self.try_new_session(id),
                "availability: a coordinator records nothing: {:?}",
                self.get_store_status(id).map(|status| status.state)
            );
        }
    }

    fn print_trace(&self, format_line: impl FnOnce() -> String) {
        if self.is_traced {
            println!("{:10.6} {}", self.now.as_secs_f64(), format_line());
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
