//! Reads the files of a store that may be running.

use std::collections::BTreeMap;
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
