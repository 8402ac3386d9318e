//! The PostgreSQL store against real servers.
//!
//! The runtimes are multi-threaded because stopping a server blocks the test thread, and the server
//! waits up to 60 s for the handshake of a store that is reconnecting.

use std::net::TcpListener;
use std::sync::Arc;

use bytes::Bytes;
use nestsig_backup::{BackupError, create_backup, import_backup};
use nestsig_store::testing::{
    RecordWrites, check_expiry, configure_store, generate_entry, read_full_snapshot,
    run_conformance_suite,
};
use nestsig_store::{Consistency, Entry, Horizon, RecordStore};
use nestsig_store_postgres::testing::PostgresServer;
use nestsig_store_postgres::{PostgresConfig, PostgresStore};
use tokio::runtime::Builder;
use tokio_postgres::{Client, NoTls};

use crate::support::{
    assert_records_present, erase_record, insert_records, is_value_on_disk, open_store, wait_until,
};

pub(crate) async fn start_server_with_store() -> PostgresServer {
    let server = PostgresServer::start_primary().await;
    PostgresStore::create(&server.get_config()).await.unwrap();
    server
}

/// Returns a server whose store has its first link.
pub(crate) async fn start_server_with_chain() -> PostgresServer {
    let server = start_server_with_store().await;
    configure_store(&*connect_store(&server).await, 0, 0, Default::default()).await;
    server
}

pub(crate) async fn connect_client(server: &PostgresServer) -> Client {
    let (client, connection) =
        tokio_postgres::connect(&server.get_config().url, NoTls).await.unwrap();
    tokio::spawn(connection);
    client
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

pub(crate) async fn assert_store_unavailable(store: &PostgresStore) {
    // The second iteration ends only after each worker has registered the loss of its connection.
    for _ in 0..2 {
        assert!(store.insert_if_absent(vec![generate_entry(0)]).await.is_err());
        assert!(store.get(vec![generate_entry(0).key], Consistency::Local).await.is_err());
    }
    assert!(!store.is_ready());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn passes_conformance_suite() {
    let server = start_server_with_chain().await;
    check_expiry(&*connect_store(&server).await).await;
    let server = start_server_with_store().await;
    run_conformance_suite(connect_store(&server).await).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn stores_that_share_a_database_agree() {
    let server = start_server_with_chain().await;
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
    server.execute_sql("UPDATE nestsig_schema SET version = 4");
    assert_connect_fails(server.get_config(), "version 4, expected 3").await;
    PostgresStore::upgrade(&server.get_config()).await.unwrap_err();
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
    let client = connect_client(&server).await;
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
    let client = runtime.block_on(connect_client(&server));
    let lock_horizon =
        "BEGIN; SELECT pg_advisory_xact_lock_shared('nestsig_records'::regclass::oid::int, -1)";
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
    let client = connect_client(&server).await;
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
    let server = start_server_with_chain().await;
    let store = connect_store(&server).await;

    for _ in 0..2 {
        assert_eq!(import_backup(&backup_file, server.get_config()).await.unwrap(), 3000);
        let snapshot = read_full_snapshot(&*store, Vec::new()).await;
        assert!(snapshot.chain.is_empty() && snapshot.settings.is_some(), "{snapshot:?}");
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
    PostgresStore::upgrade(&server.get_config()).await.unwrap_err();

    server.execute_sql("ALTER TABLE nestsig_records DROP CONSTRAINT fault");
    import_backup(&backup_file, server.get_config()).await.unwrap();
    insert_records(&*connect_store(&server).await, 3000..3001).await;
    let result = import_backup(&backup_file, server.get_config()).await;
    assert!(matches!(result, Err(BackupError::OtherRecords { expected: 3000, actual: 3001 })));
    assert_records_present(&*connect_store(&server).await, 0..3001).await;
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
