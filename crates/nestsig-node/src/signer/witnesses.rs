//! The signer's links to its witnesses: registration, resumption and failover.
//!
//! Ending an incarnation erases every nonce, so the signer leaves a slow witness only once another
//! one has answered a registration. See `journal/witness-failover.md`.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use super::Signer;
use super::chain::Chain;
use super::signing::SignedBatch;
use crate::machine::{Action, Event, PeerId};
use crate::outbox::Outbox;
use crate::parents::Request;
use crate::wire::decode_frame;
use crate::witness::{Token, WitnessReply, WitnessRequest};

/// The failover timeout is four times the recent peak round trip, but at least this.
pub const MIN_FAILOVER_TIMEOUT: Duration = Duration::from_millis(250);
/// The upper bound of the failover timeout, and its value while reserved nonces exist. A session
/// with the default timeout of 2 s still has time for another attempt.
pub const MAX_FAILOVER_TIMEOUT: Duration = Duration::from_millis(750);
/// An unacknowledged batch ends its incarnation after this time, even if no witness answers.
pub const ACKNOWLEDGEMENT_TIMEOUT: Duration = Duration::from_secs(10);
const REGISTRATION_RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// A witness that the signer dials. Its [`PeerId`] is its index in the signer's settings.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct WitnessAddress {
    /// The identity that it must authenticate as.
    pub name: Arc<str>,
    /// Where it listens.
    pub address: Arc<str>,
}

/// Tags the work of one incarnation. The serial number keeps two registrations distinct even if a
/// replayed reply gives them one token.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct IncarnationId {
    pub token: Token,
    serial_number: u64,
}

/// What the signer must do next.
pub(super) enum WitnessOutcome {
    /// Send these partial signatures.
    Acknowledged(SignedBatch),
    /// Withdraw the pooled nonces. A failover is likely, and would cost a sealed report for each
    /// request that has arrived by then.
    Stalled,
    /// Erase every nonce and fail `requests`.
    Ended { cause: &'static str, witness_name: Arc<str>, requests: Vec<Request> },
    /// Start issuing nonces.
    Registered { token: Token, witness_name: Arc<str> },
}

struct WitnessPeer {
    address: WitnessAddress,
    is_dialed: bool,
    /// Present while the link is open.
    outbox: Option<Outbox>,
    reset_reason: Option<String>,
    registration_sent_at: Option<Instant>,
}

impl WitnessPeer {
    fn send_request(&mut self, now: Instant, request: &WitnessRequest) {
        if let Some(outbox) = &mut self.outbox {
            outbox.push(now, request);
        }
    }
}

struct Incarnation {
    id: IncarnationId,
    peer_index: usize,
    chain: Chain,
    /// When the link closed, until the witness has reported its head on a new link.
    disconnected_at: Option<Instant>,
    /// Whether the witness is so late that a signer without reserved nonces would leave it.
    is_stalled: bool,
    /// A maximum that decays by 1/64 per acknowledgement.
    peak_round_trip: Duration,
}

impl Incarnation {
    /// Returns from when another witness may take over, if this one has an unanswered request.
    fn get_failover_time(&self, has_reserved_nonces: bool) -> Option<Instant> {
        let (reply_timeout, reconnect_timeout) = if has_reserved_nonces {
            (MAX_FAILOVER_TIMEOUT, MAX_FAILOVER_TIMEOUT)
        } else {
            let adaptive =
                (self.peak_round_trip * 4).clamp(MIN_FAILOVER_TIMEOUT, MAX_FAILOVER_TIMEOUT);
            (adaptive, Duration::ZERO)
        };
        let reply_due_at = self.chain.get_oldest_submission_time().map(|at| at + reply_timeout);
        reply_due_at.into_iter().chain(self.disconnected_at.map(|at| at + reconnect_timeout)).min()
    }
}

pub(super) struct Witnesses {
    peers: Vec<WitnessPeer>,
    incarnation: Option<Incarnation>,
    /// The first registration answered since the last `advance`.
    offered_incarnation: Option<Incarnation>,
    registration_count: u64,
    outcomes: VecDeque<WitnessOutcome>,
    next_timeout: Option<Instant>,
}

impl Witnesses {
    pub(super) fn new(addresses: Vec<WitnessAddress>) -> Self {
        let peers = addresses.into_iter().map(|address| WitnessPeer {
            address,
            is_dialed: false,
            outbox: None,
            reset_reason: None,
            registration_sent_at: None,
        });
        Self {
            peers: peers.collect(),
            incarnation: None,
            offered_incarnation: None,
            registration_count: 0,
            outcomes: VecDeque::new(),
            next_timeout: None,
        }
    }

    pub(crate) fn get_incarnation(&self) -> Option<IncarnationId> {
        self.incarnation.as_ref().map(|incarnation| incarnation.id)
    }

