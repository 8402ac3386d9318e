//! Enrollment, a wrong part from the counterparty, and erasure.

use nestsig_client::{CounterpartySignRequest, ErrorCode, NonceState};
use nestsig_harness::wait_until;
use nestsig_store::testing;

use super::fixture::{
    Channel, TREE, assert_error, connect_client, get_nonce_state, start_channel_cluster,
    wait_for_reserved_count,
};
use crate::support::{SMALL_TOPOLOGY, replace_text, start_cluster, wait_until_signing};

#[tokio::test]
async fn mode_is_off_by_default() {
    let cluster = start_cluster(SMALL_TOPOLOGY, &[]).await;
    let client = connect_client(cluster.file()).await;
    let channel = Channel::open(&client, 7).await;
    let request =
        channel.build_request([1; 32], channel.counterparty.generate_nonce().to_public_bytes());
    for error in [
        client.reserve_nonce("nonce", TREE, 7).await.unwrap_err(),
        client.sign_with_counterparty(request).await.unwrap_err(),
    ] {
        assert_eq!(error.code(), ErrorCode::Failed, "{error}");
        assert_eq!(error.culprits[0].reason, "refused", "{error}");
    }
}

#[tokio::test]
async fn one_signer_without_enrollment_refuses_and_is_named() {
    let (cluster, client) = start_channel_cluster(&[]).await;
    let path = cluster.get_process("carol", 0).unwrap().data_dir.join("enrollments.jsonl");
    replace_text(&path, r#""allow_counterparty":true"#, r#""allow_counterparty":false"#);
    cluster.restart_process("carol", 0).await.unwrap();
    wait_until_signing(&client, TREE).await;

    let channel = Channel::open(&client, 7).await;
    let request =
        channel.build_request([1; 32], channel.counterparty.generate_nonce().to_public_bytes());
    let culprits = ["pair/carol: refused"];
    assert_error(client.reserve_nonce("nonce", TREE, 7).await, ErrorCode::Failed, &culprits);
    assert_error(client.sign_with_counterparty(request).await, ErrorCode::Failed, &culprits);
    wait_for_reserved_count(&cluster, 0).await;
}

#[tokio::test]
async fn wrong_counterparty_part_is_blamed_and_leaves_the_nonce_usable() {
    let (_cluster, client) = start_channel_cluster(&[]).await;
    let channel = Channel::open(&client, 7).await;
    let fresh = channel.prepare_fresh_session(&client).await;
    let reserved = channel.prepare_reserved_session(&client, "nonce").await;
    for exchange in [fresh, reserved] {
        // The last value is not below the group order.
        for wrong_part in [[0; 32], [1; 32], [0xff; 32]] {
            let request = CounterpartySignRequest {
                counterparty_partial_signature: Some(wrong_part.to_vec().into()),
                ..exchange.request.clone()
            };
            let culprits = ["counterparty: invalid_counterparty_partial_signature"];
            assert_error(
                client.sign_with_counterparty(request).await,
                ErrorCode::InvalidRequest,
                &culprits,
            );
        }
        assert_eq!(get_nonce_state(&client, "nonce").await, NonceState::Live);
        channel.complete_session(&client, &exchange).await;
    }
}

#[tokio::test]
async fn session_id_is_bound_to_both_nonces() {
    let (_cluster, client) = start_channel_cluster(&[]).await;
    let channel = Channel::open(&client, 7).await;
    let exchange = channel.prepare_reserved_session(&client, "used").await;
    let other = channel.prepare_reserved_session(&client, "unused").await.request;
    channel.complete_session(&client, &exchange).await;
    let original = exchange.request;
    for request in [
        CounterpartySignRequest {
            counterparty_nonce: other.counterparty_nonce,
            ..original.clone()
        },
        CounterpartySignRequest { nonce_id: other.nonce_id, ..original.clone() },
        CounterpartySignRequest { nonce_id: None, ..original },
    ] {
        assert_error(client.sign_with_counterparty(request).await, ErrorCode::Conflict, &[]);
    }
    assert_eq!(get_nonce_state(&client, "unused").await, NonceState::Live);
}

#[tokio::test]
async fn erased_result_leaves_the_disk_and_is_never_signed_again() {
    let (cluster, client) = start_channel_cluster(&[]).await;
    let directory = &cluster.get_process("coordinator", 0).unwrap().data_dir;
    let store_directory = directory.join("store");
    replace_text(&directory.join("config.toml"), "[store]", "[store]\nerasure_purge_delay_s = 1");
    cluster.restart_process("coordinator", 0).await.unwrap();
    wait_until_signing(&client, TREE).await;

    let channel = Channel::open(&client, 7).await;
    let exchanges = [
        channel.prepare_fresh_session(&client).await,
        channel.prepare_reserved_session(&client, "nonce").await,
    ];
    let mut scalars = Vec::new();
    for exchange in &exchanges {
        let session = channel.complete_session(&client, exchange).await;
        scalars.extend([session.signature()[32..].to_vec(), session.partial_signature().to_vec()]);
    }
    let is_on_disk = |scalar: &Vec<u8>| testing::is_on_disk(&store_directory, scalar);
    assert!(scalars.iter().all(is_on_disk));
    for exchange in &exchanges {
        client.erase_session(&exchange.request.session_id).await.unwrap();
    }
    let is_purged = || async { !scalars.iter().any(is_on_disk) };
    wait_until("the erased bytes have left the disk", is_purged).await.unwrap();

    cluster.restart_process("coordinator", 0).await.unwrap();
    for exchange in exchanges {
        let session_id = exchange.request.session_id.clone();
        assert_error(client.sign_with_counterparty(exchange.request).await, ErrorCode::Erased, &[]);
        assert_error(client.get_session(&session_id).await, ErrorCode::Erased, &[]);
        assert!(client.erase_session(&session_id).await.unwrap().erased);
    }
}
