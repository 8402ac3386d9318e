//! Records that a parent sends to a child.

use std::time::Duration;

use bytes::{BufMut, Bytes, BytesMut};
use nestsig_musig::{Counterparty, KeySelector, PublicKey, PublicNonce, Taproot};
use nestsig_signer_core::hash::hash_parts;

use crate::listing::{Label, ListRequest, read_label};
use crate::sign_delta::decode_sign_delta;
use crate::{
    AttemptId, DecodeError, DeltaBase, KeyBytes, MAX_MESSAGE_BYTES, MAX_POLICY_DATA_BYTES, NonceId,
    Reader, Record, put_bytes,
};

/// Above the longest nonce path of a tree with 256 signers and depth 8.
pub(crate) const MAX_NONCE_PATH_BYTES: usize = 16 * 1024;

/// A record from a parent.
#[derive(Clone, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "the variants document their fields")]
#[expect(clippy::large_enum_variant, reason = "most records are signing requests")]
pub enum ParentRecord {
    /// Opens a link with the aggregate keys of the nodes for which the sender acts as the parent.
    /// The child closes the link unless it is enrolled directly under one of them.
    /// [`ANNOUNCEMENT_REQUEST_KEY`](crate::ANNOUNCEMENT_REQUEST_KEY) may be among the keys.
    Hello { parent_keys: Vec<KeyBytes> },
    /// Asks for `count` more pooled nonces, without a deadline. Unless `is_urgent`, the child may
    /// delay them briefly to share a frame.
    Refill { count: u32, is_urgent: bool },
    /// Tells a replica which part of its node's load it serves. It has no reply.
    Stripe(Stripe),
    /// Asks for one nonce or a failure by a deadline. A reserved nonce is for a counterparty: it
    /// outlives the link, and any replica of the parent can use it.
    Commit { header: RequestHeader, is_reserved: bool },
    /// A `Commit` of a reserved nonce, which the child then lists with `label`.
    Reserve { header: RequestHeader, label: Label },
    /// Asks for a page of the reservations at and below the child.
    List(ListRequest),
    /// Asks for a partial signature or a failure. It consumes a pooled nonce, and binds a reserved one.
    Sign(SignRequest),
    /// Asks whether a reserved nonce can still sign.
    Query { request_id: u64, timeout: Duration, nonce_id: NonceId },
    /// A `Query` whose sender also accepts [`NonceState::AtRisk`](crate::NonceState::AtRisk).
    Assess { request_id: u64, timeout: Duration, nonce_id: NonceId },
    /// Asks again for the reply to the `Commit` of a reserved nonce, and creates none.
    Fetch(FetchRequest),
    /// A `Sign` for a replica that may not have issued the reserved nonce. If that finds no equal nonce, it answers with a state.
    FetchAndSign(Box<FetchAndSignRequest>),
    /// Asks for a report of the node that delays the signing request with the
    /// [attempt prefix](crate::progress::AttemptPrefix) of `header`. If none is in progress, the answer is `Live`.
    Trace { header: RequestHeader },
    /// Discards a nonce. It has no reply.
    Release { nonce_id: NonceId },
    /// Discards the reserved nonce that was committed under `attempt_id`. A group forwards it even
    /// if it restarted and lost its own part, so that no signer keeps an orphan. It has no reply.
    Cancel { attempt_id: AttemptId },
    /// Asks for the partial signature of an earlier request on this link again. It names no nonce
    /// and has no context, so it cannot cause another signature. It has no reply of its own.
    Repeat { request_id: u64 },
}

/// One of `count` equal parts of a node's load. A group passes it to the same part of each child's replicas.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stripe {
    /// Less than `count`.
    pub index: u8,
    /// The number of replicas that share the load.
    pub count: u8,
}

impl Default for Stripe {
    /// Returns the whole load.
    fn default() -> Self {
        Self { index: 0, count: 1 }
    }
}

/// The fields of a request that can fail with a report.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RequestHeader {
    /// Echoed in the reply. Never 0.
    pub request_id: u64,
    /// Time left for the reply, in whole microseconds.
    pub timeout: Duration,
    /// Binds the failure report.
    pub attempt_id: AttemptId,
    /// Selects the child's enrollment.
    pub tree_key: KeyBytes,
}

/// Asks for a reserved nonce under an ID that is valid at the receiver, or for a report of its loss.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FetchRequest {
    /// Its attempt ID only binds the report.
    pub header: RequestHeader,
    /// The attempt ID of the `Commit`.
    pub reservation_id: AttemptId,
    /// Whether a group may use the whole timeout to wait for a child that is silent or disconnected.
    pub awaits_holders: bool,
    /// Whether a group with an entry may answer without asking its children.
    pub accepts_cached: bool,
    /// A group lists the entry that it rebuilds with this label, which is never empty.
    pub label: Option<Label>,
}

