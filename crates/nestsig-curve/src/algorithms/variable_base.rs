//! `P + k*Q` for public inputs: GLV decomposition and signed fixed windows, one item per lane.

use super::digits::{BETA, Digits, HALF_SCALAR_BITS};
use super::field::{Field, Loose, Mask};
use super::group::{Jacobian, Selection, scale_coordinates};
use super::inverse::invert_public;
use super::normalize::normalize_points;
use crate::{Point, Scalar};

const MAX_WINDOW_BITS: usize = 5;
const MAX_ENTRY_COUNT: usize = 1 << (MAX_WINDOW_BITS - 1);

/// Per lane, the multiples `[Q, 2Q, ...]` and the same times lambda. They share a `z` that is not
/// stored, which makes them affine points of an isomorphic curve without an inversion.
#[repr(align(64))]
struct Tables<const N: usize>([[[Point; MAX_ENTRY_COUNT]; 2]; N]);

#[inline(always)]
pub(crate) fn add_point_multiples<F: Field<N>, const N: usize>(
    items: &[(Point, Scalar, Point)],
) -> Vec<Point> {
    let mut tables = Tables([[[Point::INFINITY; MAX_ENTRY_COUNT]; 2]; N]);
    let mut sums = vec![Jacobian::<F, N>::INFINITY; items.len().div_ceil(N)];
    for (sum, chunk) in sums.iter_mut().zip(items.chunks(N)) {
        *sum = match chunk.len() {
            1 if N > 1 => multiply_chunk::<F, N, 1>(chunk, &mut tables, 3),
            2 if N > 2 => multiply_chunk::<F, N, 2>(chunk, &mut tables, 3),
            3 | 4 if N > 4 => multiply_chunk::<F, N, 4>(chunk, &mut tables, 4),
            _ => multiply_chunk::<F, N, N>(chunk, &mut tables, MAX_WINDOW_BITS),
        };
        sum.add_selection(&Selection::from_points(chunk.iter().map(|(addend, ..)| addend)));
    }
    normalize_points(&mut sums, items.len(), invert_public)
}

/// Returns `k*Q` of item `i` in lane `i`.
///
/// A short chunk also uses the lanes `i + STRIDE`, `i + 2*STRIDE`, ...: first for the second half of
/// the decomposed scalar, then for segments of both halves. That divides the additions among the
/// lanes, so a smaller table suffices. The doublings stay sequential.
#[inline(always)]
fn multiply_chunk<F: Field<N>, const N: usize, const STRIDE: usize>(
    chunk: &[(Point, Scalar, Point)],
    tables: &mut Tables<N>,
    window_bits: usize,
) -> Jacobian<F, N> {
    let mut bases = [&Point::GENERATOR; STRIDE];
    let mut digits = [[Digits::ZERO; 2]; STRIDE];
    for (index, (_, scalar, base)) in chunk.iter().enumerate() {
        if !base.is_infinity() {
            (bases[index], digits[index]) = (base, Digits::decompose_scalar(scalar));
        }
    }
    let bases = Selection::from_points(bases.into_iter().cycle().take(N));
    let segment_count = N.div_ceil(2 * STRIDE);
    let slot_count = 2 * segment_count * STRIDE;
    let window_count = (HALF_SCALAR_BITS + 1).div_ceil(segment_count * window_bits);
    let mut bases = bases.load_points::<F>();
    for segment in 1..segment_count {
        let mut shifted = bases;
        shifted.double_repeatedly(window_count * window_bits);
        bases.assign_lanes(Mask::MAX << (2 * segment * STRIDE), &shifted);
    }
    let table_z = fill_tables(tables, &bases, 1 << (window_bits - 1));

    let mut product = Jacobian::<F, N>::INFINITY;
    for window in (0..window_count).rev() {
        let mut steps = [Selection::EMPTY; 2];
        for slot in 0..slot_count {
            let (segment, half, lane) = (slot / STRIDE / 2, slot / STRIDE % 2, slot % N);
            let bit_offset = (segment * window_count + window) * window_bits;
            let digit = digits[slot % STRIDE][half].get_digit(bit_offset, window_bits);
            steps[slot / N].set_multiple(lane, &tables.0[lane][half], digit);
        }
        product.double_repeatedly(window_bits);
        for step in &steps[..slot_count / N] {
            product.add_selection(step);
        }
    }
    product.z = (product.z * table_z).carry();
    product.fold_lanes(STRIDE);
    product
}

/// Fills `tables` with the multiples of the finite points `base`, and returns their common `z`.
#[inline(always)]
fn fill_tables<F: Field<N>, const N: usize>(
    tables: &mut Tables<N>,
    base: &Jacobian<F, N>,
    entry_count: usize,
) -> F {
    F::run_with_features(
        #[inline(always)]
        || {
            let mut doubled = Jacobian { z: F::ONE, ..*base };
            doubled.double_repeatedly(1);
            let (base_x, base_y) = scale_coordinates(base.x, base.y, doubled.z);
            let (mut base_x, mut base_y) = (base_x.carry(), base_y.carry());

            // Each entry is x, y and the ratio of its z to that of the previous entry. Meloni's co-Z
            // addition also rescales the base to the new z. No multiple from 2Q on is Q or -Q.
            let mut entries = [(base.x, base.y, F::ONE); MAX_ENTRY_COUNT];
            entries[1] = (doubled.x, doubled.y, doubled.z);
            for index in 2..entry_count {
                let (previous_x, previous_y, _) = entries[index - 1];
                let (delta_x, delta_y) =
                    ((previous_x - base_x).carry(), (previous_y - base_y).carry());
                let delta_x_squared = delta_x.square().carry();
                let delta_y_squared = delta_y.square();
                let delta_x_cubed = (delta_x * delta_x_squared).carry();
                let scaled_x = base_x * delta_x_squared;
                let x = delta_y_squared - delta_x_cubed - (scaled_x << 1);
                (base_x, base_y) = (scaled_x.carry(), (base_y * delta_x_cubed).carry());
                let y = delta_y * (scaled_x - x).carry() - base_y;
                entries[index] = (x.carry(), y.carry(), delta_x);
            }

            let mut factor = F::ONE;
            for (index, &(x, y, z_ratio)) in entries[..entry_count].iter().enumerate().rev() {
                let (x, y) = scale_coordinates(x, y, factor);
                let (x, y) = (x.carry(), y.carry());
                factor = (factor * z_ratio).carry();
                for (half, x) in [x, (x * F::splat(BETA)).carry()].iter().enumerate() {
                    for (lane_tables, point) in tables.0.iter_mut().zip(&F::store_points(x, &y)) {
                        lane_tables[half][index] = *point;
                    }
                }
            }
            (factor * base.z).carry()
        },
    )
}
