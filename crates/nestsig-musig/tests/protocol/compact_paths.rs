//! The compact encoding of nonce paths.

use nestsig_musig::PathEncoding::{Compact, Full};
use nestsig_musig::*;
use rand::RngExt;

use crate::tree::*;

fn convert_path(input: SessionInput<'_>, encoding: PathEncoding) -> Result<Vec<u8>> {
    convert_nonce_paths(&[(input, encoding)], 0).remove(0)
}

fn run_random_session(seed: u64, depth: usize) -> Transcript {
    let rng = &mut create_rng(seed);
    let selector = generate_selector(rng);
    Group::generate(rng, depth).run_session(rng, selector, b"message")
}

/// One batch has both encodings, all depths, and paths of a wrong size.
#[test]
fn both_encodings_give_the_same_values_and_convert_to_each_other() {
    for depth in 1..=MAX_DEPTH {
        let transcript = run_random_session(depth as u64, depth);
        let compact_paths = Vec::from_iter(
            (transcript.exchanges.iter())
                .map(|exchange| convert_path(transcript.get_input(exchange), Compact).unwrap()),
        );
        let (mut inputs, mut expected_values, mut expected_paths) = (vec![], vec![], vec![]);
        for (exchange, compact_path) in transcript.exchanges.iter().zip(&compact_paths) {
            let full = transcript.get_input(exchange);
            let error = Error::NoncePathSize { expected: full.nonce_path.len(), actual: 0 };
            inputs.extend([
                SessionInput { nonce_path: compact_path, ..full },
                SessionInput { nonce_path: &[], ..full },
                full,
            ]);
            expected_values.extend([
                Ok(exchange.check.values),
                Err(error),
                Ok(exchange.check.values),
            ]);
            expected_paths.extend([Ok([full.nonce_path, compact_path]), Err(error)]);
            expected_paths.push(Ok([full.nonce_path, compact_path]));
        }
        assert_eq!(derive_sessions(&inputs), expected_values, "depth {depth}");
        for (index, encoding) in [Full, Compact].into_iter().enumerate() {
            let items = Vec::from_iter(inputs.iter().map(|input| (*input, encoding)));
            let expected =
                expected_paths.iter().map(|paths| paths.map(|paths| paths[index].to_vec()));
            assert_eq!(convert_nonce_paths(&items, 0), Vec::from_iter(expected), "depth {depth}");
        }
    }
}

#[test]
fn layout_is_as_documented() {
    let transcript = run_random_session(20, 2);
    let input = transcript.get_input(transcript.get_deepest_exchange());
    let (top_level, group_level) = input.nonce_path.split_at(transcript.top.nonce_path().len());
    let encode_differences = |digests: &[u8]| {
        let (first, others) = digests.split_at(32);
        Vec::from_iter(others.iter().zip(first.iter().cycle()).map(|(byte, mask)| byte ^ mask))
    };
    let group_sum = PublicNonce::from_uncompressed(group_level[..128].try_into().unwrap()).unwrap();
    let expected = [
        &top_level[..128],
        &encode_differences(&top_level[128..]),
        &group_sum.to_bytes(),
        &encode_differences(&group_level[128..]),
    ];
    assert_eq!(convert_path(input, Compact).unwrap(), expected.concat());
}

/// No digest is compared, so the commitment `t` must depend on every byte and on the own digest.
#[test]
fn every_altered_bit_is_rejected_or_changes_the_commitment() {
    let transcript = run_random_session(21, 4);
    let exchange = transcript.get_deepest_exchange();
    let input = transcript.get_input(exchange);
    let original = [&convert_path(input, Compact).unwrap()[..], input.digest].concat();
    let mut rejected_count = 0;
    for bit_index in 0..8 * original.len() {
        let mut bytes = original.clone();
        bytes[bit_index / 8] ^= 1 << (bit_index % 8);
        let (nonce_path, digest) = bytes.split_last_chunk().unwrap();
        let Ok(values) = derive_sessions(&[SessionInput { nonce_path, digest, ..input }])[0] else {
            rejected_count += 1;
            continue;
        };
        let (altered, valid) = (values.to_bytes(), exchange.check.values.to_bytes());
        assert_ne!(altered[1..33], valid[1..33], "B does not depend on bit {bit_index}");
        assert_ne!(altered[33..65], valid[33..65], "c does not depend on bit {bit_index}");
    }
    // The top node's sum, and 7 bits in the prefix of each of the 6 compressed points.
    assert_eq!(rejected_count, 8 * 128 + 7 * 6);
}

/// A child that takes only full paths therefore accepts whatever its group forwards, with the same values.
#[test]
fn altered_path_expands_to_an_equivalent_one_unless_a_point_is_invalid() {
    let (transcript, rng) = (run_random_session(22, 4), &mut create_rng(23));
    let input = transcript.get_input(transcript.get_deepest_exchange());
    let original = convert_path(input, Compact).unwrap();
    let (mut expanded_count, mut off_curve_count) = (0, 0);
    for _ in 0..500 {
        let mut nonce_path = original.clone();
        nonce_path[rng.random_range(0..original.len())] = rng.random();
        let compact = SessionInput { nonce_path: &nonce_path, ..input };
        match (derive_sessions(&[compact])[0], convert_path(compact, Full)) {
            (Ok(values), Ok(full_path)) => {
                let full = SessionInput { nonce_path: &full_path, ..input };
                assert_eq!(derive_sessions(&[full]), [Ok(values)]);
                expanded_count += 1;
            }
            (Ok(_), Err(error)) => {
                assert!(matches!(error, Error::InvalidPathNonce { level: 1..=3 }), "{error}");
                off_curve_count += 1;
            }
            (Err(_), _) => {}
        }
    }
    assert!(expanded_count > 100 && off_curve_count > 50, "{expanded_count}, {off_curve_count}");
}

#[test]
fn group_nonce_at_infinity_is_rejected() {
    let transcript = run_random_session(24, 2);
    let input = transcript.get_input(transcript.get_deepest_exchange());
    for point_index in 0..2 {
        let mut nonce_path = convert_path(input, Compact).unwrap();
        nonce_path[transcript.top.nonce_path().len() - 32 + 33 * point_index..][..33].fill(0);
        let result = check_nonce_path(&SessionInput { nonce_path: &nonce_path, ..input });
        assert_eq!(result, Err(Error::InvalidPathNonce { level: 1 }));
    }
}
