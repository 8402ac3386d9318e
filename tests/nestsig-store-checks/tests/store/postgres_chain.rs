//! The streams of the PostgreSQL store, and the upgrade that introduces them.

use futures::future::join_all;
use nestsig_chain::{Heads, MAX_STREAM_COUNT, Settings};
use nestsig_store::testing::{RecordWrites, configure_store, generate_entry, read_full_snapshot};
use nestsig_store::{Change, Configuration, Entry, Read, RecordStore, StoreError, Write};
use nestsig_store_postgres::testing::PostgresServer;
use nestsig_store_postgres::{PostgresConfig, PostgresStore};

use crate::postgres::{
    assert_connect_fails, connect_client, connect_minimal_store, connect_store,
    start_server_with_chain,
};
use crate::support::{assert_records_present, get_record, insert_records, wait_until};

const LOCK_STREAMS: &str = "
    SELECT pg_advisory_lock('nestsig_records'::regclass::oid::int, stream) FROM generate_series(0, $1) AS stream";

async fn read_heads(store: &dyn RecordStore) -> Heads {
    read_full_snapshot(store, Vec::new()).await.chain.get_heads()
}

async fn wait_for_lock_waiters(server: &PostgresServer, expected_count: &str) {
    let query = "SELECT count(*) FROM pg_locks WHERE NOT granted";
    wait_until("the backends wait", async || server.execute_sql(query) == expected_count).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn link_depends_only_on_the_changed_rows() {
    let insert_entries = async |entries: &[(&'static str, &'static str)]| {
        let server = start_server_with_chain().await;
        server.execute_sql("INSERT INTO nestsig_records VALUES ('present', '')");
        let store = connect_minimal_store(server.get_config()).await;
        let entries = entries.iter().map(|&(key, value)| Entry::new(key, value));
        store.insert_if_absent(entries.collect()).await.unwrap();
        read_heads(&store).await
    };
    let expected = insert_entries(&[("a", "1"), ("b", "2")]).await;
    assert_eq!(insert_entries(&[("b", "2"), ("present", "3"), ("a", "1")]).await, expected);
    assert_ne!(insert_entries(&[("a", "1"), ("b2", "")]).await, expected);
    assert_eq!(insert_entries(&[("present", "3")]).await.count_commits(), 1);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn checkpoints_of_more_writers_than_streams_are_totally_ordered() {
    let server = start_server_with_chain().await;
    let mut stores = Vec::new();
    for _ in 0..MAX_STREAM_COUNT + 8 {
        stores.push(connect_minimal_store(server.get_config()).await);
    }
    let writers = (0..).zip(&stores).map(async |(store_index, store)| {
        let mut checkpoints = vec![Heads::default()];
        for index in 0..20 {
            let change = Change::Insert(vec![generate_entry(store_index * 20 + index)]);
            let since = checkpoints[index as usize].clone();
            let snapshot = store.write_change(Write { since, ..Write::new(change) }).await;
            checkpoints.push(snapshot.unwrap().chain.get_heads());
        }
        checkpoints
    });
    let mut checkpoints = join_all(writers).await.concat();
    checkpoints.sort_by_key(Heads::count_commits);
    assert!(checkpoints.is_sorted_by(|earlier, later| later.dominates(earlier)));
    let chain = read_full_snapshot(&stores[0], Vec::new()).await.chain;
    assert_eq!(chain.get_heads().count_commits(), 1 + 20 * stores.len() as u64);
    assert!(checkpoints.iter().all(|heads| chain.contains(heads)));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn commit_skips_locked_streams_and_waits_if_none_is_free() {
    let server = start_server_with_chain().await;
    let (store, client) = (connect_store(&server).await, connect_client(&server).await);
    client.execute(LOCK_STREAMS, &[&30]).await.unwrap();
    insert_records(&*store, 0..1).await;
    assert_eq!(read_heads(&*store).await.get_link(31).sequence, 1);

    client.execute(LOCK_STREAMS, &[&31]).await.unwrap();
    tokio::join!(insert_records(&*store, 1..2), async {
        wait_for_lock_waiters(&server, "1").await;
        client.batch_execute("SELECT pg_advisory_unlock_all()").await.unwrap();
    });
    assert_eq!(read_heads(&*store).await.count_commits(), 3);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn write_that_races_with_a_new_branch_precedes_it_or_fails() {
    let server = start_server_with_chain().await;
    let (store, client) = (connect_store(&server).await, connect_client(&server).await);
    client.execute(LOCK_STREAMS, &[&31]).await.unwrap();
    let change_branch = async {
        wait_for_lock_waiters(&server, "1").await;
        let settings = read_full_snapshot(&*store, Vec::new()).await.settings;
        let configuration = Configuration {
            expected_settings: settings,
            required: read_heads(&*store).await,
            settings: Settings { branch: 1, ..Default::default() }.to_value(),
            first_kept: Heads::default(),
        };
        store.apply_change(Change::Configure(configuration.into())).await.unwrap();
        assert_records_present(&*store, 0..1).await;
    };
    let insert_late = async {
        wait_for_lock_waiters(&server, "2").await;
        store.insert_if_absent(vec![generate_entry(1)]).await
    };
    let unlock_streams = async {
        wait_for_lock_waiters(&server, "3").await;
        client.batch_execute("SELECT pg_advisory_unlock_all()").await.unwrap();
    };
    let ((), (), result, ()) =
        tokio::join!(insert_records(&*store, 0..1), change_branch, insert_late, unlock_streams);
    assert_eq!(result, Err(StoreError::WrongBranch { expected: 0, actual: 1 }));
    assert_eq!(get_record(&*store, 1).await, None);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn pruning_deletes_the_rows_and_scans_omit_the_rest() {
    let server = start_server_with_chain().await;
    let store = connect_store(&server).await;
    store.join_peers("a").await.unwrap();
    for round in 0..2 {
        for index in round * 100..(round + 1) * 100 {
            insert_records(&*store, index..index + 1).await;
        }
        configure_store(&*store, 0, 1 + round as u8, read_heads(&*store).await).await;
        let query =
            r"SELECT count(*) FROM nestsig_records WHERE key > '\000sql/l' AND key < '\000sql/m'";
        assert_eq!(server.execute_sql(query), (MAX_STREAM_COUNT + 1).to_string());
    }
    assert_eq!(store.scan_keys("".into()).await.unwrap().len(), 1 + 200);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn table_that_is_emptied_or_replaced_under_a_connection_lacks_the_links() {
    for statements in [
        "TRUNCATE nestsig_records",
        "DELETE FROM nestsig_records; INSERT INTO nestsig_records TABLE earlier",
        "ALTER TABLE nestsig_records RENAME TO former; ALTER TABLE earlier RENAME TO nestsig_records",
    ] {
        let server = start_server_with_chain().await;
        let store = connect_minimal_store(server.get_config()).await;
        server.execute_sql(
            "CREATE TABLE earlier (LIKE nestsig_records INCLUDING ALL);
            INSERT INTO earlier TABLE nestsig_records",
        );
        insert_records(&store, 0..1).await;
        let since = read_heads(&store).await;
        server.execute_sql(statements);
        let snapshot = store.read_snapshot(Read { since: since.clone(), ..Read::default() }).await;
        assert!(!snapshot.unwrap().chain.contains(&since), "{statements}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn upgrade_keeps_the_records_of_each_earlier_version_and_is_repeatable() {
    for version in [1, 2] {
        let server = PostgresServer::start_primary().await;
        let Entry { key, value } = generate_entry(0);
        server.execute_sql(&format!(
            r"CREATE TABLE nestsig_records (key bytea PRIMARY KEY, value bytea NOT NULL);
            CREATE TABLE nestsig_schema AS SELECT {version} AS version;
            INSERT INTO nestsig_records VALUES ('\x{}', '\x{}');
            CREATE ROLE plain LOGIN; GRANT SELECT, INSERT, UPDATE ON ALL TABLES IN SCHEMA public TO plain",
            hex::encode(key),
            hex::encode(value)
        ));
        let config = PostgresConfig::new(server.get_config().url + " user=plain");
        let assert_upgrade_fails = async |expected: &str| {
            let message = PostgresStore::upgrade(&config).await.unwrap_err().to_string();
            assert!(message.contains(expected), "{message}");
            assert_connect_fails(config.clone(), "nestsig store upgrade").await;
        };
        assert_upgrade_fails("GRANT DELETE").await;
        server.execute_sql("GRANT DELETE ON nestsig_records TO plain");

        // A coordinator of 21bc6881 in the schema `public`, whose OID is 0x0898.
        let client = connect_client(&server).await;
        client
            .batch_execute("SELECT pg_advisory_lock_shared(x'7363680898abcdef'::bigint)")
            .await
            .unwrap();
        assert_upgrade_fails("stop it first").await;
        drop(client);

        for _ in 0..2 {
            PostgresStore::upgrade(&config).await.unwrap();
            let store = connect_minimal_store(config.clone()).await;
            configure_store(&store, 0, 0, Heads::default()).await;
            assert_records_present(&store, 0..1).await;
        }
        assert_eq!(server.execute_sql("TABLE nestsig_schema"), "3");
    }
}
