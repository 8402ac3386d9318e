//! A lower bound of the synced end of the log, which tells a torn write from a lost one.
//!
//! The file has four big-endian 64-bit fields: the format's tag, a segment number, an offset, and the
//! CRC-32C of those three. It fits in one sector, so a crash cannot tear an overwrite.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};

use nestsig_store_rocksdb::directory::sync_path;

use super::frame::Position;

pub(super) const WATERMARK_FILE_NAME: &str = "NESTSIG_LOG_WATERMARK";
const FORMAT_TAG: [u8; 8] = *b"nestLog1";

pub(super) struct Watermark {
    file: File,
    is_dirty: AtomicBool,
}

impl Watermark {
    /// Atomically and durably creates the file.
    pub(super) fn create_file(directory: &Path, position: Position) -> io::Result<()> {
        let path = directory.join(WATERMARK_FILE_NAME);
        let temporary_path = path.with_extension("tmp");
        fs::write(&temporary_path, encode_fields(position).as_flattened())?;
        sync_path(&temporary_path)?;
        fs::rename(temporary_path, path)?;
        sync_path(directory)
    }

    /// Returns `None` if the file has an invalid content or another format.
    pub(super) fn read_position(directory: &Path) -> io::Result<Option<Position>> {
        let content = fs::read(directory.join(WATERMARK_FILE_NAME))?;
        let Some(fields) = content.as_chunks().0.first_chunk::<4>() else { return Ok(None) };
        let [_, segment_number, offset, _] = fields.map(u64::from_be_bytes);
        let position = Position { segment_number, offset };
        Ok((encode_fields(position) == *fields).then_some(position))
    }

    pub(super) fn open(directory: &Path) -> io::Result<Self> {
        let file = File::options().write(true).open(directory.join(WATERMARK_FILE_NAME))?;
        Ok(Self { file, is_dirty: AtomicBool::new(false) })
    }

    /// Does not sync, since that would double the latency of a commit.
    pub(super) fn write_position(&self, position: Position) -> io::Result<()> {
        self.file.write_all_at(encode_fields(position).as_flattened(), 0)?;
        self.is_dirty.store(true, Ordering::SeqCst);
        Ok(())
    }

    /// Syncs the file if it has changed.
    pub(super) fn sync(&self) -> io::Result<()> {
        if self.is_dirty.swap(false, Ordering::SeqCst) { self.file.sync_data() } else { Ok(()) }
    }
}

fn encode_fields(position: Position) -> [[u8; 8]; 4] {
    let [number, offset] = [position.segment_number, position.offset].map(u64::to_be_bytes);
    let checksum = crc32c::crc32c([FORMAT_TAG, number, offset].as_flattened());
    [FORMAT_TAG, number, offset, u64::from(checksum).to_be_bytes()]
}
