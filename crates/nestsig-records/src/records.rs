//! The stored formats. A key is a one-byte prefix and an ID; a value starts with a version byte.

use std::sync::Arc;
use std::time::Duration;

use bytes::{BufMut, Bytes, BytesMut};
use nestsig_musig::{Contribution, PublicNonce};
use nestsig_wire::{
    AttemptId, DecodeError, KeyBytes, NonceId, REPORT_BYTES, Reader, Record, put_bytes,
};

use crate::call::{Culprit, Reservation};
use crate::details::SessionDetails;

const FORMAT_VERSION: u8 = 1;
/// A finished reservation. The layout is the same, but a reader must expect empty fields.
const FINISHED_FORMAT_VERSION: u8 = 2;
/// A consumption with its time.
const TIMED_FORMAT_VERSION: u8 = 3;
/// A session with its details.
pub(crate) const DETAILED_FORMAT_VERSION: u8 = 4;
/// Starts the keys with which coordinators of 21bc6881 ordered the runs of a session. Nothing reads their values.
pub const DECISION_KEY_PREFIX: u8 = b'd';
/// Above the longest name, ID and reason.
const MAX_TEXT_BYTES: usize = 255;
/// Above 8 names of 64 bytes with their slashes.
const MAX_PATH_BYTES: usize = 1023;
const MAX_SEALED_REPORT_BYTES: usize = size_of::<AttemptId>() + REPORT_BYTES;

/// The first byte of the keys of the cancellation log that 21bc6881 has stored. Nothing reads those records.
pub const CANCELLATION_LOG_KEY_PREFIX: u8 = b'u';

/// A record type with its own key space.
pub trait StoredRecord: Record + Send + 'static {
    /// The first byte of its keys.
    const KEY_PREFIX: u8;

    /// Returns the first byte of its value.
    fn get_format_version(&self) -> u8 {
        FORMAT_VERSION
    }
}

/// Returns the store key of the record of type `R` for `id`.
pub fn encode_key<R: StoredRecord>(id: &str) -> Bytes {
    [&[R::KEY_PREFIX], id.as_bytes()].concat().into()
}

/// Returns the stored value of `record`.
pub fn encode_record(record: &impl StoredRecord) -> Bytes {
    let mut buffer = BytesMut::with_capacity(256);
    buffer.put_u8(record.get_format_version());
    record.encode(&mut buffer);
    buffer.freeze()
}

/// Parses a stored value.
pub fn decode_record<R: StoredRecord>(value: Bytes) -> Result<R, DecodeError> {
    let mut reader = Reader::new(value);
    let version = reader.read_u8()?;
    let is_known = (FORMAT_VERSION..=DETAILED_FORMAT_VERSION).contains(&version);
    let record = (is_known.then(|| R::decode(&mut reader)).transpose()?)
        .filter(|record| record.get_format_version() == version)
        .ok_or(DecodeError::UnknownTag { field: "record format version", value: version })?;
    reader.is_empty().then_some(record).ok_or(DecodeError::InvalidValue { field: "record length" })
}

/// Returns whether the coordinator may replace `value` with `tombstone` under `key`. A member of a
/// replicated store stops at any other difference between its record and the leader's.
pub fn is_tombstone_of(key: &[u8], tombstone: &Bytes, value: &Bytes) -> bool {
    fn decode_pair<R: StoredRecord>(left: &Bytes, right: &Bytes) -> Option<(R, R)> {
        decode_record(left.clone()).ok().zip(decode_record(right.clone()).ok())
    }
    match key.first().copied() {
        Some(SessionRecord::KEY_PREFIX) => decode_pair::<SessionRecord>(tombstone, value)
            .is_some_and(|(tombstone, value)| {
                let erase_fields = |record| SessionRecord {
                    public_key: [0; 32],
                    outcome: SessionOutcome::Erased,
                    ..record
                };
                tombstone.outcome == SessionOutcome::Erased
                    && erase_fields(tombstone) == erase_fields(value)
            }),
        Some(ReservationRecord::KEY_PREFIX) => decode_pair::<ReservationRecord>(tombstone, value)
            .is_some_and(|(tombstone, value)| {
                let erase_fields = |record: ReservationRecord| ReservationRecord {
                    parts: Vec::new(),
                    ..record.into_signed()
                };
                tombstone.parts.is_empty() && erase_fields(tombstone) == erase_fields(value)
            }),
        Some(CompletionRecord::KEY_PREFIX) => {
            matches!(decode_pair(tombstone, value), Some((CompletionRecord(None), _)))
        }
        _ => false,
    }
}

