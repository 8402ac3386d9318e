//! An engine together with its background tasks.

use std::io;
use std::ops::Deref;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use bytes::Bytes;
use nestsig_chain::Heads;
use nestsig_store::{Snapshot, StoreError};
use tokio::sync::Semaphore;

use crate::change_log::trim_change_log;
use crate::checkpoint::{CheckpointServer, REQUEST_POLL_INTERVAL};
use crate::corrupt_block::list_saved_blocks;
use crate::damaged_tables::verify_damaged_tables;
use crate::engine::OpenMode;
use crate::maintenance::PeriodicTask;
use crate::purge::run_due_purge;
use crate::small_tables::merge_small_tables;
use crate::unsynced_log::LogSyncTask;
use crate::{Engine, OpenError, RECORDS_COLUMN_FAMILY, RocksConfig, damaged_keys};

const WATERMARK_SYNC_INTERVAL: Duration = Duration::from_secs(1);
const CHANGE_LOG_TRIM_INTERVAL: Duration = Duration::from_mins(10);
const TABLE_MERGE_INTERVAL: Duration = Duration::from_secs(5);
const FILE_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// Also the least time for which a read error must last before its block is replaced.
const DAMAGE_CHECK_INTERVAL: Duration = Duration::from_millis(2500);
const DAMAGE_CHECKS_PER_REPORT: u64 = 4;
const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// Larger reads would occupy an async worker thread for more than about 0.3 ms in a large store.
const MAX_INLINE_READ_KEYS: usize = 16;
/// Further reads wait. Tokio's own limit of 512 threads would starve the writer of CPU time.
const MAX_CONCURRENT_DISK_READS: usize = 16;
/// About a millisecond of lookups. Shorter tasks spend too much of their time on thread wake-ups.
const KEYS_PER_PREFETCH_TASK: usize = 96;
const PRELOAD_THREAD_COUNT: usize = 8;
/// Table files that are not open by then are opened by the first lookup that needs them.
const PRELOAD_TIMEOUT: Duration = Duration::from_millis(500);

/// A store directory that is open for reading and writing. It dereferences to its [`Engine`].
///
/// Background threads purge erased values and serve online backups. Dropping it blocks until they
/// have stopped.
pub struct Database {
    engine: Arc<Engine>,
    tasks: Vec<PeriodicTask>,
    log_sync_task: Option<LogSyncTask>,
    disk_read_permits: Arc<Semaphore>,
}

impl Database {
    /// Opens an existing store, and adds those of `extra_column_families` that are missing.
    ///
    /// Fails if the store has other column families or has lost a synced write.
    pub fn open(config: &RocksConfig, extra_column_families: &[&str]) -> Result<Self, OpenError> {
        Self::open_with_mode(config, extra_column_families, OpenMode::ReadWrite)
    }

    /// Like [`Self::open`], but creates a missing store with mode 0700. The caller must know from
    /// other evidence that no records are lost.
    pub fn open_or_create(
        config: &RocksConfig,
        extra_column_families: &[&str],
    ) -> Result<Self, OpenError> {
        Self::open_with_mode(config, extra_column_families, OpenMode::CreateIfMissing)
    }

    /// Like [`Self::open`], but modifies no file, so it works on a full disk. Writes fail, and reads
    /// may return writes that were never synced.
    pub fn open_read_only(
        config: &RocksConfig,
        extra_column_families: &[&str],
    ) -> Result<Self, OpenError> {
        Self::open_with_mode(config, extra_column_families, OpenMode::ReadOnly)
    }

    /// Atomically deletes `name`, the only extra column family of the closed store of `config`.
    pub fn drop_column_family(config: &RocksConfig, name: &str) -> Result<(), OpenError> {
        (Engine::open(config, &[name], OpenMode::ReadWrite)?.drop_column_family(name))
            .map_err(|error| OpenError::from_store(&config.directory, error))
    }

