//! The BOLT's message flow between our node and the counterparty. Comments name the messages.

use anyhow::{Result, ensure};
use bitcoin::hashes::Hash;
use bitcoin::key::{Keypair, Secp256k1};
use bitcoin::{Amount, OutPoint, ScriptBuf, TxOut, Txid};
use nestsig_client::{Bytes, Client, ErrorCode, SignRequest, Taproot};

use crate::chain::{Chain, Spend, Utxo, create_taproot_output};
use crate::commitment::{ANCHOR_AMOUNT, Commitment};
use crate::counterparty::{Counterparty, Nonce};
use crate::node::{Node, TIMEOUT_MS, TREE};

const CAPACITY: Amount = Amount::from_sat(10_000_000);
const PUSH_AMOUNT: Amount = Amount::from_sat(3_000_000);
const FEE: Amount = Amount::from_sat(2_000);
const MAX_RECONNECTION_COUNT: usize = 20;

pub(crate) struct Channel<'a> {
    chain: &'a Chain,
    node: Node,
    counterparty: Counterparty,
    funding: Utxo,
    wallet_script: ScriptBuf,
    /// Our latest `next_local_nonce`.
    tree_nonce: Bytes,
    /// The counterparty's latest `next_local_nonce`.
    counterparty_nonce: Nonce,
    /// Spends `to_local` of our current commitment.
    delayed_keypair: Keypair,
    local_commitment: Option<Commitment>,
    commitment_number: u64,
    counterparty_amount: Amount,
    pub reconnection_count: usize,
}

impl<'a> Channel<'a> {
    /// Funds the channel from an output of the tree's own BIP-86 key.
    pub(crate) async fn open(client: Client, chain: &'a Chain, channel_index: u32) -> Result<Self> {
        // open_channel and accept_channel
        let funding_key = client.get_funding_key(TREE, channel_index).await?.funding_key;
        let counterparty = Counterparty::generate(&funding_key, None)?;
        let mut node = Node::new(client.clone(), channel_index, counterparty.get_funding_key());
        let tree_nonce = node.reserve_nonce().await?;

        let wallet_key = client.get_key(TREE, None, Some(Taproot::BIP86)).await?.public_key;
        let wallet_utxo = Utxo {
            outpoint: OutPoint::new(Txid::from_byte_array(rand::random()), 0),
            output: create_taproot_output(&wallet_key, CAPACITY + FEE)?,
        };
        let funding_output = create_taproot_output(&counterparty.get_output_key()[1..], CAPACITY)?;
        let funding_spend = Spend::new(&wallet_utxo, vec![funding_output.clone()]);
        let mut channel = Self {
            chain,
            node,
            funding: funding_spend.find_output(&funding_output.script_pubkey)?,
            wallet_script: wallet_utxo.output.script_pubkey,
            tree_nonce,
            counterparty_nonce: counterparty.generate_nonce(),
            counterparty,
            delayed_keypair: generate_keypair()?,
            local_commitment: None,
            commitment_number: 0,
            counterparty_amount: PUSH_AMOUNT,
            reconnection_count: 0,
        };

        // funding_created, funding_signed and channel_ready
        channel.sign_remote_commitment().await?;
        channel.sign_local_commitment().await?;

        // The funds move only now that a complete commitment can return them.
        let request = SignRequest {
            session_id: format!("channel-{channel_index}:funding"),
            tree: TREE.into(),
            taproot: Some(Taproot::BIP86),
            message: funding_spend.compute_sighash(None)?.to_vec().into(),
            timeout_ms: Some(TIMEOUT_MS),
            ..SignRequest::default()
        };
        let witness = vec![client.sign(request).await?.signature().into()];
        println!("Opened the channel with {}.", chain.verify_spend(&funding_spend, witness)?);
        Ok(channel)
    }

    /// Moves `amount` to the counterparty and replaces both commitments.
    pub(crate) async fn send_payment(&mut self, amount: Amount) -> Result<()> {
        self.commitment_number += 1;
        self.counterparty_amount += amount;
        self.sign_remote_commitment().await?;
        self.sign_local_commitment().await
    }

