//! The unique ID by which a manifest names each of its table files.
//!
//! RocksDB compares it only for a file that it can open, and only if it does so for all files. The
//! derivation is that of its `table/unique_id.cc`.

use std::fs::{self, File};
use std::io::{self, Read, Seek, SeekFrom};
use std::path::Path;

use prost::encode_length_delimiter;
use twox_hash::XxHash3_128;

use crate::log_format::{Fragment, iterate_fragments};
use crate::rebuilt_table::Property;
use crate::recovery::read_manifest_name;

/// Exceeds the size of the properties, the metaindex and the footer together.
const TAIL_BYTES: u64 = 16 << 10;
const DATABASE_ID_BYTES: usize = 36;
/// The number of base-36 digits in the two parts of a session ID.
const SESSION_ID_DIGITS: [usize; 2] = [8, 12];

/// The properties from which the unique ID of a table file derives.
pub(crate) struct TableIdentity {
    database_id: Vec<u8>,
    session_id: Vec<u8>,
    file_number: u64,
}

impl TableIdentity {
    /// Finds the properties by their names, so the footer and the metaindex may be damaged.
    pub(crate) fn read_from_file(path: &Path) -> Option<Self> {
        let (mut file, mut tail) = (File::open(path).ok()?, Vec::new());
        file.seek(SeekFrom::Start(file.metadata().ok()?.len().saturating_sub(TAIL_BYTES))).ok()?;
        file.read_to_end(&mut tail).ok()?;
        // A name is stored without the prefix that it shares with the previous one.
        let find_value = |name_suffix: &[u8], length: usize| {
            let start = tail.windows(name_suffix.len()).rposition(|bytes| bytes == name_suffix)?;
            Some(tail[start + name_suffix.len()..].get(..length)?.to_vec())
        };
        Some(Self {
            database_id: find_value(b"db.identity", DATABASE_ID_BYTES)?,
            session_id: find_value(b"session.identity", SESSION_ID_DIGITS.iter().sum())?,
            file_number: path.file_stem()?.to_str()?.parse().ok()?,
        })
    }

    /// Returns the properties with which a rebuilt file has this identity.
    pub(crate) fn to_properties(&self) -> Vec<Property> {
        let mut file_number = Vec::new();
        encode_length_delimiter(self.file_number as usize, &mut file_number)
            .expect("a vector grows");
        vec![
            (b"rocksdb.creating.db.identity", self.database_id.clone()),
            (b"rocksdb.creating.session.identity", self.session_id.clone()),
            (b"rocksdb.original.file.number", file_number),
        ]
    }

    fn compute_unique_id(&self) -> Option<Vec<u8>> {
        let parse_digits = |digits| u64::from_str_radix(str::from_utf8(digits).ok()?, 36).ok();
        let (high_digits, low_digits) = self.session_id.split_at(SESSION_ID_DIGITS[0]);
        let (high, low) = (parse_digits(high_digits)?, parse_digits(low_digits)?);
        let hash = (XxHash3_128::oneshot_with_seed(high >> 2, &self.database_id) >> 64) as u64;
        let words = [low & u64::MAX >> 2 | high << 62, hash ^ self.file_number];
        Some(words.map(u64::to_le_bytes).concat())
    }
}

/// The records of a store's current manifest, without their framing.
pub(crate) struct Manifest(Vec<u8>);

impl Manifest {
    pub(crate) fn read_from_directory(directory: &Path) -> io::Result<Self> {
        let content = fs::read(directory.join(read_manifest_name(directory)?))?;
        let fragments = iterate_fragments(&content).take_while(Fragment::is_intact);
        Ok(Self(fragments.flat_map(|fragment| fragment.payload).copied().collect()))
    }

    /// Returns whether a record has the unique ID of `identity`, whose 128 bits match no other bytes by chance.
    pub(crate) fn has_table(&self, identity: &TableIdentity) -> bool {
        (identity.compute_unique_id())
            .is_some_and(|id| self.0.windows(id.len()).any(|bytes| bytes == id))
    }
}
