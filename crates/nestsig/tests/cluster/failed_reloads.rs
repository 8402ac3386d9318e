//! A failed reload grants nothing, and applies the valid restrictions of the node's own files.

use std::fs;
use std::path::PathBuf;

use futures::{StreamExt, stream};
use nestsig_client::{Client, ClientTls, ErrorCode, SignRequest};
use nestsig_config::ConfigFields;
use nestsig_harness::Cluster;
use nestsig_proto::v1::Frame;
use nestsig_proto::v1::link_client::LinkClient;
use nestsig_tls::{Target, create_channel, create_endpoint};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tonic::Code;

use crate::approver::{bind_approver, build_spend, format_wallet_rules, set_approver};
use crate::client_access::connect_as;
use crate::support::{
    SMALL_TOPOLOGY, assert_culprit, build_request, reload_process, replace_text, sign_and_verify,
    start_cluster,
};

const TOPOLOGY: &str = r#"
signers = ["alice", "bob", "carol"]
groups = { pair = ["bob", "carol"] }
trees = { main = ["alice", "pair"], other = ["alice", "bob"] }
"#;
const CASE_COUNT: u64 = 20;
const POLICY: &str = "kind = \"allow-all\"";

fn get_path(cluster: &Cluster, name: &str, file_name: &str) -> PathBuf {
    cluster.get_process(name, 0).unwrap().data_dir.join(file_name)
}

/// Returns `text` with one of the mistakes that make a reload fail.
fn corrupt_config(text: &str, seed: u64) -> String {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let mut select_offset = |pattern| {
        let offsets = Vec::from_iter(text.match_indices(pattern).map(|(offset, _)| offset));
        offsets[rng.random_range(0..offsets.len())]
    };
    let insert_text = |offset, insertion| [&text[..offset], insertion, &text[offset..]].concat();
    match seed % 5 {
        // A truncated file could be valid without the first line.
        0 => format!("unknown = 1\n{}", &text[..select_offset("\n")]),
        1 => format!("unknown = 1\n{}", insert_text(select_offset(" = "), "s")),
        2 => insert_text(select_offset(" = "), [" = 0.5 #", " ="][seed as usize % 2]),
        3 => text.replace("[node]\nname = \"", "[node]\nname = \"other-"),
        _ => insert_text(select_offset(".crt"), "-missing"),
    }
}

/// Runs the node `name` with the `restriction` of a text in a file, and then reloads corrupted
/// configurations without that restriction. Only the intact one may make `is_permitted` true.
async fn assert_restriction_lasts(
    cluster: &Cluster,
    name: &str,
    (file_name, old_text, restriction): (&str, &str, &str),
    is_permitted: impl AsyncFn() -> bool,
) {
    let [config_path, path] = ["config.toml", file_name].map(|file| get_path(cluster, name, file));
    let [config, original] = [&config_path, &path].map(|path| fs::read_to_string(path).unwrap());
    for seed in 0..CASE_COUNT {
        replace_text(&path, old_text, restriction);
        assert!(reload_process(cluster, name, 0).await, "{restriction}");
        let corrupted = corrupt_config(&config, seed);
        fs::write(&path, &original).unwrap();
        fs::write(&config_path, &corrupted).unwrap();
        assert!(!reload_process(cluster, name, 0).await, "seed {seed}: {corrupted}");
        assert!(!is_permitted().await, "seed {seed} removed {restriction}: {corrupted}");
        fs::write(&config_path, &config).unwrap();
    }
    assert!(reload_process(cluster, name, 0).await);
    assert!(is_permitted().await, "a valid reload kept {restriction}");
}

async fn can_sign(client: &Client, tree: &str) -> bool {
    client.sign(SignRequest { channel: Some(7), ..build_request(tree) }).await.is_ok()
}

