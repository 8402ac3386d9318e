//! The read-only database of a [view](crate::checkpoint), which also reads a store with damaged table files.
//!
//! When a read fails at a table file that RocksDB cannot open or search, the database reopens with a
//! [rebuilt](crate::rebuilt_table) copy of it. No file of the store changes. After that, or if a check could
//! not be completed, [`ViewDatabase::get_damage`] returns an error: the records may not pass as the whole store.
//! If nothing shows that each value is its key's last one, [`ViewDatabase::get_unverified_cause`] returns why.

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
use crate::table_identity::{Manifest, TableIdentity};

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
    /// Whether [`ViewDatabase::verify_table_identities`] has run.
    has_checked_identities: bool,
    first_error: Option<StoreError>,
    unverified_cause: Option<String>,
}

pub(crate) struct ViewDatabase {
    directory: PathBuf,
    options: DatabaseOptions,
    state: Mutex<State>,
}

impl ViewDatabase {
    /// Takes the `result` of a verified open of `directory`. If that has failed at a damaged file, opens the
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
                has_checked_identities: false,
                first_error: None,
                unverified_cause: None,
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
            database.record_damage(StoreError::Unavailable(cause));
            database.verify_table_identities();
            Some(database)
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
        self.verify_table_identities();
        true
    }

    pub(crate) fn record_damage(&self, error: StoreError) {
        self.state.lock().first_error.get_or_insert(error);
    }

    pub(crate) fn get_damage(&self) -> Option<StoreError> {
        self.state.lock().first_error.clone()
    }

    /// Records that a value may be an erased one, or another store's.
    pub(crate) fn record_unverified_cause(&self, cause: String) {
        self.record_damage(StoreError::Unavailable(cause.clone()));
        self.state.lock().unverified_cause.get_or_insert(cause);
    }

    pub(crate) fn get_unverified_cause(&self) -> Option<String> {
        self.state.lock().unverified_cause.clone()
    }

    /// Compares the unique IDs, which RocksDB does not once it accepts rebuilt files. An intact file with
    /// another ID counts as missing.
    fn verify_table_identities(&self) {
        let has_checked = std::mem::replace(&mut self.state.lock().has_checked_identities, true);
        if !has_checked && self.exclude_foreign_tables().is_none() {
            self.record_unverified_cause("the unique IDs of the table files are unreadable".into());
        }
    }

    fn exclude_foreign_tables(&self) -> Option<()> {
        let (instance, mut foreign_tables) = (self.get_instance(), ReplacedTables::new());
        let manifest = Manifest::read_from_directory(&self.directory).ok()?;
        for file in instance.rocksdb.live_files().ok()? {
            let name = get_file_name(&file);
            let identity = TableIdentity::read_from_file(&self.directory.join(name));
            if identity.as_ref().is_some_and(|identity| manifest.has_table(identity)) {
                continue;
            }
            self.record_unverified_cause(format!(
                "table file {name} is missing, or lacks the unique ID that the manifest lists"
            ));
            if identity.is_some() && are_all_blocks_intact(&self.read_table(&file)) {
                let table = rebuild_table(&[], file.size, file.end_key.as_deref()?, &[])?;
                foreign_tables.insert(name.into(), table.content);
                self.state.lock().attempted_names.insert(file.name);
            }
        }
        if !foreign_tables.is_empty() {
            let tables = instance.rebuilt_tables.clone().into_iter().chain(foreign_tables);
            let instance = open_instance(&self.directory, &self.options, tables.collect())?;
            self.state.lock().instance = instance.into();
        }
        Some(())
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
        let table =
            rebuild_table(&self.read_table(file), file.size, file.end_key.as_deref()?, &[])?;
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
