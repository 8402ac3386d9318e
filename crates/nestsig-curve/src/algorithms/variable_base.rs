//! `P + k*Q` for public inputs: GLV decomposition and joint fixed windows, one item per lane.

use super::digits::BETA;
use super::field::{Field, Loose, Mask};
use super::group::{Jacobian, Selection, scale_coordinates};
use super::inverse::invert_public;
use super::joint_digits::{DIGIT_BITS, DIGIT_COUNT, ENTRY_COUNT, STEP_EXPONENTS, recode_scalar};
use super::normalize::normalize_points;
use crate::scratch::{Scratch, ScratchVec};
use crate::{Point, Scalar};

/// The multiples of each lane's `Q`, by digit index. They share a `z` that is not stored, which
/// makes them affine points of an isomorphic curve without an inversion.
#[repr(align(64))]
struct Tables<const N: usize>([[Point; N]; 3 * ENTRY_COUNT]);

#[inline(always)]
pub(crate) fn add_point_multiples<F: Field<N>, const N: usize>(
    items: &[(Point, Scalar, Point)],
    scratch: &Scratch,
) -> Vec<Point> {
    if items.is_empty() {
        return Vec::new();
    }
    let mut tables = Tables([[Point::INFINITY; N]; 3 * ENTRY_COUNT]);
    let mut sums = ScratchVec::with_capacity_in(items.len().div_ceil(N), scratch);
    for chunk in items.chunks(N) {
        let mut sum = multiply_chunk::<F, N>(chunk, &mut tables);
        sum.add_selection(&Selection::from_points(chunk.iter().map(|(addend, ..)| addend)));
        sums.push(sum);
    }
    normalize_points(&mut sums, invert_public, scratch).as_flattened()[..items.len()].to_vec()
}

/// Returns `k*Q` of item `i` in lane `i`.
///
/// A short chunk also uses the lanes `i + stride`, `i + 2*stride`, ... for up to four segments of
/// the digits. That divides the additions among the lanes. The doublings stay sequential.
#[inline(always)]
fn multiply_chunk<F: Field<N>, const N: usize>(
    chunk: &[(Point, Scalar, Point)],
    tables: &mut Tables<N>,
) -> Jacobian<F, N> {
    let stride = chunk.len().next_power_of_two().clamp(N.div_ceil(4), N);
    let window_count = DIGIT_COUNT.div_ceil(N / stride);
    let mut bases = Selection::from_points(
        (0..N).map(|lane| chunk.get(lane % stride).map_or(&Point::GENERATOR, |(.., base)| base)),
    )
    .load_points::<F>();
    for first_lane in (stride..N).step_by(stride) {
        let mut shifted = bases;
        shifted.double_repeatedly(window_count * DIGIT_BITS);
        bases.assign_lanes(Mask::MAX << first_lane, &shifted);
    }
    let table_z = fill_tables(tables, &bases);

    let steps = &mut [Selection::EMPTY; DIGIT_COUNT][..window_count];
    for (index, (_, scalar, base)) in chunk.iter().enumerate() {
        if base.is_infinity() {
            continue;
        }
        let mut digits = recode_scalar(scalar);
        for lane in (index..N).step_by(stride) {
            for (step, digit) in steps.iter_mut().zip(&mut digits) {
                step.set_point(lane, &tables.0[usize::from(digit.index)][lane], digit.sign.into());
            }
        }
    }
    let mut product = Jacobian::<F, N>::INFINITY;
    for step in steps.iter().rev() {
        product.double_repeatedly(DIGIT_BITS);
        product.add_selection(step);
    }
    product.z = (product.z * table_z).carry();
    product.fold_lanes(stride);
    product
}

/// Fills `tables` with the multiples of `base`, and returns their common `z`. Both are arbitrary
/// in the lanes where `base` is infinity.
#[inline(always)]
fn fill_tables<F: Field<N>, const N: usize>(tables: &mut Tables<N>, base: &Jacobian<F, N>) -> F {
    F::run_with_features(
        #[inline(always)]
        || {
            let mut doubled = Jacobian { z: F::ONE, ..*base };
            doubled.double_repeatedly(1);
            let (base_x, base_y) = scale_coordinates(base.x, base.y, doubled.z);
            let (mut base_x, mut base_y) = (base_x.carry(), base_y.carry());

            // Each entry is x, y and the ratio of its z to that of the previous entry. Meloni's co-Z
            // addition also rescales the base to the new z. No entry from 2Q on is a unit times Q.
            let mut entries = [(base.x, base.y, F::ONE); ENTRY_COUNT];
            entries[1] = (doubled.x, doubled.y, doubled.z);
            let mut base_exponent = 0;
            for (index, exponent) in (2..).zip(STEP_EXPONENTS) {
                let exponent_increment = 6 + exponent - base_exponent;
                for _ in 0..exponent_increment % 3 {
                    base_x = (base_x * F::splat(BETA)).carry();
                }
                if exponent_increment % 2 == 1 {
                    base_y = base_y.apply_signs(Mask::MAX);
                }
                base_exponent = exponent;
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
            for (index, &(x, y, z_ratio)) in entries.iter().enumerate().rev() {
                let (x, y) = scale_coordinates(x, y, factor);
                let (x, y) = (x.carry(), y.carry());
                factor = (factor * z_ratio).carry();
                let beta_x = (x * F::splat(BETA)).carry();
                tables.0[3 * index] = F::store_points(&x, &y);
                tables.0[3 * index + 1] = F::store_points(&beta_x, &y);
                // BETA^2 = -1 - BETA.
                tables.0[3 * index + 2] = F::store_points(&(F::ZERO - x - beta_x).carry(), &y);
            }
            (factor * base.z).carry()
        },
    )
}
