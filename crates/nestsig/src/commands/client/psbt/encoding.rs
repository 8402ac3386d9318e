//! Reads and writes PSBTs of version 0 (BIP-174) and version 2 (BIP-370).
//!
//! The `bitcoin` crate knows only version 0, and keeps the fields of version 2 as unknown ones. The
//! versions therefore differ only in the global map: one has the transaction, the other its number.
//! See `journal/psbt-version-2.md`.
//!
//! Invariant: a file is accepted only if it describes exactly one transaction, so that no other
//! program shows a different one than is signed.

use std::collections::BTreeMap;
use std::io::Read;
use std::ops::RangeInclusive;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use bitcoin::base64::prelude::{BASE64_STANDARD, Engine};
use bitcoin::consensus::{self, Decodable};
use bitcoin::psbt::Input;
use bitcoin::psbt::raw::Key;
use bitcoin::{
    OutPoint, Psbt, Sequence, TapSighashType, Transaction, TxIn, TxOut, VarInt, absolute,
};

const MAGIC: &[u8] = b"psbt\xff";
const GLOBAL_UNSIGNED_TX: u8 = 0x00;
const GLOBAL_TX_VERSION: u8 = 0x02;
const GLOBAL_FALLBACK_LOCKTIME: u8 = 0x03;
const GLOBAL_INPUT_COUNT: u8 = 0x04;
const GLOBAL_OUTPUT_COUNT: u8 = 0x05;
const GLOBAL_TX_MODIFIABLE: u8 = 0x06;
const GLOBAL_VERSION: u8 = 0xfb;
const IN_PREVIOUS_TXID: u8 = 0x0e;
const IN_OUTPUT_INDEX: u8 = 0x0f;
const IN_SEQUENCE: u8 = 0x10;
const IN_REQUIRED_TIME_LOCKTIME: u8 = 0x11;
const IN_REQUIRED_HEIGHT_LOCKTIME: u8 = 0x12;
const OUT_AMOUNT: u8 = 0x03;
const OUT_SCRIPT: u8 = 0x04;

/// The field types that only version 2 has.
const VERSION_2_GLOBAL_TYPES: RangeInclusive<u8> = GLOBAL_TX_VERSION..=GLOBAL_TX_MODIFIABLE;
const VERSION_2_INPUT_TYPES: RangeInclusive<u8> = IN_PREVIOUS_TXID..=IN_REQUIRED_HEIGHT_LOCKTIME;
const VERSION_2_OUTPUT_TYPES: RangeInclusive<u8> = OUT_AMOUNT..=OUT_SCRIPT;

/// A PSBT, with the version in which it is written.
pub(super) struct VersionedPsbt {
    pub(super) psbt: Psbt,
    is_version_2: bool,
    /// Each input as it was read, with its map. The `bitcoin` crate would compress the keys of
    /// `PSBT_IN_BIP32_DERIVATION`, so an unchanged input is written from that map.
    original_inputs: Vec<(Input, FieldMap)>,
    /// The encoded output maps. A signer changes none of them, but the `bitcoin` crate would reorder
    /// the leaves of `PSBT_OUT_TAP_TREE`.
    output_maps: Vec<u8>,
}

impl VersionedPsbt {
    /// Reads binary, base64 or hex from `path`, or from standard input if it is `-`.
    pub(super) fn read(path: &Path) -> Result<Self> {
        let mut bytes = Vec::new();
        match path.to_str() {
            Some("-") => std::io::stdin().read_to_end(&mut bytes)?,
            _ => std::fs::File::open(path)?.read_to_end(&mut bytes)?,
        };
        Self::parse(bytes)
    }

