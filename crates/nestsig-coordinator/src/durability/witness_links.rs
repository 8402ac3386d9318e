//! The links to the store's witnesses, and their replies.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use nestsig_chain::{Advance, Challenge, Checkpoint, Reply, Settings, WitnessId, WitnessList};
use nestsig_wire::machine::{Action, Event, Metric, PeerId, StateMachine};
use nestsig_wire::{decode_frame, encode_frame};
use sha2::{Digest, Sha256};

use super::StoreWitnessAddress;

/// The peers from here on are store witnesses. Those of the children are lower.
const FIRST_PEER_ID: u32 = 1 << 31;
/// Beyond this many unanswered requests on a link, a newer request replaces the unsent one.
const MAX_UNANSWERED_COUNT: usize = 64;
/// A link whose oldest request is unanswered for this long is opened again.
const REPLY_TIMEOUT: Duration = Duration::from_secs(5);
/// A call that is older than this many replies is checked against a later one.
const MAX_RECORDED_REPLY_COUNT: usize = 512;

/// Numbers the requests. Each witness gets some of them, in order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct RequestIndex(u64);

/// Numbers the replies of all witnesses in the order of their arrival.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct ReplyIndex(u64);

/// What a witness has returned to one request.
pub(super) struct RecordedReply {
    request_index: RequestIndex,
    pub(super) index: ReplyIndex,
    pub(super) checkpoint: Checkpoint,
}

#[derive(Clone)]
struct IssuedRequest {
    index: RequestIndex,
    challenge: Challenge,
    proposal: Option<Checkpoint>,
}

struct Witness {
    address: StoreWitnessAddress,
    /// A witness that has left the configuration stays while the store lists it.
    is_configured: bool,
    is_open: bool,
    /// The first request on a link only asks who answers.
    last_reply: Option<Reply>,
    /// The proposal that `last_reply` acknowledges.
    held_proposal: Option<Checkpoint>,
    /// The author of `replies`. It outlasts the link.
    id: Option<WitnessId>,
    replies: VecDeque<RecordedReply>,
    unanswered: VecDeque<(IssuedRequest, Instant)>,
    last_sent_index: Option<RequestIndex>,
}

impl Witness {
    fn new(address: StoreWitnessAddress) -> Self {
        Self {
            address,
            is_configured: true,
            is_open: false,
            last_reply: None,
            held_proposal: None,
            id: None,
            replies: VecDeque::new(),
            unanswered: VecDeque::new(),
            last_sent_index: None,
        }
    }

    fn close_link(&mut self) {
        (self.is_open, self.last_reply, self.held_proposal) = (false, None, None);
        (self.unanswered, self.last_sent_index) = (VecDeque::new(), None);
    }

    fn record_reply(&mut self, reply: Reply, index: ReplyIndex) -> Result<(), String> {
        let (request, _) = (self.unanswered.pop_front())
            .filter(|(request, _)| request.challenge == reply.challenge)
            .ok_or("a reply's challenge is not that of the oldest unanswered request")?;
        if self.id.replace(reply.witness_id) != Some(reply.witness_id) {
            self.replies.clear();
        }
        if self.replies.len() == MAX_RECORDED_REPLY_COUNT {
            self.replies.pop_front();
        }
        let checkpoint = reply.checkpoint.clone();
        self.replies.push_back(RecordedReply { request_index: request.index, index, checkpoint });
        self.held_proposal = request.proposal.filter(|_| reply.has_proposal);
        self.last_reply = Some(reply);
        Ok(())
    }

    fn get_reply_deadline(&self) -> Option<Instant> {
        self.unanswered.front().map(|(_, sent_at)| *sent_at + REPLY_TIMEOUT)
    }
}

/// The latest request, in its two forms.
struct CurrentRequest {
    request: IssuedRequest,
    voter_frame: Bytes,
    /// Has no checkpoint, since the witness may hold another store under the same name.
    query: Advance,
}

pub(super) struct WitnessLinks {
    witnesses: BTreeMap<PeerId, Witness>,
    /// The voters that were dialled at the address in the store's settings.
    followed_ids: BTreeSet<WitnessId>,
    next_peer_id: u32,
    unconnected_peers: Vec<PeerId>,
    rejected_peers: Vec<(PeerId, String)>,
    /// A running hash of every call that has arrived.
    call_hasher: Sha256,
    next_request_index: RequestIndex,
    next_reply_index: ReplyIndex,
    needs_request: bool,
    current: Option<CurrentRequest>,
}

