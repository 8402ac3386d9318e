//! Follows `docs/deployment.md`, with one directory and one loopback address per owner.

use std::collections::HashMap;
use std::fs;

use nestsig_client::{Client, ClusterFile};
use nestsig_harness::{fetch_text, wait_until};
use nestsig_tls::{CredentialFiles, Credentials, Target};
use tokio::sync::oneshot;

use crate::support::{SMALL_TOPOLOGY, build_request, sign_and_verify, wait_until_signing};
use crate::workspace::{Workspace, allocate_host};

pub(crate) const GUIDE: &str = include_str!("../../../../docs/deployment.md");

pub(crate) struct Deployment {
    pub(crate) workspace: Workspace,
    pub(crate) hosts: HashMap<&'static str, String>,
}

impl Deployment {
    pub(crate) fn new() -> Self {
        let workspace = Workspace::new();
        fs::create_dir(workspace.join("public")).unwrap();
        Self { workspace, hosts: HashMap::new() }
    }

    pub(crate) fn run_section(&mut self, heading: &str) -> String {
        self.run_blocks(GUIDE, heading)
    }

    /// Runs each block of a section of `page` for each of its owners, and returns the output.
    pub(crate) fn run_blocks(&mut self, page: &'static str, heading: &str) -> String {
        self.run_scripts(page, heading, str::to_owned)
    }

    /// Also repeats each block at once.
    pub(crate) fn run_blocks_twice(&mut self, page: &'static str, heading: &str) -> String {
        self.run_scripts(page, heading, |script| format!("{script}{}", ignore_errors(script)))
    }

    /// Runs a section that has already run. Its blocks may fail.
    pub(crate) fn repeat_blocks(&mut self, page: &'static str, heading: &str) {
        self.run_scripts(page, heading, ignore_errors);
    }

    fn run_scripts(
        &mut self,
        page: &'static str,
        heading: &str,
        build_script: fn(&str) -> String,
    ) -> String {
        let section = page.split("\n## ").find(|section| section.starts_with(heading)).unwrap();
        let mut output = String::new();
        for block in section.split("```").filter_map(|block| block.strip_prefix("sh\n# Owners: ")) {
            let (owners, script) = block.split_once('\n').unwrap();
            assert!(!script.replace("../public", "").contains(".."), "private path in {script}");
            let script = build_script(script);
            for owner in owners.split(' ') {
                let host = self.hosts.entry(owner).or_insert_with(allocate_host);
                let script = format!(
                    "OWNER={owner} HOST={host}; export no_proxy=$HOST NESTSIG_TEST_CLUSTER=true\n{script}"
                );
                output += &self.workspace.run_script(owner, &script).unwrap();
            }
        }
        output
    }

    async fn rotate_certificate_under_load(&mut self, client: Client) {
        let (stop_sender, mut stop_receiver) = oneshot::channel();
        let load = tokio::spawn(async move {
            let mut session_count = 0;
            while session_count < 20 || stop_receiver.try_recv().is_err() {
                sign_and_verify(&client, &build_request("custody")).await;
                session_count += 1;
            }
        });
        let certificate_path = self.workspace.join("alice/signer/tls.crt");
        let old_pin = nestsig_tls::read_identity(&certificate_path).unwrap().pin;
        self.run_blocks_twice(GUIDE, "Rotate a certificate");
        let new_pin = nestsig_tls::read_identity(&certificate_path).unwrap().pin;
        assert_ne!(new_pin, old_pin);

        let [ca, certificate, key] = ["ca.crt", "tls.crt", "tls.key"]
            .map(|name| self.workspace.join("operator/client").join(name));
        let credentials = Credentials::load(&CredentialFiles { ca, certificate, key }).unwrap();
        let target =
            Target::for_node("alice", &format!("{}:7101", self.hosts["alice"])).with_pin(new_pin);
        let has_new_key = || async { nestsig_tls::connect(&credentials, &target).await.is_ok() };
        wait_until("the signer presents its new certificate", has_new_key).await.unwrap();
        stop_sender.send(()).unwrap();
        load.await.unwrap();
    }
}

/// A shell into which a block is pasted continues after an error.
fn ignore_errors(script: &str) -> String {
    format!("set +e\n{script}true")
}

