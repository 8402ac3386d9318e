//! Restarts that lose reservations, and how a channel node learns of them.

use std::collections::BTreeSet;

use nestsig_client::{ErrorCode, NonceState, NonceWatcher};

use super::fixture::{
    Channel, TREE, WITNESS, assert_error, get_nonce_state, start_channel_cluster,
    wait_for_reserved_count,
};
use crate::support::wait_until_signing;

/// Restarts `name`, and returns the culprits of two sessions whose nonces were reserved before that.
/// A query has already found the second nonce lost.
async fn lose_nonce(name: &str) -> Vec<String> {
    let (cluster, client) = start_channel_cluster(&[]).await;
    let channel = Channel::open(&client, 7).await;
    let request = channel.prepare_reserved_session(&client, "signed").await.request;
    let queried_request = channel.prepare_reserved_session(&client, "queried").await.request;
    cluster.restart_process(name, 0).await.unwrap();
    wait_until_signing(&client, TREE).await;

    let error = client.sign_with_counterparty(request.clone()).await.unwrap_err();
    assert_eq!(error.code(), ErrorCode::NonceLost, "{error}");
    assert_eq!(client.get_session(&request.session_id).await, Err(error.clone()));
    assert_eq!(client.sign_with_counterparty(request).await, Err(error.clone()));

    assert_eq!(get_nonce_state(&client, "queried").await, NonceState::Lost);
    let later_error = client.sign_with_counterparty(queried_request).await.unwrap_err();
    assert_eq!(later_error.code(), ErrorCode::NonceLost, "{later_error}");

    wait_for_reserved_count(&cluster, 0).await;
    channel.reserve_and_sign(&client, "replacement").await;
    error.culprits.iter().chain(&later_error.culprits).map(ToString::to_string).collect()
}

#[tokio::test]
async fn leaf_restart_names_the_leaf() {
    assert_eq!(lose_nonce("carol").await, ["pair/carol: nonce_lost"; 2]);
}

#[tokio::test]
async fn group_restart_loses_no_reservation() {
    let (cluster, client) = start_channel_cluster(&[]).await;
    let channel = Channel::open(&client, 7).await;
    let signed = channel.prepare_reserved_session(&client, "signed").await;
    let queried = channel.prepare_reserved_session(&client, "queried").await;
    client.reserve_nonce("released", TREE, 7).await.unwrap();
    cluster.restart_process("pair", 0).await.unwrap();
    wait_until_signing(&client, TREE).await;

    channel.complete_session(&client, &signed).await;
    assert_eq!(get_nonce_state(&client, "queried").await, NonceState::Live);
    channel.complete_session(&client, &queried).await;
    client.release_nonce("released").await.unwrap();
    wait_for_reserved_count(&cluster, 0).await;
}

#[tokio::test]
async fn witness_restart_loses_the_reservations_of_its_signers() {
    for culprit in lose_nonce(WITNESS).await {
        let path = culprit.strip_suffix(": nonce_lost").unwrap();
        assert!(["alice", "pair/bob", "pair/carol"].contains(&path), "{culprit}");
    }
}

#[tokio::test]
async fn stopped_leaf_is_named_and_recorded_results_stay_readable() {
    let (cluster, client) = start_channel_cluster(&[]).await;
    let channel = Channel::open(&client, 7).await;
    let signed = channel.prepare_reserved_session(&client, "signed").await;
    let session = channel.complete_session(&client, &signed).await;
    let incomplete = channel.prepare_fresh_session(&client).await;
    let request = channel.prepare_reserved_session(&client, "unused").await.request;
    cluster.kill_process("carol", 0).await.unwrap();

    assert_eq!(get_nonce_state(&client, "unused").await, NonceState::Unknown);
    let result = client.sign_with_counterparty(request).await;
    assert_error(result, ErrorCode::Failed, &["pair/carol: timeout"]);
    assert_eq!(get_nonce_state(&client, "unused").await, NonceState::Unknown);
    assert_eq!(channel.complete_session(&client, &signed).await, session);
    channel.complete_session(&client, &incomplete).await;
}

#[tokio::test]
async fn watcher_reports_exactly_the_lost_reservations() {
    let (cluster, client) = start_channel_cluster(&[]).await;
    let watcher = NonceWatcher::new(client.clone(), TREE);
    for nonce_id in ["consumed", "released"] {
        watcher.reserve_nonce(nonce_id, 7).await.unwrap();
    }
    Channel::open(&client, 7).await.reserve_and_sign(&client, "consumed").await;
    client.release_nonce("released").await.unwrap();

    for name in ["carol", "alice", WITNESS] {
        let expected: BTreeSet<_> = (0..20).map(|index| format!("{name}-{index}")).collect();
        for nonce_id in &expected {
            watcher.reserve_nonce(nonce_id, 7).await.unwrap();
        }
        let collect_losses = async {
            let mut lost_ids = Vec::new();
            while lost_ids.len() < expected.len() {
                lost_ids.extend(watcher.wait_for_losses().await.unwrap());
            }
            lost_ids.sort();
            lost_ids
        };
        let collect_losses =
            tokio::time::timeout(std::time::Duration::from_secs(150), collect_losses);
        let (lost_ids, restart) = tokio::join!(collect_losses, cluster.restart_process(name, 0));
        restart.unwrap();
        assert_eq!(lost_ids.unwrap(), Vec::from_iter(expected));
        wait_for_reserved_count(&cluster, 0).await;
        wait_until_signing(&client, TREE).await;
    }
}
