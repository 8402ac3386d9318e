//! Which server the PostgreSQL store uses, and what its snapshots show after a failover.

use std::net::TcpListener;

use nestsig_chain::Heads;
use nestsig_store::testing::{RecordWrites, generate_entry, read_full_snapshot};
use nestsig_store::{Consistency, Read, RecordStore};
use nestsig_store_postgres::testing::PostgresServer;
use nestsig_store_postgres::{PostgresConfig, PostgresStore};

use crate::postgres::{
    assert_connect_fails, assert_store_unavailable, change_setting, connect_minimal_store,
    connect_store, list_servers, start_server_with_chain, start_server_with_store,
    start_synchronous_standby, wait_for_replay,
};
use crate::support::{assert_records_present, erase_record, insert_records, wait_until};

const CANCEL_STANDBY_WAIT: &str =
    "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep'";

async fn read_heads(store: &PostgresStore) -> Heads {
    read_full_snapshot(store, Vec::new()).await.chain.get_heads()
}

/// Returns whether the store's server has `heads`, if it answers.
async fn has_heads(store: &PostgresStore, heads: &Heads) -> Option<bool> {
    Some(store.read_snapshot(Read::default()).await.ok()?.chain.contains(heads))
}

async fn start_promoted_copy(primary: &PostgresServer) -> PostgresServer {
    let mut copy = primary.create_standby();
    copy.start_process().await;
    wait_for_replay(primary, &copy).await;
    copy.execute_sql("SELECT pg_promote()");
    copy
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
    let (result, ()) = tokio::join!(store.read_snapshot(Read::default()), cancel_wait());
    assert!(result.is_err());
    // It changes nothing, so its own commit waits for no standby.
    let (result, ()) = tokio::join!(store.insert_if_absent(vec![generate_entry(0)]), cancel_wait());
    assert!(result.is_err());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn skips_host_that_accepts_connections_but_does_not_answer() {
    let server = start_server_with_store().await;
    // The kernel completes connections to a paused server, as it does to this listener.
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let silent_port = listener.local_addr().unwrap().port();
    let url = format!("host=127.0.0.1 port={silent_port} {}", server.get_config().url);
    let store = connect_minimal_store(PostgresConfig::new(url)).await;
    insert_records(&store, 0..1).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn former_primary_answers_nothing_and_is_left_for_its_promoted_standby() {
    let primary = start_server_with_chain().await;
    let standby = start_synchronous_standby(&primary).await;
    let stale_store = connect_minimal_store(primary.get_config()).await;
    let moving_store = connect_minimal_store(list_servers(&[&primary, &standby])).await;
    let keys = vec![generate_entry(0).key];
    assert_eq!(stale_store.get(keys.clone(), Consistency::Linearizable).await, Ok(vec![None]));
    assert_connect_fails(standby.get_config(), "in recovery").await;

    standby.execute_sql("SELECT pg_promote()");
    insert_records(&connect_minimal_store(standby.get_config()).await, 0..1).await;
    let (stale_result, moving_result) = tokio::join!(
        stale_store.get(keys.clone(), Consistency::Linearizable),
        moving_store.get(keys.clone(), Consistency::Linearizable)
    );
    assert!(stale_result.is_err() && moving_result.is_err());
    wait_until("the store has moved", async || {
        let result = moving_store.get(keys.clone(), Consistency::Linearizable).await;
        result.inspect(|values| assert!(values[0].is_some())).is_ok()
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn accepts_any_replication_settings_without_privileges() {
    let primary = start_server_with_store().await;
    primary
        .execute_sql("CREATE ROLE plain LOGIN; GRANT ALL ON ALL TABLES IN SCHEMA public TO plain");
    let standby = start_synchronous_standby(&primary).await;
    let config = PostgresConfig::new(list_servers(&[&standby, &primary]).url + " user=plain");
    for (index, setting) in (0..).zip(["", "ANY 1 (standby, other)", "*"]) {
        change_setting(&primary, "synchronous_standby_names", setting).await;
        insert_records(&connect_minimal_store(config.clone()).await, index..index + 1).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn promoted_standby_without_the_last_insert_or_erasure_never_gets_its_link() {
    for is_erasure in [false, true] {
        let mut primary = start_server_with_chain().await;
        insert_records(&*connect_store(&primary).await, 0..10).await;
        let mut standby = primary.create_standby();
        let store = connect_minimal_store(list_servers(&[&primary, &standby])).await;
        if is_erasure {
            erase_record(&store, 0).await
        } else {
            insert_records(&store, 10..11).await
        }
        let heads = read_heads(&store).await;

        primary.crash_process();
        assert_store_unavailable(&store).await;
        standby.start_process().await;
        standby.execute_sql("SELECT pg_promote()");
        wait_until("the store is ready", async || store.is_ready()).await;
        insert_records(&store, 11..12).await;
        assert!(read_heads(&store).await.dominates(&heads));
        assert_eq!(has_heads(&store, &heads).await, Some(false));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn refusal_moves_every_connection_to_the_next_server_and_keeps_an_only_one() {
    let primary = start_server_with_chain().await;
    let copy = start_promoted_copy(&primary).await;
    let only_store = connect_minimal_store(primary.get_config()).await;
    insert_records(&only_store, 0..1).await;
    let heads = read_heads(&only_store).await;
    let store = PostgresStore::connect(list_servers(&[&copy, &primary])).await.unwrap();
    assert_eq!(has_heads(&store, &heads).await, Some(false));

    let count_query = "SELECT count(*) FROM pg_stat_activity WHERE application_name = 'nestsig'";
    wait_until("the store has moved", async || {
        [&store, &only_store].iter().for_each(|store| store.report_refusal());
        assert_eq!(has_heads(&only_store, &heads).await, Some(true));
        copy.execute_sql(count_query) == "0" && store.is_ready()
    })
    .await;
    assert_eq!(has_heads(&store, &heads).await, Some(true));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn read_only_server_is_left_for_a_writable_one() {
    let primary = start_server_with_chain().await;
    let successor = start_promoted_copy(&primary).await;
    change_setting(&primary, "default_transaction_read_only", "on").await;
    let store = connect_minimal_store(list_servers(&[&primary, &successor])).await;
    wait_until("an insert succeeds", async || {
        store.insert_if_absent(vec![generate_entry(0)]).await.is_ok()
    })
    .await;
}
