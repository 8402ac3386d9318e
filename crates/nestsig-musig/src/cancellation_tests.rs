//! A party reads the weights of a batch, and then chooses two errors that cancel under them. Each
//! test fails if the altered value is missing from the transcript that the weights are derived from.

use std::array::from_fn;

use nestsig_curve::{
    Point, Scalar, SecretScalar, add_generator_multiples, compute_linear_combination,
    derive_public_key, is_linear_combination_infinity, parse_scalar, serialize_scalar,
};

use crate::bip340::{SignatureCheck, combine_signature_checks};
use crate::combination::HintClaim;
use crate::self_verification::{OwnClaim, combine_claims, verify_own_signatures};
use crate::verification::combine_checks;
use crate::*;

fn create_scalar(index: usize) -> Scalar {
    hash::NONCE.chain(index.to_be_bytes()).finalize_scalar()
}

fn create_key() -> SecretKey {
    SecretKey::from_bytes(&serialize_scalar(&create_scalar(0))).expect("the scalar is a valid key")
}

fn shift_point(point: Point, error: Scalar) -> Point {
    add_generator_multiples(&[(point, error)])[0]
}

/// Returns errors that cancel under the weights of the terms at `first_index` and two after it.
fn choose_errors(terms: &[(Scalar, Point)], first_index: usize) -> [Scalar; 2] {
    [terms[first_index + 2].0, -terms[first_index].0]
}

/// Two valid partial signatures of one signer, with valid hints.
struct Batch {
    scalars: [[SecretScalar; 2]; 2],
    checks: [PartialCheck; 2],
    hints: [HintClaim; 2],
}

impl Batch {
    fn new() -> Self {
        let scalars = from_fn(|index| [10, 20].map(|offset| create_scalar(offset + index).into()));
        let checks = from_fn(|index| {
            let [binding, challenge] = [30, 40].map(|offset| create_scalar(offset + index));
            let coefficient = create_scalar(50);
            let (negates_nonce, negates_key) = (false, false);
            let values =
                SessionValues { negates_nonce, binding, challenge, coefficient, negates_key };
            let (key, pair): (_, [SecretScalar; 2]) = (create_key(), scalars[index]);
            let nonce = PublicNonce::from_points(pair.each_ref().map(derive_public_key));
            let signature = signer::sign_with_scalars(&key, pair.into(), &values);
            let (nonce, signature) = nonce.ok().zip(signature.ok()).expect("the nonce is valid");
            PartialCheck { values, key: key.public_key(), nonce, signature }
        });
        let hints = from_fn(|index| {
            let [k1, k2, binding] = [60, 70, 80].map(|offset| create_scalar(offset + index));
            let nonce = InternalNonce([&k1, &k2].map(derive_public_key));
            HintClaim { nonce, binding, sum: derive_public_key(&(k1 + binding * k2)) }
        });
        Self { scalars, checks, hints }
    }

