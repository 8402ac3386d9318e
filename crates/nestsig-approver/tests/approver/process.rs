//! The approver's process: its callers, SIGHUP and SIGKILL.

use std::process::Stdio;
use std::time::Duration;

use futures::stream::{FuturesUnordered, StreamExt};
use nestsig_proto::v1::ApproveRequest;
use nestsig_proto::v1::approver_client::ApproverClient;
use nestsig_tls::testing::TestAuthority;
use nestsig_tls::{
    Credentials, PublicKeyPin, Target, connect, create_channel, create_endpoint, read_identity,
};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, BufReader};
use tokio::process::{Child, Command};
use tokio::time::timeout;

use crate::fixture::Fixture;
use crate::requests::Channel;

const TIMEOUT: Duration = Duration::from_secs(60);

fn install_certificate(fixture: &Fixture, authority: &TestAuthority) -> PublicKeyPin {
    let files = authority.issue_files("approver");
    for (path, name) in
        [(&files.ca, "ca.crt"), (&files.key, "tls.key"), (&files.certificate, "tls.crt")]
    {
        std::fs::copy(path, fixture.get_path(name)).unwrap();
    }
    read_identity(&files.certificate).unwrap().pin
}

async fn start_process(fixture: &Fixture) -> (Child, Target) {
    let mut command = Command::new(env!("CARGO_BIN_EXE_nestsig-approver"));
    command.args(["run", "--config"]).arg(fixture.get_path("approver.toml"));
    let mut process = command.stdout(Stdio::piped()).kill_on_drop(true).spawn().unwrap();
    let line = BufReader::new(process.stdout.take().unwrap()).lines().next_line().await.unwrap();
    (process, Target::for_node("approver", line.unwrap().rsplit(' ').next().unwrap()))
}

async fn send_hangup(process: &Child) {
    Command::new("kill").args(["-HUP", &process.id().unwrap().to_string()]).status().await.unwrap();
}

fn connect_client(
    credentials: &Credentials,
    target: &Target,
) -> ApproverClient<tonic::transport::Channel> {
    ApproverClient::new(create_channel(credentials, target.clone(), create_endpoint()))
}

#[tokio::test]
async fn reload_closes_a_revoked_signers_connection_and_uses_the_new_certificate() {
    let (fixture, authority) = (Fixture::create_files(), TestAuthority::generate());
    install_certificate(&fixture, &authority);
    let (signer, (process, target)) =
        (authority.issue_credentials("a"), start_process(&fixture).await);
    let mut stream = connect(&signer, &target).await.unwrap();
    stream.read_u8().await.unwrap();

    let target = target.with_pin(install_certificate(&fixture, &authority));
    fixture.write_file("revoked-keys.txt", &hex::encode(signer.get_identity().pin));
    send_hangup(&process).await;
    let wait_for_reload = async {
        stream.read_to_end(&mut Vec::new()).await.unwrap_err();
        while connect(&signer, &target).await.is_err() {}
    };
    timeout(TIMEOUT, wait_for_reload).await.unwrap();
}

#[tokio::test]
async fn only_listed_signers_get_a_response_with_the_computed_id() {
    let (fixture, authority) = (Fixture::create_files(), TestAuthority::generate());
    install_certificate(&fixture, &authority);
    let (process, target) = start_process(&fixture).await;
    let mut client = connect_client(&authority.issue_credentials("b"), &target);
    let request = ApproveRequest {
        request_id: "forged".into(),
        ..Channel::new(5).request_commitment(true, 0, 0)
    };
    assert_eq!(
        client.approve(request.clone()).await.unwrap_err().code(),
        tonic::Code::PermissionDenied
    );
    assert_eq!(fixture.read_usage()["funding_count"], 0);

    fixture.edit_config("['a']", "['a', 'b']");
    send_hangup(&process).await;
    timeout(TIMEOUT, async { while client.approve(request.clone()).await.is_err() {} })
        .await
        .unwrap();
    let response = client.approve(request.clone()).await.unwrap().into_inner();
    assert_eq!((response.is_approved, response.request_id), (true, request.compute_request_id()));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn backlog_of_a_whole_connection_does_not_close_it() {
    let (fixture, authority) = (Fixture::create_files(), TestAuthority::generate());
    install_certificate(&fixture, &authority);
    let (_process, target) = start_process(&fixture).await;
    let client = connect_client(&authority.issue_credentials("a"), &target);
    let request = Channel::new(5).request_commitment(true, 0, 0);
    client.clone().approve(request.clone()).await.unwrap();
    let calls = (0..16_000).map(|_| {
        let (mut client, request) = (client.clone(), request.clone());
        tokio::spawn(async move { client.approve(request).await.unwrap().into_inner().is_approved })
    });
    assert!(
        futures::future::try_join_all(calls).await.unwrap().iter().all(|is_approved| *is_approved)
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn approvals_outlast_sigkill_and_their_repeats_count_once() {
    const CHANNEL_COUNT: u64 = 60;
    let (fixture, authority) = (Fixture::create_files(), TestAuthority::generate());
    install_certificate(&fixture, &authority);
    let channels = Vec::from_iter((5..).map(Channel::new).take(CHANNEL_COUNT as usize));
    for number in 0..6 {
        // The first process is killed after `kill_count` answers, and the second gets every request again.
        for kill_count in [1 + 30 * number as usize, usize::MAX] {
            let (mut process, target) = start_process(&fixture).await;
            let replicas =
                [(); 3].map(|()| connect_client(&authority.issue_credentials("a"), &target));
            let calls = FuturesUnordered::new();
            for channel in &channels {
                let request = channel.request_commitment(false, number, 1_000_000 - number);
                for mut replica in replicas.clone() {
                    let (index, request) = (channel.index, request.clone());
                    calls.push(async move {
                        (index, replica.approve(request).await.unwrap().into_inner())
                    });
                }
            }
            let mut approved = std::collections::BTreeSet::new();
            let mut calls = calls.take(kill_count);
            while let Some((index, response)) = calls.next().await {
                assert!(response.is_approved, "{}", response.reason);
                approved.insert(index);
            }
            process.kill().await.unwrap();
            let (used_sat, expected_sat) =
                (fixture.read_used_amount("channels"), CHANNEL_COUNT * number);
            let unanswered_count = CHANNEL_COUNT - approved.len() as u64;
            assert!(
                (expected_sat.saturating_sub(unanswered_count)..=expected_sat).contains(&used_sat),
                "{used_sat}"
            );
        }
    }
}
