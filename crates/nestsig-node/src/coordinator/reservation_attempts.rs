//! Names the attempts to reserve a nonce ID.
//!
//! A coordinator can crash after the signers have reserved a nonce and before it records the attempt.
//! All attempts of one nonce ID therefore form a family that any coordinator can compute and cancel.

use rand::{Rng, RngExt};

use super::call::Caller;
use crate::hash::hash_parts;
use crate::report::AuditSecretKey;
use crate::wire::AttemptId;
use crate::wire::reservation_id::{ClientTag, create_reservation_attempt};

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
        let client_tag = caller.shares_reservation_quota.then(|| {
            let [high, low, ..] = self.hash_nonce_id(&caller.name, "");
            ClientTag::MIN.saturating_add(u16::from_be_bytes([high, low]))
        });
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
