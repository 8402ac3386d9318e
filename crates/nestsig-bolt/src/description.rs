//! A description's encoding as `policy_data`, and the transaction that it stands for.

use bitcoin::hashes::{Hash, sha256};
use bitcoin::sighash::{Prevouts, SighashCache};
use bitcoin::{
    Amount, OutPoint, Psbt, ScriptBuf, TapSighashType, Transaction, TxOut, Txid, WitnessProgram,
    WitnessVersion, consensus,
};
use prost::Message;

use crate::error::{ensure_valid, name_error, require_field};
use crate::{ChannelParameters, DescribedTransaction, Description, InvalidDescription, Result};

/// The last byte is the format's version.
const PREFIX: &[u8] = b"chan\x01";

/// A transaction that spends a funding output.
#[derive(Debug)]
pub struct FundingSpend {
    /// It has no witnesses.
    pub transaction: Transaction,
    /// One per input.
    pub spent_outputs: Vec<TxOut>,
    /// BIP-341's key path hash of the funding input, with `SIGHASH_DEFAULT`.
    pub sighash: [u8; 32],
    /// For a commitment, the amount of our `to_local` or `to_remote` output. It is 0 if that is trimmed.
    pub local_output_sat: u64,
}

impl Description {
    /// Describes `transaction`, which spends the funding output of `channel`.
    pub fn new(channel: ChannelParameters, transaction: DescribedTransaction) -> Self {
        Self { channel: Some(channel), transaction: Some(transaction) }
    }

    /// Returns the `policy_data` that carries the description.
    pub fn encode_policy_data(&self) -> Vec<u8> {
        [PREFIX, &self.encode_to_vec()].concat()
    }

    /// Returns `None` if `policy_data` has another format.
    pub fn decode_policy_data(policy_data: &[u8]) -> Option<Result<Self>> {
        Some(Self::decode(policy_data.strip_prefix(PREFIX)?).map_err(name_error("encoding")))
    }

    /// Returns both fields, which are required.
    pub fn get_fields(&self) -> Result<(&ChannelParameters, &DescribedTransaction)> {
        Ok((
            require_field("channel", &self.channel)?,
            require_field("transaction", &self.transaction)?,
        ))
    }

    /// Builds the transaction, for a funding output with the x-only key `output_key`.
    pub fn build_spend(&self, output_key: &[u8; 32]) -> Result<FundingSpend> {
        let (channel, described) = self.get_fields()?;
        let (outpoint, capacity) = (channel.get_outpoint()?, channel.capacity_sat);
        let max_sat = Amount::MAX_MONEY.to_sat();
        ensure_valid!(
            capacity <= max_sat,
            "capacity_sat: expected at most {max_sat}, got {capacity}"
        );
        let program = WitnessProgram::new(WitnessVersion::V1, output_key);
        let funding_output = TxOut {
            value: Amount::from_sat(capacity),
            script_pubkey: ScriptBuf::new_witness_program(&program.map_err(name_error("key"))?),
        };
        let (mut spent_outputs, mut local_output_sat) = (vec![funding_output.clone()], 0);
        let transaction = match described {
            DescribedTransaction::Commitment(commitment) => {
                let transaction;
                (transaction, local_output_sat) = commitment.build_transaction(channel)?;
                transaction
            }
            DescribedTransaction::Close(close) => {
                consensus::deserialize(&close.transaction).map_err(name_error("transaction"))?
            }
            DescribedTransaction::Splice(splice) => {
                let psbt = Psbt::deserialize(&splice.psbt).map_err(name_error("psbt"))?;
                spent_outputs = list_spent_outputs(&psbt).ok_or_else(|| {
                    InvalidDescription("psbt: expected a witness_utxo for every input".into())
                })?;
                psbt.unsigned_tx
            }
        };
        let input_count = transaction.input.len();
        ensure_valid!(
            input_count == spent_outputs.len(),
            "transaction: expected 1 input, got {input_count}"
        );
        let input_index = std::iter::zip(&transaction.input, &spent_outputs)
            .position(|(input, spent)| {
                input.previous_output == outpoint && *spent == funding_output
            })
            .ok_or_else(|| {
                InvalidDescription(format!("no input spends {outpoint} with {capacity} sat"))
            })?;
        let prevouts = Prevouts::All(&spent_outputs);
        let sighash = SighashCache::new(&transaction)
            .taproot_key_spend_signature_hash(input_index, &prevouts, TapSighashType::Default)
            .map_err(name_error("transaction"))?;
        let sighash = sighash.to_byte_array();
        Ok(FundingSpend { transaction, spent_outputs, sighash, local_output_sat })
    }
}

impl ChannelParameters {
    /// Returns the funding output's location.
    pub fn get_outpoint(&self) -> Result<OutPoint> {
        let txid = Txid::from_slice(&self.funding_txid).map_err(name_error("funding_txid"))?;
        Ok(OutPoint::new(txid, self.funding_output_index))
    }

    /// Returns a hash of all fields.
    pub fn compute_hash(&self) -> [u8; 32] {
        sha256::Hash::hash(&self.encode_to_vec()).to_byte_array()
    }
}

/// Returns the `witness_utxo` of each input, unless one is missing.
pub fn list_spent_outputs(psbt: &Psbt) -> Option<Vec<TxOut>> {
    psbt.inputs.iter().map(|input| input.witness_utxo.clone()).collect()
}
