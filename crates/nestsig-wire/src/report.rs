//! Sealed failure reports.
//!
//! A report is [`MAX_DEPTH`](nestsig_musig::MAX_DEPTH) slots, the sender's first. Each slot is one
//! HPKE message (base mode, X25519, HKDF-SHA256, ChaCha20-Poly1305) or a dummy.

use std::collections::BTreeSet;
use std::fmt;
use std::sync::Arc;

use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::traits::IsIdentity;
use curve25519_dalek::{EdwardsPoint, MontgomeryPoint};
use hpke::aead::ChaCha20Poly1305;
use hpke::kdf::HkdfSha256;
use hpke::kem::X25519HkdfSha256;
use hpke::{Deserializable, OpModeR, OpModeS, Serializable};
use rand::{Rng, RngExt, SeedableRng};
use rand_chacha::ChaCha20Rng;
use zeroize::Zeroizing;

use crate::{AttemptId, REPORT_BYTES, REPORT_SLOT_BYTES, Report};

/// The reason given when a group sealed its finding to another auditor, or sent a malformed report.
pub const UNDISCLOSED: &str = "undisclosed";
const HPKE_INFO: &[u8] = b"nestsig/failure-report/v1";
const ENCAPSULATED_KEY_BYTES: usize = 32;
const MAX_NAME_BYTES: usize = 64;
/// Reason code, name length and zero-padded name.
const PLAINTEXT_BYTES: usize = 2 + MAX_NAME_BYTES;

/// The X25519 key to which a node seals its findings.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AuditPublicKey([u8; 32]);

/// The bytes are a point of small order, to which HPKE cannot seal.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("audit key {} has small order, expected an X25519 public key", hex::encode(.0))]
pub struct InvalidAuditKey([u8; 32]);

impl AuditPublicKey {
    /// Parses an RFC 7748 public key.
    pub fn from_bytes(bytes: &[u8; 32]) -> Result<Self, InvalidAuditKey> {
        let cofactor_bits = [true, false, false, false].into_iter();
        if MontgomeryPoint(*bytes).mul_bits_be(cofactor_bits).is_identity() {
            return Err(InvalidAuditKey(*bytes));
        }
        Ok(Self(*bytes))
    }

    /// Returns the RFC 7748 encoding.
    pub fn to_bytes(&self) -> [u8; 32] {
        self.0
    }
}

/// The X25519 key that opens reports.
#[derive(Clone)]
pub struct AuditSecretKey(Zeroizing<[u8; 32]>);

impl AuditSecretKey {
    /// Takes 32 random bytes as the key.
    pub fn from_bytes(bytes: &[u8; 32]) -> Self {
        Self(Zeroizing::new(*bytes))
    }

    /// Derives a secret that all coordinators of a deployment share.
    pub fn derive_secret(&self, domain: &str) -> [u8; 32] {
        nestsig_signer_core::hash::hash_parts(domain, &[&*self.0])
    }

    /// Derives the key that nodes enroll.
    pub fn public_key(&self) -> AuditPublicKey {
        AuditPublicKey(MontgomeryPoint::mul_base_clamped(*self.0).to_bytes())
    }
}

impl fmt::Debug for AuditSecretKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("AuditSecretKey").finish_non_exhaustive()
    }
}

/// Why a node is blamed. The discriminant is the code in a slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Reason {
    /// It did not answer by the deadline.
    Timeout = 1,
    /// Its partial signature does not verify.
    InvalidPartialSignature,
    /// Its public nonce is not a valid pair of points.
    InvalidNonce,
    /// Its policy or enrollment does not allow the request.
    Refused,
    /// It does not hold the nonce.
    NonceLost,
    /// It rejects the nonce path or the key selector.
    InvalidContext,
    /// It has reached a limit on nonces or requests.
    QuotaExceeded,
    /// The deadline was too short to attribute a timeout. Nobody is blamed.
    DeadlineTooShort,
    /// Its audit log, approver or witness does not work.
    Unavailable,
    /// It has reached its policy's limit on signatures per second.
    RateLimited,
    /// Its part of the reserved nonce is bound to another request.
    Conflict,
}

impl Reason {
    /// Every reason, in the order of their codes.
    pub const ALL: [Self; 11] = [
        Self::Timeout,
        Self::InvalidPartialSignature,
        Self::InvalidNonce,
        Self::Refused,
        Self::NonceLost,
        Self::InvalidContext,
        Self::QuotaExceeded,
        Self::DeadlineTooShort,
        Self::Unavailable,
        Self::RateLimited,
        Self::Conflict,
    ];

