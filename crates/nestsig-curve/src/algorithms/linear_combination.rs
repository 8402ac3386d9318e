//! Multi-scalar multiplication for public inputs: the bucket method as three rounds of list sums.
//!
//! Scalars are decomposed into 128-bit halves, and those into signed windows.
//!
//! 1. Each window has one bucket per digit magnitude, which sums the points with that digit.
//! 2. The buckets of a window form a matrix, by the high and low bits of their magnitude. The sums
//!    of its rows and columns replace them, which costs two additions per bucket.
//! 3. Each of those is added to one list per digit of the non-adjacent form of its weight.
//!
//! That leaves one point per power of two, for Horner's rule.

use std::hint::select_unpredictable;
use std::iter::zip;
use std::ops::Range;

use super::digits::{BETA, HALF_SCALAR_BITS, decompose_scalar};
use super::field::{Field, Loose};
use super::group::{Jacobian, Selection};
use super::inverse::invert_public;
use super::list_layout::PointLists;
use super::list_sums::compute_sums;
use super::normalize::normalize_points;
use crate::portable::PortableField;
use crate::scratch::{Scratch, ScratchVec};
use crate::{Point, Scalar};

/// Signed digits need one bit more than a half has.
const DIGIT_BITS: usize = HALF_SCALAR_BITS + 1;
/// The same for a short half, which fits in a `u64`.
const SHORT_DIGIT_BITS: usize = u64::BITS as usize + 1;
/// Windows of at most this many bits have too few buckets to gain from step 2.
const MAX_DIRECT_WINDOW_BITS: usize = 4;
const MAX_WINDOW_BITS: usize = 13;

#[derive(Clone, Copy)]
struct Window {
    bit_offset: usize,
    bit_count: usize,
    /// The number of halves that reach this window.
    half_count: usize,
}

impl Window {
    fn count_buckets(&self) -> usize {
        1 << (self.bit_count - 1)
    }

    /// Excludes column 0 and row 0, whose weight is zero.
    fn count_columns_and_rows(&self) -> (usize, usize) {
        ((1 << (self.bit_count / 2)) - 1, self.count_buckets() >> (self.bit_count / 2))
    }
}

#[inline(always)]
pub(crate) fn compute_linear_combination<F: Field<N>, const N: usize>(
    terms: &[(Scalar, Point)],
    scratch: &Scratch,
) -> Point {
    let (halves, long_count) = decompose_terms::<F, N>(terms, scratch);
    let mut windows = ScratchVec::with_capacity_in(DIGIT_BITS / 2 + 1, scratch);
    windows.extend(choose_windows(0..SHORT_DIGIT_BITS, halves.len()));
    windows.extend(choose_windows(SHORT_DIGIT_BITS..DIGIT_BITS, long_count));
    let (windows, points) =
        (&windows[..], scratch.alloc_slice_fill_iter(halves.iter().map(|half| half.base)));
    let digits = extract_digits(&halves, windows, scratch);
    let mut sums = compute_sums::<F, N>(&Buckets { points, digits, windows }, scratch);
    let has_matrices = windows.iter().any(|window| window.bit_count > MAX_DIRECT_WINDOW_BITS);
    if has_matrices {
        sums = compute_sums::<F, N>(&ColumnsAndRows { buckets: sums, windows }, scratch);
    }
    let powers = compute_sums::<F, N>(&Powers { points: sums, windows, has_matrices }, scratch);
    evaluate_powers::<F, N>(powers, scratch)
}

/// A term with a finite point and a nonzero scalar of at most [`HALF_SCALAR_BITS`] bits.
#[derive(Clone, Copy)]
struct Half<'a> {
    magnitude: u128,
    is_negative: bool,
    base: &'a Point,
}

/// Returns the halves with the short ones last, and the number of the others.
#[inline(always)]
fn decompose_terms<'a, F: Field<N>, const N: usize>(
    terms: &'a [(Scalar, Point)],
    scratch: &'a Scratch,
) -> (ScratchVec<'a, Half<'a>>, usize) {
    let parts =
        scratch.alloc_slice_fill_iter(terms.iter().map(|(scalar, _)| decompose_scalar(scalar)));
    let mut lambda_bases = ScratchVec::with_capacity_in(terms.len() + N, scratch);
    let split_terms = zip(terms, &*parts).filter(|(_, [_, (magnitude, _)])| *magnitude != 0);
    lambda_bases.extend(split_terms.map(|((_, base), _)| *base));
    lambda_bases.resize(lambda_bases.len().next_multiple_of(N), Point::INFINITY);
    for chunk in lambda_bases.as_chunks_mut::<N>().0 {
        let (x, y) = F::load_coordinates(&chunk.each_ref());
        *chunk = F::store_points(&(x * F::splat(BETA)).carry(), &y);
    }
    let mut lambda_bases = lambda_bases.into_bump_slice().iter();
    let (mut halves, mut long_count) = (ScratchVec::with_capacity_in(2 * terms.len(), scratch), 0);
    for ((_, base), parts) in zip(terms, &*parts) {
        let lambda_base = if parts[1].0 != 0 { lambda_bases.next() } else { None };
        for (&(magnitude, is_negative), base) in zip(parts, [Some(base), lambda_base]) {
            let Some(base) = base.filter(|base| magnitude != 0 && !base.is_infinity()) else {
                continue;
            };
            let index = halves.len();
            halves.push(Half { magnitude, is_negative, base });
            if magnitude > u64::MAX.into() {
                halves.swap(long_count, index);
                long_count += 1;
            }
        }
    }
    (halves, long_count)
}

