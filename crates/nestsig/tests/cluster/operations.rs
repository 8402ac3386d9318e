//! Reloads, rolling restarts, monitoring and fault injection.

use std::cell::Cell;

use nestsig_client::SignRequest;
use nestsig_harness::{Cluster, fetch_text, run_command, wait_until};
use nix::sys::signal::Signal;

use crate::support::{
    BINARY, SMALL_TOPOLOGY, build_request, sign_and_verify, sign_expecting_failure, start_cluster,
};

/// Replaces alice's configuration, sends SIGHUP and returns whether the reload succeeded.
async fn reload_alice(cluster: &Cluster, config: &str) -> bool {
    std::fs::write(get_config_path(cluster), config).unwrap();
    crate::support::reload_process(cluster, "alice", 0).await
}

fn get_config_path(cluster: &Cluster) -> std::path::PathBuf {
    cluster.get_process("alice", 0).unwrap().data_dir.join("config.toml")
}

#[tokio::test]
async fn freeze_applies_although_the_tls_files_are_invalid() {
    let cluster = start_cluster(SMALL_TOPOLOGY, &[]).await;
    let client = cluster.connect_client().await.unwrap();
    let original = std::fs::read_to_string(get_config_path(&cluster)).unwrap();
    let frozen = original.replace("kind = \"allow-all\"", "kind = \"rules\"\nfrozen = true");

    let without_certificate = frozen.replace("certificate = \"", "certificate = \"absent/");
    assert!(!reload_alice(&cluster, &without_certificate).await);
    let has_logged = || async { cluster.read_log("alice", 0).unwrap().contains("absent/") };
    wait_until("the log names the file", has_logged).await.unwrap();
    let error = client.sign(build_request("main")).await.unwrap_err().to_string();
    assert!(error.contains("alice") && error.contains("refused"), "{error}");

    assert!(reload_alice(&cluster, &original).await);
    sign_and_verify(&client, &build_request("main")).await;
}

#[tokio::test]
async fn signer_starts_and_stops_whatever_signal_settings_it_inherits() {
    let cluster = start_cluster(SMALL_TOPOLOGY, &[]).await;
    cluster.kill_process("alice", 0).await.unwrap();
    let mut command = tokio::process::Command::new("env");
    command.args(["--block-signal", "--ignore-signal"]).kill_on_drop(true);
    let mut signer =
        command.args(&cluster.get_process("alice", 0).unwrap().command).spawn().unwrap();
    crate::support::wait_until_signing(&cluster.connect_client().await.unwrap(), "main").await;
    let pid = nix::unistd::Pid::from_raw(signer.id().unwrap() as i32);
    nix::sys::signal::kill(pid, Signal::SIGTERM).unwrap();
    let has_ended = || std::future::ready(signer.try_wait().unwrap().is_some());
    wait_until("the signer has ended", has_ended).await.unwrap();
    assert!(signer.wait().await.unwrap().success());
}

#[tokio::test]
async fn rolling_restart_fails_no_session() {
    let arguments = ["--signer-replicas", "2", "--group-replicas", "2"];
    let cluster = start_cluster(SMALL_TOPOLOGY, &arguments).await;
    let client = cluster.connect_client().await.unwrap();
    let (is_finished, signed_count) = (Cell::new(false), Cell::new(0));
    let sign_continuously = async || {
        while !is_finished.get() {
            sign_and_verify(&client, &build_request("main")).await;
            signed_count.update(|count| count + 1);
        }
    };
    let restart_processes = async {
        for process in &cluster.file().processes {
            let (name, replica) = (process.name.as_str(), process.replica);
            cluster.stop_process(name, replica, Signal::SIGTERM).await.unwrap();
            assert!(cluster.read_log(name, replica).unwrap().contains(": stopped\n"));
            cluster.restart_process(name, replica).await.unwrap();
            let previous_count = signed_count.get();
            let has_signed = || async { signed_count.get() > previous_count };
            wait_until("another session is signed", has_signed).await.unwrap();
        }
        is_finished.set(true);
    };
    tokio::join!(restart_processes, sign_continuously(), sign_continuously());
}

#[tokio::test]
async fn dashboard_alerts_and_manual_name_only_exported_metrics() {
    let arguments = ["--coordinators", "3", "--signer-replicas", "3", "--allow-counterparty"];
    let cluster = start_cluster(SMALL_TOPOLOGY, &arguments).await;
    crate::support::replace_text(
        &get_config_path(&cluster),
        "[tls]",
        "[audit_log]\nfile = 'audit.jsonl'\n[tls]",
    );
    cluster.kill_process("alice", 0).await.unwrap();
    cluster.restart_process("alice", 0).await.unwrap();
    let client = cluster.connect_client().await.unwrap();
    let fetch_exposition = async || {
        let mut exposition = String::new();
        for process in &cluster.file().processes {
            exposition += &fetch_text(&process.metrics_url).await.unwrap();
        }
        exposition
    };
    let has_sample = || async {
        sign_and_verify(&client, &build_request("main")).await;
        fetch_exposition().await.contains("nestsig_sampled_sessions_total")
    };
    nestsig_harness::wait_until("a session is sampled", has_sample).await.unwrap();
    let exposition = fetch_exposition().await;
    let exported_names = find_metric_names(&exposition);
    for path in
        ["deploy/monitoring/alerts.yml", "deploy/monitoring/dashboard.json", "docs/operations.md"]
    {
        let text = std::fs::read_to_string(format!("{}/../../{path}", env!("CARGO_MANIFEST_DIR")))
            .unwrap();
        let names = find_metric_names(&text);
        assert!(names.len() >= 10, "{path} names only {names:?}");
        assert_eq!(Vec::from_iter(&names - &exported_names), [""; 0], "unknown metrics in {path}");
    }
}

