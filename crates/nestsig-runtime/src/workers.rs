//! Threads for arithmetic that an I/O thread has no time for.

use std::sync::Arc;

use tokio::runtime::{Builder, Runtime};

use crate::background::BackgroundThreads;
use crate::error::Result;
use crate::process::build_runtime;

/// Threads that start on demand. Clones share the threads.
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
            let mut builder = Builder::new_current_thread();
            build_runtime(builder.max_blocking_threads(max_thread_count).thread_name("worker"))
        });
        Ok(Self {
            normal: Arc::new(BlockingRuntime(runtime.transpose()?)),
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
