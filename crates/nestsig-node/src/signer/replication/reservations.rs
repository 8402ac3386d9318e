//! Opens an entry for each reservation, and gives the parents' side a nonce ID for every entry of the table.
//!
//! Cancellations, listings and quotas therefore treat a peer's reservation like this replica's own. Its nonce is derived
//! only when a parent asks for it.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use nestsig_signer_core::Nonce;
use nestsig_signer_core::table::EntryId;
use nestsig_wire::machine::{Action, start_batch_jobs};
use nestsig_wire::report::Reason;
use nestsig_wire::timers::Timers;

use super::Replication;
use crate::parents::{Query, Request};
use crate::signer::Signer;
use crate::signer::signing::Payload;

/// About 2 ms, for which a join delays the requests with pooled nonces.
const MAX_SLOTS_PER_READ: usize = 1024;
/// A parent needs less time than this to learn that the table is unavailable here. If it still asks for a reservation,
/// then no sibling can share one either, and it gets a local one.
const LOCAL_RESERVATION_DELAY: Duration = Duration::from_secs(1);
/// A replica that was cut off together with its parent is asked as soon as they return, before its own links reopen. So
/// each request waits this long for a peer. See `journal/operating-replicated-signers.md`.
const PEER_WAIT_DURATION: Duration = Duration::from_millis(500);

/// A commit request that waits for its nonce, and for the confirmation of its entry.
struct PendingCommit {
    request: Request,
    entry_id: EntryId,
    nonce: Option<Nonce>,
}

/// An entry whose nonce is needed for a fetch, or else for its commit request.
type Derivation = (EntryId, Option<Query>);

#[derive(Default)]
pub(super) struct SharedReservations {
    /// By slot.
    commits: BTreeMap<u32, PendingCommit>,
    commit_deadlines: Timers<u32>,
    derivations: Vec<Derivation>,
    /// The commit requests that wait for the table, which no peer seems to have, each with its time of local issue.
    early_commits: VecDeque<(Instant, Request)>,
    /// Whether the parents' side may lack an entry of the table.
    pub(super) is_behind: bool,
}

impl Replication {
    /// Returns whether a parent can get a reservation from a peer that is more likely to keep it.
    fn defers_to_peer(&self, now: Instant) -> bool {
        let is_recent =
            self.unavailable_at.is_some_and(|time| now < time + LOCAL_RESERVATION_DELAY);
        self.links.has_serving_peer() && (is_recent || !(self.is_joined && self.has_witness))
    }

    pub(in crate::signer) fn get_next_timeout(&self) -> Option<Instant> {
        let SharedReservations { commit_deadlines, early_commits, .. } = &self.reservations;
        let issue_time = early_commits.front().map(|(time, _)| *time);
        [commit_deadlines.get_next_timeout(), issue_time, self.wake_at].into_iter().flatten().min()
    }
}

impl SharedReservations {
    fn remove_commit(&mut self, slot: u32) -> Option<PendingCommit> {
        let commit = self.commits.remove(&slot)?;
        self.commit_deadlines.remove(commit.request.deadline, slot);
        Some(commit)
    }
}

impl Signer {
    /// Opens an entry for the reservation that `request` creates, or else gives it a local nonce.
    pub(in crate::signer) fn start_reservation(&mut self, now: Instant, request: Request) {
        let Some(replication) = &mut self.replication else {
            return self.generation.queue_commit(request);
        };
        // A fetch could not tell a second entry from the first.
        if self.parents.has_reservation(&request) {
            return self.parents.reject_request(request, Reason::NonceLost);
        }
        let entry_id = (self.parents.describe_reservation(&request))
            .filter(|_| replication.is_available())
            .and_then(|description| replication.table.open_entry(&description));
        if let Some(entry_id) = entry_id {
            let reservations = &mut replication.reservations;
            reservations.derivations.push((entry_id, None));
            reservations.commit_deadlines.insert(request.deadline, entry_id.slot());
            let commit = PendingCommit { request, entry_id, nonce: None };
            // The table reuses a slot as soon as a peer has closed its entry.
            if let Some(closed) = reservations.commits.insert(entry_id.slot(), commit) {
                self.parents.reject_request(closed.request, Reason::NonceLost);
            }
        } else if replication.defers_to_peer(now) {
            self.parents.reject_request(request, Reason::Unavailable)
        } else if let Some(unavailable_at) = replication.unavailable_at {
            let issue_at = (unavailable_at + LOCAL_RESERVATION_DELAY).max(now + PEER_WAIT_DURATION);
            replication.reservations.early_commits.push_back((issue_at, request));
            replication.links.redial_peers();
        } else {
            self.generation.queue_commit(request)
        }
    }

    /// Starts the reservations that have waited for the table, once a peer answers or they have waited enough.
    pub(super) fn resume_early_commits(&mut self, now: Instant) {
        while let Some(replication) = &mut self.replication
            && let has_peer =
                (replication.unavailable_at.is_none() || replication.defers_to_peer(now))
            && let Some((_, request)) = (replication.reservations.early_commits)
                .pop_front_if(|(issue_at, _)| has_peer || *issue_at <= now)
        {
            if request.deadline <= now {
                self.parents.drop_request(request)
            } else if has_peer {
                self.start_reservation(now, request)
            } else {
                self.generation.queue_commit(request)
            }
        }
    }

    /// Answers the fetch `query` once the nonce of `entry_id` is derived.
    pub(in crate::signer) fn queue_fetch(&mut self, entry_id: EntryId, query: Query) {
        if let Some(replication) = &mut self.replication {
            replication.reservations.derivations.push((entry_id, Some(query)));
        }
    }

