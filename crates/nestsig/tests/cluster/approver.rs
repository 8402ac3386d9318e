//! A signer that consults the example approver.

use bitcoin::hashes::Hash;
use bitcoin::sighash::{Prevouts, SighashCache};
use bitcoin::{
    Amount, Psbt, ScriptBuf, TapSighashType, Transaction, TxIn, TxOut, absolute, transaction,
};
use clap::Parser;
use nestsig_client::{Client, SignRequest};
use nestsig_config::{PolicyConfig, SignerConfig, files};
use nestsig_example_approver::{Arguments, bind_server};
use nestsig_harness::wait_until;
use nix::sys::signal::Signal;

use crate::support::{SMALL_TOPOLOGY, build_request, sign_and_verify, start_cluster};

/// Returns a request to spend a 1,000,000 sat output, of which all but `spent_sat` is change.
fn build_spend(spent_sat: u64) -> SignRequest {
    let create_output = |key_byte: u8, value_sat| TxOut {
        value: Amount::from_sat(value_sat),
        script_pubkey: ScriptBuf::from_bytes([&[0x51, 32][..], &[key_byte; 32]].concat()),
    };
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
    SignRequest { message, policy_data: Some(psbt.serialize().into()), ..build_request("main") }
}

async fn assert_refused_by_carol(client: &Client, request: SignRequest) {
    let error = client.sign(request).await.unwrap_err();
    let [culprit] = &error.culprits[..] else { panic!("expected one culprit: {error:?}") };
    assert_eq!(culprit.path, ["pair", "carol"]);
    assert_eq!(culprit.reason, "refused");
}

#[tokio::test]
async fn approver_enforces_a_spending_limit_and_fails_closed() {
    let cluster = start_cluster(SMALL_TOPOLOGY, &[]).await;
    let client = cluster.connect_client().await.unwrap();
    // The approver needs an identity from the cluster's CA, and borrows alice's.
    let tls_directory = cluster.get_process("alice", 0).unwrap().data_dir.to_str().unwrap();
    let options = "approver --listen 127.0.0.1:0 --signer carol --daily-limit-sat 50000 --tls-dir";
    let arguments = Arguments::parse_from(options.split(' ').chain([tls_directory]));
    let approver_runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
    let (address, server) =
        approver_runtime.spawn(async { bind_server(arguments).unwrap() }).await.unwrap();
    approver_runtime.spawn(server);

    let config_path = cluster.get_process("carol", 0).unwrap().data_dir.join("config.toml");
    let policy = PolicyConfig::Approver {
        name: "alice".parse().unwrap(),
        address: address.into(),
        timeout_ms: 20_000,
    };
    let config = SignerConfig { policy, ..SignerConfig::load(&config_path).unwrap() };
    files::replace_public_file(&config_path, files::encode_toml(&config).unwrap()).unwrap();
    cluster.send_signal("carol", 0, Signal::SIGHUP).unwrap();
    let is_refused = || async { client.sign(build_request("main")).await.is_err() };
    wait_until("carol consults the approver", is_refused).await.unwrap();
    assert!(cluster.read_log("carol", 0).unwrap().contains("policy_data is not a binary PSBT"));

    sign_and_verify(&client, &build_spend(30_000)).await;
    sign_and_verify(&client, &build_spend(30_000)).await;
    assert_refused_by_carol(&client, build_spend(20_001)).await;
    let understated =
        SignRequest { policy_data: build_spend(1).policy_data, ..build_spend(900_000) };
    assert_refused_by_carol(&client, understated).await;
    sign_and_verify(&client, &build_spend(20_000)).await;

    tokio::task::spawn_blocking(|| drop(approver_runtime)).await.unwrap();
    assert_refused_by_carol(&client, build_spend(20_000)).await;
    let labels = [("rule", "approver_unavailable")];
    assert_eq!(
        cluster.read_metric("carol", 0, "nestsig_signer_refusals_total", &labels).await.unwrap(),
        1.0
    );
}