    pub(super) fn parse(mut bytes: Vec<u8>) -> Result<Self> {
        let is_binary = bytes.starts_with(MAGIC);
        if !is_binary {
            let text = String::from_utf8_lossy(&bytes);
            let text: String = text.trim_start_matches('\u{feff}').split_whitespace().collect();
            bytes = match text.get(..6) {
                Some("cHNidP") => {
                    BASE64_STANDARD.decode(text).context("expected one base64 text")?
                }
                Some("707362") => hex::decode(text).context("expected one hex text")?,
                _ => Vec::new(),
            };
        }
        let mut body = bytes.strip_prefix(MAGIC).context(
            "expected the magic bytes of BIP-174, in binary or in base64 or hex as UTF-8",
        )?;
        let mut global = FieldMap::decode(&mut body)?;
        let (is_version_2, mut rest) = (is_version_2(&global)?, body);
        global.check_keys(VERSION_2_GLOBAL_TYPES, is_version_2).context("global map")?;
        let (input_count, output_count) = if is_version_2 {
            let get_count = |field_type| global.get(field_type).map(|VarInt(count)| count);
            (get_count(GLOBAL_INPUT_COUNT)?, get_count(GLOBAL_OUTPUT_COUNT)?)
        } else {
            let psbt = Psbt::deserialize(&bytes)?;
            (psbt.inputs.len() as u64, psbt.outputs.len() as u64)
        };
        let decode_maps = |rest: &mut &[u8], name: &str, count: u64, types: RangeInclusive<u8>| {
            let maps = (0..count).map(|index| {
                FieldMap::decode(rest)
                    .and_then(|map| map.check_keys(types.clone(), is_version_2).map(|()| map))
                    .with_context(|| format!("{name} {index}"))
            });
            maps.collect::<Result<Vec<_>>>()
        };
        let inputs = decode_maps(&mut rest, "input", input_count, VERSION_2_INPUT_TYPES)?;
        let mut output_maps = rest.to_vec();
        let outputs = decode_maps(&mut rest, "output", output_count, VERSION_2_OUTPUT_TYPES)?;
        output_maps.truncate(output_maps.len() - rest.len());
        ensure!(
            rest.is_empty() || is_binary && matches!(rest, b"\n" | b"\r\n"),
            "expected the end of the file after {input_count} input and {output_count} output \
             maps, got {} bytes of trailing data",
            rest.len()
        );
        if is_version_2 {
            global.get_optional::<u8>(GLOBAL_TX_MODIFIABLE)?;
            let transaction = consensus::serialize(&build_transaction(&global, &inputs, &outputs)?);
            global.0.insert(vec![GLOBAL_UNSIGNED_TX], transaction);
            global.0.remove(&[GLOBAL_VERSION][..]);
        }
        let psbt = Psbt::deserialize(&global.encode_psbt(body))?;
        for (index, output) in psbt.unsigned_tx.output.iter().enumerate() {
            let amount = output.value.to_sat().cast_signed();
            ensure!(amount >= 0, "output {index}: expected an amount of at least 0, got {amount}");
        }
        super::musig::fields::check_fields(&psbt)?;
        let original_inputs = psbt.inputs.iter().cloned().zip(inputs).collect();
        Ok(Self { psbt, is_version_2, original_inputs, output_maps })
    }

    /// Returns the binary form.
    pub(super) fn serialize(&self) -> Result<Vec<u8>> {
        let bytes = self.psbt.serialize();
        let mut rest = &bytes[MAGIC.len()..];
        let mut global = FieldMap::decode(&mut rest)?;
        if self.is_version_2 {
            global.0.remove(&[GLOBAL_UNSIGNED_TX][..]);
            global.0.insert(vec![GLOBAL_VERSION], consensus::serialize(&2_u32));
        }
        let mut body = Vec::new();
        for (input, (original, original_map)) in self.psbt.inputs.iter().zip(&self.original_inputs)
        {
            let map = FieldMap::decode(&mut rest)?;
            body.extend(if input == original { original_map } else { &map }.encode());
        }
        body.extend(&self.output_maps);
        Ok(global.encode_psbt(&body))
    }
}

/// Updates the flags that say which changes keep the signatures valid, as BIP-370 asks of a signer.
pub(super) fn restrict_modifications(psbt: &mut Psbt, sighash_type: TapSighashType) {
    const INPUTS_MODIFIABLE: u8 = 1;
    const OUTPUTS_MODIFIABLE: u8 = 2;
    const HAS_SIGHASH_SINGLE: u8 = 4;
    let key = Key { type_value: GLOBAL_TX_MODIFIABLE, key: Vec::new() };
    let Some([flags]) = psbt.unknown.get_mut(&key).map(Vec::as_mut_slice) else { return };
    let (is_anyone_can_pay, output_type) = (sighash_type as u8 >= 0x80, sighash_type as u8 & 3);
    if !is_anyone_can_pay {
        *flags &= !INPUTS_MODIFIABLE;
    }
    if output_type != TapSighashType::None as u8 {
        *flags &= !OUTPUTS_MODIFIABLE;
    }
    if output_type == TapSighashType::Single as u8 {
        *flags |= HAS_SIGHASH_SINGLE;
    }
}

fn is_version_2(global: &FieldMap) -> Result<bool> {
    let has_transaction = global.0.contains_key(&[GLOBAL_UNSIGNED_TX][..]);
    match global.get_optional::<u32>(GLOBAL_VERSION)?.unwrap_or(0) {
        0 => Ok(false),
        2 if has_transaction => bail!("version 2 must not have an unsigned transaction"),
        2 => Ok(true),
        version => bail!("expected version 0 or 2, got {version}"),
    }
}

