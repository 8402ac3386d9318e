//! Runs the core's [`BindingTable`], with which three replicas share their reserved nonces.
//!
//! This module passes the table's frames between its witness and the [`links`], and [`reservations`] connects its
//! entries with the parents' requests. No mistake here can make a nonce sign twice. See `journal/replicated-nonces.md`.

mod links;
mod reservations;
mod status;
mod witness_change;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use nestsig_signer_core::hash::hash_parts;
use nestsig_signer_core::table::{
    BindingFailure, BindingTable, EndCause, REPLICA_COUNT, TableOutput,
};
use nestsig_signer_core::{IncarnationId, SigningKey, UnboundSignature};
use nestsig_wire::machine::{Action, Event, Metric};
use nestsig_wire::report::Reason;

pub use self::links::is_replica_peer;
use self::links::{PeerRequest, ReplicaLinks};
use self::reservations::SharedReservations;
use self::status::Status;
use self::witness_change::count_set_flags;
use super::Signer;
use super::signing::SigningTask;

/// While this many wait for the witness, further changes gather for the next one.
const MAX_PENDING_CHECKPOINTS: usize = 4;
/// No request waits for a closed entry, so it shares a checkpoint with any other change within this time.
const MAX_CLOSING_DELAY: Duration = Duration::from_millis(20);
/// The pause between two steps in which the parents' side catches up with a join.
const READ_INTERVAL: Duration = Duration::from_micros(100);
/// The least time between two starts of a member. It doubles until one joins, since two processes can outrank each other.
const MIN_START_INTERVAL: Duration = Duration::from_millis(10);
const MAX_START_INTERVAL: Duration = Duration::from_secs(2);

/// Which of a signer's three replicas this is.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ReplicationSettings {
    /// From 0 to 2.
    pub index: u8,
    /// Of the other two, in the order of their indexes.
    pub peer_addresses: [Arc<str>; 2],
    /// The Unix time, which identifies this process, and by which it outranks earlier ones. A wrong one costs no safety.
    pub start_time: Duration,
}

/// The state of a replica's table.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TableStatus {
    /// Whether it has the whole table.
    pub is_joined: bool,
    /// Whether the table's witness acknowledges its changes.
    pub has_witness: bool,
    /// Whether the table's witness is no longer the first.
    pub has_former_witness: bool,
    /// The peers that have the same table and their witnesses, and answer.
    pub responsive_peer_count: usize,
    /// The reservations in the table.
    pub entry_count: usize,
    /// The reservations that only this process holds.
    pub local_reservation_count: usize,
}

impl TableStatus {
    /// Returns why this replica cannot sign with a shared nonce, if it cannot.
    pub(super) fn describe_failure(&self) -> Option<&'static str> {
        let failures = [
            (!self.has_witness, "serves ordinary sessions; its first witness does not answer"),
            (!self.is_joined, "serves ordinary sessions; has not joined the other replicas' table"),
            (self.responsive_peer_count == 0, "serves ordinary sessions; no other replica answers"),
            (
                self.has_former_witness,
                "serves all sessions; its table moves to its first witness once that answers, and both other replicas are \
                 uncordoned members",
            ),
        ];
        failures.into_iter().find_map(|(has_failed, text)| has_failed.then_some(text))
    }
}

pub(super) struct Replication {
    index: u8,
    table: BindingTable<SigningTask>,
    links: ReplicaLinks,
    reservations: SharedReservations,
    /// Whether the parents' side has had every entry of the table.
    is_joined: bool,
    has_witness: bool,
    responsive_peers: [bool; REPLICA_COUNT],
    /// Since when it cannot share a reservation.
    unavailable_at: Option<Instant>,
    /// Since when it has told its peers that it intends to rejoin through another witness.
    witness_change_announced_at: Option<Instant>,
    /// No member starts before this time.
    start_at: Option<Instant>,
    start_interval: Duration,
    /// When changes that no request waits for are sent.
    checkpoint_at: Option<Instant>,
    /// The next of all times at which `advance` has work.
    wake_at: Option<Instant>,
    end_counts: BTreeMap<&'static str, u64>,
}

