//! The round that reserves a nonce, and the nonce's stored form.
//!
//! A coordinator can crash after the signers have reserved a nonce and before it records the attempt.
//! All attempts of one nonce ID therefore form a family that any coordinator can compute and cancel.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Instant;

use nestsig_musig::compute_funding_nonces;
use nestsig_node::fanout::{ChildNonce, IssuerHint, ReplicaSet};
use nestsig_records::call::{Caller, Reservation, TaskId};
use nestsig_records::records::{ReservationRecord, ReservedPart};
use nestsig_signer_core::hash::hash_parts;
use nestsig_wire::AttemptId;
use nestsig_wire::machine::PeerId;
use nestsig_wire::report::AuditSecretKey;
use nestsig_wire::reservation_id::{ClientTag, EXEMPTION_FLAG, create_reservation_attempt};
use rand::{Rng, RngExt};

use crate::trees::Tree;

/// Keeps attempt IDs unpredictable, and hides client names and nonce IDs from the tree.
pub(crate) struct AttemptKey {
    secret: [u8; 32],
    /// The latest [`Caller::reserving_clients`], and the ID of each in a client tag.
    clients: Arc<[Arc<str>]>,
    client_ids: BTreeMap<Arc<str>, u16>,
    first_drawn_at: Option<Instant>,
}

impl AttemptKey {
    pub(crate) fn new(audit_key: &AuditSecretKey) -> Self {
        let secret = audit_key.derive_secret("nestsig/reservation-attempt-key");
        Self { secret, clients: Arc::default(), client_ids: BTreeMap::new(), first_drawn_at: None }
    }

    /// The result depends on `now` too, since a copy that resumes from a memory snapshot repeats the output of `rng`.
    pub(crate) fn draw_attempt(
        &mut self,
        now: Instant,
        caller: &Caller,
        nonce_id: &str,
        rng: &mut impl Rng,
    ) -> AttemptId {
        if !Arc::ptr_eq(&self.clients, &caller.reserving_clients) {
            self.clients = caller.reserving_clients.clone();
            self.client_ids = self.assign_client_ids();
        }
        let assigned_id = self.client_ids.get(&caller.name).copied();
        let client_id = assigned_id.unwrap_or_else(|| self.hash_client(&caller.name));
        let flag = if self.clients.len() > 1 { 0 } else { EXEMPTION_FLAG };
        let client_tag = ClientTag::new(client_id | flag);
        let elapsed_ns = (now - *self.first_drawn_at.get_or_insert(now)).as_nanos() as u32;
        let number = rng.random_range(1..=u32::MAX).wrapping_add(elapsed_ns).max(1);
        create_reservation_attempt(client_tag, &self.hash_nonce_id(&caller.name, nonce_id), number)
    }

    pub(crate) fn derive_family(&self, owner: &str, nonce_id: &str) -> AttemptId {
        create_reservation_attempt(None, &self.hash_nonce_id(owner, nonce_id), 0)
    }

    /// Of the clients with one hash, the first keeps it, and each later one gets the next ID that is nobody's
    /// hash. So no ID depends on a client with another hash, unless that is the very ID.
    fn assign_client_ids(&self) -> BTreeMap<Arc<str>, u16> {
        let hashes: Vec<_> = self.clients.iter().map(|name| self.hash_client(name)).collect();
        let (mut hashed_ids, mut free_ids): (BTreeSet<_>, BTreeSet<_>) =
            (hashes.iter().copied().collect(), (1..EXEMPTION_FLAG).collect());
        free_ids.retain(|id| !hashed_ids.contains(id));
        let assign_id = |hash: u16| {
            hashed_ids.take(&hash).unwrap_or_else(|| {
                let id = free_ids.range(hash..).next().or(free_ids.first()).copied();
                id.and_then(|id| free_ids.take(&id)).unwrap_or(hash)
            })
        };
        self.clients.iter().cloned().zip(hashes.into_iter().map(assign_id)).collect()
    }

    fn hash_client(&self, name: &str) -> u16 {
        let [high, low, ..] = self.hash_nonce_id(name, "");
        (u16::from_be_bytes([high, low]).saturating_add(1) & !EXEMPTION_FLAG).max(1)
    }

    fn hash_nonce_id(&self, owner: &str, nonce_id: &str) -> [u8; 32] {
        hash_parts(
            "nestsig/reservation-family",
            &[&self.secret, owner.as_bytes(), &[0], nonce_id.as_bytes()],
        )
    }
}

/// The nonces that all children have reserved for one channel.
pub(crate) struct Commitment {
    pub(crate) attempt_id: AttemptId,
    pub(crate) tree: Arc<Tree>,
    pub(crate) channel: u32,
    pub(crate) parts: Vec<ReservedPart>,
}

/// The commitments that wait until no peer coordinator can take one of their holders for gone.
#[derive(Default)]
pub(crate) struct HeldCommitments {
    by_holders: BTreeMap<Vec<PeerId>, Vec<(TaskId, Commitment)>>,
    due_at: Option<Instant>,
}

