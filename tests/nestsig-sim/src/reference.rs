//! Key derivation and a BIP-327 counterparty on libsecp256k1's MuSig2 module. They share no
//! arithmetic with `nestsig-musig`, whose types serve only as containers here.

use std::cell::RefCell;
use std::collections::HashMap;

use hmac::{Hmac, KeyInit, Mac};
use nestsig_config::Name;
use nestsig_musig::{Counterparty, KeySelector, PartialSignature, PublicNonce, Taproot};
use nestsig_records::call::SignCall;
use secp256k1::{Keypair, PublicKey, Scalar, musig};
use sha2::{Digest, Sha256, Sha512};

use crate::cluster::Cluster;

pub(crate) fn compute_tagged_hash(tag: &str, parts: &[&[u8]]) -> [u8; 32] {
    let hasher = Sha256::new_with_prefix(Sha256::digest(tag)).chain_update(Sha256::digest(tag));
    parts.iter().fold(hasher, Digest::chain_update).finalize().into()
}

/// A top node. Deriving its keys for each answer would take a fifth of a run's time, so they are cached.
pub(crate) struct ReferenceTree {
    /// Sorted.
    child_keys: Vec<PublicKey>,
    aggregate: musig::KeyAggCache,
    /// By channel.
    funding_keys: RefCell<HashMap<u32, PublicKey>>,
    /// By channel and counterparty key, without a tweak.
    joint_aggregates: RefCell<HashMap<(u32, [u8; 33]), musig::KeyAggCache>>,
}

impl ReferenceTree {
    pub(crate) fn new(cluster: &Cluster, children: &[Name]) -> Self {
        let derive_key = |name: &Name| match cluster.get_children(name.as_str()) {
            [] => create_keypair(*cluster.derive_secret_key(name.as_str()).to_bytes()).public_key(),
            children => Self::new(cluster, children).aggregate.agg_pk_full(),
        };
        let mut keys: Vec<_> = children.iter().map(derive_key).collect();
        keys.sort_by_key(PublicKey::serialize);
        let (funding_keys, joint_aggregates) = Default::default();
        Self { aggregate: aggregate_keys(&keys), child_keys: keys, funding_keys, joint_aggregates }
    }

    pub(crate) fn derive_funding_key(&self, channel: u32) -> PublicKey {
        *self.funding_keys.borrow_mut().entry(channel).or_insert_with(|| {
            let keys: Vec<_> = self.child_keys.iter().flat_map(PublicKey::serialize).collect();
            let secret = compute_tagged_hash(
                "nestsig/channel-participant",
                &[&keys, &channel.to_be_bytes()],
            );
            aggregate_keys(&[&self.child_keys[..], &[create_keypair(secret).public_key()]].concat())
                .agg_pk_full()
        })
    }

    fn aggregate_with_counterparty(&self, channel: u32, key: [u8; 33]) -> musig::KeyAggCache {
        *self.joint_aggregates.borrow_mut().entry((channel, key)).or_insert_with(|| {
            let key = PublicKey::from_byte_array_compressed(key).expect("the key is valid");
            aggregate_keys(&[self.derive_funding_key(channel), key])
        })
    }

    pub(crate) fn derive_root_key(&self, selector: &KeySelector) -> musig::KeyAggCache {
        let mut cache = match selector.counterparty.zip(selector.channel) {
            Some((counterparty, channel)) => {
                self.aggregate_with_counterparty(channel, counterparty.key.to_bytes())
            }
            None => self.aggregate,
        };
        if let (None, Some(channel)) = (selector.counterparty, selector.channel) {
            let chain_code = Sha256::digest("MuSig2MuSig2MuSig2");
            let mut hmac =
                Hmac::<Sha512>::new_from_slice(&chain_code).expect("any length is valid");
            hmac.update(&cache.agg_pk_full().serialize());
            hmac.update(&channel.to_be_bytes());
            let tweak = parse_scalar(&hmac.finalize().into_bytes());
            cache.pubkey_ec_tweak_add(&tweak).expect("the tweaked key is finite");
        }
        if let Some(taproot) = &selector.taproot {
            let merkle_root = match taproot {
                Taproot::Bip86 => &[][..],
                Taproot::MerkleRoot(root) => root,
            };
            let tweak =
                compute_tagged_hash("TapTweak", &[&cache.agg_pk().to_byte_array(), merkle_root]);
            cache.pubkey_xonly_tweak_add(&parse_scalar(&tweak)).expect("the tweaked key is finite");
        }
        cache
    }