/// Returns whether the node `name` accepts a link with the client's certificate.
async fn can_open_link(cluster: &Cluster, name: &str) -> bool {
    let fields = ConfigFields::read(&get_path(cluster, name, "original.toml")).unwrap();
    let target = Target::for_node(name, &fields.get::<String>("listen").unwrap());
    let credentials = ClientTls::load_credentials(&cluster.file().client_tls).unwrap();
    let mut client = LinkClient::new(create_channel(&credentials, target, create_endpoint()));
    // The invalid frame ends an accepted link.
    let frames = stream::iter([Frame { records: vec![0xff].into() }]).chain(stream::pending());
    let Ok(mut replies) = client.open(frames).await else { return false };
    !replies.get_mut().message().await.is_err_and(|status| status.code() == Code::PermissionDenied)
}

async fn assert_peer_stays_excluded(cluster: &Cluster, name: &str, setting: &str) {
    let path = get_path(cluster, name, "config.toml");
    fs::copy(&path, path.with_file_name("original.toml")).unwrap();
    replace_text(&path, &format!("{setting} = ["), &format!("{setting} = ['client', "));
    let pin = cluster.file().client_tls.load_credentials().unwrap().get_identity().pin;
    let revocation = format!("[tls]\nrevoked_keys = ['{}']", hex::encode(pin));
    for edit in [("config.toml", "'client', ", ""), ("config.toml", "[tls]", &revocation)] {
        assert_restriction_lasts(cluster, name, edit, async || can_open_link(cluster, name).await)
            .await;
    }
}

#[tokio::test]
async fn no_failed_reload_widens_a_signer() {
    let cluster = start_cluster(SMALL_TOPOLOGY, &[]).await;
    let client = cluster.connect_client().await.unwrap();
    let (address, server) = bind_approver(&cluster, "approver", &format_wallet_rules(0));
    tokio::spawn(server);
    let approver =
        format!("kind = 'approver'\nname = 'alice'\naddress = '{address}'\ntimeout_ms = 20000");
    for edit in [
        ("config.toml", POLICY, "kind = 'allow-all'\nfrozen = true"),
        ("config.toml", POLICY, "kind = 'rules'\ntrees = []"),
        ("config.toml", POLICY, "kind = 'rules'\nchannels = [{ first = 0, last = 6 }]"),
        ("config.toml", POLICY, &approver),
        ("enrollments.jsonl", "\"pair\"", "\"other\""),
    ] {
        assert_restriction_lasts(&cluster, "carol", edit, async || can_sign(&client, "main").await)
            .await;
    }
    assert_peer_stays_excluded(&cluster, "carol", "parents").await;
}

#[tokio::test]
async fn no_failed_reload_widens_a_group_or_a_witness() {
    let cluster = start_cluster(SMALL_TOPOLOGY, &[]).await;
    let client = cluster.connect_client().await.unwrap();
    let edit = ("enrollments.jsonl", "\"coordinator\"", "\"other\"");
    assert_restriction_lasts(&cluster, "pair", edit, async || can_sign(&client, "main").await)
        .await;
    assert_peer_stays_excluded(&cluster, "pair", "parents").await;
    assert_peer_stays_excluded(&cluster, "witness-1", "signers").await;
}

#[tokio::test]
async fn no_failed_reload_widens_a_coordinator() {
    let cluster = start_cluster(TOPOLOGY, &[]).await;
    let client = cluster.connect_client().await.unwrap();
    for (old_text, restriction) in [
        ("name = \"client\"", "name = 'other'"),
        ("\"sign\",", ""),
        ("[[clients]]", "[[clients]]\ntrees = ['other']"),
        ("[[clients]]", "[[clients]]\nchannels = [{ first = 8, last = 9 }]"),
        ("[[clients]]", "[[clients]]\nid_prefix = 'pay:'"),
        ("main = ", "# "),
    ] {
        let edit = ("config.toml", old_text, restriction);
        assert_restriction_lasts(&cluster, "coordinator", edit, async || {
            can_sign(&client, "main").await
        })
        .await;
    }
}

