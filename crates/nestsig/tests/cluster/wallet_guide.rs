//! Runs the commands under "Wallets" in `docs/clients.md`, with BDK as the wallet.

use std::fs;

use bdk_wallet::KeychainKind::External;
use bdk_wallet::descriptor::policy::Condition;
use bdk_wallet::{SignOptions, Wallet};
use bitcoin::bip32::{DerivationPath, Xpriv, Xpub};
use bitcoin::hashes::Hash;
use bitcoin::secp256k1::Secp256k1;
use bitcoin::{Amount, NetworkKind, Psbt, ScriptBuf, Sequence, WPubkeyHash};
use nestsig_ceremony::Invitation;
use nestsig_config::{HexBytes, files};
use nestsig_harness::Cluster;

use crate::psbt::{build_sweep, count_valid_inputs, create_funded_wallet};
use crate::psbt_musig::{OtherParticipant, create_psbt_without_inputs};
use crate::support::{SMALL_TOPOLOGY, start_cluster};
use crate::workspace::Workspace;

const GUIDE: &str = include_str!("../../../../docs/clients.md");
const EXPORT: &str = "nestsig tree export --invitation custody.invitation";

struct Reader {
    cluster: Cluster,
    workspace: Workspace,
    /// The key of the recovery wallet, and of the other participant.
    xpriv: Xpriv,
    xpub: Xpub,
}

impl Reader {
    async fn start() -> Self {
        let topology = SMALL_TOPOLOGY.replace("main", "custody");
        let cluster = start_cluster(&topology, &["--allow-counterparty"]).await;
        let top_node = cluster.file().trees.as_ref().unwrap().get_top_node("custody").unwrap();
        let keys = top_node.child_keys().iter().map(|key| HexBytes(key.to_bytes()));
        let [tree, parent] = ["custody", "coordinator"].map(|name| name.parse().unwrap());
        let invitation = Invitation::new(tree, &parent, HexBytes([1; 32]), keys);
        let workspace = Workspace::new();
        fs::write(workspace.join("custody.invitation"), files::encode_toml(&invitation).unwrap())
            .unwrap();
        fs::write(workspace.join("cluster.json"), serde_json::to_vec(cluster.file()).unwrap())
            .unwrap();
        let xpriv = Xpriv::new_master(NetworkKind::Main, &[7; 32]).unwrap();
        Self { cluster, workspace, xpriv, xpub: Xpub::from_priv(&Secp256k1::new(), &xpriv) }
    }

    fn get_tree_xpub(&self) -> String {
        self.cluster.file().trees.as_ref().unwrap().get_top_node("custody").unwrap().to_xpub()
    }

    /// Runs one line of the first block after `heading`.
    fn run_command(&self, heading: &str, line_index: usize) -> String {
        let section = GUIDE.split_once(&format!("# {heading}\n")).unwrap().1;
        let line = section.split_once("```sh\n").unwrap().1.lines().nth(line_index).unwrap();
        self.run_script(line).unwrap()
    }

    fn run_script(&self, script: &str) -> anyhow::Result<String> {
        let script = format!("RECOVERY_XPUB={0} OTHER_XPUB={0}\n{script}", self.xpub);
        Ok(self.workspace.run_script(".", &script)?.trim().into())
    }

    fn sign_psbt(&self, heading: &str, [input_name, output_name]: [&str; 2], psbt: &Psbt) -> Psbt {
        fs::write(self.workspace.join(input_name), psbt.to_string()).unwrap();
        self.run_command(heading, 1);
        fs::read_to_string(self.workspace.join(output_name)).unwrap().trim().parse().unwrap()
    }

    fn assert_tree_spends(&self, wallet: &Wallet, unsigned: &Psbt) {
        let mut signed = self.sign_psbt("Wallets", ["unsigned.psbt", "signed.psbt"], unsigned);
        assert!(wallet.finalize_psbt(&mut signed, SignOptions::default()).unwrap());
        assert_eq!(
            count_valid_inputs(unsigned, &signed.extract_tx().unwrap()),
            unsigned.inputs.len()
        );
    }
}

/// Sweeps `wallet` by a branch with the relative lock time `csv`, which the key path lacks.
fn build_branch_sweep(wallet: &mut Wallet, csv: Option<Sequence>) -> Psbt {
    let mut builder = wallet.build_tx();
    builder.set_condition(Condition { csv, timelock: None });
    builder.drain_wallet().drain_to(ScriptBuf::new_p2wpkh(&WPubkeyHash::all_zeros()));
    builder.fee_absolute(Amount::from_sat(1_000));
    builder.finish().unwrap()
}