    /// Returns the incarnation for new nonces, or `None` while its witness is stalled.
    pub(super) fn get_issuing_incarnation(&self) -> Option<IncarnationId> {
        self.incarnation.as_ref().filter(|current| !current.is_stalled).map(|current| current.id)
    }

    /// Returns whether there is an incarnation and its witness is connected.
    pub(super) fn is_ready(&self) -> bool {
        self.incarnation.as_ref().is_some_and(|incarnation| incarnation.disconnected_at.is_none())
    }

    pub(crate) fn has_pending_batches(&self) -> bool {
        self.get_acknowledgement_deadline().is_some()
    }

    /// Iterates over each witness's name, and whether it is connected and holds the incarnation.
    pub(crate) fn iter_states(&self) -> impl Iterator<Item = (&str, bool, bool)> {
        let active_index = self.incarnation.as_ref().map(|incarnation| incarnation.peer_index);
        self.peers.iter().enumerate().map(move |(index, peer)| {
            (&*peer.address.name, peer.outbox.is_some(), active_index == Some(index))
        })
    }

    pub(super) fn get_next_timeout(&self) -> Option<Instant> {
        self.next_timeout
    }

    pub(crate) fn pop_outcome(&mut self) -> Option<WitnessOutcome> {
        self.outcomes.pop_front()
    }

    /// Extends the chain by `batch`, or returns it if its incarnation has ended.
    #[must_use]
    pub(super) fn submit_batch(&mut self, now: Instant, batch: SignedBatch) -> Option<SignedBatch> {
        let incarnation =
            self.incarnation.as_mut().filter(|current| current.id == batch.incarnation);
        let Some(incarnation) = incarnation else { return Some(batch) };
        let extension = incarnation.chain.append_batch(now, batch);
        if incarnation.disconnected_at.is_none() {
            self.peers[incarnation.peer_index].send_request(now, &extension);
        }
        None
    }

    /// Consumes an outbound event of `peer`.
    pub(super) fn handle_event(&mut self, now: Instant, peer: PeerId, event: Event) {
        let peer_index = peer.0 as usize;
        let Some(peer) = self.peers.get_mut(peer_index) else { return };
        let incarnation =
            self.incarnation.as_mut().filter(|current| current.peer_index == peer_index);
        match event {
            Event::OutboundOpened { .. } => {
                peer.outbox = Some(Outbox::default());
                if let Some(incarnation) = incarnation {
                    peer.send_request(now, &WitnessRequest::Resume { token: incarnation.id.token });
                }
            }
            Event::OutboundClosed { .. } => {
                (peer.outbox, peer.registration_sent_at, peer.reset_reason) = (None, None, None);
                self.offered_incarnation.take_if(|offered| offered.peer_index == peer_index);
                if let Some(incarnation) = incarnation {
                    incarnation.disconnected_at.get_or_insert(now);
                }
            }
            Event::OutboundFrame { frame, .. } => {
                for reply in decode_frame(frame) {
                    match reply {
                        Ok(reply) => self.handle_reply(now, peer_index, reply),
                        Err(error) => self.peers[peer_index].reset_reason = Some(error.to_string()),
                    }
                }
            }
            _ => {}
        }
    }

    fn handle_reply(&mut self, now: Instant, peer_index: usize, reply: WitnessReply) {
        if let WitnessReply::Registered { token } = reply {
            return self.handle_registration(now, peer_index, token);
        }
        let incarnation =
            self.incarnation.as_mut().filter(|current| current.peer_index == peer_index);
        let Some(Incarnation { id, chain, disconnected_at, peak_round_trip, .. }) = incarnation
        else {
            return;
        };
        let batches = match reply {
            WitnessReply::Extended { token, head } if token == id.token => {
                let submitted_at = chain.get_oldest_submission_time().unwrap_or(now);
                // Any other head is a replay. Its batch stays pending until a timeout.
                let Some(batches) = chain.acknowledge_head(&head) else { return };
                *peak_round_trip = (now - submitted_at).max(*peak_round_trip * 63 / 64);
                batches
            }
            WitnessReply::Resumed { token, head }
                if token == id.token && disconnected_at.is_some() =>
            {
                let Some(batches) = chain.acknowledge_head(&head) else {
                    return self.end_incarnation("conflict");
                };
                *disconnected_at = None;
                for extension in chain.iter_pending_extensions() {
                    self.peers[peer_index].send_request(now, extension);
                }
                batches
            }
            WitnessReply::Conflict { token } if token == id.token => {
                return self.end_incarnation("conflict");
            }
            WitnessReply::UnknownIncarnation { token } if token == id.token => {
                return self.end_incarnation("unknown_incarnation");
            }
            _ => return,
        };
        self.outcomes.extend(batches.into_iter().map(WitnessOutcome::Acknowledged));
    }

