//! BIP-327 and BIP-328. `DeterministicSign` is not implemented, so its vectors are not used.

use nestsig_curve::multiply_generator_secret;

use super::*;
use crate::signer::{derive_nonce_scalars, sign_with_scalars};
use crate::tweak::encode_xpub;
use crate::{
    KeyPath, PartialCheck, PartialSignature, SecretKey, SecretNonce, SessionValues,
    verify_partial_signatures, verify_signature,
};

fn parse_entries<const SIZE: usize, T>(
    pool: &Value,
    indices: &Value,
    parse: fn(&[u8; SIZE]) -> Result<T>,
    kind: &str,
) -> Result<Vec<T>, Failure> {
    let entries = select_entries(pool, indices).into_iter().enumerate();
    entries.map(|(index, entry)| parse_contribution(entry, parse, kind, index)).collect()
}

fn parse_keys(file: &Value, case: &Value) -> Result<Vec<PublicKey>, Failure> {
    parse_entries(&file["pubkeys"], &case["key_indices"], PublicKey::from_bytes, "pubkey")
}

fn parse_nonces(file: &Value, indices: &Value) -> Result<Vec<PublicNonce>, Failure> {
    parse_entries(&file["pnonces"], indices, PublicNonce::from_bytes, "pubnonce")
}

fn parse_key_array(keys: &Value) -> Vec<PublicKey> {
    get_array(keys).iter().map(|key| key.as_str().unwrap().parse().unwrap()).collect()
}

fn derive_case_key(file: &Value, case: &Value) -> Result<SessionKey, Failure> {
    let tweaks = select_entries(&file["tweaks"], &case["tweak_indices"]);
    tweak_key(aggregate_keys(&parse_keys(file, case)?).key, tweaks, &case["is_xonly"])
}

/// Returns a field that is either shared by the file or selected from a pool by the case.
fn get_field<'a>(file: &'a Value, case: &Value, name: &str) -> &'a Value {
    let index = case.get(format!("{name}_index")).map_or(0, get_index);
    file.get(name).unwrap_or(&file[format!("{name}s")][index])
}

fn derive_signer_values(
    file: &Value,
    case: &Value,
    nonce: InternalNonce,
    signer_key: PublicKey,
) -> Result<SessionValues, Failure> {
    let key = derive_case_key(file, case)?;
    let coefficient =
        aggregate_keys(&parse_keys(file, case)?).coefficients.compute_coefficient(&signer_key);
    let root_values = compute_root_values(&key, nonce, &decode_hex(get_field(file, case, "msg")));
    Ok(root_values.get_participant_values(&key, Scalar::ONE, coefficient))
}

fn sign_case(file: &Value, case: &Value) -> Result<PartialSignature, Failure> {
    let secret_key = SecretKey::from_bytes(&decode_array(&file["sk"]))?;
    let nonce = parse_contribution(
        get_field(file, case, "aggnonce"),
        parse_internal_nonce,
        "aggnonce",
        (),
    )?;
    let values = derive_signer_values(file, case, nonce, secret_key.public_key())?;
    let scalars = parse_secret_nonce(get_field(file, case, "secnonce"), secret_key.public_key())?;
    Ok(sign_with_scalars(&secret_key, scalars, &values)?)
}

fn verify_case(file: &Value, case: &Value, signature: &Value) -> Result<bool, Failure> {
    let signer_index = get_index(&case["signer_index"]);
    let nonces = parse_nonces(file, &case["nonce_indices"])?;
    let key = parse_keys(file, case)?[signer_index];
    let values = derive_signer_values(file, case, aggregate_nonces(&nonces), key)?;
    Ok(PartialSignature::from_bytes(&decode_array(signature)).is_ok_and(|signature| {
        verify_partial_signatures(&[PartialCheck {
            values,
            key,
            nonce: nonces[signer_index],
            signature,
        }])[0]
    }))
}

#[test_with::env(NESTSIG_VECTORS_DIR)]
#[test]
fn key_order_matches_bip327() {
    let file = read_json("bip327-1.0.5/key_sort_vectors.json");
    let mut keys = parse_key_array(&file["pubkeys"]);
    assert_eq!(keys.len(), 6);
    keys.sort();
    assert_eq!(keys, parse_key_array(&file["sorted_pubkeys"]));
}

#[test_with::env(NESTSIG_VECTORS_DIR)]
#[test]
fn key_aggregation_matches_bip327() {
    let file = read_json("bip327-1.0.5/key_agg_vectors.json");
    for case in get_cases(&file, "valid_test_cases", 5) {
        let key = derive_case_key(&file, case).unwrap().public_key();
        assert_eq!(key.to_x_only_bytes(), decode_array(&case["expected"]), "{case}");
    }
    for case in get_cases(&file, "error_test_cases", 5) {
        assert_failure(derive_case_key(&file, case), case);
    }
}

