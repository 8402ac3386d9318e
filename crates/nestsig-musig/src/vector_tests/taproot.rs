//! BIP-340, BIP-341, and the outer 2-of-2 of a Lightning simple taproot channel.

use super::*;
use crate::signer::sign_with_scalars;
use crate::{
    GroupKey, PartialCheck, SecretKey, Taproot, derive_keys, verify_partial_signatures,
    verify_signature, verify_signatures,
};

/// The BIP-341 signature hash of each commitment transaction, which the BOLT's vectors omit.
const COMMITMENT_SIGHASHES: [&str; 3] = [
    "f5022ee3b012e4ef57d803141493725fc76ef418d2787aa16343a87abfd19d48",
    "9163dd4c5ce79c3000ef5207a8457b1e3a0951d25772ebf57e36afcd4caffcef",
    "09d5a1ec883fe023923b3d19a2189fc4aed8281ce2ac1f3747694db2849301fd",
];

#[test_with::env(NESTSIG_VECTORS_DIR)]
#[test]
fn signature_verification_matches_bip340() {
    let text = read_text("bip340/test-vectors.csv");
    let rows: Vec<_> = text.lines().skip(1).collect();
    assert_eq!(rows.len(), 19);
    for row in rows {
        let fields: Vec<_> = row.split(',').map(Value::from).collect();
        let [_, _, key, _, message, signature, expected, ..] = &fields[..] else { panic!("{row}") };
        let result =
            verify_signature(&decode_array(key), &decode_hex(message), &decode_array(signature));
        assert_eq!(result.is_ok(), expected == "TRUE", "{row}");
        if let Ok(point) = Point::from_x_only(&decode_array(key)) {
            let (message, signature) = (decode_hex(message), decode_array(signature));
            let batch = [(PublicKey::from_point(point).unwrap(), &message[..], &signature); 8];
            assert_eq!(verify_signatures(&batch), [result.is_ok(); 8], "{row}");
        }
    }
}

#[test_with::env(NESTSIG_VECTORS_DIR)]
#[test]
fn output_keys_match_bip341() {
    let file = read_json("bip341/wallet-test-vectors.json");
    let derive_output_key = |internal_key: &Value, merkle_root: &Value| {
        let key = PublicKey::from_point(Point::from_x_only(&decode_array(internal_key)).unwrap())
            .unwrap();
        let taproot = match merkle_root {
            Value::Null => Taproot::Bip86,
            _ => Taproot::MerkleRoot(decode_array(merkle_root)),
        };
        let tweak = Tweak::from_taproot(&key, &taproot).unwrap();
        apply_tweaks(&[(TweakedKey::new(key), tweak)])[0].unwrap().key.to_x_only_bytes()
    };
    for case in get_cases(&file, "scriptPubKey", 7) {
        let key = derive_output_key(
            &case["given"]["internalPubkey"],
            &case["intermediary"]["merkleRoot"],
        );
        assert_eq!(key, decode_array(&case["intermediary"]["tweakedPubkey"]), "{case}");
    }
    for case in get_cases(&file["keyPathSpending"][0], "inputSpending", 7) {
        let key = derive_output_key(
            &case["intermediary"]["internalPubkey"],
            &case["given"]["merkleRoot"],
        );
        let witness = decode_hex(&case["expected"]["witness"][0]);
        let message = decode_hex(&case["intermediary"]["sigHash"]);
        assert_eq!(
            verify_signature(&key, &message, witness.first_chunk().unwrap()),
            Ok(()),
            "{case}"
        );
    }
}

#[test_with::env(NESTSIG_VECTORS_DIR)]
#[test]
fn outer_level_matches_bolt_taproot() {
    let file = read_json("bolt-taproot-merged/test-vectors.json");
    let signers = ["local", "remote"].map(|side| {
        let bytes = decode_array(&file["params"]["keys"][format!("{side}_funding_privkey")]);
        (side, SecretKey::from_bytes(&bytes).unwrap())
    });
    let group_key =
        GroupKey::new(signers.iter().map(|(_, secret_key)| secret_key.public_key())).unwrap();
    let selector = KeySelector { taproot: Some(Taproot::Bip86), ..KeySelector::default() };
    let output_key = derive_keys(&[(&group_key, &selector)]).remove(0).unwrap();
    assert_eq!(
        output_key.public_key().to_x_only_bytes(),
        decode_array(&file["scripts"]["funding"]["funding_key"])
    );

    for (case, sighash) in zip(get_cases(&file, "transactions", 3), COMMITMENT_SIGHASHES) {
        let parse_nonce =
            |side| PublicNonce::from_bytes(&decode_array(&case[format!("{side}_nonce")])).unwrap();
        let root_nonce = aggregate_nonces(&["local", "remote"].map(parse_nonce));
        let root_values =
            compute_root_values(&output_key, root_nonce, &hex::decode(sighash).unwrap());
        let [local, remote] = signers.each_ref().map(|(side, secret_key)| {
            let key = secret_key.public_key();
            let coefficient = group_key.coefficients().compute_coefficient(&key);
            let values = root_values.get_participant_values(&output_key, Scalar::ONE, coefficient);
            let scalars = parse_secret_nonce(&case[format!("{side}_sec_nonce")], key).unwrap();
            let signature = sign_with_scalars(secret_key, scalars, &values).unwrap();
            PartialCheck { values, key, nonce: parse_nonce(side), signature }
        });
        assert_eq!(verify_partial_signatures(&[local, remote]), [true, true]);
        assert_eq!(remote.signature.to_bytes(), decode_array(&case["remote_partial_sig"]));

        // The only witness element precedes the 4-byte lock time.
        let transaction = decode_hex(&case["expected_commitment_tx_hex"]);
        let signature =
            root_values.encode_signature(&output_key, (local.signature + remote.signature).0);
        assert_eq!(Some(&signature), transaction[..transaction.len() - 4].last_chunk());
    }
}
