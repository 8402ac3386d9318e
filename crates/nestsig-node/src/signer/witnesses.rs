//! Chooses the witness whose incarnation issues nonces.
//!
//! Every witness holds one incarnation of the signer, and one of them is *active*. When that witness
//! is late, the first other one to answer a probe takes over. The previous incarnation keeps its
//! reserved nonces and its chain, so it signs again when its witness answers, and that answer also
//! reveals a rollback. See `journal/witness-failover.md`.
//!
//! If no witness answers, the signer withdraws its pooled nonces and issues no more. Heads are also compared whenever a
//! link opens, so a rollback is reported even after a failover, unless nothing was signed since the snapshot or that
//! witness has restarted.
//!
//! | `cause` in `nestsig_signer_nonce_erasures_total` | Event | Nonces erased |
//! |---|---|---|
//! | `failover` | Another witness took over. | The pooled ones |
//! | `unknown_incarnation` | The witness restarted. | All of its incarnation |
//! | `local_witness` | The witness now runs on the signer's host. | All of its incarnation |
//! | `witness_removed` | A reload removed or renamed the witness. A new address erases nothing. | All of its incarnation |
//! | `restore` | The signer has resumed as another process. | All |
//! | `conflict` | The signer was rolled back or cloned. | All |
//!
//! `nestsig_signer_lost_reservations_total` counts the reservations among them.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use nestsig_signer_core::{
    Chain, Extension, Incarnation, IncarnationId, NonceSource, ReleasedSignature, Token,
    UnreleasedBatch,
};
use nestsig_wire::decode_frame;
use nestsig_wire::machine::{Action, Metric, PeerId};

use super::Signer;
use super::freeze::{FreezeState, ReplicaState, StateChange};
use super::signing::SigningTask;
use super::witness_peer::{
    ErasureCause, MIN_FAILOVER_TIMEOUT, MIN_STALL_TIMEOUT, ReleasedTasks, WitnessAddress,
    WitnessPeer,
};
use crate::witness::{FreezeId, HostId, RecordStatus, SettingsState};

/// The nonces that can no longer sign.
pub(super) struct Erasure {
    pub incarnation_id: IncarnationId,
    pub cause: ErasureCause,
    pub was_active: bool,
    pub witness_name: Arc<str>,
}

impl Erasure {
    pub(super) fn covers_nonce(&self, incarnation_id: IncarnationId, is_reserved: bool) -> bool {
        incarnation_id == self.incarnation_id
            && !(is_reserved && self.cause == ErasureCause::Failover)
    }
}

/// What the signer must do next.
pub(super) enum WitnessOutcome {
    /// Withdraw the pooled nonces, because no witness answers.
    Stalled,
    /// Erase these nonces.
    Erased(Erasure),
    /// Fail these requests, whose partial signatures are erased.
    Withdrawn(Vec<SigningTask>),
    /// Start issuing nonces.
    Activated { token: Token, witness_name: Arc<str> },
}

#[derive(Default)]
pub(super) struct Witnesses {
    peers: BTreeMap<PeerId, WitnessPeer>,
    peer_count: u32,
    forbidden_host_id: Option<HostId>,
    /// The first in the configuration, at which a new member of the table of bindings starts.
    first_address: Option<WitnessAddress>,
    active_id: Option<PeerId>,
    /// Whether the active witness is overdue, so that the others are asked to take over.
    is_probing: bool,
    is_stalled: bool,
    conflict_count: u64,
    freeze: FreezeState,
    released_tasks: ReleasedTasks,
    outcomes: VecDeque<WitnessOutcome>,
    link_actions: Vec<Action<Signer>>,
}

impl Witnesses {
    pub(super) fn new(forbidden_host_id: Option<HostId>) -> Self {
        Self { forbidden_host_id, ..Self::default() }
    }

