//! What one peer can make the server hold.

use std::time::Duration;

use bytes::Bytes;
use futures::stream::FuturesUnordered;
use futures::{StreamExt, stream};
use h2::client::{ResponseFuture, SendRequest};
use nestsig_client::{GetStatusRequest, Response};
use nestsig_proto::v1::{self, CallBatch, ReplyBatch};
use tonic::{Code, Status, Streaming};

use super::*;

const MAX_CONNECTION_BYTES: usize = 128 << 20;

async fn connect_http2(server: &Server, name: &str) -> SendRequest<Bytes> {
    let credentials = server.authority.issue_credentials(name);
    let target = parse_target(&server.cluster.coordinators[0].grpc_url).unwrap();
    let stream = nestsig_tls::connect(&credentials, &target).await.unwrap();
    let (client, connection) = h2::client::handshake(stream).await.unwrap();
    tokio::spawn(connection);
    client
}

/// Sends the start of a request's body, and never its end.
async fn start_upload(
    client: &SendRequest<Bytes>,
    method: &str,
    body: Bytes,
) -> Result<(ResponseFuture, h2::SendStream<Bytes>), h2::Error> {
    let request =
        hyper::Request::post(format!("https://127.0.0.1/nestsig.v1.Coordinator/{method}"));
    let (response, mut upload) =
        client.clone().ready().await?.send_request(request.body(()).unwrap(), false)?;
    upload.send_data(body, false)?;
    Ok((response, upload))
}

async fn receive_status_code(response: ResponseFuture) -> Result<Code, h2::Error> {
    Ok(Status::from_header_map(response.await?.headers()).unwrap().code())
}

/// Sends `count` copies of `request` in one batch. Dropping the result cancels the stream.
async fn send_batch(
    server: &Server,
    request: v1::call::Request,
    count: u64,
) -> Streaming<ReplyBatch> {
    let calls = (0..count).map(|tag| v1::Call { tag, request: Some(request.clone()) }).collect();
    let batches = stream::iter([CallBatch { calls }]);
    let mut client = CoordinatorClient::new(server.create_channel());
    client.stream_calls(batches).await.unwrap().into_inner()
}

#[tokio::test]
async fn unlisted_identity_is_rejected_before_its_body_ends() {
    let server = Server::start().await;
    let client = connect_http2(&server, "witness").await;
    for method in ["Sign", "StreamCalls"] {
        let (response, _upload) = start_upload(&client, method, vec![0].into()).await.unwrap();
        assert_eq!(receive_status_code(response).await.unwrap(), Code::PermissionDenied);
    }
}

#[tokio::test]
async fn unlisted_identity_cannot_take_the_connections_of_clients() {
    let server = Server::start().await;
    let (mut connections, mut answered_count) = (Vec::new(), 0);
    for _ in 0..70 {
        let client = connect_http2(&server, "witness").await;
        if let Ok((response, _upload)) = start_upload(&client, "Sign", Bytes::new()).await {
            answered_count += usize::from(response.await.is_ok());
        }
        connections.push(client);
    }
    assert_eq!(answered_count, 64);
    Client::connect(&server.cluster).await.unwrap();
}

#[tokio::test]
async fn incomplete_bodies_are_limited_per_connection() {
    let mut server = Server::start().await;
    let client = connect_http2(&server, "wallet").await;
    let body = Bytes::from([&[0, 0, 4, 0, 0], &[0; 250_000][..]].concat());
    let (mut codes, mut uploads) = (FuturesUnordered::new(), Vec::new());
    for _ in 0..=MAX_CONNECTION_BYTES / body.len() {
        let (response, upload) = start_upload(&client, "Sign", body.clone()).await.unwrap();
        codes.push(receive_status_code(response));
        uploads.push(upload);
    }
    assert_eq!(codes.next().await.unwrap().unwrap(), Code::ResourceExhausted);

    let session = server.start_session(vec![3]);
    answer_session(server.receive_request().await);
    session.await.unwrap().unwrap();
}

