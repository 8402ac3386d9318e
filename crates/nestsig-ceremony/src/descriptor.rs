//! The public files that describe a node to its peers' owners.

use anyhow::{Context, Result};
use nestsig_config::{
    Address, ChildConfig, FormatVersion, HexBytes, Name, StoreWitnessPeer, WitnessPeer,
};
pub(crate) use nestsig_host::settings::parse_key;
use nestsig_musig::GroupKey;
use serde::{Deserialize, Serialize};

/// What a parent learns about a child. A signer's and a group's have the same fields.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Descriptor {
    /// The format version.
    pub version: FormatVersion,
    /// The identity in the node's certificate.
    pub name: Name,
    /// The node's compressed public key.
    pub key: HexBytes<33>,
    /// One address per replica.
    pub addresses: Vec<Address>,
}

impl Descriptor {
    /// Returns the descriptor of the group `name` whose members are `children`.
    pub fn combine(name: Name, addresses: Vec<Address>, children: &[Self]) -> Result<Self> {
        let key = compute_group_key(children.iter().map(|child| child.key))
            .with_context(|| format!("group `{name}`"))?;
        Ok(Self { version: FormatVersion, name, key, addresses })
    }

    /// Returns the entry for this node in a parent's configuration.
    pub fn to_child_config(&self) -> ChildConfig {
        ChildConfig {
            name: self.name.clone(),
            key: self.key,
            addresses: self.addresses.clone(),
            heartbeat_timeout_ms: None,
        }
    }
}

/// What a signer or coordinator learns about a witness.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct WitnessDescriptor {
    /// The format version.
    pub version: FormatVersion,
    /// The identity in the witness's certificate.
    pub name: Name,
    /// The witness's address.
    pub address: Address,
    /// The hash of the witness's TLS public key.
    pub pin: HexBytes<32>,
}

impl WitnessDescriptor {
    pub(crate) fn to_peer(&self) -> WitnessPeer {
        WitnessPeer { name: self.name.clone(), address: self.address.clone(), pin: self.pin }
    }

    /// A store knows its witnesses by the IDs in their states, and pins no key.
    pub(crate) fn to_store_peer(&self) -> StoreWitnessPeer {
        StoreWitnessPeer { name: self.name.clone(), address: self.address.clone() }
    }
}

pub(crate) fn aggregate_keys(keys: &[HexBytes<33>]) -> Result<GroupKey> {
    Ok(GroupKey::new(keys.iter().map(parse_key).collect::<Result<Vec<_>>>()?)?)
}

pub(crate) fn compute_group_key(
    child_keys: impl Iterator<Item = HexBytes<33>>,
) -> Result<HexBytes<33>> {
    Ok(HexBytes(aggregate_keys(&Vec::from_iter(child_keys))?.key().to_bytes()))
}
