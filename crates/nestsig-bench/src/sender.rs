//! Sends the workload on schedule, whatever the answers are.

use std::sync::Arc;
use std::time::{Duration, Instant};

use crate::interruption::Interruption;
use crate::progress::create_progress_bar;
use crate::recorder::Recorder;
use crate::transport::Transport;
use crate::workload::Workload;

/// Bounds the wake-ups per second. The delay that it adds counts toward the latency.
const MIN_SLEEP: Duration = Duration::from_micros(100);
/// Bounds the time until an interruption takes effect.
const MAX_SLEEP: Duration = Duration::from_millis(100);
const PROGRESS_INTERVAL: Duration = Duration::from_millis(200);

/// Calls `send` with the index and the intended send time of every `step`-th session, at that time. This
/// runs outside the runtime, because Tokio's timers round up to a millisecond.
///
/// Returns the number of sessions before the `interruption`, or of all.
pub(crate) fn run_schedule(
    workload: &Workload,
    recorder: &Recorder,
    interruption: &Interruption,
    step: usize,
    mut send: impl FnMut(usize, Instant),
) -> usize {
    let progress = create_progress_bar("signing", workload.sessions.len());
    let mut next_progress_time = Duration::ZERO;
    let run_start = Instant::now();
    for (index, session) in workload.sessions.iter().enumerate().step_by(step) {
        let start = run_start + session.start;
        while !interruption.is_requested()
            && let Some(remaining) = start.checked_duration_since(Instant::now())
        {
            std::thread::sleep(remaining.clamp(MIN_SLEEP, MAX_SLEEP));
        }
        if interruption.is_requested() {
            return index;
        }
        send(index, start);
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
    workload.sessions.len()
}

/// Sends independent sessions, and blocks until each is answered. Returns the number sent.
pub(crate) fn send_sessions(
    workload: &Workload,
    transport: &Transport,
    recorder: &Arc<Recorder>,
    interruption: &Interruption,
) -> usize {
    let sent_count = run_schedule(workload, recorder, interruption, 1, |index, start| {
        let (request, session_recorder) = (workload.build_planned_session(index), recorder.clone());
        transport.submit_session(index, request, move |result| {
            session_recorder.record_session(index, start.elapsed(), result)
        });
        if let Some(outstanding_count) = workload.options.reservations {
            let (index, recorder) = (index + outstanding_count as usize, recorder.clone());
            transport
                .client
                .submit_call(workload.build_planned_reservation(index), move |result| {
                    recorder.record_reservation(index, result.ok())
                });
        }
    });
    for index in (0..sent_count).rev() {
        recorder.wait_for_session(index);
    }
    sent_count
}
