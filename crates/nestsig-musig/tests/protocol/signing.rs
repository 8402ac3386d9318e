//! Complete sessions.

use std::collections::HashSet;

use nestsig_musig::*;
use rand::RngExt;

use crate::tree::*;

fn assert_valid_signature(tree: &Group, transcript: &Transcript) {
    let signature = transcript.top.complete_signature(transcript.sum, &transcript.message).unwrap();
    let key = tree.key.derive_key(&transcript.selector).unwrap().to_x_only_bytes();
    let key = secp256k1::XOnlyPublicKey::from_byte_array(key).unwrap();
    key.verify(&transcript.message, &secp256k1::schnorr::Signature::from_byte_array(signature))
        .unwrap();
    let checks: Vec<_> = transcript.exchanges.iter().map(|exchange| exchange.check).collect();
    assert_eq!(verify_partial_signatures(&checks), vec![true; checks.len()]);
}

#[test]
fn random_trees_sign_at_every_depth_and_message_size() {
    let rng = &mut create_rng(1);
    for depth in 1..=MAX_DEPTH {
        for message_size in [0, 1, 31, 32, 33, 64, 1000, 4096] {
            let tree = Group::generate(rng, depth);
            let message: Vec<u8> = (0..message_size).map(|_| rng.random()).collect();
            let selector = generate_selector(rng);
            let transcript = tree.run_session(rng, selector, &message);
            assert_eq!(transcript.get_deepest_exchange().key_path.depth(), depth);
            assert_valid_signature(&tree, &transcript);
        }
    }
}

#[test]
fn every_parity_combination_signs() {
    let rng = &mut create_rng(2);
    let mut combinations = HashSet::new();
    for channel in 0..4096 {
        let tree = Group::generate(rng, 2);
        let channel_selector = KeySelector { channel: Some(channel), ..KeySelector::default() };
        let selector = KeySelector { taproot: Some(Taproot::Bip86), ..channel_selector };
        let transcript = tree.run_session(rng, selector, b"parity");
        assert_valid_signature(&tree, &transcript);
        let key_path = &transcript.get_deepest_exchange().key_path;
        let keys = [
            key_path.own_key(),
            key_path.parent_key(),
            key_path.tree_key(),
            tree.key.derive_key(&channel_selector).unwrap(),
            tree.key.derive_key(&selector).unwrap(),
        ];
        combinations.insert((keys.map(has_odd_y), transcript.has_odd_final_nonce()));
        if combinations.len() == 64 {
            return;
        }
    }
    panic!("{} parity combinations occurred, expected 64", combinations.len());
}

/// Fixes the hash tags and input orders of nestsig's additions. The expected values come from a
/// separate Python implementation of the protocol.
#[test]
fn fixed_inputs_give_known_signatures() {
    let create_key = |byte| SecretKey::from_bytes(&[byte; 32]).unwrap();
    let create_signer = |byte| Node::Signer(create_key(byte));
    let inner = Node::Group(Group::new(vec![create_signer(3), create_signer(4)]));
    let tree =
        Group::new(vec![create_signer(1), Node::Group(Group::new(vec![create_signer(2), inner]))]);
    let nonces = tree.run_round_one(&mut |key| key.to_x_only_bytes());

    let selector = KeySelector {
        channel: Some(7),
        taproot: Some(Taproot::MerkleRoot([9; 32])),
        counterparty: None,
    };
    let transcript = tree.run_round_two(&nonces, selector, b"nestsig");
    assert_eq!(
        hex::encode(transcript.top.complete_signature(transcript.sum, b"nestsig").unwrap()),
        "0772b9a932de45325ac38988efdae5cd2d079e91a5d43a0bc132fb916cc67c60\
         4bb83405e2b53872745232d9ee4a20ef851f7758692d6cc304f7847e0999a525"
    );

    let [key, r1, r2] = [5, 6, 7].map(|byte| create_key(byte).public_key());
    let selector =
        create_counterparty_selector(7, Counterparty { key, nonce: create_nonce([r1, r2]) });
    let transcript = tree.run_round_two(&nonces, selector, b"nestsig");
    assert_eq!(
        hex::encode(transcript.top.complete_partial_signature(transcript.sum).unwrap().to_bytes()),
        "3b8a52da6f5a9467efd654a1fad53d26b5c14182b0d724640741a0317cb52e6a"
    );
}