    fn create_own_claims(&self) -> ([OwnClaim<'_>; 2], [SecretScalar; 2]) {
        let claims = from_fn(|index| {
            let PartialCheck { values, nonce, .. } = &self.checks[index];
            OwnClaim { values, nonce, scalars: &self.scalars[index] }
        });
        (claims, self.checks.map(|check| check.signature.0.into()))
    }

    fn is_accepted_by_signer(&self) -> bool {
        let (claims, signatures) = self.create_own_claims();
        verify_own_signatures(&create_key(), &claims, &signatures, &self.hints)
    }

    fn compute_group_terms(&self) -> Vec<(Scalar, Point)> {
        combine_checks(self.checks.iter(), &self.hints)
    }

    fn shift_hints(&mut self, errors: [Scalar; 2]) {
        for (hint, error) in self.hints.iter_mut().zip(errors) {
            hint.sum = shift_point(hint.sum, error);
        }
    }
}

#[test]
fn signer_rejects_hints_that_cancel() {
    let mut batch = Batch::new();
    assert!(batch.is_accepted_by_signer());
    let (claims, signatures) = batch.create_own_claims();
    let (_, terms) = combine_claims(&create_key(), &claims, &signatures, &batch.hints);
    batch.shift_hints(choose_errors(&terms, 0));
    assert!(!batch.is_accepted_by_signer());
}

#[test]
fn signer_weights_depend_on_its_secret_key() {
    let batch = Batch::new();
    let (claims, signatures) = batch.create_own_claims();
    let weights = [create_key(), SecretKey::from_bytes(&[1; 32]).expect("the key is valid")]
        .map(|key| combine_claims(&key, &claims, &signatures, &[]).1[0].0);
    assert_ne!(weights[0], weights[1]);
}

/// Each fault is consistent: the signature is computed from the faulty value.
#[test]
fn signer_rejects_each_faulty_secret() {
    let faults: [fn(&mut [SecretScalar; 2], &SessionValues) -> Scalar; 3] = [
        |_, _| Scalar::ONE,
        |[_, k2], values| {
            *k2 += SecretScalar::ONE;
            values.binding
        },
        |_, values| values.compute_key_factor(),
    ];
    for inject_fault in faults {
        let mut batch = Batch::new();
        let check = &mut batch.checks[1];
        check.signature.0 += inject_fault(&mut batch.scalars[1], &check.values);
        assert!(!batch.is_accepted_by_signer());
    }
}

#[test]
fn group_rejects_hints_that_cancel() {
    let mut batch = Batch::new();
    batch.shift_hints(choose_errors(&batch.compute_group_terms(), 0));
    assert!(!is_linear_combination_infinity(&batch.compute_group_terms()));
}

/// A parent chooses the first point of a root point's claim, which is the counterparty's.
#[test]
fn group_rejects_addends_that_cancel() {
    let mut batch = Batch::new();
    let errors = choose_errors(&batch.compute_group_terms(), 0);
    for (hint, error) in batch.hints.iter_mut().zip(errors) {
        hint.nonce.0[0] = shift_point(hint.nonce.0[0], error);
    }
    assert!(!is_linear_combination_infinity(&batch.compute_group_terms()));
}

#[test]
fn group_rejects_signatures_nonces_and_challenges_that_cancel() {
    let alterations: [fn(&mut PartialCheck, Scalar); 3] = [
        |check, error| check.signature.0 += error,
        |check, error| {
            let [r1, r2] = *check.nonce.points();
            check.nonce = PublicNonce::from_points([shift_point(r1, error), r2])
                .expect("both points are finite");
        },
        |check, error| check.values.challenge += error,
    ];
    for alter_check in alterations {
        let mut batch = Batch::new();
        let terms = batch.compute_group_terms();
        assert!(is_linear_combination_infinity(&terms));
        for (check, error) in batch.checks.iter_mut().zip(choose_errors(&terms, 4)) {
            alter_check(check, error);
        }
        assert!(!is_linear_combination_infinity(&batch.compute_group_terms()));
    }
}

#[test]
fn top_node_rejects_signatures_that_cancel() {
    let keypair = secp256k1::Keypair::from_secret_bytes([7; 32]).expect("the key is valid");
    let key = PublicKey::from_bytes(&keypair.public_key().serialize()).expect("the key is valid");
    let mut checks = [b"first", b"other"].map(|message| {
        let signature = secp256k1::schnorr::sign_no_aux_rand(message, &keypair).to_byte_array();
        let nonce = Point::from_x_only(&signature.as_chunks().0[0]).expect("R is on the curve");
        SignatureCheck { key, message, signature, nonce }
    });
    let combine = |checks: &[SignatureCheck<'_>]| {
        let (logarithm, terms) = combine_signature_checks(checks).expect("the checks parse");
        (derive_public_key(&logarithm) == compute_linear_combination(&terms), terms)
    };
    let (is_accepted, terms) = combine(&checks);
    assert!(is_accepted);
    for (check, error) in checks.iter_mut().zip(choose_errors(&terms, 0)) {
        let s = &mut check.signature.as_chunks_mut().0[1];
        *s = serialize_scalar(&(parse_scalar(s).expect("s is in range") + error));
    }
    assert!(!combine(&checks).0);
}
