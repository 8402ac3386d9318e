//! `nestsig psbt sign`, between a BDK watch-only wallet and Bitcoin Core's script interpreter.

use bdk_wallet::{KeychainKind, SignOptions, Wallet};
use bitcoin::hashes::Hash;
use bitcoin::{
    Amount, Network, OutPoint, Psbt, ScriptBuf, TapSighashType, Transaction, TxIn, TxOut, Txid,
    WPubkeyHash, absolute, consensus, transaction,
};
use nestsig_harness::Cluster;
use serde_json::Value;

use crate::approver::{bind_example_approver, set_approver};
use crate::support::{SMALL_TOPOLOGY, start_cluster};

const INPUT_SAT: u64 = 10_000;
const OTHER_KEY: &str = "79be667ef9dcbbac55a06295ce870b07029bfcdb2dce28d959f2815b16f81798";

/// Returns a wallet with one output on each of the first `output_count` channels.
fn create_wallet(cluster: &Cluster, descriptor: &str, output_count: usize) -> Wallet {
    let top_node = cluster.file().trees.as_ref().unwrap().get_top_node("main").unwrap();
    let parameters = Wallet::create_single(descriptor.replace("XPUB", &top_node.to_xpub()));
    let mut wallet = parameters.network(Network::Bitcoin).create_wallet_no_persist().unwrap();
    let outputs = (0..output_count).map(|_| TxOut {
        value: Amount::from_sat(INPUT_SAT),
        script_pubkey: wallet.reveal_next_address(KeychainKind::External).script_pubkey(),
    });
    let previous_output = OutPoint::new(Txid::from_byte_array([1; 32]), 0);
    let funding = Transaction {
        version: transaction::Version::TWO,
        lock_time: absolute::LockTime::ZERO,
        input: vec![TxIn { previous_output, ..TxIn::default() }],
        output: outputs.collect(),
    };
    wallet.apply_unconfirmed_txs([(funding, 1)]);
    wallet
}

fn build_sweep(wallet: &mut Wallet, fee_sat: u64) -> Psbt {
    let mut builder = wallet.build_tx();
    let recipient = ScriptBuf::new_p2wpkh(&WPubkeyHash::all_zeros());
    builder.drain_wallet().drain_to(recipient).fee_absolute(Amount::from_sat(fee_sat));
    builder.finish().unwrap()
}

async fn sign_file(
    cluster: &Cluster,
    contents: impl AsRef<[u8]>,
    options: &str,
) -> anyhow::Result<String> {
    let path = cluster.directory().join("unsigned.psbt");
    std::fs::write(&path, contents).unwrap();
    let command = format!("psbt sign {} --tree main --timeout-ms 30000 {options}", path.display());
    cluster.run_cli(&command.split_whitespace().collect::<Vec<_>>()).await
}

async fn assert_refused(cluster: &Cluster, psbt: &Psbt, expected_text: &str) {
    let error = sign_file(cluster, psbt.serialize(), "").await.unwrap_err();
    assert!(format!("{error:#}").contains(expected_text), "{error:#}");
}

async fn sign_and_extract(
    cluster: &Cluster,
    contents: impl AsRef<[u8]>,
    options: &str,
) -> Transaction {
    let output = sign_file(cluster, contents, &format!("--finalize --json {options}")).await;
    let output: Value = output.unwrap().parse().unwrap();
    consensus::encode::deserialize_hex(output["transaction"].as_str().unwrap()).unwrap()
}

