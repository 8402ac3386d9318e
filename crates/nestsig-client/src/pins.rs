//! The trees' top-level keys, from which a client derives every other key itself.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use nestsig_musig::{Counterparty, GroupKey, KeySelector, PublicKey, PublicNonce};
use serde::{Deserialize, Deserializer, Serialize, de};

use crate::{Bytes, Error, ErrorCode, FundingKey, Key, Taproot};

/// The `trees` of a cluster file: the keys of each tree's top-level nodes, by the tree's name.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct TreePins(#[serde(deserialize_with = "deserialize_pins")] BTreeMap<String, TreePin>);

/// Rejects a repeated name, of which a plain map would keep the last pin.
fn deserialize_pins<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<BTreeMap<String, TreePin>, D::Error> {
    struct PinVisitor;

    impl<'de> de::Visitor<'de> for PinVisitor {
        type Value = BTreeMap<String, TreePin>;

        fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
            formatter.write_str("a map from tree names to keys")
        }

        fn visit_map<A: de::MapAccess<'de>>(self, mut map: A) -> Result<Self::Value, A::Error> {
            let mut pins = BTreeMap::new();
            while let Some((tree, pin)) = map.next_entry::<String, _>()? {
                if pins.insert(tree.clone(), pin).is_some() {
                    return Err(de::Error::custom(format!("trees: {tree:?} appears twice")));
                }
            }
            Ok(pins)
        }
    }

    deserializer.deserialize_map(PinVisitor)
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(transparent)]
struct TreePin {
    child_keys: Vec<KeyBytes>,
    /// Computed on first use, since a cluster file may pin 10,000 trees.
    #[serde(skip)]
    top_node: Arc<OnceLock<Result<GroupKey, String>>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
struct KeyBytes(#[serde(with = "hex")] [u8; 33]);

impl PartialEq for TreePin {
    fn eq(&self, other: &Self) -> bool {
        self.child_keys == other.child_keys
    }
}

impl Eq for TreePin {}

impl TreePin {
    fn aggregate_keys(&self) -> nestsig_musig::Result<GroupKey> {
        if let actual @ ..2 = self.child_keys.len() {
            return Err(nestsig_musig::Error::TooFewChildren { minimum: 2, actual });
        }
        let keys = self.child_keys.iter().map(|key| PublicKey::from_bytes(&key.0));
        GroupKey::new(keys.collect::<Result<Vec<_>, _>>()?)
    }
}

impl TreePins {
    /// Pins the compressed keys of the top-level nodes of `tree`, replacing any earlier pin.
    pub fn insert_tree(&mut self, tree: &str, child_keys: impl IntoIterator<Item = [u8; 33]>) {
        let child_keys = child_keys.into_iter().map(KeyBytes).collect();
        self.0.insert(tree.into(), TreePin { child_keys, top_node: Arc::default() });
    }

    /// Returns whether no tree is pinned.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Fails unless every pin is valid.
    pub fn validate(&self) -> Result<(), Error> {
        self.0.keys().try_for_each(|tree| self.get_top_node(tree).map(drop))
    }

    /// Returns the top node of `tree`. Fails with `invalid_request` unless it has a valid pin.
    pub fn get_top_node(&self, tree: &str) -> Result<&GroupKey, Error> {
        let pin = self.0.get(tree).ok_or_else(|| {
            reject_request(format!(
                "unknown tree {tree:?}: the cluster file's `trees` do not pin it; see `nestsig pin`"
            ))
        })?;
        let top_node = pin.top_node.get_or_init(|| {
            pin.aggregate_keys().map_err(|error| format!("pinned keys of tree {tree:?}: {error}"))
        });
        top_node.as_ref().map_err(reject_request)
    }

    /// Derives the key that `tree`, `channel` and `taproot` select, offline.
    pub fn derive_key(
        &self,
        tree: &str,
        channel: Option<u32>,
        taproot: Option<Taproot>,
    ) -> Result<Key, Error> {
        let selector = parse_selector(channel, &taproot)?;
        Ok(encode_key(self.get_top_node(tree)?.derive_key(&selector).map_err(reject_request)?))
    }

    /// Derives the key of `tree` in the 2-of-2 of `channel`, offline.
    pub fn derive_funding_key(&self, tree: &str, channel: u32) -> Result<FundingKey, Error> {
        let key = self.get_top_node(tree)?.derive_funding_key(channel).map_err(reject_request)?;
        Ok(FundingKey { funding_key: Bytes::copy_from_slice(&key.to_bytes()) })
    }

    /// Derives the BIP-86 output key of the 2-of-2 of `channel` with `counterparty_key`, offline.
    pub fn derive_output_key(
        &self,
        tree: &str,
        channel: u32,
        counterparty_key: &[u8; 33],
    ) -> Result<Key, Error> {
        let reject_key = |error| reject_request(format!("counterparty_key: {error}"));
        let key = PublicKey::from_bytes(counterparty_key).map_err(reject_key)?;
        // The selector requires a nonce, on which the key does not depend.
        let nonce =
            PublicNonce::from_bytes(&std::array::from_fn(|index| counterparty_key[index % 33]));
        let mut selector = parse_selector(Some(channel), &Some(Taproot::BIP86))?;
        selector.counterparty = Some(Counterparty { key, nonce: nonce.map_err(reject_key)? });
        Ok(encode_key(self.get_top_node(tree)?.derive_key(&selector).map_err(reject_key)?))
    }
}

fn encode_key(key: PublicKey) -> Key {
    let plain_public_key = Bytes::copy_from_slice(&key.to_bytes());
    Key { public_key: plain_public_key.slice(1..), plain_public_key }
}

pub(crate) fn parse_selector(
    channel: Option<u32>,
    taproot: &Option<Taproot>,
) -> Result<KeySelector, Error> {
    let merkle_root = taproot.as_ref().map(Taproot::parse_merkle_root).transpose()?;
    let taproot = merkle_root
        .map(|root| root.map_or(nestsig_musig::Taproot::Bip86, nestsig_musig::Taproot::MerkleRoot));
    Ok(KeySelector { channel, taproot, counterparty: None })
}

fn reject_request(cause: impl ToString) -> Error {
    Error::new(ErrorCode::InvalidRequest, cause.to_string())
}