    /// Dials the new addresses, and ends the incarnations at the witnesses that `addresses` lacks.
    ///
    /// A witness with a new address or pin keeps its incarnation, as in any reconnection.
    pub(super) fn configure(&mut self, mut addresses: Vec<WitnessAddress>) {
        self.first_address = addresses.first().cloned();
        // Witnesses may share a name, so all closer matches are assigned first.
        let predicates: [fn(&WitnessAddress, &WitnessAddress) -> bool; 4] = [
            |old, new| old == new,
            |old, new| old.name == new.name && old.pin == new.pin,
            |old, new| old.name == new.name && old.address == new.address,
            |old, new| old.name == new.name,
        ];
        let mut matches = BTreeMap::from_iter(self.peers.keys().map(|&id| (id, None)));
        for is_match in predicates {
            for (id, new_address) in matches.iter_mut().filter(|(_, new)| new.is_none()) {
                let old = self.peers[id].address();
                *new_address = addresses.extract_if(.., |new| is_match(old, new)).next();
            }
        }
        matches.retain(|id, new_address| new_address.as_ref() != Some(self.peers[id].address()));
        for (id, new_address) in matches {
            self.link_actions.push(Action::Disconnect { peer: id });
            if new_address.is_none() {
                self.erase_nonces(id, ErasureCause::WitnessRemoved);
            }
            if let Some((mut peer, address)) = self.peers.remove(&id).zip(new_address) {
                peer.set_address(address);
                let new_id = self.dial_peer(peer);
                if self.active_id == Some(id) {
                    self.active_id = Some(new_id);
                }
            }
        }
        for address in addresses {
            self.dial_peer(WitnessPeer::new(address, self.forbidden_host_id));
        }
    }

    pub(super) fn load_replica(&mut self, replica: ReplicaState) {
        self.freeze = FreezeState::new(replica);
    }

    pub(super) fn set_settings_digest(&mut self, digest: [u8; 32]) {
        self.freeze.set_settings_digest(digest);
    }

    /// Makes the freeze `id`, or without one lifts those that this process knows of.
    pub(super) fn set_freeze(&mut self, id: Option<FreezeId>) {
        match id {
            Some(id) => self.freeze.freeze(id),
            None => self.freeze.unfreeze(),
        }
        self.peers.values_mut().for_each(|peer| peer.record.queue_freeze(id));
    }

    pub(super) fn get_freeze_state(&self) -> &FreezeState {
        &self.freeze
    }

    pub(super) fn drain_state_changes(&mut self) -> impl Iterator<Item = StateChange> {
        self.freeze.drain_changes()
    }

    pub(super) fn iter_saved_statuses(&self) -> impl Iterator<Item = (&str, Option<RecordStatus>)> {
        (self.peers.values())
            .map(|peer| (&*peer.address().name, self.freeze.get_saved_status(&peer.record)))
    }

    /// Erases the unreleased signatures under pooled nonces, and returns their requests.
    pub(super) fn withdraw_pooled_tasks(&mut self) -> Vec<SigningTask> {
        self.peers
            .values_mut()
            .flat_map(|peer| peer.withdraw_tasks(|task| !task.request.is_reserved()))
            .collect()
    }

    /// Returns the incarnation for new nonces, or `None` while its witness is stalled or the replica is outdated.
    pub(super) fn get_issuing_incarnation(&self) -> Option<Incarnation> {
        let is_issuing = !self.is_stalled && !self.freeze.stops_only_itself();
        self.get_active().filter(|_| is_issuing)?.get_incarnation()
    }

    /// Returns the incarnation `id`, unless it has ended.
    pub(super) fn get_incarnation(&self, id: IncarnationId) -> Option<Incarnation> {
        self.find_holder(id)?.get_incarnation()
    }

    /// Returns whether the incarnation `id` can sign now.
    pub(super) fn is_responsive(&self, now: Instant, id: IncarnationId) -> bool {
        self.find_holder(id).is_some_and(|peer| peer.is_responsive(now, MIN_STALL_TIMEOUT))
    }

    /// Returns whether the witness of the incarnation `id` would acknowledge an extension now.
    pub(super) fn can_extend(&self, now: Instant, id: IncarnationId) -> bool {
        self.is_responsive(now, id)
            && self.find_holder(id).is_some_and(|peer| peer.may_extend(&self.freeze))
    }

    /// Returns when the incarnation `id` stops being responsive, unless its witness answers.
    pub(super) fn get_stall_time(&self, id: IncarnationId) -> Option<Instant> {
        self.find_holder(id)?.get_acknowledgement_deadline(MIN_STALL_TIMEOUT)
    }

    /// Returns the chain of the incarnation `id`, unless it has ended.
    pub(super) fn get_chain(&self, id: IncarnationId) -> Option<&Chain<SigningTask>> {
        self.find_holder(id)?.get_chain()
    }

    pub(super) fn get_first_chain(&self) -> Option<&Chain<SigningTask>> {
        self.peers
            .values()
            .find(|peer| Some(peer.address()) == self.first_address.as_ref())?
            .get_chain()
    }

    /// Sends the extension that `append` makes to the chain of the incarnation `id`, and returns whether it has made one.
    pub(super) fn extend_chain(
        &mut self,
        now: Instant,
        id: IncarnationId,
        append: impl FnOnce(&mut Chain<SigningTask>) -> Option<Extension>,
    ) -> bool {
        (self.peers.values_mut())
            .find(|peer| peer.get_incarnation().is_some_and(|held| held.id() == id))
            .is_some_and(|peer| peer.extend_chain(now, &self.freeze, append))
    }

