//! A symbolic 64-bit word, with the instructions that the three fields use.
//!
//! The processor's word is the symbolic integer modulo 2^64. An overflow thus needs no test of its
//! own: where it matters, it leaves a quotient in the result, and the congruence fails.

use std::cell::{Cell, RefCell};
use std::ops::{Add, BitAnd, BitOr, BitXor, Mul, Shl, Shr, Sub};

use num_bigint::BigInt;

use crate::algorithms::field::Mask;
use crate::integer::{Integer, compute_power};
use crate::prover::{assume_range, choose_branch, create_input, has_nonzero_sample, split_integer};

thread_local! {
    static INTEGERS: RefCell<Vec<Integer>> = RefCell::default();
    /// The number of carries and right shifts so far that are nonzero for the sample inputs.
    pub(crate) static CARRY_COUNT: Cell<usize> = const { Cell::new(0) };
    /// A planted bug: the carry with this number is zero instead.
    pub(crate) static DROPPED_CARRY: Cell<Option<usize>> = const { Cell::new(None) };
}

/// One lane stands for all, because no arithmetic crosses lanes.
#[derive(Clone, Copy)]
pub(crate) enum Word {
    Constant(u64),
    Symbolic { index: usize },
}

impl Default for Word {
    fn default() -> Self {
        Self::ZERO
    }
}

impl zeroize::DefaultIsZeroes for Word {}

impl From<u64> for Word {
    fn from(value: u64) -> Self {
        Self::Constant(value)
    }
}

impl From<Integer> for Word {
    fn from(value: Integer) -> Self {
        INTEGERS.with_borrow_mut(|integers| {
            integers.push(value);
            Self::Symbolic { index: integers.len() - 1 }
        })
    }
}

/// [`split_integer`] for a carry that the code under test computes.
fn split_carry(value: Integer, bit_count: u64) -> (Word, Word) {
    let (carry, remainder) = split_integer(value, bit_count);
    let is_dropped = has_nonzero_sample(&carry)
        && DROPPED_CARRY.get() == Some(CARRY_COUNT.replace(CARRY_COUNT.get() + 1));
    (remainder.into(), if is_dropped { Word::ZERO } else { carry.into() })
}

impl Word {
    pub(crate) const ZERO: Self = Self::Constant(0);

    pub(crate) const fn splat(value: u64) -> Self {
        Self::Constant(value)
    }

    pub(crate) fn create_input(max: u64) -> Self {
        create_input(max).into()
    }

    pub(crate) fn to_integer(self) -> Integer {
        match self {
            Self::Constant(value) => Integer::from_constant(value),
            Self::Symbolic { index } => INTEGERS.with_borrow(|integers| integers[index].clone()),
        }
    }

    pub(crate) fn get_low_bits(self, bit_count: u64) -> Integer {
        split_integer(self.to_integer(), bit_count).1
    }

    pub(crate) fn to_unsigned(self) -> Integer {
        self.get_low_bits(64)
    }

    fn to_constant(self) -> u64 {
        let value = self.to_unsigned();
        assert!(value.is_constant(), "the operand is symbolic, expected a constant");
        value.min.try_into().expect("the value has 64 bits")
    }

    pub(crate) fn multiply_low_halves(self, other: Self) -> Self {
        (self.get_low_bits(32) * other.get_low_bits(32)).into()
    }

    pub(crate) fn add_product(self, left: Self, right: Self) -> Self {
        self + left.multiply_low_halves(right)
    }

    pub(crate) fn add_low_product(self, left: Self, right: Self) -> Self {
        self + split_integer(left.get_low_bits(52) * right.get_low_bits(52), 52).1
    }

    pub(crate) fn add_high_product(self, left: Self, right: Self) -> Self {
        self + split_carry(left.get_low_bits(52) * right.get_low_bits(52), 52).1
    }

    pub(crate) fn shift_right_signed(self, bit_count: u64) -> Self {
        let signed =
            (self + (1_u64 << 63)).to_unsigned() - Integer::from_constant(compute_power(63));
        split_carry(signed, bit_count).1
    }

    pub(crate) fn blend(self, mask: Mask, other: Self) -> Self {
        if mask & 1 == 1 { other } else { self }
    }

