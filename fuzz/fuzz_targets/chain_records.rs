//! Decodes a store witness's requests, replies and state, and a store's settings. What decodes must have an
//! encoding that decodes to the same value.

#![no_main]

use bytes::Bytes;
use libfuzzer_sys::fuzz_target;
use nestsig_chain::{Advance, RecoveryReply, RecoveryRequest, Reply, Settings, WitnessState};
use nestsig_wire::{Record, decode_frame, encode_frame};

/// Decoding drops duplicate entries and trailing empty streams, so only the second encoding must repeat.
fn check_round_trip<R: Record>(frame: &[u8]) {
    for record in decode_frame::<R>(Bytes::copy_from_slice(frame)).map_while(Result::ok) {
        let encoded = encode_frame([record]);
        let decoded: Result<Vec<R>, _> = decode_frame(encoded.clone()).collect();
        assert_eq!(encode_frame(decoded.expect("an encoding decodes")), encoded);
    }
}

fuzz_target!(|frame: &[u8]| {
    check_round_trip::<Advance>(frame);
    check_round_trip::<Reply>(frame);
    check_round_trip::<RecoveryRequest>(frame);
    check_round_trip::<RecoveryReply>(frame);
    check_round_trip::<WitnessState>(frame);
    check_round_trip::<Settings>(frame);
});
