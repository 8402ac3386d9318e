//! What protects a signer's key, and what lets its owner stop and audit it.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::process::Command;

use anyhow::Result;
use nestsig_client::{Client, SignRequest};
use nestsig_config::SignerConfig;
use nestsig_harness::{Cluster, run_command, wait_until};
use serde_json::{Value, json};

use crate::support::{
    BINARY, SMALL_TOPOLOGY, assert_culprit, assert_unavailable, build_request, reload_process,
    replace_text, sign_and_verify, start_cluster, wait_until_signing,
};

fn get_path(cluster: &Cluster, name: &str, replica: usize, file_name: &str) -> PathBuf {
    cluster.get_process(name, replica).unwrap().data_dir.join(file_name)
}

async fn assert_refused(client: &Client, path: &str) {
    assert_culprit(&client.sign(build_request("main")).await.unwrap_err(), path, "refused");
}

/// Returns the flags of the mapping of each copy of 16 consecutive bytes of `key`, in either order.
fn find_key_fragments(pid: u32, key: [u8; 32]) -> Vec<String> {
    let reversed_key: Vec<_> = key.into_iter().rev().collect();
    let mut fragments: Vec<_> = key.windows(16).chain(reversed_key.windows(16)).collect();
    fragments.sort();
    let memory = fs::File::open(format!("/proc/{pid}/mem")).unwrap();
    let (mut found, mut addresses, mut buffer) = (Vec::new(), 0..0, [0; 4096 + 15]);
    for line in fs::read_to_string(format!("/proc/{pid}/smaps")).unwrap().lines() {
        let words: Vec<_> = line.split_whitespace().collect();
        if let Some(bounds) = words[0].split_once('-') {
            let [start, end] =
                <[_; 2]>::from(bounds).map(|text| u64::from_str_radix(text, 16).unwrap());
            addresses = start..end;
        } else if words[0] == "VmFlags:" && words.contains(&"wr") {
            for address in addresses.clone().step_by(4096) {
                let length = memory.read_at(&mut buffer, address).unwrap_or(0);
                if buffer != [0; _] {
                    let copies = buffer[..length]
                        .windows(16)
                        .filter(|bytes| fragments.binary_search(bytes).is_ok());
                    found.extend(copies.map(|_| line.to_owned()));
                }
            }
        }
    }
    found
}

#[tokio::test]
async fn secret_key_exists_only_in_locked_memory() {
    let cluster = start_cluster(SMALL_TOPOLOGY, &[]).await;
    cluster.kill_process("alice", 0).await.unwrap();
    // Requests would overwrite freed memory before the first scan.
    cluster.pause_process("coordinator", 0).await.unwrap();
    // Only root, or the owner of its user namespace, can read a signer's memory.
    let prefix = if nix::unistd::geteuid().is_root() { ["env", "--"] } else { ["unshare", "-r"] };
    let mut command = tokio::process::Command::new(prefix[0]);
    command.arg(prefix[1]).args(&cluster.get_process("alice", 0).unwrap().command);
    let signer = command.kill_on_drop(true).spawn().unwrap();
    let metrics_url = &cluster.get_process("alice", 0).unwrap().metrics_url;
    let has_started = || async { nestsig_harness::fetch_text(metrics_url).await.is_ok() };
    wait_until("the signer has loaded its key", has_started).await.unwrap();

    let config = SignerConfig::load(&get_path(&cluster, "alice", 0, "config.toml")).unwrap();
    let key = *config.key.read_secret_key().unwrap();
    let has_one_copy = || async {
        let found = find_key_fragments(signer.id().unwrap(), key);
        eprintln!("fragments: {found:?}");
        found.len() == 17 && found.iter().all(|flags| flags.contains(" lo"))
    };
    assert!(has_one_copy().await);
    cluster.resume_process("coordinator", 0).unwrap();
    wait_until_signing(&cluster.connect_client().await.unwrap(), "main").await;
    // A running job has the key on its stack.
    wait_until("the only copy of the key is locked", has_one_copy).await.unwrap();
}

