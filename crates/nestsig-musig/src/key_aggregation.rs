//! BIP-327 `KeyAgg`, and the key of one aggregating node.

use std::sync::Arc;

use nestsig_curve::{Point, Scalar, multiply_points, sum_point_lists};

use crate::{Error, PublicKey, Result, hash};

/// The inputs of BIP-327 `KeyAggCoeff` that all keys of one list share.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(crate) struct KeyCoefficients {
    pub(crate) list_hash: [u8; 32],
    pub(crate) second_key: [u8; 33],
}

impl KeyCoefficients {
    pub(crate) fn new(keys: &[PublicKey]) -> Self {
        let encoded_keys = keys.iter().map(PublicKey::to_bytes);
        let second_key = keys.iter().find(|&key| Some(key) != keys.first());
        Self {
            list_hash: hash::KEY_LIST.chain([]).chain_all(encoded_keys).finalize(),
            second_key: second_key.map_or([0; 33], PublicKey::to_bytes),
        }
    }

    pub(crate) fn compute_coefficient(&self, key: &PublicKey) -> Scalar {
        let key = key.to_bytes();
        if key == self.second_key {
            return Scalar::ONE;
        }
        hash::KEY_COEFFICIENT.chain(self.list_hash).chain(key).finalize_scalar()
    }
}

/// The result of BIP-327 `KeyAgg`.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(crate) struct AggregateKey {
    pub(crate) key: PublicKey,
    pub(crate) coefficients: KeyCoefficients,
}

/// Runs BIP-327 `KeyAgg` on each list, in the given key order.
pub(crate) fn aggregate_key_lists<List: AsRef<[PublicKey]>>(
    lists: &[List],
) -> Vec<Result<AggregateKey>> {
    let mut terms = Vec::new();
    let mut term_list_indices = Vec::new();
    let mut summands: Vec<Vec<Point>> = Vec::with_capacity(lists.len());
    let mut list_coefficients = Vec::with_capacity(lists.len());
    for (list_index, keys) in lists.iter().map(AsRef::as_ref).enumerate() {
        let coefficients = KeyCoefficients::new(keys);
        let mut points = Vec::with_capacity(keys.len());
        for key in keys {
            let coefficient = coefficients.compute_coefficient(key);
            if coefficient == Scalar::ONE {
                points.push(key.point());
            } else {
                terms.push((coefficient, key.point()));
                term_list_indices.push(list_index);
            }
        }
        summands.push(points);
        list_coefficients.push(coefficients);
    }
    for (list_index, product) in term_list_indices.into_iter().zip(multiply_points(&terms)) {
        summands[list_index].push(product);
    }
    std::iter::zip(sum_point_lists(&summands), list_coefficients)
        .map(|(sum, coefficients)| {
            Ok(AggregateKey { key: PublicKey::from_point(sum)?, coefficients })
        })
        .collect()
}

/// The sorted child keys of a group or a top node, and their aggregate. Clones share their memory.
#[derive(Clone, Debug, Eq, PartialEq)]
pub struct GroupKey(Arc<GroupKeyData>);

#[derive(Debug, Eq, PartialEq)]
struct GroupKeyData {
    aggregate: AggregateKey,
    child_keys: Vec<PublicKey>,
}

impl GroupKey {
    /// Sorts and aggregates one or more distinct keys.
    ///
    /// BIP-327 allows equal keys. They are rejected here because a key must determine the index of
    /// its digest in a nonce path.
    pub fn new(keys: impl IntoIterator<Item = PublicKey>) -> Result<Self> {
        let mut child_keys: Vec<_> = keys.into_iter().collect();
        if child_keys.is_empty() {
            return Err(Error::TooFewChildren { minimum: 1, actual: 0 });
        }
        sort_distinct_keys(&mut child_keys)?;
        let aggregate = aggregate_key_lists(&[&child_keys]).remove(0)?;
        Ok(Self(Arc::new(GroupKeyData { aggregate, child_keys })))
    }

    /// The untweaked aggregate key, which is this node's key at its parent.
    pub fn key(&self) -> PublicKey {
        self.0.aggregate.key
    }

    /// The child keys in sorted order, which defines every child index in this crate.
    pub fn child_keys(&self) -> &[PublicKey] {
        &self.0.child_keys
    }

    pub(crate) fn coefficients(&self) -> &KeyCoefficients {
        &self.0.aggregate.coefficients
    }

    /// A collision-resistant identifier of the child keys.
    pub(crate) fn list_hash(&self) -> &[u8; 32] {
        &self.coefficients().list_hash
    }

    /// An only child of a top node could complete a signature without the top node.
    pub(crate) fn check_top_node(&self) -> Result<()> {
        match self.child_keys().len() {
            actual @ ..2 => Err(Error::TooFewChildren { minimum: 2, actual }),
            _ => Ok(()),
        }
    }
}

/// Sorts `keys`, and fails if two are equal.
pub(crate) fn sort_distinct_keys(keys: &mut [PublicKey]) -> Result<()> {
    keys.sort_unstable();
    match keys.windows(2).find(|pair| pair[0] == pair[1]) {
        Some(pair) => Err(Error::DuplicateKey(pair[0])),
        None => Ok(()),
    }
}