/// The write-once record of a session ID.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SessionRecord {
    /// Distinguishes a repeat from another request under the same ID.
    pub request_digest: [u8; 32],
    /// The tree's name, which decides who may read the record.
    pub tree: Arc<str>,
    /// The client that may erase the record.
    pub owner: Arc<str>,
    /// The x-only root key. An erasure sets it to zero.
    pub public_key: [u8; 32],
    /// How the session ended.
    pub outcome: SessionOutcome,
    /// Releases up to 21bc6881 omit them. An erasure keeps them.
    pub details: Option<SessionDetails>,
}

/// How a session ended.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum SessionOutcome {
    /// A verified BIP-340 signature.
    Signed([u8; 64]),
    /// A verified partial signature for a counterparty.
    PartiallySigned(PartialOutcome),
    /// No signature, with the responsible subtrees.
    Failed(Vec<Culprit>),
    /// The reserved nonce was gone at these subtrees.
    NonceLost(Vec<Culprit>),
    /// The owner erased the result.
    Erased,
    /// An erasure found no record and occupied the ID. The record has only its owner.
    ErasedUnused,
}

impl SessionOutcome {
    /// Returns whether it holds a signature or a partial signature.
    pub fn has_result(&self) -> bool {
        matches!(self, Self::Signed(_) | Self::PartiallySigned(_))
    }

    /// Returns the partial signature that the counterparty's has yet to complete.
    pub fn get_incomplete(&self) -> Option<&PartialOutcome> {
        match self {
            Self::PartiallySigned(partial) if !partial.is_complete => Some(partial),
            _ => None,
        }
    }
}

/// The result of a counterparty session.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PartialOutcome {
    /// The tree's BIP-327 public nonce.
    pub public_nonce: [u8; 66],
    /// The tree's partial signature.
    pub partial_signature: [u8; 32],
    /// The BIP-340 signature if `is_complete`, and otherwise all of it but the counterparty's term.
    pub signature: [u8; 64],
    /// Whether the counterparty's partial signature was given.
    pub is_complete: bool,
}

/// The signature of a counterparty session that a repeat completed, or `None` once erased.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CompletionRecord(pub Option<[u8; 64]>);

/// The write-once record of a nonce ID. Any coordinator can sign from it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ReservationRecord {
    /// The tree's name.
    pub tree: Arc<str>,
    /// The tree's key when the nonce was reserved.
    pub tree_key: KeyBytes,
    /// The client that may consume or release the nonce.
    pub owner: Arc<str>,
    /// The channel of the funding key.
    pub channel: u32,
    /// Addresses the nonce's parts in a cancellation. Zero once they have all signed.
    pub attempt_id: AttemptId,
    /// What the client receives.
    pub reservation: Reservation,
    /// The nonce of each child of the top node, in key order. Empty once the reservation has ended.
    pub parts: Vec<ReservedPart>,
}

impl ReservationRecord {
    /// Returns the record of an ID that `owner` has released without a reservation. It has no tree, so it
    /// matches no later call. The `owner` of an abandoned ID is empty.
    pub fn create_unreserved(owner: Arc<str>) -> Self {
        Self {
            tree: "".into(),
            tree_key: [0; _],
            owner,
            channel: 0,
            attempt_id: AttemptId::default(),
            reservation: Reservation { funding_key: [0; _], public_nonce: [0; _] },
            parts: Vec::new(),
        }
    }

    /// Returns whether the ID was released without a reservation.
    pub fn is_unreserved(&self) -> bool {
        self.tree.is_empty()
    }

    /// Returns whether the reservation has ended and its record was shrunk.
    pub fn is_finished(&self) -> bool {
        self.parts.is_empty()
    }

    /// Returns the funding key, unless it must be derived from `tree_key` and `channel`.
    pub fn get_funding_key(&self) -> Option<KeyBytes> {
        self.reservation.get_funding_key()
    }

