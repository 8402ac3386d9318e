//! `P + k*G` for public `k`: one table entry per window, and no doubling.

use super::digits::Digits;
use super::field::Field;
use super::group::{Jacobian, Selection};
use super::inverse::invert_public;
use super::list_layout::PointLists;
use super::list_sums::compute_sums;
use super::normalize::normalize_points;
use crate::tables::{PUBLIC_TABLE, PUBLIC_WINDOW_BITS, PUBLIC_WINDOW_COUNT};
use crate::{Point, Scalar};

// The windows of a single item must fill whole vectors.
const _: () = assert!(PUBLIC_WINDOW_COUNT.is_multiple_of(8));

/// The number of table entries that are prefetched ahead of the additions.
const PREFETCH_COUNT: usize = 40;

#[inline(always)]
pub(crate) fn add_generator_multiples<F: Field<N>, const N: usize>(
    items: &[(Point, Scalar)],
) -> Vec<Point> {
    // The measured crossover.
    if items.len() >= 8 * N {
        return compute_sums::<F, N>(&items);
    }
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

/// Each item's list has its addend and its table entries.
impl<'a> PointLists<'a> for &'a [(Point, Scalar)] {
    fn count_lists(&self) -> usize {
        self.len()
    }

    #[inline(always)]
    fn visit_points(&self, mut visit: impl FnMut(usize, &'a Point, bool)) {
        for (index, (addend, scalar)) in self.iter().enumerate() {
            if !addend.is_infinity() {
                visit(index, addend, false);
            }
            let digits = Digits::from_scalar(scalar);
            for (window, multiples) in PUBLIC_TABLE.iter().enumerate() {
                let digit = digits.get_digit(window * PUBLIC_WINDOW_BITS, PUBLIC_WINDOW_BITS);
                if digit != 0 {
                    let entry = &multiples[digit.unsigned_abs() as usize - 1];
                    prefetch_point(entry);
                    visit(index, entry, digit < 0);
                }
            }
        }
    }
}

/// Spreads the windows of item `i` over the lanes `i`, `i + STRIDE`, ..., so that a short chunk
/// still uses all lanes.
#[inline(always)]
fn accumulate_chunk<F: Field<N>, const N: usize, const STRIDE: usize>(
    sum: &mut Jacobian<F, N>,
    chunk: &[(Point, Scalar)],
) {
    let mut digits = [Digits::ZERO; STRIDE];
    for (digits, (_, scalar)) in digits.iter_mut().zip(chunk) {
        *digits = Digits::from_scalar(scalar);
    }
    *sum = Selection::from_points(chunk.iter().map(|(addend, _)| addend)).load_points();
    let steps = &mut [Selection::EMPTY; PUBLIC_WINDOW_COUNT][..PUBLIC_WINDOW_COUNT * STRIDE / N];
    let distance = steps.len().min(PREFETCH_COUNT / N);
    for index in 0..steps.len() + distance {
        if let Some(step) = steps.get_mut(index) {
            for lane in 0..N {
                let window = index * (N / STRIDE) + lane / STRIDE;
                let digit = digits[lane % STRIDE]
                    .get_digit(window * PUBLIC_WINDOW_BITS, PUBLIC_WINDOW_BITS);
                prefetch_point(step.set_multiple(lane, &PUBLIC_TABLE[window], digit));
            }
        }
        if index >= distance {
            sum.add_selection(&steps[index - distance]);
        }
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
