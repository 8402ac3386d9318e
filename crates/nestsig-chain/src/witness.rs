//! The state machine that answers coordinators' requests once its state is synced.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::{Bytes, BytesMut};
use nestsig_wire::machine::{Action, Event, LinkId, Metric, StateMachine};
use nestsig_wire::{Record, decode_frame, encode_frame};

use crate::recovery_messages::RECOVERY_REQUEST_TAG;
use crate::{Advance, RecoveryRequest, WitnessState};

/// Above the number of requests that a coordinator has in flight.
const MAX_PENDING_REPLY_COUNT: usize = 256;
const SAVE_RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// A store counts as in use for this long after an accepted proposal. An idle coordinator sends one each second.
pub const IN_USE_DURATION: Duration = Duration::from_secs(3);

/// An encoded [`WitnessState`] that must atomically and durably replace the previous one. The driver
/// then calls [`StoreWitness::finish_save`]. Only one save is in progress at a time.
pub struct SaveState(pub Bytes);

struct InboundLink {
    peer_name: Arc<str>,
    /// Encoded, and each with the change count of the state that it reports.
    pending_replies: VecDeque<(u64, Bytes)>,
    /// The store name and the time of its last accepted proposal.
    last_proposal: Option<(Arc<str>, Instant)>,
}

impl InboundLink {
    fn check_capacity(&self) -> Result<(), String> {
        if self.pending_replies.len() >= MAX_PENDING_REPLY_COUNT {
            return Err(format!("over {MAX_PENDING_REPLY_COUNT} requests await a sync"));
        }
        Ok(())
    }
}

enum Save {
    Idle,
    Running { change_count: u64 },
    Failed { retry_at: Instant },
}

/// Holds the latest checkpoint of each store.
pub struct StoreWitness {
    state: WitnessState,
    links: BTreeMap<LinkId, InboundLink>,
    rejected_links: Vec<(LinkId, String)>,
    /// `None` before the first save: a state that was read from a file may not be synced yet.
    saved_change_count: Option<u64>,
    save: Save,
    is_save_failing: bool,
    save_count: u64,
}

impl StoreWitness {
    /// Creates a witness from its saved state, or from a new one.
    pub fn new(state: WitnessState) -> Self {
        Self {
            state,
            links: BTreeMap::new(),
            rejected_links: Vec::new(),
            saved_change_count: None,
            save: Save::Idle,
            is_save_failing: false,
            save_count: 0,
        }
    }

    /// Reports whether the last [`SaveState`] is durable.
    pub fn finish_save(&mut self, now: Instant, is_durable: bool) {
        let Save::Running { change_count } = self.save else { return };
        self.is_save_failing = !is_durable;
        self.save = if is_durable {
            self.saved_change_count = Some(change_count);
            self.save_count += 1;
            Save::Idle
        } else {
            Save::Failed { retry_at: now + SAVE_RETRY_INTERVAL }
        };
    }

    /// All requests of a frame have one type.
    fn handle_frame(&mut self, now: Instant, link_id: LinkId, frame: Bytes) -> Result<(), String> {
        if frame.first() == Some(&RECOVERY_REQUEST_TAG) {
            return self.handle_recovery_frame(now, link_id, frame);
        }
        let Some(link) = self.links.get_mut(&link_id) else { return Ok(()) };
        for request in decode_frame::<Advance>(frame) {
            link.check_capacity()?;
            let request = request.map_err(|error| error.to_string())?;
            let reply = self.state.advance(&link.peer_name, &request)?;
            if reply.has_proposal {
                link.last_proposal = Some((request.store_name, now));
            }
            link.pending_replies.push_back((self.state.get_change_count(), encode_frame([reply])));
        }
        Ok(())
    }

