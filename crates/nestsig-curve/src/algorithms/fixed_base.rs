//! `P + k*Q` for public `k` and a table of `Q`: one entry per window, and no doubling.

use super::digits::Digits;
use super::field::Field;
use super::group::{Jacobian, Selection};
use super::inverse::invert_public;
use super::list_layout::PointLists;
use super::list_sums::compute_sums;
use super::normalize::normalize_points;
use crate::scratch::Scratch;
use crate::tables::{PUBLIC_ENTRY_COUNT, PUBLIC_TABLE};
use crate::{Point, PointTable, Scalar, point_table};

/// The number of table entries that are prefetched ahead of the additions.
const PREFETCH_COUNT: usize = 40;
const MAX_WINDOW_COUNT: usize = 40;

/// The operands of `P + k*Q`, with `ENTRY_COUNT` multiples of `Q` per window.
pub(crate) trait TableItem<const ENTRY_COUNT: usize> {
    const WINDOW_BITS: usize = ENTRY_COUNT.ilog2() as usize + 1;
    const WINDOW_COUNT: usize = 257_usize.div_ceil(Self::WINDOW_BITS);

    fn get_operands(&self) -> (&Point, &Scalar, &[[Point; ENTRY_COUNT]]);
}

impl TableItem<PUBLIC_ENTRY_COUNT> for (Point, Scalar) {
    #[inline(always)]
    fn get_operands(&self) -> (&Point, &Scalar, &[[Point; PUBLIC_ENTRY_COUNT]]) {
        (&self.0, &self.1, PUBLIC_TABLE)
    }
}

impl TableItem<{ point_table::ENTRY_COUNT }> for (Scalar, &PointTable) {
    #[inline(always)]
    fn get_operands(&self) -> (&Point, &Scalar, &[[Point; point_table::ENTRY_COUNT]]) {
        (&Point::INFINITY, &self.0, &self.1.windows)
    }
}

#[inline(always)]
pub(crate) fn add_generator_multiples<F: Field<N>, const N: usize>(
    items: &[(Point, Scalar)],
    scratch: &Scratch,
) -> Vec<Point> {
    add_table_multiples::<F, N, _, _>(items, scratch)
}

#[inline(always)]
pub(crate) fn multiply_tables<F: Field<N>, const N: usize>(
    items: &[(Scalar, &PointTable)],
    scratch: &Scratch,
) -> Vec<Point> {
    add_table_multiples::<F, N, _, _>(items, scratch)
}

#[inline(always)]
fn add_table_multiples<F: Field<N>, const N: usize, Item: TableItem<E>, const E: usize>(
    items: &[Item],
    scratch: &Scratch,
) -> Vec<Point> {
    // The measured crossover. With eight lanes, the lists cost more than their additions save.
    if N < 8 && items.len() >= 8 * N {
        return compute_sums::<F, N>(&EntryLists::<_, E>(items), scratch).to_vec();
    }
    let sums = scratch.alloc_slice_fill_copy(items.len().div_ceil(N), Jacobian::<F, N>::INFINITY);
    for (sum, chunk) in sums.iter_mut().zip(items.chunks(N)) {
        match chunk.len() {
            1 if N > 1 => accumulate_chunk::<F, N, 1, _, _>(sum, chunk),
            2 if N > 2 => accumulate_chunk::<F, N, 2, _, _>(sum, chunk),
            3 | 4 if N > 4 => accumulate_chunk::<F, N, 4, _, _>(sum, chunk),
            _ => accumulate_chunk::<F, N, N, _, _>(sum, chunk),
        }
    }
    normalize_points(sums, invert_public, scratch).as_flattened()[..items.len()].to_vec()
}

/// Each item's list has its addend and its table entries.
struct EntryLists<'a, Item, const E: usize>(&'a [Item]);

impl<'a, Item: TableItem<E>, const E: usize> PointLists<'a> for EntryLists<'a, Item, E> {
    fn count_lists(&self) -> usize {
        self.0.len()
    }

    #[inline(always)]
    fn visit_points(&self, mut visit: impl FnMut(usize, &'a Point, bool)) {
        for (index, (addend, scalar, windows)) in self.0.iter().map(Item::get_operands).enumerate()
        {
            if !addend.is_infinity() {
                visit(index, addend, false);
            }
            let digits = Digits::from_scalar(scalar);
            for (window, multiples) in windows.iter().enumerate() {
                let digit = digits.get_digit(window * Item::WINDOW_BITS, Item::WINDOW_BITS);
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
fn accumulate_chunk<F, const N: usize, const STRIDE: usize, Item, const E: usize>(
    sum: &mut Jacobian<F, N>,
    chunk: &[Item],
) where
    F: Field<N>,
    Item: TableItem<E>,
{
    let mut operands = [(Digits::ZERO, chunk[0].get_operands().2); STRIDE];
    for (operands, (_, scalar, windows)) in
        operands.iter_mut().zip(chunk.iter().map(Item::get_operands))
    {
        *operands = (Digits::from_scalar(scalar), windows);
    }
    *sum = Selection::from_points(chunk.iter().map(|item| item.get_operands().0)).load_points();
    let step_count = (Item::WINDOW_COUNT * STRIDE).div_ceil(N);
    let steps = &mut [Selection::EMPTY; MAX_WINDOW_COUNT][..step_count];
    let distance = steps.len().min(PREFETCH_COUNT / N);
    for index in 0..steps.len() + distance {
        if let Some(step) = steps.get_mut(index) {
            for lane in 0..N {
                let (window, (digits, windows)) =
                    (index * (N / STRIDE) + lane / STRIDE, &operands[lane % STRIDE]);
                if let Some(multiples) = windows.get(window) {
                    let digit = digits.get_digit(window * Item::WINDOW_BITS, Item::WINDOW_BITS);
                    prefetch_point(step.set_multiple(lane, multiples, digit));
                }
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
