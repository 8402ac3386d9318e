//! Collects the API's audit entries into batches for the audit log.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use anyhow::Result;
use nestsig_api::{AuditEntry, AuditSink};
use nestsig_config::AuditLogConfig;
use nestsig_host::audit_log::AuditLog;
use nestsig_runtime::Dependency;

/// No answer waits for the log, so its syncs can be far rarer than those of the record store, which
/// may share its disk. This is also the precision of an entry's time.
const BATCH_DELAY: Duration = Duration::from_millis(50);

pub(super) struct CallLog {
    log: Arc<AuditLog<AuditEntry>>,
    batch: Mutex<Vec<AuditEntry>>,
}

impl CallLog {
    pub(super) fn open(config: &AuditLogConfig) -> Result<Arc<Self>> {
        Ok(Arc::new(Self { log: AuditLog::open(config)?, batch: Mutex::default() }))
    }

    pub(super) fn create_sink(self: Arc<Self>) -> AuditSink {
        let runtime = tokio::runtime::Handle::current();
        Box::new(move |entry| {
            let mut batch = self.lock_batch();
            if batch.is_empty() {
                let call_log = self.clone();
                runtime.spawn(async move {
                    tokio::time::sleep(BATCH_DELAY).await;
                    call_log.submit_batch();
                });
            }
            batch.push(entry);
        })
    }

    pub(super) fn get_dependency(&self) -> Arc<dyn Dependency> {
        self.log.clone()
    }

    pub(super) async fn flush(&self) {
        self.submit_batch();
        self.log.flush().await;
    }

    /// The log itself reports a failure, in its metrics and on standard error.
    fn submit_batch(&self) {
        self.log.append_entries(std::mem::take(&mut self.lock_batch()), drop);
    }

    fn lock_batch(&self) -> MutexGuard<'_, Vec<AuditEntry>> {
        self.batch.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
