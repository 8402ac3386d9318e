//! Sends the workload on schedule, whatever the answers are.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use indicatif::{ProgressBar, ProgressStyle};
use nestsig_client::Client;

use crate::recorder::Recorder;
use crate::transport::Transport;
use crate::workload::Workload;

/// Bounds the wake-ups per second. The delay that it adds counts toward the latency.
const MIN_SLEEP: Duration = Duration::from_micros(100);
const PROGRESS_INTERVAL: Duration = Duration::from_millis(200);
/// The number of concurrent calls before and after the run.
pub(crate) const SETUP_CONCURRENCY: usize = 256;

/// Returns a progress bar on stderr. It is hidden unless that is a terminal, and cleared on drop.
pub(crate) fn create_progress_bar(phase: &'static str, length: usize) -> ProgressBar {
    let style = ProgressStyle::with_template("{prefix:10} [{bar:30}] {pos}/{len} {msg}");
    let style = style.expect("the template is valid").progress_chars("=> ");
    ProgressBar::new(length as u64).with_style(style).with_prefix(phase)
}

/// Blocks until every session is answered. This runs outside the runtime, because Tokio's timers
/// round up to a millisecond.
pub(crate) fn send_sessions(workload: &Workload, transport: &Transport, recorder: &Arc<Recorder>) {
    let progress = create_progress_bar("signing", workload.sessions.len());
    let mut next_progress_time = Duration::ZERO;
    let run_start = Instant::now();
    for (index, session) in workload.sessions.iter().enumerate() {
        let request = workload.build_session(index);
        let start = run_start + session.start;
        if let Some(remaining) = start.checked_duration_since(Instant::now()) {
            std::thread::sleep(remaining.max(MIN_SLEEP));
        }
        let session_recorder = recorder.clone();
        transport.submit_session(index, request, move |result| {
            session_recorder.record_session(index, start.elapsed(), result)
        });
        if let Some(outstanding_count) = workload.options.reservations {
            let (index, recorder) = (index + outstanding_count as usize, recorder.clone());
            transport.client.submit_call(workload.build_reservation(index), move |result| {
                recorder.record_reservation(index, result.ok())
            });
        }
        if session.start >= next_progress_time {
            next_progress_time = session.start + PROGRESS_INTERVAL;
            let error_count: usize = recorder.list_errors().iter().map(|error| error.count).sum();
            progress.set_position(index as u64);
            progress.set_message(format!(
                "{} signed, {error_count} errors",
                recorder.get_success_count()
            ));
        }
    }
    for index in (0..workload.sessions.len()).rev() {
        recorder.wait_for_session(index);
    }
}

/// Makes the reservations that are outstanding when the run starts.
pub(crate) async fn reserve_initial_nonces(
    workload: &Workload,
    client: &Client,
    recorder: &Recorder,
) -> Result<()> {
    let count = workload.options.reservations.unwrap_or(0) as usize;
    stream::iter(create_progress_bar("reserving", count).wrap_iter(0..count))
        .map(Ok)
        .try_for_each_concurrent(SETUP_CONCURRENCY, async |index| {
            let result = client.execute_call(workload.build_reservation(index)).await;
            let response =
                result.with_context(|| format!("cannot reserve nonce {} of {count}", index + 1))?;
            recorder.record_reservation(index, Some(response));
            Ok(())
        })
        .await
}

/// Releases the reservations at `indexes`, which would otherwise occupy the signers' quota.
pub(crate) async fn release_nonces(
    workload: &Workload,
    client: &Client,
    indexes: Vec<usize>,
) -> Result<()> {
    stream::iter(create_progress_bar("releasing", indexes.len()).wrap_iter(indexes.into_iter()))
        .map(Ok)
        .try_for_each_concurrent(SETUP_CONCURRENCY, async |index| {
            client.release_nonce(&workload.derive_nonce_id(index)).await.map(drop)
        })
        .await
        .context("cannot release the remaining reservations")
}
