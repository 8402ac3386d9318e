//! The field of the portable back end: one element in four 64-bit words, in variable time.

use std::hint::cold_path;
use std::ops::{Add, Mul, Shl, Sub};

use zeroize::Zeroize;

use crate::Point;
use crate::algorithms::field::{Field, Loose, Mask};
use crate::words::{FIELD_PRIME, FOLD_256, Words, add_words, is_reduced, subtract_words};

/// Any 256-bit representative of an element modulo `p`.
#[derive(Clone, Copy, Zeroize)]
pub(crate) struct PortableField(pub(crate) Words);

impl PortableField {
    /// Returns `words + overflow * 2^256`.
    #[inline(always)]
    pub(crate) fn fold_overflow([w0, w1, w2, w3]: Words, overflow: u64) -> Self {
        let (w0, carry) = overflow.carrying_mul(FOLD_256, w0);
        let (w1, has_carry) = w1.overflowing_add(carry);
        if has_carry {
            cold_path();
            // `w1` is below 2^34 here, so the second addition cannot overflow.
            let (words, has_carry) = add_words([w0, w1, w2, w3], [0, 0, 1, 0]);
            return Self(add_words(words, [FOLD_256 * u64::from(has_carry), 0, 0, 0]).0);
        }
        Self([w0, w1, w2, w3])
    }

    #[inline(always)]
    fn reduce_product([w0, w1, w2, w3, high @ ..]: [u64; 8]) -> Self {
        let [words @ .., overflow] = multiply_row([w0, w1, w2, w3], high, FOLD_256);
        Self::fold_overflow(words, overflow)
    }
}

/// Returns `addend + words * factor`, as two unbroken carry chains.
#[inline(always)]
fn multiply_row([a0, a1, a2, a3]: Words, words: Words, factor: u64) -> [u64; 5] {
    let [(l0, h0), (l1, h1), (l2, h2), (l3, h3)] = words.map(|word| word.carrying_mul(factor, 0));
    let (product, _) = add_words([l0, l1, l2, l3, 0], [0, h0, h1, h2, h3]);
    add_words(product, [a0, a1, a2, a3, 0]).0
}

impl Mul for PortableField {
    type Output = Self;

    #[inline(always)]
    fn mul(self, Self([f0, f1, f2, f3]): Self) -> Self {
        let [w0, upper @ ..] = multiply_row([0; 4], self.0, f0);
        let [w1, upper @ ..] = multiply_row(upper, self.0, f1);
        let [w2, upper @ ..] = multiply_row(upper, self.0, f2);
        let [w3, w4, w5, w6, w7] = multiply_row(upper, self.0, f3);
        Self::reduce_product([w0, w1, w2, w3, w4, w5, w6, w7])
    }
}

impl Add for PortableField {
    type Output = Self;

    #[inline(always)]
    fn add(self, other: Self) -> Self {
        let (sum, has_carry) = add_words(self.0, other.0);
        Self::fold_overflow(sum, has_carry.into())
    }
}

impl Sub for PortableField {
    type Output = Self;

    #[inline(always)]
    fn sub(self, other: Self) -> Self {
        let (words @ [w0, w1, w2, w3], has_borrow) = subtract_words(self.0, other.0);
        let correction = std::hint::select_unpredictable(has_borrow, FOLD_256, 0);
        let Some(w0) = w0.checked_sub(correction) else {
            cold_path();
            let (words, has_borrow) = subtract_words(words, [FOLD_256, 0, 0, 0]);
            return Self(if has_borrow { add_words(words, FIELD_PRIME).0 } else { words });
        };
        Self([w0, w1, w2, w3])
    }
}

/// Multiplies by `2^bit_count`, for a `bit_count` from 1 to 63.
impl Shl<u64> for PortableField {
    type Output = Self;

    #[inline(always)]
    fn shl(self, bit_count: u64) -> Self {
        let [w0, w1, w2, w3] = self.0;
        let [words @ .., overflow] = [(w0, 0), (w1, w0), (w2, w1), (w3, w2), (0, w3)]
            .map(|(high, low)| (high << bit_count) | (low >> (64 - bit_count)));
        Self::fold_overflow(words, overflow)
    }
}

impl Loose<Self> for PortableField {
    #[inline(always)]
    fn negate_lanes(self, mask: Mask) -> Self {
        std::hint::select_unpredictable(mask & 1 == 1, Self::ZERO - self, self)
    }

    #[inline(always)]
    fn carry(self) -> Self {
        self
    }
}

