//! What the IDs of a reservation say about it. A node that takes them as opaque still interoperates.
//!
//! A signer that announces *replica tags* ends the ID of each reserved nonce with the first 4 bytes of its replica ID.
//!
//! A reservation's attempt ID is `"rs" || client tag (2) || nonce ID hash (8) || number (4)`. A signer that reads it
//! gains two protections:
//!
//! - A Cancel whose client tag and number are 0 discards every reservation with that hash. It frees nonces that a
//!   crashed coordinator never recorded, and does not affect later requests.
//! - The low 15 bits of the client tag name a client, unless they are 0. It may hold at most 15 reservations for each
//!   one that remains available, counted over all parents once its parent's guarantee is used. The top bit exempts a
//!   request from that limit.

use crate::{AttemptId, NonceId, ReplicaId};

/// Starts an attempt ID of the form `marker || client tag (2) || nonce ID hash (8) || number (4)`.
const MARKER: [u8; 2] = *b"rs";
/// This many leading bytes of the issuer's replica ID end a reserved nonce's ID.
pub const REPLICA_TAG_BYTES: usize = 4;

/// In a client tag, exempts the request from the client's limit. Its nonce still counts against that.
pub const EXEMPTION_FLAG: u16 = 1 << 15;

/// The part of a replica ID that its reserved nonces' IDs repeat.
pub type ReplicaTag = [u8; REPLICA_TAG_BYTES];

/// The end of a replica ID. Two processes share it only if they cannot run at the same time.
pub type InstallationId = [u8; 8];

/// Tells the clients of a coordinator apart, so that a signer can limit each one.
pub type ClientTag = std::num::NonZeroU16;

/// Returns the ID of one attempt to reserve the client's nonce ID that has `nonce_id_hash`. With the
/// `number` 0 it names the *family* of all those attempts.
pub fn create_reservation_attempt(
    client_tag: Option<ClientTag>,
    nonce_id_hash: &[u8; 32],
    number: u32,
) -> AttemptId {
    let mut attempt_id = AttemptId::default();
    attempt_id[..2].copy_from_slice(&MARKER);
    attempt_id[2..4].copy_from_slice(&client_tag.map_or(0, ClientTag::get).to_be_bytes());
    attempt_id[4..12].copy_from_slice(&nonce_id_hash[..8]);
    attempt_id[12..].copy_from_slice(&number.to_be_bytes());
    attempt_id
}

/// Returns the ID that cancels the whole family of `attempt_id`. An unmarked ID is its own family.
pub fn get_attempt_family(attempt_id: &AttemptId) -> AttemptId {
    let mut family = *attempt_id;
    if family.starts_with(&MARKER) {
        family[2..4].fill(0);
        family[12..].fill(0);
    }
    family
}

/// Returns whether `attempt_id` names a family, and not a single attempt.
pub fn is_attempt_family(attempt_id: &AttemptId) -> bool {
    attempt_id.starts_with(&MARKER) && *attempt_id == get_attempt_family(attempt_id)
}

/// Returns what distinguishes `attempt_id` within its family.
pub fn get_attempt_number(&[.., a, b, c, d]: &AttemptId) -> u32 {
    u32::from_be_bytes([a, b, c, d])
}

/// Returns the client for which `attempt_id` reserves a nonce. It may have the [`EXEMPTION_FLAG`].
pub fn get_client_tag(attempt_id: &AttemptId) -> Option<ClientTag> {
    ClientTag::new(u16::from_be_bytes(*attempt_id.strip_prefix(&MARKER)?.first_chunk()?))
}

/// Returns the tag of the issuer of the reserved nonce `nonce_id`, if that announces replica tags.
pub fn get_issuer_tag(&[.., a, b, c, d]: &NonceId) -> ReplicaTag {
    [a, b, c, d]
}

/// Returns the tag with which the replica `replica_id` ends its reserved nonces' IDs.
pub fn get_replica_tag(&[a, b, c, d, ..]: &ReplicaId) -> ReplicaTag {
    [a, b, c, d]
}

/// Returns the part of `replica_id` that a restart keeps. A replica may draw it anew at each start.
pub fn get_installation_id(&[.., a, b, c, d, e, f, g, h]: &ReplicaId) -> InstallationId {
    [a, b, c, d, e, f, g, h]
}

/// Returns whether the reserved nonce `nonce_id` names the replica `replica_id` as its issuer.
pub fn has_replica_tag(nonce_id: &NonceId, replica_id: &ReplicaId) -> bool {
    get_issuer_tag(nonce_id) == get_replica_tag(replica_id)
}
