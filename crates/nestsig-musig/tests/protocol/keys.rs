//! Encodings, enrollment and key derivation.

use std::collections::HashSet;

use nestsig_musig::*;

use crate::tree::*;

#[test]
fn encodings_round_trip_and_reject_invalid_values() {
    let Counterparty { key, nonce } = generate_counterparty(&mut create_rng(30));
    assert_eq!(PublicKey::from_uncompressed(&key.to_uncompressed()), Ok(key));
    assert_eq!(key.to_string().to_uppercase().parse(), Ok(key));
    assert_eq!(PublicNonce::from_uncompressed(&nonce.to_uncompressed()), Ok(nonce));

    assert_eq!("02".parse::<PublicKey>(), Err(Error::InvalidKeyText(2)));
    assert_eq!(PublicKey::from_uncompressed(&[0; 64]), Err(Error::InfiniteKey));
    assert!(matches!(PublicKey::from_uncompressed(&[1; 64]), Err(Error::InvalidPublicKey(_))));
    assert_eq!(PublicNonce::from_uncompressed(&[0; 128]), Err(Error::InfiniteNonce));
    assert!(matches!(PublicNonce::from_uncompressed(&[1; 128]), Err(Error::InvalidNonce(_))));
    for bytes in [[0; 32], [0xFF; 32]] {
        assert_eq!(SecretKey::from_bytes(&bytes).err(), Some(Error::InvalidSecretKey));
    }
}

#[test]
fn debug_output_omits_secrets() {
    let secret_key = generate_secret_key(&mut create_rng(31));
    assert_eq!(
        format!("{secret_key:?}"),
        format!("SecretKey {{ public_key: {:?}, .. }}", secret_key.public_key())
    );
    assert_eq!(format!("{:?}", SecretNonce::from_random_bytes(&mut [1; 32])), "SecretNonce(..)");
}

#[test]
fn group_key_ignores_order_and_rejects_duplicates() {
    let rng = &mut create_rng(32);
    let [first, second] = [(); 2].map(|()| generate_key(rng));
    assert_eq!(GroupKey::new([first, second]).unwrap(), GroupKey::new([second, first]).unwrap());
    assert_eq!(GroupKey::new([first, second, first]), Err(Error::DuplicateKey(first)));
    assert_eq!(GroupKey::new([]), Err(Error::TooFewChildren { minimum: 1, actual: 0 }));
}

#[test]
fn invalid_key_paths_are_rejected() {
    let rng = &mut create_rng(33);
    let [own, sibling, other] = [(); 3].map(|()| generate_key(rng));
    let group = GroupKey::new([own, sibling]).unwrap().key();
    let get_error = |levels: &[&[PublicKey]]| KeyPath::new(levels, own).err();
    assert_eq!(get_error(&[&[group, other], &[own, sibling]]), None);
    assert_eq!(get_error(&[]), Some(Error::InvalidDepth(0)));
    assert_eq!(get_error(&[&[own, sibling][..]; MAX_DEPTH + 1]), Some(Error::InvalidDepth(9)));
    assert_eq!(
        get_error(&[&[group], &[own, sibling]]),
        Some(Error::TooFewChildren { minimum: 2, actual: 1 })
    );
    assert_eq!(get_error(&[&[group, own], &[own, sibling]]), Some(Error::DuplicateKey(own)));
    assert_eq!(get_error(&[&[group, other]]), Some(Error::KeyNotInLevel { level: 0, key: own }));
    assert!(matches!(
        get_error(&[&[group, other], &[own]]),
        Some(Error::KeyNotInLevel { level: 0, .. })
    ));
}

#[test]
fn key_cache_distinguishes_every_tree_and_selector_field() {
    let rng = &mut create_rng(34);
    let trees = [(); 2].map(|()| Group::generate(rng, 1).key);
    let mut selectors = Vec::new();
    for counterparty in [None, Some(generate_counterparty(rng)), Some(generate_counterparty(rng))] {
        for channel in [None, Some(0), Some(1), Some(MAX_CHANNEL + 1)] {
            let merkle_roots = [0, 1].map(|byte| Some(Taproot::MerkleRoot([byte; 32])));
            let taproot_modes = [[None, Some(Taproot::Bip86)], merkle_roots].concat();
            selectors.extend(taproot_modes.into_iter().map(|taproot| KeySelector {
                channel,
                taproot,
                counterparty,
            }));
        }
    }
    let requests: Vec<_> = trees
        .iter()
        .flat_map(|tree| selectors.iter().map(move |selector| (tree, selector)))
        .collect();
    let [uncached, cached] = [(); 2].map(|()| -> Vec<Result<_>> {
        derive_keys(&requests).into_iter().map(|key| Ok(key?.public_key())).collect()
    });
    assert_eq!(uncached, cached);
    for ((_, selector), key) in std::iter::zip(&requests, &cached) {
        assert_eq!(key.err(), selector.validate().err());
    }
    assert_eq!(cached.iter().flatten().collect::<HashSet<_>>().len(), 2 * (3 + 2 + 2) * 4);
}

/// A busy top node switches to precomputed tables of its child keys, and a new one has none.
#[test]
fn funding_keys_of_a_busy_tree_equal_those_of_a_new_one() {
    let rng = &mut create_rng(36);
    let child_keys = [(); 3].map(|()| generate_key(rng));
    let (busy_top, counterparty) = (GroupKey::new(child_keys).unwrap(), generate_counterparty(rng));
    let selectors = (0..400).map(|channel| create_counterparty_selector(channel, counterparty));
    let selectors: Vec<_> = selectors.collect();
    let keys = derive_keys(&Vec::from_iter(selectors.iter().map(|item| (&busy_top, item))));
    for (channel, key) in std::iter::zip(0.., keys) {
        let expected = GroupKey::new(child_keys).unwrap().derive_funding_key(channel).unwrap();
        assert_eq!(key.unwrap().funding_key(), Some(expected));
        assert_eq!(busy_top.derive_funding_key(channel), Ok(expected));
    }
}
