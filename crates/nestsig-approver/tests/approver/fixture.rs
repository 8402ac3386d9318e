//! An approver in a temporary directory, and transactions for it.

use std::fs;
use std::path::PathBuf;
use std::sync::Arc;

use bitcoin::hashes::{Hash, sha256};
use bitcoin::sighash::{Prevouts, SighashCache};
use bitcoin::{
    Address, Amount, Network, OutPoint, Psbt, ScriptBuf, TapSighashType, Transaction, TxIn, TxOut,
    Txid, absolute, consensus, transaction,
};
use nestsig_approver::{Approver, Config, create_state, read_usage};
use nestsig_bolt::{Close, DescribedTransaction, Splice};
use nestsig_musig::{KeySelector, Taproot};
use nestsig_proto::v1::{self, ApproveRequest};
use serde_json::Value;
use tempfile::TempDir;

use crate::requests::{Channel, create_party, create_tree, encode_enrollment, format_basepoints};

/// The x-only keys of the scripts that the configuration lists, and of one that it does not.
pub(crate) const EXCHANGE: [u8; 32] = [1; 32];
pub(crate) const COLD_STORAGE: [u8; 32] = [2; 32];
pub(crate) const THIEF: [u8; 32] = [3; 32];
pub(crate) const CHANNEL_LIMIT_SAT: u64 = 100_000;

pub(crate) fn create_output(key: [u8; 32], amount_sat: u64) -> TxOut {
    let script_pubkey = ScriptBuf::from_bytes([&[0x51, 32][..], &key].concat());
    TxOut { value: Amount::from_sat(amount_sat), script_pubkey }
}

pub(crate) fn format_address(key: [u8; 32]) -> String {
    Address::from_script(&create_output(key, 0).script_pubkey, Network::Bitcoin)
        .unwrap()
        .to_string()
}

pub(crate) fn derive_wallet_key(tree: &str, channel: u32) -> [u8; 32] {
    let selector =
        KeySelector { channel: Some(channel), taproot: Some(Taproot::Bip86), counterparty: None };
    create_tree(tree).derive_key(&selector).unwrap().to_x_only_bytes()
}

/// Returns an output of the wallet's address 0, in a transaction that `label` identifies.
pub(crate) fn create_wallet_input(label: &str, amount_sat: u64) -> (OutPoint, TxOut) {
    let txid = Txid::from_byte_array(sha256::Hash::hash(label.as_bytes()).to_byte_array());
    (OutPoint::new(txid, 0), create_output(derive_wallet_key("main", 0), amount_sat))
}

pub(crate) fn create_psbt(inputs: Vec<(OutPoint, TxOut)>, outputs: Vec<TxOut>) -> Psbt {
    let input = inputs.iter().map(|input| TxIn { previous_output: input.0, ..TxIn::default() });
    let (version, lock_time) = (transaction::Version::TWO, absolute::LockTime::ZERO);
    let transaction = Transaction { version, lock_time, input: input.collect(), output: outputs };
    let mut psbt = Psbt::from_unsigned_tx(transaction).unwrap();
    std::iter::zip(&mut psbt.inputs, inputs)
        .for_each(|(input, spent)| input.witness_utxo = Some(spent.1));
    psbt
}

/// Returns the requests with the PSBT and with its summary, for the wallet's address 0.
pub(crate) fn request_input(
    psbt: &Psbt,
    index: usize,
    sighash_type: TapSighashType,
) -> [ApproveRequest; 2] {
    let spent = nestsig_bolt::list_spent_outputs(psbt).unwrap();
    let mut preimage = Vec::new();
    SighashCache::new(&psbt.unsigned_tx)
        .taproot_encode_signing_data_to(
            &mut preimage,
            index,
            &Prevouts::All(&spent),
            None,
            None,
            sighash_type,
        )
        .unwrap();
    let amounts =
        consensus::serialize(&Vec::from_iter(spent.iter().map(|output| output.value.to_sat())));
    let outputs = consensus::serialize(&psbt.unsigned_tx.output);
    let summary = [&b"tsum\x01"[..], &preimage, &amounts, &outputs].concat();
    [psbt.serialize(), summary].map(|policy_data| ApproveRequest {
        tree: "main".into(),
        tree_key: create_tree("main").key().to_bytes().to_vec().into(),
        channel: Some(0),
        taproot: Some(v1::Taproot::BIP86),
        message: bitcoin::TapSighash::hash(&preimage)[..].to_vec().into(),
        policy_data: policy_data.into(),
        ..ApproveRequest::default()
    })
}

pub(crate) fn request_first_input(psbt: &Psbt) -> ApproveRequest {
    let [request, _] = request_input(psbt, 0, TapSighashType::Default);
    request
}

impl Channel {
    pub(crate) fn get_funding_output(&self) -> TxOut {
        create_output(self.derive_output_key(), self.parameters.capacity_sat)
    }

    pub(crate) fn get_input(&self) -> (OutPoint, TxOut) {
        (self.parameters.get_outpoint().unwrap(), self.get_funding_output())
    }

    /// Makes the channel the first output of a new transaction, and returns that.
    pub(crate) fn create_funding(
        &mut self,
        inputs: Vec<(OutPoint, TxOut)>,
        other_outputs: &[TxOut],
    ) -> Psbt {
        let psbt = create_psbt(inputs, [&[self.get_funding_output()], other_outputs].concat());
        self.parameters.funding_txid = psbt.unsigned_tx.compute_txid().to_byte_array().into();
        psbt
    }

