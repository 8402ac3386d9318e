//! A signer's check of a batch of its own partial signatures, and of the hints that they rest on.
//!
//! With `f = e*c*A*g*gacc`, the signer checks three claims per signature:
//!
//! | Claim | Weight |
//! |---|---|
//! | `e*s*G = R1 + B*R2 + f*P` | `u` |
//! | `k2*G = R2` | `v - u*B` |
//! | `d*G = P` | `w - u*f`, with one `w` per batch |
//!
//! The first is BIP-327's equation. The others make the full-size coefficients cancel, which leaves
//! `u*R1 + v*R2 + w*P`. No other party can falsify one of these claims or predict its weight, so
//! `u`, `v` and `w` have 64 bits. They are odd: one faulty value always fails the check, and
//! several cancel with probability 2^-63.

use std::iter::zip;

use nestsig_curve::{
    Point, Scalar, SecretScalar, compute_linear_combination, declassify_value, derive_public_key,
    serialize_scalar,
};
use zeroize::Zeroizing;

use crate::combination::{HintClaim, append_hint_terms, derive_seed, derive_weights};
use crate::tweak::negate_if;
use crate::{PublicNonce, SecretKey, SessionValues, hash};

/// What one partial signature was computed from.
#[derive(Clone, Copy)]
pub(crate) struct OwnClaim<'a> {
    pub(crate) values: &'a SessionValues,
    /// The nonce that the signer published.
    pub(crate) nonce: &'a PublicNonce,
    /// `[k1, k2]`.
    pub(crate) scalars: &'a [SecretScalar; 2],
}

/// Verifies signatures that are still secret: a second one under the same nonce may be released
/// instead. They therefore stay out of the variable-time arithmetic, and out of its weights.
/// libsecp256k1 computes the secret side, which also checks the back end that made the nonces.
pub(crate) fn verify_own_signatures(
    secret_key: &SecretKey,
    claims: &[OwnClaim<'_>],
    signatures: &[SecretScalar],
    hint_claims: &[HintClaim],
) -> bool {
    let (logarithm, terms) = combine_claims(secret_key, claims, signatures, hint_claims);
    derive_public_key(&*logarithm) == compute_linear_combination(&terms)
}

/// Returns the secret and the public side of the weighted sum of all claims.
pub(crate) fn combine_claims(
    secret_key: &SecretKey,
    claims: &[OwnClaim<'_>],
    signatures: &[SecretScalar],
    hint_claims: &[HintClaim],
) -> (Zeroizing<SecretScalar>, Vec<(Scalar, Point)>) {
    // A parent chooses only the request, whose every field is hashed into `B`, and the hint.
    let mut transcript = hash::SELF_VERIFICATION.chain(secret_key.to_bytes());
    transcript.chain_all(claims.iter().map(|claim| serialize_scalar(&claim.values.binding)));
    let seed = declassify_value(derive_seed(transcript, hint_claims));
    let weights = derive_weights(&seed, hint_claims.len() + 1 + claims.len());
    let (hint_weights, own_weights) = weights.split_at(hint_claims.len());
    let split_weight =
        |bits: u128| [bits as u64, (bits >> 64) as u64].map(|half| (half | 1).into());

    let mut terms = Vec::with_capacity(2 * weights.len());
    append_hint_terms(&mut terms, hint_claims, hint_weights);
    let [mut key_weight, _]: [Scalar; 2] = split_weight(own_weights[0]);
    terms.push((key_weight, secret_key.public_key().point()));
    let mut logarithm = Zeroizing::new(SecretScalar::ZERO);
    for ((claim, signature), &bits) in zip(zip(claims, signatures), &own_weights[1..]) {
        let (OwnClaim { values, nonce, scalars: [_, k2] }, [u, v]) = (claim, split_weight(bits));
        terms.extend(zip([u, v], *nonce.points()));
        let signed_u = negate_if(values.negates_nonce, u);
        *logarithm += *signature * SecretScalar::from(signed_u)
            + *k2 * SecretScalar::from(v - u * values.binding);
        key_weight -= signed_u * values.compute_key_factor();
    }
    *logarithm += SecretScalar::from(key_weight) * secret_key.scalar();
    (logarithm, terms)
}
