//! Short runs of `nestsig-faults`.

mod planted_violations;

use std::fs;
use std::path::Path;

use clap::Parser;
use nestsig_client::{ClusterFile, Role, SignRequest};
use nestsig_faults::check::{Check, CheckOptions, Report, check_files};
use nestsig_faults::history::{Call, Hex};
use nestsig_faults::lookup::{LookupOptions, look_up_sessions};
use nestsig_faults::run::{RunOptions, run_cluster};
use nestsig_harness::{Signal, wait_until};
use nestsig_proto::limits::DEFAULT_TIMEOUT_MS;
use nix::sys::signal::kill;
use nix::unistd::Pid;
use tempfile::TempDir;
use tokio_util::sync::CancellationToken;

use crate::support::{BINARY, SMALL_TOPOLOGY, start_cluster};

const WITH_FAULTS: &str = "--rate 50 --duration-s 10 --fault-interval-ms 300 --max-fault-ms 1000";
const SHORT_RUN: &str = "--rate 100 --duration-s 8 --fault-interval-ms 1000";
const WITHOUT_FAULTS: &str = "--fault-interval-ms 3600000";
const MAX_STARVED_RUN_COUNT: usize = 5;

async fn run_harness(directory: &Path, arguments: &str, stop: CancellationToken) -> Report {
    let paths = ["topology.toml", "run"].map(|name| directory.join(name).display().to_string());
    fs::write(&paths[0], SMALL_TOPOLOGY).unwrap();
    let command = ["run", "--binary", BINARY, "--topology", &paths[0], "--output-dir", &paths[1]];
    let options = RunOptions::parse_from(command.into_iter().chain(arguments.split(' ')));
    run_cluster(options, stop).await.unwrap()
}

fn get_violated_checks(report: Report) -> Vec<Check> {
    report.violations.into_keys().collect()
}

