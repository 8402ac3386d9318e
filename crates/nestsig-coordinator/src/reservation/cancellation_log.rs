//! The stored log of cancellations, which outlasts the coordinator that had them in its queues.
//!
//! The write that ends a nonce ID without a signature also appends an *entry*. Any coordinator later reads
//! it, repeats the cancellations of the IDs that have indeed ended, and writes a *checkpoint* once all
//! signers have confirmed them. Retention deletes an entry only together with its checkpoint.
//!
//! Each run of a coordinator has a sequence of its own. Keys order it from the latest record to the earliest, so
//! a reader stops at the first checkpoint.

use std::sync::Arc;
use std::time::Duration;

use bytes::{BufMut, Bytes, BytesMut};
use nestsig_records::records::{
    ReservationRecord, StoredRecord, encode_key, encode_record, put_list, read_text,
};
use nestsig_wire::{AttemptId, DecodeError, KeyBytes, Reader, Record, put_bytes};
use uuid::{Builder, Uuid};

/// What cancels the nonces of one nonce ID.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Cancellation {
    /// The client's ID. It may not have ended, since the write that logs it can fail or lose a race.
    pub nonce_id: Arc<str>,
    pub(crate) owner: Arc<str>,
    pub(crate) tree_key: KeyBytes,
    /// Zero without a reservation.
    pub(crate) attempt_id: AttemptId,
}

impl Cancellation {
    pub(crate) fn new(nonce_id: &Arc<str>, record: &ReservationRecord) -> Self {
        let ReservationRecord { tree_key, attempt_id, .. } = *record;
        Self { nonce_id: nonce_id.clone(), owner: record.owner.clone(), tree_key, attempt_id }
    }
}

/// A record of the log.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum LogRecord {
    /// The cancellations of one write.
    Entry(Vec<Cancellation>),
    /// Confirms the entries of its run up to its own number, and lists the IDs of those that no earlier one has.
    Checkpoint(Vec<String>),
}

/// The fields of a [`LogRecord`]'s key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LogKey {
    /// The run that has written the entries.
    pub run_id: u64,
    /// Grows with each entry of the run.
    pub number: u64,
    /// A checkpoint precedes the entry with its number.
    pub is_entry: bool,
    /// When it was written, for retention.
    time: Uuid,
}

impl LogKey {
    /// Returns the least key of the run `run_id`.
    pub fn encode_run_start(run_id: u64) -> Bytes {
        encode_key::<LogRecord>(&format!("{run_id:016x}"))
    }

    /// Returns `None` for a key of another kind of record.
    pub fn decode(key: &[u8]) -> Option<Self> {
        let mut fields =
            str::from_utf8(key.strip_prefix(&[LogRecord::KEY_PREFIX])?).ok()?.split('/');
        let mut read_number = || u64::from_str_radix(fields.next()?, 16).ok();
        Some(Self {
            run_id: read_number()?,
            number: !read_number()?,
            is_entry: read_number()? != 0,
            time: fields.next()?.parse().ok()?,
        })
    }

    /// Returns the key in the store.
    pub fn encode(&self) -> Bytes {
        encode_key::<LogRecord>(&self.format_id())
    }

    fn format_id(&self) -> String {
        let Self { run_id, number, is_entry, time } = *self;
        format!("{run_id:016x}/{:016x}/{}/{time}", !number, u8::from(is_entry))
    }
}

/// Returns the key and the value of the checkpoint for `entries`, which are of one run. It expires no earlier
/// than they do, whichever clock is ahead of `unix_time`.
pub fn create_checkpoint(entries: &[LogKey], unix_time: Duration) -> Option<(Bytes, Bytes)> {
    let time = entries.iter().map(|key| key.time).max()?.max(encode_time(unix_time));
    let key = LogKey { is_entry: false, time, ..*entries.iter().max_by_key(|key| key.number)? };
    let record = LogRecord::Checkpoint(entries.iter().map(LogKey::format_id).collect());
    Some((key.encode(), encode_record(&record)))
}

/// Creates the entries of one run.
#[derive(Default)]
pub(crate) struct LogWriter {
    run_id: u64,
    entry_count: u64,
    pub(crate) unix_time: Duration,
}

impl LogWriter {
    pub(crate) fn new(run_id: u64) -> Self {
        Self { run_id, ..Self::default() }
    }

    /// Returns the key and the value of the next entry.
    pub(crate) fn create_entry(&mut self, cancellations: Vec<Cancellation>) -> (Bytes, Bytes) {
        self.entry_count += 1;
        let time = encode_time(self.unix_time);
        let key = LogKey { run_id: self.run_id, number: self.entry_count, is_entry: true, time };
        (key.encode(), encode_record(&LogRecord::Entry(cancellations)))
    }
}

