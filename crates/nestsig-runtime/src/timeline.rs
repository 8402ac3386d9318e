//! Records when a node receives frames, works and sends frames, for `GET /timeline`.
//!
//! The result is in the Trace Event Format, which Perfetto opens. Times are Unix times, so the arrays
//! of several processes can be concatenated to follow a batch down the tree and back.

use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use serde::Serialize;

/// Later events are not recorded.
const MAX_EVENTS: usize = 65_536;

#[derive(Debug, Serialize)]
pub(crate) struct TimelineEvent {
    name: &'static str,
    /// `X` is an event with a duration.
    ph: char,
    /// In microseconds, like `dur`.
    ts: u64,
    dur: u64,
    pid: u32,
    tid: Box<str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    args: Option<Transfer>,
}

/// The frames of one link.
#[derive(Debug, Serialize)]
pub(crate) struct Transfer {
    pub(crate) peer: Box<str>,
    pub(crate) byte_count: usize,
}

struct Recording {
    node_name: Arc<str>,
    started_at: Instant,
    unix_start_time: Duration,
    stop_at: Instant,
    events: Vec<TimelineEvent>,
}

/// While it is not recording, each call costs one branch.
#[derive(Default)]
pub(crate) struct Timeline(Option<Recording>);

impl Timeline {
    /// Discards any earlier recording.
    pub(crate) fn start_recording(&mut self, node_name: Arc<str>, duration: Duration) {
        let (started_at, events) = (Instant::now(), Vec::new());
        let unix_start_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let stop_at = started_at + duration;
        self.0 = Some(Recording { node_name, started_at, unix_start_time, stop_at, events });
    }

    pub(crate) fn take_events(&mut self) -> Vec<TimelineEvent> {
        self.0.take().map(|recording| recording.events).unwrap_or_default()
    }

    /// Returns the time to pass to [`finish_event`](Self::finish_event), or `None` unless recording.
    pub(crate) fn start_event(&self) -> Option<Instant> {
        let recording = self.0.as_ref().filter(|recording| recording.events.len() < MAX_EVENTS)?;
        Some(Instant::now()).filter(|now| *now < recording.stop_at)
    }

    pub(crate) fn finish_event(
        &mut self,
        start_time: Option<Instant>,
        name: &'static str,
        describe_transfer: impl FnOnce() -> Option<Transfer>,
    ) {
        let (Some(start_time), Some(recording)) = (start_time, &mut self.0) else { return };
        let unix_time = recording.unix_start_time + (start_time - recording.started_at);
        recording.events.push(TimelineEvent {
            name,
            ph: 'X',
            ts: unix_time.as_micros() as u64,
            dur: start_time.elapsed().as_micros() as u64,
            pid: std::process::id(),
            tid: (*recording.node_name).into(),
            args: describe_transfer(),
        });
    }
}
