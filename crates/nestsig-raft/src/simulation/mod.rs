//! A deterministic simulation of whole members: openraft, the rejoin guard, snapshots, retention and
//! membership changes run as in production, on simulated time, disks and links.
//!
//! `NESTSIG_RAFT_SEEDS=START..END` selects the seeds. `NESTSIG_LOG` prints the members' logs.

mod chain_model;
mod cluster;
mod coordinators;
mod disk;
mod disk_scenarios;
mod faults;
pub(crate) mod network;
pub(crate) mod runtime;
mod scenarios;
mod witness_scenarios;
pub(crate) mod workload;

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use openraft::EntryPayload;
use tracing_subscriber::filter::Targets;
use tracing_subscriber::fmt::format::Writer;
use tracing_subscriber::prelude::*;

use self::cluster::{Cluster, wait_until};
use self::faults::FaultInjector;
use self::network::Network;
use self::runtime::{Process, describe_context, draw_number, run_simulation, sleep_randomly};
use self::workload::Workload;
use crate::types::LogEntry;

const QUICK_SEEDS: Range<u64> = 0..100;
const FAULT_COUNT: usize = 16;
const CLIENT_COUNT: usize = 4;
const CLIENT_PROCESS: Process = Process(1);

/// A fault that the simulation must detect.
#[derive(Clone, Copy, PartialEq, Eq)]
enum PlantedBug {
    NoRejoinGuard,
    NoHorizonCheck,
}

async fn start_cluster(cluster: &mut Cluster) -> Workload {
    let member_ids = cluster.get_member_ids();
    cluster.start_members(&member_ids).await;
    cluster.wait_until_ready(&member_ids).await;
    Workload {
        running: cluster.running.clone(),
        checker: Arc::default(),
        model: cluster.model.clone(),
    }
}

async fn run_scenario(planted_bug: Option<PlantedBug>) {
    let mut network = Network::new(draw_number(u64::MAX));
    network.latency = Duration::from_millis(draw_number(8));
    network.delay_probability = [0.0, 0.002, 0.01][draw_number(3) as usize];
    let member_count = [1, 1, 3, 3, 3, 5][draw_number(6) as usize];
    let mut cluster = Cluster::new(member_count, network, planted_bug);
    // A short retention of the log forces snapshots.
    let is_log_purged = draw_number(3) > 0;
    if is_log_purged {
        cluster.config.log_retention = Duration::from_millis(300 + draw_number(1000));
    }
    let workload = start_cluster(&mut cluster).await;
    (0..CLIENT_COUNT).for_each(|_| drop(CLIENT_PROCESS.spawn_task(workload.clone().run_client())));
    if draw_number(3) > 0 {
        drop(CLIENT_PROCESS.spawn_task(workload.clone().run_retention()));
    }
    drop(CLIENT_PROCESS.spawn_task(workload.clone().run_pruning()));
    drop(CLIENT_PROCESS.spawn_task(workload.clone().inspect_members()));
    sleep_randomly(500).await;

    let mut injector = FaultInjector::new(cluster, workload.clone());
    for _ in 0..FAULT_COUNT {
        injector.inject_fault().await;
    }
    injector.restore_service().await;
    let expected_count = workload.checker.lock().insertion_count + 10;
    wait_until("insertions succeed", || workload.checker.lock().insertion_count >= expected_count)
        .await;
    CLIENT_PROCESS.kill_tasks();

    let images: Vec<_> = injector.cluster.disks.values().map(|disk| disk.image.clone()).collect();
    let mut records = Default::default();
    wait_until("all members hold the same records and links", || {
        records = images[0].lock().records.clone();
        let chain = images[0].lock().chain.clone();
        images
            .iter()
            .map(|image| image.lock())
            .all(|image| image.records == records && image.chain == chain)
    })
    .await;
    workload.checker.lock().check_records(&records);
    if is_log_purged {
        let has_no_values = |entry: &LogEntry| !matches!(entry.payload, EntryPayload::Normal(_));
        wait_until("no log holds a value", || {
            images.iter().all(|image| image.lock().log.values().all(has_no_values))
        })
        .await;
    }
}

fn get_seeds(default_seeds: Range<u64>) -> Range<u64> {
    let Ok(text) = std::env::var("NESTSIG_RAFT_SEEDS") else { return default_seeds };
    let (start, end) = text.split_once("..").expect("NESTSIG_RAFT_SEEDS has the form START..END");
    start.parse().unwrap()..end.parse().unwrap()
}

/// Prints the logs that `NESTSIG_LOG` selects, until the result is dropped.
fn enable_logs() -> impl Sized {
    std::env::var("NESTSIG_LOG").map(|filter| {
        let write_time: fn(&mut Writer) -> _ = |writer| writer.write_str(&describe_context());
        let layer = tracing_subscriber::fmt::layer().with_timer(write_time).with_ansi(false);
        tracing_subscriber::registry()
            .with(filter.parse::<Targets>().unwrap())
            .with(layer)
            .set_default()
    })
}

#[test]
fn random_faults_lose_and_change_no_record() {
    let _subscriber = enable_logs();
    let failed_seeds: Vec<_> = get_seeds(QUICK_SEEDS)
        .filter(|seed| {
            let result = run_simulation(*seed, run_scenario(None));
            result.inspect_err(|message| println!("seed {seed}: {message}")).is_err()
        })
        .collect();
    assert_eq!(failed_seeds, [0; 0]);
}

/// In this schedule a restored only voter forks while it answers a full member's read.
#[test]
fn quorum_read_takes_no_value_from_a_fork() {
    run_simulation(795, run_scenario(None)).unwrap();
}

#[test]
fn seed_determines_the_schedule() {
    let run_seeds =
        || [0, 1, 2, 3, 4, 5].map(|seed| run_simulation(seed, run_scenario(None)).unwrap());
    let schedules = run_seeds();
    assert_eq!(run_seeds(), schedules);
    assert_ne!(schedules[0], schedules[1]);
}

#[test]
fn planted_bugs_cause_wrong_results() {
    for planted_bug in [PlantedBug::NoRejoinGuard, PlantedBug::NoHorizonCheck] {
        let mut messages = QUICK_SEEDS
            .filter_map(|seed| run_simulation(seed, run_scenario(Some(planted_bug))).err());
        assert!(messages.any(|message| message.contains("wrong result")));
    }
}
