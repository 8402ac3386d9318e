//! Orders the runs of one session with a reserved nonce on different coordinators.
//!
//! A claim and a session's record have different keys, so the store does not order them. A failure could
//! then be recorded before or during another run's attempt, and discard its signature. Each generation of
//! a session therefore has a write-once *decision*, which precedes both: either a run may claim the nonce,
//! or the session has failed. A loss needs none, since it is written under the claim's own key.
//!
//! A coordinator without peers stores no decisions, because its own runs never overlap.

use bytes::{BufMut, BytesMut};
use nestsig_wire::{DecodeError, Reader, Record};

use crate::records::{SessionRecord, StoredRecord};

/// How one generation of a session proceeds. Its ID ends in the session's, and expires with that.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum DecisionRecord {
    /// The runs compete for this generation's claim.
    Claim,
    /// Every run writes this record, since the one that has found the failure may have stopped.
    Failure(Box<SessionRecord>),
}

impl StoredRecord for DecisionRecord {
    const KEY_PREFIX: u8 = b'd';
}

impl Record for DecisionRecord {
    fn encode(&self, buffer: &mut BytesMut) {
        buffer.put_u8(u8::from(*self != Self::Claim));
        if let Self::Failure(record) = self {
            record.encode(buffer);
        }
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        if !reader.read_bool("failure flag")? {
            return Ok(Self::Claim);
        }
        Ok(Self::Failure(Box::new(Record::decode(reader)?)))
    }
}
