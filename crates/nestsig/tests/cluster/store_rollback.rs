//! A coordinator whose store lacks acknowledged records.

use std::path::PathBuf;

use nestsig_client::{ErrorCode, SignRequest};
use nestsig_config::{CoordinatorConfig, StoreConfig, files};
use nestsig_harness::{Cluster, wait_until};
use nestsig_store::testing::{copy_directory, read_files};
use nestsig_store_postgres::testing::PostgresServer;

use crate::support::{SMALL_TOPOLOGY, build_request, replace_text, sign_and_verify, start_cluster};
use crate::workspace::Workspace;

const RECOVER_COMMAND: &str = "recover --config config.toml --accept-data-loss --id-prefix new-";

/// Returns a request whose ID stays open after [`RECOVER_COMMAND`].
fn build_open_request() -> SignRequest {
    let request = build_request("main");
    SignRequest { session_id: format!("new-{}", request.session_id), ..request }
}

fn get_node_directory(cluster: &Cluster, replica: usize) -> PathBuf {
    cluster.get_process("coordinator", replica).unwrap().data_dir.clone()
}

/// Runs `nestsig store ARGUMENTS` in the directory of the first coordinator.
pub(crate) fn run_store_command(cluster: &Cluster, arguments: &str) -> String {
    let script = format!("cd {:?}\nnestsig store {arguments}", get_node_directory(cluster, 0));
    Workspace::new().run_script(".", &script).unwrap()
}

/// Runs `store recover` after a loss, and declares that the clients have repeated their erasures.
pub(crate) fn accept_loss(cluster: &Cluster) {
    let output = run_store_command(cluster, "recover --config config.toml --accept-data-loss");
    let setting = output.lines().find(|line| line.starts_with("repeated_erasures")).unwrap();
    let config_path = get_node_directory(cluster, 0).join("config.toml");
    replace_text(&config_path, "[store]", &format!("[store]\n{setting}"));
}

async fn connect_to_coordinator(cluster: &Cluster, replica: usize) -> nestsig_client::Client {
    let mut file = cluster.file().clone();
    file.coordinators = vec![file.coordinators.swap_remove(replica)];
    nestsig_client::Client::connect(&file).await.unwrap()
}

async fn assert_store_refused(cluster: &Cluster, replica: usize) {
    let is_refused = || async {
        let value = cluster.read_metric("coordinator", replica, "nestsig_store_refused", &[]).await;
        value.is_ok_and(|value| value == 1.0)
    };
    wait_until("the store is refused", is_refused).await.unwrap();
    let client = connect_to_coordinator(cluster, replica).await;
    let is_rejected =
        || async { client.get_session("any").await.unwrap_err().code() == ErrorCode::Overloaded };
    wait_until("reads are rejected", is_rejected).await.unwrap();
    let has_remedy = || async {
        cluster.read_log("coordinator", replica).unwrap().contains("--accept-data-loss")
    };
    wait_until("the log names the remedy", has_remedy).await.unwrap();
}

#[tokio::test]
async fn witnesses_expose_an_older_node_directory_until_the_loss_is_accepted() {
    let cluster = start_cluster(SMALL_TOPOLOGY, &[]).await;
    let (directory, older_copy) = (get_node_directory(&cluster, 0), tempfile::tempdir().unwrap());
    cluster.kill_process("coordinator", 0).await.unwrap();
    copy_directory(&directory, older_copy.path());
    cluster.restart_process("coordinator", 0).await.unwrap();
    sign_and_verify(&cluster.connect_client().await.unwrap(), &build_request("main")).await;

    cluster.kill_process("coordinator", 0).await.unwrap();
    copy_directory(older_copy.path(), &directory);
    let files = read_files(&directory.join("store"));
    cluster.start_process("coordinator", 0).unwrap();
    assert_store_refused(&cluster, 0).await;
    assert!(read_files(&directory.join("store")) == files, "the refusal modified a file");

    cluster.kill_process("coordinator", 0).await.unwrap();
    run_store_command(&cluster, RECOVER_COMMAND);
    cluster.restart_process("coordinator", 0).await.unwrap();
    sign_and_verify(&cluster.connect_client().await.unwrap(), &build_open_request()).await;
}

