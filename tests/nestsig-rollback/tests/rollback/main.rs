//! A forked copy of a running signer must not sign another message with a nonce that its original
//! used. Every link is real TLS, and replays are of recorded ciphertext.
#![allow(clippy::unwrap_used, reason = "test support")]

mod fixture;
mod proxy;
mod witness;

use std::time::Duration;

use nestsig_harness::wait_until;
use nestsig_wire::NonceState;
use nestsig_wire::report::Reason;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::fixture::Fixture;
use crate::witness::TestWitness;

const TIMEOUT: Duration = Duration::from_secs(60);

/// Reads TLS records until one is large enough for an extension. HTTP/2 control frames are smaller.
async fn wait_for_extension(socket: &mut TcpStream) {
    const EXTENSION_BYTES: usize = 97;
    let mut record = Vec::new();
    while record.len() < EXTENSION_BYTES {
        socket.read_exact(&mut [0; 3]).await.unwrap();
        record.resize(socket.read_u16().await.unwrap().into(), 0);
        socket.read_exact(&mut record).await.unwrap();
    }
}

#[tokio::test]
async fn copy_refuses_used_nonces_and_both_processes_continue_with_distinct_ones() {
    let mut fixture = Fixture::start(false).await;
    let mut original = fixture.connect_original().await;
    let (used, unused) = (original.reserve_nonce().await, original.reserve_nonce().await);
    let snapshot = fixture.take_snapshot().await;
    original.assert_signs(used).await;

    let mut copy = snapshot.restore_disconnected().await;
    copy.assert_refuses(used).await;
    copy.assert_refuses(unused).await;
    original.assert_signs(unused).await;
    let (first, second) =
        (original.assert_signs_with_new_nonce().await, copy.assert_signs_with_new_nonce().await);
    assert!(first.id != second.id && first.contribution.nonce != second.contribution.nonce);
}

/// Shows that a copy holds working nonces and that its TLS session accepts the replay, so the next
/// test passes only because of the hash chain. An equal request gives an equal partial signature.
#[tokio::test]
async fn replayed_acknowledgement_releases_the_same_message() {
    let mut fixture = Fixture::start(false).await;
    let mut original = fixture.connect_original().await;
    let nonce = original.reserve_nonce().await;
    let mut snapshot = fixture.take_snapshot().await;
    let request = original.assert_signs(nonce).await;
    fixture.witness.set_paused(true).await;

    let mut copy = snapshot.restore_connected().await;
    copy.link.send_requests([&request]);
    wait_for_extension(&mut snapshot.witness_socket).await;
    fixture.replay_witness_ciphertext(&mut snapshot).await;
    copy.link.expect_signatures(&[request]).await.unwrap();
}

#[tokio::test]
async fn replayed_acknowledgement_does_not_release_another_message() {
    let mut fixture = Fixture::start(false).await;
    let mut original = fixture.connect_original().await;
    let nonce = original.reserve_nonce().await;
    let mut snapshot = fixture.take_snapshot().await;
    original.assert_signs(nonce).await;

    let mut copy = snapshot.restore_connected().await;
    let request = copy.start_signing(nonce);
    wait_for_extension(&mut snapshot.witness_socket).await;
    fixture.replay_witness_ciphertext(&mut snapshot).await;
    snapshot.witness_socket.shutdown().await.unwrap();
    copy.assert_nonce_lost(&request).await;
}

#[tokio::test]
async fn replayed_registration_repeats_a_nonce_but_cannot_sign_with_it() {
    let mut fixture = Fixture::start(true).await;
    fixture.witness.wait_for_held_request().await;
    let mut snapshot = fixture.take_snapshot().await;
    fixture.witness.set_paused(false).await;
    let mut original = fixture.connect_original().await;
    let nonce = original.assert_signs_with_new_nonce().await;

    let mut copy = snapshot.restore_connected().await;
    fixture.replay_witness_ciphertext(&mut snapshot).await;
    let repeated = copy.reserve_nonce().await;
    assert_eq!(repeated.contribution, nonce.contribution);
    let request = copy.start_signing(repeated);
    wait_for_extension(&mut snapshot.witness_socket).await;
    snapshot.witness_socket.shutdown().await.unwrap();
    copy.assert_nonce_lost(&request).await;
}

#[tokio::test]
async fn conflict_while_a_worker_holds_a_nonce_discards_its_signature() {
    let mut fixture = Fixture::start(false).await;
    let mut original = fixture.connect_original().await;
    let (held, other) = (original.reserve_nonce().await, original.reserve_nonce().await);
    // Here the copy signs first, which leaves the original with the stale state.
    fixture.take_snapshot().await.restore_disconnected().await.assert_signs(held).await;

    let mut held_request = original.prepare_request(held);
    held_request.request.context.policy_data = "hold".into();
    original.link.send_requests([&held_request]);
    assert_eq!(fixture.read_line().await, "held");
    original.assert_refuses(other).await;
    original.assert_signs_with_new_nonce().await;
    fixture.send_command("run-job").await;
    original.assert_nonce_lost(&held_request).await;
}

#[tokio::test]
async fn restarted_witness_does_not_accept_the_copy() {
    let mut fixture = Fixture::start(false).await;
    let mut original = fixture.connect_original().await;
    let nonce = original.reserve_nonce().await;
    let snapshot = fixture.take_snapshot().await;
    original.assert_signs(nonce).await;
    let restarted = TestWitness::start(&fixture.witness_files, false);
    fixture.proxy.lock().await.upstream_address = restarted.get_address();
    fixture.witness = restarted;

    let mut copy = snapshot.restore_disconnected().await;
    copy.assert_refuses(nonce).await;
    copy.assert_signs_with_new_nonce().await;
}

#[tokio::test]
async fn impostor_with_the_witness_name_and_ca_gets_no_request() {
    let mut fixture = Fixture::start(false).await;
    let mut original = fixture.connect_original().await;
    let (used, unused) = (original.reserve_nonce().await, original.reserve_nonce().await);
    let snapshot = fixture.take_snapshot().await;
    original.assert_signs(used).await;
    let impostor = TestWitness::start(&fixture.authority.issue_files("witness"), false);
    fixture.proxy.lock().await.upstream_address = impostor.get_address();
    let connection_count = fixture.proxy.lock().await.connections.len();

    let mut copy = snapshot.restore_disconnected().await;
    let has_redialed =
        async || fixture.proxy.lock().await.connections.len() >= connection_count + 3;
    wait_until("the signer has redialed three times", has_redialed).await.unwrap();
    assert_eq!(copy.link.query_nonce(unused).await.unwrap(), NonceState::Unknown);
    let request = copy.start_signing(used);
    copy.link.expect_failure(&request.request.header, Some(Reason::Unavailable)).await.unwrap();
    fixture.proxy.lock().await.upstream_address = fixture.witness.get_address();
    copy.assert_refuses(used).await;
    assert_eq!(impostor.count_frames().await, 0);
}
