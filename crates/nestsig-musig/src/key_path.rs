//! A participant's enrolled position in a tree, and the check of a nonce path against it.

use nestsig_curve::Scalar;

use crate::key_aggregation::sort_distinct_keys;
use crate::nonce_aggregation::{LEVEL_NONCE_SIZE, compute_group_digest};
use crate::{Error, GroupKey, InternalNonce, PublicKey, Result, SessionKey, get_level_size};

/// The most aggregating nodes above a signer, including the top node.
pub const MAX_DEPTH: usize = 8;

/// The validated ancestors of a signer or a group in one tree.
///
/// A signer must hold at most one path per [`tree_key`](Self::tree_key), and must take it from its
/// owner, never from a parent.
#[derive(Clone, Debug, Eq, PartialEq)]
pub struct KeyPath {
    top: GroupKey,
    own_key: PublicKey,
    /// Top node first; never empty.
    levels: Vec<Level>,
    /// The product of the key coefficients of all levels.
    coefficient: Scalar,
    /// The same without the top level, whose coefficient a funding key replaces.
    lower_coefficient: Scalar,
}

#[derive(Clone, Debug, Eq, PartialEq)]
struct Level {
    key: PublicKey,
    child_count: usize,
    /// The index of the child that is on the path.
    child_index: usize,
}

impl KeyPath {
    /// Validates the child keys of each ancestor of `own_key`, top node first.
    pub fn new(levels: &[impl AsRef<[PublicKey]>], own_key: PublicKey) -> Result<Self> {
        let groups: Vec<_> = levels
            .iter()
            .map(|keys| GroupKey::new(keys.as_ref().iter().copied()))
            .collect::<Result<_>>()?;
        Self::from_groups(&groups.iter().collect::<Vec<_>>(), own_key)
    }

    /// Like [`new`](Self::new), for ancestors that are already aggregated. It does no curve
    /// arithmetic, which matters when many trees share their groups.
    pub fn from_groups(groups: &[&GroupKey], own_key: PublicKey) -> Result<Self> {
        if !(1..=MAX_DEPTH).contains(&groups.len()) {
            return Err(Error::InvalidDepth(groups.len()));
        }
        let top = groups[0].clone();
        top.check_top_node()?;
        let mut all_keys: Vec<_> =
            groups.iter().flat_map(|group| group.child_keys()).copied().collect();
        sort_distinct_keys(&mut all_keys)?;

        let mut levels = Vec::with_capacity(groups.len());
        let mut key = own_key;
        let (mut coefficient, mut lower_coefficient) = (Scalar::ONE, Scalar::ONE);
        for (level, group) in groups.iter().enumerate().rev() {
            let child_keys = group.child_keys();
            let child_index =
                child_keys.binary_search(&key).map_err(|_| Error::KeyNotInLevel { level, key })?;
            lower_coefficient = coefficient;
            coefficient *= group.coefficients().compute_coefficient(&key);
            key = group.key();
            levels.push(Level { key, child_count: child_keys.len(), child_index });
        }
        levels.reverse();
        Ok(Self { top, own_key, levels, coefficient, lower_coefficient })
    }

    /// The untweaked key of the top node.
    pub fn tree_key(&self) -> PublicKey {
        self.top.key()
    }

    /// The top node's keys.
    pub fn top(&self) -> &GroupKey {
        &self.top
    }

    /// The key of the participant's parent.
    pub fn parent_key(&self) -> PublicKey {
        self.levels[self.levels.len() - 1].key
    }

    /// The key of the participant at the end of the path.
    pub fn own_key(&self) -> PublicKey {
        self.own_key
    }

    /// The number of aggregating nodes above the participant.
    pub fn depth(&self) -> usize {
        self.levels.len()
    }

    /// The size in bytes of every nonce path for this key path.
    pub fn nonce_path_size(&self) -> usize {
        self.levels.iter().map(|level| get_level_size(level.child_count)).sum()
    }

    /// Returns the product `A` of the key coefficients between `key` and the participant.
    pub(crate) fn compute_coefficient(&self, key: &SessionKey) -> Scalar {
        match &key.outer_level {
            None => self.coefficient,
            Some(_) => {
                key.compute_child_coefficient(&self.top, self.levels[0].child_index)
                    * self.lower_coefficient
            }
        }
    }

    /// Checks that `nonce_path` commits to `own_digest`, and returns the summed nonce and child
    /// digests of its top level. Calls `visit_group` with the nonce and key of every other level.
    pub(crate) fn verify_digests<'a>(
        &self,
        nonce_path: &'a [u8],
        own_digest: &[u8; 32],
        mut visit_group: impl FnMut(&InternalNonce, &PublicKey),
    ) -> Result<(InternalNonce, &'a [u8])> {
        let (expected, actual) = (self.nonce_path_size(), nonce_path.len());
        if expected != actual {
            return Err(Error::NoncePathSize { expected, actual });
        }
        let mut remaining = nonce_path;
        let mut digest = *own_digest;
        for (level_index, level) in self.levels.iter().enumerate().skip(1).rev() {
            let bytes;
            (remaining, bytes) =
                remaining.split_at(remaining.len() - get_level_size(level.child_count));
            let (sum, child_digests) = level.parse_bytes(level_index, bytes, &digest)?;
            sum.check_finite().map_err(|_| Error::InvalidPathNonce { level: level_index })?;
            digest = compute_group_digest(&sum, [child_digests]);
            visit_group(&sum, &level.key);
        }
        self.levels[0].parse_bytes(0, remaining, &digest)
    }
}

impl Level {
    /// Splits one encoded level, and checks that the child on the path has `digest`.
    fn parse_bytes<'a>(
        &self,
        level: usize,
        bytes: &'a [u8],
        digest: &[u8; 32],
    ) -> Result<(InternalNonce, &'a [u8])> {
        let (sum, child_digests) = bytes
            .split_first_chunk::<LEVEL_NONCE_SIZE>()
            .and_then(|(sum, digests)| Some((InternalNonce::from_uncompressed(sum).ok()?, digests)))
            .ok_or(Error::InvalidPathNonce { level })?;
        if child_digests.as_chunks().0.get(self.child_index) != Some(digest) {
            return Err(Error::DigestMismatch { level, index: self.child_index });
        }
        Ok((sum, child_digests))
    }
}
