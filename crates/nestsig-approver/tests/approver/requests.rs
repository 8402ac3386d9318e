//! A tree without processes, and the requests of its client. The load generator shares this file.

use bitcoin::hashes::{Hash, sha256};
use bitcoin::secp256k1::{Secp256k1, SecretKey};
use nestsig_bolt::{ChannelParameters, Commitment, DescribedTransaction, Description, Htlc, Party};
use nestsig_musig::{Counterparty, GroupKey, KeySelector, PublicKey, PublicNonce, Taproot};
use nestsig_proto::v1::{self, ApproveRequest};
use serde_json::json;

pub(crate) const CAPACITY_SAT: u64 = 10_000_000;

pub(crate) fn derive_point(label: &str) -> Vec<u8> {
    let secret = SecretKey::from_slice(sha256::Hash::hash(label.as_bytes()).as_ref()).unwrap();
    secret.public_key(&Secp256k1::signing_only()).serialize().into()
}

fn parse_key(bytes: &[u8]) -> PublicKey {
    PublicKey::from_bytes(bytes.try_into().unwrap()).unwrap()
}

pub(crate) fn create_tree(name: &str) -> GroupKey {
    GroupKey::new([1, 2].map(|index| parse_key(&derive_point(&format!("{name} {index}"))))).unwrap()
}

pub(crate) fn encode_enrollment(name: &str) -> String {
    let keys = Vec::from_iter(
        create_tree(name).child_keys().iter().map(|key| hex::encode(key.to_bytes())),
    );
    json!({"version": 1, "tree": name, "key_path": [keys], "audit_public_key": "09".repeat(32)})
        .to_string()
}

pub(crate) fn create_party(name: &str) -> Party {
    let derive_basepoint = |label| derive_point(&format!("{name} {label}"));
    Party {
        revocation_basepoint: derive_basepoint("revocation"),
        payment_basepoint: derive_basepoint("payment"),
        delayed_payment_basepoint: derive_basepoint("delayed"),
        htlc_basepoint: derive_basepoint("htlc"),
        to_self_delay: 144,
        dust_limit_sat: 354,
    }
}

pub(crate) fn format_basepoints(party: &Party) -> String {
    let points = [
        &party.revocation_basepoint,
        &party.payment_basepoint,
        &party.delayed_payment_basepoint,
        &party.htlc_basepoint,
    ];
    points.map(hex::encode).join(" ")
}

pub(crate) fn create_htlc(index: u32, is_outgoing: bool, amount_sat: u64) -> Htlc {
    let payment_hash = sha256::Hash::hash(&index.to_be_bytes()).to_byte_array().into();
    Htlc {
        is_outgoing,
        amount_msat: amount_sat * 1_000,
        payment_hash,
        cltv_expiry: 900_000 + index,
    }
}

/// One funding output. The peer is its opener, so our output equals our balance.
#[derive(Clone)]
pub(crate) struct Channel {
    pub(crate) tree: GroupKey,
    pub(crate) index: u32,
    pub(crate) counterparty_key: Vec<u8>,
    pub(crate) parameters: ChannelParameters,
}

impl Channel {
    pub(crate) fn new(index: u32) -> Self {
        let parameters = ChannelParameters {
            funding_txid: vec![7; 32],
            funding_output_index: 0,
            capacity_sat: CAPACITY_SAT,
            is_opener: false,
            local: Some(create_party("node")),
            remote: Some(create_party("peer")),
        };
        Self {
            tree: create_tree("main"),
            index,
            counterparty_key: derive_point("peer"),
            parameters,
        }
    }

    pub(crate) fn derive_output_key(&self) -> [u8; 32] {
        let nonce =
            PublicNonce::from_bytes(self.counterparty_key.repeat(2)[..].try_into().unwrap());
        let counterparty =
            Some(Counterparty { key: parse_key(&self.counterparty_key), nonce: nonce.unwrap() });
        let selector =
            KeySelector { channel: Some(self.index), taproot: Some(Taproot::Bip86), counterparty };
        self.tree.derive_key(&selector).unwrap().to_x_only_bytes()
    }

    /// The peer has what `balance_sat` and `htlcs` leave.
    pub(crate) fn create_commitment(
        &self,
        is_local: bool,
        number: u64,
        balance_sat: u64,
        htlcs: Vec<Htlc>,
    ) -> Commitment {
        let htlc_msat: u64 = htlcs.iter().map(|htlc| htlc.amount_msat).sum();
        Commitment {
            is_local,
            number,
            per_commitment_point: derive_point(&format!("{is_local} {number}")),
            feerate_per_kw: 1_000,
            local_balance_msat: balance_sat * 1_000,
            remote_balance_msat: (self.parameters.capacity_sat - balance_sat) * 1_000 - htlc_msat,
            htlcs,
        }
    }

    pub(crate) fn build_request(&self, transaction: DescribedTransaction) -> ApproveRequest {
        let description = Description::new(self.parameters.clone(), transaction);
        ApproveRequest {
            tree: "main".into(),
            tree_key: self.tree.key().to_bytes().to_vec().into(),
            channel: Some(self.index),
            taproot: Some(v1::Taproot::BIP86),
            counterparty_key: Some(self.counterparty_key.clone().into()),
            message: description
                .build_spend(&self.derive_output_key())
                .unwrap()
                .sighash
                .to_vec()
                .into(),
            policy_data: description.encode_policy_data().into(),
            ..ApproveRequest::default()
        }
    }

    pub(crate) fn request_commitment(
        &self,
        is_local: bool,
        number: u64,
        balance_sat: u64,
    ) -> ApproveRequest {
        let commitment = self.create_commitment(is_local, number, balance_sat, Vec::new());
        self.build_request(DescribedTransaction::Commitment(commitment))
    }

    /// Returns a commitment with 483 HTLCs each way, none of them trimmed.
    pub(crate) fn request_full_commitment(
        &self,
        is_local: bool,
        number: u64,
        balance_sat: u64,
    ) -> ApproveRequest {
        let htlcs = (0..966).map(|index| create_htlc(index, index % 2 == 0, 1_000)).collect();
        let commitment = self.create_commitment(is_local, number, balance_sat, htlcs);
        self.build_request(DescribedTransaction::Commitment(commitment))
    }
}
