//! The group law on `N` points at once.
//!
//! No formula uses the curve's constant term, so all of them also hold on the isomorphic curves
//! `y^2 = x^3 + 7z^6`, on which points with a common `z` are affine.

use zeroize::Zeroize;

use super::affine::Affine;
use super::field::{Field, Loose, Mask};
use crate::Point;

/// References to one point per lane, with the sign to apply.
#[derive(Clone, Copy)]
pub(crate) struct Selection<'a, const N: usize> {
    pub(super) points: [&'a Point; N],
    pub(super) negative: Mask,
    pub(super) finite: Mask,
}

impl<'a, const N: usize> Selection<'a, N> {
    /// Infinity in every lane. Each lane may be set once.
    pub(crate) const EMPTY: Self = Self { points: [&Point::INFINITY; N], negative: 0, finite: 0 };

    /// Selects up to `N` points, starting at lane 0.
    #[inline(always)]
    pub(crate) fn from_points(points: impl Iterator<Item = &'a Point>) -> Self {
        let mut selection = Self::EMPTY;
        for (lane, point) in points.enumerate() {
            selection.set_point(lane, point, i32::from(!point.is_infinity()));
        }
        selection
    }

    /// Selects `signum(sign) * point`. Unless `sign` is zero, `point` must be finite.
    #[inline(always)]
    pub(crate) fn set_point(&mut self, lane: usize, point: &'a Point, sign: i32) {
        self.points[lane] = point;
        self.negative |= Mask::from(sign < 0) << lane;
        self.finite |= Mask::from(sign != 0) << lane;
    }

    /// Selects `digit * Q` from `multiples = [Q, 2Q, ...]`, and returns the entry it will read.
    #[inline(always)]
    pub(crate) fn set_multiple<const COUNT: usize>(
        &mut self,
        lane: usize,
        multiples: &'a [Point; COUNT],
        digit: i32,
    ) -> &'a Point {
        let entry = &multiples[(digit.unsigned_abs() as usize).wrapping_sub(1) % COUNT];
        self.set_point(lane, entry, digit);
        entry
    }

    #[inline(always)]
    pub(crate) fn load_affine<F: Field<N>>(&self) -> Affine<F, N> {
        let (x, y) = F::load_coordinates(&self.points);
        Affine { x, y, negative: self.negative, finite: self.finite }
    }

    #[inline(always)]
    pub(crate) fn load_points<F: Field<N>>(&self) -> Jacobian<F, N> {
        Jacobian::from_affine(&self.load_affine())
    }
}

/// The points `(x/z^2, y/z^3)`. The coordinates of the lanes in `infinity` are arbitrary.
#[derive(Clone, Copy, Zeroize)]
pub(crate) struct Jacobian<F: Field<N>, const N: usize> {
    pub(crate) x: F,
    pub(crate) y: F,
    pub(crate) z: F,
    pub(crate) infinity: Mask,
}

/// Two points with a common `z`: `(x, y)` and `(x + delta_x, y + delta_y)`.
struct Chord<F: Field<N>, const N: usize> {
    x: F,
    y: F,
    z: F,
    delta_x: F,
    delta_y: F,
}

impl<F: Field<N>, const N: usize> Chord<F, N> {
    /// The right point is affine, and is negated in the lanes in `negative`.
    #[inline(always)]
    fn from_mixed(left: &Jacobian<F, N>, right_x: F, right_y: F, negative: Mask) -> Self {
        let (right_x, right_y) = scale_coordinates(right_x, right_y, left.z);
        let (delta_x, delta_y) =
            ((right_x - left.x).carry(), (right_y.negate_lanes(negative) - left.y).carry());
        Self { x: left.x, y: left.y, z: left.z, delta_x, delta_y }
    }

    /// Returns the sum of the two points, or `z = 0` where `delta_x = 0`.
    #[inline(always)]
    fn compute_sum(&self) -> Jacobian<F, N> {
        let delta_x_squared = self.delta_x.square().carry();
        let z = (self.z * self.delta_x).carry();
        let minus_cube = (F::Loose::from(F::ZERO) - delta_x_squared * self.delta_x).carry();
        let scaled_x = self.x * delta_x_squared;
        let x = self.delta_y.square() + minus_cube.into() - (scaled_x << 1);
        let y = self.delta_y.multiply_add_product((scaled_x - x).carry(), self.y, minus_cube);
        Jacobian { x: x.carry(), y: y.carry(), z, infinity: 0 }
    }
}

/// Returns `(x * factor^2, y * factor^3)`.
#[inline(always)]
pub(crate) fn scale_coordinates<F: Field<N>, const N: usize>(
    x: F,
    y: F,
    factor: F,
) -> (F::Loose, F::Loose) {
    let factor_squared = factor.square().carry();
    let partial_y = (y * factor).carry();
    (x * factor_squared, partial_y * factor_squared)
}

impl<F: Field<N>, const N: usize> Jacobian<F, N> {
    pub(crate) const INFINITY: Self =
        Self { x: F::ZERO, y: F::ZERO, z: F::ZERO, infinity: Mask::MAX };

