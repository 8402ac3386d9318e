//! Round 2 at a signer or a group: admission of a request, and the values derived from it.

use std::iter::zip;
use std::ops::{Mul, Range};

use nestsig_curve::{Scalar, parse_raw_points, serialize_scalar};

use crate::key_path::{PathGroup, PathLevel};
use crate::nonce::compute_group_bindings;
use crate::nonce_aggregation::{compute_group_digests, compute_path_commitments};
use crate::root::{RootSession, derive_root_values};
use crate::tweak::negate_if;
use crate::{Error, GroupKey, GroupNonce, KeyPath, KeySelector, Result, derive_keys};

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
    check_nonce_paths(&[*input]).remove(0)
}

/// Runs [`check_nonce_path`] on each input, hashing several at once.
pub fn check_nonce_paths(inputs: &[SessionInput<'_>]) -> Vec<Result<()>> {
    admit_inputs(inputs).0.into_iter().map(|path| path.map(drop)).collect()
}

struct AdmittedPath<'a> {
    top: PathLevel<'a>,
    /// The indexes of its other levels among those of the batch.
    group_indexes: Range<usize>,
}

/// Returns the result for each input, and the levels below the top node of all inputs.
fn admit_inputs<'a>(
    inputs: &[SessionInput<'a>],
) -> (Vec<Result<AdmittedPath<'a>>>, Vec<PathGroup<'a>>) {
    let level_count: usize = inputs.iter().map(|input| input.key_path.depth()).sum();
    let mut encodings = Vec::with_capacity(2 * level_count);
    for input in inputs {
        input.key_path.iter_path_points(input.nonce_path).for_each(|point| encodings.push(point));
    }
    let all_points = parse_raw_points(&encodings);
    let mut remaining_points = all_points.as_slice();
    let mut groups = Vec::with_capacity(level_count - inputs.len());
    let mut paths: Vec<_> = inputs
        .iter()
        .map(|input| {
            let points;
            (points, remaining_points) = remaining_points.split_at(2 * input.key_path.depth());
            input.selector.validate()?;
            let start = groups.len();
            let top = input.key_path.parse_nonce_path(
                input.nonce_path,
                points,
                input.digest,
                &mut groups,
            )?;
            // With a counterparty the top node is not the root, so its nonce must be finite.
            // `sum.R1` may be infinity, because the path commitment is added to it.
            if input.selector.counterparty.is_some() && top.sum.0[1].is_infinity() {
                return Err(Error::InvalidPathNonce { level: 0 });
            }
            Ok(AdmittedPath { top, group_indexes: start..groups.len() })
        })
        .collect();
    let digests = compute_group_digests(&groups);
    for result in &mut paths {
        if let Ok(path) = result
            && let Err(error) = path
                .group_indexes
                .clone()
                .try_for_each(|index| groups[index].check_digest(&digests[index]))
        {
            *result = Err(error);
        }
    }
    (paths, groups)
}

/// Runs [`check_nonce_path`] on each input and derives the participant's values.
pub fn derive_sessions(inputs: &[SessionInput<'_>]) -> Vec<Result<SessionValues>> {
    let key_requests: Vec<_> =
        inputs.iter().map(|input| (input.key_path.top(), input.selector)).collect();
    let (paths, groups) = admit_inputs(inputs);
    let bindings = compute_group_bindings(
        &groups.iter().map(PathGroup::get_nonce_and_key).collect::<Vec<_>>(),
    );
    let tops: Vec<_> = paths.iter().flatten().map(|path| &path.top).collect();
    let mut commitments = compute_path_commitments(&tops).into_iter();
    let mut sessions: Vec<_> = zip(zip(inputs, paths), derive_keys(&key_requests))
        .map(|((input, path), key)| {
            let AdmittedPath { top, group_indexes } = path?;
            let commitment = commitments.next().expect("each admitted path has a commitment");
            let binding =
                bindings[group_indexes].iter().copied().reduce(Mul::mul).unwrap_or(Scalar::ONE);
            RootSession::new(key?, input.selector, input.message, top.sum, commitment, binding)
        })
        .collect();
    derive_root_values(&mut sessions);
    zip(inputs, sessions)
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