    /// Returns the record without its parts, for a reservation that can no longer sign.
    pub fn create_finished(&self) -> Self {
        Self { tree: self.tree.clone(), owner: self.owner.clone(), parts: Vec::new(), ..*self }
    }

    /// Zeroes the fields that are redundant once every part has signed.
    pub fn into_signed(self) -> Self {
        let reservation = Reservation { funding_key: [0; _], ..self.reservation };
        Self { attempt_id: AttemptId::default(), reservation, ..self }
    }
}

/// One child's share of a reservation.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ReservedPart {
    /// The index of the issuing replica among the child's addresses. Bits 4 to 31 may have fingerprints of that
    /// replica, as `IssuerHint` in `nestsig-node` defines.
    pub replica_index: u32,
    /// The replica's name for the nonce.
    pub nonce_id: NonceId,
    /// The public nonce and digest.
    pub contribution: Contribution,
}

/// The write-once record of a reserved nonce's use.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ConsumptionRecord {
    /// What ended the reservation.
    pub consumption: Consumption,
    /// Zero, except in records of releases up to 21bc6881. Their claims and losses name an attempt here, and their
    /// releases have `Unix time in ms (8) || zeros (8)`.
    pub attempt_id: AttemptId,
    /// When the call that wrote it arrived, in ms since the Unix epoch. Releases up to 21bc6881 omit it.
    pub unix_time_ms: Option<u64>,
}

impl ConsumptionRecord {
    /// Creates the record of a call that arrived at `unix_time`.
    pub fn new(consumption: Consumption, unix_time: Duration) -> Self {
        let attempt_id = AttemptId::default();
        Self { consumption, attempt_id, unix_time_ms: Some(unix_time.as_millis() as u64) }
    }

    /// Returns the ID of the record that follows `generation` void claims of the nonce `id`.
    /// No such ID contains a slash.
    pub fn format_id(id: &str, generation: u32) -> String {
        if generation == 0 { id.into() } else { format!("{generation}/{id}") }
    }

    /// Returns the nonce ID in the ID of a record.
    pub fn parse_nonce_id(id: &str) -> &str {
        id.split_once('/').map_or(id, |(_, nonce_id)| nonce_id)
    }

    /// Returns the key of the reservation that the record under `key` ends, if that is a consumption.
    pub fn find_reservation_key(key: &[u8]) -> Option<Bytes> {
        let id = str::from_utf8(key.strip_prefix(&[Self::KEY_PREFIX])?).ok()?;
        Some(encode_key::<ReservationRecord>(Self::parse_nonce_id(id)))
    }

    /// Returns whether this claim of `session` leaves its nonce usable. That of an earlier release never does, since
    /// its holders consumed their parts.
    pub fn is_voided_by(&self, session: &SessionRecord) -> bool {
        matches!(session.outcome, SessionOutcome::Failed(_))
            && self.attempt_id == AttemptId::default()
    }

    /// Returns its Unix time in milliseconds, if it states one.
    pub fn get_time_ms(&self) -> Option<u64> {
        let value = u128::from_be_bytes(self.attempt_id);
        let is_timed_release = self.consumption == Consumption::Released && value as u64 == 0;
        self.unix_time_ms.or(is_timed_release.then_some((value >> u64::BITS) as u64))
    }
}

/// What ended a reservation.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Consumption {
    /// The client released it.
    Released,
    /// The session with this ID consumed it.
    Session(Arc<str>),
    /// It is lost at the node with this path, whose names are joined by slashes. The other nodes then
    /// discard their parts, so only this record can still name the responsible one.
    Lost(Arc<str>),
}

impl Consumption {
    /// Returns the loss at `path`, or at its lowest ancestor whose path fits into a record.
    pub fn from_lost_path(path: &[String]) -> Self {
        let mut texts = (0..=path.len()).rev().map(|depth| path[..depth].join("/"));
        Self::Lost(texts.find(|text| text.len() <= MAX_PATH_BYTES).unwrap_or_default().into())
    }
}

