//! Creating, querying and releasing reservations.

use nestsig_client::{ErrorCode, NonceState};
use serde_json::{Value, json};

use super::fixture::{
    Channel, TREE, assert_error, get_nonce_state, start_channel_cluster, wait_for_reserved_count,
};
use crate::http_api::send_request;

#[tokio::test]
async fn reservation_is_idempotent_and_bound_to_its_channel() {
    let (cluster, client) = start_channel_cluster(&[]).await;
    let repeats = client.reserve_nonces(TREE, vec![("nonce".into(), 7); 8]).await;
    let reservation = client.reserve_nonce("nonce", TREE, 7).await.unwrap();
    assert_eq!(repeats, vec![Ok(reservation.clone()); 8]);
    wait_for_reserved_count(&cluster, 1).await;
    assert_error(client.reserve_nonce("nonce", TREE, 8).await, ErrorCode::Conflict, &[]);

    let other_channel = Channel::open(&client, 8).await;
    assert_ne!(reservation.funding_key[..], other_channel.funding_key);
    let mut request = other_channel.prepare_reserved_session(&client, "other").await.request;
    for (nonce_id, code) in [("nonce", ErrorCode::InvalidRequest), ("absent", ErrorCode::NotFound)]
    {
        request.nonce_id = Some(nonce_id.into());
        assert_error(client.sign_with_counterparty(request.clone()).await, code, &[]);
    }

    let session = Channel::open(&client, 7).await.reserve_and_sign(&client, "nonce").await;
    assert_eq!(session.public_nonce(), reservation.public_nonce);
}

#[tokio::test]
async fn batches_over_grpc_and_http_answer_each_item_in_order() {
    let (cluster, client) = start_channel_cluster(&[]).await;
    let nonce_ids: Vec<_> = (0..600).map(|index| format!("nonce-{index}")).collect();
    let reservations =
        client.reserve_nonces(TREE, nonce_ids.iter().cloned().zip(0..).collect()).await;
    for (reservation, status) in reservations.iter().zip(client.get_nonces(nonce_ids.clone()).await)
    {
        let status = status.unwrap();
        assert_eq!(status.state(), NonceState::Live);
        assert_eq!(status.public_nonce, reservation.as_ref().unwrap().public_nonce);
    }

    let send_batch = async |operation: &str, nonces: Value| {
        let target = format!("POST /v1/nonce-batches/{operation}");
        let body = json!({"nonces": nonces, "timeout_ms": 30_000});
        let (status, mut response) = send_request(&cluster, &target, body).await;
        assert_eq!(status, 200, "{response}");
        response["results"].take()
    };
    let items = [("nonce-0", 0), ("nonce-1", 0), ("new", 0)]
        .map(|(nonce_id, channel)| json!({"nonce_id": nonce_id, "tree": TREE, "channel": channel}));
    let results = send_batch("reserve", json!(items)).await;
    let expected_nonce = hex::encode(&reservations[0].as_ref().unwrap().public_nonce);
    assert_eq!(results[0]["public_nonce"], expected_nonce);
    assert_eq!(results[1]["error"]["code"], "conflict");
    assert_eq!(results[2]["funding_key"], results[0]["funding_key"]);
    wait_for_reserved_count(&cluster, 601).await;
    for (operation, state) in [("query", "live"), ("release", "released"), ("query", "released")] {
        let results =
            send_batch(operation, json!([{"nonce_id": "absent"}, {"nonce_id": "new"}])).await;
        assert_eq!(results[0]["error"]["code"], "not_found");
        assert_eq!(results[1]["state"], state);
    }

    for status in client.release_nonces(nonce_ids).await {
        assert_eq!(status.unwrap().state(), NonceState::Released);
    }
    wait_for_reserved_count(&cluster, 0).await;
}

#[tokio::test]
async fn consumed_or_released_nonce_signs_nothing_else() {
    let (cluster, client) = start_channel_cluster(&[]).await;
    let channel = Channel::open(&client, 7).await;
    let first = channel.prepare_reserved_session(&client, "contended").await.request;
    let second = channel.prepare_reserved_session(&client, "contended").await.request;
    let results = tokio::join!(
        client.sign_with_counterparty(first.clone()),
        client.sign_with_counterparty(second.clone())
    );
    let (signed_request, session, other_result) = match results {
        (Ok(session), other_result) => (first, session, other_result),
        (other_result, result) => (second, result.unwrap(), other_result),
    };
    assert_error(other_result, ErrorCode::Conflict, &[]);
    let status = client.release_nonce("contended").await.unwrap();
    assert_eq!(
        (status.state(), status.session_id()),
        (NonceState::Consumed, &*signed_request.session_id)
    );
    assert_eq!(client.sign_with_counterparty(signed_request).await, Ok(session));

    let request = channel.prepare_reserved_session(&client, "released").await.request;
    client.release_nonce("released").await.unwrap();
    assert_error(client.sign_with_counterparty(request).await, ErrorCode::Conflict, &[]);
    wait_for_reserved_count(&cluster, 0).await;
}

#[tokio::test]
async fn reservation_beyond_the_quota_is_refused_and_evicts_nothing() {
    let (cluster, client) = start_channel_cluster(&["--reserved-nonces", "8"]).await;
    for index in 0..8 {
        client.reserve_nonce(&format!("nonce-{index}"), TREE, 7).await.unwrap();
    }
    let error = client.reserve_nonce("nonce-8", TREE, 7).await.unwrap_err();
    assert_eq!(error.code(), ErrorCode::Failed, "{error}");
    assert_eq!(error.culprits[0].reason, "quota_exceeded", "{error}");
    for index in 0..8 {
        assert_eq!(get_nonce_state(&client, &format!("nonce-{index}")).await, NonceState::Live);
    }

    let channel = Channel::open(&client, 7).await;
    channel.prepare_fresh_session(&client).await;
    channel.reserve_and_sign(&client, "nonce-0").await;
    wait_for_reserved_count(&cluster, 7).await;
    channel.reserve_and_sign(&client, "nonce-8").await;
}

#[tokio::test]
async fn bench_releases_its_reservations_after_exceeding_the_quota() {
    let (cluster, _) = start_channel_cluster(&["--reserved-nonces", "300"]).await;
    let bench = "bench --tree main --rate 1 --timeout-ms 30000 --counterparty --reservations 1000";
    let error = cluster.run_cli(&Vec::from_iter(bench.split(' '))).await.unwrap_err();
    assert!(error.to_string().contains("quota_exceeded"), "{error}");
    wait_for_reserved_count(&cluster, 0).await;
}