#[test]
fn mixed_batches_match_single_calls() {
    let rng = &mut create_rng(3);
    let sessions: Vec<_> = (0..40)
        .map(|index| {
            let tree = Group::generate(rng, 1 + index % 3);
            let selector = match rng.random() {
                true => generate_selector(rng),
                false => create_counterparty_selector(5, generate_counterparty(rng)),
            };
            let nonces = tree.run_round_one(&mut |_| rng.random());
            let transcript = tree.run_round_two(&nonces, selector, &[index as u8]);
            let key = derive_keys(&[(&tree.key, &selector)]).remove(0).unwrap();
            (tree, key, nonces, transcript)
        })
        .collect();

    let (mut inputs, mut top_inputs) = (Vec::new(), Vec::new());
    for (index, (tree, key, nonces, transcript)) in sessions.iter().enumerate() {
        let mut input = transcript.get_input(transcript.get_deepest_exchange());
        let mut contributions = &nonces.contributions[..];
        if index % 5 == 0 {
            (input.nonce_path, contributions) = (&[], &[]);
        }
        inputs.push(input);
        let SessionInput { selector, message, .. } = input;
        top_inputs.push(TopInput { group_key: &tree.key, key, selector, message, contributions });
    }
    let (values, tops) = (derive_sessions(&inputs), begin_top_sessions(&top_inputs));
    for (index, (.., transcript)) in sessions.iter().enumerate() {
        if index % 5 == 0 {
            assert!(matches!(values[index], Err(Error::NoncePathSize { actual: 0, .. })));
            assert!(matches!(tops[index], Err(Error::ContributionCount { actual: 0, .. })));
        } else {
            assert_eq!(values[index], Ok(transcript.get_deepest_exchange().check.values));
            let top = tops[index].as_ref().unwrap();
            assert_eq!(top.child_values(0), transcript.top.child_values(0));
            assert_eq!(top.public_nonce(), transcript.top.public_nonce());
        }
    }
}

#[test]
fn empty_batches_give_empty_results() {
    let secret_key = generate_secret_key(&mut create_rng(4));
    assert!(generate_nonces(&secret_key, &[]).is_empty());
    assert!(
        aggregate_contributions(
            &GroupKey::new([secret_key.public_key()]).unwrap(),
            &[] as &[&[nestsig_musig::Contribution]]
        )
        .is_empty()
    );
    assert!(compute_funding_nonces(&[]).is_empty());
    assert!(derive_sessions(&[]).is_empty());
    assert!(begin_top_sessions(&[]).is_empty());
    assert!(verify_partial_signatures(&[]).is_empty());
}

#[test]
fn nonce_sum_at_infinity_is_accepted_only_at_the_root() {
    let rng = &mut create_rng(5);
    let tree = Group::new((0..2).map(|_| Node::Signer(generate_secret_key(rng))).collect());
    for flags in [[true, false], [false, true], [true, true]] {
        let mut nonces = tree.run_round_one(&mut |_| rng.random());
        let valid_contributions = nonces.contributions.clone();
        nonces.contributions[1].nonce = negate_points(nonces.contributions[0].nonce, flags);

        let group_nonces =
            aggregate_contributions(&tree.key, &[&nonces.contributions, &valid_contributions]);
        assert!(matches!(group_nonces[..], [Err(Error::InfiniteNonce), Ok(_)]));

        // As in BIP-327, the session continues, and identifies the child that caused the infinity.
        let transcript = tree.run_round_two(&nonces, KeySelector::default(), b"");
        let checks: Vec<_> = transcript.exchanges.iter().map(|exchange| exchange.check).collect();
        assert_eq!(verify_partial_signatures(&checks), [true, false]);
        assert_eq!(
            transcript.top.complete_signature(transcript.sum, b""),
            Err(Error::InvalidSignature)
        );

        // With a counterparty, the path commitment makes only the first point finite.
        let selector = &create_counterparty_selector(0, generate_counterparty(rng));
        let input = SessionInput { selector, ..transcript.get_input(&transcript.exchanges[0]) };
        let path_error = flags[1].then_some(Error::InvalidPathNonce { level: 0 });
        assert_eq!(check_nonce_path(&input).err(), path_error);
        assert_eq!(derive_sessions(&[input])[0].err(), path_error);
        let top_error = flags[1].then_some(Error::InfiniteNonce);
        assert_eq!(tree.begin_session(&nonces.contributions, selector, b"").err(), top_error);
        assert_eq!(
            compute_funding_nonces(&[(&tree.key, 0, &nonces.contributions)])[0].err(),
            top_error
        );
    }
}

