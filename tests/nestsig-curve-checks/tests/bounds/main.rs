//! Proves, for all inputs, that the shipped field and scalar routines lose no carry: each result is
//! congruent to its specification, and has limbs within the bounds that the routines assume.
//!
//! It covers the three fields, the scalar arithmetic and the GLV decomposition. Planted carry bugs must make it fail.
//! It trusts its model of each instruction, which the differential tests exercise.

mod expressions;
mod integer;
#[path = "../../../../crates/nestsig-curve/src/limbs.rs"]
mod limbs;
mod machine;
mod prover;
mod subjects;

use anyhow::{Context, Result};
use nestsig_curve::{Point, algorithms};
use num_bigint::{BigInt, Sign};

use crate::algorithms::field::{Loose, Mask, Words};
use crate::expressions::{Expression, Operand, collect_expressions};
use crate::integer::{Integer, compute_power};
use crate::machine::{CARRY_COUNT, DROPPED_CARRY, Word};
use crate::prover::*;
use crate::subjects::{Subject, evaluate_words};

const LAMBDA: &[u8] = b"5363ad4cc05c30e0a5261c028812645a122e22ea20816678df02967c1b23bd72";
const PRODUCT: Expression = Expression::Product(Operand::Element, Operand::Element);

macro_rules! define_field_tests {
    ($field:ty) => {
        #[test]
        fn every_expression_of_the_algorithms_is_exact() -> anyhow::Result<()> {
            crate::prove_all_expressions::<$field, _>()
        }

        #[test]
        fn conversions_are_exact_and_fully_reduce() -> anyhow::Result<()> {
            crate::prove_conversions::<$field, _>()
        }

        #[test]
        fn possible_zeros_include_every_multiple_of_the_prime() -> anyhow::Result<()> {
            crate::prove_zero_filter::<$field, _>()
        }

        #[test]
        fn planted_carry_bugs_are_rejected() {
            crate::check_dropped_carries::<$field, _>();
        }
    };
}
use define_field_tests;

fn get_prime() -> BigInt {
    BigInt::from_bytes_be(Sign::Plus, &secp256k1::constants::FIELD_SIZE)
}

fn get_order() -> BigInt {
    BigInt::from_bytes_be(Sign::Plus, &secp256k1::constants::CURVE_ORDER)
}

/// Returns an arbitrary element and its value.
fn create_element<F: Subject<N>, const N: usize>() -> (F, Integer) {
    let mut element = F::ZERO;
    assert_eq!(element.get_limbs().len(), F::LIMB_BOUNDS.len());
    for (limb, &max) in element.get_limbs().iter_mut().zip(F::LIMB_BOUNDS) {
        *limb = Word::create_input(max);
    }
    (element, element.evaluate_limbs())
}

/// Returns a mask of all or no lanes, and the sign that it stands for.
fn choose_sign() -> (Mask, i32) {
    if choose_branch() { (Mask::MAX, -1) } else { (0, 1) }
}

fn create_operand<F: Subject<N>, const N: usize>(operand: Operand) -> Result<(F, Integer)> {
    if operand == Operand::Element || choose_branch() {
        return Ok(create_element());
    }
    let [(left, left_value), (right, right_value)] = [(); 2].map(|()| create_element::<F, N>());
    let (mask, sign) =
        (operand == Operand::SignedDifference && choose_branch()).then(choose_sign).unzip();
    let difference = left.subtract_for_product(mask, right);
    let expected = left_value.scale_by(sign.unwrap_or(1)) - right_value;
    prove_congruence(difference.evaluate_limbs(), expected, &get_prime())?;
    Ok(if F::HAS_LAZY_DIFFERENCES {
        (difference, difference.evaluate_limbs())
    } else {
        prove_limb_bounds(difference)?;
        create_element()
    })
}

