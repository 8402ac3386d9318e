//! Verification of complete signatures.

use std::iter::zip;

use nestsig_curve::{
    Point, Scalar, compute_linear_combination, derive_public_key, parse_scalar, serialize_scalar,
    verify_bip340, verify_bip340_with_point,
};

use crate::combination::derive_weights;
use crate::tweak::negate_if;
use crate::{Error, PublicKey, Result, hash};

/// libsecp256k1 verifies fewer signatures faster one at a time.
const MIN_BATCH_SIZE: usize = 4;

/// Verifies a BIP-340 signature under an x-only key, with libsecp256k1.
pub fn verify_signature(public_key: &[u8; 32], message: &[u8], signature: &[u8; 64]) -> Result<()> {
    verify_bip340(public_key, message, signature).then_some(()).ok_or(Error::InvalidSignature)
}

/// Returns whether each `(key, message, signature)` is valid under BIP-340, for the x coordinate
/// of the key. A batch of valid signatures costs one multi-scalar multiplication.
pub fn verify_signatures(items: &[(PublicKey, &[u8], &[u8; 64])]) -> Vec<bool> {
    let checks: Vec<_> = items
        .iter()
        .map(|&(key, message, signature)| {
            let nonce = Point::from_x_only(&signature.as_chunks().0[0]).unwrap_or(Point::INFINITY);
            SignatureCheck { key, message, signature: *signature, nonce }
        })
        .collect();
    verify_checks(&checks, |terms| Some(compute_linear_combination(terms)))
}

#[derive(Clone, Copy)]
pub(crate) struct SignatureCheck<'a> {
    pub(crate) key: PublicKey,
    pub(crate) message: &'a [u8],
    pub(crate) signature: [u8; 64],
    /// `R` or `-R`, which saves a square root. It is not trusted.
    pub(crate) nonce: Point,
}

/// Verifies `checks` as one batch. If that fails or `sum_terms` declines, libsecp256k1 decides each.
pub(crate) fn verify_checks(
    checks: &[SignatureCheck<'_>],
    sum_terms: fn(&[(Scalar, Point)]) -> Option<Point>,
) -> Vec<bool> {
    // libsecp256k1 computes one side, so a fault in `sum_terms` rejects the batch.
    if checks.len() >= MIN_BATCH_SIZE
        && let Some((logarithm, terms)) = combine_signature_checks(checks)
        && sum_terms(&terms) == Some(derive_public_key(&logarithm))
    {
        return vec![true; checks.len()];
    }
    let verify_check = |check: &SignatureCheck<'_>| {
        verify_bip340_with_point(&check.key.point(), check.message, &check.signature)
    };
    checks.iter().map(verify_check).collect()
}

/// Returns both sides of the equation of BIP-340 `BatchVerify`, unless a check is malformed.
pub(crate) fn combine_signature_checks(
    checks: &[SignatureCheck<'_>],
) -> Option<(Scalar, Vec<(Scalar, Point)>)> {
    let mut transcript = hash::SIGNATURE_BATCH.chain([]);
    let mut scalars = Vec::with_capacity(checks.len());
    for SignatureCheck { key, message, signature, nonce } in checks {
        let [r, s] = signature.as_chunks().0 else { return None };
        // Both points may be results of the arithmetic that produced the signature.
        let is_on_curve = |point: &Point| Point::from_raw(&point.to_raw()).is_ok();
        if nonce.is_infinity()
            || nonce.to_x_only() != *r
            || !is_on_curve(nonce)
            || !is_on_curve(&key.point())
        {
            return None;
        }
        let challenge =
            hash::CHALLENGE.chain(r).chain(key.to_x_only_bytes()).chain(message).finalize_scalar();
        transcript.chain(serialize_scalar(&challenge)).chain(s);
        scalars.push((challenge, parse_scalar(s)?));
    }
    let weights = derive_weights(&transcript.finalize(), checks.len());
    let mut terms = Vec::with_capacity(2 * checks.len());
    let mut generator_scalar = Scalar::ZERO;
    for ((check, (challenge, s)), weight) in zip(zip(checks, scalars), weights) {
        let (weight, key, nonce) = (Scalar::from(weight), check.key.point(), check.nonce);
        terms.push((weight, if nonce.has_even_y() { nonce } else { -nonce }));
        terms.push((negate_if(!key.has_even_y(), weight * challenge), key));
        generator_scalar += weight * s;
    }
    Some((generator_scalar, terms))
}
