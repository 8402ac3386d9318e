//! Public integers modulo the group order.

use std::iter::Sum;
use std::ops::{Add, AddAssign, Mul, MulAssign, Neg, Sub, SubAssign};

use crate::portable::field::subtract_words;
use crate::portable::scalar::{
    GROUP_ORDER, add_scalars, multiply_scalars, reduce_words, subtract_scalars,
};
use crate::words::{Words, parse_words, serialize_words};

/// A public integer below the group order `n`. Secrets are a [`SecretScalar`](crate::SecretScalar).
#[derive(Clone, Copy, Debug, Default, Eq, PartialEq)]
pub struct Scalar(pub(crate) Words);

impl Scalar {
    /// The additive identity.
    pub const ZERO: Self = Self([0; 4]);
    /// The multiplicative identity.
    pub const ONE: Self = Self([1, 0, 0, 0]);
    /// The inverse of 2.
    pub const HALF: Self = Self([0xDFE92F46681B20A1, 0x5D576E7357A4501D, u64::MAX, u64::MAX >> 1]);

    #[inline(never)]
    fn compute_product(&self, other: &Self) -> Self {
        Self(multiply_scalars(self.0, other.0))
    }

    #[inline(always)]
    fn compute_sum(&self, other: &Self) -> Self {
        Self(add_scalars(self.0, other.0))
    }

    #[inline(always)]
    fn compute_difference(&self, other: &Self) -> Self {
        Self(subtract_scalars(self.0, other.0))
    }
}

impl zeroize::DefaultIsZeroes for Scalar {}

macro_rules! implement_operators {
    ($($operator:ident::$method:ident, $assignment:ident::$assign:ident = $function:ident;)*) => {
        $(impl<Right: std::borrow::Borrow<Scalar>> $operator<Right> for Scalar {
            type Output = Self;

            #[inline]
            fn $method(self, other: Right) -> Self {
                self.$function(other.borrow())
            }
        }

        impl $assignment for Scalar {
            #[inline]
            fn $assign(&mut self, other: Self) {
                *self = self.$function(&other);
            }
        })*
    };
}

implement_operators! {
    Add::add, AddAssign::add_assign = compute_sum;
    Sub::sub, SubAssign::sub_assign = compute_difference;
    Mul::mul, MulAssign::mul_assign = compute_product;
}

impl Neg for Scalar {
    type Output = Self;

    #[inline]
    fn neg(self) -> Self {
        Self::ZERO - self
    }
}

impl Sum for Scalar {
    fn sum<I: Iterator<Item = Self>>(scalars: I) -> Self {
        scalars.fold(Self::ZERO, Add::add)
    }
}

impl From<u64> for Scalar {
    #[inline]
    fn from(value: u64) -> Self {
        Self([value, 0, 0, 0])
    }
}

impl From<u128> for Scalar {
    #[inline]
    fn from(value: u128) -> Self {
        Self([value as u64, (value >> 64) as u64, 0, 0])
    }
}

/// Parses a big-endian scalar; `None` if `bytes` is not below the group order.
#[inline]
pub fn parse_scalar(bytes: &[u8; 32]) -> Option<Scalar> {
    let words = parse_words(bytes);
    subtract_words(words, GROUP_ORDER).1.then_some(Scalar(words))
}

/// Reduces big-endian `bytes`, such as a hash, modulo the group order.
#[inline]
pub fn reduce_scalar(bytes: &[u8; 32]) -> Scalar {
    Scalar(reduce_words(parse_words(bytes)))
}

/// Serializes a scalar to big-endian bytes.
#[inline]
pub fn serialize_scalar(scalar: &Scalar) -> [u8; 32] {
    serialize_words(&scalar.0)
}

#[cfg(test)]
mod tests {
    use k256::elliptic_curve::{PrimeField, ops::Reduce};

    use super::*;

    #[test]
    fn arithmetic_matches_k256() {
        let elements = crate::words::tests::generate_edge_elements().into_iter().step_by(7);
        let near_order = (0..5).map(|offset| subtract_words(GROUP_ORDER, [offset, 0, 0, 0]).0);
        let mut pairs = Vec::new();
        for bytes in elements.chain(near_order).chain([[u64::MAX; 4]]).map(|w| serialize_words(&w))
        {
            let expected: Option<k256::Scalar> = k256::Scalar::from_repr(bytes.into()).into();
            let expected = expected.map(|scalar| scalar.to_bytes().into());
            assert_eq!(parse_scalar(&bytes).as_ref().map(serialize_scalar), expected);
            let reference = <k256::Scalar as Reduce<k256::FieldBytes>>::reduce(&bytes.into());
            pairs
                .extend([(reduce_scalar(&bytes), reference), (-reduce_scalar(&bytes), -reference)]);
        }
        for &(a, x) in &pairs {
            for &(b, y) in &pairs {
                let expected =
                    [x + y, x - y, x * y].map(|scalar| <[u8; 32]>::from(scalar.to_bytes()));
                assert_eq!([a + b, a - b, a * b].each_ref().map(serialize_scalar), expected);
            }
        }
        assert_eq!(Scalar::HALF + Scalar::HALF, Scalar::ONE);
    }
}