    /// Returns whether there is an active incarnation and its witness is connected.
    pub(super) fn is_ready(&self) -> bool {
        self.get_active().is_some_and(WitnessPeer::is_synchronized)
    }

    pub(super) fn has_pending_batches(&self) -> bool {
        self.get_active().is_some_and(WitnessPeer::has_pending_batches)
    }

    pub(super) fn get_next_timeout(&self) -> Option<Instant> {
        let issuing = self.get_active().filter(|_| !self.is_stalled);
        let min_timeout = if self.is_probing { MIN_STALL_TIMEOUT } else { MIN_FAILOVER_TIMEOUT };
        let deadline = issuing.and_then(|peer| peer.get_acknowledgement_deadline(min_timeout));
        self.peers.values().filter_map(WitnessPeer::get_next_timeout).chain(deadline).min()
    }

    pub(super) fn pop_outcome(&mut self) -> Option<WitnessOutcome> {
        self.outcomes.pop_front()
    }

    pub(super) fn drain_released_tasks(
        &mut self,
    ) -> impl Iterator<Item = (SigningTask, ReleasedSignature)> {
        self.released_tasks.drain(..)
    }

    /// Extends the chain of the batch's incarnation, or withdraws the batch if that has ended.
    pub(super) fn submit_batch(
        &mut self,
        now: Instant,
        mut batch: UnreleasedBatch<SigningTask>,
        has_pooled_nonces: bool,
    ) {
        for (&id, peer) in &mut self.peers {
            match peer.submit_batch(now, batch, &self.freeze) {
                Err(returned) => batch = returned,
                // A job held these nonces during a failover.
                Ok(()) if has_pooled_nonces && self.active_id != Some(id) => {
                    let tasks = peer.withdraw_tasks(|task| !task.request.is_reserved());
                    return self.outcomes.push_back(WitnessOutcome::Withdrawn(tasks));
                }
                Ok(()) => return,
            }
        }
        self.outcomes.push_back(WitnessOutcome::Withdrawn(batch.into_requests().collect()));
    }

    pub(super) fn set_connected(&mut self, id: PeerId, is_connected: bool) {
        if let Some(peer) = self.peers.get_mut(&id) {
            peer.set_connected(is_connected);
        }
    }

    pub(super) fn handle_frame(
        &mut self,
        now: Instant,
        id: PeerId,
        frame: Bytes,
        source: &mut NonceSource,
    ) {
        for reply in decode_frame(frame) {
            let Some(peer) = self.peers.get_mut(&id) else { return };
            match reply.map(|reply| {
                peer.handle_reply(now, reply, source, &mut self.released_tasks, &mut self.freeze)
            }) {
                Ok(Ok(())) => {}
                // Another copy of this process has the nonces of the other incarnations too.
                Ok(Err(ErasureCause::Conflict)) => {
                    let witness_name = &*peer.address().name;
                    tracing::error!(witness_name, "this signer was rolled back or cloned");
                    self.conflict_count += 1;
                    self.end_incarnations(ErasureCause::Conflict);
                }
                Ok(Err(ErasureCause::LocalWitness)) => {
                    tracing::error!(
                        witness_name = &*peer.address().name,
                        "refusing a witness on this signer's own host, where one restore of both can leak the \
                         key: move it to another host, or set node.test_cluster in a cluster without funds"
                    );
                    self.erase_nonces(id, ErasureCause::LocalWitness);
                }
                Ok(Err(cause)) => self.erase_nonces(id, cause),
                Err(error) => self
                    .link_actions
                    .push(Action::ResetOutbound { peer: id, reason: error.to_string() }),
            }
        }
    }

    /// Erases all nonces and unreleased signatures, which another copy of this process may have too.
    pub(super) fn end_incarnations(&mut self, cause: ErasureCause) {
        for id in Vec::from_iter(self.peers.keys().copied()) {
            self.erase_nonces(id, cause);
        }
    }

