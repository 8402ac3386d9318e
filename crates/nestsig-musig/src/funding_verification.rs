//! BIP-327 `PartialSigVerify` of a tree's partial signature, from what its client knows.

use nestsig_curve::{Scalar, sum_point_lists};

use crate::root::{RootSession, compute_challenges};
use crate::verification::verify_created_checks;
use crate::{
    Counterparty, Error, InternalNonce, KeySelector, PartialCheck, PartialSignature, PublicNonce,
    SessionKey,
};

/// The claim that `signature` is the funding key's part of a signature of a 2-of-2.
#[derive(Clone, Debug)]
pub struct FundingCheck<'a> {
    /// The result of [`derive_keys`](crate::derive_keys) for a selector with a counterparty.
    pub key: SessionKey,
    /// The signed message.
    pub message: &'a [u8],
    /// The counterparty of that selector.
    pub counterparty: Counterparty,
    /// The tree's public nonce.
    pub nonce: PublicNonce,
    /// The tree's partial signature.
    pub signature: PartialSignature,
}

/// Returns whether each claim holds.
pub fn verify_funding_signatures(checks: &[FundingCheck<'_>]) -> Vec<bool> {
    let summands = checks.iter().flat_map(|FundingCheck { nonce, counterparty, .. }| {
        [0, 1].map(|index| [nonce.points()[index], counterparty.nonce.points()[index]])
    });
    let sums = sum_point_lists(&summands.collect::<Vec<_>>());
    let selectors: Vec<_> = (checks.iter())
        .map(|check| KeySelector { counterparty: Some(check.counterparty), ..Default::default() })
        .collect();
    let mut roots: Vec<_> = (checks.iter().zip(&selectors).zip(sums.as_chunks().0))
        .map(|((check, selector), sum)| {
            let (key, nonce) = (check.key.clone(), InternalNonce(*sum));
            RootSession::new(key, selector, check.message, nonce, Scalar::ZERO, Scalar::ONE)
        })
        .collect();
    compute_challenges(roots.iter_mut().flatten().collect());
    let partial_checks = checks.iter().zip(roots).map(|(check, root)| {
        let outer_level = check.key.outer_level.as_ref().ok_or(Error::MissingCounterparty)?;
        let key = outer_level.funding_key;
        let values =
            root?.values.get_participant_values(&check.key, Scalar::ONE, outer_level.coefficient);
        Ok(PartialCheck { values, key, nonce: check.nonce, signature: check.signature })
    });
    verify_created_checks(partial_checks.collect())
}
