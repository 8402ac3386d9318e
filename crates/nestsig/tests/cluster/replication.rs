//! Replicated coordinators: failover, old and empty disks, membership changes and growth.

use std::cell::{Cell, RefCell};
use std::fs;
use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;

use futures::future::join_all;
use nestsig_client::{Client, Session, SignRequest};
use nestsig_harness::{Cluster, Signal, run_command, wait_until};
use serde::Deserialize;

use crate::support::{BINARY, SMALL_TOPOLOGY, build_request, sign_and_verify, start_cluster};

const COORDINATOR: &str = "coordinator";

type Signed = Vec<(SignRequest, Session)>;

/// An element of `nestsig store members --json`.
#[derive(Deserialize)]
struct Member {
    id: usize,
    address: String,
    is_voter: bool,
    phase: Option<String>,
}

async fn start_coordinators(count: usize) -> Cluster {
    start_cluster(SMALL_TOPOLOGY, &["--coordinators", &count.to_string()]).await
}

fn get_path(cluster: &Cluster, replica: usize, file_name: &str) -> PathBuf {
    cluster.get_process(COORDINATOR, replica).unwrap().data_dir.join(file_name)
}

async fn run_store_command(
    cluster: &Cluster,
    replica: usize,
    arguments: &str,
) -> anyhow::Result<String> {
    let mut command = Command::new(BINARY);
    command.arg("store").args(arguments.split(' '));
    command.arg("--config").arg(get_path(cluster, replica, "config.toml"));
    tokio::task::spawn_blocking(move || run_command(&mut command)).await?
}

/// Waits until the member list satisfies `condition`, and returns it.
async fn wait_for_members(cluster: &Cluster, condition: impl Fn(&[Member]) -> bool) -> Vec<Member> {
    let members = RefCell::new(Vec::new());
    let poll_members = || async {
        let Ok(json) = run_store_command(cluster, 0, "members --json").await else { return false };
        members.replace(serde_json::from_str(&json).unwrap());
        condition(&members.borrow())
    };
    wait_until("the members have the expected state", poll_members).await.unwrap();
    members.take()
}

fn find_ids(members: &[Member], phase: &str) -> Vec<usize> {
    let members = members.iter().filter(|member| member.phase.as_deref() == Some(phase));
    members.map(|member| member.id).collect()
}

async fn find_leader(cluster: &Cluster) -> usize {
    let members = wait_for_members(cluster, |members| find_ids(members, "leader").len() == 1).await;
    find_ids(&members, "leader")[0]
}

async fn check_voter_ids(cluster: &Cluster, expected_ids: &[usize]) {
    let members = wait_for_members(cluster, |_| true).await;
    assert!(members.iter().all(|member| member.is_voter));
    assert_eq!(members.iter().map(|member| member.id).collect::<Vec<_>>(), expected_ids);
}

async fn connect_to_replica(cluster: &Cluster, replica: usize) -> Client {
    let mut file = cluster.file().clone();
    file.coordinators = vec![file.coordinators.swap_remove(replica)];
    Client::connect(&file).await.unwrap()
}

async fn sign_session(client: &Client) -> (SignRequest, Session) {
    let request = build_request("main");
    let session = sign_and_verify(client, &request).await;
    (request, session)
}

async fn sign_sessions(cluster: &Cluster) -> Signed {
    let client = cluster.connect_client().await.unwrap();
    join_all((0..20).map(|_| sign_session(&client))).await
}

