//! The Sign record that omits the fields which it shares with the previous one in its frame.
//!
//! It has the type 20, and needs the capability 2^41. At the start of each frame, the previous fields are zero. A byte
//! of flags is followed by these fields:
//!
//! | Field | Present if the flags have |
//! |---|---|
//! | request ID (8), or else its increment (1) | 1 |
//! | tree key (33) | 2 |
//! | lengths of the message, the policy data and the nonce path (4 each) | 4 |
//! | hint (64) | 8 |
//! | root point (64) | 8 and 16 |
//! | timeout (4), attempt ID (16), nonce ID (16), selector, and the bytes of the message, the policy data and the nonce path | always |

use bytes::{BufMut, Bytes, BytesMut};

use crate::parent::MAX_NONCE_PATH_BYTES;
use crate::{
    DecodeError, KeyBytes, MAX_MESSAGE_BYTES, MAX_POLICY_DATA_BYTES, Reader, Record, RequestHeader,
    SignRequest, SigningContext,
};

const HAS_REQUEST_ID: u8 = 1;
const HAS_TREE_KEY: u8 = 2;
const HAS_LENGTHS: u8 = 4;
const HAS_HINT: u8 = 8;
const HAS_ROOT_POINT: u8 = 16;
const KNOWN_FLAGS: u8 = 31;

/// The fields of the latest Sign delta in a frame. They are zero at the frame's start, so a frame
/// depends on no other.
#[derive(Clone, Debug)]
pub struct DeltaBase {
    request_id: u64,
    tree_key: KeyBytes,
    /// Of the message, the policy data and the nonce path.
    lengths: [u32; 3],
}

impl Default for DeltaBase {
    fn default() -> Self {
        Self { request_id: 0, tree_key: [0; _], lengths: [0; _] }
    }
}

impl DeltaBase {
    /// Appends the fields of `request` that precede its nonce path, and makes it the base.
    pub(crate) fn encode_head(&mut self, request: &SignRequest, buffer: &mut BytesMut) {
        let SignRequest { header, nonce_id, context } = request;
        let lengths = [&context.message, &context.policy_data, &context.nonce_path]
            .map(|field| field.len() as u32);
        let increment = u8::try_from(header.request_id.wrapping_sub(self.request_id)).ok();
        let root_point = context.final_nonce_hint.as_ref().and(context.root_point.as_ref());
        let flags = (u8::from(increment.is_none()) * HAS_REQUEST_ID)
            | (u8::from(header.tree_key != self.tree_key) * HAS_TREE_KEY)
            | (u8::from(lengths != self.lengths) * HAS_LENGTHS)
            | (u8::from(context.final_nonce_hint.is_some()) * HAS_HINT)
            | (u8::from(root_point.is_some()) * HAS_ROOT_POINT);
        *self = Self { request_id: header.request_id, tree_key: header.tree_key, lengths };

        buffer.put_u8(flags);
        match increment {
            Some(increment) => buffer.put_u8(increment),
            None => buffer.put_u64(header.request_id),
        }
        if flags & HAS_TREE_KEY != 0 {
            buffer.put_slice(&header.tree_key);
        }
        if flags & HAS_LENGTHS != 0 {
            lengths.into_iter().for_each(|length| buffer.put_u32(length));
        }
        for point in [context.final_nonce_hint.as_ref(), root_point].into_iter().flatten() {
            buffer.put_slice(point);
        }
        header.timeout.encode(buffer);
        buffer.put_slice(&header.attempt_id);
        buffer.put_slice(nonce_id);
        context.selector.encode(buffer);
        buffer.put_slice(&context.message);
        buffer.put_slice(&context.policy_data);
    }
}

