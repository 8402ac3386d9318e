//! Finds the inputs of a PSBT that a tree can spend.

use std::collections::{BTreeSet, HashMap};

use anyhow::{Context, Result, bail, ensure};
use bitcoin::bip32::ChildNumber;
use bitcoin::hashes::Hash;
use bitcoin::{Psbt, TapNodeHash, TapSighashType, TxOut, psbt};
use nestsig_client::{Taproot, TreePins};

/// The key type in BIP-373.
const PSBT_IN_MUSIG2_PARTICIPANT_PUBKEYS: u8 = 0x1a;

pub(super) struct OwnInput {
    pub(super) index: usize,
    pub(super) channel: Option<u32>,
    pub(super) taproot: Taproot,
    pub(super) sighash_type: TapSighashType,
}

/// A BIP-341 sighash covers the spent outputs of all inputs, not only that of its own.
pub(super) fn list_spent_outputs(psbt: &Psbt) -> Result<Vec<TxOut>> {
    let inputs = psbt.inputs.iter().zip(&psbt.unsigned_tx.input).zip(psbt.iter_funding_utxos());
    let outputs = inputs.enumerate().map(|(index, ((input, transaction_input), output))| {
        if let Some(transaction) = &input.non_witness_utxo {
            let (expected, actual) =
                (transaction_input.previous_output.txid, transaction.compute_txid());
            ensure!(
                expected == actual,
                "input {index}: non_witness_utxo: expected {expected}, got {actual}"
            );
            let output = transaction.tx_out(transaction_input.previous_output.vout as usize);
            let output = output.with_context(|| format!("input {index}: non_witness_utxo"))?;
            if let Some(actual) = input.witness_utxo.as_ref().filter(|actual| *actual != output) {
                bail!("input {index}: witness_utxo: expected {output:?} as in non_witness_utxo, got {actual:?}");
            }
        }
        output
            .cloned()
            .with_context(|| format!("input {index}: expected a witness_utxo or non_witness_utxo"))
    });
    outputs.collect()
}

pub(super) fn is_final(input: &psbt::Input) -> bool {
    input.final_script_witness.is_some() || input.final_script_sig.is_some()
}

/// Returns the x-only key of a Taproot output.
pub(super) fn get_output_key(output: &TxOut) -> &[u8] {
    &output.script_pubkey.as_bytes()[2..]
}

/// The PSBT's derivation paths only suggest channels. An input is the tree's if the key that one of
/// them selects is that of its spent output.
pub(super) fn find_own_inputs(
    pins: &TreePins,
    tree: &str,
    extra_channels: &[u32],
    psbt: &Psbt,
    spent_outputs: &[TxOut],
) -> Result<Vec<OwnInput>> {
    let inputs = (psbt.inputs.iter().enumerate())
        .filter(|(index, input)| spent_outputs[*index].script_pubkey.is_p2tr() && !is_final(input));
    let mut selectors = BTreeSet::new();
    for (_, input) in inputs.clone() {
        let channels = list_channels(input).chain(extra_channels.iter().copied());
        selectors.extend(
            channels.map(Some).chain([None]).map(|channel| (channel, input.tap_merkle_root)),
        );
    }
    let mut selectors_by_key = HashMap::new();
    for selector @ (channel, merkle_root) in selectors {
        let key = pins.derive_key(tree, channel, Some(convert_merkle_root(merkle_root)))?;
        selectors_by_key.insert(key.public_key, selector);
    }

    let mut own_inputs = Vec::new();
    for (index, input) in inputs {
        if let Some(&(channel, merkle_root)) =
            selectors_by_key.get(get_output_key(&spent_outputs[index]))
        {
            let sighash_type = input.taproot_hash_ty().with_context(|| format!("input {index}"))?;
            own_inputs.push(OwnInput {
                index,
                channel,
                taproot: convert_merkle_root(merkle_root),
                sighash_type,
            });
        }
    }
    Ok(own_inputs)
}

/// Returns the first input that is not final and has a `musig()` key.
pub(super) fn find_musig_input(psbt: &Psbt) -> Option<usize> {
    let has_participants = |input: &psbt::Input| {
        input.unknown.keys().any(|key| key.type_value == PSBT_IN_MUSIG2_PARTICIPANT_PUBKEYS)
    };
    psbt.inputs.iter().position(|input| !is_final(input) && has_participants(input))
}

fn list_channels(input: &psbt::Input) -> impl Iterator<Item = u32> {
    let sources = input.tap_key_origins.values().map(|(_, source)| source);
    sources.chain(input.bip32_derivation.values()).filter_map(|(_, path)| {
        match path.as_ref().last()? {
            ChildNumber::Normal { index } => Some(*index),
            ChildNumber::Hardened { .. } => None,
        }
    })
}

fn convert_merkle_root(merkle_root: Option<TapNodeHash>) -> Taproot {
    Taproot { merkle_root: merkle_root.map(|root| root.to_byte_array().to_vec().into()) }
}