#[tokio::test]
async fn tree_spends_each_exported_descriptor() {
    let reader = Reader::start().await;
    let single_key = reader.run_script(&format!("{EXPORT} --channel 9")).unwrap();
    let range = reader.run_command("Wallets", 0);
    for descriptor in range.lines().step_by(33).chain([&*single_key]) {
        let mut wallet = create_funded_wallet(descriptor.into(), 3);
        let unsigned = build_sweep(&mut wallet, 1_000);
        reader.assert_tree_spends(&wallet, &unsigned);
    }
}

/// A wallet may take an extended key out of a descriptor, and derive any path or script from it.
#[tokio::test]
async fn export_prints_no_extended_key_of_the_tree() {
    let reader = Reader::start().await;
    let recovery = "--recovery-key $RECOVERY_XPUB'/0/*' --recovery-delay 10";
    let joint = "--channel 5 --counterparty-key $OTHER_XPUB'/0/*'";
    for format in ["", "--format key", "--format xpub", "--format descriptor"] {
        for options in ["", "--network signet", "--channel 5", "--channel 0-3", recovery, joint] {
            let script = format!("{EXPORT} {format} {options} 2>&1 || true");
            let output = reader.run_script(&script).unwrap().replace(&reader.xpub.to_string(), "");
            let mut words = output.split(|character: char| !character.is_alphanumeric());
            assert!(words.all(|word| word.parse::<Xpub>().is_err()), "{script}: {output}");
        }
    }
}

#[tokio::test]
async fn exported_range_has_the_addresses_of_the_ranged_descriptor() {
    let reader = Reader::start().await;
    let ranged_wallet = create_funded_wallet(format!("tr({}/*)", reader.get_tree_xpub()), 1);
    let range = reader.run_script(&format!("{EXPORT} --channel 7-9")).unwrap();
    let get_address = |wallet: &Wallet, index| wallet.peek_address(External, index).address;
    let addresses: Vec<_> =
        range.lines().map(|line| get_address(&create_funded_wallet(line.into(), 1), 0)).collect();
    assert_eq!(addresses, [7, 8, 9].map(|index| get_address(&ranged_wallet, index)));
}

#[tokio::test]
async fn recovery_key_spends_without_the_tree_only_after_the_delay() {
    let reader = Reader::start().await;
    let descriptor = reader.run_command("Recovery path", 0);
    let mut wallet = create_funded_wallet(descriptor, 3);
    let mut block = bitcoin::constants::genesis_block(bitcoin::Network::Bitcoin);
    block.header.prev_blockhash = block.block_hash();
    block.txdata = wallet.transactions().map(|entry| (*entry.tx_node.tx).clone()).collect();
    wallet.apply_block(&block, 1).unwrap();
    let unsigned = build_branch_sweep(&mut wallet, None);
    reader.assert_tree_spends(&wallet, &unsigned);

    let Reader { cluster, xpriv, .. } = reader;
    drop(cluster);
    let unsigned = build_branch_sweep(&mut wallet, Some(Sequence::from_height(52_560)));
    for (age_blocks, expected_count) in [(52_560, 3), (52_559, 0)] {
        let mut psbt = unsigned.clone();
        assert_eq!(psbt.unsigned_tx.input[0].sequence, Sequence::from_height(52_560));
        for input in &mut psbt.unsigned_tx.input {
            input.sequence = Sequence::from_height(age_blocks);
        }
        psbt.sign(&xpriv, &Secp256k1::new()).unwrap();
        // A finalizer would refuse the early spend, which must reach the script interpreter.
        let mut transaction = psbt.unsigned_tx.clone();
        for (transaction_input, input) in transaction.input.iter_mut().zip(&psbt.inputs) {
            let (control_block, (script, _)) = input.tap_scripts.first_key_value().unwrap();
            let signature = input.tap_script_sigs.values().next().unwrap();
            transaction_input.witness =
                vec![signature.to_vec(), script.to_bytes(), control_block.serialize()].into();
        }
        assert_eq!(count_valid_inputs(&psbt, &transaction), expected_count);
        let options = SignOptions {
            assume_height: Some(1 + u32::from(age_blocks)),
            ..SignOptions::default()
        };
        assert_eq!(wallet.finalize_psbt(&mut psbt, options).unwrap(), expected_count > 0);
        assert_eq!(count_valid_inputs(&unsigned, &psbt.extract_tx().unwrap()), expected_count);
    }
}

