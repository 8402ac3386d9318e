//! The facts that a key path sighash commits to. `docs/policy.md` defines the two formats.

use anyhow::{Context, Result, ensure};
use bitcoin::consensus::{self, Decodable};
use bitcoin::hashes::{Hash, sha256};
use bitcoin::sighash::{Prevouts, SighashCache};
use bitcoin::transaction::{InputWeightPrediction, predict_weight};
use bitcoin::{Amount, OutPoint, Psbt, TapSighash, TapSighashType, Transaction, TxOut, Txid};
use nestsig_bolt::list_spent_outputs;

use crate::state::{Coin, FundingKey};

const SUMMARY_PREFIX: &[u8] = b"tsum\x01";
/// Offsets in BIP-341's preimage: epoch, hash type, version, lock time, the hashes of the outpoints,
/// amounts, scripts, sequences and outputs, spend type and input index.
const VERSION_OFFSET: usize = 2;
const AMOUNTS_HASH_OFFSET: usize = 42;
const OUTPUTS_HASH_OFFSET: usize = 138;
const SPEND_TYPE_OFFSET: usize = 170;
const PREIMAGE_BYTES: usize = 175;

/// Its inputs add up to at most 21 million bitcoins, and its outputs to no more than its inputs.
pub(super) struct VerifiedTransaction {
    /// Equal for all inputs of one transaction.
    pub(super) id: [u8; 32],
    /// A summary hides it, and a `scriptSig` would change it.
    pub(super) txid: Option<Txid>,
    pub(super) inputs: Vec<Coin>,
    pub(super) outputs: Vec<TxOut>,
    pub(super) fee_sat: u64,
}

impl VerifiedTransaction {
    /// Reads `policy_data` as a summary or a PSBT, and checks it against `message`.
    pub(super) fn from_policy_data(message: &[u8], policy_data: &[u8]) -> Result<Self> {
        match policy_data.strip_prefix(SUMMARY_PREFIX) {
            Some(summary) => Self::from_summary(message, summary),
            None => Self::from_psbt(message, policy_data),
        }
    }

    /// The caller has checked that the message commits to both parameters.
    pub(super) fn from_transaction(
        transaction: Transaction,
        spent_outputs: &[TxOut],
    ) -> Result<Self> {
        let txid = transaction.compute_txid();
        let inputs = std::iter::zip(&transaction.input, spent_outputs)
            .map(|(input, spent)| create_coin(Some(input.previous_output), spent));
        let final_txid = find_malleable_input(spent_outputs).is_none().then_some(txid);
        Self::new(txid.to_byte_array(), final_txid, inputs.collect(), transaction.output)
    }

    fn new(
        id: [u8; 32],
        txid: Option<Txid>,
        inputs: Vec<Coin>,
        outputs: Vec<TxOut>,
    ) -> Result<Self> {
        let input_sat: u128 = inputs.iter().map(|input| u128::from(input.amount_sat)).sum();
        let output_sat: u128 = outputs.iter().map(|output| u128::from(output.value.to_sat())).sum();
        let max_sat = Amount::MAX_MONEY.to_sat();
        ensure!(
            output_sat <= input_sat && input_sat <= max_sat.into(),
            "expected outputs <= inputs <= {max_sat} sat, got {output_sat} and {input_sat}"
        );
        Ok(Self { id, txid, inputs, outputs, fee_sat: (input_sat - output_sat) as u64 })
    }

    fn from_psbt(message: &[u8], bytes: &[u8]) -> Result<Self> {
        let psbt = Psbt::deserialize(bytes).context("policy_data is not a binary PSBT")?;
        let spent_outputs =
            list_spent_outputs(&psbt).context("expected a witness_utxo for every input")?;
        let (mut cache, prevouts) =
            (SighashCache::new(&psbt.unsigned_tx), Prevouts::All(&spent_outputs));
        // Only these two types cover every output, and the amount and script of every input.
        let mut candidates = (0..spent_outputs.len())
            .flat_map(|index| [(index, TapSighashType::Default), (index, TapSighashType::All)]);
        ensure!(
            candidates.any(|(index, sighash_type)| {
                let sighash =
                    cache.taproot_key_spend_signature_hash(index, &prevouts, sighash_type);
                sighash.is_ok_and(|sighash| sighash.as_byte_array() == message)
            }),
            "message is no key path sighash of the PSBT with SIGHASH_DEFAULT or SIGHASH_ALL"
        );
        Self::from_transaction(psbt.unsigned_tx, &spent_outputs)
    }

    fn from_summary(message: &[u8], summary: &[u8]) -> Result<Self> {
        let (preimage, mut rest) =
            summary.split_first_chunk::<PREIMAGE_BYTES>().context("the summary is truncated")?;
        ensure!(
            TapSighash::hash(preimage)[..] == *message,
            "message is not the hash of the summary's preimage"
        );
        ensure!(
            matches!(preimage, [0, 0 | 1, ..]) && preimage[SPEND_TYPE_OFFSET] == 0,
            "expected a key path spend with SIGHASH_DEFAULT or SIGHASH_ALL"
        );
        let amounts = Vec::<u64>::consensus_decode(&mut rest).context("the summary's amounts")?;
        let outputs: Vec<TxOut> = consensus::deserialize(rest).context("the summary's outputs")?;
        ensure!(
            preimage[AMOUNTS_HASH_OFFSET..].starts_with(&hash_items(&amounts))
                && preimage[OUTPUTS_HASH_OFFSET..].starts_with(&hash_items(&outputs)),
            "message does not commit to the summary's amounts and outputs"
        );
        let id = sha256::Hash::hash(&preimage[VERSION_OFFSET..SPEND_TYPE_OFFSET]).to_byte_array();
        let inputs = amounts.into_iter().map(|amount_sat| Coin { amount_sat, funding: None });
        Self::new(id, None, inputs.collect(), outputs)
    }

    /// Returns the output at `index`.
    pub(super) fn get_output_coin(&self, index: usize) -> Coin {
        create_coin(self.txid.map(|txid| OutPoint::new(txid, index as u32)), &self.outputs[index])
    }

    /// Returns the fee at `fee_rate` sat/vB if every input is a key path spend.
    pub(super) fn compute_fee(&self, fee_rate: u32) -> u64 {
        let inputs = self.inputs.iter().map(|_| InputWeightPrediction::P2TR_KEY_DEFAULT_SIGHASH);
        let weight =
            predict_weight(inputs, self.outputs.iter().map(|output| output.script_pubkey.len()));
        weight.to_vbytes_ceil() * u64::from(fee_rate)
    }
}

/// Returns the index of an input that may have a `scriptSig`. The txid covers that, but no sighash does.
pub(super) fn find_malleable_input(spent_outputs: &[TxOut]) -> Option<usize> {
    spent_outputs.iter().position(|output| !output.script_pubkey.is_witness_program())
}

fn create_coin(outpoint: Option<OutPoint>, output: &TxOut) -> Coin {
    let script = Some(&output.script_pubkey).filter(|script| script.is_p2tr());
    let output_key = script.and_then(|script| script.as_bytes().last_chunk());
    let funding = output_key.zip(outpoint).map(|(key, outpoint)| FundingKey::new(key, outpoint));
    Coin { amount_sat: output.value.to_sat(), funding }
}

fn hash_items(items: &[impl consensus::Encodable]) -> [u8; 32] {
    let bytes: Vec<_> = items.iter().flat_map(consensus::serialize).collect();
    sha256::Hash::hash(&bytes).to_byte_array()
}
