//! A PostgreSQL server that accepts connections, but blocks or rejects writes.

use nestsig_store::testing::{RecordWrites, generate_entry, read_full_snapshot};
use nestsig_store::{Consistency, HORIZON_KEY, Horizon, RecordStore};
use nestsig_store_postgres::PostgresStore;

use crate::postgres::{
    change_setting, connect_minimal_store, connect_store, start_server_with_chain,
    start_server_with_store, start_synchronous_standby,
};
use crate::support::{assert_records_present, insert_records, wait_until};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn store_without_its_standby_is_not_ready_and_ends_its_waiting_backend() {
    let primary = start_server_with_store().await;
    let mut standby = start_synchronous_standby(&primary).await;
    let store = connect_minimal_store(primary.get_config()).await;
    standby.crash_process();
    store.insert_if_absent(vec![generate_entry(0)]).await.unwrap_err();
    wait_until("the store serves nothing", async || {
        let result = store.get(Vec::new(), Consistency::Local).await;
        result.is_err_and(|error| error.to_string().contains("synchronous standby"))
    })
    .await;
    assert!(!store.is_ready() && !store.is_readable());
    let lock_query = "SELECT count(*) FROM pg_locks WHERE relation = 'nestsig_records'::regclass \
        AND mode = 'RowExclusiveLock'";
    wait_until("the insert's backend ends", async || primary.execute_sql(lock_query) == "0").await;

    standby.start_process().await;
    wait_until("the store is ready", async || store.is_ready()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn store_whose_inserts_are_rejected_serves_only_reads() {
    let server = start_server_with_store().await;
    let store = connect_store(&server).await;
    insert_records(&*store, 0..1).await;
    server.execute_sql("ALTER TABLE nestsig_records ADD CONSTRAINT fault CHECK (false) NOT VALID");
    store.insert_if_absent(vec![generate_entry(1)]).await.unwrap_err();
    wait_until("the store is not ready", async || !store.is_ready()).await;
    assert!(store.is_readable());
    assert_records_present(&*store, 0..1).await;

    server.execute_sql("ALTER TABLE nestsig_records DROP CONSTRAINT fault");
    wait_until("the store is ready", async || store.is_ready()).await;
    assert_eq!(server.execute_sql(r"SELECT count(*) FROM nestsig_records WHERE key > '\x01'"), "1");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn read_only_primary_with_a_standby_serves_snapshots_to_a_new_coordinator() {
    let server = start_server_with_chain().await;
    let _standby = start_synchronous_standby(&server).await;
    insert_records(&*connect_store(&server).await, 0..1).await;
    change_setting(&server, "default_transaction_read_only", "on").await;
    let store = connect_store(&server).await;
    store.join_peers("a").await.unwrap();
    wait_until("the store is not ready", async || !store.is_ready()).await;
    let snapshot = read_full_snapshot(&*store, vec![generate_entry(0).key]).await;
    assert_eq!(snapshot.values, [Some(generate_entry(0).value)]);

    change_setting(&server, "default_transaction_read_only", "off").await;
    wait_until("the store is ready", async || store.is_ready()).await;
    wait_until("the coordinator is recorded", async || {
        store.list_coordinators().await.is_ok_and(|names| names.contains("a"))
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn each_field_of_the_horizon_advances_in_published_tables_of_an_earlier_release() {
    let server = start_server_with_store().await;
    server.execute_sql("ALTER TABLE nestsig_schema REPLICA IDENTITY DEFAULT; UPDATE nestsig_schema SET version = 1");
    server.execute_sql("CREATE PUBLICATION changes FOR ALL TABLES");
    PostgresStore::upgrade(&server.get_config()).await.unwrap();
    let store = connect_store(&server).await;
    let mut expected = Horizon::default();
    for (time_ms, clock_ms) in [(255, 512), (256, 511), (1, 513)] {
        store.expire(Horizon { time_ms, clock_ms }, Vec::new()).await.unwrap();
        expected = expected.merge(Horizon { time_ms, clock_ms });
        let values = store.get(vec![HORIZON_KEY.into()], Consistency::Linearizable).await;
        assert_eq!(values, Ok(vec![Some(expected.encode())]));
    }
}
