//! Which promoted PostgreSQL servers the store accepts. Every standby here has the name `standby`.

use nestsig_store::testing::generate_entry;
use nestsig_store::{Consistency, RecordStore};
use nestsig_store_postgres::testing::PostgresServer;
use nestsig_store_postgres::{PostgresConfig, PostgresStore};

use crate::postgres::{
    assert_connect_fails, change_setting, connect_minimal_store, list_servers,
    start_server_with_store, start_synchronous_standby, wait_for_replay,
};
use crate::support::{insert_records, wait_until};

async fn start_current_standby(
    primary: &PostgresServer,
    source: &PostgresServer,
) -> PostgresServer {
    let mut standby = source.create_standby();
    standby.start_process().await;
    let query = "SELECT status FROM pg_stat_wal_receiver";
    wait_until("the standby streams", async || standby.execute_sql(query) == "streaming").await;
    wait_for_replay(primary, &standby).await;
    standby
}

async fn assert_promotion_refused(standby: &PostgresServer) {
    standby.execute_sql("SELECT pg_promote()");
    assert_connect_fails(standby.get_config(), "former primary can still commit").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn only_the_recorded_synchronous_standby_is_accepted() {
    let primary = start_server_with_store().await;
    let successor = start_synchronous_standby(&primary).await;
    let store = connect_minimal_store(list_servers(&[&primary, &successor])).await;
    // A coordinator that cannot reach the standby keeps the evidence.
    connect_minimal_store(primary.get_config()).await;
    insert_records(&store, 0..1).await;
    for source in [&successor, &primary] {
        assert_promotion_refused(&start_current_standby(&primary, source).await).await;
    }
    successor.execute_sql("SELECT pg_promote()");
    connect_minimal_store(successor.get_config()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn standby_is_refused_once_another_with_its_name_can_acknowledge_commits() {
    let primary = start_server_with_store().await;
    let standby = start_synchronous_standby(&primary).await;
    let store = connect_minimal_store(list_servers(&[&primary, &standby])).await;
    let _other_standby = start_current_standby(&primary, &primary).await;
    store.measure_disk_usage().await.unwrap();
    wait_for_replay(&primary, &standby).await;
    assert_promotion_refused(&standby).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn running_store_records_a_restarted_standby_again() {
    let primary = start_server_with_store().await;
    let mut standby = start_synchronous_standby(&primary).await;
    let _store = connect_minimal_store(list_servers(&[&primary, &standby])).await;
    let query = r"SELECT value FROM nestsig_records WHERE key = '\000primary'";
    let first_record = primary.execute_sql(query);
    standby.crash_process();
    standby.start_process().await;
    wait_until("the standby is recorded again", async || {
        let record = primary.execute_sql(query);
        record != first_record && record.len() == first_record.len()
    })
    .await;
    wait_for_replay(&primary, &standby).await;
    standby.execute_sql("SELECT pg_promote()");
    connect_minimal_store(standby.get_config()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn role_needs_pg_read_all_stats_to_record_a_standby() {
    for is_granted in [false, true] {
        let primary = start_server_with_store().await;
        let membership = if is_granted { "IN ROLE pg_read_all_stats" } else { "" };
        primary.execute_sql(&format!(
            "CREATE ROLE plain LOGIN {membership}; GRANT ALL ON ALL TABLES IN SCHEMA public TO plain"
        ));
        let standby = start_synchronous_standby(&primary).await;
        let config = PostgresConfig::new(list_servers(&[&primary, &standby]).url + " user=plain");
        insert_records(&connect_minimal_store(config).await, 0..1).await;
        standby.execute_sql("SELECT pg_promote()");
        assert_eq!(PostgresStore::connect(standby.get_config()).await.is_ok(), is_granted);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn generation_grows_before_a_primary_answers_without_its_former_standby() {
    let primary = start_server_with_store().await;
    let _standby = start_synchronous_standby(&primary).await;
    let store = connect_minimal_store(primary.get_config()).await;
    let generation = store.get_generation();
    change_setting(&primary, "synchronous_standby_names", "").await;
    wait_until("a read succeeds", async || {
        store.get(vec![generate_entry(0).key], Consistency::Linearizable).await.is_ok()
    })
    .await;
    assert!(store.get_generation() > generation);
}
