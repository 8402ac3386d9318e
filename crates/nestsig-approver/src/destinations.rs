//! The scripts that a list of addresses and descriptors stands for.

use std::collections::HashSet;

use anyhow::{Context, Result, bail, ensure};
use bitcoin::secp256k1::{All, Secp256k1};
use bitcoin::{Address, Network, Script, ScriptBuf};
use miniscript::descriptor::Wildcard;
use miniscript::descriptor::checksum::desc_checksum;
use miniscript::{Descriptor, DescriptorPublicKey, ForEachKey};
use nestsig_musig::{GroupKey, PublicKey};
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

/// Returns one descriptor per participant of a `tr(musig(...))`, each with that participant as its
/// internal key, since `miniscript` has no `musig()`. Any other descriptor is returned as it is.
fn split_participants(text: &str) -> Result<Vec<String>> {
    let (body, checksum) =
        text.split_once('#').map_or((text, None), |parts| (parts.0, Some(parts.1)));
    let Some((keys, rest)) = body.strip_prefix("tr(musig(").and_then(|rest| rest.split_once(')'))
    else {
        return Ok(vec![text.into()]);
    };
    let expected = desc_checksum(body)?;
    ensure!(checksum.is_none_or(|actual| actual == expected), "the checksum does not match");
    ensure!(
        rest.starts_with([',', ')']),
        "musig()/i, a key derived from the aggregate, is not supported"
    );
    ensure!(keys.contains(','), "musig(): expected at least 2 participants, got 1");
    Ok(keys.split(',').map(|key| format!("tr({key}{rest}")).collect())
}

/// Returns one descriptor per path of a `<..;..>`.
fn parse_paths(
    context: &Secp256k1<All>,
    text: &str,
) -> Result<Vec<Descriptor<DescriptorPublicKey>>> {
    let (descriptor, secret_keys) = Descriptor::parse_descriptor(context, text)?;
    ensure!(secret_keys.is_empty(), "expected a descriptor without secret keys");
    // `derived_descriptor` would panic.
    ensure!(!descriptor.for_any_key(has_hardened_step), "a public key has no hardened children");
    Ok(descriptor.into_single_descriptors()?)
}

fn expand_descriptor(text: &str, derivation_count: u32) -> Result<Vec<ScriptBuf>> {
    let context = Secp256k1::new();
    let participants = split_participants(text)?;
    let participants = participants.iter().map(|text| parse_paths(&context, text));
    let participants = participants.collect::<Result<Vec<_>>>()?;
    let path_count = participants.iter().map(Vec::len).max().unwrap_or(0);
    ensure!(
        participants.iter().all(|paths| [1, path_count].contains(&paths.len())),
        "musig(): expected equally many paths in each <..;..>"
    );
    let mut scripts = Vec::new();
    for path_index in 0..path_count {
        let descriptors =
            Vec::from_iter(participants.iter().map(|paths| &paths[path_index % paths.len()]));
        let has_wildcard = descriptors.iter().any(|descriptor| descriptor.has_wildcard());
        let indexes = 0..if has_wildcard { derivation_count } else { 1 };
        let derived = indexes.into_par_iter().map(|index| {
            let derived =
                descriptors.iter().map(|descriptor| descriptor.derived_descriptor(&context, index));
            build_script(&derived.collect::<Result<Vec<_>, _>>()?)
        });
        scripts.extend(derived.collect::<Result<Vec<_>>>()?);
    }
    Ok(scripts)
}

/// Joins the results of [`split_participants`] at one index, by BIP-390's `KeyAgg` of the sorted keys.
fn build_script(participants: &[Descriptor<bitcoin::PublicKey>]) -> Result<ScriptBuf> {
    if let [descriptor] = participants {
        return Ok(descriptor.script_pubkey());
    }
    let (mut keys, mut script_tree) = (Vec::new(), None);
    for participant in participants {
        let Descriptor::Tr(taproot) = participant else { bail!("musig(): expected tr()") };
        keys.push(PublicKey::from_bytes(&taproot.internal_key().inner.serialize())?);
        script_tree.clone_from(taproot.tap_tree());
    }
    let internal_key = bitcoin::PublicKey::from_slice(&GroupKey::new(keys)?.key().to_bytes())?;
    Ok(Descriptor::new_tr(internal_key, script_tree)?.script_pubkey())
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