    /// Returns the reason whose discriminant is `code`.
    pub(crate) fn from_code(code: u8) -> Option<Self> {
        Self::ALL.into_iter().find(|reason| *reason as u8 == code)
    }

    /// Returns the name used in the client API and in metrics.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Timeout => "timeout",
            Self::InvalidPartialSignature => "invalid_partial_signature",
            Self::InvalidNonce => "invalid_nonce",
            Self::Refused => "refused",
            Self::NonceLost => "nonce_lost",
            Self::InvalidContext => "invalid_context",
            Self::QuotaExceeded => "quota_exceeded",
            Self::DeadlineTooShort => "deadline_too_short",
            Self::Unavailable => "unavailable",
            Self::RateLimited => "rate_limited",
            Self::Conflict => "conflict",
        }
    }

    /// Returns whether another attempt may succeed after a node has given this reason about itself.
    pub fn is_retryable(self) -> bool {
        matches!(self, Self::Timeout | Self::NonceLost | Self::Unavailable | Self::RateLimited)
    }
}

/// One node's statement about a failure.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Finding {
    /// The failing child, or `None` for the sealing node itself.
    pub child: Option<Arc<str>>,
    /// The reason, or `None` if the next slot continues the path.
    pub reason: Option<Reason>,
}

impl From<Reason> for Finding {
    /// Creates a finding about the sealing node itself.
    fn from(reason: Reason) -> Self {
        Self { child: None, reason: Some(reason) }
    }
}

impl Finding {
    /// Returns the plaintext of a report's slot.
    pub fn encode(&self) -> [u8; PLAINTEXT_BYTES] {
        let name = self.child.as_deref().unwrap_or_default().as_bytes();
        let name = &name[..name.len().min(MAX_NAME_BYTES)];
        let mut plaintext = [0; PLAINTEXT_BYTES];
        plaintext[0] = self.reason.map_or(0, |reason| reason as u8);
        plaintext[1] = name.len() as u8;
        plaintext[2..][..name.len()].copy_from_slice(name);
        plaintext
    }

    fn decode(plaintext: &[u8]) -> Option<Self> {
        let (&[code, name_length], padded_name) = plaintext.split_first_chunk()?;
        let reason = if code == 0 { None } else { Some(Reason::from_code(code)?) };
        let name = str::from_utf8(padded_name.get(..name_length.into())?).ok()?;
        // Any node can seal a slot, and the name reaches logs and clients.
        let is_valid_name = name.bytes().all(|b| b.is_ascii_alphanumeric() || b"-_".contains(&b));
        let child = (!name.is_empty()).then(|| name.into());
        (is_valid_name && (child.is_some() || reason.is_some())).then_some(Self { child, reason })
    }
}

/// Seals `finding` into the first slot, followed by the slots of `inner` or by dummies.
///
/// Without `audit_key` the first slot is a dummy too. `seed` must be secret, and reusing it with
/// equal arguments repeats the report.
pub fn seal_report(
    audit_key: Option<&AuditPublicKey>,
    attempt_id: &AttemptId,
    finding: &Finding,
    inner: Option<&Report>,
    seed: [u8; 32],
) -> Report {
    let plaintext = finding.encode();
    // A rolled-back node repeats `seed`. It must not repeat an ephemeral key for other contents.
    let seed = nestsig_signer_core::hash::hash_parts(
        "nestsig/report-seed",
        &[&seed, attempt_id, &plaintext],
    );
    let mut rng = ChaCha20Rng::from_seed(seed);
    let mut report = create_blank_report();
    let (own_slot, later_slots) = report.split_at_mut(REPORT_SLOT_BYTES);
    match audit_key.and_then(|key| seal_slot(key, attempt_id, &plaintext, &mut rng)) {
        Some(slot) => own_slot.copy_from_slice(&slot),
        None => fill_dummy_slots(own_slot, &mut rng),
    }
    match inner {
        Some(inner) => later_slots.copy_from_slice(&inner[..REPORT_BYTES - REPORT_SLOT_BYTES]),
        None => fill_dummy_slots(later_slots, &mut rng),
    }
    report
}

/// Returns a report without findings. It stands for a lost pooled nonce at or below its sender, or a cancelled attempt.
pub fn create_blank_report() -> Report {
    Box::new([0; REPORT_BYTES])
}

/// Returns whether `report` is the result of [`create_blank_report`].
pub fn is_blank_report(report: &Report) -> bool {
    **report == [0; REPORT_BYTES]
}

