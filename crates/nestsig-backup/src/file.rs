//! The backup file format.
//!
//! | Field | Encoding |
//! |---|---|
//! | magic | `nestsigB` |
//! | version | u32 |
//! | base | the base's last change (16 bytes), or zeros in a full backup |
//! | last change | the store's change number and ID (16 bytes), or zeros |
//! | records | key length (u32), key, value length (u32, or `u32::MAX` if deleted), value |
//! | damage marker | `u32::MAX - 2` if [keys are omitted](Completeness::OmitsKeys), `u32::MAX - 1` if [unverified](Completeness::Unverified), or absent |
//! | end marker | `u32::MAX` |
//! | checksum | SHA-256 of all preceding bytes |
//!
//! Integers are big-endian. Version 1 has no base, no last change and no deleted records. The file may be
//! [encrypted](crate::encryption).

use std::io::{self, Read, Write};
use std::path::Path;

use bytes::Bytes;
use nestsig_store::{MAX_KEY_BYTES, MAX_VALUE_BYTES, is_client_key};
use nestsig_store_rocksdb::change_log::Change;
use sha2::{Digest, Sha256};

use crate::encryption::{Output, open_plaintext};

const MAGIC: [u8; 8] = *b"nestsigB";
const FORMAT_VERSION: u32 = 2;
const END_MARKER: u32 = u32::MAX;
/// An earlier release refuses it as the length of a key.
const OMISSION_MARKER: u32 = u32::MAX - 2;
/// Up to 21bc6881, every backup that omits keys has it.
const UNVERIFIED_MARKER: u32 = u32::MAX - 1;
const DELETION_MARKER: u32 = u32::MAX;

/// What damage to its store means for a backup.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Completeness {
    /// It has every key.
    Complete,
    /// It may lack keys, but each of its values was its key's last one.
    OmitsKeys,
    /// A value may also be an erased one, or another store's.
    Unverified,
}

/// Links an incremental backup to its base.
#[derive(Clone, Copy, Default)]
pub(crate) struct BackupHeader {
    pub(crate) base: Option<Change>,
    pub(crate) last_change: Option<Change>,
}

pub(crate) struct BackupWriter<W: Write> {
    output: Output<W>,
    hasher: Sha256,
}

impl<W: Write> BackupWriter<W> {
    pub(crate) fn new(output: Output<W>, header: BackupHeader) -> io::Result<Self> {
        let mut writer = Self { output, hasher: Sha256::new() };
        writer.write_bytes(&MAGIC)?;
        writer.write_bytes(&FORMAT_VERSION.to_be_bytes())?;
        for change in [header.base, header.last_change] {
            writer.write_bytes(&change.unwrap_or_default().to_bytes())?;
        }
        Ok(writer)
    }

    pub(crate) fn write_record(&mut self, key: &[u8], value: Option<&[u8]>) -> io::Result<()> {
        for field in [Some(key), value] {
            let length = field.map_or(Ok(DELETION_MARKER), |field| u32::try_from(field.len()));
            self.write_bytes(&length.map_err(io::Error::other)?.to_be_bytes())?;
            self.write_bytes(field.unwrap_or_default())?;
        }
        Ok(())
    }

    pub(crate) fn write_trailer(mut self, completeness: Completeness) -> io::Result<()> {
        match completeness {
            Completeness::Complete => {}
            Completeness::OmitsKeys => self.write_bytes(&OMISSION_MARKER.to_be_bytes())?,
            Completeness::Unverified => self.write_bytes(&UNVERIFIED_MARKER.to_be_bytes())?,
        }
        self.write_bytes(&END_MARKER.to_be_bytes())?;
        self.output.write_bytes(&self.hasher.finalize())?;
        self.output.finish_file()
    }

    fn write_bytes(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.hasher.update(bytes);
        self.output.write_bytes(bytes)
    }
}

pub(crate) struct BackupReader {
    input: Box<dyn Read + Send>,
    hasher: Sha256,
    pub(crate) header: BackupHeader,
    /// It is known after the last record.
    pub(crate) completeness: Completeness,
}

impl BackupReader {
    pub(crate) fn open(path: &Path, identity_file: Option<&Path>) -> io::Result<Self> {
        let input = open_plaintext(path, identity_file)?;
        let mut reader = Self {
            input,
            hasher: Sha256::new(),
            header: BackupHeader::default(),
            completeness: Completeness::Complete,
        };
        if reader.read_array()? != MAGIC {
            return Err(create_format_error("the file is not a nestsig backup"));
        }
        match u32::from_be_bytes(reader.read_array()?) {
            1 => Ok(reader),
            FORMAT_VERSION => {
                let [base, last_change] =
                    [reader.read_array()?, reader.read_array()?].map(|bytes| {
                        Some(Change::from_bytes(bytes)).filter(|change| change.number > 0)
                    });
                Ok(Self { header: BackupHeader { base, last_change }, ..reader })
            }
            version => Err(create_format_error(&format!(
                "format version is {version}, expected at most {FORMAT_VERSION}"
            ))),
        }
    }

    /// Returns the next key and value, or `None` once the checksum of the whole file has been verified.
    pub(crate) fn read_record(&mut self) -> io::Result<Option<(Bytes, Option<Bytes>)>> {
        let mut key_length = u32::from_be_bytes(self.read_array()?);
        if let OMISSION_MARKER | UNVERIFIED_MARKER = key_length {
            self.completeness = match key_length {
                OMISSION_MARKER => Completeness::OmitsKeys,
                _ => Completeness::Unverified,
            };
            key_length = u32::from_be_bytes(self.read_array()?);
        }
        if key_length == END_MARKER {
            return self.verify_trailer().map(|()| None);
        }
        let key = self.read_field("key", key_length, MAX_KEY_BYTES)?;
        let value = match u32::from_be_bytes(self.read_array()?) {
            DELETION_MARKER => None,
            length => Some(self.read_field("value", length, MAX_VALUE_BYTES)?.into()),
        };
        Ok(Some((key.into(), value)))
    }

    /// Reads the remaining records, verifies the checksum, and returns the number of client records.
    pub(crate) fn verify_records(&mut self) -> io::Result<u64> {
        let mut record_count = 0;
        while let Some((key, _)) = self.read_record()? {
            record_count += u64::from(is_client_key(&key));
        }
        Ok(record_count)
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
