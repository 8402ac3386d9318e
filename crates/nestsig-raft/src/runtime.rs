//! Tasks, blocking calls and random numbers.
//!
//! The crate uses only these, `tokio::time` and biased `select!`, so that the simulation controls
//! every source of nondeterminism.

use openraft::AsyncRuntime;
#[cfg(not(test))]
pub(crate) use openraft::impls::TokioRuntime as Runtime;
#[cfg(not(test))]
use tokio::task::spawn_blocking;

use crate::error::{ReplicationError, Result};
#[cfg(test)]
pub(crate) use crate::simulation::runtime::{Runtime, spawn_blocking};

/// Dropping it does not cancel the task.
pub(crate) type JoinHandle<T> = <Runtime as AsyncRuntime>::JoinHandle<T>;

pub(crate) fn spawn_task(task: impl Future<Output = ()> + Send + 'static) {
    drop(Runtime::spawn(task));
}

/// Runs disk I/O outside the thread that sends heartbeats.
pub(crate) async fn run_blocking<T: Send + 'static>(
    function: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    spawn_blocking(function).await.map_err(ReplicationError::from_storage)?
}

pub(crate) fn generate_random_number() -> u64 {
    rand::Rng::next_u64(&mut Runtime::thread_rng())
}