    pub(crate) fn request_close(&self, outputs: Vec<TxOut>) -> ApproveRequest {
        let transaction =
            consensus::serialize(&create_psbt(vec![self.get_input()], outputs).unsigned_tx);
        self.build_request(DescribedTransaction::Close(Close { transaction }))
    }

    pub(crate) fn request_splice(&self, psbt: &Psbt) -> ApproveRequest {
        self.build_request(DescribedTransaction::Splice(Splice { psbt: psbt.serialize() }))
    }
}

pub(crate) struct Fixture {
    pub(crate) directory: TempDir,
    pub(crate) approver: Option<Arc<Approver>>,
}

impl Fixture {
    /// Writes the files, and starts no approver.
    pub(crate) fn create_files() -> Self {
        let fixture = Self { directory: TempDir::new().unwrap(), approver: None };
        let (exchange, cold_storage) = (format_address(EXCHANGE), format_address(COLD_STORAGE));
        let [own_xpub, other_xpub] = ["main", "other"].map(|name| create_tree(name).to_xpub());
        let config = format!(
            "listen = '127.0.0.1:0'\nsigners = ['a']\nenrollments = 'enrollments.jsonl'\nderivation_count = 10\n\
             [wallet]\nallowed_destinations = ['{exchange}', 'tr({other_xpub}/*)']\nchange = ['tr({own_xpub}/*)']\n\
             daily_limit_sat = 50_000\nmax_fee_rate = 10\njoint_channels = [{{ first = 900, last = 900 }}]\n\
             [channels]\nbasepoints_file = 'basepoints.txt'\nnew_channels = [{{ first = 5, last = 999 }}]\n\
             existing_channels_file = 'existing.txt'\nclose_destinations = ['{cold_storage}']\n\
             daily_limit_sat = {CHANNEL_LIMIT_SAT}\ndaily_funding_limit_sat = 15_000_000\nmax_fee_rate = 20\n"
        );
        fixture.write_file("approver.toml", &config);
        fixture
            .write_file("enrollments.jsonl", &["main", "other"].map(encode_enrollment).join("\n"));
        fixture.write_file("basepoints.txt", &format_basepoints(&create_party("node")));
        fixture.write_file("existing.txt", "");
        create_state(&fixture.get_path("state.db")).unwrap();
        fixture
    }

    pub(crate) fn start() -> Self {
        let mut fixture = Self::create_files();
        fixture.restart_approver();
        fixture
    }

    pub(crate) fn restart_approver(&mut self) {
        self.approver = None;
        self.approver = Some(Approver::open(&self.load_config().unwrap()).unwrap());
    }

    pub(crate) fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    pub(crate) fn write_file(&self, name: &str, text: &str) {
        fs::write(self.get_path(name), text).unwrap();
    }

    pub(crate) fn load_config(&self) -> anyhow::Result<Config> {
        Config::load(&self.get_path("approver.toml"))
    }

    pub(crate) fn edit_config(&self, old: &str, new: &str) {
        let text = fs::read_to_string(self.get_path("approver.toml")).unwrap();
        assert!(text.contains(old), "{old}");
        self.write_file("approver.toml", &text.replacen(old, new, 1));
    }

    pub(crate) fn reload_policy(&self) {
        let approver = self.approver.as_ref().unwrap();
        approver.set_policy(approver.get_policy().reload(&self.load_config().unwrap()).unwrap());
    }

    /// Returns the reason for a refusal as the error.
    pub(crate) async fn decide_request(&self, request: &ApproveRequest) -> Result<(), String> {
        let request =
            ApproveRequest { salt: rand::random::<[u8; 32]>().to_vec().into(), ..request.clone() };
        let response = self
            .approver
            .as_ref()
            .unwrap()
            .decide_request("a".into(), request.clone())
            .await
            .unwrap();
        assert_eq!(response.request_id, request.compute_request_id());
        if response.is_approved { Ok(()) } else { Err(response.reason) }
    }

    pub(crate) async fn assert_approved(&self, request: &ApproveRequest) {
        self.decide_request(request).await.unwrap();
    }

    /// Also checks that the refusal has counted nothing.
    pub(crate) async fn assert_refused(&self, request: &ApproveRequest, expected: &str) {
        let usage = self.read_usage();
        let reason = self.decide_request(request).await.expect_err(expected);
        assert!(reason.contains(expected), "expected {expected:?}, got {reason:?}");
        assert_eq!(self.read_usage(), usage);
    }

    /// Approves both sides' commitments `number`.
    pub(crate) async fn update_channel(&self, channel: &Channel, number: u64, balance_sat: u64) {
        for is_local in [false, true] {
            self.assert_approved(&channel.request_commitment(is_local, number, balance_sat)).await;
        }
    }

    pub(crate) fn read_usage(&self) -> Value {
        serde_json::to_value(read_usage(&self.get_path("state.db")).unwrap()).unwrap()
    }

    pub(crate) fn read_used_amount(&self, limit: &str) -> u64 {
        self.read_usage()[format!("{limit}_sat")].as_u64().unwrap()
    }

    pub(crate) fn read_audit_log(&self) -> Vec<Value> {
        let text = fs::read_to_string(self.get_path("audit.jsonl")).unwrap();
        text.lines().map(|line| line.parse().unwrap()).collect()
    }
}
