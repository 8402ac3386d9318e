//! Multiples of a point that is multiplied often, computed at run time.

use crate::{Point, Scalar, multiply_points, sum_point_lists};

const WINDOW_BITS: usize = 7;
/// Signed digits need one bit more than the scalar has.
const WINDOW_COUNT: usize = 257_usize.div_ceil(WINDOW_BITS);
pub(crate) const ENTRY_COUNT: usize = 1 << (WINDOW_BITS - 1);

/// Makes [`multiply_tables`](crate::multiply_tables) about three times as fast as
/// [`multiply_points`]. It takes 148 KiB, and costs about 100 multiplications to compute.
pub struct PointTable {
    pub(crate) base: Point,
    /// Entry `[i][j]` is `(j + 1) * 2^(i * WINDOW_BITS) * base`. Empty if `base` is infinity.
    pub(crate) windows: Vec<[Point; ENTRY_COUNT]>,
}

impl PointTable {
    /// Computes the table of `base`.
    pub fn new(base: Point) -> Self {
        let radix = Scalar::from(1_u64 << WINDOW_BITS);
        let weights = std::iter::successors(Some(Scalar::ONE), |&weight| Some(weight * radix));
        let window_count = if base.is_infinity() { 0 } else { WINDOW_COUNT };
        let terms: Vec<_> = weights.take(window_count).map(|weight| (weight, base)).collect();
        let mut windows: Vec<_> =
            multiply_points(&terms).into_iter().map(|point| [point; ENTRY_COUNT]).collect();
        for count in (0..WINDOW_BITS - 1).map(|level| 1 << level) {
            let pairs = windows.iter().flat_map(|entries| {
                entries[..count].iter().map(|&entry| [entry, entries[count - 1]])
            });
            let sums = sum_point_lists(&Vec::from_iter(pairs));
            for (entries, sums) in windows.iter_mut().zip(sums.chunks(count)) {
                entries[count..2 * count].copy_from_slice(sums);
            }
        }
        Self { base, windows }
    }
}
