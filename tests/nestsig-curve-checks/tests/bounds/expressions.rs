//! Collects every expression that the shipped algorithms evaluate between two carry propagations,
//! by running them on a field that records expressions instead of computing values.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::ops::{Add, Mul, Shl, Sub};

use nestsig_curve::{Point, reduce_scalar};

use crate::algorithms::Operations;
use crate::algorithms::field::{Field, Loose, Mask, SecretWindow, Words};

/// An operand of a product. Each variant also stands for the earlier ones, which a blend mixes in.
#[derive(Clone, Copy, Debug, Default, Eq, Ord, PartialEq, PartialOrd)]
pub(crate) enum Operand {
    #[default]
    Element,
    /// A result of `subtract_for_product` without a sign mask.
    Difference,
    SignedDifference,
}

/// Every element in an expression is a separate input.
#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
pub(crate) enum Expression {
    Input,
    Product(Operand, Operand),
    Square,
    ProductAndProduct,
    ProductAndEightSquares,
    Sum(&'static Self, &'static Self),
    Difference(&'static Self, &'static Self),
    Shift(&'static Self, u64),
    ConditionalNegation(&'static Self),
}

impl Expression {
    /// Returns each operator of the expression, applied to inputs. Sums of products are taken to be
    /// the default methods of [`Field`].
    pub(crate) fn list_operators(&self) -> Vec<Self> {
        let input = &Self::Input;
        let (operator, operands) = match *self {
            Self::Sum(left, right) => (Self::Sum(input, input), vec![left, right]),
            Self::Difference(left, right) => (Self::Difference(input, input), vec![left, right]),
            Self::Shift(operand, bit_count) => (Self::Shift(input, bit_count), vec![operand]),
            Self::ConditionalNegation(operand) => (Self::ConditionalNegation(input), vec![operand]),
            Self::Product(..) => (crate::PRODUCT, Vec::new()),
            Self::ProductAndProduct => (Self::Sum(input, input), vec![&crate::PRODUCT]),
            Self::ProductAndEightSquares => {
                (Self::Sum(input, input), vec![&Self::Shift(&Self::Square, 3), &crate::PRODUCT])
            }
            other => (other, Vec::new()),
        };
        operands.into_iter().flat_map(Self::list_operators).chain([operator]).collect()
    }
}

thread_local! {
    static EXPRESSIONS: RefCell<BTreeSet<Expression>> = RefCell::default();
}

pub(crate) fn collect_expressions() -> BTreeSet<Expression> {
    let operations = Operations::new::<Operand, 8>();
    let (point, scalar) =
        (Point::GENERATOR, reduce_scalar(&[0x5A; 32]) * reduce_scalar(&[0xC3; 32]));
    for count in [1, 64] {
        (operations.parse_raw_points)(&vec![&point.to_raw(); count]);
        (operations.parse_compressed_points)(&vec![&point.to_compressed(); count]);
        (operations.sum_point_lists)(&vec![&[point; 9][..]; count]);
        (operations.add_generator_multiples)(&vec![(point, scalar); count]);
        (operations.add_point_multiples)(&vec![(point, scalar, point); count]);
        (operations.compute_linear_combination)(&vec![(scalar, point); count]);
        (operations.multiply_generator_secret)(&vec![scalar.into(); count]);
    }
    EXPRESSIONS.take()
}

/// Returns `result` after checking that no operand has pending carries.
#[track_caller]
fn require_elements<T>(operands: &[Operand], result: T) -> T {
    let is_valid = operands.iter().all(|&operand| operand == Operand::Element);
    assert!(is_valid, "operands are {operands:?}, but only a product accepts a difference");
    result
}

impl zeroize::DefaultIsZeroes for Operand {}

impl Field<8> for Operand {
    type Loose = Expression;

    const ZERO: Self = Self::Element;
    const ONE: Self = Self::Element;

    fn run_with_features<Output>(operation: impl FnOnce() -> Output) -> Output {
        operation()
    }

    fn splat(_: Words) -> Self {
        Self::Element
    }

    fn get_first_lane(self) -> Words {
        require_elements(&[self], [1, 0, 0, 0])
    }

    fn load_coordinates(_: &[&Point; 8]) -> (Self, Self) {
        Default::default()
    }

    fn select_coordinates(_: &SecretWindow, _: [u64; 8]) -> (Self, Self) {
        Default::default()
    }

    fn store_points(x: &Self, y: &Self) -> [Point; 8] {
        require_elements(&[*x, *y], [Point::GENERATOR; 8])
    }

    fn square(self) -> Expression {
        require_elements(&[self], Expression::Square)
    }

    fn multiply_add_product(self, factor: Self, left: Self, right: Self) -> Expression {
        require_elements(&[self, factor, left, right], Expression::ProductAndProduct)
    }

    fn multiply_add_eight_squares(self, factor: Self, base: Self) -> Expression {
        require_elements(&[self, factor, base], Expression::ProductAndEightSquares)
    }

    fn subtract_for_product(self, negative: Option<Mask>, other: Self) -> Self {
        require_elements(
            &[self, other],
            negative.map_or(Self::Difference, |_| Self::SignedDifference),
        )
    }

    fn blend(self, _: Mask, other: Self) -> Self {
        self.max(other)
    }

    fn swap_lanes(self, _: usize) -> Self {
        self
    }

    /// One lane is always zero, so that both the special cases and the general ones run.
    fn find_zeros(self) -> Mask {
        require_elements(&[self], 0b10)
    }

    fn find_possible_zeros(self) -> Mask {
        self.find_zeros()
    }
}

impl Loose<Operand> for Expression {
    fn negate_lanes(self, _: Mask) -> Self {
        Self::ConditionalNegation(Box::leak(self.into()))
    }

    fn carry(self) -> Operand {
        EXPRESSIONS.with_borrow_mut(|expressions| expressions.insert(self));
        Operand::Element
    }
}

impl From<Operand> for Expression {
    fn from(operand: Operand) -> Self {
        require_elements(&[operand], Self::Input)
    }
}

impl Mul for Operand {
    type Output = Expression;

    fn mul(self, other: Self) -> Expression {
        Expression::Product(self, other)
    }
}

impl Sub for Operand {
    type Output = Expression;

    fn sub(self, other: Self) -> Expression {
        Expression::from(self) - other
    }
}

impl Add for Expression {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self::Sum(Box::leak(self.into()), Box::leak(other.into()))
    }
}

impl<Right: Into<Self>> Sub<Right> for Expression {
    type Output = Self;

    fn sub(self, other: Right) -> Self {
        Self::Difference(Box::leak(self.into()), Box::leak(Box::new(other.into())))
    }
}

impl Shl<u64> for Expression {
    type Output = Self;

    fn shl(self, bit_count: u64) -> Self {
        Self::Shift(Box::leak(self.into()), bit_count)
    }
}
