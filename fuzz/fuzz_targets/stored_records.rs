//! Decodes a value as each stored record type. What decodes must encode to the same bytes.

#![no_main]

use bytes::Bytes;
use libfuzzer_sys::fuzz_target;
use nestsig_records::records::{
    CompletionRecord, ConsumptionRecord, ReservationRecord, SessionRecord, StoredRecord,
    decode_record, encode_record,
};

fn check_round_trip<R: StoredRecord>(value: &[u8]) {
    if let Ok(record) = decode_record::<R>(Bytes::copy_from_slice(value)) {
        assert_eq!(encode_record(&record), value);
    }
}

fuzz_target!(|value: &[u8]| {
    check_round_trip::<SessionRecord>(value);
    check_round_trip::<CompletionRecord>(value);
    check_round_trip::<ReservationRecord>(value);
    check_round_trip::<ConsumptionRecord>(value);
});
