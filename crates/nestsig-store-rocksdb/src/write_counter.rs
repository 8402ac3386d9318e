//! Evidence that a recovered database holds every write before its last one.
//!
//! RocksDB reports no error if the manifest has lost the record of a table file, or if a power loss
//! has removed the end of a log file but not the next file. Each logged write therefore stores its
//! number and adds 1 to a count. A missing write leaves the count below the last number.

use std::path::Path;

use nestsig_store::StoreError;
use parking_lot::Mutex;
use rocksdb::{DB, MergeOperands, WriteBatch};

use crate::{Durability, OpenError};

const NUMBER_KEY: &[u8] = b"write_number";
const COUNT_KEY: &[u8] = b"write_count";

/// The number of the last logged write.
pub(crate) struct WriteCounter(Mutex<u64>);

impl WriteCounter {
    /// Fails if the recovered database `rocksdb` lacks a write that precedes one that it holds.
    pub(crate) fn read_from_database(rocksdb: &DB, directory: &Path) -> Result<Self, OpenError> {
        let values = Self::read_values(rocksdb)
            .map_err(|error| OpenError::from_rocksdb(directory, error))?;
        Self::from_values(values, directory)
    }

    /// Returns the number of the last write, and the count of the writes that `rocksdb` holds.
    pub(crate) fn read_values(rocksdb: &DB) -> Result<[u64; 2], rocksdb::Error> {
        Ok([read_integer(rocksdb, NUMBER_KEY)?, read_integer(rocksdb, COUNT_KEY)?])
    }

    pub(crate) fn from_values(
        [last_number, count]: [u64; 2],
        directory: &Path,
    ) -> Result<Self, OpenError> {
        if count < last_number {
            let reason = format!(
                "its manifest or write-ahead log has a gap: it holds {count} of {last_number} writes"
            );
            return Err(OpenError::Corrupt { directory: directory.into(), reason });
        }
        Ok(Self(Mutex::new(count)))
    }

    pub(crate) fn get_count(&self) -> u64 {
        *self.0.lock()
    }

    /// Counts `batch` if it is logged, and passes it to `write_batch`.
    pub(crate) fn write_counted_batch(
        &self,
        mut batch: WriteBatch,
        durability: Durability,
        write_batch: impl FnOnce(WriteBatch) -> Result<(), StoreError>,
    ) -> Result<(), StoreError> {
        if durability == Durability::Unlogged {
            return write_batch(batch);
        }
        // Locked during the write, so that the numbers reach the log in order.
        let mut last_number = self.0.lock();
        batch.put(NUMBER_KEY, (*last_number + 1).to_be_bytes());
        batch.merge(COUNT_KEY, 1_u64.to_be_bytes());
        write_batch(batch)?;
        *last_number += 1;
        Ok(())
    }
}

/// The merge operator of the count.
pub(crate) fn add_operands(
    _key: &[u8],
    value: Option<&[u8]>,
    operands: &MergeOperands,
) -> Option<Vec<u8>> {
    let sum: u64 = value.into_iter().chain(operands).map(decode_integer).sum();
    Some(sum.to_be_bytes().into())
}

/// Returns the big-endian integer under the metadata key `key`, or 0 if there is none.
pub(crate) fn read_integer(rocksdb: &DB, key: &[u8]) -> Result<u64, rocksdb::Error> {
    Ok(decode_integer(&rocksdb.get(key)?.unwrap_or_default()))
}

/// Decodes the last 8 bytes of `bytes`, or returns 0 if it is shorter.
pub(crate) fn decode_integer(bytes: &[u8]) -> u64 {
    bytes.last_chunk().copied().map_or(0, u64::from_be_bytes)
}