/// Runs the shipped code for `expression`, and returns its result and the specified value.
fn evaluate_expression<F: Subject<N>, const N: usize>(
    expression: &Expression,
) -> Result<(F::Loose, Integer)> {
    let create = |()| create_element::<F, N>();
    let evaluate = |operand: &Expression| {
        if F::HAS_LAZY_CARRIES {
            evaluate_expression::<F, N>(operand)
        } else {
            // `prove_all_expressions` proves separately that the operand is an ordinary element.
            evaluate_expression::<F, N>(&Expression::Input)
        }
    };
    Ok(match *expression {
        Expression::Input => {
            let (a, x) = create(());
            (a.into(), x)
        }
        Expression::Product(left, right) => {
            let ((a, x), (b, y)) = (create_operand::<F, N>(left)?, create_operand(right)?);
            (a * b, x * y)
        }
        Expression::Square => {
            let (a, x) = create(());
            (a.square(), x.clone() * x)
        }
        Expression::ProductAndProduct => {
            let [(a, x), (b, y), (c, z), (d, w)] = [(); 4].map(create);
            (a.multiply_add_product(b, c, d), x * y + z * w)
        }
        Expression::ProductAndEightSquares => {
            let [(a, x), (b, y), (c, z)] = [(); 3].map(create);
            (a.multiply_add_eight_squares(b, c), x * y + (z.clone() * z).scale_by(8))
        }
        Expression::Sum(left, right) => {
            let ((a, x), (b, y)) = (evaluate(left)?, evaluate(right)?);
            (a + b, x + y)
        }
        Expression::Difference(left, right) => {
            let ((a, x), (b, y)) = (evaluate(left)?, evaluate(right)?);
            (a - b, x - y)
        }
        Expression::Shift(operand, bit_count) => {
            let (a, x) = evaluate(operand)?;
            (a << bit_count, x.scale_by(compute_power(bit_count)))
        }
        Expression::ConditionalNegation(operand) => {
            let ((a, x), (mask, sign)) = (evaluate(operand)?, choose_sign());
            (a.negate_lanes(mask), x.scale_by(sign))
        }
    })
}

fn prove_limb_bounds<F: Subject<N>, const N: usize>(mut element: F) -> Result<()> {
    for (index, (limb, &max)) in element.get_limbs().iter().zip(F::LIMB_BOUNDS).enumerate() {
        prove_range(&limb.to_unsigned(), &BigInt::ZERO, &max.into())
            .with_context(|| format!("limb {index}"))?;
    }
    Ok(())
}

fn prove_element<F: Subject<N>, const N: usize>(actual: F, expected: Integer) -> Result<()> {
    prove_limb_bounds(actual)?;
    prove_congruence(actual.evaluate_limbs(), expected, &get_prime())
}

fn prove_expression<F: Subject<N>, const N: usize>(expression: &Expression) -> Result<()> {
    let result = prove_on_all_paths(|| {
        CARRY_COUNT.set(0);
        let (actual, expected) = evaluate_expression::<F, N>(expression)?;
        prove_element(actual.carry(), expected)
    });
    result.with_context(|| format!("{expression:?}"))
}

fn prove_all_expressions<F: Subject<N>, const N: usize>() -> Result<()> {
    let mut expressions = collect_expressions();
    assert!(expressions.contains(&PRODUCT), "expressions are {expressions:?}, expected a product");
    if !F::HAS_LAZY_CARRIES {
        prove_on_all_paths(|| create_operand::<F, N>(Operand::SignedDifference).map(drop))?;
        expressions = expressions.iter().flat_map(Expression::list_operators).collect();
    }
    println!("{} expressions", expressions.len());
    expressions.iter().try_for_each(prove_expression::<F, N>)
}

fn prove_conversions<F: Subject<N>, const N: usize>() -> Result<()> {
    prove_on_all_paths(|| {
        prove_element(F::ZERO, Integer::from_constant(0))?;
        prove_element(F::ONE, Integer::from_constant(1))?;
        let words = [u64::MAX; 4].map(Word::create_input);
        prove_element(F::convert_from_words(words), evaluate_words(words)).context("from_words")
    })?;
    prove_on_all_paths(|| {
        let (element, expected) = create_element::<F, N>();
        let actual = evaluate_words(element.convert_to_words());
        prove_range(&actual, &BigInt::ZERO, &(get_prime() - 1)).context("to_words")?;
        prove_congruence(actual, expected, &get_prime()).context("to_words")
    })
}

