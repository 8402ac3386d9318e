//! A file with the count of the last confirmed commit. It is written after that commit is synced,
//! so it is never ahead of an intact database.

use std::fs::{File, OpenOptions};
use std::io::{ErrorKind, Result};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;

pub(crate) struct Watermark(File);

impl Watermark {
    /// Returns `None` if the file is absent, or a crash interrupted its creation.
    pub(crate) fn read(path: &Path) -> Result<Option<i64>> {
        match std::fs::read(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            bytes => Ok(bytes?.try_into().ok().map(i64::from_be_bytes)),
        }
    }

    /// Creates or overwrites the file, durably.
    pub(crate) fn create(path: &Path, count: i64) -> Result<Self> {
        let mut options = OpenOptions::new();
        let watermark = Self(options.write(true).create(true).mode(0o600).open(path)?);
        watermark.0.set_len(size_of::<i64>() as u64)?;
        watermark.write_count(count)?;
        path.parent().map(|directory| File::open(directory)?.sync_all()).transpose()?;
        Ok(watermark)
    }

    pub(crate) fn write_count(&self, count: i64) -> Result<()> {
        self.0.write_all_at(&count.to_be_bytes(), 0)?;
        self.0.sync_data()
    }
}
