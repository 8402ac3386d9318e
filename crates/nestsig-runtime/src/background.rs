//! Runs jobs that nobody waits for on threads that yield their core to any other thread.
//!
//! See `journal/job-scheduling.md`.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use nestsig_node::machine::{Job, StateMachine, Update};

use crate::WorkerPool;

/// A finished job does not wake the I/O thread, which collects results at least this often.
const COLLECTION_INTERVAL: Duration = Duration::from_millis(8);
/// A job that has not started after this long runs at normal priority, since no core may ever be idle.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(100);
const JOBS_PER_WORKER: usize = 12;

struct SharedState<M> {
    jobs: VecDeque<(Instant, Job<M>)>,
    updates: Vec<Update<M>>,
    worker_count: usize,
}

pub(crate) struct BackgroundJobs<M> {
    workers: WorkerPool,
    shared: Arc<Mutex<SharedState<M>>>,
    /// `None` if no job is queued, running or uncollected.
    collect_at: Option<Instant>,
    pub(crate) finished_count: u64,
}

impl<M: StateMachine> BackgroundJobs<M> {
    pub(crate) fn new(workers: WorkerPool) -> Self {
        let shared = SharedState { jobs: VecDeque::new(), updates: Vec::new(), worker_count: 0 };
        Self { workers, shared: Arc::new(Mutex::new(shared)), collect_at: None, finished_count: 0 }
    }

    /// Queues `job`, or returns it if the pool has no threads.
    pub(crate) fn push(&mut self, now: Instant, job: Job<M>) -> Option<Job<M>> {
        let Some(runtime) = self.workers.get_background_runtime() else { return Some(job) };
        self.collect_at.get_or_insert(now + COLLECTION_INTERVAL);
        let mut shared = lock_state(&self.shared);
        shared.jobs.push_back((now, job));
        if shared.jobs.len() > shared.worker_count * JOBS_PER_WORKER {
            shared.worker_count += 1;
            drop(shared);
            let shared = self.shared.clone();
            runtime.spawn_blocking(move || run_worker(&shared));
        }
        None
    }

    pub(crate) fn get_next_timeout(&self) -> Option<Instant> {
        self.collect_at
    }

    /// Returns the updates of the finished jobs.
    pub(crate) fn collect_updates(&mut self, now: Instant) -> Vec<Update<M>> {
        if self.collect_at.is_none() {
            return Vec::new();
        }
        let mut shared = lock_state(&self.shared);
        self.collect_at = (shared.worker_count > 0).then_some(now + COLLECTION_INTERVAL);
        self.finished_count += shared.updates.len() as u64;
        std::mem::take(&mut shared.updates)
    }

    /// Takes back the oldest job if it has waited for [`MAX_QUEUE_DELAY`].
    pub(crate) fn pop_overdue_job(&mut self, now: Instant) -> Option<Job<M>> {
        self.collect_at?;
        let is_overdue = |(queued_at, _): &mut (Instant, _)| *queued_at + MAX_QUEUE_DELAY <= now;
        lock_state(&self.shared).jobs.pop_front_if(is_overdue).map(|(_, job)| job)
    }
}

/// Runs jobs until the queue is empty.
fn run_worker<M>(state: &Mutex<SharedState<M>>) {
    let mut shared = lock_state(state);
    while let Some((_, job)) = shared.jobs.pop_front() {
        drop(shared);
        // The scheduler sometimes picks this thread over a waiting one, and keeps it for a whole tick.
        std::thread::yield_now();
        let update = job();
        shared = lock_state(state);
        shared.updates.push(update);
    }
    shared.worker_count -= 1;
}

fn lock_state<M>(state: &Mutex<SharedState<M>>) -> MutexGuard<'_, SharedState<M>> {
    state.lock().unwrap_or_else(PoisonError::into_inner)
}