    /// Fires timeouts, changes the active incarnation if necessary, and sends the queued requests.
    ///
    /// The change waits for this call because, after this process was paused, the overdue
    /// acknowledgement may be among the same inputs as the answer to a probe.
    pub(super) fn advance(&mut self, now: Instant, actions: &mut Vec<Action<Signer>>) {
        let mut candidate_id = None;
        for (&id, peer) in &mut self.peers {
            if peer.take_probe_answer() && peer.is_responsive(now, MIN_FAILOVER_TIMEOUT) {
                candidate_id.get_or_insert(id);
            }
            let expired = peer.expire_tasks(now);
            if !expired.is_empty() {
                self.outcomes.push_back(WitnessOutcome::Withdrawn(expired));
            }
        }
        let [needs_witness, is_long_overdue] = [MIN_FAILOVER_TIMEOUT, MIN_STALL_TIMEOUT]
            .map(|timeout| !self.get_active().is_some_and(|peer| peer.is_responsive(now, timeout)));
        self.is_probing = needs_witness && candidate_id.is_none();
        let is_stalled = self.is_probing && is_long_overdue;
        if !std::mem::replace(&mut self.is_stalled, is_stalled) && is_stalled {
            self.outcomes.push_back(WitnessOutcome::Stalled);
        }
        if let Some(id) = candidate_id.filter(|_| needs_witness) {
            self.activate_peer(id);
        }
        actions.append(&mut self.link_actions);
        for (&id, peer) in &mut self.peers {
            if self.is_probing && self.active_id != Some(id) {
                peer.send_probe(now, &self.freeze);
            }
            peer.flush_link(now, id, &self.freeze, actions);
        }
    }

    pub(super) fn conflict_count(&self) -> u64 {
        self.conflict_count
    }

    pub(super) fn collect_metrics(&self, metrics: &mut Vec<Metric>) {
        for (&id, peer) in &self.peers {
            let write_count = peer.record.write_count() as f64;
            let help = "Settings and freezes that the witness has answered for this process";
            let metric = Metric::new("signer_witness_settings_writes_total", help, write_count);
            metrics.push(metric.with_label("witness", &peer.address().name));
            let is_saved = self.freeze.get_saved_status(&peer.record).is_some_and(|status| {
                matches!(status.settings, SettingsState::Current(_))
                    && status.freeze_id.is_some() == self.freeze.is_frozen()
            });
            let gauges = [
                (
                    "signer_witness_connected",
                    "Whether the witness's link is open",
                    peer.is_connected(),
                ),
                (
                    "signer_witness_local",
                    "Whether the witness is refused for running on this signer's host",
                    peer.is_local(),
                ),
                (
                    "signer_witness_settings_saved",
                    "Whether the witness has the current settings and freeze on its disk",
                    is_saved,
                ),
                (
                    "signer_witness_active",
                    "Whether new nonces depend on the witness",
                    self.active_id == Some(id),
                ),
            ];
            metrics.extend(gauges.map(|(name, help, value)| {
                Metric::new(name, help, value.into()).with_label("witness", &peer.address().name)
            }));
        }
    }

    /// Inserts `peer` under a new ID, so that no event of a previous link reaches it.
    fn dial_peer(&mut self, peer: WitnessPeer) -> PeerId {
        let (id, WitnessAddress { name, address, .. }) =
            (PeerId(self.peer_count), peer.address().clone());
        self.peer_count += 1;
        self.peers.insert(id, peer);
        self.link_actions.push(Action::Connect { peer: id, name, address });
        id
    }

    fn get_active(&self) -> Option<&WitnessPeer> {
        self.peers.get(&self.active_id?)
    }

    fn find_holder(&self, id: IncarnationId) -> Option<&WitnessPeer> {
        self.peers.values().find(|peer| peer.get_incarnation().is_some_and(|held| held.id() == id))
    }

    fn activate_peer(&mut self, id: PeerId) {
        if let Some(previous_id) = self.active_id {
            self.erase_nonces(previous_id, ErasureCause::Failover);
        }
        self.active_id = Some(id);
        let peer = &self.peers[&id];
        self.outcomes.extend(peer.get_incarnation().map(|incarnation| WitnessOutcome::Activated {
            token: incarnation.token(),
            witness_name: peer.address().name.clone(),
        }));
    }

    fn erase_nonces(&mut self, id: PeerId, cause: ErasureCause) {
        let Some(peer) = self.peers.get_mut(&id) else { return };
        let Some(incarnation_id) = peer.get_incarnation().map(|held| held.id()) else { return };
        let was_active = self.active_id.take_if(|active_id| *active_id == id).is_some();
        let erasure = Erasure {
            incarnation_id,
            cause,
            was_active,
            witness_name: peer.address().name.clone(),
        };
        let tasks = peer.withdraw_tasks(|task| {
            erasure.covers_nonce(incarnation_id, task.request.is_reserved())
        });
        if cause != ErasureCause::Failover {
            peer.end_incarnation();
        }
        self.outcomes.extend([WitnessOutcome::Erased(erasure), WitnessOutcome::Withdrawn(tasks)]);
    }
}
