//! The records on a link from a coordinator to a store witness. Each request gets one reply, in order.

use std::sync::Arc;

use bytes::{BufMut, BytesMut};
use nestsig_wire::{DecodeError, Reader, Record, put_bytes};

use crate::checkpoint::read_sequence;
use crate::{Chain, Checkpoint, Fingerprint, Position, WitnessId, WitnessList};

/// Above the longest node name and store name together, the longest ID prefix and the longest address.
const MAX_TEXT_BYTES: usize = 512;
const ADVANCE_TAG: u8 = 0x40;
const REPLY_TAG: u8 = 0x41;

/// Depends on every call that arrived before its request, so a clone cannot reuse a reply for another call.
pub type Challenge = [u8; 16];

/// A checkpoint that a witness may accept.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Proposal {
    /// The checkpoint's branch.
    pub branch: u64,
    /// The links from the confirmed checkpoint to the proposed one.
    pub chain: Chain,
    /// The store's list at the proposed checkpoint.
    pub witnesses: WitnessList,
}

/// Asks a witness for its checkpoint, after it has tried to advance that.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Advance {
    /// With the name in the coordinator's certificate, it selects the witness's entry.
    pub store_name: Arc<str>,
    /// The reply repeats it.
    pub challenge: Challenge,
    /// A checkpoint that a quorum has held.
    pub confirmed: Checkpoint,
    /// The store's list at `confirmed`, or a later one.
    pub confirmed_witnesses: WitnessList,
    /// The latest checkpoint that the coordinator has read.
    pub proposal: Option<Proposal>,
    /// The latest Unix time in a recorded UUIDv7 ID.
    pub latest_id_time_ms: u64,
    /// The latest state from which a coordinator may answer with a record or an expiry.
    pub latest_answer: Position,
    /// The state that a recovery starts from. The reply tells whether it was confirmed.
    pub origin: Fingerprint,
}

/// A witness's synced state for one store.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Reply {
    /// That of the request.
    pub challenge: Challenge,
    /// Who votes.
    pub witness_id: WitnessId,
    /// The witness's checkpoint.
    pub checkpoint: Checkpoint,
    /// Whether `checkpoint` is the request's proposal or descends from it.
    pub has_proposal: bool,
    /// The maximum over all requests, across branches.
    pub latest_id_time_ms: u64,
    /// The maximum over all requests.
    pub latest_answer: Position,
    /// That of the request.
    pub origin: Fingerprint,
    /// Whether the witness remembers a request whose confirmed checkpoint was `origin`.
    pub is_origin_confirmed: bool,
    /// The witness's last checkpoint on an earlier branch than that of `checkpoint`. It knows of no answer on
    /// a branch between the two.
    pub replaced: Checkpoint,
    /// The list of `checkpoint`, or a later one that an unfinished recovery has missed.
    pub witnesses: WitnessList,
}

pub(crate) fn read_text(reader: &mut Reader, field: &'static str) -> Result<Arc<str>, DecodeError> {
    let bytes = reader.read_bytes(field, MAX_TEXT_BYTES)?;
    str::from_utf8(&bytes).map(Arc::from).map_err(|_| DecodeError::InvalidValue { field })
}

pub(crate) fn read_tag(
    reader: &mut Reader,
    field: &'static str,
    expected: u8,
) -> Result<(), DecodeError> {
    let value = reader.read_u8()?;
    (value == expected).then_some(()).ok_or(DecodeError::UnknownTag { field, value })
}

impl Record for Advance {
    fn encode(&self, buffer: &mut BytesMut) {
        buffer.put_u8(ADVANCE_TAG);
        put_bytes(buffer, self.store_name.as_bytes());
        buffer.put_slice(&self.challenge);
        self.confirmed.encode(buffer);
        self.confirmed_witnesses.encode(buffer);
        buffer.put_u8(self.proposal.is_some().into());
        if let Some(Proposal { branch, chain, witnesses }) = &self.proposal {
            buffer.put_u64(*branch);
            chain.encode(buffer);
            witnesses.encode(buffer);
        }
        buffer.put_u64(self.latest_id_time_ms);
        self.latest_answer.encode(buffer);
        buffer.put_slice(&self.origin);
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let read_proposal = |reader: &mut Reader| {
            Ok(Proposal {
                branch: read_sequence(reader)?,
                chain: Chain::decode(reader)?,
                witnesses: WitnessList::decode(reader)?,
            })
        };
        read_tag(reader, "store witness request type", ADVANCE_TAG)?;
        Ok(Self {
            store_name: read_text(reader, "store name")?,
            challenge: reader.read_array()?,
            confirmed: Checkpoint::decode(reader)?,
            confirmed_witnesses: WitnessList::decode(reader)?,
            proposal: reader
                .read_bool("proposal flag")?
                .then(|| read_proposal(reader))
                .transpose()?,
            latest_id_time_ms: reader.read_u64()?,
            latest_answer: Position::decode(reader)?,
            origin: reader.read_array()?,
        })
    }
}

impl Record for Reply {
    fn encode(&self, buffer: &mut BytesMut) {
        buffer.put_u8(REPLY_TAG);
        buffer.put_slice(&self.challenge);
        buffer.put_slice(&self.witness_id);
        self.checkpoint.encode(buffer);
        buffer.put_u8(self.has_proposal.into());
        buffer.put_u64(self.latest_id_time_ms);
        self.latest_answer.encode(buffer);
        buffer.put_slice(&self.origin);
        buffer.put_u8(self.is_origin_confirmed.into());
        self.replaced.encode(buffer);
        self.witnesses.encode(buffer);
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        read_tag(reader, "store witness reply type", REPLY_TAG)?;
        Ok(Self {
            challenge: reader.read_array()?,
            witness_id: reader.read_array()?,
            checkpoint: Checkpoint::decode(reader)?,
            has_proposal: reader.read_bool("proposal flag")?,
            latest_id_time_ms: reader.read_u64()?,
            latest_answer: Position::decode(reader)?,
            origin: reader.read_array()?,
            is_origin_confirmed: reader.read_bool("origin flag")?,
            replaced: Checkpoint::decode(reader)?,
            witnesses: WitnessList::decode(reader)?,
        })
    }
}
