//! Protects a tonic client from a server's malformed status.

use http_body_util::BodyExt;
use tonic::Status;
use tonic::body::Body;
use tonic::codegen::http::Response;
use tonic::transport::Channel;
use tower::util::MapResponse;

/// A channel whose responses have no `grpc-status-details-bin`.
pub type FilteredChannel = MapResponse<Channel, fn(Response<Body>) -> Response<Body>>;

/// Removes the status details from each response, since tonic panics if they are not valid base64.
pub fn remove_status_details(channel: Channel) -> FilteredChannel {
    MapResponse::new(channel, |mut response| {
        response.headers_mut().remove(Status::GRPC_STATUS_DETAILS);
        response.map(|body| {
            Body::new(body.map_frame(|mut frame| {
                if let Some(trailers) = frame.trailers_mut() {
                    trailers.remove(Status::GRPC_STATUS_DETAILS);
                }
                frame
            }))
        })
    })
}
