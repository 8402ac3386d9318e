//! The parts that all random linear combinations share: their weights, and hinted points.

use std::iter::zip;

use nestsig_curve::{Point, Scalar, serialize_scalar, sum_point_lists};

use crate::InternalNonce;
use crate::hash::{self, TaggedHash};

/// The claim `sum = R1 + binding*R2`, where `sum` is a hint and `binding` is a hash of `R2`.
#[derive(Clone, Copy)]
pub(crate) struct HintClaim {
    pub(crate) nonce: InternalNonce,
    pub(crate) binding: Scalar,
    pub(crate) sum: Point,
}

/// Adds `hint_claims` to `transcript` and returns the seed of the weights. `transcript` must cover
/// each other value that another party can choose, so that nobody can choose errors that cancel.
pub(crate) fn derive_seed(mut transcript: TaggedHash, hint_claims: &[HintClaim]) -> [u8; 32] {
    for claim in hint_claims {
        transcript.chain(serialize_scalar(&claim.binding));
        transcript.chain(claim.nonce.0[0].to_compressed()).chain(claim.sum.to_compressed());
    }
    transcript.chain((hint_claims.len() as u64).to_be_bytes()).finalize()
}

/// Returns `count` 128-bit hashes of `seed`.
pub(crate) fn derive_weights(seed: &[u8; 32], count: usize) -> Vec<u128> {
    let counters: Vec<_> = (0..count.div_ceil(2) as u64).collect();
    let digests = hash::BATCH_WEIGHT.hash_items(&counters, |counter, input| {
        input.extend_from_slice(seed);
        input.extend_from_slice(&counter.to_be_bytes());
    });
    digests.as_flattened().as_chunks().0[..count].iter().copied().map(u128::from_be_bytes).collect()
}

/// Appends two terms per claim. If a claim is false, they cancel the other terms with probability
/// 2^-128.
pub(crate) fn append_hint_terms(
    terms: &mut Vec<(Scalar, Point)>,
    claims: &[HintClaim],
    weights: &[u128],
) {
    assert_eq!(claims.len(), weights.len(), "each hint claim needs one weight");
    // One addition for `R1 - sum` is cheaper than a third term.
    let operands: Vec<_> = claims.iter().map(|claim| [claim.nonce.0[0], -claim.sum]).collect();
    for ((claim, &weight), difference) in zip(zip(claims, weights), sum_point_lists(&operands)) {
        let weight = Scalar::from(weight);
        terms.extend([(weight, difference), (weight * claim.binding, claim.nonce.0[1])]);
    }
}
