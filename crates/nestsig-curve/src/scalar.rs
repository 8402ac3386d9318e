//! Conversions between scalars and 32 big-endian bytes.

use k256::elliptic_curve::{PrimeField, ops::Reduce};
use k256::{FieldBytes, Scalar};
use zeroize::Zeroizing;

/// Parses a scalar; `None` if `bytes` is not below the group order.
pub fn parse_scalar(bytes: &[u8; 32]) -> Option<Scalar> {
    Scalar::from_repr((*bytes).into()).into()
}

/// Reduces `bytes`, such as a hash, modulo the group order in constant time.
pub fn reduce_scalar(bytes: &[u8; 32]) -> Scalar {
    <Scalar as Reduce<FieldBytes>>::reduce(bytes.into())
}

/// Serializes a scalar in constant time.
pub fn serialize_scalar(scalar: &Scalar) -> [u8; 32] {
    scalar.to_bytes().into()
}

/// Draws a scalar from the operating system's random source.
pub(crate) fn generate_secret_scalar() -> Scalar {
    let mut bytes = Zeroizing::new([0; 32]);
    getrandom::fill(&mut *bytes).expect("the operating system's random source failed");
    reduce_scalar(&bytes)
}
