//! Promises 1, 3 and 4 on real processes.

use std::collections::BTreeSet;
use std::fs;
use std::process::Command;
use std::time::Duration;

use futures::future::join_all;
use nestsig_client::{Client, Error, ErrorCode, SignRequest, Taproot};
use nestsig_harness::{Cluster, run_command, wait_until};
use tempfile::TempDir;

use crate::support::{
    BINARY, DEEP_PATH, DEEP_TOPOLOGY, SMALL_TOPOLOGY, assert_culprit, build_request,
    sign_and_verify, start_cluster, wait_until_signing,
};

async fn count_partial_signatures(cluster: &Cluster, signer: &str) -> f64 {
    cluster.read_metric(signer, 0, "nestsig_signer_partial_signatures_total", &[]).await.unwrap()
}

async fn restart_coordinator(cluster: &Cluster) -> Client {
    cluster.restart_process("coordinator", 0).await.unwrap();
    cluster.connect_client().await.unwrap()
}

/// Asserts that a new session fails by its deadline and names `deep`. Returns the request and error.
async fn sign_without_deep_leaf(client: &Client) -> (SignRequest, Error) {
    // This timeout leaves 750 ms for recording and about 180 ms per level.
    let request = SignRequest { timeout_ms: Some(10_000), ..build_request("main") };
    let error = client.sign(request.clone()).await.unwrap_err();
    assert_culprit(&error, DEEP_PATH, "timeout");
    (request, error)
}

#[tokio::test]
async fn signature_verifies_under_the_selected_key() {
    let cluster = start_cluster(DEEP_TOPOLOGY, &[]).await;
    let client = cluster.connect_client().await.unwrap();
    let script_tree = Taproot { merkle_root: Some(vec![7; 32].into()) };
    let mut keys = BTreeSet::new();
    for (channel, message_size) in [(None, 0), (Some(0), 32), (Some((1 << 31) - 1), 4096)] {
        for taproot in [None, Some(Taproot::default()), Some(script_tree.clone())] {
            let key = client.get_key("main", channel, taproot.clone()).await.unwrap().public_key;
            let message = vec![1; message_size].into();
            let request = SignRequest { channel, taproot, message, ..build_request("main") };
            assert_eq!(sign_and_verify(&client, &request).await.public_key, key);
            assert!(keys.insert(key));
        }
    }
}

#[tokio::test]
async fn killed_leaf_is_named_and_repeats_survive_a_coordinator_kill() {
    let cluster = start_cluster(DEEP_TOPOLOGY, &[]).await;
    let client = cluster.connect_client().await.unwrap();
    let request = build_request("main");
    let session = sign_and_verify(&client, &request).await;
    let check_record = async |client: &Client| {
        assert_eq!(client.sign(request.clone()).await.unwrap(), session);
        assert_eq!(client.get_session(&request.session_id).await.unwrap(), session);
        let other = SignRequest { message: "another message".into(), ..request.clone() };
        assert_eq!(client.sign(other).await.unwrap_err().code(), ErrorCode::Conflict);
    };
    let client = restart_coordinator(&cluster).await;
    check_record(&client).await;
    sign_and_verify(&client, &build_request("main")).await;

    cluster.kill_process("deep", 0).await.unwrap();
    let (failed_request, failure) = sign_without_deep_leaf(&client).await;
    let client = restart_coordinator(&cluster).await;
    check_record(&client).await;
    sign_and_verify(&client, &build_request("other")).await;

    cluster.restart_process("deep", 0).await.unwrap();
    sign_and_verify(&client, &build_request("main")).await;
    assert_eq!(client.sign(failed_request).await.unwrap_err(), failure);
}

/// A stopped process keeps its sockets open, so its links go silent without closing.
#[tokio::test]
async fn paused_leaf_is_named_and_its_silent_link_is_replaced() {
    let cluster = start_cluster(DEEP_TOPOLOGY, &[]).await;
    let client = cluster.connect_client().await.unwrap();
    sign_and_verify(&client, &build_request("main")).await;

    cluster.pause_process("deep", 0).await.unwrap();
    let (failed_request, failure) = sign_without_deep_leaf(&client).await;
    sign_and_verify(&client, &build_request("other")).await;
    let is_disconnected = || async {
        let labels = [("child", "deep")];
        cluster.read_metric("team", 0, "nestsig_child_connected", &labels).await.unwrap() == 0.0
    };
    wait_until("the parent closes the silent link", is_disconnected).await.unwrap();

    cluster.resume_process("deep", 0).unwrap();
    sign_and_verify(&client, &build_request("main")).await;
    assert_eq!(client.sign(failed_request).await.unwrap_err(), failure);
}

