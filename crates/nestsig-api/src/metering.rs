//! The middleware of both transports: it authorizes a request before reading its body, and charges
//! the request and the response to the connection's quota.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use axum::body::{Body, Bytes, HttpBody};
use axum::extract::{Request, State};
use axum::http::StatusCode;
use axum::middleware::Next;
use axum::response::Response;
use axum::{BoxError, Extension};
use futures::TryStreamExt;
use hyper::body::{Frame, SizeHint};
use nestsig_proto::limits::MAX_REQUEST_BYTES;

use crate::Api;
use crate::convert::create_invalid_request_error;
use crate::http::HttpError;
use crate::origin::Origin;
use crate::quota::{Lease, Quota};

/// The task and the HTTP state of one request.
const REQUEST_OVERHEAD_BYTES: usize = 4 << 10;
/// A frame keeps the buffer in which it was encoded.
const FRAME_OVERHEAD_BYTES: usize = 8 << 10;
const GRPC_PREFIX_BYTES: usize = 5;
/// hyper's timeout covers only the header of an HTTP/1.1 request.
const BODY_TIMEOUT: Duration = Duration::from_secs(300);

/// How the requests for one path are admitted.
pub(crate) struct RoutePolicy {
    /// Whether any certificate from a trusted CA suffices.
    pub(crate) is_public: bool,
    /// If the handler reads the body as a stream, the most bytes of it that can be buffered.
    pub(crate) stream_buffer_bytes: Option<usize>,
}

/// The parts of the middleware that differ between gRPC and HTTP/JSON.
#[derive(Clone, Copy)]
pub(crate) struct Transport {
    pub(crate) get_route_policy: fn(&str) -> RoutePolicy,
    pub(crate) encode_error: fn(HttpError) -> Response,
}

pub(crate) async fn meter_request(
    State((api, transport)): State<(Api, Transport)>,
    Extension(origin): Extension<Arc<Origin>>,
    request: Request,
    next: Next,
) -> Response {
    let uri = request.uri().clone();
    let policy = (transport.get_route_policy)(uri.path());
    let (response, lease) = match admit_request(&api, &origin, policy, request).await {
        Ok((request, lease)) => (next.run(request).await, Some(lease)),
        Err(error) => {
            api.audit_undecoded_request(&origin, uri.path(), &error.1);
            ((transport.encode_error)(error), None)
        }
    };
    let quota = origin.bytes.clone();
    response.map(|body| Body::new(MeteredBody { body, quota, _request_lease: lease }))
}

async fn admit_request(
    api: &Api,
    origin: &Origin,
    policy: RoutePolicy,
    request: Request,
) -> Result<(Request, Lease), HttpError> {
    if !policy.is_public {
        api.find_client(&origin.identity)?;
    }
    let (parts, mut body) = request.into_parts();
    let header_sizes = parts.headers.iter().map(|(name, value)| name.as_str().len() + value.len());
    let mut lease = origin.bytes.acquire(
        REQUEST_OVERHEAD_BYTES
            + parts.uri.path_and_query().map_or(0, |target| target.as_str().len())
            + header_sizes.sum::<usize>()
            + policy.stream_buffer_bytes.unwrap_or(0),
    )?;
    if policy.stream_buffer_bytes.is_none() {
        let result = tokio::time::timeout(BODY_TIMEOUT, read_body(body, &mut lease)).await;
        body = result.map_err(|_| {
            let message = format!("body: expected its last byte within {BODY_TIMEOUT:?}");
            HttpError(StatusCode::REQUEST_TIMEOUT, create_invalid_request_error(message))
        })??;
    }
    Ok((Request::from_parts(parts, body), lease))
}

/// Buffers `body`. It stops once the body is too long, which the handler then reports.
async fn read_body(body: Body, lease: &mut Lease) -> Result<Body, HttpError> {
    let describe_error = |error| create_invalid_request_error(format!("body: {error}"));
    let (mut chunks, mut buffer) = (body.into_data_stream().map_err(describe_error), Vec::new());
    while buffer.len() <= MAX_REQUEST_BYTES + GRPC_PREFIX_BYTES
        && let Some(chunk) = chunks.try_next().await?
    {
        let previous_capacity = buffer.capacity();
        buffer.extend_from_slice(&chunk);
        lease.grow(buffer.capacity() - previous_capacity)?;
    }
    Ok(buffer.into())
}

/// Charges each frame until it is written to the socket. Beyond the quota it fails, which resets
/// the stream.
struct MeteredBody {
    body: Body,
    quota: Arc<Quota>,
    _request_lease: Option<Lease>,
}

struct LeasedBytes {
    bytes: Bytes,
    _lease: Lease,
}

impl AsRef<[u8]> for LeasedBytes {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl HttpBody for MeteredBody {
    type Data = Bytes;
    type Error = BoxError;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, BoxError>>> {
        let mut frame = ready!(Pin::new(&mut self.body).poll_frame(context)).transpose()?;
        if let Some(data) = frame.as_mut().and_then(Frame::data_mut) {
            let lease = self.quota.acquire_for_reply(FRAME_OVERHEAD_BYTES + data.len())?;
            *data = Bytes::from_owner(LeasedBytes { bytes: std::mem::take(data), _lease: lease });
        }
        Poll::Ready(frame.map(Ok))
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}
