//! What one client can learn of another's calls, and what the audit log records about both.

use std::fs;

use nestsig_client::{Client, ClientTls, ClusterFile, ErrorCode, SignRequest};
use nestsig_harness::{Cluster, Signal, wait_until};
use serde_json::{Value, json};

use crate::support::{
    BINARY, SMALL_TOPOLOGY, build_request, reload_process, start_cluster, wait_until_signing,
};

/// Makes the signer `alice`, which has a certificate, a second client.
const SECOND_CLIENT: &str =
    "[[clients]]\nname = 'alice'\ncalls = ['sign', 'get-session', 'counterparty']";

fn append_config(cluster: &Cluster, name: &str, text: &str) {
    let path = cluster.get_process(name, 0).unwrap().data_dir.join("config.toml");
    fs::write(&path, format!("{}\n{text}\n", fs::read_to_string(&path).unwrap())).unwrap();
}

pub(crate) fn extend_coordinator_config(cluster: &Cluster, text: &str) {
    append_config(cluster, "coordinator", text);
    cluster.send_signal("coordinator", 0, Signal::SIGHUP).unwrap();
}

pub(crate) async fn connect_as(cluster: &Cluster, name: &str) -> Client {
    let directory = &cluster.get_process(name, 0).unwrap().data_dir;
    let (certificate, key) = (directory.join("tls.crt"), directory.join("tls.key"));
    let client_tls = ClientTls { certificate, key, ..cluster.file().client_tls.clone() };
    Client::connect(&ClusterFile { client_tls, ..cluster.file().clone() }).await.unwrap()
}

#[tokio::test]
async fn client_reads_the_records_of_another_only_with_a_grant() {
    let cluster = start_cluster(SMALL_TOPOLOGY, &["--allow-counterparty"]).await;
    let (owner, request) = (cluster.connect_client().await.unwrap(), build_request("main"));
    let session = owner.sign(request.clone()).await.unwrap();
    owner.reserve_nonce("nonce", "main", 7).await.unwrap();

    extend_coordinator_config(&cluster, SECOND_CLIENT);
    let other = connect_as(&cluster, "alice").await;
    wait_until_signing(&other, "main").await;
    let error = other.get_session(&request.session_id).await.unwrap_err();
    assert_eq!(error.code(), ErrorCode::Unauthorized);
    assert_eq!(other.sign(request.clone()).await.unwrap_err().code(), ErrorCode::Conflict);
    assert_eq!(other.get_nonce("nonce").await.unwrap_err().code(), ErrorCode::Unauthorized);

    extend_coordinator_config(&cluster, "read_records_of = ['client']");
    let can_read = || async { other.get_session(&request.session_id).await.is_ok() };
    wait_until("the grant applies", can_read).await.unwrap();
    assert_eq!(other.sign(request).await.unwrap(), session);
    other.get_nonce("nonce").await.unwrap();
    assert_eq!(other.release_nonce("nonce").await.unwrap_err().code(), ErrorCode::Unauthorized);
}

