//! A future on the client's runtime, whose result a thread or an asyncio loop can wait for.

use std::io::{Read, Write};
use std::os::fd::{AsRawFd, RawFd};
use std::os::unix::net::UnixStream;
use std::sync::{Arc, Condvar, Mutex};
use std::time::{Duration, Instant};

use nestsig_client::{Error, ErrorCode};
use pyo3::prelude::*;
use tokio::runtime::Handle;
use tokio::task::AbortHandle;

use crate::lock_mutex;

/// The longest delay of a `KeyboardInterrupt`.
const SIGNAL_CHECK_INTERVAL: Duration = Duration::from_millis(50);

/// A task's result, which Python receives as JSON.
pub(crate) trait Output: Send + 'static {
    fn take_json(&mut self) -> PyResult<String>;
}

impl<T: serde::Serialize + Send + 'static> Output for Result<T, Error> {
    fn take_json(&mut self) -> PyResult<String> {
        serde_json::to_string(self).map_err(crate::convert_error)
    }
}

/// The tags of finished tasks, with a socket that is readable while there are any.
pub(crate) struct CompletionQueue {
    tags: Mutex<Vec<u64>>,
    reader: UnixStream,
    writer: UnixStream,
}

impl CompletionQueue {
    pub(crate) fn new() -> std::io::Result<Self> {
        let (reader, writer) = UnixStream::pair()?;
        Ok(Self { tags: Mutex::default(), reader, writer })
    }

    pub(crate) fn get_descriptor(&self) -> RawFd {
        self.reader.as_raw_fd()
    }

    pub(crate) fn take_tags(&self) -> std::io::Result<Vec<u64>> {
        let mut tags = lock_mutex(&self.tags);
        if !tags.is_empty() {
            (&self.reader).read_exact(&mut [0])?;
        }
        Ok(std::mem::take(&mut tags))
    }

    fn push_tag(&self, tag: u64) {
        let mut tags = lock_mutex(&self.tags);
        if tags.is_empty() {
            // The socket is empty and this queue owns its other end, so the write succeeds.
            let _ = (&self.writer).write_all(&[0]);
        }
        tags.push(tag);
    }
}

#[derive(Default)]
struct Slot {
    output: Mutex<Option<Box<dyn Output>>>,
    is_filled: Condvar,
}

/// Fills the slot on drop, so also when closing the client drops the future.
struct Completion {
    slot: Arc<Slot>,
    output: Option<Box<dyn Output>>,
    notification: Option<(Arc<CompletionQueue>, u64)>,
}

impl Completion {
    fn finish(mut self, output: impl Output) {
        self.output = Some(Box::new(output));
    }
}

impl Drop for Completion {
    fn drop(&mut self) {
        *lock_mutex(&self.slot.output) = Some(self.output.take().unwrap_or_else(|| {
            Box::new(Err::<(), _>(Error::new(ErrorCode::OutcomeUnknown, "the client was closed")))
        }));
        self.slot.is_filled.notify_all();
        if let Some((queue, tag)) = &self.notification {
            queue.push_tag(*tag);
        }
    }
}

#[pyclass(frozen)]
pub(crate) struct Task {
    slot: Arc<Slot>,
    abort_handle: AbortHandle,
}

impl Task {
    /// Runs `future`, and then pushes the tag in `notification` to its queue.
    pub(crate) fn spawn(
        runtime: &Handle,
        notification: Option<(Arc<CompletionQueue>, u64)>,
        future: impl Future<Output: Output> + Send + 'static,
    ) -> Self {
        let slot = Arc::<Slot>::default();
        let completion = Completion { slot: slot.clone(), output: None, notification };
        let handle = runtime.spawn(async move { completion.finish(future.await) });
        Self { slot, abort_handle: handle.abort_handle() }
    }
}

#[pymethods]
impl Task {
    /// Waits without the GIL. Returns `None` after `timeout_s`.
    #[pyo3(signature = (timeout_s = None))]
    fn take_result(&self, python: Python<'_>, timeout_s: Option<f64>) -> PyResult<Option<String>> {
        let (started_at, timeout_s) = (Instant::now(), timeout_s.unwrap_or(f64::INFINITY));
        loop {
            if let Some(mut output) = lock_mutex(&self.slot.output).take() {
                return output.take_json().map(Some);
            }
            python.check_signals()?;
            let remaining_s = timeout_s - started_at.elapsed().as_secs_f64();
            if remaining_s <= 0.0 {
                return Ok(None);
            }
            let interval_s = remaining_s.min(SIGNAL_CHECK_INTERVAL.as_secs_f64());
            python.detach(|| {
                let (output, interval) =
                    (lock_mutex(&self.slot.output), Duration::from_secs_f64(interval_s));
                drop(
                    self.slot
                        .is_filled
                        .wait_timeout_while(output, interval, |output| output.is_none()),
                );
            });
        }
    }

    /// Drops the future, and a result that was not taken.
    fn cancel(&self) {
        self.abort_handle.abort();
        lock_mutex(&self.slot.output).take();
    }
}
