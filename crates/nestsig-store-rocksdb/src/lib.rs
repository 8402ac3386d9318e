//! Records in RocksDB.
//!
//! [`Database`] is the blocking layer that the embedded and the replicated store share.
//! [`RocksStore`] adds group commit and recovery from write errors.
//!
//! # Resources
//!
//! Memory is `cache_mib`, up to four memtables of 32 MiB per column family, and compaction buffers. The store uses
//! at most half of `RLIMIT_NOFILE`, one descriptor per table file, and opens only while four more threads are
//! available. Its size and free space are measured every 10 s. A purge rewrites only the 32 MiB files with erased
//! values, resumes after a restart, and logs `purged erased values`.
//!
//! # Faults
//!
//! | Event | Behaviour |
//! |---|---|
//! | Crash or power loss | Start-up discards the torn, unsynced tail of the log or the manifest, and syncs what it replays. The watermark can be 1 s old, so the store's witnesses notice damage to later commits. |
//! | Failed sync | The write fails, and the store is not ready until it has reopened itself. |
//! | Full disk | Writes fail. Backups, lookups and repeats work, also after a restart. It recovers once the size of its `*.log` files plus 16 MiB, and 32 inodes, are free. |
//! | A damaged log or manifest, a missing table file, or an unknown format version | Start-up fails and names it. |
//! | A corrupt table block | Start-up fails if it is within the first 4 MiB, and no compaction has met it. Otherwise only the calls that need it fail. |
//! | A file is deleted while in use | Writes fail. The records of a deleted log are saved, and the store reopens. Without another file it stays unavailable. |

mod absent_keys;
mod batch;
mod chain_state;
pub mod change_log;
pub mod checkpoint;
mod commit_group;
mod corrupt_block;
mod corrupt_index;
mod damaged_keys;
mod damaged_tables;
mod database;
mod deleted_files;
pub mod directory;
mod engine;
pub(crate) mod layout;
mod log_format;
mod maintenance;
mod open_error;
mod options;
mod orphaned_values;
mod purge;
mod rebuilt_table;
mod recovery;
mod small_tables;
mod store;
mod table_identity;
mod threads;
mod unsynced_log;
mod view_database;
pub mod watermark;
mod write_counter;
mod writer;

pub use batch::RecordBatch;
pub use chain_state::STREAM_INDEX;
pub use database::{Database, prefetch_records, read_records, read_snapshot, scan_keys};
pub use directory::{has_space_for_recovery, measure_disk_usage};
pub use engine::{Durability, Engine};
pub use layout::RECORDS_COLUMN_FAMILY;
pub use maintenance::PeriodicTask;
pub use open_error::OpenError;
pub use options::RocksConfig;
pub use rocksdb;
pub use store::RocksStore;
