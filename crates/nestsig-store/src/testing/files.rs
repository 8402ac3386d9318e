//! Reads the files of a store that may be running.

use std::collections::BTreeMap;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::{fs, io};

type FileContents = BTreeMap<PathBuf, Vec<u8>>;

/// Returns the content of each file below `directory`. Retries if a file is deleted during the
/// scan, because its data may have moved to a file that the scan has not listed.
pub fn read_files(directory: &Path) -> FileContents {
    loop {
        match try_read_files(directory) {
            Ok(files) => return files,
            Err(error) if error.kind() == io::ErrorKind::NotFound && directory.exists() => {}
            Err(error) => panic!("cannot read {}: {error}", directory.display()),
        }
    }
}

/// Returns whether a file below `directory` contains either half of `value`. A log block header
/// can split a value, but not both of its halves.
pub fn is_on_disk(directory: &Path, value: &[u8]) -> bool {
    let (first_half, second_half) = value.split_at(value.len() / 2);
    read_files(directory).values().any(|content| {
        let contains_half = |half: &[u8]| content.windows(half.len()).any(|window| window == half);
        contains_half(first_half) || contains_half(second_half)
    })
}

/// Replaces `destination` with a copy of the files below `source`.
///
/// # Panics
///
/// If a file cannot be copied.
pub fn copy_directory(source: &Path, destination: &Path) {
    let copy_files = || -> io::Result<()> {
        if destination.exists() {
            fs::remove_dir_all(destination)?;
        }
        for path in try_read_files(source)?.into_keys() {
            let copy_path = destination.join(path.strip_prefix(source).map_err(io::Error::other)?);
            fs::DirBuilder::new()
                .recursive(true)
                .mode(0o700)
                .create(copy_path.with_file_name(""))?;
            fs::copy(path, copy_path)?;
        }
        Ok(())
    };
    copy_files().unwrap_or_else(|error| panic!("cannot copy {}: {error}", source.display()));
}

fn try_read_files(directory: &Path) -> io::Result<FileContents> {
    let mut files = FileContents::new();
    for entry in fs::read_dir(directory)? {
        let path = entry?.path();
        if path.is_dir() {
            files.extend(try_read_files(&path)?);
        } else {
            let content = fs::read(&path)?;
            files.insert(path, content);
        }
    }
    Ok(files)
}
