//! Threads for arithmetic that an I/O thread has no time for.

use std::sync::{Arc, Once};
use std::time::Duration;

use thread_priority::{
    NormalThreadSchedulePolicy, ThreadPriority, ThreadSchedulePolicy,
    set_thread_priority_and_policy, thread_native_id,
};
use tokio::runtime::{Builder, Runtime};

use crate::error::{Result, describe_failure};

const IDLE_THREAD_TIMEOUT: Duration = Duration::from_secs(10);

/// Threads that start on demand and exit when idle. Clones share the threads.
#[derive(Clone, Debug)]
pub struct WorkerPool {
    normal: Arc<BlockingRuntime>,
    background: Arc<BlockingRuntime>,
}

/// A runtime of which only the blocking pool is used. `None` if the pool has no threads.
#[derive(Debug)]
struct BlockingRuntime(Option<Runtime>);

impl WorkerPool {
    /// Creates a pool of at most `max_thread_count` threads of normal priority, and as many for
    /// background jobs. With 0, every job runs inline.
    pub fn new(max_thread_count: usize) -> Result<Self> {
        Ok(Self {
            normal: BlockingRuntime::new("worker", max_thread_count, || {})?,
            background: BlockingRuntime::new("background", max_thread_count, set_idle_policy)?,
        })
    }

    pub(crate) fn get_runtime(&self) -> Option<&Runtime> {
        self.normal.0.as_ref()
    }

    pub(crate) fn get_background_runtime(&self) -> Option<&Runtime> {
        self.background.0.as_ref()
    }
}

impl BlockingRuntime {
    fn new(name: &str, max_thread_count: usize, initialize_thread: fn()) -> Result<Arc<Self>> {
        let runtime = (max_thread_count > 0).then(|| {
            Builder::new_current_thread()
                .max_blocking_threads(max_thread_count)
                .thread_keep_alive(IDLE_THREAD_TIMEOUT)
                .thread_name(name)
                .on_thread_start(initialize_thread)
                .build()
        });
        let runtime = runtime.transpose().map_err(describe_failure("create the worker pool"))?;
        Ok(Arc::new(Self(runtime)))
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

/// Applies `SCHED_IDLE`. Linux treats a core that runs only such threads as idle when it places a
/// waking thread, and preempts them at once.
fn set_idle_policy() {
    static WARNING: Once = Once::new();
    let policy = ThreadSchedulePolicy::Normal(NormalThreadSchedulePolicy::Idle);
    if let Err(error) =
        set_thread_priority_and_policy(thread_native_id(), ThreadPriority::Min, policy)
    {
        WARNING
            .call_once(|| tracing::warn!(%error, "background threads keep their normal priority"));
    }
}
