//! Revoking a key ends its established connections of every kind.

use std::path::{Path, PathBuf};
use std::process::Command;

use nestsig_client::SignRequest;
use nestsig_harness::{Cluster, Signal, run_command, wait_until};
use nestsig_tls::Listener;

use crate::support::{
    BINARY, SMALL_TOPOLOGY, assert_culprit, assert_unavailable, build_request, replace_text,
    sign_and_verify, sign_expecting_failure, start_cluster,
};

fn get_directory(cluster: &Cluster, name: &str, replica: usize) -> PathBuf {
    cluster.get_process(name, replica).unwrap().data_dir.clone()
}

fn revoke_key(directory: &Path, peer_directory: &Path) {
    let mut command = Command::new(BINARY);
    command.args(["certificate", "revoke", "--dir"]).arg(directory);
    run_command(command.arg("--certificate").arg(peer_directory.join("tls.crt"))).unwrap();
}

/// Revokes the key in `peer_directory` at one process, and waits until that closes a connection.
async fn disconnect_peer(cluster: &Cluster, name: &str, replica: usize, peer_directory: &Path) {
    revoke_key(&get_directory(cluster, name, replica), peer_directory);
    cluster.send_signal(name, replica, Signal::SIGHUP).unwrap();
    let pin = hex::encode(nestsig_tls::read_identity(&peer_directory.join("tls.crt")).unwrap().pin);
    let has_closed = || async {
        let log = cluster.read_log(name, replica).unwrap();
        log.lines().any(|line| line.contains("closing a connection") && line.contains(&pin))
    };
    wait_until("a connection is closed", has_closed).await.unwrap();
}

#[tokio::test]
async fn revoked_parent_loses_its_link_even_if_the_rest_of_the_reload_fails() {
    let cluster = start_cluster(SMALL_TOPOLOGY, &[]).await;
    let client = cluster.connect_client().await.unwrap();
    sign_and_verify(&client, &build_request("main")).await;
    std::fs::remove_file(get_directory(&cluster, "alice", 0).join("tls.key")).unwrap();
    disconnect_peer(&cluster, "alice", 0, &get_directory(&cluster, "coordinator", 0)).await;
    assert_culprit(&sign_expecting_failure(&client, "main").await, "alice", "timeout");
}

#[tokio::test]
async fn revoked_client_loses_its_stream() {
    let cluster = start_cluster(SMALL_TOPOLOGY, &[]).await;
    let client = cluster.connect_client().await.unwrap();
    sign_and_verify(&client, &build_request("main")).await;
    let client_directory = cluster.file().client_tls.certificate.parent().unwrap();
    disconnect_peer(&cluster, "coordinator", 0, client_directory).await;
    client.sign(SignRequest { timeout_ms: Some(2000), ..build_request("main") }).await.unwrap_err();
    let session_count = cluster.read_metric("coordinator", 0, "nestsig_sessions_total", &[]).await;
    assert_eq!(session_count.unwrap(), 1.0);
}

#[tokio::test]
async fn revoked_member_loses_the_replicated_store() {
    let cluster = start_cluster(SMALL_TOPOLOGY, &["--coordinators", "3"]).await;
    for replica in 0..2 {
        let directory = get_directory(&cluster, "coordinator", replica);
        revoke_key(&directory, &get_directory(&cluster, "coordinator", 2));
        cluster.send_signal("coordinator", replica, Signal::SIGHUP).unwrap();
    }
    let is_ready = async |replica| {
        cluster.read_metric("coordinator", replica, "nestsig_store_ready", &[]).await.unwrap()
            == 1.0
    };
    let is_excluded = || async { !is_ready(2).await && is_ready(0).await && is_ready(1).await };
    wait_until("only the revoked member is not ready", is_excluded).await.unwrap();
    sign_and_verify(&cluster.connect_client().await.unwrap(), &build_request("main")).await;
}

#[tokio::test]
async fn revoked_approver_loses_its_call() {
    let cluster = start_cluster(SMALL_TOPOLOGY, &[]).await;
    let client = cluster.connect_client().await.unwrap();
    // An approver with the client's identity, which answers pings but no call.
    let tls = &cluster.file().client_tls;
    let mut listener =
        Listener::bind(([127, 0, 0, 1], 0).into(), &tls.load_credentials().unwrap()).unwrap();
    let address = listener.get_local_address();
    let policy = format!("'approver'\nname = 'client'\naddress = '{address}'\ntimeout_ms = 60000");
    replace_text(
        &get_directory(&cluster, "alice", 0).join("config.toml"),
        "\"allow-all\"",
        &policy,
    );
    cluster.kill_process("alice", 0).await.unwrap();
    cluster.restart_process("alice", 0).await.unwrap();
    let receive_call = async move {
        let mut connection = h2::server::handshake(listener.accept().await).await.unwrap();
        let mut calls = vec![connection.accept().await.unwrap().unwrap()];
        drop(listener);
        tokio::spawn(async move {
            while let Some(Ok(call)) = connection.accept().await {
                calls.push(call);
            }
        });
    };
    tokio::join!(assert_unavailable(&client, build_request("main"), "alice"), async {
        receive_call.await;
        disconnect_peer(&cluster, "alice", 0, tls.certificate.parent().unwrap()).await;
    });
}
