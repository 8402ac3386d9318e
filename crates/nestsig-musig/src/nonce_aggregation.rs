//! Round 1 at an aggregating node, and the encoding of its level in a nonce path.

use nestsig_curve::{Scalar, multiply_points, sum_point_lists};

use crate::batch::map_batch;
use crate::{Contribution, Error, GroupKey, InternalNonce, PublicNonce, Result, hash};

/// The size in bytes of the summed nonce at the start of a level.
pub(crate) const LEVEL_NONCE_SIZE: usize = 128;

/// Returns the size in bytes of the nonce path level of a node with `child_count` children.
pub const fn get_level_size(child_count: usize) -> usize {
    LEVEL_NONCE_SIZE + 32 * child_count
}

/// What a group keeps from round 1, beside its children's contributions. It holds no secret.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct GroupNonce {
    internal: InternalNonce,
    pub(crate) binding: Scalar,
    contribution: Contribution,
}

impl GroupNonce {
    /// The external nonce and the group digest, for the group's parent.
    pub fn contribution(&self) -> Contribution {
        self.contribution
    }

    /// The sum of the children's nonces.
    pub fn internal_nonce(&self) -> InternalNonce {
        self.internal
    }

    /// Appends this group's level to the nonce path `out`. `children` are the contributions that
    /// this nonce was aggregated from.
    pub fn encode_level(&self, children: &[Contribution], out: &mut Vec<u8>) {
        encode_level(&self.internal, children, out);
    }
}

pub(crate) fn encode_level(sum: &InternalNonce, children: &[Contribution], out: &mut Vec<u8>) {
    out.reserve(get_level_size(children.len()));
    out.extend_from_slice(&sum.to_uncompressed());
    for child in children {
        out.extend_from_slice(&child.digest);
    }
}

/// Aggregates each list, which has one contribution per child in [`GroupKey::child_keys`] order.
pub fn aggregate_contributions(
    group_key: &GroupKey,
    lists: &[&[Contribution]],
) -> Vec<Result<GroupNonce>> {
    let sums = std::iter::zip(lists, sum_nonces(lists)).map(|(&children, sum)| {
        check_contribution_count(group_key, children)?;
        Ok((children, sum, sum.compute_group_binding(&group_key.key())))
    });
    map_batch(
        sums.collect(),
        |&(_, sum, binding)| (sum, binding),
        compute_external_nonces,
        |(children, internal, binding), nonce| {
            let digest =
                compute_group_digest(&internal, children.iter().map(|child| &child.digest));
            Ok(GroupNonce {
                internal,
                binding,
                contribution: Contribution { nonce: nonce?, digest },
            })
        },
    )
}

pub(crate) fn check_contribution_count(
    group_key: &GroupKey,
    children: &[Contribution],
) -> Result<()> {
    let (expected, actual) = (group_key.child_keys().len(), children.len());
    if expected == actual { Ok(()) } else { Err(Error::ContributionCount { expected, actual }) }
}

/// Runs BIP-327 `NonceAgg` on each list.
pub(crate) fn sum_nonces(lists: &[&[Contribution]]) -> Vec<InternalNonce> {
    let mut points = Vec::with_capacity(lists.iter().map(|children| 2 * children.len()).sum());
    let mut ranges = Vec::with_capacity(2 * lists.len());
    for children in lists {
        for point_index in 0..2 {
            ranges.push(points.len()..points.len() + children.len());
            points.extend(children.iter().map(|child| child.nonce.points()[point_index]));
        }
    }
    let point_lists: Vec<_> = ranges.into_iter().map(|range| &points[range]).collect();
    sum_point_lists(&point_lists).as_chunks().0.iter().copied().map(InternalNonce).collect()
}

/// Returns `(R1, b * R2)` for each `((R1, R2), b)`.
pub(crate) fn compute_external_nonces(
    items: &[(InternalNonce, Scalar)],
) -> Vec<Result<PublicNonce>> {
    let operands: Vec<_> = items.iter().map(|(nonce, binding)| (*binding, nonce.0[1])).collect();
    std::iter::zip(items, multiply_points(&operands))
        .map(|((nonce, _), product)| PublicNonce::from_points([nonce.0[0], product]))
        .collect()
}

pub(crate) fn compute_group_digest(
    sum: &InternalNonce,
    child_digests: impl IntoIterator<Item: AsRef<[u8]>>,
) -> [u8; 32] {
    sum.start_hash(&hash::GROUP_DIGEST).chain_all(child_digests).finalize()
}

/// Returns the path commitment `t` of a top node, whose nonce is `(sum.R1 + t*G, sum.R2)`.
pub(crate) fn compute_path_commitment(
    sum: &InternalNonce,
    child_digests: impl IntoIterator<Item: AsRef<[u8]>>,
) -> Scalar {
    sum.start_hash(&hash::PATH_COMMITMENT).chain_all(child_digests).finalize_scalar()
}
