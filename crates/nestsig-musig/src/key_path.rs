//! A participant's enrolled position in a tree, and the check of a nonce path against it.

use nestsig_curve::{Point, PointError, Scalar};

use crate::key_aggregation::sort_distinct_keys;
use crate::nonce_aggregation::{LEVEL_NONCE_SIZE, NonceLevel};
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

    /// Iterates over the encoded points of `nonce_path`, two per level. A path of the wrong size
    /// yields as many, of which some may be zeros.
    pub(crate) fn iter_path_points<'a>(
        &self,
        mut nonce_path: &'a [u8],
    ) -> impl Iterator<Item = &'a [u8; 64]> {
        self.levels.iter().flat_map(move |level| {
            let sum = nonce_path.first_chunk().unwrap_or(&[0; LEVEL_NONCE_SIZE]);
            nonce_path = nonce_path.get(get_level_size(level.child_count)..).unwrap_or_default();
            sum.as_chunks().0
        })
    }

    /// Parses `nonce_path`, checks that its last level lists `own_digest`, and returns its top level.
    /// Appends the other levels to `groups`, lowest first. The path commits to `own_digest` only if
    /// each of them also passes [`PathGroup::check_digest`]. `points` are the parsed results of
    /// [`iter_path_points`](Self::iter_path_points).
    pub(crate) fn parse_nonce_path<'a>(
        &'a self,
        nonce_path: &'a [u8],
        points: &[Result<Point, PointError>],
        own_digest: &[u8; 32],
        groups: &mut Vec<PathGroup<'a>>,
    ) -> Result<PathLevel<'a>> {
        let (expected, actual) = (self.nonce_path_size(), nonce_path.len());
        if expected != actual {
            return Err(Error::NoncePathSize { expected, actual });
        }
        self.check_listed_digest(self.depth() - 1, nonce_path, own_digest)?;
        let mut upper_path = nonce_path;
        for (level_index, Level { child_count, .. }) in self.levels.iter().enumerate().skip(1).rev()
        {
            let bytes;
            (upper_path, bytes) =
                upper_path.split_at(upper_path.len() - get_level_size(*child_count));
            let Some(level) = PathLevel::new(bytes, &points[2 * level_index..])
                .filter(|level| level.sum.check_finite().is_ok())
            else {
                return Err(Error::InvalidPathNonce { level: level_index });
            };
            groups.push(PathGroup { level, level_index, key_path: self, upper_path });
        }
        PathLevel::new(upper_path, points).ok_or(Error::InvalidPathNonce { level: 0 })
    }

    /// Checks that `nonce_path`, which ends with `level`, lists `digest` for the child on the path.
    fn check_listed_digest(
        &self,
        level: usize,
        nonce_path: &[u8],
        digest: &[u8; 32],
    ) -> Result<()> {
        let Level { child_count, child_index: index, .. } = self.levels[level];
        let listed_digest = nonce_path.as_rchunks().1.iter().nth_back(child_count - 1 - index);
        if listed_digest == Some(digest) {
            Ok(())
        } else {
            Err(Error::DigestMismatch { level, index })
        }
    }
}

/// One level of a nonce path.
pub(crate) struct PathLevel<'a> {
    pub(crate) sum: InternalNonce,
    child_digests: &'a [[u8; 32]],
}

impl<'a> PathLevel<'a> {
    #[inline]
    fn new(bytes: &'a [u8], points: &[Result<Point, PointError>]) -> Option<Self> {
        Some(Self {
            sum: InternalNonce([points[0].ok()?, points[1].ok()?]),
            child_digests: bytes[LEVEL_NONCE_SIZE..].as_chunks().0,
        })
    }
}

impl NonceLevel for &PathLevel<'_> {
    fn append_hash_input(&self, input: &mut Vec<u8>) {
        self.sum.append_bytes(input);
        self.child_digests.iter().for_each(|digest| input.extend_from_slice(digest));
    }
}

/// A level of a nonce path below the top node.
pub(crate) struct PathGroup<'a> {
    level: PathLevel<'a>,
    level_index: usize,
    key_path: &'a KeyPath,
    /// The encoded levels above this one.
    upper_path: &'a [u8],
}

impl PathGroup<'_> {
    /// Checks that the level above lists `digest`, the hash of this level.
    pub(crate) fn check_digest(&self, digest: &[u8; 32]) -> Result<()> {
        self.key_path.check_listed_digest(self.level_index - 1, self.upper_path, digest)
    }

    pub(crate) fn get_nonce_and_key(&self) -> (&InternalNonce, [u8; 32]) {
        (&self.level.sum, self.key_path.levels[self.level_index].key.to_x_only_bytes())
    }
}

impl NonceLevel for PathGroup<'_> {
    fn append_hash_input(&self, input: &mut Vec<u8>) {
        (&self.level).append_hash_input(input);
    }
}
