//! Inversion of one field element, the fixed cost of every batch.
//!
//! Public elements use the binary GCD of Pornin, "Optimized Binary GCD for Modular Inversion", in
//! variable time.

use std::hint::select_unpredictable;

use super::field::Field;
use crate::portable::PortableField;
use crate::portable::field::WordField;
use crate::words::{FIELD_PRIME, FOLD_256, Words};

const LIMB_MASK: u64 = (1 << 52) - 1;
/// Halvings per round. The two coefficients of a row then fit in the halves of an `i64`.
const ROUND_BITS: u32 = 30;
const ROUND_MASK: u64 = (1 << ROUND_BITS) - 1;
/// `-1/p mod 2^ROUND_BITS`.
const MINUS_PRIME_INVERSE: u64 = 0x1225_3531;

/// An integer in 52-bit limbs, of which only the last is signed.
type Limbs = [i64; 5];

/// Inverts an element below `p` in constant time, as its power `p - 2`. Zero gives zero.
pub(crate) fn invert_secret(words: &Words) -> Words {
    /// Returns `base^(2^bit_count) * factor`.
    #[inline(never)]
    fn append_bits(
        base: WordField<true>,
        bit_count: usize,
        factor: WordField<true>,
    ) -> WordField<true> {
        (0..bit_count).fold(base, |power, _| power.square()) * factor
    }
    // The exponent of `ones_k` is `k` one bits.
    let ones_1 = WordField::splat(*words);
    let ones_2 = append_bits(ones_1, 1, ones_1);
    let ones_5 = append_bits(append_bits(ones_2, 2, ones_2), 1, ones_1);
    let ones_11 = append_bits(append_bits(ones_5, 5, ones_5), 1, ones_1);
    let ones_22 = append_bits(ones_11, 11, ones_11);
    let ones_220 = (1..10).fold(ones_22, |power, _| append_bits(power, 22, ones_22));
    // `p - 2` is 223 ones, a zero, 22 ones, and `0000101101`.
    let runs = [(2, ones_2), (1, ones_1), (23, ones_22), (5, ones_1), (3, ones_2), (2, ones_1)];
    let power =
        runs.into_iter().fold(ones_220, |power, (count, run)| append_bits(power, count, run));
    power.get_first_lane()
}

/// Inverts an element below `p` in variable time. Zero gives zero.
///
/// The limb bounds of the GCD depend on its convergence, which the bounds check cannot follow. One
/// multiplication in a checked field verifies each result instead.
pub(crate) fn invert_public(words: &Words) -> Words {
    let inverse = run_binary_gcd(words);
    let product = PortableField::splat(inverse) * PortableField::splat(*words);
    if product.get_first_lane() == [1, 0, 0, 0] { inverse } else { invert_secret(words) }
}

fn run_binary_gcd(words: &Words) -> Words {
    // Invariants for the input x: b is odd, a = u*x and b = v*x (mod p). At the end b = 1.
    let (mut a, mut b) = (split_words(*words), split_words(FIELD_PRIME));
    let (mut u, mut v) = ([1, 0, 0, 0, 0], [0; 5]);
    // There are at most 18 rounds, and each adds at most p to the magnitudes of u and v.
    while a != [0; 5] {
        let [mut row_a, mut row_b] = compute_transition(approximate_pair(&a, &b));
        (a, b) = (apply_row_absolute(&mut row_a, &a, &b), apply_row_absolute(&mut row_b, &a, &b));
        (u, v) = (apply_row(row_a, &u, &v), apply_row(row_b, &u, &v));
    }
    reduce_limbs(v)
}

fn reduce_limbs(limbs: Limbs) -> Words {
    let [l0, l1, l2, l3, l4] = limbs.map(|limb| limb as u64);
    let words = [
        l0 | (l1 << 52),
        (l1 >> 12) | (l2 << 40),
        (l2 >> 24) | (l3 << 28),
        (l3 >> 36) | (l4 << 16),
    ];
    let overflow = limbs[4] >> 48;
    let (low, high) = (
        PortableField::splat(words),
        PortableField::fold_overflow([0; 4], overflow.unsigned_abs()),
    );
    (if overflow < 0 { low - high } else { low + high }).get_first_lane()
}

