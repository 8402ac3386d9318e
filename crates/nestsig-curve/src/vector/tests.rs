//! Vector arithmetic against k256, on carry patterns that inputs cannot be chosen to reach.

use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::VectorBackend;
use super::field::{LooseVector, VectorField};
use super::lanes::Lanes;
use super::scalar::ScalarVector;
use crate::algorithms::field::{Field, Loose};
use crate::reduce_scalar;
use crate::words::tests::generate_edge_elements;
use crate::words::{FOLD_256, FieldElement, convert_to_element, convert_to_words, serialize_words};

fn run_if_supported(test: unsafe fn()) {
    match VectorBackend::detect() {
        // SAFETY: each test requires only the target features that were just detected.
        Some(_) => unsafe { test() },
        None => eprintln!("skipped: the processor lacks AVX-512 IFMA"),
    }
}

fn evaluate_limbs(limbs: [i64; 5]) -> FieldElement {
    limbs.iter().rfold(FieldElement::ZERO, |sum, &limb| {
        let magnitude = FieldElement::from_u64(limb.unsigned_abs());
        let term = if limb < 0 { magnitude.negate(1) } else { magnitude };
        (sum * FieldElement::from_u64(1 << 52) + term).normalize()
    })
}

/// Returns equal pairs: reduced edge elements, and carried limbs at the extremes of their range.
#[target_feature(enable = "avx512ifma,avx512dq")]
fn generate_operands() -> Vec<(VectorField, FieldElement)> {
    let mut rng = ChaCha8Rng::seed_from_u64(2);
    let mut operands = Vec::new();
    for words in generate_edge_elements() {
        operands.push((VectorField::splat(words), convert_to_element(&words)));
    }
    let centers = [0, 0, FOLD_256 as i64, 1 << 48, 1 << 49, 1 << 52, (1 << 62) - 2];
    for _ in 0..20_000 {
        let limbs = [(); 5].map(|()| {
            centers.choose(&mut rng).unwrap() * [-1, 1].choose(&mut rng).unwrap()
                + rng.random_range(-1..=1_i64)
        });
        operands.push((LooseVector::splat(limbs).carry(), evaluate_limbs(limbs)));
    }
    operands
}

#[track_caller]
#[target_feature(enable = "avx512ifma,avx512dq")]
fn assert_equivalent(actual: VectorField, expected: FieldElement) {
    let expected = convert_to_words(&expected);
    assert_eq!(actual.get_first_lane(), expected);
    assert_eq!(actual.find_zeros() != 0, expected == [0; 4]);
    assert_eq!(actual.find_zeros() & !actual.find_possible_zeros(), 0);
}

#[test]
fn field_operations_match_k256() {
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn run_test() {
        let mut rng = ChaCha8Rng::seed_from_u64(3);
        let operands = generate_operands();
        for operand @ &(left, expected_left) in &operands {
            assert_equivalent(left, expected_left);
            assert_equivalent(left.square().carry(), expected_left.square());
            assert_equivalent(left.apply_signs(u8::MAX), -expected_left);
            for &(right, expected_right) in operands.sample(&mut rng, 20).chain([operand]) {
                assert_equivalent((left * right).carry(), expected_left * expected_right);
                let (product, square) = (expected_left * expected_right, expected_left.square());
                assert_equivalent(
                    left.multiply_add_product(right, left, left).carry(),
                    product + square,
                );
                assert_equivalent(
                    left.multiply_add_eight_squares(right, left).carry(),
                    product + square.mul_single(8),
                );
                assert_equivalent((left + right).carry(), expected_left + expected_right);
                assert_equivalent((left - right).carry(), expected_left - expected_right);
            }
        }
    }
    run_if_supported(run_test);
}

#[test]
fn scalar_addition_matches_k256() {
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn run_test() {
        let scalars: Vec<_> = generate_edge_elements()
            .iter()
            .map(|words| reduce_scalar(&serialize_words(words)))
            .flat_map(|scalar| [scalar, -scalar])
            .collect();
        for (index, left) in scalars.as_chunks::<8>().0.iter().enumerate() {
            for &right in scalars.iter().skip(index % 17).step_by(17).chain(left) {
                let actual =
                    ScalarVector::from_scalars(left) + ScalarVector::from_scalars(&[right; 8]);
                let expected = ScalarVector::from_scalars(&left.map(|scalar| scalar + right));
                assert_eq!(actual.0.map(Lanes::to_array), expected.0.map(Lanes::to_array));
            }
        }
    }
    run_if_supported(run_test);
}
