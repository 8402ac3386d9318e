//! The top node of every tree: sessions, attempts and durable records.
//!
//! A signing call passes through `intake` (validation and batching), `sessions` (lookup and
//! recording) and `attempts` (rounds over the tree). Operations on the store carry continuations.

mod admission;
mod attempts;
mod blame;
pub mod call;
mod hedging;
mod intake;
mod pending_calls;
pub mod records;
mod reservations;
mod reserved_sessions;
mod results;
mod sessions;
mod short_calls;
mod starvation;
mod status;
mod store_queue;
mod trees;
mod warm_up;

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha20Rng;

pub use self::hedging::HedgingPolicy;
pub use self::intake::DEFAULT_MAX_BATCH_DELAY;
pub use self::store_queue::{StoreEffect, StoreOperation, StoreResult};
pub use self::trees::TreeConfig;
use crate::ConfigError;
use crate::fanout::{ChildConfig, Fanout, Outcome, RoundHeader};
use crate::machine::{Action, Event, Metric, StateMachine, Update};
use crate::report::AuditSecretKey;

/// How long after start-up a child that supplies no nonces keeps the coordinator unready. Later the
/// coordinator is ready regardless, since other trees and all recorded sessions still work.
const STARTUP_GRACE_PERIOD: Duration = Duration::from_secs(10);

/// The configuration of a coordinator.
#[derive(Clone, Debug)]
pub struct CoordinatorConfig {
    /// Every child of a top node.
    pub children: Vec<ChildConfig>,
    /// The trees.
    pub trees: Vec<TreeConfig>,
    /// Opens failure reports.
    pub audit_key: AuditSecretKey,
    /// When to start further attempts.
    pub hedging: HedgingPolicy,
    /// The longest time that a call waits for others to share its batch.
    pub max_batch_delay: Duration,
}

/// The purpose of a round.
enum Round {
    Attempt(Box<attempts::Attempt>),
    Probe(starvation::Probe),
    Reserve(reservations::Reserving),
    Query(Box<reservations::Querying>),
}

/// The state machine of one coordinator.
pub struct Coordinator {
    trees: trees::Trees,
    audit_key: AuditSecretKey,
    fanout: Fanout<Round>,
    rng: ChaCha20Rng,
    calls: pending_calls::PendingCalls,
    admission: admission::Admission,
    intake: intake::Intake,
    sessions: sessions::Sessions,
    attempts: attempts::Attempts,
    hedging: hedging::Hedging,
    starvation: starvation::Starvation,
    blame_requests: Vec<blame::BlameRequest>,
    committed_reservations: Vec<reservations::Committed>,
    store: store_queue::StoreQueue,
    delayed_updates: BTreeMap<Instant, Vec<Update<Self>>>,
    warm_up: warm_up::WarmUp,
    advanced_at: Option<Instant>,
    has_started_up: bool,
    is_store_ready: bool,
    is_draining: bool,
}

impl Coordinator {
    /// Creates a coordinator. `seed` must be fresh.
    pub fn new(config: CoordinatorConfig, seed: [u8; 32]) -> Result<Self, ConfigError> {
        let mut fanout = Fanout::new();
        fanout.enable_overtaking_detection();
        Ok(Self {
            trees: trees::Trees::default().rebuild(&config, &mut fanout)?,
            audit_key: config.audit_key,
            fanout,
            rng: ChaCha20Rng::from_seed(seed),
            calls: pending_calls::PendingCalls::default(),
            admission: admission::Admission::default(),
            intake: intake::Intake::new(config.max_batch_delay),
            sessions: sessions::Sessions::default(),
            attempts: attempts::Attempts::default(),
            hedging: hedging::Hedging::new(config.hedging),
            starvation: starvation::Starvation::default(),
            blame_requests: Vec::new(),
            committed_reservations: Vec::new(),
            store: store_queue::StoreQueue::default(),
            delayed_updates: BTreeMap::new(),
            warm_up: warm_up::WarmUp::default(),
            advanced_at: None,
            has_started_up: false,
            is_store_ready: true,
            is_draining: false,
        })
    }

    /// Applies `config` to later calls. On an error nothing changes.
    pub fn reconfigure(&mut self, config: CoordinatorConfig) -> Result<(), ConfigError> {
        self.trees = self.trees.rebuild(&config, &mut self.fanout)?;
        self.audit_key = config.audit_key;
        self.hedging.policy = config.hedging;
        self.intake.max_batch_delay = config.max_batch_delay;
        Ok(())
    }

    /// Sets whether the store expects operations to succeed. While it does not, calls are rejected
    /// at once, so that clients turn to another coordinator.
    pub fn set_store_ready(&mut self, is_ready: bool) {
        if is_ready && !self.is_store_ready {
            self.warm_up = warm_up::WarmUp::default();
        }
        self.is_store_ready = is_ready;
    }

