//! Conversions from configuration files that several roles share.

use anyhow::{Context, Result};
use nestsig_config::{ChildConfig, Name};
use nestsig_musig::PublicKey;
use nestsig_runtime::AccessPolicy;
use zeroize::Zeroizing;

pub(super) fn build_access_policy(inbound_names: &[Name]) -> AccessPolicy {
    AccessPolicy {
        inbound_names: inbound_names.iter().map(Name::to_string).collect(),
        outbound_pins: None,
    }
}

pub(super) fn convert_children(children: &[ChildConfig]) -> Result<Vec<nestsig_node::ChildConfig>> {
    let convert_child = |ChildConfig { name, key, addresses }: &ChildConfig| {
        Ok(nestsig_node::ChildConfig {
            name: name.to_string(),
            key: PublicKey::from_bytes(&key.0).with_context(|| format!("key of child `{name}`"))?,
            addresses: addresses.iter().map(ToString::to_string).collect(),
        })
    };
    children.iter().map(convert_child).collect()
}

pub(super) fn generate_seed() -> Result<Zeroizing<[u8; 32]>> {
    let mut seed = Zeroizing::new([0; 32]);
    getrandom::fill(&mut *seed).context("cannot read the system's random number generator")?;
    Ok(seed)
}