impl Replication {
    /// # Panics
    ///
    /// If the index exceeds 2.
    pub(super) fn new(name: Arc<str>, key: SigningKey, settings: ReplicationSettings) -> Self {
        let ReplicationSettings { index, peer_addresses, start_time } = settings;
        let digest =
            hash_parts("nestsig/replica-process-id", &[&start_time.as_nanos().to_be_bytes()]);
        let mut links = ReplicaLinks::new(name, index, std::array::from_fn(|index| digest[index]));
        links.set_addresses(peer_addresses);
        Self {
            index,
            table: BindingTable::new(key, index, start_time.as_millis() as u64)
                .expect("a replica's index is at most 2"),
            links,
            reservations: SharedReservations::default(),
            is_joined: false,
            has_witness: false,
            responsive_peers: [false; _],
            unavailable_at: None,
            witness_change_announced_at: None,
            start_at: None,
            start_interval: MIN_START_INTERVAL,
            checkpoint_at: None,
            wake_at: None,
            end_counts: BTreeMap::new(),
        }
    }

    pub(super) fn has_responsive_peer(&self) -> bool {
        self.responsive_peers.contains(&true)
    }

    /// Returns whether a new entry or binding can be confirmed.
    fn is_available(&self) -> bool {
        self.is_joined && self.has_witness && self.has_responsive_peer()
    }

    fn create_status(&self) -> Option<Status> {
        let (table_id, members) = (self.table.get_table_id()?, *self.table.members());
        Some(Status { index: self.index, table_id, members })
    }

    /// Consumes `event` if it concerns a link between replicas, and otherwise returns it.
    fn handle_event(&mut self, event: Event) -> Option<Event> {
        match event {
            Event::InboundOpened { link, ref peer_name }
                if self.links.accept_link(link, peer_name) => {}
            Event::InboundClosed { link } if self.links.has_link(link) => {
                self.links.remove_link(link)
            }
            Event::InboundFrame { link, frame } if self.links.has_link(link) => {
                match PeerRequest::decode(frame) {
                    Some(PeerRequest::Ping) => self.links.send_status(link, true),
                    Some(PeerRequest::Table(bytes)) => {
                        if let Err(error) = self.table.handle_frame(&bytes) {
                            self.links.close_link(link, error.to_string());
                        }
                    }
                    None => self.links.close_link(link, "expected a ping or a table frame".into()),
                }
            }
            Event::OutboundOpened { peer } if is_replica_peer(peer) => {
                self.links.set_connected(peer, true)
            }
            Event::OutboundClosed { peer } if is_replica_peer(peer) => {
                self.links.set_connected(peer, false);
            }
            Event::OutboundFrame { peer, frame } if is_replica_peer(peer) => {
                self.links.handle_status(peer, &frame)
            }
            event => return Some(event),
        }
        None
    }

    /// Returns the peers whose transfers go on, if a checkpoint is due.
    fn plan_checkpoint(&mut self, now: Instant) -> Option<Vec<u8>> {
        let counts = self.table.get_counts();
        self.checkpoint_at = (counts.unsent_count > 0)
            .then(|| self.checkpoint_at.unwrap_or(now + MAX_CLOSING_DELAY));
        if counts.checkpoint_count >= MAX_PENDING_CHECKPOINTS {
            return None;
        }
        let peers = self.links.iter_uncongested_peers();
        let peers = Vec::from_iter(peers.filter(|peer| self.table.has_transfer(*peer)));
        let is_due = counts.has_urgent_change || self.checkpoint_at.is_some_and(|time| time <= now);
        (is_due || !peers.is_empty()).then_some(peers)
    }
}

