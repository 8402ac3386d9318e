//! Looks up the keys of a log entry while it is being replicated.
//!
//! Entries are applied serially, and the lookups would be most of that work. The record database
//! remembers which keys were absent, so a prefetch affects only the speed of an apply.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::join_all;
use openraft::{AsyncRuntime, EntryPayload};
use parking_lot::Mutex;

use super::disk::RecordDatabase;
use crate::runtime::{JoinHandle, Runtime};
use crate::types::{Command, LogEntry};

/// Further entries are prefetched just before they are applied, as earlier results would be evicted.
const MAX_UNAPPLIED_ENTRIES: usize = 32;

#[derive(Clone)]
pub(super) struct Prefetcher {
    database: Arc<dyn RecordDatabase>,
    /// By log index.
    tasks: Arc<Mutex<BTreeMap<u64, JoinHandle<()>>>>,
}

impl Prefetcher {
    pub(super) fn new(database: Arc<dyn RecordDatabase>) -> Self {
        Self { database, tasks: Arc::default() }
    }

    /// Starts the lookups of an entry that was just appended.
    pub(super) fn start_lookups(&self, entry: &LogEntry) {
        let mut tasks = self.tasks.lock();
        if tasks.len() < MAX_UNAPPLIED_ENTRIES {
            tasks.extend(self.spawn_task(entry).map(|task| (entry.log_id.index, task)));
        }
    }

    /// Waits for the lookups of `entries`, which are applied next, and starts the missing ones.
    pub(super) async fn finish_lookups(&self, entries: &[LogEntry]) {
        let Some(last_entry) = entries.last() else { return };
        let due_tasks = {
            let mut tasks = self.tasks.lock();
            let due_tasks: Vec<_> = (entries.iter())
                .filter_map(|entry| {
                    tasks.remove(&entry.log_id.index).or_else(|| self.spawn_task(entry))
                })
                .collect();
            // A snapshot skips entries.
            tasks.retain(|index, _| *index > last_entry.log_id.index);
            due_tasks
        };
        join_all(due_tasks).await;
    }

    fn spawn_task(&self, entry: &LogEntry) -> Option<JoinHandle<()>> {
        let EntryPayload::Normal(Command::Insert(records)) = &entry.payload else { return None };
        let (database, keys) = (self.database.clone(), records.get_keys());
        Some(Runtime::spawn(async move { database.prefetch_records(keys).await }))
    }
}