fn prove_zero_filter<F: Subject<N>, const N: usize>() -> Result<()> {
    prove_on_all_paths(|| {
        let (element, value) = create_element::<F, N>();
        if element.find_possible_zeros() & 1 == 1 {
            return Ok(());
        }
        let mut multiples = (0_u32..)
            .map(|count| get_prime() * count)
            .take_while(|multiple| *multiple <= value.max);
        multiples.try_for_each(|multiple| {
            prove_nonzero(&(value.clone() - Integer::from_constant(multiple)))
        })
    })
}

/// Proves that `operation` returns `specify` modulo the group order, for all operands or, with
/// `needs_reduced_operands`, for those below the group order.
fn prove_scalar_operation(
    operation: fn([Word; 4], [Word; 4]) -> [Word; 4],
    specify: fn(Integer, Integer) -> Integer,
    needs_reduced_operands: bool,
) -> Result<()> {
    prove_on_all_paths(|| {
        let [a, b] = [(); 2].map(|()| [u64::MAX; 4].map(Word::create_input));
        for operand in [a, b].into_iter().filter(|_| needs_reduced_operands) {
            assume_range(evaluate_words(operand), BigInt::ZERO, get_order() - 1);
        }
        let actual = evaluate_words(operation(a, b));
        prove_range(&actual, &BigInt::ZERO, &(get_order() - 1))?;
        prove_congruence(actual, specify(evaluate_words(a), evaluate_words(b)), &get_order())
    })
}

/// Proves that `split` subtracts from `(value, 0)` the lattice point with the coordinates that
/// `round` returns, and that both differences have at most 128 bits.
fn prove_decomposition(
    basis: [Words; 4],
    split: fn([Word; 4]) -> [[Word; 4]; 2],
    round: fn([Word; 4]) -> [[Word; 4]; 2],
) -> Result<()> {
    let order = get_order();
    let lambda = BigInt::parse_bytes(LAMBDA, 16).context("LAMBDA is not hexadecimal")?;
    prove_on_all_paths(|| {
        let [a1, minus_b1, a2, b2] = basis.map(|words| evaluate_words(words.map(Word::Constant)));
        let words = [u64::MAX; 4].map(Word::create_input);
        let [c1, c2] = round(words).map(evaluate_words);
        let k1 = evaluate_words(words) - c1.clone() * a1 - c2.clone() * a2;
        let k2 = c1 * minus_b1 - c2 * b2;
        let max: BigInt = compute_power(128) - 1;
        for (actual, expected) in split(words).into_iter().zip([&k1, &k2]) {
            prove_congruence(evaluate_words(actual), expected.clone(), &compute_power(256))?;
            prove_range(expected, &-&max, &max)?;
        }
        prove_congruence(k1 + k2.scale_by(lambda.clone()), evaluate_words(words), &order)
    })
}

/// Drops each carry of a product in turn, and requires that the proof then fails.
fn check_dropped_carries<F: Subject<N>, const N: usize>() {
    for index in 0.. {
        CARRY_COUNT.set(0);
        DROPPED_CARRY.set(Some(index));
        if prove_expression::<F, N>(&PRODUCT).is_ok() {
            let carry_count = CARRY_COUNT.get();
            assert!(
                index > 0 && index == carry_count,
                "accepted without carry {index} of {carry_count}"
            );
            return println!("{carry_count} dropped carries are rejected");
        }
    }
}

/// Requires that the proof fails for a sum of more products than the limbs can hold.
fn check_overflow<F: Subject<N>, const N: usize>(safe_doublings: usize, unsafe_doublings: usize) {
    let prove_multiple = |doubling_count| {
        let double = |operand: Expression, _| Expression::Shift(Box::leak(operand.into()), 1);
        prove_expression::<F, N>(&(0..doubling_count).fold(PRODUCT, double))
    };
    prove_multiple(safe_doublings).expect("the smaller multiple is exact");
    prove_multiple(unsafe_doublings).expect_err("the larger multiple overflows");
}