/// Signs continuously until `faults` ends, and asserts that no session fails.
async fn sign_during(cluster: &Cluster, faults: impl Future<Output = ()>) -> Signed {
    let (client, is_finished) = (cluster.connect_client().await.unwrap(), Cell::new(false));
    let load = join_all((0..8).map(async |_| {
        let mut signed = Signed::new();
        while !is_finished.get() {
            signed.push(sign_session(&client).await);
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        signed
    }));
    let (signed, ()) = tokio::join!(load, async {
        faults.await;
        is_finished.set(true);
    });
    signed.concat()
}

/// A lost record would be signed again, with other nonces and therefore another signature.
async fn check_repeats(cluster: &Cluster, replicas: &[usize], signed: &Signed) {
    assert!(!signed.is_empty());
    for &replica in replicas {
        cluster.wait_until_ready(COORDINATOR, replica).await.unwrap();
        let client = connect_to_replica(cluster, replica).await;
        for chunk in signed.chunks(64) {
            join_all(chunk.iter().map(async |(request, expected)| {
                let session = client.sign(request.clone()).await.unwrap();
                assert_eq!(session.signature(), expected.signature(), "coordinator {replica}");
            }))
            .await;
        }
    }
}

#[tokio::test]
async fn no_session_fails_when_the_leader_is_killed_paused_or_stopped() {
    let cluster = start_coordinators(3).await;
    let signed = sign_during(&cluster, async {
        for signal in [Signal::SIGKILL, Signal::SIGTERM] {
            let leader = find_leader(&cluster).await;
            cluster.stop_process(COORDINATOR, leader, signal).await.unwrap();
            sign_sessions(&cluster).await;
            cluster.restart_process(COORDINATOR, leader).await.unwrap();
        }
        let leader = find_leader(&cluster).await;
        cluster.pause_process(COORDINATOR, leader).await.unwrap();
        sign_sessions(&cluster).await;
        cluster.resume_process(COORDINATOR, leader).unwrap();
        sign_sessions(&cluster).await;
    })
    .await;
    check_repeats(&cluster, &[0, 1, 2], &signed).await;
}

/// Commits on 0 and 1 while 2 is down, kills both, reverts the disk of 1, starts 1 and 2, then 0.
async fn check_reverted_disk(is_disk_empty: bool) {
    let cluster = start_coordinators(3).await;
    let mut signed = sign_sessions(&cluster).await;
    let [store_directory, old_directory] = ["store", "old"].map(|name| get_path(&cluster, 1, name));
    cluster.kill_process(COORDINATOR, 1).await.unwrap();
    run_command(Command::new("cp").arg("-a").args([&store_directory, &old_directory])).unwrap();
    cluster.restart_process(COORDINATOR, 1).await.unwrap();

    cluster.kill_process(COORDINATOR, 2).await.unwrap();
    signed.extend(sign_sessions(&cluster).await);
    cluster.kill_process(COORDINATOR, 0).await.unwrap();
    cluster.kill_process(COORDINATOR, 1).await.unwrap();
    fs::remove_dir_all(&store_directory).unwrap();
    if !is_disk_empty {
        fs::rename(old_directory, store_directory).unwrap();
    }

    cluster.start_process(COORDINATOR, 1).unwrap();
    cluster.start_process(COORDINATOR, 2).unwrap();
    wait_for_members(&cluster, |members| find_ids(members, "rejoining") == [1, 2]).await;
    let request = SignRequest { timeout_ms: Some(2000), ..signed.last().unwrap().0.clone() };
    let repeat_request = async { anyhow::Ok(cluster.connect_client().await?.sign(request).await?) };
    repeat_request.await.unwrap_err();
    wait_for_members(&cluster, |members| find_ids(members, "rejoining") == [1, 2]).await;

    cluster.start_process(COORDINATOR, 0).unwrap();
    check_repeats(&cluster, &[0, 1, 2], &signed).await;
}

#[tokio::test]
async fn old_disk_loses_no_signature() {
    check_reverted_disk(false).await;
}

#[tokio::test]
async fn empty_disk_loses_no_signature() {
    check_reverted_disk(true).await;
}

#[tokio::test]
async fn two_members_restart_while_the_third_is_gone() {
    let cluster = start_coordinators(3).await;
    let mut signed = sign_sessions(&cluster).await;
    cluster.kill_process(COORDINATOR, 2).await.unwrap();
    for replicas in [&[0][..], &[0, 1]] {
        signed.extend(sign_sessions(&cluster).await);
        for &replica in replicas {
            cluster.kill_process(COORDINATOR, replica).await.unwrap();
        }
        replicas.iter().for_each(|replica| cluster.start_process(COORDINATOR, *replica).unwrap());
        check_repeats(&cluster, &[0, 1], &signed).await;
    }
    cluster.start_process(COORDINATOR, 2).unwrap();
    check_repeats(&cluster, &[0, 1, 2], &signed).await;
}

#[tokio::test]
async fn dead_member_is_replaced_under_load() {
    let cluster = start_coordinators(4).await;
    // Coordinator 3 becomes the new machine.
    let address = wait_for_members(&cluster, |_| true).await.remove(3).address;
    run_store_command(&cluster, 0, "remove --id 3").await.unwrap();
    cluster.kill_process(COORDINATOR, 3).await.unwrap();
    fs::remove_dir_all(get_path(&cluster, 3, "store")).unwrap();
    check_voter_ids(&cluster, &[0, 1, 2]).await;

    let signed = sign_during(&cluster, async {
        cluster.kill_process(COORDINATOR, 0).await.unwrap();
        cluster.start_process(COORDINATOR, 3).unwrap();
        let arguments = format!("replace --old-id 0 --id 3 --address {address}");
        run_store_command(&cluster, 1, &arguments).await.unwrap();
        check_voter_ids(&cluster, &[1, 2, 3]).await;
        cluster.kill_process(COORDINATOR, 1).await.unwrap();
        sign_sessions(&cluster).await;
    })
    .await;
    check_repeats(&cluster, &[2, 3], &signed).await;
}

#[tokio::test]
async fn last_member_recovers_the_store() {
    let cluster = start_coordinators(3).await;
    cluster.kill_process(COORDINATOR, 0).await.unwrap();
    let signed = sign_sessions(&cluster).await;
    cluster.kill_process(COORDINATOR, 1).await.unwrap();
    cluster.kill_process(COORDINATOR, 2).await.unwrap();
    for replica in [0, 1] {
        fs::remove_dir_all(get_path(&cluster, replica, "store")).unwrap();
    }
    for (arguments, expected_text) in
        [("recover", "--accept-data-loss"), ("init", "already belongs")]
    {
        let error = run_store_command(&cluster, 2, arguments).await.unwrap_err();
        assert!(error.to_string().contains(expected_text), "{error}");
    }
    run_store_command(&cluster, 2, "recover --accept-data-loss").await.unwrap();
    (0..3).for_each(|replica| cluster.start_process(COORDINATOR, replica).unwrap());
    check_repeats(&cluster, &[0, 1, 2], &signed).await;
}

#[tokio::test]
async fn online_backup_of_a_lagging_member_has_every_record() {
    let cluster = start_coordinators(3).await;
    cluster.kill_process(COORDINATOR, 2).await.unwrap();
    let signed = sign_sessions(&cluster).await;
    cluster.start_process(COORDINATOR, 2).unwrap();
    let backup_path = cluster.directory().join("records.backup");
    let arguments = format!("backup --output {}", backup_path.display());
    run_store_command(&cluster, 2, &arguments).await.unwrap();

    for replica in 0..3 {
        cluster.kill_process(COORDINATOR, replica).await.unwrap();
        fs::remove_dir_all(get_path(&cluster, replica, "store")).unwrap();
    }
    let mut restore = Command::new(BINARY);
    restore.args(["store", "restore", "--input"]).arg(backup_path);
    run_command(restore.arg("--directory").arg(get_path(&cluster, 0, "store"))).unwrap();
    run_store_command(&cluster, 0, "init").await.unwrap();
    run_store_command(&cluster, 0, "recover --accept-data-loss").await.unwrap();
    (0..3).for_each(|replica| cluster.start_process(COORDINATOR, replica).unwrap());
    check_repeats(&cluster, &[0, 1, 2], &signed).await;
}

#[tokio::test]
async fn dev_up_grows_the_store_with_its_records() {
    let mut cluster = start_coordinators(1).await;
    let mut signed = Signed::new();
    for count in [3, 5] {
        signed.extend(sign_sessions(&cluster).await);
        let arguments = ["--coordinators", &count.to_string()];
        cluster.restart_cluster(SMALL_TOPOLOGY, &arguments).await.unwrap();
        let replicas: Vec<_> = (0..count).collect();
        check_voter_ids(&cluster, &replicas).await;
        check_repeats(&cluster, &replicas, &signed).await;
    }
    let error = cluster.restart_cluster(SMALL_TOPOLOGY, &[]).await.unwrap_err();
    assert!(error.to_string().contains("--coordinators is 1, expected at least 5"), "{error}");
}

#[tokio::test]
async fn dev_up_does_not_replace_a_lost_store() {
    let mut cluster = start_coordinators(3).await;
    for replica in 0..3 {
        cluster.kill_process(COORDINATOR, replica).await.unwrap();
        fs::remove_dir_all(get_path(&cluster, replica, "store")).unwrap();
    }
    let error =
        cluster.restart_cluster(SMALL_TOPOLOGY, &["--coordinators", "3"]).await.unwrap_err();
    assert!(error.to_string().contains("an earlier run created it"), "{error}");
}
