//! Threads for arithmetic that an I/O thread has no time for.

use std::sync::Arc;
use std::time::Duration;

use tokio::runtime::{Builder, Runtime};

use crate::background::BackgroundThreads;
use crate::error::{Result, describe_failure};

const IDLE_THREAD_TIMEOUT: Duration = Duration::from_secs(10);

/// Threads that start on demand. Those of normal priority exit when idle. Clones share the threads.
#[derive(Clone, Debug)]
pub struct WorkerPool {
    normal: Arc<BlockingRuntime>,
    pub(crate) background: Arc<BackgroundThreads>,
}

/// A runtime of which only the blocking pool is used. `None` if the pool has no threads.
#[derive(Debug)]
struct BlockingRuntime(Option<Runtime>);

impl WorkerPool {
    /// Creates a pool of at most `max_thread_count` threads of normal priority, and as many for
    /// background jobs. With 0, every job runs inline.
    pub fn new(max_thread_count: usize) -> Result<Self> {
        let runtime = (max_thread_count > 0).then(|| {
            Builder::new_current_thread()
                .max_blocking_threads(max_thread_count)
                .thread_keep_alive(IDLE_THREAD_TIMEOUT)
                .thread_name("worker")
                .build()
        });
        let runtime = runtime.transpose().map_err(describe_failure("create the worker pool"))?;
        Ok(Self {
            normal: Arc::new(BlockingRuntime(runtime)),
            background: Arc::new(BackgroundThreads::new(max_thread_count)),
        })
    }

    pub(crate) fn get_runtime(&self) -> Option<&Runtime> {
        self.normal.0.as_ref()
    }
}

impl Drop for BlockingRuntime {
    fn drop(&mut self) {
        // Dropping a runtime blocks, which panics inside a task.
        if let Some(runtime) = self.0.take() {
            runtime.shutdown_background();
        }
    }
}
