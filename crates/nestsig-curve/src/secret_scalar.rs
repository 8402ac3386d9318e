//! Secret integers modulo the group order.
//!
//! They use k256's arithmetic, which is slower than that of [`Scalar`]. A signer without vector
//! nonce generation thus runs none of this crate's own arithmetic on its key or its nonces.

use k256::elliptic_curve::{PrimeField, ops::Reduce, scalar::FromUintUnchecked};
use k256::{FieldBytes, U256};
use zeroize::Zeroizing;

use crate::{Scalar, declassify_value, mark_secret};

/// An integer below the group order, with constant-time arithmetic.
pub type SecretScalar = k256::Scalar;

impl From<Scalar> for SecretScalar {
    #[inline]
    fn from(scalar: Scalar) -> Self {
        Self::from_uint_unchecked(U256::from_words(scalar.0))
    }
}

impl From<SecretScalar> for Scalar {
    #[inline]
    fn from(scalar: SecretScalar) -> Self {
        Self(U256::from(scalar).to_words())
    }
}

/// [`parse_scalar`](crate::parse_scalar) in constant time.
pub fn parse_secret_scalar(bytes: &[u8; 32]) -> Option<SecretScalar> {
    let scalar = SecretScalar::from_repr((*bytes).into());
    declassify_value(bool::from(scalar.is_some())).then_some(scalar.unwrap_or(SecretScalar::ZERO))
}

/// [`reduce_scalar`](crate::reduce_scalar) in constant time.
pub fn reduce_secret_scalar(bytes: &[u8; 32]) -> SecretScalar {
    <SecretScalar as Reduce<FieldBytes>>::reduce(bytes.into())
}

/// [`serialize_scalar`](crate::serialize_scalar) in constant time.
pub fn serialize_secret_scalar(scalar: &SecretScalar) -> [u8; 32] {
    scalar.to_bytes().into()
}

/// Draws a scalar from the operating system's random source.
pub(crate) fn generate_secret_scalar() -> SecretScalar {
    let mut bytes = Zeroizing::new([0; 32]);
    getrandom::fill(&mut *bytes).expect("the operating system's random source failed");
    mark_secret(&mut *bytes);
    reduce_secret_scalar(&bytes)
}
