//! The transport between two nestsig nodes: length-prefixed messages directly on TLS.
//!
//! A message is a kind (1 byte), a big-endian length (3 bytes) and that many bytes. TCP's own flow
//! control is the only one.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::io::{ErrorKind, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::{Buf, BufMut, Bytes};
use nestsig_wire::MAX_FRAME_BYTES;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio_util::io::poll_read_buf;

use super::{LinkError, MAX_QUEUED_BYTES, QUEUE_ENTRY_BYTES};

/// The names under which TLS negotiates this transport (ALPN), by preference.
pub(crate) const STREAM_PROTOCOLS: &[&[u8]] = &[STATEMENT_PROTOCOL, b"nestsig-link/1"];
/// The version that has the message [`STATEMENT`].
pub(super) const STATEMENT_PROTOCOL: &[u8] = b"nestsig-link/2";

const FRAME: u8 = 0;
const PING: u8 = 1;
const PONG: u8 = 2;
/// The last message. It has the reason as text.
const CLOSE: u8 = 3;
/// A signed statement of revocations.
const STATEMENT: u8 = 4;
/// The rest of a reason is dropped, since it is logged.
const MAX_REASON_BYTES: usize = 1024;
const HEADER_BYTES: usize = 4;
const MAX_MESSAGES_PER_WRITE: usize = 8;
/// An empty frame takes more memory than bytes, so the rest of a long backlog stays in the socket.
const MAX_READS_PER_TRANSFER: usize = 2048;

pub(super) trait Socket: AsyncRead + AsyncWrite + Send + Unpin {}

impl<S: AsyncRead + AsyncWrite + Send + Unpin> Socket for S {}

struct Message {
    header: [u8; HEADER_BYTES],
    payload: Bytes,
}

pub(super) struct StreamLink {
    socket: Box<dyn Socket>,
    unsent_messages: VecDeque<Message>,
    /// The memory that `unsent_messages` takes.
    queued_byte_count: usize,
    /// The part of the first unsent message that is written.
    written_byte_count: usize,
    needs_flush: bool,
    header: [u8; HEADER_BYTES],
    header_length: usize,
    payload: Vec<u8>,
    pub(super) received_statements: Vec<Bytes>,
}

impl StreamLink {
    pub(super) fn new(socket: impl Socket + 'static) -> Self {
        Self {
            socket: Box::new(socket),
            unsent_messages: VecDeque::new(),
            queued_byte_count: 0,
            written_byte_count: 0,
            needs_flush: false,
            header: [0; HEADER_BYTES],
            header_length: 0,
            payload: Vec::new(),
            received_statements: Vec::new(),
        }
    }

    pub(super) fn queue_frame(&mut self, frame: Bytes) -> Result<(), LinkError> {
        self.queue_message(FRAME, frame)
    }

    pub(super) fn queue_statement(&mut self, statement: Bytes) -> Result<(), LinkError> {
        self.queue_message(STATEMENT, statement)
    }

    pub(super) fn queue_ping(&mut self) -> Result<(), LinkError> {
        self.queue_message(PING, Bytes::new())
    }

    /// Returns whether anything was received.
    pub(super) fn transfer_frames(
        &mut self,
        context: &mut Context<'_>,
        receive_frame: impl FnMut(Bytes),
    ) -> Result<bool, LinkError> {
        // The peer's reason for closing is worth more than the error of a write after that.
        let write_result = self.poll_write(context);
        let has_received = self.read_messages(context, receive_frame)?;
        if write_result?.is_ready() {
            let _ = self.poll_write(context)?;
        }
        Ok(has_received)
    }

    /// Sends the queued frames and `reason`, and waits for the peer to disconnect.
    pub(super) async fn close(mut self, reason: &str) {
        let _ = self.queue_message(CLOSE, Bytes::copy_from_slice(reason.as_bytes()));
        poll_fn(|context| match self.transfer_frames(context, drop) {
            Ok(_) => Poll::Pending,
            Err(_) => Poll::Ready(()),
        })
        .await;
    }

