//! Promises 2 and 5, and the cost of a corrupt partial signature, on what signers and groups sent.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::process::Command;

use bytes::BytesMut;
use nestsig_client::{CounterpartySignRequest, ErrorCode, SignRequest, Taproot};
use nestsig_faults::check::{CaptureChecker, ChildRecordType, Report, Topology, Traffic};
use nestsig_harness::{Cluster, Signal, run_command, wait_until};
use nestsig_runtime::fault::{CAPTURE_DIRECTORY_VARIABLE, CaptureKind, CaptureReader};
use nestsig_wire::{ChildRecord, Record, decode_frame};
use tempfile::TempDir;

use crate::support::{
    BINARY, DEEP_PATH, DEEP_TOPOLOGY, assert_culprit, build_request, sign_and_verify,
    wait_until_signing,
};

async fn start_capturing(arguments: &[&str]) -> (TempDir, Cluster) {
    let captures = TempDir::new().unwrap();
    let environment = [(CAPTURE_DIRECTORY_VARIABLE, captures.path().as_os_str())];
    let cluster =
        Cluster::start_with_environment(BINARY, DEEP_TOPOLOGY, arguments, &environment).await;
    (captures, cluster.unwrap())
}

/// Asserts promises 2 and 5 for everything captured so far, and returns the record counts by node.
fn check_captures(cluster: &Cluster, captures: &TempDir) -> BTreeMap<String, Traffic> {
    let topology = Topology::new(DEEP_TOPOLOGY, cluster.file()).unwrap();
    let (mut checker, mut report) = (CaptureChecker::new(&topology), Report::default());
    checker.read_directory(captures.path()).unwrap();
    checker.finish_checks(&mut report);
    assert!(report.violations.is_empty(), "{:#?}", report.violations);
    report.traffic
}

fn read_released_records(captures: &TempDir, name: &str) -> Vec<ChildRecord> {
    let files = captures.path().read_dir().unwrap().map(Result::unwrap);
    files
        .filter(|file| file.file_name().to_str().unwrap().starts_with(&format!("{name}.")))
        .flat_map(|file| CaptureReader::open(&file.path()).unwrap().map(Result::unwrap))
        .filter(|entry| entry.kind == CaptureKind::Released)
        .flat_map(|entry| decode_frame::<ChildRecord>(entry.payload))
        .map(Result::unwrap)
        .collect()
}

/// Returns the type byte and size of each distinct kind of record that the node `name` sent.
/// A page counts without its entries, which repeat what the parent has sent.
fn read_record_formats(captures: &TempDir, name: &str) -> BTreeSet<(u8, usize)> {
    read_released_records(captures, name)
        .into_iter()
        .map(|mut record| {
            if let ChildRecord::Page { page, .. } = &mut record {
                page.entries.clear();
            }
            let mut bytes = BytesMut::new();
            record.encode(&mut bytes);
            (bytes[0], bytes.len())
        })
        .collect()
}

#[tokio::test]
async fn corrupt_partial_signature_is_attributed_to_its_leaf_without_extra_requests() {
    // A hedge, which a busy machine can trigger, would be an extra request with another cause.
    let (captures, cluster) = start_capturing(&["--hedging", "off"]).await;
    let client = cluster.connect_client().await.unwrap();
    cluster.inject_fault("deep", 0, "corrupt --probability 1").await.unwrap();
    let failed_request = build_request("main");
    let failure = client.sign(failed_request.clone()).await.unwrap_err();
    assert_culprit(&failure, DEEP_PATH, "invalid_partial_signature");

    // Links keep their order, so the leaves have now seen every request of the failed session.
    sign_and_verify(&client, &build_request("other")).await;
    let traffic = check_captures(&cluster, &captures);
    let counts =
        ["alice", "bob", "carol", "deep", "sibling"].map(|name| traffic[name].sign_request_count);
    assert_eq!(counts, [2, 2, 2, 1, 1]);

    cluster.inject_fault("deep", 0, "clear").await.unwrap();
    wait_until_signing(&client, "main").await;
    assert_eq!(client.sign(failed_request).await.unwrap_err(), failure);
}

