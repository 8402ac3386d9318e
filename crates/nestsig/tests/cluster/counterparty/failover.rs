//! Reservations with replicated coordinators, groups and signers.

use nestsig_client::{ClusterFile, ErrorCode, NonceState};

use super::fixture::{
    Channel, TREE, assert_error, connect_client, get_nonce_state, read_reserved_count,
    start_channel_cluster, wait_for_reserved_count,
};
use crate::support::wait_until_signing;

#[tokio::test]
async fn reservation_is_usable_after_its_coordinator_is_killed() {
    let (cluster, _) = start_channel_cluster(&["--coordinators", "3"]).await;
    let connect_to = async |replica: usize| {
        let coordinators = vec![cluster.file().coordinators[replica].clone()];
        let client = connect_client(&ClusterFile { coordinators, ..cluster.file().clone() }).await;
        wait_until_signing(&client, TREE).await;
        client
    };
    let first_client = connect_to(0).await;
    let channel = Channel::open(&first_client, 7).await;
    let exchange = channel.prepare_reserved_session(&first_client, "signed").await;
    let reservation = first_client.reserve_nonce("released", TREE, 7).await.unwrap();
    cluster.kill_process("coordinator", 0).await.unwrap();

    let (second_client, third_client) = (connect_to(1).await, connect_to(2).await);
    assert_eq!(second_client.reserve_nonce("released", TREE, 7).await, Ok(reservation));
    assert_eq!(get_nonce_state(&third_client, "signed").await, NonceState::Live);
    let session = channel.complete_session(&second_client, &exchange).await;
    assert_eq!(channel.complete_session(&third_client, &exchange).await, session);
    assert_eq!(get_nonce_state(&third_client, "signed").await, NonceState::Consumed);
    third_client.release_nonce("released").await.unwrap();
    wait_for_reserved_count(&cluster, 0).await;
}

#[tokio::test]
async fn reservation_depends_only_on_the_signer_replicas_that_issued_it() {
    let arguments = ["--signer-replicas", "2", "--group-replicas", "2"];
    let (cluster, client) = start_channel_cluster(&arguments).await;
    let channel = Channel::open(&client, 7).await;
    for (name, path) in [("carol", "pair/carol"), ("pair", "pair"), ("alice", "alice")] {
        let reserve_nonce = async |purpose: &str| {
            wait_for_reserved_count(&cluster, 0).await;
            let nonce_id = format!("{name}-{purpose}");
            let exchange = channel.prepare_reserved_session(&client, &nonce_id).await;
            wait_for_reserved_count(&cluster, 1).await;
            let issuing_replica = usize::from(read_reserved_count(&cluster, name, 1).await == 1.0);
            (exchange, issuing_replica)
        };

        let (exchange, issuing_replica) = reserve_nonce("retained").await;
        cluster.kill_process(name, 1 - issuing_replica).await.unwrap();
        channel.complete_session(&client, &exchange).await;
        cluster.restart_process(name, 1 - issuing_replica).await.unwrap();

        let (exchange, issuing_replica) = reserve_nonce("orphaned").await;
        cluster.kill_process(name, issuing_replica).await.unwrap();
        if name == "pair" {
            channel.complete_session(&client, &exchange).await;
        } else {
            let result = client.sign_with_counterparty(exchange.request).await;
            assert_error(result, ErrorCode::Failed, &[&format!("{path}: timeout")]);
            client.release_nonce(&format!("{name}-orphaned")).await.unwrap();
        }
        channel.prepare_fresh_session(&client).await;
        channel.reserve_and_sign(&client, &format!("{name}-replacement")).await;
        cluster.restart_process(name, issuing_replica).await.unwrap();
    }
}
