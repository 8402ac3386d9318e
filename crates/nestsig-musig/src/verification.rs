//! Partial signatures and their verification.

use std::iter::{Sum, zip};
use std::ops::{Add, AddAssign};

use nestsig_curve::{
    Point, Scalar, add_generator_multiples, add_point_multiples, is_linear_combination_infinity,
    parse_scalar, serialize_scalar,
};

use crate::batch::map_batch;
use crate::combination::{HintClaim, append_hint_terms, derive_seed, derive_weights};
use crate::session::{SessionBatch, parse_hints};
use crate::tweak::negate_if;
use crate::{
    CheckedPath, Error, GroupNonce, NonceOffset, PublicKey, PublicNonce, Result, SessionInput,
    SessionValues, hash,
};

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
    /// Returns `(u, v)` such that the claim is `R1 + B*R2 + u*P + v*G = 0`.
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
    if checks.is_empty() || is_linear_combination_infinity(&combine_checks(checks.iter(), &[])) {
        vec![true; checks.len()]
    } else {
        verify_each_item(checks)
    }
}

/// [`verify_partial_signatures`], where a check that could not be created is invalid.
pub(crate) fn verify_created_checks(checks: Vec<Result<PartialCheck>>) -> Vec<bool> {
    let results =
        map_batch(checks, |&check| check, verify_partial_signatures, |_, is_valid| Ok(is_valid));
    results.into_iter().map(|result| result.unwrap_or(false)).collect()
}

/// What a group has once all of its children have answered a request.
#[derive(Clone, Copy)]
pub struct SumInput<'a> {
    /// The request.
    pub session: SessionInput<'a>,
    /// The result of [`check_nonce_paths`](crate::check_nonce_paths) for `session`.
    pub path: &'a CheckedPath,
    /// As [`SigningInput::final_nonce_hint`](crate::SigningInput::final_nonce_hint).
    pub final_nonce_hint: Option<&'a [u8; 64]>,
    /// As [`SigningInput::root_point`](crate::SigningInput::root_point).
    pub root_point: Option<&'a [u8; 64]>,
    /// The group's round 1 result.
    pub nonce: &'a GroupNonce,
    /// The offset with which `nonce` was aggregated.
    pub offset: Option<&'a NonceOffset>,
    /// The sum of the children's partial signatures.
    pub sum: PartialSignature,
}

/// The result of [`verify_sums`] for one request.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct VerifiedSum {
    /// The group's values, from which [`SessionValues::descend`] gives those of its children.
    pub values: SessionValues,
    /// The group's partial signature, or `None` if a child's was wrong.
    pub signature: Option<PartialSignature>,
    /// Whether a hint was a point other than the one it stands for.
    pub has_wrong_hint: bool,
}

/// Derives a group's values for each request, and completes and verifies its partial signature.
pub fn verify_sums(inputs: &[SumInput<'_>]) -> Vec<Result<VerifiedSum>> {
    let sessions: Vec<_> = inputs.iter().map(|input| input.session).collect();
    let paths: Vec<_> = inputs.iter().map(|input| Ok(*input.path)).collect();
    let create_checks = |batch: &SessionBatch<'_>| -> Vec<_> {
        let checks = zip(inputs, batch.compute_values()).map(|(input, values)| {
            let values = values?;
            let term = input.offset.map(|offset| offset.compute_term(input.nonce, &values));
            Ok(PartialCheck {
                values,
                key: input.session.key_path.own_key(),
                nonce: input.nonce.contribution().nonce,
                signature: input.sum + term.unwrap_or_default(),
            })
        });
        checks.collect()
    };
    let create_result = |check: PartialCheck, is_valid: bool, has_wrong_hint: bool| {
        let signature = is_valid.then_some(check.signature);
        Ok(VerifiedSum { values: check.values, signature, has_wrong_hint })
    };
    let hints = parse_hints(inputs.iter().map(|input| input.final_nonce_hint));
    let root_points = parse_hints(inputs.iter().map(|input| input.root_point));
    let mut batch = SessionBatch::new(&sessions, &paths, &hints, &root_points);
    let checks = create_checks(&batch);
    let terms = combine_checks(checks.iter().flatten(), &batch.collect_hint_claims());
    if is_linear_combination_infinity(&terms) {
        return checks.into_iter().map(|check| create_result(check?, true, false)).collect();
    }
    let wrong_hints = batch.discard_hints();
    map_batch(
        zip(create_checks(&batch), &wrong_hints).map(|(check, flag)| Ok((check?, *flag))).collect(),
        |&(check, _)| check,
        if wrong_hints.contains(&true) { verify_partial_signatures } else { verify_each_item },
        |(check, has_wrong_hint), is_valid| create_result(check, is_valid, has_wrong_hint),
    )
}

/// Returns terms whose sum is infinity if all claims hold, and otherwise with probability 2^-128.
pub(crate) fn combine_checks<'a>(
    checks: impl Iterator<Item = &'a PartialCheck> + Clone,
    hint_claims: &[HintClaim],
) -> Vec<(Scalar, Point)> {
    let mut transcript = hash::BATCH_VERIFICATION.chain([]);
    for PartialCheck { values, key, nonce, signature } in checks.clone() {
        transcript.chain(values.to_bytes()).chain(key.to_bytes());
        transcript.chain(nonce.to_bytes()).chain(signature.to_bytes());
    }
    let seed = derive_seed(transcript, hint_claims);
    let weights = derive_weights(&seed, hint_claims.len() + checks.clone().count());
    let (hint_weights, check_weights) = weights.split_at(hint_claims.len());

    let mut terms = Vec::with_capacity(2 * weights.len() + 2);
    append_hint_terms(&mut terms, hint_claims, hint_weights);
    let mut shared_terms = vec![(Scalar::ZERO, Point::GENERATOR)];
    for (check, &weight) in zip(checks, check_weights) {
        // With the factor 1 on `R1`, its scalar stays at 128 bits, which halves its cost.
        let (weight, [r1, r2]) = (Scalar::from(weight), *check.nonce.points());
        terms.extend([(weight, r1), (weight * check.values.binding, r2)]);
        let (key_factor, generator_factor) = check.compute_factors();
        shared_terms[0].0 += weight * generator_factor;
        match shared_terms.last_mut() {
            Some((scalar, point)) if *point == check.key.point() => *scalar += weight * key_factor,
            _ => shared_terms.push((weight * key_factor, check.key.point())),
        }
    }
    terms.append(&mut shared_terms);
    terms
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