    pub(crate) fn open_with_mode(
        config: &RocksConfig,
        extra_column_families: &[&str],
        mode: OpenMode,
    ) -> Result<Self, OpenError> {
        let engine = Arc::new(Engine::open(config, extra_column_families, mode)?);
        let (tasks, log_sync_task) = if mode == OpenMode::ReadOnly {
            (Vec::new(), None)
        } else {
            preload_table_files(&engine);
            (spawn_tasks(&engine, config))
                .and_then(|tasks| Ok((tasks, Some(LogSyncTask::spawn(&engine)?))))
                .map_err(|error| OpenError::from_io(&config.directory, error))?
        };
        let disk_read_permits = Arc::new(Semaphore::new(MAX_CONCURRENT_DISK_READS));
        Ok(Self { engine, tasks, log_sync_task, disk_read_permits })
    }
}

/// RocksDB opens table files on demand, and random keys need all of them within the first calls.
/// Errors are left for those calls to report.
fn preload_table_files(engine: &Engine) {
    let deadline = Instant::now() + PRELOAD_TIMEOUT;
    let first_keys: Vec<Bytes> = (engine.as_raw().live_files().unwrap_or_default().into_iter())
        .filter(|file| file.column_family_name == RECORDS_COLUMN_FAMILY)
        .filter_map(|file| file.start_key.map(Bytes::from))
        .collect();
    std::thread::scope(|scope| {
        for keys in first_keys.chunks(first_keys.len() / PRELOAD_THREAD_COUNT + 1) {
            let _ = std::thread::Builder::new().spawn_scoped(scope, move || {
                for key in keys.chunks(1).take_while(|_| Instant::now() < deadline) {
                    let _ = engine.get_records(key);
                }
            });
        }
    });
}

fn spawn_tasks(engine: &Arc<Engine>, config: &RocksConfig) -> io::Result<Vec<PeriodicTask>> {
    let checkpoint_server = CheckpointServer::new(&config.directory)?;
    let mut tasks = vec![
        PeriodicTask::spawn("store-watermark", WATERMARK_SYNC_INTERVAL, {
            let engine = Arc::clone(engine);
            move || engine.sync_watermark()
        })?,
        PeriodicTask::spawn("store-purge", POLL_INTERVAL, {
            let (engine, delay) = (Arc::clone(engine), config.erasure_purge_delay);
            move || run_due_purge(&engine, delay)
        })?,
        PeriodicTask::spawn("store-merge", TABLE_MERGE_INTERVAL, {
            let engine = Arc::clone(engine);
            move || merge_small_tables(&engine)
        })?,
        PeriodicTask::spawn("store-changes", CHANGE_LOG_TRIM_INTERVAL, {
            let engine = Arc::clone(engine);
            move || trim_change_log(&engine)
        })?,
        PeriodicTask::spawn("store-backup", REQUEST_POLL_INTERVAL, {
            let engine = Arc::clone(engine);
            move || checkpoint_server.serve_requests(&engine)
        })?,
        PeriodicTask::spawn("store-health", FILE_CHECK_INTERVAL, {
            let engine = Arc::clone(engine);
            move || {
                engine.detect_background_error().map_err(io::Error::other)?;
                engine.detect_deleted_files()
            }
        })?,
    ];
    if !engine.damaged_tables.lock().is_empty() || !list_saved_blocks(&config.directory)?.is_empty()
    {
        let (engine, mut check_count) = (Arc::clone(engine), 0);
        let verify_tables = move || {
            let problems = verify_damaged_tables(&engine)?.join("; ");
            engine.has_damage.store(!problems.is_empty(), Ordering::Relaxed);
            if !problems.is_empty() && check_count % DAMAGE_CHECKS_PER_REPORT == 0 {
                tracing::error!(
                    problems,
                    "a table file of the record store is damaged; calls that need the block fail until \
                     the store is restored or the member emptied"
                );
            }
            check_count += 1;
            Ok::<_, StoreError>(())
        };
        tasks.push(PeriodicTask::spawn("store-damage", DAMAGE_CHECK_INTERVAL, verify_tables)?);
    }
    Ok(tasks)
}

impl Deref for Database {
    type Target = Engine;

    fn deref(&self) -> &Engine {
        &self.engine
    }
}

