//! The public arithmetic of a `musig()` internal key, computed by libsecp256k1.

use anyhow::{Context, Result, ensure};
use bitcoin::psbt::Input;
use bitcoin::{TapTweakHash, XOnlyPublicKey};
use secp256k1::musig::{AggregatedNonce, KeyAggCache, Session};
use secp256k1::{PublicKey, Scalar};

use super::fields::ParticipantFields;

/// The key path of an input whose Taproot internal key is a BIP-327 aggregate.
pub(super) struct KeyPath {
    participant_keys: Vec<PublicKey>,
    /// Includes the Taproot tweak.
    cache: KeyAggCache,
}

impl KeyPath {
    /// Returns `None` unless the aggregate of `participant_keys`, tweaked with the Merkle root of
    /// `input`, is the x-only `output_key`.
    pub(super) fn new(
        participant_keys: &[PublicKey],
        input: &Input,
        output_key: &[u8],
    ) -> Option<Self> {
        let mut cache = KeyAggCache::new(&Vec::from_iter(participant_keys));
        let internal_key =
            XOnlyPublicKey::from_slice(&cache.agg_pk_full().serialize()[1..]).ok()?;
        let tweak = TapTweakHash::from_key_and_tweak(internal_key, input.tap_merkle_root);
        let tweak = Scalar::from_be_bytes(*tweak.as_ref()).ok()?;
        let tweaked_key = cache.pubkey_xonly_tweak_add(&tweak).ok()?;
        (tweaked_key.serialize()[1..] == *output_key)
            .then(|| Self { participant_keys: participant_keys.into(), cache })
    }

    pub(super) fn get_fields(&self, participant_key: PublicKey) -> ParticipantFields {
        ParticipantFields::new(participant_key, self.cache.agg_pk_full())
    }

    /// Verifies the partial signatures in `input`, and returns their aggregate if none is missing.
    pub(super) fn aggregate_signatures(
        &self,
        input: &Input,
        message: &[u8; 32],
    ) -> Result<Option<[u8; 64]>> {
        let fields = Vec::from_iter(self.participant_keys.iter().map(|key| self.get_fields(*key)));
        let signatures = Vec::from_iter(fields.iter().map(|fields| fields.get_signature(input)));
        if signatures.iter().all(Option::is_none) {
            return Ok(None);
        }
        let nonces = fields.iter().zip(&self.participant_keys).map(|(fields, key)| {
            (fields.get_nonce(input)).with_context(|| {
                format!("it has a partial signature, but no public nonce of {key}")
            })
        });
        let nonces = nonces.collect::<Result<Vec<_>>>()?;
        let session =
            Session::new(&self.cache, AggregatedNonce::new(&Vec::from_iter(&nonces)), message);
        for ((signature, nonce), key) in signatures.iter().zip(&nonces).zip(&self.participant_keys)
        {
            ensure!(
                signature.is_none_or(|signature| session.partial_verify(
                    &self.cache,
                    &signature,
                    nonce,
                    *key
                )),
                "the partial signature of {key} is invalid for this transaction and these nonces"
            );
        }
        let signatures: Option<Vec<_>> = signatures.iter().map(Option::as_ref).collect();
        Ok(signatures
            .map(|signatures| session.partial_sig_agg(&signatures).assume_valid().to_byte_array()))
    }
}

#[cfg(test)]
mod tests {
    use bitcoin::hashes::Hash;
    use bitcoin::sighash::{Prevouts, SighashCache};
    use bitcoin::{Psbt, TapSighashType};

    use super::super::super::inputs::{get_output_key, list_spent_outputs};
    use super::super::fields::list_aggregations;
    use super::*;

    #[test_with::env(NESTSIG_VECTORS_DIR)]
    #[test]
    fn only_the_vectors_with_an_aggregate_internal_key_match_and_their_signatures_aggregate() {
        let directory = option_env!("NESTSIG_VECTORS_DIR").unwrap_or_default();
        let text = std::fs::read_to_string(format!("{directory}/psbt/bip373.json")).unwrap();
        let mut signature_count = 0;
        for vector in serde_json::from_str::<Vec<serde_json::Value>>(&text).unwrap() {
            let [case, text] = ["case", "base64"].map(|field| vector[field].as_str().unwrap());
            if !case.starts_with("Spend") {
                continue;
            }
            let psbt: Psbt = text.parse().unwrap();
            let (input, outputs) = (&psbt.inputs[0], list_spent_outputs(&psbt).unwrap());
            let keys = list_aggregations(input).next().unwrap().participant_keys;
            let key_path = KeyPath::new(&keys, input, get_output_key(&outputs[0]));
            assert_eq!(key_path.is_some(), case.contains("internal key is a MuSig2"), "{case}");
            let Some(key_path) = key_path else { continue };

            let message = SighashCache::new(&psbt.unsigned_tx)
                .taproot_key_spend_signature_hash(
                    0,
                    &Prevouts::All(&outputs),
                    TapSighashType::Default,
                )
                .unwrap()
                .to_byte_array();
            let signature = key_path.aggregate_signatures(input, &message).unwrap();
            assert_eq!(signature.is_some(), case.contains("partial signatures"), "{case}");
            if let Some(signature) = signature {
                assert_eq!(signature, input.tap_key_sig.unwrap().signature.serialize());
                assert!(key_path.aggregate_signatures(input, &[0; 32]).is_err());
                signature_count += 1;
            }
        }
        assert_eq!(signature_count, 1);
    }
}