async fn check_run_with_faults(arguments: &str) -> Report {
    let report =
        run_harness(TempDir::new().unwrap().path(), arguments, CancellationToken::new()).await;
    assert!(report.violations.is_empty(), "{:#?}", report.violations);
    assert!(!report.starved.contains_key(&Check::Reservation), "{:#?}", report.starved);
    assert!(report.signed_counts["main"] > 100 && !report.fault_counts.is_empty(), "{report:#?}");
    report
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn run_with_replicas_violates_no_promise() {
    check_run_with_faults(&format!("{WITH_FAULTS} --replicas")).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn run_with_shared_reservations_loses_none() {
    check_run_with_faults(&format!("{WITH_FAULTS} --replicas --shared-reservations")).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn run_without_replicas_violates_no_promise() {
    check_run_with_faults(WITH_FAULTS).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn run_with_outages_beyond_the_deadline_names_each_culprit_in_time() {
    let faults = "--fault-roles signer,group --fault-kinds kill,pause --min-fault-ms 2500";
    let report = check_run_with_faults(&format!("{SHORT_RUN} {faults}")).await;
    assert!(report.culprit_counts["timeout"] > 10, "{report:#?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn run_with_paused_witnesses_loses_no_reservation() {
    // Without restarts, every loss is a violation, unless two different requests have named the nonce.
    let faults =
        "--fault-roles witness --fault-kinds pause --min-fault-ms 1000 --fault-interval-ms 300";
    let report = check_run_with_faults(&format!("--rate 200 --duration-s 10 {faults}")).await;
    assert!(report.call_counts["sign_reserved ok"] > 10, "{report:#?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn run_with_channel_updates_violates_no_promise() {
    let mut counts = ["reserve ok", "sign_counterparty ok", "sign_reserved ok", "erase ok"]
        .map(|name| (name, 0));
    // On a starved machine, a holder restarts before most updates end. Every run is checked, and one must reach the counts.
    for _ in 0..MAX_STARVED_RUN_COUNT {
        let report =
            check_run_with_faults(&format!("{WITH_FAULTS} --replicas --channel-updates")).await;
        for (name, count) in &mut counts {
            *count = *report.call_counts.get(*name).unwrap_or(&0);
        }
        if counts.iter().all(|(_, count)| *count > 100) {
            return;
        }
        assert!(report.starved_ms > 5000, "too few of {counts:?} in {report:#?}");
    }
    panic!("too few of {counts:?} in {MAX_STARVED_RUN_COUNT} starved runs");
}

async fn check_run_with_retention(arguments: &str) {
    let faults = "--fault-roles coordinator --max-fault-ms 1000";
    let report = check_run_with_faults(&format!("{arguments} --retention-s 2 {faults}")).await;
    for name in ["lookup expired", "lookup ok", "sign expired", "erase ok"] {
        assert!(report.call_counts.contains_key(name), "no {name} in {report:#?}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn run_with_retention_violates_no_promise() {
    check_run_with_retention(SHORT_RUN).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn run_with_retention_and_replicas_violates_no_promise() {
    check_run_with_retention(&format!("{SHORT_RUN} --replicas")).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn crash_outside_the_schedule_is_a_violation() {
    let (directory, stop) = (TempDir::new().unwrap(), CancellationToken::new());
    let kill_witness = async {
        let has_started = || async { directory.path().join("run/faults.jsonl").exists() };
        wait_until("the run starts", has_started).await.unwrap();
        let processes =
            ClusterFile::load(directory.path().join("run/cluster.json")).unwrap().processes;
        let pid = processes.iter().find(|process| process.role == Role::Witness).unwrap().pid;
        kill(Pid::from_raw(pid as i32), Signal::SIGKILL).unwrap();
        stop.cancel();
    };
    let arguments = format!("{WITHOUT_FAULTS} --rate 1 --duration-s 600");
    let (report, ()) =
        tokio::join!(run_harness(directory.path(), &arguments, stop.clone()), kill_witness);
    assert_eq!(get_violated_checks(report), [Check::Recovery]);
}

#[tokio::test]
async fn lookups_reveal_an_answer_without_a_record() {
    let (cluster, directory) = (start_cluster(SMALL_TOPOLOGY, &[]).await, TempDir::new().unwrap());
    let [topology, history, output] =
        ["topology.toml", "history.jsonl", "lookups.jsonl"].map(|name| directory.path().join(name));
    let request = SignRequest {
        session_id: "recorded".into(),
        tree: "main".into(),
        timeout_ms: Some(DEFAULT_TIMEOUT_MS),
        ..SignRequest::default()
    };
    let session = cluster.connect_client().await.unwrap().sign(request).await.unwrap();
    let lines = ["recorded", "lost"].map(|session_id| {
        let call = Call {
            session_id: session_id.into(),
            start_ms: 1e9,
            tree: "main".into(),
            message: Some(Hex::default()),
            public_key: Some(Hex(session.public_key.to_vec())),
            signature: session.signature.as_ref().map(|bytes| Hex(bytes.to_vec())),
            ..Call::default()
        };
        serde_json::to_string(&call).unwrap()
    });
    fs::write(&history, lines.join("\n")).unwrap();
    fs::write(&topology, SMALL_TOPOLOGY).unwrap();

    let lookup = LookupOptions { cluster: cluster.get_cluster_path(), history, output };
    look_up_sessions(&lookup).await.unwrap();
    let report = check_files(&CheckOptions {
        cluster: lookup.cluster,
        topology,
        history: vec![lookup.history, lookup.output],
        capture_dir: Vec::new(),
        faults: None,
        stalls: None,
        require_signed: true,
        timeout_ms: DEFAULT_TIMEOUT_MS,
    })
    .unwrap();
    assert_eq!([report.call_counts["lookup ok"], report.call_counts["lookup not_found"]], [1, 1]);
    assert_eq!(report.violations[&Check::Durability].count, 1);
    assert_eq!(get_violated_checks(report), [Check::Durability]);
}
