//! A tree's keys as the output descriptors that wallets import.
//!
//! No descriptor has an extended key of the tree. A wallet could derive any path or script type from
//! one, and the tree signs only for `XPUB/i` in Taproot outputs. See `journal/wallet-export.md`.

use std::num::NonZeroU16;

use anyhow::{Context, Result, bail, ensure};
use miniscript::bitcoin::NetworkKind;
use miniscript::bitcoin::bip32::Xpub;
use miniscript::descriptor::checksum::desc_checksum;
use miniscript::descriptor::{DescriptorPublicKey, DescriptorSecretKey, SinglePubKey, Wildcard};
use nestsig_musig::{GroupKey, KeySelector, PublicKey};

/// The first step in the origin of a funding key. That key is no BIP-32 child, so the step is
/// hardened, which keeps a wallet from deriving it. `psbt sign` reads the channel from the last step.
const FUNDING_ORIGIN_STEP: &str = "373h";

/// Selects the form of an output descriptor. Every address of each can be spent by `psbt sign`.
pub struct DescriptorOptions<'a> {
    /// Whether the wallet is on a test network, so that an extended key must be a `tpub`.
    pub is_test_network: bool,
    /// The other participant of a 2-of-2 `musig()`, as a BIP-380 key expression.
    pub counterparty_key: Option<&'a str>,
    /// A BIP-380 key expression that can spend an output alone, once that is this many blocks old.
    pub recovery: Option<(&'a str, NonZeroU16)>,
}

/// Returns a `tr()` descriptor for the key of `channel`, with its checksum.
pub fn build_output_descriptor(
    tree_key: &GroupKey,
    channel: u32,
    options: &DescriptorOptions,
) -> Result<String> {
    let network = if options.is_test_network { NetworkKind::Test } else { NetworkKind::Main };
    let fingerprint = tree_key.to_xpub().parse::<Xpub>()?.fingerprint();
    let selector = KeySelector { channel: Some(channel), ..KeySelector::default() };
    let (channel_key, funding_key) =
        (tree_key.derive_key(&selector)?, tree_key.derive_funding_key(channel)?);
    let own_keys = [tree_key.key(), channel_key, funding_key];
    let parse_key = |name: &str, text| {
        let key = parse_foreign_key(text, network, &own_keys).with_context(|| name.to_owned())?;
        ensure!(
            key.master_fingerprint() != fingerprint,
            "{name}: expected another owner's key, got one with this tree's fingerprint {fingerprint}"
        );
        Ok(key)
    };
    let counterparty_key =
        options.counterparty_key.map(|text| parse_key("--counterparty-key", text)).transpose()?;
    let mut arguments = match &counterparty_key {
        None => format!("[{fingerprint}/{channel}]{channel_key}"),
        Some(other_key) => {
            ensure!(
                !miniscript::MiniscriptKey::is_x_only_key(other_key),
                "--counterparty-key: expected 33 bytes, got an x-only key"
            );
            let origin = format!("{fingerprint}/{FUNDING_ORIGIN_STEP}/{channel}");
            format!("musig([{origin}]{funding_key},{other_key})")
        }
    };
    if let Some((text, delay_blocks)) = options.recovery {
        let key = parse_key("--recovery-key", text)?;
        let path_counts = [Some(&key), counterparty_key.as_ref()]
            .map(|key| key.map_or(1, |key| key.full_derivation_paths().len()));
        ensure!(
            path_counts.contains(&1) || path_counts[0] == path_counts[1],
            "--recovery-key and --counterparty-key: expected equally many paths in <..;..>, got {path_counts:?}"
        );
        arguments += &format!(",and_v(v:pk({key}),older({delay_blocks}))");
    }
    let descriptor = format!("tr({arguments})");
    Ok(format!("{descriptor}#{}", desc_checksum(&descriptor)?))
}

/// Parses a key expression from which a watch-only wallet can derive, and which is not the tree's.
/// No error quotes `text`, which may be a secret.
fn parse_foreign_key(
    text: &str,
    network: NetworkKind,
    own_keys: &[PublicKey],
) -> Result<DescriptorPublicKey> {
    let text = text.trim();
    ensure!(
        text.parse::<DescriptorSecretKey>().is_err(),
        "expected a public key, got a secret key"
    );
    let key = text.parse::<DescriptorPublicKey>().context("expected a BIP-380 key expression")?;
    let (xpub, wildcard) = match &key {
        DescriptorPublicKey::XPub(key) => (key.xkey, key.wildcard),
        DescriptorPublicKey::MultiXPub(key) => (key.xkey, key.wildcard),
        DescriptorPublicKey::Single(single) => {
            let x_only_key = match single.key {
                SinglePubKey::XOnly(key) => key,
                SinglePubKey::FullKey(key) if key.compressed => key.into(),
                SinglePubKey::FullKey(_) => bail!("expected a compressed key, got 65 bytes"),
            };
            check_foreign_key(&x_only_key.serialize(), own_keys)?;
            return Ok(key);
        }
    };
    check_foreign_key(&xpub.to_x_only_pub().serialize(), own_keys)?;
    let (expected, actual) = (network, xpub.network);
    ensure!(
        expected == actual,
        "expected a key for the --network kind {expected:?}, got {actual:?}"
    );
    ensure!(
        !key.has_hardened_step() && wildcard != Wildcard::Hardened,
        "expected no hardened step after the extended public key"
    );
    Ok(key)
}

/// The tree signs neither a script path nor both parts of a `musig()`.
fn check_foreign_key(x_only_key: &[u8; 32], own_keys: &[PublicKey]) -> Result<()> {
    ensure!(
        own_keys.iter().all(|key| key.to_x_only_bytes() != *x_only_key),
        "expected another owner's key, got a key of this tree"
    );
    Ok(())
}
