//! Addition of many pairs of affine points with one inversion, in variable time.

use super::field::{Field, Loose, Mask};
use super::inverse::invert_public;
use super::normalize::invert_lanes;
use crate::Point;
use crate::scratch::ScratchVec;

/// The points `(x, y)`, or `(x, -y)` in the lanes in `negative`. The coordinates of the lanes that
/// are not in `finite` are arbitrary.
#[derive(Clone, Copy)]
pub(crate) struct Affine<F: Field<N>, const N: usize> {
    pub(super) x: F,
    pub(super) y: F,
    pub(super) negative: Mask,
    pub(super) finite: Mask,
}

/// The slopes of the lines through two vectors of points, relative to the sign of the left one.
pub(super) struct Slope<F> {
    value: F,
    /// First the denominator of `value`, and in the end the x coordinate of the sum.
    scratch: F,
    /// The lanes in which both points and their sum are finite. The others have no slope.
    regular: Mask,
}

impl<F: Field<N>, const N: usize> Affine<F, N> {
    /// Returns the slope with its numerator as `value`. Unless `handles_equal_x` is set, the
    /// denominator is zero in the lanes with equal or opposite points.
    #[inline(always)]
    fn compute_fraction(&self, other: &Self, handles_equal_x: bool) -> Slope<F> {
        let mut slope = Slope {
            value: other.y.subtract_for_product(Some(self.negative ^ other.negative), self.y),
            scratch: other.x.subtract_for_product(None, self.x),
            regular: self.finite & other.finite,
        };
        if handles_equal_x {
            let equal_x = (other.x - self.x).carry().find_zeros() & slope.regular;
            if equal_x != 0 {
                let x_squared = self.x.square();
                slope.regular &= !equal_x | (slope.value * F::ONE).carry().find_zeros();
                slope.value = slope.value.blend(equal_x, ((x_squared << 1) + x_squared).carry());
                let doubled_y = (F::Loose::from(self.y) << 1).carry();
                slope.scratch = slope.scratch.blend(equal_x, doubled_y);
            }
        }
        if slope.regular != F::ALL_LANES {
            slope.scratch = F::ONE.blend(slope.regular, slope.scratch);
        }
        slope
    }

    /// Returns `self + other`, given their result of [`compute_slopes`].
    #[inline(always)]
    pub(super) fn add_along(&self, other: &Self, slope: &Slope<F>) -> Self {
        let mut x = slope.scratch;
        let mut y = (self.x.subtract_for_product(None, x) * slope.value - self.y).carry();
        if slope.regular != F::ALL_LANES {
            x = self.x.blend(!self.finite, other.x).blend(slope.regular, x);
            y = self.y.blend(!self.finite, other.y).blend(slope.regular, y);
        }
        let negative = (self.negative & self.finite) | (other.negative & !self.finite);
        Self { x, y, negative, finite: slope.regular | (self.finite ^ other.finite) }
    }

    #[inline(always)]
    pub(super) fn store_points(&self) -> [Point; N] {
        let y = self.y.apply_signs(self.negative);
        F::store_points(&F::ZERO.blend(self.finite, self.x), &F::ZERO.blend(self.finite, y))
    }
}

/// Replaces `slopes` with those of `vectors[index]` and its successor, for each of `left_indices`.
#[inline(always)]
pub(super) fn compute_slopes<F: Field<N>, const N: usize>(
    vectors: &[Affine<F, N>],
    left_indices: &[usize],
    slopes: &mut ScratchVec<Slope<F>>,
) {
    // Equal x coordinates are rare, and one test of the product detects them all.
    let mut product = collect_fractions::<F, N, false>(vectors, left_indices, slopes);
    if product.find_zeros() != 0 {
        product = collect_fractions::<F, N, true>(vectors, left_indices, slopes);
    }
    F::run_with_features(
        #[inline(always)]
        || {
            let mut inverse = invert_lanes(product, invert_public);
            for slope in slopes.iter_mut().rev() {
                let next_inverse = (slope.scratch * inverse).carry();
                slope.value = (slope.value * inverse).carry();
                inverse = next_inverse;
            }
            // In a loop of its own, because the processor overlaps only short dependency chains.
            for (slope, &index) in slopes.iter_mut().zip(left_indices) {
                slope.scratch =
                    (slope.value.square() - vectors[index].x - vectors[index + 1].x).carry();
            }
        },
    )
}

/// Multiplies each numerator by all earlier denominators, and returns the product of all of them.
#[inline(always)]
fn collect_fractions<F: Field<N>, const N: usize, const HANDLES_EQUAL_X: bool>(
    vectors: &[Affine<F, N>],
    left_indices: &[usize],
    slopes: &mut ScratchVec<Slope<F>>,
) -> F {
    F::run_with_features(
        #[inline(always)]
        || {
            slopes.clear();
            let mut product = F::ONE;
            for &index in left_indices {
                slopes.push(vectors[index].compute_fraction(&vectors[index + 1], HANDLES_EQUAL_X));
                let Some(slope) = slopes.last_mut() else { continue };
                let next_product = (slope.scratch * product).carry();
                slope.value = (slope.value * product).carry();
                product = next_product;
            }
            product
        },
    )
}