/// Returns the failing path below the report's sender, and the reason unless a slot did not open.
pub fn open_report(
    audit_key: &AuditSecretKey,
    attempt_id: &AttemptId,
    report: &Report,
) -> (Vec<String>, Option<Reason>) {
    if is_blank_report(report) {
        return (Vec::new(), Some(Reason::NonceLost));
    }
    open_slots(audit_key, attempt_id, report.as_slice())
}

/// Returns what another auditor needs: the attempt ID, and the slots after the opened ones.
pub fn export_sealed_slots(attempt_id: &AttemptId, slots: &[u8], opened_count: usize) -> Vec<u8> {
    [attempt_id, slots.get(opened_count * REPORT_SLOT_BYTES..).unwrap_or_default()].concat()
}

/// Inverts [`export_sealed_slots`].
pub fn parse_sealed_slots(bytes: &[u8]) -> Option<(&AttemptId, &[u8])> {
    bytes.split_first_chunk().filter(|(_, slots)| slots.len().is_multiple_of(REPORT_SLOT_BYTES))
}

/// Like [`open_report`], for the remaining `slots` of a report. Without a reason, the path has one
/// name per opened slot.
pub fn open_slots(
    audit_key: &AuditSecretKey,
    attempt_id: &AttemptId,
    slots: &[u8],
) -> (Vec<String>, Option<Reason>) {
    let mut path = Vec::new();
    let reason = slots
        .chunks_exact(REPORT_SLOT_BYTES)
        .map_while(|slot| open_slot(audit_key, attempt_id, slot))
        .find_map(|finding| {
            path.extend(finding.child.as_deref().map(String::from));
            finding.reason
        });
    (path, reason)
}

/// Returns whether the slots start with distinct X25519 public keys, as sealed slots do. Otherwise a
/// parent could count the dummies and learn the depth of the failure.
pub fn has_indistinguishable_slots(report: &Report) -> bool {
    let mut keys = BTreeSet::new();
    report.chunks_exact(REPORT_SLOT_BYTES).filter_map(<[u8]>::first_chunk).all(|key| {
        let point = MontgomeryPoint(*key).to_edwards(0).filter(EdwardsPoint::is_torsion_free);
        point.is_some_and(|point| point.to_montgomery().as_bytes() == key) && keys.insert(key)
    })
}

fn seal_slot(
    audit_key: &AuditPublicKey,
    attempt_id: &AttemptId,
    plaintext: &[u8],
    rng: &mut ChaCha20Rng,
) -> Option<Vec<u8>> {
    let (encapsulated_key, ciphertext) =
        hpke::single_shot_seal_with_rng::<ChaCha20Poly1305, HkdfSha256, X25519HkdfSha256>(
            &OpModeS::Base,
            &Deserializable::from_bytes(&audit_key.0).ok()?,
            HPKE_INFO,
            plaintext,
            attempt_id,
            rng,
        )
        .ok()?;
    Some([encapsulated_key.to_bytes().as_slice(), &ciphertext].concat())
}

fn open_slot(audit_key: &AuditSecretKey, attempt_id: &AttemptId, slot: &[u8]) -> Option<Finding> {
    let (encapsulated_key, ciphertext) = slot.split_at(ENCAPSULATED_KEY_BYTES);
    let plaintext = hpke::single_shot_open::<ChaCha20Poly1305, HkdfSha256, X25519HkdfSha256>(
        &OpModeR::Base,
        &Deserializable::from_bytes(audit_key.0.as_slice()).ok()?,
        &Deserializable::from_bytes(encapsulated_key).ok()?,
        HPKE_INFO,
        ciphertext,
        attempt_id,
    );
    Finding::decode(&plaintext.ok()?)
}

/// A ciphertext is pseudorandom, but an encapsulated key is a point of the prime-order subgroup,
/// which random bytes are with probability 1/32. A dummy is therefore a random point of that
/// subgroup followed by random bytes, and needs no key agreement.
fn fill_dummy_slots(slots: &mut [u8], rng: &mut ChaCha20Rng) {
    rng.fill_bytes(slots);
    let slots = slots.chunks_exact_mut(REPORT_SLOT_BYTES);
    let points: Vec<_> = (0..slots.len()).map(|_| draw_subgroup_point(rng)).collect();
    for (slot, point) in slots.zip(EdwardsPoint::to_montgomery_batch(&points)) {
        slot[..ENCAPSULATED_KEY_BYTES].copy_from_slice(point.as_bytes());
    }
}

/// Takes two square roots on average, which is faster than a scalar multiplication.
fn draw_subgroup_point(rng: &mut ChaCha20Rng) -> EdwardsPoint {
    loop {
        if let Some(point) = CompressedEdwardsY(rng.random()).decompress() {
            return point.mul_by_cofactor();
        }
    }
}
