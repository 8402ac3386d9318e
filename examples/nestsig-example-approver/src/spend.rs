//! Determines what a signature on a message would spend.

use anyhow::{Context, Result};
use bitcoin::amount::CheckedSum;
use bitcoin::hashes::Hash;
use bitcoin::sighash::{Prevouts, SighashCache};
use bitcoin::{Amount, Psbt, TapSighashType, Txid};

/// The value that a transaction moves away from the signed input's script, fee included.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Spend {
    pub txid: Txid,
    pub amount: Amount,
}

/// Checks that `message` is the BIP-341 `SIGHASH_DEFAULT` key path sighash of an input of the PSBT
/// in `policy_data`.
///
/// That sighash covers every output and the amount and script of every input. If the PSBT
/// misstates any of them, the signature is therefore invalid on the chain.
pub(crate) fn verify_spend(message: &[u8], policy_data: &[u8]) -> Result<Spend> {
    let psbt = Psbt::deserialize(policy_data).context("policy_data is not a binary PSBT")?;
    let transaction = &psbt.unsigned_tx;
    let prevouts: Option<Vec<_>> =
        psbt.inputs.iter().map(|input| input.witness_utxo.as_ref()).collect();
    let prevouts = prevouts.context("expected a witness_utxo for every input")?;

    let mut cache = SighashCache::new(transaction);
    let input_index = (0..prevouts.len())
        .find(|&index| {
            cache
                .taproot_key_spend_signature_hash(
                    index,
                    &Prevouts::All(&prevouts),
                    TapSighashType::Default,
                )
                .is_ok_and(|sighash| sighash.as_byte_array() == message)
        })
        .context("message is not the sighash of any input of the PSBT")?;

    let own_script = &prevouts[input_index].script_pubkey;
    let change_outputs =
        transaction.output.iter().filter(|output| output.script_pubkey == *own_script);
    let change = change_outputs.map(|output| output.value).checked_sum();
    let input_total = prevouts.iter().map(|prevout| prevout.value).checked_sum();
    let amount = input_total.zip(change).and_then(|(total, change)| total.checked_sub(change));
    let amount = amount.context("the amounts overflow, or the change exceeds the inputs")?;
    Ok(Spend { txid: transaction.compute_txid(), amount })
}
