use bitcoin::secp256k1::constants::{GENERATOR_X, GENERATOR_Y};

use super::*;

/// Returns a version 2 PSBT with one input and one output. `fields` are inserted by map index.
fn build_version_2(fields: &[(usize, &[u8], &[u8])]) -> Vec<u8> {
    let required_fields: [(usize, &[u8], &[u8]); 8] = [
        (0, &[GLOBAL_VERSION], &[2, 0, 0, 0]),
        (0, &[GLOBAL_TX_VERSION], &[2, 0, 0, 0]),
        (0, &[GLOBAL_INPUT_COUNT], &[1]),
        (0, &[GLOBAL_OUTPUT_COUNT], &[1]),
        (1, &[IN_PREVIOUS_TXID], &[7; 32]),
        (1, &[IN_OUTPUT_INDEX], &[0; 4]),
        (2, &[OUT_AMOUNT], &[0; 8]),
        (2, &[OUT_SCRIPT], &[0x51]),
    ];
    let mut maps = [(); 3].map(|()| FieldMap(BTreeMap::new()));
    for &(index, key, value) in required_fields.iter().chain(fields) {
        maps[index].0.insert(key.into(), value.into());
    }
    [MAGIC, &maps.map(|map| map.encode()).concat()].concat()
}

fn build_both_versions() -> [Vec<u8>; 2] {
    let transaction = VersionedPsbt::parse(build_version_2(&[])).unwrap().psbt.unsigned_tx;
    [Psbt::from_unsigned_tx(transaction).unwrap().serialize(), build_version_2(&[])]
}

fn assert_refused(bytes: Vec<u8>, expected: &str) {
    let message = format!("{:#}", VersionedPsbt::parse(bytes).err().expect(expected));
    assert!(message.contains(expected), "{message}");
}

#[test]
fn files_are_read_as_wallets_save_them() {
    for psbt in build_both_versions() {
        let text = BASE64_STANDARD.encode(&psbt);
        for file in [
            [&psbt[..], b"\n"].concat(),
            format!("\u{feff}{}\r\n{}\r\n", &text[..64], &text[64..]).into_bytes(),
            format!("\n{}\n\n", hex::encode_upper(&psbt)).into_bytes(),
        ] {
            assert_eq!(VersionedPsbt::parse(file).unwrap().serialize().unwrap(), psbt);
        }
    }
}

#[test]
fn leaves_of_an_output_tree_keep_their_order() {
    const OUT_TAP_TREE: u8 = 0x06;
    for scripts in [[0x51, 0x52], [0x52, 0x51]] {
        let leaves = scripts.map(|script| [1, 0xc0, 1, script]).concat();
        let bytes = build_version_2(&[(2, &[OUT_TAP_TREE], &leaves)]);
        assert_eq!(VersionedPsbt::parse(bytes.clone()).unwrap().serialize().unwrap(), bytes);
    }
}

#[test]
fn uncompressed_key_of_an_unsigned_input_is_preserved() {
    const IN_BIP32_DERIVATION: u8 = 0x06;
    let key = [&[IN_BIP32_DERIVATION, 4][..], &GENERATOR_X, &GENERATOR_Y].concat();
    let bytes = build_version_2(&[(1, &key, &[0; 4])]);
    assert_eq!(VersionedPsbt::parse(bytes.clone()).unwrap().serialize().unwrap(), bytes);
}

#[test]
fn trailing_data_is_refused() {
    for psbt in build_both_versions() {
        for suffix in [&psbt[..], &[0], b"\n\0"] {
            let bytes = [&psbt, suffix].concat();
            for file in [hex::encode(&bytes).into(), BASE64_STANDARD.encode(&bytes).into(), bytes] {
                assert_refused(file, "trailing data");
            }
        }
    }
}

#[test]
fn ambiguous_version_2_fields_are_refused() {
    let cases: [(usize, &[u8], &[u8], &str); 6] = [
        (0, &[GLOBAL_OUTPUT_COUNT], &[0], "trailing data"),
        (0, &[GLOBAL_TX_MODIFIABLE], &[3, 0], "invalid field of type 0x06"),
        (1, &[IN_SEQUENCE, 1], &[0; 4], "input 0: a field of type 0x10 must not have key data"),
        (1, &[0xfd, IN_SEQUENCE, 0], &[0; 4], "minimal CompactSize"),
        (1, &[IN_REQUIRED_HEIGHT_LOCKTIME], &[0; 4], "height of at least 1"),
        (2, &[OUT_AMOUNT], &[0xff; 8], "at least 0, got -1"),
    ];
    for (index, key, value, expected) in cases {
        assert_refused(build_version_2(&[(index, key, value)]), expected);
    }
}

#[test_with::env(NESTSIG_VECTORS_DIR)]
#[test]
fn exactly_the_invalid_vectors_are_refused() {
    let directory = Path::new(option_env!("NESTSIG_VECTORS_DIR").unwrap_or_default());
    for (name, expected_count) in [("bip174", 34), ("bip370", 48), ("bip371", 17), ("bip373", 24)] {
        let text = std::fs::read_to_string(directory.join(format!("psbt/{name}.json"))).unwrap();
        let vectors: Vec<serde_json::Value> = serde_json::from_str(&text).unwrap();
        assert_eq!(vectors.len(), expected_count);
        for vector in vectors {
            let [section, case, text] =
                ["section", "case", "base64"].map(|field| vector[field].as_str().unwrap());
            // Inputs with incompatible lock times describe no transaction.
            let is_invalid = section.contains("invalid") || section.contains("cannot be computed");
            let error = VersionedPsbt::parse(text.into()).err();
            assert_eq!(error.is_some(), is_invalid, "{name}: {section} {case}: {error:?}");
        }
    }
}
