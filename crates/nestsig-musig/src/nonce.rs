//! Public nonces and their encodings.

use nestsig_curve::{Point, PointError, Scalar};

use crate::{Error, Result, hash};

/// The nonce that a signer or a group gives to its parent: two points, neither at infinity.
#[derive(Clone, Copy, Debug, Eq, Hash, PartialEq)]
pub struct PublicNonce([Point; 2]);

impl PublicNonce {
    /// Parses a BIP-327 `pubnonce`, which costs two square roots.
    pub fn from_bytes(bytes: &[u8; 66]) -> Result<Self> {
        Self::from_points(parse_points(bytes, Point::from_compressed)?)
    }

    /// Parses two points in big-endian `x || y` form.
    pub fn from_uncompressed(bytes: &[u8; 128]) -> Result<Self> {
        Self::from_points(parse_points(bytes, Point::from_raw)?)
    }

    /// Returns the BIP-327 `pubnonce`.
    pub fn to_bytes(&self) -> [u8; 66] {
        serialize_points(&self.0, Point::to_compressed)
    }

    /// Returns both points in big-endian `x || y` form.
    pub fn to_uncompressed(&self) -> [u8; 128] {
        serialize_points(&self.0, Point::to_raw)
    }

    pub(crate) fn from_points(points: [Point; 2]) -> Result<Self> {
        InternalNonce(points).check_finite().map(|()| Self(points))
    }

    pub(crate) fn points(&self) -> &[Point; 2] {
        &self.0
    }
}

/// The sum of the public nonces of a node's children. Either point may be infinity.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct InternalNonce(pub(crate) [Point; 2]);

impl InternalNonce {
    /// Returns the BIP-327 `aggnonce`, in which infinity is 33 zero bytes.
    pub fn to_bytes(&self) -> [u8; 66] {
        serialize_points(&self.0, Point::to_compressed)
    }

    /// Returns both points in big-endian `x || y` form, in which infinity is 64 zero bytes.
    pub fn to_uncompressed(&self) -> [u8; 128] {
        serialize_points(&self.0, Point::to_raw)
    }

    pub(crate) fn check_finite(&self) -> Result<()> {
        if self.0.iter().any(Point::is_infinity) { Err(Error::InfiniteNonce) } else { Ok(()) }
    }

    /// Appends [`to_bytes`](Self::to_bytes) to the input of a hash.
    #[inline]
    pub(crate) fn append_bytes(&self, input: &mut Vec<u8>) {
        for point in &self.0 {
            let [prefix, x @ ..] = point.to_compressed();
            input.push(prefix);
            input.extend_from_slice(&x);
        }
    }
}

/// Returns the binding value `b` of each non-root node, given its nonce and x-only key.
pub(crate) fn compute_group_bindings(items: &[(&InternalNonce, [u8; 32])]) -> Vec<Scalar> {
    hash::GROUP_BINDING.hash_to_scalars(items, |(nonce, key), input| {
        nonce.append_bytes(input);
        input.extend_from_slice(key);
    })
}

/// A child's round 1 output, which has the same form for a signer and a group.
#[derive(Clone, Copy, Debug, Eq, Hash, PartialEq)]
pub struct Contribution {
    /// The child's public nonce.
    pub nonce: PublicNonce,
    /// Commits to every nonce path below the child.
    pub digest: [u8; 32],
}

pub(crate) fn parse_points<const POINT_SIZE: usize, const SIZE: usize>(
    bytes: &[u8; SIZE],
    parse_point: impl Fn(&[u8; POINT_SIZE]) -> Result<Point, PointError>,
) -> Result<[Point; 2]> {
    const { assert!(SIZE == 2 * POINT_SIZE) };
    let (chunks, _) = bytes.as_chunks();
    let parse_chunk = |index: usize| parse_point(&chunks[index]).map_err(Error::InvalidNonce);
    Ok([parse_chunk(0)?, parse_chunk(1)?])
}

fn serialize_points<const POINT_SIZE: usize, const SIZE: usize>(
    points: &[Point; 2],
    serialize_point: impl Fn(&Point) -> [u8; POINT_SIZE],
) -> [u8; SIZE] {
    const { assert!(SIZE == 2 * POINT_SIZE) };
    let mut bytes = [0; SIZE];
    bytes[..POINT_SIZE].copy_from_slice(&serialize_point(&points[0]));
    bytes[POINT_SIZE..].copy_from_slice(&serialize_point(&points[1]));
    bytes
}
