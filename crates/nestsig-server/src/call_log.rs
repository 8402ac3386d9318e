//! A coordinator's audit log.
//!
//! A session's result is returned once its line is durable, in the log or else in the [`AuditSpool`].
//! Lines stay queued until the log has them, and a new process first queues those of the spool.
//!
//! If neither file accepts a line in time, the result is withheld. While the log fails and the queue exceeds half of
//! the spool's capacity, an identical call's durable line suffices, so that polling cannot fill the spool.

use std::collections::{HashSet, VecDeque};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use nestsig_api::{AuditEntry, AuditSink, HeldResult};
use nestsig_host::audit_log::{AuditLog, MAX_QUEUED_ENTRIES, MAX_WRITE_DURATION, encode_line};
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::audit_spool::{AuditSpool, Line};

const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// A result waits this long for its line even if its deadline is sooner.
const MIN_RESULT_TIMEOUT: Duration = Duration::from_millis(100);
const MAX_LINES_PER_WRITE: usize = 16_384;

pub(crate) struct CallLog {
    log: Arc<AuditLog>,
    spool: AuditSpool,
    queue: Mutex<Queue>,
    line_notify: Notify,
    progress: watch::Sender<Progress>,
}

/// Lines are indexed from the start of the process.
#[derive(Default)]
struct Queue {
    /// The lines that the log lacks, each with whether it was passed to the spool.
    lines: VecDeque<(Line, bool)>,
    first_index: usize,
    /// The total length of `lines`.
    byte_count: usize,
    /// In bytes, as of the start of the log's latest failure.
    spool_capacity: Option<u64>,
    /// The highest index that was passed to the spool, until the log has that line.
    last_spooled_index: Option<usize>,
    /// The JSON, without a time, of the entries of the results that were returned since the log began to fail.
    durable_entries: HashSet<Vec<u8>>,
}

#[derive(Default)]
struct Progress {
    written_count: usize,
    is_failing: bool,
}

impl CallLog {
    pub(crate) fn spawn(log: Arc<AuditLog>, spool_path: PathBuf) -> Result<Arc<Self>> {
        let (spool, lines) = AuditSpool::open(spool_path)?;
        let queue = Mutex::new(Queue {
            last_spooled_index: lines.len().checked_sub(1),
            byte_count: lines.iter().map(|line| line.len()).sum(),
            lines: lines.into_iter().map(|line| (line, true)).collect(),
            ..Queue::default()
        });
        let (line_notify, progress) = Default::default();
        let call_log = Arc::new(Self { log, spool, queue, line_notify, progress });
        tokio::spawn(call_log.clone().write_batches());
        Ok(call_log)
    }

    pub(crate) fn create_sink(self: Arc<Self>) -> AuditSink {
        let runtime = tokio::runtime::Handle::current();
        Box::new(move |entry, result| {
            let needs_key = result.is_some() && self.is_failing();
            let key = needs_key.then(|| serde_json::to_vec(entry).ok()).flatten();
            let is_duplicate =
                key.as_ref().is_some_and(|key| self.queue.lock().can_skip_spool(key));
            let index = self.queue_entry(entry, result.is_some() && !is_duplicate);
            let Some(HeldResult { deadline, finish_call }) = result else { return };
            let Some(index) = index.filter(|_| !is_duplicate) else {
                return finish_call(is_duplicate);
            };
            let call_log = self.clone();
            runtime.spawn(async move {
                let is_durable = call_log.persist_line(index, deadline).await;
                if let Some(key) = key.filter(|_| is_durable) {
                    call_log.queue.lock().durable_entries.insert(key);
                }
                finish_call(is_durable);
            });
        })
    }

    /// Returns whether the last write to the log failed or is blocked.
    pub(crate) fn is_failing(&self) -> bool {
        self.progress.borrow().is_failing
    }

    /// Makes the queued lines durable, unless both files fail. On a full disk it drops the latest ones,
    /// since the next process needs space in the spool to return any result.
    pub(crate) async fn flush(&self) {
        let end_index = self.queue.lock().get_end_index();
        self.wait_for_log(end_index).await;
        let spool_first_lines = async {
            let max_byte_count = self.spool.measure_capacity().await / 2;
            let end_index = self.queue.lock().find_end_index(max_byte_count);
            self.spool_lines(0, end_index).await
        };
        let _ = timeout(MAX_WRITE_DURATION, spool_first_lines).await;
    }

    /// Returns the index of the entry's line, or `None` if the queue is full. Other lines, such as
    /// those of rejections, cannot take the space of lines that a result waits for.
    fn queue_entry(&self, entry: &AuditEntry, has_result: bool) -> Option<usize> {
        let (line, mut queue) = (encode_line(entry), self.queue.lock());
        let max_line_count = MAX_QUEUED_ENTRIES * if has_result { 2 } else { 1 };
        let Some(line) = line.ok().filter(|_| queue.lines.len() < max_line_count) else {
            self.log.record_failure(1);
            return None;
        };
        let index = queue.get_end_index();
        queue.byte_count += line.len();
        queue.lines.push_back((line, false));
        self.line_notify.notify_one();
        Some(index)
    }

