//! Round 2 at a signer or a group: admission of a request, and the values derived from it.

use nestsig_curve::{Scalar, serialize_scalar};

use crate::nonce_aggregation::compute_path_commitment;
use crate::root::{RootSession, derive_root_values};
use crate::tweak::negate_if;
use crate::{
    Error, GroupKey, GroupNonce, InternalNonce, KeyPath, KeySelector, PublicKey, Result,
    derive_keys,
};

/// A round 2 request. `key_path` and `digest` are the participant's own; the other fields come
/// from its parent and are untrusted.
#[derive(Clone, Copy, Debug)]
pub struct SessionInput<'a> {
    /// The participant's enrolled path in the requested tree.
    pub key_path: &'a KeyPath,
    /// Selects the key. The caller decides whether a counterparty is allowed.
    pub selector: &'a KeySelector,
    /// The message, which is signed exactly as given.
    pub message: &'a [u8],
    /// One level per ancestor, top node first: `R1 || R2 || child digests`, with 64-byte points.
    pub nonce_path: &'a [u8],
    /// The digest of the participant's round 1 contribution.
    pub digest: &'a [u8; 32],
}

/// The public factors of one participant's `s = e*(k1 + B*k2) + c*A*g*gacc*d`.
///
/// There is no constructor from bytes: a parent that could supply these values could forge.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct SessionValues {
    /// Whether `e` is -1.
    pub(crate) negates_nonce: bool,
    /// `B`.
    pub(crate) binding: Scalar,
    /// `c`.
    pub(crate) challenge: Scalar,
    /// `A`.
    pub(crate) coefficient: Scalar,
    /// Whether `g * gacc` is -1.
    pub(crate) negates_key: bool,
}

impl SessionValues {
    /// The size of [`to_bytes`](Self::to_bytes).
    pub const ENCODED_SIZE: usize = 98;

    /// Returns `e || B || c || A || g*gacc`. A sign is one byte: 0 for 1, and 1 for -1.
    pub fn to_bytes(&self) -> [u8; Self::ENCODED_SIZE] {
        let mut bytes = [0; Self::ENCODED_SIZE];
        bytes[0] = self.negates_nonce.into();
        bytes[1..33].copy_from_slice(&serialize_scalar(&self.binding));
        bytes[33..65].copy_from_slice(&serialize_scalar(&self.challenge));
        bytes[65..97].copy_from_slice(&serialize_scalar(&self.coefficient));
        bytes[97] = self.negates_key.into();
        bytes
    }

    /// Converts a group's own values to those of one of its children.
    ///
    /// # Panics
    ///
    /// If `child_index` is not an index of [`GroupKey::child_keys`].
    #[must_use]
    pub fn descend(
        &self,
        group_key: &GroupKey,
        group_nonce: &GroupNonce,
        child_index: usize,
    ) -> Self {
        let child_key = &group_key.child_keys()[child_index];
        Self {
            binding: self.binding * group_nonce.binding,
            coefficient: self.coefficient * group_key.coefficients().compute_coefficient(child_key),
            ..*self
        }
    }

    /// Returns `c * A * g * gacc`.
    pub(crate) fn compute_key_factor(&self) -> Scalar {
        negate_if(self.negates_key, self.challenge * self.coefficient)
    }
}

/// Checks the selector, and that the nonce path is well formed and commits to `input.digest`.
///
/// It does no curve multiplication. [`derive_sessions`] accepts the same inputs, except with
/// negligible probability, so honest children accept what a group forwards after this check.
pub fn check_nonce_path(input: &SessionInput<'_>) -> Result<()> {
    admit_input(input, |_, _| {}).map(drop)
}

fn admit_input<'a>(
    input: &SessionInput<'a>,
    visit_group: impl FnMut(&InternalNonce, &PublicKey),
) -> Result<(InternalNonce, &'a [u8])> {
    input.selector.validate()?;
    let (sum, child_digests) =
        input.key_path.verify_digests(input.nonce_path, input.digest, visit_group)?;
    // With a counterparty the top node is not the root, so its nonce must be finite. `sum.R1` may
    // be infinity, because the path commitment is added to it.
    if input.selector.counterparty.is_some() && sum.0[1].is_infinity() {
        return Err(Error::InvalidPathNonce { level: 0 });
    }
    Ok((sum, child_digests))
}

/// Runs [`check_nonce_path`] on each input and derives the participant's values.
pub fn derive_sessions(inputs: &[SessionInput<'_>]) -> Vec<Result<SessionValues>> {
    let key_requests: Vec<_> =
        inputs.iter().map(|input| (input.key_path.top(), input.selector)).collect();
    let mut sessions: Vec<_> = std::iter::zip(inputs, derive_keys(&key_requests))
        .map(|(input, key)| {
            let mut binding = Scalar::ONE;
            let (sum, child_digests) =
                admit_input(input, |sum, key| binding *= sum.compute_group_binding(key))?;
            let commitment = compute_path_commitment(&sum, [child_digests]);
            RootSession::new(key?, input.selector, input.message, sum, commitment, binding)
        })
        .collect();
    derive_root_values(&mut sessions);
    std::iter::zip(inputs, sessions)
        .map(|(input, session)| {
            let RootSession { key, lower_binding, values, .. } = session?;
            Ok(values.get_participant_values(
                &key,
                lower_binding,
                input.key_path.compute_coefficient(&key),
            ))
        })
        .collect()
}
