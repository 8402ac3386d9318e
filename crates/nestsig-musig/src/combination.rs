//! One random linear combination for a batch of partial signatures and hinted final nonces.

use std::iter::zip;

use nestsig_curve::{Point, Scalar, serialize_scalar, sum_point_lists};

use crate::hash::{self, TaggedHash};
use crate::tweak::negate_if;
use crate::{InternalNonce, PublicKey, PublicNonce, SessionValues};

/// The claim `R = R1 + b_0*R2` about the root's nonce.
pub(crate) struct HintClaim {
    pub(crate) nonce: InternalNonce,
    pub(crate) binding: Scalar,
    pub(crate) final_nonce: Point,
}

/// The public side of the claim `e*s*G = R1 + B*R2 + e*c*A*g*gacc*P`. With the factor 1 on `R1`,
/// its weighted scalar stays at 128 bits, which halves its cost.
pub(crate) struct SignatureClaim<'a> {
    pub(crate) values: &'a SessionValues,
    pub(crate) key: &'a PublicKey,
    pub(crate) nonce: &'a PublicNonce,
}

/// The weighted sum of a batch of claims. If any claim is false, the sum of `terms` equals
/// [`Self::combine_signatures`] times `G` with probability 2^-128.
pub(crate) struct Combination {
    pub(crate) terms: Vec<(Scalar, Point)>,
    /// `e` times the weight of each signature claim.
    signature_factors: Vec<Scalar>,
}

impl Combination {
    /// `transcript` must cover each part of the signature claims that another party can choose, so
    /// that nobody can choose errors that cancel. The hint claims are added to it here.
    pub(crate) fn new(
        mut transcript: TaggedHash,
        signature_claims: &[SignatureClaim<'_>],
        hint_claims: &[HintClaim],
    ) -> Self {
        for claim in hint_claims {
            // `b_0` is a hash of the nonce.
            transcript.chain(serialize_scalar(&claim.binding));
            transcript.chain(claim.final_nonce.to_compressed());
        }
        let seed = transcript.chain((hint_claims.len() as u64).to_be_bytes()).finalize();
        let weights = derive_weights(&seed, signature_claims.len() + hint_claims.len());
        let (signature_weights, hint_weights) = weights.split_at(signature_claims.len());

        let mut terms = Vec::with_capacity(2 * weights.len() + 2);
        let mut key_terms: Vec<(Scalar, Point)> = Vec::new();
        let mut signature_factors = Vec::with_capacity(signature_claims.len());
        for (SignatureClaim { values, key, nonce }, &weight) in
            zip(signature_claims, signature_weights)
        {
            let [r1, r2] = *nonce.points();
            terms.extend([(weight, r1), (weight * values.binding, r2)]);
            let factor = negate_if(values.negates_nonce, weight);
            let key_scalar = factor * values.compute_key_factor();
            match key_terms.last_mut() {
                Some((scalar, point)) if *point == key.point() => *scalar += key_scalar,
                _ => key_terms.push((key_scalar, key.point())),
            }
            signature_factors.push(factor);
        }
        terms.append(&mut key_terms);

        // One addition for `R1 - R` is cheaper than a third term.
        let operands: Vec<_> =
            hint_claims.iter().map(|claim| [claim.nonce.0[0], -claim.final_nonce]).collect();
        for ((claim, &weight), difference) in
            zip(zip(hint_claims, hint_weights), sum_point_lists(&operands))
        {
            terms.extend([(weight, difference), (weight * claim.binding, claim.nonce.0[1])]);
        }
        Self { terms, signature_factors }
    }

    /// Returns the weighted sum of the claims' signatures, in constant time.
    pub(crate) fn combine_signatures<'a>(
        &self,
        signatures: impl IntoIterator<Item = &'a Scalar>,
    ) -> Scalar {
        zip(&self.signature_factors, signatures).map(|(factor, signature)| factor * signature).sum()
    }
}

/// Returns the weights of a random linear combination: `count` 128-bit hashes of `seed`.
pub(crate) fn derive_weights(seed: &[u8; 32], count: usize) -> Vec<Scalar> {
    let counters: Vec<_> = (0..count.div_ceil(2) as u64).collect();
    let digests = hash::BATCH_WEIGHT.hash_items(&counters, |counter, input| {
        input.extend_from_slice(seed);
        input.extend_from_slice(&counter.to_be_bytes());
    });
    let halves = &digests.as_flattened().as_chunks().0[..count];
    halves.iter().map(|half| Scalar::from(u128::from_be_bytes(*half))).collect()
}
