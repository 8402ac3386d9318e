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

use super::digits::{BETA, HALF_SCALAR_BITS, decompose_scalar};
use super::field::{Field, Loose};
use super::group::{Jacobian, Selection};
use super::inverse::invert_public;
use super::list_sums::{PointLists, compute_sums};
use super::normalize::normalize_points;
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

    /// Excludes column 0 and row 0, whose weight is zero.
    fn count_columns_and_rows(&self) -> (usize, usize) {
        ((1 << (self.bit_count / 2)) - 1, self.count_buckets() >> (self.bit_count / 2))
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
    let buckets = compute_sums::<F, N>(&Buckets::new(&scalars, &points, &windows));
    let (sums, weights) = if windows[0].bit_count <= MAX_DIRECT_WINDOW_BITS {
        let weights =
            windows.iter().flat_map(|window| window.iterate_weights(1, window.count_buckets()));
        (buckets, weights.collect())
    } else {
        let weights = windows.iter().flat_map(|window| {
            let (column_count, row_count) = window.count_columns_and_rows();
            window
                .iterate_weights(1, column_count)
                .chain(window.iterate_weights(column_count + 1, row_count))
        });
        (
            compute_sums::<F, N>(&ColumnsAndRows { buckets: &buckets, windows: &windows }),
            weights.collect::<Vec<_>>(),
        )
    };
    evaluate_powers::<F, N>(&compute_sums::<F, N>(&Powers { points: &sums, weights: &weights }))
}

/// The halves of the scalars, in arrays from which the compiler extracts digits in vectors.
struct Halves {
    /// Element `[i][j]` has the 64 bits of half `j` from bit `48 * i - 1`, and so every window that
    /// starts within 48 bits from there, with the bit below it.
    chunks: [Vec<u64>; 3],
    signs: Vec<u16>,
}

impl Halves {
    #[inline(always)]
    fn set_half(&mut self, index: usize, magnitude: u128, is_negative: bool) {
        for (chunks, bits) in
            self.chunks.iter_mut().zip([magnitude << 1, magnitude >> 47, magnitude >> 95])
        {
            chunks[index] = bits as u64;
        }
        self.signs[index] = is_negative.into();
    }

    /// Writes the Booth digit of each half as `2 * magnitude + is_negative`.
    #[inline(always)]
    fn extract_digits(&self, Window { bit_offset, bit_count }: Window, digits: &mut [u16]) {
        for ((digit, chunk), sign) in
            digits.iter_mut().zip(&self.chunks[bit_offset / 48]).zip(&self.signs)
        {
            let bits = (chunk >> (bit_offset % 48)) as i16;
            let value = (((bits << (15 - bit_count)) >> (15 - bit_count)) + 1) >> 1;
            *digit = 2 * value.unsigned_abs() + (u16::from(value < 0) ^ sign);
        }
    }
}

/// Returns equivalent terms with finite points and nonzero scalars of half the size.
#[inline(always)]
fn decompose_terms<F: Field<N>, const N: usize>(terms: &[(Scalar, Point)]) -> (Halves, Vec<Point>) {
    let mut scalars = Halves {
        chunks: std::array::from_fn(|_| vec![0; 2 * terms.len()]),
        signs: vec![0; 2 * terms.len()],
    };
    let mut points = Vec::with_capacity(2 * terms.len());
    for chunk in terms.chunks(N) {
        let bases = Selection::from_points(chunk.iter().map(|(_, base)| base)).load_affine::<F>();
        let lambda_bases = F::store_points(&(bases.x * F::splat(BETA)).carry(), &bases.y);
        for ((scalar, base), lambda_base) in chunk.iter().zip(&lambda_bases) {
            for (&(magnitude, is_negative), point) in
                decompose_scalar(scalar).iter().zip([base, lambda_base])
            {
                if magnitude != 0 && !base.is_infinity() {
                    scalars.set_half(points.len(), magnitude, is_negative);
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

/// Step 1.
struct Buckets<'a> {
    points: &'a [Point],
    windows: &'a [Window],
    /// The results of [`Halves::extract_digits`] for each window.
    digits: Vec<u16>,
}

impl<'a> Buckets<'a> {
    #[inline(always)]
    fn new(scalars: &Halves, points: &'a [Point], windows: &'a [Window]) -> Self {
        let mut digits = vec![0; windows.len() * points.len()];
        for (index, &window) in windows.iter().enumerate() {
            scalars.extract_digits(window, &mut digits[index * points.len()..][..points.len()]);
        }
        Self { points, windows, digits }
    }
}

impl<'a> PointLists<'a> for Buckets<'a> {
    fn count_lists(&self) -> usize {
        self.windows.iter().map(Window::count_buckets).sum()
    }

    #[inline(always)]
    fn visit_points(&self, mut visit: impl FnMut(usize, &'a Point, bool)) {
        let mut first_index = 0;
        for (index, window) in self.windows.iter().enumerate() {
            for (&digit, point) in self.digits[index * self.points.len()..].iter().zip(self.points)
            {
                if digit >= 2 {
                    visit(first_index + usize::from(digit / 2) - 1, point, digit % 2 == 1);
                }
            }
            first_index += window.count_buckets();
        }
    }
}

/// Step 2.
struct ColumnsAndRows<'a> {
    buckets: &'a [Point],
    windows: &'a [Window],
}

impl<'a> PointLists<'a> for ColumnsAndRows<'a> {
    fn count_lists(&self) -> usize {
        self.windows
            .iter()
            .map(Window::count_columns_and_rows)
            .map(|(columns, rows)| columns + rows)
            .sum()
    }

    #[inline(always)]
    fn visit_points(&self, mut visit: impl FnMut(usize, &'a Point, bool)) {
        let (mut buckets, mut first_index) = (self.buckets.iter(), 0);
        for window in self.windows {
            let (column_count, row_count) = window.count_columns_and_rows();
            let buckets = (1..window.count_buckets() + 1).zip(&mut buckets);
            for (magnitude, bucket) in buckets.filter(|(_, bucket)| !bucket.is_infinity()) {
                let (column, row) = (magnitude & column_count, magnitude >> (window.bit_count / 2));
                if column != 0 {
                    visit(first_index + column - 1, bucket, false);
                }
                if row != 0 {
                    visit(first_index + column_count + row - 1, bucket, false);
                }
            }
            first_index += column_count + row_count;
        }
    }
}

/// Step 3.
struct Powers<'a> {
    points: &'a [Point],
    weights: &'a [Weight],
}

impl<'a> PointLists<'a> for Powers<'a> {
    fn count_lists(&self) -> usize {
        DIGIT_BITS
    }

    #[inline(always)]
    fn visit_points(&self, mut visit: impl FnMut(usize, &'a Point, bool)) {
        for (point, weight) in self.points.iter().zip(self.weights) {
            let mut bits = if point.is_infinity() { 0 } else { weight.magnitude };
            while bits != 0 {
                visit(weight.bit_offset + bits.trailing_zeros() as usize, point, false);
                bits &= bits - 1;
            }
        }
    }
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
