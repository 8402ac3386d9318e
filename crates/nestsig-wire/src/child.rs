//! Records that a child sends to its parent. Each type has one size, for a signer and a group, except
//! for a page, which repeats what the parent has sent.

use bytes::{BufMut, BytesMut};

use crate::listing::Page;
use crate::{Announcement, DecodeError, Epoch, KeyBytes, NonceId, Reader, Record, Report};

/// A record from a child. Points and scalars stay encoded, so that the parent can blame the child
/// for an invalid one.
#[derive(Clone, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "the variants document their fields")]
pub enum ChildRecord {
    /// Answers the parent's hello.
    Hello { key: KeyBytes, epoch: Epoch },
    /// A round 1 contribution with uncompressed points. `request_id` is 0 in reply to a refill.
    Nonce { request_id: u64, nonce_id: NonceId, nonce: [u8; 128], digest: [u8; 32] },
    /// Answers a signing request.
    PartialSignature { request_id: u64, signature: [u8; 32] },
    /// Answers a query, or a fetch that has neither found its nonce nor a loss.
    NonceState { request_id: u64, state: NonceState },
    /// Answers a commit or signing request that did not succeed, or a trace.
    Failure { request_id: u64, failure: Failure },
    /// Answers a fetch of a nonce that the child lacks and cannot rebuild. `report` names the node that lacks its part.
    Loss { request_id: u64, report: Report },
    /// Answers a `List`.
    Page { request_id: u64, page: Page },
    /// Asks a parent that has sent a `List` to list everything again, since a cancellation may have been lost.
    Relist,
    /// Pooled nonces sent before this record are to be released. Unserved refills stay due.
    Notice { epoch: Epoch, kind: NoticeKind },
    /// The first record, if the parent's hello asks for it. It recurs when the capabilities change.
    Announcement(Announcement),
    /// A record whose content the parent skips. Existing devices send some between the announcement and
    /// the hello.
    Ignored,
}

/// Why a child withdraws its pooled nonces.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum NoticeKind {
    /// They expire soon. The parent may use them until replacements arrive.
    Stale = 0,
    /// They may be unusable.
    Lost = 1,
    /// The child is shutting down and sends no more.
    Draining = 2,
}

/// Why a request did not succeed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Failure {
    /// Whether an attempt with other nonces may succeed.
    pub is_retryable: bool,
    /// The findings along the failing path, sealed to the audit key.
    pub report: Report,
}

/// Whether a reserved nonce can still sign. A group reports the maximum over its children.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum NonceState {
    /// Every signer below holds its part.
    Live,
    /// Like `Live`, but the only holder of a part expects to lose it. It answers only an `Assess`.
    AtRisk,
    /// A node below did not answer.
    Unknown,
    /// Like `Unknown`, and no replica can replace that node. It answers only a `Fetch`.
    Silent,
    /// A node below no longer holds its part.
    Lost,
}

impl NonceState {
    fn to_byte(self) -> u8 {
        match self {
            Self::Live => 0,
            Self::Unknown => 1,
            Self::Lost => 2,
            Self::AtRisk => 3,
            Self::Silent => 4,
        }
    }
}

const HELLO: u8 = 1;
const NONCE: u8 = 2;
const PARTIAL_SIGNATURE: u8 = 3;
const NONCE_STATE: u8 = 4;
const FAILURE: u8 = 5;
const NOTICE: u8 = 6;
const ANNOUNCEMENT: u8 = 7;
const IGNORED: u8 = 8;
const LOSS: u8 = 9;
const PAGE: u8 = 11;
const RELIST: u8 = 12;

const IGNORED_BYTES: usize = 112;

impl Record for ChildRecord {
    fn encode(&self, buffer: &mut BytesMut) {
        match self {
            Self::Hello { key, epoch } => {
                buffer.put_u8(HELLO);
                buffer.put_slice(key);
                buffer.put_slice(epoch);
            }
            Self::Nonce { request_id, nonce_id, nonce, digest } => {
                buffer.put_u8(NONCE);
                buffer.put_u64(*request_id);
                buffer.put_slice(nonce_id);
                buffer.put_slice(nonce);
                buffer.put_slice(digest);
            }
            Self::PartialSignature { request_id, signature } => {
                buffer.put_u8(PARTIAL_SIGNATURE);
                buffer.put_u64(*request_id);
                buffer.put_slice(signature);
            }
            Self::NonceState { request_id, state } => {
                buffer.put_u8(NONCE_STATE);
                buffer.put_u64(*request_id);
                buffer.put_u8(state.to_byte());
            }
            Self::Failure { request_id, failure } => {
                buffer.put_u8(FAILURE);
                buffer.put_u64(*request_id);
                buffer.put_u8(u8::from(failure.is_retryable));
                buffer.put_slice(failure.report.as_slice());
            }
            Self::Loss { request_id, report } => {
                buffer.put_u8(LOSS);
                buffer.put_u64(*request_id);
                buffer.put_slice(report.as_slice());
            }
            Self::Page { request_id, page } => {
                buffer.put_u8(PAGE);
                buffer.put_u64(*request_id);
                page.encode(buffer);
            }
            Self::Relist => buffer.put_u8(RELIST),
            Self::Notice { epoch, kind } => {
                buffer.put_u8(NOTICE);
                buffer.put_slice(epoch);
                buffer.put_u8(*kind as u8);
            }
            Self::Announcement(announcement) => {
                buffer.put_u8(ANNOUNCEMENT);
                announcement.encode(buffer);
            }
            Self::Ignored => {
                buffer.put_u8(IGNORED);
                buffer.put_bytes(0, IGNORED_BYTES);
            }
        }
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(match reader.read_u8()? {
            HELLO => Self::Hello { key: reader.read_array()?, epoch: reader.read_array()? },
            NONCE => Self::Nonce {
                request_id: reader.read_u64()?,
                nonce_id: reader.read_array()?,
                nonce: reader.read_array()?,
                digest: reader.read_array()?,
            },
            PARTIAL_SIGNATURE => Self::PartialSignature {
                request_id: reader.read_u64()?,
                signature: reader.read_array()?,
            },
            NONCE_STATE => Self::NonceState {
                request_id: reader.read_u64()?,
                state: match reader.read_u8()? {
                    0 => NonceState::Live,
                    1 => NonceState::Unknown,
                    2 => NonceState::Lost,
                    3 => NonceState::AtRisk,
                    4 => NonceState::Silent,
                    value => return Err(DecodeError::UnknownTag { field: "nonce state", value }),
                },
            },
            FAILURE => Self::Failure {
                request_id: reader.read_u64()?,
                failure: Failure {
                    is_retryable: reader.read_bool("is_retryable")?,
                    report: Box::new(reader.read_array()?),
                },
            },
            LOSS => Self::Loss {
                request_id: reader.read_u64()?,
                report: Box::new(reader.read_array()?),
            },
            PAGE => Self::Page { request_id: reader.read_u64()?, page: Record::decode(reader)? },
            RELIST => Self::Relist,
            NOTICE => Self::Notice {
                epoch: reader.read_array()?,
                kind: match reader.read_u8()? {
                    0 => NoticeKind::Stale,
                    1 => NoticeKind::Lost,
                    2 => NoticeKind::Draining,
                    value => return Err(DecodeError::UnknownTag { field: "notice kind", value }),
                },
            },
            ANNOUNCEMENT => Self::Announcement(Record::decode(reader)?),
            IGNORED => reader.read_array::<IGNORED_BYTES>().map(|_| Self::Ignored)?,
            value => return Err(DecodeError::UnknownTag { field: "child record type", value }),
        })
    }
}