    fn handle_recovery_frame(
        &mut self,
        now: Instant,
        link_id: LinkId,
        frame: Bytes,
    ) -> Result<(), String> {
        for request in decode_frame::<RecoveryRequest>(frame) {
            let request = request.map_err(|error| error.to_string())?;
            let Some(InboundLink { peer_name, .. }) = self.links.get(&link_id) else { break };
            let is_in_use = self.links.values().any(|other| {
                other.peer_name == *peer_name
                    && other.last_proposal.as_ref().is_some_and(|(store_name, accepted_at)| {
                        *store_name == request.store_name && now < *accepted_at + IN_USE_DURATION
                    })
            });
            let Some(link) = self.links.get_mut(&link_id) else { break };
            link.check_capacity()?;
            let reply = self.state.record_prefixes(&link.peer_name, &request, is_in_use)?;
            link.pending_replies.push_back((self.state.get_change_count(), encode_frame([reply])));
        }
        Ok(())
    }
}

impl StateMachine for StoreWitness {
    type Effect = SaveState;

    fn handle_event(&mut self, now: Instant, event: Event) {
        match event {
            Event::InboundOpened { link, peer_name } => {
                self.links.insert(
                    link,
                    InboundLink {
                        peer_name,
                        pending_replies: VecDeque::new(),
                        last_proposal: None,
                    },
                );
            }
            Event::InboundFrame { link, frame } => {
                if let Err(reason) = self.handle_frame(now, link, frame) {
                    self.links.remove(&link);
                    self.rejected_links.push((link, reason));
                }
            }
            Event::InboundClosed { link } => drop(self.links.remove(&link)),
            Event::OutboundConnected { .. }
            | Event::OutboundOpened { .. }
            | Event::OutboundFrame { .. }
            | Event::OutboundClosed { .. } => {}
        }
    }

    fn advance(&mut self, now: Instant, actions: &mut Vec<Action<Self>>) {
        let rejected_links = self.rejected_links.drain(..);
        actions.extend(rejected_links.map(|(link, reason)| Action::CloseInbound { link, reason }));
        for (&link_id, link) in &mut self.links {
            let is_saved = |(count, _): &mut (u64, _)| Some(*count) <= self.saved_change_count;
            let mut frame = BytesMut::new();
            while let Some((_, reply)) = link.pending_replies.pop_front_if(is_saved) {
                frame.extend_from_slice(&reply);
            }
            if !frame.is_empty() {
                actions.push(Action::SendInbound { link: link_id, frame: frame.freeze() });
            }
        }
        let change_count = self.state.get_change_count();
        let needs_save = match self.save {
            Save::Idle => self.saved_change_count != Some(change_count),
            Save::Running { .. } => false,
            Save::Failed { retry_at } => retry_at <= now,
        };
        if needs_save {
            let mut buffer = BytesMut::new();
            self.state.encode(&mut buffer);
            self.save = Save::Running { change_count };
            actions.push(Action::Effect(SaveState(buffer.freeze())));
        }
    }

    fn get_next_timeout(&self) -> Option<Instant> {
        match self.save {
            Save::Failed { retry_at } => Some(retry_at),
            Save::Idle | Save::Running { .. } => None,
        }
    }

    fn is_ready(&self) -> bool {
        self.saved_change_count.is_some() && !self.is_save_failing
    }

    fn begin_shutdown(&mut self, _: Instant) {}

    fn is_idle(&self) -> bool {
        true
    }

    fn collect_metrics(&self, metrics: &mut Vec<Metric>) {
        let help = "Syncs of the store witness's state.";
        metrics.push(Metric::new("witness_store_syncs_total", help, self.save_count as f64));
        for (coordinator_name, store_name, checkpoint) in self.state.iterate_checkpoints() {
            let help = "Commits in the checkpoint that the witness holds for a store.";
            let commit_count = checkpoint.heads.count_commits() as f64;
            let metric = Metric::new("witness_store_commits", help, commit_count);
            metrics.push(
                metric.with_label("coordinator", coordinator_name).with_label("store", store_name),
            );
        }
    }
}
