//! The scripts that a list of addresses and descriptors stands for.

use std::collections::HashSet;

use anyhow::{Context, Result, ensure};
use bitcoin::secp256k1::Secp256k1;
use bitcoin::{Address, Network, Script, ScriptBuf};
use miniscript::descriptor::Wildcard;
use miniscript::{Descriptor, DescriptorPublicKey, ForEachKey};
use rayon::prelude::*;

#[derive(Default)]
pub(crate) struct Destinations(HashSet<ScriptBuf>);

impl Destinations {
    /// Expands each wildcard to the indexes below `derivation_count`. An error names `field` and
    /// the entry's index but not its text, which could be a secret key.
    pub(crate) fn parse<'a>(
        field: &str,
        entries: impl IntoIterator<Item = &'a String>,
        network: Network,
        derivation_count: u32,
    ) -> Result<Self> {
        let mut scripts = HashSet::new();
        for (index, entry) in entries.into_iter().enumerate() {
            let result = match entry.contains('(') {
                true => expand_descriptor(entry.trim(), derivation_count),
                false => parse_address(entry.trim(), network).map(|script| vec![script]),
            };
            scripts.extend(result.with_context(|| format!("{field}[{index}]"))?);
        }
        Ok(Self(scripts))
    }

    pub(crate) fn contains_script(&self, script: &Script) -> bool {
        self.0.contains(script)
    }

    pub(crate) fn count_scripts(&self) -> usize {
        self.0.len()
    }
}

fn parse_address(text: &str, network: Network) -> Result<ScriptBuf> {
    let address: Address<_> = text.parse().context("expected an address or a descriptor")?;
    Ok(address.require_network(network)?.script_pubkey())
}

fn expand_descriptor(text: &str, derivation_count: u32) -> Result<Vec<ScriptBuf>> {
    let context = Secp256k1::new();
    let (descriptor, secret_keys) =
        Descriptor::<DescriptorPublicKey>::parse_descriptor(&context, text)?;
    ensure!(secret_keys.is_empty(), "expected a descriptor without secret keys");
    // `derived_descriptor` would panic.
    ensure!(!descriptor.for_any_key(has_hardened_step), "a public key has no hardened children");
    let mut scripts = Vec::new();
    for descriptor in descriptor.into_single_descriptors()? {
        let count = if descriptor.has_wildcard() { derivation_count } else { 1 };
        let derived = (0..count).into_par_iter().map(|index| {
            descriptor.derived_descriptor(&context, index).map(|derived| derived.script_pubkey())
        });
        scripts.extend(derived.collect::<Result<Vec<_>, _>>()?);
    }
    Ok(scripts)
}

fn has_hardened_step(key: &DescriptorPublicKey) -> bool {
    let (paths, wildcard) = match key {
        DescriptorPublicKey::Single(_) => return false,
        DescriptorPublicKey::XPub(key) => {
            (std::slice::from_ref(&key.derivation_path), key.wildcard)
        }
        DescriptorPublicKey::MultiXPub(key) => (&key.derivation_paths.paths()[..], key.wildcard),
    };
    wildcard == Wildcard::Hardened || paths.iter().flatten().any(|step| step.is_hardened())
}

/// Returns the address of `script`, or its bytes in hex if it has none.
pub(crate) fn format_destination(script: &Script, network: Network) -> String {
    let address = Address::from_script(script, network);
    address.map_or_else(|_| script.to_hex_string(), |address| address.to_string())
}
