//! RocksDB aborts the process if it cannot start a thread, so an open checks the limit first.

use std::io;
use std::thread;

use parking_lot::{Mutex, RwLock};
use rocksdb::Env;

pub(crate) const FLUSH_THREAD_COUNT: i32 = 1;
pub(crate) const COMPACTION_THREAD_COUNT: i32 = 3;
/// RocksDB's timer, and a margin for threads that the process starts at the same time.
const SPARE_THREAD_COUNT: i32 = 4;

/// Starts RocksDB's thread pools, which all databases share, and checks that it can start its timer.
pub(crate) fn prepare_threads() -> io::Result<()> {
    static HAS_POOLS: Mutex<bool> = Mutex::new(false);
    let mut has_pools = HAS_POOLS.lock();
    if *has_pools {
        return check_thread_limit(SPARE_THREAD_COUNT);
    }
    check_thread_limit(FLUSH_THREAD_COUNT + COMPACTION_THREAD_COUNT + SPARE_THREAD_COUNT)?;
    let mut environment = Env::new().map_err(io::Error::other)?;
    environment.set_high_priority_background_threads(FLUSH_THREAD_COUNT);
    environment.set_background_threads(COMPACTION_THREAD_COUNT);
    *has_pools = true;
    Ok(())
}

fn check_thread_limit(thread_count: i32) -> io::Result<()> {
    let exit_lock = RwLock::new(());
    let result: io::Result<()> = thread::scope(|scope| {
        let exit_guard = exit_lock.write();
        let spawn_thread =
            |_| thread::Builder::new().spawn_scoped(scope, || drop(exit_lock.read()));
        let threads: Vec<_> = (0..thread_count).map(spawn_thread).collect::<io::Result<_>>()?;
        drop(exit_guard);
        // The end of a scope does not wait until its threads have exited.
        threads.into_iter().for_each(|thread| drop(thread.join()));
        Ok(())
    });
    result.map_err(|error| {
        io::Error::new(error.kind(), format!("cannot start {thread_count} more threads: {error}"))
    })
}
