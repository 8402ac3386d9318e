//! Affine points and their encodings.

use std::fmt;
use std::ops::Neg;

use crate::algorithms::parse::reject_invalid_points;
use crate::library::ffi;
use crate::portable::PortableField;
use crate::portable::field::subtract_words;
use crate::words::{FIELD_PRIME, Words, parse_words, serialize_words};

/// Why bytes do not encode a point.
#[derive(Clone, Copy, Debug, Eq, PartialEq, thiserror::Error)]
pub enum PointError {
    /// The first byte of a compressed point is wrong.
    #[error("compressed point has prefix {0:#04x}, expected 0x02 or 0x03")]
    InvalidPrefix(u8),
    /// A coordinate is not below the field prime, or the curve equation does not hold.
    #[error("coordinates are not on the secp256k1 curve")]
    NotOnCurve,
}

/// A point on secp256k1 in affine coordinates, or infinity. Comparisons are not constant time.
// Coordinates are fully reduced. (0, 0) is not on the curve and represents infinity.
#[derive(Clone, Copy, Eq, Hash, PartialEq)]
#[repr(C)]
pub struct Point {
    pub(crate) x: Words,
    pub(crate) y: Words,
}

impl Point {
    /// The neutral element.
    pub const INFINITY: Self = Self { x: [0; 4], y: [0; 4] };

    /// The generator `G`.
    pub const GENERATOR: Self = Self {
        x: [0x59F2815B16F81798, 0x029BFCDB2DCE28D9, 0x55A06295CE870B07, 0x79BE667EF9DCBBAC],
        y: [0x9C47D08FFB10D4B8, 0xFD17B448A6855419, 0x5DA4FBFC0E1108A8, 0x483ADA7726A3C465],
    };

    /// Parses a compressed point other than infinity (BIP-327 `cpoint`). Costs a square root.
    pub fn from_compressed(bytes: &[u8; 33]) -> Result<Self, PointError> {
        match bytes[0] {
            2 | 3 => ffi::decompress_point(bytes).ok_or(PointError::NotOnCurve),
            prefix => Err(PointError::InvalidPrefix(prefix)),
        }
    }

    /// Parses a compressed point, where all zeros is infinity (BIP-327 `cpoint_ext`).
    pub fn from_compressed_or_infinity(bytes: &[u8; 33]) -> Result<Self, PointError> {
        if *bytes == [0; 33] { Ok(Self::INFINITY) } else { Self::from_compressed(bytes) }
    }

    /// Returns the point with this x coordinate and even y (BIP-340 `lift_x`).
    pub fn from_x_only(bytes: &[u8; 32]) -> Result<Self, PointError> {
        let mut compressed = [2; 33];
        compressed[1..].copy_from_slice(bytes);
        Self::from_compressed(&compressed)
    }

    /// Parses big-endian `x || y`, where all zeros is infinity, and checks the curve equation.
    pub fn from_raw(bytes: &[u8; 64]) -> Result<Self, PointError> {
        let mut results = [Ok(Self::from_raw_unchecked(bytes))];
        reject_invalid_points::<PortableField, _>(&mut results);
        results[0]
    }

    pub(crate) fn from_raw_unchecked(bytes: &[u8; 64]) -> Self {
        let (coordinates, _) = bytes.as_chunks();
        Self { x: parse_words(&coordinates[0]), y: parse_words(&coordinates[1]) }
    }

    /// Serializes to 33 bytes; infinity is all zeros (BIP-327 `cbytes_ext`).
    #[inline]
    pub fn to_compressed(&self) -> [u8; 33] {
        let prefix = if self.is_infinity() { 0 } else { 2 | (self.y[0] & 1) as u8 };
        let mut bytes = [prefix; 33];
        bytes[1..].copy_from_slice(&self.to_x_only());
        bytes
    }

    /// Serializes the x coordinate; infinity is all zeros.
    #[inline]
    pub fn to_x_only(&self) -> [u8; 32] {
        serialize_words(&self.x)
    }

    /// Serializes to big-endian `x || y`; infinity is all zeros.
    #[inline]
    pub fn to_raw(&self) -> [u8; 64] {
        let mut bytes = [0; 64];
        bytes[..32].copy_from_slice(&serialize_words(&self.x));
        bytes[32..].copy_from_slice(&serialize_words(&self.y));
        bytes
    }

    /// Whether this is the neutral element.
    #[inline]
    pub fn is_infinity(&self) -> bool {
        // The group order is odd, so no finite point has y = 0.
        self.y == [0; 4]
    }

    /// Whether y is even; true for infinity.
    #[inline]
    pub fn has_even_y(&self) -> bool {
        self.y[0] & 1 == 0
    }
}

impl Neg for Point {
    type Output = Self;

    #[inline]
    fn neg(self) -> Self {
        if self.is_infinity() {
            self
        } else {
            Self { x: self.x, y: subtract_words(FIELD_PRIME, self.y).0 }
        }
    }
}

impl fmt::Debug for Point {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.to_compressed().iter().try_for_each(|byte| write!(formatter, "{byte:02x}"))
    }
}