#[tokio::test]
async fn metrics_show_latency_errors_by_client_and_the_build() {
    let cluster = start_cluster(SMALL_TOPOLOGY, &[]).await;
    let (client, request) = (cluster.connect_client().await.unwrap(), build_request("main"));
    sign_and_verify(&client, &request).await;
    client.sign(SignRequest { message: "other".into(), ..request }).await.unwrap_err();
    cluster.kill_process("alice", 0).await.unwrap();
    sign_expecting_failure(&client, "main").await;
    let version = run_command(std::process::Command::new(BINARY).arg("--version")).unwrap();
    let commit = version.split(['(', ',']).nth(1).unwrap();
    for (name, labels) in [
        ("session_duration_seconds_count", &[("outcome", "signed")][..]),
        ("session_duration_seconds_count", &[("outcome", "unsigned")]),
        ("client_errors_total", &[("client", "client"), ("code", "conflict")]),
        ("client_errors_total", &[("client", "client"), ("code", "failed")]),
        ("culprits_total", &[("culprit", "alice"), ("reason", "timeout")]),
        ("build_info", &[("commit", commit)]),
    ] {
        let value = cluster.read_metric("coordinator", 0, &format!("nestsig_{name}"), labels).await;
        assert_eq!(value.unwrap(), 1.0, "{name} {labels:?}");
    }
}

fn find_metric_names(text: &str) -> std::collections::BTreeSet<&str> {
    let words =
        text.split(|character: char| !character.is_ascii_alphanumeric() && character != '_');
    words
        .filter(|word| word.strip_prefix("nestsig_").is_some_and(|rest| !rest.is_empty()))
        .collect()
}

#[tokio::test]
async fn signer_and_coordinator_cannot_dump_core() {
    let cluster = start_cluster(SMALL_TOPOLOGY, &[]).await;
    for name in ["alice", "coordinator"] {
        let path = format!("/proc/{}/limits", cluster.get_pid(name, 0).unwrap());
        let limits = std::fs::read_to_string(path).unwrap();
        let limit =
            limits.lines().find_map(|line| line.strip_prefix("Max core file size")).unwrap();
        assert_eq!(Vec::from_iter(limit.split_whitespace()), ["0", "0", "bytes"]);
    }
}

#[cfg(feature = "fault-injection")]
#[tokio::test]
async fn dev_fault_slows_and_corrupts_a_group_until_cleared() {
    use std::time::{Duration, Instant};

    let cluster = start_cluster(SMALL_TOPOLOGY, &[]).await;
    let client = cluster.connect_client().await.unwrap();
    for (name, replica, fault, expected) in [
        ("coordinator", 0, "clear", "no signer or group `coordinator`"),
        ("pair", 1, "clear", "--replica: expected less than 1, got 1"),
        ("pair", 0, "corrupt --probability 2", "probability: expected 0 to 1, got 2"),
    ] {
        let error = cluster.inject_fault(name, replica, fault).await.unwrap_err().to_string();
        assert!(error.contains(expected), "{error}");
    }

    cluster.inject_fault("pair", 0, "slow --probability 1 --delay-ms 200").await.unwrap();
    let start = Instant::now();
    sign_and_verify(&client, &build_request("main")).await;
    assert!(start.elapsed() >= Duration::from_millis(200));

    cluster.inject_fault("pair", 0, "corrupt --probability 1").await.unwrap();
    let error = client.sign(build_request("main")).await.unwrap_err().to_string();
    assert!(error.contains("pair") && error.contains("invalid_partial_signature"), "{error}");

    cluster.inject_fault("pair", 0, "clear").await.unwrap();
    crate::support::wait_until_signing(&client, "main").await;
}

#[cfg(feature = "fault-injection")]
#[tokio::test]
async fn capture_has_the_released_partial_signature_after_sigkill() {
    use nestsig_runtime::fault::{CAPTURE_DIRECTORY_VARIABLE, CaptureKind, CaptureReader};
    use nestsig_wire::{ChildRecord, decode_frame};

    let cluster = start_cluster(SMALL_TOPOLOGY, &[]).await;
    cluster.kill_process("alice", 0).await.unwrap();
    let command = &cluster.get_process("alice", 0).unwrap().command;
    let directory = cluster.directory().join("captures");
    let mut signer = tokio::process::Command::new(&command[0])
        .args(&command[1..])
        .env(CAPTURE_DIRECTORY_VARIABLE, &directory)
        .kill_on_drop(true)
        .spawn()
        .unwrap();
    sign_and_verify(&cluster.connect_client().await.unwrap(), &build_request("main")).await;
    signer.kill().await.unwrap();

    let path = directory.read_dir().unwrap().next().unwrap().unwrap().path();
    let entries = CaptureReader::open(&path).unwrap().map(Result::unwrap);
    let released = entries.filter(|entry| entry.kind == CaptureKind::Released);
    let mut records = released.flat_map(|entry| decode_frame(entry.payload));
    assert!(records.any(|record| matches!(record, Ok(ChildRecord::PartialSignature { .. }))));
}
