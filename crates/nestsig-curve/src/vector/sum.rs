//! Sums of point lists, one list per lane.

use super::group::{Jacobian, Selection};
use super::inverse::invert_public;
use super::lanes::LANE_COUNT;
use super::normalize::normalize_points;
use crate::Point;

#[target_feature(enable = "avx512ifma,avx512dq")]
pub(super) fn sum_point_lists(lists: &[&[Point]]) -> Vec<Point> {
    let mut sums = vec![Jacobian::INFINITY; lists.len().div_ceil(LANE_COUNT)];
    for (sum, chunk) in sums.iter_mut().zip(lists.chunks(LANE_COUNT)) {
        let max_length = chunk.iter().map(|list| list.len()).max().unwrap_or(0);
        for index in 0..max_length {
            let points = chunk.iter().map(|list| list.get(index).unwrap_or(&Point::INFINITY));
            sum.add_selection(&Selection::from_points(points));
        }
    }
    normalize_points(&mut sums, lists.len(), invert_public)
}