pub(crate) async fn connect_client(workspace: &Workspace, cluster_path: &str) -> Client {
    let cluster = ClusterFile::load(workspace.join(cluster_path)).unwrap();
    for process in &cluster.processes {
        let url = process.metrics_url.replace("/metrics", "/ready");
        wait_until("the process is ready", || async { fetch_text(&url).await.is_ok() })
            .await
            .unwrap();
    }
    Client::connect(&cluster).await.unwrap()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn owners_sign_rotate_and_add_a_tree_and_a_replica() {
    let mut deployment = Deployment::new();
    assert!(deployment.run_blocks_twice(GUIDE, "The ceremony").contains("\ntr(["));
    let client = connect_client(&deployment.workspace, "operator/client/cluster.json").await;
    let session = sign_and_verify(&client, &build_request("custody")).await;
    let tree_key = deployment.workspace.read_file("public/custody.hex");
    assert_eq!(hex::encode(&session.public_key).as_bytes(), &tree_key[2..66]);

    deployment.rotate_certificate_under_load(client.clone()).await;

    deployment.run_blocks_twice(GUIDE, "Add a tree");
    let client = connect_client(&deployment.workspace, "operator/client/cluster.json").await;
    wait_until_signing(&client, "treasury").await;
    sign_and_verify(&client, &build_request("treasury")).await;

    deployment.run_blocks_twice(GUIDE, "Add a replica");
    deployment.run_blocks(GUIDE, "Add a replica");
    let script = "grep -rlF -- \"$(sed -n 3p signer/tls.key)\" .";
    assert_eq!(deployment.workspace.run_script("bob", script).unwrap(), "./signer/tls.key\n");
    deployment
        .workspace
        .run_script("bob", "kill -KILL $(cat signer.pid ../bob-witness/witness.pid)")
        .unwrap();
    sign_and_verify(&client, &build_request("treasury")).await;

    share_reservations(&mut deployment).await;

    for entry in fs::read_dir(deployment.workspace.join("public")).unwrap() {
        let text = fs::read_to_string(entry.unwrap().path()).unwrap();
        assert!(!text.contains("PRIVATE KEY") && !text.contains("AGE-SECRET-KEY"));
    }
}

/// Adds a third replica of `bob` with the blocks for the second, and waits for their table.
async fn share_reservations(deployment: &mut Deployment) {
    let third_replica = GUIDE.replace("-2", "-3").replace("111", "121").leak();
    deployment.run_blocks(third_replica, "Add a replica");
    deployment.run_blocks_twice(GUIDE, "Share reservations");
    deployment.workspace.run_script("bob-witness", "nestsig process start witness").unwrap();
    let script = "nestsig process restart signer signer-2 signer-3";
    deployment.workspace.run_script("bob", script).unwrap();
    for port in [9101, 9111, 9121] {
        let url = format!("http://{}:{port}/metrics", deployment.hosts["bob"]);
        let has_table = || async {
            let text = fetch_text(&url).await.unwrap_or_default();
            text.contains("nestsig_signer_table_members{node=\"bob\"} 3")
        };
        wait_until("the replicas share a table", has_table).await.unwrap();
    }
}

#[test]
fn layout_gives_a_host_to_one_replica_of_a_table() {
    for host_count in [3, 4, 5, 7, 12] {
        let workspace = Workspace::new();
        fs::write(workspace.join("topology.toml"), SMALL_TOPOLOGY).unwrap();
        let hosts = Vec::from_iter((0..host_count).map(|index| format!("h{index}"))).join(",");
        let script = format!(
            "nestsig dev layout --topology topology.toml --output-dir layout --hosts {hosts} \
             --signer-replicas 3 --allow-counterparty"
        );
        let assignment = workspace.run_script(".", &script).unwrap();
        let rows = Vec::from_iter(assignment.lines().map(|line| Vec::from_iter(line.split('\t'))));
        let mut replicas = HashMap::new();
        for row in rows.iter().filter(|row| row.get(1) == Some(&"signer")) {
            let [host, _, name, replica] = row[..] else { panic!("unexpected {row:?}") };
            let path = format!("layout/hosts/{host}/signer/{name}.{replica}/config.toml");
            let config = nestsig_config::SignerConfig::load(&workspace.join(&path)).unwrap();
            let witness_host = config.witnesses[0].address.get_host();
            if host_count % 3 == 0 {
                let get_site = |host: &str| host[1..].parse::<usize>().unwrap() % 3;
                assert_eq!(get_site(host), get_site(&witness_host), "{path}");
            }
            for host in [host.to_owned(), witness_host] {
                assert_eq!(*replicas.entry((name, host)).or_insert(replica), replica, "{path}");
            }
        }
        assert!(replicas.len() >= 9);
    }
}

#[tokio::test]
async fn layout_signs_after_its_directories_have_moved() {
    let workspace = Workspace::new();
    fs::write(workspace.join("topology.toml"), SMALL_TOPOLOGY).unwrap();
    let (first, second) = (allocate_host(), allocate_host());
    let script = format!(
        "nestsig dev layout --topology topology.toml --output-dir layout --hosts {first},{second} --signer-replicas 2
        mv layout/hosts/{first} 'host one'; mv layout/hosts/{second} host-two; mv layout/client .
        rm -r layout
        'host one'/start.sh; host-two/start.sh"
    );
    let assignment = workspace.run_script(".", &script).unwrap();
    assert!(
        assignment.contains(&format!("{first}\tsigner\talice\t0\n{second}\tsigner\talice\t1\n"))
    );
    let client = connect_client(&workspace, "client/cluster.json").await;
    sign_and_verify(&client, &build_request("main")).await;

    let pid = workspace.read_file("host-two/signer/alice.1/process.pid");
    workspace.run_script(".", "host-two/start.sh").unwrap();
    assert_eq!(workspace.read_file("host-two/signer/alice.1/process.pid"), pid);
}
