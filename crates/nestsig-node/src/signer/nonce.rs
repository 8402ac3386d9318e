//! Round 1: secret nonces and their generation.

use nestsig_curve::BatchHasher;
use nestsig_musig::{NonceInput, SecretKey, SecretNonce, generate_nonces};

use super::locked_memory::{Locked, LockedSlab, MemoryLockError};
use crate::hash::hash_parts;
use crate::witness::Token;

/// A secret nonce and its position in the sequence that this process drew.
pub(super) struct NumberedNonce {
    pub secret: Locked<SecretNonce>,
    counter: u64,
}

impl NumberedNonce {
    /// Returns `NonceGen`'s `extra_in`. The token makes the nonce scalars differ between clones that
    /// share a random state but have registered separately.
    pub(crate) fn create_extra_input(&self, token: &Token) -> [u8; 40] {
        let mut extra_input = [0; 40];
        extra_input[..32].copy_from_slice(token);
        extra_input[32..].copy_from_slice(&self.counter.to_be_bytes());
        extra_input
    }

    /// Returns the digest that the signer sent with the public nonce.
    pub(crate) fn compute_digest(
        &self,
        secret_key: &SecretKey,
        token: &Token,
    ) -> nestsig_musig::Result<[u8; 32]> {
        let extra_in = &self.create_extra_input(token);
        NonceInput { secret_nonce: &self.secret, extra_in }.compute_digest(secret_key)
    }
}

/// What the signer keeps per issued nonce. Signing computes the digest again.
pub(super) struct IssuedNonce {
    pub nonce: NumberedNonce,
    /// Stands for the public nonce in the witness's chain, at a quarter of its size.
    pub public_nonce_hash: [u8; 32],
}

/// A new nonce, and the contribution that the signer sends for it.
pub(super) struct GeneratedNonce {
    pub issued: IssuedNonce,
    /// Uncompressed.
    pub public_nonce: [u8; 128],
    pub digest: [u8; 32],
}

/// Draws secret nonces into locked memory.
pub(super) struct NonceSource {
    slab: LockedSlab<SecretNonce>,
    /// Replaced by its hash at each draw. A stream cipher's key would reproduce every erased nonce.
    ratchet_key: Locked<[u8; 32]>,
    counter: u64,
}

impl NonceSource {
    pub(super) fn new(capacity: usize, seed: &[u8; 32]) -> Result<Self, MemoryLockError> {
        let ratchet_key = Locked::new(hash_parts("nestsig/nonce-seed", &[seed]))?;
        Ok(Self { slab: LockedSlab::new(capacity)?, ratchet_key, counter: 0 })
    }

    /// Returns `None` only if `capacity` nonces exist, which the parents' quotas prevent.
    pub(crate) fn draw_nonce(&mut self) -> Option<NumberedNonce> {
        let mut random_bytes = hash_parts("nestsig/nonce-output", &[&*self.ratchet_key]);
        *self.ratchet_key = hash_parts("nestsig/nonce-ratchet", &[&*self.ratchet_key]);
        self.counter += 1;
        let secret = self.slab.insert(SecretNonce::from_random_bytes(&mut random_bytes))?;
        Some(NumberedNonce { secret, counter: self.counter })
    }
}

/// Computes the contribution of each nonce, omitting any whose scalar is zero.
pub(super) fn compute_public_nonces(
    secret_key: &SecretKey,
    token: &Token,
    nonces: Vec<NumberedNonce>,
) -> Vec<GeneratedNonce> {
    let extra_inputs: Vec<_> = nonces.iter().map(|nonce| nonce.create_extra_input(token)).collect();
    let inputs: Vec<_> = std::iter::zip(&nonces, &extra_inputs)
        .map(|(nonce, extra_in)| NonceInput { secret_nonce: &nonce.secret, extra_in })
        .collect();
    let contributions = generate_nonces(secret_key, &inputs);
    let hashes = BatchHasher::new(&[]).hash_items(&contributions, |contribution, input| {
        if let Ok(contribution) = contribution {
            input.extend_from_slice(&contribution.nonce.to_uncompressed());
        }
    });
    let mut generated = Vec::with_capacity(nonces.len());
    for ((contribution, nonce), public_nonce_hash) in contributions.iter().zip(nonces).zip(hashes) {
        let Ok(contribution) = contribution else { continue };
        generated.push(GeneratedNonce {
            issued: IssuedNonce { nonce, public_nonce_hash },
            public_nonce: contribution.nonce.to_uncompressed(),
            digest: contribution.digest,
        });
    }
    generated
}
