//! Periodic background tasks of a database.

use std::convert::Infallible;
use std::fmt::Display;
use std::io;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::{self, JoinHandle};
use std::time::Duration;

/// The delay after a failed run, which keeps a full disk from flooding the log.
const RETRY_INTERVAL: Duration = Duration::from_secs(5);

/// A thread that runs one function at an interval. Dropping it stops and joins the thread.
pub struct PeriodicTask {
    /// The thread stops when the sender is dropped.
    running_thread: Option<(mpsc::Sender<Infallible>, JoinHandle<()>)>,
}

impl PeriodicTask {
    /// Starts the thread `name`, which waits for `interval` before each call of `run_task`.
    pub fn spawn<E: Display>(
        name: &'static str,
        interval: Duration,
        mut run_task: impl FnMut() -> Result<(), E> + Send + 'static,
    ) -> io::Result<Self> {
        let (stop_sender, stop_receiver) = mpsc::channel();
        let thread = thread::Builder::new().name(name.into()).spawn(move || {
            let mut timeout = interval;
            while stop_receiver.recv_timeout(timeout) == Err(RecvTimeoutError::Timeout) {
                timeout = match run_task() {
                    Ok(()) => interval,
                    Err(error) => {
                        tracing::warn!(task = name, %error, "record store task failed");
                        RETRY_INTERVAL
                    }
                };
            }
        })?;
        Ok(Self { running_thread: Some((stop_sender, thread)) })
    }
}

impl Drop for PeriodicTask {
    fn drop(&mut self) {
        if let Some((stop_sender, thread)) = self.running_thread.take() {
            drop(stop_sender);
            // The panic hook has already reported a panic of the thread.
            let _ = thread.join();
        }
    }
}
