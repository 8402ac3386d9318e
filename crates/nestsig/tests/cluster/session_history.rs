//! `session list` and `session explain`.

use std::time::{SystemTime, UNIX_EPOCH};

use bitcoin::hashes::{Hash, sha256};
use nestsig_client::{
    Client, ClusterFile, ErrorCode, ListSessionsRequest, SessionDetails, SignRequest,
};
use nestsig_harness::{Cluster, wait_until};
use serde_json::Value;

use crate::approver::{bind_approver, build_spend, format_wallet_rules, set_approver};
use crate::client_access::{connect_as, extend_coordinator_config};
use crate::support::{
    DEEP_PATH, DEEP_TOPOLOGY, SMALL_TOPOLOGY, build_request, start_cluster, wait_until_signing,
};
use crate::workspace::Workspace;

const MANUAL: &str = include_str!("../../../../docs/session-history.md");

fn create_request(channel: Option<u32>) -> ListSessionsRequest {
    ListSessionsRequest {
        tree: "main".into(),
        channel,
        timeout_ms: Some(30_000),
        ..Default::default()
    }
}

/// Asks `clients` in turn for the pages.
async fn list_sessions(
    clients: &[Client],
    mut request: ListSessionsRequest,
) -> Vec<SessionDetails> {
    let mut sessions = Vec::new();
    for client in clients.iter().cycle() {
        let page = client.list_sessions(request.clone()).await.unwrap();
        assert!(
            page.unreadable_count == 0
                && page.sessions.len() <= request.page_size.unwrap_or(100) as usize
        );
        sessions.extend(page.sessions);
        request.page_token = page.next_page_token;
        if request.page_token.is_none() {
            break;
        }
    }
    sessions
}

async fn list_ids(clients: &[Client], request: ListSessionsRequest) -> Vec<String> {
    list_sessions(clients, request).await.into_iter().map(|session| session.session_id).collect()
}

async fn connect_to_each(cluster: &Cluster) -> Vec<Client> {
    let clients = cluster.file().coordinators.iter().map(async |urls| {
        let file = ClusterFile { coordinators: vec![urls.clone()], ..cluster.file().clone() };
        Client::connect(&file).await.unwrap()
    });
    futures::future::join_all(clients).await
}

async fn sign_session(client: &Client, session_id: &str, channel: u32) {
    let request = SignRequest {
        session_id: session_id.into(),
        channel: Some(channel),
        message: "hello".into(),
        ..build_request("main")
    };
    client.sign(request).await.unwrap();
}

fn read_time_ms() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_millis() as u64
}

#[tokio::test]
async fn every_coordinator_lists_each_session_once_also_after_a_crash_and_an_erasure() {
    let cluster = start_cluster(SMALL_TOPOLOGY, &["--coordinators", "3"]).await;
    let (clients, started_ms, mut expected) =
        (connect_to_each(&cluster).await, read_time_ms(), Vec::new());
    for index in 0..30 {
        let (id, channel) = (format!("payment-{index}"), 7 + index as u32 % 2);
        // Two coordinators race for each ID.
        tokio::join!(
            sign_session(&clients[index % 3], &id, channel),
            sign_session(&clients[(index + 1) % 3], &id, channel)
        );
        expected.extend((channel == 7).then_some(id));
    }
    clients[0].erase_session("payment-0").await.unwrap();
    for replica in 0..3 {
        cluster.kill_process("coordinator", replica).await.unwrap();
    }
    for replica in 0..3 {
        cluster.start_process("coordinator", replica).unwrap();
    }
    for client in &clients {
        wait_until_signing(client, "main").await;
    }
    let request = ListSessionsRequest { page_size: Some(4), ..create_request(Some(7)) };
    let sessions = list_sessions(&clients, request.clone()).await;
    assert_eq!(Vec::from_iter(sessions.iter().map(|session| session.session_id.clone())), expected);
    for (index, session) in sessions.iter().enumerate() {
        assert_eq!(session.outcome, if index == 0 { "erased" } else { "signed" });
        assert_eq!(
            (session.channel, &*session.client, &*session.tree),
            (Some(7), "client", "main")
        );
        assert_eq!(*session.message_id(), sha256::Hash::hash(b"hello")[..16]);
        assert!((started_ms - 1_000..read_time_ms()).contains(&session.time_ms()), "{session:?}");
        assert_eq!(
            *clients[index % 3].explain_session(&session.session_id).await.unwrap(),
            *session
        );
    }
    let later = ListSessionsRequest { since_ms: sessions[10].time_ms, ..request };
    assert_eq!(list_ids(&clients, later).await, expected[10..]);
    let all_ids = list_ids(&clients, create_request(None)).await;
    assert_eq!(all_ids.iter().filter(|id| id.starts_with("payment-")).count(), 30);
}