    pub(crate) fn get_first_lane(self) -> u64 {
        self.to_constant()
    }

    pub(crate) fn swap_lanes(self, _distance: usize) -> Self {
        self
    }

    pub(crate) fn find_zeros(self) -> Mask {
        // The sample inputs take the first path, on which counterexamples are found.
        let is_nonzero = choose_branch() != has_nonzero_sample(&self.to_unsigned());
        let (min, max, mask) = if is_nonzero { (1, u64::MAX, 0) } else { (0, 0, 1) };
        assume_range(self.to_unsigned(), min.into(), max.into());
        mask
    }

    pub(crate) fn wrapping_add(self, other: Self) -> Self {
        self + other
    }

    pub(crate) fn wrapping_sub(self, other: Self) -> Self {
        self - other
    }

    pub(crate) fn carrying_add(self, other: Self, carry: Self) -> (Self, Self) {
        split_carry(self.to_unsigned() + other.to_unsigned() + carry.to_unsigned(), 64)
    }

    pub(crate) fn borrowing_sub(self, other: Self, borrow: Self) -> (Self, Self) {
        let (difference, carry) =
            split_carry(self.to_unsigned() - other.to_unsigned() - borrow.to_unsigned(), 64);
        (difference, Self::ZERO - carry)
    }

    pub(crate) fn carrying_mul(self, other: Self, carry: Self) -> (Self, Self) {
        split_carry(self.to_unsigned() * other.to_unsigned() + carry.to_unsigned(), 64)
    }

    /// Supports a constant run of ones, or any constant with a word of all zeros or all ones.
    fn apply_mask(self, mask: u64) -> Integer {
        let value = self.to_integer();
        if value.min >= BigInt::from(-1) && value.max <= BigInt::ZERO {
            return value.scale_by(-BigInt::from(mask));
        }
        let (start, end) = (mask.trailing_zeros(), 64 - mask.leading_zeros());
        assert_eq!(mask.count_ones(), end - start, "mask {mask:#x} is not one run of ones");
        let low_bits = self.get_low_bits(end.into());
        if start == 0 {
            low_bits
        } else {
            split_integer(low_bits, start.into()).0.scale_by(1_u64 << start)
        }
    }

    /// Supports operands of which one lies entirely in the low zero bits of the other.
    fn merge_bits(self, other: Self) -> Integer {
        let (left, right) = (self.to_integer(), other.to_integer());
        assert!(
            left.fits_in_bits(right.count_zero_bits())
                || right.fits_in_bits(left.count_zero_bits()),
            "the operands of `|` may overlap"
        );
        left + right
    }

    fn flip_bits(self, mask: u64) -> Integer {
        match mask {
            0 => self.to_integer(),
            u64::MAX => Integer::from_constant(-1) - self.to_integer(),
            _ => panic!("the operand of `^` is {mask:#x}, expected all zeros or all ones"),
        }
    }
}

macro_rules! implement_operators {
    ($($operator:ident::$method:ident = |$left:ident, $right:ident| $body:expr,)*) => {
        $(implement_operators!($operator, $method, $left, $right, $body, Word u64 Integer);)*
    };
    ($operator:ident, $method:ident, $left:ident, $right:ident, $body:expr, $($operand:ty)*) => {
        $(impl $operator<$operand> for Word {
            type Output = Self;

            fn $method(self, other: $operand) -> Self {
                let ($left, $right) = (self, Self::from(other));
                $body.into()
            }
        })*
    };
}

implement_operators! {
    Add::add = |left, right| left.to_integer() + right.to_integer(),
    Sub::sub = |left, right| left.to_integer() - right.to_integer(),
    Mul::mul = |left, right| left.to_integer() * right.to_integer(),
    BitAnd::bitand = |left, right| left.apply_mask(right.to_constant()),
    BitOr::bitor = |left, right| left.merge_bits(right),
    BitXor::bitxor = |left, right| left.flip_bits(right.to_constant()),
    Shl::shl = |left, right| left.to_integer().scale_by(compute_power(right.to_constant())),
    Shr::shr = |left, right| split_carry(left.to_unsigned(), right.to_constant()).1,
}
