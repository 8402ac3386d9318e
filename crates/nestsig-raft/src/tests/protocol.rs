//! Encodings, validation of requests, and authorization of peers.

use std::collections::BTreeMap;

use bytes::Bytes;
use futures::{StreamExt, stream};
use nestsig_chain::{Heads, Link};
use nestsig_store::{Configuration, Entry};
use nestsig_tls::Listener;
use nestsig_tls::testing::TestAuthority;
use openraft::raft::AppendEntriesRequest;
use openraft::{BasicNode, EntryPayload};

use super::cluster::Cluster;
use crate::error::Result;
use crate::network::Transport;
use crate::network::grpc::{GrpcTransport, serve_calls};
use crate::network::message::{Envelope, Request, Response};
use crate::types::{Command, LogEntry, LogId, StoredMembership, Vote, decode, encode};

/// These bytes are on disk. If an openraft upgrade changes them, the format version must change.
#[test]
fn stored_encodings_are_stable() {
    let vote = Vote::new_committed(2, 3);
    let log_id = LogId::new(vote.leader_id, 4);
    let payload = EntryPayload::Normal(Command::Erase(vec![Entry::new("k", "v")].into()));
    let membership = BTreeMap::from([(5, BasicNode::new("a"))]).into();
    let configuration = Configuration {
        expected_settings: Some("e".into()),
        required: Heads::from_iter([Link { sequence: 6, hash: [7; 32] }]),
        settings: "s".into(),
        first_kept: Heads::default(),
    };
    let encodings = [
        encode(&vote),
        encode(&LogEntry { log_id, payload }),
        encode(&StoredMembership::new(Some(log_id), membership)),
        encode(&Command::Configure(configuration)),
    ];
    let configure = format!("0301016529010000000000000006{}01730100", "07".repeat(32));
    let expected = ["020301", "020304010101016b0176", "0102030401010501050161", &configure];
    assert_eq!(encodings.map(|bytes| hex::encode(bytes.unwrap())), expected);
}

#[tokio::test]
async fn invalid_requests_are_refused_with_their_cause() {
    let cluster = Cluster::create_running(1).await;
    let encode_request = |version, store_id, target_id, request| {
        encode(&Envelope { version, store_id, target_id, request }).unwrap()
    };
    let vote = Vote::new_committed(100, 1);
    let entry = LogEntry { log_id: LogId::new(vote.leader_id, 5), payload: EntryPayload::Blank };
    let append_with_gap =
        AppendEntriesRequest { vote, prev_log_id: None, entries: vec![entry], leader_commit: None };
    let cases = [
        (Bytes::from_static(&[2, 9, 9]), "3 bytes are not a valid"),
        (encode_request(1, None, 0, Request::GetStatus), "protocol version is 1, expected 2"),
        (encode_request(2, None, 1, Request::GetStatus), "at this address is 0, expected 1"),
        (encode_request(2, Some(7), 0, Request::GetStatus), "expected 0000000000000007"),
        (encode_request(2, None, 0, Request::FinishSnapshot), "expected the first request"),
        (encode_request(2, None, 0, Request::Append(append_with_gap)), "inconsistent"),
    ];
    let endpoint = cluster.create_endpoint();
    for (frame, expected_text) in cases {
        let responses = endpoint.exchange_frames("0", stream::iter([frame]).boxed()).await;
        let response = responses.unwrap().next().await.unwrap().unwrap();
        let error = decode::<Result<Response>>(&response).unwrap().err().unwrap();
        assert!(error.to_string().contains(expected_text), "{error}");
    }
    cluster.insert_records(0, 0..1).await;
    cluster.crash_all().await;
}

/// A leader's history is only in the first frame of its call, and can be older than the fork.
#[tokio::test]
async fn append_that_differs_from_an_applied_entry_is_not_acknowledged() {
    let cluster = Cluster::create_running(1).await;
    cluster.insert_records(0, 0..1).await;
    let applied = cluster.get_replica(0).unwrap().state_machine.get_applied_log_id().unwrap();
    let vote = Vote::new_committed(applied.leader_id.term + 1, 1);
    let encode_append = |prev_log_id| {
        let append =
            AppendEntriesRequest { vote, prev_log_id, entries: Vec::new(), leader_commit: None };
        let request = Request::Append(append);
        encode(&Envelope { version: 2, store_id: None, target_id: 0, request }).unwrap()
    };
    let forked = encode_append(Some(LogId::new(vote.leader_id, applied.index)));
    for frames in [vec![forked.clone()], vec![encode_append(None), forked]] {
        let expected_count = frames.len() - 1;
        let endpoint = cluster.create_endpoint();
        let responses = endpoint.exchange_frames("0", stream::iter(frames).boxed()).await.unwrap();
        let responses: Vec<_> = responses
            .map(|frame| decode::<Result<Response>>(&frame.unwrap()).unwrap())
            .collect()
            .await;
        assert_eq!(responses.iter().flatten().count(), expected_count);
    }
    cluster.crash_all().await;
}

#[tokio::test]
async fn grpc_peers_must_have_the_coordinator_name() {
    use nestsig_proto::v1::replication_client::ReplicationClient;
    use nestsig_tls::{Target, create_channel, create_endpoint};

    let authority = TestAuthority::generate();
    let coordinator = authority.issue_credentials("coordinator");
    let signer = authority.issue_credentials("signer");
    let listener = Listener::bind(([127, 0, 0, 1], 0).into(), &coordinator).unwrap();
    let address = listener.get_local_address().to_string();
    tokio::spawn(serve_calls(listener, "coordinator".into(), std::sync::Arc::new(|frames| frames)));

    let echo_frame = async |credentials| {
        let requests = stream::iter([Bytes::from("frame")]).boxed();
        let transport = GrpcTransport::new(credentials);
        transport.exchange_frames(&address, requests).await?.next().await.unwrap()
    };
    assert_eq!(echo_frame(&coordinator).await.unwrap(), "frame");
    let server_name_error = echo_frame(&signer).await.unwrap_err();
    assert!(server_name_error.to_string().contains("signer"), "{server_name_error}");

    let target = Target::for_node("coordinator", &address);
    let mut client = ReplicationClient::new(create_channel(&signer, target, create_endpoint()));
    let status = client.exchange(stream::empty()).await.unwrap_err();
    assert_eq!(status.code(), tonic::Code::PermissionDenied);
}