    /// Returns whether a reservation that the parents' side lacks may still be in the table.
    pub(in crate::signer) fn may_lack_entries(&self) -> bool {
        (self.replication.as_ref()).is_some_and(|replication| {
            !replication.is_available() || replication.reservations.is_behind
        })
    }

    pub(in crate::signer) fn start_derivations(&mut self, actions: &mut Vec<Action<Self>>) {
        let Some(replication) = &mut self.replication else { return };
        let key = self.key.clone();
        let derive_nonces = move |derivations: &[Derivation]| {
            key.derive_nonces(&Vec::from_iter(derivations.iter().map(|(entry_id, _)| *entry_id)))
        };
        let derivations = &mut replication.reservations.derivations;
        start_batch_jobs(derivations, actions, derive_nonces, Self::finish_derivation);
    }

    fn finish_derivation(&mut self, now: Instant, derivation: Derivation, nonce: Option<Nonce>) {
        self.generation.nonce_count += 1;
        match (derivation, nonce) {
            ((_, Some(query)), None) => self.parents.reject_query(now, query, Reason::NonceLost),
            ((entry_id, Some(query)), Some(nonce)) => {
                if let Some(payload) = self.parents.get_queried_nonce_mut(&query)
                    && matches!(payload, Payload::Entry(id) if *id == entry_id)
                {
                    *payload = Payload::Nonce(nonce);
                }
                self.handle_fetch(now, query);
                // A fetch may have brought a signing request.
                self.take_parent_items(now);
            }
            ((entry_id, None), nonce) => {
                let commits =
                    self.replication.as_mut().map(|state| &mut state.reservations.commits);
                if let Some(commit) = commits.and_then(|commits| commits.get_mut(&entry_id.slot()))
                    && commit.entry_id == entry_id
                {
                    commit.nonce = nonce;
                    self.read_slot(now, entry_id.slot());
                }
            }
        }
    }

    /// Brings the parents' side up to date with the table, as far as one step may.
    pub(super) fn read_changed_slots(&mut self, now: Instant) {
        for _ in 0..MAX_SLOTS_PER_READ {
            match self.replication.as_mut().and_then(|state| state.table.pop_changed_slot()) {
                Some(slot) => self.read_slot(now, slot),
                None => break,
            }
        }
        let Some(replication) = &mut self.replication else { return };
        let counts = replication.table.get_counts();
        replication.reservations.is_behind = counts.has_changed_slots;
        if !(replication.is_joined || counts.has_changed_slots)
            && replication.table.get_table_id().is_some()
        {
            replication.is_joined = true;
            tracing::info!(signer = %self.name, entry_count = counts.entry_count, "joined the table of bindings");
            self.parents.request_relist(now);
        }
    }

    fn read_slot(&mut self, now: Instant, slot: u32) {
        let Some(replication) = self.replication.as_deref_mut() else { return };
        let entry = replication.table.get_live_entry(slot);
        let live_id = entry.as_ref().map(|entry| entry.id);
        if self.parents.get_entry_id(slot) != live_id {
            self.parents.remove_shared_nonce(slot);
        } else if live_id.is_some() {
            return;
        }
        let reservations = &mut replication.reservations;
        if let Some(commit) = reservations.commits.get(&slot) {
            let is_live = live_id == Some(commit.entry_id);
            let is_confirmed = entry.as_ref().is_some_and(|entry| entry.is_confirmed);
            if is_live && !(is_confirmed && commit.nonce.is_some()) {
                return;
            }
            match reservations.remove_commit(slot) {
                Some(PendingCommit { request, entry_id, nonce: Some(nonce) }) if is_live => {
                    let (contribution, value) = (*nonce.contribution(), Payload::Nonce(nonce));
                    return self.parents.issue_shared_nonce(
                        now,
                        request,
                        entry_id,
                        &contribution,
                        value,
                    );
                }
                Some(commit) => self.parents.reject_request(commit.request, Reason::NonceLost),
                None => {}
            }
        }
        if let Some(entry) = entry {
            let issuer =
                Some(entry.id.get_issuer_index()).filter(|index| *index != replication.index);
            let value = Payload::Entry(entry.id);
            self.parents.insert_shared_nonce(now, entry.id, entry.description, issuer, value);
        }
    }

    /// Closes the entries that parents have cancelled or released.
    pub(super) fn close_ended_entries(&mut self) {
        if let Some(replication) = &mut self.replication {
            self.parents.drain_ended_entries().for_each(|id| replication.table.close_entry(&id));
        }
    }

    /// Fails the commit requests that have expired, or all of them if no entry can be confirmed.
    pub(super) fn fail_pending_commits(&mut self, now: Instant) {
        let Some(replication) = self.replication.as_deref_mut() else { return };
        let (is_available, reservations) =
            (replication.is_available(), &mut replication.reservations);
        while let Some(slot) = (reservations.commit_deadlines.pop_expired(now))
            .or_else(|| reservations.commits.keys().next().copied().filter(|_| !is_available))
        {
            let commit = reservations.commits.get(&slot);
            if commit.is_some_and(|commit| !is_available || commit.request.deadline <= now)
                && let Some(PendingCommit { request, entry_id, .. }) =
                    reservations.remove_commit(slot)
            {
                replication.table.close_entry(&entry_id);
                if is_available {
                    self.parents.drop_request(request)
                } else {
                    self.parents.reject_request(request, Reason::Unavailable)
                }
            }
        }
    }

    /// Forgets the entries of a dropped table, and returns their number.
    pub(super) fn remove_shared_reservations(&mut self) -> usize {
        if let Some(replication) = &mut self.replication {
            replication.reservations.commit_deadlines = Timers::default();
            for commit in std::mem::take(&mut replication.reservations.commits).into_values() {
                self.parents.reject_request(commit.request, Reason::NonceLost);
            }
        }
        self.parents.remove_shared_nonces()
    }
}