#[tokio::test]
async fn root_that_resumes_just_after_the_deadline_blames_no_child_that_answered() {
    let topology = "signers = ['a', 'b']\ntrees = { main = ['a', 'b'] }";
    let cluster = start_cluster(topology, &[]).await;
    let client = cluster.connect_client().await.unwrap();
    cluster.pause_process("b", 0).await.unwrap();
    let request = SignRequest { timeout_ms: Some(3000), ..build_request("main") };
    // This is the length of the fault: it ends just after the round's deadline.
    let round_expiry = tokio::time::sleep(Duration::from_millis(2750));
    client.submit_call(nestsig_client::Request::Sign(request.clone()), drop);
    let has_signed = || async { count_partial_signatures(&cluster, "a").await > 0.0 };
    wait_until("`a` has signed", has_signed).await.unwrap();
    cluster.pause_process("coordinator", 0).await.unwrap();
    cluster.resume_process("b", 0).unwrap();
    round_expiry.await;
    cluster.resume_process("coordinator", 0).unwrap();
    // A failure would be recorded, and this repeat would return it.
    sign_and_verify(&client, &request).await;
}

#[tokio::test]
async fn session_does_not_half_complete_when_the_root_crashes_after_half_the_leaves_signed() {
    let topology = r#"
        signers = ["a", "b", "c", "d"]
        groups = { first = ["a", "b"], second = ["c", "d"] }
        trees = { main = ["first", "second"] }
    "#;
    let cluster = start_cluster(topology, &[]).await;
    let client = cluster.connect_client().await.unwrap();
    let has_pooled_nonces = || async {
        let labels = [("child", "second")];
        cluster.read_metric("coordinator", 0, "nestsig_pool_depth", &labels).await.unwrap() > 0.0
    };
    wait_until("the root has nonces of `second`", has_pooled_nonces).await.unwrap();
    cluster.pause_process("second", 0).await.unwrap();
    let request = build_request("main");
    let kill_root = async {
        for signer in ["a", "b"] {
            let has_signed = || async { count_partial_signatures(&cluster, signer).await > 0.0 };
            wait_until("the leaves of `first` have signed", has_signed).await.unwrap();
        }
        let client = restart_coordinator(&cluster).await;
        assert_eq!(count_partial_signatures(&cluster, "c").await, 0.0);
        let error = client.get_session(&request.session_id).await.unwrap_err();
        assert_eq!(error.code(), ErrorCode::NotFound);
        cluster.resume_process("second", 0).unwrap();
    };
    // The client repeats the ID when the coordinator is back.
    let (session, ()) = tokio::join!(sign_and_verify(&client, &request), kill_root);
    assert_eq!(restart_coordinator(&cluster).await.sign(request).await.unwrap(), session);
}

#[tokio::test]
async fn full_disk_at_the_root_yields_no_signature_and_loses_none() {
    // The system's temporary directory may be mounted `noexec`.
    let temporary_directory = TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let directory = temporary_directory.path().canonicalize().unwrap();
    let source = concat!(
        env!("CARGO_MANIFEST_DIR"),
        "/../../tests/nestsig-store-checks/tests/store/io_faults.c"
    );
    let arguments = ["-shared", "-fPIC", source, "-ldl", "-o", "io_faults.so"];
    run_command(Command::new("cc").args(arguments).current_dir(&directory)).unwrap();
    let environment = [
        ("LD_LIBRARY_PATH", directory.as_os_str()),
        ("LD_PRELOAD", "io_faults.so".as_ref()),
        ("FAULT_DIRECTORY", directory.as_os_str()),
    ];
    let store_directory = directory.join("store");
    let arguments = ["--store-dir", store_directory.to_str().unwrap()];
    let cluster = Cluster::start_with_environment(BINARY, SMALL_TOPOLOGY, &arguments, &environment)
        .await
        .unwrap();
    let client = cluster.connect_client().await.unwrap();
    let earlier_request = build_request("main");
    let mut signed = vec![(sign_and_verify(&client, &earlier_request).await, earlier_request)];

    fs::write(directory.join("disk_full"), "").unwrap();
    let requests = [(); 10].map(|()| build_request("main"));
    let calls =
        requests.clone().map(|request| client.sign(SignRequest { timeout_ms: None, ..request }));
    for answer in join_all(calls).await {
        let error = answer.unwrap_err();
        assert!(
            matches!(error.code(), ErrorCode::OutcomeUnknown | ErrorCode::Overloaded),
            "{error}"
        );
    }

    fs::remove_file(directory.join("disk_full")).unwrap();
    wait_until_signing(&client, "main").await;
    for request in requests {
        signed.push((sign_and_verify(&client, &request).await, request));
    }
    let client = restart_coordinator(&cluster).await;
    for (session, request) in signed {
        assert_eq!(client.sign(request).await.unwrap(), session);
    }
}
