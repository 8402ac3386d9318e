//! The other party of a channel: plain BIP-327 on libsecp256k1.

use anyhow::Result;
use secp256k1::musig::{AggregatedNonce, KeyAggCache, PublicNonce, Session};
use secp256k1::{Keypair, PublicKey, Scalar};
use sha2::{Digest, Sha256};

/// The counterparty of one channel.
pub(crate) struct Counterparty {
    pub(crate) keypair: Keypair,
    cache: KeyAggCache,
}

impl Counterparty {
    pub(crate) fn new(keypair: Keypair, funding_key: PublicKey) -> Result<Self> {
        Ok(Self { cache: aggregate_funding_keys([funding_key, keypair.public_key()])?, keypair })
    }

    /// Returns its public nonce and its partial signature, given the `tree_nonce`. The nonce depends only
    /// on the message, which is unique, and the key holds no funds.
    pub(crate) fn sign_message(
        &self,
        message: &[u8; 32],
        tree_nonce: &PublicNonce,
    ) -> ([u8; 66], [u8; 32]) {
        let (secret_nonce, nonce) = self.cache.nonce_gen(0, &self.keypair, message, None);
        let session =
            Session::new(&self.cache, AggregatedNonce::new(&[&nonce, tree_nonce]), message);
        (
            nonce.serialize(),
            session.partial_sign(secret_nonce, &self.keypair, &self.cache).serialize(),
        )
    }
}

/// BIP-327 `KeyAgg` of the sorted keys, with the BIP-86 tweak.
pub(crate) fn aggregate_funding_keys(mut keys: [PublicKey; 2]) -> Result<KeyAggCache> {
    keys.sort_by_key(PublicKey::serialize);
    let mut cache = KeyAggCache::new(&keys.each_ref());
    let tag = Sha256::digest("TapTweak");
    let tweak = Sha256::digest([&tag[..], &tag, &cache.agg_pk().to_byte_array()].concat());
    cache.pubkey_xonly_tweak_add(&Scalar::from_be_bytes(tweak.into())?)?;
    Ok(cache)
}
