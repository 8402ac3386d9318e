//! Decides whether a machine's jobs run on its I/O thread or on workers.
//!
//! A job on a worker costs two wake-ups and moves its data between cores, so jobs run inline until
//! the I/O thread is short of time.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use nestsig_node::machine::{Job, Metric, StateMachine, Update};
use nix::time::ClockId;

use crate::{Handle, WorkerPool};

/// The interval over which the load is measured.
const LOAD_WINDOW: Duration = Duration::from_millis(20);
/// Jobs move to workers when the I/O thread and the jobs together need this fraction of a core.
const OFFLOAD_START_LOAD: f64 = 0.7;
/// Jobs return to the I/O thread below this fraction of a core.
const OFFLOAD_STOP_LOAD: f64 = 0.6;
/// Jobs that waited this long behind inline jobs go to workers. It covers a burst after idling.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(1);

pub(crate) struct JobScheduler<M: StateMachine> {
    workers: WorkerPool,
    handle: Handle<M>,
    queue: VecDeque<(Instant, Job<M>)>,
    is_offloading: bool,
    window_start: Instant,
    window_start_cpu_time: Duration,
    window_worker_nanoseconds: Arc<AtomicU64>,
    inline_count: u64,
    offloaded_count: u64,
}

impl<M: StateMachine> JobScheduler<M> {
    pub(crate) fn new(workers: WorkerPool, handle: Handle<M>) -> Self {
        Self {
            workers,
            handle,
            queue: VecDeque::new(),
            is_offloading: false,
            window_start: Instant::now(),
            // The constructor runs on another thread. This value makes the first window idle.
            window_start_cpu_time: Duration::MAX,
            window_worker_nanoseconds: Arc::default(),
            inline_count: 0,
            offloaded_count: 0,
        }
    }

    pub(crate) fn push(&mut self, now: Instant, job: Job<M>) {
        self.queue.push_back((now, job));
    }

    /// Runs the oldest job inline and returns its update, or passes all queued jobs to workers.
    pub(crate) fn run_next(&mut self, now: Instant) -> Option<Update<M>> {
        let queue_delay = now - self.queue.front()?.0;
        self.measure_load(now);
        if let Some(runtime) = self.workers.get_runtime()
            && (self.is_offloading || queue_delay > MAX_QUEUE_DELAY)
        {
            for (_, job) in self.queue.drain(..) {
                self.offloaded_count += 1;
                let handle = self.handle.clone();
                let nanoseconds = self.window_worker_nanoseconds.clone();
                runtime.spawn_blocking(move || {
                    let start = get_thread_cpu_time();
                    let update = job();
                    let cpu_time = get_thread_cpu_time().saturating_sub(start);
                    nanoseconds.fetch_add(cpu_time.as_nanos() as u64, Ordering::Relaxed);
                    handle.apply_update(update);
                });
            }
            return None;
        }
        self.inline_count += 1;
        self.queue.pop_front().map(|(_, job)| job())
    }

    /// Uses CPU time, not elapsed time: more threads do not help a process that waits for a core.
    fn measure_load(&mut self, now: Instant) {
        let elapsed = now - self.window_start;
        if elapsed < LOAD_WINDOW {
            return;
        }
        let cpu_time = get_thread_cpu_time();
        let busy_time = cpu_time.saturating_sub(self.window_start_cpu_time)
            + Duration::from_nanos(self.window_worker_nanoseconds.swap(0, Ordering::Relaxed));
        let threshold = if self.is_offloading { OFFLOAD_STOP_LOAD } else { OFFLOAD_START_LOAD };
        self.is_offloading = busy_time.div_duration_f64(elapsed) > threshold;
        (self.window_start, self.window_start_cpu_time) = (now, cpu_time);
    }

    pub(crate) fn collect_metrics(&self, metrics: &mut Vec<Metric>) {
        for (thread, count) in [("io", self.inline_count), ("worker", self.offloaded_count)] {
            let metric = Metric::new("jobs_total", "Batches of arithmetic started.", count as f64);
            metrics.push(metric.with_label("thread", thread));
        }
    }
}

fn get_thread_cpu_time() -> Duration {
    ClockId::CLOCK_THREAD_CPUTIME_ID.now().map(Duration::from).unwrap_or_default()
}
