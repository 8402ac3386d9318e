//! The path commitment check.

use nestsig_musig::*;

use crate::tree::*;

/// Also asserts that a group's check and a signer's derivation agree.
fn derive_values(input: SessionInput<'_>) -> Result<SessionValues> {
    let values = derive_sessions(&[input])[0];
    assert_eq!(check_nonce_path(&input).err(), values.err());
    values
}

fn run_depth_four_session(seed: u64) -> Transcript {
    let rng = &mut create_rng(seed);
    Group::generate(rng, 4).run_session(rng, KeySelector::default(), b"message")
}

/// The top level is the commitment's input, so a well-formed change to it starts another session
/// with an unrelated `B` and `c`. Every other change is rejected.
#[test]
fn every_altered_byte_is_rejected_or_changes_the_commitment() {
    let transcript = run_depth_four_session(10);
    let exchange = transcript.get_deepest_exchange();
    let top_digest_range = 128..transcript.top.nonce_path().len();
    let mut accepted_count = 0;
    for byte_index in 0..exchange.nonce_path.len() {
        let mut nonce_path = exchange.nonce_path.clone();
        nonce_path[byte_index] ^= 1 << (byte_index % 8);
        if let Ok(values) = derive_values(SessionInput {
            nonce_path: &nonce_path,
            ..transcript.get_input(exchange)
        }) {
            assert!(top_digest_range.contains(&byte_index), "byte {byte_index} is not checked");
            let (altered, original) = (values.to_bytes(), exchange.check.values.to_bytes());
            assert_ne!(altered[1..33], original[1..33], "B does not depend on byte {byte_index}");
            assert_ne!(altered[33..65], original[33..65], "c does not depend on byte {byte_index}");
            accepted_count += 1;
        }
    }
    assert_eq!(accepted_count, top_digest_range.len() - 32);
}

#[test]
fn lower_level_from_another_session_is_rejected() {
    let rng = &mut create_rng(11);
    let tree = Group::generate(rng, 2);
    let [first, second] = [(); 2].map(|()| tree.run_session(rng, KeySelector::default(), b""));
    let (exchange, other) = (first.get_deepest_exchange(), second.get_deepest_exchange());
    let start = first.top.nonce_path().len();
    let replacements = [
        (start..start + 64, &exchange.digest),
        (start + 64..start + 128, &exchange.digest),
        (start..other.nonce_path.len(), &other.digest),
    ];
    for (range, digest) in replacements {
        let mut nonce_path = exchange.nonce_path.clone();
        nonce_path[range.clone()].copy_from_slice(&other.nonce_path[range]);
        let result = derive_values(SessionInput {
            nonce_path: &nonce_path,
            digest,
            ..first.get_input(exchange)
        });
        assert!(matches!(result, Err(Error::DigestMismatch { level: 0, .. })), "{result:?}");
    }
}

#[test]
fn own_digest_at_another_index_is_rejected() {
    let rng = &mut create_rng(12);
    let transcript = Group::generate(rng, 1).run_session(rng, KeySelector::default(), b"");
    let exchange = &transcript.exchanges[0];
    let mut nonce_path = exchange.nonce_path.clone();
    nonce_path[128..].rotate_right(32);
    let result =
        derive_values(SessionInput { nonce_path: &nonce_path, ..transcript.get_input(exchange) });
    assert_eq!(result, Err(Error::DigestMismatch { level: 0, index: 0 }));
}

#[test]
fn path_for_another_nonce_is_rejected() {
    let transcript = run_depth_four_session(13);
    let input = transcript.get_input(transcript.get_deepest_exchange());
    let result = derive_values(SessionInput { digest: &[1; 32], ..input });
    assert!(matches!(result, Err(Error::DigestMismatch { level: 3, .. })), "{result:?}");
}

#[test]
fn every_other_path_size_is_rejected() {
    let transcript = run_depth_four_session(14);
    let input = transcript.get_input(transcript.get_deepest_exchange());
    let (expected, bytes) = (input.nonce_path.len(), input.nonce_path.repeat(2));
    let compact_size = PathEncoding::Compact.get_path_size(input.key_path);
    for actual in (0..bytes.len()).filter(|&size| size != expected && size != compact_size) {
        let result = derive_values(SessionInput { nonce_path: &bytes[..actual], ..input });
        assert_eq!(result, Err(Error::NoncePathSize { expected, actual }));
    }
}

#[test]
fn committed_group_nonce_at_infinity_is_rejected() {
    let rng = &mut create_rng(15);
    let transcript = Group::generate(rng, 2).run_session(rng, KeySelector::default(), b"");
    let input = transcript.get_input(transcript.get_deepest_exchange());
    for is_infinity in [[false, false], [true, false], [false, true]] {
        let points = is_infinity.map(|is_infinity| (!is_infinity).then(|| generate_key(rng)));
        let uncompressed =
            points.map(|point| point.map_or([0; 64], |point| point.to_uncompressed()));
        let compressed = points.map(|point| point.map_or([0; 33], |point| point.to_bytes()));
        let mut nonce_path = input.nonce_path.to_vec();
        let (top_level, level) = nonce_path.split_at_mut(transcript.top.nonce_path().len());
        level[..128].copy_from_slice(uncompressed.as_flattened());
        let digest = compute_tagged_hash(
            "nestsig/group-digest",
            &[compressed.as_flattened(), &level[128..]],
        );
        top_level[128..].as_chunks_mut().0.fill(digest);
        let expected = is_infinity.contains(&true).then_some(Error::InvalidPathNonce { level: 1 });
        assert_eq!(
            derive_values(SessionInput { nonce_path: &nonce_path, ..input }).err(),
            expected
        );
    }
}

#[test]
fn invalid_selector_is_rejected() {
    let transcript = run_depth_four_session(16);
    let input = transcript.get_input(transcript.get_deepest_exchange());
    let selector = &KeySelector { channel: Some(1 << 31), ..KeySelector::default() };
    assert_eq!(
        derive_values(SessionInput { selector, ..input }),
        Err(Error::ChannelOutOfRange(1 << 31))
    );
    let counterparty = Some(generate_counterparty(&mut create_rng(17)));
    let selector = &KeySelector { counterparty, ..KeySelector::default() };
    assert_eq!(
        derive_values(SessionInput { selector, ..input }),
        Err(Error::CounterpartyWithoutChannel)
    );
}