/// Builds the transaction of a version 2 PSBT.
fn build_transaction(
    global: &FieldMap,
    inputs: &[FieldMap],
    outputs: &[FieldMap],
) -> Result<Transaction> {
    let convert_input = |input: &FieldMap| {
        let previous_output =
            OutPoint::new(input.get(IN_PREVIOUS_TXID)?, input.get(IN_OUTPUT_INDEX)?);
        let sequence = input.get_optional(IN_SEQUENCE)?.unwrap_or(Sequence::MAX);
        Ok(TxIn { previous_output, sequence, ..TxIn::default() })
    };
    let convert_output = |output: &FieldMap| {
        let script = output.0.get(&[OUT_SCRIPT][..]).context("an output lacks its script")?;
        Ok(TxOut { value: output.get(OUT_AMOUNT)?, script_pubkey: script.clone().into() })
    };
    ensure!(!inputs.is_empty(), "expected at least 1 input, got 0");
    Ok(Transaction {
        version: global.get(GLOBAL_TX_VERSION)?,
        lock_time: absolute::LockTime::from_consensus(compute_lock_time(global, inputs)?),
        input: inputs.iter().map(convert_input).collect::<Result<_>>()?,
        output: outputs.iter().map(convert_output).collect::<Result<_>>()?,
    })
}

/// BIP-370: the latest lock time of the kind that every input accepts, and a height if both are.
fn compute_lock_time(global: &FieldMap, inputs: &[FieldMap]) -> Result<u32> {
    let mut requirements = Vec::new();
    for input in inputs {
        let height = input.get_optional(IN_REQUIRED_HEIGHT_LOCKTIME)?;
        let time = input.get_optional(IN_REQUIRED_TIME_LOCKTIME)?;
        ensure!(height != Some(0), "expected a required lock height of at least 1, got 0");
        height.map(absolute::Height::from_consensus).transpose()?;
        time.map(absolute::Time::from_consensus).transpose()?;
        requirements.extend(height.or(time).map(|_| [height, time]));
    }
    if requirements.is_empty() {
        return Ok(global.get_optional(GLOBAL_FALLBACK_LOCKTIME)?.unwrap_or(0));
    }
    let find_latest = |kind: usize| {
        requirements.iter().try_fold(0, |latest, values| Some(values[kind]?.max(latest)))
    };
    find_latest(0)
        .or(find_latest(1))
        .context("the inputs require both a height and a time as lock time")
}

/// The values of one map by their keys, which start with the field's type.
struct FieldMap(BTreeMap<Vec<u8>, Vec<u8>>);

impl FieldMap {
    fn decode(bytes: &mut &[u8]) -> Result<Self> {
        let mut fields = BTreeMap::new();
        let mut decode_bytes = || Vec::<u8>::consensus_decode(bytes).context("a map is truncated");
        loop {
            let key = decode_bytes()?;
            let Some(&field_type) = key.first() else { return Ok(Self(fields)) };
            let duplicate = fields.insert(key, decode_bytes()?);
            ensure!(duplicate.is_none(), "a key of type {field_type:#04x} appears twice");
        }
    }

    /// Checks that `version_2_types` occur only in version 2, and without key data.
    fn check_keys(&self, version_2_types: RangeInclusive<u8>, is_version_2: bool) -> Result<()> {
        for key in self.0.keys() {
            let (VarInt(field_type), _) = consensus::deserialize_partial(key)
                .context("a key's type is not a minimal CompactSize")?;
            if u8::try_from(field_type).is_ok_and(|value| version_2_types.contains(&value)) {
                ensure!(is_version_2, "version 0 must not have a field of type {field_type:#04x}");
                ensure!(key.len() == 1, "a field of type {field_type:#04x} must not have key data");
            }
        }
        Ok(())
    }

    fn get_optional<T: Decodable>(&self, field_type: u8) -> Result<Option<T>> {
        let value = self.0.get(&[field_type][..]).map(|value| consensus::deserialize(value));
        value.transpose().with_context(|| format!("invalid field of type {field_type:#04x}"))
    }

    fn get<T: Decodable>(&self, field_type: u8) -> Result<T> {
        let value = self.get_optional(field_type)?;
        value.with_context(|| format!("version 2 requires a field of type {field_type:#04x}"))
    }

    /// Returns the PSBT with this global map and the input and output maps in `body`.
    fn encode_psbt(&self, body: &[u8]) -> Vec<u8> {
        [MAGIC, &self.encode(), body].concat()
    }

    fn encode(&self) -> Vec<u8> {
        let fields = self.0.iter().flat_map(|(key, value)| [key, value]);
        fields.flat_map(consensus::serialize).chain([0]).collect()
    }
}

#[cfg(test)]
mod tests;
