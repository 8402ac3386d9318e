//! A reload applies each rotated secret, or says that it needs a restart.

use nestsig_harness::{Cluster, Signal, wait_until};
use nestsig_store_postgres::testing::PostgresServer;

use crate::logging::switch_to_postgres;
use crate::support::{
    SMALL_TOPOLOGY, reload_process, replace_text, start_cluster, wait_until_signing,
};
use crate::workspace::{Workspace, allocate_host};

async fn reload_until_logged(cluster: &Cluster, name: &str, expected: &str) {
    cluster.send_signal(name, 0, Signal::SIGHUP).unwrap();
    let is_logged = || async { cluster.read_log(name, 0).unwrap().contains(expected) };
    wait_until(expected, is_logged).await.unwrap();
}

#[tokio::test]
async fn postgres_password_is_reloaded_and_other_changes_ask_for_a_restart() {
    let mut server = PostgresServer::start_primary().await;
    let cluster = start_cluster(SMALL_TOPOLOGY, &[]).await;
    switch_to_postgres(&cluster, &server).await;
    let get_path = |name, file_name| cluster.get_process(name, 0).unwrap().data_dir.join(file_name);
    server.execute_sql("ALTER USER nestsig PASSWORD 'second'");
    std::fs::write(server.append_to_file("pg_hba.conf", ""), "local all all scram-sha-256\n")
        .unwrap();
    replace_text(&get_path("coordinator", "url"), "user=", "password=second user=");
    reload_until_logged(&cluster, "coordinator", "configuration reloaded").await;
    server.crash_process();
    server.start_process().await;
    wait_until_signing(&cluster.connect_client().await.unwrap(), "main").await;

    std::fs::rename(get_path("coordinator", "url"), get_path("coordinator", "url-2")).unwrap();
    let config_path = get_path("coordinator", "config.toml");
    let text = std::fs::read_to_string(&config_path).unwrap();
    let old_line = text.lines().find(|line| line.starts_with("url_file")).unwrap();
    replace_text(&config_path, old_line, "url_file = 'url-2'");
    assert!(reload_process(&cluster, "coordinator", 0).await);

    replace_text(&get_path("coordinator", "url-2"), "dbname=postgres", "dbname=other");
    reload_until_logged(&cluster, "coordinator", "database takes effect only on a restart").await;
    std::fs::copy(get_path("bob", "signer.key.age"), get_path("alice", "signer.key.age")).unwrap();
    reload_until_logged(&cluster, "alice", "only on a restart file=").await;
}

#[tokio::test]
async fn limit_on_threads_is_named_at_start_up_and_does_not_stop_a_reload() {
    let (workspace, host) = (Workspace::new(), allocate_host());
    // The limit does not apply to root, which therefore runs a copy of the binary as another user.
    let prefix = "as_user=; [ $(id -u) != 0 ] || as_user='setpriv --reuid 54321 --regid 54321 --clear-groups'";
    let script = format!(
        "{prefix}
        nestsig ca create --dir ca
        nestsig init witness --dir w --name w --address {host}:7100 --signer a
        nestsig ca issue --dir ca --name w --request w/tls.csr --output w.crt
        nestsig certificate install --dir w --certificate w.crt --ca ca/ca.crt
        cp $(command -v nestsig) w; cd w; [ -z \"$as_user\" ] || chown -R 54321 .
        $as_user prlimit --nproc=1 ./nestsig witness --config config.toml 2>&1 | grep 'cannot start'
        $as_user ./nestsig witness --config config.toml > w.log 2>&1 & echo $! > pid"
    );
    let reload =
        format!("{prefix}; $as_user prlimit --pid $(cat w/pid) --nproc=1; kill -HUP $(cat w/pid)");
    for (script, expected) in [(script, "started"), (reload, "reloaded")] {
        workspace.run_script(".", &script).unwrap();
        let is_logged =
            || async { workspace.run_script("w", &format!("grep {expected} w.log")).is_ok() };
        wait_until(expected, is_logged).await.unwrap();
    }
}
