//! The field arithmetic that a back end provides.

use std::ops::{Add, Mul, Shl, Sub};

use zeroize::Zeroize;

use crate::Point;
pub use crate::tables::SecretWindow;
pub use crate::words::{FOLD_256, Words};

/// One bit per lane. In a mask of points at infinity, the bits beyond the last lane are set.
pub type Mask = u8;

/// Bit 0 of each byte.
pub(super) const BYTE_ONES: u64 = 0x0101_0101_0101_0101;

/// Returns the lanes whose byte in `bytes` has bit 0 set, in constant time.
#[inline(always)]
pub(super) fn collect_mask(bytes: u64) -> Mask {
    // Moves bit `8 * lane` to bit `56 + lane`.
    ((bytes & BYTE_ONES).wrapping_mul(0x0102_0408_1020_4080) >> 56) as Mask
}

/// `N` elements modulo `p`, one per lane, not necessarily below `p`. `N` is 1, 2, 4 or 8.
///
/// Every method runs in constant time.
pub trait Field<const N: usize>:
    'static + Copy + Zeroize + Mul<Output = Self::Loose> + Sub<Output = Self::Loose>
{
    /// The result of every operator.
    type Loose: Loose<Self>;

    /// Zero in every lane.
    const ZERO: Self;
    /// One in every lane.
    const ONE: Self;
    /// The mask of all `N` lanes.
    const ALL_LANES: Mask = Mask::MAX >> (8 - N);

    /// Calls `operation`, an `#[inline(always)]` closure, in a function of its own that is compiled
    /// with the processor features of this back end.
    fn run_with_features<Output>(operation: impl FnOnce() -> Output) -> Output;

    /// Returns `words` in every lane.
    fn splat(words: Words) -> Self;

    /// Returns lane 0, reduced below `p`.
    fn get_first_lane(self) -> Words;

    /// Returns `x` and `y` of one point per lane.
    fn load_coordinates(points: &[&Point; N]) -> (Self, Self);

    /// Returns `x` and `y` of one entry per lane, after loading every entry of `window`.
    fn select_coordinates(window: &SecretWindow, indices: [u64; N]) -> (Self, Self);

    /// Returns the coordinates of each lane, reduced below `p`.
    fn store_points(x: &Self, y: &Self) -> [Point; N];

    /// Returns `self * self`.
    fn square(self) -> Self::Loose;

    /// Returns `self * factor + left * right`, which a back end may reduce once instead of twice.
    #[inline(always)]
    fn multiply_add_product(self, factor: Self, left: Self, right: Self) -> Self::Loose {
        left * right + self * factor
    }

    /// Returns `self * factor + 8 * base^2`, which counts as nine products.
    #[inline(always)]
    fn multiply_add_eight_squares(self, factor: Self, base: Self) -> Self::Loose {
        (base.square() << 3) + self * factor
    }

    /// Returns `self - other`, or `-self - other` in the lanes in `negative`. A back end may skip
    /// the carries, so the result may only be blended, or multiplied by an ordinary element.
    #[inline(always)]
    fn subtract_for_product(self, negative: Option<Mask>, other: Self) -> Self {
        let minuend = Self::Loose::from(self);
        let minuend = if let Some(mask) = negative { minuend.negate_lanes(mask) } else { minuend };
        (minuend - other).carry()
    }

    /// Negates the lanes in `negative`.
    #[inline(always)]
    fn apply_signs(self, negative: Mask) -> Self {
        Self::Loose::from(self).negate_lanes(negative).carry()
    }

    /// Takes the lanes in `mask` from `other`.
    fn blend(self, mask: Mask, other: Self) -> Self;

    /// Exchanges each lane `i` with lane `i ^ distance`, for a `distance` below `N`.
    fn swap_lanes(self, distance: usize) -> Self;

    /// Returns the lanes that are zero modulo `p`.
    fn find_zeros(self) -> Mask;

    /// A cheap superset of [`Self::find_zeros`].
    fn find_possible_zeros(self) -> Mask;
}

/// Elements whose carries may be pending: a sum or difference of a few products. A left shift
/// multiplies by a power of two. The bounds check proves that no expression in the algorithms
/// overflows a limb.
pub trait Loose<F>:
    Copy
    + From<F>
    + Add<Output = Self>
    + Sub<Output = Self>
    + Sub<F, Output = Self>
    + Shl<u64, Output = Self>
{
    /// Negates the lanes in `mask`.
    fn negate_lanes(self, mask: Mask) -> Self;

    /// Propagates the pending carries.
    fn carry(self) -> F;
}
