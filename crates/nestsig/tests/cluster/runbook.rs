//! Follows `docs/runbook.md` on the deployment of `docs/deployment.md`.

use nestsig_client::{Client, SignRequest};
use nestsig_config::{CoordinatorConfig, HexBytes};
use nestsig_harness::fetch_text;
use nestsig_tls::{CredentialFiles, Credentials, Target};

use crate::deployment_guide::{Deployment, GUIDE, connect_client};
use crate::support::{assert_culprit, replace_text, sign_and_verify, sign_expecting_failure};

const RUNBOOK: &str = include_str!("../../../../docs/runbook.md");

/// A recovery closes every ID that is not a later UUIDv7.
fn build_request(tree: &str) -> SignRequest {
    SignRequest { session_id: nestsig_client::generate_id(), ..crate::support::build_request(tree) }
}

/// Sets the `repeated_erasures` that `store recover` has printed in `output`, and reloads.
async fn declare_repeated_erasures(deployment: &Deployment, output: &str) {
    let setting = output.lines().rfind(|line| line.starts_with("repeated_erasures")).unwrap();
    let path = deployment.workspace.join("operator/coordinator/config.toml");
    replace_text(&path, "[store]", &format!("[store]\n{setting}"));
    deployment.workspace.run_script("operator", "kill -HUP $(cat coordinator.pid)").unwrap();
    let url = format!("http://{}:9103/metrics", deployment.hosts["operator"]);
    let has_reloaded =
        || async { !fetch_text(&url).await.unwrap().contains("config_reloads_total 0") };
    nestsig_harness::wait_until("the coordinator has reloaded", has_reloaded).await.unwrap();
}

async fn connect_when_signing(deployment: &Deployment, tree: &str) -> Client {
    let client = connect_client(&deployment.workspace, "operator/client/cluster.json").await;
    let is_signing = || async { client.sign(build_request(tree)).await.is_ok() };
    nestsig_harness::wait_until("signing resumes", is_signing).await.unwrap();
    client
}

async fn start_deployment() -> (Deployment, Client) {
    let mut deployment = Deployment::new();
    deployment.run_section("The ceremony");
    let client = connect_when_signing(&deployment, "custody").await;
    (deployment, client)
}

