//! The records that a signer and a witness exchange.

use bytes::{BufMut, BytesMut};
use nestsig_signer_core::hash::hash_parts;
use nestsig_signer_core::{Head, Token};
use nestsig_wire::{DecodeError, Reader, Record};

/// Identifies a running kernel. One snapshot can contain all processes that have the same.
pub type HostId = [u8; 32];

/// Returns the ID of the kernel with `boot_id`.
pub fn derive_host_id(boot_id: &[u8]) -> HostId {
    hash_parts("nestsig/host-id", &[boot_id])
}

/// A record from a signer to a witness. Each has one reply.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "the variants document their fields")]
pub enum WitnessRequest {
    /// Starts an incarnation.
    Register,
    /// Appends a batch if the incarnation's head is `previous_head`.
    Extend { token: Token, previous_head: Head, batch_digest: [u8; 32] },
    /// Asks for the head, to continue an incarnation on a new link.
    Resume { token: Token },
    /// Asks on which host the witness runs.
    GetHost,
}

/// A record from a witness to a signer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "the variants document their fields")]
pub enum WitnessReply {
    /// Answers a registration.
    Registered { token: Token },
    /// An extension succeeded and produced `head`.
    Extended { token: Token, head: Head },
    /// Answers a resumption with the current `head`.
    Resumed { token: Token, head: Head },
    /// The extension's previous head is not the current one.
    Conflict { token: Token },
    /// The witness holds no such incarnation for this signer.
    UnknownIncarnation { token: Token },
    /// Follows each answer for a register, once the witness has tried to write that value to its disk.
    SaveResult { token: Token, is_saved: bool },
    /// Answers [`WitnessRequest::GetHost`].
    Host { id: HostId },
}

const REGISTER: u8 = 1;
const EXTEND: u8 = 2;
const RESUME: u8 = 3;
const CONFLICT: u8 = 4;
const UNKNOWN_INCARNATION: u8 = 5;
const SAVED: u8 = 6;
const UNSAVED: u8 = 7;
const HOST: u8 = 8;

fn put_record(buffer: &mut BytesMut, record_type: u8, fields: &[[u8; 32]]) {
    buffer.put_u8(record_type);
    buffer.put_slice(fields.as_flattened());
}

impl Record for WitnessRequest {
    fn encode(&self, buffer: &mut BytesMut) {
        match *self {
            Self::Register => put_record(buffer, REGISTER, &[]),
            Self::Extend { token, previous_head, batch_digest } => {
                put_record(buffer, EXTEND, &[token, previous_head, batch_digest]);
            }
            Self::Resume { token } => put_record(buffer, RESUME, &[token]),
            Self::GetHost => put_record(buffer, HOST, &[]),
        }
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(match reader.read_u8()? {
            REGISTER => Self::Register,
            EXTEND => Self::Extend {
                token: reader.read_array()?,
                previous_head: reader.read_array()?,
                batch_digest: reader.read_array()?,
            },
            RESUME => Self::Resume { token: reader.read_array()? },
            HOST => Self::GetHost,
            value => return Err(DecodeError::UnknownTag { field: "witness request type", value }),
        })
    }
}

impl Record for WitnessReply {
    fn encode(&self, buffer: &mut BytesMut) {
        match *self {
            Self::Registered { token } => put_record(buffer, REGISTER, &[token]),
            Self::Extended { token, head } => put_record(buffer, EXTEND, &[token, head]),
            Self::Resumed { token, head } => put_record(buffer, RESUME, &[token, head]),
            Self::Conflict { token } => put_record(buffer, CONFLICT, &[token]),
            Self::UnknownIncarnation { token } => put_record(buffer, UNKNOWN_INCARNATION, &[token]),
            Self::Host { id } => put_record(buffer, HOST, &[id]),
            Self::SaveResult { token, is_saved } => {
                put_record(buffer, if is_saved { SAVED } else { UNSAVED }, &[token]);
            }
        }
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let (record_type, token) = (reader.read_u8()?, reader.read_array()?);
        Ok(match record_type {
            REGISTER => Self::Registered { token },
            EXTEND => Self::Extended { token, head: reader.read_array()? },
            RESUME => Self::Resumed { token, head: reader.read_array()? },
            CONFLICT => Self::Conflict { token },
            UNKNOWN_INCARNATION => Self::UnknownIncarnation { token },
            HOST => Self::Host { id: token },
            SAVED | UNSAVED => Self::SaveResult { token, is_saved: record_type == SAVED },
            value => return Err(DecodeError::UnknownTag { field: "witness reply type", value }),
        })
    }
}
