//! A participant's enrolled position in a tree.

use nestsig_curve::Scalar;

use crate::key_aggregation::sort_distinct_keys;
use crate::{Error, GroupKey, PublicKey, Result, SessionKey};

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
pub(crate) struct Level {
    pub(crate) key: PublicKey,
    pub(crate) child_count: usize,
    /// The index of the child that is on the path.
    pub(crate) child_index: usize,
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

    /// The ancestors, top node first.
    pub(crate) fn levels(&self) -> &[Level] {
        &self.levels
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
}
