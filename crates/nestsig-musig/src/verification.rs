//! Partial signatures and their verification.

use std::collections::HashMap;
use std::iter::{Sum, zip};
use std::ops::{Add, AddAssign};

use nestsig_curve::{
    Point, Scalar, add_generator_multiples, add_point_multiples, is_linear_combination_infinity,
    parse_scalar, serialize_scalar, verify_bip340,
};

use crate::tweak::negate_if;
use crate::{Error, PublicKey, PublicNonce, Result, SessionValues, hash};

/// The scalar `s` of a signer, or the sum of a group's children. The default is zero.
#[derive(Clone, Copy, Debug, Default, Eq, PartialEq)]
pub struct PartialSignature(pub(crate) Scalar);

impl PartialSignature {
    /// Parses a big-endian integer below the group order.
    pub fn from_bytes(bytes: &[u8; 32]) -> Result<Self> {
        parse_scalar(bytes).map(Self).ok_or(Error::PartialSignatureOutOfRange)
    }

    /// Returns the big-endian encoding.
    pub fn to_bytes(&self) -> [u8; 32] {
        serialize_scalar(&self.0)
    }
}

impl Add for PartialSignature {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self(self.0 + other.0)
    }
}

impl AddAssign for PartialSignature {
    fn add_assign(&mut self, other: Self) {
        self.0 += other.0;
    }
}

impl Sum for PartialSignature {
    fn sum<I: Iterator<Item = Self>>(signatures: I) -> Self {
        signatures.fold(Self::default(), Add::add)
    }
}

impl<'a> Sum<&'a Self> for PartialSignature {
    fn sum<I: Iterator<Item = &'a Self>>(signatures: I) -> Self {
        signatures.copied().sum()
    }
}

/// The claim `s*G = e*(R1 + B*R2) + c*A*g*gacc*P` about one signer or group.
#[derive(Clone, Copy, Debug)]
pub struct PartialCheck {
    /// That participant's values.
    pub values: SessionValues,
    /// Its key `P`.
    pub key: PublicKey,
    /// Its public nonce `(R1, R2)`.
    pub nonce: PublicNonce,
    /// Its partial signature `s`.
    pub signature: PartialSignature,
}

impl PartialCheck {
    /// Returns `(u, v)` such that the claim is `R1 + B*R2 + u*P + v*G = 0`. With the factor 1 on
    /// `R1`, its weighted scalar stays at 128 bits, which halves its cost.
    fn compute_factors(&self) -> (Scalar, Scalar) {
        let negates_nonce = self.values.negates_nonce;
        (
            negate_if(negates_nonce, self.values.compute_key_factor()),
            negate_if(!negates_nonce, self.signature.0),
        )
    }
}

/// Returns whether each claim holds.
///
/// A batch of valid claims costs one multi-scalar multiplication. A batch with an invalid claim
/// passes that step with probability 2^-128, and is otherwise verified item by item.
pub fn verify_partial_signatures(checks: &[PartialCheck]) -> Vec<bool> {
    if checks.is_empty() || verify_linear_combination(checks) {
        vec![true; checks.len()]
    } else {
        verify_each_item(checks)
    }
}

fn verify_linear_combination(checks: &[PartialCheck]) -> bool {
    // The weights depend on every input, so no participant can choose errors that cancel.
    let mut transcript = hash::BATCH_VERIFICATION.chain([]);
    for check in checks {
        transcript.chain(check.values.to_bytes()).chain(check.key.to_bytes());
        transcript.chain(check.nonce.to_bytes()).chain(check.signature.to_bytes());
    }

    let mut terms = Vec::with_capacity(2 * checks.len() + 2);
    let mut key_term_indices = HashMap::new();
    let mut generator_scalar = Scalar::ZERO;
    for (check, weight) in zip(checks, derive_weights(transcript.finalize())) {
        let (key_factor, generator_factor) = check.compute_factors();
        let [r1, r2] = *check.nonce.points();
        terms.extend([(weight, r1), (weight * check.values.binding, r2)]);
        let term_index = *key_term_indices.entry(check.key).or_insert_with(|| {
            terms.push((Scalar::ZERO, check.key.point()));
            terms.len() - 1
        });
        terms[term_index].0 += weight * key_factor;
        generator_scalar += weight * generator_factor;
    }
    terms.push((generator_scalar, Point::GENERATOR));
    is_linear_combination_infinity(&terms)
}

/// Returns the weights of a random linear combination: 1, then 128-bit hashes of `seed`.
fn derive_weights(seed: [u8; 32]) -> impl Iterator<Item = Scalar> {
    let random_weights = (0u64..).flat_map(move |counter| {
        let bytes = hash::BATCH_WEIGHT.chain(seed).chain(counter.to_be_bytes()).finalize();
        let (halves, _) = bytes.as_chunks();
        [halves[0], halves[1]].map(|half| Scalar::from(u128::from_be_bytes(half)))
    });
    std::iter::once(Scalar::ONE).chain(random_weights)
}

fn verify_each_item(checks: &[PartialCheck]) -> Vec<bool> {
    let factors: Vec<_> = checks.iter().map(PartialCheck::compute_factors).collect();
    let operands: Vec<_> = checks
        .iter()
        .map(|check| (check.nonce.points()[0], check.values.binding, check.nonce.points()[1]))
        .collect();
    let operands: Vec<_> = zip(add_point_multiples(&operands), zip(checks, &factors))
        .map(|(sum, (check, &(key_factor, _)))| (sum, key_factor, check.key.point()))
        .collect();
    let operands: Vec<_> = zip(add_point_multiples(&operands), factors)
        .map(|(sum, (_, generator_factor))| (sum, generator_factor))
        .collect();
    add_generator_multiples(&operands).iter().map(Point::is_infinity).collect()
}

/// Verifies a BIP-340 signature under an x-only key, with libsecp256k1.
pub fn verify_signature(public_key: &[u8; 32], message: &[u8], signature: &[u8; 64]) -> Result<()> {
    verify_bip340(public_key, message, signature).then_some(()).ok_or(Error::InvalidSignature)
}
