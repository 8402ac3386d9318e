//! Decodes a frame as parent, child and witness records. What decodes must encode to the same bytes,
//! except for a Sign delta and an ignored record, which have several encodings.

#![no_main]

use std::time::Instant;

use bytes::{Bytes, BytesMut};
use libfuzzer_sys::fuzz_target;
use nestsig_node::witness::{WitnessReply, WitnessRequest};
use nestsig_wire::outbox::Outbox;
use nestsig_wire::{ChildRecord, ParentRecord, Record, decode_frame};

const SIGN_DELTA: u8 = 20;
const IGNORED: u8 = 8;

/// Compares the bytes up to the first record of `ambiguous_type`.
fn check_round_trip<R: Record>(frame: &[u8], ambiguous_type: Option<u8>) {
    let (mut encoded, mut is_valid) = (BytesMut::new(), true);
    for record in decode_frame::<R>(Bytes::copy_from_slice(frame)) {
        if frame.get(encoded.len()).copied() == ambiguous_type {
            return;
        }
        is_valid = record.map(|record| record.encode(&mut encoded)).is_ok();
        assert!(frame.starts_with(&encoded));
    }
    assert_eq!(is_valid, encoded.len() == frame.len());
}

/// Checks that an outbox preserves the records of `frame`, with and without deltas.
fn check_outbox(frame: &[u8]) {
    let records =
        Vec::from_iter(decode_frame::<ParentRecord>(Bytes::copy_from_slice(frame)).flatten());
    for uses_deltas in [false, true] {
        let (now, mut outbox, mut decoded) = (Instant::now(), Outbox::default(), Vec::new());
        outbox.set_delta_support(uses_deltas);
        records.iter().for_each(|record| outbox.push(now, record));
        outbox.flush(now, |frame| {
            decoded.extend(decode_frame::<ParentRecord>(frame).map(Result::unwrap))
        });
        assert_eq!(decoded, records);
    }
}

fuzz_target!(|frame: &[u8]| {
    check_outbox(frame);
    check_round_trip::<ParentRecord>(frame, Some(SIGN_DELTA));
    check_round_trip::<ChildRecord>(frame, Some(IGNORED));
    check_round_trip::<WitnessRequest>(frame, None);
    check_round_trip::<WitnessReply>(frame, None);
});
