//! The thread that owns the database. All operations that wait during one sync share the next.

use std::path::Path;
use std::sync::{Arc, Weak, mpsc};
use std::thread::{Builder, JoinHandle};
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use tokio::sync::oneshot;

use super::database::Database;
use super::rules::apply_operation;
use super::{Amounts, Limits, Operation};

/// A restart delays the expiry of charges by its downtime, and by up to this interval.
const CLOCK_SAVE_INTERVAL: Duration = Duration::from_secs(10);

/// What an approved operation has added to the limits' usage, or the reason for a refusal.
pub(crate) type Verdict = Result<Amounts, String>;

struct Job {
    operation: Arc<Operation>,
    limits: Limits,
    reply: oneshot::Sender<Result<Verdict>>,
}

/// `None` only saves the clock. The caller bounds the number of jobs.
type Queue = mpsc::Sender<Option<Job>>;

/// Dropping it waits until the file is closed.
pub(crate) struct Writer {
    /// `None` only during the drop.
    thread: Option<(Arc<Queue>, JoinHandle<()>)>,
}

impl Writer {
    pub(crate) fn open(path: &Path) -> Result<Self> {
        let database =
            Database::open(path).with_context(|| format!("state_file {}", path.display()))?;
        let (queue, receiver) = mpsc::channel();
        let queue = Arc::new(queue);
        let weak_queue = Arc::downgrade(&queue);
        Builder::new().name("clock".into()).spawn(move || save_clock_periodically(&weak_queue))?;
        let thread =
            Builder::new().name("state".into()).spawn(move || run_jobs(database, &receiver))?;
        Ok(Self { thread: Some((queue, thread)) })
    }

    /// An error is no decision: the operation may or may not be stored.
    pub(crate) async fn apply_operation(
        &self,
        operation: Arc<Operation>,
        limits: Limits,
    ) -> Result<Verdict> {
        let (reply, receiver) = oneshot::channel();
        if let Some((queue, _)) = &self.thread {
            drop(queue.send(Some(Job { operation, limits, reply })));
        }
        receiver.await.context("the state's thread has ended")?
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        if let Some((queue, thread)) = self.thread.take() {
            drop(queue);
            drop(thread.join());
        }
    }
}

fn save_clock_periodically(queue: &Weak<Queue>) {
    loop {
        std::thread::sleep(CLOCK_SAVE_INTERVAL);
        if queue.upgrade().is_none_or(|queue| queue.send(None).is_err()) {
            return;
        }
    }
}

fn run_jobs(mut database: Database, receiver: &mpsc::Receiver<Option<Job>>) {
    for first in receiver {
        let jobs = Vec::from_iter(std::iter::once(first).chain(receiver.try_iter()).flatten());
        match commit_jobs(&mut database, &jobs) {
            Ok(verdicts) => {
                std::iter::zip(jobs, verdicts)
                    .for_each(|(job, verdict)| drop(job.reply.send(Ok(verdict))));
            }
            Err(error) => {
                tracing::error!(%error, "cannot write state_file");
                jobs.into_iter()
                    .for_each(|job| drop(job.reply.send(Err(anyhow!("state_file: {error}")))));
            }
        }
    }
}

fn commit_jobs(database: &mut Database, jobs: &[Job]) -> Result<Vec<Verdict>> {
    let mut batch = database.begin_batch()?;
    let verdicts = jobs.iter().map(|job| {
        match apply_operation(&mut batch, &job.operation, job.limits)
            .map_err(anyhow::Error::downcast)
        {
            Ok(amounts) => Ok(Ok(amounts)),
            Err(Ok(storage_error)) => Err(storage_error),
            Err(Err(reason)) => Ok(Err(format!("{reason:#}"))),
        }
    });
    let verdicts = verdicts.collect::<rusqlite::Result<_>>()?;
    batch.commit_writes()?;
    Ok(verdicts)
}
