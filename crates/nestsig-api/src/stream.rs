//! The server's side of `StreamCalls`.

use std::pin::Pin;
use std::task::{Context, Poll};

use futures::{FutureExt, Stream, StreamExt};
use nestsig_proto::v1::reply::Response;
use nestsig_proto::v1::{Call, CallBatch, Reply, ReplyBatch};
use nestsig_tls::Identity;
use tokio::sync::mpsc;
use tokio_util::sync::WaitForCancellationFutureOwned;
use tonic::{Status, Streaming};

use crate::Api;
use crate::convert::create_invalid_request_error;

/// The most replies in one batch, and the backlog at which a stream stops reading calls.
const MAX_REPLY_COUNT: usize = 1_024;

/// Reads calls only while the transport polls for replies. A client that stops reading therefore
/// stops being read, and no task stands between the socket and the coordinator.
pub(crate) struct ReplyStream {
    api: Api,
    peer: Option<Identity>,
    /// `None` once the client has closed its side.
    calls: Option<Streaming<CallBatch>>,
    reply_sender: mpsc::UnboundedSender<Reply>,
    reply_receiver: mpsc::UnboundedReceiver<Reply>,
    /// The number of calls whose reply has not been yielded.
    outstanding_count: usize,
    shutdown: Pin<Box<WaitForCancellationFutureOwned>>,
    is_draining: bool,
}

impl ReplyStream {
    pub(crate) fn new(api: Api, peer: Option<Identity>, calls: Streaming<CallBatch>) -> Self {
        let (reply_sender, reply_receiver) = mpsc::unbounded_channel();
        Self {
            shutdown: Box::pin(api.get_shutdown_token().clone().cancelled_owned()),
            api,
            peer,
            calls: Some(calls),
            reply_sender,
            reply_receiver,
            outstanding_count: 0,
            is_draining: false,
        }
    }

    fn start_calls(&mut self, calls: Vec<Call>) {
        self.outstanding_count += calls.len();
        let client = self.api.admit_client(self.peer.as_ref());
        let mut batch = Vec::with_capacity(calls.len());
        for Call { tag, request } in calls {
            let sender = self.reply_sender.clone();
            let respond = move |response| send_reply(&sender, tag, response);
            let started = match (&client, request) {
                (Ok(client), Some(request)) => {
                    self.api.start_call(client, request, respond, &mut batch)
                }
                (Ok(_), None) => Err(create_invalid_request_error("missing field `request`")),
                (Err(error), _) => Err(error.clone()),
            };
            if let Err(error) = started {
                send_reply(&self.reply_sender, tag, Response::Error(error));
            }
        }
        self.api.submit_batch(batch);
    }
}

fn send_reply(sender: &mpsc::UnboundedSender<Reply>, tag: u64, response: Response) {
    // Sending fails only if the client is gone. It can repeat the ID to learn the outcome.
    let _ = sender.send(Reply { tag, response: Some(response) });
}

impl Stream for ReplyStream {
    type Item = Result<ReplyBatch, Status>;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        let mut must_send = false;
        while self.reply_receiver.len() < MAX_REPLY_COUNT
            && let Some(calls) = &mut self.calls
            && let Poll::Ready(item) = calls.poll_next_unpin(context)
        {
            match item.transpose()? {
                Some(batch) if batch.calls.is_empty() => must_send = true,
                Some(batch) => self.start_calls(batch.calls),
                None => self.calls = None,
            }
        }
        let mut replies = Vec::new();
        must_send |=
            self.reply_receiver.poll_recv_many(context, &mut replies, MAX_REPLY_COUNT).is_ready();
        // Checked last, so that a batch with a rejection caused by shutdown says `draining`.
        if !self.is_draining && self.shutdown.poll_unpin(context).is_ready() {
            self.is_draining = true;
            must_send = true;
        }
        if must_send {
            self.outstanding_count -= replies.len();
            let (draining, store_unavailable) = (self.is_draining, !self.api.is_store_ready());
            Poll::Ready(Some(Ok(ReplyBatch { replies, draining, store_unavailable })))
        } else if self.outstanding_count == 0 && (self.is_draining || self.calls.is_none()) {
            Poll::Ready(None)
        } else {
            Poll::Pending
        }
    }
}
