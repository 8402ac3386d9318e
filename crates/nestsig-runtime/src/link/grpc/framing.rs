//! gRPC's length-prefixed encoding of `nestsig.v1.Frame`, without copying the records.

use std::io::{Cursor, IoSlice};

use bytes::buf::{Chain, Take};
use bytes::{Buf, BufMut, Bytes, BytesMut};
use nestsig_proto::v1::Frame;
use nestsig_wire::MAX_FRAME_BYTES;
use prost::Message;
use prost::encoding::{WireType, encode_key, encode_varint};
use tokio::sync::OwnedSemaphorePermit;

use super::LinkError;

/// A compression flag and a 32-bit length.
const GRPC_PREFIX_BYTES: usize = 5;
/// A one-byte field key and a variable-length integer.
const MAX_FIELD_HEADER_BYTES: usize = 11;
const MAX_HEADER_BYTES: usize = GRPC_PREFIX_BYTES + MAX_FIELD_HEADER_BYTES;
const RECORDS_FIELD_NUMBER: u32 = 1;

/// A frame in a link's send queue. It holds its share of the queue's capacity until it is written.
pub(super) struct EncodedFrame {
    bytes: Chain<Take<Cursor<[u8; MAX_HEADER_BYTES]>>, Bytes>,
    _queue_capacity: OwnedSemaphorePermit,
}

impl EncodedFrame {
    pub(super) fn new(records: Bytes, queue_capacity: OwnedSemaphorePermit) -> Self {
        let mut header = [0; MAX_HEADER_BYTES];
        let mut unused = header.as_mut_slice();
        unused.put_u8(0);
        unused.put_u32(prost::encoding::bytes::encoded_len(RECORDS_FIELD_NUMBER, &records) as u32);
        encode_key(RECORDS_FIELD_NUMBER, WireType::LengthDelimited, &mut unused);
        encode_varint(records.len() as u64, &mut unused);
        let header_length = MAX_HEADER_BYTES - unused.len();
        let bytes = Cursor::new(header).take(header_length).chain(records);
        Self { bytes, _queue_capacity: queue_capacity }
    }
}

impl Buf for EncodedFrame {
    fn remaining(&self) -> usize {
        self.bytes.remaining()
    }

    fn chunk(&self) -> &[u8] {
        self.bytes.chunk()
    }

    fn chunks_vectored<'a>(&'a self, slices: &mut [IoSlice<'a>]) -> usize {
        self.bytes.chunks_vectored(slices)
    }

    fn advance(&mut self, count: usize) {
        self.bytes.advance(count);
    }
}

/// Splits a stream's data into frames. Only a message that spans several chunks is copied.
#[derive(Default)]
pub(super) struct FrameDecoder {
    partial_message: BytesMut,
}

impl FrameDecoder {
    pub(super) fn decode_chunk(
        &mut self,
        mut chunk: Bytes,
        mut receive_frame: impl FnMut(Bytes),
    ) -> Result<(), LinkError> {
        if !self.partial_message.is_empty() {
            self.partial_message.extend_from_slice(&chunk);
            if find_message_end(&self.partial_message)?.is_none() {
                return Ok(());
            }
            chunk = std::mem::take(&mut self.partial_message).freeze();
        }
        while let Some(end) = find_message_end(&chunk)? {
            let mut message = chunk.split_to(end);
            message.advance(GRPC_PREFIX_BYTES);
            receive_frame(Frame::decode(message)?.records);
        }
        self.partial_message.extend_from_slice(&chunk);
        Ok(())
    }
}

/// Returns the length of the first message of `bytes` with its prefix, if it is complete.
fn find_message_end(bytes: &[u8]) -> Result<Option<usize>, LinkError> {
    let Some(&[compression_flag, ref length @ ..]) = bytes.first_chunk::<GRPC_PREFIX_BYTES>()
    else {
        return Ok(None);
    };
    let length = u32::from_be_bytes(*length) as usize;
    if compression_flag != 0 {
        return Err(LinkError::Compressed(compression_flag));
    }
    if length > MAX_FRAME_BYTES + MAX_FIELD_HEADER_BYTES {
        return Err(LinkError::FrameTooLarge(length));
    }
    Ok(Some(GRPC_PREFIX_BYTES + length).filter(|end| *end <= bytes.len()))
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tokio::sync::Semaphore;

    use super::*;

    fn encode_frame(records: &Bytes) -> Bytes {
        let capacity = Arc::new(Semaphore::new(1)).try_acquire_owned().unwrap();
        let mut frame = EncodedFrame::new(records.clone(), capacity);
        frame.copy_to_bytes(frame.remaining())
    }

    #[test]
    fn frames_survive_every_chunk_size() {
        let expected = [0, 1, 127, 128, 300].map(|length| Bytes::from(vec![length as u8; length]));
        let stream = expected.each_ref().map(encode_frame).concat();
        for chunk_size in 1..=stream.len() {
            let (mut decoder, mut actual) = (FrameDecoder::default(), Vec::new());
            for chunk in stream.chunks(chunk_size).map(Bytes::copy_from_slice) {
                decoder.decode_chunk(chunk, |frame| actual.push(frame)).unwrap();
            }
            assert_eq!(actual, expected, "chunk_size {chunk_size}");
        }
    }

    #[test]
    fn invalid_messages_are_errors() {
        let decode = |bytes| FrameDecoder::default().decode_chunk(Bytes::from_static(bytes), drop);
        assert!(matches!(decode(&[1, 0, 0, 0, 0]), Err(LinkError::Compressed(1))));
        assert!(matches!(decode(&[0, 255, 255, 255, 255]), Err(LinkError::FrameTooLarge(_))));
        assert!(matches!(decode(&[0, 0, 0, 0, 2, 10, 5]), Err(LinkError::Protobuf(_))));
    }
}