impl Signer {
    /// Replaces [`ReplicationSettings::peer_addresses`], if the signer is replicated.
    pub fn set_peer_addresses(&mut self, addresses: [Arc<str>; 2]) {
        if let Some(replication) = &mut self.replication {
            replication.links.set_addresses(addresses);
        }
    }

    /// Returns the state of the table, if the signer is replicated.
    pub fn get_table_status(&self) -> Option<TableStatus> {
        let replication = self.replication.as_ref()?;
        let first_id = self.witnesses.get_first_chain().map(|chain| chain.incarnation().id());
        let incarnation_id = replication.table.get_incarnation_id();
        Some(TableStatus {
            has_former_witness: incarnation_id.is_some() && incarnation_id != first_id,
            is_joined: replication.is_joined,
            has_witness: replication.has_witness,
            responsive_peer_count: count_set_flags(replication.responsive_peers),
            entry_count: replication.table.get_counts().entry_count,
            local_reservation_count: self.parents.count_local_reservations(),
        })
    }

    /// Consumes `event` if it concerns a link between replicas, and otherwise returns it.
    pub(super) fn handle_replica_event(&mut self, now: Instant, event: Event) -> Option<Event> {
        let Some(replication) = &mut self.replication else { return Some(event) };
        let other_event = replication.handle_event(event);
        if other_event.is_none() {
            self.take_table_outputs(now);
            self.update_table_status(now);
        }
        other_event
    }

    pub(super) fn bind_signatures(&mut self, signatures: Vec<UnboundSignature<SigningTask>>) {
        if let Some(replication) = &mut self.replication {
            signatures
                .into_iter()
                .for_each(|signature| replication.table.bind_signature(signature));
        }
    }

    /// Drops the table if it depends on `incarnation_id`, which has ended.
    pub(super) fn end_table_incarnation(&mut self, now: Instant, incarnation_id: IncarnationId) {
        if let Some(replication) = &mut self.replication {
            replication.table.end_incarnation(incarnation_id);
            self.take_table_outputs(now);
        }
    }

    /// Starts a member if there is none, and passes the due checkpoints to its witness.
    pub(super) fn create_checkpoints(&mut self, now: Instant) {
        self.take_table_outputs(now);
        self.change_table_witness(now);
        let Some(replication) = &mut self.replication else { return };
        if replication.table.get_incarnation_id().is_none()
            && replication.start_at <= Some(now)
            && let Some(chain) = self.witnesses.get_first_chain()
        {
            replication.table.start_member(chain, &mut self.source);
            replication.start_at = Some(now + replication.start_interval);
            replication.start_interval = (2 * replication.start_interval).min(MAX_START_INTERVAL);
        }
        self.update_table_status(now);
        self.resume_early_commits(now);
        let Some(replication) = &mut self.replication else { return };
        while let Some(id) = replication.table.get_incarnation_id()
            && let Some(peers) = replication.plan_checkpoint(now)
            && (self.witnesses)
                .extend_chain(now, id, |chain| replication.table.create_checkpoint(chain, &peers))
        {
            replication.links.send_pings(now, &peers);
        }
        self.take_table_outputs(now);
    }

    /// Sends the queued frames, and notes when the table needs the next `advance`.
    pub(super) fn flush_replica_links(&mut self, now: Instant, actions: &mut Vec<Action<Self>>) {
        let Some(replication) = &mut self.replication else { return };
        actions.extend(replication.links.drain_actions());
        let times = [
            replication.links.get_next_timeout(now),
            replication.checkpoint_at,
            replication.reservations.is_behind.then(|| now + READ_INTERVAL),
            match replication.table.get_incarnation_id() {
                Some(id) => self.witnesses.get_stall_time(id),
                None => replication.start_at,
            },
        ];
        replication.wake_at = times.into_iter().flatten().filter(|time| now < *time).min();
    }

