//! A bounded queue between the threads that log and the thread that writes.

use std::io::{self, Write};
use std::sync::{Condvar, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

/// Further lines are dropped and counted.
const MAX_QUEUED_BYTES: usize = 1024 * 1024;
const FLUSH_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct LogQueue {
    state: Mutex<State>,
    changed: Condvar,
}

#[derive(Default)]
struct State {
    lines: Vec<Vec<u8>>,
    /// Includes the lines that are being written.
    byte_count: usize,
    dropped_count: u64,
    reported_dropped_count: u64,
}

impl LogQueue {
    pub(super) fn push_line(&self, line: &[u8]) {
        let mut state = self.lock_state();
        if state.byte_count + line.len() > MAX_QUEUED_BYTES {
            state.dropped_count += 1;
            return;
        }
        state.byte_count += line.len();
        state.lines.push(line.to_vec());
        self.changed.notify_all();
    }

    /// Writes lines to `output` as they arrive, until `duration` has passed.
    pub(super) fn write_lines(&self, output: &mut impl Write, duration: Duration) {
        let deadline = Instant::now() + duration;
        while let Some(timeout) = deadline.checked_duration_since(Instant::now()) {
            let lines =
                std::mem::take(&mut self.wait_while(timeout, |state| state.lines.is_empty()).lines);
            // One write per line keeps the lines of processes that share a pipe intact.
            lines.iter().for_each(|line| drop(output.write_all(line)));
            let mut state = self.lock_state();
            state.byte_count -= lines.iter().map(Vec::len).sum::<usize>();
            let line_count = state.dropped_count - state.reported_dropped_count;
            state.reported_dropped_count = state.dropped_count;
            drop(state);
            if line_count > 0 {
                tracing::warn!(line_count, "dropped log lines while standard error was blocked");
            }
            self.changed.notify_all();
        }
    }

    pub(super) fn flush_lines(&self) {
        drop(self.wait_while(FLUSH_TIMEOUT, |state| state.byte_count > 0));
    }

    pub(super) fn get_dropped_count(&self) -> u64 {
        self.lock_state().dropped_count
    }

    fn wait_while(
        &self,
        timeout: Duration,
        condition: fn(&mut State) -> bool,
    ) -> MutexGuard<'_, State> {
        let result = self.changed.wait_timeout_while(self.lock_state(), timeout, condition);
        result.unwrap_or_else(PoisonError::into_inner).0
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// `tracing-subscriber` writes each event with one call.
impl Write for &LogQueue {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        self.push_line(line);
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn full_queue_drops_and_counts_lines() {
        let (queue, line) = (LogQueue::default(), [b'x'; MAX_QUEUED_BYTES / 16]);
        (0..19).for_each(|_| queue.push_line(&line));
        assert_eq!(queue.lock_state().lines.len(), 16);
        assert_eq!(queue.get_dropped_count(), 3);
    }
}
