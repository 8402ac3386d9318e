//! Public and secret keys.

use std::cmp::Ordering;
use std::fmt;
use std::str::FromStr;

use nestsig_curve::{
    Point, SecretScalar, derive_public_key, mark_secret, parse_secret_scalar,
    serialize_secret_scalar,
};
use zeroize::Zeroizing;

use crate::{Error, Result};

/// A curve point other than infinity. Keys are ordered by their 33 bytes (BIP-327 `KeySort`).
#[derive(Clone, Copy, Eq, Hash, PartialEq)]
pub struct PublicKey(Point);

impl PublicKey {
    /// Parses a compressed key, which costs a square root.
    pub fn from_bytes(bytes: &[u8; 33]) -> Result<Self> {
        Self::from_point(Point::from_compressed(bytes).map_err(Error::InvalidPublicKey)?)
    }

    /// Parses big-endian `x || y`.
    pub fn from_uncompressed(bytes: &[u8; 64]) -> Result<Self> {
        Self::from_point(Point::from_raw(bytes).map_err(Error::InvalidPublicKey)?)
    }

    /// Returns the compressed encoding.
    pub fn to_bytes(&self) -> [u8; 33] {
        self.0.to_compressed()
    }

    /// Returns big-endian `x || y`.
    pub fn to_uncompressed(&self) -> [u8; 64] {
        self.0.to_raw()
    }

    /// Returns the BIP-340 encoding.
    pub fn to_x_only_bytes(&self) -> [u8; 32] {
        self.0.to_x_only()
    }

    pub(crate) fn from_point(point: Point) -> Result<Self> {
        if point.is_infinity() { Err(Error::InfiniteKey) } else { Ok(Self(point)) }
    }

    pub(crate) fn point(&self) -> Point {
        self.0
    }
}

impl Ord for PublicKey {
    fn cmp(&self, other: &Self) -> Ordering {
        self.to_bytes().cmp(&other.to_bytes())
    }
}

impl PartialOrd for PublicKey {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl FromStr for PublicKey {
    type Err = Error;

    /// Parses a compressed key from hexadecimal digits of either case.
    fn from_str(text: &str) -> Result<Self> {
        let mut bytes = [0; 33];
        hex::decode_to_slice(text, &mut bytes).map_err(|_| Error::InvalidKeyText(text.len()))?;
        Self::from_bytes(&bytes)
    }
}

impl fmt::Display for PublicKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&hex::encode(self.to_bytes()))
    }
}

impl fmt::Debug for PublicKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "PublicKey({self})")
    }
}

/// A signer's secret key, stored inline with its public key and zeroized on drop.
#[derive(Clone)]
pub struct SecretKey {
    scalar: Zeroizing<SecretScalar>,
    public_key: PublicKey,
}

impl SecretKey {
    /// Draws a key from the operating system's random number generator.
    pub fn generate() -> Result<Self> {
        let mut bytes = Zeroizing::new([0; 32]);
        getrandom::fill(&mut *bytes).map_err(Error::Randomness)?;
        Self::from_bytes(&bytes)
    }

    /// Parses a big-endian integer from 1 to `n - 1`.
    #[inline(never)]
    pub fn from_bytes(bytes: &[u8; 32]) -> Result<Self> {
        let mut bytes = Zeroizing::new(*bytes);
        mark_secret(&mut *bytes);
        let scalar = Zeroizing::new(parse_secret_scalar(&bytes).ok_or(Error::InvalidSecretKey)?);
        let public_key = PublicKey::from_point(derive_public_key(&*scalar))
            .map_err(|_| Error::InvalidSecretKey)?;
        Ok(Self { scalar, public_key })
    }

    /// Returns the big-endian encoding.
    pub fn to_bytes(&self) -> Zeroizing<[u8; 32]> {
        Zeroizing::new(serialize_secret_scalar(&self.scalar))
    }

    /// The corresponding public key.
    pub fn public_key(&self) -> PublicKey {
        self.public_key
    }

    pub(crate) fn scalar(&self) -> &SecretScalar {
        &self.scalar
    }
}

impl fmt::Debug for SecretKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("SecretKey")
            .field("public_key", &self.public_key)
            .finish_non_exhaustive()
    }
}
