//! One link: a bidirectional gRPC stream on its own connection.
//!
//! The link uses `h2` directly. Unlike tonic, this lets its owner write to the socket at a moment
//! of its choice, with no task, channel or copy in between. See `journal/link-transport.md`.

mod framing;
mod handshake;

use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use h2::{Ping, PingPong, RecvStream, SendStream, client, server};
use http::HeaderMap;
use nestsig_node::wire::MAX_FRAME_BYTES;
use nestsig_tls::{ClientStream, ServerStream};
use tokio::sync::Semaphore;
use tonic::Status;

use framing::{EncodedFrame, FrameDecoder};

/// A link is reset when its unsent frames exceed this size.
pub const MAX_QUEUED_BYTES: usize = 64 * 1024 * 1024;
/// The memory that a queued frame takes besides its records.
const QUEUE_ENTRY_BYTES: usize = 256;
/// How often the owner of a link calls [`Link::check_liveness`].
pub(crate) const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(1);
/// Intervals are counted, not timed, so a process that was itself paused does not blame its peers.
const MAX_SILENT_INTERVALS: u32 = 3;
/// How long a closing link waits for the peer to read the last frames.
const CLOSE_TIMEOUT: Duration = Duration::from_millis(500);

/// Why a link ended or could not be opened.
#[derive(Debug, thiserror::Error)]
pub(crate) enum LinkError {
    #[error(transparent)]
    Tls(#[from] nestsig_tls::Error),
    #[error(transparent)]
    Http2(#[from] h2::Error),
    #[error(transparent)]
    Protobuf(#[from] prost::DecodeError),
    #[error("expected compression flag 0, got {0}")]
    Compressed(u8),
    #[error("expected a frame of at most {MAX_FRAME_BYTES} bytes, got {0}")]
    FrameTooLarge(usize),
    #[error("expected HTTP status 200, got {0}")]
    HttpStatus(http::StatusCode),
    #[error("more than {MAX_QUEUED_BYTES} bytes are waiting for the peer to read them")]
    QueueFull,
    #[error("no data or keepalive reply for {:?}", KEEPALIVE_INTERVAL * MAX_SILENT_INTERVALS)]
    KeepaliveTimeout,
    #[error("closed by the peer")]
    Ended,
    #[error("closed by the peer: {0:?}")]
    EndedWithReason(String),
    #[error("{0}")]
    Rejected(String),
}

enum Connection {
    Client(client::Connection<ClientStream, EncodedFrame>),
    Server(server::Connection<ServerStream, EncodedFrame>),
}

enum Receiver {
    Headers(client::ResponseFuture),
    Body(RecvStream),
}

pub(crate) struct Link {
    connection: Box<Connection>,
    pings: Option<PingPong>,
    sender: SendStream<EncodedFrame>,
    receiver: Receiver,
    decoder: FrameDecoder,
    queue_capacity: Arc<Semaphore>,
    has_received: bool,
    silent_interval_count: u32,
    is_ping_outstanding: bool,
}

impl Link {
    fn new(
        connection: Connection,
        pings: Option<PingPong>,
        sender: SendStream<EncodedFrame>,
        receiver: Receiver,
    ) -> Self {
        Self {
            connection: Box::new(connection),
            pings,
            sender,
            receiver,
            decoder: FrameDecoder::default(),
            queue_capacity: Arc::new(Semaphore::new(MAX_QUEUED_BYTES)),
            has_received: true,
            silent_interval_count: 0,
            is_ping_outstanding: false,
        }
    }

    /// Queues `frame`. The next [`transfer_frames`](Self::transfer_frames) writes it.
    pub(crate) fn queue_frame(&mut self, frame: Bytes) -> Result<(), LinkError> {
        if frame.len() > MAX_FRAME_BYTES {
            return Err(LinkError::FrameTooLarge(frame.len()));
        }
        let size = (frame.len() + QUEUE_ENTRY_BYTES) as u32;
        let capacity = self.queue_capacity.clone().try_acquire_many_owned(size);
        let frame = EncodedFrame::new(frame, capacity.map_err(|_| LinkError::QueueFull)?);
        Ok(self.sender.send_data(frame, false)?)
    }

    /// Writes and reads as much as the socket allows. `waker` is woken when more is possible.
    pub(crate) fn transfer_frames(
        &mut self,
        waker: &Waker,
        receive_frame: impl FnMut(Bytes),
    ) -> Result<(), LinkError> {
        let connection_state = self.poll_connection(&mut Context::from_waker(waker));
        // Frames and a status that arrived before the connection ended are still delivered.
        self.receive_frames(receive_frame)?;
        match connection_state? {
            Poll::Ready(()) => Err(LinkError::Ended),
            Poll::Pending => Ok(()),
        }
    }

    /// Pings a peer that was silent since the last call, and fails if it stays silent.
    pub(crate) fn check_liveness(&mut self) -> Result<(), LinkError> {
        if std::mem::take(&mut self.has_received) {
            self.silent_interval_count = 0;
            return Ok(());
        }
        self.silent_interval_count += 1;
        if self.silent_interval_count >= MAX_SILENT_INTERVALS {
            return Err(LinkError::KeepaliveTimeout);
        }
        if let Some(pings) = &mut self.pings
            && !std::mem::replace(&mut self.is_ping_outstanding, true)
        {
            pings.send_ping(Ping::opaque())?;
        }
        Ok(())
    }

    /// Sends the queued frames and `status` to the client of an accepted link, and waits for it to
    /// disconnect. Closing a socket that has unread data would reset it and could discard them.
    pub(crate) async fn close(mut self, status: Status) {
        let mut trailers = HeaderMap::new();
        if status.add_header(&mut trailers).is_ok() && self.sender.send_trailers(trailers).is_ok() {
            let closed = poll_fn(|context| self.poll_connection(context));
            let _ = tokio::time::timeout(CLOSE_TIMEOUT, closed).await;
        }
    }

    fn poll_connection(&mut self, context: &mut Context<'_>) -> Poll<Result<(), h2::Error>> {
        match &mut *self.connection {
            Connection::Client(connection) => connection.poll_unpin(context),
            Connection::Server(connection) => connection.poll_closed(context),
        }
    }

    fn receive_frames(&mut self, mut receive_frame: impl FnMut(Bytes)) -> Result<(), LinkError> {
        // The stream changes only while the connection is polled, so it needs no waker of its own.
        let context = &mut Context::from_waker(Waker::noop());
        if self.is_ping_outstanding
            && self.pings.as_mut().is_some_and(|pings| pings.poll_pong(context).is_ready())
        {
            (self.is_ping_outstanding, self.has_received) = (false, true);
        }
        if let Receiver::Headers(response) = &mut self.receiver
            && let Poll::Ready(response) = response.poll_unpin(context)?
        {
            if response.headers().contains_key(Status::GRPC_STATUS) {
                return Err(parse_end_status(response.headers()));
            }
            if response.status() != http::StatusCode::OK {
                return Err(LinkError::HttpStatus(response.status()));
            }
            self.receiver = Receiver::Body(response.into_body());
        }
        let Receiver::Body(body) = &mut self.receiver else { return Ok(()) };
        while let Poll::Ready(chunk) = body.poll_data(context)? {
            let Some(chunk) = chunk else {
                return Err(match body.poll_trailers(context)? {
                    Poll::Ready(Some(trailers)) => parse_end_status(&trailers),
                    _ => LinkError::Ended,
                });
            };
            self.has_received = true;
            body.flow_control().release_capacity(chunk.len())?;
            self.decoder.decode_chunk(chunk, &mut receive_frame)?;
        }
        Ok(())
    }
}

fn parse_end_status(headers: &HeaderMap) -> LinkError {
    let mut headers = headers.clone();
    // tonic panics on details that are not valid base64.
    headers.remove(Status::GRPC_STATUS_DETAILS);
    match Status::from_header_map(&headers) {
        Some(status) if !status.message().is_empty() => {
            LinkError::EndedWithReason(status.message().to_owned())
        }
        _ => LinkError::Ended,
    }
}
