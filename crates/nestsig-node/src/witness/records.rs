//! The records that a signer and a witness exchange.

use bytes::{BufMut, BytesMut};
use nestsig_signer_core::hash::hash_parts;
use nestsig_signer_core::{Head, Token};
use nestsig_wire::{DecodeError, Reader, Record};

use super::legacy_registers::LegacyDigest;
use super::signer_record::{FreezeId, ReplicaId, SettingsState, SettingsVersion};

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
    /// Its reply is the [`RecordStatus`].
    Record(RecordRequest),
}

/// A change of the signer's durable record.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "the variants document their fields")]
pub enum RecordRequest {
    /// Reports the `settings` of the link's `replica`, and precedes the other requests. A register that starts
    /// with `legacy_freeze` becomes a freeze.
    SetSettings { replica: ReplicaId, settings: SettingsVersion, legacy_freeze: LegacyDigest },
    /// Freezes every replica of the signer.
    Freeze { id: FreezeId },
    /// Lifts the freeze if it has this `id`.
    Unfreeze { id: FreezeId },
}

/// The signer's durable record, as it concerns one link. The witness sends it after each change.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RecordStatus {
    /// How many [`RecordRequest`]s of the link it reflects.
    pub request_count: u32,
    /// Present while the signer is frozen.
    pub freeze_id: Option<FreezeId>,
    /// Of the link's replica.
    pub settings: SettingsState,
    /// Whether it outlasts a restart of the witness.
    pub is_saved: bool,
}

impl RecordStatus {
    /// Returns whether an extension closes the link.
    pub fn refuses_extensions(&self) -> bool {
        self.freeze_id.is_some() || matches!(self.settings, SettingsState::Outdated(_))
    }

    fn encode(&self, buffer: &mut BytesMut) {
        buffer.put_u32(self.request_count);
        buffer.put_slice(&[self.is_saved.into(), self.freeze_id.is_some().into()]);
        buffer.put_slice(self.freeze_id.as_slice().as_flattened());
        let (state, number) = match self.settings {
            SettingsState::Current(number) => (0, number),
            SettingsState::Outdated(number) => (1, number),
            SettingsState::Unrecorded => return buffer.put_u8(2),
        };
        buffer.put_u8(state);
        buffer.put_u64(number);
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(Self {
            request_count: reader.read_u32()?,
            is_saved: reader.read_bool("is_saved")?,
            freeze_id: reader.read_bool("is_frozen")?.then(|| reader.read_array()).transpose()?,
            settings: match reader.read_u8()? {
                0 => SettingsState::Current(u64::from_be_bytes(reader.read_array()?)),
                1 => SettingsState::Outdated(u64::from_be_bytes(reader.read_array()?)),
                2 => SettingsState::Unrecorded,
                value => return Err(DecodeError::UnknownTag { field: "settings state", value }),
            },
        })
    }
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
    /// Answers [`WitnessRequest::GetHost`].
    Host { id: HostId },
    /// Answers a [`RecordRequest`], or reports a change.
    Status(RecordStatus),
}

const REGISTER: u8 = 1;
const EXTEND: u8 = 2;
const RESUME: u8 = 3;
const CONFLICT: u8 = 4;
const UNKNOWN_INCARNATION: u8 = 5;
// Signers of 21bc6881 have another meaning for the replies 6 and 7.
const HOST: u8 = 8;
const SET_SETTINGS: u8 = 9;
const FREEZE: u8 = 10;
const UNFREEZE: u8 = 11;
const STATUS: u8 = 9;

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
            Self::Record(RecordRequest::SetSettings { replica, settings, legacy_freeze }) => {
                put_record(buffer, SET_SETTINGS, &[replica, settings.digest]);
                buffer.put_u64(settings.number);
                buffer.put_slice(&legacy_freeze);
            }
            Self::Record(RecordRequest::Freeze { id }) => put_record(buffer, FREEZE, &[id]),
            Self::Record(RecordRequest::Unfreeze { id }) => put_record(buffer, UNFREEZE, &[id]),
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
            SET_SETTINGS => Self::Record(RecordRequest::SetSettings {
                replica: reader.read_array()?,
                settings: SettingsVersion {
                    digest: reader.read_array()?,
                    number: u64::from_be_bytes(reader.read_array()?),
                },
                legacy_freeze: reader.read_array()?,
            }),
            FREEZE => Self::Record(RecordRequest::Freeze { id: reader.read_array()? }),
            UNFREEZE => Self::Record(RecordRequest::Unfreeze { id: reader.read_array()? }),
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
            Self::Status(status) => {
                buffer.put_u8(STATUS);
                status.encode(buffer);
            }
        }
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(match reader.read_u8()? {
            REGISTER => Self::Registered { token: reader.read_array()? },
            EXTEND => Self::Extended { token: reader.read_array()?, head: reader.read_array()? },
            RESUME => Self::Resumed { token: reader.read_array()?, head: reader.read_array()? },
            CONFLICT => Self::Conflict { token: reader.read_array()? },
            UNKNOWN_INCARNATION => Self::UnknownIncarnation { token: reader.read_array()? },
            HOST => Self::Host { id: reader.read_array()? },
            STATUS => Self::Status(RecordStatus::decode(reader)?),
            value => return Err(DecodeError::UnknownTag { field: "witness reply type", value }),
        })
    }
}
