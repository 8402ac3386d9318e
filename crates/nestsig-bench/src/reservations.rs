//! Reserves nonces before a run, and releases the unused ones, which would never expire.

use std::cell::OnceCell;

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use nestsig_client::{Client, ErrorCode};

use crate::SETUP_CONCURRENCY;
use crate::progress::create_progress_bar;
use crate::recorder::Recorder;
use crate::workload::Workload;

/// Makes the reservations that are outstanding when the run starts. On an error it releases them.
pub(crate) async fn reserve_initial_nonces(
    workload: &Workload,
    client: &Client,
    recorder: &Recorder,
) -> Result<()> {
    let count = workload.options.count_initial_reservations();
    let (first_error, mut started_count) = (OnceCell::new(), 0);
    // After an error, the calls in progress must finish before their release.
    let indexes = (0..count).take_while(|_| first_error.get().is_none());
    stream::iter(create_progress_bar("reserving", count).wrap_iter(indexes))
        .inspect(|_| started_count += 1)
        .for_each_concurrent(SETUP_CONCURRENCY, async |index| {
            let result = client.execute_call(workload.build_planned_reservation(index)).await;
            match result.with_context(|| format!("cannot reserve nonce {} of {count}", index + 1)) {
                Ok(response) => recorder.record_reservation(index, Some(response)),
                Err(error) => _ = first_error.set(error),
            }
        })
        .await;
    let Some(error) = first_error.into_inner() else { return Ok(()) };
    release_nonces(workload, client, (0..started_count).collect()).await;
    Err(error)
}

/// Releases the reservations at `indexes` that exist. Stops with a warning at the first error.
pub(crate) async fn release_nonces(workload: &Workload, client: &Client, indexes: Vec<usize>) {
    let progress = create_progress_bar("releasing", indexes.len());
    let result = stream::iter(progress.wrap_iter(indexes.into_iter()))
        .map(Ok)
        .try_for_each_concurrent(SETUP_CONCURRENCY, async |index| {
            match client.release_nonce(&workload.derive_nonce_id(index)).await {
                Err(error) if error.code() != ErrorCode::NotFound => Err(error),
                _ => Ok(()),
            }
        })
        .await;
    if let Err(error) = result {
        eprintln!("warning: cannot release the remaining reservations: {error}");
    }
}