    /// Returns the partial signature of the counterparty that [`create_counterparty`] made for `call`.
    pub(crate) fn sign_as_counterparty(
        &self,
        call: &SignCall,
        tree_nonce: &[u8; 66],
    ) -> PartialSignature {
        let (keypair, secret_nonce, _) = derive_counterparty_secrets(&call.session_id);
        let (cache, session) = self.create_session(call, tree_nonce);
        let signature = session.partial_sign(secret_nonce, &keypair, &cache).serialize();
        PartialSignature::from_bytes(&signature).expect("the scalar is reduced")
    }

    pub(crate) fn verify_partial_signature(
        &self,
        call: &SignCall,
        nonce: &[u8; 66],
        signature: &[u8; 32],
    ) -> bool {
        let (cache, session) = self.create_session(call, nonce);
        let key = self.derive_funding_key(call.selector.channel.expect("the call has a channel"));
        musig::PartialSignature::from_byte_array(signature).is_ok_and(|signature| {
            session.partial_verify(&cache, &signature, &parse_nonce(nonce), key)
        })
    }

    fn create_session(
        &self,
        call: &SignCall,
        tree_nonce: &[u8; 66],
    ) -> (musig::KeyAggCache, musig::Session) {
        let their_nonce = call.selector.counterparty.expect("the call has a counterparty").nonce;
        let nonce = musig::AggregatedNonce::new(&[
            &parse_nonce(tree_nonce),
            &parse_nonce(&their_nonce.to_bytes()),
        ]);
        let cache = self.derive_root_key(&call.selector);
        let message = call.message.as_array().expect("libsecp256k1 signs only 32-byte messages");
        (cache, musig::Session::new(&cache, nonce, message))
    }
}

/// Returns a counterparty whose secrets are derived from `session_id`.
pub(crate) fn create_counterparty(session_id: &str) -> Counterparty {
    let (keypair, _, nonce) = derive_counterparty_secrets(session_id);
    Counterparty {
        key: nestsig_musig::PublicKey::from_bytes(&keypair.public_key().serialize())
            .expect("the key is valid"),
        nonce: PublicNonce::from_bytes(&nonce.serialize()).expect("the nonce is valid"),
    }
}

fn derive_counterparty_secrets(
    session_id: &str,
) -> (Keypair, musig::SecretNonce, musig::PublicNonce) {
    let keypair = create_keypair(compute_tagged_hash("counterparty key", &[session_id.as_bytes()]));
    let secret = compute_tagged_hash("counterparty nonce", &[session_id.as_bytes()]);
    let secret = musig::SessionSecretRand::assume_uniformly_random(secret);
    let (secret_nonce, public_nonce) =
        musig::new_nonce_pair(secret, None, None, keypair.public_key(), None, None);
    (keypair, secret_nonce, public_nonce)
}

fn aggregate_keys(keys: &[PublicKey]) -> musig::KeyAggCache {
    let mut keys: Vec<_> = keys.iter().collect();
    secp256k1::sort_pubkeys(&mut keys);
    musig::KeyAggCache::new(&keys)
}

fn create_keypair(secret: [u8; 32]) -> Keypair {
    Keypair::from_secret_bytes(secret).expect("a hash is a valid scalar")
}

fn parse_scalar(hash: &[u8]) -> Scalar {
    Scalar::from_be_bytes(std::array::from_fn(|index| hash[index]))
        .expect("a hash is a valid scalar")
}

fn parse_nonce(bytes: &[u8; 66]) -> musig::PublicNonce {
    musig::PublicNonce::from_byte_array(bytes).expect("the nonce is valid")
}
