//! The steps of BIP-327 that need no secret, for a funding output's 2-of-2.

use bitcoin::hashes::Hash;
use bitcoin::{TapTweakHash, XOnlyPublicKey};
use secp256k1::musig::{self, AggregatedNonce, KeyAggCache, Session};
use secp256k1::{PublicKey, Scalar, schnorr};

use crate::record::Key;
use crate::{PartialSignature, PublicNonce, SigningRequest};

/// `KeyAgg` with the tweak of BIP-86.
fn aggregate_keys(own_key: Key, counterparty_key: Key) -> Option<KeyAggCache> {
    let own_key = PublicKey::from_byte_array_compressed(own_key.0).ok()?;
    let counterparty_key = PublicKey::from_byte_array_compressed(counterparty_key.0).ok()?;
    let mut sorted_keys = [&own_key, &counterparty_key];
    secp256k1::sort_pubkeys(&mut sorted_keys);
    let mut keys = KeyAggCache::new(&sorted_keys);
    let internal_key = XOnlyPublicKey::from_slice(&keys.agg_pk().to_byte_array()).ok()?;
    let tweak = TapTweakHash::from_key_and_tweak(internal_key, None).to_byte_array();
    keys.pubkey_xonly_tweak_add(&Scalar::from_be_bytes(tweak).ok()?).ok()?;
    Some(keys)
}

/// BIP-340 `Verify` under the key of the funding output.
pub(crate) fn is_valid_signature(
    own_key: Key,
    counterparty_key: Key,
    sighash: [u8; 32],
    signature: [u8; 64],
) -> bool {
    let signature = schnorr::Signature::from_byte_array(signature);
    aggregate_keys(own_key, counterparty_key)
        .is_some_and(|keys| schnorr::verify(&signature, &sighash, &keys.agg_pk()).is_ok())
}

pub(crate) fn is_valid_nonce(nonce: PublicNonce) -> bool {
    musig::PublicNonce::from_byte_array(&nonce.0).is_ok()
}

/// A counterparty's partial signature that is valid for a nonce of ours.
pub(crate) struct VerifiedPart {
    keys: KeyAggCache,
    session: Session,
    sighash: [u8; 32],
    signature: musig::PartialSignature,
}

impl VerifiedPart {
    /// `PartialSigVerify`. Returns `None` unless `request` has a valid `counterparty_signature`.
    pub(crate) fn verify(
        own_key: Key,
        counterparty_key: Key,
        own_nonce: PublicNonce,
        request: &SigningRequest,
    ) -> Option<Self> {
        let keys = aggregate_keys(own_key, counterparty_key)?;
        let counterparty_key = PublicKey::from_byte_array_compressed(counterparty_key.0).ok()?;
        let own_nonce = musig::PublicNonce::from_byte_array(&own_nonce.0).ok()?;
        let nonce = musig::PublicNonce::from_byte_array(&request.counterparty_nonce.0).ok()?;
        let sighash = request.sighash;
        let session = Session::new(&keys, AggregatedNonce::new(&[&own_nonce, &nonce]), &sighash);
        let signature = request.counterparty_signature?.0;
        let signature = musig::PartialSignature::from_byte_array(&signature).ok()?;
        let is_valid = session.partial_verify(&keys, &signature, &nonce, counterparty_key);
        is_valid.then_some(Self { keys, session, sighash, signature })
    }

    /// `PartialSigAgg`. Returns `None` unless the result is a valid BIP-340 signature.
    pub(crate) fn complete_signature(&self, own_signature: PartialSignature) -> Option<[u8; 64]> {
        let own_signature = musig::PartialSignature::from_byte_array(&own_signature.0).ok()?;
        let signature = self.session.partial_sig_agg(&[&own_signature, &self.signature]);
        Some(signature.verify(&self.keys.agg_pk(), &self.sighash).ok()?.to_byte_array())
    }
}
