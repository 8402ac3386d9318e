//! Symbolic integers: an exact polynomial in the inputs and quotients, with an interval.

use std::collections::BTreeMap;
use std::ops::{Add, Mul, Sub};

use num_bigint::BigInt;

/// The sorted indices of the variables in a product. The empty product is the constant term.
pub(crate) type Monomial = Vec<usize>;
pub(crate) type Polynomial = BTreeMap<Monomial, BigInt>;

#[derive(Clone, Debug)]
pub(crate) struct Integer {
    pub(crate) polynomial: Polynomial,
    pub(crate) min: BigInt,
    pub(crate) max: BigInt,
}

pub(crate) fn compute_power(exponent: u64) -> BigInt {
    BigInt::from(1) << exponent
}

impl Integer {
    pub(crate) fn from_constant(value: impl Into<BigInt>) -> Self {
        let value = value.into();
        Self::from_terms([(Vec::new(), value.clone())], value.clone(), value)
    }

    pub(crate) fn from_terms(
        terms: impl IntoIterator<Item = (Monomial, BigInt)>,
        min: BigInt,
        max: BigInt,
    ) -> Self {
        let mut polynomial = Polynomial::new();
        for (monomial, coefficient) in terms {
            *polynomial.entry(monomial).or_default() += coefficient;
        }
        polynomial.retain(|_, coefficient| *coefficient != BigInt::ZERO);
        Self { polynomial, min, max }
    }

    /// Returns the sum of `limbs[i] * 2^(i * limb_bits)`.
    pub(crate) fn from_limbs(limbs: impl IntoIterator<Item = Self>, limb_bits: u64) -> Self {
        (0..).zip(limbs).fold(Self::from_constant(0), |sum, (index, limb)| {
            sum + limb.scale_by(compute_power(index * limb_bits))
        })
    }

    pub(crate) fn scale_by(self, factor: impl Into<BigInt>) -> Self {
        self * Self::from_constant(factor)
    }

    pub(crate) fn is_constant(&self) -> bool {
        self.min == self.max
    }

    /// Returns the number of low bits that are zero for all inputs, up to 64.
    pub(crate) fn count_zero_bits(&self) -> u64 {
        self.polynomial.values().filter_map(BigInt::trailing_zeros).fold(64, u64::min)
    }

    /// Whether the interval lies from 0 up to `2^bit_count`.
    pub(crate) fn fits_in_bits(&self, bit_count: u64) -> bool {
        self.min >= BigInt::ZERO && self.max < compute_power(bit_count)
    }
}

impl Add for Integer {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        let terms = self.polynomial.into_iter().chain(other.polynomial);
        Self::from_terms(terms, self.min + other.min, self.max + other.max)
    }
}

impl Sub for Integer {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        self.add(other.scale_by(-1))
    }
}

impl Mul for Integer {
    type Output = Self;

    fn mul(self, other: Self) -> Self {
        let terms = self.polynomial.iter().flat_map(|(left, left_coefficient)| {
            other.polynomial.iter().map(move |(right, right_coefficient)| {
                let mut monomial = [&left[..], right].concat();
                monomial.sort_unstable();
                (monomial, left_coefficient * right_coefficient)
            })
        });
        let (a, b, c, d) = (&self.min, &self.max, &other.min, &other.max);
        let mut corners = [a * c, a * d, b * c, b * d];
        corners.sort();
        let [min, _, _, max] = corners;
        Self::from_terms(terms, min, max)
    }
}
