//! Sums of short point lists, one list per lane.

use super::field::Field;
use super::group::{Jacobian, Selection};
use super::inverse::invert_public;
use super::normalize::normalize_points;
use crate::Point;
use crate::scratch::Scratch;

#[inline(always)]
pub(crate) fn sum_point_lists<F: Field<N>, const N: usize>(
    lists: &[&[Point]],
    scratch: &Scratch,
) -> Vec<Point> {
    let sums = scratch.alloc_slice_fill_copy(lists.len().div_ceil(N), Jacobian::<F, N>::INFINITY);
    for (sum, chunk) in sums.iter_mut().zip(lists.chunks(N)) {
        let max_length = chunk.iter().map(|list| list.len()).max().unwrap_or(0);
        for index in 0..max_length {
            let points = chunk.iter().map(|list| list.get(index).unwrap_or(&Point::INFINITY));
            sum.add_selection(&Selection::from_points(points));
        }
    }
    normalize_points(sums, invert_public, scratch).as_flattened()[..lists.len()].to_vec()
}
