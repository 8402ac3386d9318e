//! The scripts that a list of addresses and descriptors stands for.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use bitcoin::secp256k1::{All, Secp256k1};
use bitcoin::{Address, Network, Script, ScriptBuf};
use miniscript::descriptor::Wildcard;
use miniscript::descriptor::checksum::desc_checksum;
use miniscript::{Descriptor, DescriptorPublicKey, ForEachKey};
use nestsig_musig::{GroupKey, PublicKey};
use rayon::prelude::*;

/// Descriptor functions that `miniscript` lacks.
const UNSUPPORTED_FUNCTIONS: [&str; 3] = ["sortedmulti_a(", "rawtr(", "raw("];
/// The prefixes of SLIP-132, which descriptors do not use.
const SLIP_132_PREFIXES: [&str; 8] =
    ["ypub", "zpub", "Ypub", "Zpub", "upub", "vpub", "Upub", "Vpub"];

/// The scripts of descriptors with a wildcard, by their text and `derivation_count`.
pub(crate) type Expansions = HashMap<(String, u32), Arc<HashSet<ScriptBuf>>>;

#[derive(Default)]
pub(crate) struct Destinations {
    scripts: HashSet<ScriptBuf>,
    pub(crate) expansions: Expansions,
}

impl Destinations {
    /// Expands each wildcard to the indexes below `derivation_count`, unless `previous` has it. An
    /// error names `field` and the entry's index but not its text, which could be a secret key.
    pub(crate) fn parse(
        field: &str,
        entries: &[String],
        network: Network,
        derivation_count: u32,
        previous: &Expansions,
    ) -> Result<Self> {
        let mut destinations = Self::default();
        for (index, entry) in entries.iter().map(|entry| entry.trim()).enumerate() {
            let list_scripts = || {
                parse_entry(entry, network, derivation_count)
                    .with_context(|| format!("{field}[{index}]"))
            };
            if !entry.contains('*') {
                destinations.scripts.extend(list_scripts()?);
                continue;
            }
            let key = (entry.into(), derivation_count);
            let scripts = match previous.get(&key) {
                Some(scripts) => scripts.clone(),
                None => HashSet::from_iter(list_scripts()?).into(),
            };
            destinations.expansions.insert(key, scripts);
        }
        Ok(destinations)
    }

    fn list_sets(&self) -> impl Iterator<Item = &HashSet<ScriptBuf>> {
        self.expansions.values().map(Arc::as_ref).chain([&self.scripts])
    }

    pub(crate) fn contains_script(&self, script: &Script) -> bool {
        self.list_sets().any(|scripts| scripts.contains(script))
    }

    pub(crate) fn count_scripts(&self) -> usize {
        self.list_sets().map(HashSet::len).sum()
    }
}

fn parse_entry(text: &str, network: Network, derivation_count: u32) -> Result<Vec<ScriptBuf>> {
    if !text.contains('(') {
        return Ok(vec![parse_address(text, network)?]);
    }
    let body = strip_checksum(text)?;
    if let Some(address) = body.strip_prefix("addr(").and_then(|rest| rest.strip_suffix(')')) {
        return Ok(vec![parse_address(address, network)?]);
    }
    if let Some(name) = UNSUPPORTED_FUNCTIONS.iter().find(|name| body.contains(*name)) {
        bail!("{name}) is not supported, so list its addresses instead");
    }
    for word in body.split(['(', ',', ']']) {
        if let Some(prefix) = SLIP_132_PREFIXES.iter().find(|prefix| word.starts_with(*prefix)) {
            bail!("expected an xpub or tpub, got a SLIP-132 {prefix}");
        }
    }
    expand_descriptor(body, derivation_count)
}

fn parse_address(text: &str, network: Network) -> Result<ScriptBuf> {
    // `Address` reads whatever is no valid Bech32 as Base58, and reports only the latter's error.
    if ["bc1", "tb1", "bcrt1"].iter().any(|prefix| text.to_lowercase().starts_with(prefix)) {
        bitcoin::bech32::segwit::decode(text).context("expected a Bech32 address")?;
    }
    let address: Address<_> = text.parse().context("expected an address or a descriptor")?;
    Ok(address.require_network(network)?.script_pubkey())
}

fn strip_checksum(text: &str) -> Result<&str> {
    let Some((body, checksum)) = text.split_once('#') else { return Ok(text) };
    ensure!(checksum == desc_checksum(body)?, "the checksum does not match");
    Ok(body)
}

/// Returns one descriptor per participant of a `tr(musig(...))`, each with that participant as its
/// internal key, since `miniscript` has no `musig()`. Any other descriptor is returned as it is.
fn split_participants(text: &str) -> Result<Vec<String>> {
    let Some((keys, rest)) = text.strip_prefix("tr(musig(").and_then(|rest| rest.split_once(')'))
    else {
        return Ok(vec![text.into()]);
    };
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