#[tokio::test]
async fn joint_wallet_spends_without_a_channel_option() {
    let reader = Reader::start().await;
    let descriptor = reader.run_command("Joint wallets", 0);
    let (origin, rest) = descriptor.strip_prefix("tr(musig([").unwrap().split_once(']').unwrap();
    let (funding_key, rest) = rest.split_once(',').unwrap();
    assert!(rest.starts_with(&format!("{}/0/*))#", reader.xpub)), "{descriptor}");
    let (fingerprint, path) = origin.split_once('/').unwrap();

    let mut psbt = create_psbt_without_inputs();
    let mut others = ["0/0", "0/1"].map(|path| {
        let key =
            reader.xpriv.derive_priv(&Secp256k1::new(), &path.parse::<DerivationPath>().unwrap());
        let secret_key = key.unwrap().private_key.secret_bytes();
        OtherParticipant::add_input(&mut psbt, funding_key.parse().unwrap(), secret_key, None)
    });
    for input in &mut psbt.inputs {
        let source = (fingerprint.parse().unwrap(), path.parse().unwrap());
        input.tap_key_origins.insert(funding_key[2..].parse().unwrap(), (Vec::new(), source));
    }
    let sign_psbt =
        |psbt: &Psbt| reader.sign_psbt("Joint wallets", ["joint.psbt", "joint-signed.psbt"], psbt);
    others.iter_mut().for_each(|other| other.add_nonce(&mut psbt));
    psbt = sign_psbt(&psbt);
    others.iter_mut().for_each(|other| other.add_signature(&mut psbt));
    psbt = sign_psbt(&psbt);
    let mut transaction = psbt.unsigned_tx.clone();
    for (transaction_input, input) in transaction.input.iter_mut().zip(&psbt.inputs) {
        transaction_input.witness = bitcoin::Witness::p2tr_key_spend(&input.tap_key_sig.unwrap());
    }
    assert_eq!(count_valid_inputs(&psbt, &transaction), 2);
}

#[tokio::test]
async fn export_refuses_keys_that_would_lock_funds() {
    let reader = Reader::start().await;
    let tree_xpub = reader.get_tree_xpub();
    let (xpriv, x_only_key) = (reader.xpriv, reader.xpub.to_x_only_pub());
    let recovery = "--recovery-delay 10 --recovery-key";
    for (options, expected) in [
        (format!("{recovery} {tree_xpub}/7"), "--recovery-key: expected another owner's key"),
        (format!("{recovery} {xpriv}/0"), "expected a public key, got a secret key"),
        (format!("{recovery} $RECOVERY_XPUB/0h"), "expected no hardened step"),
        (format!("{recovery} $RECOVERY_XPUB --network signet"), "kind Test, got Main"),
        (format!("{recovery} $RECOVERY_XPUB --format key"), "require --format descriptor"),
        (format!("{recovery} '{x_only_key})'"), "expected a BIP-380 key expression"),
        ("--recovery-key $RECOVERY_XPUB --recovery-delay 0".into(), "--recovery-delay"),
        ("--recovery-key $RECOVERY_XPUB --recovery-delay 65536".into(), "--recovery-delay"),
        (format!("--channel 5 --counterparty-key {x_only_key}"), "got an x-only key"),
        ("--counterparty-key $OTHER_XPUB".into(), "--channel"),
        ("--format descriptor".into(), "requires --channel"),
        ("--channel 3-2".into(), "expected FIRST <= LAST"),
        ("--channel 0-100000".into(), "at most 100000 channels"),
        ("--channel 2147483647-2147483648".into(), "2147483648"),
        (
            format!(
                "--channel 5 --counterparty-key $OTHER_XPUB'/<0;1>' {recovery} $OTHER_XPUB'/<2;3;4>'"
            ),
            "expected equally many paths",
        ),
    ] {
        let output =
            reader.run_script(&format!("{EXPORT} {options} 2>&1 || echo refused")).unwrap();
        assert!(output.contains(expected) && output.ends_with("refused"), "{options}: {output}");
        assert!(!output.contains("xprv"), "{output}");
    }
}