#[test_with::env(NESTSIG_VECTORS_DIR)]
#[test]
fn nonce_generation_matches_bip327() {
    let file = read_json("bip327-1.0.5/nonce_gen_vectors.json");
    for case in get_cases(&file, "test_cases", 7) {
        let decode_optional = |name| case[name].is_string().then(|| decode_hex(&case[name]));
        let mut seed = decode_array(&case["rand_"]);
        if case["sk"].is_string() {
            let secret_key = SecretKey::from_bytes(&decode_array(&case["sk"])).unwrap();
            seed = *SecretNonce::from_random_bytes(&mut seed).derive_seed(&secret_key).unwrap();
        }
        let aggregate_key = decode_optional("aggpk").unwrap_or_default();
        let prefixed_message = decode_optional("msg").map_or(vec![0], |message| {
            [&[1][..], &(message.len() as u64).to_be_bytes(), &message].concat()
        });
        let key_and_message =
            [vec![aggregate_key.len() as u8], aggregate_key, prefixed_message].concat();
        let key = PublicKey::from_bytes(&decode_array(&case["pk"])).unwrap();
        let extra_in = decode_optional("extra_in").unwrap_or_default();

        let scalars = derive_nonce_scalars(&seed, &key, &key_and_message, &extra_in).unwrap();
        assert_eq!(scalars, parse_secret_nonce(&case["expected_secnonce"], key).unwrap(), "{case}");
        let nonce =
            PublicNonce::from_points(multiply_generator_secret(&*scalars).try_into().unwrap());
        assert_eq!(nonce.unwrap().to_bytes(), decode_array(&case["expected_pubnonce"]), "{case}");
    }
}

#[test_with::env(NESTSIG_VECTORS_DIR)]
#[test]
fn nonce_aggregation_matches_bip327() {
    let file = read_json("bip327-1.0.5/nonce_agg_vectors.json");
    for case in get_cases(&file, "valid_test_cases", 2) {
        let sum = aggregate_nonces(&parse_nonces(&file, &case["pnonce_indices"]).unwrap());
        assert_eq!(sum.to_bytes(), decode_array(&case["expected"]), "{case}");
    }
    for case in get_cases(&file, "error_test_cases", 3) {
        assert_failure(parse_nonces(&file, &case["pnonce_indices"]), case);
    }
}

fn assert_valid_signing_cases(file: &Value, expected_count: usize) {
    for case in get_cases(file, "valid_test_cases", expected_count) {
        assert_eq!(
            sign_case(file, case).unwrap().to_bytes(),
            decode_array(&case["expected"]),
            "{case}"
        );
        assert_eq!(verify_case(file, case, &case["expected"]), Ok(true), "{case}");
    }
}

#[test_with::env(NESTSIG_VECTORS_DIR)]
#[test]
fn signing_and_verification_match_bip327() {
    let file = read_json("bip327-1.0.5/sign_verify_vectors.json");
    assert_valid_signing_cases(&file, 7);

    // Membership of the signer's key is checked once, at enrollment.
    let (membership_case, error_cases) =
        get_cases(&file, "sign_error_test_cases", 11).split_first().unwrap();
    let key = SecretKey::from_bytes(&decode_array(&file["sk"])).unwrap().public_key();
    let key_path = KeyPath::new(&[parse_keys(&file, membership_case).unwrap()], key);
    assert_eq!(key_path, Err(Error::KeyNotInLevel { level: 0, key }));

    for case in error_cases {
        assert_failure(sign_case(&file, case), case);
    }
    for case in get_cases(&file, "verify_fail_test_cases", 3) {
        assert_eq!(verify_case(&file, case, &case["sig"]), Ok(false), "{case}");
    }
    for case in get_cases(&file, "verify_error_test_cases", 2) {
        assert_failure(verify_case(&file, case, &case["sig"]), case);
    }
}

#[test_with::env(NESTSIG_VECTORS_DIR)]
#[test]
fn tweaked_signing_matches_bip327() {
    let file = read_json("bip327-1.0.5/tweak_vectors.json");
    assert_valid_signing_cases(&file, 6);
    for case in get_cases(&file, "error_test_cases", 1) {
        assert_failure(sign_case(&file, case), case);
    }
}

#[test_with::env(NESTSIG_VECTORS_DIR)]
#[test]
fn signature_aggregation_matches_bip327() {
    let file = read_json("bip327-1.0.5/sig_agg_vectors.json");
    let parse_signatures = |case: &Value| {
        parse_entries(&file["psigs"], &case["psig_indices"], PartialSignature::from_bytes, "psig")
    };
    let message = decode_hex(&file["msg"]);
    for case in get_cases(&file, "valid_test_cases", 6) {
        let key = derive_case_key(&file, case).unwrap();
        let nonce = aggregate_nonces(&parse_nonces(&file, &case["nonce_indices"]).unwrap());
        assert_eq!(nonce.to_bytes(), decode_array(&case["aggnonce"]), "{case}");
        let sum: PartialSignature = parse_signatures(case).unwrap().iter().sum();
        let signature = compute_root_values(&key, nonce, &message).encode_signature(&key, sum.0);
        assert_eq!(signature, decode_array(&case["expected"]), "{case}");
        verify_signature(&key.public_key().to_x_only_bytes(), &message, &signature).unwrap();
    }
    for case in get_cases(&file, "error_test_cases", 1) {
        assert_failure(parse_signatures(case), case);
    }
}

#[test_with::env(NESTSIG_VECTORS_DIR)]
#[test]
fn xpub_matches_bip328() {
    let file = read_json("bip328/vectors.json");
    assert_eq!(get_array(&file).len(), 3);
    for case in get_array(&file) {
        let key = aggregate_keys(&parse_key_array(&case["keys"])).key;
        assert_eq!(key.to_bytes(), decode_array(&case["aggregate_pubkey"]), "{case}");
        assert_eq!(encode_xpub(&key), case["xpub"], "{case}");
    }
}
