//! The link to one replica of a child, and what the parent knows about its health.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use super::ChildId;
use super::handshake::Handshake;
use super::repeat::RepeatScheduler;
use crate::estimators::LatencyEstimate;
use crate::outbox::Outbox;
use crate::report::Reason;
use crate::wire::{AttemptId, Bookmark, Capabilities, Epoch, ParentRecord};

/// 3 MiB per replica. Further cancellations are sent once, if the link is open.
const MAX_UNCONFIRMED_CANCELLATIONS: usize = 131_072;
const MIN_STALL_ALLOWANCE: Duration = Duration::from_millis(4);
/// Covers scheduling jitter. A withdrawal adds work at every ancestor, so mistaking a
/// descheduled replica for a stalled one causes more of them. See `journal/hedging.md`.
const MAX_STALL_ALLOWANCE: Duration = Duration::from_millis(14);
/// A refill that is not urgent is deferred in each direction, and waits for an idle core.
const BACKGROUND_REFILL_DELAY: Duration = Duration::from_millis(100);
const MIN_QUARANTINE: Duration = Duration::from_millis(250);
const MAX_QUARANTINE: Duration = Duration::from_secs(2);
/// A replica that behaves for this long after a quarantine starts again at [`MIN_QUARANTINE`].
const QUARANTINE_RESET_INTERVAL: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum LinkState {
    Closed,
    AwaitingHello,
    Open,
    Draining,
}

/// How a parent treats a replica, from best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Health {
    Healthy,
    /// Overdue. It is asked for nonces only if no replica is healthy.
    Slow,
    /// It signs with the nonces that it issued, and issues no more.
    Draining,
    Quarantined,
    Disconnected,
}

impl Health {
    pub(crate) fn as_str(self) -> &'static str {
        match self {
            Self::Healthy => "healthy",
            Self::Slow => "slow",
            Self::Draining => "draining",
            Self::Quarantined => "quarantined",
            Self::Disconnected => "disconnected",
        }
    }
}

#[derive(Debug)]
pub(super) struct Quarantine {
    pub(super) ends_at: Instant,
    pub(super) reason: Reason,
    duration: Duration,
    has_ended_early: bool,
}

#[derive(Debug)]
pub(super) struct Replica {
    pub(super) child: ChildId,
    pub(super) address: Arc<str>,
    pub(super) link_state: LinkState,
    pub(super) outbox: Outbox,
    pub(super) handshake: Handshake,
    pub(super) repeats: RepeatScheduler,
    pub(super) repeat_count: u64,
    /// The cancellations that it may not have received, each with the last request ID before it. A
    /// reserved nonce outlives its link, so a lost one would occupy a signer's quota until it restarts.
    cancellations: VecDeque<(u64, AttemptId)>,
    pub(super) epoch: Option<Epoch>,
    /// Nonces received under an earlier value must not return to the pool.
    pub(super) generation: u64,
    /// Pooled nonces requested and not yet received.
    pub(super) credit_count: usize,
    pub(super) latency: LatencyEstimate,
    /// The stride scheduler's position: requested nonces, weighted by latency.
    pub(super) virtual_time: f64,
    /// When the replica counts as slow unless it replies to some request.
    pub(super) reply_due_at: Option<Instant>,
    /// Whether a signing request was sent after the last reply that cleared `reply_due_at`.
    pub(super) is_signature_due: bool,
    /// When the replica counts as slow unless it sends a pooled nonce.
    pub(super) nonce_due_at: Option<Instant>,
    /// Whether its nonces were withdrawn because `reply_due_at` passed.
    pub(super) is_withdrawn: bool,
    pub(super) quarantine: Option<Quarantine>,
    pub(super) quarantine_count: u64,
}

impl Replica {
    pub(super) fn new(child: ChildId, address: Arc<str>) -> Self {
        Self {
            child,
            address,
            link_state: LinkState::Closed,
            outbox: Outbox::default(),
            handshake: Handshake::default(),
            repeats: RepeatScheduler::default(),
            repeat_count: 0,
            cancellations: VecDeque::new(),
            epoch: None,
            generation: 0,
            credit_count: 0,
            latency: LatencyEstimate::default(),
            virtual_time: 0.0,
            reply_due_at: None,
            is_signature_due: false,
            nonce_due_at: None,
            is_withdrawn: false,
            quarantine: None,
            quarantine_count: 0,
        }
    }

    pub(super) fn get_health(&self, now: Instant) -> Health {
        let is_overdue = |due_at: Option<Instant>| due_at.is_some_and(|due_at| due_at <= now);
        match self.link_state {
            LinkState::Closed | LinkState::AwaitingHello => Health::Disconnected,
            _ if self.is_quarantined(now) => Health::Quarantined,
            LinkState::Draining => Health::Draining,
            _ if is_overdue(self.reply_due_at) || is_overdue(self.nonce_due_at) => Health::Slow,
            LinkState::Open => Health::Healthy,
        }
    }

    pub(super) fn is_connected(&self) -> bool {
        matches!(self.link_state, LinkState::Open | LinkState::Draining)
    }

    pub(super) fn reset_link(&mut self, link_state: LinkState) {
        self.link_state = link_state;
        self.outbox = Outbox::default();
        self.handshake = Handshake::default();
        self.repeats = RepeatScheduler::default();
        self.credit_count = 0;
        self.nonce_due_at = None;
        self.record_reply();
    }

