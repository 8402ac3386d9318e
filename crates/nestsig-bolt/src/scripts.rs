//! BOLT 3's per-commitment keys, and the output scripts of `bolt-simple-taproot.md`.

use std::sync::LazyLock;

use bitcoin::hashes::{Hash, ripemd160, sha256};
use bitcoin::opcodes::all::{
    OP_CHECKSIG, OP_CHECKSIGVERIFY, OP_CLTV, OP_CSV, OP_DROP, OP_EQUALVERIFY, OP_HASH160, OP_SIZE,
    OP_VERIFY,
};
use bitcoin::script::Builder;
use bitcoin::secp256k1::{PublicKey, Scalar, Secp256k1, VerifyOnly};
use bitcoin::taproot::LeafVersion;
use bitcoin::{ScriptBuf, TapNodeHash, XOnlyPublicKey};

use crate::error::{ensure_valid, name_error};
use crate::{Htlc, Party, Result};

/// The BOLT's `simple_taproot_nums`, whose secret key is unknown.
const NUMS_KEY: &str = "dca094751109d0bd055d03565874e8276dd53e926b44e3bd1bb6bf4bc130a279";
const ANCHOR_DELAY_BLOCKS: i64 = 16;

static CONTEXT: LazyLock<Secp256k1<VerifyOnly>> = LazyLock::new(Secp256k1::verification_only);

/// The keys of one commitment. Its *holder* is the side that can publish it.
pub(crate) struct CommitmentKeys {
    nums: XOnlyPublicKey,
    revocation: XOnlyPublicKey,
    holder_delayed: XOnlyPublicKey,
    other_payment: XOnlyPublicKey,
    point: PublicKey,
}

/// Only a commitment with HTLC outputs needs them.
pub(crate) struct HtlcKeys {
    revocation: XOnlyPublicKey,
    holder_htlc: XOnlyPublicKey,
    other_htlc: XOnlyPublicKey,
}

impl CommitmentKeys {
    pub(crate) fn derive(holder: &Party, other: &Party, point: &[u8]) -> Result<Self> {
        let point = parse_point("per_commitment_point", point)?;
        let basepoint = parse_point("revocation_basepoint", &other.revocation_basepoint)?;
        let tweaks = [hash_points(&basepoint, &point)?, hash_points(&point, &basepoint)?];
        let revocation = (basepoint.mul_tweak(&CONTEXT, &tweaks[0]))
            .and_then(|first| first.combine(&point.mul_tweak(&CONTEXT, &tweaks[1])?));
        Ok(Self {
            nums: NUMS_KEY.parse().map_err(name_error("simple_taproot_nums"))?,
            revocation: revocation.map_err(name_error("revocation_basepoint"))?.into(),
            holder_delayed: derive_key(
                "delayed_payment_basepoint",
                &holder.delayed_payment_basepoint,
                &point,
            )?,
            other_payment: parse_point("payment_basepoint", &other.payment_basepoint)?.into(),
            point,
        })
    }

    pub(crate) fn derive_htlc_keys(&self, holder: &Party, other: &Party) -> Result<HtlcKeys> {
        Ok(HtlcKeys {
            revocation: self.revocation,
            holder_htlc: derive_key("htlc_basepoint", &holder.htlc_basepoint, &self.point)?,
            other_htlc: derive_key("htlc_basepoint", &other.htlc_basepoint, &self.point)?,
        })
    }

    pub(crate) fn build_to_local(&self, delay_blocks: u32) -> ScriptBuf {
        let revocation = Builder::new().push_x_only_key(&self.holder_delayed).push_opcode(OP_DROP);
        let revocation = revocation.push_x_only_key(&self.revocation).push_opcode(OP_CHECKSIG);
        let delay = push_delay(Builder::new(), &self.holder_delayed, delay_blocks);
        build_output(self.nums, hash_branch(delay, revocation))
    }

    pub(crate) fn build_to_remote(&self) -> ScriptBuf {
        build_output(self.nums, hash_leaf(push_delay(Builder::new(), &self.other_payment, 1)))
    }

    pub(crate) fn build_anchor(&self, is_for_holder: bool) -> ScriptBuf {
        let key = if is_for_holder { self.holder_delayed } else { self.other_payment };
        let sweep = Builder::new().push_int(ANCHOR_DELAY_BLOCKS).push_opcode(OP_CSV);
        build_output(key, hash_leaf(sweep))
    }
}

impl HtlcKeys {
    /// `is_offered` means that the holder pays `htlc`.
    pub(crate) fn build_htlc(&self, htlc: &Htlc, is_offered: bool) -> ScriptBuf {
        let hash = ripemd160::Hash::hash(&htlc.payment_hash).to_byte_array();
        let preimage = Builder::new().push_opcode(OP_SIZE).push_int(32).push_opcode(OP_EQUALVERIFY);
        let preimage =
            preimage.push_opcode(OP_HASH160).push_slice(hash).push_opcode(OP_EQUALVERIFY);
        let push_both_keys = |script: Builder| {
            let script = script.push_x_only_key(&self.holder_htlc).push_opcode(OP_CHECKSIGVERIFY);
            script.push_x_only_key(&self.other_htlc).push_opcode(OP_CHECKSIG)
        };
        let (success, timeout) = if is_offered {
            (push_delay(preimage, &self.other_htlc, 1), push_both_keys(Builder::new()))
        } else {
            let timeout = push_delay(Builder::new(), &self.other_htlc, 1).push_opcode(OP_VERIFY);
            (
                push_both_keys(preimage),
                timeout.push_int(htlc.cltv_expiry.into()).push_opcode(OP_CLTV),
            )
        };
        build_output(self.revocation, hash_branch(success, timeout))
    }
}

fn derive_key(name: &str, basepoint: &[u8], point: &PublicKey) -> Result<XOnlyPublicKey> {
    let basepoint = parse_point(name, basepoint)?;
    let key = basepoint.add_exp_tweak(&CONTEXT, &hash_points(point, &basepoint)?);
    key.map(XOnlyPublicKey::from).map_err(name_error(name))
}

fn parse_point(name: &str, bytes: &[u8]) -> Result<PublicKey> {
    ensure_valid!(bytes.len() == 33, "{name}: expected 33 bytes, got {}", bytes.len());
    PublicKey::from_slice(bytes).map_err(name_error(name))
}

fn hash_points(first: &PublicKey, second: &PublicKey) -> Result<Scalar> {
    let hash = sha256::Hash::hash([first.serialize(), second.serialize()].as_flattened());
    Scalar::from_be_bytes(hash.to_byte_array()).map_err(name_error("per_commitment_point"))
}

fn push_delay(script: Builder, key: &XOnlyPublicKey, delay_blocks: u32) -> Builder {
    let script = script.push_x_only_key(key).push_opcode(OP_CHECKSIGVERIFY);
    script.push_int(delay_blocks.into()).push_opcode(OP_CSV)
}

fn hash_leaf(script: Builder) -> TapNodeHash {
    TapNodeHash::from_script(script.as_script(), LeafVersion::TapScript)
}

fn hash_branch(first: Builder, second: Builder) -> TapNodeHash {
    TapNodeHash::from_node_hashes(hash_leaf(first), hash_leaf(second))
}

fn build_output(internal_key: XOnlyPublicKey, merkle_root: TapNodeHash) -> ScriptBuf {
    ScriptBuf::new_p2tr(&CONTEXT, internal_key, Some(merkle_root))
}