impl Drop for Database {
    fn drop(&mut self) {
        if !self.tasks.is_empty()
            && let Err(error) = self.engine.detect_deleted_files()
        {
            tracing::error!(%error, "the record store's directory has changed");
        }
        // An interrupted purge restarts at the next open.
        self.engine.is_closing.store(true, Ordering::SeqCst);
        self.engine.as_raw().cancel_all_background_work(false);
        self.log_sync_task.take();
        self.tasks.clear();
        if let Err(error) = self.engine.watermark.sync() {
            tracing::warn!(%error, "cannot sync the watermark file of the record store");
        }
    }
}

/// Returns the value of each key without blocking the async runtime on disk I/O.
///
/// Memtables and cached filters resolve nearly every new key, so the lookup starts on the calling
/// thread, and only the remaining keys move to the blocking pool.
pub async fn read_records(
    database: Arc<Database>,
    keys: Vec<Bytes>,
) -> Result<Vec<Option<Bytes>>, StoreError> {
    if keys.len() > MAX_INLINE_READ_KEYS {
        return read_on_blocking_pool(database, keys).await;
    }
    let mut unresolved_indexes = Vec::new();
    for (index, key) in keys.iter().enumerate() {
        if !database.is_absent_in_memory(key)? {
            unresolved_indexes.push(index);
        }
    }
    let mut values = vec![None; keys.len()];
    if !unresolved_indexes.is_empty() {
        let unresolved_keys = unresolved_indexes.iter().map(|&index| keys[index].clone()).collect();
        let disk_values = read_on_blocking_pool(database, unresolved_keys).await?;
        for (index, value) in unresolved_indexes.into_iter().zip(disk_values) {
            values[index] = value;
        }
    }
    Ok(values)
}

/// Performs [`Engine::read_snapshot`] without blocking the async runtime.
pub async fn read_snapshot(
    database: Arc<Database>,
    keys: Vec<Bytes>,
    since: Heads,
) -> Result<Snapshot, StoreError> {
    if keys.is_empty() {
        return database.read_state(&since);
    }
    run_disk_read(database, move |engine| engine.read_snapshot(&keys, &since)).await
}

/// Looks up `keys` in parallel, so that an insert that follows soon need not. Errors are left for
/// that insert to report.
pub async fn prefetch_records(database: Arc<Database>, mut keys: Vec<Bytes>) {
    keys.retain(|key| !database.absent_keys.contains_key(key));
    let reads: Vec<_> = (keys.chunks(KEYS_PER_PREFETCH_TASK))
        .map(|keys| read_on_blocking_pool(Arc::clone(&database), keys.to_vec()))
        .collect();
    futures::future::join_all(reads).await;
}

/// Performs [`Engine::scan_keys`] without blocking the async runtime.
pub async fn scan_keys(
    database: Arc<Database>,
    start_key: Bytes,
) -> Result<Vec<Bytes>, StoreError> {
    run_disk_read(database, move |engine| engine.scan_keys(&start_key)).await
}

/// Like [`scan_keys`], but omits the key ranges of unreadable blocks.
pub(crate) async fn scan_readable_keys(
    database: Arc<Database>,
    start_key: Bytes,
) -> Result<Vec<Bytes>, StoreError> {
    let scan_keys =
        move |engine: &Engine| damaged_keys::scan_readable_keys(engine.as_raw(), &start_key);
    run_disk_read(database, scan_keys).await
}

async fn read_on_blocking_pool(
    database: Arc<Database>,
    keys: Vec<Bytes>,
) -> Result<Vec<Option<Bytes>>, StoreError> {
    run_disk_read(database, move |engine| engine.get_records(&keys)).await
}

async fn run_disk_read<T: Send + 'static>(
    database: Arc<Database>,
    read_engine: impl FnOnce(&Engine) -> Result<T, StoreError> + Send + 'static,
) -> Result<T, StoreError> {
    let permit = Arc::clone(&database.disk_read_permits).acquire_owned().await;
    tokio::task::spawn_blocking(move || {
        let _permit = permit;
        read_engine(&database)
    })
    .await
    .map_err(|error| StoreError::Unavailable(format!("read task failed: {error}")))?
}
