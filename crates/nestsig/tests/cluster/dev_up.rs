//! The contract of `nestsig dev up`.

use std::os::unix::fs::PermissionsExt;
use std::process::Command;

use nestsig_client::Role;
use nestsig_config::SignerConfig;
use nestsig_harness::{Cluster, Signal, run_command, wait_until};

use crate::support::{
    BINARY, SMALL_TOPOLOGY, build_request, sign_and_verify, start_cluster, wait_until_signing,
};

#[tokio::test]
async fn every_process_restarts_from_its_command() {
    let cluster = start_cluster(SMALL_TOPOLOGY, &[]).await;
    let client = cluster.connect_client().await.unwrap();
    sign_and_verify(&client, &build_request("main")).await;
    assert_eq!(Vec::from_iter(cluster.file().signer_keys.keys()), ["alice", "bob", "carol"]);
    assert_eq!(cluster.file().processes.len(), 11);

    for process in &cluster.file().processes {
        assert_eq!(process.data_dir.metadata().unwrap().permissions().mode() & 0o777, 0o700);
        let config_path = process.data_dir.join("config.toml");
        nestsig_ceremony::check_file(&config_path).unwrap();
        if process.role == Role::Signer {
            assert_eq!(SignerConfig::load(&config_path).unwrap().witnesses.len(), 2);
        }
        cluster.restart_process(&process.name, 0).await.unwrap();
        wait_until_signing(&client, "main").await;
    }
}

#[tokio::test]
async fn same_directory_keeps_keys_and_records_with_more_replicas_and_trees() {
    let mut cluster = start_cluster(SMALL_TOPOLOGY, &[]).await;
    let signer_keys = cluster.file().signer_keys.clone();
    let request = build_request("main");
    let session = sign_and_verify(&cluster.connect_client().await.unwrap(), &request).await;

    let topology = SMALL_TOPOLOGY.replace("main =", r#"added = ["alice", "bob"], main ="#);
    cluster
        .restart_cluster(&topology, &["--signer-replicas", "2", "--group-replicas", "2"])
        .await
        .unwrap();
    assert_eq!(cluster.file().signer_keys, signer_keys);
    let client = cluster.connect_client().await.unwrap();
    assert_eq!(sign_and_verify(&client, &request).await.signature(), session.signature());
    cluster.kill_process("alice", 0).await.unwrap();
    sign_and_verify(&client, &build_request("added")).await;
}

#[tokio::test]
async fn nodes_with_equal_children_share_a_key_under_any_valid_name() {
    let long_name = "N".repeat(64);
    let topology = format!(
        r#"
        signers = ["coordinator", "witness-1", "client", "unused", "{long_name}"]
        [groups]
        A_ = ["coordinator", "witness-1"]
        a_ = ["witness-1", "coordinator"]
        -single = ["{long_name}"]
        orphan = ["client", "A_"]
        [trees]
        first = ["A_", "client"]
        second = ["client", "a_"]
        A_ = ["-single", "client"]
        "#
    );
    let cluster = start_cluster(&topology, &[]).await;
    let client = cluster.connect_client().await.unwrap();
    let first = sign_and_verify(&client, &build_request("first")).await;
    assert_eq!(
        sign_and_verify(&client, &build_request("second")).await.public_key,
        first.public_key
    );
    assert_ne!(sign_and_verify(&client, &build_request("A_")).await.public_key, first.public_key);
}

#[tokio::test]
async fn children_end_with_dev_up() {
    for signal in [Signal::SIGINT, Signal::SIGKILL] {
        let mut cluster = start_cluster(SMALL_TOPOLOGY, &[]).await;
        cluster.pause_process("bob", 0).await.unwrap();
        cluster.stop_cluster(signal);
        for process in &cluster.file().processes {
            // An orphan stays a zombie if the container's first process does not reap it.
            let status_path = format!("/proc/{}/status", process.pid);
            let is_running = || {
                std::fs::read_to_string(&status_path)
                    .is_ok_and(|status| !status.contains("State:\tZ"))
            };
            wait_until("the child has ended", || async { !is_running() }).await.unwrap();
        }
        assert_eq!(cluster.get_cluster_path().exists(), signal == Signal::SIGKILL);
    }
}

#[tokio::test]
async fn second_dev_up_on_one_directory_is_refused() {
    let cluster = start_cluster(SMALL_TOPOLOGY, &[]).await;
    let arguments = ["dev", "up", "--topology", "topology.toml", "--data-dir", "."];
    let error = run_command(Command::new(BINARY).args(arguments).current_dir(cluster.directory()))
        .unwrap_err();
    assert!(error.to_string().contains("another `dev up` is using"), "{error}");
    assert!(cluster.get_cluster_path().exists());
}

#[tokio::test]
async fn start_up_failure_reports_the_log_of_the_process() {
    let result = Cluster::start(BINARY, SMALL_TOPOLOGY, &["--store-dir", "/dev/null"]).await;
    let error = result.err().unwrap().to_string();
    assert!(error.contains("cannot open record store /dev/null/0"), "{error}");
}

#[tokio::test]
async fn membership_mismatch_is_refused_by_name_at_connection_time() {
    let cluster = start_cluster(SMALL_TOPOLOGY, &[]).await;
    let keys = &cluster.file().signer_keys;
    let path = cluster.get_process("coordinator", 0).unwrap().data_dir.join("config.toml");
    let config = std::fs::read_to_string(&path).unwrap();
    std::fs::write(&path, config.replace(&keys["alice"], &keys["bob"])).unwrap();
    cluster.kill_process("coordinator", 0).await.unwrap();
    // With its history, the coordinator would itself refuse the tree's new children.
    std::fs::remove_file(path.with_file_name("trees.store.bookmark")).unwrap();
    cluster.start_process("coordinator", 0).unwrap();

    let is_reported = || async {
        let log = cluster.read_log("coordinator", 0).unwrap();
        log.contains("`alice` refuses parent `coordinator`: membership mismatch")
    };
    wait_until("the mismatch is logged", is_reported).await.unwrap();
}

#[tokio::test]
async fn first_replica_with_an_empty_directory_gets_the_key_of_another() {
    let arguments = ["--signer-replicas", "2"];
    let mut cluster = start_cluster(SMALL_TOPOLOGY, &arguments).await;
    let signer_keys = cluster.file().signer_keys.clone();
    cluster.kill_process("alice", 0).await.unwrap();
    std::fs::remove_dir_all(&cluster.get_process("alice", 0).unwrap().data_dir).unwrap();
    cluster.restart_cluster(SMALL_TOPOLOGY, &arguments).await.unwrap();
    assert_eq!(cluster.file().signer_keys, signer_keys);
}