    /// Sends a record that has a reply.
    pub(super) fn send_request(&mut self, now: Instant, request: &ParentRecord) {
        self.outbox.push(now, request);
        if let ParentRecord::Sign(request) = request
            && self.handshake.supports(Capabilities::REPEAT)
        {
            self.repeats.record_request(now, request.header.request_id, request.header.timeout);
        }
        self.is_signature_due |= matches!(request, ParentRecord::Sign(_));
        if self.reply_due_at.is_none() {
            self.reply_due_at = Some(now + self.get_stall_threshold());
        }
    }

    /// Asks again for the partial signatures that are overdue.
    pub(super) fn send_repeats(&mut self, now: Instant) {
        while let Some(request_id) = self.repeats.pop_due_request(now, self.latency.get_median()) {
            self.outbox.push(now, &ParentRecord::Repeat { request_id });
            self.repeat_count += 1;
        }
    }

    pub(super) fn send_bookmark(&mut self, now: Instant, bookmark: Bookmark) {
        if self.handshake.supports(Capabilities::BOOKMARKS) {
            self.send_deferred(now, &ParentRecord::Bookmark(bookmark));
        }
    }

    /// Sends a record that has no reply, unless the link is closed.
    pub(super) fn send_deferred(&mut self, now: Instant, record: &ParentRecord) {
        if self.is_connected() {
            self.outbox.push_deferred(now, record);
        }
    }

    /// Tells the replica to discard the nonce reserved under `attempt_id`, now or when it reconnects.
    pub(super) fn send_cancellation(
        &mut self,
        now: Instant,
        attempt_id: AttemptId,
        last_request_id: u64,
    ) {
        self.send_deferred(now, &ParentRecord::Cancel { attempt_id });
        if self.cancellations.len() < MAX_UNCONFIRMED_CANCELLATIONS {
            self.cancellations.push_back((last_request_id, attempt_id));
        }
    }

    /// A link is ordered, so a reply to `request_id` confirms all earlier records.
    pub(super) fn confirm_cancellations(&mut self, request_id: u64) {
        while self
            .cancellations
            .pop_front_if(|(previous_id, _)| *previous_id < request_id)
            .is_some()
        {}
    }

    /// Repeats the unconfirmed cancellations on a new link.
    pub(super) fn repeat_cancellations(&mut self, now: Instant) {
        for &(_, attempt_id) in &self.cancellations {
            self.outbox.push_deferred(now, &ParentRecord::Cancel { attempt_id });
        }
    }

    pub(super) fn request_nonces(&mut self, now: Instant, count: usize, is_urgent: bool) {
        let refill = ParentRecord::Refill { count: count as u32, is_urgent };
        if is_urgent {
            self.outbox.push(now, &refill);
        } else {
            self.outbox.push_deferred(now, &refill);
        }
        self.credit_count += count;
        let due_at = self.get_nonce_deadline(now, is_urgent);
        self.nonce_due_at = Some(self.nonce_due_at.map_or(due_at, |earlier| earlier.min(due_at)));
    }

    pub(super) fn record_reply(&mut self) {
        self.reply_due_at = None;
        self.is_signature_due = false;
        self.is_withdrawn = false;
    }

    /// Accounts for one pooled nonce. Returns false if none was requested.
    pub(super) fn consume_credit(&mut self, now: Instant) -> bool {
        let Some(credit_count) = self.credit_count.checked_sub(1) else { return false };
        self.credit_count = credit_count;
        self.nonce_due_at = (credit_count > 0).then(|| self.get_nonce_deadline(now, false));
        true
    }

    /// Starts a quarantine, and returns false if one is in force. The requests that follow its end
    /// are the probe: a parent cannot ask for a signature that no client requested.
    pub(super) fn begin_quarantine(&mut self, now: Instant, reason: Reason) -> bool {
        if self.is_quarantined(now) {
            return false;
        }
        let duration = match &self.quarantine {
            Some(previous) if now < previous.ends_at + QUARANTINE_RESET_INTERVAL => {
                (previous.duration * 2).min(MAX_QUARANTINE)
            }
            _ => MIN_QUARANTINE,
        };
        self.quarantine =
            Some(Quarantine { ends_at: now + duration, reason, duration, has_ended_early: false });
        self.quarantine_count += 1;
        true
    }

    pub(super) fn end_quarantine_early(&mut self, now: Instant) {
        if let Some(quarantine) = &mut self.quarantine {
            (quarantine.ends_at, quarantine.has_ended_early) = (now, true);
        }
    }

    /// Returns whether its quarantine has just ended early. A failure then starts no further probe,
    /// which bounds their rate while every replica is faulty.
    pub(super) fn is_in_early_probe(&self, now: Instant) -> bool {
        self.quarantine.as_ref().is_some_and(|quarantine| {
            quarantine.has_ended_early && now < quarantine.ends_at + MIN_QUARANTINE
        })
    }

    fn is_quarantined(&self, now: Instant) -> bool {
        self.quarantine.as_ref().is_some_and(|quarantine| now < quarantine.ends_at)
    }

    fn get_stall_threshold(&self) -> Duration {
        self.latency.get_median() * 3
            + (self.latency.get_jitter() * 3).clamp(MIN_STALL_ALLOWANCE, MAX_STALL_ALLOWANCE)
    }

    fn get_nonce_deadline(&self, now: Instant, is_urgent: bool) -> Instant {
        now + self.get_stall_threshold()
            + if is_urgent { Duration::ZERO } else { BACKGROUND_REFILL_DELAY }
    }
}
