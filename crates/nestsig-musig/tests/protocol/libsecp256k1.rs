//! Agreement with libsecp256k1's MuSig2 module, as a signer at depth 1 and as a counterparty.

use std::collections::HashSet;
use std::iter::zip;

use hmac::{Hmac, KeyInit, Mac};
use nestsig_musig::*;
use rand::RngExt;
use secp256k1::{Keypair, Scalar, musig};

use crate::tree::*;

fn convert_key(key: PublicKey) -> secp256k1::PublicKey {
    secp256k1::PublicKey::from_byte_array_compressed(key.to_bytes()).unwrap()
}

fn convert_secret_key(secret_key: &SecretKey) -> Keypair {
    Keypair::from_secret_bytes(*secret_key.to_bytes()).unwrap()
}

fn convert_nonce(nonce: PublicNonce) -> musig::PublicNonce {
    musig::PublicNonce::from_byte_array(&nonce.to_bytes()).unwrap()
}

fn convert_signature(signature: PartialSignature) -> musig::PartialSignature {
    musig::PartialSignature::from_byte_array(&signature.to_bytes()).unwrap()
}

fn generate_nonce_pair(
    keypair: &Keypair,
    secret: [u8; 32],
) -> (musig::SecretNonce, musig::PublicNonce) {
    let secret = musig::SessionSecretRand::assume_uniformly_random(secret);
    musig::new_nonce_pair(
        secret,
        None,
        Some(keypair.secret_key()),
        keypair.public_key(),
        None,
        Some(EXTRA_IN),
    )
}

fn aggregate_keys(keys: &[PublicKey]) -> musig::KeyAggCache {
    let keys: Vec<_> = keys.iter().copied().map(convert_key).collect();
    let mut keys: Vec<_> = keys.iter().collect();
    secp256k1::sort_pubkeys(&mut keys);
    musig::KeyAggCache::new(&keys)
}

/// Derives `m/channel` from the exported xpub, as a wallet would.
fn apply_channel_tweak(cache: &mut musig::KeyAggCache, xpub: &str, channel: u32) {
    let payload = bs58::decode(xpub).with_check(None).into_vec().unwrap();
    let (chain_code, key) = payload[13..].split_at(32);
    let hmac = Hmac::<sha2::Sha512>::new_from_slice(chain_code).unwrap();
    let output = hmac.chain_update(key).chain_update(channel.to_be_bytes()).finalize().into_bytes();
    cache
        .pubkey_ec_tweak_add(&Scalar::from_be_bytes(*output.first_chunk().unwrap()).unwrap())
        .unwrap();
}

fn apply_taproot_tweak(cache: &mut musig::KeyAggCache, taproot: Taproot) {
    let merkle_root = match &taproot {
        Taproot::Bip86 => &[][..],
        Taproot::MerkleRoot(merkle_root) => merkle_root,
    };
    let tweak = compute_tagged_hash("TapTweak", &[&cache.agg_pk().to_byte_array(), merkle_root]);
    cache.pubkey_xonly_tweak_add(&Scalar::from_be_bytes(tweak).unwrap()).unwrap();
}

/// Returns `(sum.R1 + t*G, sum.R2)`.
fn compute_committed_nonce(contributions: &[Contribution]) -> musig::AggregatedNonce {
    let nonces: Vec<_> = contributions.iter().map(|child| convert_nonce(child.nonce)).collect();
    let digests: Vec<_> = contributions.iter().flat_map(|child| child.digest).collect();
    let mut bytes = musig::AggregatedNonce::new(&nonces.iter().collect::<Vec<_>>()).serialize();
    let commitment = compute_tagged_hash("nestsig/path-commitment", &[&bytes, &digests]);
    let r1 =
        secp256k1::PublicKey::from_byte_array_compressed(*bytes.first_chunk().unwrap()).unwrap();
    let r1 = r1.add_exp_tweak(&Scalar::from_be_bytes(commitment).unwrap()).unwrap();
    bytes[..33].copy_from_slice(&r1.serialize());
    musig::AggregatedNonce::from_byte_array(&bytes).unwrap()
}

#[test]
fn depth_one_keys_nonces_and_partial_signatures_are_identical() {
    let rng = &mut create_rng(40);
    for _ in 0..100 {
        let (tree, selector, message) =
            (Group::generate(rng, 1), generate_selector(rng), rng.random::<[u8; 32]>());
        let nonces = tree.run_round_one(&mut |_| rng.random());
        let transcript = tree.run_round_two(&nonces, selector, &message);

        let mut cache = aggregate_keys(tree.key.child_keys());
        if let Some(channel) = selector.channel {
            apply_channel_tweak(&mut cache, &tree.key.to_xpub(), channel);
        }
        if let Some(taproot) = selector.taproot {
            apply_taproot_tweak(&mut cache, taproot);
        }
        assert_eq!(cache.agg_pk_full(), convert_key(tree.key.derive_key(&selector).unwrap()));

        let session =
            musig::Session::new(&cache, compute_committed_nonce(&nonces.contributions), &message);
        for (child, exchange) in zip(zip(&tree.children, &nonces.states), &transcript.exchanges) {
            let (Node::Signer(secret_key), NonceState::Signer(secret)) = child else {
                unreachable!()
            };
            let keypair = convert_secret_key(secret_key);
            let (secret_nonce, public_nonce) = generate_nonce_pair(&keypair, *secret);
            assert_eq!(public_nonce.serialize(), exchange.check.nonce.to_bytes());
            let signature = session.partial_sign(secret_nonce, &keypair, &cache);
            assert_eq!(signature.serialize(), exchange.check.signature.to_bytes());
        }
    }
}

