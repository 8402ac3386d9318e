//! `P + k*G` for public `k`: one table entry per window, and no doubling.

use super::digits::Digits;
use super::field::Field;
use super::group::{Jacobian, Selection};
use super::inverse::invert_public;
use super::normalize::normalize_points;
use crate::tables::{PUBLIC_TABLE, PUBLIC_WINDOW_BITS, PUBLIC_WINDOW_COUNT};
use crate::{Point, Scalar};

/// The table entries and `P`.
const TERM_COUNT: usize = PUBLIC_WINDOW_COUNT + 1;

#[inline(always)]
pub(crate) fn add_generator_multiples<F: Field<N>, const N: usize>(
    items: &[(Point, Scalar)],
) -> Vec<Point> {
    let mut sums = vec![Jacobian::<F, N>::INFINITY; items.len().div_ceil(N)];
    for (sum, chunk) in sums.iter_mut().zip(items.chunks(N)) {
        match chunk.len() {
            1 if N > 1 => accumulate_chunk::<F, N, 1>(sum, chunk),
            2 if N > 2 => accumulate_chunk::<F, N, 2>(sum, chunk),
            3 | 4 if N > 4 => accumulate_chunk::<F, N, 4>(sum, chunk),
            _ => accumulate_chunk::<F, N, N>(sum, chunk),
        }
    }
    normalize_points(&mut sums, items.len(), invert_public)
}

/// Spreads the terms of item `i` over the lanes `i`, `i + STRIDE`, ..., so that a short chunk
/// still uses all lanes.
#[inline(always)]
fn accumulate_chunk<F: Field<N>, const N: usize, const STRIDE: usize>(
    sum: &mut Jacobian<F, N>,
    chunk: &[(Point, Scalar)],
) {
    let mut steps = [Selection::EMPTY; TERM_COUNT];
    for (item_index, (addend, scalar)) in chunk.iter().enumerate() {
        steps[0].set_point(item_index, addend, i32::from(!addend.is_infinity()));
        let digits = Digits::from_scalar(scalar);
        for (window, multiples) in PUBLIC_TABLE.iter().enumerate() {
            let digit = digits.get_digit(window * PUBLIC_WINDOW_BITS, PUBLIC_WINDOW_BITS);
            let slot = (window + 1) * STRIDE;
            let lane = slot % N + item_index;
            prefetch_point(steps[slot / N].set_multiple(lane, multiples, digit));
        }
    }
    for step in &steps[..(TERM_COUNT * STRIDE).div_ceil(N)] {
        sum.add_selection(step);
    }
    sum.fold_lanes(STRIDE);
}

#[allow(unsafe_code, unused_variables)]
#[inline(always)]
fn prefetch_point(point: &Point) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: every x86-64 processor has this instruction, and it has no visible effect.
    unsafe {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        _mm_prefetch::<_MM_HINT_T0>(std::ptr::from_ref(point).cast());
    }
}
