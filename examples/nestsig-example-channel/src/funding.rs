//! A funding output, and the transactions that spend it.

use std::sync::Arc;

use anyhow::Result;
use bitcoin::key::Secp256k1;
use bitcoin::{Amount, ScriptBuf, TxOut, consensus};
use nestsig_channel::FundingId;
use nestsig_channel::bolt::{self, DescribedTransaction, Description};

use crate::chain::{Spend, Utxo};
use crate::commitment::{ANCHOR_AMOUNT, Commitment};
use crate::counterparty::Counterparty;
use crate::keys::{Side, compute_obscuring_factor};

pub(crate) const FEE: Amount = Amount::from_sat(2_000);
/// A commitment's 968 weight units cost [`FEE`] at this rate.
const FEERATE_PER_KW: u32 = 2_067;
const PUSH_AMOUNT: Amount = Amount::from_sat(3_000_000);
/// Each commitment moves this much to the peer.
const PAYMENT: Amount = Amount::from_sat(1_000);

#[derive(Clone)]
pub(crate) struct Funding {
    pub id: FundingId,
    pub utxo: Utxo,
    /// The peer's key. Only `peer.rs` signs with it.
    pub counterparty: Arc<Counterparty>,
}

impl Funding {
    pub(crate) fn build_commitment(&self, side: Side, number: u64) -> Result<Spend> {
        self.derive_commitment(side, number)?.build_transaction(&self.utxo)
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
        let commitment = self.derive_commitment(Side::Local, number)?;
        let output = TxOut { value: commitment.local_amount - FEE, script_pubkey };
        let keypair =
            Side::Local.derive_delayed_secret(number)?.keypair(&Secp256k1::signing_only());
        commitment.build_sweep(&self.utxo, &keypair, output)
    }

    /// Returns our balance, before the fee and the anchors, and the peer's.
    fn compute_balances(&self, number: u64) -> (Amount, Amount) {
        let peer_balance = PUSH_AMOUNT + PAYMENT * number;
        (self.utxo.output.value - peer_balance, peer_balance)
    }

    fn derive_commitment(&self, side: Side, number: u64) -> Result<Commitment> {
        let (own_balance, peer_amount) = self.compute_balances(number);
        let own_amount = own_balance - FEE - ANCHOR_AMOUNT * 2;
        let (local_amount, remote_amount) = match side {
            Side::Local => (own_amount, peer_amount),
            Side::Remote => (peer_amount, own_amount),
        };
        let context = Secp256k1::signing_only();
        Ok(Commitment {
            obscured_number: number ^ compute_obscuring_factor()?,
            local_amount,
            remote_amount,
            local_delayed_key: side.derive_delayed_secret(number)?.x_only_public_key(&context).0,
            revocation_key: side.derive_revocation_secret(number)?.x_only_public_key(&context).0,
            remote_key: side.get_opposite().derive_payment_basepoint()?.into(),
        })
    }

    pub(crate) fn describe_commitment(&self, side: Side, number: u64) -> Result<Description> {
        let (own_balance, peer_balance) = self.compute_balances(number);
        self.describe_transaction(DescribedTransaction::Commitment(bolt::Commitment {
            is_local: side == Side::Local,
            number,
            per_commitment_point: side.derive_per_commitment_point(number)?.serialize().into(),
            feerate_per_kw: FEERATE_PER_KW,
            local_balance_msat: own_balance.to_sat() * 1_000,
            remote_balance_msat: peer_balance.to_sat() * 1_000,
            htlcs: Vec::new(),
        }))
    }

    pub(crate) fn describe_close(&self, spend: &Spend) -> Result<Description> {
        let transaction = consensus::serialize(&spend.transaction);
        self.describe_transaction(DescribedTransaction::Close(bolt::Close { transaction }))
    }

    pub(crate) fn describe_splice(&self, spend: &Spend) -> Result<Description> {
        self.describe_transaction(DescribedTransaction::Splice(bolt::Splice {
            psbt: spend.encode_psbt()?,
        }))
    }

    fn describe_transaction(&self, transaction: DescribedTransaction) -> Result<Description> {
        let channel = bolt::ChannelParameters {
            funding_txid: consensus::serialize(&self.utxo.outpoint.txid),
            funding_output_index: self.utxo.outpoint.vout,
            capacity_sat: self.utxo.output.value.to_sat(),
            is_opener: true,
            local: Some(Side::Local.describe_party()?),
            remote: Some(Side::Remote.describe_party()?),
        };
        Ok(Description::new(channel, transaction))
    }
}
