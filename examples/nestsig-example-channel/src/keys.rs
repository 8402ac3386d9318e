//! Both sides' keys apart from the funding keys, by BOLT 3. Anyone can compute these secrets.

use anyhow::Result;
use bitcoin::hashes::{Hash, sha256};
use bitcoin::secp256k1::{PublicKey, Scalar, Secp256k1, SecretKey};
use nestsig_channel::bolt::Party;

use crate::commitment::TO_SELF_DELAY_BLOCKS;

const DUST_LIMIT_SAT: u64 = 354;

/// One end of the channel.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Side {
    Local,
    Remote,
}

impl Side {
    pub(crate) fn get_opposite(self) -> Self {
        if self == Self::Local { Self::Remote } else { Self::Local }
    }

    fn derive_pair(self, label: &str) -> Result<(SecretKey, PublicKey)> {
        let seed = sha256::Hash::hash(format!("{label} {}", self as u8).as_bytes());
        let secret = SecretKey::from_slice(seed.as_byte_array())?;
        Ok((secret, secret.public_key(&Secp256k1::signing_only())))
    }

    fn derive_per_commitment_pair(self, number: u64) -> Result<(SecretKey, PublicKey)> {
        self.derive_pair(&format!("commitment {number}"))
    }

    pub(crate) fn derive_per_commitment_point(self, number: u64) -> Result<PublicKey> {
        Ok(self.derive_per_commitment_pair(number)?.1)
    }

    pub(crate) fn derive_payment_basepoint(self) -> Result<PublicKey> {
        Ok(self.derive_pair("payment")?.1)
    }

    /// Returns the key of `to_local` in this side's commitment `number`.
    pub(crate) fn derive_delayed_secret(self, number: u64) -> Result<SecretKey> {
        let (secret, basepoint) = self.derive_pair("delayed")?;
        Ok(secret.add_tweak(&hash_points(self.derive_per_commitment_point(number)?, basepoint)?)?)
    }

    /// Returns the key that the other side gets when this side revokes commitment `number`.
    pub(crate) fn derive_revocation_secret(self, number: u64) -> Result<SecretKey> {
        let (base_secret, basepoint) = self.get_opposite().derive_pair("revocation")?;
        let (secret, point) = self.derive_per_commitment_pair(number)?;
        let first = base_secret.mul_tweak(&hash_points(basepoint, point)?)?;
        Ok(first.add_tweak(&secret.mul_tweak(&hash_points(point, basepoint)?)?.into())?)
    }

    /// Returns the content of this side's `open_channel` or `accept_channel`.
    pub(crate) fn describe_party(self) -> Result<Party> {
        let derive_basepoint =
            |label| self.derive_pair(label).map(|pair| pair.1.serialize().into());
        Ok(Party {
            revocation_basepoint: derive_basepoint("revocation")?,
            payment_basepoint: derive_basepoint("payment")?,
            delayed_payment_basepoint: derive_basepoint("delayed")?,
            htlc_basepoint: derive_basepoint("htlc")?,
            to_self_delay: TO_SELF_DELAY_BLOCKS.into(),
            dust_limit_sat: DUST_LIMIT_SAT,
        })
    }
}

fn hash_points(first: PublicKey, second: PublicKey) -> Result<Scalar> {
    let hash = sha256::Hash::hash([first.serialize(), second.serialize()].as_flattened());
    Ok(Scalar::from_be_bytes(hash.to_byte_array())?)
}

/// Returns what hides a commitment's number. Our side opens the channel.
pub(crate) fn compute_obscuring_factor() -> Result<u64> {
    let hash = hash_points(
        Side::Local.derive_payment_basepoint()?,
        Side::Remote.derive_payment_basepoint()?,
    )?;
    Ok(hash.to_be_bytes()[26..].iter().fold(0, |factor, byte| factor << 8 | u64::from(*byte)))
}

/// Returns our side's line for an approver's `basepoints_file`.
pub fn format_basepoints() -> Result<String> {
    let party = Side::Local.describe_party()?;
    let basepoints = [
        party.revocation_basepoint,
        party.payment_basepoint,
        party.delayed_payment_basepoint,
        party.htlc_basepoint,
    ];
    Ok(basepoints.map(|point| bitcoin::hex::DisplayHex::to_lower_hex_string(&point[..])).join(" "))
}
