//! Follows `docs/ceremony.md`, with one directory per owner and one loopback address per host.

use std::collections::{BTreeSet, HashMap};
use std::fs;

use nestsig_ceremony::NodeDirectory;
use nestsig_client::{
    Client, ClientOptions, ClusterFile, CounterpartySignRequest, NonceState, Taproot,
};
use nestsig_config::{SignerConfig, files, read_enrollments};
use nestsig_harness::{fetch_text, wait_until};
use nestsig_musig::SecretKey;
use serde_json::Value;

use crate::support::{build_request, replace_text, sign_and_verify, wait_until_signing};
use crate::workspace::{Workspace, allocate_host};

const GUIDE: &str = include_str!("../../../../docs/ceremony.md");
const REPLICATED_MANIFEST: &str = include_str!("../../../../deploy/ceremony.toml");
const CLUSTER_FILE: &str = "operator/clients/payments/cluster.json";

struct Ceremony {
    workspace: Workspace,
    hosts: HashMap<String, String>,
    /// With the example's host names.
    manifest: String,
}

impl Ceremony {
    fn new(manifest: &str) -> Self {
        let mut ceremony =
            Self { workspace: Workspace::new(), hosts: HashMap::new(), manifest: String::new() };
        fs::create_dir(ceremony.workspace.join("public")).unwrap();
        ceremony.publish_manifest(format!("test_cluster = true\n{manifest}"));
        ceremony
    }

    fn publish_manifest(&mut self, manifest: String) {
        let parts = manifest.split('"').map(|part| match part.strip_suffix(".example.com") {
            Some(host) => self.hosts.entry(host.into()).or_insert_with(allocate_host).clone(),
            None => part.into(),
        });
        let text = Vec::from_iter(parts).join("\"");
        fs::write(self.workspace.join("public/ceremony.toml"), text).unwrap();
        self.manifest = manifest;
    }

    fn edit_manifest(&mut self, old_text: &str, new_text: &str) {
        assert!(self.manifest.contains(old_text), "{old_text}");
        self.publish_manifest(self.manifest.replacen(old_text, new_text, 1));
    }

    /// Adds the guide's second TOML block to the manifest.
    fn add_member(&mut self) {
        for table in get_block("toml", 1).split("\n\n") {
            let header = format!("{}\n", table.lines().next().unwrap());
            if self.manifest.contains(&header) {
                self.edit_manifest(&header, &format!("{table}\n"));
            } else {
                self.publish_manifest(format!("{}\n{table}", self.manifest));
            }
        }
    }

    fn run_script(&self, owner: &str, script: &str) -> String {
        self.workspace.run_script(owner, &format!("OWNER={owner}\n{script}")).unwrap()
    }

    /// Runs the guide's shell blocks in `range`, each for its own owners.
    fn run_steps(&self, range: std::ops::Range<usize>) -> String {
        let blocks = range.map(|index| get_block("sh", index));
        let scripts = blocks.flat_map(|block| {
            let owners = block.lines().next().unwrap().strip_prefix("# Owners: ").unwrap();
            owners.split(' ').map(move |owner| (owner, block))
        });
        scripts.map(|(owner, script)| self.run_script(owner, script)).collect()
    }

    fn assert_refused(&self, owner: &str, options: &str, expected: &str) {
        let script = format!("nestsig ceremony next --owner $OWNER {options} 2>&1 || echo refused");
        let output = self.run_script(owner, &script);
        assert!(output.contains(expected) && output.ends_with("refused\n"), "{expected}: {output}");
        assert!(!output.contains("Confirmation code"), "{output}");
    }

    fn get_directory(&self, host: &str, node: &str) -> String {
        format!("hosts/{}/{node}", self.hosts[host])
    }

    async fn connect_and_sign(&self, tree: &str) -> Client {
        let cluster = ClusterFile::load(self.workspace.join(CLUSTER_FILE)).unwrap();
        let options = ClientOptions { waits_for_connection: false, ..ClientOptions::default() };
        let client = Client::connect_with_options(&cluster, &options).await.unwrap();
        wait_until_signing(&client, tree).await;
        sign_and_verify(&client, &build_request(tree)).await;
        client
    }
}

