//! Settings of a RocksDB store. `journal/store-rocksdb.md` has the measurements behind them.

use std::path::PathBuf;
use std::time::Duration;

use nix::sys::resource::{Resource, getrlimit};
use rocksdb::{
    BlockBasedIndexType, BlockBasedOptions, Cache, ColumnFamilyDescriptor, DBCompressionType,
    DBRecoveryMode, Options,
};

use crate::layout::{RECORDS_COLUMN_FAMILY, VALUES_COLUMN_FAMILY};
use crate::threads::{COMPACTION_THREAD_COUNT, FLUSH_THREAD_COUNT};
use crate::write_counter::add_operands;

const MEBIBYTE: usize = 1 << 20;
/// Also bounds the start-up time, most of which is the replay of the log of one memtable.
const MEMTABLE_BYTES: usize = 32 * MEBIBYTE;

/// Settings of a RocksDB store.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RocksConfig {
    /// The store's directory.
    pub directory: PathBuf,
    /// Capacity of the cache for data, index and filter blocks.
    pub cache_bytes: usize,
    /// Time from an erasure to the start of the purge that removes the erased value from disk.
    /// A purge covers all earlier erasures.
    pub erasure_purge_delay: Duration,
}

impl RocksConfig {
    /// The default of `cache_bytes`.
    pub(crate) const DEFAULT_CACHE_BYTES: usize = 256 * MEBIBYTE;
    /// The default of `erasure_purge_delay`.
    pub(crate) const DEFAULT_ERASURE_PURGE_DELAY: Duration = Duration::from_secs(3600);

    /// Creates the default settings for `directory`.
    pub fn new(directory: impl Into<PathBuf>) -> Self {
        Self {
            directory: directory.into(),
            cache_bytes: Self::DEFAULT_CACHE_BYTES,
            erasure_purge_delay: Self::DEFAULT_ERASURE_PURGE_DELAY,
        }
    }
}

/// The options of a database and of its column families.
#[derive(Clone)]
pub(crate) struct DatabaseOptions {
    pub(crate) shared: Options,
    /// The column families without automatic compactions.
    pub(crate) uncompacted_names: Vec<String>,
    cache: Cache,
}

impl DatabaseOptions {
    pub(crate) fn new(cache_bytes: usize) -> Self {
        Self {
            shared: build_shared_options(),
            uncompacted_names: Vec::new(),
            cache: Cache::new_lru_cache(cache_bytes),
        }
    }

    /// Lets a compaction read a table file that lacks the entries of a replaced block.
    pub(crate) fn allow_missing_entries(&mut self) {
        self.shared = (self.shared.get_options_from_string("compaction_verify_record_count=false"))
            .expect("RocksDB has the option compaction_verify_record_count");
    }

    /// Lets a read-only open succeed with table files that are unreadable or rebuilt.
    pub(crate) fn allow_damaged_tables(&mut self) {
        self.shared =
            (self.shared.get_options_from_string("verify_sst_unique_id_in_manifest=false"))
                .expect("RocksDB has the option verify_sst_unique_id_in_manifest");
        self.shared.set_paranoid_checks(false);
    }

    pub(crate) fn build_descriptors(&self, names: &[String]) -> Vec<ColumnFamilyDescriptor> {
        names.iter().map(|name| self.build_descriptor(name)).collect()
    }