fn count_valid_inputs(unsigned: &Psbt, transaction: &Transaction) -> usize {
    let outputs: Vec<_> = unsigned.iter_funding_utxos().map(Result::unwrap).collect();
    // Without the spent outputs, the library skips Taproot rules and accepts any witness.
    let utxos = outputs.iter().map(|output| bitcoinconsensus::Utxo {
        script_pubkey: output.script_pubkey.as_bytes().as_ptr(),
        script_pubkey_len: output.script_pubkey.len() as u32,
        value: output.value.to_sat() as i64,
    });
    let (utxos, bytes): (Vec<_>, _) = (utxos.collect(), consensus::serialize(transaction));
    let results = outputs.iter().enumerate().map(|(index, TxOut { script_pubkey, value })| {
        bitcoinconsensus::verify(
            script_pubkey.as_bytes(),
            value.to_sat(),
            &bytes,
            Some(&utxos),
            index,
        )
    });
    results.flatten().count()
}

#[tokio::test]
async fn wallet_spends_100_inputs_within_the_limit_of_the_example_approver() {
    let cluster = start_cluster(SMALL_TOPOLOGY, &[]).await;
    let (address, server) = bind_example_approver(&cluster, 150 * INPUT_SAT);
    tokio::spawn(server);
    set_approver(&cluster, address).await;

    // The approver gets the first as a summary, and the second as a PSBT.
    for input_count in [100, 30] {
        let mut wallet = create_wallet(&cluster, "tr(XPUB/*)", input_count);
        let unsigned = build_sweep(&mut wallet, 7_000);
        let output = sign_file(&cluster, unsigned.to_string(), "").await.unwrap();
        let mut signed: Psbt = output.trim().parse().unwrap();
        assert!(wallet.finalize_psbt(&mut signed, SignOptions::default()).unwrap());
        let mut transaction = signed.extract_tx().unwrap();
        assert_eq!(count_valid_inputs(&unsigned, &transaction), input_count);
        transaction.output[0].value = Amount::ZERO;
        assert_eq!(count_valid_inputs(&unsigned, &transaction), 0);

        assert_refused(&cluster, &build_sweep(&mut wallet, 7_001), "pair/carol: refused").await;
    }
}

#[tokio::test]
async fn key_path_is_signed_for_each_kind_of_output_and_encoding() {
    let cluster = start_cluster(SMALL_TOPOLOGY, &[]).await;
    for descriptor in ["tr(XPUB)", &format!("tr(XPUB/*,pk({OTHER_KEY}))")] {
        let unsigned = build_sweep(&mut create_wallet(&cluster, descriptor, 2), 500);
        let hex_text = hex::encode_upper(unsigned.serialize());
        for contents in
            [unsigned.serialize(), format!("\u{feff}{unsigned}\r\n").into(), hex_text.into()]
        {
            assert_eq!(
                count_valid_inputs(&unsigned, &sign_and_extract(&cluster, contents, "").await),
                2
            );
        }
    }
}

#[tokio::test]
async fn unusual_inputs_are_skipped_or_need_an_option() {
    let cluster = start_cluster(SMALL_TOPOLOGY, &[]).await;
    let mut psbt = build_sweep(&mut create_wallet(&cluster, "tr(XPUB/*)", 2), 500);
    psbt.inputs[0].tap_key_origins.clear();
    let signed: Psbt =
        sign_file(&cluster, psbt.serialize(), "").await.unwrap().trim().parse().unwrap();
    assert!(signed.inputs[0] == psbt.inputs[0] && signed.inputs[1].tap_key_sig.is_some());

    psbt.inputs[1].sighash_type = Some(TapSighashType::None.into());
    assert_refused(&cluster, &psbt, "input 1 asks for SIGHASH_NONE").await;
    let options = "--channel 0,1 --allow-sighash SIGHASH_NONE";
    assert_eq!(
        count_valid_inputs(&psbt, &sign_and_extract(&cluster, psbt.serialize(), options).await),
        2
    );

    psbt.inputs[0] = Default::default();
    assert_refused(&cluster, &psbt, "input 0: expected a witness_utxo").await;
    let foreign = build_sweep(&mut create_wallet(&cluster, "tr(XPUB/5/*)", 2), 500);
    assert_refused(&cluster, &foreign, "can spend none of the inputs").await;
}
