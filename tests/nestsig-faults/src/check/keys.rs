//! Key aggregation and derivation on k256.

use anyhow::{Context, Result};
use hmac::{Hmac, KeyInit, Mac};
use k256::elliptic_curve::group::GroupEncoding;
use k256::elliptic_curve::ops::{MulVartime, Reduce};
use k256::{FieldBytes, ProjectivePoint, Scalar};
use nestsig_client::Taproot;
use sha2::{Digest, Sha256, Sha512};

pub(crate) type CompressedPoint = [u8; 33];

pub(crate) fn compress_point(point: ProjectivePoint) -> CompressedPoint {
    point.to_bytes().into()
}

pub(crate) fn parse_point(bytes: &[u8]) -> Result<ProjectivePoint> {
    let point = CompressedPoint::try_from(bytes).ok();
    point
        .and_then(|bytes| ProjectivePoint::from_bytes(&bytes.into()).into_option())
        .with_context(|| format!("expected a compressed point, got {}", hex::encode(bytes)))
}

pub(crate) fn multiply_generator(scalar: &Scalar) -> ProjectivePoint {
    ProjectivePoint::mul_by_generator_vartime(scalar)
}

/// Returns 1 if `point` has an even y coordinate, and -1 otherwise.
pub(crate) fn get_parity_factor(point: &CompressedPoint) -> Scalar {
    if point[0] == 2 { Scalar::ONE } else { -Scalar::ONE }
}

/// The tagged hash of BIP-340, reduced modulo the group order.
pub(crate) fn hash_to_scalar(tag: &str, parts: &[&[u8]]) -> Scalar {
    let tag_hash = Sha256::digest(tag);
    let hasher = Sha256::new().chain_update(tag_hash).chain_update(tag_hash);
    let digest = parts.iter().fold(hasher, Digest::chain_update).finalize();
    <Scalar as Reduce<FieldBytes>>::reduce(&digest)
}

/// The sorted input of BIP-327 `KeyAgg`.
#[derive(Clone, Debug)]
pub(crate) struct KeyList(Vec<CompressedPoint>);

impl KeyList {
    pub(crate) fn new(mut keys: Vec<CompressedPoint>) -> Self {
        keys.sort();
        Self(keys)
    }

    pub(crate) fn compute_coefficient(&self, key: &CompressedPoint) -> Scalar {
        if self.0.iter().find(|other| **other != self.0[0]) == Some(key) {
            return Scalar::ONE;
        }
        // The reduction changes the list's hash with probability 2^-128.
        let list_hash = hash_to_scalar("KeyAgg list", &[self.0.as_flattened()]).to_bytes();
        hash_to_scalar("KeyAgg coefficient", &[&list_hash, key])
    }

    pub(crate) fn aggregate_keys(&self) -> Result<CompressedPoint> {
        let terms = self
            .0
            .iter()
            .map(|key| Ok(parse_point(key)?.mul_vartime(&self.compute_coefficient(key))));
        terms.sum::<Result<_>>().map(compress_point)
    }

    /// Aggregates a top node's keys with the participant of `channel`.
    pub(crate) fn derive_funding_key(&self, channel: u32) -> Result<CompressedPoint> {
        let parts = [self.0.as_flattened(), &channel.to_be_bytes()];
        let secret = hash_to_scalar("nestsig/channel-participant", &parts);
        let participant = compress_point(multiply_generator(&secret));
        Self::new([&self.0[..], &[participant]].concat()).aggregate_keys()
    }
}

/// Returns the BIP-328 child `m/channel` of `key`.
pub(crate) fn derive_channel_key(key: &CompressedPoint, channel: u32) -> Result<CompressedPoint> {
    let chain_code = Sha256::digest("MuSig2MuSig2MuSig2");
    let hmac = Hmac::<Sha512>::new_from_slice(&chain_code)?;
    let digest = hmac.chain_update(key).chain_update(channel.to_be_bytes()).finalize().into_bytes();
    let tweak = <Scalar as Reduce<FieldBytes>>::reduce(&digest[..32].try_into()?);
    Ok(compress_point(parse_point(key)? + multiply_generator(&tweak)))
}

/// Returns the BIP-341 output key of the internal key `key`.
pub(crate) fn derive_output_key(
    key: &CompressedPoint,
    taproot: &Taproot,
) -> Result<CompressedPoint> {
    let tweak = hash_to_scalar("TapTweak", &[&key[1..], taproot.merkle_root()]);
    let even_key = parse_point(&[&[2], &key[1..]].concat())?;
    Ok(compress_point(even_key + multiply_generator(&tweak)))
}