    fn build_descriptor(&self, name: &str) -> ColumnFamilyDescriptor {
        let (mut options, mut table_options) =
            (self.shared.clone(), build_table_options(&self.cache));
        match name {
            RECORDS_COLUMN_FAMILY => {
                // Nearly every lookup is for a new key, so the filters answer nearly all of them.
                table_options.set_bloom_filter(12.0, false);
                options.set_memtable_whole_key_filtering(true);
                options.set_memtable_prefix_bloom_ratio(0.02);
                // Data blocks are rarely read, so they are tuned for size.
                table_options.set_block_size(16 * 1024);
                table_options.set_block_restart_interval(64);
                // Retention deletes runs of keys, which its later scans would have to skip.
                options.add_compact_on_deletion_collector_factory(16_384, 8_192, 0.0);
            }
            // A purge rewrites whole files.
            VALUES_COLUMN_FAMILY => options.set_target_file_size_base(MEMTABLE_BYTES as u64),
            rocksdb::DEFAULT_COLUMN_FAMILY_NAME => {
                options.set_merge_operator_associative("add", add_operands);
            }
            _ => {}
        }
        if [RECORDS_COLUMN_FAMILY, VALUES_COLUMN_FAMILY].contains(&name) {
            // With one compression type, files of ascending keys change level without a rewrite.
            options.set_compression_type(DBCompressionType::Lz4);
        }
        options
            .set_disable_auto_compactions(self.uncompacted_names.iter().any(|other| other == name));
        options.set_block_based_table_factory(&table_options);
        ColumnFamilyDescriptor::new(name, options)
    }
}

fn build_shared_options() -> Options {
    // A file system keeps what a failed preallocation has taken, which refills a nearly full disk.
    let mut options = (Options::default().get_options_from_string("allow_fallocate=false"))
        .expect("RocksDB has the option allow_fallocate");
    // Otherwise the release of any snapshot rewrites each new file of ascending keys, only to clear its
    // sequence numbers. Purges start their own compactions.
    options = (options.get_options_from_string("bottommost_file_compaction_delay=4294967295"))
        .expect("RocksDB has the option bottommost_file_compaction_delay");
    options.create_missing_column_families(true);

    // Replay stops at the first invalid log record; the watermark decides whether that is a loss.
    options.set_wal_recovery_mode(DBRecoveryMode::PointInTime);
    options.set_track_and_verify_wals_in_manifest(true);
    // Keeps column families consistent with each other under `Durability::Unlogged`.
    options.set_atomic_flush(true);

    options.set_write_buffer_size(MEMTABLE_BYTES);
    options.set_max_write_buffer_number(4);

    options.set_compression_type(DBCompressionType::None);
    options.set_bottommost_compression_type(DBCompressionType::Lz4);
    options.set_level_zero_file_num_compaction_trigger(8);
    options.set_level_zero_slowdown_writes_trigger(48);
    options.set_level_zero_stop_writes_trigger(64);
    options.set_max_background_jobs(FLUSH_THREAD_COUNT + COMPACTION_THREAD_COUNT);
    options.set_max_file_opening_threads(1);
    // Without incremental writeback, the final sync of a table file delays concurrent log syncs.
    // `wal_bytes_per_sync` must stay off: it can write a log file before its predecessor's tail,
    // and gains nothing (`journal/store-growth.md`).
    options.set_bytes_per_sync(MEBIBYTE as u64);
    // A read on an async worker thread must not end up deleting obsolete files.
    options.set_avoid_unnecessary_blocking_io(true);

    options.set_max_open_files(get_open_file_limit());
    options.set_max_log_file_size(8 * MEBIBYTE);
    options.set_keep_log_file_num(4);
    options
}

/// Indexes and filters are partitioned and charged to the cache, so that memory use does not grow
/// with the record count.
fn build_table_options(cache: &Cache) -> BlockBasedOptions {
    let mut options = BlockBasedOptions::default();
    options.set_block_cache(cache);
    options.set_block_size(8 * 1024);
    options.set_index_type(BlockBasedIndexType::TwoLevelIndexSearch);
    options.set_partition_filters(true);
    options.set_cache_index_and_filter_blocks(true);
    options.set_pin_top_level_index_and_filter(true);
    options.set_pin_l0_filter_and_index_blocks_in_cache(true);
    options
}

/// Leaves half of the process's file descriptors for sockets.
fn get_open_file_limit() -> i32 {
    let soft_limit = getrlimit(Resource::RLIMIT_NOFILE).map_or(1024, |(soft_limit, _)| soft_limit);
    (soft_limit / 2).min(32_768) as i32
}
