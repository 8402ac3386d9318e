//! The unique ID by which a manifest names each of its table files.
//!
//! RocksDB compares it only for a file that it can open, and only if it does so for all files. The
//! derivation is that of its `table/unique_id.cc`.

use std::fs::{self, File};
use std::io::{self, Read, Seek, SeekFrom};
use std::path::Path;

use prost::encoding::{decode_varint, encode_varint};
use twox_hash::XxHash3_128;

use crate::log_format::{Fragment, iterate_fragments};
use crate::rebuilt_table::Property;
use crate::recovery::read_manifest_name;

/// Exceeds the size of the properties, the metaindex and the footer together.
const TAIL_BYTES: u64 = 16 << 10;
const DATABASE_ID_BYTES: usize = 36;
/// The number of base-36 digits in the two parts of a session ID.
const SESSION_ID_DIGITS: [usize; 2] = [8, 12];

/// The tags of a manifest's record for a new file, of the end of its optional fields, and of its unique ID.
const NEW_FILE_TAG: u8 = 103;
const END_TAG: u64 = 1;
const UNIQUE_ID_TAG: u64 = 12;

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
        let find_value = |name_suffix: &[u8]| {
            let start = tail.windows(name_suffix.len()).rposition(|bytes| bytes == name_suffix)?;
            Some(&tail[start + name_suffix.len()..])
        };
        let database_id = find_value(b"db.identity")?.get(..DATABASE_ID_BYTES)?.to_vec();
        let session_id =
            find_value(b"session.identity")?.get(..SESSION_ID_DIGITS.iter().sum())?.to_vec();
        let mut file_number = parse_file_number(path)?;
        if database_id == format_substitute_database_id(file_number) {
            file_number = decode_varint(&mut find_value(b"original.file.number")?).ok()?;
        }
        Some(Self { database_id, session_id, file_number })
    }

    /// Returns other properties than the lost ones of the file `file_number`, which give its `unique_id` too.
    fn create_substitute(file_number: u64, unique_id: [u64; 2]) -> Self {
        let parts = [unique_id[0] >> 62, unique_id[0] & u64::MAX >> 2];
        let digits = parts.into_iter().zip(SESSION_ID_DIGITS).flat_map(|(part, digit_count)| {
            (0..digit_count as u32).rev().map(move |exponent| {
                b"0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZ"[(part / 36_u64.pow(exponent) % 36) as usize]
            })
        });
        let database_id = format_substitute_database_id(file_number);
        let file_number = unique_id[1] ^ hash_database_id(0, &database_id);
        Self { database_id, session_id: digits.collect(), file_number }
    }

    /// Returns the properties with which a rebuilt file has this identity.
    pub(crate) fn to_properties(&self) -> Vec<Property> {
        let mut file_number = Vec::new();
        encode_varint(self.file_number, &mut file_number);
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
        let hash = hash_database_id(high >> 2, &self.database_id);
        let words = [low & u64::MAX >> 2 | high << 62, hash ^ self.file_number];
        Some(words.map(u64::to_le_bytes).concat())
    }
}

fn hash_database_id(seed: u64, database_id: &[u8]) -> u64 {
    (XxHash3_128::oneshot_with_seed(seed, database_id) >> 64) as u64
}

/// It includes `file_number`, so that the file does not pass under another name.
fn format_substitute_database_id(file_number: u64) -> Vec<u8> {
    format!("rebuilt-{file_number:028}").into()
}

fn parse_file_number(path: &Path) -> Option<u64> {
    path.file_stem()?.to_str()?.parse().ok()
}

fn read_field<'a>(input: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = usize::try_from(decode_varint(input).ok()?).ok()?;
    input.split_off(..length)
}

/// Returns the unique ID in `record`, if that adds the file `file_number` with `size` bytes.
fn parse_unique_id(record: &[u8], file_number: u64, size: u64) -> Option<[u64; 2]> {
    let input = &mut record.strip_prefix(&[NEW_FILE_TAG])?;
    let [_level, actual_number, actual_size] = [(); 3].map(|()| decode_varint(input).ok());
    ((actual_number, actual_size) == (Some(file_number), Some(size))).then_some(())?;
    let _keys = [read_field(input)?, read_field(input)?];
    let _sequence_numbers = [decode_varint(input).ok()?, decode_varint(input).ok()?];
    loop {
        let tag = decode_varint(input).ok().filter(|tag| *tag != END_TAG)?;
        let field = read_field(input)?;
        if tag == UNIQUE_ID_TAG {
            return Some(field.as_chunks().0.first_chunk()?.map(u64::from_le_bytes));
        }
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

    /// Returns an identity with the unique ID that it lists for the table file at `path`, which has `size` bytes.
    pub(crate) fn create_substitute_identity(
        &self,
        path: &Path,
        size: usize,
    ) -> Option<TableIdentity> {
        let file_number = parse_file_number(path)?;
        let unique_id = (0..self.0.len())
            .find_map(|offset| parse_unique_id(&self.0[offset..], file_number, size as u64))?;
        Some(TableIdentity::create_substitute(file_number, unique_id))
    }

    /// Returns whether a record has the unique ID of `identity`, whose 128 bits match no other bytes by chance.
    pub(crate) fn has_table(&self, identity: &TableIdentity) -> bool {
        (identity.compute_unique_id())
            .is_some_and(|id| self.0.windows(id.len()).any(|bytes| bytes == id))
    }
}
