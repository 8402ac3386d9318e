//! The server closes a connection whose client stops sending at any stage.
#![allow(clippy::unwrap_used, reason = "test support code panics on failure")]

use std::sync::Arc;
use std::time::Duration;

use nestsig_api::Api;
use nestsig_tls::testing::TestAuthority;
use nestsig_tls::{Credentials, Listener};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;

async fn send_bytes(
    credentials: &Credentials,
    address: std::net::SocketAddr,
    protocol: &str,
    input: &str,
) -> TlsStream<TcpStream> {
    let mut config = credentials.get_client_config();
    Arc::make_mut(&mut config).alpn_protocols = vec![protocol.into()];
    let socket = TcpStream::connect(address).await.unwrap();
    socket.set_nodelay(true).unwrap();
    let mut stream = TlsConnector::from(config).connect(address.ip().into(), socket).await.unwrap();
    stream.write_all(input.as_bytes()).await.unwrap();
    stream.flush().await.unwrap();
    stream
}

/// Sends `input`, expects the connection to be closed after `timeout_s`, and returns the response.
async fn read_until_closed(protocol: &str, input: &str, timeout_s: u64) -> String {
    let authority = TestAuthority::generate();
    let credentials = authority.issue_credentials("wallet");
    let listener = Listener::bind(([127, 0, 0, 1], 0).into(), &credentials).unwrap();
    let address = listener.get_local_address();
    let client = serde_json::json!({"name": "wallet", "trees": ["main"], "calls": ["sign"]});
    let api = Api::new(|_| {}, None, &[serde_json::from_value(client).unwrap()]);
    tokio::spawn(async move { api.serve_http(listener, Default::default()).await });

    let mut stream = send_bytes(&credentials, address, protocol, input).await;
    // The server shares this thread, so it reads `input` before it answers a later connection.
    let request = "GET /v1/ping HTTP/1.1\r\n\r\n";
    send_bytes(&credentials, address, "http/1.1", request).await.read_u8().await.unwrap();
    tokio::time::pause();
    tokio::time::sleep(Duration::from_secs(timeout_s + 1)).await;
    tokio::time::resume();

    let mut response = Vec::new();
    let result =
        tokio::time::timeout(Duration::from_secs(10), stream.read_to_end(&mut response)).await;
    assert!(result.is_ok(), "the connection is open {timeout_s} s after {input:?}");
    String::from_utf8_lossy(&response).into()
}

#[tokio::test]
async fn silent_http2_connection_is_closed() {
    for input in ["PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n", "PRI * HTTP/2.0", ""] {
        read_until_closed("h2", input, 40).await;
    }
}

#[tokio::test]
async fn idle_http1_connection_is_closed() {
    for input in ["GET /v1/ping HTTP/1.1\r\n\r\n", "GET /v1/ping", ""] {
        read_until_closed("http/1.1", input, 300).await;
    }
}

#[tokio::test]
async fn incomplete_http1_body_is_rejected() {
    let input = "PUT /v1/sessions/a HTTP/1.1\r\ncontent-length: 2\r\n\r\n{";
    let response = read_until_closed("http/1.1", input, 300).await;
    assert!(response.starts_with("HTTP/1.1 408"), "{response}");
}