fn get_block(language: &str, index: usize) -> &'static str {
    let mut blocks =
        GUIDE.split("```").filter_map(|block| block.strip_prefix(language)?.strip_prefix('\n'));
    blocks.nth(index).unwrap()
}

async fn reserve_nonce(client: &Client, nonce_id: &str, tree: &str, channel: u32) {
    let is_reserved = || async { client.reserve_nonce(nonce_id, tree, channel).await.is_ok() };
    wait_until("the nonce is reserved", is_reserved).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn owners_sign_replace_a_member_and_retire_the_old_tree() {
    let mut ceremony = Ceremony::new(get_block("toml", 0));
    let output = ceremony.run_steps(0..5);
    assert!(output.contains("Send bob.request to operator"), "{output}");
    assert!(output.contains("key path: custody > compliance > bob"), "{output}");
    let client = ceremony.connect_and_sign("custody").await;
    for channel in [1, 2] {
        reserve_nonce(&client, &format!("old-{channel}"), "custody", channel).await;
    }
    let output = ceremony.run_steps(0..4);
    assert!(!output.contains("Send") && output.contains("nothing left to install"), "{output}");

    // Alice's signer moves to its host, where she revokes a key.
    let signer = ceremony.get_directory("alice", "signer.alice");
    let pin = "ab".repeat(32);
    let script = format!(
        "kill -KILL $(cat {signer}.pid); rm {signer}.pid
        mkdir -p ../host/hosts; mv hosts/{} ../host/hosts/; cd ../host
        nestsig certificate revoke --dir {signer} --pin {pin}\n{}",
        ceremony.hosts["alice"],
        get_block("sh", 4)
    );
    ceremony.run_script("alice", &script);
    wait_until_signing(&client, "custody").await;
    reserve_nonce(&client, "old-3", "custody", 3).await;

    ceremony.add_member();
    let output = ceremony.run_steps(0..5);
    assert_eq!(output.matches("no new keys to send").count(), 2, "{output}");
    assert!(output.contains(&format!("{signer} is not here")), "{output}");
    let script = format!(
        "cd ../host; cp ../public/ceremony.toml ../public/ceremony.bundle .
        ! nestsig ceremony next --owner alice || exit 1\n{}{}",
        get_block("sh", 3),
        get_block("sh", 4)
    );
    assert!(
        ceremony
            .run_script("alice", &script)
            .contains(&format!("SIGHUP to the process of {signer}"))
    );
    let config = files::read_text(&ceremony.workspace.join(&format!("host/{signer}/config.toml")));
    assert!(config.unwrap().contains(&pin));
    let client = ceremony.connect_and_sign("custody-2").await;
    reserve_nonce(&client, "new-4", "custody-2", 4).await;

    // The restart has lost the nonces of channels 1 and 2. The node reconnects only the first, and later closes it.
    let list_channels = |ceremony: &Ceremony| {
        let lines = ceremony.run_steps(5..6);
        let entries = lines.lines().map(|line| line.parse::<Value>().unwrap());
        Vec::from_iter(
            entries
                .map(|entry| format!("{} {}", entry["channel"], entry["state"].as_str().unwrap())),
        )
    };
    for nonce_id in ["old-1", "old-2"] {
        let is_lost = || async {
            client.get_nonce(nonce_id).await.is_ok_and(|status| status.state() == NonceState::Lost)
        };
        wait_until("the nonce is lost", is_lost).await.unwrap();
    }
    reserve_nonce(&client, "old-1-again", "custody", 1).await;
    assert_eq!(list_channels(&ceremony), ["1 reserved", "2 lost", "3 reserved"]);
    client.release_nonce("old-1-again").await.unwrap();
    assert_eq!(list_channels(&ceremony), ["2 lost", "3 reserved"]);
    // Channel 5 replaces a nonce and signs a commitment. Its node crashes before the next reservation.
    reserve_nonce(&client, "old-5-replaced", "custody", 5).await;
    client.release_nonce("old-5-replaced").await.unwrap();
    reserve_nonce(&client, "old-5", "custody", 5).await;
    let counterparty_key = SecretKey::from_bytes(&[1; 32]).unwrap().public_key().to_bytes();
    let request = CounterpartySignRequest {
        session_id: "commitment".into(),
        tree: "custody".into(),
        channel: Some(5),
        taproot: Some(Taproot::BIP86),
        counterparty_key: counterparty_key.to_vec().into(),
        counterparty_nonce: counterparty_key.repeat(2).into(),
        nonce_id: Some("old-5".into()),
        timeout_ms: Some(30_000),
        ..CounterpartySignRequest::default()
    };
    client.sign_with_counterparty(request).await.unwrap();
    let is_listed =
        || async { list_channels(&ceremony) == ["2 lost", "3 reserved", "5 unreserved"] };
    wait_until("the consumed reservation has ended", is_listed).await.unwrap();
    reserve_nonce(&client, "old-5-next", "custody", 5).await;
    client.release_nonce("old-5-next").await.unwrap();
    assert_eq!(list_channels(&ceremony), ["2 lost", "3 reserved"]);
    let script = get_block("sh", 5).replace("custody\n", "custdy 2>&1 || true");
    assert!(ceremony.run_script("operator", &script).contains("\"custdy\" is not configured"));

    ceremony.edit_manifest("custody = [\"alice\", \"compliance\"]\n", "");
    let output = ceremony.run_steps(0..5);
    assert!(output.contains("signer.bob/enrollments.jsonl: remove custody\n"), "{output}");
    let is_removed = || async {
        client.get_key("custody", None, None).await.is_err()
            || client.sign(build_request("custody")).await.is_err()
    };
    wait_until("the old tree no longer signs", is_removed).await.unwrap();
    ceremony.connect_and_sign("custody-2").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn added_replica_and_restored_signer_follow_the_manifest() {
    let mut ceremony = Ceremony::new(get_block("toml", 0));
    ceremony.run_steps(0..4);
    let signer = ceremony.get_directory("bob", "signer.bob");
    let script = format!(
        "nestsig backup create --dir {signer} --file backup --shares 2-of-2 --share-dir shares; rm -r {signer}
        nestsig backup restore --dir {signer} --file backup --identity-file restored.key \
            --share-file shares/share-1.toml --share-file shares/share-2.toml"
    );
    ceremony.run_script("bob", &script);
    let replica = "{ host = \"bob.example.com\", witnesses = [\"witness-3\", \"witness-4\"] }";
    ceremony.edit_manifest(replica, &format!("{replica}, {}", replica.replace("bob", "bob-2")));
    ceremony.run_script("bob", &format!("mv {signer} away; cp ../public/ceremony.toml ."));
    ceremony.assert_refused("bob", "", "a new replica needs the key of an existing one");
    ceremony.run_script("bob", &format!("mv away {signer}"));
    ceremony.run_steps(0..5);
    let client = ceremony.connect_and_sign("custody").await;
    ceremony.run_script("bob", &format!("kill -KILL $(cat {signer}.pid)"));
    wait_until_signing(&client, "custody").await;

    // A third replica adds [replication] to the others, for which they must have no common witness.
    let third_replica = replica.replace("bob", "bob-3").replace("witness-3", "witness-1");
    ceremony.edit_manifest(replica, &format!("{replica}, {third_replica}"));
    let second_replica = "bob-2.example.com\", witnesses = [\"witness-";
    ceremony.edit_manifest(&format!("{second_replica}3"), &format!("{second_replica}2"));
    ceremony.run_script("bob", "cp ../public/ceremony.toml .");
    ceremony.assert_refused("bob", "", "two replicas have `witness-4`");
    for name in ["witness-1", "witness-2"] {
        ceremony.edit_manifest(&format!("[\"{name}\", \"witness-4\"]"), &format!("[\"{name}\"]"));
    }
    let output = ceremony.run_steps(0..4);
    assert!(output.contains(&format!("Restart the process of {signer}")), "{output}");
    assert!(output.contains(&format!("{signer}/config.toml: set replication\n")), "{output}");
    ceremony.run_script("bob", "nestsig config check hosts/*/signer.bob/config.toml");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn replicated_tree_takes_three_commands_per_owner() {
    let ceremony = Ceremony::new(REPLICATED_MANIFEST);
    let owners =
        REPLICATED_MANIFEST.split("owner = \"").skip(1).map(|text| text.split('"').next().unwrap());
    let owners = BTreeSet::from_iter(owners);
    assert_eq!(owners.len(), 16);
    let other_owners = Vec::from_iter(owners.iter().copied().filter(|owner| *owner != "pki"));
    let all_owners = Vec::from_iter(owners);
    let steps = [&other_owners, &vec!["pki"], &all_owners, &all_owners, &other_owners];
    for (index, owners) in steps.into_iter().enumerate() {
        for owner in owners.iter().filter(|owner| index < 4 || **owner != "lightning") {
            ceremony.run_script(owner, get_block("sh", index));
        }
    }
    let client = ceremony.connect_and_sign("custody").await;
    let directory = ceremony.get_directory("team-b-3-y", "signer.team-b-3");
    let config =
        SignerConfig::load(&ceremony.workspace.join(&format!("team-b-3/{directory}/config.toml")))
            .unwrap();
    assert_eq!(config.witnesses[0].name.as_str(), "desk-witness-2");
    assert_eq!(config.policy.max_signatures_per_second.unwrap().get(), 16_000);
    let script = "cat hosts/*/coordinator.*/audit.jsonl | wc -l; grep -lx 'cache_mib = 512' hosts/*/*/config.toml | wc -l";
    assert!(
        matches!(ceremony.run_script("operator", script).split_once('\n'), Some((count, "3\n")) if count != "0")
    );
    ceremony.run_script("lightning", "nestsig config check clients/channels/cluster.json; [ -s services/channel-service/tls.crt ]");

    // One replica of every node fails, and the signers' shared reservations survive.
    for host in ceremony.run_script(".", "ls -d */hosts/*/signer.*/ | cut -d/ -f3").lines() {
        let url = format!("http://{host}:9101/ready");
        wait_until("the replica has the table", || async { fetch_text(&url).await.is_ok() })
            .await
            .unwrap();
    }
    let cluster =
        ClusterFile::load(ceremony.workspace.join("lightning/clients/channels/cluster.json"));
    let channel_client = Client::connect(&cluster.unwrap()).await.unwrap();
    reserve_nonce(&channel_client, "shared", "custody", 1).await;
    let hosts = ceremony.hosts.iter().filter(|(name, _)| name.ends_with("-x"));
    let pid_files = Vec::from_iter(hosts.map(|(_, host)| format!("*/hosts/{host}/*.pid")));
    assert_eq!(pid_files.len(), 16);
    ceremony.run_script(".", &format!("kill -KILL $(cat {})", pid_files.join(" ")));
    wait_until_signing(&client, "custody").await;
    let is_live = || async {
        channel_client
            .get_nonce("shared")
            .await
            .is_ok_and(|status| status.state() == NonceState::Live)
    };
    wait_until("the nonce is live", is_live).await.unwrap();
    let output = ceremony.run_script(".", "grep -rlE 'PRIVATE KEY|AGE-SECRET-KEY' public || true");
    assert_eq!(output, "");
}

#[test]
fn altered_files_install_nothing() {
    let ceremony = Ceremony::new(get_block("toml", 0));
    ceremony.run_steps(0..1);
    ceremony.assert_refused(
        "bob",
        &format!("--confirm {}", "00".repeat(32)),
        "there is no ceremony.bundle",
    );
    ceremony.run_steps(1..3);
    let workspace = &ceremony.workspace;
    let read_json = |path| serde_json::from_slice::<Value>(&workspace.read_file(path)).unwrap();
    let bundle = read_json("public/ceremony.bundle");
    let [alice, bob] =
        ["alice", "bob"].map(|name| ceremony.get_directory(name, &format!("signer.{name}")));
    let [witness, other_witness] = [3, 4].map(|index| {
        ceremony.get_directory(&format!("w{index}"), &format!("witness.witness-{index}"))
    });
    let confirm = "--confirm $(cat ../public/alice.code)";
    let own_key = "has other keys for";
    for (path, source_path, field, expected) in [
        (&bob, &alice, "signer_key", own_key),
        (&witness, &other_witness, "witness_pin", own_key),
        (&alice, &bob, "signer_key", "is not the code"),
        (&other_witness, &witness, "witness_pin", "is not the code"),
    ] {
        let mut altered = bundle.clone();
        altered["keys"][path][field] = bundle["keys"][source_path][field].clone();
        fs::write(workspace.join("bob/ceremony.bundle"), altered.to_string()).unwrap();
        ceremony.assert_refused("bob", confirm, expected);
    }
    ceremony
        .run_script("bob", "cp ../public/ceremony.bundle .; sed -i 's/8000/9000/' ceremony.toml");
    ceremony.assert_refused("bob", confirm, "there is no ceremony.bundle for this manifest");
    assert_eq!(ceremony.run_script("bob", "find . -name config.toml -o -name tls.crt"), "");

    // Line ends, comments and the order of fields do not matter.
    ceremony.run_script("bob", "(echo '# comment'; sed '1{h;d}; 2G' ../public/ceremony.toml) > ceremony.toml; cp ../public/ceremony.bundle .; sed -i 's/$/\\r/' ceremony.*");
    ceremony.run_script("bob", get_block("sh", 3));

    let mut request = read_json("operator/carol.request");
    request["keys"][&bob] = bundle["keys"][&alice].clone();
    fs::write(workspace.join("operator/carol.request"), request.to_string()).unwrap();
    ceremony.run_script("operator", "nestsig ceremony next --owner operator");
    assert_eq!(read_json("operator/ceremony.bundle"), bundle);
}

#[test]
fn directory_moves_to_another_owner_and_behind_a_link() {
    let mut ceremony = Ceremony::new(get_block("toml", 0));
    let credential = "settings.key.protection.identity_file = \"/nonexistent/key-secret\"";
    ceremony.edit_manifest("allow_counterparty = true", credential);
    ceremony.run_steps(0..4);
    let signer = ceremony.get_directory("bob", "signer.bob");
    ceremony.run_script(
        "alice",
        &format!("mv ../bob/{signer} unit; mkdir -p $(dirname {signer}); ln -s $PWD/unit {signer}"),
    );
    ceremony.edit_manifest(
        "owner = \"bob\"\npolicy = { kind = \"allow-all\" }",
        "owner = \"alice\"\npolicy = { kind = \"rules\", trees = [\"custody\"] }",
    );
    let invitation = ceremony.workspace.read_file("alice/custody.invitation");
    ceremony.run_steps(0..4);
    let config = SignerConfig::load(&ceremony.workspace.join("alice/unit/config.toml")).unwrap();
    assert_eq!(config.policy.trees.unwrap().len(), 1);
    assert_eq!(ceremony.workspace.read_file("alice/custody.invitation"), invitation);
}

#[test]
fn change_of_a_key_or_of_an_edited_field_is_refused() {
    let mut ceremony = Ceremony::new(get_block("toml", 0));
    ceremony.run_steps(0..4);
    // Otherwise the CA's owner refuses first, and issues no bundle.
    ceremony.run_script("operator", "rm -r hosts clients *.invitation *.installed");
    let original = ceremony.manifest.clone();
    let config_path =
        format!("alice/{}/config.toml", ceremony.get_directory("alice", "signer.alice"));
    replace_text(&ceremony.workspace.join(&config_path), "8000", "10");
    for (old_text, new_text, expected) in [
        (
            "8000",
            "9000",
            "`policy.max_signatures_per_second` was edited, and the manifest changes it too",
        ),
        ("[\"bob\", \"carol\"]", "[\"bob\"]", "add the changed groups and trees under new names"),
    ] {
        ceremony.publish_manifest(original.replacen(old_text, new_text, 1));
        let script = "cp ../public/ceremony.toml .; nestsig ceremony next --owner operator || true; cp ceremony.bundle ../public";
        ceremony.run_script("operator", script);
        ceremony.run_script("alice", "cp ../public/ceremony.toml ../public/ceremony.bundle .");
        ceremony.assert_refused("alice", "", expected);
    }
}

#[test]
fn tree_keeps_its_key_after_the_directories_have_moved() {
    let mut ceremony = Ceremony::new(get_block("toml", 0));
    ceremony.run_steps(0..4);
    ceremony.run_script("alice", "mv hosts ../moved");
    // Otherwise the CA's owner refuses first, and issues no bundle.
    ceremony.run_script("operator", "rm -r hosts clients *.invitation *.installed");
    let invitation = ceremony.workspace.read_file("alice/custody.invitation");
    let assert_refused = |ceremony: &Ceremony| {
        let script = "cp ../public/ceremony.toml ../public/*.request .
            nestsig ceremony next --owner operator || true; cp ceremony.bundle ../public";
        ceremony.run_script("operator", script);
        let copy_files = "cp ../public/ceremony.toml ../public/ceremony.bundle .";
        ceremony.run_script("alice", copy_files);
        // An owner without an earlier installation gets the code.
        ceremony.run_script("bob", &format!("{copy_files}\n{}", get_block("sh", 2)));
        for options in ["", "--confirm $(cat ../public/bob.code)"] {
            ceremony.assert_refused("alice", options, "custody.invitation has the key");
        }
        assert_eq!(ceremony.workspace.read_file("alice/custody.invitation"), invitation);
    };
    // Bob repeats his first step in an empty directory, which creates other keys.
    ceremony.run_script(".", "mv bob earlier-bob");
    ceremony.run_script("bob", get_block("sh", 0));
    assert_refused(&ceremony);
    ceremony.edit_manifest("[\"bob\", \"carol\"]", "[\"bob\"]");
    assert_refused(&ceremony);
}

#[test]
fn owners_learn_which_trees_lack_an_approver_and_when_to_reload_one() {
    let mut ceremony = Ceremony::new(get_block("toml", 0));
    let review = |ceremony: &Ceremony| {
        ceremony.run_steps(0..3);
        ceremony.run_script("alice", "nestsig ceremony next --owner alice 2>&1")
    };
    assert!(review(&ceremony).contains("has an approver for `custody`."));
    let approver = "kind = \"approver\", name = \"approver\", address = \"127.0.0.1:7500\"";
    let carol = "owner = \"carol\"\npolicy = { kind = \"allow-all\"";
    ceremony.edit_manifest(carol, &carol.replace("kind = \"allow-all\"", approver));
    assert!(!review(&ceremony).contains("has an approver"));
    assert!(!ceremony.run_steps(3..4).contains("the approver"));

    // The new tree replaces the only signer with an approver.
    ceremony.add_member();
    assert!(review(&ceremony).contains("has an approver for `custody-2`."));
    ceremony.edit_manifest("[\"bob\", \"dave\"]", "[\"carol\", \"dave\"]");
    assert!(!review(&ceremony).contains("has an approver"));
    let output = ceremony.run_steps(3..4);
    assert_eq!(output.matches("enrollments.jsonl to the approver `approver`").count(), 1);
}

#[test]
fn invalid_manifest_creates_no_key() {
    let manifest = get_block("toml", 0);
    let ceremony = Ceremony::new(manifest);
    for (old_text, new_text, expected) in [
        ("w1.example", "alice.example", "its witness `witness-1` is on the same host"),
        ("w2.example", "W1.example", "both use"),
        ("w2.example.com", "..", "expected a host"),
        ("w2.example.com", "a/b", "invalid address"),
        ("hosts = [", "port = 65000, hosts = [", "port: expected 1 to 63535"),
        ("hosts = [\"carol.example.com\"]", "hosts = []", "expected at least 1 host"),
        ("[\"witness-1\", \"witness-2\"]", "[\"witness-9\"]", "`witness-9` is not in [witnesses]"),
        ("[\"witness-1\", \"witness-2\"]", "[]", "witnesses: expected at least 1"),
        ("\"witness-2\", \"witness-3\", ", "", "store.witnesses"),
        ("payments =", "bob =", "`bob` is both a signer and a client"),
        ("calls =", "cals =", "unknown field `cals`"),
        ("allow_counterparty", "allow_counterpart", "unknown field `allow_counterpart`"),
        ("kind = \"rules\"", "kind = \"allow-all\"", "signer `alice`: policy: unknown field"),
        (
            "allow_counterparty = true",
            "settings.nonces.reserve = 1",
            "settings: unknown field `reserve`",
        ),
        ("allow_counterparty = true", "settings.policy.frozen = false", "`policy` is generated"),
        ("\"alice\", \"compliance\"", "\"bob\", \"compliance\"", "signer `bob` appears twice"),
        (
            "\"alice\", host",
            "\"alice\", host",
            "--owner: expected one of alice, bob, carol, operator",
        ),
    ] {
        assert!(manifest.contains(old_text), "{old_text}");
        ceremony.run_script("stranger", "true");
        fs::write(
            ceremony.workspace.join("stranger/ceremony.toml"),
            manifest.replacen(old_text, new_text, 1),
        )
        .unwrap();
        ceremony.assert_refused("stranger", "", expected);
        assert_eq!(ceremony.run_script("stranger", "ls"), "ceremony.toml\n");
    }
}

#[test]
fn new_operator_gets_no_second_store() {
    let mut ceremony = Ceremony::new(get_block("toml", 0));
    ceremony.run_steps(0..4);
    let member = "owner = \"operator\"\nmembers = [{ id = 0, host = \"coordinator";
    let new_member = member.replace("operator", "successor").replace("coordinator", "successor");
    ceremony.edit_manifest(member, &new_member);
    ceremony.run_script("successor", get_block("sh", 0));
    let bundle = ceremony.workspace.read_file("operator/ceremony.bundle");
    ceremony.run_script("operator", "cp ../public/ceremony.toml ../public/*.request .");
    ceremony.assert_refused("operator", "", "custody.invitation has the audit key");
    assert_eq!(ceremony.workspace.read_file("operator/ceremony.bundle"), bundle);

    ceremony.run_script("operator", &format!("rm *.invitation\n{}", get_block("sh", 1)));
    ceremony.run_script("alice", "cp ../public/ceremony.toml ../public/ceremony.bundle .");
    ceremony.assert_refused("alice", "", "custody.invitation has the audit key");
}

#[test]
fn rebuilt_coordinator_and_rotated_witness_follow_the_manifest() {
    let mut ceremony = Ceremony::new(get_block("toml", 0));
    ceremony.run_steps(0..4);
    let witness = ceremony.get_directory("w3", "witness.witness-3");
    let coordinator = ceremony.get_directory("coordinator", "coordinator.coordinator");
    let read_pin = format!("sed -n 's/^pin = //p' {witness}/descriptor.toml | tr -d '\"\\n'");
    let stolen_pin = ceremony.run_script("bob", &read_pin);
    let script = format!(
        "nestsig certificate request --dir {witness} --new-key
        nestsig ca issue --dir ../operator/ca --name witness-3 --request {witness}/tls.csr --output new.crt
        nestsig certificate install --dir {witness} --certificate new.crt
        nestsig certificate revoke --dir {witness} --pin {stolen_pin}"
    );
    ceremony.run_script("bob", &script);
    let script = format!("nestsig audit create --dir auditor; cp auditor/audit.key {coordinator}/");
    ceremony.run_script("operator", &script);
    let audit_key =
        NodeDirectory::new(ceremony.workspace.join("operator/auditor")).read_audit_public_key();

    // The coordinator also moves to a clean host.
    ceremony.add_member();
    ceremony.edit_manifest("coordinator.example.com", "clean.example.com");
    let output = ceremony.run_steps(0..4);
    assert!(
        output.contains("has no record store") && !output.contains("Created the store"),
        "{output}"
    );
    let (pin, audit_key) = (ceremony.run_script("bob", &read_pin), audit_key.unwrap());
    for name in ["bob", "dave"] {
        let directory = ceremony.get_directory(name, &format!("signer.{name}"));
        let config =
            SignerConfig::load(&ceremony.workspace.join(&format!("bob/{directory}/config.toml")));
        let SignerConfig { witnesses, tls, enrollments, .. } = config.unwrap();
        assert_eq!(witnesses[0].pin.to_string(), pin);
        assert_eq!(tls.revoked_keys, [stolen_pin.parse().unwrap()]);
        let enrollments = read_enrollments(&enrollments).unwrap();
        assert!(enrollments.iter().all(|entry| entry.audit_public_key == audit_key));
    }
}