#[tokio::test]
async fn pending_calls_are_limited_by_their_size_until_one_is_answered() {
    for (message_size, expected_counts) in [(1, 120_000..131_072), (4096, 25_000..32_768)] {
        let mut server = Server::start().await;
        let request = build_request(vec![1; message_size]);
        for _ in 0..expected_counts.end {
            server.client.submit_call(nestsig_client::Request::Sign(request.clone()), drop);
        }
        assert_eq!(server.client.sign(request).await.unwrap_err().code(), ErrorCode::Overloaded);
        assert!(expected_counts.contains(&server.requests.len()), "{}", server.requests.len());

        let mut pending = Vec::new();
        server.requests.recv_many(&mut pending, usize::MAX).await;
        answer_session(pending.pop().unwrap());
        let session = server.start_session(vec![3]);
        answer_session(server.receive_request().await);
        assert_eq!(session.await.unwrap().unwrap().signature(), [3; 64]);
    }
}

#[tokio::test]
async fn stream_that_leaves_too_many_replies_unread_is_ended() {
    let server = Server::start().await;
    let client = connect_http2(&server, "wallet").await;
    // Each batch has 131,072 calls without a request, whose rejections take 30 times its size.
    let batch = [&[0, 0, 4, 0, 0], &[0x0a, 0].repeat(1 << 17)[..]].concat();
    let (response, mut upload) =
        start_upload(&client, "StreamCalls", batch.repeat(4).into()).await.unwrap();
    upload.send_data(Bytes::new(), true).unwrap();
    // The server reads a connection in order, and this body takes longer to send than the calls.
    for _ in 0..8 {
        let (response, _upload) =
            start_upload(&client, "Sign", vec![1; 300_000].into()).await.unwrap();
        response.await.unwrap();
    }
    let mut body = response.await.unwrap().into_body();
    while let Some(chunk) = body.data().await {
        body.flow_control().release_capacity(chunk.unwrap().len()).unwrap();
    }
    let status = Status::from_header_map(&body.trailers().await.unwrap().unwrap()).unwrap();
    assert_eq!(status.code(), Code::ResourceExhausted);
}

#[tokio::test]
async fn status_calls_reach_the_coordinator_one_at_a_time() {
    let mut server = Server::start().await;
    let mut replies =
        send_batch(&server, v1::call::Request::GetStatus(GetStatusRequest {}), 400).await;
    let _first_request = server.receive_request().await;
    let mut rejection_count = 0;
    while rejection_count < 399 {
        for reply in replies.message().await.unwrap().unwrap().replies {
            let Some(Response::Error(error)) = reply.response else { panic!("{reply:?}") };
            assert_eq!(error.code(), ErrorCode::Overloaded);
            rejection_count += 1;
        }
    }
    assert!(server.requests.is_empty());
}

#[tokio::test]
async fn long_polls_are_freed_when_their_client_leaves() {
    let mut server = Server::start().await;
    server.answer_requests(|_| Answer::NonceEpoch([1; 16]));
    let known_epoch = Some(vec![1; 16].into());
    let poll = GetNonceEpochRequest { tree: "main".into(), known_epoch, wait_ms: Some(60_000) };
    let mut replies =
        send_batch(&server, v1::call::Request::GetNonceEpoch(poll.clone()), 1_025).await;
    assert_eq!(replies.message().await.unwrap().unwrap().replies[0].tag, 1_024);
    let read_epoch =
        || server.client.get_nonce_epoch(GetNonceEpochRequest { wait_ms: Some(1), ..poll.clone() });
    assert_eq!(read_epoch().await.unwrap_err().code(), ErrorCode::Overloaded);
    for immediate_poll in [
        GetNonceEpochRequest { wait_ms: Some(0), ..poll.clone() },
        GetNonceEpochRequest { known_epoch: None, ..poll.clone() },
        GetNonceEpochRequest { known_epoch: Some(vec![2; 16].into()), ..poll.clone() },
    ] {
        assert_eq!(server.client.get_nonce_epoch(immediate_poll).await.unwrap().epoch, [1; 16][..]);
    }

    drop(replies);
    let wait_for_admission = async { while read_epoch().await.is_err() {} };
    tokio::time::timeout(Duration::from_secs(30), wait_for_admission).await.unwrap();
}
