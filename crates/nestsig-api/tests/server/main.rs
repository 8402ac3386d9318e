//! The gRPC server and the Rust client over real TLS, with the test acting as the coordinator.
#![allow(clippy::unwrap_used, reason = "test support code panics on failure")]

mod limits;
mod verification;

use futures::future::join_all;
use nestsig_api::{Api, ApiEvent};
use nestsig_client::{
    Client, ClientOptions, ClientTls, ClusterFile, CoordinatorUrls, Error, ErrorCode,
    GetNonceEpochRequest, NonceWatcher, Session, SignRequest, parse_target,
};
use nestsig_config::{CallKind, ClientConfig};
use nestsig_proto::v1::coordinator_client::CoordinatorClient;
use nestsig_records::call::{self, Answer, Call, CallError, Request, ReservationState};
use nestsig_tls::testing::TestAuthority;
use nestsig_tls::{CredentialFiles, Listener};
use tokio::sync::mpsc;
use tokio::task::JoinHandle;
use tokio_util::sync::CancellationToken;
use tonic::transport::Channel;
use tonic_reflection::pb::v1::ServerReflectionRequest;
use tonic_reflection::pb::v1::server_reflection_client::ServerReflectionClient;
use tonic_reflection::pb::v1::server_reflection_request::MessageRequest;

struct Server {
    api: Api,
    cluster: ClusterFile,
    client: Client,
    requests: mpsc::UnboundedReceiver<Request>,
    shutdown: CancellationToken,
    task: JoinHandle<()>,
    authority: TestAuthority,
}

impl Server {
    async fn start() -> Self {
        let authority = TestAuthority::generate();
        let credentials = authority.issue_credentials("coordinator");
        let listener = Listener::bind(([127, 0, 0, 1], 0).into(), &credentials).unwrap();
        let grpc_url = format!("https://{}", listener.get_local_address());
        let (sender, requests) = mpsc::unbounded_channel();
        let sink = move |event| {
            if let ApiEvent::Requests(batch) = event {
                batch.into_iter().for_each(|item| drop(sender.send(item)));
            }
        };
        let api = Api::new(sink, None, &[configure_client(CallKind::ALL)]);
        let shutdown = CancellationToken::new();
        let (server, token) = (api.clone(), shutdown.clone());
        let task = tokio::spawn(async move { server.serve_grpc(listener, token).await });

        let CredentialFiles { ca, certificate, key } = authority.issue_files("wallet");
        let cluster = ClusterFile {
            coordinators: vec![CoordinatorUrls { http_url: String::new(), grpc_url }],
            client_tls: ClientTls { ca, certificate, key, revoked_keys: Vec::new() },
            trees: None,
            signer_keys: Default::default(),
            processes: Vec::new(),
        };
        // Client and server share a thread, so a heartbeat can wait behind a long backlog.
        let silence_timeout = std::time::Duration::from_secs(60);
        let options =
            ClientOptions { silence_timeout, verifies_replies: false, ..ClientOptions::default() };
        let client = Client::connect_with_options(&cluster, &options).await.unwrap();
        Self { api, cluster, client, requests, shutdown, task, authority }
    }

    fn create_channel(&self) -> Channel {
        let credentials = self.cluster.client_tls.load_credentials().unwrap();
        let target = parse_target(&self.cluster.coordinators[0].grpc_url).unwrap();
        nestsig_tls::create_channel(&credentials, target, nestsig_tls::create_endpoint())
    }

    fn start_session(&self, message: Vec<u8>) -> JoinHandle<Result<Session, Error>> {
        let client = self.client.clone();
        tokio::spawn(async move { client.sign(build_request(message)).await })
    }

    /// Answers all later requests in the background.
    fn answer_requests(&mut self, mut answer_call: impl FnMut(Call) -> Answer + Send + 'static) {
        let mut requests = std::mem::replace(&mut self.requests, mpsc::unbounded_channel().1);
        tokio::spawn(async move {
            while let Some(Request { call, respond, .. }) = requests.recv().await {
                respond(Ok(answer_call(call)), &[]);
            }
        });
    }

