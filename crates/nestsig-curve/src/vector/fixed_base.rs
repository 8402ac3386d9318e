//! `P + k*G` for public `k`: one table entry per window, and no doubling.

use super::digits::Digits;
use super::group::{Jacobian, Selection};
use super::inverse::invert_public;
use super::lanes::{LANE_COUNT, prefetch_point};
use super::normalize::normalize_points;
use super::tables::{PUBLIC_TABLE, PUBLIC_WINDOW_BITS, PUBLIC_WINDOW_COUNT};
use crate::{Point, Scalar};

/// The table entries and `P`.
const TERM_COUNT: usize = PUBLIC_WINDOW_COUNT + 1;

#[target_feature(enable = "avx512ifma,avx512dq")]
pub(super) fn add_generator_multiples(items: &[(Point, Scalar)]) -> Vec<Point> {
    let mut sums = vec![Jacobian::INFINITY; items.len().div_ceil(LANE_COUNT)];
    for (sum, chunk) in sums.iter_mut().zip(items.chunks(LANE_COUNT)) {
        match chunk.len() {
            1 => accumulate_chunk::<1>(sum, chunk),
            2 => accumulate_chunk::<2>(sum, chunk),
            3 | 4 => accumulate_chunk::<4>(sum, chunk),
            _ => accumulate_chunk::<8>(sum, chunk),
        }
    }
    normalize_points(&mut sums, items.len(), invert_public)
}

/// Spreads the terms of item `i` over the lanes `i`, `i + STRIDE`, ..., so that a short chunk
/// still uses all lanes.
#[target_feature(enable = "avx512ifma,avx512dq")]
fn accumulate_chunk<const STRIDE: usize>(sum: &mut Jacobian, chunk: &[(Point, Scalar)]) {
    let mut steps = [Selection::EMPTY; TERM_COUNT];
    for (item_index, (addend, scalar)) in chunk.iter().enumerate() {
        steps[0].set_point(item_index, addend, i32::from(!addend.is_infinity()));
        let digits = Digits::from_scalar(scalar);
        for (window, multiples) in PUBLIC_TABLE.iter().enumerate() {
            let digit = digits.get_digit(window * PUBLIC_WINDOW_BITS, PUBLIC_WINDOW_BITS);
            let slot = (window + 1) * STRIDE;
            let lane = slot % LANE_COUNT + item_index;
            prefetch_point(steps[slot / LANE_COUNT].set_multiple(lane, multiples, digit));
        }
    }
    for step in &steps[..(TERM_COUNT * STRIDE).div_ceil(LANE_COUNT)] {
        sum.add_selection(step);
    }
    sum.fold_lanes(STRIDE);
}