#[tokio::test]
async fn listing_is_validated_and_authorized_like_other_reads() {
    let topology = SMALL_TOPOLOGY.replace("main =", r#"other = ["alice", "bob"], main ="#);
    let cluster = start_cluster(&topology, &[]).await;
    let owner = cluster.connect_client().await.unwrap();
    for (id, channel) in [("a-1", 1), ("b-1", 1), ("a-9", 9)] {
        sign_session(&owner, id, channel).await;
    }
    for (request, expected) in [
        (ListSessionsRequest { tree: "absent".into(), ..create_request(None) }, "unknown tree"),
        (ListSessionsRequest { page_size: Some(0), ..create_request(None) }, "page_size"),
        (ListSessionsRequest { page_size: Some(1_001), ..create_request(None) }, "page_size"),
        (
            ListSessionsRequest { page_token: Some("1".into()), ..create_request(None) },
            "page_token",
        ),
        (create_request(Some(1 << 31)), "channel"),
    ] {
        let error = owner.list_sessions(request).await.unwrap_err();
        assert!(
            error.code() == ErrorCode::InvalidRequest && error.message.contains(expected),
            "{error}"
        );
    }
    let page_token = Some(format!("{}-65535", "f".repeat(32)));
    for request in [
        ListSessionsRequest { since_ms: Some(u64::MAX), ..create_request(None) },
        ListSessionsRequest { page_token, ..create_request(None) },
    ] {
        assert_eq!(owner.list_sessions(request).await.unwrap(), Default::default());
    }

    extend_coordinator_config(
        &cluster,
        "[[clients]]\nname = 'bob'\ncalls = ['sign']\n\
         [[clients]]\nname = 'alice'\ncalls = ['get-session']\ntrees = ['main']\nid_prefix = 'a-'\n\
         channels = [{ first = 0, last = 5 }]",
    );
    let auditor = [connect_as(&cluster, "alice").await];
    let is_listed = || async { auditor[0].list_sessions(create_request(None)).await.is_ok() };
    wait_until("the client is listed", is_listed).await.unwrap();
    assert_eq!(list_ids(&auditor, create_request(None)).await, [""; 0]);
    let signer = connect_as(&cluster, "bob").await;
    for error in [
        auditor[0].explain_session("a-1").await.unwrap_err(),
        auditor[0].list_sessions(create_request(Some(9))).await.unwrap_err(),
        auditor[0]
            .list_sessions(ListSessionsRequest { tree: "other".into(), ..create_request(None) })
            .await
            .unwrap_err(),
        signer.list_sessions(create_request(None)).await.unwrap_err(),
        signer.explain_session("a-1").await.unwrap_err(),
    ] {
        assert_eq!(error.code(), ErrorCode::Unauthorized, "{error}");
    }
    extend_coordinator_config(&cluster, "read_records_of = ['client']");
    wait_until("the grant applies", || async { auditor[0].explain_session("a-1").await.is_ok() })
        .await
        .unwrap();
    assert_eq!(list_ids(&auditor, create_request(None)).await, ["a-1", "a-9"]);
    assert_eq!(
        auditor[0].explain_session("b-1").await.unwrap_err().code(),
        ErrorCode::Unauthorized
    );
    assert_eq!(auditor[0].explain_session("a-2").await.unwrap_err().code(), ErrorCode::NotFound);
}

#[tokio::test]
async fn explanation_has_the_path_of_a_slow_leaf() {
    let cluster = start_cluster(DEEP_TOPOLOGY, &[]).await;
    cluster.inject_fault("deep", 0, "hold --probability 1 --delay-ms 3000").await.unwrap();
    sign_session(&cluster.connect_client().await.unwrap(), "slow", 1).await;
    let output: Value =
        cluster.run_cli(&["session", "explain", "slow", "--json"]).await.unwrap().parse().unwrap();
    assert_eq!(output["slowest_path"], Value::from_iter(DEEP_PATH.split('/')), "{output}");
    let [wait_ms, duration_ms] =
        ["slowest_wait_ms", "duration_ms"].map(|name| output[name].as_u64().unwrap());
    assert!(
        3_000 <= wait_ms && wait_ms <= duration_ms && output.get("signature").is_none(),
        "{output}"
    );
    let text = cluster.run_cli(&["session", "explain", "slow"]).await.unwrap();
    assert!(text.contains(&format!("{DEEP_PATH}, for {wait_ms} ms")), "{text}");
}

#[tokio::test]
async fn commands_of_the_manual_join_the_approvers_log_to_session_ids() {
    let (cluster, workspace) = (start_cluster(SMALL_TOPOLOGY, &[]).await, Workspace::new());
    let (address, server) = bind_approver(&cluster, "approver", &format_wallet_rules(1_500));
    tokio::spawn(server);
    set_approver(&cluster, address).await;
    let client = cluster.connect_client().await.unwrap();
    for (id, amount_sat, is_signed) in [("payment-1", 1_000, true), ("payment-2", 2_000, false)] {
        let request =
            SignRequest { session_id: id.into(), channel: Some(7), ..build_spend(amount_sat) };
        assert_eq!(client.sign(request).await.is_ok(), is_signed);
    }
    let blocks = MANUAL.split("```").filter_map(|block| block.strip_prefix("sh\n"));
    let script = format!(
        "export NESTSIG_CLUSTER={}; ln -s {} approver\n{}",
        cluster.get_cluster_path().display(),
        cluster.directory().join("approver").display(),
        String::from_iter(blocks).replace("custody", "main")
    );
    let output = tokio::task::spawn_blocking(move || workspace.run_script(".", &script))
        .await
        .unwrap()
        .unwrap();
    let lines = Vec::from_iter(output.lines());
    let [signed, failed, .., approved, refused] = lines[..] else { panic!("{output}") };
    assert!(signed.contains(" 7  signed ") && signed.ends_with("client  payment-1"), "{output}");
    assert!(failed.contains(" 7  failed ") && output.contains("attempts "), "{output}");
    for (line, id, decision, amount_sat) in
        [(approved, "payment-1", "approved", 500), (refused, "payment-2", "refused", 1_000)]
    {
        let entry: Value = line.parse().unwrap();
        assert_eq!(
            (&entry["session_ids"][0], &entry["decision"]),
            (&id.into(), &decision.into()),
            "{output}"
        );
        assert_eq!(entry["outputs"][0]["amount_sat"], amount_sat);
    }
    let details = client.explain_session("payment-2").await.unwrap();
    assert_eq!(
        (&details.culprits[0].path, details.failed_attempt_count()),
        (&details.slowest_path, details.attempt_count())
    );
}