/// Divides `bits` into the windows of almost equal sizes that minimize the cost for `half_count`
/// halves. A bucket costs about as much as two points.
fn choose_windows(bits: Range<usize>, half_count: usize) -> impl Iterator<Item = Window> {
    let compute_window_cost =
        |bit_count: usize| half_count - (half_count >> bit_count) + (1 << bit_count);
    let compute_cost = |window_count: &usize| {
        let (bit_count, wide_count) = (bits.len() / window_count, bits.len() % window_count);
        (window_count - wide_count) * compute_window_cost(bit_count)
            + wide_count * compute_window_cost(bit_count + 1)
    };
    let window_counts = (2..=MAX_WINDOW_BITS).map(|bit_count| bits.len().div_ceil(bit_count));
    let count = window_counts.min_by_key(compute_cost).expect("there are window sizes");
    (0..count).map(move |index| {
        let [bit_offset, end] =
            [index, index + 1].map(|index| bits.start + index * bits.len() / count);
        Window { bit_offset, bit_count: end - bit_offset, half_count }
    })
}

/// Returns the Booth digits of each window in turn, as `2 * magnitude + is_negative`.
#[inline(always)]
fn extract_digits<'a>(halves: &[Half], windows: &[Window], scratch: &'a Scratch) -> &'a [u16] {
    /// A chunk has the sign in bit 0, and then the 63 bits from `CHUNK_STEP * index - 1`. That
    /// includes every window that starts within the step, with the bit below it.
    const CHUNK_STEP: usize = 48;
    let digit_count = windows.iter().map(|window| window.half_count).sum();
    let (digits, mut first_index) = (scratch.alloc_slice_fill_copy(digit_count, 0), 0);
    let chunks = scratch.alloc_slice_fill_copy(halves.len(), 0);
    for group in windows.chunk_by(|a, b| a.bit_offset / CHUNK_STEP == b.bit_offset / CHUNK_STEP) {
        let start = group[0].bit_offset / CHUNK_STEP * CHUNK_STEP;
        for (chunk, half) in zip(&mut *chunks, halves) {
            let bits = if start == 0 { half.magnitude << 1 } else { half.magnitude >> (start - 1) };
            *chunk = ((bits as u64) << 1) | u64::from(half.is_negative);
        }
        for &Window { bit_offset, bit_count, half_count } in group {
            // The compiler vectorizes this loop.
            for (digit, &chunk) in zip(&mut digits[first_index..][..half_count], &*chunks) {
                let bits = (chunk >> (bit_offset - start + 1)) as i16;
                let value = (((bits << (15 - bit_count)) >> (15 - bit_count)) + 1) >> 1;
                *digit = 2 * value.unsigned_abs() + (u16::from(value < 0) ^ (chunk as u16 & 1));
            }
            first_index += half_count;
        }
    }
    digits
}

/// Step 1.
struct Buckets<'a> {
    points: &'a [&'a Point],
    digits: &'a [u16],
    windows: &'a [Window],
}

impl<'a> PointLists<'a> for Buckets<'a> {
    fn count_lists(&self) -> usize {
        self.windows.iter().map(Window::count_buckets).sum()
    }

    #[inline(always)]
    fn visit_points(&self, mut visit: impl FnMut(usize, &'a Point, bool)) {
        let (list_count, mut first_index, mut remaining) = (self.count_lists(), 0, self.digits);
        for window in self.windows {
            let digits;
            (digits, remaining) = remaining.split_at(window.half_count);
            for (&digit, point) in zip(digits, self.points) {
                let index = (first_index + usize::from(digit / 2)).wrapping_sub(1);
                visit(select_unpredictable(digit < 2, list_count, index), point, digit % 2 == 1);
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
    windows: &'a [Window],
    /// Whether `points` are the results of step 2 instead of step 1.
    has_matrices: bool,
}

impl<'a> PointLists<'a> for Powers<'a> {
    fn count_lists(&self) -> usize {
        DIGIT_BITS
    }

    #[inline(always)]
    fn visit_points(&self, mut visit: impl FnMut(usize, &'a Point, bool)) {
        let mut points = self.points.iter();
        for window in self.windows {
            let (column_count, row_count) = match self.has_matrices {
                true => window.count_columns_and_rows(),
                false => (0, window.count_buckets()),
            };
            for (index, point) in zip(1..column_count + row_count + 1, &mut points) {
                let weight = match index.checked_sub(column_count) {
                    _ if point.is_infinity() => 0,
                    Some(row @ 1..) => row * (column_count + 1),
                    _ => index,
                };
                // The non-adjacent form of `w` is the bitwise difference of `3w` and `w`, halved.
                let (mut bits, negative_bits) = (((3 * weight) ^ weight) >> 1, weight >> 1);
                while bits != 0 {
                    let bit = bits.trailing_zeros() as usize;
                    visit(window.bit_offset + bit, point, (negative_bits >> bit) & 1 == 1);
                    bits &= bits - 1;
                }
            }
        }
    }
}

/// Returns the sum of `2^i * points[i]`. Each lane evaluates one slice of `points`. The doublings
/// between the slices are sequential, and have a lower latency in the portable field.
#[inline(always)]
fn evaluate_powers<F: Field<N>, const N: usize>(points: &[Point], scratch: &Scratch) -> Point {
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
    normalize_points(&mut [sum], invert_public, scratch)[0][0]
}
