//! What an enrollment decides on a running cluster: the parent and the auditor.

use std::fs;
use std::path::PathBuf;
use std::process::Command;

use nestsig_client::{Client, SignRequest};
use nestsig_harness::{Cluster, run_command};
use nestsig_proto::v1::{Culprit, ErrorCode};

use crate::support::{
    BINARY, SMALL_TOPOLOGY, build_request, reload_process, replace_text, sign_expecting_failure,
    start_cluster, wait_until_signing,
};
use crate::workspace::Workspace;

fn get_directory(cluster: &Cluster, name: &str) -> PathBuf {
    cluster.get_process(name, 0).unwrap().data_dir.clone()
}

/// Restarts the coordinator with the name `pair`, and that group's TLS key unless `options` replaces it.
async fn rename_coordinator(cluster: &Cluster, options: &str) {
    let [coordinator, group] = ["coordinator", "pair"].map(|name| get_directory(cluster, name));
    let script = format!(
        "cp {group:?}/* .
        nestsig certificate request --dir . {options}
        nestsig ca issue --dir {:?} --name pair --host 127.0.0.1 --request tls.csr --output new.crt
        nestsig certificate install --dir . --certificate new.crt
        cp tls.crt tls.key {coordinator:?}",
        cluster.directory().join("ca")
    );
    cluster.kill_process("coordinator", 0).await.unwrap();
    Workspace::new().run_script(".", &script).unwrap();
    replace_text(&coordinator.join("config.toml"), r#"name = "coordinator""#, r#"name = "pair""#);
    // The witnesses know a store by its coordinator's name, so the new name starts a new store.
    for witness in cluster.file().processes.iter().filter(|process| process.is_store_witness()) {
        replace_text(&witness.data_dir.join("config.toml"), r#"["coordinator"]"#, "['pair']");
        assert!(reload_process(cluster, &witness.name, 0).await);
    }
    fs::remove_dir_all(coordinator.join("store")).unwrap();
    crate::store_rollback::run_store_command(cluster, "init --config config.toml");
    cluster.restart_process("coordinator", 0).await.unwrap();
}

async fn get_only_culprit(client: &Client, request: &SignRequest) -> Culprit {
    let mut error = client.sign(request.clone()).await.unwrap_err();
    assert_eq!((error.code(), error.culprits.len()), (ErrorCode::Failed, 1), "{error}");
    error.culprits.remove(0)
}

#[tokio::test]
async fn group_cannot_sign_for_another_tree_of_its_children() {
    let topology = r#"
        signers = ["alice", "bob", "carol"]
        groups = { pair = ["bob", "carol"] }
        trees = { main = ["alice", "pair"], other = ["bob", "carol"] }
    "#;
    let cluster = start_cluster(topology, &[]).await;
    wait_until_signing(&cluster.connect_client().await.unwrap(), "other").await;

    // The coordinator process takes the group's identity, which both signers accept as a parent.
    rename_coordinator(&cluster, "").await;

    let client = cluster.connect_client().await.unwrap();
    assert_eq!(get_only_culprit(&client, &build_request("other")).await.reason, "refused");
}

#[tokio::test]
async fn reload_adds_and_removes_a_parent_with_the_name_of_its_group() {
    let topology =
        "signers = ['a', 'b', 'c']\ngroups.pair = ['a', 'b']\ntrees.main = ['pair', 'c']";
    for options in ["--new-key", ""] {
        let cluster = start_cluster(topology, &[]).await;
        for child in ["pair", "c"] {
            let [config_path, enrollments_path] = ["config.toml", "enrollments.jsonl"]
                .map(|file_name| get_directory(&cluster, child).join(file_name));
            replace_text(&enrollments_path, r#""parent":"coordinator""#, r#""parent":"pair""#);
            replace_text(&config_path, r#"parents = ["coordinator"]"#, "parents = ['pair']");
            assert!(reload_process(&cluster, child, 0).await);
        }
        rename_coordinator(&cluster, options).await;
        let config_path = get_directory(&cluster, "pair").join("config.toml");
        let client = cluster.connect_client().await.unwrap();
        wait_until_signing(&client, "main").await;

        cluster.restart_process("pair", 0).await.unwrap();
        wait_until_signing(&client, "main").await;
        replace_text(&config_path, "parents = ['pair']", "parents = ['other']");
        assert!(reload_process(&cluster, "pair", 0).await);
        let error = sign_expecting_failure(&client, "main").await;
        let [culprit] = &error.culprits[..] else { panic!("expected one culprit: {error}") };
        assert_eq!(culprit.path, ["pair"]);
        // With the group's key, the former parent connects as the owner, so the group is not silent.
        if !options.is_empty() {
            assert_eq!((error.code(), culprit.reason.as_str()), (ErrorCode::Failed, "timeout"));
        }
        run_command(Command::new(BINARY).args(["cordon", "--config"]).arg(&config_path)).unwrap();
    }
}

#[tokio::test]
async fn only_the_own_auditor_learns_the_path_inside_a_group() {
    let (cluster, workspace) = (start_cluster(SMALL_TOPOLOGY, &[]).await, Workspace::new());
    let [coordinator, pair, bob, carol] =
        ["coordinator", "pair", "bob", "carol"].map(|name| get_directory(&cluster, name));
    let enrollment =
        nestsig_config::read_enrollments(&pair.join("enrollments.jsonl")).unwrap().remove(0);
    let invitation = nestsig_ceremony::Invitation::new(
        enrollment.tree,
        &enrollment.parent.unwrap(),
        enrollment.audit_public_key,
        enrollment.key_path.concat(),
    );
    let invitation_text = nestsig_config::files::encode_toml(&invitation).unwrap();
    fs::write(workspace.join("main.toml"), invitation_text).unwrap();
    let tree_key = hex::encode(invitation.compute_tree_key().unwrap().key().to_bytes());
    let script = format!(
        "nestsig audit create --dir auditor > auditor.hex
        enroll='nestsig enroll --tree-key {tree_key} --invitation'
        $enroll main.toml --dir {pair:?} --audit-key $(cat auditor.hex) --output pair.toml
        $enroll pair.toml --dir {bob:?}
        $enroll pair.toml --dir {carol:?}"
    );
    workspace.run_script(".", &script).unwrap();
    replace_text(&carol.join("config.toml"), r#""allow-all""#, "'rules'\nfrozen = true");
    for name in ["pair", "bob", "carol"] {
        assert!(reload_process(&cluster, name, 0).await);
    }

    let (client, request) = (cluster.connect_client().await.unwrap(), build_request("main"));
    let culprit = get_only_culprit(&client, &request).await;
    assert_eq!(culprit.to_string(), "pair: undisclosed");
    assert_eq!(get_only_culprit(&client, &request).await, culprit, "the report is recorded");

    let open =
        format!("nestsig audit open --report {} --dir", hex::encode(culprit.sealed_report()));
    let opened = workspace.run_script(".", &format!("{open} auditor")).unwrap();
    assert_eq!(opened.trim(), r#"{"path":["carol"],"reason":"refused"}"#);
    for (command, expected) in [
        (format!("{open} {coordinator:?}"), "sealed to another key"),
        ("nestsig audit open --dir auditor --report 00".into(), "got 1 bytes"),
        ("nestsig audit create --dir auditor".into(), "audit.key: File exists"),
    ] {
        let actual = workspace.run_script(".", &format!("! {command} 2>&1")).unwrap();
        assert!(actual.contains(expected), "{actual}");
    }
}
