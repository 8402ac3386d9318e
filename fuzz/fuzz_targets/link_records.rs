//! Decodes a frame as parent, child and witness records. What decodes must encode to the same bytes.

#![no_main]

use bytes::{Bytes, BytesMut};
use libfuzzer_sys::fuzz_target;
use nestsig_node::witness::{WitnessReply, WitnessRequest};
use nestsig_wire::{ChildRecord, ParentRecord, Record, decode_frame};

fn check_round_trip<R: Record>(frame: &[u8]) {
    let mut encoded = BytesMut::new();
    let result = decode_frame::<R>(Bytes::copy_from_slice(frame))
        .try_for_each(|record| record.map(|record| record.encode(&mut encoded)));
    assert!(frame.starts_with(&encoded));
    assert_eq!(result.is_ok(), encoded.len() == frame.len());
}

fuzz_target!(|frame: &[u8]| {
    check_round_trip::<ParentRecord>(frame);
    check_round_trip::<ChildRecord>(frame);
    check_round_trip::<WitnessRequest>(frame);
    check_round_trip::<WitnessReply>(frame);
});