    fn queue_message(&mut self, kind: u8, payload: Bytes) -> Result<(), LinkError> {
        let queued_byte_count = self.queued_byte_count + QUEUE_ENTRY_BYTES + payload.len();
        if queued_byte_count > MAX_QUEUED_BYTES {
            return Err(LinkError::QueueFull);
        }
        self.queued_byte_count = queued_byte_count;
        let mut header = (payload.len() as u32).to_be_bytes();
        header[0] = kind;
        self.unsent_messages.push_back(Message { header, payload });
        Ok(())
    }

    pub(super) fn poll_write(&mut self, context: &mut Context<'_>) -> Poll<Result<(), LinkError>> {
        while !self.unsent_messages.is_empty() {
            let mut slices = [[IoSlice::new(&[]); 2]; MAX_MESSAGES_PER_WRITE];
            for (pair, message) in slices.iter_mut().zip(&self.unsent_messages) {
                *pair = [IoSlice::new(&message.header), IoSlice::new(&message.payload)];
            }
            let message_count = self.unsent_messages.len().min(MAX_MESSAGES_PER_WRITE);
            let mut slices = slices[..message_count].as_flattened_mut();
            IoSlice::advance_slices(&mut slices, self.written_byte_count);
            match ready!(Pin::new(&mut self.socket).poll_write_vectored(context, slices))? {
                0 => return Poll::Ready(Err(LinkError::Ended)),
                count => self.remove_written_messages(count),
            }
            self.needs_flush = true;
        }
        if self.needs_flush {
            ready!(Pin::new(&mut self.socket).poll_flush(context))?;
            self.needs_flush = false;
        }
        Poll::Ready(Ok(()))
    }

    fn remove_written_messages(&mut self, byte_count: usize) {
        self.written_byte_count += byte_count;
        while let Some(Message { payload, .. }) = (self.unsent_messages)
            .pop_front_if(|message| HEADER_BYTES + message.payload.len() <= self.written_byte_count)
        {
            self.written_byte_count -= HEADER_BYTES + payload.len();
            self.queued_byte_count -= QUEUE_ENTRY_BYTES + payload.len();
        }
    }

    /// Returns whether anything was received.
    fn read_messages(
        &mut self,
        context: &mut Context<'_>,
        mut receive_frame: impl FnMut(Bytes),
    ) -> Result<bool, LinkError> {
        for read_count in 0..MAX_READS_PER_TRANSFER {
            if self.poll_read(context)?.is_pending() {
                return Ok(read_count > 0);
            }
            if self.header_length < HEADER_BYTES
                || self.payload.len() < self.get_payload_length()?
            {
                continue;
            }
            self.header_length = 0;
            let payload = std::mem::take(&mut self.payload);
            match self.header[0] {
                FRAME => receive_frame(payload.into()),
                PING => self.queue_message(PONG, Bytes::new())?,
                PONG => {}
                STATEMENT => self.received_statements.push(payload.into()),
                CLOSE => {
                    let reason = &payload[..payload.len().min(MAX_REASON_BYTES)];
                    return Err(LinkError::EndedWithReason(String::from_utf8_lossy(reason).into()));
                }
                kind => return Err(LinkError::UnknownMessage(kind)),
            }
        }
        context.waker().wake_by_ref();
        Ok(true)
    }

    /// Reads a part of the header, or else of the payload.
    fn poll_read(&mut self, context: &mut Context<'_>) -> Poll<Result<(), LinkError>> {
        if self.header_length < HEADER_BYTES {
            let mut missing = &mut self.header[self.header_length..];
            let count = ready!(poll_read_bytes(&mut self.socket, context, &mut missing))?;
            self.header_length += count;
        } else {
            let missing_count = self.get_payload_length()? - self.payload.len();
            self.payload.reserve_exact(missing_count);
            let mut missing = (&mut self.payload).limit(missing_count);
            ready!(poll_read_bytes(&mut self.socket, context, &mut missing))?;
        }
        Poll::Ready(Ok(()))
    }

