//! `nestsig psbt sign`, between a BDK watch-only wallet and Bitcoin Core's script interpreter.

use bdk_wallet::{KeychainKind, SignOptions, Wallet};
use bitcoin::base64::prelude::{BASE64_STANDARD, Engine};
use bitcoin::hashes::Hash;
use bitcoin::{
    Amount, Network, OutPoint, Psbt, ScriptBuf, TapSighashType, Transaction, TxIn, TxOut, Txid,
    WPubkeyHash, absolute, consensus, transaction,
};
use nestsig_harness::Cluster;
use serde_json::Value;

use crate::approver::{bind_approver, format_wallet_rules, set_approver};
use crate::support::{SMALL_TOPOLOGY, reload_process, replace_text, start_cluster};

const INPUT_SAT: u64 = 10_000;
const OTHER_KEY: &str = "79be667ef9dcbbac55a06295ce870b07029bfcdb2dce28d959f2815b16f81798";

/// Returns a wallet with one output on each of the first `output_count` channels.
fn create_wallet(cluster: &Cluster, descriptor: &str, output_count: usize) -> Wallet {
    let top_node = cluster.file().trees.as_ref().unwrap().get_top_node("main").unwrap();
    create_funded_wallet(descriptor.replace("XPUB", &top_node.to_xpub()), output_count)
}