#[inline(always)]
fn split_words([w0, w1, w2, w3]: Words) -> Limbs {
    [w0, (w0 >> 52) | (w1 << 12), (w1 >> 40) | (w2 << 24), (w2 >> 28) | (w3 << 36), w3 >> 16]
        .map(|limb| (limb & LIMB_MASK) as i64)
}

/// Keeps the low bits, which decide parities, and the top bits, which decide most comparisons.
#[inline(always)]
fn approximate_pair(a: &Limbs, b: &Limbs) -> [u64; 2] {
    let index = (2..5).rfind(|&index| a[index] | b[index] != 0).unwrap_or(1);
    let [top_a, top_b] =
        [a, b].map(|limbs| ((limbs[index] as u128) << 52) | limbs[index - 1] as u128);
    let zero_count = (top_a | top_b).leading_zeros();
    if index == 1 && zero_count >= 64 {
        return [top_a as u64, top_b as u64];
    }
    [(top_a, a[0]), (top_b, b[0])].map(|(top, low)| {
        (((top << zero_count) >> 64) as u64 & !ROUND_MASK) | (low as u64 & ROUND_MASK)
    })
}

/// Runs the binary GCD for [`ROUND_BITS`] halvings and returns their matrix times `2^ROUND_BITS`.
#[inline(always)]
fn compute_transition([mut a, mut b]: [u64; 2]) -> [[i64; 2]; 2] {
    let (mut row_a, mut row_b) = (1_i64, 1_i64 << 32);
    let mut remaining_count = ROUND_BITS;
    let mut zero_count = a.trailing_zeros();
    while zero_count < remaining_count {
        a >>= zero_count;
        row_b <<= zero_count;
        remaining_count -= zero_count;
        zero_count = a.wrapping_sub(b).trailing_zeros();
        let (is_less, row_difference) = (a < b, row_a - row_b);
        row_b = select_unpredictable(is_less, row_a, row_b);
        row_a = select_unpredictable(is_less, -row_difference, row_difference);
        (a, b) = (a.abs_diff(b), select_unpredictable(is_less, a, b));
    }
    [row_a, row_b << remaining_count].map(|row| {
        let first = i64::from(row as i32);
        [first, (row - first) >> 32]
    })
}

/// A wrong approximate comparison gives a negative result, which negating `row` corrects.
#[inline(always)]
fn apply_row_absolute(row: &mut [i64; 2], left: &Limbs, right: &Limbs) -> Limbs {
    let result = apply_row(*row, left, right);
    if result[4] >= 0 {
        return result;
    }
    *row = [-row[0], -row[1]];
    apply_row(*row, left, right)
}

/// Returns `(row[0]*left + row[1]*right + m*p) / 2^ROUND_BITS` for the least `m >= 0` that makes
/// the division exact.
#[inline(always)]
fn apply_row(row: [i64; 2], left: &Limbs, right: &Limbs) -> Limbs {
    let mut columns: [i128; 5] = std::array::from_fn(|index| {
        i128::from(row[0]) * i128::from(left[index]) + i128::from(row[1]) * i128::from(right[index])
    });
    let multiple = (columns[0] as u64).wrapping_mul(MINUS_PRIME_INVERSE) & ROUND_MASK;
    columns[0] -= i128::from(multiple * FOLD_256);
    columns[4] += i128::from(multiple) << 48;
    let mut result = [0; 5];
    let mut carry = columns[0] >> ROUND_BITS;
    for (limb, column) in result.iter_mut().zip(&columns[1..]) {
        carry += column << (52 - ROUND_BITS);
        *limb = (carry as u64 & LIMB_MASK) as i64;
        carry >>= 52;
    }
    result[4] = carry as i64;
    result
}

#[test]
fn both_inversions_match_k256() {
    use crate::words::tests::*;
    for words in generate_edge_elements() {
        let inverse = run_binary_gcd(&words);
        let element = convert_to_element(&words);
        assert_eq!(inverse, convert_to_words(&element.invert().unwrap_or(element)), "{words:x?}");
        assert_eq!(inverse, invert_secret(&words), "{words:x?}");
        assert_eq!(run_binary_gcd(&inverse), words);
    }
}
