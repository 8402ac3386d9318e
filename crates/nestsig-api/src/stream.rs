//! The server's side of `StreamCalls`.
//!
//! A task reads calls whether or not the client reads replies. Everything that a stream holds is
//! thus charged to its quota, instead of waiting uncounted in the HTTP/2 receive buffer.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use futures::Stream;
use nestsig_proto::v1::reply::Response;
use nestsig_proto::v1::{Call, CallBatch, Error, Reply, ReplyBatch};
use tokio::sync::mpsc;
use tokio_util::sync::{CancellationToken, DropGuard};
use tonic::{Status, Streaming};

use crate::Api;
use crate::convert::create_invalid_request_error;
use crate::origin::Origin;
use crate::quota::Lease;
use crate::service::CALL_OVERHEAD_BYTES;

/// The most replies in one batch.
const MAX_REPLY_COUNT: usize = 1_024;
/// The calls and batches that a stream reads before it yields. Each yield can wake another thread.
const MAX_TURN_LENGTH: usize = 64;

/// A reply, or `None` to force a batch, or the error that ends the stream.
type Output = Result<(Option<Reply>, Lease), Status>;

/// Ends once the reader and every pending call have dropped their senders.
pub(crate) struct ReplyStream {
    api: Api,
    outputs: mpsc::UnboundedReceiver<Output>,
    _cancel_on_drop: DropGuard,
}

impl ReplyStream {
    pub(crate) fn new(api: Api, origin: Arc<Origin>, calls: Streaming<CallBatch>) -> Self {
        let (sender, outputs) = mpsc::unbounded_channel();
        let cancellation = CancellationToken::new();
        let reader = CallReader { api: api.clone(), origin, cancellation: cancellation.clone() };
        tokio::spawn(cancellation.clone().run_until_cancelled_owned(reader.run(calls, sender)));
        Self { api, outputs, _cancel_on_drop: cancellation.drop_guard() }
    }
}

impl Stream for ReplyStream {
    type Item = Result<ReplyBatch, Status>;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        let mut outputs = Vec::new();
        if ready!(self.outputs.poll_recv_many(context, &mut outputs, MAX_REPLY_COUNT)) == 0 {
            return Poll::Ready(None);
        }
        let mut replies = Vec::with_capacity(outputs.len());
        for output in outputs {
            replies.extend(output?.0);
        }
        // Read last, so that a batch with a rejection caused by shutdown says `draining`.
        let draining = self.api.get_shutdown_token().is_cancelled();
        let store_unavailable = !self.api.is_available();
        Poll::Ready(Some(Ok(ReplyBatch { replies, draining, store_unavailable })))
    }
}

struct CallReader {
    api: Api,
    origin: Arc<Origin>,
    cancellation: CancellationToken,
}

impl CallReader {
    async fn run(self, mut calls: Streaming<CallBatch>, sender: mpsc::UnboundedSender<Output>) {
        let weak_sender = sender.downgrade();
        // Keeps the stream open until shutdown. After that, only the pending calls do.
        let mut own_sender = Some(sender);
        let mut shutdown = std::pin::pin!(self.api.get_shutdown_token().cancelled());
        let mut turn_length = 0;
        loop {
            let batch = tokio::select! {
                batch = calls.message() => batch,
                () = &mut shutdown, if own_sender.is_some() => Ok(Some(CallBatch::default())),
            };
            let (Some(batch), Some(sender)) = (batch.transpose(), weak_sender.upgrade()) else {
                return;
            };
            own_sender.take_if(|_| self.api.get_shutdown_token().is_cancelled());
            turn_length += 1 + batch.as_ref().map_or(0, |batch| batch.calls.len());
            let result = batch.and_then(|batch| Ok(self.start_calls(batch.calls, &sender)?));
            if let Err(status) = result {
                return drop(sender.send(Err(status)));
            }
            drop(sender);
            // Reading buffered batches never waits, so other connections would not be served.
            if turn_length >= MAX_TURN_LENGTH {
                turn_length = 0;
                tokio::task::yield_now().await;
            }
        }
    }

    /// Fails if the client has left so many replies unread that a rejection does not fit.
    /// Sending fails only if the client is gone. It can repeat an ID to learn the outcome.
    fn start_calls(
        &self,
        calls: Vec<Call>,
        sender: &mpsc::UnboundedSender<Output>,
    ) -> Result<(), Error> {
        let send_immediately = |reply| {
            let lease = self.origin.bytes.acquire_for_reply(CALL_OVERHEAD_BYTES)?;
            let _ = sender.send(Ok((reply, lease)));
            Ok(())
        };
        if calls.is_empty() {
            return send_immediately(None);
        }
        let mut batch = self.api.begin_batch(&self.origin, &self.cancellation);
        let result = calls.into_iter().try_for_each(|Call { tag, request }| {
            let create_reply = move |response| Some(Reply { tag, response: Some(response) });
            let sender = sender.clone();
            let respond =
                move |response, lease| drop(sender.send(Ok((create_reply(response), lease))));
            request
                .ok_or_else(|| create_invalid_request_error("missing field `request`"))
                .and_then(|request| batch.start_call(request, respond))
                .or_else(|error| send_immediately(create_reply(Response::Error(error))))
        });
        batch.submit();
        result
    }
}
