//! The other signer of the 2-of-2: unmodified BIP-327, with no code of nestsig.

use anyhow::{Result, anyhow, ensure};
use bitcoin::hashes::Hash;
use bitcoin::{TapNodeHash, TapTweakHash, XOnlyPublicKey};
use secp256k1::musig::{
    AggregatedNonce, KeyAggCache, PartialSignature, PublicNonce, SecretNonce, Session,
    SessionSecretRand, new_nonce_pair,
};
use secp256k1::{Keypair, PublicKey, Scalar};

/// A signer with a random funding key.
pub struct Counterparty {
    keypair: Keypair,
    tree_key: PublicKey,
    internal_key: PublicKey,
    key_aggregation: KeyAggCache,
}

/// A nonce of the counterparty, which signing consumes.
pub struct Nonce {
    secret: SecretNonce,
    public: PublicNonce,
}

impl Nonce {
    /// Returns the public nonce.
    pub fn to_public_bytes(&self) -> [u8; 66] {
        self.public.serialize()
    }
}

/// The counterparty's part of one signature.
pub struct SignedPart {
    /// The counterparty's public nonce.
    pub public_nonce: [u8; 66],
    /// The counterparty's partial signature.
    pub partial_signature: [u8; 32],
    session: Session,
    tree_nonce: PublicNonce,
    message: [u8; 32],
}

impl Counterparty {
    /// Forms a 2-of-2 with the tree's 33-byte `funding_key`. Without `merkle_root`, the output key
    /// follows BIP-86.
    pub fn generate(funding_key: &[u8], merkle_root: Option<[u8; 32]>) -> Result<Self> {
        let keypair = Keypair::from_secret_bytes(rand::random())?;
        let tree_key = PublicKey::from_byte_array_compressed(funding_key.try_into()?)?;
        let mut keys = [&tree_key, &keypair.public_key()];
        secp256k1::sort_pubkeys(&mut keys);
        let mut key_aggregation = KeyAggCache::new(&keys);
        let internal_key = key_aggregation.agg_pk_full();
        let tweak = TapTweakHash::from_key_and_tweak(
            XOnlyPublicKey::from_slice(&key_aggregation.agg_pk().to_byte_array())?,
            merkle_root.map(TapNodeHash::from_byte_array),
        );
        key_aggregation.pubkey_xonly_tweak_add(&Scalar::from_be_bytes(tweak.to_byte_array())?)?;
        Ok(Self { keypair, tree_key, internal_key, key_aggregation })
    }

    /// Returns the counterparty's own funding key.
    pub fn get_funding_key(&self) -> [u8; 33] {
        self.keypair.public_key().serialize()
    }

    /// Returns the aggregate of both funding keys before the Taproot tweak.
    pub fn get_internal_key(&self) -> [u8; 33] {
        self.internal_key.serialize()
    }

    /// Returns the key of the funding output, with its parity.
    pub fn get_output_key(&self) -> [u8; 33] {
        self.key_aggregation.agg_pk_full().serialize()
    }

    /// BIP-327 `NonceGen`.
    pub fn generate_nonce(&self) -> Nonce {
        let randomness = SessionSecretRand::assume_uniformly_random(rand::random());
        let (secret_key, public_key) = (self.keypair.secret_key(), self.keypair.public_key());
        let (secret, public) =
            new_nonce_pair(randomness, None, Some(secret_key), public_key, None, None);
        Nonce { secret, public }
    }

    /// BIP-327 `NonceAgg` and `Sign`.
    pub fn sign_message(
        &self,
        nonce: Nonce,
        tree_nonce: &[u8],
        message: [u8; 32],
    ) -> Result<SignedPart> {
        let tree_nonce = PublicNonce::from_byte_array(tree_nonce.try_into()?)?;
        let aggregate_nonce = AggregatedNonce::new(&[&tree_nonce, &nonce.public]);
        let session = Session::new(&self.key_aggregation, aggregate_nonce, &message);
        let public_nonce = nonce.to_public_bytes();
        let partial_signature =
            session.partial_sign(nonce.secret, &self.keypair, &self.key_aggregation).serialize();
        Ok(SignedPart { public_nonce, partial_signature, session, tree_nonce, message })
    }

    /// BIP-340 `Verify` under the key of the funding output.
    pub fn verify_signature(&self, signature: [u8; 64], message: [u8; 32]) -> Result<()> {
        let signature = secp256k1::schnorr::Signature::from_byte_array(signature);
        Ok(secp256k1::schnorr::verify(&signature, &message, &self.key_aggregation.agg_pk())?)
    }

    /// BIP-327 `PartialSigVerify` of the tree's part, then `PartialSigAgg` and BIP-340 `Verify`.
    pub fn complete_signature(&self, own_part: &SignedPart, tree_part: &[u8]) -> Result<[u8; 64]> {
        let SignedPart { session, tree_nonce, message, partial_signature, .. } = own_part;
        let tree_part = PartialSignature::from_byte_array(tree_part.try_into()?)?;
        ensure!(
            session.partial_verify(&self.key_aggregation, &tree_part, tree_nonce, self.tree_key),
            "the tree's partial signature is invalid"
        );
        let signature = session
            .partial_sig_agg(&[&tree_part, &PartialSignature::from_byte_array(partial_signature)?])
            .verify(&self.key_aggregation.agg_pk(), message)
            .map_err(|error| anyhow!("the aggregate signature is invalid: {error}"))?;
        Ok(signature.to_byte_array())
    }
}
