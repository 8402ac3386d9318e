//! What the client knows about each coordinator, and which one should get a call.

use std::time::{Duration, Instant};

use nestsig_proto::v1::{Call, ReplyBatch};

use super::schedule::Exclusions;
use super::{TICK_INTERVAL, TURN_LENGTH};
use crate::backoff::Backoff;
use crate::{Error, ErrorCode};

/// A set of coordinator indexes.
pub(super) type Mask = u32;

/// A coordinator loses its turns while it has this many more pending calls than another,
const MIN_BACKLOG: usize = 2 * TURN_LENGTH as usize;
/// plus this part of the other's. Equally fast ones differ by less. See `journal/shedding.md`.
const BACKLOG_DIVISOR: usize = 8;

enum State {
    /// The first attempt to connect is in progress.
    Connecting,
    /// No stream is open. The error is `unauthorized` if the coordinator refused this client.
    Disconnected(Error),
    Ready,
    /// It finishes its calls, and takes no new ones.
    Draining,
    StoreUnavailable,
}

struct Coordinator {
    state: State,
    /// Whether a batch arrived since the last tick.
    has_replied: bool,
    /// The age of the unanswered heartbeat. It is a sum of ticks, so that a pause of the client
    /// implicates no coordinator.
    silence: Option<Duration>,
    backoff: Backoff,
    /// Only a tick clears it, so a reconciliation runs between any two backoffs.
    backoff_until: Option<Instant>,
    /// The unfinished calls that await its reply.
    pending_count: usize,
    outbox: Vec<Call>,
    needs_heartbeat: bool,
}

pub(super) struct Coordinators {
    entries: Vec<Coordinator>,
    silence_timeout: Duration,
}

impl Coordinators {
    pub(super) fn new(count: usize, silence_timeout: Duration, seed: u64) -> Self {
        let entries = (0..count).map(|index| Coordinator {
            state: State::Connecting,
            has_replied: false,
            silence: None,
            backoff: Backoff::new(seed ^ index as u64),
            backoff_until: None,
            pending_count: 0,
            outbox: Vec::new(),
            needs_heartbeat: false,
        });
        Self { entries: entries.collect(), silence_timeout }
    }

    pub(super) fn record_batch(&mut self, index: usize, batch: &ReplyBatch) {
        let entry = &mut self.entries[index];
        (entry.has_replied, entry.silence) = (true, None);
        entry.state = match batch {
            ReplyBatch { store_unavailable: true, .. } => State::StoreUnavailable,
            ReplyBatch { draining: true, .. } => State::Draining,
            _ => State::Ready,
        };
    }

    pub(super) fn record_disconnection(&mut self, index: usize, error: Error) {
        let entry = &mut self.entries[index];
        (entry.state, entry.silence) = (State::Disconnected(error), None);
        entry.pending_count = 0;
        entry.outbox.clear();
    }

    pub(super) fn start_backoff(&mut self, index: usize, now: Instant) {
        let entry = &mut self.entries[index];
        entry.backoff_until.get_or_insert_with(|| entry.backoff.record_failure(now));
    }

    pub(super) fn handle_tick(&mut self, now: Instant) {
        for entry in &mut self.entries {
            entry.backoff_until.take_if(|until| *until <= now);
            let is_connected = !matches!(entry.state, State::Connecting | State::Disconnected(_));
            if !std::mem::take(&mut entry.has_replied) && is_connected {
                entry.needs_heartbeat |= entry.silence.is_none();
                entry.silence =
                    Some(entry.silence.map_or(Duration::ZERO, |age| age + TICK_INTERVAL));
            }
        }
    }

    /// Returns the coordinators whose accepted calls can be expected to finish.
    pub(super) fn get_responsive_mask(&self) -> Mask {
        self.build_mask(|state| matches!(state, State::Ready | State::Draining))
    }

    /// Returns the coordinators that take calls.
    pub(super) fn get_available_mask(&self) -> Mask {
        self.build_mask(|state| matches!(state, State::Ready))
    }

    /// Returns a value whose change can affect every pending call.
    pub(super) fn get_health(&self) -> [Mask; 2] {
        [self.get_responsive_mask(), self.get_available_mask()]
    }

    pub(super) fn is_backing_off(&self, index: usize) -> bool {
        self.entries[index].backoff_until.is_some()
    }