impl WitnessLinks {
    pub(super) fn new(seed: [u8; 32]) -> Self {
        Self {
            witnesses: BTreeMap::new(),
            followed_ids: BTreeSet::new(),
            next_peer_id: FIRST_PEER_ID,
            unconnected_peers: Vec::new(),
            rejected_peers: Vec::new(),
            call_hasher: Sha256::new_with_prefix(seed),
            next_request_index: RequestIndex::default(),
            next_reply_index: ReplyIndex::default(),
            needs_request: false,
            current: None,
        }
    }

    pub(super) fn configure(&mut self, addresses: &[StoreWitnessAddress]) {
        for witness in self.witnesses.values_mut() {
            witness.is_configured = addresses.contains(&witness.address);
        }
        for address in addresses {
            if self.witnesses.values().all(|witness| witness.address != *address) {
                self.add_witness(Witness::new(address.clone()));
            }
        }
    }

    /// Dials the voters of `settings` that the configuration lacks. A connected witness must list them
    /// too, so that an older copy cannot lead to witnesses that were replaced.
    pub(super) fn follow_list(&mut self, settings: &Settings) {
        // The configuration may have a later address for a witness of a branch's first list.
        let is_first_list = settings.witnesses.version.index == 0;
        self.followed_ids.retain(|id| settings.witnesses.contains(id));
        for (&id, address) in &settings.addresses {
            let has_link = |witness: &Witness| {
                witness.id == Some(id)
                    || witness.address == *address
                    || is_first_list && witness.address.name == address.name
            };
            if !self.witnesses.values().any(has_link)
                && self.iterate_replies().any(|reply| reply.witnesses.contains(&id))
                && self.followed_ids.insert(id)
            {
                self.add_witness(Witness {
                    is_configured: false,
                    id: Some(id),
                    ..Witness::new(address.clone())
                });
            }
        }
    }

    fn add_witness(&mut self, witness: Witness) {
        self.witnesses.insert(PeerId(self.next_peer_id), witness);
        self.unconnected_peers.push(PeerId(self.next_peer_id));
        self.next_peer_id += 1;
    }

    /// Returns the address of each of `voters` that has answered.
    pub(super) fn list_addresses(
        &self,
        voters: &WitnessList,
    ) -> BTreeMap<WitnessId, StoreWitnessAddress> {
        let addresses = self
            .witnesses
            .values()
            .filter_map(|witness| Some((witness.id?, witness.address.clone())));
        addresses.filter(|(id, _)| voters.contains(id)).collect()
    }

    /// Returns whether `event` concerns a store witness.
    pub(super) fn owns_event(event: &Event) -> bool {
        match event {
            Event::OutboundConnected { peer, .. }
            | Event::OutboundOpened { peer }
            | Event::OutboundFrame { peer, .. }
            | Event::OutboundClosed { peer } => peer.0 >= FIRST_PEER_ID,
            Event::InboundOpened { .. }
            | Event::InboundFrame { .. }
            | Event::InboundClosed { .. } => false,
        }
    }

    pub(super) fn handle_event(&mut self, event: Event) {
        match event {
            Event::OutboundOpened { peer } => {
                self.witnesses.entry(peer).and_modify(|witness| witness.is_open = true);
                self.needs_request = true;
            }
            Event::OutboundFrame { peer, frame } => {
                if let Err(reason) = self.handle_frame(peer, frame) {
                    self.reject_link(peer, reason);
                }
            }
            Event::OutboundClosed { peer } => {
                _ = self.witnesses.entry(peer).and_modify(Witness::close_link)
            }
            Event::OutboundConnected { .. }
            | Event::InboundOpened { .. }
            | Event::InboundFrame { .. }
            | Event::InboundClosed { .. } => {}
        }
    }

    fn handle_frame(&mut self, peer: PeerId, frame: Bytes) -> Result<(), String> {
        let Some(witness) = self.witnesses.get_mut(&peer).filter(|witness| witness.is_open) else {
            return Ok(());
        };
        for reply in decode_frame(frame) {
            // A voter has not yet had the confirmed checkpoint and the proposal.
            self.needs_request |= witness.last_reply.is_none();
            witness
                .record_reply(reply.map_err(|error| error.to_string())?, self.next_reply_index)?;
            self.next_reply_index.0 += 1;
        }
        Ok(())
    }

    fn reject_link(&mut self, peer: PeerId, reason: String) {
        self.witnesses.entry(peer).and_modify(Witness::close_link);
        self.rejected_peers.push((peer, reason));
    }

