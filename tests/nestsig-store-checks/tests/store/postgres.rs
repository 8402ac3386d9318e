//! The PostgreSQL store against real servers.
//!
//! The runtimes are multi-threaded because stopping a server blocks the test thread, and the server
//! waits up to 60 s for the handshake of a store that is reconnecting.

use std::net::TcpListener;
use std::sync::Arc;

use bytes::Bytes;
use nestsig_backup::{BackupError, create_backup, import_backup};
use nestsig_store::testing::{
    check_expiry, check_status_exchange, generate_entry, run_conformance_suite,
};
use nestsig_store::{Consistency, Entry, Horizon, RecordStore};
use nestsig_store_postgres::testing::PostgresServer;
use nestsig_store_postgres::{PostgresConfig, PostgresStore};
use tokio::runtime::Builder;
use tokio_postgres::NoTls;

use crate::support::{
    assert_records_present, erase_record, insert_records, is_value_on_disk, open_store, wait_until,
};

pub(crate) async fn start_server_with_store() -> PostgresServer {
    let server = PostgresServer::start_primary().await;
    PostgresStore::create(&server.get_config()).await.unwrap();
    server
}

pub(crate) async fn connect_store(server: &PostgresServer) -> Arc<PostgresStore> {
    Arc::new(PostgresStore::connect(server.get_config()).await.unwrap())
}

pub(crate) async fn assert_connect_fails(config: PostgresConfig, expected_message: &str) {
    let message = PostgresStore::connect(config).await.err().unwrap().to_string();
    assert!(message.contains(expected_message), "{message}");
}

pub(crate) async fn change_setting(server: &PostgresServer, name: &str, value: &str) {
    server.append_setting(&format!("{name} = '{value}'"));
    server.execute_sql("SELECT pg_reload_conf()");
    wait_until("the setting is loaded", async || {
        server.execute_sql(&format!("SHOW {name}")) == value
    })
    .await;
}

pub(crate) async fn start_synchronous_standby(primary: &PostgresServer) -> PostgresServer {
    let mut standby = primary.create_standby();
    standby.start_process().await;
    change_setting(primary, "synchronous_standby_names", "standby").await;
    let state_query = "SELECT sync_state FROM pg_stat_replication";
    wait_until("the standby is synchronous", async || primary.execute_sql(state_query) == "sync")
        .await;
    standby
}

/// Returns the settings of a store whose URL has all of `servers`.
pub(crate) fn list_servers(servers: &[&PostgresServer]) -> PostgresConfig {
    let mut config = servers[0].get_config();
    for server in &servers[1..] {
        config.url += &format!(" host={}", server.get_socket_directory().display());
    }
    config
}

pub(crate) async fn wait_for_replay(primary: &PostgresServer, standby: &PostgresServer) {
    let position = primary.execute_sql("SELECT pg_current_wal_flush_lsn()");
    let query = format!("SELECT pg_last_wal_replay_lsn() >= '{position}'");
    wait_until("the standby is current", async || standby.execute_sql(&query) == "t").await;
}

/// With one connection per pool, `is_ready` after an outage implies that no stale one remains.
pub(crate) async fn connect_minimal_store(config: PostgresConfig) -> PostgresStore {
    PostgresStore::connect(PostgresConfig { connection_count: 2, ..config }).await.unwrap()
}