pub(crate) fn create_funded_wallet(descriptor: String, output_count: usize) -> Wallet {
    let parameters = Wallet::create_single(descriptor);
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

pub(crate) fn build_sweep(wallet: &mut Wallet, fee_sat: u64) -> Psbt {
    let mut builder = wallet.build_tx();
    let recipient = ScriptBuf::new_p2wpkh(&WPubkeyHash::all_zeros());
    builder.drain_wallet().drain_to(recipient).fee_absolute(Amount::from_sat(fee_sat));
    builder.finish().unwrap()
}

pub(crate) async fn sign_file(
    cluster: &Cluster,
    contents: impl AsRef<[u8]>,
    options: &str,
) -> anyhow::Result<String> {
    let path = cluster.directory().join("unsigned.psbt");
    std::fs::write(&path, contents).unwrap();
    let command = format!("psbt sign {} --tree main --timeout-ms 30000 {options}", path.display());
    cluster.run_cli(&command.split_whitespace().collect::<Vec<_>>()).await
}

pub(crate) async fn assert_refused(cluster: &Cluster, psbt: &Psbt, expected_text: &str) {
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

pub(crate) fn count_valid_inputs(unsigned: &Psbt, transaction: &Transaction) -> usize {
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
async fn wallet_spends_100_inputs_within_the_limit_of_the_approver() {
    let cluster = start_cluster(SMALL_TOPOLOGY, &[]).await;
    let (address, server) =
        bind_approver(&cluster, "approver", &format_wallet_rules(150 * INPUT_SAT));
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
async fn output_replaces_a_psbt_but_no_key() {
    let cluster = start_cluster(SMALL_TOPOLOGY, &[]).await;
    let unsigned = build_sweep(&mut create_wallet(&cluster, "tr(XPUB/*)", 1), 500).to_string();
    let key_path = cluster.get_process("alice", 0).unwrap().data_dir.join("signer.key.age");
    for (path, is_psbt) in [(key_path, false), (cluster.directory().join("unsigned.psbt"), true)] {
        let result = sign_file(&cluster, &unsigned, &format!("--output {}", path.display())).await;
        assert_eq!(result.is_ok(), is_psbt, "{result:?}");
        assert_eq!(std::fs::read(path).unwrap().starts_with(b"psbt"), is_psbt);
    }
}

#[tokio::test]
async fn unusual_inputs_are_skipped_or_need_an_option() {
    let cluster = start_cluster(SMALL_TOPOLOGY, &[]).await;
    let mut wallet = create_wallet(&cluster, "tr(XPUB/*)", 2);
    let funding = wallet.transactions().next().map(|entry| Transaction::clone(&entry.tx_node.tx));
    let mut psbt = build_sweep(&mut wallet, 500);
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

    psbt.inputs[1].non_witness_utxo = funding;
    psbt.inputs[1].witness_utxo.as_mut().unwrap().value = Amount::ONE_SAT;
    assert_refused(&cluster, &psbt, "input 1: witness_utxo: expected").await;
    psbt.inputs[0] = Default::default();
    assert_refused(&cluster, &psbt, "input 0: expected a witness_utxo").await;
    let foreign = build_sweep(&mut create_wallet(&cluster, "tr(XPUB/5/*)", 2), 500);
    assert_refused(&cluster, &foreign, "input 0: XPUB/5/").await;
    let script = format!("tr({OTHER_KEY},pk(XPUB/*))");
    let script_path = build_sweep(&mut create_wallet(&cluster, &script, 1), 500);
    assert_refused(&cluster, &script_path, "input 0: a key of the tree in a script path").await;
    let unrelated = build_sweep(&mut create_wallet(&cluster, &format!("tr({OTHER_KEY})"), 1), 500);
    let error = sign_file(&cluster, unrelated.serialize(), "--channel 7").await.unwrap_err();
    let message = format!("{error:#}");
    assert!(
        message.contains("of the channels [7]") && !message.contains("or --channel"),
        "{message}"
    );
}

#[tokio::test]
async fn more_inputs_than_two_rate_limits_allow_are_signed() {
    let cluster = start_cluster(SMALL_TOPOLOGY, &[]).await;
    for name in ["alice", "bob"] {
        let config_path = cluster.get_process(name, 0).unwrap().data_dir.join("config.toml");
        replace_text(&config_path, "\"allow-all\"", "'rules'\nmax_signatures_per_second = 20");
        assert!(reload_process(&cluster, name, 0).await);
    }
    let unsigned = build_sweep(&mut create_wallet(&cluster, "tr(XPUB/*)", 90), 7_000);
    let path = cluster.directory().join("unsigned.psbt");
    std::fs::write(&path, unsigned.serialize()).unwrap();
    let arguments = ["psbt", "sign", path.to_str().unwrap(), "--tree", "main", "--finalize"];
    let signed: Psbt = cluster.run_cli(&arguments).await.unwrap().trim().parse().unwrap();
    assert_eq!(count_valid_inputs(&unsigned, &signed.extract_tx().unwrap()), 90);
}

fn encode_map(fields: &[(u8, Vec<u8>)]) -> Vec<u8> {
    let encode_field =
        |(key, value): &(u8, Vec<u8>)| [vec![1, *key], consensus::serialize(value)].concat();
    fields.iter().flat_map(encode_field).chain([0]).collect()
}

/// Returns `psbt` in version 2, without sequences, and with `lock_times` as further input fields.
fn encode_version_2(psbt: &Psbt, lock_times: [&[(u8, u32)]; 2]) -> Vec<u8> {
    let transaction = &psbt.unsigned_tx;
    let global = encode_map(&[
        (0x02, consensus::serialize(&transaction.version)),
        (0x03, consensus::serialize(&7_u32)),
        (0x04, vec![2]),
        (0x05, vec![transaction.output.len() as u8]),
        (0x06, vec![0b11]),
        (0xfb, consensus::serialize(&2_u32)),
    ]);
    let inputs = (0..2).flat_map(|index| {
        let OutPoint { txid, vout } = transaction.input[index].previous_output;
        let mut fields = vec![
            (0x01, consensus::serialize(psbt.inputs[index].witness_utxo.as_ref().unwrap())),
            (0x0e, consensus::serialize(&txid)),
            (0x0f, consensus::serialize(&vout)),
        ];
        fields.extend(
            lock_times[index].iter().map(|(key, value)| (*key, consensus::serialize(value))),
        );
        encode_map(&fields)
    });
    let outputs = transaction.output.iter().flat_map(|TxOut { value, script_pubkey }| {
        encode_map(&[(0x03, consensus::serialize(value)), (0x04, script_pubkey.to_bytes())])
    });
    b"psbt\xff".iter().copied().chain(global).chain(inputs).chain(outputs).collect()
}

#[tokio::test]
async fn version_2_is_signed_with_the_lock_time_and_defaults_of_bip_370() {
    const TIME: u32 = 600_000_000;
    let cluster = start_cluster(SMALL_TOPOLOGY, &[]).await;
    let mut psbt = build_sweep(&mut create_wallet(&cluster, "tr(XPUB/*)", 2), 500);
    psbt.unsigned_tx.input.iter_mut().for_each(|input| input.sequence = bitcoin::Sequence::MAX);
    psbt.unsigned_tx
        .output
        .push(TxOut { value: Amount::ZERO, script_pubkey: ScriptBuf::new_op_return([1]) });
    let (height, time, both) =
        (&[(0x12, 20)][..], &[(0x11, TIME)][..], &[(0x11, TIME + 1), (0x12, 10)][..]);
    for (lock_times, expected) in
        [([&[][..], &[]], 7), ([both, &[]], 10), ([both, height], 20), ([time, both], TIME + 1)]
    {
        let transaction =
            sign_and_extract(&cluster, encode_version_2(&psbt, lock_times), "--channel 0,1").await;
        psbt.unsigned_tx.lock_time = absolute::LockTime::from_consensus(expected);
        assert_eq!(transaction.compute_txid(), psbt.unsigned_tx.compute_txid());
        assert_eq!(count_valid_inputs(&psbt, &transaction), 2);
    }
    let error = sign_file(&cluster, encode_version_2(&psbt, [height, time]), "").await.unwrap_err();
    assert!(error.to_string().contains("both a height and a time"), "{error}");

    // The result has version 2, allows no modification, and is accepted again.
    let signed =
        sign_file(&cluster, encode_version_2(&psbt, [height; 2]), "--channel 0 --finalize")
            .await
            .unwrap();
    let global_end = b"\x01\x06\x01\0\x01\xfb\x04\x02\0\0\0\0";
    assert!(
        BASE64_STANDARD.decode(signed.trim()).unwrap().windows(12).any(|bytes| bytes == global_end)
    );
    assert_eq!(
        count_valid_inputs(&psbt, &sign_and_extract(&cluster, signed, "--channel 1").await),
        2
    );
}
