//! Records in RocksDB.
//!
//! [`Database`] is the blocking layer that the embedded and the replicated store share.
//! [`RocksStore`] adds group commit and recovery from write errors.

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