    /// Executes what the table has decided, also on the witness's latest acknowledgement.
    pub(super) fn take_table_outputs(&mut self, now: Instant) {
        self.close_ended_entries();
        let Some(Replication { table, .. }) = self.replication.as_deref_mut() else { return };
        if let Some(chain) = table.get_incarnation_id().and_then(|id| self.witnesses.get_chain(id))
        {
            table.release_checkpoints(chain);
        }
        while let Some(replication) = &mut self.replication
            && let Some(output) = replication.table.pop_output()
        {
            match output {
                TableOutput::Frame { peer, bytes } => {
                    replication.links.send_table_frame(now, peer, &bytes)
                }
                TableOutput::Signed(task, signature) => {
                    self.release_signature(now, task, signature)
                }
                TableOutput::Failed(task, failure) => {
                    let reason = match failure {
                        BindingFailure::Conflict => Reason::Conflict,
                        BindingFailure::Unavailable => Reason::NonceLost,
                    };
                    self.replies.fail_task(&mut self.parents, task, reason)
                }
                TableOutput::Joined => replication.start_interval = MIN_START_INTERVAL,
                TableOutput::Ended(cause) => self.handle_member_end(now, cause),
            }
        }
        self.read_changed_slots(now);
    }

    fn handle_member_end(&mut self, now: Instant, cause: EndCause) {
        let entry_count = self.remove_shared_reservations();
        let Some(replication) = &mut self.replication else { return };
        replication.responsive_peers = [false; _];
        let name = match cause {
            EndCause::IncarnationEnded => "incarnation_ended",
            EndCause::Outranked => "outranked",
            EndCause::Abandoned => "abandoned",
        };
        if std::mem::take(&mut replication.is_joined) {
            tracing::warn!(signer = %self.name, cause = name, entry_count, "dropping the table of bindings");
            *replication.end_counts.entry(name).or_default() += 1;
        }
        if cause == EndCause::Abandoned {
            self.lost_reservation_count += entry_count as u64;
        }
        if entry_count > 0 {
            self.parents.send_notice(now, true);
        }
    }

    /// Determines whether the witness and the peers answer, and tells the parents.
    fn update_table_status(&mut self, now: Instant) {
        let Some(replication) = &mut self.replication else { return };
        let incarnation_id = replication.table.get_incarnation_id();
        replication.has_witness =
            incarnation_id.is_some_and(|id| self.witnesses.can_extend(now, id));
        let status = replication.create_status();
        for index in replication.links.update_recipients() {
            replication.table.restart_transfer(index);
        }
        replication.links.publish_status(
            now,
            status.filter(|_| replication.has_witness),
            replication.witness_change_announced_at.is_some(),
            self.is_cordoned || self.is_shutting_down,
        );
        replication.responsive_peers =
            status.map_or([false; _], |own| replication.links.find_responsive_peers(now, &own));
        self.parents.set_responsive_peers(now, replication.responsive_peers);
        self.parents.set_sharing(now, replication.is_available());
        if replication.is_available() {
            replication.unavailable_at = None;
        } else {
            replication.unavailable_at.get_or_insert(now);
        }
        self.fail_pending_commits(now);
    }

    pub(super) fn collect_table_metrics(&self, metrics: &mut Vec<Metric>) {
        let Some((replication, status)) = self.replication.as_ref().zip(self.get_table_status())
        else {
            return;
        };
        let member_count =
            usize::from(status.is_joined && status.has_witness) + status.responsive_peer_count;
        let samples = [
            (
                "signer_table_members",
                "Replicas that can confirm a binding, this one included",
                member_count,
            ),
            (
                "signer_local_reservations",
                "Reservations outside the table, which a restart of this replica loses",
                status.local_reservation_count,
            ),
            ("signer_table_entries", "Reservations in the table of bindings", status.entry_count),
        ];
        metrics.extend(samples.map(|(name, help, count)| Metric::new(name, help, count as f64)));
        metrics.extend(replication.end_counts.iter().map(|(cause, &count)| {
            Metric::new(
                "signer_table_drops_total",
                "Times that this replica dropped its table",
                count as f64,
            )
            .with_label("cause", cause)
        }));
    }
}