#[test]
fn top_session_rejects_wrong_sums_messages_and_modes() {
    let rng = &mut create_rng(6);
    let tree = Group::generate(rng, 2);
    let Transcript { top, sum, .. } = tree.run_session(rng, KeySelector::default(), b"message");
    assert_eq!(top.complete_signature(sum + sum, b"message"), Err(Error::InvalidSignature));
    assert_eq!(top.complete_signature(sum, b"other"), Err(Error::InvalidSignature));
    assert_eq!(top.complete_partial_signature(sum), Err(Error::MissingCounterparty));
    assert!(!top.verify_counterparty(sum));

    let selector = create_counterparty_selector(1, generate_counterparty(rng));
    let Transcript { top, sum, .. } = tree.run_session(rng, selector, b"message");
    let ours = top.complete_partial_signature(sum).unwrap();
    assert_eq!(top.complete_partial_signature(sum + sum), Err(Error::InvalidPartialSignature));
    assert_eq!(top.complete_signature(sum, b"message"), Err(Error::UnexpectedCounterparty));
    let key = tree.key.derive_key(&selector).unwrap().to_x_only_bytes();
    let signature = combine_signatures(&top.prepare_combination(ours), ours, &key, b"message");
    assert_eq!(signature, Err(Error::InvalidSignature));
    assert!(!top.verify_counterparty(ours));
}

#[test]
fn secret_nonce_slot_is_rejected_after_take() {
    let rng = &mut create_rng(7);
    let secret_key = generate_secret_key(rng);
    let values =
        Group::generate(rng, 1).run_session(rng, KeySelector::default(), b"").top.child_values(0);
    let mut bytes = rng.random();
    let mut slot = SecretNonce::from_random_bytes(&mut bytes);
    assert_eq!(bytes, [0; 32]);

    let secret_nonce = slot.take();
    let inputs =
        [&slot, &secret_nonce].map(|secret_nonce| NonceInput { secret_nonce, extra_in: b"" });
    assert!(matches!(
        generate_nonces(&secret_key, &inputs)[..],
        [Err(Error::InvalidSecretNonce), Ok(_)]
    ));
    assert!(sign(&secret_key, secret_nonce, b"", &values).is_ok());
    assert_eq!(sign(&secret_key, slot.take(), b"", &values), Err(Error::InvalidSecretNonce));
}

#[test]
fn repeated_randomness_gives_distinct_nonces_for_distinct_extra_in_or_keys() {
    let rng = &mut create_rng(8);
    let secret_nonce = &SecretNonce::from_random_bytes(&mut rng.random());
    let inputs = [b"0", b"1"].map(|extra_in| NonceInput { secret_nonce, extra_in });
    let contributions: Vec<_> = (0..2)
        .flat_map(|_| generate_nonces(&generate_secret_key(rng), &inputs))
        .flatten()
        .collect();
    assert_eq!(contributions.iter().map(|item| item.nonce).collect::<HashSet<_>>().len(), 4);
    assert_eq!(contributions.iter().map(|item| item.digest).collect::<HashSet<_>>().len(), 4);
}
