//! One link: ordered frames in both directions, on a TLS connection of its own.
//!
//! Two nestsig nodes negotiate the [`stream`] transport, and any other peer gets [`grpc`]. Neither has a
//! task of its own, so the owner writes to the socket at a moment of its choice. See
//! `journal/link-transport.md`.

mod grpc;
mod stream;

use std::task::{Context, Waker};
use std::time::Duration;

use bytes::Bytes;
use nestsig_tls::{ClientStream, ServerStream};
use nestsig_wire::MAX_FRAME_BYTES;
use tonic::Status;

use self::grpc::GrpcLink;
pub(crate) use self::stream::STREAM_PROTOCOLS;
use self::stream::{STATEMENT_PROTOCOL, StreamLink};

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
    Io(#[from] std::io::Error),
    #[error(transparent)]
    Http2(#[from] h2::Error),
    #[error(transparent)]
    Protobuf(#[from] prost::DecodeError),
    #[error("expected compression flag 0, got {0}")]
    Compressed(u8),
    #[error("expected message kind 0 to 4, got {0}")]
    UnknownMessage(u8),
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

enum Transport {
    Stream(Box<StreamLink>),
    Grpc(Box<GrpcLink>),
}

pub(crate) struct Link {
    transport: Transport,
    carries_statements: bool,
    has_received: bool,
    silent_interval_count: u32,
}

fn find_stream_protocol(negotiated: Option<&[u8]>) -> Option<&'static [u8]> {
    STREAM_PROTOCOLS.iter().copied().find(|protocol| Some(*protocol) == negotiated)
}

/// Returns whether the client of `stream` has chosen the [`stream`] transport.
pub(crate) fn is_stream_connection(stream: &ServerStream) -> bool {
    find_stream_protocol(stream.get_ref().1.alpn_protocol()).is_some()
}

impl Link {
    pub(crate) async fn open(stream: ClientStream) -> Result<Self, LinkError> {
        let protocol = find_stream_protocol(stream.get_ref().1.alpn_protocol());
        let transport = match protocol {
            Some(_) => Transport::Stream(StreamLink::new(stream).into()),
            None => Transport::Grpc(GrpcLink::open(stream).await?.into()),
        };
        Ok(Self::new(transport, protocol))
    }

    /// With a `rejection`, sends that status and fails.
    pub(crate) async fn accept(
        stream: ServerStream,
        rejection: Option<Status>,
    ) -> Result<Self, LinkError> {
        let protocol = find_stream_protocol(stream.get_ref().1.alpn_protocol());
        let (transport, own_rejection) = match protocol {
            Some(_) => (Transport::Stream(StreamLink::new(stream).into()), None),
            None => {
                let (link, rejection) = GrpcLink::accept(stream).await?;
                (Transport::Grpc(link.into()), rejection)
            }
        };
        let link = Self::new(transport, protocol);
        let Some(status) = rejection.or(own_rejection) else { return Ok(link) };
        let reason = status.message().to_owned();
        link.close(status).await;
        Err(LinkError::Rejected(reason))
    }

    fn new(transport: Transport, protocol: Option<&[u8]>) -> Self {
        let carries_statements = protocol == Some(STATEMENT_PROTOCOL);
        Self { transport, carries_statements, has_received: true, silent_interval_count: 0 }
    }

    /// Returns whether the link uses the [`stream`] transport.
    pub(crate) fn is_stream(&self) -> bool {
        matches!(self.transport, Transport::Stream(_))
    }

    /// Queues a statement of revocations, if the peer's protocol has them.
    pub(crate) fn queue_statement(&mut self, statement: Bytes) -> Result<(), LinkError> {
        match &mut self.transport {
            Transport::Stream(_) if statement.len() > MAX_FRAME_BYTES => {
                tracing::error!("{}", LinkError::FrameTooLarge(statement.len()));
                Ok(())
            }
            Transport::Stream(link) if self.carries_statements => link.queue_statement(statement),
            _ => Ok(()),
        }
    }

    /// Removes the statements that [`transfer_frames`](Self::transfer_frames) has received.
    pub(crate) fn take_statements(&mut self) -> Vec<Bytes> {
        match &mut self.transport {
            Transport::Stream(link) => std::mem::take(&mut link.received_statements),
            Transport::Grpc(_) => Vec::new(),
        }
    }

    /// Queues `frame`. The next [`transfer_frames`](Self::transfer_frames) writes it.
    pub(crate) fn queue_frame(&mut self, frame: Bytes) -> Result<(), LinkError> {
        if frame.len() > MAX_FRAME_BYTES {
            return Err(LinkError::FrameTooLarge(frame.len()));
        }
        match &mut self.transport {
            Transport::Stream(link) => link.queue_frame(frame),
            Transport::Grpc(link) => link.queue_frame(frame),
        }
    }

    /// Writes and reads as much as the socket allows. `waker` is woken when more is possible.
    pub(crate) fn transfer_frames(
        &mut self,
        waker: &Waker,
        receive_frame: impl FnMut(Bytes),
    ) -> Result<(), LinkError> {
        let context = &mut Context::from_waker(waker);
        self.has_received |= match &mut self.transport {
            Transport::Stream(link) => link.transfer_frames(context, receive_frame),
            Transport::Grpc(link) => link.transfer_frames(context, receive_frame),
        }?;
        Ok(())
    }

    /// Like [`transfer_frames`](Self::transfer_frames), and leaves received frames for its next call.
    pub(crate) fn write_frames(&mut self, waker: &Waker) -> Result<(), LinkError> {
        let context = &mut Context::from_waker(waker);
        match &mut self.transport {
            Transport::Stream(link) => _ = link.poll_write(context)?,
            Transport::Grpc(link) => _ = link.poll_connection(context)?,
        }
        Ok(())
    }

    /// Pings a peer that was silent since the last call, and fails if it stays silent. Returns whether
    /// it has queued a ping.
    pub(crate) fn check_liveness(&mut self) -> Result<bool, LinkError> {
        if std::mem::take(&mut self.has_received) {
            self.silent_interval_count = 0;
            return Ok(false);
        }
        self.silent_interval_count += 1;
        match (self.silent_interval_count, &mut self.transport) {
            (1, Transport::Stream(link)) => link.queue_ping().map(|()| true),
            (1, Transport::Grpc(link)) => link.queue_ping().map(|()| true),
            (MAX_SILENT_INTERVALS.., _) => Err(LinkError::KeepaliveTimeout),
            _ => Ok(false),
        }
    }

    /// Sends the queued frames and `status` to the client of an accepted link, and waits for it to
    /// disconnect. Closing a socket that has unread data would reset it and could discard them.
    pub(crate) async fn close(self, status: Status) {
        let closed = async {
            match self.transport {
                Transport::Stream(link) => link.close(status.message()).await,
                Transport::Grpc(link) => link.close(status).await,
            }
        };
        let _ = tokio::time::timeout(CLOSE_TIMEOUT, closed).await;
    }
}
