//! Independent BIP-327 implementations as the counterparty.
//!
//! A parity combination is the parity of each of four points: the tree's funding key, the 2-of-2
//! before and after the Taproot tweak, and the final nonce. Each changes a sign in the arithmetic.

use std::collections::{BTreeMap, BTreeSet};
use std::process::Command;

use bitcoin::hashes::{Hash, sha256};
use bitcoin::secp256k1::{PublicKey, Scalar, Secp256k1};
use nestsig_client::Session;
use nestsig_harness::run_command;

use super::fixture::{Channel, Exchange, TREE, start_channel_cluster};
use crate::support::BINARY;

const SCURE_COUNTERPARTY: &str =
    concat!(env!("CARGO_MANIFEST_DIR"), "/../../tests/scure-counterparty/counterparty.js");
const COMBINATION_COUNT: usize = 16;
/// A combination is still missing after this many channels with a probability below 10^-26.
const MAX_CHANNEL_COUNT: u32 = 1024;

/// Returns BIP-327's `R = R1 + b * R2`, whose parity a signature does not show.
fn compute_final_nonce(exchange: &Exchange, session: &Session) -> [u8; 33] {
    let [first, second] = [0, 33].map(|offset| {
        let parse_point = |nonce: &[u8]| PublicKey::from_slice(&nonce[offset..][..33]).unwrap();
        parse_point(session.public_nonce())
            .combine(&parse_point(&exchange.part.public_nonce))
            .unwrap()
    });
    let tag = sha256::Hash::hash(b"MuSig/noncecoef").to_byte_array();
    let aggregate_nonce = [first.serialize(), second.serialize()].concat();
    let input = [&tag[..], &tag, &aggregate_nonce, &session.public_key, &exchange.request.message];
    let binding = Scalar::from_be_bytes(sha256::Hash::hash(&input.concat()).to_byte_array());
    let product = second.mul_tweak(&Secp256k1::verification_only(), &binding.unwrap()).unwrap();
    let final_nonce = first.combine(&product).unwrap().serialize();
    assert_eq!(final_nonce[1..], session.signature()[..32]);
    final_nonce
}

#[tokio::test]
async fn libsecp256k1_signs_in_every_parity_combination() {
    let (_cluster, client) = start_channel_cluster(&[]).await;
    let (mut fresh_combinations, mut reserved_combinations) = (BTreeSet::new(), BTreeSet::new());
    for index in 0..MAX_CHANNEL_COUNT {
        let channel = Channel::open(&client, index).await;
        let fresh = channel.prepare_fresh_session(&client).await;
        let reserved = channel.prepare_reserved_session(&client, &index.to_string()).await;
        for (exchange, combinations) in
            [(fresh, &mut fresh_combinations), (reserved, &mut reserved_combinations)]
        {
            let session = channel.complete_session(&client, &exchange).await;
            let points = [
                channel.funding_key,
                channel.counterparty.get_internal_key(),
                channel.counterparty.get_output_key(),
                compute_final_nonce(&exchange, &session),
            ];
            combinations.insert(points.map(|point| point[0] == 3));
        }
        if fresh_combinations.len().min(reserved_combinations.len()) == COMBINATION_COUNT {
            break;
        }
    }
    assert_eq!([fresh_combinations.len(), reserved_combinations.len()], [COMBINATION_COUNT; 2]);
}

#[tokio::test]
async fn scure_btc_signer_signs_in_every_parity_combination() {
    let (cluster, _) = start_channel_cluster(&[]).await;
    let mut command = Command::new("node");
    command.arg(SCURE_COUNTERPARTY).arg(cluster.get_cluster_path()).arg(TREE);
    let output = run_command(&mut command).expect("the script needs scripts/install-test-tools");
    let session_counts: BTreeMap<String, u32> = serde_json::from_str(&output).unwrap();
    for combination in 0..COMBINATION_COUNT {
        assert!(session_counts.contains_key(&format!("{combination:04b}")), "{session_counts:?}");
    }
}

#[tokio::test]
async fn example_channel_opens_updates_reconnects_and_force_closes() {
    let summary = nestsig_example_channel::run_example(BINARY.as_ref()).await.unwrap();
    // Two commitments for each of 100 updates. The funding and the splice, each with the peer's first
    // commitment. The close and the sweep. The peer's commitment again after each reconnection, at most.
    let repeat_count = summary.verified_count.checked_sub(2 * 100 + 2 * 2 + 2).unwrap();
    assert!((1..=summary.reconnection_count).contains(&repeat_count), "{summary:?}");
}