    /// Makes the next challenge depend on a call that has arrived, and returns that request's index.
    pub(super) fn record_call(&mut self, connection_id: u64, id: &str) -> RequestIndex {
        self.call_hasher.update(connection_id.to_be_bytes());
        self.call_hasher.update([id.len() as u8]);
        self.call_hasher.update(id);
        self.next_request_index
    }

    pub(super) fn get_next_request_index(&self) -> RequestIndex {
        self.next_request_index
    }

    /// Returns the index of the request that has, or is about to get, the newest proposal.
    pub(super) fn get_current_request_index(&self) -> RequestIndex {
        RequestIndex(self.next_request_index.0.saturating_sub((!self.needs_request).into()))
    }

    pub(super) fn get_next_reply_index(&self) -> ReplyIndex {
        self.next_reply_index
    }

    /// Makes sure that the request `index`, or a later one, is sent.
    pub(super) fn require_request(&mut self, index: RequestIndex) {
        self.needs_request |= index >= self.next_request_index;
    }

    /// Yields the first and the last reply of the witness `id` to the requests from `index` on.
    pub(super) fn find_replies(
        &self,
        id: &WitnessId,
        index: RequestIndex,
    ) -> impl Iterator<Item = [&RecordedReply; 2]> {
        let witnesses = self.witnesses.values().filter(move |witness| witness.id == Some(*id));
        witnesses.filter_map(move |Witness { replies, .. }| {
            let first =
                replies.get(replies.partition_point(|reply| reply.request_index < index))?;
            Some([first, replies.back()?])
        })
    }

    /// Yields the latest reply on each open link.
    pub(super) fn iterate_replies(&self) -> impl Iterator<Item = &Reply> {
        self.witnesses.values().filter_map(|witness| witness.last_reply.as_ref())
    }

    /// Returns whether the witness `id` has a latest reply that satisfies `predicate`.
    pub(super) fn has_reply(&self, id: &WitnessId, predicate: impl Fn(&Reply) -> bool) -> bool {
        self.iterate_replies().any(|reply| reply.witness_id == *id && predicate(reply))
    }

    /// Yields the checkpoints that each witness is known to hold, or to hold a descendant of.
    pub(super) fn iterate_held(&self) -> impl Iterator<Item = (&WitnessId, &Checkpoint)> {
        self.witnesses.values().flat_map(|witness| {
            witness.last_reply.iter().flat_map(|reply| {
                let checkpoints = witness.held_proposal.iter().chain([&reply.checkpoint]);
                checkpoints.map(|checkpoint| (&reply.witness_id, checkpoint))
            })
        })
    }

    /// Returns the IDs of the configured witnesses that are connected, and the number of all configured ones.
    pub(super) fn list_configured_ids(&self) -> (BTreeSet<WitnessId>, usize) {
        let configured = || self.witnesses.values().filter(|witness| witness.is_configured);
        let replies = configured().filter_map(|witness| witness.last_reply.as_ref());
        (replies.map(|reply| reply.witness_id).collect(), configured().count())
    }

    /// Yields the ID under which `settings` last lists each configured witness that does not answer.
    pub(super) fn list_silent_voters(
        &self,
        settings: &Settings,
    ) -> impl Iterator<Item = WitnessId> {
        let voters = settings.witnesses.next.as_ref().unwrap_or(&settings.witnesses.current);
        let witnesses = self.witnesses.values();
        let silent =
            witnesses.filter(|witness| witness.is_configured && witness.last_reply.is_none());
        silent.filter_map(move |witness| {
            voters.iter().copied().find(|id| settings.addresses.get(id) == Some(&witness.address))
        })
    }

    /// Describes each witness, for an error message.
    pub(super) fn describe_witnesses(&self, voters: Option<&WitnessList>) -> String {
        let describe_witness = |witness: &Witness| {
            let state = match &witness.last_reply {
                None => "does not answer".into(),
                Some(reply) if voters.is_some_and(|voters| !voters.contains(&reply.witness_id)) => {
                    "is not among the store's witnesses, or has lost its state".into()
                }
                Some(reply) if witness.unanswered.is_empty() => {
                    format!("holds {}", reply.checkpoint)
                }
                Some(reply) => format!("held {}, and owes a reply", reply.checkpoint),
            };
            format!("{} {state}", witness.address.name)
        };
        Vec::from_iter(self.witnesses.values().map(describe_witness)).join(", ")
    }

