//! Multi-scalar multiplication for public inputs: the bucket method with lanes across windows.
//!
//! Scalars are decomposed into 128-bit halves, and lane `i` handles slice `i` of the bits of
//! every half. Within a window each lane adds its points in order of descending digit magnitude.
//! The running sum after all magnitudes of at least `j` is `S_j`, and the window's value is the sum
//! of all `S_j`. Every lane is busy at every step, and a bucket costs one addition instead of two.

use super::digits::{BETA, Digits, HALF_SCALAR_BITS};
use super::field::{Field, Loose};
use super::group::{Jacobian, Selection};
use super::inverse::invert_public;
use super::normalize::normalize_points;
use crate::{Point, Scalar};

#[inline(always)]
pub(crate) fn compute_linear_combination<F: Field<N>, const N: usize>(
    terms: &[(Scalar, Point)],
) -> Point {
    let terms = decompose_terms::<F, N>(terms);
    let mut sum = Jacobian::<F, N>::INFINITY;
    let bits_per_lane = HALF_SCALAR_BITS / N;
    let mut bit_offset = bits_per_lane;
    for bit_count in choose_window_sizes(terms.len()).repeat(bits_per_lane / 16) {
        bit_offset -= bit_count;
        sum.double_repeatedly(bit_count);
        accumulate_window(&mut sum, &terms, bit_offset, bit_count);
    }
    for distance in (0..N.ilog2()).map(|level| 1 << level) {
        let mut upper = sum.swap_lanes(distance);
        upper.double_repeatedly(distance * bits_per_lane);
        sum.add_jacobian(&upper);
    }
    // Only lane 0 holds the result. Discarding the others skips the inversion if it is infinity.
    sum.infinity |= !1;
    normalize_points(&mut [sum], 1, invert_public)[0]
}

/// Splits 16 bits into windows, most significant first. A window costs one addition per
/// term and one per bucket.
fn choose_window_sizes(term_count: usize) -> &'static [usize] {
    match term_count {
        ..=72 => &[4, 4, 4, 4],
        73..=560 => &[5, 5, 6],
        _ => &[8, 8],
    }
}

/// Returns equivalent terms with finite points and nonzero scalars of half the size.
#[inline(always)]
fn decompose_terms<F: Field<N>, const N: usize>(terms: &[(Scalar, Point)]) -> Vec<(Digits, Point)> {
    let mut half_terms = Vec::with_capacity(2 * terms.len());
    for chunk in terms.chunks(N) {
        let bases = Selection::from_points(chunk.iter().map(|(_, base)| base)).load_points::<F>();
        let lambda_bases = F::store_points(&(bases.x * F::splat(BETA)).carry(), &bases.y);
        for ((scalar, base), lambda_base) in chunk.iter().zip(&lambda_bases) {
            for (digits, point) in Digits::decompose_scalar(scalar).iter().zip([base, lambda_base])
            {
                if !digits.is_zero() && !base.is_infinity() {
                    half_terms.push((*digits, *point));
                }
            }
        }
    }
    half_terms
}

/// Adds to each lane of `sum` the value of the window at `bit_offset` within that lane's bits.
#[inline(always)]
fn accumulate_window<F: Field<N>, const N: usize>(
    sum: &mut Jacobian<F, N>,
    terms: &[(Digits, Point)],
    bit_offset: usize,
    bit_count: usize,
) {
    let schedule = Schedule::<N>::new(terms, bit_offset, bit_count);
    let max_magnitude = schedule.magnitudes[0].into_iter().max().unwrap_or(0);
    let mut partial_sums = vec![Jacobian::<F, N>::INFINITY; max_magnitude.into()];
    let mut running_sum = Jacobian::<F, N>::INFINITY;
    for (step, [current, next]) in schedule.steps.iter().zip(schedule.magnitudes.array_windows()) {
        running_sum.add_selection(step);
        for lane in 0..N {
            for partial_sum in &mut partial_sums[next[lane].into()..current[lane].into()] {
                partial_sum.assign_lanes(1 << lane, &running_sum);
            }
        }
    }
    for partial_sum in &partial_sums {
        sum.add_jacobian(partial_sum);
    }
}

/// The terms of one window, sorted in each lane by descending digit magnitude.
struct Schedule<'a, const N: usize> {
    steps: Vec<Selection<'a, N>>,
    /// The digit magnitudes of each step, followed by zeros.
    magnitudes: Vec<[u16; N]>,
}

impl<'a, const N: usize> Schedule<'a, N> {
    fn new(terms: &'a [(Digits, Point)], bit_offset: usize, bit_count: usize) -> Self {
        let mut steps = vec![Selection::EMPTY; terms.len()];
        let mut magnitudes = vec![[0; N]; terms.len() + 1];
        let mut digits = vec![0; terms.len()];
        let mut bucket_ends = vec![0; (1 << bit_count) + 1];
        for (lane, bit_offset) in
            (bit_offset..HALF_SCALAR_BITS).step_by(HALF_SCALAR_BITS / N).enumerate()
        {
            // The most significant window has no successor to carry into, so it is one bit wider.
            let bit_count = bit_count + usize::from(bit_offset + bit_count == HALF_SCALAR_BITS);
            // Counting sort.
            bucket_ends.fill(0);
            for (digit, (scalar, _)) in digits.iter_mut().zip(terms) {
                *digit = scalar.get_digit(bit_offset, bit_count);
                bucket_ends[digit.unsigned_abs() as usize] += 1;
            }
            for magnitude in (1..bucket_ends.len()).rev() {
                bucket_ends[magnitude - 1] += bucket_ends[magnitude];
            }
            for (&digit, (_, point)) in digits.iter().zip(terms) {
                let index: &mut usize = &mut bucket_ends[digit.unsigned_abs() as usize];
                *index -= 1;
                steps[*index].set_point(lane, point, digit);
                magnitudes[*index][lane] = digit.unsigned_abs() as u16;
            }
        }
        Self { steps, magnitudes }
    }
}
