//! The HTTP/JSON API, over raw HTTP/1.1 requests.

use std::sync::Arc;

use nestsig_harness::Cluster;
use nestsig_tls::{CredentialFiles, Credentials};
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;

use crate::support::{SMALL_TOPOLOGY, start_cluster};

const GENERATOR: &str = "0279be667ef9dcbbac55a06295ce870b07029bfcdb2dce28d959f2815b16f81798";

/// Sends `target`, such as `GET /v1/status`, without ALPN and without `Content-Type`.
pub(crate) async fn send_request(
    cluster: &Cluster,
    target: &str,
    body: impl ToString,
) -> (u16, Value) {
    let credentials = cluster.file().client_tls.load_credentials().unwrap();
    send_request_as(&credentials, cluster, target, body).await
}

async fn send_request_as(
    credentials: &Credentials,
    cluster: &Cluster,
    target: &str,
    body: impl ToString,
) -> (u16, Value) {
    let mut config = Arc::unwrap_or_clone(credentials.get_client_config());
    config.alpn_protocols.clear();
    let address = cluster.file().coordinators[0].http_url.trim_start_matches("https://");
    let socket = TcpStream::connect(address).await.unwrap();
    let server_name = socket.peer_addr().unwrap().ip().into();
    let mut stream =
        TlsConnector::from(Arc::new(config)).connect(server_name, socket).await.unwrap();

    let body = body.to_string();
    let headers = format!("Host: {address}\r\nConnection: close\r\nContent-Length: {}", body.len());
    stream
        .write_all(format!("{target} HTTP/1.1\r\n{headers}\r\n\r\n{body}").as_bytes())
        .await
        .unwrap();
    stream.flush().await.unwrap();
    let mut response = String::new();
    stream.read_to_string(&mut response).await.unwrap();
    let (head, body) = response.split_once("\r\n\r\n").unwrap();
    assert!(head.contains("content-type: application/json"), "{response}");
    (head.split(' ').nth(1).unwrap().parse().unwrap(), serde_json::from_str(body).unwrap())
}

#[track_caller]
fn assert_error((status, body): (u16, Value), expected: (u16, &str), expected_text: &str) {
    assert_eq!((status, body["error"]["code"].as_str().unwrap_or_default()), expected, "{body}");
    assert!(
        body["error"]["message"].as_str().unwrap().contains(expected_text),
        "{expected_text}: {body}"
    );
}

fn decode_hex<const N: usize>(value: &Value) -> [u8; N] {
    hex::decode(value.as_str().unwrap()).unwrap().try_into().unwrap()
}

fn set_field(mut body: Value, name: &str, value: Value) -> Value {
    body[name] = value;
    body
}

#[tokio::test]
async fn session_is_signed_repeated_read_and_erased() {
    let cluster = start_cluster(SMALL_TOPOLOGY, &[]).await;
    let merkle_root = "ab".repeat(32);
    let target = format!("GET /v1/trees/main/key?taproot={merkle_root}&channel=2147483647");
    let (_, key) = send_request(&cluster, &target, "").await;
    let public_key = decode_hex::<32>(&key["public_key"]);
    assert_eq!(decode_hex::<33>(&key["plain_public_key"])[1..], public_key);

    let (put, get) =
        ("PUT /v1/sessions/A.b_c:1-2", "GET /v1/sessions/A.b_c%3A1-2?timeout_ms=30000");
    assert_error(send_request(&cluster, get, "").await, (404, "not_found"), "A.b_c:1-2");
    let request = json!({
        "tree": "main", "message": "ab".repeat(4096), "channel": i32::MAX, "taproot": merkle_root,
        "expected_public_key": key["public_key"], "timeout_ms": 30_000, "policy_data": null,
    });
    let (status, session) = send_request(&cluster, put, &request).await;
    let expected = json!({"signature": session["signature"], "public_key": key["public_key"]});
    assert_eq!((status, &session), (200, &expected));
    nestsig_musig::verify_signature(&public_key, &[0xab; 4096], &decode_hex(&session["signature"]))
        .unwrap();

    let reformatted = format!("\n{request:#}\n\n").replace('\n', "\r\n").replace("abab", "ABAB");
    assert_eq!(send_request(&cluster, put, reformatted).await, (200, session.clone()));
    assert_eq!(send_request(&cluster, get, "").await, (200, session));
    let other_request = set_field(request.clone(), "message", json!(""));
    assert_error(send_request(&cluster, put, other_request).await, (409, "conflict"), "");

    let erasure = send_request(&cluster, &get.replace("GET", "DELETE"), "").await;
    assert_eq!(erasure, (200, json!({"erased": true})));
    assert_error(send_request(&cluster, put, request).await, (410, "erased"), "");
}