/// Runs the counterparty's session setup, and asserts that it accepts the tree's partial signature.
fn verify_as_counterparty(
    transcript: &Transcript,
    funding_key: PublicKey,
    public_nonce: PublicNonce,
) -> (musig::KeyAggCache, musig::Session, PartialSignature) {
    let counterparty = transcript.selector.counterparty.unwrap();
    let mut cache = aggregate_keys(&[funding_key, counterparty.key]);
    apply_taproot_tweak(&mut cache, Taproot::Bip86);
    let our_nonce = convert_nonce(public_nonce);
    let root_nonce = musig::AggregatedNonce::new(&[&our_nonce, &convert_nonce(counterparty.nonce)]);
    let session =
        musig::Session::new(&cache, root_nonce, transcript.message.first_chunk().unwrap());
    let ours = transcript.top.complete_partial_signature(transcript.sum).unwrap();
    assert!(session.partial_verify(
        &cache,
        &convert_signature(ours),
        &our_nonce,
        convert_key(funding_key)
    ));
    (cache, session, ours)
}

#[test]
fn counterparty_signs_in_every_parity_combination() {
    let rng = &mut create_rng(41);
    let mut combinations = HashSet::new();
    for channel in 0..128 {
        let tree = Group::generate(rng, 1 + channel as usize % MAX_DEPTH);
        let nonces = tree.run_round_one(&mut |_| rng.random());
        let (funding_key, public_nonce) =
            compute_funding_nonces(&[(&tree.key, channel, &nonces.contributions)])[0].unwrap();
        assert_eq!(tree.key.derive_funding_key(channel), Ok(funding_key));

        let secret_key = generate_secret_key(rng);
        let (key, keypair) = (secret_key.public_key(), convert_secret_key(&secret_key));
        let (secret_nonce, nonce) = generate_nonce_pair(&keypair, rng.random());
        let counterparty =
            Counterparty { key, nonce: PublicNonce::from_bytes(&nonce.serialize()).unwrap() };
        let message: [u8; 32] = rng.random();
        let transcript = tree.run_round_two(
            &nonces,
            create_counterparty_selector(channel, counterparty),
            &message,
        );
        assert_eq!(transcript.top.public_nonce(), Some(public_nonce));

        let (cache, session, ours) = verify_as_counterparty(&transcript, funding_key, public_nonce);
        let theirs = session.partial_sign(secret_nonce, &keypair, &cache);
        let expected = session.partial_sig_agg(&[&convert_signature(ours), &theirs]);
        let expected = expected.verify(&cache.agg_pk(), &message).unwrap().to_byte_array();
        let theirs = PartialSignature::from_bytes(&theirs.serialize()).unwrap();
        let (top, message_bytes) = (&transcript.top, &message[..]);
        assert!(top.verify_counterparty(theirs));
        assert_eq!(verify_counterparties(&[(top, ours), (top, theirs)]), [false, true]);
        let mut items = [(top, ours, theirs, message_bytes); 5];
        assert_eq!(complete_counterparty_signatures(&items), [Ok(expected); 5]);
        items[4].2 = ours;
        let results = complete_counterparty_signatures(&items);
        assert_eq!(results[3..], [Ok(expected), Err(Error::InvalidSignature)]);
        let (prepared, output_key) =
            (transcript.top.prepare_combination(ours), cache.agg_pk().to_byte_array());
        assert_eq!(combine_signatures(&prepared, theirs, &output_key, &message), Ok(expected));

        let internal_key = aggregate_keys(&[funding_key, key]).agg_pk_full();
        let prefixes = [convert_key(funding_key), internal_key, cache.agg_pk_full()]
            .map(|key| key.serialize()[0]);
        combinations.insert((prefixes, transcript.has_odd_final_nonce()));
    }
    assert_eq!(combinations.len(), 16);
}

#[test]
fn counterparty_may_cancel_the_nonce_and_repeat_the_key() {
    let rng = &mut create_rng(42);
    let tree = Group::generate(rng, 3);
    let generator = [secp256k1::constants::GENERATOR_X, secp256k1::constants::GENERATOR_Y];
    for flags in [[false, false], [true, false], [false, true], [true, true]] {
        let nonces = tree.run_round_one(&mut |_| rng.random());
        let (funding_key, public_nonce) =
            compute_funding_nonces(&[(&tree.key, 9, &nonces.contributions)])[0].unwrap();
        for key in [funding_key, generate_key(rng)] {
            let counterparty = Counterparty { key, nonce: negate_points(public_nonce, flags) };
            let transcript = tree.run_round_two(
                &nonces,
                create_counterparty_selector(9, counterparty),
                &[1; 32],
            );
            verify_as_counterparty(&transcript, funding_key, public_nonce);
            assert_eq!(
                transcript.top.final_nonce() == generator.as_flattened(),
                flags == [true, true]
            );
        }
    }
}