    #[inline(always)]
    fn from_affine(&Affine { x, y, negative, finite }: &Affine<F, N>) -> Self {
        Self { x, y: y.apply_signs(negative), z: F::ONE, infinity: !finite }
    }

    /// Takes the lanes in `mask` from `other`.
    #[inline(always)]
    pub(crate) fn assign_lanes(&mut self, mask: Mask, other: &Self) {
        self.x = self.x.blend(mask, other.x);
        self.y = self.y.blend(mask, other.y);
        self.z = self.z.blend(mask, other.z);
        self.infinity = (self.infinity & !mask) | (other.infinity & mask);
    }

    /// Exchanges each lane `i` with lane `i ^ distance`.
    #[inline(always)]
    pub(crate) fn swap_lanes(&self, distance: usize) -> Self {
        Self {
            x: self.x.swap_lanes(distance),
            y: self.y.swap_lanes(distance),
            z: self.z.swap_lanes(distance),
            infinity: (0..8).map(|lane| ((self.infinity >> (lane ^ distance)) & 1) << lane).sum(),
        }
    }

    /// Multiplies by `2^count`. The group has no point of order 2, so there is no special case.
    #[inline(always)]
    pub(crate) fn double_repeatedly(&mut self, count: usize) {
        F::run_with_features(
            #[inline(always)]
            || {
                if self.infinity == Mask::MAX {
                    return;
                }
                let Self { mut x, mut y, mut z, infinity } = *self;
                for _ in 0..count {
                    let x_squared = x.square();
                    let slope = ((x_squared << 1) + x_squared).carry();
                    let y_squared = y.square().carry();
                    let next_z = (y * z) << 1;
                    let slope_squared = slope.square();
                    let scaled_x = (x * y_squared) << 2;
                    let next_x = slope_squared - (scaled_x << 1);
                    let x_difference = (next_x - scaled_x).carry();
                    (x, z) = (next_x.carry(), next_z.carry());
                    y = slope.multiply_add_eight_squares(x_difference, y_squared).carry();
                }
                // Each iteration multiplies by -2, so that its last two products can be added.
                if count % 2 == 1 {
                    z = z.apply_signs(Mask::MAX);
                }
                *self = Self { x, y, z, infinity };
            },
        )
    }

    /// Adds finite points in constant time, or subtracts them in the lanes in `negative`. A lane
    /// with equal or opposite operands gets `z = 0`, and keeps it through later calls.
    #[inline(always)]
    pub(crate) fn add_affine_incomplete(&mut self, x: F, y: F, negative: Mask) {
        *self = Chord::from_mixed(self, x, y, negative).compute_sum();
    }

    #[inline(always)]
    pub(crate) fn add_selection(&mut self, selection: &Selection<N>) {
        self.add_affine(&selection.load_affine());
    }

    /// Adds any affine points, in variable time.
    #[inline(always)]
    pub(crate) fn add_affine(&mut self, other: &Affine<F, N>) {
        F::run_with_features(
            #[inline(always)]
            || {
                let regular = !self.infinity & other.finite;
                if self.infinity & other.finite != 0 {
                    self.assign_lanes(self.infinity, &Self::from_affine(other));
                }
                if regular != 0 {
                    let chord = Chord::from_mixed(self, other.x, other.y, other.negative);
                    self.complete_addition(regular, &chord);
                }
            },
        )
    }

    /// Adds any points, in variable time.
    #[inline(always)]
    pub(crate) fn add_jacobian(&mut self, other: &Self) {
        F::run_with_features(
            #[inline(always)]
            || {
                let regular = !(self.infinity | other.infinity);
                if self.infinity != 0 {
                    self.assign_lanes(self.infinity, other);
                }
                if regular == 0 {
                    return;
                }
                let (x, y) = scale_coordinates(self.x, self.y, other.z);
                let scaled = Self { x: x.carry(), y: y.carry(), ..*self };
                let z = (self.z * other.z).carry();
                self.complete_addition(
                    regular,
                    &Chord { z, ..Chord::from_mixed(&scaled, other.x, other.y, 0) },
                );
            },
        )
    }

    /// Replaces the lanes in `regular`, where both points of `chord` are finite, with their sum.
    #[inline(always)]
    fn complete_addition(&mut self, mut regular: Mask, chord: &Chord<F, N>) {
        if chord.delta_x.find_possible_zeros() & regular != 0 {
            std::hint::cold_path();
            let equal_x = chord.delta_x.find_zeros() & regular;
            let equal_y = chord.delta_y.find_zeros();
            let mut doubled = *self;
            doubled.double_repeatedly(1);
            self.assign_lanes(equal_x & equal_y, &doubled);
            self.infinity |= equal_x & !equal_y;
            regular &= !equal_x;
        }
        let sum = chord.compute_sum();
        if regular == F::ALL_LANES {
            *self = Self { infinity: !regular, ..sum };
        } else {
            self.assign_lanes(regular, &sum);
        }
    }

    /// Adds up the lanes whose indices are congruent modulo `stride`, a power of two.
    #[inline(always)]
    pub(crate) fn fold_lanes(&mut self, mut stride: usize) {
        while stride < N {
            self.add_jacobian(&self.swap_lanes(stride));
            stride *= 2;
        }
    }
}
