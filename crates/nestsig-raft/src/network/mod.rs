//! Calls between members.

pub(crate) mod grpc;
pub(crate) mod message;
pub(crate) mod peers;
pub(crate) mod raft_client;

use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use futures::stream::BoxStream;

use crate::error::Result;

/// The frames of one direction of a call.
pub(crate) type Frames = BoxStream<'static, Bytes>;

/// Maps the request frames of a call to its response frames.
pub(crate) type Handler = Arc<dyn Fn(Frames) -> Frames + Send + Sync>;

/// Authenticated, ordered, bidirectional streams: gRPC, or an in-process network in tests.
#[async_trait]
pub(crate) trait Transport: Send + Sync + 'static {
    /// Starts a call. It fails in bounded time if the peer at `address` stops responding.
    async fn exchange_frames(
        &self,
        address: &str,
        requests: Frames,
    ) -> Result<BoxStream<'static, Result<Bytes>>>;
}
