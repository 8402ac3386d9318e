//! The backup file format.
//!
//! | Field | Encoding |
//! |---|---|
//! | magic | `nestsigB` |
//! | version | u32 |
//! | records, in key order | key length (u32), key, value length (u32), value |
//! | end marker | `u32::MAX` |
//! | checksum | SHA-256 of all preceding bytes |
//!
//! Integers are big-endian.

use std::io::{self, Read, Write};

use sha2::{Digest, Sha256};

use crate::{Entry, MAX_KEY_BYTES, MAX_VALUE_BYTES};

const MAGIC: [u8; 8] = *b"nestsigB";
const FORMAT_VERSION: u32 = 1;
const END_MARKER: u32 = u32::MAX;

pub(super) struct BackupWriter<W> {
    output: W,
    hasher: Sha256,
}

impl<W: Write> BackupWriter<W> {
    pub(super) fn new(output: W) -> io::Result<Self> {
        let mut writer = Self { output, hasher: Sha256::new() };
        writer.write_bytes(&MAGIC)?;
        writer.write_bytes(&FORMAT_VERSION.to_be_bytes())?;
        Ok(writer)
    }

    pub(super) fn write_record(&mut self, key: &[u8], value: &[u8]) -> io::Result<()> {
        for field in [key, value] {
            let length = u32::try_from(field.len()).map_err(io::Error::other)?;
            self.write_bytes(&length.to_be_bytes())?;
            self.write_bytes(field)?;
        }
        Ok(())
    }

    pub(super) fn write_trailer(mut self) -> io::Result<()> {
        self.write_bytes(&END_MARKER.to_be_bytes())?;
        self.output.write_all(&self.hasher.finalize())?;
        self.output.flush()
    }

    fn write_bytes(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.hasher.update(bytes);
        self.output.write_all(bytes)
    }
}

pub(super) struct BackupReader<R> {
    input: R,
    hasher: Sha256,
}

impl<R: Read> BackupReader<R> {
    pub(super) fn new(input: R) -> io::Result<Self> {
        let mut reader = Self { input, hasher: Sha256::new() };
        if reader.read_array()? != MAGIC {
            return Err(create_format_error("the file is not a nestsig backup"));
        }
        match u32::from_be_bytes(reader.read_array()?) {
            FORMAT_VERSION => Ok(reader),
            version => Err(create_format_error(&format!(
                "format version is {version}, expected {FORMAT_VERSION}"
            ))),
        }
    }

    /// Returns the next record, or `None` once the checksum of the whole file has been verified.
    pub(super) fn read_record(&mut self) -> io::Result<Option<Entry>> {
        let key_length = u32::from_be_bytes(self.read_array()?);
        if key_length == END_MARKER {
            return self.verify_trailer().map(|()| None);
        }
        let key = self.read_field("key", key_length, MAX_KEY_BYTES)?;
        let value_length = u32::from_be_bytes(self.read_array()?);
        Ok(Some(Entry::new(key, self.read_field("value", value_length, MAX_VALUE_BYTES)?)))
    }

    fn verify_trailer(&mut self) -> io::Result<()> {
        let expected_checksum: [u8; 32] = self.hasher.finalize_reset().into();
        if self.read_array()? != expected_checksum {
            return Err(create_format_error("the SHA-256 checksum does not match the content"));
        }
        if self.input.read(&mut [0])? != 0 {
            return Err(create_format_error("the file has data after its checksum"));
        }
        Ok(())
    }

    fn read_field(&mut self, name: &str, length: u32, limit: usize) -> io::Result<Vec<u8>> {
        if length as usize > limit {
            return Err(create_format_error(&format!(
                "{name} length is {length}, expected at most {limit}"
            )));
        }
        let mut bytes = vec![0; length as usize];
        self.read_bytes(&mut bytes)?;
        Ok(bytes)
    }

    fn read_array<const LENGTH: usize>(&mut self) -> io::Result<[u8; LENGTH]> {
        let mut bytes = [0; LENGTH];
        self.read_bytes(&mut bytes)?;
        Ok(bytes)
    }

    fn read_bytes(&mut self, bytes: &mut [u8]) -> io::Result<()> {
        self.input.read_exact(bytes).map_err(|error| match error.kind() {
            io::ErrorKind::UnexpectedEof => create_format_error("the file is truncated"),
            _ => error,
        })?;
        self.hasher.update(bytes);
        Ok(())
    }
}

fn create_format_error(message: &str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, message)
}