    /// Returns whether the line at `index` became durable by `deadline`. The log has half of the time to itself.
    async fn persist_line(&self, index: usize, deadline: Instant) -> bool {
        let now = Instant::now();
        let remaining = (deadline - now).clamp(MIN_RESULT_TIMEOUT, MAX_WRITE_DURATION);
        if timeout(remaining / 2, self.wait_for_log(index + 1)).await == Ok(true) {
            return true;
        }
        let write_either = async {
            tokio::select! {
                true = self.spool_lines(index, index + 1) => true,
                true = self.wait_for_log(index + 1) => true,
                else => false,
            }
        };
        timeout_at(now + remaining, write_either).await == Ok(true)
    }

    /// Waits until the log has the lines before `end_index` or is failing, and returns whether it has them.
    async fn wait_for_log(&self, end_index: usize) -> bool {
        let mut receiver = self.progress.subscribe();
        let has_ended =
            |progress: &Progress| progress.written_count >= end_index || progress.is_failing;
        receiver.wait_for(has_ended).await.is_ok_and(|progress| progress.written_count >= end_index)
    }

    /// Passes the queued lines from `start_index` to before `end_index` to the spool.
    fn spool_lines(
        &self,
        start_index: usize,
        end_index: usize,
    ) -> impl Future<Output = bool> + use<> {
        let queue = &mut *self.queue.lock();
        let mut lines = Vec::new();
        for index in start_index.max(queue.first_index)..end_index {
            if let (line, is_spooled @ false) = &mut queue.lines[index - queue.first_index] {
                *is_spooled = true;
                lines.push(line.clone());
                queue.last_spooled_index = queue.last_spooled_index.max(Some(index));
            }
        }
        self.spool.append_lines(lines, end_index)
    }

    async fn write_batches(self: Arc<Self>) {
        loop {
            let lines = Vec::from_iter(
                self.queue
                    .lock()
                    .lines
                    .iter()
                    .take(MAX_LINES_PER_WRITE)
                    .map(|(line, _)| line.clone()),
            );
            let line_count = lines.len();
            if line_count == 0 {
                self.line_notify.notified().await;
            } else if self.write_lines(lines).await {
                self.remove_lines(line_count);
            } else {
                self.mark_failing();
                sleep(RETRY_INTERVAL).await;
            }
        }
    }

    async fn write_lines(self: &Arc<Self>, lines: Vec<Line>) -> bool {
        let mut write = std::pin::pin!(self.log.append_lines(lines));
        if let Ok(is_written) = timeout(MAX_WRITE_DURATION, &mut write).await {
            return is_written;
        }
        tracing::error!("a write to the audit log exceeds {MAX_WRITE_DURATION:?}");
        self.mark_failing();
        write.await
    }

    fn mark_failing(self: &Arc<Self>) {
        if !self.is_failing() {
            let call_log = self.clone();
            tokio::spawn(async move {
                let capacity = call_log.spool.measure_capacity().await;
                call_log.queue.lock().spool_capacity = Some(capacity);
            });
        }
        self.progress.send_modify(|progress| progress.is_failing = true);
    }

    fn remove_lines(&self, line_count: usize) {
        let mut queue = self.queue.lock();
        let byte_count: usize = queue.lines.drain(..line_count).map(|(line, _)| line.len()).sum();
        queue.byte_count -= byte_count;
        queue.first_index += line_count;
        queue.durable_entries = HashSet::new();
        let written_count = queue.first_index;
        if let Some(index) = queue.last_spooled_index {
            self.spool.remove_lines(written_count);
            queue.last_spooled_index = (index >= written_count).then_some(index);
        }
        drop(queue);
        self.progress.send_replace(Progress { written_count, is_failing: false });
    }
}

impl Queue {
    /// Returns whether space is short, and the entry with the JSON `key` already has a durable line.
    fn can_skip_spool(&self, key: &[u8]) -> bool {
        let is_half_full = self.lines.len() >= MAX_QUEUED_ENTRIES
            || self.spool_capacity.is_some_and(|capacity| self.byte_count as u64 > capacity / 2);
        is_half_full && self.durable_entries.contains(key)
    }

    fn get_end_index(&self) -> usize {
        self.first_index + self.lines.len()
    }

    /// Returns the index after the first lines that together have at most `max_byte_count` bytes.
    fn find_end_index(&self, max_byte_count: u64) -> usize {
        let mut byte_count = 0;
        let first_lines = self.lines.iter().take_while(|(line, _)| {
            byte_count += line.len() as u64;
            byte_count <= max_byte_count
        });
        self.first_index + first_lines.count()
    }
}