impl SessionRecord {
    /// Returns the record of an ID that `owner` has erased before any session was recorded.
    pub fn create_erased_unused(owner: Arc<str>) -> Self {
        let outcome = SessionOutcome::ErasedUnused;
        Self {
            request_digest: [0; _],
            tree: "".into(),
            owner,
            public_key: [0; _],
            outcome,
            details: None,
        }
    }

    /// Returns what replaces this record when its result is erased.
    pub fn create_tombstone(&self) -> Self {
        Self { outcome: SessionOutcome::Erased, public_key: [0; 32], ..self.clone() }
    }
}

impl StoredRecord for SessionRecord {
    const KEY_PREFIX: u8 = b's';

    fn get_format_version(&self) -> u8 {
        if self.details.is_some() { DETAILED_FORMAT_VERSION } else { FORMAT_VERSION }
    }
}

impl StoredRecord for CompletionRecord {
    const KEY_PREFIX: u8 = b'f';
}

impl StoredRecord for ReservationRecord {
    const KEY_PREFIX: u8 = b'r';

    fn get_format_version(&self) -> u8 {
        if self.is_finished() { FINISHED_FORMAT_VERSION } else { FORMAT_VERSION }
    }
}

impl StoredRecord for ConsumptionRecord {
    const KEY_PREFIX: u8 = b'c';

    fn get_format_version(&self) -> u8 {
        if self.unix_time_ms.is_some() { TIMED_FORMAT_VERSION } else { FORMAT_VERSION }
    }
}

impl Record for SessionRecord {
    fn encode(&self, buffer: &mut BytesMut) {
        buffer.put_slice(&self.request_digest);
        put_bytes(buffer, self.tree.as_bytes());
        put_bytes(buffer, self.owner.as_bytes());
        buffer.put_slice(&self.public_key);
        self.outcome.encode(buffer);
        self.details.iter().for_each(|details| details.encode(buffer));
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(Self {
            request_digest: reader.read_array()?,
            tree: read_text(reader, "tree")?,
            owner: read_text(reader, "owner")?,
            public_key: reader.read_array()?,
            outcome: Record::decode(reader)?,
            details: (!reader.is_empty()).then(|| Record::decode(reader)).transpose()?,
        })
    }
}

impl Record for SessionOutcome {
    fn encode(&self, buffer: &mut BytesMut) {
        match self {
            Self::Signed(signature) => {
                buffer.put_u8(1);
                buffer.put_slice(signature);
            }
            Self::PartiallySigned(partial) => {
                buffer.put_u8(2);
                buffer.put_slice(&partial.public_nonce);
                buffer.put_slice(&partial.partial_signature);
                buffer.put_slice(&partial.signature);
                buffer.put_u8(u8::from(partial.is_complete));
            }
            Self::Failed(culprits) => {
                buffer.put_u8(3);
                put_list(buffer, culprits, Record::encode);
            }
            Self::NonceLost(culprits) => {
                buffer.put_u8(4);
                put_list(buffer, culprits, Record::encode);
            }
            Self::Erased => buffer.put_u8(5),
            Self::ErasedUnused => buffer.put_u8(6),
        }
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(match reader.read_u8()? {
            1 => Self::Signed(reader.read_array()?),
            2 => Self::PartiallySigned(PartialOutcome {
                public_nonce: reader.read_array()?,
                partial_signature: reader.read_array()?,
                signature: reader.read_array()?,
                is_complete: reader.read_bool("is_complete")?,
            }),
            3 => Self::Failed(reader.read_list(Record::decode)?),
            4 => Self::NonceLost(reader.read_list(Record::decode)?),
            5 => Self::Erased,
            6 => Self::ErasedUnused,
            value => return Err(DecodeError::UnknownTag { field: "outcome", value }),
        })
    }
}

impl Record for Culprit {
    fn encode(&self, buffer: &mut BytesMut) {
        put_list(buffer, &self.path, |name, buffer| put_bytes(buffer, name.as_bytes()));
        put_bytes(buffer, self.reason.as_str().as_bytes());
        put_bytes(buffer, self.sealed_report.as_deref().unwrap_or_default());
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(Self {
            path: reader.read_list(|reader| read_text(reader, "node name"))?,
            reason: read_text(reader, "reason")?,
            sealed_report: Some(reader.read_bytes("sealed report", MAX_SEALED_REPORT_BYTES)?)
                .filter(|bytes| !bytes.is_empty()),
        })
    }
}