async fn assert_repeat_keeps_records(deployment: &mut Deployment, headings: &[&str]) {
    let request = build_request("custody");
    let session =
        sign_and_verify(&connect_when_signing(deployment, "custody").await, &request).await;
    for heading in headings {
        deployment.repeat_blocks(RUNBOOK, heading);
    }
    let client = connect_when_signing(deployment, "custody").await;
    assert_eq!(sign_and_verify(&client, &request).await, session);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn owners_handle_a_slow_leaf_a_full_disk_and_a_stolen_key() {
    let (mut deployment, client) = start_deployment().await;
    let pid = deployment.workspace.run_script("bob", "cat signer.pid").unwrap();
    nestsig_harness::pause_process(pid.trim().parse().unwrap()).await.unwrap();
    assert_culprit(&sign_expecting_failure(&client, "custody").await, "compliance/bob", "timeout");
    let output = deployment.run_blocks(RUNBOOK, "A slow leaf");
    assert!(output.contains(r#"{culprit="compliance/bob",reason="timeout"} 1"#), "{output}");
    assert!(output.contains(&format!("address=\"{}:7101\"", deployment.hosts["bob"])), "{output}");

    let request = build_request("custody");
    let session = sign_and_verify(&client, &request).await;
    let script = r#"sed -i "s|= \"store\"|= \"$PWD/coordinator/store\"|" coordinator/config.toml"#;
    deployment.workspace.run_script("operator", script).unwrap();
    deployment.run_blocks_twice(RUNBOOK, "A full disk");
    let stores = deployment.workspace.run_script("operator", "find . -name CURRENT").unwrap();
    assert_eq!(stores, "./large-volume/store/CURRENT\n");
    assert_eq!(sign_and_verify(&client, &request).await, session);

    let [ca, certificate, key] = ["ca.crt", "tls.crt", "tls.key"]
        .map(|name| deployment.workspace.join("alice/signer").join(name));
    let old_credentials = Credentials::load(&CredentialFiles { ca, certificate, key }).unwrap();
    let script = "nestsig certificate request --dir signer --new-key; cp -a signer old-files";
    deployment.workspace.run_script("alice", script).unwrap();
    deployment.run_blocks_twice(RUNBOOK, "A stolen TLS key");
    let [pending_key, new_key] = ["alice/old-files/tls.next.key", "alice/signer/tls.key"]
        .map(|path| deployment.workspace.read_file(path));
    assert_ne!(new_key, pending_key);
    let url = format!("http://{}:9101/metrics", deployment.hosts["alice"]);
    let has_reloaded =
        || async { !fetch_text(&url).await.unwrap().contains("config_reloads_total 0") };
    nestsig_harness::wait_until("the signer has reloaded", has_reloaded).await.unwrap();
    let script = "nestsig freeze --config old-files/config.toml";
    deployment.workspace.run_script("alice", script).unwrap_err();
    assert!(!deployment.workspace.join("alice/signer/frozen").exists());
    let witness =
        Target::for_node("alice-witness", &format!("{}:7100", deployment.hosts["alice-witness"]));
    let is_refused = || async {
        let _stream = nestsig_tls::connect(&old_credentials, &witness).await;
        let script =
            "grep 'cannot accept.*revoked' alice-witness/witness.log; grep revoked operator/*.log";
        deployment.workspace.run_script(".", script).is_ok()
    };
    nestsig_harness::wait_until("the old key is refused", is_refused).await.unwrap();
    sign_and_verify(&client, &build_request("custody")).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn owners_replace_the_coordinator_and_a_signer_from_backups() {
    let (mut deployment, client) = start_deployment().await;
    let request = build_request("custody");
    let session = sign_and_verify(&client, &request).await;
    deployment.run_blocks(RUNBOOK, "What to back up");
    sign_and_verify(&client, &build_request("custody")).await;

    deployment.run_blocks_twice(RUNBOOK, "A compromised coordinator");
    let output = deployment.run_blocks_twice(RUNBOOK, "A lost store");
    declare_repeated_erasures(&deployment, &output).await;
    let client = connect_when_signing(&deployment, "custody").await;
    assert_eq!(sign_and_verify(&client, &request).await, session);
    let config =
        CoordinatorConfig::load(&deployment.workspace.join("operator/coordinator/config.toml"));
    let old_identity =
        nestsig_tls::read_identity(&deployment.workspace.join("public/coordinator.crt"));
    assert_eq!(config.unwrap().tls.revoked_keys, [HexBytes(old_identity.unwrap().pin)]);
    assert_repeat_keeps_records(&mut deployment, &["A compromised coordinator", "A lost store"])
        .await;

    deployment.run_blocks_twice(RUNBOOK, "Replacing a signer");
    deployment.run_blocks_twice(GUIDE, "Add a tree");
    connect_when_signing(&deployment, "treasury").await;
    sign_and_verify(&connect_when_signing(&deployment, "custody").await, &build_request("custody"))
        .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn operator_replaces_a_lost_store() {
    let (mut deployment, client) = start_deployment().await;
    let request = build_request("custody");
    let session = sign_and_verify(&client, &request).await;
    deployment.run_blocks(RUNBOOK, "What to back up");
    sign_and_verify(&client, &build_request("custody")).await;

    let output = deployment.run_blocks_twice(RUNBOOK, "A lost store");
    declare_repeated_erasures(&deployment, &output).await;
    let client = connect_when_signing(&deployment, "custody").await;
    assert_eq!(sign_and_verify(&client, &request).await, session);
    assert_repeat_keeps_records(&mut deployment, &["A lost store"]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn second_move_of_a_store_does_not_link_the_first_copy() {
    let (mut deployment, _) = start_deployment().await;
    deployment.run_blocks(RUNBOOK, "What to back up");
    deployment.run_blocks(RUNBOOK, "A full disk");
    deployment.run_blocks(RUNBOOK, "A lost store");
    assert_repeat_keeps_records(&mut deployment, &["A full disk"]).await;

    deployment.workspace.run_script("operator", "rm coordinator/store").unwrap();
    deployment.repeat_blocks(RUNBOOK.replace("--retry 60", "--retry 1").leak(), "A full disk");
    assert!(!deployment.workspace.join("operator/coordinator/store").exists());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn store_is_not_moved_while_a_process_uses_it() {
    let (mut deployment, client) = start_deployment().await;
    deployment.workspace.run_script("operator", "rm coordinator.pid").unwrap();
    deployment.repeat_blocks(RUNBOOK, "A full disk");
    let stores = deployment.workspace.run_script("operator", "find . -name CURRENT").unwrap();
    assert_eq!(stores, "./coordinator/store/CURRENT\n");
    sign_and_verify(&client, &build_request("custody")).await;
}

#[test]
fn first_passphrase_opens_the_latest_backup() {
    let mut deployment = Deployment::new();
    deployment.run_section("The ceremony");
    deployment.run_blocks(RUNBOOK, "What to back up");
    let script = "cp -a bob/backup.passphrase bob/first; mv carol/backup.passphrase carol/first";
    deployment.workspace.run_script(".", script).unwrap();
    deployment.run_blocks(GUIDE, "Add a tree");
    deployment.repeat_blocks(RUNBOOK, "What to back up");
    deployment.run_blocks(GUIDE, "Add a replica");
    let script = "nestsig backup restore --dir restored --file backup/signer.backup \
            --backup-passphrase-file first --identity-file identity.key
        cmp restored/enrollments.jsonl signer/enrollments.jsonl";
    for owner in ["bob", "carol"] {
        deployment.workspace.run_script(owner, script).unwrap();
    }
}

#[test]
fn runbook_has_a_response_to_exactly_the_existing_alerts() {
    let rules = include_str!("../../../../deploy/monitoring/alerts.yml").lines();
    let mut expected =
        Vec::from_iter(rules.filter_map(|line| line.split("- alert: Nestsig").nth(1)));
    let section = RUNBOOK.split("\n## ").find(|section| section.starts_with("Alerts")).unwrap();
    let cells = section.lines().filter_map(|row| row.strip_prefix("| `")?.split_once("` | "));
    let mut actual = Vec::from_iter(cells.flat_map(|(names, _)| names.split("`, `")));
    expected.sort_unstable();
    actual.sort_unstable();
    assert!(!expected.is_empty());
    assert_eq!(actual, expected);
}