/// Round 2 with a reserved nonce that the receiver must first fetch.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FetchAndSignRequest {
    /// The public nonce that the parent has for the reservation.
    pub nonce: [u8; 128],
    /// Its digest.
    pub digest: [u8; 32],
    /// As in a [`FetchRequest`].
    pub label: Option<Label>,
    /// Its `nonce_id` is the attempt ID of the `Commit`.
    pub request: SignRequest,
}

/// Round 2 for one attempt.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SignRequest {
    /// Routing and deadline.
    pub header: RequestHeader,
    /// The child's nonce.
    pub nonce_id: NonceId,
    /// What to sign.
    pub context: SigningContext,
}

/// The part of a signing request that is equal for all children of one node.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SigningContext {
    /// Selects the root key.
    pub selector: KeySelector,
    /// The message, exactly as the client gave it.
    pub message: Bytes,
    /// Client-supplied input for the signers' policies.
    pub policy_data: Bytes,
    /// The summed nonce and child digests of each ancestor, top first. It is compact only for a child
    /// with [`Capabilities::COMPACT_PATHS`](crate::Capabilities::COMPACT_PATHS).
    pub nonce_path: Bytes,
    /// The final nonce `R` as `x || y`, only for a child with
    /// [`Capabilities::HINTS`](crate::Capabilities::HINTS). The child must not trust it.
    pub final_nonce_hint: Option<[u8; 64]>,
    /// With a counterparty, a hint for the second point of the root's nonce. It is sent only with the
    /// other hint, to a child with [`Capabilities::ROOT_POINTS`](crate::Capabilities::ROOT_POINTS).
    pub root_point: Option<[u8; 64]>,
}

impl SigningContext {
    /// Returns a hash of what the client has asked the tree `tree_key` to sign. A repeated request may change the policy
    /// data, the hints and the encoding of the nonce path, so an equal digest never allows a nonce to sign again.
    pub fn compute_digest(&self, tree_key: &KeyBytes) -> [u8; 32] {
        let mut head = BytesMut::with_capacity(256);
        self.selector.encode(&mut head);
        hash_parts("nestsig/reserved-request", &[tree_key, &head, &self.message])
    }
}

const HELLO: u8 = 1;
const REFILL: u8 = 2;
const COMMIT: u8 = 3;
const SIGN: u8 = 4;
const QUERY: u8 = 5;
const RELEASE: u8 = 6;
const CANCEL: u8 = 7;
const REPEAT: u8 = 8;
const SIGN_WITH_HINT: u8 = 10;
const SIGN_WITH_ROOT_POINT: u8 = 11;
const TRACE: u8 = 14;
const FETCH: u8 = 15;
const RESERVE: u8 = 16;
const LIST: u8 = 17;
const SIGN_DELTA: u8 = 20;
const STRIPE: u8 = 21;
const FETCH_AND_SIGN: u8 = 22;
const ASSESS: u8 = 23;

const AWAITS_HOLDERS: u8 = 1;
const ACCEPTS_CACHED: u8 = 2;

impl ParentRecord {
    /// Returns the signing request of a `Sign` or a `FetchAndSign`.
    pub fn get_sign_request_mut(&mut self) -> Option<&mut SignRequest> {
        match self {
            Self::Sign(request) => Some(request),
            Self::FetchAndSign(fetching) => Some(&mut fetching.request),
            _ => None,
        }
    }
}

impl SignRequest {
    /// Consumes the fields of a Sign of `record_type`.
    fn decode_fields(record_type: u8, reader: &mut Reader) -> Result<Self, DecodeError> {
        let (has_hint, has_root_point) = match record_type {
            SIGN => (false, false),
            SIGN_WITH_HINT => (true, false),
            SIGN_WITH_ROOT_POINT => (true, true),
            value => return Err(DecodeError::UnknownTag { field: "Sign record type", value }),
        };
        let mut read_point = |is_present: bool| is_present.then(|| reader.read_array()).transpose();
        let (final_nonce_hint, root_point) = (read_point(has_hint)?, read_point(has_root_point)?);
        Ok(Self {
            header: Record::decode(reader)?,
            nonce_id: reader.read_array()?,
            context: SigningContext {
                selector: Record::decode(reader)?,
                message: reader.read_bytes("message", MAX_MESSAGE_BYTES)?,
                policy_data: reader.read_bytes("policy_data", MAX_POLICY_DATA_BYTES)?,
                nonce_path: reader.read_bytes("nonce_path", MAX_NONCE_PATH_BYTES)?,
                final_nonce_hint,
                root_point,
            },
        })
    }

