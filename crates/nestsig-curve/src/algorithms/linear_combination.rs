//! Multi-scalar multiplication for public inputs: the bucket method as three rounds of list sums.
//!
//! Scalars are decomposed into 128-bit halves, and those into signed windows.
//!
//! 1. Each window has one bucket per digit magnitude, which sums the points with that digit.
//! 2. The buckets of a window form a matrix, by the high and low bits of their magnitude. The sums
//!    of its rows and columns replace them, which costs two additions per bucket.
//! 3. Each of those is added to one list per set bit of its weight.
//!
//! That leaves one point per power of two, for Horner's rule.

use super::digits::{BETA, Digits, HALF_SCALAR_BITS};
use super::field::{Field, Loose};
use super::group::{Jacobian, Selection};
use super::inverse::invert_public;
use super::normalize::normalize_points;
use super::sum::PointLists;
use crate::portable::PortableField;
use crate::{Point, Scalar};

/// Signed digits need one bit more than a half has.
const DIGIT_BITS: usize = HALF_SCALAR_BITS + 1;
/// Windows of at most this many bits have too few buckets to gain from step 2.
const MAX_DIRECT_WINDOW_BITS: usize = 4;
const MAX_WINDOW_BITS: usize = 13;

/// The coefficient `magnitude * 2^bit_offset` of a partial sum.
#[derive(Clone, Copy)]
struct Weight {
    magnitude: usize,
    bit_offset: usize,
}

#[derive(Clone, Copy)]
struct Window {
    bit_offset: usize,
    bit_count: usize,
}

impl Window {
    fn count_buckets(&self) -> usize {
        1 << (self.bit_count - 1)
    }

    /// Returns the weights of the magnitudes `step`, `2 * step`, ..., `count * step`.
    fn iterate_weights(self, step: usize, count: usize) -> impl Iterator<Item = Weight> {
        let bit_offset = self.bit_offset;
        (1..count + 1).map(move |index| Weight { magnitude: index * step, bit_offset })
    }
}

#[inline(always)]
pub(crate) fn compute_linear_combination<F: Field<N>, const N: usize>(
    terms: &[(Scalar, Point)],
) -> Point {
    let (scalars, points) = decompose_terms::<F, N>(terms);
    let windows = choose_windows(points.len());
    let buckets = fill_buckets(&scalars, &points, &windows).compute_sums::<F, N>();
    let (sums, weights) = if windows[0].bit_count <= MAX_DIRECT_WINDOW_BITS {
        let weights =
            windows.iter().flat_map(|window| window.iterate_weights(1, window.count_buckets()));
        (buckets, weights.collect())
    } else {
        let (lists, weights) = list_rows_and_columns(&buckets, &windows);
        (lists.compute_sums::<F, N>(), weights)
    };
    evaluate_powers::<F, N>(&list_by_bit(&sums, &weights).compute_sums::<F, N>())
}

/// Returns equivalent terms with finite points and nonzero scalars of half the size.
#[inline(always)]
fn decompose_terms<F: Field<N>, const N: usize>(
    terms: &[(Scalar, Point)],
) -> (Vec<Digits>, Vec<Point>) {
    let mut scalars = Vec::with_capacity(2 * terms.len());
    let mut points = Vec::with_capacity(2 * terms.len());
    for chunk in terms.chunks(N) {
        let bases = Selection::from_points(chunk.iter().map(|(_, base)| base)).load_affine::<F>();
        let lambda_bases = F::store_points(&(bases.x * F::splat(BETA)).carry(), &bases.y);
        for ((scalar, base), lambda_base) in chunk.iter().zip(&lambda_bases) {
            for (digits, point) in Digits::decompose_scalar(scalar).iter().zip([base, lambda_base])
            {
                if !digits.is_zero() && !base.is_infinity() {
                    scalars.push(*digits);
                    points.push(*point);
                }
            }
        }
    }
    (scalars, points)
}

