//! The two steps that use secrets: BIP-327 `NonceGen` and `Sign`.

use std::fmt;

use nestsig_curve::{Scalar, multiply_generator_secret};
use zeroize::{Zeroize, ZeroizeOnDrop, Zeroizing};

use crate::tweak::negate_if;
use crate::{
    Contribution, Error, PartialSignature, PublicKey, PublicNonce, Result, SecretKey,
    SessionValues, hash,
};

/// The random input `rand'` of BIP-327 `NonceGen`, from which `k1` and `k2` are derived in both
/// rounds. It occupies exactly 32 bytes and is zeroized on drop.
///
/// Two partial signatures under one secret nonce can reveal the secret key. The type therefore has
/// no serialization and cannot be cloned:
///
/// ```compile_fail,E0599
/// let secret_nonce = nestsig_musig::SecretNonce::generate().unwrap();
/// let copy = secret_nonce.clone();
/// ```
///
/// and [`sign`] consumes it:
///
/// ```compile_fail,E0382
/// # use nestsig_musig::{SecretKey, SecretNonce, SessionValues, sign};
/// fn sign_twice(key: &SecretKey, secret_nonce: SecretNonce, values: &SessionValues) {
///     let first = sign(key, secret_nonce, b"", values);
///     let second = sign(key, secret_nonce, b"", values);
/// }
/// ```
#[derive(Default, Zeroize, ZeroizeOnDrop)]
#[repr(transparent)]
pub struct SecretNonce([u8; 32]);

const _: () = assert!(size_of::<SecretNonce>() == 32);

impl SecretNonce {
    /// The all-zero default, for an unused storage slot. Both rounds reject it.
    pub const EMPTY: Self = Self([0; 32]);

    /// Draws a secret nonce from the operating system's random number generator.
    pub fn generate() -> Result<Self> {
        let mut secret_nonce = Self::EMPTY;
        getrandom::fill(&mut secret_nonce.0).map_err(Error::Randomness)?;
        Ok(secret_nonce)
    }

    /// Takes `bytes` and zeroizes them. They must be fresh output of a cryptographic random number
    /// generator, with no other copy.
    pub fn from_random_bytes(bytes: &mut [u8; 32]) -> Self {
        let secret_nonce = Self(*bytes);
        bytes.zeroize();
        secret_nonce
    }

    /// Moves the secret out of a storage slot and leaves [`EMPTY`](Self::EMPTY).
    #[must_use]
    pub fn take(&mut self) -> Self {
        Self::from_random_bytes(&mut self.0)
    }

    /// Returns `NonceGen`'s `rand`, which stays secret if either the key or `rand'` does.
    pub(crate) fn derive_seed(&self, secret_key: &SecretKey) -> Result<Zeroizing<[u8; 32]>> {
        // The fold reads every byte, so its timing does not reveal a prefix of zeros.
        if self.0.iter().fold(0, |bits, byte| bits | byte) == 0 {
            return Err(Error::InvalidSecretNonce);
        }
        let mask = Zeroizing::new(hash::NONCE_AUX.chain(self.0.as_slice()).finalize());
        let mut seed = secret_key.to_bytes();
        for (byte, mask_byte) in seed.iter_mut().zip(mask.iter()) {
            *byte ^= mask_byte;
        }
        Ok(seed)
    }
}

impl fmt::Debug for SecretNonce {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("SecretNonce").finish_non_exhaustive()
    }
}

/// The inputs of one `NonceGen` call.
#[derive(Clone, Copy, Debug)]
pub struct NonceInput<'a> {
    /// The secret that the caller keeps for [`sign`].
    pub secret_nonce: &'a SecretNonce,
    /// Public data, such as a counter, that keeps nonces distinct if the random number generator
    /// repeats. It has fewer than 2^32 bytes, and [`sign`] needs the same value.
    pub extra_in: &'a [u8],
}

impl NonceInput<'_> {
    /// Returns the digest that [`generate_nonces`] returns for this input, so that a signer need
    /// not store it.
    pub fn compute_digest(&self, secret_key: &SecretKey) -> Result<[u8; 32]> {
        Ok(compute_signer_digest(&*self.secret_nonce.derive_seed(secret_key)?, self.extra_in))
    }
}

