//! A funding output, and the transactions that spend it.

use std::sync::Arc;

use anyhow::Result;
use bitcoin::hashes::{Hash, sha256};
use bitcoin::key::{Keypair, Secp256k1};
use bitcoin::{Amount, ScriptBuf, TxOut};
use nestsig_channel::FundingId;

use crate::chain::{Spend, Utxo};
use crate::commitment::{ANCHOR_AMOUNT, Commitment};
use crate::counterparty::Counterparty;

pub(crate) const FEE: Amount = Amount::from_sat(2_000);
const PUSH_AMOUNT: Amount = Amount::from_sat(3_000_000);
/// Each commitment moves this much to the peer.
const PAYMENT: Amount = Amount::from_sat(1_000);

/// Who can publish a commitment.
#[derive(Clone, Copy)]
pub(crate) enum Side {
    Local,
    Remote,
}

#[derive(Clone)]
pub(crate) struct Funding {
    pub id: FundingId,
    pub utxo: Utxo,
    /// The peer's key. Only `peer.rs` signs with it.
    pub counterparty: Arc<Counterparty>,
}

impl Funding {
    pub(crate) fn build_commitment(&self, side: Side, number: u64) -> Result<Spend> {
        self.describe_commitment(side, number)?.build_transaction(&self.utxo)
    }

    /// Pays the whole output, less a fee, to `script`.
    pub(crate) fn build_spend(&self, script_pubkey: ScriptBuf, fee: Amount) -> Spend {
        Spend::new(&self.utxo, vec![TxOut { value: self.utxo.output.value - fee, script_pubkey }])
    }

    /// Returns the transaction that moves our output of commitment `number` to `script`, and its witness.
    pub(crate) fn build_sweep(
        &self,
        number: u64,
        script_pubkey: ScriptBuf,
    ) -> Result<(Spend, Vec<Vec<u8>>)> {
        let commitment = self.describe_commitment(Side::Local, number)?;
        let output = TxOut { value: commitment.local_amount - FEE, script_pubkey };
        commitment.build_sweep(
            &self.utxo,
            &self.derive_keypair("delayed", Side::Local, number)?,
            output,
        )
    }

    fn describe_commitment(&self, side: Side, number: u64) -> Result<Commitment> {
        let peer_amount = PUSH_AMOUNT + PAYMENT * number;
        let own_amount = self.utxo.output.value - peer_amount - FEE - ANCHOR_AMOUNT * 2;
        let (local_amount, remote_amount) = match side {
            Side::Local => (own_amount, peer_amount),
            Side::Remote => (peer_amount, own_amount),
        };
        let derive_key = |label| {
            self.derive_keypair(label, side, number).map(|keypair| keypair.x_only_public_key().0)
        };
        Ok(Commitment {
            obscured_number: number,
            local_amount,
            remote_amount,
            local_delayed_key: derive_key("delayed")?,
            revocation_key: derive_key("revocation")?,
            remote_key: derive_key("remote")?,
        })
    }

    /// Stands in for BOLT 3's derivation. Anyone can compute these keys.
    fn derive_keypair(&self, label: &str, side: Side, number: u64) -> Result<Keypair> {
        let seed = format!("{} {label} {} {number}", self.utxo.outpoint, side as u8);
        let secret = sha256::Hash::hash(seed.as_bytes());
        Ok(Keypair::from_seckey_slice(&Secp256k1::signing_only(), secret.as_byte_array())?)
    }
}
