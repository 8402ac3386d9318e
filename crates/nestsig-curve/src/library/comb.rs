//! Batched `k*G` for secret `k`, composed of k256's constant-time operations.
//!
//! libsecp256k1 multiplies one scalar per call, at 12 field multiplications per table entry. A
//! batch can add its entries in affine coordinates and share the inversions, at 6 per entry.
//!
//! This module splits the blinded scalar into bits. Every other operation on a secret value
//! (scalar and field arithmetic, inversion, table selection) is a call into k256, in an order that
//! depends only on the batch size.

// Only k256's by-reference multiplication is inlined, and so compiled with the caller's features.
#![allow(clippy::op_ref, clippy::assign_op_pattern)]

use std::hint::black_box;
use std::sync::LazyLock;

use k256::U256;
use k256::elliptic_curve::subtle::{Choice, ConditionallySelectable};
use zeroize::Zeroizing;

use crate::scalar::generate_secret_scalar;
use crate::tables::{
    SECRET_ENTRY_COUNT, SECRET_TABLE, SECRET_WINDOW_BITS, SECRET_WINDOW_COUNT, SecretWindow,
    compute_secret_offset,
};
use crate::words::{FieldElement, Words, convert_to_element, convert_to_words};
use crate::{Point, Scalar, derive_public_key};

/// Below this size the six inversions of a batch cost more than it saves.
const MIN_BATCH_SIZE: usize = 5;
/// Keeps the working set of 4.6 KB per scalar in the L2 cache.
const MAX_BATCH_SIZE: usize = 128;
/// Exceeds the stack that `multiply_batch` and its callees use in an optimized build.
const ERASED_STACK_BYTES: usize = 16 * 1024;

/// Affine `[x, y]`, of magnitude at most 1 and 2 in k256's terms.
type Coordinates = [FieldElement; 2];

/// A window's entries, nested for three rounds of selecting one quarter.
#[derive(Default)]
#[repr(align(64))]
struct Window([[[Coordinates; 4]; 4]; SECRET_ENTRY_COUNT / 16]);

struct Comb {
    windows: Vec<Window>,
    /// The table's offset minus a secret random `r`.
    blinding_scalar: Scalar,
    /// `r*G`.
    blinding_point: Coordinates,
}

static COMB: LazyLock<Comb> = LazyLock::new(|| {
    let blinding = generate_secret_scalar();
    let Point { x, y } = derive_public_key(&blinding);
    Comb {
        windows: SECRET_TABLE.iter().map(convert_window).collect(),
        blinding_scalar: compute_secret_offset() - blinding,
        blinding_point: [&x, &y].map(convert_to_element),
    }
});

fn convert_window(words: &SecretWindow) -> Window {
    let mut window = Window::default();
    for (index, entry) in window.0.as_flattened_mut().as_flattened_mut().iter_mut().enumerate() {
        let [x0, x1, x2, x3, y @ ..] = words.each_ref().map(|row| row[index]);
        *entry = [&[x0, x1, x2, x3], &y].map(convert_to_element);
    }
    window
}

pub(crate) fn multiply_generator(scalars: &[Scalar]) -> Vec<Point> {
    let mut points = Vec::with_capacity(scalars.len());
    for batch in scalars.chunks(MAX_BATCH_SIZE) {
        match (batch.len() >= MIN_BATCH_SIZE).then(|| dispatch_batch(batch)).flatten() {
            Some(batch_points) => points.extend(batch_points),
            None => points.extend(batch.iter().map(derive_public_key)),
        }
    }
    zeroize::zeroize_stack::<ERASED_STACK_BYTES>();
    points
}

/// Runs the compilation of [`multiply_batch`] that suits the processor. Not inlined, so that its
/// frame lies in the part of the stack that the caller erases.
#[allow(unsafe_code)]
#[inline(never)]
fn dispatch_batch(scalars: &[Scalar]) -> Option<Vec<Point>> {
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("avx512vl")
        && is_x86_feature_detected!("bmi2")
        && crate::is_vector_backend_active()
    {
        #[target_feature(enable = "avx512vl,bmi2")]
        fn multiply_batch_avx512(scalars: &[Scalar]) -> Option<Vec<Point>> {
            multiply_batch(scalars)
        }
        // SAFETY: both target features were just detected.
        return unsafe { multiply_batch_avx512(scalars) };
    }
    multiply_batch(scalars)
}

/// Returns `None` if two summands had the same x. The blinding makes that negligibly rare for
/// every scalar but zero, so the branch reveals nothing.
#[inline(always)]
fn multiply_batch(scalars: &[Scalar]) -> Option<Vec<Point>> {
    let comb = &*COMB;
    let blind_scalar = |scalar| U256::from(comb.blinding_scalar + scalar).to_words();
    // Boxed slices, because `Zeroizing<Vec>` erases its capacity one byte at a time.
    let blinded: Zeroizing<Box<[_]>> = Zeroizing::new(scalars.iter().map(blind_scalar).collect());
    let mut term_count = (SECRET_WINDOW_COUNT + 1) * scalars.len();
    let mut terms = Zeroizing::new(vec![comb.blinding_point; term_count].into_boxed_slice());
    let mut numerators =
        Zeroizing::new(vec![FieldElement::ZERO; term_count / 2].into_boxed_slice());

    // One column per scalar and one row per window. The last row keeps the blinding point.
    let rows = terms.chunks_mut(scalars.len());
    for (window_index, (window, row)) in comb.windows.iter().zip(rows).enumerate() {
        for (term, words) in row.iter_mut().zip(blinded.iter()) {
            *term = select_entry(window, extract_bits(words, window_index));
        }
    }
    while term_count > scalars.len() {
        let kept_count = (term_count / scalars.len()).div_ceil(2) * scalars.len();
        let (sums, addends) = terms[..term_count].split_at_mut(kept_count);
        add_pairs(sums, addends, &mut numerators)?;
        term_count = kept_count;
    }
    let convert_point =
        |[x, y]: &Coordinates| Point { x: convert_to_words(x), y: convert_to_words(y) };
    Some(terms[..term_count].iter().map(convert_point).collect())
}

