//! Starts the call `nestsig.v1.Link/Open` on a TLS connection.

use h2::{client, server};
use http::header::{CONTENT_TYPE, TE};
use http::{Request, Response};
use nestsig_tls::{ClientStream, ServerStream};
use nestsig_wire::FRAME_SPLIT_BYTES;
use tonic::Status;
use tonic::metadata::GRPC_CONTENT_TYPE;

use super::{Connection, GrpcLink, LinkError, MAX_QUEUED_BYTES, Receiver};

const METHOD_PATH: &str = "/nestsig.v1.Link/Open";
/// Carries 50 MB/s over a round trip of 80 ms, since `h2` returns credit at half the window.
const WINDOW_BYTES: u32 = 8 * 1024 * 1024;
/// An ordinary frame fits in one HTTP/2 DATA frame, so that it needs no reassembly.
const MAX_DATA_FRAME_BYTES: u32 = 2 * FRAME_SPLIT_BYTES as u32;
/// `h2` charges up to 256 bytes for each small DATA frame that it buffers, and closes the connection
/// beyond this budget. A node that resumes after a pause may read its peer's whole queue at once.
const DATA_FRAME_BUDGET_BYTES: usize = MAX_QUEUED_BYTES;
const MAX_HEADER_LIST_BYTES: u32 = 16 * 1024;

impl GrpcLink {
    /// Starts the call without waiting for the response headers, which some gRPC servers send only
    /// with their first message.
    pub(in crate::link) async fn open(stream: ClientStream) -> Result<Self, LinkError> {
        let (client, mut connection) = client::Builder::new()
            .initial_window_size(WINDOW_BYTES)
            .initial_connection_window_size(WINDOW_BYTES)
            .max_frame_size(MAX_DATA_FRAME_BYTES)
            .data_frame_budget(DATA_FRAME_BUDGET_BYTES)
            .max_header_list_size(MAX_HEADER_LIST_BYTES)
            .enable_push(false)
            .handshake(stream)
            .await?;
        let request = Request::post(format!("https://nestsig.internal{METHOD_PATH}"))
            .header(CONTENT_TYPE, GRPC_CONTENT_TYPE)
            .header(TE, "trailers")
            .body(())
            .expect("the request is constant and valid");
        let (response, sender) = client.ready().await?.send_request(request, false)?;
        let pings = connection.ping_pong();
        Ok(Self::new(Connection::Client(connection), pings, sender, Receiver::Headers(response)))
    }

    /// Waits for the client's call. Also returns the status with which to reject a wrong method.
    pub(in crate::link) async fn accept(
        stream: ServerStream,
    ) -> Result<(Self, Option<Status>), LinkError> {
        let mut connection = server::Builder::new()
            .initial_window_size(WINDOW_BYTES)
            .initial_connection_window_size(WINDOW_BYTES)
            .max_frame_size(MAX_DATA_FRAME_BYTES)
            .data_frame_budget(DATA_FRAME_BUDGET_BYTES)
            .max_header_list_size(MAX_HEADER_LIST_BYTES)
            .max_concurrent_streams(1)
            .handshake(stream)
            .await?;
        let (request, mut responder) = connection.accept().await.ok_or(LinkError::Ended)??;
        let path = request.uri().path();
        let rejection = (path != METHOD_PATH)
            .then(|| Status::unimplemented(format!("expected {METHOD_PATH}, got {path:.100}")));
        let mut response = Response::new(());
        response.headers_mut().insert(CONTENT_TYPE, GRPC_CONTENT_TYPE);
        let sender = responder.send_response(response, false)?;
        let (pings, receiver) = (connection.ping_pong(), Receiver::Body(request.into_body()));
        Ok((Self::new(Connection::Server(connection), pings, sender, receiver), rejection))
    }
}
