//! Reservations while a parent's list of replica addresses changes.

use nestsig_client::NonceState;
use nestsig_config::ConfigFields;
use nestsig_harness::wait_until;

use super::fixture::{Channel, TREE, get_nonce_state, start_channel_cluster};
use crate::support::{reload_process, replace_text};

#[tokio::test]
async fn reservation_follows_its_replica_and_is_lost_only_with_it() {
    let (cluster, client) = start_channel_cluster(&["--signer-replicas", "2"]).await;
    let channel = Channel::open(&client, 7).await;
    for (parent, child) in [("coordinator", "alice"), ("pair", "bob")] {
        let get_config_path = |name, replica| {
            cluster.get_process(name, replica).unwrap().data_dir.join("config.toml")
        };
        let [first, second] = [0, 1].map(|replica| {
            ConfigFields::read(&get_config_path(child, replica))
                .unwrap()
                .get::<String>("listen")
                .unwrap()
        });
        let edit_addresses = async |old_text: &str, new_text: &str| {
            replace_text(&get_config_path(parent, 0), old_text, new_text);
            assert!(reload_process(&cluster, parent, 0).await);
        };
        let wait_for_state = async |expected| {
            let has_state = || async { get_nonce_state(&client, child).await == expected };
            wait_until("the reservation has the expected state", has_state).await.unwrap();
        };
        cluster.kill_process(child, 0).await.unwrap();
        let exchange = channel.prepare_reserved_session(&client, parent).await;
        let watcher = nestsig_client::NonceWatcher::new(client.clone(), TREE);
        watcher.reserve_nonce(child, 7).await.unwrap();

        // The issuer changes both its index and its address.
        let alias = second.replace("127.0.0.1", "localhost");
        edit_addresses(&format!("\"{first}\", \"{second}\""), &format!("'{alias}', '{first}'"))
            .await;
        cluster.restart_process(child, 0).await.unwrap();
        wait_for_state(NonceState::Live).await;
        channel.complete_session(&client, &exchange).await;

        cluster.kill_process(child, 1).await.unwrap();
        wait_for_state(NonceState::Unknown).await;
        edit_addresses(&format!("'{alias}', "), "").await;
        wait_for_state(NonceState::Lost).await;
        assert_eq!(watcher.wait_for_losses().await.unwrap(), [child]);
    }
    let lost_count = cluster.read_metric("coordinator", 0, "nestsig_lost_reservations_total", &[]);
    assert!(lost_count.await.unwrap() >= 2.0);
}
