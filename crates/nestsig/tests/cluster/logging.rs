//! The log neither stops a node nor reveals a signature.

use std::io::Write;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;

use nestsig_config::files;
use nestsig_harness::{Cluster, Signal};
use nestsig_store_postgres::testing::PostgresServer;

use crate::store_rollback::run_store_command;
use crate::support::{
    BINARY, SMALL_TOPOLOGY, build_request, replace_text, sign_and_verify, start_cluster,
};

#[tokio::test]
async fn signer_signs_and_exits_while_standard_error_is_blocked() {
    let cluster = start_cluster(SMALL_TOPOLOGY, &[]).await;
    cluster.kill_process("alice", 0).await.unwrap();
    let (mut writer, _reader) = UnixStream::pair().unwrap();
    writer.set_nonblocking(true).unwrap();
    while writer.write(b"x").is_ok() {}
    writer.set_nonblocking(false).unwrap();
    let mut signer = tokio::process::Command::new(BINARY)
        .args(&cluster.get_process("alice", 0).unwrap().command[1..])
        .stderr(OwnedFd::from(writer))
        .kill_on_drop(true)
        .spawn()
        .unwrap();
    sign_and_verify(&cluster.connect_client().await.unwrap(), &build_request("main")).await;
    let pid = nix::unistd::Pid::from_raw(signer.id().unwrap().cast_signed());
    nix::sys::signal::kill(pid, Signal::SIGTERM).unwrap();
    assert!(signer.wait().await.unwrap().success());
}

async fn start_tracing_cluster(arguments: &[&str]) -> Cluster {
    let variables = [("NESTSIG_LOG", "trace".as_ref())];
    Cluster::start_with_environment(BINARY, SMALL_TOPOLOGY, arguments, &variables).await.unwrap()
}

async fn assert_logs_omit_signature(cluster: &Cluster) {
    let client = cluster.connect_client().await.unwrap();
    let session = sign_and_verify(&client, &build_request("main")).await;
    let part = bytes::Bytes::copy_from_slice(&session.signature()[40..48]);
    let encodings = [hex::encode(&part), format!("{:?}", &part[..]), format!("{part:?}")];
    for process in &cluster.file().processes {
        cluster.stop_process(&process.name, process.replica, Signal::SIGTERM).await.unwrap();
        let log = cluster.read_log(&process.name, process.replica).unwrap();
        assert!(log.contains(": stopped"), "{log}");
        for encoding in &encodings {
            let text = encoding.trim_start_matches("b\"").trim_matches(['[', ']', '"']);
            assert!(!log.contains(text), "{} logged {text}", process.name);
        }
    }
}

#[tokio::test]
async fn trace_log_omits_signatures_with_a_replicated_store() {
    assert_logs_omit_signature(&start_tracing_cluster(&["--coordinators", "3"]).await).await;
}

#[tokio::test]
async fn trace_log_omits_signatures_with_postgres() {
    let (server, cluster) =
        (PostgresServer::start_primary().await, start_tracing_cluster(&[]).await);
    switch_to_postgres(&cluster, &server).await;
    assert_logs_omit_signature(&cluster).await;
}

/// Restarts the only coordinator on a new store in `server`, whose URL is in the file `url`.
pub(crate) async fn switch_to_postgres(cluster: &Cluster, server: &PostgresServer) {
    cluster.kill_process("coordinator", 0).await.unwrap();
    let directory = &cluster.get_process("coordinator", 0).unwrap().data_dir;
    files::create_secret_file(&directory.join("url"), server.get_config().url).unwrap();
    let config_path = directory.join("config.toml");
    replace_text(
        &config_path,
        "\"embedded\"\ndirectory = \"store\"",
        "'postgres'\nurl_file = 'url'\nname = 'postgres'",
    );
    run_store_command(cluster, "init --config config.toml");
    cluster.restart_process("coordinator", 0).await.unwrap();
}
