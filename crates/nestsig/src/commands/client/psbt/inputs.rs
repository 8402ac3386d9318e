//! Finds the inputs of a PSBT that a tree can spend.

use std::collections::{BTreeSet, HashMap, HashSet};

use anyhow::{Context, Result, anyhow, bail, ensure};
use bitcoin::bip32::{ChildNumber, Fingerprint};
use bitcoin::hashes::{Hash, hash160};
use bitcoin::{Psbt, TapNodeHash, TapSighashType, TxOut, psbt};
use nestsig_client::{Taproot, TreePins};

use super::musig::JointKey;
use super::musig::fields::list_aggregations;

pub(super) struct OwnInput {
    pub(super) index: usize,
    pub(super) channel: Option<u32>,
    pub(super) taproot: Taproot,
    pub(super) sighash_type: TapSighashType,
    /// Present if the tree is one participant of a `musig()`.
    pub(super) joint_key: Option<JointKey>,
}

/// The inputs that are not final and involve a key of the tree.
#[derive(Default)]
pub(super) struct Selection {
    pub(super) own_inputs: Vec<OwnInput>,
    /// One error per input that the tree cannot sign, which names its form.
    pub(super) unsupported_inputs: Vec<anyhow::Error>,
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
pub(super) fn select_inputs(
    pins: &TreePins,
    tree: &str,
    extra_channels: &[u32],
    psbt: &Psbt,
    spent_outputs: &[TxOut],
) -> Result<Selection> {
    let inputs = (psbt.inputs.iter().enumerate())
        .filter(|(index, input)| spent_outputs[*index].script_pubkey.is_p2tr() && !is_final(input));
    let keys =
        CandidateKeys::derive(pins, tree, extra_channels, inputs.clone().map(|(_, input)| input))?;
    let mut selection = Selection::default();
    for (index, input) in inputs {
        let output_key = get_output_key(&spent_outputs[index]);
        let (channel, merkle_root, joint_key) = match keys.output_keys.get(output_key) {
            Some(&(channel, merkle_root)) => (channel, merkle_root, None),
            None => match keys.find_joint_key(input, output_key) {
                Ok(Some((channel, key))) => (Some(channel), input.tap_merkle_root, Some(key)),
                Ok(None) => continue,
                Err(error) => {
                    selection.unsupported_inputs.push(error.context(format!("input {index}")));
                    continue;
                }
            },
        };
        let sighash_type = input.taproot_hash_ty().with_context(|| format!("input {index}"))?;
        let taproot = convert_merkle_root(merkle_root);
        selection.own_inputs.push(OwnInput { index, channel, taproot, sighash_type, joint_key });
    }
    Ok(selection)
}

/// The tree's keys for the channels that a PSBT or the command line suggests.
#[derive(Default)]
struct CandidateKeys {
    /// The channel and the Merkle root of each x-only output key.
    output_keys: HashMap<Vec<u8>, (Option<u32>, Option<TapNodeHash>)>,
    /// The channel of each compressed funding key.
    funding_keys: HashMap<Vec<u8>, u32>,
    /// The x-only tree key and channel keys, without a Taproot tweak.
    internal_keys: HashSet<Vec<u8>>,
    tree_fingerprint: Fingerprint,
}

impl CandidateKeys {
    fn derive<'a>(
        pins: &TreePins,
        tree: &str,
        extra_channels: &[u32],
        inputs: impl Iterator<Item = &'a psbt::Input>,
    ) -> Result<Self> {
        let mut selectors = BTreeSet::new();
        for input in inputs {
            let channels = list_channels(input).chain(extra_channels.iter().copied());
            selectors.extend(
                channels.map(Some).chain([None]).map(|channel| (channel, input.tap_merkle_root)),
            );
        }
        let tree_fingerprint = compute_fingerprint(&pins.get_top_node(tree)?.key().to_bytes());
        let mut keys = Self { tree_fingerprint, ..Self::default() };
        for selector @ (channel, merkle_root) in selectors {
            let key = pins.derive_key(tree, channel, Some(convert_merkle_root(merkle_root)))?;
            keys.output_keys.insert(key.public_key.into(), selector);
            keys.internal_keys.insert(pins.derive_key(tree, channel, None)?.public_key.into());
            if let Some(channel) = channel {
                keys.funding_keys
                    .insert(pins.derive_funding_key(tree, channel)?.funding_key.into(), channel);
            }
        }
        Ok(keys)
    }

    /// Returns the `musig()` of a funding key that gives `output_key`, with that key's channel. Fails
    /// with the name of the form if `input` involves a key of the tree in any other way.
    fn find_joint_key(
        &self,
        input: &psbt::Input,
        output_key: &[u8],
    ) -> Result<Option<(u32, JointKey)>> {
        let mut first_error = None;
        for aggregation in list_aggregations(input) {
            for &key in &aggregation.participant_keys {
                if let Some(&channel) = self.funding_keys.get(&key.serialize()[..]) {
                    match JointKey::new(&aggregation, key, input, output_key) {
                        Ok(joint_key) => return Ok(Some((channel, joint_key))),
                        Err(error) => first_error.get_or_insert(error),
                    };
                } else if self.internal_keys.contains(&key.serialize()[1..]) {
                    first_error.get_or_insert(anyhow!(
                        "XPUB or XPUB/i as a musig() participant is not supported, only a funding \
                         key; see `nestsig tree export --counterparty-key`"
                    ));
                }
            }
        }
        first_error.map_or_else(|| self.check_unrelated(input, output_key).map(|()| None), Err)
    }

    /// Fails if `input`, which has no `musig()` of the tree, has a key of the tree that cannot sign.
    fn check_unrelated(&self, input: &psbt::Input, output_key: &[u8]) -> Result<()> {
        ensure!(
            !self.internal_keys.contains(output_key),
            "rawtr(), an output key without a Taproot tweak, is not supported"
        );
        for (key, (leaf_hashes, (fingerprint, path))) in &input.tap_key_origins {
            if self.internal_keys.contains(&key.serialize()[..]) {
                ensure!(
                    leaf_hashes.is_empty(),
                    "a key of the tree in a script path is not supported"
                );
                bail!(
                    "its internal key and PSBT_IN_TAP_MERKLE_ROOT do not give the key of its spent output"
                );
            }
            let is_unhardened = path.into_iter().all(ChildNumber::is_normal);
            ensure!(
                *fingerprint != self.tree_fingerprint || path.len() < 2 || !is_unhardened,
                "XPUB/{path} is not supported: the tree signs only for XPUB and XPUB/i"
            );
        }
        Ok(())
    }
}

/// Returns the BIP-32 fingerprint of a compressed key.
pub(super) fn compute_fingerprint(key: &[u8; 33]) -> Fingerprint {
    let hash = hash160::Hash::hash(key);
    Fingerprint::from([hash[0], hash[1], hash[2], hash[3]])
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
