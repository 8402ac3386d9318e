//! The transport for devices and earlier releases: one bidirectional gRPC stream.
//!
//! It uses `h2` directly, because tonic would add a task and a channel.

mod framing;
mod handshake;

use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use bytes::Bytes;
use futures::FutureExt;
use h2::{Ping, PingPong, RecvStream, SendStream, client, server};
use http::HeaderMap;
use nestsig_tls::{ClientStream, ServerStream};
use tokio::sync::Semaphore;
use tonic::Status;

use framing::{EncodedFrame, FrameDecoder};

use super::{LinkError, MAX_QUEUED_BYTES, QUEUE_ENTRY_BYTES};

#[allow(clippy::large_enum_variant, reason = "the whole link is boxed")]
enum Connection {
    Client(client::Connection<ClientStream, EncodedFrame>),
    Server(server::Connection<ServerStream, EncodedFrame>),
}

enum Receiver {
    Headers(client::ResponseFuture),
    Body(RecvStream),
}

pub(super) struct GrpcLink {
    connection: Connection,
    pings: Option<PingPong>,
    sender: SendStream<EncodedFrame>,
    receiver: Receiver,
    decoder: FrameDecoder,
    queue_capacity: Arc<Semaphore>,
    is_ping_outstanding: bool,
}

impl GrpcLink {
    fn new(
        connection: Connection,
        pings: Option<PingPong>,
        sender: SendStream<EncodedFrame>,
        receiver: Receiver,
    ) -> Self {
        Self {
            connection,
            pings,
            sender,
            receiver,
            decoder: FrameDecoder::default(),
            queue_capacity: Arc::new(Semaphore::new(MAX_QUEUED_BYTES)),
            is_ping_outstanding: false,
        }
    }

    pub(super) fn queue_frame(&mut self, frame: Bytes) -> Result<(), LinkError> {
        let size = (frame.len() + QUEUE_ENTRY_BYTES) as u32;
        let capacity = self.queue_capacity.clone().try_acquire_many_owned(size);
        let frame = EncodedFrame::new(frame, capacity.map_err(|_| LinkError::QueueFull)?);
        Ok(self.sender.send_data(frame, false)?)
    }

    /// Returns whether anything was received.
    pub(super) fn transfer_frames(
        &mut self,
        context: &mut Context<'_>,
        receive_frame: impl FnMut(Bytes),
    ) -> Result<bool, LinkError> {
        let connection_state = self.poll_connection(context);
        // Frames and a status that arrived before the connection ended are still delivered.
        let has_received = self.receive_frames(receive_frame)?;
        match connection_state? {
            Poll::Ready(()) => Err(LinkError::Ended),
            Poll::Pending => Ok(has_received),
        }
    }

    pub(super) fn queue_ping(&mut self) -> Result<(), LinkError> {
        if let Some(pings) = &mut self.pings
            && !std::mem::replace(&mut self.is_ping_outstanding, true)
        {
            pings.send_ping(Ping::opaque())?;
        }
        Ok(())
    }

    /// Sends the queued frames and `status`, and waits for the client to disconnect.
    pub(super) async fn close(mut self, status: Status) {
        let mut trailers = HeaderMap::new();
        if status.add_header(&mut trailers).is_ok() && self.sender.send_trailers(trailers).is_ok() {
            let _ = poll_fn(|context| self.poll_connection(context)).await;
        }
    }

    pub(super) fn poll_connection(
        &mut self,
        context: &mut Context<'_>,
    ) -> Poll<Result<(), h2::Error>> {
        match &mut self.connection {
            Connection::Client(connection) => connection.poll_unpin(context),
            Connection::Server(connection) => connection.poll_closed(context),
        }
    }

    fn receive_frames(&mut self, mut receive_frame: impl FnMut(Bytes)) -> Result<bool, LinkError> {
        // The stream changes only while the connection is polled, so it needs no waker of its own.
        let context = &mut Context::from_waker(Waker::noop());
        let mut has_received = self.is_ping_outstanding
            && self.pings.as_mut().is_some_and(|pings| pings.poll_pong(context).is_ready());
        self.is_ping_outstanding &= !has_received;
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
        let Receiver::Body(body) = &mut self.receiver else { return Ok(has_received) };
        while let Poll::Ready(chunk) = body.poll_data(context)? {
            let Some(chunk) = chunk else {
                return Err(match body.poll_trailers(context)? {
                    Poll::Ready(Some(trailers)) => parse_end_status(&trailers),
                    _ => LinkError::Ended,
                });
            };
            has_received = true;
            body.flow_control().release_capacity(chunk.len())?;
            self.decoder.decode_chunk(chunk, &mut receive_frame)?;
        }
        Ok(has_received)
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
