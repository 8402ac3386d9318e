//! Bounds the unsynced part of the write-ahead log.
//!
//! A flush starts by syncing the log of its memtable. If only buffered writes filled that log, the
//! disk receives all of it at once, and other files' syncs wait. See `journal/store-stalls.md`.

use std::io;
use std::sync::Arc;
use std::thread::{self, JoinHandle};

use parking_lot::{Condvar, Mutex};

use crate::Engine;

/// A disk writes this in about a millisecond.
const MAX_UNSYNCED_BYTES: usize = 1 << 20;

#[derive(Default)]
struct State {
    byte_count: usize,
    is_closed: bool,
}

/// Counts the bytes of buffered writes for the thread that syncs them.
#[derive(Default)]
pub(crate) struct UnsyncedLog {
    state: Mutex<State>,
    state_changed: Condvar,
}

impl UnsyncedLog {
    pub(crate) fn add_bytes(&self, byte_count: usize) {
        let mut state = self.state.lock();
        state.byte_count += byte_count;
        if state.byte_count >= MAX_UNSYNCED_BYTES {
            self.state_changed.notify_one();
        }
    }

    /// Returns true once a sync is due, and false once [`Self::close`] is called.
    fn wait_until_due(&self) -> bool {
        let mut state = self.state.lock();
        self.state_changed.wait_while(&mut state, |state| {
            state.byte_count < MAX_UNSYNCED_BYTES && !state.is_closed
        });
        state.byte_count = 0;
        !state.is_closed
    }

    fn close(&self) {
        self.state.lock().is_closed = true;
        self.state_changed.notify_one();
    }
}

/// The thread that syncs the log. Dropping it stops and joins the thread.
pub(crate) struct LogSyncTask {
    engine: Arc<Engine>,
    thread: Option<JoinHandle<()>>,
}

impl LogSyncTask {
    pub(crate) fn spawn(engine: &Arc<Engine>) -> io::Result<Self> {
        let thread = thread::Builder::new().name("store-log-sync".into()).spawn({
            let engine = Arc::clone(engine);
            move || {
                while engine.unsynced_log.wait_until_due() {
                    if let Err(error) = engine.sync_log() {
                        return tracing::error!(%error, "cannot sync the record store's log");
                    }
                }
            }
        })?;
        Ok(Self { engine: Arc::clone(engine), thread: Some(thread) })
    }
}

impl Drop for LogSyncTask {
    fn drop(&mut self) {
        self.engine.unsynced_log.close();
        // The panic hook has already reported a panic of the thread.
        let _ = self.thread.take().map(JoinHandle::join);
    }
}
