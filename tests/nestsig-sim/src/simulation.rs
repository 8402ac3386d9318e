//! The simulated system and its virtual clock.

use std::collections::BTreeMap;
use std::hash::DefaultHasher;
use std::time::{Duration, Instant};

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::calls::CallEntry;
use crate::capacity::Capacity;
use crate::checkers::Checkers;
use crate::cluster::{Cluster, ClusterSpec, format_address};
use crate::driver::Input;
use crate::io_thread::IoThread;
use crate::members::{MemberAdapter, StartMembers};
use crate::network::Network;
use crate::peer_statuses::StatusExchange;
use crate::planted_bugs::PlantedBug;
use crate::process::Process;
use crate::reference::ReferenceTree;
use crate::store::StoreModel;
use crate::store_witnesses::StoreWitnesses;

/// Settings that are independent of the seed.
#[derive(Clone, Copy, Debug, Default)]
pub struct Options {
    /// Prints every fault, input and answer.
    pub is_traced: bool,
    /// A defect that some checker must detect.
    pub planted_bug: Option<PlantedBug>,
    /// A seeded run skips to the faults of the store's witnesses and copies.
    pub has_only_store_phases: bool,
    /// In a seeded run, every signer has three replicas with a table of bindings.
    pub has_tables: bool,
    /// If present, a seeded run has three coordinators on these members, and gives them faults.
    pub start_members: Option<StartMembers>,
}

/// Upper bounds of the random delays in a cluster without faults.
#[derive(Clone, Copy, Debug)]
pub struct Timing {
    /// From sending a frame to its arrival.
    pub network: Duration,
    /// From an input's arrival to its processing. Inputs within this time form one batch.
    pub wakeup: Duration,
    /// From the start of a job or an approval to its result.
    pub job: Duration,
    /// From a write's arrival at the store to its durability.
    pub sync: Duration,
}

impl Default for Timing {
    fn default() -> Self {
        let [network, wakeup, job, sync] = [200, 50, 200, 2000].map(Duration::from_micros);
        Self { network, wakeup, job, sync }
    }
}

type Task = Box<dyn FnOnce(&mut Simulation)>;

/// A cluster, its network, its record store and its clients.
pub struct Simulation {
    pub(crate) options: Options,
    pub(crate) timing: Timing,
    /// The only source of randomness.
    pub(crate) rng: ChaCha8Rng,
    /// The machines see `origin + now`, and only differences affect them.
    pub(crate) origin: Instant,
    pub(crate) now: Duration,
    pub(crate) cluster: Cluster,
    pub(crate) reference_trees: BTreeMap<String, ReferenceTree>,
    pub(crate) processes: Vec<Process>,
    /// A process whose name is absent runs any number of jobs at once, at no cost.
    pub(crate) capacities: BTreeMap<String, Capacity>,
    /// By address. The steps of any other process take no time.
    pub(crate) io_threads: BTreeMap<String, IoThread>,
    pub(crate) network: Network,
    pub(crate) store: StoreModel,
    /// If present, they replace `store`.
    pub(crate) members: Option<MemberAdapter>,
    pub(crate) store_witnesses: StoreWitnesses,
    pub(crate) calls: Vec<CallEntry>,
    pub(crate) status_exchange: StatusExchange,
    /// Whether coordinators know the Unix time, and the clients' IDs are UUIDv7.
    pub(crate) has_wall_clock: bool,
    pub(crate) checkers: Checkers,
    /// How often each kind of fault and answer occurred.
    pub(crate) counts: BTreeMap<String, u64>,
    /// Absorbs every frame and the time at which it was sent.
    pub(crate) traffic_hasher: DefaultHasher,
    tasks: BTreeMap<(Duration, u64), Task>,
    task_count: u64,
}

impl Simulation {
    /// Starts every process of `spec`, and runs until all are ready.
    pub fn start(spec: ClusterSpec, timing: Timing, seed: u64, options: Options) -> Self {
        let member_count = spec.count_replicas(crate::COORDINATOR);
        let mut simulation = Self {
            members: options
                .start_members
                .map(|start| MemberAdapter::new(start(member_count, seed))),
            options,
            timing,
            rng: ChaCha8Rng::seed_from_u64(seed),
            origin: Instant::now(),
            now: Duration::ZERO,
            cluster: Cluster::new(spec, seed),
            reference_trees: BTreeMap::new(),
            processes: Vec::new(),
            capacities: BTreeMap::new(),
            io_threads: BTreeMap::new(),
            network: Network::default(),
            store: StoreModel::default(),
            store_witnesses: StoreWitnesses::default(),
            calls: Vec::new(),
            status_exchange: StatusExchange::default(),
            has_wall_clock: false,
            checkers: Checkers::default(),
            counts: BTreeMap::new(),
            traffic_hasher: DefaultHasher::new(),
            tasks: BTreeMap::new(),
            task_count: 0,
        };
        simulation.reconfigure_cluster(|_| {});
        simulation.check_keepalives();
        simulation.exchange_peer_statuses();
        if simulation.members.is_some() {
            simulation.forward_member_readiness();
        }
        simulation.wait_until_ready();
        simulation
    }