    /// Returns the best available coordinator outside `excluded`. `turn` rotates over equally good
    /// ones, so that they share a failed one's load. Without it, the choice is stable.
    pub(super) fn select_best(&self, excluded: Mask, turn: Option<usize>) -> Option<usize> {
        let mask = self.get_available_mask() & !excluded;
        let candidates = (self.entries.iter().enumerate())
            .filter(|(index, _)| mask & (1 << index) != 0)
            .map(|(index, entry)| {
                // Avoiding a coordinator that may be paused costs nothing, and saves repeats.
                let is_slow = turn.is_some() && entry.silence >= Some(self.silence_timeout / 4);
                (index, (entry.backoff_until.is_some(), is_slow))
            });
        let best_rank = candidates.clone().map(|(_, rank)| rank).min()?;
        let indexes = candidates.filter(|(_, rank)| *rank == best_rank).map(|(index, _)| index);
        let least_count = indexes.clone().map(|index| self.entries[index].pending_count).min()?;
        let max_count = least_count + least_count / BACKLOG_DIVISOR + MIN_BACKLOG;
        let mut best_candidates = indexes
            .filter(|index| turn.is_none() || self.entries[*index].pending_count <= max_count);
        let candidate_count = best_candidates.clone().count();
        best_candidates.nth(turn.unwrap_or(0) % candidate_count)
    }

    /// Like [`Self::select_best`], but falls back to a reader: any call may be a repeat, which only reads
    /// its record.
    pub(super) fn select_allowed(
        &self,
        exclusions: Exclusions,
        turn: Option<usize>,
    ) -> Option<usize> {
        let Exclusions { always, while_unavailable } = exclusions;
        self.select_best(always, turn).or_else(|| self.select_reader(always | while_unavailable))
    }

    /// Returns a coordinator outside `excluded` whose store takes no writes. It may still serve reads,
    /// as it does on a full disk.
    fn select_reader(&self, excluded: Mask) -> Option<usize> {
        let mask = self.build_mask(|state| matches!(state, State::StoreUnavailable)) & !excluded;
        let indexes = (0..self.entries.len()).filter(|index| mask & (1 << index) != 0);
        indexes.min_by_key(|index| self.is_backing_off(*index))
    }

    /// Returns whether a coordinator has refused this client, and every other has failed too.
    pub(super) fn is_client_refused(&self) -> bool {
        self.find_refusal().is_some()
            && !self.entries.iter().any(|entry| matches!(entry.state, State::Connecting))
    }

    /// Returns a coordinator's `unauthorized`, unless another one has accepted this client.
    fn find_refusal(&self) -> Option<&Error> {
        let mut refusal = None;
        for entry in &self.entries {
            match &entry.state {
                State::Disconnected(error) if error.code() == ErrorCode::Unauthorized => {
                    refusal = refusal.or(Some(error));
                }
                State::Connecting | State::Disconnected(_) => {}
                _ => return None,
            }
        }
        refusal
    }

    /// Returns the error of a call that no coordinator has started.
    pub(super) fn describe_unavailability(&self) -> Error {
        self.find_refusal().cloned().unwrap_or_else(|| {
            let reasons = self.entries.iter().map(|entry| match &entry.state {
                State::Connecting => "not yet connected",
                State::Disconnected(error) => &error.message,
                State::Ready => "the coordinator is silent or overloaded",
                State::Draining => "the coordinator is shutting down",
                State::StoreUnavailable => "the coordinator cannot reach the record store",
            });
            let reasons = reasons.collect::<Vec<_>>().join("; ");
            Error::new(ErrorCode::Overloaded, format!("no coordinator is available: {reasons}"))
        })
    }

    pub(super) fn enqueue_call(&mut self, index: usize, call: Call) {
        self.entries[index].pending_count += 1;
        self.entries[index].outbox.push(call);
    }

    /// Notes that one call no longer awaits the replies of the coordinators in `mask`.
    pub(super) fn record_completion(&mut self, mask: Mask) {
        let entries = self.entries.iter_mut().enumerate();
        for (_, entry) in entries.filter(|(index, _)| mask & (1 << index) != 0) {
            entry.pending_count -= 1;
        }
    }

    pub(super) fn flush_outboxes(&mut self, mut send: impl FnMut(usize, Vec<Call>)) {
        for (index, entry) in self.entries.iter_mut().enumerate() {
            if std::mem::take(&mut entry.needs_heartbeat) {
                send(index, Vec::new());
            }
            if !entry.outbox.is_empty() {
                send(index, std::mem::take(&mut entry.outbox));
            }
        }
    }

    /// Returns the coordinators that answer heartbeats and whose state satisfies `predicate`.
    fn build_mask(&self, predicate: impl Fn(&State) -> bool) -> Mask {
        (self.entries.iter().enumerate())
            .filter(|(_, entry)| {
                predicate(&entry.state) && entry.silence < Some(self.silence_timeout)
            })
            .fold(0, |mask, (index, _)| mask | (1 << index))
    }
}
