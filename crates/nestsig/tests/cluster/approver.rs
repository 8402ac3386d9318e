//! A signer that consults `nestsig-approver`.

use std::net::SocketAddr;
use std::sync::OnceLock;

use bitcoin::hashes::Hash;
use bitcoin::sighash::{Prevouts, SighashCache};
use bitcoin::{
    Address, Amount, Network, Psbt, ScriptBuf, TapSighashType, Transaction, TxIn, TxOut, absolute,
    transaction,
};
use nestsig_approver::{Config, bind_server, create_state};
use nestsig_client::{Client, SignRequest, Taproot};
use nestsig_config::{PolicyConfig, PolicyKind, SignerConfig, files};
use nestsig_harness::{Cluster, wait_until};
use nestsig_proto::v1::approver_server::{Approver, ApproverServer};
use nestsig_proto::v1::{ApproveRequest, ApproveResponse};
use tonic::{Request, Response, Status};

use crate::support::{
    SMALL_TOPOLOGY, assert_unavailable, build_request, reload_process, sign_and_verify,
    start_cluster,
};

fn create_output(key_byte: u8, value_sat: u64) -> TxOut {
    TxOut {
        value: Amount::from_sat(value_sat),
        script_pubkey: ScriptBuf::from_bytes([&[0x51, 32][..], &[key_byte; 32]].concat()),
    }
}

/// Returns a request to spend a 1,000,000 sat output, of which all but `spent_sat` is change.
pub(crate) fn build_spend(spent_sat: u64) -> SignRequest {
    let prevout = create_output(1, 1_000_000);
    let transaction = Transaction {
        version: transaction::Version::TWO,
        lock_time: absolute::LockTime::ZERO,
        input: vec![TxIn::default()],
        output: vec![create_output(2, spent_sat / 2), create_output(1, 1_000_000 - spent_sat)],
    };
    let sighash = SighashCache::new(&transaction)
        .taproot_key_spend_signature_hash(0, &Prevouts::All(&[&prevout]), TapSighashType::Default)
        .unwrap();
    let mut psbt = Psbt::from_unsigned_tx(transaction).unwrap();
    psbt.inputs[0].witness_utxo = Some(prevout);
    let message = sighash.to_byte_array().to_vec().into();
    SignRequest {
        message,
        policy_data: Some(psbt.serialize().into()),
        taproot: Some(Taproot::BIP86),
        ..build_request("main")
    }
}

async fn assert_refused_by_carol(client: &Client, request: SignRequest) {
    let error = client.sign(request).await.unwrap_err();
    let [culprit] = &error.culprits[..] else { panic!("expected one culprit: {error:?}") };
    assert_eq!(culprit.path, ["pair", "carol"]);
    assert_eq!(culprit.reason, "refused");
}

/// Returns the `[wallet]` that allows any destination up to `limit_sat`, with the change of [`build_spend`].
pub(crate) fn format_wallet_rules(limit_sat: u64) -> String {
    let change =
        Address::from_script(&create_output(1, 0).script_pubkey, Network::Bitcoin).unwrap();
    format!(
        "[wallet]\nallowed_destinations = ['*']\nchange = ['{change}']\ndaily_limit_sat = {limit_sat}\nmax_fee_rate = 200"
    )
}

/// Creates an approver for carol in the cluster's subdirectory `name`. It needs an identity from the
/// cluster's CA, and borrows alice's.
pub(crate) fn bind_approver(
    cluster: &Cluster,
    name: &str,
    rules: &str,
) -> (SocketAddr, impl Future<Output = Result<(), tonic::transport::Error>> + use<>) {
    let directory = cluster.directory().join(name);
    std::fs::create_dir_all(&directory).unwrap();
    for (signer, file) in [
        ("alice", "ca.crt"),
        ("alice", "tls.crt"),
        ("alice", "tls.key"),
        ("carol", "enrollments.jsonl"),
    ] {
        std::fs::copy(
            cluster.get_process(signer, 0).unwrap().data_dir.join(file),
            directory.join(file),
        )
        .unwrap();
    }
    let path = directory.join("approver.toml");
    std::fs::write(&path, format!("listen = '127.0.0.1:0'\nsigners = ['carol']\nenrollments = 'enrollments.jsonl'\n{rules}")).unwrap();
    let config = Config::load(&path).unwrap();
    create_state(&config.state_file).unwrap();
    bind_server(&config, nestsig_approver::Approver::open(&config).unwrap()).unwrap()
}