    async fn receive_request(&mut self) -> Request {
        self.requests.recv().await.unwrap()
    }
}

fn configure_client(calls: &[CallKind]) -> ClientConfig {
    serde_json::from_value(serde_json::json!({"name": "wallet", "trees": ["main"], "calls": calls}))
        .unwrap()
}

fn build_request(message: Vec<u8>) -> SignRequest {
    SignRequest { message: message.into(), timeout_ms: Some(60_000), ..Default::default() }
}

/// Answers with a signature that repeats the first byte of the message.
fn answer_session(request: Request) {
    let Call::Sign(call) = request.call else { panic!("expected a signing call") };
    let signature = Some([call.message[0]; 64]);
    let session = call::SessionResult { public_key: [0; 32], signature, partial: None };
    (request.respond)(Ok(Answer::Session(session)), &[]);
}

#[tokio::test]
async fn large_batches_are_split_and_answered_in_any_order() {
    let mut server = Server::start().await;
    let oversized = server.start_session(vec![0; 300_000]);
    let sessions: Vec<_> = (0..=255).map(|byte| server.start_session(vec![byte; 4096])).collect();
    let mut requests = Vec::new();
    while requests.len() < sessions.len() {
        requests.push(server.receive_request().await);
    }
    requests.into_iter().rev().for_each(answer_session);
    for (byte, session) in (0..=255).zip(join_all(sessions).await) {
        assert_eq!(session.unwrap().unwrap().signature(), [byte; 64]);
    }
    assert_eq!(oversized.await.unwrap().unwrap_err().code(), ErrorCode::InvalidRequest);
}

#[tokio::test]
async fn reloaded_authorization_applies_to_an_open_stream() {
    let mut server = Server::start().await;
    for (clients, expected_text) in
        [(vec![], "`wallet`"), (vec![configure_client(&[CallKind::GetKey])], "\"sign\"")]
    {
        server.api.set_clients(&clients);
        let error = server.client.sign(build_request(vec![1])).await.unwrap_err();
        assert_eq!(error.code(), ErrorCode::Unauthorized);
        assert!(error.message.contains(expected_text), "{error}");
    }
    assert!(server.requests.is_empty());

    server.api.set_clients(&[configure_client(&[CallKind::Sign])]);
    server.start_session(vec![1]);
    let caller = server.receive_request().await.caller;
    assert_eq!((&*caller.name, &caller.trees), ("wallet", &Some(["main".into()].into())));
}

#[tokio::test]
async fn waiting_call_gets_no_signature_after_its_client_is_restricted() {
    let mut server = Server::start().await;
    let original = configure_client(&[CallKind::Sign]);
    for (clients, is_permitted) in [
        (vec![configure_client(CallKind::ALL)], true),
        (vec![ClientConfig { channels: Some(Vec::new()), ..original.clone() }], false),
        (vec![], false),
    ] {
        server.api.set_clients(std::slice::from_ref(&original));
        let session = server.start_session(vec![1]);
        let request = server.receive_request().await;
        server.api.set_clients(std::slice::from_ref(&original));
        server.api.set_clients(&clients);
        answer_session(request);
        assert_eq!(session.await.unwrap().is_ok(), is_permitted);
    }
}

#[tokio::test]
async fn unlisted_client_gets_unauthorized_from_its_calls() {
    let server = Server::start().await;
    server.api.set_clients(&[]);
    let client = Client::connect(&server.cluster).await.unwrap();
    let expected_public_key = Some(vec![1; 32].into());
    let request = SignRequest { expected_public_key, ..build_request(vec![1]) };
    let error = client.sign(request).await.unwrap_err();
    assert_eq!(error.code(), ErrorCode::Unauthorized);
    assert!(error.message.contains("`wallet`"), "{error}");
}