#[tokio::test]
async fn invalid_input_is_rejected_by_name_and_records_nothing() {
    let cluster = start_cluster(SMALL_TOPOLOGY, &["--allow-counterparty"]).await;
    let invalid = (400, "invalid_request");
    let request = json!({"tree": "main", "message": ""});
    for (field, value) in [
        ("chanel", json!(1)),
        ("session_id", json!("a")),
        ("tree", json!("absent")),
        ("message", json!("abc")),
        ("message", json!("0x00")),
        ("message", json!(null)),
        ("message", json!("00".repeat(4097))),
        ("policy_data", json!("00".repeat(65_537))),
        ("channel", json!(-1)),
        ("channel", json!(1u64 << 31)),
        ("channel", json!(1u64 << 32)),
        ("channel", json!("1")),
        ("channel", json!(1.5)),
        ("taproot", json!("")),
        ("taproot", json!("00".repeat(31))),
        ("expected_public_key", json!("")),
        ("expected_public_key", json!(GENERATOR[2..])),
        ("timeout_ms", json!(0)),
        ("timeout_ms", json!(60_001)),
    ] {
        let body = set_field(request.clone(), field, value);
        assert_error(send_request(&cluster, "PUT /v1/sessions/a", body).await, invalid, field);
    }

    let counterparty_request = json!({
        "tree": "main", "channel": 0, "message": "", "taproot": "bip86",
        "counterparty_key": GENERATOR, "counterparty_nonce": GENERATOR.repeat(2),
    });
    for (field, value) in [
        ("channel", json!(null)),
        ("taproot", json!(null)),
        ("counterparty_key", json!("00".repeat(33))),
        ("counterparty_nonce", json!(GENERATOR)),
        ("counterparty_nonce", json!("00".repeat(66))),
        ("counterparty_partial_signature", json!("ff".repeat(32))),
    ] {
        let body = set_field(counterparty_request.clone(), field, value);
        assert_error(
            send_request(&cluster, "PUT /v1/counterparty-sessions/a", body).await,
            invalid,
            field,
        );
    }

    let request = &request.to_string()[..];
    let large_batch = json!({"nonces": vec![json!({"nonce_id": "a"}); 1001]}).to_string();
    for (target, body, expected, expected_text) in [
        ("PUT /v1/sessions/a", "", invalid, "JSON object"),
        ("PUT /v1/sessions/a", r#"["main", ""]"#, invalid, "JSON object"),
        ("PUT /v1/sessions/a", r#"{"tree": "main""#, invalid, "EOF"),
        ("PUT /v1/sessions/a", r#"{"tree": "main"}"#, invalid, "missing field `message`"),
        ("PUT /v1/sessions/a", r#"{"tree": "a", "tree": "b"}"#, invalid, "duplicate field `tree`"),
        ("PUT /v1/sessions/a", &request.repeat(2), invalid, "trailing"),
        ("PUT /v1/sessions/a", &" ".repeat(262_145), (413, "invalid_request"), "262144"),
        ("PUT /v1/sessions/a?channel=1", request, invalid, "channel"),
        ("PUT /v1/sessions/", request, invalid, "128"),
        ("PUT /v1/sessions/a/b", request, invalid, "'/'"),
        ("PUT /v1/sessions/%ff", request, invalid, "UTF-8"),
        (&format!("PUT /v1/sessions/{}", "a".repeat(129)), request, invalid, "128"),
        ("POST /v1/sessions/a", request, (405, "invalid_request"), "POST"),
        ("GET /v1/trees/main/key?chanel=1", "", invalid, "chanel"),
        ("GET /v1/ping?verbose=1", "", invalid, "verbose"),
        ("GET /v1/trees/main/key?channel=", "", invalid, "channel"),
        ("GET /v1/trees/main/key?channel=1&channel=2", "", invalid, "channel"),
        ("GET /v1/trees/main/key", r#"{"channel": 1}"#, invalid, "body"),
        ("GET /v1/trees/absent/key", "", invalid, "absent"),
        ("GET /v2/status", "", (404, "not_found"), "/v2/status"),
        ("POST /v1/nonce-batches/query", &large_batch, invalid, "1001"),
        ("GET /v1/sessions/a?timeout_ms=30000", "", (404, "not_found"), ""),
    ] {
        assert_error(send_request(&cluster, target, body).await, expected, expected_text);
    }
}

#[tokio::test]
async fn signer_certificate_is_rejected_before_the_body_is_parsed() {
    let cluster = start_cluster(SMALL_TOPOLOGY, &[]).await;
    let directory = &cluster.get_process("alice", 0).unwrap().data_dir;
    let [ca, certificate, key] = ["ca.crt", "tls.crt", "tls.key"].map(|name| directory.join(name));
    let credentials = Credentials::load(&CredentialFiles { ca, certificate, key }).unwrap();
    for body in ["{", r#"{"nonces": []}"#] {
        let response =
            send_request_as(&credentials, &cluster, "POST /v1/nonce-batches/query", body).await;
        assert_error(response, (403, "unauthorized"), "`alice`");
    }
}
