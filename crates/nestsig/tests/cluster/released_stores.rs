//! Stores and a backup that each release wrote. Its coordinators were killed, with records both in
//! table files and in the log, and with an erasure that awaited its purge. `fixtures/create_fixture.py`
//! writes those of a new release.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use nestsig_client::{Client, ClusterFile};
use nestsig_config::files;
use nestsig_harness::{Cluster, wait_until};
use nestsig_store::testing::{copy_directory, is_on_disk};
use nestsig_store_postgres::testing::PostgresServer;
use nestsig_store_rocksdb::{Database, RocksConfig};
use nix::sys::signal::Signal;

use crate::store_rollback::{accept_loss, run_store_command};
use crate::support::{SMALL_TOPOLOGY, build_request, replace_text, sign_and_verify, start_cluster};
use crate::workspace::Workspace;

#[derive(serde::Deserialize)]
struct ExpectedAnswers {
    erased_signature: String,
    /// The error code, the signature or the partial signature of each session ID.
    sessions: BTreeMap<String, String>,
}

const RELEASES: [&str; 4] = ["9d3e81e", "972cbe9", "8f30687", "21bc6881"];

fn get_fixture_directory(release: &str, kind: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures").join(release).join(kind)
}

async fn start_cluster_on_fixture(release: &str, kind: &str, coordinator_count: usize) -> Cluster {
    let arguments = ["--coordinators", &coordinator_count.to_string()];
    let mut cluster = start_cluster(SMALL_TOPOLOGY, &arguments).await;
    cluster.stop_cluster(Signal::SIGTERM);
    // The fixtures predate store witnesses.
    for witness in cluster.file().processes.iter().filter(|process| process.is_store_witness()) {
        fs::remove_file(witness.data_dir.join("config.checkpoints")).unwrap();
    }
    for replica in 0..coordinator_count {
        let directory = &cluster.get_process("coordinator", replica).unwrap().data_dir;
        copy_directory(
            &get_fixture_directory(release, kind).join(format!("store-{replica}")),
            &directory.join("store"),
        );
    }
    cluster.restart_cluster(SMALL_TOPOLOGY, &arguments).await.unwrap();
    cluster
}