    fn handle_finished_round(&mut self, now: Instant, round: Round, outcome: Outcome) {
        match (round, outcome) {
            (Round::Attempt(attempt), Outcome::Signed(signed)) => {
                self.queue_completion(attempt, signed)
            }
            (Round::Attempt(attempt), Outcome::Failed(fault)) => {
                self.fail_attempt(now, &attempt, fault)
            }
            (Round::Probe(probe), Outcome::Committed(nonces)) => {
                self.finish_probe(now, probe, Ok(nonces))
            }
            (Round::Probe(probe), Outcome::Failed(fault)) => {
                self.finish_probe(now, probe, Err(fault))
            }
            (Round::Reserve(reserving), Outcome::Committed(nonces)) => {
                self.committed_reservations.push(reservations::Committed { reserving, nonces });
            }
            (Round::Reserve(reserving), Outcome::Failed(fault)) => {
                self.fail_reservation(now, reserving, fault)
            }
            (Round::Query(querying), Outcome::Queried(state, lost_child)) => {
                self.finish_query(now, *querying, state, lost_child)
            }
            (_, outcome) => {
                unreachable!("a round cannot end with the outcome of another kind: {outcome:?}")
            }
        }
    }

    fn drain_finished_rounds(&mut self, now: Instant) {
        while let Some((round, outcome)) = self.fanout.pop_finished_round() {
            self.handle_finished_round(now, round, outcome);
        }
    }

    fn create_round_header(&mut self, tree: &trees::Tree, deadline: Instant) -> RoundHeader {
        let attempt_id = self.rng.random::<u128>().to_le_bytes();
        RoundHeader { attempt_id, tree_key: tree.key_bytes, deadline }
    }

    fn schedule_update(
        &mut self,
        due_at: Instant,
        update: impl FnOnce(&mut Self, Instant) + Send + 'static,
    ) {
        self.delayed_updates.entry(due_at).or_default().push(Box::new(update));
    }

    fn apply_delayed_updates(&mut self, now: Instant) {
        while let Some(entry) =
            self.delayed_updates.first_entry().filter(|entry| *entry.key() <= now)
        {
            entry.remove().into_iter().for_each(|update| update(self, now));
        }
    }
}

impl StateMachine for Coordinator {
    type Effect = StoreEffect;

    fn handle_event(&mut self, now: Instant, event: Event) {
        self.fanout.handle_event(now, event);
    }

    fn advance(&mut self, now: Instant, actions: &mut Vec<Action<Self>>) {
        self.advanced_at = Some(now);
        self.has_started_up = self.has_started_up
            || self.warm_up.measure_uptime(now) >= STARTUP_GRACE_PERIOD
            || self.fanout.is_supplied(now, self.trees.get_child_ids());

        self.apply_delayed_updates(now);
        // Rounds expire before their sessions, and sessions before their calls, so that each
        // outer timeout already knows the culprits.
        self.fanout.update_state(now, actions);
        self.drain_finished_rounds(now);
        self.expire_sessions(now);
        self.calls.expire_calls(now);

        self.hedge_overtaken_attempts(now);
        self.release_batch(now, actions);
        self.resume_starved_sessions(now);
        self.start_hedges(now);
        self.start_probes(now);
        self.drain_finished_rounds(now);

        self.fanout.flush_links(now, true, actions);
        self.store.flush_operations(actions);
        self.start_attempt_jobs(actions);
        self.start_reservation_jobs(actions);
        self.start_blame_jobs(actions);
    }

    fn get_next_timeout(&self) -> Option<Instant> {
        let timeouts = [
            self.fanout.get_next_timeout(),
            self.sessions.get_next_timeout(),
            self.calls.get_next_timeout(),
            self.intake.get_next_timeout(),
            self.hedging.get_next_timeout(),
            self.starvation.get_next_timeout(),
            self.delayed_updates.keys().next().copied(),
        ];
        timeouts.into_iter().flatten().min()
    }

    fn is_ready(&self) -> bool {
        self.has_started_up && self.is_store_ready && !self.is_draining
    }

    fn begin_shutdown(&mut self, _now: Instant) {
        self.is_draining = true;
    }

    fn is_idle(&self) -> bool {
        self.calls.count_calls() == 0
    }

    fn collect_metrics(&self, metrics: &mut Vec<Metric>) {
        self.calls.collect_metrics(metrics);
        self.admission.collect_metrics(metrics);
        self.sessions.collect_metrics(metrics);
        self.attempts.collect_metrics(metrics);
        if let Some(now) = self.advanced_at {
            self.fanout.collect_metrics(now, metrics);
        }
    }
}