impl Record for CompletionRecord {
    fn encode(&self, buffer: &mut BytesMut) {
        buffer.put_u8(u8::from(self.0.is_some()));
        buffer.put_slice(self.0.as_slice().as_flattened());
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        reader.read_bool("signature flag")?.then(|| reader.read_array()).transpose().map(Self)
    }
}

impl Record for ReservationRecord {
    fn encode(&self, buffer: &mut BytesMut) {
        put_bytes(buffer, self.tree.as_bytes());
        buffer.put_slice(&self.tree_key);
        put_bytes(buffer, self.owner.as_bytes());
        buffer.put_u32(self.channel);
        buffer.put_slice(&self.attempt_id);
        buffer.put_slice(&self.reservation.funding_key);
        buffer.put_slice(&self.reservation.public_nonce);
        put_list(buffer, &self.parts, Record::encode);
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(Self {
            tree: read_text(reader, "tree")?,
            tree_key: reader.read_array()?,
            owner: read_text(reader, "owner")?,
            channel: reader.read_u32()?,
            attempt_id: reader.read_array()?,
            reservation: Reservation {
                funding_key: reader.read_array()?,
                public_nonce: reader.read_array()?,
            },
            parts: reader.read_list(Record::decode)?,
        })
    }
}

impl Record for ReservedPart {
    fn encode(&self, buffer: &mut BytesMut) {
        buffer.put_u32(self.replica_index);
        buffer.put_slice(&self.nonce_id);
        buffer.put_slice(&self.contribution.nonce.to_uncompressed());
        buffer.put_slice(&self.contribution.digest);
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(Self {
            replica_index: reader.read_u32()?,
            nonce_id: reader.read_array()?,
            contribution: Contribution {
                nonce: reader.read_parsed("reserved nonce", PublicNonce::from_uncompressed)?,
                digest: reader.read_array()?,
            },
        })
    }
}

impl Record for ConsumptionRecord {
    fn encode(&self, buffer: &mut BytesMut) {
        match &self.consumption {
            Consumption::Released => buffer.put_u8(0),
            Consumption::Session(session_id) => {
                buffer.put_u8(1);
                put_bytes(buffer, session_id.as_bytes());
            }
            Consumption::Lost(subtree) => {
                buffer.put_u8(2);
                put_bytes(buffer, subtree.as_bytes());
            }
        }
        buffer.put_slice(&self.attempt_id);
        self.unix_time_ms.into_iter().for_each(|time_ms| buffer.put_u64(time_ms));
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let consumption = match reader.read_u8()? {
            0 => Consumption::Released,
            1 => Consumption::Session(read_text(reader, "session ID")?),
            2 => Consumption::Lost(read_limited_text(reader, "subtree", MAX_PATH_BYTES)?),
            _ => return Err(DecodeError::InvalidValue { field: "consumption" }),
        };
        let attempt_id = reader.read_array()?;
        let unix_time_ms = (!reader.is_empty()).then(|| reader.read_u64()).transpose()?;
        Ok(Self { consumption, attempt_id, unix_time_ms })
    }
}

/// Appends the number of `items`, and then each of them.
pub fn put_list<T>(buffer: &mut BytesMut, items: &[T], put_item: impl Fn(&T, &mut BytesMut)) {
    buffer.put_u32(items.len() as u32);
    items.iter().for_each(|item| put_item(item, buffer));
}

/// Reads a length and that many bytes of UTF-8.
pub fn read_text<T: for<'a> From<&'a str>>(
    reader: &mut Reader,
    field: &'static str,
) -> Result<T, DecodeError> {
    read_limited_text(reader, field, MAX_TEXT_BYTES)
}

fn read_limited_text<T: for<'a> From<&'a str>>(
    reader: &mut Reader,
    field: &'static str,
    max_bytes: usize,
) -> Result<T, DecodeError> {
    let bytes = reader.read_bytes(field, max_bytes)?;
    str::from_utf8(&bytes).map(T::from).map_err(|_| DecodeError::InvalidValue { field })
}