#[tokio::test]
async fn freeze_command_stops_all_replicas_until_each_is_unfrozen_locally() {
    let cluster = start_cluster(SMALL_TOPOLOGY, &["--signer-replicas", "2"]).await;
    let client = cluster.connect_client().await.unwrap();
    let mut freeze = Command::new(BINARY);
    freeze.args(["freeze", "--config"]).arg(get_path(&cluster, "carol", 0, "config.toml"));
    assert_eq!(run_command(&mut freeze).unwrap().matches(": frozen\n").count(), 2);
    assert!(reload_process(&cluster, "carol", 0).await);
    cluster.kill_process("carol", 1).await.unwrap();
    assert!(run_command(&mut freeze).unwrap_err().to_string().contains("to confirm, got 0"));
    cluster.restart_process("carol", 1).await.unwrap();
    for _ in 0..20 {
        assert_refused(&client, "pair/carol").await;
    }
    for replica in 0..2 {
        let read_gauge = || cluster.read_metric("carol", replica, "nestsig_signer_frozen", &[]);
        assert_eq!(read_gauge().await.unwrap(), 1.0);
        fs::remove_file(get_path(&cluster, "carol", replica, "frozen")).unwrap();
        assert!(reload_process(&cluster, "carol", replica).await);
        assert_eq!(read_gauge().await.unwrap(), 1.0);
        send_owner_request(&cluster, "unfreeze", "carol", replica).unwrap();
        assert_eq!(read_gauge().await.unwrap(), 0.0);
    }
    sign_and_verify(&client, &build_request("main")).await;
}

/// Runs `freeze`, `unfreeze`, `cordon` or `uncordon` for one replica.
fn send_owner_request(
    cluster: &Cluster,
    command: &str,
    name: &str,
    replica: usize,
) -> Result<String> {
    let config_path = get_path(cluster, name, replica, "config.toml");
    run_command(Command::new(BINARY).args([command, "--config"]).arg(config_path))
}

#[tokio::test]
async fn freeze_covers_the_named_replica_although_its_descriptor_lacks_it() {
    let cluster = start_cluster(SMALL_TOPOLOGY, &["--signer-replicas", "2"]).await;
    let listen = SignerConfig::load(&get_path(&cluster, "bob", 1, "config.toml")).unwrap().listen;
    replace_text(&get_path(&cluster, "bob", 1, "descriptor.toml"), &format!(", \"{listen}\""), "");
    let read_gauge = || cluster.read_metric("bob", 1, "nestsig_signer_frozen", &[]);
    send_owner_request(&cluster, "freeze", "bob", 1).unwrap();
    assert_eq!(read_gauge().await.unwrap(), 1.0);

    send_owner_request(&cluster, "unfreeze", "bob", 1).unwrap();
    cluster.kill_process("bob", 1).await.unwrap();
    let error = send_owner_request(&cluster, "freeze", "bob", 1).unwrap_err().to_string();
    assert!(error.contains("config.toml did not confirm"), "{error}");
    cluster.restart_process("bob", 1).await.unwrap();
    assert_eq!(read_gauge().await.unwrap(), 1.0);
}

#[tokio::test]
async fn unfreeze_needs_the_running_replica_and_its_directory() {
    let cluster = start_cluster(SMALL_TOPOLOGY, &[]).await;
    let client = cluster.connect_client().await.unwrap();
    send_owner_request(&cluster, "freeze", "bob", 0).unwrap();
    let copy = tempfile::tempdir().unwrap();
    for name in ["config.toml", "ca.crt", "tls.crt", "tls.key"] {
        fs::copy(get_path(&cluster, "bob", 0, name), copy.path().join(name)).unwrap();
    }
    let mut command = Command::new(BINARY);
    command.args(["unfreeze", "--config"]).arg(copy.path().join("config.toml"));
    assert!(
        run_command(&mut command)
            .unwrap_err()
            .to_string()
            .contains("on the machine of this replica")
    );
    assert!(!copy.path().join("frozen").exists());
    assert_refused(&client, "pair/bob").await;

    cluster.kill_process("bob", 0).await.unwrap();
    let marker = fs::read(get_path(&cluster, "bob", 0, "frozen")).unwrap();
    send_owner_request(&cluster, "unfreeze", "bob", 0).unwrap_err();
    assert_eq!(fs::read(get_path(&cluster, "bob", 0, "frozen")).unwrap(), marker);
    cluster.restart_process("bob", 0).await.unwrap();
    send_owner_request(&cluster, "unfreeze", "bob", 0).unwrap();
    wait_until_signing(&client, "main").await;
}