fn compute_signer_digest(seed: &[u8; 32], extra_in: &[u8]) -> [u8; 32] {
    hash::SIGNER_DIGEST.chain(seed).chain(extra_in).finalize()
}

/// `NonceGen`'s encoding of an absent `aggpk` and an absent message: round 1 precedes both.
const ABSENT_KEY_AND_MESSAGE: &[u8] = &[0, 0];

/// Returns `NonceGen`'s `(k1, k2)`. `key_and_message` is `len(aggpk) || aggpk || m_prefixed`.
pub(crate) fn derive_nonce_scalars(
    seed: &[u8; 32],
    public_key: &PublicKey,
    key_and_message: &[u8],
    extra_in: &[u8],
) -> Result<Zeroizing<[Scalar; 2]>> {
    let extra_in_size =
        u32::try_from(extra_in.len()).map_err(|_| Error::ExtraInputSize(extra_in.len()))?;
    let mut prefix = hash::NONCE.chain([]);
    prefix.chain(seed).chain([33]).chain(public_key.to_bytes()).chain(key_and_message);
    prefix.chain(extra_in_size.to_be_bytes()).chain(extra_in);
    Ok(Zeroizing::new([
        prefix.clone().chain([0]).finalize_scalar(),
        prefix.chain([1]).finalize_scalar(),
    ]))
}

/// Runs round 1 for each input. The digest is a hash of the secret, so it is unpredictable and
/// indistinguishable from a group's.
pub fn generate_nonces(
    secret_key: &SecretKey,
    inputs: &[NonceInput<'_>],
) -> Vec<Result<Contribution>> {
    // The capacity is exact, so no reallocation leaves a copy of a secret behind.
    let mut scalars = Zeroizing::new(vec![[Scalar::ZERO; 2]; inputs.len()]);
    let digests: Vec<_> = std::iter::zip(inputs, scalars.iter_mut())
        .map(|(input, pair)| {
            let seed = input.secret_nonce.derive_seed(secret_key)?;
            let public_key = secret_key.public_key();
            *pair =
                *derive_nonce_scalars(&seed, &public_key, ABSENT_KEY_AND_MESSAGE, input.extra_in)?;
            Ok(compute_signer_digest(&seed, input.extra_in))
        })
        .collect();
    let points = multiply_generator_secret(scalars.as_flattened());
    std::iter::zip(digests, points.as_chunks().0)
        .map(|(digest, &points)| {
            Ok(Contribution { digest: digest?, nonce: PublicNonce::from_points(points)? })
        })
        .collect()
}

/// Returns the signer's partial signature. `secret_key` and `extra_in` are those of round 1, and
/// `values` is the result of the signer's own [`derive_sessions`](crate::derive_sessions) call.
pub fn sign(
    secret_key: &SecretKey,
    secret_nonce: SecretNonce,
    extra_in: &[u8],
    values: &SessionValues,
) -> Result<PartialSignature> {
    let seed = secret_nonce.derive_seed(secret_key)?;
    let scalars =
        derive_nonce_scalars(&seed, &secret_key.public_key(), ABSENT_KEY_AND_MESSAGE, extra_in)?;
    sign_with_scalars(secret_key, scalars, values)
}

/// Returns `s = e*(k1 + B*k2) + c*A*g*gacc*d`.
pub(crate) fn sign_with_scalars(
    secret_key: &SecretKey,
    scalars: Zeroizing<[Scalar; 2]>,
    values: &SessionValues,
) -> Result<PartialSignature> {
    let [k1, k2] = &*scalars;
    if (k1.is_zero() | k2.is_zero()).into() {
        return Err(Error::InvalidSecretNonce);
    }
    let nonce_term = Zeroizing::new(negate_if(values.negates_nonce, values.binding * k2 + k1));
    Ok(PartialSignature(values.compute_key_factor() * secret_key.scalar() + *nonce_term))
}