async fn assert_recorded_answers(cluster: &Cluster, release: &str, kind: &str) -> ExpectedAnswers {
    let json = fs::read(get_fixture_directory(release, kind).join("expected.json")).unwrap();
    let expected: ExpectedAnswers = serde_json::from_slice(&json).unwrap();
    // The fixture's tree had other keys.
    let client =
        Client::connect(&ClusterFile { trees: None, ..cluster.file().clone() }).await.unwrap();
    for (session_id, expected_answer) in &expected.sessions {
        let answer = match client.get_session(session_id).await {
            Ok(session) => hex::encode(session.signature.or(session.partial_signature).unwrap()),
            Err(error) => format!("{:?}", error.code()).to_lowercase(),
        };
        assert_eq!(&answer, expected_answer, "{session_id}");
        match client.explain_session(session_id).await {
            Ok(details) => assert_eq!(details.time_ms, None, "{session_id}"),
            Err(error) => assert_eq!(format!("{:?}", error.code()).to_lowercase(), answer),
        }
    }
    let export = run_store_command(cluster, "export --config config.toml");
    assert_eq!(export.lines().count(), 11);
    for (record_type, id) in
        [("reservation", "live"), ("consumption", "consumed"), ("consumption", "released")]
    {
        assert!(export.contains(&format!(r#""type":"{record_type}","id":"{id}""#)), "{export}");
    }
    expected
}

#[tokio::test]
async fn embedded_store_is_adopted_and_purged() {
    for release in RELEASES {
        let cluster = start_cluster_on_fixture(release, "embedded", 1).await;
        let expected = assert_recorded_answers(&cluster, release, "embedded").await;
        let directory = &cluster.get_process("coordinator", 0).unwrap().data_dir;
        let is_stored = |signature: &str| {
            is_on_disk(&directory.join("store"), &hex::decode(signature).unwrap())
        };
        // The fixture's purge is overdue, so the running store may have completed it.
        let erased_signature = hex::decode(&expected.erased_signature).unwrap();
        assert!(is_on_disk(
            &get_fixture_directory(release, "embedded").join("store-0"),
            &erased_signature
        ));
        replace_text(
            &directory.join("config.toml"),
            "[store]",
            "[store]\nerasure_purge_delay_s = 0",
        );
        cluster.restart_process("coordinator", 0).await.unwrap();
        wait_until("the earlier erasure is purged", || async {
            !is_stored(&expected.erased_signature)
        })
        .await
        .unwrap();

        let client = cluster.connect_client().await.unwrap();
        assert!(is_stored(&expected.sessions["flushed"]));
        client.erase_session("flushed").await.unwrap();
        wait_until("the new erasure is purged", || async {
            !is_stored(&expected.sessions["flushed"])
        })
        .await
        .unwrap();
        sign_and_verify(&client, &build_request("main")).await;
    }
}

#[tokio::test]
async fn replicated_store_is_adopted() {
    for release in RELEASES {
        let cluster = start_cluster_on_fixture(release, "replicated", 3).await;
        assert_recorded_answers(&cluster, release, "replicated").await;
        sign_and_verify(&cluster.connect_client().await.unwrap(), &build_request("main")).await;
    }
}

#[tokio::test]
async fn postgres_store_is_upgraded() {
    for release in RELEASES {
        let server = PostgresServer::start_primary().await;
        let dump_path = get_fixture_directory(release, "postgres").join("store.sql");
        server.execute_sql(&fs::read_to_string(dump_path).unwrap());
        let cluster = start_cluster(SMALL_TOPOLOGY, &[]).await;
        cluster.kill_process("coordinator", 0).await.unwrap();
        let directory = &cluster.get_process("coordinator", 0).unwrap().data_dir;
        files::create_secret_file(&directory.join("url"), server.get_config().url).unwrap();
        // The witnesses know the cluster's first store under the default name.
        replace_text(
            &directory.join("config.toml"),
            "\"embedded\"\ndirectory = \"store\"",
            "'postgres'\nurl_file = 'url'\nname = 'released'",
        );
        run_store_command(&cluster, "upgrade --config config.toml");
        cluster.restart_process("coordinator", 0).await.unwrap();
        assert_recorded_answers(&cluster, release, "postgres").await;
        sign_and_verify(&cluster.connect_client().await.unwrap(), &build_request("main")).await;
    }
}

#[tokio::test]
async fn backup_is_restored() {
    for release in RELEASES {
        let cluster = start_cluster(SMALL_TOPOLOGY, &[]).await;
        cluster.kill_process("coordinator", 0).await.unwrap();
        fs::remove_dir_all(cluster.get_process("coordinator", 0).unwrap().data_dir.join("store"))
            .unwrap();
        let backup_file = get_fixture_directory(release, "embedded").join("records.backup");
        run_store_command(&cluster, &format!("restore --input {backup_file:?} --directory store"));
        accept_loss(&cluster);
        cluster.restart_process("coordinator", 0).await.unwrap();
        assert_recorded_answers(&cluster, release, "embedded").await;
    }
}

#[test]
fn store_opens_without_a_temporary_directory() {
    for release in RELEASES {
        let directory = tempfile::tempdir().unwrap();
        copy_directory(
            &get_fixture_directory(release, "embedded").join("store-0"),
            directory.path(),
        );
        let script =
            format!("TMPDIR=missing nestsig store export --directory {:?}", directory.path());
        assert_eq!(Workspace::new().run_script(".", &script).unwrap().lines().count(), 11);
    }
}

/// In 9d3e81e, the embedded store's manifest ends with a flush, and the member's with a recovery.
#[test]
fn store_with_a_truncated_manifest_is_refused_or_complete() {
    for (release, kind) in
        RELEASES.into_iter().flat_map(|name| [(name, "embedded"), (name, "replicated")])
    {
        let directory = tempfile::tempdir().unwrap();
        copy_directory(&get_fixture_directory(release, kind).join("store-0"), directory.path());
        let manifest_name = fs::read_to_string(directory.path().join("CURRENT")).unwrap();
        let manifest_path = directory.path().join(manifest_name.trim());
        let manifest = fs::read(&manifest_path).unwrap();
        let read_records = || {
            let database =
                Database::open_read_only(&RocksConfig::new(directory.path()), &["raft"]).ok()?;
            Some(database.scan_records(&[], None, usize::MAX).unwrap())
        };
        let expected = read_records().unwrap();
        assert!(expected.len() >= 11);
        for length in 0..manifest.len() {
            fs::write(&manifest_path, &manifest[..length]).unwrap();
            assert!(
                read_records().is_none_or(|records| records == expected),
                "{release} {kind}: length {length}"
            );
        }
    }
}