#[tokio::test]
async fn restarted_witnesses_expose_an_older_node_directory_while_no_child_runs() {
    let cluster = start_cluster(SMALL_TOPOLOGY, &[]).await;
    let (directory, older_copy) = (get_node_directory(&cluster, 0), tempfile::tempdir().unwrap());
    cluster.kill_process("coordinator", 0).await.unwrap();
    copy_directory(&directory, older_copy.path());
    cluster.restart_process("coordinator", 0).await.unwrap();
    sign_and_verify(&cluster.connect_client().await.unwrap(), &build_request("main")).await;

    let witness_names = [1, 2, 3, 4].map(|number| format!("store-witness-{number}"));
    let witness_names = witness_names.iter().map(String::as_str);
    for name in witness_names.clone().chain(["coordinator", "alice", "pair"]) {
        cluster.kill_process(name, 0).await.unwrap();
    }
    copy_directory(older_copy.path(), &directory);
    for name in witness_names.chain(["coordinator"]) {
        cluster.start_process(name, 0).unwrap();
    }
    assert_store_refused(&cluster, 0).await;
}

#[tokio::test]
async fn spare_store_is_refused_and_leaves_no_evidence_against_the_live_one() {
    let cluster = start_cluster(SMALL_TOPOLOGY, &[]).await;
    let directory = get_node_directory(&cluster, 0);
    let [store, live, spare] = ["store", "live", "spare"].map(|name| directory.join(name));
    run_store_command(&cluster, "backup --config config.toml --output records.backup");
    run_store_command(&cluster, "restore --input records.backup --directory spare");
    let request = build_request("main");
    let session = sign_and_verify(&cluster.connect_client().await.unwrap(), &request).await;

    cluster.kill_process("coordinator", 0).await.unwrap();
    std::fs::rename(&store, &live).unwrap();
    std::fs::rename(&spare, &store).unwrap();
    cluster.start_process("coordinator", 0).unwrap();
    assert_store_refused(&cluster, 0).await;

    cluster.kill_process("coordinator", 0).await.unwrap();
    copy_directory(&live, &store);
    cluster.restart_process("coordinator", 0).await.unwrap();
    assert_eq!(sign_and_verify(&cluster.connect_client().await.unwrap(), &request).await, session);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn idle_coordinator_refuses_a_promoted_standby_that_lacks_the_records_of_another() {
    let mut primary = PostgresServer::start_primary().await;
    let mut standby = primary.create_standby();
    standby.start_process().await;
    let url =
        format!("{} host={}", primary.get_config().url, standby.get_socket_directory().display());
    let cluster = start_cluster(SMALL_TOPOLOGY, &["--coordinators", "2"]).await;
    for replica in 0..2 {
        cluster.kill_process("coordinator", replica).await.unwrap();
        let [config_path, url_file] =
            ["config.toml", "url"].map(|name| get_node_directory(&cluster, replica).join(name));
        files::create_secret_file(&url_file, &url).unwrap();
        let config = CoordinatorConfig::load(&config_path).unwrap();
        let store = StoreConfig::Postgres {
            url_file,
            ca_certificate: None,
            connection_count: Some(2),
            member_name: None,
            retention_s: None,
            name: None,
            witnesses: config.store.get_witnesses().into(),
            repeated_erasures: None,
        };
        let config = CoordinatorConfig { store, ..config };
        std::fs::write(config_path, files::encode_toml(&config).unwrap()).unwrap();
    }
    run_store_command(&cluster, "init --config config.toml");
    run_store_command(&cluster, RECOVER_COMMAND);
    cluster.restart_process("coordinator", 1).await.unwrap();
    let count_query =
        "SELECT count(*) FROM pg_stat_replication WHERE flush_lsn = pg_current_wal_flush_lsn()";
    wait_until("the standby is current", || async { primary.execute_sql(count_query) == "1" })
        .await
        .unwrap();
    standby.crash_process();
    cluster.restart_process("coordinator", 0).await.unwrap();
    let request = build_open_request();
    sign_and_verify(&connect_to_coordinator(&cluster, 0).await, &request).await;
    assert!(
        run_store_command(&cluster, "export --config config.toml").contains(&request.session_id)
    );

    cluster.kill_process("coordinator", 0).await.unwrap();
    primary.crash_process();
    standby.start_process().await;
    standby.execute_sql("SELECT pg_promote()");
    assert_store_refused(&cluster, 1).await;
}