    /// Edits the cluster's description. Running processes reload, and others start or stop.
    pub fn reconfigure_cluster(&mut self, edit_spec: impl FnOnce(&mut ClusterSpec)) {
        self.reconfigure_replicas(edit_spec, |_, _| true);
    }

    /// Like [`Self::reconfigure_cluster`], but a process reloads only if `is_reloaded` holds for its name
    /// and replica index.
    pub fn reconfigure_replicas(
        &mut self,
        edit_spec: impl FnOnce(&mut ClusterSpec),
        is_reloaded: impl Fn(&str, usize) -> bool,
    ) {
        let mut spec = self.cluster.spec.clone();
        edit_spec(&mut spec);
        self.print_trace(|| format!("{spec:?} {:?}", self.timing));
        self.cluster = Cluster::new(spec, self.cluster.seed);
        for (name, children) in &self.cluster.spec.topology.trees {
            self.reference_trees
                .insert(name.to_string(), ReferenceTree::new(&self.cluster, children));
        }
        let replicas = self.cluster.list_replicas();
        for id in self.list_running_processes() {
            let (name, replica) = (self.processes[id].name.clone(), self.processes[id].replica);
            if !is_reloaded(&name, replica) {
                continue;
            }
            if replicas.contains(&(name.clone(), replica)) {
                self.deliver_input(
                    id,
                    Input::Reconfigure(Box::new(self.cluster.create_config(&name, replica))),
                );
            } else {
                self.kill_process(id);
                self.checkers.faults.record_start(self.now, &name, replica, crate::Fault::Crash);
                self.checkers.faults.record_end(self.now, &name, replica);
            }
        }
        for (name, replica) in replicas {
            self.start_process_if_absent(&name, replica);
        }
    }

    /// Returns the virtual time.
    pub fn get_time(&self) -> Duration {
        self.now
    }

    /// Advances virtual time by `duration`.
    pub fn run_for(&mut self, duration: Duration) {
        self.run_until(duration, |_| false);
    }

    /// Runs until every process reports that it is ready.
    pub(crate) fn wait_until_ready(&mut self) {
        let find_unready = |simulation: &Self| {
            let mut processes = simulation.processes.iter();
            processes.position(|process| {
                process.driver.as_ref().is_some_and(|driver| !driver.is_ready())
            })
        };
        self.run_until(Duration::from_secs(5), |simulation| find_unready(simulation).is_none());
        if let Some(id) = find_unready(self) {
            panic!("availability: {} is not ready after 5 s", self.processes[id].address);
        }
    }

    /// Returns whether the process of `name` with the index `replica` runs, and reports that it is ready.
    pub fn is_ready(&self, name: &str, replica: usize) -> bool {
        let mut processes = self
            .processes
            .iter()
            .filter(|process| process.name == name && process.replica == replica);
        processes.any(|process| process.driver.as_ref().is_some_and(|driver| driver.is_ready()))
    }

    /// Returns the name and replica index of every configured process.
    pub fn list_replicas(&self) -> Vec<(String, usize)> {
        self.cluster.list_replicas()
    }

    /// Sums a metric over the running processes of `name`. `metric` is a metric's name, optionally
    /// followed by `:` and the value of one label.
    pub fn read_metric(&self, name: &str, metric: &str) -> usize {
        let processes = self.processes.iter().filter(|process| process.name == name);
        processes.map(|process| process.read_metric(metric)).sum()
    }

    /// Like [`Self::read_metric`], for the replica with index `replica`.
    pub fn read_replica_metric(&self, name: &str, replica: usize, metric: &str) -> usize {
        let processes = self.processes.iter();
        let processes =
            processes.filter(|process| process.name == name && process.replica == replica);
        processes.map(|process| process.read_metric(metric)).sum()
    }

    /// Returns the percentage of its pooled nonces that one replica of `name` asks of each replica of its children.
    pub fn read_shares(&self, name: &str, replica: usize) -> Vec<usize> {
        let process = &self.processes[self.find_processes(&format_address(name, replica))[0]];
        let metrics = process.driver.iter().flat_map(|driver| driver.collect_metrics());
        let shares = metrics.filter(|metric| metric.name == "child_share");
        shares.map(|metric| (100.0 * metric.value).round() as usize).collect()
    }

    /// Runs until `is_done` holds or `timeout` has passed.
    pub(crate) fn run_until(&mut self, timeout: Duration, is_done: impl Fn(&Self) -> bool) {
        let deadline = self.now + timeout;
        while !is_done(self) {
            let Some(entry) = self.tasks.first_entry().filter(|entry| entry.key().0 <= deadline)
            else {
                self.now = deadline;
                return;
            };
            self.now = entry.key().0;
            entry.remove()(self);
        }
    }

    pub(crate) fn schedule_task(
        &mut self,
        delay: Duration,
        task: impl FnOnce(&mut Self) + 'static,
    ) {
        self.task_count += 1;
        self.tasks.insert((self.now + delay, self.task_count), Box::new(task));
    }

    /// Draws a duration between a tenth of `maximum` and `maximum`.
    pub(crate) fn draw_delay(&mut self, maximum: Duration) -> Duration {
        self.rng.random_range(maximum / 10..=maximum)
    }

    pub(crate) fn increment_count(&mut self, name: String) {
        *self.counts.entry(name).or_default() += 1;
    }
}
