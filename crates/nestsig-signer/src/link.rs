//! The gRPC links of an owner's commands, and of a signer's tasks beside its state machine.

use anyhow::{Context, Result};
use bytes::Bytes;
use futures::channel::mpsc;
use nestsig_proto::v1::Frame;
use nestsig_proto::v1::link_client::LinkClient;
use nestsig_tls::{Credentials, Target, create_channel, create_endpoint, remove_status_details};
use tonic::Streaming;

pub(crate) struct RequestLink {
    requests: mpsc::UnboundedSender<Frame>,
    replies: Streaming<Frame>,
}

impl RequestLink {
    /// Connects to `target`, and sends `request`.
    pub(crate) async fn open(
        credentials: &Credentials,
        target: Target,
        request: impl Into<Bytes>,
    ) -> Result<Self> {
        let (requests, frames) = mpsc::unbounded();
        requests.unbounded_send(Frame { records: request.into() })?;
        let channel = create_channel(credentials, target, create_endpoint());
        let replies = LinkClient::new(remove_status_details(channel)).open(frames).await?;
        Ok(Self { requests, replies: replies.into_inner() })
    }

    pub(crate) fn send_request(&self, request: impl Into<Bytes>) -> Result<()> {
        Ok(self.requests.unbounded_send(Frame { records: request.into() })?)
    }

    pub(crate) async fn receive_reply(&mut self) -> Result<Bytes> {
        Ok(self.replies.message().await?.context("the link closed without a reply")?.records)
    }
}
