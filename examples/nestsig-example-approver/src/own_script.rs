//! Derives the script of the key that a request signs under.

use anyhow::{Context, Result, ensure};
use bitcoin::bip32::{ChildNumber, Xpub};
use bitcoin::hashes::{Hash, sha256};
use bitcoin::secp256k1::{PublicKey, Secp256k1};
use bitcoin::{NetworkKind, ScriptBuf, TapNodeHash};
use nestsig_proto::v1::ApproveRequest;

pub(crate) fn derive_own_script(request: &ApproveRequest) -> Result<ScriptBuf> {
    ensure!(request.counterparty_key.is_none(), "expected no counterparty");
    let merkle_root =
        request.taproot.as_ref().context("expected a Taproot mode")?.parse_merkle_root()?;
    // BIP-328's extended key of an aggregate key.
    let xpub = Xpub {
        network: NetworkKind::Main,
        depth: 0,
        parent_fingerprint: Default::default(),
        child_number: ChildNumber::from(0),
        public_key: PublicKey::from_slice(&request.tree_key)?,
        chain_code: sha256::Hash::hash(b"MuSig2MuSig2MuSig2").to_byte_array().into(),
    };
    let context = Secp256k1::verification_only();
    let key = xpub.derive_pub(&context, &request.channel.map(ChildNumber::from).as_slice())?;
    Ok(ScriptBuf::new_p2tr(
        &context,
        key.to_x_only_pub(),
        merkle_root.map(TapNodeHash::from_byte_array),
    ))
}