impl HeldCommitments {
    pub(crate) fn push_commitment(
        &mut self,
        id: TaskId,
        commitment: Commitment,
        nonces: &[ChildNonce],
    ) {
        let holders = nonces.iter().map(|nonce| nonce.peer).collect();
        self.by_holders.entry(holders).or_default().push((id, commitment));
    }

    /// Moves those that need not wait to `released`.
    pub(crate) fn release_commitments(
        &mut self,
        now: Instant,
        replicas: &ReplicaSet,
        released: &mut Vec<(TaskId, Commitment)>,
    ) {
        self.due_at = None;
        self.by_holders.retain(|holders, commitments| {
            let times =
                holders.iter().filter_map(|peer| replicas.find_publication_time(now, *peer));
            match times.max() {
                Some(time) => {
                    self.due_at = Some(self.due_at.map_or(time, |due_at| due_at.min(time)))
                }
                None => released.append(commitments),
            }
            !commitments.is_empty()
        });
    }

    pub(crate) fn get_next_timeout(&self) -> Option<Instant> {
        self.due_at
    }
}

/// Returns what the counterparty needs from each of `batch`, unless its nonces cancel out.
pub(crate) fn aggregate_commitments(batch: &[(TaskId, Commitment)]) -> Vec<Option<Reservation>> {
    let lists: Vec<Vec<_>> = batch
        .iter()
        .map(|(_, item)| item.parts.iter().map(|part| part.contribution).collect())
        .collect();
    let items =
        batch.iter().zip(&lists).map(|((_, item), list)| (&item.tree.key, item.channel, &list[..]));
    let results = compute_funding_nonces(&items.collect::<Vec<_>>()).into_iter();
    let convert = |(key, nonce): (nestsig_musig::PublicKey, nestsig_musig::PublicNonce)| {
        Reservation { funding_key: key.to_bytes(), public_nonce: nonce.to_bytes() }
    };
    results.map(|result| result.ok().map(convert)).collect()
}

/// Returns the stored form of the reserved `nonces`.
pub(crate) fn create_parts(replicas: &ReplicaSet, nonces: &[ChildNonce]) -> Vec<ReservedPart> {
    let create_part = |nonce: &ChildNonce| ReservedPart {
        replica_index: replicas.describe_issuer(nonce).0,
        nonce_id: nonce.id,
        contribution: nonce.contribution,
    };
    nonces.iter().map(create_part).collect()
}

/// Returns the nonces of the unfinished `record`, unless a reload has removed a child of `tree`.
pub(crate) fn restore_nonces(
    replicas: &ReplicaSet,
    tree: &Tree,
    record: &ReservationRecord,
) -> Option<Vec<ChildNonce>> {
    let nonces = tree.child_ids.iter().zip(&record.parts).map(|(child_id, part)| {
        replicas.restore_reserved_nonce(
            *child_id,
            IssuerHint(part.replica_index),
            part.nonce_id,
            part.contribution,
        )
    });
    nonces.collect()
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use nestsig_wire::reservation_id::get_client_tag;
    use rand::SeedableRng;
    use rand_chacha::ChaCha20Rng;

    use super::*;

    fn list_tags(client_count: usize) -> Vec<ClientTag> {
        let mut key = AttemptKey::new(&AuditSecretKey::from_bytes(&[1; 32]));
        let rng = &mut ChaCha20Rng::from_seed([2; 32]);
        let names: Arc<[Arc<str>]> =
            (0..client_count).map(|index| format!("client-{index}").into()).collect();
        let draw_tag = |name: &Arc<str>| {
            let caller = Caller {
                name: name.clone(),
                reserving_clients: names.clone(),
                ..Caller::default()
            };
            get_client_tag(&key.draw_attempt(Instant::now(), &caller, "n", rng)).unwrap()
        };
        names.iter().map(draw_tag).collect()
    }

    #[test]
    fn copy_with_the_same_random_state_draws_another_attempt() {
        let started_at = Instant::now();
        let [original, copy] = [1, 2].map(|delay_ms| {
            let mut key = AttemptKey::new(&AuditSecretKey::from_bytes(&[1; 32]));
            let (rng, caller) = (&mut ChaCha20Rng::from_seed([2; 32]), Caller::default());
            key.draw_attempt(started_at, &caller, "n", rng);
            key.draw_attempt(started_at + Duration::from_millis(delay_ms), &caller, "n", rng)
        });
        assert_ne!(original, copy);
    }

    #[test]
    fn clients_have_distinct_tags() {
        assert_eq!(BTreeSet::from_iter(list_tags(1000)).len(), 1000);
    }

    #[test]
    fn appended_clients_leave_the_earlier_tags() {
        assert_eq!(list_tags(1000)[..100], list_tags(100));
    }
}
