//! Addition of affine points along a slope whose denominator the caller inverts, in variable time.

use super::field::{Field, Loose, Mask};
use crate::Point;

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
    pub(super) numerator: F,
    pub(super) denominator: F,
    /// The lanes in which both points and their sum are finite. The others have no slope.
    pub(super) regular: Mask,
}

impl<F: Field<N>, const N: usize> Affine<F, N> {
    /// Unless `handles_equal_x` is set, the denominator is zero in the lanes with equal or opposite
    /// points.
    #[inline(always)]
    pub(super) fn compute_slope(&self, other: &Self, handles_equal_x: bool) -> Slope<F> {
        let mut slope = if handles_equal_x {
            std::hint::cold_path();
            let (left, right) = (*self, *other);
            F::run_with_features(
                #[inline(always)]
                move || left.compute_chord_or_tangent(&right),
            )
        } else {
            self.compute_chord(other)
        };
        if slope.regular != F::ALL_LANES {
            slope.denominator = F::ONE.blend(slope.regular, slope.denominator);
        }
        slope
    }

    #[inline(always)]
    fn compute_chord(&self, other: &Self) -> Slope<F> {
        Slope {
            numerator: other.y.subtract_for_product(Some(self.negative ^ other.negative), self.y),
            denominator: other.x.subtract_for_product(None, self.x),
            regular: self.finite & other.finite,
        }
    }

    #[inline(always)]
    fn compute_chord_or_tangent(&self, other: &Self) -> Slope<F> {
        let Slope { numerator, denominator, regular } = self.compute_chord(other);
        let (equal_x, x_squared) = ((other.x - self.x).carry().find_zeros(), self.x.square());
        Slope {
            numerator: numerator.blend(equal_x, ((x_squared << 1) + x_squared).carry()),
            denominator: denominator.blend(equal_x, (F::Loose::from(self.y) << 1).carry()),
            regular: regular & (!equal_x | (numerator * F::ONE).carry().find_zeros()),
        }
    }

    /// Returns `self + other`, given the quotient and the `regular` lanes of their [`Slope`].
    #[inline(always)]
    pub(super) fn add_along(&self, other: &Self, quotient: F, regular: Mask) -> Self {
        let mut x = (quotient.square() - self.x - other.x).carry();
        let mut y = (self.x.subtract_for_product(None, x) * quotient - self.y).carry();
        if regular != F::ALL_LANES {
            x = self.x.blend(!self.finite, other.x).blend(regular, x);
            y = self.y.blend(!self.finite, other.y).blend(regular, y);
        }
        let negative = (self.negative & self.finite) | (other.negative & !self.finite);
        Self { x, y, negative, finite: regular | (self.finite ^ other.finite) }
    }

    #[inline(always)]
    pub(super) fn store_points(&self) -> [Point; N] {
        let y = self.y.apply_signs(self.negative);
        F::store_points(&F::ZERO.blend(self.finite, self.x), &F::ZERO.blend(self.finite, y))
    }
}