    /// Opens and closes links, and sends the latest request. If a new one is needed, `create_request`
    /// returns it for the `voters`, with its proposal's checkpoint.
    pub(super) fn flush_links<M: StateMachine>(
        &mut self,
        now: Instant,
        store_name: &Arc<str>,
        voters: Option<&WitnessList>,
        create_request: impl FnOnce() -> (Advance, Option<Checkpoint>),
        actions: &mut Vec<Action<M>>,
    ) {
        let is_voter = |id: &WitnessId| voters.is_some_and(|voters| voters.contains(id));
        self.update_connections(now, is_voter, actions);
        if std::mem::take(&mut self.needs_request) {
            let index = self.next_request_index;
            self.next_request_index.0 += 1;
            self.call_hasher.update(index.0.to_be_bytes());
            let hash = self.call_hasher.clone().finalize();
            let (store_name, challenge) = (store_name.clone(), std::array::from_fn(|i| hash[i]));
            let (request, proposal) = create_request();
            let origin = request.origin;
            let query =
                Advance { store_name: store_name.clone(), challenge, origin, ..Advance::default() };
            self.current = Some(CurrentRequest {
                request: IssuedRequest { index, challenge, proposal },
                voter_frame: encode_frame([Advance { store_name, challenge, ..request }]),
                query,
            });
        }
        let Some(current) = &self.current else { return };
        for (&peer, witness) in &mut self.witnesses {
            if !witness.is_open
                || witness.unanswered.len() >= MAX_UNANSWERED_COUNT
                || witness.last_sent_index.replace(current.request.index)
                    == Some(current.request.index)
            {
                continue;
            }
            let (mut request, mut frame) = (current.request.clone(), current.voter_frame.clone());
            if !witness.last_reply.as_ref().is_some_and(|reply| is_voter(&reply.witness_id)) {
                (request.proposal, frame) = (None, encode_frame([current.query.clone()]));
            }
            witness.unanswered.push_back((request, now));
            actions.push(Action::SendOutbound { peer, frame });
        }
    }

    fn update_connections<M: StateMachine>(
        &mut self,
        now: Instant,
        is_voter: impl Fn(&WitnessId) -> bool,
        actions: &mut Vec<Action<M>>,
    ) {
        for peer in self.unconnected_peers.drain(..) {
            let StoreWitnessAddress { name, address } = self.witnesses[&peer].address.clone();
            actions.push(Action::Connect { peer, name, address });
        }
        for (&peer, witness) in &mut self.witnesses {
            if witness.get_reply_deadline().is_some_and(|deadline| deadline <= now) {
                witness.close_link();
                self.rejected_peers.push((peer, format!("no reply within {REPLY_TIMEOUT:?}")));
            }
        }
        let rejected_peers = self.rejected_peers.drain(..);
        actions.extend(rejected_peers.map(|(peer, reason)| Action::ResetOutbound { peer, reason }));
        let moved_ids = self
            .witnesses
            .values()
            .any(|witness| !witness.is_configured)
            .then(|| self.list_configured_ids().0);
        let is_obsolete = |_: &PeerId, witness: &mut Witness| {
            let is_needed =
                |id| is_voter(&id) && moved_ids.as_ref().is_none_or(|ids| !ids.contains(&id));
            !witness.is_configured && !witness.id.is_some_and(is_needed)
        };
        let obsolete = self.witnesses.extract_if(.., is_obsolete);
        actions.extend(obsolete.map(|(peer, _)| Action::Disconnect { peer }));
    }

    /// Cuts short the backoff of every closed link.
    pub(super) fn redial_witnesses<M: StateMachine>(&self, actions: &mut Vec<Action<M>>) {
        let closed = self.witnesses.iter().filter(|(_, witness)| !witness.is_open);
        actions.extend(closed.map(|(&peer, _)| Action::Redial { peer }));
    }

    pub(super) fn get_next_timeout(&self) -> Option<Instant> {
        self.witnesses.values().filter_map(Witness::get_reply_deadline).min()
    }

    pub(super) fn collect_metrics(&self, voters: Option<&WitnessList>, metrics: &mut Vec<Metric>) {
        for Witness { address, last_reply, .. } in self.witnesses.values() {
            let help = "1 if the store witness answers, and the store lists it.";
            let is_up = (last_reply.as_ref().zip(voters))
                .is_some_and(|(reply, voters)| voters.contains(&reply.witness_id));
            let metric = Metric::new("store_witness_up", help, is_up.into());
            metrics.push(
                metric.with_label("witness", &address.name).with_label("address", &address.address),
            );
        }
    }
}
