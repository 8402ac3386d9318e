//! The read-only database of a [view](crate::checkpoint), which also reads a store with damaged table files.
//!
//! When a read fails at a table file that RocksDB cannot open or search, the database reopens with a
//! [rebuilt](crate::rebuilt_table) copy of it. No file of the store changes. After that, or if a check could
//! not be completed, [`ViewDatabase::get_damage`] returns an error: the records may not pass as the whole store.

use std::collections::{HashMap, HashSet};
use std::ffi::OsString;
use std::fs::File;
use std::io::Read;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use nestsig_store::StoreError;
use parking_lot::Mutex;
use rocksdb::{DB, LiveFile};

use crate::OpenError;
use crate::corrupt_block::CorruptBlock;
use crate::options::DatabaseOptions;
use crate::rebuilt_table::{are_all_blocks_intact, rebuild_table};
use crate::recovery::{FileCopies, open_with_replaced_tables};

/// Bounds the total size of the rebuilt files, each of which is in memory up to four times.
const MAX_REBUILT_BYTES: usize = 512 << 20;

/// By file name, the content that replaces that of a table file.
pub(crate) type ReplacedTables = HashMap<OsString, Vec<u8>>;

/// One open of the database.
pub(crate) struct Instance {
    pub(crate) rocksdb: DB,
    pub(crate) rebuilt_tables: ReplacedTables,
    _copies: Option<FileCopies>,
}

struct State {
    instance: Arc<Instance>,
    /// The table files for which a rebuild was attempted.
    attempted_names: HashSet<String>,
    /// Whether [`ViewDatabase::find_damaged_table`] has found none.
    has_search_failed: bool,
    first_error: Option<StoreError>,
}

pub(crate) struct ViewDatabase {
    directory: PathBuf,
    options: DatabaseOptions,
    state: Mutex<State>,
}

impl ViewDatabase {
    /// Takes the `result` of a verified open of `directory`. If that has failed at a table file, opens the
    /// database without the checks.
    pub(crate) fn from_open_result(
        result: Result<DB, OpenError>,
        directory: &Path,
        mut options: DatabaseOptions,
    ) -> Result<Self, OpenError> {
        options.allow_damaged_tables();
        let create_database = |instance: Instance| Self {
            directory: directory.into(),
            options: options.clone(),
            state: Mutex::new(State {
                instance: instance.into(),
                attempted_names: HashSet::new(),
                has_search_failed: false,
                first_error: None,
            }),
        };
        let error = match result {
            Ok(rocksdb) => {
                let rebuilt_tables = HashMap::new();
                return Ok(create_database(Instance { rocksdb, rebuilt_tables, _copies: None }));
            }
            Err(error) => error,
        };
        let open_damaged_database = |cause: String| {
            let database = create_database(open_instance(directory, &options, HashMap::new())?);
            let names_table = cause.contains(".sst");
            let cause = StoreError::Unavailable(cause);
            database.record_damage(cause.clone());
            (names_table || database.replace_table(&cause)).then_some(database)
        };
        error.get_damage().and_then(open_damaged_database).ok_or(error)
    }

    pub(crate) fn get_instance(&self) -> Arc<Instance> {
        self.state.lock().instance.clone()
    }

    /// Runs `read`, and again after each table file that its error has had rebuilt.
    pub(crate) fn run_read<T>(
        &self,
        read: impl Fn(&DB) -> Result<T, StoreError>,
    ) -> Result<T, StoreError> {
        loop {
            match read(&self.get_instance().rocksdb) {
                Err(error) if self.replace_table(&error) => {}
                result => return result,
            }
        }
    }

    /// Returns whether a new instance has a rebuilt copy of the table file that has caused `error`.
    pub(crate) fn replace_table(&self, error: &StoreError) -> bool {
        let Some(instance) = self.open_with_rebuilt_table(error) else { return false };
        self.state.lock().instance = instance.into();
        self.record_damage(error.clone());
        true
    }

    pub(crate) fn record_damage(&self, error: StoreError) {
        self.state.lock().first_error.get_or_insert(error);
    }

    pub(crate) fn get_damage(&self) -> Option<StoreError> {
        self.state.lock().first_error.clone()
    }

    fn open_with_rebuilt_table(&self, error: &StoreError) -> Option<Instance> {
        if CorruptBlock::parse_error(error).is_some() {
            return None;
        }
        let (instance, message) = (self.get_instance(), error.to_string());
        let files = instance.rocksdb.live_files().ok()?;
        let file = match files.iter().find(|file| message.contains(&file.name)) {
            Some(file) => file,
            // RocksDB parses the properties before it verifies them, and such an error names no table file.
            None if message.contains("Corruption") => {
                self.find_damaged_table(&instance.rocksdb, &files)?
            }
            None => return None,
        };
        let rebuilt_bytes: usize = instance.rebuilt_tables.values().map(Vec::len).sum();
        if !self.state.lock().attempted_names.insert(file.name.clone())
            || rebuilt_bytes + file.size > MAX_REBUILT_BYTES
        {
            return None;
        }
        let table = rebuild_table(&self.read_table(file), file.size, file.end_key.as_deref()?)?;
        // RocksDB then reads the blocks behind the damage, which the copy lacks.
        if !table.is_complete && is_last_block_readable(&instance.rocksdb, file) {
            return None;
        }
        let mut tables = instance.rebuilt_tables.clone();
        tables.insert(get_file_name(file).into(), table.content);
        open_instance(&self.directory, &self.options, tables)
    }

    /// Returns one of `files` that RocksDB cannot open. It may read all of them, so it fails only once.
    fn find_damaged_table<'file>(
        &self,
        rocksdb: &DB,
        files: &'file [LiveFile],
    ) -> Option<&'file LiveFile> {
        let mut state = self.state.lock();
        let file = files.iter().find(|file| {
            !state.has_search_failed
                && !state.attempted_names.contains(&file.name)
                && !is_last_block_readable(rocksdb, file)
                && !are_all_blocks_intact(&self.read_table(file))
        });
        state.has_search_failed = file.is_none();
        file
    }

    /// Returns the bytes of `file` that precede the first failed read.
    fn read_table(&self, file: &LiveFile) -> Vec<u8> {
        let (path, mut content) = (self.directory.join(get_file_name(file)), Vec::new());
        let _ = File::open(path).and_then(|mut table| table.read_to_end(&mut content));
        content
    }
}

fn open_instance(
    directory: &Path,
    options: &DatabaseOptions,
    rebuilt_tables: ReplacedTables,
) -> Option<Instance> {
    let (rocksdb, copies) = open_with_replaced_tables(directory, options, &rebuilt_tables).ok()?;
    Some(Instance { rocksdb, rebuilt_tables, _copies: Some(copies) })
}

fn get_file_name(file: &LiveFile) -> &str {
    file.name.trim_start_matches('/')
}

/// Also fails at any other file that overlaps that block.
fn is_last_block_readable(rocksdb: &DB, file: &LiveFile) -> bool {
    rocksdb.cf_handle(&file.column_family_name).is_some_and(|column_family| {
        let mut cursor = rocksdb.raw_iterator_cf(column_family);
        cursor.seek(file.end_key.as_deref().unwrap_or_default());
        cursor.status().is_ok()
    })
}