#[tokio::test]
async fn starts_from_one_copied_directory_issue_distinct_nonces() {
    const START_COUNT: u64 = 5;
    let (captures, cluster) = start_capturing(&[]).await;
    let client = cluster.connect_client().await.unwrap();
    let directory = &cluster.get_process("deep", 0).unwrap().data_dir;
    let copy = &cluster.directory().join("copy");
    run_command(Command::new("cp").arg("-a").args([directory, copy])).unwrap();
    for _ in 0..START_COUNT {
        cluster.kill_process("deep", 0).await.unwrap();
        fs::remove_dir_all(directory).unwrap();
        run_command(Command::new("cp").arg("-a").args([copy, directory])).unwrap();
        cluster.restart_process("deep", 0).await.unwrap();
        sign_and_verify(&client, &build_request("main")).await;
    }
    let traffic = &check_captures(&cluster, &captures)["deep"];
    assert!(traffic.get_sent_count(ChildRecordType::Hello) > START_COUNT);
    assert!(traffic.get_sent_count(ChildRecordType::PartialSignature) >= START_COUNT);
}

/// Causes each kind of failure at `leaf`, and returns the formats of the records that the root got
/// from its child `child`.
async fn capture_failures(leaf: &str, child: &str) -> BTreeSet<(u8, usize)> {
    let (captures, cluster) =
        start_capturing(&["--allow-counterparty", "--reserved-nonces", "100"]).await;
    let client = cluster.connect_client().await.unwrap();
    let count_failures =
        || check_captures(&cluster, &captures)[child].get_sent_count(ChildRecordType::Failure);
    let fail_sessions = async || {
        let previous_count = count_failures();
        let has_failed = || async {
            client
                .sign(SignRequest { timeout_ms: Some(1000), ..build_request("main") })
                .await
                .unwrap_err();
            // A leaf that is silent or corrupt reports nothing itself.
            leaf == child || count_failures() > previous_count
        };
        wait_until("the child reports a failure", has_failed).await.unwrap();
    };
    sign_and_verify(&client, &build_request("main")).await;
    let reservation = client.reserve_nonce("lost", "main", 0).await.unwrap();
    client.get_nonce("lost").await.unwrap();

    cluster.inject_fault(leaf, 0, "corrupt --probability 1").await.unwrap();
    fail_sessions().await;
    cluster.inject_fault(leaf, 0, "clear").await.unwrap();
    let count_pages =
        || check_captures(&cluster, &captures)[child].get_sent_count(ChildRecordType::Page);
    let mut page_count = 0;
    for signal in [Signal::SIGSTOP, Signal::SIGTERM, Signal::SIGKILL] {
        wait_until_signing(&client, "main").await;
        // Only a link that has had a List gets a Relist.
        let has_listed = || async { leaf != child || count_pages() > page_count };
        wait_until("the leaf has answered a List", has_listed).await.unwrap();
        match signal {
            Signal::SIGSTOP => cluster.pause_process(leaf, 0).await.unwrap(),
            _ => cluster.stop_process(leaf, 0, signal).await.unwrap(),
        }
        fail_sessions().await;
        page_count = count_pages();
        cluster.restart_process(leaf, 0).await.unwrap();
    }
    wait_until_signing(&client, "main").await;
    let request = CounterpartySignRequest {
        session_id: "lost".into(),
        tree: "main".into(),
        channel: Some(0),
        taproot: Some(Taproot::default()),
        timeout_ms: Some(30_000),
        counterparty_key: reservation.public_nonce.slice(..33),
        counterparty_nonce: reservation.public_nonce,
        nonce_id: Some("lost".into()),
        ..CounterpartySignRequest::default()
    };
    assert_eq!(
        client.sign_with_counterparty(request).await.unwrap_err().code(),
        ErrorCode::NonceLost
    );

    let config_path = cluster.get_process(leaf, 0).unwrap().data_dir.join("config.toml");
    let config =
        fs::read_to_string(&config_path).unwrap().replace("reserved = 100", "reserved = 0");
    fs::write(config_path, config.replace("\"allow-all\"", "\"rules\"\nfrozen = true")).unwrap();
    cluster.restart_process(leaf, 0).await.unwrap();
    let is_refused = || async {
        client.sign(build_request("main")).await.unwrap_err().to_string().contains("refused")
    };
    wait_until("the leaf refuses to sign", is_refused).await.unwrap();
    let is_over_quota = || async {
        client
            .reserve_nonce("extra", "main", 0)
            .await
            .unwrap_err()
            .to_string()
            .contains("quota_exceeded")
    };
    wait_until("the leaf refuses a reservation", is_over_quota).await.unwrap();

    assert!(count_failures() >= 3);
    read_record_formats(&captures, child)
}

