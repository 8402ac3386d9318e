//! Determines what a signature on a message would spend.

use anyhow::{Context, Result};
use bitcoin::amount::CheckedSum;
use bitcoin::hashes::Hash;
use bitcoin::sighash::{Prevouts, SighashCache};
use bitcoin::{Amount, Psbt, Script, TapSighashType, TxOut};
use nestsig_proto::v1::ApproveRequest;

use crate::summary::{SUMMARY_PREFIX, verify_summary};

/// The value that a transaction moves away from the signed input's script, fee included.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Spend {
    /// Equal for all inputs of one transaction.
    pub transaction_hash: [u8; 32],
    pub amount: Amount,
}

/// Reads `policy_data` as a summary or a PSBT, and checks it against the request's message.
pub(crate) fn verify_spend(request: &ApproveRequest) -> Result<Spend> {
    match request.policy_data.strip_prefix(SUMMARY_PREFIX) {
        Some(summary) => verify_summary(request, summary),
        None => verify_psbt(&request.message, &request.policy_data),
    }
}

/// Checks that `message` is the BIP-341 key path sighash, with `SIGHASH_DEFAULT` or `SIGHASH_ALL`,
/// of an input of the PSBT in `policy_data`.
///
/// That sighash covers every output and the amount and script of every input. If the PSBT
/// misstates any of them, the signature is therefore invalid on the chain.
fn verify_psbt(message: &[u8], policy_data: &[u8]) -> Result<Spend> {
    let psbt = Psbt::deserialize(policy_data).context("policy_data is not a binary PSBT")?;
    let transaction = &psbt.unsigned_tx;
    let prevouts: Option<Vec<_>> =
        psbt.inputs.iter().map(|input| input.witness_utxo.as_ref()).collect();
    let prevouts = prevouts.context("expected a witness_utxo for every input")?;

    let mut cache = SighashCache::new(transaction);
    let input_index = (0..prevouts.len())
        .find(|&index| {
            [TapSighashType::Default, TapSighashType::All].into_iter().any(|sighash_type| {
                cache
                    .taproot_key_spend_signature_hash(
                        index,
                        &Prevouts::All(&prevouts),
                        sighash_type,
                    )
                    .is_ok_and(|sighash| sighash.as_byte_array() == message)
            })
        })
        .context("message is not the sighash of any input of the PSBT")?;

    let own_script = &prevouts[input_index].script_pubkey;
    let input_amounts = prevouts.iter().map(|prevout| prevout.value);
    let amount = compute_spent_amount(input_amounts, &transaction.output, own_script)?;
    Ok(Spend { transaction_hash: transaction.compute_txid().to_byte_array(), amount })
}

pub(crate) fn compute_spent_amount(
    input_amounts: impl Iterator<Item = Amount>,
    outputs: &[TxOut],
    own_script: &Script,
) -> Result<Amount> {
    let change_outputs = outputs.iter().filter(|output| output.script_pubkey == *own_script);
    let change = change_outputs.map(|output| output.value).checked_sum();
    (input_amounts.checked_sum().zip(change))
        .and_then(|(total, change)| total.checked_sub(change))
        .context("the amounts overflow, or the change exceeds the inputs")
}