    /// Appends the record up to the length of its nonce path.
    fn encode_head(&self, buffer: &mut BytesMut) {
        match (&self.context.final_nonce_hint, &self.context.root_point) {
            (None, _) => buffer.put_u8(SIGN),
            (Some(hint), None) => {
                buffer.put_u8(SIGN_WITH_HINT);
                buffer.put_slice(hint);
            }
            (Some(hint), Some(root_point)) => {
                buffer.put_u8(SIGN_WITH_ROOT_POINT);
                buffer.put_slice(hint);
                buffer.put_slice(root_point);
            }
        }
        let Self { header, nonce_id, context } = self;
        header.encode(buffer);
        buffer.put_slice(nonce_id);
        context.selector.encode(buffer);
        put_bytes(buffer, &context.message);
        put_bytes(buffer, &context.policy_data);
        buffer.put_u32(context.nonce_path.len() as u32);
    }
}

impl Record for ParentRecord {
    fn encode(&self, buffer: &mut BytesMut) {
        match self {
            Self::Hello { parent_keys } => {
                buffer.put_u8(HELLO);
                buffer.put_u32(parent_keys.len() as u32);
                buffer.put_slice(parent_keys.as_flattened());
            }
            Self::Refill { count, is_urgent } => {
                buffer.put_u8(REFILL);
                buffer.put_u32(*count);
                buffer.put_u8(u8::from(*is_urgent));
            }
            Self::Stripe(Stripe { index, count }) => buffer.put_slice(&[STRIPE, *index, *count]),
            Self::Commit { header, is_reserved } => {
                buffer.put_u8(COMMIT);
                header.encode(buffer);
                buffer.put_u8(u8::from(*is_reserved));
            }
            Self::Reserve { header, label } => {
                buffer.put_u8(RESERVE);
                header.encode(buffer);
                put_bytes(buffer, label);
            }
            Self::List(request) => {
                buffer.put_u8(LIST);
                request.encode(buffer);
            }
            Self::Sign(request) => {
                request.encode_head(buffer);
                buffer.put_slice(&request.context.nonce_path);
            }
            Self::Query { request_id, timeout, nonce_id }
            | Self::Assess { request_id, timeout, nonce_id } => {
                buffer.put_u8(if let Self::Query { .. } = self { QUERY } else { ASSESS });
                buffer.put_u64(*request_id);
                timeout.encode(buffer);
                buffer.put_slice(nonce_id);
            }
            Self::Fetch(request) => {
                buffer.put_u8(FETCH);
                request.header.encode(buffer);
                buffer.put_slice(&request.reservation_id);
                buffer.put_u8(
                    (u8::from(request.awaits_holders) * AWAITS_HOLDERS)
                        | (u8::from(request.accepts_cached) * ACCEPTS_CACHED),
                );
                put_bytes(buffer, request.label.as_deref().unwrap_or_default());
            }
            Self::FetchAndSign(fetching) => {
                let FetchAndSignRequest { nonce, digest, label, request } = &**fetching;
                buffer.put_u8(FETCH_AND_SIGN);
                buffer.put_slice(nonce);
                buffer.put_slice(digest);
                put_bytes(buffer, label.as_deref().unwrap_or_default());
                request.encode_head(buffer);
                buffer.put_slice(&request.context.nonce_path);
            }
            Self::Trace { header } => {
                buffer.put_u8(TRACE);
                header.encode(buffer);
            }
            Self::Cancel { attempt_id } => {
                buffer.put_u8(CANCEL);
                buffer.put_slice(attempt_id);
            }
            Self::Repeat { request_id } => {
                buffer.put_u8(REPEAT);
                buffer.put_u64(*request_id);
            }
            Self::Release { nonce_id } => {
                buffer.put_u8(RELEASE);
                buffer.put_slice(nonce_id);
            }
        }
    }