#[tokio::test]
async fn freeze_stops_the_known_replicas_and_fails_if_the_descriptor_is_invalid() {
    let cluster = start_cluster(SMALL_TOPOLOGY, &["--signer-replicas", "2"]).await;
    let config_path = get_path(&cluster, "bob", 0, "config.toml");
    replace_text(&config_path.with_file_name("descriptor.toml"), "= [", "= ['no-port', ");
    let address = SignerConfig::load(&config_path).unwrap().listen.to_string();
    let mut freeze = Command::new(BINARY);
    let error = run_command(freeze.args(["freeze", &address, "--config"]).arg(config_path));
    assert!(error.unwrap_err().to_string().contains("no-port"));
    for replica in 0..2 {
        let gauge = cluster.read_metric("bob", replica, "nestsig_signer_frozen", &[]).await;
        assert_eq!(gauge.unwrap(), 1.0);
    }
}

#[tokio::test]
async fn freeze_covers_the_named_replica_although_another_one_writes_its_file() {
    let cluster = start_cluster(SMALL_TOPOLOGY, &["--signer-replicas", "2"]).await;
    let config_path = get_path(&cluster, "bob", 0, "second.toml");
    fs::copy(get_path(&cluster, "bob", 1, "config.toml"), &config_path).unwrap();
    let listen = SignerConfig::load(&config_path).unwrap().listen;
    replace_text(&config_path.with_file_name("descriptor.toml"), &format!(", \"{listen}\""), "");
    cluster.kill_process("bob", 1).await.unwrap();
    let mut command = tokio::process::Command::new(BINARY);
    let _signer = command.args(["signer", "--config"]).arg(&config_path).kill_on_drop(true).spawn();
    let read_gauge = || cluster.read_metric("bob", 1, "nestsig_signer_frozen", &[]);
    wait_until("the signer has started", || async { read_gauge().await.is_ok() }).await.unwrap();
    run_command(Command::new(BINARY).args(["freeze", "--config"]).arg(config_path)).unwrap();
    assert_eq!(read_gauge().await.unwrap(), 1.0);
}

#[tokio::test]
async fn request_that_cannot_be_recorded_fails_and_survives_a_reload() {
    let cluster = start_cluster(SMALL_TOPOLOGY, &[]).await;
    for (command, name, marker, gauge) in [
        ("freeze", "bob", "frozen", "nestsig_signer_frozen"),
        ("cordon", "pair", "cordoned", "nestsig_cordoned"),
    ] {
        // Root can write to any directory, but cannot rename a file over one.
        let marker_path = get_path(&cluster, name, 0, marker);
        fs::create_dir(&marker_path).unwrap();
        let error = send_owner_request(&cluster, command, name, 0).unwrap_err().to_string();
        assert!(error.contains("a restart will undo the request"), "{error}");
        fs::remove_dir(&marker_path).unwrap();
        assert!(reload_process(&cluster, name, 0).await);
        assert_eq!(cluster.read_metric(name, 0, gauge, &[]).await.unwrap(), 1.0);
    }
}

#[tokio::test]
async fn cordon_covers_one_replica_and_is_shown_by_status() {
    let cluster = start_cluster(SMALL_TOPOLOGY, &["--signer-replicas", "2"]).await;
    let wait_for_cordon_count = async |expected| {
        let has_count = || async {
            let status = cluster.run_cli(&["status"]).await.unwrap();
            status.matches("cordoned").count() == expected
        };
        wait_until("status shows the cordons", has_count).await.unwrap();
    };
    for (name, replica) in [("pair", 0), ("bob", 1)] {
        send_owner_request(&cluster, "cordon", name, replica).unwrap();
        cluster.restart_process(name, replica).await.unwrap();
    }
    wait_for_cordon_count(2).await;
    let config_path = get_path(&cluster, "bob", 1, "config.toml");
    replace_text(&config_path, "parents =", "cordoned = true\nparents =");
    assert!(reload_process(&cluster, "bob", 1).await);
    let error = send_owner_request(&cluster, "uncordon", "bob", 1).unwrap_err().to_string();
    assert!(error.contains("the configuration has `cordoned = true`"), "{error}");
    send_owner_request(&cluster, "uncordon", "pair", 0).unwrap();
    wait_for_cordon_count(1).await;
    let error = send_owner_request(&cluster, "freeze", "pair", 0).unwrap_err().to_string();
    assert!(error.contains("expected the configuration of a signer"), "{error}");
}