async fn assert_store_unavailable(store: &PostgresStore) {
    // The second iteration ends only after each worker has registered the loss of its connection.
    for _ in 0..2 {
        assert!(store.insert_if_absent(vec![generate_entry(0)]).await.is_err());
        assert!(store.get(vec![generate_entry(0).key], Consistency::Local).await.is_err());
    }
    assert!(!store.is_ready());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn passes_conformance_suite() {
    let server = start_server_with_store().await;
    check_expiry(&*connect_store(&server).await).await;
    run_conformance_suite(connect_store(&server).await).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn statuses_reach_the_other_stores_also_after_a_server_crash() {
    let mut server = start_server_with_store().await;
    let first_store = connect_store(&server).await;
    assert!(first_store.get_peer_view().has_peers, "it cannot know yet that it is alone");
    check_status_exchange(&[&*first_store]).await;
    server.crash_process();
    server.start_process().await;
    check_status_exchange(&[&*first_store, &*connect_store(&server).await]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn stores_that_have_joined_count_each_other_without_a_status() {
    for sender_index in 0..2 {
        let server = start_server_with_store().await;
        let stores = [connect_store(&server).await, connect_store(&server).await];
        for store in &stores {
            store.join_peers().await.unwrap();
        }
        // A store whose own status has come back would otherwise conclude that it is alone.
        wait_until("the status has arrived", async || {
            stores[sender_index].publish_status("status".into()).unwrap();
            !stores[1 - sender_index].get_peer_view().statuses.is_empty()
        })
        .await;
        let view = stores[sender_index].get_peer_view();
        assert!(view.has_peers && view.statuses.is_empty(), "store {sender_index} has {view:?}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn store_without_a_status_is_a_silent_peer_until_it_disconnects() {
    let server = start_server_with_store().await;
    let (silent_store, store) = (connect_store(&server).await, connect_store(&server).await);
    silent_store.join_peers().await.unwrap();
    store.join_peers().await.unwrap();
    wait_until("the status has arrived", async || {
        store.publish_status("status".into()).unwrap();
        !silent_store.get_peer_view().statuses.is_empty()
    })
    .await;
    assert!(store.get_peer_view().has_silent_peer);
    silent_store.shutdown().await;
    wait_until("the peer no longer counts", async || {
        store.publish_status("status".into()).unwrap();
        !store.get_peer_view().has_silent_peer
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn stores_that_share_a_database_agree() {
    let server = start_server_with_store().await;
    server.execute_sql("ALTER ROLE nestsig SET default_transaction_isolation = serializable");
    let (first_store, second_store) = tokio::join!(connect_store(&server), connect_store(&server));
    for round in 0..10 {
        let keys: Vec<Bytes> = (0..500).map(|index| format!("{round}-{index}").into()).collect();
        let first_entries: Vec<_> =
            keys.iter().map(|key| Entry::new(key.clone(), "first")).collect();
        let second_entries: Vec<_> =
            keys.iter().rev().map(|key| Entry::new(key.clone(), "second")).collect();
        let (first_values, second_values) = tokio::try_join!(
            first_store.insert_if_absent(first_entries.clone()),
            second_store.insert_if_absent(second_entries.clone()),
        )
        .unwrap();
        assert!(first_values.iter().eq(second_values.iter().rev()));
        // Opposite key orders must not deadlock.
        tokio::try_join!(first_store.erase(first_entries), second_store.erase(second_entries))
            .unwrap();
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn refuses_settings_that_acknowledge_unsynced_commits() {
    let server = start_server_with_store().await;
    connect_store(&server).await.shutdown().await;

    server.execute_sql("ALTER TABLE nestsig_records SET UNLOGGED");
    assert_connect_fails(server.get_config(), "nestsig_records is UNLOGGED").await;
    server.execute_sql("ALTER TABLE nestsig_records SET LOGGED");

    server.execute_sql("ALTER ROLE nestsig SET synchronous_commit = off");
    assert_connect_fails(server.get_config(), "synchronous_commit is off").await;
    server.execute_sql("ALTER ROLE nestsig RESET synchronous_commit");

    change_setting(&server, "synchronous_standby_names", "*").await;
    for value in ["local", "remote_write"] {
        change_setting(&server, "synchronous_commit", value).await;
        assert_connect_fails(server.get_config(), &format!("synchronous_commit is {value}")).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn fails_while_a_reload_has_disabled_syncs() {
    let server = start_server_with_store().await;
    let store = connect_minimal_store(server.get_config()).await;
    for (index, name) in [(0, "fsync"), (1, "synchronous_commit"), (2, "full_page_writes")] {
        change_setting(&server, name, "off").await;
        let error = store.insert_if_absent(vec![generate_entry(index)]).await.unwrap_err();
        assert!(error.to_string().contains(&format!("{name} is off")), "{error}");
        assert_connect_fails(server.get_config(), &format!("{name} is off")).await;
        let count_query = "SELECT count(*) FROM pg_stat_activity WHERE application_name = 'nestsig' \
                           AND backend_start < pg_conf_load_time()";
        wait_until("the store has disconnected", async || server.execute_sql(count_query) == "0")
            .await;
        assert_store_unavailable(&store).await;

        change_setting(&server, name, "on").await;
        wait_until("the store is ready", async || store.is_ready()).await;
        insert_records(&store, index..index + 1).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn refuses_unknown_schema_version() {
    let server = start_server_with_store().await;
    server.execute_sql("UPDATE nestsig_schema SET version = 3");
    assert_connect_fails(server.get_config(), "version 3, expected 2").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn reconnects_after_server_crash() {
    let mut server = start_server_with_store().await;
    let store = connect_minimal_store(server.get_config()).await;
    insert_records(&store, 0..100).await;

    server.crash_process();
    assert_store_unavailable(&store).await;

    server.start_process().await;
    wait_until("the store is ready", async || store.is_ready()).await;
    insert_records(&store, 100..200).await;
    assert_records_present(&store, 0..200).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn fails_over_to_promoted_synchronous_standby() {
    let mut primary = start_server_with_store().await;
    let standby = start_synchronous_standby(&primary).await;
    let mut config = primary.get_config();
    config.url += &format!(" host={}", standby.get_socket_directory().display());
    let store = connect_minimal_store(config).await;
    insert_records(&store, 0..100).await;

    primary.crash_process();
    assert_store_unavailable(&store).await;

    standby.execute_sql("SELECT pg_promote()");
    wait_until("the store is ready", async || store.is_ready()).await;
    insert_records(&store, 100..200).await;
    assert_records_present(&store, 0..200).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn record_that_standby_lacks_is_neither_acknowledged_nor_read() {
    const CANCEL_STANDBY_WAIT: &str =
        "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep'";
    let mut server = start_server_with_store().await;
    connect_store(&server).await.shutdown().await;
    // Unlike a reload, a restart guarantees that the checkpointer has applied the setting.
    server.append_setting("synchronous_standby_names = 'absent'");
    server.crash_process();
    server.start_process().await;
    let store = connect_store(&server).await;
    let cancel_wait =
        || wait_until("a commit waits", async || server.execute_sql(CANCEL_STANDBY_WAIT) == "t");

    let (result, ()) = tokio::join!(store.insert_if_absent(vec![generate_entry(0)]), cancel_wait());
    assert!(result.is_err());
    let count_query = r"SELECT count(*) FROM nestsig_records WHERE key > '\x01'";
    wait_until("the row is visible", async || server.execute_sql(count_query) == "1").await;

    let keys = vec![generate_entry(0).key];
    let (result, ()) = tokio::join!(store.get(keys, Consistency::Local), cancel_wait());
    assert!(result.is_err());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn skips_host_that_accepts_connections_but_does_not_answer() {
    let server = start_server_with_store().await;
    // The kernel completes connections to a paused server, as it does to this listener.
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let silent_port = listener.local_addr().unwrap().port();
    let url = format!("host=127.0.0.1 port={silent_port} {}", server.get_config().url);
    let store = connect_minimal_store(PostgresConfig {
        is_failover_fenced: true,
        ..PostgresConfig::new(url)
    })
    .await;
    insert_records(&store, 0..1).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn former_primary_does_not_report_a_recorded_key_as_absent() {
    let primary = start_server_with_store().await;
    let standby = start_synchronous_standby(&primary).await;
    let stale_store = connect_minimal_store(primary.get_config()).await;
    let get_record = || stale_store.get(vec![generate_entry(0).key], Consistency::Linearizable);
    assert_eq!(get_record().await, Ok(vec![None]));
    connect_minimal_store(list_servers(&[&primary, &standby])).await;
    wait_for_replay(&primary, &standby).await;

    standby.execute_sql("SELECT pg_promote()");
    insert_records(&connect_minimal_store(standby.get_config()).await, 0..1).await;
    let mut config = standby.get_config();
    config.url += &format!(" host={}", primary.get_socket_directory().display());
    wait_until("a store that lists both servers is refused", async || {
        let result =
            PostgresStore::connect(PostgresConfig { is_failover_fenced: true, ..config.clone() })
                .await;
        result.is_err_and(|error| error.to_string().contains("two servers"))
    })
    .await;
    get_record().await.unwrap_err();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn refuses_settings_under_which_two_primaries_commit_unless_failover_is_fenced() {
    let server = start_server_with_store().await;
    let mut config = server.get_config();
    config.url += &format!(" host={}", server.get_socket_directory().join("standby").display());
    for setting in ["", "ANY 1 (a, b)", "*"] {
        change_setting(&server, "synchronous_standby_names", setting).await;
        assert_connect_fails(config.clone(), &format!("synchronous_standby_names is {setting:?}"))
            .await;
        connect_minimal_store(PostgresConfig { is_failover_fenced: true, ..config.clone() }).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn refuses_a_standby_that_commits_do_not_wait_for() {
    let primary = start_server_with_store().await;
    let mut standby = primary.create_standby();
    standby.start_process().await;
    let count_query = "SELECT count(*) FROM pg_stat_replication";
    wait_until("the standby streams", async || primary.execute_sql(count_query) == "1").await;
    primary
        .execute_sql("CREATE ROLE plain LOGIN; GRANT ALL ON ALL TABLES IN SCHEMA public TO plain");
    let mut config = primary.get_config();
    config.url += " user=plain";
    assert_connect_fails(config.clone(), "do not wait for standby \"standby\"").await;

    config.url += &format!(" host={}", standby.get_socket_directory().display());
    change_setting(&primary, "synchronous_standby_names", "other").await;
    assert_connect_fails(config.clone(), "do not wait for standby \"standby\"").await;

    standby.append_to_file("postgresql.auto.conf", "primary_conninfo = ''");
    standby.crash_process();
    standby.start_process().await;
    wait_until("the standby has left", async || primary.execute_sql(count_query) == "0").await;
    assert_connect_fails(config, "is not streaming").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn refuses_promoted_standby_that_lacks_the_last_insert_or_erasure() {
    let mut primary = start_server_with_store().await;
    insert_records(&*connect_store(&primary).await, 0..10).await;
    let mut standby = primary.create_standby();
    let mut config = PostgresConfig { is_failover_fenced: true, ..primary.get_config() };
    config.url += &format!(" host={}", standby.get_socket_directory().display());
    let stores = [connect_minimal_store(config.clone()).await, connect_minimal_store(config).await];
    insert_records(&stores[0], 10..11).await;
    erase_record(&stores[1], 0).await;

    primary.crash_process();
    standby.start_process().await;
    standby.execute_sql("SELECT pg_promote()");
    for store in stores {
        wait_until("the store names the loss", async || {
            let result = store.get(vec![generate_entry(0).key], Consistency::Local).await;
            result.unwrap_err().to_string().contains("lacks the acknowledged write")
        })
        .await;
        assert_store_unavailable(&store).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn only_an_explicit_call_creates_the_tables() {
    let server = PostgresServer::start_primary().await;
    assert_connect_fails(server.get_config(), "nestsig store init").await;
    assert_eq!(server.execute_sql("SELECT to_regclass('nestsig_records') IS NULL"), "t");
    PostgresStore::create(&server.get_config()).await.unwrap();
    let error = PostgresStore::create(&server.get_config()).await.unwrap_err();
    assert!(error.to_string().contains("already holds"), "{error}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn timed_out_call_does_not_leave_a_backend_waiting_for_a_lock() {
    let server = start_server_with_store().await;
    let store = connect_minimal_store(server.get_config()).await;
    let (client, connection) =
        tokio_postgres::connect(&server.get_config().url, NoTls).await.unwrap();
    tokio::spawn(connection);
    // `VACUUM FULL` takes the same lock.
    client.batch_execute("BEGIN; LOCK TABLE nestsig_records").await.unwrap();

    store.insert_if_absent(vec![generate_entry(0)]).await.unwrap_err();
    let count_query =
        "SELECT count(*) FROM pg_locks WHERE mode = 'RowExclusiveLock' AND NOT granted";
    wait_until("no insert is waiting", async || server.execute_sql(count_query) == "0").await;
}

#[test]
fn store_that_stops_inside_a_horizon_update_does_not_block_another() {
    let create_runtime = || Builder::new_current_thread().enable_all().build().unwrap();
    let (runtime, stopped_runtime) = (create_runtime(), create_runtime());
    let server = runtime.block_on(start_server_with_store());
    let (client, connection) =
        runtime.block_on(tokio_postgres::connect(&server.get_config().url, NoTls)).unwrap();
    runtime.spawn(connection);
    let lock_horizon = "BEGIN; SELECT pg_advisory_xact_lock_shared(x'6e65737473696748'::bigint)";
    runtime.block_on(client.batch_execute(lock_horizon)).unwrap();
    let _stopped_store = stopped_runtime.block_on(async {
        let store = connect_store(&server).await;
        let count_query = "SELECT count(*) FROM pg_locks WHERE NOT granted";
        tokio::select! {
            result = store.expire(Horizon { time_ms: 1, clock_ms: 1 }, vec![]) => panic!("{result:?}"),
            () = wait_until("the update waits", async || server.execute_sql(count_query) == "1") => {}
        }
        store
    });

    runtime.block_on(async {
        client.batch_execute("COMMIT").await.unwrap();
        insert_records(&*connect_store(&server).await, 0..1).await;
    });
}

async fn start_with_tls(server: &mut PostgresServer) {
    server.append_setting("ssl = on\nlisten_addresses = '127.0.0.1'");
    // Another process can bind the free port before the server does.
    for attempt in 1.. {
        server.port = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap().port();
        if server.try_start_process().await {
            break;
        }
        assert!(attempt < 10, "postgres exited during start-up");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn tls_follows_the_rules_of_libpq() {
    const CREATE_FILES: &str = r"
        create_root() { openssl req -new -x509 -nodes -out $1.crt -keyout $1.key -subj $2; }
        issue() { name=$1; shift; openssl x509 -req -in csr -CA ca.crt -CAkey ca.key -out $name.crt $@; }
        create_root ca /CN=ca; create_root other /CN=ca; create_root self /CN=db.test
        openssl req -new -key self.key -out csr -subj /CN=db.test
        echo subjectAltName=DNS:alias.test > extensions
        issue plain; issue expired -days -1; issue named -extfile extensions
        openssl x509 -in ca.crt -key ca.key -days -1 -out expired-ca.crt
        touch index; printf '[ca]\ndefault_ca=a\n[a]\ndatabase=index\ndefault_md=sha256\ncrlnumber=n\n' > ca.cnf
        echo 01 > n; list='openssl ca -config ca.cnf -gencrl -cert ca.crt -keyfile ca.key'
        $list -crldays 1 -out current.crl
        $list -crl_lastupdate 20200101000000Z -crl_nextupdate 20200102000000Z -out expired.crl";
    let directory = tempfile::tempdir().unwrap();
    let mut command = std::process::Command::new("sh");
    let output = command.args(["-ec", CREATE_FILES]).current_dir(&directory).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    let read_file = |name: &str| std::fs::read_to_string(directory.path().join(name)).unwrap();
    let mut server = start_server_with_store().await;
    server.append_to_file("server.key", &read_file("self.key"));
    for (certificate, options, expected_error) in [
        ("self", "host=db.test sslrootcert=self.crt", None),
        ("plain", "host=db.test sslrootcert=ca.crt", None),
        ("plain", "host=db.test sslmode=require ssl_max_protocol_version=TLSv1.2", None),
        ("plain", "host=alias.test sslrootcert=ca.crt", Some("not valid for name")),
        ("plain", "host=db.test sslrootcert=other.crt", Some("check the CA file")),
        ("plain", "host=db.test sslrootcert=ca.crt sslcrl=current.crl", Some("unlike libpq")),
        ("expired", "host=db.test sslrootcert=ca.crt", Some("Expired")),
        ("named", "host=db.test sslrootcert=ca.crt", Some("not valid for name")),
        ("named", "host=alias.test sslrootcert=ca.crt sslcrl=current.crl", None),
        ("named", "host=alias.test sslrootcert=ca.crt sslcrl=expired.crl", Some("list expired")),
        ("named", "host=alias.test sslrootcert=expired-ca.crt", Some("CA certificate is expired")),
    ] {
        server.crash_process();
        let path = server.append_to_file("server.crt", "");
        std::fs::write(path, read_file(&format!("{certificate}.crt"))).unwrap();
        start_with_tls(&mut server).await;
        let url = format!(
            "hostaddr=127.0.0.1 port={} user=nestsig dbname=postgres {options}",
            server.port
        );
        let base_directory = directory.path().into();
        let config = PostgresConfig { base_directory, ..PostgresConfig::new(url) };
        match expected_error {
            Some(expected) => assert_connect_fails(config, expected).await,
            None => insert_records(&connect_minimal_store(config).await, 0..1).await,
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn tls_verifies_issuer_and_host_name() {
    let generate_identity = || rcgen::generate_simple_self_signed(["localhost".into()]).unwrap();
    let identity = generate_identity();
    let mut server = PostgresServer::create_primary();
    let certificate = server.append_to_file("server.crt", &identity.cert.pem());
    let other_certificate = server.append_to_file("other.crt", &generate_identity().cert.pem());
    server.append_to_file("server.key", &identity.signing_key.serialize_pem());
    start_with_tls(&mut server).await;
    let create_config = |host: &str, ca_certificate: &std::path::Path| PostgresConfig {
        ca_certificate: Some(ca_certificate.into()),
        ..PostgresConfig::new(format!(
            "postgresql://nestsig@{host}:{}/postgres?hostaddr=127.0.0.1",
            server.port
        ))
    };

    PostgresStore::create(&server.get_config()).await.unwrap();
    let store = PostgresStore::connect(create_config("localhost", &certificate)).await.unwrap();
    insert_records(&store, 0..10).await;
    assert_records_present(&store, 0..10).await;
    assert_eq!(server.execute_sql("SELECT count(*) FROM pg_stat_ssl WHERE ssl"), "8");

    assert_connect_fails(
        create_config("localhost", &other_certificate),
        "invalid peer certificate",
    )
    .await;
    assert_connect_fails(create_config("127.0.0.1", &certificate), "not valid for name").await;

    std::fs::copy(&other_certificate, certificate.with_extension("ca")).unwrap();
    store
        .reload_credentials(&create_config("localhost", &certificate.with_extension("ca")))
        .unwrap();
    store.measure_disk_usage().await.unwrap_err();
    std::fs::copy(&certificate, certificate.with_extension("ca")).unwrap();
    store.reload_tls_files().unwrap();
    store.measure_disk_usage().await.unwrap();

    // The server now also requires a client certificate, for which its own serves.
    std::fs::write(
        server.append_to_file("pg_hba.conf", ""),
        "local all all trust\nhostssl all all all trust clientcert=verify-ca\n",
    )
    .unwrap();
    // Under TLS 1.2, OpenSSL accepts client keys only on this curve.
    change_setting(&server, "ssl_ecdh_curve", "secp384r1").await;
    change_setting(&server, "ssl_ca_file", "server.crt").await;
    let client = "sslcert=server.crt sslkey=server.key";
    for (options, expected_error) in [
        (format!("{client} sslmode=require"), None),
        (
            format!(
                "{client} sslmode=verify-ca sslrootcert=server.crt ssl_max_protocol_version=TLSv1.2"
            ),
            None,
        ),
        (format!("{client} sslmode=verify-full sslrootcert=server.crt host=localhost"), None),
        (
            format!("{client} sslmode=verify-full sslrootcert=server.crt"),
            Some("not valid for name"),
        ),
        (format!("{client} sslmode=verify-ca sslrootcert=other.crt"), Some("invalid peer")),
        (format!("{client} sslmode=require sslrootcert=other.crt"), Some("invalid peer")),
        ("sslmode=require".into(), Some("requires a valid client certificate")),
    ] {
        let url = format!(
            "hostaddr=127.0.0.1 port={} user=nestsig dbname=postgres {options}",
            server.port
        );
        let base_directory = certificate.parent().unwrap().into();
        let config = PostgresConfig { base_directory, ..PostgresConfig::new(url) };
        match expected_error {
            Some(expected) => assert_connect_fails(config, expected).await,
            None => {
                assert_records_present(&connect_minimal_store(config.clone()).await, 0..10).await;
                assert!(config.expiries.list_expiries().contains_key("postgresql:sslcert"));
            }
        }
    }

    change_setting(&server, "ssl", "off").await;
    assert_connect_fails(create_config("localhost", &certificate), "does not support TLS").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn vacuum_full_removes_erased_value_from_table_files() {
    let server = start_server_with_store().await;
    let store = connect_store(&server).await;
    insert_records(&*store, 0..10).await;
    server.execute_sql("ANALYZE nestsig_records");
    erase_record(&*store, 0).await;
    server.execute_sql("CHECKPOINT");
    let database_id = server.execute_sql("SELECT oid FROM pg_database WHERE datname = 'postgres'");
    let directory = server.get_socket_directory().join("data/base").join(database_id);
    assert!(is_value_on_disk(&directory, 0));

    server.execute_sql("VACUUM FULL nestsig_records");
    server.execute_sql("CHECKPOINT");
    assert!(!is_value_on_disk(&directory, 0));
    assert!(is_value_on_disk(&directory, 1));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn vacuum_full_keeps_erased_value_while_an_older_snapshot_is_open() {
    let server = start_server_with_store().await;
    let store = connect_minimal_store(server.get_config()).await;
    insert_records(&store, 0..10).await;
    let (client, connection) =
        tokio_postgres::connect(&server.get_config().url, NoTls).await.unwrap();
    tokio::spawn(connection);
    client.batch_execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1").await.unwrap();
    erase_record(&store, 0).await;
    let database_id = server.execute_sql("SELECT oid FROM pg_database WHERE datname = 'postgres'");
    let directory = server.get_socket_directory().join("data/base").join(database_id);
    let rewrite_table = || {
        server.execute_sql("VACUUM FULL nestsig_records");
        server.execute_sql("CHECKPOINT");
    };

    rewrite_table();
    assert!(is_value_on_disk(&directory, 0));
    client.batch_execute("COMMIT").await.unwrap();
    rewrite_table();
    assert!(!is_value_on_disk(&directory, 0));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn import_is_repeatable_and_never_overwrites() {
    let directory = tempfile::tempdir().unwrap();
    let [source, backup_file] = ["source", "backup"].map(|name| directory.path().join(name));
    insert_records(&open_store(&source), 0..3000).await;
    create_backup(&source, &backup_file).unwrap();
    let server = start_server_with_store().await;
    let store = connect_store(&server).await;

    for _ in 0..2 {
        assert_eq!(import_backup(&backup_file, server.get_config()).await.unwrap(), 3000);
        assert_records_present(&*store, 0..3000).await;
    }
    erase_record(&*store, 0).await;
    let result = import_backup(&backup_file, server.get_config()).await;
    assert!(matches!(result, Err(BackupError::Conflict { key }) if key == generate_entry(0).key));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn import_is_unusable_until_complete_and_keeps_no_other_record() {
    let directory = tempfile::tempdir().unwrap();
    let [source, backup_file] = ["source", "backup"].map(|name| directory.path().join(name));
    insert_records(&open_store(&source), 0..3000).await;
    create_backup(&source, &backup_file).unwrap();
    let server = start_server_with_store().await;
    let last_key = hex::encode((0..3000).map(|index| generate_entry(index).key).max().unwrap());
    server.execute_sql(&format!(
        r"ALTER TABLE nestsig_records ADD CONSTRAINT fault CHECK (key <> '\x{last_key}')"
    ));
    import_backup(&backup_file, server.get_config()).await.unwrap_err();
    assert_connect_fails(server.get_config(), "unfinished restore").await;
    PostgresStore::accept_loss(&server.get_config(), &Default::default()).await.unwrap_err();

    server.execute_sql("ALTER TABLE nestsig_records DROP CONSTRAINT fault");
    import_backup(&backup_file, server.get_config()).await.unwrap();
    insert_records(&*connect_store(&server).await, 3000..3001).await;
    let result = import_backup(&backup_file, server.get_config()).await;
    assert!(matches!(result, Err(BackupError::OtherRecords { expected: 3000, actual: 3001 })));
    assert_records_present(&*connect_store(&server).await, 0..3001).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn generation_grows_before_a_replaced_table_or_a_new_connection_answers() {
    let server = start_server_with_store().await;
    for statements in [
        "TRUNCATE nestsig_records",
        "ALTER TABLE nestsig_records RENAME TO former;
         CREATE TABLE nestsig_records (LIKE former INCLUDING ALL)",
        "SELECT pg_terminate_backend(pid, 10000) FROM pg_stat_activity
         WHERE application_name = 'nestsig'",
    ] {
        let store = connect_minimal_store(server.get_config()).await;
        let generation = store.get_generation();
        store.measure_disk_usage().await.unwrap();
        assert_eq!(store.get_generation(), generation);
        server.execute_sql(statements);
        wait_until("a read succeeds", async || {
            store.get(vec![generate_entry(0).key], Consistency::Linearizable).await.is_ok()
        })
        .await;
        assert!(store.get_generation() > generation, "{statements}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn reload_selects_no_other_schema() {
    let server = start_server_with_store().await;
    let store = connect_minimal_store(server.get_config()).await;
    for option in ["options=-csearch_path=other", "user=other"] {
        let url = format!("{} {option}", server.get_config().url);
        store.reload_credentials(&PostgresConfig::new(url)).unwrap();
        store.reload_tls_files().unwrap();
        store.measure_disk_usage().await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn later_standby_is_refused_after_its_promotion_until_an_operator_accepts_it() {
    let primary = start_server_with_store().await;
    let store = connect_minimal_store(primary.get_config()).await;
    let mut standby = primary.create_standby();
    standby.start_process().await;
    standby.execute_sql("SELECT pg_promote()");
    insert_records(&store, 0..1).await;
    assert_connect_fails(standby.get_config(), "former primary can still commit").await;
    PostgresStore::accept_loss(&standby.get_config(), &Default::default()).await.unwrap();
    connect_minimal_store(standby.get_config()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn row_security_fails_a_read_instead_of_hiding_the_record() {
    let server = start_server_with_store().await;
    server
        .execute_sql("CREATE ROLE plain LOGIN; GRANT ALL ON ALL TABLES IN SCHEMA public TO plain");
    let store =
        connect_minimal_store(PostgresConfig::new(server.get_config().url + " user=plain")).await;
    insert_records(&store, 0..1).await;
    server.execute_sql("ALTER TABLE nestsig_records ENABLE ROW LEVEL SECURITY");
    let error =
        store.get(vec![generate_entry(0).key], Consistency::Linearizable).await.unwrap_err();
    assert!(error.to_string().contains("row-level security"), "{error}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn position_covers_exactly_the_writes_that_committed_before_it() {
    let server = start_server_with_store().await;
    let store = connect_store(&server).await;
    let [position, later, released] =
        [1, 2, 3].map(|id| Bytes::from([&b"\0p"[..], &[id; 16]].concat()));
    let insert_key = async |key: &[u8]| {
        store.insert_if_absent(vec![Entry::new(key.to_vec(), "")]).await.unwrap();
    };
    let (client, connection) =
        tokio_postgres::connect(&server.get_config().url, NoTls).await.unwrap();
    tokio::spawn(connection);
    client.batch_execute("BEGIN; INSERT INTO nestsig_records VALUES ('slow', '')").await.unwrap();
    for key in [&b"earlier"[..], b"erased", &position] {
        insert_key(key).await;
    }
    client.batch_execute("COMMIT").await.unwrap();
    store.erase(vec![Entry::new("erased", "tombstone")]).await.unwrap();
    let statement = "INSERT INTO nestsig_records VALUES ($1, '')";
    client.execute(statement, &[&&released[..]]).await.unwrap();
    insert_key(b"last").await;

    let list_uncovered_keys = async |position_keys: &[&Bytes]| {
        let mut keys = Vec::new();
        for key in ["absent", "earlier", "slow", "erased", "last"] {
            let position_keys = position_keys.iter().copied().cloned().collect();
            keys.extend(store.find_uncovered_key(vec![key.into()], position_keys).await.unwrap());
        }
        keys
    };
    assert_eq!(list_uncovered_keys(&[&position, &later]).await, ["slow", "erased", "last"]);
    assert_eq!(list_uncovered_keys(&[&position, &released]).await, ["last"]);
    insert_key(&later).await;
    assert_eq!(list_uncovered_keys(&[&position, &later]).await, [""; 0]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn position_from_a_dump_of_another_cluster_covers_no_later_write() {
    let server = start_server_with_store().await;
    let store = connect_store(&server).await;
    let position = Bytes::from([&b"\0p"[..], &[1; 16]].concat());
    let (client, connection) =
        tokio_postgres::connect(&server.get_config().url, NoTls).await.unwrap();
    tokio::spawn(connection);
    let statement = "INSERT INTO nestsig_records VALUES ($1, '1000000:1000000:')";
    client.execute(statement, &[&&position[..]]).await.unwrap();
    store.insert_if_absent(vec![Entry::new("later", "")]).await.unwrap();
    let actual = store.find_uncovered_key(vec!["later".into()], vec![position]).await;
    assert_eq!(actual, Ok(Some("later".into())));
}