/// Consumes the fields of a Sign delta, and makes it the base of `reader`.
pub(crate) fn decode_sign_delta(reader: &mut Reader) -> Result<SignRequest, DecodeError> {
    let flags = reader.read_u8()?;
    if flags & !KNOWN_FLAGS != 0 || flags & (HAS_HINT | HAS_ROOT_POINT) == HAS_ROOT_POINT {
        return Err(DecodeError::UnknownTag { field: "Sign delta flags", value: flags });
    }
    reader.delta_base.request_id = match flags & HAS_REQUEST_ID {
        0 => reader.delta_base.request_id.wrapping_add(reader.read_u8()?.into()),
        _ => reader.read_u64()?,
    };
    if flags & HAS_TREE_KEY != 0 {
        reader.delta_base.tree_key = reader.read_array()?;
    }
    if flags & HAS_LENGTHS != 0 {
        reader.delta_base.lengths = [reader.read_u32()?, reader.read_u32()?, reader.read_u32()?];
    }
    let DeltaBase { request_id, tree_key, lengths } = reader.delta_base;
    let mut read_point = |flag| (flags & flag != 0).then(|| reader.read_array()).transpose();
    let (final_nonce_hint, root_point) = (read_point(HAS_HINT)?, read_point(HAS_ROOT_POINT)?);
    let (timeout, attempt_id) = (Record::decode(reader)?, reader.read_array()?);
    let (nonce_id, selector) = (reader.read_array()?, Record::decode(reader)?);
    let mut read_field = |field, limit, index: usize| -> Result<Bytes, DecodeError> {
        reader.read_slice(field, limit, lengths[index])
    };
    Ok(SignRequest {
        header: RequestHeader { request_id, timeout, attempt_id, tree_key },
        nonce_id,
        context: SigningContext {
            selector,
            message: read_field("message", MAX_MESSAGE_BYTES, 0)?,
            policy_data: read_field("policy_data", MAX_POLICY_DATA_BYTES, 1)?,
            nonce_path: read_field("nonce_path", MAX_NONCE_PATH_BYTES, 2)?,
            final_nonce_hint,
            root_point,
        },
    })
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, Instant};

    use nestsig_musig::{KeySelector, Taproot};
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::outbox::Outbox;
    use crate::{ParentRecord, decode_frame};

    fn create_request(request_id: u64) -> SignRequest {
        let (timeout, attempt_id) = (Duration::from_secs(2), [0xaa; 16]);
        SignRequest {
            header: RequestHeader { request_id, timeout, attempt_id, tree_key: [0xcc; 33] },
            nonce_id: [0xbb; 16],
            context: SigningContext {
                selector: KeySelector::default(),
                message: vec![0x11].into(),
                policy_data: vec![0x22; 2].into(),
                nonce_path: vec![0x33; 3].into(),
                final_nonce_hint: None,
                root_point: None,
            },
        }
    }

    /// Each field equals that of the previous request about half of the time.
    fn generate_request(rng: &mut ChaCha8Rng, previous_id: u64) -> SignRequest {
        let increments = [0, 1, 255, 256, u64::MAX, rng.random()];
        let mut request =
            create_request(previous_id.wrapping_add(increments[rng.random_range(0..6)]));
        request.header.tree_key = [rng.random_range(0..2); 33];
        (request.header.attempt_id, request.nonce_id) = rng.random();
        let context = &mut request.context;
        for field in [&mut context.message, &mut context.policy_data, &mut context.nonce_path] {
            *field = vec![rng.random(); if rng.random_bool(0.8) { 0 } else { 4096 }].into();
        }
        context.selector.channel = rng.random_bool(0.5).then(|| rng.random());
        context.selector.taproot = rng.random_bool(0.5).then(|| Taproot::MerkleRoot(rng.random()));
        context.final_nonce_hint = rng.random_bool(0.5).then(|| rng.random());
        context.root_point =
            context.final_nonce_hint.and(rng.random_bool(0.5).then(|| rng.random()));
        request
    }

    fn encode_frames(outbox: &mut Outbox, records: &[ParentRecord]) -> Vec<Bytes> {
        let (now, mut frames) = (Instant::now(), Vec::new());
        outbox.set_delta_support(true);
        records.iter().for_each(|record| outbox.push(now, record));
        outbox.flush(now, |frame| frames.push(frame));
        frames
    }

    fn decode_records(frame: impl Into<Bytes>) -> Result<Vec<ParentRecord>, DecodeError> {
        decode_frame(frame.into()).collect()
    }

    #[test]
    fn deltas_match_their_snapshot() {
        let mut requests = [0x0102, 0x0105].map(create_request);
        requests[1].context.final_nonce_hint = Some([0xee; 64]);
        requests[1].context.root_point = Some([0xef; 64]);
        let [tree_key, hint, root_point, attempt_id, nonce_id] =
            [("cc", 33), ("ee", 64), ("ef", 64), ("aa", 16), ("bb", 16)]
                .map(|(digits, count)| digits.repeat(count));
        let tail = format!("001e8480 {attempt_id} {nonce_id} 000000 11 2222 333333");
        let expected = format!(
            "14 07 0000000000000102 {tree_key} 00000001 00000002 00000003 {tail} \
             14 18 03 {hint} {root_point} {tail}"
        );
        let frames = encode_frames(&mut Outbox::default(), &requests.map(ParentRecord::Sign));
        assert_eq!(hex::encode(&frames[0]), expected.replace(' ', ""));
    }

    #[test]
    fn each_frame_decodes_without_the_earlier_ones() {
        let (rng, mut outbox, mut request_id) =
            (&mut ChaCha8Rng::seed_from_u64(1), Outbox::default(), 0);
        for record_count in [1, 2, 3, 10, 2000, 1] {
            let expected = Vec::from_iter((0..record_count).map(|_| {
                let request = generate_request(rng, request_id);
                request_id = request.header.request_id;
                match rng.random_range(0..5) {
                    0 => ParentRecord::Commit { header: request.header, is_reserved: false },
                    _ => ParentRecord::Sign(request),
                }
            }));
            let frames = encode_frames(&mut outbox, &expected);
            assert_eq!(frames.len() > 1, record_count == 2000);
            let actual = frames.into_iter().flat_map(|frame| decode_records(frame).unwrap());
            assert_eq!(Vec::from_iter(actual), expected);
        }
    }

    #[test]
    fn truncation_unknown_flags_and_excessive_lengths_are_errors() {
        let frame =
            encode_frames(&mut Outbox::default(), &[ParentRecord::Sign(create_request(256))])
                .remove(0);
        for length in 1..frame.len() {
            let result = decode_records(frame.slice(..length));
            assert!(matches!(result, Err(DecodeError::Truncated { .. })), "length {length}");
        }
        let decode_altered = |index: usize, byte: u8| {
            let mut altered = [&frame[..], &[0; 64]].concat();
            altered[index] = byte;
            decode_records(altered).unwrap_err().to_string()
        };
        assert_eq!(decode_altered(1, 39), "unknown Sign delta flags 39");
        assert_eq!(decode_altered(1, 23), "unknown Sign delta flags 23");
        assert_eq!(decode_altered(45, 16), "message has 4097 bytes, expected at most 4096");
        assert_eq!(decode_altered(48, 1), "policy_data has 65538 bytes, expected at most 65536");
        assert_eq!(decode_altered(53, 64), "nonce_path has 16387 bytes, expected at most 16384");
    }
}