#[tokio::test]
async fn restrictions_apply_although_the_reload_fails() {
    let cluster = start_cluster(SMALL_TOPOLOGY, &[]).await;
    let client = cluster.connect_client().await.unwrap();
    let (policy, invalid_node) = ("kind = \"allow-all\"", ("[node]", "[node]\nunknown = 1"));
    let approver = "kind = 'approver'\nfrozen = true";
    for (name, edits, enrollments) in [
        ("alice", vec![(policy, "kind = 'allow-all'\nfrozen = true")], Some("invalid")),
        ("alice", vec![(policy, "kind = 'rules'\ntrees = []"), invalid_node], None),
        ("alice", vec![(policy, approver)], None),
        ("alice", vec![invalid_node], Some("")),
        ("pair", vec![invalid_node], Some("")),
    ] {
        let paths =
            ["config.toml", "enrollments.jsonl"].map(|file| get_path(&cluster, name, 0, file));
        let originals = paths.each_ref().map(|path| (path, fs::read(path).unwrap()));
        edits.iter().for_each(|(old_text, new_text)| replace_text(&paths[0], old_text, new_text));
        enrollments.inspect(|text| fs::write(&paths[1], text).unwrap());
        assert!(!reload_process(&cluster, name, 0).await);
        // Without an enrollment, a node has no audit key to seal its reason to.
        let reason = if enrollments == Some("") { "undisclosed" } else { "refused" };
        let error = client.sign(build_request("main")).await.unwrap_err();
        assert_eq!(
            (error.culprits[0].path.join("/"), &*error.culprits[0].reason),
            (name.into(), reason)
        );

        originals.iter().for_each(|(path, contents)| fs::write(path, contents).unwrap());
        assert!(reload_process(&cluster, name, 0).await);
        wait_until_signing(&client, "main").await;
    }
    fs::write(get_path(&cluster, "alice", 0, "config.toml"), "[").unwrap();
    assert!(!reload_process(&cluster, "alice", 0).await);
    sign_and_verify(&client, &build_request("main")).await;
    fs::write(get_path(&cluster, "alice", 0, "frozen"), "").unwrap();
    assert!(!reload_process(&cluster, "alice", 0).await);
    assert_refused(&client, "alice").await;
}

#[tokio::test]
async fn enrollment_without_a_parent_needs_a_migration_only_with_several_parents() {
    let cluster = start_cluster(SMALL_TOPOLOGY, &[]).await;
    let client = cluster.connect_client().await.unwrap();
    let get_file = |file_name| get_path(&cluster, "bob", 0, file_name);
    replace_text(&get_file("enrollments.jsonl"), "\"parent\":\"pair\",", "");
    assert!(reload_process(&cluster, "bob", 0).await);
    sign_and_verify(&client, &build_request("main")).await;

    replace_text(&get_file("config.toml"), "parents = [", "parents = ['other', ");
    assert!(!reload_process(&cluster, "bob", 0).await);
    let mut command = Command::new(BINARY);
    command.args(["config", "set-parent", "--parent", "other", "--dir"]).arg(get_file(""));
    assert_eq!(run_command(&mut command).unwrap(), "enrollments changed: 1\n");
    assert!(reload_process(&cluster, "bob", 0).await);
    assert_refused(&client, "pair/bob").await;
}

#[tokio::test]
async fn signer_releases_only_what_its_audit_log_has() {
    let cluster = start_cluster(SMALL_TOPOLOGY, &[]).await;
    let client = cluster.connect_client().await.unwrap();
    let get_file = |file_name| get_path(&cluster, "bob", 0, file_name);
    fs::create_dir(get_file("logs")).unwrap();
    replace_text(&get_file("config.toml"), "[node]", "[audit_log]\nfile = 'logs/audit'\n[node]");
    cluster.restart_process("bob", 0).await.unwrap();
    fs::remove_dir_all(get_file("logs")).unwrap();
    assert_unavailable(&client, build_request("main"), "pair/bob").await;

    fs::create_dir(get_file("logs")).unwrap();
    let request = SignRequest { channel: Some(7), message: "ab".into(), ..build_request("main") };
    sign_and_verify(&client, &request).await;
    let log = fs::read_to_string(get_file("logs/audit")).unwrap();
    let entry: Value =
        serde_json::from_str(log.lines().find(|line| line.contains("\"6162\"")).unwrap()).unwrap();
    let expected = json!({
        "version": 1, "time": entry["time"], "attempt_id": entry["attempt_id"], "parent": "pair",
        "tree": "main", "channel": 7, "message": "6162", "decision": "signed",
    });
    assert_eq!(entry, expected);
}
