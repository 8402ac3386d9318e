//! The group law on eight points at once.
//!
//! No formula uses the curve's constant term, so all of them also hold on the isomorphic curves
//! `y^2 = x^3 + 7z^6`, on which points with a common `z` are affine.

use zeroize::Zeroize;

use super::field::{Field, Loose};
use super::lanes::{LANE_COUNT, Lanes, Mask, transpose_rows};
use crate::Point;

/// References to one point per lane, with the sign to apply.
#[derive(Clone, Copy)]
pub(super) struct Selection<'a> {
    points: [&'a Point; LANE_COUNT],
    negative: Mask,
    finite: Mask,
}

impl<'a> Selection<'a> {
    /// Infinity in every lane. Each lane may be set once.
    pub(super) const EMPTY: Self =
        Self { points: [&Point::INFINITY; LANE_COUNT], negative: 0, finite: 0 };

    /// Selects up to eight points, starting at lane 0.
    #[inline(always)]
    pub(super) fn from_points(points: impl Iterator<Item = &'a Point>) -> Self {
        let mut selection = Self::EMPTY;
        for (lane, point) in points.enumerate() {
            selection.set_point(lane, point, i32::from(!point.is_infinity()));
        }
        selection
    }

    /// Selects `signum(sign) * point`. Unless `sign` is zero, `point` must be finite.
    #[inline(always)]
    pub(super) fn set_point(&mut self, lane: usize, point: &'a Point, sign: i32) {
        self.points[lane] = point;
        self.negative |= Mask::from(sign < 0) << lane;
        self.finite |= Mask::from(sign != 0) << lane;
    }

    /// Selects `digit * Q` from `multiples = [Q, 2Q, ...]`, and returns the entry it will read.
    #[inline(always)]
    pub(super) fn set_multiple<const COUNT: usize>(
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
    pub(super) fn load_points(&self) -> Affine {
        let mut rows = [Lanes::ZERO; LANE_COUNT];
        for (row, point) in rows.iter_mut().zip(&self.points) {
            *row = Lanes::from_point(point);
        }
        Affine::from_words(transpose_rows(rows), self.negative, !self.finite)
    }
}

/// Returns the fully reduced coordinates of each lane.
#[target_feature(enable = "avx512ifma,avx512dq")]
pub(super) fn store_points(x: &Field, y: &Field) -> [Point; LANE_COUNT] {
    let ([x0, x1, x2, x3], [y0, y1, y2, y3]) = (x.to_words(), y.to_words());
    transpose_rows([x0, x1, x2, x3, y0, y1, y2, y3]).map(Lanes::to_point)
}

/// Affine points. The coordinates of the lanes in `infinity` are arbitrary.
#[derive(Clone, Copy)]
pub(super) struct Affine {
    pub(super) x: Field,
    pub(super) y: Field,
    pub(super) infinity: Mask,
}

impl Affine {
    /// Takes the words of `x`, then those of `y`, and negates the lanes in `negative`.
    #[inline(always)]
    pub(super) fn from_words(words: [Lanes; 8], negative: Mask, infinity: Mask) -> Self {
        let [x0, x1, x2, x3, y @ ..] = words;
        let y = Field::from_words(y).negate_lanes(negative).carry();
        Self { x: Field::from_words([x0, x1, x2, x3]), y, infinity }
    }

    #[inline(always)]
    pub(super) fn to_jacobian(self) -> Jacobian {
        Jacobian { x: self.x, y: self.y, z: Field::ONE, infinity: self.infinity }
    }
}

/// The points `(x/z^2, y/z^3)`. The coordinates of the lanes in `infinity` are arbitrary.
#[derive(Clone, Copy, Zeroize)]
pub(super) struct Jacobian {
    pub(super) x: Field,
    pub(super) y: Field,
    pub(super) z: Field,
    pub(super) infinity: Mask,
}

/// Two points with a common `z`: `(x, y)` and `(x + delta_x, y + delta_y)`.
struct Chord {
    x: Field,
    y: Field,
    z: Field,
    delta_x: Field,
    delta_y: Field,
}

impl Chord {
    #[inline(always)]
    fn from_mixed(left: &Jacobian, right_x: Field, right_y: Field) -> Self {
        let (right_x, right_y) = scale_coordinates(right_x, right_y, left.z);
        let (delta_x, delta_y) = ((right_x - left.x).carry(), (right_y - left.y).carry());
        Self { x: left.x, y: left.y, z: left.z, delta_x, delta_y }
    }