#[tokio::test]
async fn failed_reload_removes_a_tree_and_the_last_client_but_adds_none() {
    let cluster = start_cluster(TOPOLOGY, &[]).await;
    let client = cluster.connect_client().await.unwrap();
    let path = get_path(&cluster, "coordinator", "config.toml");
    replace_text(&path, "[node]", "[node]\nunknown = 1");
    replace_text(&path, "other = ", "# ");
    assert!(!reload_process(&cluster, "coordinator", 0).await);
    assert!(can_sign(&client, "main").await && !can_sign(&client, "other").await);

    let text = fs::read_to_string(&path).unwrap();
    let tables = Vec::from_iter(text.split("\n\n").filter(|table| !table.contains("[[clients]]")));
    for (entry, client) in [
        ("", client),
        ("[[clients]]\nname = 'alice'\ncalls = ['sign']", connect_as(&cluster, "alice").await),
    ] {
        fs::write(&path, tables.join("\n") + entry).unwrap();
        assert!(!reload_process(&cluster, "coordinator", 0).await);
        let error = client.sign(build_request("main")).await.unwrap_err();
        assert_eq!(error.code(), ErrorCode::Unauthorized);
    }
}

#[tokio::test]
async fn enrollments_are_read_with_the_running_settings_if_the_new_ones_are_unusable() {
    let cluster = start_cluster(TOPOLOGY, &[]).await;
    let client = cluster.connect_client().await.unwrap();
    let paths = ["config.toml", "enrollments.jsonl"].map(|file| get_path(&cluster, "alice", file));
    let [config, enrollments] = paths.each_ref().map(|path| fs::read_to_string(path).unwrap());
    let enrollments = enrollments.replace("\"parent\":\"coordinator\",", "");
    for invalid_config in [
        format!("cordoned = False\n{config}"),
        config.replace("parents = [", "parents = ['desk.eu', "),
        config.replace("enrollments =", "enrolments ="),
        config.replace("\"alice\"", "'other'").replace("\"coordinator\"", "'other-parent'"),
    ] {
        fs::write(&paths[0], &config).unwrap();
        fs::write(&paths[1], &enrollments).unwrap();
        assert!(reload_process(&cluster, "alice", 0).await && can_sign(&client, "other").await);
        fs::write(&paths[0], &invalid_config).unwrap();
        fs::write(&paths[1], enrollments.lines().find(|line| line.contains("main")).unwrap())
            .unwrap();
        assert!(!reload_process(&cluster, "alice", 0).await);
        assert!(
            can_sign(&client, "main").await && !can_sign(&client, "other").await,
            "{invalid_config}"
        );
    }
}

/// Returns a line of an enrollment file with a mistake, and whether it still names its tree.
fn corrupt_enrollment(line: &str, seed: u64) -> (String, bool) {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let offsets = Vec::from_iter(line.match_indices("\":").map(|(offset, _)| offset));
    let (head, tail) = line.split_at(offsets[rng.random_range(0..offsets.len())]);
    match seed % 5 {
        0 => (line[..rng.random_range(1..line.len())].into(), false),
        1 => (format!("{head}s{tail}"), true),
        2 => (format!("{line}\n{line}"), true),
        3 => (line.replace("[[\"0", "[[\"f"), true),
        _ => (format!("# a comment\n{line}"), true),
    }
}