#[inline(always)]
fn extract_bits(words: &Words, window_index: usize) -> [Choice; SECRET_WINDOW_BITS] {
    let offset = window_index * SECRET_WINDOW_BITS;
    let high_word = words.get(offset / 64 + 1).copied().unwrap_or(0);
    let value =
        ((u128::from(high_word) << 64 | u128::from(words[offset / 64])) >> (offset % 64)) as u8;
    // A clear top bit means a negative digit, whose index is the complement of the other bits.
    let index = value ^ ((value >> (SECRET_WINDOW_BITS - 1)) & 1).wrapping_sub(1);
    let bits = (index % SECRET_ENTRY_COUNT as u8) | (!value & SECRET_ENTRY_COUNT as u8);
    std::array::from_fn(|bit| Choice::from((bits >> bit) & 1))
}

/// Reads all entries of `window`. `bits` are the index, least significant first, and the sign.
#[inline(always)]
fn select_entry(Window(window): &Window, bits: [Choice; SECRET_WINDOW_BITS]) -> Coordinates {
    let [bit_0, bit_1, bit_2, bit_3, bit_4, bit_5, is_negative] = bits;
    let blocks = [
        select_block(&window[0], bit_2, bit_3),
        select_block(&window[1], bit_2, bit_3),
        select_block(&window[2], bit_2, bit_3),
        select_block(&window[3], bit_2, bit_3),
    ];
    // Each round goes through memory, because the compiler vectorizes only shallow expressions
    // that end in adjacent stores.
    let block = select_block(black_box(&blocks), bit_4, bit_5);
    let entry = select_quarter(black_box(&block).each_ref(), bit_0, bit_1);
    let [x, y] = black_box(&entry);
    [*x, FieldElement::conditional_select(y, &y.negate(1), is_negative)]
}

#[inline(always)]
fn select_block(
    [a, b, c, d]: &[[Coordinates; 4]; 4],
    low: Choice,
    high: Choice,
) -> [Coordinates; 4] {
    [
        select_quarter([&a[0], &b[0], &c[0], &d[0]], low, high),
        select_quarter([&a[1], &b[1], &c[1], &d[1]], low, high),
        select_quarter([&a[2], &b[2], &c[2], &d[2]], low, high),
        select_quarter([&a[3], &b[3], &c[3], &d[3]], low, high),
    ]
}

#[inline(always)]
fn select_quarter([a, b, c, d]: [&Coordinates; 4], low: Choice, high: Choice) -> Coordinates {
    select_half(&select_half(a, b, low), &select_half(c, d, low), high)
}

#[inline(always)]
fn select_half([x0, y0]: &Coordinates, [x1, y1]: &Coordinates, bit: Choice) -> Coordinates {
    [FieldElement::conditional_select(x0, x1, bit), FieldElement::conditional_select(y0, y1, bit)]
}

/// Adds `addends[i]` to `sums[i]` by the chord rule, with one inversion for all slopes.
#[inline(always)]
fn add_pairs(
    sums: &mut [Coordinates],
    addends: &[Coordinates],
    numerators: &mut [FieldElement],
) -> Option<()> {
    let mut product = FieldElement::ONE;
    for (([x1, y1], [x2, y2]), numerator) in sums.iter().zip(addends).zip(&mut *numerators) {
        *numerator = product * &(y1.negate(2) + y2);
        product = product * &(x1.negate(1) + x2);
    }
    let mut inverse = product.invert().into_option()?;
    for (([x1, y1], [x2, _]), numerator) in sums.iter_mut().zip(addends).zip(&*numerators).rev() {
        let slope = inverse * numerator;
        inverse = inverse * &(x1.negate(1) + x2);
        let x3 = (slope * &slope + (*x1 + x2).negate(2)).normalize_weak();
        let y3 = (slope * &(x3.negate(1) + *x1) + y1.negate(2)).normalize_weak();
        (*x1, *y1) = (x3, y3);
    }
    Some(())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The fallback to libsecp256k1 would hide a comb that always fails.
    #[test]
    fn only_a_zero_scalar_needs_the_fallback() {
        let scalars = [Scalar::ONE, -Scalar::ONE, Scalar::from(u128::MAX), compute_secret_offset()];
        let expected = Some(scalars.iter().map(derive_public_key).collect());
        assert_eq!(multiply_batch(&scalars), expected);
        assert_eq!(dispatch_batch(&scalars), expected);
        assert_eq!(dispatch_batch(&[Scalar::ONE, Scalar::ZERO]), None);
    }
}
