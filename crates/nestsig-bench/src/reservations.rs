//! Reserves nonces before a run, and releases the unused ones, which would never expire.
//!
//! Invariant: from before the first reservation until the last release, a file lists every nonce ID
//! that the run can use. A run that is killed can therefore be cleaned up.

use std::cell::OnceCell;
use std::collections::VecDeque;
use std::io::{BufWriter, Write};
use std::iter::zip;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use futures::{StreamExt, stream};
use nestsig_client::{Client, Error, ErrorCode};
use tokio::runtime::Runtime;
use tokio::time::{Instant, sleep};

use crate::SETUP_CONCURRENCY;
use crate::interruption::Interruption;
use crate::progress::{create_progress_bar, print_notice};
use crate::recorder::Recorder;
use crate::workload::Workload;

/// Failed releases are repeated until none has succeeded for this long.
const RELEASE_TIMEOUT: Duration = Duration::from_secs(10);
const RELEASE_RETRY_DELAY: Duration = Duration::from_millis(100);

/// The reservations that a run holds, or may hold. Dropping it releases them, also after an error.
pub(crate) struct HeldReservations<'a> {
    workload: &'a Workload,
    client: &'a Client,
    runtime: &'a Runtime,
    indexes: Vec<usize>,
    /// The file of nonce IDs, if the workload has reservations.
    id_path: Option<PathBuf>,
}

impl<'a> HeldReservations<'a> {
    pub(crate) fn new(workload: &'a Workload, client: &'a Client, runtime: &'a Runtime) -> Self {
        let id_path = (workload.options.count_initial_reservations() > 0)
            .then(|| write_nonce_ids(workload))
            .transpose()
            // The container image has no writable directory.
            .unwrap_or_else(|error| {
                print_notice(format_args!("warning: cannot save the nonce IDs in TMPDIR: {error}"));
                None
            });
        if let Some(path) = &id_path {
            print_notice(format_args!(
                "if this run leaves reservations behind, run: xargs nestsig nonce release < {}",
                path.display()
            ));
        }
        Self { workload, client, runtime, indexes: Vec::new(), id_path }
    }

    /// Makes the reservations that are outstanding when the run starts.
    pub(crate) fn reserve_initial_nonces(
        &mut self,
        recorder: &Recorder,
        interruption: &Interruption,
    ) -> Result<()> {
        let (count, first_error) =
            (self.workload.options.count_initial_reservations(), OnceCell::new());
        // The calls in progress must finish before their release.
        let indexes =
            (0..count).take_while(|_| first_error.get().is_none() && !interruption.is_requested());
        let calls = stream::iter(create_progress_bar("reserving", count).wrap_iter(indexes))
            .inspect(|index| self.indexes.push(*index))
            .for_each_concurrent(SETUP_CONCURRENCY, async |index| {
                let result =
                    self.client.execute_call(self.workload.build_planned_reservation(index)).await;
                match result
                    .with_context(|| format!("cannot reserve nonce {} of {count}", index + 1))
                {
                    Ok(response) => recorder.record_reservation(index, Some(response)),
                    Err(error) => _ = first_error.set(error),
                }
            });
        self.runtime.block_on(calls);
        ensure!(!interruption.is_requested(), "a signal ended the run before its first session");
        first_error.into_inner().map_or(Ok(()), Err)
    }

    /// Releases the reservations at `indexes`, which are all that the finished run may still hold.
    pub(crate) fn release_nonces(mut self, indexes: Vec<usize>) {
        self.indexes = indexes;
    }
}

impl Drop for HeldReservations<'_> {
    fn drop(&mut self) {
        let indexes = std::mem::take(&mut self.indexes).into();
        let release_nonce = async |index| {
            self.client.release_nonce(&self.workload.derive_nonce_id(index)).await.map(drop)
        };
        if let Err(error) = self.runtime.block_on(release_with_retries(indexes, release_nonce)) {
            print_notice(format_args!("warning: {error:#}"));
        } else if let Some(path) = &self.id_path {
            let _ = std::fs::remove_file(path);
        }
    }
}

fn write_nonce_ids(workload: &Workload) -> Result<PathBuf> {
    let mut file = tempfile::Builder::new().prefix("nestsig-bench-nonces-").tempfile()?;
    let mut writer = BufWriter::new(&mut file);
    for index in workload.list_nonce_indexes() {
        writeln!(writer, "{}", workload.derive_nonce_id(index))?;
    }
    writer.flush()?;
    drop(writer);
    Ok(file.keep()?.1)
}

async fn release_with_retries(
    mut indexes: VecDeque<usize>,
    release_nonce: impl AsyncFn(usize) -> Result<(), Error>,
) -> Result<()> {
    let progress = create_progress_bar("releasing", indexes.len());
    let mut deadline = Instant::now() + RELEASE_TIMEOUT;
    while !indexes.is_empty() {
        let batch: Vec<_> = indexes.drain(..indexes.len().min(SETUP_CONCURRENCY)).collect();
        let results = join_all(batch.iter().map(|&index| release_nonce(index))).await;
        let mut last_error = None;
        for (index, result) in zip(batch, results) {
            if let Some(error) = result.err().filter(|error| error.code() != ErrorCode::NotFound) {
                indexes.push_back(index);
                last_error = Some(error);
            } else {
                deadline = Instant::now() + RELEASE_TIMEOUT;
                progress.inc(1);
            }
        }
        if let Some(error) = last_error {
            ensure!(
                Instant::now() < deadline,
                "cannot release {} reservations: {error}",
                indexes.len()
            );
            sleep(RELEASE_RETRY_DELAY).await;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn failed_release_is_repeated_and_stops_no_other() {
        let (recovery_time, released_count) = (Instant::now() + RELEASE_TIMEOUT / 2, Cell::new(0));
        let release_nonce = async |index| {
            if index == 0 || Instant::now() < recovery_time {
                return Err(Error::new(ErrorCode::Overloaded, "full"));
            }
            released_count.set(released_count.get() + 1);
            Ok(())
        };
        let error = release_with_retries((0..3000).collect(), release_nonce).await.unwrap_err();
        assert_eq!(released_count.get(), 2999);
        assert!(error.to_string().starts_with("cannot release 1 reservations"), "{error}");
    }
}