    /// Only records the offer: after this process was paused, the overdue acknowledgement may be
    /// among the same inputs.
    fn handle_registration(&mut self, now: Instant, peer_index: usize, token: Token) {
        let Some(sent_at) = self.peers[peer_index].registration_sent_at.take() else { return };
        self.registration_count += 1;
        self.offered_incarnation.get_or_insert(Incarnation {
            id: IncarnationId { token, serial_number: self.registration_count },
            peer_index,
            chain: Chain::new(token),
            disconnected_at: None,
            is_stalled: false,
            peak_round_trip: now - sent_at,
        });
    }

    /// Fires timeouts, changes the incarnation if necessary, and sends the queued requests.
    pub(super) fn advance(
        &mut self,
        now: Instant,
        has_reserved_nonces: bool,
        actions: &mut Vec<Action<Signer>>,
    ) {
        if self.get_acknowledgement_deadline().is_some_and(|deadline| deadline <= now) {
            self.end_incarnation("timeout");
        }
        let mut failover_time = match &self.incarnation {
            Some(incarnation) => incarnation.get_failover_time(has_reserved_nonces),
            None => Some(now),
        };
        let needs_witness = failover_time.take_if(|time| *time <= now).is_some();
        let mut retry_time = None;
        match self.offered_incarnation.take() {
            Some(offered) if needs_witness => self.replace_incarnation(offered),
            None if needs_witness => retry_time = self.send_registrations(now),
            _ => {}
        }
        let stall_time = self.detect_stall(now);
        let timeouts = [stall_time, failover_time, retry_time, self.get_acknowledgement_deadline()];
        self.next_timeout = timeouts.into_iter().flatten().min();
        self.flush_links(now, actions);
    }

    /// Updates `is_stalled`, and returns when it would become true.
    fn detect_stall(&mut self, now: Instant) -> Option<Instant> {
        let incarnation = self.incarnation.as_mut()?;
        let mut stall_time = incarnation.get_failover_time(false);
        let is_stalled = stall_time.take_if(|time| *time <= now).is_some();
        if !std::mem::replace(&mut incarnation.is_stalled, is_stalled) && is_stalled {
            self.outcomes.push_back(WitnessOutcome::Stalled);
        }
        stall_time
    }

    /// Asks every other connected witness for an incarnation, and returns when to ask again.
    fn send_registrations(&mut self, now: Instant) -> Option<Instant> {
        let active_index = self.incarnation.as_ref().map(|incarnation| incarnation.peer_index);
        let candidates = self.peers.iter_mut().enumerate().filter_map(|(index, peer)| {
            (peer.outbox.is_some() && active_index != Some(index)).then_some(peer)
        });
        let retry_times = candidates.filter_map(|peer| {
            if peer.registration_sent_at.is_none_or(|at| at + REGISTRATION_RETRY_INTERVAL <= now) {
                peer.registration_sent_at = Some(now);
                peer.send_request(now, &WitnessRequest::Register);
            }
            peer.registration_sent_at.map(|sent_at| sent_at + REGISTRATION_RETRY_INTERVAL)
        });
        retry_times.min()
    }

    fn flush_links(&mut self, now: Instant, actions: &mut Vec<Action<Signer>>) {
        for (peer, witness) in std::iter::zip((0..).map(PeerId), &mut self.peers) {
            if !std::mem::replace(&mut witness.is_dialed, true) {
                let WitnessAddress { name, address } = witness.address.clone();
                actions.push(Action::Connect { peer, name, address });
            }
            if let Some(outbox) = &mut witness.outbox {
                outbox.flush(now, |frame| actions.push(Action::SendOutbound { peer, frame }));
            }
            actions.extend(
                witness.reset_reason.take().map(|reason| Action::ResetOutbound { peer, reason }),
            );
        }
    }

    fn get_acknowledgement_deadline(&self) -> Option<Instant> {
        Some(
            self.incarnation.as_ref()?.chain.get_oldest_submission_time()?
                + ACKNOWLEDGEMENT_TIMEOUT,
        )
    }

    fn replace_incarnation(&mut self, incarnation: Incarnation) {
        self.end_incarnation("failover");
        let witness_name = self.peers[incarnation.peer_index].address.name.clone();
        self.outcomes
            .push_back(WitnessOutcome::Registered { token: incarnation.id.token, witness_name });
        self.incarnation = Some(incarnation);
    }

    fn end_incarnation(&mut self, cause: &'static str) {
        if let Some(Incarnation { peer_index, chain, .. }) = self.incarnation.take() {
            let witness_name = self.peers[peer_index].address.name.clone();
            let requests = chain.into_requests();
            self.outcomes.push_back(WitnessOutcome::Ended { cause, witness_name, requests });
        }
    }
}