    fn get_payload_length(&self) -> Result<usize, LinkError> {
        match (&self.header[1..]).get_uint(HEADER_BYTES - 1) as usize {
            length @ ..=MAX_FRAME_BYTES => Ok(length),
            length => Err(LinkError::FrameTooLarge(length)),
        }
    }
}

/// Reads at least one byte.
fn poll_read_bytes(
    socket: &mut Box<dyn Socket>,
    context: &mut Context<'_>,
    buffer: &mut impl BufMut,
) -> Poll<Result<usize, LinkError>> {
    Poll::Ready(match ready!(poll_read_buf(Pin::new(socket), context, buffer)) {
        Ok(0) => Err(LinkError::Ended),
        // A node closes its socket without TLS's `close_notify`, since frames have a length.
        Err(error) if error.kind() == ErrorKind::UnexpectedEof => Err(LinkError::Ended),
        result => Ok(result?),
    })
}

#[cfg(test)]
mod tests {
    use std::task::Waker;

    use futures::FutureExt;
    use tokio::io::{AsyncWriteExt, duplex};

    use super::*;

    #[test]
    fn frames_and_pings_survive_every_chunk_size() {
        let context = &mut Context::from_waker(Waker::noop());
        let expected =
            [0, 1, 300].repeat(4).into_iter().map(|length| Bytes::from(vec![length as u8; length]));
        let expected: Vec<_> = expected.collect();
        for chunk_size in (1..20).chain([10_000]) {
            let [mut sender, mut receiver] =
                <[_; 2]>::from(duplex(chunk_size)).map(StreamLink::new);
            expected.iter().for_each(|frame| sender.queue_frame(frame.clone()).unwrap());
            sender.queue_ping().unwrap();
            let mut actual = Vec::new();
            while !sender.transfer_frames(context, |_| panic!("expected only a pong")).unwrap() {
                assert!(receiver.transfer_frames(context, |frame| actual.push(frame)).unwrap());
            }
            assert_eq!(
                (&actual, sender.queued_byte_count),
                (&expected, 0),
                "chunk_size {chunk_size}"
            );
        }
    }

    #[test]
    fn one_transfer_takes_a_bounded_number_of_frames() {
        let (mut peer, socket) = duplex(1 << 20);
        peer.write_all(&[0; 3 * HEADER_BYTES * MAX_READS_PER_TRANSFER])
            .now_or_never()
            .unwrap()
            .unwrap();
        let (mut link, mut frame_count) = (StreamLink::new(socket), 0);
        link.transfer_frames(&mut Context::from_waker(Waker::noop()), |_| frame_count += 1)
            .unwrap();
        assert_eq!(frame_count, MAX_READS_PER_TRANSFER);
    }

    #[test]
    fn long_reason_is_truncated() {
        let [mut sender, mut receiver] =
            <[_; 2]>::from(duplex(2 * MAX_FRAME_BYTES)).map(StreamLink::new);
        let context = &mut Context::from_waker(Waker::noop());
        sender.queue_message(CLOSE, vec![1; MAX_FRAME_BYTES].into()).unwrap();
        sender.transfer_frames(context, drop).unwrap();
        let error = receiver.transfer_frames(context, drop).unwrap_err();
        let message_length = error.to_string().len();
        assert!(matches!(error, LinkError::EndedWithReason(_)));
        assert!(message_length < 16 * 1024, "message_length {message_length}");
    }

    #[test]
    fn invalid_or_final_message_ends_the_link() {
        let cases: [(&[u8], _); 4] = [
            (&[9, 0, 0, 0], "expected message kind 0 to 4, got 9"),
            (&[0, 255, 255, 255], "got 16777215"),
            (&[0, 0, 0, 2, 1], "closed by the peer"),
            (b"\x03\0\0\x03why", "closed by the peer: \"why\""),
        ];
        for (bytes, expected) in cases {
            let (mut peer, socket) = duplex(100);
            peer.write_all(bytes).now_or_never().unwrap().unwrap();
            drop(peer);
            let result = StreamLink::new(socket)
                .transfer_frames(&mut Context::from_waker(Waker::noop()), drop);
            let message = result.unwrap_err().to_string();
            assert!(message.ends_with(expected), "{message}");
        }
    }
}