fn encode_time(unix_time: Duration) -> Uuid {
    Builder::from_unix_timestamp_millis(unix_time.as_millis() as u64, &[0; _]).into_uuid()
}

impl StoredRecord for LogRecord {
    const KEY_PREFIX: u8 = b'u';
}

impl Record for LogRecord {
    fn encode(&self, buffer: &mut BytesMut) {
        buffer.put_u8(u8::from(matches!(self, Self::Entry(_))));
        match self {
            Self::Entry(cancellations) => put_list(buffer, cancellations, Record::encode),
            Self::Checkpoint(ids) => {
                put_list(buffer, ids, |id, buffer| put_bytes(buffer, id.as_bytes()))
            }
        }
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(if reader.read_bool("entry flag")? {
            Self::Entry(reader.read_list(Record::decode)?)
        } else {
            Self::Checkpoint(reader.read_list(|reader| read_text(reader, "entry ID"))?)
        })
    }
}

impl Record for Cancellation {
    fn encode(&self, buffer: &mut BytesMut) {
        put_bytes(buffer, self.nonce_id.as_bytes());
        put_bytes(buffer, self.owner.as_bytes());
        buffer.put_slice(&self.tree_key);
        buffer.put_slice(&self.attempt_id);
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(Self {
            nonce_id: read_text(reader, "nonce ID")?,
            owner: read_text(reader, "owner")?,
            tree_key: reader.read_array()?,
            attempt_id: reader.read_array()?,
        })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use nestsig_records::records::{Consumption, ConsumptionRecord};

    use super::*;
    use crate::{EXPIRED_VALUE, has_nonce_id_ended, select_expired_keys};

    #[test]
    fn entries_expire_only_with_the_checkpoint_that_precedes_them() {
        let mut writer = LogWriter::new(7);
        let [first, second, third] = [(); 3].map(|()| writer.create_entry(Vec::new()));
        let keys = [&first, &second].map(|(key, _)| LogKey::decode(key).unwrap());
        let checkpoint = create_checkpoint(&keys, Duration::from_secs(1)).unwrap();
        let records = [third, checkpoint, second, first];
        assert!(records.is_sorted() && LogKey::encode_run_start(7) < records[0].0);
        let store = BTreeMap::from(records.clone());
        let groups = records.each_ref().map(|(key, _)| {
            select_expired_keys(key, u64::MAX, &mut |key| Some(store.get(key).cloned())).unwrap()
        });
        let expected = [1, 3, 2].map(|index| records[index].0.clone()).to_vec();
        assert_eq!(groups, [Vec::new(), expected, Vec::new(), Vec::new()]);
    }

    #[test]
    fn only_an_id_that_can_never_sign_has_ended() {
        let finished = ReservationRecord::create_unreserved("client".into());
        let point = nestsig_musig::SecretKey::from_bytes(&[1; 32]).unwrap().public_key();
        let nonce = [point.to_uncompressed(); 2];
        let nonce =
            nestsig_musig::PublicNonce::from_uncompressed(nonce.as_flattened().try_into().unwrap());
        let part = nestsig_records::records::ReservedPart {
            replica_index: 0,
            nonce_id: [0; _],
            contribution: nestsig_musig::Contribution { nonce: nonce.unwrap(), digest: [0; _] },
        };
        let live = encode_record(&ReservationRecord { parts: vec![part], ..finished.clone() });
        let session = Consumption::Session("session".into());
        for (reservation, consumption, expected) in [
            (None, None, false),
            (Some(live.clone()), None, false),
            (Some(live.clone()), Some(session), false),
            (Some(live), Some(Consumption::Released), true),
            (Some(encode_record(&finished)), None, true),
            (Some(EXPIRED_VALUE.into()), None, true),
        ] {
            let consumption = consumption.map(|consumption| {
                encode_record(&ConsumptionRecord {
                    consumption,
                    attempt_id: [0; _],
                    unix_time_ms: None,
                })
            });
            let mut get_value = |key: &Bytes| match key[0] {
                ReservationRecord::KEY_PREFIX => Some(reservation.clone()),
                ConsumptionRecord::KEY_PREFIX if key[1..] == *b"id" => Some(consumption.clone()),
                _ => Some(None),
            };
            assert_eq!(has_nonce_id_ended("id", &mut get_value), Some(expected), "{consumption:?}");
        }
    }
}
