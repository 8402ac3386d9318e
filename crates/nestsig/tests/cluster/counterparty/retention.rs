//! Expiry of UUIDv7 IDs, and the records that an idle channel still needs.

use nestsig_client::{Client, ErrorCode, NonceState, SignRequest};
use nestsig_harness::wait_until;
use uuid::Uuid;

use super::fixture::{Channel, TREE, assert_error, get_nonce_state, start_channel_cluster};
use crate::support::{build_request, replace_text, sign_and_verify, wait_until_signing};

/// Above the time that a loaded machine needs from generating an ID to recording it.
const RETENTION_S: u32 = 8;

fn generate_id() -> String {
    Uuid::now_v7().to_string()
}

async fn wait_until_expired(client: &Client, session_id: &str, nonce_id: &str) {
    let are_expired = || async {
        let errors =
            [client.get_session(session_id).await.err(), client.get_nonce(nonce_id).await.err()];
        errors.map(|error| error.map(|error| error.code())) == [Some(ErrorCode::Expired); 2]
    };
    wait_until("the session and the reservation have expired", are_expired).await.unwrap();
}

async fn check_retention(coordinator_count: usize) {
    let (cluster, client) =
        start_channel_cluster(&["--coordinators", &coordinator_count.to_string()]).await;
    for replica in 0..coordinator_count {
        let directory = &cluster.get_process("coordinator", replica).unwrap().data_dir;
        replace_text(
            &directory.join("config.toml"),
            "[store]",
            &format!("[store]\nretention_s = {RETENTION_S}"),
        );
        cluster.restart_process("coordinator", replica).await.unwrap();
    }
    wait_until_signing(&client, TREE).await;
    let channel = Channel::open(&client, 7).await;
    let untimed_request = build_request(TREE);
    let untimed_session = sign_and_verify(&client, &untimed_request).await;
    let [live_nonce_id, consumed_nonce_id] = [generate_id(), generate_id()];
    let mut next_exchange = channel.prepare_reserved_session(&client, &live_nonce_id).await;
    let mut exchange = channel.prepare_reserved_session(&client, &consumed_nonce_id).await;
    exchange.request.session_id = generate_id();
    let commitment = channel.complete_session(&client, &exchange).await;
    let request = SignRequest { session_id: generate_id(), ..build_request(TREE) };
    sign_and_verify(&client, &request).await;

    wait_until_expired(&client, &request.session_id, &consumed_nonce_id).await;
    assert_error(client.sign(request).await, ErrorCode::Expired, &[]);
    assert_error(client.reserve_nonce(&consumed_nonce_id, TREE, 7).await, ErrorCode::Expired, &[]);
    assert_eq!(sign_and_verify(&client, &untimed_request).await, untimed_session);
    assert_eq!(channel.complete_session(&client, &exchange).await, commitment);
    assert_eq!(get_nonce_state(&client, &live_nonce_id).await, NonceState::Live);

    next_exchange.request.session_id = generate_id();
    channel.complete_session(&client, &next_exchange).await;
    client.erase_session(&exchange.request.session_id).await.unwrap();
    wait_until_expired(&client, &exchange.request.session_id, &live_nonce_id).await;

    exchange.request.session_id = generate_id();
    assert_error(client.sign_with_counterparty(exchange.request).await, ErrorCode::NotFound, &[]);
}

#[tokio::test]
async fn embedded_store_keeps_only_what_an_idle_channel_needs() {
    check_retention(1).await;
}

#[tokio::test]
async fn replicated_store_keeps_only_what_an_idle_channel_needs() {
    check_retention(3).await;
}
