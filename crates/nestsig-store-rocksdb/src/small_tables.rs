//! Merges adjacent small table files.
//!
//! Each backup and each open flushes the memtables, however little they hold. RocksDB moves files of
//! ascending keys to the last level unchanged, so their number would follow that of the flushes.

use nestsig_store::StoreError;
use rocksdb::LiveFile;

use crate::Engine;

const MAX_SMALL_TABLE_BYTES: usize = 1 << 20;
/// A merge of fewer files would rewrite its own output more often.
const MIN_MERGED_TABLE_COUNT: usize = 16;

pub(crate) fn merge_small_tables(engine: &Engine) -> Result<(), StoreError> {
    let files = engine.list_sorted_tables()?;
    let is_small = |file: &LiveFile| file.size <= MAX_SMALL_TABLE_BYTES;
    let runs = files.chunk_by(|file, next_file| {
        (&file.column_family_name, file.level) == (&next_file.column_family_name, next_file.level)
            && is_small(file)
            && is_small(next_file)
    });
    runs.filter(|run| run.len() >= MIN_MERGED_TABLE_COUNT).try_for_each(|run| {
        let bounds = run[0].start_key.as_deref().zip(run[run.len() - 1].end_key.as_deref());
        engine.run_compaction(&run[0].column_family_name, bounds, true)
    })
}
