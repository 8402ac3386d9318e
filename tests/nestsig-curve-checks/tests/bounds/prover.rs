//! The facts about one execution path, and proofs from them.
//!
//! Most goals follow from the intervals, or from the coefficients of a polynomial. The others go
//! to Z3 as linear integer arithmetic, in which each monomial is a variable of its own.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::io::Write;
use std::process::{Command, Stdio};

use anyhow::{Result, ensure};
use num_bigint::BigInt;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::integer::{Integer, Polynomial, compute_power};

/// Z3's limit on its work per goal. Unlike a timeout, it gives the same result on a busy machine.
const SOLVER_RESOURCE_LIMIT: u64 = 50_000_000;

#[derive(Default)]
struct Path {
    /// Each polynomial lies within its interval.
    facts: Vec<Integer>,
    quotients: BTreeMap<(Polynomial, u64), Integer>,
    /// The value of each variable for one choice of large inputs, to find counterexamples quickly.
    samples: Vec<BigInt>,
    excludes_sample: bool,
    choices: Vec<bool>,
    choice_count: usize,
}

thread_local! {
    static PATH: RefCell<Path> = RefCell::default();
}

/// Runs `prove` once for each sequence of results of [`choose_branch`].
pub(crate) fn prove_on_all_paths(prove: impl Fn() -> Result<()>) -> Result<()> {
    let mut choices = Vec::new();
    loop {
        PATH.set(Path { choices, ..Path::default() });
        prove()?;
        choices = PATH.take().choices;
        let Some(index) = choices.iter().rposition(|choice| !choice) else { return Ok(()) };
        choices.truncate(index);
        choices.push(true);
    }
}

pub(crate) fn choose_branch() -> bool {
    PATH.with_borrow_mut(|path| {
        path.choice_count += 1;
        path.choices.resize(path.choices.len().max(path.choice_count), false);
        path.choices[path.choice_count - 1]
    })
}

/// Records that `value` is from `min` to `max` on this path, and returns it with that interval.
pub(crate) fn assume_range(value: Integer, min: BigInt, max: BigInt) -> Integer {
    let value = Integer { min, max, ..value };
    let sample = evaluate_sample(&value);
    PATH.with_borrow_mut(|path| {
        path.excludes_sample |= sample < value.min || sample > value.max;
        path.facts.push(value.clone());
    });
    value
}

/// Returns an arbitrary integer from 0 to `max`.
pub(crate) fn create_input(max: u64) -> Integer {
    let seed = PATH.with_borrow(|path| path.samples.len() as u64);
    let sample = ChaCha8Rng::seed_from_u64(seed).random_range(max - max / 16..=max);
    create_variable(BigInt::ZERO, max.into(), sample.into())
}

fn evaluate_sample(value: &Integer) -> BigInt {
    PATH.with_borrow(|path| {
        let terms = value.polynomial.iter().map(|(monomial, coefficient)| {
            monomial
                .iter()
                .fold(coefficient.clone(), |product, &index| product * &path.samples[index])
        });
        terms.sum()
    })
}

fn is_sample_on_path() -> bool {
    PATH.with_borrow(|path| !path.excludes_sample)
}

/// Whether the sample inputs show that `value` can be nonzero.
pub(crate) fn has_nonzero_sample(value: &Integer) -> bool {
    is_sample_on_path() && evaluate_sample(value) != BigInt::ZERO
}

/// Fails if `is_violated` and the sample inputs take this path.
fn reject_counterexample(is_violated: bool) -> Result<()> {
    ensure!(!(is_violated && is_sample_on_path()), "found a counterexample");
    Ok(())
}

fn create_variable(min: BigInt, max: BigInt, sample: BigInt) -> Integer {
    let index = PATH.with_borrow(|path| path.samples.len());
    PATH.with_borrow_mut(|path| path.samples.push(sample));
    assume_range(Integer::from_terms([(vec![index], 1.into())], min.clone(), max.clone()), min, max)
}

