//! A coordinator's audit log.
//!
//! No call waits for a write that has failed or is blocked. The entries stay queued until a write succeeds.

use std::sync::Arc;
use std::time::Duration;

use nestsig_api::{AuditEntry, AuditSink};
use nestsig_host::audit_log::{AuditLog, MAX_QUEUED_ENTRIES};
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tokio::time::{sleep, timeout};

/// A write that takes longer counts as blocked.
const MAX_WRITE_DURATION: Duration = Duration::from_secs(1);
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// Receives whether an entry was written in time.
type Callback = Box<dyn FnOnce(bool) + Send>;

pub(super) struct CallLog {
    log: Arc<AuditLog<Arc<AuditEntry>>>,
    queue: Mutex<Queue>,
    entry_notify: Notify,
}

#[derive(Default)]
struct Queue {
    entries: Vec<Arc<AuditEntry>>,
    callbacks: Vec<Callback>,
    is_failing: bool,
}

impl CallLog {
    pub(super) fn spawn(log: Arc<AuditLog<Arc<AuditEntry>>>) -> Arc<Self> {
        let call_log = Arc::new(Self { log, queue: Mutex::default(), entry_notify: Notify::new() });
        tokio::spawn(call_log.clone().write_batches());
        call_log
    }

    pub(super) fn create_sink(self: Arc<Self>) -> AuditSink {
        Box::new(move |entry, callback| self.append_entry(entry.into(), callback))
    }

    /// Returns whether the last write failed or is blocked.
    pub(super) fn is_failing(&self) -> bool {
        self.queue.lock().is_failing
    }

    /// Writes the queued entries, unless the log is blocked.
    pub(super) async fn flush(&self) {
        self.log.append_entries(std::mem::take(&mut self.queue.lock().entries), drop);
        let _ = timeout(MAX_WRITE_DURATION, self.log.flush()).await;
    }

    fn append_entry(&self, entry: Arc<AuditEntry>, callback: Callback) {
        let mut queue = self.queue.lock();
        if queue.entries.len() < MAX_QUEUED_ENTRIES {
            queue.entries.push(entry);
            self.entry_notify.notify_one();
            if !queue.is_failing {
                return queue.callbacks.push(callback);
            }
        } else {
            self.log.record_failure(1);
        }
        drop(queue);
        callback(false);
    }

    async fn write_batches(self: Arc<Self>) {
        loop {
            let (entries, callbacks) = {
                let mut queue = self.queue.lock();
                // Only a write ends a failure, so none may remain after the last entry is written.
                queue.is_failing &= !queue.entries.is_empty();
                (std::mem::take(&mut queue.entries), std::mem::take(&mut queue.callbacks))
            };
            if entries.is_empty() {
                self.entry_notify.notified().await;
            } else {
                self.write_batch(entries, callbacks).await;
            }
        }
    }

    async fn write_batch(&self, entries: Vec<Arc<AuditEntry>>, callbacks: Vec<Callback>) {
        let (sender, mut receiver) = oneshot::channel();
        self.log.append_entries(entries.clone(), |is_written| _ = sender.send(is_written));
        let timely_result = timeout(MAX_WRITE_DURATION, &mut receiver).await;
        self.report_result(callbacks, timely_result == Ok(Ok(true)));
        let result = match timely_result {
            Ok(result) => result,
            Err(_) => {
                tracing::error!("a write to the audit log exceeds {MAX_WRITE_DURATION:?}");
                self.log.record_failure(0);
                let result = receiver.await;
                // It clears the metric even if the write ended just before `record_failure`.
                self.log.flush().await;
                result
            }
        };
        if result != Ok(true) {
            self.requeue_entries(entries);
            sleep(RETRY_INTERVAL).await;
        }
    }

    /// After a failure, the calls that wait for the next write are answered too.
    fn report_result(&self, mut callbacks: Vec<Callback>, is_written: bool) {
        let mut queue = self.queue.lock();
        queue.is_failing = !is_written;
        if !is_written {
            callbacks.append(&mut queue.callbacks);
        }
        drop(queue);
        callbacks.into_iter().for_each(|callback| callback(is_written));
    }

    fn requeue_entries(&self, failed_entries: Vec<Arc<AuditEntry>>) {
        let entries = &mut self.queue.lock().entries;
        entries.splice(..0, failed_entries);
        self.log.record_failure(entries.len().saturating_sub(MAX_QUEUED_ENTRIES));
        entries.truncate(MAX_QUEUED_ENTRIES);
    }
}
