//! A coordinator's audit log.
//!
//! A session's result is recorded only once its line is durable, so no recorded signature lacks one. All other
//! lines are written behind their answers. Lines stay queued until the log accepts them.
//!
//! A crash can lose the latest of those. Successful key, status and nonce epoch calls have no line. A call that gets
//! an error after its line has a second one. While writes fail or block, the coordinator is not ready, and starts no
//! session or reservation. Up to 131,072 lines wait in memory, and `nestsig_audit_log_failures_total` counts each
//! dropped line and each line of a failed write.
//!
//! | Field | Meaning |
//! |---|---|
//! | `version`, `time` | 1; RFC 3339 in UTC |
//! | `client`, `certificate` | The authenticated identity, and its key's hash as in `revoked_keys` |
//! | `call` | The gRPC method in snake case. An undecoded request has `path` instead. |
//! | `tree`, `channel`, `message` | Where present; the message in hex |
//! | `session_id`, `nonce_id`, `attempt_ids` | The call's IDs, and the attempts that it started, awaited or took over |
//! | `outcome`, `culprits` | `ok`, or the error. After `outcome_unknown`, see the record store. |

use std::collections::VecDeque;
use std::convert::Infallible;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use nestsig_api::{AuditEntry, AuditSink};
use nestsig_host::audit_log::{AuditLog, MAX_QUEUED_ENTRIES, MAX_WRITE_DURATION, encode_line};
use nestsig_records::call::TaskId;
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::time::{sleep, timeout};

use crate::audit_spool::AuditSpool;

const RETRY_INTERVAL: Duration = Duration::from_secs(1);
const MAX_LINES_PER_WRITE: usize = 16_384;

type Line = Arc<[u8]>;

pub(crate) struct CallLog {
    log: Arc<AuditLog>,
    spool: Option<AuditSpool>,
    /// The lines that the log lacks, each with the task that waits for it.
    queue: Mutex<VecDeque<(Line, Option<TaskId>)>>,
    line_notify: Notify,
    /// Whether the last write failed or is blocked. It is sent after every write.
    is_failing: watch::Sender<bool>,
}

impl CallLog {
    /// `spool_path` is where release 21bc6881 kept the lines that its log lacked.
    pub(crate) fn new(log: Arc<AuditLog>, spool_path: PathBuf) -> Result<Arc<Self>> {
        let spool = AuditSpool::read(&spool_path)
            .with_context(|| format!("cannot read {}", spool_path.display()))?;
        let (queue, line_notify, is_failing) = Default::default();
        Ok(Arc::new(Self { log, spool, queue, line_notify, is_failing }))
    }

    pub(crate) fn create_sink(self: Arc<Self>) -> AuditSink {
        Box::new(move |entry, task_id| self.queue_entry(entry, task_id))
    }

    /// Returns whether the last write to the log failed or is blocked.
    pub(crate) fn is_failing(&self) -> bool {
        *self.is_failing.borrow()
    }

    /// Waits until the log has the queued lines, or is failing.
    pub(crate) async fn flush(&self) {
        let mut receiver = self.is_failing.subscribe();
        let _ = receiver.wait_for(|is_failing| *is_failing || self.queue.lock().is_empty()).await;
    }

    /// Writes the lines in order, and passes the tasks whose lines are durable to `resume_tasks`.
    pub(crate) async fn write_batches(
        self: Arc<Self>,
        resume_tasks: impl Fn(Vec<TaskId>),
    ) -> Infallible {
        if let Some(spool) = &self.spool {
            for lines in spool.get_lines().chunks(MAX_LINES_PER_WRITE) {
                self.write_lines(lines).await;
            }
            spool.delete_file();
        }
        loop {
            let lines = Vec::from_iter(
                self.queue.lock().iter().take(MAX_LINES_PER_WRITE).map(|(line, _)| line.clone()),
            );
            if lines.is_empty() {
                self.is_failing.send_replace(false);
                self.line_notify.notified().await;
                continue;
            }
            self.write_lines(&lines).await;
            let task_ids =
                Vec::from_iter(self.queue.lock().drain(..lines.len()).filter_map(|(_, id)| id));
            self.is_failing.send_replace(false);
            if !task_ids.is_empty() {
                resume_tasks(task_ids);
            }
        }
    }

    /// Drops a line that finds the queue full, unless a task waits for it. The memory budget limits those.
    fn queue_entry(&self, entry: &AuditEntry, task_id: Option<TaskId>) {
        let (line, mut queue) = (encode_line(entry), self.queue.lock());
        match line {
            Ok(line) if task_id.is_some() || queue.len() < MAX_QUEUED_ENTRIES => {
                queue.push_back((line, task_id));
                self.line_notify.notify_one();
            }
            _ => self.log.record_failure(1),
        }
    }

    /// Returns once `lines` are durable.
    async fn write_lines(&self, lines: &[Line]) {
        loop {
            let mut write = std::pin::pin!(self.log.append_lines(lines.to_vec()));
            let is_written = match timeout(MAX_WRITE_DURATION, &mut write).await {
                Ok(is_written) => is_written,
                Err(_) => {
                    tracing::error!("a write to the audit log exceeds {MAX_WRITE_DURATION:?}");
                    self.is_failing.send_replace(true);
                    write.await
                }
            };
            if is_written {
                return;
            }
            self.is_failing.send_replace(true);
            sleep(RETRY_INTERVAL).await;
        }
    }
}
