//! The fields of BIP-373, which the `bitcoin` crate keeps as unknown ones.

use anyhow::{Context, Result, ensure};
use bitcoin::psbt::raw::{Key, ProprietaryKey};
use bitcoin::psbt::{Input, Psbt};
use secp256k1::PublicKey;
use secp256k1::musig::{PartialSignature, PublicNonce};

const IN_PARTICIPANT_KEYS: u8 = 0x1a;
const IN_PUBLIC_NONCE: u8 = 0x1b;
const IN_PARTIAL_SIGNATURE: u8 = 0x1c;
const OUT_PARTICIPANT_KEYS: u8 = 0x08;
/// The proprietary field with the ID of the reservation behind a public nonce. Its key data is that
/// of the nonce's field.
const PROPRIETARY_PREFIX: &[u8] = b"nestsig";
const PROPRIETARY_NONCE_ID: u8 = 0x00;

const KEY_BYTES: usize = 33;
const LEAF_HASH_BYTES: usize = 32;

/// One `PSBT_IN_MUSIG2_PARTICIPANT_PUBKEYS`.
pub(in super::super) struct KeyAggregation {
    pub(in super::super) aggregate_key: PublicKey,
    /// In the order of aggregation. Not empty.
    pub(in super::super) participant_keys: Vec<PublicKey>,
}

/// Fails if a field of BIP-373 is malformed.
pub(in super::super) fn check_fields(psbt: &Psbt) -> Result<()> {
    let inputs = psbt.inputs.iter().map(|input| &input.unknown).enumerate();
    for (index, (key, value)) in
        inputs.flat_map(|(index, map)| map.iter().map(move |field| (index, field)))
    {
        let (name, result) = match key.type_value {
            IN_PARTICIPANT_KEYS => ("PARTICIPANT_PUBKEYS", parse_aggregation(key, value).map(drop)),
            IN_PUBLIC_NONCE => {
                ("PUB_NONCE", check_session_key(key).and(parse_nonce(value).map(drop)))
            }
            IN_PARTIAL_SIGNATURE => {
                ("PARTIAL_SIG", check_session_key(key).and(parse_signature(value).map(drop)))
            }
            _ => continue,
        };
        result.with_context(|| format!("input {index}: PSBT_IN_MUSIG2_{name}"))?;
    }
    for (index, output) in psbt.outputs.iter().enumerate() {
        for (key, value) in &output.unknown {
            if key.type_value == OUT_PARTICIPANT_KEYS {
                parse_aggregation(key, value).with_context(|| {
                    format!("output {index}: PSBT_OUT_MUSIG2_PARTICIPANT_PUBKEYS")
                })?;
            }
        }
    }
    Ok(())
}

/// `input` must have passed [`check_fields`].
pub(in super::super) fn list_aggregations(input: &Input) -> impl Iterator<Item = KeyAggregation> {
    (input.unknown.iter().filter(|(key, _)| key.type_value == IN_PARTICIPANT_KEYS))
        .flat_map(|(key, value)| parse_aggregation(key, value))
}

/// Removes the fields of BIP-373 and the nonce IDs, as a finalizer does.
pub(in super::super) fn remove_fields(input: &mut Input) {
    let types = IN_PARTICIPANT_KEYS..=IN_PARTIAL_SIGNATURE;
    input.unknown.retain(|key, _| !types.contains(&key.type_value));
    input.proprietary.retain(|key, _| key.prefix != PROPRIETARY_PREFIX);
}

/// The fields of one participant in the session for an input's key path.
pub(super) struct ParticipantFields {
    key_data: Vec<u8>,
}

impl ParticipantFields {
    /// `output_key` has the Taproot tweak, as in the BIP's test vectors.
    pub(super) fn new(participant_key: PublicKey, output_key: PublicKey) -> Self {
        Self { key_data: [participant_key.serialize(), output_key.serialize()].concat() }
    }

    pub(super) fn get_nonce(&self, input: &Input) -> Option<PublicNonce> {
        parse_nonce(input.unknown.get(&self.build_key(IN_PUBLIC_NONCE))?).ok()
    }

    pub(super) fn get_signature(&self, input: &Input) -> Option<PartialSignature> {
        parse_signature(input.unknown.get(&self.build_key(IN_PARTIAL_SIGNATURE))?).ok()
    }

    pub(super) fn get_nonce_id(&self, input: &Input) -> Option<String> {
        Some(String::from_utf8_lossy(input.proprietary.get(&self.build_nonce_id_key())?).into())
    }

    pub(super) fn set_nonce(&self, input: &mut Input, nonce: &[u8]) {
        input.unknown.insert(self.build_key(IN_PUBLIC_NONCE), nonce.into());
    }

    pub(super) fn set_signature(&self, input: &mut Input, signature: &[u8]) {
        input.unknown.insert(self.build_key(IN_PARTIAL_SIGNATURE), signature.into());
    }

    pub(super) fn set_nonce_id(&self, input: &mut Input, nonce_id: &str) {
        input.proprietary.insert(self.build_nonce_id_key(), nonce_id.into());
    }

    pub(super) fn remove_all(&self, input: &mut Input) {
        input.unknown.remove(&self.build_key(IN_PUBLIC_NONCE));
        input.unknown.remove(&self.build_key(IN_PARTIAL_SIGNATURE));
        input.proprietary.remove(&self.build_nonce_id_key());
    }

    fn build_key(&self, type_value: u8) -> Key {
        Key { type_value, key: self.key_data.clone() }
    }

    fn build_nonce_id_key(&self) -> ProprietaryKey {
        let (prefix, key) = (PROPRIETARY_PREFIX.into(), self.key_data.clone());
        ProprietaryKey { prefix, subtype: PROPRIETARY_NONCE_ID, key }
    }
}

fn parse_aggregation(key: &Key, value: &[u8]) -> Result<KeyAggregation> {
    ensure!(!value.is_empty(), "expected at least 1 participant key, got 0");
    let participant_keys = value.chunks(KEY_BYTES).map(parse_key).collect::<Result<_>>();
    Ok(KeyAggregation {
        aggregate_key: parse_key(&key.key).context("aggregate key")?,
        participant_keys: participant_keys.context("participant key")?,
    })
}

fn check_session_key(Key { key, .. }: &Key) -> Result<()> {
    let lengths = [2 * KEY_BYTES, 2 * KEY_BYTES + LEAF_HASH_BYTES];
    ensure!(
        lengths.contains(&key.len()),
        "key data: expected one of {lengths:?} bytes, got {}",
        key.len()
    );
    key[..2 * KEY_BYTES].chunks(KEY_BYTES).try_for_each(|key| parse_key(key).map(drop))
}

fn parse_key(bytes: &[u8]) -> Result<PublicKey> {
    Ok(PublicKey::from_byte_array_compressed(*convert_to_array(bytes)?)?)
}

fn parse_nonce(bytes: &[u8]) -> Result<PublicNonce> {
    Ok(PublicNonce::from_byte_array(convert_to_array(bytes)?)?)
}

fn parse_signature(bytes: &[u8]) -> Result<PartialSignature> {
    Ok(PartialSignature::from_byte_array(convert_to_array(bytes)?)?)
}

fn convert_to_array<const N: usize>(bytes: &[u8]) -> Result<&[u8; N]> {
    bytes.try_into().with_context(|| format!("expected {N} bytes, got {}", bytes.len()))
}
