//! What the coordinators of a PostgreSQL store know of each other.

use std::sync::Arc;

use nestsig_store::RecordStore;
use nestsig_store::testing::check_status_exchange;
use nestsig_store_postgres::testing::PostgresServer;
use nestsig_store_postgres::{PostgresConfig, PostgresStore};

use crate::postgres::{connect_minimal_store, connect_store, start_server_with_store};
use crate::support::wait_until;

async fn join_store(server: &PostgresServer, name: &str) -> Arc<PostgresStore> {
    let store = connect_store(server).await;
    assert!(store.get_peer_view().has_peers, "it cannot know yet that it is alone");
    store.join_peers(name).await.unwrap();
    store
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn statuses_reach_the_other_stores_also_after_a_server_crash() {
    let mut server = start_server_with_store().await;
    let first_store = join_store(&server, "a").await;
    check_status_exchange(&[&*first_store]).await;
    server.crash_process();
    server.start_process().await;
    check_status_exchange(&[&*first_store, &*join_store(&server, "b").await]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn stores_that_have_joined_count_each_other_without_a_status() {
    let server = start_server_with_store().await;
    for store in [join_store(&server, "a").await, join_store(&server, "b").await] {
        let view = store.get_peer_view();
        assert!(view.has_peers && view.has_silent_peer && view.statuses.is_empty(), "{view:?}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn stopped_coordinator_is_a_silent_peer_across_restarts_until_it_is_removed() {
    let server = start_server_with_store().await;
    for name in ["a", "b"] {
        join_store(&server, name).await.shutdown().await;
    }
    let store = join_store(&server, "b").await;
    let view = store.get_peer_view();
    assert!(view.has_peers && view.has_silent_peer, "{view:?}");
    assert_eq!(Vec::from_iter(store.list_coordinators().await.unwrap()), ["a", "b"]);

    // A running coordinator records itself again.
    for (name, expected) in [("a", true), ("a", false), ("b", true)] {
        assert_eq!(store.remove_coordinator(name).await, Ok(expected), "{name}");
    }
    wait_until("the coordinator is alone", async || {
        let view = store.get_peer_view();
        !view.has_peers
            && !view.has_silent_peer
            && store.list_coordinators().await.unwrap().len() == 1
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn two_processes_with_one_name_are_peers_while_both_run() {
    let server = start_server_with_store().await;
    let stores = [join_store(&server, "a").await, join_store(&server, "a").await];
    check_status_exchange(&[&*stores[0], &*stores[1]]).await;
    stores[0].shutdown().await;
    wait_until("the coordinator is alone", async || !stores[1].get_peer_view().has_peers).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn store_in_another_schema_is_no_peer() {
    let server = start_server_with_store().await;
    server.execute_sql("CREATE SCHEMA other");
    let config = PostgresConfig::new(server.get_config().url + " options=-csearch_path=other");
    PostgresStore::create(&config).await.unwrap();
    let other_store = connect_minimal_store(config).await;
    other_store.join_peers("b").await.unwrap();
    check_status_exchange(&[&*join_store(&server, "a").await]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn statuses_need_no_connection_beyond_connection_count() {
    let server = start_server_with_store().await;
    server.execute_sql(
        "CREATE ROLE plain LOGIN CONNECTION LIMIT 4; GRANT ALL ON ALL TABLES IN SCHEMA public TO plain",
    );
    let config = PostgresConfig::new(server.get_config().url + " user=plain");
    let stores = [connect_minimal_store(config.clone()).await, connect_minimal_store(config).await];
    for (store, name) in stores.iter().zip(["a", "b"]) {
        store.join_peers(name).await.unwrap();
    }
    check_status_exchange(&[&stores[0], &stores[1]]).await;
}
