//! Promise 1: verification of complete and partial signatures.

use anyhow::{Context, Result, ensure};
use k256::elliptic_curve::PrimeField;
use k256::elliptic_curve::ops::MulVartime;
use k256::schnorr::{Signature, VerifyingKey};
use k256::{ProjectivePoint, Scalar};

use super::Topology;
use super::keys::{
    CompressedPoint, KeyList, compress_point, derive_channel_key, derive_output_key,
    get_parity_factor, hash_to_scalar, multiply_generator, parse_point,
};
use crate::history::{Call, Hex};

/// Verifies the result of a successful signing call.
pub(super) fn verify_result(topology: &Topology, call: &Call) -> Result<()> {
    let key = if call.counterparty_key.is_some() {
        let session = OuterSession::new(topology, call)?;
        session.verify_partial_signature(call)?;
        session.output_key
    } else {
        ensure!(call.partial_signature.is_none(), "the ordinary call returned a partial signature");
        let key = topology.get_tree(&call.tree)?.key;
        let key = call.channel.map_or(Ok(key), |channel| derive_channel_key(&key, channel))?;
        call.taproot.as_ref().map_or(Ok(key), |taproot| derive_output_key(&key, taproot))?
    };
    let is_expected_key = call.public_key.as_ref().is_none_or(|actual| actual.0 == key[1..]);
    ensure!(is_expected_key, "expected public_key {}", hex::encode(&key[1..]));

    let is_partial =
        call.counterparty_key.is_some() && call.counterparty_partial_signature.is_none();
    if is_partial && call.signature.is_none() {
        return Ok(());
    }
    let signature = get_field(&call.signature, "signature")?;
    ensure!(signature.len() == 64, "signature: expected 64 bytes, got {}", signature.len());
    VerifyingKey::from_slice(&key[1..])?
        .verify_raw(get_field(&call.message, "message")?, &Signature::try_from(signature)?)
        .context("the signature is invalid")
}

/// The BIP-327 session of the 2-of-2 between a tree and its counterparty.
pub(crate) struct OuterSession {
    funding_key: CompressedPoint,
    keys: KeyList,
    output_key: CompressedPoint,
    binding_value: Scalar,
    nonce_parity: Scalar,
    /// The challenge times `g * gacc`.
    key_factor: Scalar,
}

impl OuterSession {
    /// `call` is an answered counterparty call. Its Taproot mode defaults to BIP-86.
    pub(crate) fn new(topology: &Topology, call: &Call) -> Result<Self> {
        let channel = call.channel.context("channel is missing")?;
        let funding_key = topology.get_tree(&call.tree)?.child_keys.derive_funding_key(channel)?;
        let counterparty_key = get_field(&call.counterparty_key, "counterparty_key")?.try_into()?;
        let keys = KeyList::new(vec![funding_key, counterparty_key]);
        let internal_key = keys.aggregate_keys()?;
        let output_key =
            derive_output_key(&internal_key, &call.taproot.clone().unwrap_or_default())?;

        let tree_nonce = parse_nonce(&call.public_nonce, "public_nonce")?;
        let counterparty_nonce = parse_nonce(&call.counterparty_nonce, "counterparty_nonce")?;
        let sum = [0, 1].map(|index| tree_nonce[index] + counterparty_nonce[index]);
        let (key_bytes, message) = (&output_key[1..], get_field(&call.message, "message")?);
        let sum_bytes = sum.map(compress_point);
        let binding_value =
            hash_to_scalar("MuSig/noncecoef", &[sum_bytes.as_flattened(), key_bytes, message]);
        let final_nonce = compress_point(sum[0] + sum[1].mul_vartime(&binding_value));
        let challenge =
            hash_to_scalar("BIP0340/challenge", &[&final_nonce[1..], key_bytes, message]);
        let key_factor =
            challenge * get_parity_factor(&internal_key) * get_parity_factor(&output_key);
        let nonce_parity = get_parity_factor(&final_nonce);
        Ok(Self { funding_key, keys, output_key, binding_value, nonce_parity, key_factor })
    }

    /// Returns the counterparty's partial signature.
    pub(crate) fn sign_as_counterparty(
        &self,
        secret_key: Scalar,
        secret_nonce: [Scalar; 2],
    ) -> Scalar {
        let coefficient =
            self.keys.compute_coefficient(&compress_point(multiply_generator(&secret_key)));
        self.nonce_parity * (secret_nonce[0] + self.binding_value * secret_nonce[1])
            + self.key_factor * coefficient * secret_key
    }

    fn verify_partial_signature(&self, call: &Call) -> Result<()> {
        let bytes = get_field(&call.partial_signature, "partial_signature")?;
        let signature = Scalar::from_repr_vartime(bytes.try_into()?)
            .context("partial_signature exceeds the group order")?;
        let [first, second] = parse_nonce(&call.public_nonce, "public_nonce")?;
        let nonce_term =
            (first + second.mul_vartime(&self.binding_value)).mul_vartime(&self.nonce_parity);
        let key_factor = self.key_factor * self.keys.compute_coefficient(&self.funding_key);
        let key_term = parse_point(&self.funding_key)?.mul_vartime(&key_factor);
        ensure!(
            multiply_generator(&signature) == nonce_term + key_term,
            "the partial signature is invalid"
        );
        Ok(())
    }
}

fn get_field<'a>(field: &'a Option<Hex>, name: &str) -> Result<&'a [u8]> {
    Ok(&field.as_ref().with_context(|| format!("{name} is missing"))?.0)
}

fn parse_nonce(field: &Option<Hex>, name: &str) -> Result<[ProjectivePoint; 2]> {
    let bytes = get_field(field, name)?;
    ensure!(bytes.len() == 66, "{name}: expected 66 bytes, got {}", bytes.len());
    Ok([parse_point(&bytes[..33])?, parse_point(&bytes[33..])?])
}
