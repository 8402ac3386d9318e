//! The commitment transactions of `bolt-simple-taproot.md`.
#![cfg(test)]

use std::path::Path;

use bitcoin::Transaction;
use bitcoin::consensus::encode::deserialize_hex;
use bitcoin::hashes::{Hash, sha256};
use bitcoin::secp256k1::{Message, Secp256k1, XOnlyPublicKey, schnorr};
use nestsig_bolt::{ChannelParameters, Commitment, DescribedTransaction, Description, Htlc, Party};
use serde_json::Value;

fn decode_hex(value: &Value) -> Vec<u8> {
    hex::decode(value.as_str().unwrap()).unwrap()
}

/// With `is_local`, the tree is the vectors' local side. Otherwise it is the peer of that side.
fn describe_case(
    params: &Value,
    case: &Value,
    expected: &Transaction,
    is_local: bool,
) -> Description {
    let get_number = |value: &Value| value.as_u64().unwrap();
    let create_party = |side: &str| {
        let get_key = |name: &str| decode_hex(&params["keys"][format!("{side}_{name}_basepoint")]);
        // The vectors lack the remote side's, which the local side's commitments do not use.
        let has_delayed_key = side == "local";
        Party {
            revocation_basepoint: get_key("revocation"),
            payment_basepoint: get_key("payment"),
            delayed_payment_basepoint: if has_delayed_key {
                get_key("delayed_payment")
            } else {
                vec![]
            },
            htlc_basepoint: get_key("htlc"),
            to_self_delay: if side == "remote" {
                get_number(&params["csv_delay"]) as u32
            } else {
                1
            },
            dust_limit_sat: match side {
                "local" => get_number(
                    case.get("dust_limit_satoshis").unwrap_or(&params["dust_limit_satoshis"]),
                ),
                _ => 5_000_000,
            },
        }
    };
    let [ours, theirs] = if is_local { ["local", "remote"] } else { ["remote", "local"] };
    let outpoint = expected.input[0].previous_output;
    let channel = ChannelParameters {
        funding_txid: outpoint.txid.to_byte_array().into(),
        funding_output_index: outpoint.vout,
        capacity_sat: get_number(&params["funding_amount_satoshis"]),
        is_opener: is_local,
        local: Some(create_party(ours)),
        remote: Some(create_party(theirs)),
    };
    let htlcs = case["htlcs"].as_array().into_iter().flatten().map(|htlc| Htlc {
        is_outgoing: htlc["incoming"] != is_local,
        amount_msat: get_number(&htlc["amount_msat"]),
        payment_hash: sha256::Hash::hash(&decode_hex(&htlc["preimage"])).to_byte_array().into(),
        cltv_expiry: get_number(&htlc["expiry"]) as u32,
    });
    let commitment = Commitment {
        is_local,
        number: get_number(&params["commit_height"]),
        per_commitment_point: decode_hex(&params["keys"]["local_per_commit_point"]),
        feerate_per_kw: get_number(&case["fee_per_kw"]) as u32,
        local_balance_msat: get_number(&case[format!("{ours}_balance_msat")]),
        remote_balance_msat: get_number(&case[format!("{theirs}_balance_msat")]),
        htlcs: htlcs.collect(),
    };
    Description::new(channel, DescribedTransaction::Commitment(commitment))
}

#[test_with::env(NESTSIG_VECTORS_DIR)]
#[test]
fn commitments_match_the_bolt_from_both_sides() {
    // Read at compile time, so that Cargo rebuilds the test when the variable changes.
    let directory = option_env!("NESTSIG_VECTORS_DIR").unwrap_or_default();
    let path = Path::new(&directory).join("bolt-taproot-merged/test-vectors.json");
    let vectors: Value = serde_json::from_slice(&std::fs::read(path).unwrap()).unwrap();
    let output_key = decode_hex(&vectors["scripts"]["funding"]["funding_key"]).try_into().unwrap();
    let cases = vectors["transactions"].as_array().unwrap();
    assert_eq!(cases.len(), 3);
    for (case, is_local) in cases.iter().flat_map(|case| [(case, true), (case, false)]) {
        let mut expected: Transaction =
            deserialize_hex(case["expected_commitment_tx_hex"].as_str().unwrap()).unwrap();
        let witness = std::mem::take(&mut expected.input[0].witness);
        let policy_data =
            describe_case(&vectors["params"], case, &expected, is_local).encode_policy_data();
        let description = Description::decode_policy_data(&policy_data).unwrap().unwrap();
        let spend = description.build_spend(&output_key).unwrap();
        assert_eq!(spend.transaction, expected, "{}", case["name"]);

        let signature = schnorr::Signature::from_slice(&witness[0]).unwrap();
        let key = XOnlyPublicKey::from_slice(&output_key).unwrap();
        Secp256k1::new()
            .verify_schnorr(&signature, &Message::from_digest(spend.sighash), &key)
            .unwrap();
        // The two largest outputs are the balances, and the vectors' local side has more.
        let own_output = expected.output.iter().rev().nth(usize::from(!is_local)).unwrap();
        assert_eq!(spend.local_output_sat, own_output.value.to_sat());
    }
}
