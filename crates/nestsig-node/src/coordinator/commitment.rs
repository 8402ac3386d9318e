//! The round that reserves a nonce, and the nonce's stored form.
//!
//! A coordinator can crash after the signers have reserved a nonce and before it records the attempt.
//! All attempts of one nonce ID therefore form a family that any coordinator can compute and cancel.

use std::sync::Arc;

use nestsig_musig::compute_funding_nonces;
use rand::{Rng, RngExt};

use super::call::{Caller, Reservation, TaskId};
use super::records::{ReservationRecord, ReservedPart};
use super::trees::Tree;
use crate::fanout::{ChildNonce, ReplicaSet};
use crate::hash::hash_parts;
use crate::report::AuditSecretKey;
use crate::wire::AttemptId;
use crate::wire::reservation_id::{ClientTag, EXEMPTION_FLAG, create_reservation_attempt};

/// Keeps attempt IDs unpredictable, and hides client names and nonce IDs from the tree.
pub(super) struct AttemptKey([u8; 32]);

impl AttemptKey {
    pub(super) fn new(audit_key: &AuditSecretKey) -> Self {
        Self(audit_key.derive_secret("nestsig/reservation-attempt-key"))
    }

    pub(super) fn draw_attempt(
        &self,
        caller: &Caller,
        nonce_id: &str,
        rng: &mut impl Rng,
    ) -> AttemptId {
        let [high, low, ..] = self.hash_nonce_id(&caller.name, "");
        let client_id =
            (u16::from_be_bytes([high, low]).saturating_add(1) & !EXEMPTION_FLAG).max(1);
        let flag = if caller.shares_reservation_quota { 0 } else { EXEMPTION_FLAG };
        let client_tag = ClientTag::new(client_id | flag);
        create_reservation_attempt(
            client_tag,
            &self.hash_nonce_id(&caller.name, nonce_id),
            rng.random_range(1..=u32::MAX),
        )
    }

    pub(super) fn derive_family(&self, owner: &str, nonce_id: &str) -> AttemptId {
        create_reservation_attempt(None, &self.hash_nonce_id(owner, nonce_id), 0)
    }

    fn hash_nonce_id(&self, owner: &str, nonce_id: &str) -> [u8; 32] {
        hash_parts(
            "nestsig/reservation-family",
            &[&self.0, owner.as_bytes(), &[0], nonce_id.as_bytes()],
        )
    }
}

/// The nonces that all children have reserved for one channel.
pub(super) struct Commitment {
    pub(super) attempt_id: AttemptId,
    pub(super) tree: Arc<Tree>,
    pub(super) channel: u32,
    pub(super) parts: Vec<ReservedPart>,
}

/// Returns what the counterparty needs from each of `batch`, unless its nonces cancel out.
pub(super) fn aggregate_commitments(batch: &[(TaskId, Commitment)]) -> Vec<Option<Reservation>> {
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
pub(super) fn create_parts(replicas: &ReplicaSet, nonces: &[ChildNonce]) -> Vec<ReservedPart> {
    let create_part = |nonce: &ChildNonce| ReservedPart {
        // The index is only a hint, so any will do for a replica that was removed meanwhile.
        replica_index: replicas.find_replica_index(nonce).unwrap_or_default() as u32,
        nonce_id: nonce.id,
        contribution: nonce.contribution,
    };
    nonces.iter().map(create_part).collect()
}

/// Returns the nonces of the unfinished `record`, unless a reload has removed a child of `tree`.
pub(super) fn restore_nonces(
    replicas: &ReplicaSet,
    tree: &Tree,
    record: &ReservationRecord,
) -> Option<Vec<ChildNonce>> {
    let nonces = tree.child_ids.iter().zip(&record.parts).map(|(child_id, part)| {
        replicas.restore_reserved_nonce(
            *child_id,
            part.replica_index as usize,
            part.nonce_id,
            part.contribution,
        )
    });
    nonces.collect()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::SeedableRng;
    use rand_chacha::ChaCha20Rng;

    use super::*;
    use crate::wire::reservation_id::get_client_tag;

    /// A known issue, expected to fail: two clients with one tag share one limit at every signer.
    #[test]
    #[should_panic(expected = "has the tag of another client")]
    fn clients_have_distinct_tags() {
        let (key, rng) = (AttemptKey([1; 32]), &mut ChaCha20Rng::from_seed([2; 32]));
        let mut tags = BTreeSet::new();
        for index in 0..1000 {
            let caller = Caller { name: format!("client-{index}").into(), ..Caller::default() };
            let tag = get_client_tag(&key.draw_attempt(&caller, "n", rng)).unwrap();
            assert!(tags.insert(tag), "{} has the tag of another client", caller.name);
        }
    }
}
