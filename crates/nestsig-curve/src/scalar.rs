//! Conversions between scalars and 32 big-endian bytes.

use k256::elliptic_curve::{PrimeField, ops::Reduce, scalar::FromUintUnchecked};
use k256::{FieldBytes, Scalar, U256};
use zeroize::Zeroizing;

use crate::words::parse_words;
use crate::{declassify_value, mark_secret};

/// Parses a scalar in constant time; `None` if `bytes` is not below the group order.
pub fn parse_scalar(bytes: &[u8; 32]) -> Option<Scalar> {
    let scalar = Scalar::from_repr((*bytes).into());
    declassify_value(bool::from(scalar.is_some())).then_some(scalar.unwrap_or(Scalar::ZERO))
}

/// Reduces `bytes`, such as a hash, modulo the group order in constant time.
pub fn reduce_scalar(bytes: &[u8; 32]) -> Scalar {
    <Scalar as Reduce<FieldBytes>>::reduce(bytes.into())
}

/// [`reduce_scalar`] in variable time.
#[inline]
pub fn reduce_public_scalar(bytes: &[u8; 32]) -> Scalar {
    match parse_words(bytes) {
        // The group order's most significant word is all ones.
        [.., u64::MAX] => reduce_scalar(bytes),
        words => Scalar::from_uint_unchecked(U256::from_words(words)),
    }
}

/// Serializes a scalar in constant time.
pub fn serialize_scalar(scalar: &Scalar) -> [u8; 32] {
    scalar.to_bytes().into()
}

/// Draws a scalar from the operating system's random source.
pub(crate) fn generate_secret_scalar() -> Scalar {
    let mut bytes = Zeroizing::new([0; 32]);
    getrandom::fill(&mut *bytes).expect("the operating system's random source failed");
    mark_secret(&mut *bytes);
    reduce_scalar(&bytes)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn public_reduction_matches_constant_time_reduction_around_the_group_order() {
        for (index, value) in
            (0..32).flat_map(|index| [0, 0x41, 0xFE, 0xFF].map(|value| (index, value)))
        {
            let mut bytes = serialize_scalar(&-Scalar::ONE);
            bytes[index] = value;
            assert_eq!(reduce_public_scalar(&bytes), reduce_scalar(&bytes));
        }
    }
}