#[tokio::test]
async fn second_name_of_a_key_does_not_grant_it() {
    let topology = SMALL_TOPOLOGY.replace("main =", r#"test = ["pair", "alice"], main ="#);
    let cluster = start_cluster(&topology, &[]).await;
    append_config(&cluster, "coordinator", &format!("{SECOND_CLIENT}\ntrees = ['test']"));
    assert!(!reload_process(&cluster, "coordinator", 0).await);
    let error = connect_as(&cluster, "alice").await.sign(build_request("test")).await.unwrap_err();
    assert_eq!(error.code(), ErrorCode::Unauthorized);
}

#[tokio::test]
async fn repeat_is_freed_when_its_client_leaves() {
    let cluster = start_cluster(SMALL_TOPOLOGY, &[]).await;
    cluster.pause_process("alice", 0).await.unwrap();
    let wait_for_pending_calls = async |expected| {
        let has_count = || async {
            cluster.read_metric("coordinator", 0, "nestsig_pending_calls", &[]).await.unwrap()
                == expected
        };
        wait_until("the number of pending calls is as expected", has_count).await.unwrap();
    };
    let start_call = || {
        let arguments = "sign --tree main --session-id a --message 00 --timeout-ms 60000 --cluster";
        let mut command = tokio::process::Command::new(BINARY);
        command
            .args(arguments.split(' '))
            .arg(cluster.get_cluster_path())
            .kill_on_drop(true)
            .spawn()
            .unwrap()
    };
    let mut first = start_call();
    wait_for_pending_calls(1.0).await;
    let mut repeat = start_call();
    wait_for_pending_calls(2.0).await;
    repeat.kill().await.unwrap();
    wait_for_pending_calls(1.0).await;
    cluster.resume_process("alice", 0).unwrap();
    assert!(first.wait().await.unwrap().success());
}

#[tokio::test]
async fn audit_log_has_each_call_and_joins_with_a_signer_on_the_attempt_id() {
    let cluster = start_cluster(SMALL_TOPOLOGY, &[]).await;
    for name in ["bob", "coordinator"] {
        append_config(&cluster, name, "[audit_log]\nfile = 'audit.jsonl'");
        cluster.restart_process(name, 0).await.unwrap();
    }
    let client = cluster.connect_client().await.unwrap();
    let request = SignRequest { channel: Some(7), ..build_request("main") };
    let session = client.sign(request.clone()).await.unwrap();
    client.get_status().await.unwrap();
    client.sign(SignRequest { message: "other".into(), ..request.clone() }).await.unwrap_err();
    client.get_session("line\nbreak").await.unwrap_err();
    connect_as(&cluster, "carol").await;
    cluster.stop_process("coordinator", 0, Signal::SIGTERM).await.unwrap();

    let [calls, decisions] = ["coordinator", "bob"].map(|name| {
        let path = cluster.get_process(name, 0).unwrap().data_dir.join("audit.jsonl");
        let text = fs::read_to_string(path).unwrap();
        assert!(session.signature().chunks(32).all(|half| !text.contains(&hex::encode(half))));
        text.lines().map(|line| line.parse().unwrap()).collect::<Vec<Value>>()
    });
    let summaries =
        calls.iter().map(|call| [&call["client"], &call["session_id"], &call["outcome"]]);
    let expected = json!([
        ["client", request.session_id, "ok"],
        ["client", request.session_id, "conflict"],
        ["client", "line\nbreak", "invalid_request"],
        ["carol", null, "unauthorized"],
    ]);
    assert_eq!(json!(summaries.take(4).collect::<Vec<_>>()), expected);
    let identity = cluster.file().client_tls.load_credentials().unwrap().get_identity();
    assert_eq!(calls[0]["certificate"], hex::encode(identity.pin));
    assert!(calls[0]["attempt_ids"].as_array().unwrap().contains(&decisions[0]["attempt_id"]));
    for field in ["channel", "message"] {
        assert_eq!(calls[0][field], decisions[0][field]);
    }
}

#[tokio::test]
async fn signing_call_is_answered_only_after_its_audit_line() {
    let cluster = start_cluster(SMALL_TOPOLOGY, &[]).await;
    let directory = cluster.get_process("coordinator", 0).unwrap().data_dir.join("logs");
    fs::create_dir(&directory).unwrap();
    append_config(&cluster, "coordinator", "[audit_log]\nfile = 'logs/audit'");
    cluster.restart_process("coordinator", 0).await.unwrap();
    let (client, request) = (cluster.connect_client().await.unwrap(), build_request("main"));
    let session = client.sign(request.clone()).await.unwrap();
    assert!(fs::read_to_string(directory.join("audit")).unwrap().contains(&request.session_id));

    fs::remove_dir_all(&directory).unwrap();
    assert_eq!(client.sign(request.clone()).await.unwrap(), session);
    assert_eq!(client.get_session(&request.session_id).await.unwrap(), session);

    fs::create_dir(&directory).unwrap();
    let has_line = || async {
        fs::read_to_string(directory.join("audit"))
            .is_ok_and(|text| text.contains(&request.session_id))
    };
    wait_until("the queued lines are written", has_line).await.unwrap();
    wait_until_signing(&client, "main").await;
}

#[tokio::test]
async fn signature_is_not_recorded_until_the_log_accepts_its_line() {
    let cluster = start_cluster(SMALL_TOPOLOGY, &[]).await;
    let data_directory = &cluster.get_process("coordinator", 0).unwrap().data_dir;
    let directory = data_directory.join("logs");
    fs::create_dir(&directory).unwrap();
    append_config(&cluster, "coordinator", "[audit_log]\nfile = 'logs/audit'");
    cluster.restart_process("coordinator", 0).await.unwrap();
    let (client, logged) = (cluster.connect_client().await.unwrap(), build_request("main"));
    let session = client.sign(logged.clone()).await.unwrap();

    fs::remove_dir_all(&directory).unwrap();
    let request = SignRequest { timeout_ms: Some(2000), ..build_request("main") };
    assert_eq!(client.sign(request.clone()).await.unwrap_err().code(), ErrorCode::OutcomeUnknown);
    let lookup = client.get_session(&request.session_id).await;
    assert_eq!(lookup.unwrap_err().code(), ErrorCode::NotFound);
    assert_eq!(client.get_session(&logged.session_id).await.unwrap(), session);

    fs::create_dir(&directory).unwrap();
    wait_until_signing(&client, "main").await;
    let text = fs::read_to_string(directory.join("audit")).unwrap();
    let lines = text.lines().filter(|line| line.contains(&request.session_id));
    let outcomes =
        Vec::from_iter(lines.map(|line| line.parse::<Value>().unwrap()["outcome"].take()));
    assert_eq!(outcomes[..2], ["ok", "outcome_unknown"]);
    client.get_session(&request.session_id).await.unwrap();
    assert_eq!(client.get_session(&logged.session_id).await.unwrap(), session);
}
