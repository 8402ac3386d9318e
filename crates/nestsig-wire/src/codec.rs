//! Primitives for encoding and decoding records.

use bytes::{Bytes, BytesMut};

use crate::DeltaBase;

/// Why bytes are not a valid record.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "the messages document the variants")]
pub enum DecodeError {
    #[error("truncated record: expected {expected} more bytes, found {actual}")]
    Truncated { expected: usize, actual: usize },
    #[error("unknown {field} {value}")]
    UnknownTag { field: &'static str, value: u8 },
    #[error("{field} has {actual} bytes, expected at most {limit}")]
    TooLong { field: &'static str, limit: usize, actual: usize },
    #[error("{field} is not valid")]
    InvalidValue { field: &'static str },
}

/// A value with a binary encoding.
pub trait Record: Sized {
    /// Appends the encoding to `buffer`.
    fn encode(&self, buffer: &mut BytesMut);

    /// Appends the encoding, except for a tail that already exists as shared bytes, and returns that.
    /// With a `delta_base`, the encoding may depend on the earlier records of the frame.
    fn encode_head(
        &self,
        buffer: &mut BytesMut,
        _delta_base: Option<&mut DeltaBase>,
    ) -> Option<&Bytes> {
        self.encode(buffer);
        None
    }

    /// Consumes one value from `reader`.
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError>;
}

/// Concatenates the encodings of `records` into one frame, without a size limit.
pub fn encode_frame<R: Record>(records: impl IntoIterator<Item = R>) -> Bytes {
    let mut buffer = BytesMut::new();
    records.into_iter().for_each(|record| record.encode(&mut buffer));
    buffer.freeze()
}

/// Iterates over the records of `frame`, ending after the first error.
pub fn decode_frame<R: Record>(frame: Bytes) -> impl Iterator<Item = Result<R, DecodeError>> {
    let mut reader = Reader::new(frame);
    std::iter::from_fn(move || {
        (!reader.is_empty())
            .then(|| R::decode(&mut reader).inspect_err(|_| reader = Reader::new(Bytes::new())))
    })
}

/// A bounds-checked cursor over a frame.
#[derive(Debug)]
pub struct Reader {
    bytes: Bytes,
    offset: usize,
    pub(crate) delta_base: DeltaBase,
}

impl Reader {
    /// Starts at the first byte of `bytes`.
    pub fn new(bytes: Bytes) -> Self {
        Self { bytes, offset: 0, delta_base: DeltaBase::default() }
    }

    /// Returns whether every byte was consumed.
    pub fn is_empty(&self) -> bool {
        self.offset == self.bytes.len()
    }

    /// Reads `N` bytes.
    #[inline]
    pub fn read_array<const N: usize>(&mut self) -> Result<[u8; N], DecodeError> {
        let range = self.consume_range(N)?;
        let mut array = [0; N];
        array.copy_from_slice(&self.bytes[range]);
        Ok(array)
    }

    /// Reads one byte.
    pub fn read_u8(&mut self) -> Result<u8, DecodeError> {
        self.read_array().map(u8::from_be_bytes)
    }

    /// Reads a big-endian `u32`.
    pub fn read_u32(&mut self) -> Result<u32, DecodeError> {
        self.read_array().map(u32::from_be_bytes)
    }

    /// Reads a big-endian `u64`.
    pub fn read_u64(&mut self) -> Result<u64, DecodeError> {
        self.read_array().map(u64::from_be_bytes)
    }

    /// Reads one byte that must be 0 or 1.
    pub fn read_bool(&mut self, field: &'static str) -> Result<bool, DecodeError> {
        match self.read_u8()? {
            0 => Ok(false),
            1 => Ok(true),
            value => Err(DecodeError::UnknownTag { field, value }),
        }
    }

    /// Reads a `u32` length of at most `limit`, then that many bytes without copying them.
    pub fn read_bytes(&mut self, field: &'static str, limit: usize) -> Result<Bytes, DecodeError> {
        let length = self.read_u32()?;
        self.read_slice(field, limit, length)
    }

    /// Reads `length` bytes without copying them, unless that exceeds `limit`.
    pub fn read_slice(
        &mut self,
        field: &'static str,
        limit: usize,
        length: u32,
    ) -> Result<Bytes, DecodeError> {
        let actual = length as usize;
        if actual > limit {
            return Err(DecodeError::TooLong { field, limit, actual });
        }
        let range = self.consume_range(actual)?;
        Ok(self.bytes.slice(range))
    }

    /// Reads `N` bytes and converts them with `parse`.
    pub fn read_parsed<const N: usize, T, E>(
        &mut self,
        field: &'static str,
        parse: impl FnOnce(&[u8; N]) -> Result<T, E>,
    ) -> Result<T, DecodeError> {
        parse(&self.read_array()?).map_err(|_| DecodeError::InvalidValue { field })
    }

    /// Reads a `u32` count, then that many items. Memory grows only with the bytes present.
    pub fn read_list<T>(
        &mut self,
        mut read_item: impl FnMut(&mut Self) -> Result<T, DecodeError>,
    ) -> Result<Vec<T>, DecodeError> {
        (0..self.read_u32()?).map(|_| read_item(self)).collect()
    }

    #[inline]
    fn consume_range(&mut self, expected: usize) -> Result<std::ops::Range<usize>, DecodeError> {
        let actual = self.bytes.len() - self.offset;
        if actual < expected {
            return Err(DecodeError::Truncated { expected, actual });
        }
        self.offset += expected;
        Ok(self.offset - expected..self.offset)
    }
}

/// Appends `bytes` as [`Reader::read_bytes`] reads them.
pub fn put_bytes(buffer: &mut BytesMut, bytes: &[u8]) {
    buffer.extend_from_slice(&(bytes.len() as u32).to_be_bytes());
    buffer.extend_from_slice(bytes);
}
