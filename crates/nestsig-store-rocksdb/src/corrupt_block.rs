//! Moves a corrupt block of values out of its table file, so that the file can be compacted again.
//!
//! RocksDB can neither skip such a block nor drop a file of level 0. The block's bytes are therefore saved
//! as `NUMBER-OFFSET.block`, and an empty block takes their place. No key is lost: the keys are in another
//! column family, where each still points to its value, so its calls keep failing.

use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use nestsig_store::StoreError;
use nix::fcntl::{PosixFadviseAdvice, posix_fadvise};
use tempfile::NamedTempFile;

use crate::directory::{list_files, sync_path};

const SAVED_BLOCK_EXTENSION: &str = "block";
/// A block is followed by one byte for its compression type, and then by its checksum.
const CHECKSUM_BYTES: usize = 4;
/// The header of an entry with a key of 8 bytes.
const RESTART_ENTRY_HEADER: [u8; 2] = [0, 8];
/// One restart point, and the flag for a separate section of values.
const EMPTY_BLOCK_FOOTER: u32 = 1 | 1 << 28;
/// The restart entry, its offset, that of the values, and the footer.
pub(crate) const MIN_EMPTY_BLOCK_BYTES: usize = 24;

/// A data block whose checksum is wrong.
pub(crate) struct CorruptBlock {
    pub(crate) table_path: PathBuf,
    offset: u64,
    /// Includes the compression type.
    length: usize,
    /// What must be added to the stored checksum to make it match the block.
    checksum_difference: u32,
}

impl CorruptBlock {
    /// Parses the error of a read. RocksDB's C API reports a block's position in no other form.
    pub(crate) fn parse_error(error: &StoreError) -> Option<Self> {
        let message = error.to_string();
        let (_, text) = message.split_once("block checksum mismatch: stored")?;
        let (_, text) = text.split_once(" = ")?;
        let (stored, text) = text.split_once(", computed = ")?;
        // Type 4 is XXH3, whose values the message shows unmasked.
        let (computed, text) = text.split_once(", type = 4  in ")?;
        let (text, length) = text.strip_suffix(", block_type = Data")?.rsplit_once(" size ")?;
        let (table_path, offset) = text.rsplit_once(" offset ")?;
        Some(Self {
            table_path: table_path.into(),
            offset: offset.parse().ok()?,
            length: length.parse::<usize>().ok()? + 1,
            checksum_difference: computed.parse::<u32>().ok()?.wrapping_sub(stored.parse().ok()?),
        })
    }

    /// Saves the block, and [clears](Self::clear_content) it in its table file.
    pub(crate) fn replace_with_empty_block(&self, directory: &Path) -> io::Result<()> {
        let table = File::options().read(true).write(true).open(&self.table_path)?;
        let mut content = vec![0; self.length + CHECKSUM_BYTES];
        table.read_exact_at(&mut content, self.offset)?;
        self.save_content(directory, &content)?;
        self.clear_content(&mut content)?;
        table.write_all_at(&content, self.offset)?;
        table.sync_data()
    }

    /// [Clears](Self::clear_content) the block in `table`, a copy of its table file.
    pub(crate) fn replace_in_memory(&self, table: &mut [u8]) -> io::Result<()> {
        let range = self.offset as usize..self.offset as usize + self.length + CHECKSUM_BYTES;
        self.clear_content(table.get_mut(range).ok_or(io::ErrorKind::UnexpectedEof)?)
    }

    /// Overwrites the block with an uncompressed one without entries. If it is already empty,
    /// corrects its checksum, which only the error of that later read reveals.
    fn clear_content(&self, content: &mut [u8]) -> io::Result<()> {
        let (block, checksum) =
            content.split_last_chunk_mut::<CHECKSUM_BYTES>().ok_or(io::ErrorKind::InvalidData)?;
        let empty_block = [create_empty_block(block.len() - 1), vec![0]].concat();
        if *block == *empty_block {
            *checksum =
                u32::from_le_bytes(*checksum).wrapping_add(self.checksum_difference).to_le_bytes();
        }
        block.copy_from_slice(&empty_block);
        Ok(())
    }

    /// Keeps the content that an earlier call has saved.
    fn save_content(&self, directory: &Path, content: &[u8]) -> io::Result<()> {
        let number = self.table_path.file_stem().unwrap_or_default().to_string_lossy();
        let path = directory.join(format!("{number}-{}.{SAVED_BLOCK_EXTENSION}", self.offset));
        if !path.try_exists()? {
            let mut file = NamedTempFile::new_in(directory)?;
            file.write_all(content)?;
            file.as_file().sync_all()?;
            file.persist(path)?;
        }
        sync_path(directory)
    }
}

/// Returns a data block of `length` bytes whose section of keys is empty.
///
/// Zeros alone are an empty block too, but without a restart point, and a point read of such a block follows an
/// uninitialized pointer in RocksDB 11.8. Only a block that is too short to hold a value gets them.
fn create_empty_block(length: usize) -> Vec<u8> {
    let mut block = vec![0; length];
    if length >= MIN_EMPTY_BLOCK_BYTES {
        block[..RESTART_ENTRY_HEADER.len()].copy_from_slice(&RESTART_ENTRY_HEADER);
        block[length - size_of::<u32>()..].copy_from_slice(&EMPTY_BLOCK_FOOTER.to_le_bytes());
    }
    block
}

/// Returns the files that hold the bytes of replaced blocks.
pub(crate) fn list_saved_blocks(directory: &Path) -> io::Result<Vec<PathBuf>> {
    list_files(directory, SAVED_BLOCK_EXTENSION)
}

/// Makes the next read of `path` reach the disk, since only the copy in memory may be corrupt.
pub(crate) fn evict_cached_pages(path: &Path) -> io::Result<()> {
    Ok(posix_fadvise(&File::open(path)?, 0, 0, PosixFadviseAdvice::POSIX_FADV_DONTNEED)?)
}
