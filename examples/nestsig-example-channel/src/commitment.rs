//! The commitment transaction of `bolt-simple-taproot.md`, without HTLCs.

use anyhow::{Context, Result};
use bitcoin::absolute::LockTime;
use bitcoin::key::{Keypair, Secp256k1};
use bitcoin::opcodes::all::{OP_CHECKSIG, OP_CHECKSIGVERIFY, OP_CSV, OP_DROP};
use bitcoin::script::Builder;
use bitcoin::secp256k1::Message;
use bitcoin::taproot::{LeafVersion, TaprootSpendInfo};
use bitcoin::{Amount, ScriptBuf, Sequence, TxOut, XOnlyPublicKey};

use crate::chain::{Spend, Utxo};

pub(crate) const ANCHOR_AMOUNT: Amount = Amount::from_sat(330);
pub(crate) const TO_SELF_DELAY_BLOCKS: u16 = 144;
/// The BOLT's `simple_taproot_nums`, whose secret key is unknown.
const NUMS_KEY: &str = "dca094751109d0bd055d03565874e8276dd53e926b44e3bd1bb6bf4bc130a279";

/// One state of the channel. "Local" is the side that can broadcast it.
pub(crate) struct Commitment {
    /// 48 bits.
    pub obscured_number: u64,
    pub local_amount: Amount,
    pub remote_amount: Amount,
    pub local_delayed_key: XOnlyPublicKey,
    pub revocation_key: XOnlyPublicKey,
    pub remote_key: XOnlyPublicKey,
}

impl Commitment {
    pub(crate) fn build_transaction(&self, funding: &Utxo) -> Result<Spend> {
        let anchor_script = Builder::new().push_int(16).push_opcode(OP_CSV).into_script();
        let remote_script = build_delay_script(&self.remote_key, 1);
        let mut outputs = [
            (self.local_amount, self.build_local_tree()?),
            (self.remote_amount, build_tree(NUMS_KEY.parse()?, [remote_script])?),
            (ANCHOR_AMOUNT, build_tree(self.local_delayed_key, [anchor_script.clone()])?),
            (ANCHOR_AMOUNT, build_tree(self.remote_key, [anchor_script])?),
        ]
        .map(|(value, tree)| TxOut { value, script_pubkey: build_output_script(&tree) });
        // BIP-69: by amount, then by script.
        outputs.sort();

        // BOLT 3 stores the number in the lower 24 bits of the sequence and of the lock time.
        let [upper_bits, lower_bits] =
            [24, 0].map(|shift| (self.obscured_number >> shift) as u32 & 0x00ff_ffff);
        let mut spend = Spend::new(funding, outputs.into());
        spend.transaction.input[0].sequence = Sequence(0x8000_0000 | upper_bits);
        spend.transaction.lock_time = LockTime::from_consensus(0x2000_0000 | lower_bits);
        Ok(spend)
    }

    /// Returns the transaction that moves `to_local` to `output` after the delay, and its witness.
    pub(crate) fn build_sweep(
        &self,
        funding: &Utxo,
        delayed_keypair: &Keypair,
        output: TxOut,
    ) -> Result<(Spend, Vec<Vec<u8>>)> {
        let tree = self.build_local_tree()?;
        let to_local = self.build_transaction(funding)?.find_output(&build_output_script(&tree))?;
        let mut sweep = Spend::new(&to_local, vec![output]);
        sweep.transaction.input[0].sequence = Sequence::from_height(TO_SELF_DELAY_BLOCKS);

        let script = build_delay_script(&self.local_delayed_key, TO_SELF_DELAY_BLOCKS);
        let message = Message::from_digest(sweep.compute_sighash(Some(&script))?);
        let signature = Secp256k1::new().sign_schnorr_no_aux_rand(&message, delayed_keypair);
        let control_block = tree
            .control_block(&(script.clone(), LeafVersion::TapScript))
            .context("the script tree of to_local has no delay script")?;
        Ok((sweep, vec![signature.serialize().into(), script.into(), control_block.serialize()]))
    }

    fn build_local_tree(&self) -> Result<TaprootSpendInfo> {
        let delay_script = build_delay_script(&self.local_delayed_key, TO_SELF_DELAY_BLOCKS);
        let revocation_script = Builder::new()
            .push_x_only_key(&self.local_delayed_key)
            .push_opcode(OP_DROP)
            .push_x_only_key(&self.revocation_key)
            .push_opcode(OP_CHECKSIG);
        build_tree(NUMS_KEY.parse()?, [delay_script, revocation_script.into_script()])
    }
}

fn build_delay_script(key: &XOnlyPublicKey, delay_blocks: u16) -> ScriptBuf {
    let signature_check = Builder::new().push_x_only_key(key).push_opcode(OP_CHECKSIGVERIFY);
    signature_check.push_int(delay_blocks.into()).push_opcode(OP_CSV).into_script()
}

fn build_tree<const N: usize>(
    internal_key: XOnlyPublicKey,
    scripts: [ScriptBuf; N],
) -> Result<TaprootSpendInfo> {
    let leaves = scripts.map(|script| (1, script));
    Ok(TaprootSpendInfo::with_huffman_tree(&Secp256k1::verification_only(), internal_key, leaves)?)
}

fn build_output_script(tree: &TaprootSpendInfo) -> ScriptBuf {
    ScriptBuf::new_p2tr_tweaked(tree.output_key())
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use bitcoin::consensus::encode::deserialize_hex;
    use bitcoin::hex::FromHex;
    use bitcoin::{PublicKey, Transaction};
    use serde_json::Value;

    use super::*;
    use crate::chain::{Chain, create_taproot_output};

    #[test_with::env(NESTSIG_VECTORS_DIR)]
    #[test]
    fn commitment_matches_bolt_taproot() {
        // Read at compile time, so that Cargo rebuilds the test when the variable changes.
        let directory = option_env!("NESTSIG_VECTORS_DIR").unwrap_or_default();
        let path = Path::new(&directory).join("bolt-taproot-merged/test-vectors.json");
        let vectors: Value = serde_json::from_slice(&std::fs::read(path).unwrap()).unwrap();
        let get_text = |pointer: &str| vectors.pointer(pointer).unwrap().as_str().unwrap();
        let parse_key = |name: &str| {
            let text = get_text(&format!("/params/keys/derived_{name}_pubkey"));
            text.parse::<PublicKey>().unwrap().into()
        };
        let expected: Transaction =
            deserialize_hex(get_text("/transactions/0/expected_commitment_tx_hex")).unwrap();

        let output_key = Vec::from_hex(get_text("/scripts/funding/funding_key")).unwrap();
        let funding = Utxo {
            outpoint: expected.input[0].previous_output,
            output: create_taproot_output(&output_key, Amount::from_sat(10_000_000)).unwrap(),
        };
        // The vector's fee rate is 15 satoshis per weight unit, and the weight is 968.
        let commitment = Commitment {
            obscured_number: 0x17fe_c519_dc55,
            local_amount: Amount::from_sat(7_000_000 - 15 * 968) - ANCHOR_AMOUNT * 2,
            remote_amount: Amount::from_sat(3_000_000),
            local_delayed_key: parse_key("local_delayed"),
            revocation_key: parse_key("revocation"),
            remote_key: parse_key("remote_payment"),
        };
        let spend = commitment.build_transaction(&funding).unwrap();
        let txid = Chain::default().verify_spend(&spend, expected.input[0].witness.to_vec());
        assert_eq!(txid.unwrap(), expected.compute_txid());
    }
}