    /// Returns the sum of the two points, or `z = 0` where `delta_x = 0`.
    #[inline(always)]
    fn compute_sum(&self) -> Jacobian {
        let delta_x_squared = self.delta_x.square().carry();
        let z = (self.z * self.delta_x).carry();
        let delta_x_cubed = (delta_x_squared * self.delta_x).carry();
        let scaled_x = self.x * delta_x_squared;
        let x = self.delta_y.square() - delta_x_cubed - (scaled_x << 1);
        let x_difference = (scaled_x - x).carry();
        let scaled_y = self.y * delta_x_cubed;
        let y = self.delta_y * x_difference - scaled_y;
        Jacobian { x: x.carry(), y: y.carry(), z, infinity: 0 }
    }
}

/// Returns `(x * factor^2, y * factor^3)`.
#[inline(always)]
pub(super) fn scale_coordinates(x: Field, y: Field, factor: Field) -> (Loose, Loose) {
    let factor_squared = factor.square().carry();
    let partial_y = (y * factor).carry();
    (x * factor_squared, partial_y * factor_squared)
}

impl Jacobian {
    pub(super) const INFINITY: Self =
        Self { x: Field::ZERO, y: Field::ZERO, z: Field::ZERO, infinity: Mask::MAX };

    /// Takes the lanes in `mask` from `other`.
    #[inline(always)]
    pub(super) fn assign_lanes(&mut self, mask: Mask, other: &Self) {
        self.x = self.x.blend(mask, other.x);
        self.y = self.y.blend(mask, other.y);
        self.z = self.z.blend(mask, other.z);
        self.infinity = (self.infinity & !mask) | (other.infinity & mask);
    }

    /// Exchanges each lane `i` with lane `i ^ distance`.
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub(super) fn swap_lanes(&self, distance: usize) -> Self {
        let flags = Lanes::ZERO.blend(self.infinity, Lanes::splat(1));
        Self {
            x: self.x.swap_lanes(distance),
            y: self.y.swap_lanes(distance),
            z: self.z.swap_lanes(distance),
            infinity: flags.swap_lanes(distance).test_bits(1),
        }
    }

    /// Multiplies by `2^count`. The group has no point of order 2, so there is no special case.
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub(super) fn double_repeatedly(&mut self, count: usize) {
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
            let x_difference = (scaled_x - next_x).carry();
            let scaled_y = y_squared.square() << 3;
            (x, z) = (next_x.carry(), next_z.carry());
            y = (slope * x_difference - scaled_y).carry();
        }
        *self = Self { x, y, z, infinity };
    }

    /// Adds finite points in constant time. A lane with equal or opposite operands gets `z = 0`,
    /// and keeps it through later calls.
    #[inline(always)]
    pub(super) fn add_affine_incomplete(&mut self, other: &Affine) {
        *self = Chord::from_mixed(self, other.x, other.y).compute_sum();
    }

    /// Adds any affine points, in variable time.
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub(super) fn add_selection(&mut self, selection: &Selection) {
        let other = selection.load_points();
        if self.infinity | other.infinity == Mask::MAX {
            return self.assign_lanes(self.infinity, &other.to_jacobian());
        }
        let chord = Chord::from_mixed(self, other.x, other.y);
        self.complete_addition(&other.to_jacobian(), &chord);
    }

    /// Adds any points, in variable time.
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub(super) fn add_jacobian(&mut self, other: &Self) {
        if self.infinity | other.infinity == Mask::MAX {
            return self.assign_lanes(self.infinity, other);
        }
        let (x, y) = scale_coordinates(self.x, self.y, other.z);
        let scaled = Self { x: x.carry(), y: y.carry(), ..*self };
        let z = (self.z * other.z).carry();
        self.complete_addition(other, &Chord { z, ..Chord::from_mixed(&scaled, other.x, other.y) });
    }

    /// Adds `other`, given the chord through both points, and handles the lanes that have none.
    #[inline(always)]
    fn complete_addition(&mut self, other: &Self, chord: &Chord) {
        let mut regular = !(self.infinity | other.infinity);
        if self.infinity != 0 {
            self.assign_lanes(self.infinity, other);
        }
        if chord.delta_x.find_possible_zeros() & regular != 0 {
            std::hint::cold_path();
            let equal_x = chord.delta_x.find_zeros() & regular;
            let equal_y = chord.delta_y.find_zeros();
            let mut doubled = *self;
            // SAFETY: both callers have the target features.
            unsafe { doubled.double_repeatedly(1) };
            self.assign_lanes(equal_x & equal_y, &doubled);
            self.infinity |= equal_x & !equal_y;
            regular &= !equal_x;
        }
        self.assign_lanes(regular, &chord.compute_sum());
    }

    /// Adds up the lanes whose indices are congruent modulo `stride`, a power of two.
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub(super) fn fold_lanes(&mut self, mut stride: usize) {
        while stride < LANE_COUNT {
            self.add_jacobian(&self.swap_lanes(stride));
            stride *= 2;
        }
    }
}