impl Field<1> for PortableField {
    type Loose = Self;

    const ZERO: Self = Self([0; 4]);
    const ONE: Self = Self([1, 0, 0, 0]);

    #[allow(unsafe_code)]
    #[inline(never)]
    fn run_with_features<Output>(operation: impl FnOnce() -> Output) -> Output {
        #[cfg(target_arch = "x86_64")]
        if is_x86_feature_detected!("bmi2") {
            #[target_feature(enable = "bmi2")]
            fn run_with_bmi2<Output>(operation: impl FnOnce() -> Output) -> Output {
                operation()
            }
            // SAFETY: the target feature was just detected.
            return unsafe { run_with_bmi2(operation) };
        }
        operation()
    }

    #[inline(always)]
    fn splat(words: Words) -> Self {
        Self(words)
    }

    #[inline(always)]
    fn get_first_lane(self) -> Words {
        if is_reduced(&self.0) { self.0 } else { subtract_words(self.0, FIELD_PRIME).0 }
    }

    #[inline(always)]
    fn load_coordinates([point]: &[&Point; 1]) -> (Self, Self) {
        (Self(point.x), Self(point.y))
    }

    #[inline(always)]
    fn store_points(x: &Self, y: &Self) -> [Point; 1] {
        [Point { x: x.get_first_lane(), y: y.get_first_lane() }]
    }

    #[inline(always)]
    fn square(self) -> Self {
        let [w0, w1, w2, w3] = self.0;
        let [(l01, h01), (l02, h02), (l03, h03), (l12, h12), (l13, h13), (l23, h23)] =
            [(w0, w1), (w0, w2), (w0, w3), (w1, w2), (w1, w3), (w2, w3)]
                .map(|(left, right)| left.carrying_mul(right, 0));
        let (cross, _) = add_words([l01, h01, l03, h03, l23, h23], [0, l02, h02, l13, h13, 0]);
        let ([c1, c2, c3, c4, c5, c6], _) = add_words(cross, [0, 0, l12, h12, 0, 0]);
        let cross = [0, c1, c2, c3, c4, c5, c6, 0];
        let [(l0, h0), (l1, h1), (l2, h2), (l3, h3)] =
            self.0.map(|word| word.carrying_mul(word, 0));
        let (sum, _) = add_words([l0, h0, l1, h1, l2, h2, l3, h3], cross);
        Self::reduce_product(add_words(sum, cross).0)
    }

    #[inline(always)]
    fn blend(self, mask: Mask, other: Self) -> Self {
        if mask & 1 == 1 { other } else { self }
    }

    #[inline(always)]
    fn swap_lanes(self, _distance: usize) -> Self {
        self
    }

    #[inline(always)]
    fn find_zeros(self) -> Mask {
        (self.get_first_lane() == [0; 4]).into()
    }

    #[inline(always)]
    fn find_possible_zeros(self) -> Mask {
        matches!(self.0[1], 0 | u64::MAX).into()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::words::tests::generate_edge_elements;
    use crate::words::{convert_to_element, convert_to_words};

    #[test]
    fn operations_match_k256() {
        let mut operands = Vec::new();
        for words in generate_edge_elements() {
            operands.push((PortableField(words), convert_to_element(&words)));
            if let (unreduced, false) = add_words(words, FIELD_PRIME) {
                operands.push((PortableField(unreduced), convert_to_element(&words)));
            }
        }
        // Values near 0 and 2^256 take the rare carry paths, so all pairs of them are tested.
        let is_extreme = |operand: PortableField| {
            matches!(operand.0, [_, 0, 0, 0] | [_, u64::MAX, u64::MAX, u64::MAX])
        };
        for (index, &(left, expected_left)) in operands.iter().enumerate() {
            let assert_equivalent = |actual: PortableField, expected| {
                assert_eq!(actual.get_first_lane(), convert_to_words(&expected), "{:x?}", left.0);
                assert_eq!(actual.find_zeros() & !actual.find_possible_zeros(), 0);
            };
            assert_equivalent(left.square(), expected_left.square());
            assert_equivalent(left << 3, expected_left.mul_single(8));
            let step = if is_extreme(left) { 1 } else { 17 };
            for &(right, expected_right) in operands.iter().skip(index % step).step_by(step) {
                assert_equivalent(left * right, expected_left * expected_right);
                assert_equivalent(left + right, expected_left + expected_right);
                assert_equivalent(left - right, expected_left - expected_right);
            }
        }
    }
}
