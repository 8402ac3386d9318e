//! Replaces a [marked](crate::damaged_tables) table file of values whose data blocks are all intact with a
//! [rebuilt](crate::rebuilt_table) one, so that purges can compact it again.
//!
//! RocksDB keeps the position of a file's index in memory, so this precedes an open. Other column families
//! have range deletions or filters, which a rebuilt file lacks.

use std::collections::HashMap;
use std::fs;
use std::io::{self, Write};
use std::path::Path;

use rocksdb::LiveFile;
use tempfile::NamedTempFile;

use crate::damaged_tables::{MARKER_EXTENSION, list_damaged_tables};
use crate::directory::{list_files, sync_path};
use crate::layout::VALUES_COLUMN_FAMILY;
use crate::options::DatabaseOptions;
use crate::rebuilt_table::{are_all_blocks_intact, rebuild_table};
use crate::recovery::open_with_replaced_tables;
use crate::table_identity::{Manifest, TableIdentity};

/// After an error the file stays damaged, which the open reports.
pub(crate) fn replace_corrupt_indexes(directory: &Path, options: &DatabaseOptions) {
    let result = list_marked_tables(directory, options.clone()).and_then(|files| {
        (files.iter().filter(|file| file.column_family_name == VALUES_COLUMN_FAMILY))
            .try_for_each(|file| replace_table(directory, file))
    });
    if let Err(error) = result {
        tracing::warn!(%error, "cannot rebuild a damaged table file");
    }
}

fn list_marked_tables(directory: &Path, mut options: DatabaseOptions) -> io::Result<Vec<LiveFile>> {
    // A marker outlasts its table file.
    let marker_paths = list_files(directory, MARKER_EXTENSION)?;
    if !marker_paths.iter().any(|path| path.with_extension("sst").exists()) {
        return Ok(Vec::new());
    }
    options.allow_damaged_tables();
    let (rocksdb, _copies) = open_with_replaced_tables(directory, &options, &HashMap::new())
        .map_err(io::Error::other)?;
    list_damaged_tables(&rocksdb, directory).map_err(io::Error::other)
}

fn replace_table(directory: &Path, file: &LiveFile) -> io::Result<()> {
    let path = directory.join(file.name.trim_start_matches('/'));
    let (content, manifest) = (fs::read(&path)?, Manifest::read_from_directory(directory)?);
    let rebuilt = TableIdentity::read_from_file(&path)
        .filter(|identity| manifest.has_table(identity))
        // The damage may include the identity. The size and the last key then show that the file is this store's.
        .or_else(|| manifest.create_substitute_identity(&path, content.len()))
        .filter(|_| !are_all_blocks_intact(&content))
        .and_then(|identity| {
            rebuild_table(&content, file.size, file.end_key.as_deref()?, &identity.to_properties())
        });
    let Some(rebuilt) = rebuilt.filter(|table| table.is_complete && table.content != content)
    else {
        return Ok(());
    };
    let mut replacement = NamedTempFile::new_in(directory)?;
    replacement.write_all(&rebuilt.content)?;
    replacement.as_file().sync_all()?;
    replacement.persist(&path)?;
    tracing::warn!(path = %path.display(), "rebuilt the index of a damaged table file");
    sync_path(directory)
}