#[tokio::test]
async fn leaf_and_depth_3_group_send_the_same_record_types_and_sizes() {
    let (leaf_formats, group_formats) =
        tokio::join!(capture_failures("alice", "alice"), capture_failures("deep", "region"));
    assert_eq!(leaf_formats, group_formats);
    let type_bytes: Vec<_> = leaf_formats.iter().map(|(type_byte, _)| *type_byte).collect();
    assert_eq!(
        type_bytes,
        [1, 2, 3, 4, 5, 6, 7, 9, 11, 12],
        "expected every record type, with one size each"
    );
}

#[tokio::test]
async fn leaf_and_group_announce_the_same_capabilities_and_repeat_alike() {
    let (captures, cluster) = start_capturing(&["--hedging", "off"]).await;
    let client = cluster.connect_client().await.unwrap();
    let mut announcements = Vec::new();
    for name in ["alice", "region"] {
        cluster.inject_fault(name, 0, "slow --probability 0.5 --delay-ms 300").await.unwrap();
        let has_repeated = || async {
            sign_and_verify(&client, &build_request("main")).await;
            check_captures(&cluster, &captures)[name].repeated_reply_count > 0
        };
        wait_until("the child repeats a partial signature", has_repeated).await.unwrap();
        announcements.extend(read_released_records(&captures, name).into_iter().find_map(
            |record| match record {
                ChildRecord::Announcement(announcement) => Some(announcement),
                _ => None,
            },
        ));
    }
    assert_eq!(announcements[0].capabilities, announcements[1].capabilities);
    assert_ne!(announcements[0].replica_id, announcements[1].replica_id);
}

#[tokio::test]
async fn certificates_of_a_leaf_and_a_group_differ_only_in_name_and_key() {
    let (_captures, cluster) = start_capturing(&[]).await;
    let describe_certificate = |name: &str| {
        let text =
            fs::read(cluster.get_process(name, 0).unwrap().data_dir.join("tls.crt")).unwrap();
        let (remainder, pem) = x509_parser::pem::parse_x509_pem(&text).unwrap();
        let certificate = pem.parse_x509().unwrap();
        let extensions = certificate.extensions().iter().map(|extension| {
            let is_key_hash =
                extension.oid == x509_parser::oid_registry::OID_X509_EXT_SUBJECT_KEY_IDENTIFIER;
            (
                &extension.oid,
                extension.critical,
                (!is_key_hash).then(|| extension.parsed_extension()),
            )
        });
        let validity = certificate.validity();
        let lifetime_days = (validity.not_after - validity.not_before).unwrap().whole_days();
        let names = (certificate.subject().to_string(), certificate.issuer().to_string());
        let algorithms = (&certificate.signature_algorithm, &certificate.public_key().algorithm);
        let fields = (remainder, names, algorithms, lifetime_days, Vec::from_iter(extensions));
        format!("{fields:?}").replace(name, "NAME")
    };
    assert!(describe_certificate("alice").contains("NAME.nestsig.internal"));
    assert_eq!(describe_certificate("alice"), describe_certificate("region"));
}