/// Every replica of carol uses it.
pub(crate) async fn set_approver(cluster: &Cluster, address: SocketAddr) {
    for process in cluster.file().processes.iter().filter(|process| process.name == "carol") {
        let config_path = process.data_dir.join("config.toml");
        let policy = PolicyConfig {
            name: "alice".parse().ok(),
            address: Some(address.into()),
            timeout_ms: Some(20_000),
            ..PolicyConfig::new(PolicyKind::Approver)
        };
        let config = SignerConfig { policy, ..SignerConfig::load(&config_path).unwrap() };
        files::replace_public_file(&config_path, files::encode_toml(&config).unwrap()).unwrap();
        assert!(reload_process(cluster, "carol", process.replica).await);
    }
}

async fn wait_for_log(cluster: &Cluster, text: &str) {
    let has_logged = || async { cluster.read_log("carol", 0).unwrap().contains(text) };
    wait_until("carol logs the reason", has_logged).await.unwrap();
}

async fn wait_for_approver_health(cluster: &Cluster, expected: f64) {
    let has_health = || async {
        cluster.read_metric("carol", 0, "nestsig_signer_approver_up", &[]).await.unwrap()
            == expected
    };
    wait_until("the approver's health is reported", has_health).await.unwrap();
}

#[tokio::test]
async fn approver_enforces_a_spending_limit_and_fails_closed() {
    let cluster = start_cluster(SMALL_TOPOLOGY, &[]).await;
    let client = cluster.connect_client().await.unwrap();
    let approver_runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
    let (address, server) = {
        let _guard = approver_runtime.enter();
        bind_approver(&cluster, "approver", &format_wallet_rules(50_000))
    };
    approver_runtime.spawn(server);

    set_approver(&cluster, address).await;
    assert_refused_by_carol(&client, SignRequest { policy_data: None, ..build_spend(1) }).await;
    wait_for_log(&cluster, "policy_data is not a binary PSBT").await;
    wait_for_approver_health(&cluster, 1.0).await;

    sign_and_verify(&client, &build_spend(30_000)).await;
    sign_and_verify(&client, &build_spend(30_000)).await;
    assert_refused_by_carol(&client, build_spend(20_001)).await;
    let understated =
        SignRequest { policy_data: build_spend(1).policy_data, ..build_spend(900_000) };
    assert_refused_by_carol(&client, understated).await;
    sign_and_verify(&client, &build_spend(20_000)).await;

    tokio::task::spawn_blocking(|| drop(approver_runtime)).await.unwrap();
    assert_unavailable(&client, build_spend(20_000), "pair/carol").await;
    wait_for_approver_health(&cluster, 0.0).await;
    let labels = [("rule", "approver_unavailable")];
    let refusal_count = cluster.read_metric("carol", 0, "nestsig_signer_refusals_total", &labels);
    assert!(refusal_count.await.unwrap() >= 1.0);
}

/// Approves its first message. It answers "copy" with the received `request_id`, and any other
/// message with its first response.
#[derive(Default)]
struct ReplayingApprover(OnceLock<ApproveRequest>);

#[tonic::async_trait]
impl Approver for ReplayingApprover {
    async fn approve(
        &self,
        request: Request<ApproveRequest>,
    ) -> Result<Response<ApproveResponse>, Status> {
        let (request, first) =
            (request.get_ref(), self.0.get_or_init(|| request.get_ref().clone()));
        let request_id = match &request.message {
            message if message == "copy" => request.request_id.clone(),
            message if *message == first.message => request.compute_request_id(),
            _ => first.compute_request_id(),
        };
        Ok(Response::new(ApproveResponse { is_approved: true, reason: String::new(), request_id }))
    }
}

#[tokio::test]
async fn replayed_or_copied_request_id_does_not_sign() {
    let cluster = start_cluster(SMALL_TOPOLOGY, &[]).await;
    let client = cluster.connect_client().await.unwrap();
    let config =
        SignerConfig::load(&cluster.get_process("alice", 0).unwrap().data_dir.join("config.toml"))
            .unwrap();
    let credentials = nestsig_host::settings::load_credentials(&config.node, &config.tls).unwrap();
    let listener = nestsig_tls::Listener::bind(([127, 0, 0, 1], 0).into(), &credentials).unwrap();
    let address = listener.get_local_address();
    let service = ApproverServer::new(ReplayingApprover::default());
    tokio::spawn(
        tonic::transport::Server::builder().serve_with_incoming(service, listener.into_stream()),
    );
    set_approver(&cluster, address).await;

    sign_and_verify(&client, &build_request("main")).await;
    assert_unavailable(&client, build_request("main"), "pair/carol").await;
    wait_for_log(&cluster, "got that of another request").await;
    let request = SignRequest { message: "copy".into(), ..build_request("main") };
    assert_unavailable(&client, request, "pair/carol").await;
    wait_for_log(&cluster, "an approver must compute it, not copy it").await;
}