#[tokio::test]
async fn channels_and_id_prefix_restrict_every_call_that_names_them() {
    let mut server = Server::start().await;
    server.answer_requests(|_| Answer::Erased);
    let channels = serde_json::from_str(r#"[{"first": 5, "last": 9}, {"first": 20, "last": 20}]"#);
    let (channels, id_prefix) = (channels.unwrap(), Some("w:".into()));
    server.api.set_clients(&[ClientConfig {
        channels,
        id_prefix,
        ..configure_client(CallKind::ALL)
    }]);
    let client = &server.client;
    let sign = async |session_id: &str, channel| {
        let request =
            SignRequest { session_id: session_id.into(), channel, ..build_request(vec![]) };
        client.execute_call(nestsig_client::Request::Sign(request)).await
    };
    for channel in [5, 9, 20] {
        sign("w:1", Some(channel)).await.unwrap();
    }
    let with_foreign_nonce = nestsig_client::CounterpartySignRequest {
        session_id: "w:1".into(),
        nonce_id: Some("x:1".into()),
        channel: Some(5),
        ..Default::default()
    };
    for (error, expected_text) in [
        (sign("w:1", Some(4)).await.unwrap_err(), "include 4"),
        (sign("w:1", None).await.unwrap_err(), "tree key"),
        (client.get_key("main", Some(10), None).await.unwrap_err(), "include 10"),
        (client.get_funding_key("main", 21).await.unwrap_err(), "include 21"),
        (client.reserve_nonce("w:1", "main", 19).await.unwrap_err(), "include 19"),
        (sign("x:1", Some(5)).await.unwrap_err(), "id_prefix"),
        (client.sign_with_counterparty(with_foreign_nonce).await.unwrap_err(), "id_prefix"),
        (client.get_session("x:1").await.unwrap_err(), "id_prefix"),
        (client.release_nonce("w").await.unwrap_err(), "id_prefix"),
    ] {
        assert_eq!(error.code(), ErrorCode::Unauthorized);
        assert!(error.message.contains(expected_text), "{error}");
    }
}

#[tokio::test]
async fn health_follows_the_store_and_needs_no_client_entry() {
    use tonic_health::pb::health_check_response::ServingStatus::{NotServing, Serving};
    let server = Server::start().await;
    server.api.set_clients(&[]);
    let mut client = tonic_health::pb::health_client::HealthClient::new(server.create_channel());
    let request = |service: &str| tonic_health::pb::HealthCheckRequest { service: service.into() };
    assert_eq!(client.check(request("")).await.unwrap().into_inner().status(), Serving);
    let mut updates = client.watch(request("nestsig.v1.Coordinator")).await.unwrap().into_inner();
    let mut receive_status =
        async || updates.message().await.unwrap().map(|update| update.status());
    assert_eq!(receive_status().await, Some(Serving));
    for (is_ready, expected) in [(false, NotServing), (true, Serving)] {
        server.api.set_store_ready(is_ready);
        assert_eq!(receive_status().await, Some(expected));
    }
    server.shutdown.cancel();
    assert_eq!([receive_status().await, receive_status().await], [Some(NotServing), None]);
}

#[tokio::test]
async fn shutdown_answers_calls_in_progress_and_starts_no_others() {
    let mut server = Server::start().await;
    let session = server.start_session(vec![1]);
    let request = server.receive_request().await;
    server.shutdown.cancel();
    while Client::connect(&server.cluster).await.is_ok() {}
    let late_request = SignRequest { timeout_ms: Some(100), ..Default::default() };
    server.client.sign(late_request).await.unwrap_err();
    assert!(server.requests.is_empty());

    answer_session(request);
    assert_eq!(session.await.unwrap().unwrap().signature(), [1; 64]);
    server.task.await.unwrap();
}

#[tokio::test]
async fn unary_failure_is_aborted_and_carries_its_culprits() {
    let mut server = Server::start().await;
    let mut client = CoordinatorClient::new(server.create_channel());
    let session = tokio::spawn(async move { client.sign(build_request(vec![1])).await });
    let culprit = call::Culprit {
        path: vec!["pair".into(), "bob".into()],
        reason: "timeout".into(),
        sealed_report: None,
    };
    let error =
        CallError { culprits: vec![culprit], ..CallError::new(call::ErrorCode::Failed, "late") };
    (server.receive_request().await.respond)(Err(error), &[]);
    let status = session.await.unwrap().unwrap_err();
    assert_eq!(status.code(), tonic::Code::Aborted);
    assert_eq!(
        Error::from_status(&status).unwrap().to_string(),
        "failed: late [pair/bob: timeout]"
    );
}

#[tokio::test]
async fn calls_cancelled_during_a_pause_leave_the_connection_open() {
    let server = Server::start().await;
    let credentials = server.cluster.client_tls.load_credentials().unwrap();
    let target = parse_target(&server.cluster.coordinators[0].grpc_url).unwrap();
    let stream = nestsig_tls::connect(&credentials, &target).await.unwrap();
    let (mut client, mut connection) = h2::client::handshake(stream).await.unwrap();
    let mut start_call = || {
        let request = hyper::Request::post("https://127.0.0.1/nestsig.v1.Coordinator/StreamCalls");
        client.send_request(request.body(()).unwrap(), false).unwrap()
    };

    // The server shares this thread, so it reads each call together with its cancellation.
    let calls: Vec<_> = (0..100).map(|_| start_call()).collect();
    assert!(futures::poll!(&mut connection).is_pending());
    drop(calls);
    assert!(futures::poll!(&mut connection).is_pending());

    tokio::spawn(connection);
    let (response, _request_body) = start_call();
    assert_eq!(response.await.unwrap().status(), hyper::StatusCode::OK);
}

#[tokio::test]
async fn reflection_lists_the_coordinator_service() {
    let server = Server::start().await;
    let message_request = Some(MessageRequest::ListServices(String::new()));
    let requests =
        futures::stream::iter([ServerReflectionRequest { message_request, host: String::new() }]);
    let mut client = ServerReflectionClient::new(server.create_channel());
    let mut responses = client.server_reflection_info(requests).await.unwrap().into_inner();
    assert!(format!("{:?}", responses.message().await.unwrap()).contains("nestsig.v1.Coordinator"));
}

#[tokio::test]
async fn long_poll_returns_on_a_change_or_after_its_wait() {
    let mut server = Server::start().await;
    for (wait_ms, epochs) in [(60_000, &[1, 1, 2][..]), (0, &[1])] {
        let (known_epoch, wait_ms) = (Some(vec![1; 16].into()), Some(wait_ms));
        let request = GetNonceEpochRequest { tree: "main".into(), known_epoch, wait_ms };
        let client = server.client.clone();
        let poll = tokio::spawn(async move { client.get_nonce_epoch(request).await });
        for epoch in epochs {
            (server.receive_request().await.respond)(Ok(Answer::NonceEpoch([*epoch; 16])), &[]);
        }
        assert_eq!(poll.await.unwrap().unwrap().epoch.first(), epochs.last());
    }
}

#[tokio::test]
async fn watcher_reports_a_loss_that_raced_with_the_reservation() {
    let mut server = Server::start().await;
    let watcher = NonceWatcher::new(server.client.clone(), "main");
    let reservation = call::Reservation { funding_key: [2; 33], public_nonce: [2; 66] };
    tokio::spawn(async move {
        let (mut held_responder, mut poll_count) = (None, 0);
        let mut states = [ReservationState::Unknown, ReservationState::Lost].into_iter();
        while let Some(Request { call, respond, .. }) = server.requests.recv().await {
            match call {
                Call::ReserveNonce { .. } => held_responder = Some(respond),
                Call::GetNonce { .. } => respond(
                    Ok(Answer::ReservationState(
                        reservation,
                        states.next().unwrap(),
                        nestsig_records::call::ReservationDetails {
                            tree: Some("main".into()),
                            channel: 7,
                            is_at_risk: false,
                        },
                    )),
                    &[],
                ),
                _ => {
                    poll_count += 1;
                    respond(Ok(Answer::NonceEpoch([1; 16])), &[]);
                }
            }
            // The watcher has handled the only epoch change once it polls again.
            if let Some(respond) = held_responder.take_if(|_| poll_count > 1) {
                respond(Ok(Answer::Reservation(reservation)), &[]);
            }
        }
    });
    let results = tokio::try_join!(watcher.reserve_nonce("nonce-1", 7), watcher.wait_for_losses());
    assert_eq!(results.unwrap().1, ["nonce-1"]);
}