/// Returns the windows of almost equal sizes that minimize the cost for `half_count` halves. A
/// bucket costs about as much as two points.
fn choose_windows(half_count: usize) -> Vec<Window> {
    let split_bits = |window_count: usize| {
        let (bit_count, wide_count) = (DIGIT_BITS / window_count, DIGIT_BITS % window_count);
        let bucket_count = (window_count + wide_count) << (bit_count - 1);
        let digit_count = window_count * half_count;
        let nonzero_count = digit_count - (digit_count >> bit_count);
        (nonzero_count + 2 * bucket_count, window_count)
    };
    let costs = (2..=MAX_WINDOW_BITS).map(|bit_count| split_bits(DIGIT_BITS / bit_count));
    let (_, window_count) = costs.min().expect("the range of window sizes is not empty");
    let get_offset = |index| index * DIGIT_BITS / window_count;
    let build_window = |index| Window {
        bit_offset: get_offset(index),
        bit_count: get_offset(index + 1) - get_offset(index),
    };
    (0..window_count).map(build_window).collect()
}

#[inline(always)]
fn fill_buckets<'a>(scalars: &[Digits], points: &'a [Point], windows: &[Window]) -> PointLists<'a> {
    let bucket_count = windows.iter().map(Window::count_buckets).sum();
    let mut buckets = PointLists::new(bucket_count, windows.len() * points.len());
    let mut first_index = 0;
    for window in windows {
        for (scalar, point) in scalars.iter().zip(points) {
            let digit = scalar.get_digit(window.bit_offset, window.bit_count);
            if digit != 0 {
                let bucket_index = first_index + digit.unsigned_abs() as usize - 1;
                buckets.push_point(bucket_index, point, digit < 0);
            }
        }
        first_index += window.count_buckets();
    }
    buckets
}

fn list_rows_and_columns<'a>(
    buckets: &'a [Point],
    windows: &[Window],
) -> (PointLists<'a>, Vec<Weight>) {
    let (mut weights, mut first_indices) = (Vec::new(), Vec::with_capacity(windows.len()));
    for window in windows {
        let row_size = 1 << (window.bit_count / 2);
        first_indices.push((weights.len(), weights.len() + row_size - 1));
        weights.extend(window.iterate_weights(1, row_size - 1));
        weights.extend(window.iterate_weights(row_size, window.count_buckets() / row_size));
    }
    let mut lists = PointLists::new(weights.len(), 2 * buckets.len());
    let mut buckets = buckets.iter();
    for (window, (first_column, first_row)) in windows.iter().zip(first_indices) {
        let column_bits = window.bit_count / 2;
        for (magnitude, bucket) in (1..window.count_buckets() + 1).zip(&mut buckets) {
            let (row, column) = (magnitude >> column_bits, magnitude % (1 << column_bits));
            for (first_index, coordinate) in [(first_row, row), (first_column, column)] {
                if coordinate != 0 && !bucket.is_infinity() {
                    lists.push_point(first_index + coordinate - 1, bucket, false);
                }
            }
        }
    }
    (lists, weights)
}

/// Returns, for each power of two, the `points` whose weight has that bit.
fn list_by_bit<'a>(points: &'a [Point], weights: &[Weight]) -> PointLists<'a> {
    let point_count = weights.iter().map(|weight| weight.magnitude.count_ones() as usize).sum();
    let mut lists = PointLists::new(DIGIT_BITS, point_count);
    for (point, weight) in points.iter().zip(weights).filter(|(point, _)| !point.is_infinity()) {
        let mut bits = weight.magnitude;
        while bits != 0 {
            lists.push_point(weight.bit_offset + bits.trailing_zeros() as usize, point, false);
            bits &= bits - 1;
        }
    }
    lists
}

/// Returns the sum of `2^i * points[i]`. Each lane evaluates one slice of `points`. The doublings
/// between the slices are sequential, and have a lower latency in the portable field.
#[inline(always)]
fn evaluate_powers<F: Field<N>, const N: usize>(points: &[Point]) -> Point {
    let slice_size = points.len().div_ceil(N);
    let mut slices = Jacobian::<F, N>::INFINITY;
    for index in (0..slice_size).rev() {
        slices.double_repeatedly(1);
        slices.add_selection(&Selection::from_points(points[index..].iter().step_by(slice_size)));
    }
    let numerators = F::store_points(&slices.x, &slices.y);
    let denominators = F::store_points(&slices.z, &slices.z);
    let mut sum = Jacobian::<PortableField, 1>::INFINITY;
    for lane in (0..N).rev() {
        let [x, y, z] = [numerators[lane].x, numerators[lane].y, denominators[lane].x]
            .map(PortableField::splat);
        sum.double_repeatedly(slice_size);
        sum.add_jacobian(&Jacobian { x, y, z, infinity: (slices.infinity >> lane) | !1 });
    }
    normalize_points(&mut [sum], 1, invert_public)[0]
}
