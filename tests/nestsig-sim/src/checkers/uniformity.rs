//! Promise 5: a parent sees the same record types and sizes from a group as from a signer.

/// The encoded size of the child record types 1 to 9, stated independently of the encoder.
const RECORD_SIZES: [usize; 9] = [50, 185, 41, 10, 922, 18, 25, 113, 921];
const FAILURE_TYPE: u8 = 5;
/// It is a failure without the flag.
const LOSS_TYPE: u8 = 9;
/// Its bytes are the parent's own.
const BOOKMARK_TYPE: u8 = 8;
/// A failure's header and first slot. The later slots may be a child's.
const OWN_FAILURE_BYTES: usize = 10 + 114;
/// A failure's type and request ID.
const FAILURE_HEADER_BYTES: usize = 9;
/// No field but a request ID has a structure, so a longer run of one byte is visible padding.
const MAX_EQUAL_BYTES: usize = 16;

/// With `may_forward_padding`, the sender may pass on a report that a dishonest child wrote.
pub(super) fn check_record_sizes(address: &str, mut frame: &[u8], may_forward_padding: bool) {
    while let Some(&record_type) = frame.first() {
        let Some(&size) = RECORD_SIZES.get(usize::from(record_type).wrapping_sub(1)) else {
            panic!("promise 5: {address} sent the unknown record type {record_type}");
        };
        let Some((record, remainder)) = frame.split_at_checked(size) else {
            panic!(
                "promise 5: {address} sent {} bytes of record type {record_type}, expected {size}",
                frame.len()
            );
        };
        let is_forwarded = may_forward_padding && [FAILURE_TYPE, LOSS_TYPE].contains(&record_type);
        let own_bytes = if is_forwarded { &record[..OWN_FAILURE_BYTES] } else { record };
        // A blank report is one constant, so it cannot depend on its sender. Its flag must be set.
        let is_blank = record_type == FAILURE_TYPE
            && matches!(&record[FAILURE_HEADER_BYTES..], [1, report @ ..] if report.iter().all(|byte| *byte == 0));
        assert!(
            record_type == BOOKMARK_TYPE
                || is_blank
                || own_bytes.chunk_by(u8::eq).all(|run| run.len() <= MAX_EQUAL_BYTES),
            "promise 5: {address} sent visible padding in record type {record_type}"
        );
        frame = remainder;
    }
}