    fn encode_head(
        &self,
        buffer: &mut BytesMut,
        delta_base: Option<&mut DeltaBase>,
    ) -> Option<&Bytes> {
        let Self::Sign(request) = self else {
            self.encode(buffer);
            return None;
        };
        match delta_base {
            Some(base) => {
                buffer.put_u8(SIGN_DELTA);
                base.encode_head(request, buffer);
            }
            None => request.encode_head(buffer),
        }
        Some(&request.context.nonce_path)
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(match reader.read_u8()? {
            HELLO => Self::Hello { parent_keys: reader.read_list(Reader::read_array)? },
            REFILL => Self::Refill {
                count: reader.read_u32()?,
                is_urgent: reader.read_bool("is_urgent")?,
            },
            STRIPE => match reader.read_array()? {
                [index, count] if index < count => Self::Stripe(Stripe { index, count }),
                [value, _] => return Err(DecodeError::UnknownTag { field: "stripe index", value }),
            },
            COMMIT => Self::Commit {
                header: Record::decode(reader)?,
                is_reserved: reader.read_bool("is_reserved")?,
            },
            RESERVE => {
                Self::Reserve { header: Record::decode(reader)?, label: read_label(reader)? }
            }
            LIST => Self::List(Record::decode(reader)?),
            record_type @ (SIGN | SIGN_WITH_HINT | SIGN_WITH_ROOT_POINT) => {
                Self::Sign(SignRequest::decode_fields(record_type, reader)?)
            }
            FETCH_AND_SIGN => Self::FetchAndSign(Box::new(FetchAndSignRequest {
                nonce: reader.read_array()?,
                digest: reader.read_array()?,
                label: Some(read_label(reader)?).filter(|label| !label.is_empty()),
                request: SignRequest::decode_fields(reader.read_u8()?, reader)?,
            })),
            SIGN_DELTA => Self::Sign(decode_sign_delta(reader)?),
            QUERY => Self::Query {
                request_id: reader.read_u64()?,
                timeout: Record::decode(reader)?,
                nonce_id: reader.read_array()?,
            },
            ASSESS => Self::Assess {
                request_id: reader.read_u64()?,
                timeout: Record::decode(reader)?,
                nonce_id: reader.read_array()?,
            },
            FETCH => {
                let (header, reservation_id) = (Record::decode(reader)?, reader.read_array()?);
                let flags = reader.read_u8()?;
                if flags & !(AWAITS_HOLDERS | ACCEPTS_CACHED) != 0 {
                    return Err(DecodeError::UnknownTag { field: "Fetch flags", value: flags });
                }
                Self::Fetch(FetchRequest {
                    header,
                    reservation_id,
                    awaits_holders: flags & AWAITS_HOLDERS != 0,
                    accepts_cached: flags & ACCEPTS_CACHED != 0,
                    label: Some(read_label(reader)?).filter(|label| !label.is_empty()),
                })
            }
            TRACE => Self::Trace { header: Record::decode(reader)? },
            CANCEL => Self::Cancel { attempt_id: reader.read_array()? },
            RELEASE => Self::Release { nonce_id: reader.read_array()? },
            REPEAT => Self::Repeat { request_id: reader.read_u64()? },
            value => return Err(DecodeError::UnknownTag { field: "parent record type", value }),
        })
    }
}

impl Record for Duration {
    fn encode(&self, buffer: &mut BytesMut) {
        buffer.put_u32(u32::try_from(self.as_micros()).unwrap_or(u32::MAX));
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(Self::from_micros(reader.read_u32()?.into()))
    }
}

impl Record for RequestHeader {
    fn encode(&self, buffer: &mut BytesMut) {
        buffer.put_u64(self.request_id);
        self.timeout.encode(buffer);
        buffer.put_slice(&self.attempt_id);
        buffer.put_slice(&self.tree_key);
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(Self {
            request_id: reader.read_u64()?,
            timeout: Record::decode(reader)?,
            attempt_id: reader.read_array()?,
            tree_key: reader.read_array()?,
        })
    }
}

impl Record for KeySelector {
    fn encode(&self, buffer: &mut BytesMut) {
        buffer.put_u8(u8::from(self.channel.is_some()));
        if let Some(channel) = self.channel {
            buffer.put_u32(channel);
        }
        match &self.taproot {
            None => buffer.put_u8(0),
            Some(Taproot::Bip86) => buffer.put_u8(1),
            Some(Taproot::MerkleRoot(root)) => {
                buffer.put_u8(2);
                buffer.put_slice(root);
            }
        }
        buffer.put_u8(u8::from(self.counterparty.is_some()));
        if let Some(counterparty) = &self.counterparty {
            buffer.put_slice(&counterparty.key.to_uncompressed());
            buffer.put_slice(&counterparty.nonce.to_uncompressed());
        }
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let channel = reader.read_bool("channel flag")?.then(|| reader.read_u32()).transpose()?;
        let taproot = match reader.read_u8()? {
            0 => None,
            1 => Some(Taproot::Bip86),
            2 => Some(Taproot::MerkleRoot(reader.read_array()?)),
            value => return Err(DecodeError::UnknownTag { field: "taproot mode", value }),
        };
        let counterparty = if reader.read_bool("counterparty flag")? {
            Some(Counterparty {
                key: reader.read_parsed("counterparty key", PublicKey::from_uncompressed)?,
                nonce: reader.read_parsed("counterparty nonce", PublicNonce::from_uncompressed)?,
            })
        } else {
            None
        };
        Ok(Self { channel, taproot, counterparty })
    }
}
