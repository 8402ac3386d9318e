//! BIP-327 `KeyAgg`, and the key of one aggregating node.

use std::iter::zip;
use std::sync::Arc;

use nestsig_curve::{
    Point, PointTable, Scalar, add_generator_multiples, multiply_points, multiply_tables,
    sum_point_lists,
};

use crate::child_tables::ChildTables;
use crate::{Error, PublicKey, Result, hash};

/// The inputs of BIP-327 `KeyAggCoeff` that all keys of one list share.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(crate) struct KeyCoefficients {
    pub(crate) list_hash: [u8; 32],
    pub(crate) second_key: [u8; 33],
}

impl KeyCoefficients {
    pub(crate) fn new(keys: &[PublicKey]) -> Self {
        Self::from_lists(&[keys])[0]
    }

    pub(crate) fn from_lists(lists: &[impl AsRef<[PublicKey]>]) -> Vec<Self> {
        let list_hashes = hash::KEY_LIST.hash_items(lists, |keys, input| {
            keys.as_ref().iter().for_each(|key| input.extend_from_slice(&key.to_bytes()));
        });
        let coefficients =
            zip(lists.iter().map(AsRef::as_ref), list_hashes).map(|(keys, list_hash)| {
                let second_key = keys.iter().find(|&key| Some(key) != keys.first());
                Self { list_hash, second_key: second_key.map_or([0; 33], PublicKey::to_bytes) }
            });
        coefficients.collect()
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

/// What is known about a key that makes its multiplication faster.
#[derive(Clone, Copy)]
pub(crate) enum KeyShortcut<'a> {
    Table(&'a PointTable),
    /// Its discrete logarithm, which must be public.
    Logarithm(Scalar),
}

/// Runs BIP-327 `KeyAgg` on each list, in the given key order.
pub(crate) fn aggregate_key_lists<List: AsRef<[PublicKey]>>(
    lists: &[List],
) -> Vec<Result<AggregateKey>> {
    aggregate_with_shortcuts(lists, |_, _| None)
}

/// Like [`aggregate_key_lists`]. `find_shortcut` gets the index of a list and that of a key in it.
pub(crate) fn aggregate_with_shortcuts<'a, List: AsRef<[PublicKey]>>(
    lists: &[List],
    find_shortcut: impl Fn(usize, usize) -> Option<KeyShortcut<'a>>,
) -> Vec<Result<AggregateKey>> {
    let list_coefficients = KeyCoefficients::from_lists(lists);
    // Each key, until its product replaces it. Each term has an index into them.
    let mut summands = Vec::with_capacity(lists.iter().map(|keys| keys.as_ref().len()).sum());
    let (mut point_terms, mut table_terms, mut generator_terms) =
        <(Terms<_>, Terms<_>, Terms<_>)>::default();
    for (list_index, (keys, coefficients)) in zip(lists, &list_coefficients).enumerate() {
        for (key_index, key) in keys.as_ref().iter().enumerate() {
            let (index, coefficient) = (summands.len(), coefficients.compute_coefficient(key));
            summands.push(key.point());
            match find_shortcut(list_index, key_index) {
                _ if coefficient == Scalar::ONE => {}
                None => point_terms.extend([(index, (coefficient, key.point()))]),
                Some(KeyShortcut::Table(table)) => {
                    table_terms.extend([(index, (coefficient, table))])
                }
                Some(KeyShortcut::Logarithm(logarithm)) => {
                    generator_terms.extend([(index, (Point::INFINITY, coefficient * logarithm))]);
                }
            }
        }
    }
    zip(point_terms.0, multiply_points(&point_terms.1))
        .chain(zip(table_terms.0, multiply_tables(&table_terms.1)))
        .chain(zip(generator_terms.0, add_generator_multiples(&generator_terms.1)))
        .for_each(|(index, product)| summands[index] = product);
    let mut remaining = summands.as_slice();
    let point_lists = lists.iter().filter_map(|keys| remaining.split_off(..keys.as_ref().len()));
    zip(sum_point_lists(&Vec::from_iter(point_lists)), list_coefficients)
        .map(|(sum, coefficients)| {
            Ok(AggregateKey { key: PublicKey::from_point(sum)?, coefficients })
        })
        .collect()
}

/// The index of each product, and its operands.
type Terms<Operands> = (Vec<usize>, Vec<Operands>);

/// The sorted child keys of a group or a top node, and their aggregate. Clones share their memory.
#[derive(Clone, Debug, Eq, PartialEq)]
pub struct GroupKey(Arc<GroupKeyData>);

#[derive(Debug, Eq, PartialEq)]
struct GroupKeyData {
    aggregate: AggregateKey,
    child_keys: Vec<PublicKey>,
    child_tables: ChildTables,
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
        Ok(Self(Arc::new(GroupKeyData {
            aggregate,
            child_keys,
            child_tables: ChildTables::default(),
        })))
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

    /// Returns one table per child key once this was called often enough, and otherwise none.
    pub(crate) fn get_child_tables(&self) -> &[PointTable] {
        self.0.child_tables.get_tables(self.child_keys())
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
