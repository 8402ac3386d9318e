//! Decodes a value as each stored record type. What decodes must encode to the same bytes, except for an unknown
//! reason, which becomes `undisclosed`.

#![no_main]

use bytes::Bytes;
use libfuzzer_sys::fuzz_target;
use nestsig_records::records::{
    CompletionRecord, ConsumptionRecord, ReservationRecord, SessionRecord, StoredRecord,
    decode_record, encode_record,
};

const UNDISCLOSED: &[u8] = b"undisclosed";

fn check_round_trip<R: StoredRecord>(value: &[u8]) {
    if let Ok(record) = decode_record::<R>(Bytes::copy_from_slice(value)) {
        let encoded = encode_record(&record);
        if encoded.windows(UNDISCLOSED.len()).any(|bytes| bytes == UNDISCLOSED) {
            let decoded = decode_record::<R>(encoded.clone()).expect("an encoding decodes");
            assert_eq!(encode_record(&decoded), encoded);
        } else {
            assert_eq!(encoded, value);
        }
    }
}

fuzz_target!(|value: &[u8]| {
    check_round_trip::<SessionRecord>(value);
    check_round_trip::<CompletionRecord>(value);
    check_round_trip::<ReservationRecord>(value);
    check_round_trip::<ConsumptionRecord>(value);
});