    /// Publishes our current commitment with our copy of its signature, and sweeps our output.
    pub(crate) fn force_close(self) -> Result<()> {
        let commitment = self.local_commitment.expect("`open` signs the first commitment");
        let witness = vec![self.node.get_commitment_signature().into()];
        let txid =
            self.chain.verify_spend(&commitment.build_transaction(&self.funding)?, witness)?;
        println!("Force-closed with commitment {}: {txid}.", self.commitment_number);

        let value = commitment.local_amount - FEE;
        let output = TxOut { value, script_pubkey: self.wallet_script };
        let (sweep, witness) =
            commitment.build_sweep(&self.funding, &self.delayed_keypair, output)?;
        println!("Swept {value} with {}.", self.chain.verify_spend(&sweep, witness)?);
        Ok(())
    }

    async fn sign_remote_commitment(&mut self) -> Result<()> {
        let amounts = (self.counterparty_amount, self.compute_tree_amount());
        let commitment = self.create_commitment(amounts, &generate_keypair()?)?;
        let spend = commitment.build_transaction(&self.funding)?;
        let sighash = spend.compute_sighash(None)?;

        // commitment_signed to the counterparty
        let public_nonce = self.counterparty_nonce.to_public_bytes();
        let session = self.node.sign_remote_commitment(sighash, public_nonce).await?;

        // revoke_and_ack from the counterparty
        let nonce =
            std::mem::replace(&mut self.counterparty_nonce, self.counterparty.generate_nonce());
        let part = self.counterparty.sign_message(nonce, session.public_nonce(), sighash)?;
        let signature = self.counterparty.complete_signature(&part, session.partial_signature())?;
        self.chain.verify_spend(&spend, vec![signature.into()]).map(drop)
    }

    async fn sign_local_commitment(&mut self) -> Result<()> {
        let delayed_keypair = generate_keypair()?;
        let amounts = (self.compute_tree_amount(), self.counterparty_amount);
        let commitment = self.create_commitment(amounts, &delayed_keypair)?;
        let spend = commitment.build_transaction(&self.funding)?;
        let sighash = spend.compute_sighash(None)?;

        // commitment_signed from the counterparty, which retransmits it after a reconnection
        let session = loop {
            let nonce = self.counterparty.generate_nonce();
            let part = self.counterparty.sign_message(nonce, &self.tree_nonce, sighash)?;
            match self.node.accept_local_commitment(sighash, &part).await {
                Err(error) if matches!(error.code(), ErrorCode::NonceLost | ErrorCode::Failed) => {
                    println!("Commitment {}: {}.", self.commitment_number, error.message);
                    self.reestablish_channel().await?;
                }
                result => break result?,
            }
        };
        self.chain.verify_spend(&spend, vec![session.signature().into()])?;
        (self.local_commitment, self.delayed_keypair) = (Some(commitment), delayed_keypair);

        // revoke_and_ack to the counterparty
        self.tree_nonce = self.node.reserve_nonce().await?;
        Ok(())
    }

    /// channel_reestablish in both directions. Our previous commitment is still unrevoked.
    async fn reestablish_channel(&mut self) -> Result<()> {
        self.reconnection_count += 1;
        ensure!(
            self.reconnection_count <= MAX_RECONNECTION_COUNT,
            "signing failed after {MAX_RECONNECTION_COUNT} reconnections"
        );
        self.node.release_nonce().await?;
        self.tree_nonce = self.node.reserve_nonce().await?;
        self.counterparty_nonce = self.counterparty.generate_nonce();
        println!("Reconnected with a fresh nonce.");
        Ok(())
    }

    fn compute_tree_amount(&self) -> Amount {
        CAPACITY - self.counterparty_amount - FEE - ANCHOR_AMOUNT * 2
    }

    fn create_commitment(
        &self,
        (local_amount, remote_amount): (Amount, Amount),
        delayed_keypair: &Keypair,
    ) -> Result<Commitment> {
        Ok(Commitment {
            obscured_number: self.commitment_number,
            local_amount,
            remote_amount,
            local_delayed_key: delayed_keypair.x_only_public_key().0,
            revocation_key: generate_keypair()?.x_only_public_key().0,
            remote_key: generate_keypair()?.x_only_public_key().0,
        })
    }
}

fn generate_keypair() -> Result<Keypair> {
    Ok(Keypair::from_seckey_slice(&Secp256k1::signing_only(), &rand::random::<[u8; 32]>())?)
}