/// Returns the floor of `value / 2^bit_count`, and the remainder.
pub(crate) fn split_integer(value: Integer, bit_count: u64) -> (Integer, Integer) {
    let (min, max) = (&value.min >> bit_count, &value.max >> bit_count);
    if min == max {
        return (Integer::from_constant(min), value - Integer::from_constant(max << bit_count));
    }
    let key = (value.polynomial.clone(), bit_count);
    let quotient = PATH.with_borrow(|path| path.quotients.get(&key).cloned());
    let quotient =
        quotient.unwrap_or_else(|| create_variable(min, max, evaluate_sample(&value) >> bit_count));
    PATH.with_borrow_mut(|path| path.quotients.insert(key, quotient.clone()));
    let value = assume_range(value.clone(), value.min, value.max);
    let remainder = value - quotient.clone().scale_by(compute_power(bit_count));
    (quotient, assume_range(remainder, BigInt::ZERO, compute_power(bit_count) - 1))
}

pub(crate) fn prove_range(value: &Integer, min: &BigInt, max: &BigInt) -> Result<()> {
    reject_counterexample(!(min..=max).contains(&&evaluate_sample(value)))?;
    ensure!(
        (value.min >= *min && value.max <= *max)
            || is_implied(&value.polynomial, &format_range(&value.polynomial, min, max)),
        "cannot prove the range {min:#x} to {max:#x}: the interval is {:#x} to {:#x}",
        value.min,
        value.max,
    );
    Ok(())
}

pub(crate) fn prove_congruence(actual: Integer, expected: Integer, modulus: &BigInt) -> Result<()> {
    let half: BigInt = modulus / 2;
    let difference = actual - expected;
    reject_counterexample(evaluate_sample(&difference) % modulus != BigInt::ZERO)?;
    let mut residual = difference.polynomial;
    residual.retain(|_, coefficient| {
        *coefficient = (&*coefficient % modulus + modulus + &half) % modulus - &half;
        *coefficient != BigInt::ZERO
    });
    // What remains are discarded carries, which must be zero or cancel each other.
    ensure!(
        residual.is_empty()
            || is_implied(&residual, &format!("(= 0 {})", format_polynomial(&residual))),
        "cannot prove the congruence: {} terms remain",
        residual.len()
    );
    Ok(())
}

pub(crate) fn prove_nonzero(value: &Integer) -> Result<()> {
    let goal = format!("(distinct 0 {})", format_polynomial(&value.polynomial));
    ensure!(is_implied(&value.polynomial, &goal), "cannot prove that the value is nonzero");
    Ok(())
}

/// Whether Z3 derives `goal`, a formula about `subject`, from the facts. Panics if Z3 cannot run.
fn is_implied(subject: &Polynomial, goal: &str) -> bool {
    let mut script = format!("(set-option :rlimit {SOLVER_RESOURCE_LIMIT})\n");
    // The default arithmetic solver is over 100 times slower on these coefficients.
    script += "(set-option :smt.arith.solver 2)\n";
    PATH.with_borrow(|Path { facts, .. }| {
        let polynomials = facts.iter().map(|fact| &fact.polynomial).chain([subject]);
        for monomial in BTreeSet::from_iter(polynomials.flat_map(Polynomial::keys)) {
            script += &format!("(declare-const |{monomial:?}| Int)\n");
        }
        for Integer { polynomial, min, max } in facts {
            script += &format!("(assert {})\n", format_range(polynomial, min, max));
        }
    });
    script += &format!("(assert (not {goal}))\n(check-sat-using smt)\n");
    let answer = run_solver(&script).expect("cannot run z3; see scripts/install-test-tools");
    assert!(matches!(answer.trim(), "sat" | "unsat" | "unknown"), "z3 answered: {answer}");
    answer.trim() == "unsat"
}

fn run_solver(script: &str) -> Result<String> {
    let mut solver =
        Command::new("z3").arg("-in").stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
    solver.stdin.take().expect("stdin is piped").write_all(script.as_bytes())?;
    Ok(String::from_utf8(solver.wait_with_output()?.stdout)?)
}

fn format_range(polynomial: &Polynomial, min: &BigInt, max: &BigInt) -> String {
    format!("(<= {min} {} {max})", format_polynomial(polynomial))
}

fn format_polynomial(polynomial: &Polynomial) -> String {
    let terms = polynomial.iter().map(|(monomial, coefficient)| match monomial[..] {
        [] => format!(" {coefficient}"),
        _ => format!(" (* {coefficient} |{monomial:?}|)"),
    });
    format!("(+ 0{})", String::from_iter(terms))
}
