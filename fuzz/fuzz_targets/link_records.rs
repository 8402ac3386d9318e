//! Decodes a frame as parent, child and witness records. What decodes must encode to the same bytes,
//! except for a Sign delta, which has several encodings.

#![no_main]

use std::time::Instant;

use bytes::{Bytes, BytesMut};
use libfuzzer_sys::fuzz_target;
use nestsig_node::witness::{WitnessReply, WitnessRequest};
use nestsig_wire::outbox::Outbox;
use nestsig_wire::{ChildRecord, ParentRecord, Record, decode_frame};

const SIGN_DELTA: u8 = 20;

fn check_round_trip<R: Record>(frame: &[u8]) {
    let mut encoded = BytesMut::new();
    let result = decode_frame::<R>(Bytes::copy_from_slice(frame))
        .try_for_each(|record| record.map(|record| record.encode(&mut encoded)));
    assert!(frame.starts_with(&encoded));
    assert_eq!(result.is_ok(), encoded.len() == frame.len());
}

fn check_parent_round_trip(frame: &[u8]) {
    let records =
        Vec::from_iter(decode_frame::<ParentRecord>(Bytes::copy_from_slice(frame)).flatten());
    let mut encoded = BytesMut::new();
    let has_delta = records.iter().any(|record| {
        let is_delta = frame[encoded.len()] == SIGN_DELTA;
        if !is_delta {
            record.encode(&mut encoded);
        }
        is_delta
    });
    check_round_trip::<ParentRecord>(if has_delta { &frame[..encoded.len()] } else { frame });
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
    check_parent_round_trip(frame);
    check_round_trip::<ChildRecord>(frame);
    check_round_trip::<WitnessRequest>(frame);
    check_round_trip::<WitnessReply>(frame);
});