#[tokio::test]
async fn invalid_enrollment_neither_adds_another_nor_blocks_its_removal() {
    let topology = TOPOLOGY.replace(r#"["alice", "bob"]"#, r#"["dave", "pair"]"#);
    let cluster = start_cluster(&topology.replacen('[', "['dave', ", 1), &[]).await;
    let client = cluster.connect_client().await.unwrap();
    for (name, other_node) in [("carol", "pair"), ("pair", "carol")] {
        let path = get_path(&cluster, name, "enrollments.jsonl");
        let original = fs::read_to_string(&path).unwrap();
        let [main, other] = ["main", "other"]
            .map(|tree| original.lines().find(|line| line.contains(tree)).unwrap());
        for seed in 0..CASE_COUNT {
            let (corrupted, names_tree) = corrupt_enrollment(main, seed);
            fs::write(&path, &original).unwrap();
            assert!(reload_process(&cluster, name, 0).await);
            for text in [corrupted.clone(), format!("{corrupted}\n{other}")] {
                fs::write(&path, &text).unwrap();
                assert!(!reload_process(&cluster, name, 0).await, "{name}: {text}");
                assert!(!can_sign(&client, "other").await, "{name}: {text}");
                assert_eq!(can_sign(&client, "main").await, names_tree, "{name}: {text}");
            }
        }
        fs::write(&path, &original).unwrap();
        assert!(reload_process(&cluster, name, 0).await);
        fs::copy(get_path(&cluster, other_node, "enrollments.jsonl"), &path).unwrap();
        assert!(!reload_process(&cluster, name, 0).await);
        assert!(can_sign(&client, "other").await, "{name} applied another node's file");
        fs::write(&path, &original).unwrap();
    }
}

#[tokio::test]
async fn one_of_two_names_of_a_tree_forbids_counterparties() {
    let topology = SMALL_TOPOLOGY.replace("main =", r#"test = ["pair", "alice"], main ="#);
    let cluster = start_cluster(&topology, &["--allow-counterparty"]).await;
    let client = cluster.connect_client().await.unwrap();
    let reserve_nonce = async |nonce_id| client.reserve_nonce(nonce_id, "main", 1).await;
    reserve_nonce("before").await.unwrap();
    let path = get_path(&cluster, "alice", "enrollments.jsonl");
    fs::write(&path, fs::read_to_string(&path).unwrap().replacen("true", "false", 1)).unwrap();
    assert!(!reload_process(&cluster, "alice", 0).await);
    assert_culprit(&reserve_nonce("after").await.unwrap_err(), "alice", "refused");
    assert!(can_sign(&client, "main").await);
}

#[tokio::test]
async fn records_of_a_tree_stay_readable_after_a_failed_reload_removes_it() {
    let cluster = start_cluster(TOPOLOGY, &[]).await;
    let (client, request) = (cluster.connect_client().await.unwrap(), build_request("other"));
    let session = client.sign(request.clone()).await.unwrap();
    let path = get_path(&cluster, "coordinator", "config.toml");
    replace_text(&path, "[node]", "[node]\nunknown = 1");
    replace_text(&path, "other = ", "# ");
    assert!(!reload_process(&cluster, "coordinator", 0).await);
    assert!(!can_sign(&client, "other").await);
    assert_eq!(client.get_session(&request.session_id).await.unwrap(), session);
}

#[tokio::test]
async fn failed_reload_that_names_another_approver_asks_both() {
    let cluster = start_cluster(SMALL_TOPOLOGY, &[]).await;
    let client = cluster.connect_client().await.unwrap();
    let [strict, lenient] = [0, 1000].map(|limit_sat| {
        let (address, server) = bind_approver(
            &cluster,
            &format!("approver-{limit_sat}"),
            &format_wallet_rules(limit_sat),
        );
        tokio::spawn(server);
        address
    });
    let path = get_path(&cluster, "carol", "config.toml");
    for (running, new) in [(strict, lenient), (lenient, strict)] {
        set_approver(&cluster, running).await;
        replace_text(&path, &running.to_string(), &new.to_string());
        replace_text(&path, "[node]", "[node]\nunknown = 1");
        assert!(!reload_process(&cluster, "carol", 0).await);
        assert_culprit(&client.sign(build_spend(10)).await.unwrap_err(), "pair/carol", "refused");
        replace_text(&path, "unknown = 1", "");
    }
    set_approver(&cluster, lenient).await;
    sign_and_verify(&client, &build_spend(10)).await;
}

#[tokio::test]
async fn new_audit_key_waits_for_a_restart() {
    let cluster = start_cluster(SMALL_TOPOLOGY, &[]).await;
    replace_text(&get_path(&cluster, "carol", "config.toml"), POLICY, "kind = 'rules'\ntrees = []");
    fs::write(get_path(&cluster, "coordinator", "audit.key"), "01".repeat(32)).unwrap();
    for name in ["carol", "coordinator"] {
        assert!(reload_process(&cluster, name, 0).await);
    }
    let result = cluster.connect_client().await.unwrap().sign(build_request("main")).await;
    assert_culprit(&result.unwrap_err(), "pair/carol", "refused");
}
