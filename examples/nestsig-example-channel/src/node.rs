//! Our node's side of one channel, on a [`ChannelSigner`]. Comments name the BOLT's messages.
//!
//! After an error or a crash, each operation is repeated after a reconnection.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use bitcoin::hashes::Hash;
use bitcoin::{Amount, OutPoint, ScriptBuf, Txid};
use nestsig_channel::{
    AcceptedCommitment, ChannelSigner, Error, NewFunding, NonceSource, PartialSignature,
    PublicNonce, SigningRequest, SigningResult,
};

use crate::chain::{Chain, Spend, Utxo, create_taproot_output};
use crate::counterparty::Counterparty;
use crate::funding::{FEE, Funding};
use crate::keys::Side;
use crate::peer::{Peer, sign_spend};

const CAPACITY: Amount = Amount::from_sat(10_000_000);
const MAX_RECONNECTION_COUNT: usize = 50;

/// A step in a channel's life. One that is done already has no effect.
#[derive(Clone, Copy, Debug)]
pub enum Operation {
    /// Opens the channel.
    Open,
    /// Pays the peer, which replaces both commitments by those with this number.
    Pay(u64),
    /// Splices, or bumps the splice's fee, until there are this many candidates.
    Splice(usize),
    /// Continues with the latest candidate alone.
    LockSplice,
    /// Closes cooperatively, as the closee and as the closer.
    Close,
}

/// What the node keeps in its own database.
#[derive(Clone, Default)]
struct State {
    number: u64,
    /// The confirmed funding and the signed splices. Empty before the channel is open.
    fundings: Vec<Funding>,
    splice: Option<Splice>,
}

/// A splice that we start, until both sides have signed its input.
#[derive(Clone)]
struct Splice {
    funding: Funding,
    transaction: Spend,
    /// The peer's part of the input's signature.
    request: SigningRequest,
    is_accepted: bool,
}

/// One channel with its peer and a chain. It has no state that a crash would lose.
pub struct Node {
    state: State,
    peer: Peer,
    chain: Chain,
    wallet: Utxo,
    /// Runs before and after each write of `state`. Tests crash the node there.
    write_hook: Box<dyn Fn() -> Result<()> + Send + Sync>,
    reconnection_count: usize,
}

impl Node {
    /// Creates a node whose wallet has one output with the tweaked x-only key `wallet_key`.
    pub fn new(wallet_key: &[u8]) -> Result<Self> {
        let wallet = Utxo {
            outpoint: OutPoint::new(Txid::from_byte_array(rand::random()), 0),
            output: create_taproot_output(wallet_key, CAPACITY + FEE)?,
        };
        let (state, peer, chain) = Default::default();
        Ok(Self {
            state,
            peer,
            chain,
            wallet,
            write_hook: Box::new(|| Ok(())),
            reconnection_count: 0,
        })
    }

    /// Runs `hook` before and after each write of the node's own state.
    pub fn set_write_hook(&mut self, hook: impl Fn() -> Result<()> + Send + Sync + 'static) {
        self.write_hook = Box::new(hook);
    }

    /// Makes the peer retransmit its earlier partial signatures, which violates the BOLT.
    pub fn make_peer_replay(&mut self) {
        self.peer.replays_signatures = true;
    }

    /// Returns how often an error of nestsig made the node reconnect.
    pub fn get_reconnection_count(&self) -> usize {
        self.reconnection_count
    }

    /// Returns the number of transactions that Bitcoin Core's interpreter has checked.
    pub fn get_verified_count(&self) -> usize {
        self.chain.get_verified_count()
    }

    /// Runs `operation`, and reconnects whenever a nonce is lost or nestsig is unavailable. Unless
    /// `is_connected`, as after a crash, it reconnects first.
    pub async fn run_operation(
        &mut self,
        signer: &ChannelSigner,
        operation: Operation,
        mut is_connected: bool,
    ) -> Result<()> {
        loop {
            let result = async {
                if !is_connected {
                    self.reconnect(signer).await?;
                }
                match operation {
                    Operation::Open => self.open_channel(signer).await,
                    Operation::Pay(number) => self.send_payment(signer, number).await,
                    Operation::Splice(count) => self.splice_channel(signer, count).await,
                    Operation::LockSplice => self.lock_splice(signer).await,
                    Operation::Close => self.close_channel(signer).await,
                }
            };
            let Err(error) = result.await else { return Ok(()) };
            let is_temporary = matches!(
                error.downcast_ref(),
                Some(Error::ReconnectRequired(_) | Error::Service(_))
            );
            if !is_temporary || self.reconnection_count == MAX_RECONNECTION_COUNT {
                return Err(error);
            }
            (self.reconnection_count, is_connected) = (self.reconnection_count + 1, false);
        }
    }

    /// `channel_reestablish`, and the retransmission of `revoke_and_ack`.
    async fn reconnect(&mut self, signer: &ChannelSigner) -> Result<()> {
        let State { number, fundings, splice } = &self.state;
        let fundings = fundings.iter().chain(splice.as_ref().map(|splice| &splice.funding));
        let ids: Vec<_> = fundings.map(|funding| funding.id).collect();
        for channel in signer.list_channels() {
            if !ids.iter().any(|id| id.channel == channel) {
                signer.remove_channel(channel).await?;
            }
        }
        if !ids.is_empty() {
            self.peer.receive_revocation(*number, signer.reestablish(*number, ids).await?);
        }
        Ok(())
    }

    async fn open_channel(&mut self, signer: &ChannelSigner) -> Result<()> {
        if !self.state.fundings.is_empty() {
            return Ok(());
        }
        // open_channel and accept_channel
        let new = signer.open().await?;
        let counterparty = Arc::new(Counterparty::generate(&new.funding_key, None)?);
        let wallet = self.wallet.clone();
        let (funding, _) = self.create_funding(signer, &new, counterparty, &wallet, FEE).await?;

        // funding_created and funding_signed
        let accepted = self.exchange_commitments(signer, 0, std::slice::from_ref(&funding)).await?;
        self.store_state(|state| state.fundings = vec![funding])?;

        // channel_ready
        self.peer.receive_revocation(0, signer.revoke(&accepted).await?);
        Ok(())
    }

    async fn send_payment(&mut self, signer: &ChannelSigner, number: u64) -> Result<()> {
        if self.state.number < number {
            // commitment_signed in both directions
            let accepted =
                self.exchange_commitments(signer, number, &self.state.fundings.clone()).await?;
            self.store_state(|state| state.number = number)?;

            // revoke_and_ack
            self.peer.receive_revocation(number, signer.revoke(&accepted).await?);
        }
        Ok(())
    }

    async fn splice_channel(
        &mut self,
        signer: &ChannelSigner,
        candidate_count: usize,
    ) -> Result<()> {
        while self.state.fundings.len() <= candidate_count {
            let Some(splice) = self.state.splice.clone() else {
                self.negotiate_splice(signer).await?;
                continue;
            };
            if !splice.is_accepted {
                // The peer's commitment_signed. We sign ours, and do not send it yet.
                let fundings = std::slice::from_ref(&splice.funding);
                drop(self.exchange_commitments(signer, self.state.number, fundings).await?);
                self.store_state(|state| {
                    state.splice = Some(Splice { is_accepted: true, ..splice })
                })?;
                continue;
            }
            // Until the peer has our commitment_signed, tx_abort is safe after any error.
            let id = splice.funding.id;
            let request = SigningRequest { counterparty_signature: None, ..splice.request.clone() };
            let result = signer.sign_splice_input(id, request).await;
            if let Err(Error::ReconnectRequired(_)) = result {
                self.store_state(|state| state.splice = None)?;
                self.peer.receive_abort(id)?;
            }
            result?;

            // Our commitment_signed, and tx_signatures in both directions. They need no nestsig process.
            self.peer.receive_splice_commitment(id);
            let result = signer.sign_splice_input(id, splice.request).await?;
            self.verify_result(&splice.transaction, &result)?;
            self.store_state(|state| {
                state.fundings.extend(state.splice.take().map(|splice| splice.funding))
            })?;
        }
        Ok(())
    }

    /// `splice_init` or `tx_init_rbf`, up to `tx_complete`.
    async fn negotiate_splice(&mut self, signer: &ChannelSigner) -> Result<()> {
        let spent = self.get_confirmed_funding()?.clone();
        let (new, counterparty) = match self.state.fundings.get(1) {
            Some(splice) => (signer.bump_splice(splice.id).await?, splice.counterparty.clone()),
            None => {
                let new = signer.splice(spent.id.channel).await?;
                let counterparty = Arc::new(Counterparty::generate(&new.funding_key, None)?);
                (new, counterparty)
            }
        };
        let fee = FEE * self.state.fundings.len() as u64;
        let (funding, transaction) =
            self.create_funding(signer, &new, counterparty, &spent.utxo, fee).await?;
        let request =
            sign_spend(&spent, &transaction, &signer.reserve_spend_nonce(spent.id).await?)?;
        let request = request.with_description(spent.describe_splice(&transaction)?);
        self.store_state(|state| {
            state.splice = Some(Splice { funding, transaction, request, is_accepted: false })
        })
    }

    /// `splice_locked`
    async fn lock_splice(&mut self, signer: &ChannelSigner) -> Result<()> {
        self.store_state(|state| state.fundings = state.fundings.pop().into_iter().collect())?;
        Ok(signer.retain_fundings(vec![self.get_confirmed_funding()?.id]).await?)
    }

    async fn close_channel(&mut self, signer: &ChannelSigner) -> Result<()> {
        let funding = self.get_confirmed_funding()?;

        // shutdown, the peer's closing_complete, and our closing_sig
        let spend = funding.build_spend(self.get_wallet_script(), FEE);
        let request = sign_spend(funding, &spend, &signer.reserve_spend_nonce(funding.id).await?)?;
        let request = request.with_description(funding.describe_close(&spend)?);
        self.verify_result(&spend, &signer.close(request, NonceSource::Announced).await?)?;

        // Our closing_complete, and the peer's closing_sig
        let spend = funding.build_spend(self.get_wallet_script(), FEE * 2);
        let (sighash, nonce) =
            (spend.compute_sighash(None)?, funding.counterparty.generate_nonce());
        let request =
            SigningRequest::new(funding.id, sighash, PublicNonce(nonce.to_public_bytes()))
                .with_description(funding.describe_close(&spend)?);
        let ours = signer.close(request.clone(), NonceSource::Fresh).await?;
        let theirs = funding.counterparty.sign_message(nonce, &ours.nonce.0, sighash)?;
        let request =
            request.with_counterparty_signature(PartialSignature(theirs.partial_signature));
        self.verify_result(&spend, &signer.close(request, NonceSource::Fresh).await?)
    }

    /// Returns the output that `new` gets by spending `input`, and that transaction.
    async fn create_funding(
        &mut self,
        signer: &ChannelSigner,
        new: &NewFunding,
        counterparty: Arc<Counterparty>,
        input: &Utxo,
        fee: Amount,
    ) -> Result<(Funding, Spend)> {
        let output_key =
            signer.set_counterparty_key(new.id, counterparty.get_funding_key()).await?;
        ensure!(
            output_key == counterparty.get_output_key()[1..],
            "the peer has another output key"
        );
        let output = create_taproot_output(&output_key, input.output.value - fee)?;
        let transaction = Spend::new(input, vec![output.clone()]);
        let utxo = transaction.find_output(&output.script_pubkey)?;
        for (number, nonce) in
            (self.state.number..).zip([new.nonce].into_iter().chain(new.next_nonce))
        {
            self.peer.receive_nonce(new.id, number, nonce);
        }
        Ok((Funding { id: new.id, utxo, counterparty }, transaction))
    }

    /// Signs the peer's commitment `number` on each of `fundings`, and accepts ours.
    async fn exchange_commitments(
        &mut self,
        signer: &ChannelSigner,
        number: u64,
        fundings: &[Funding],
    ) -> Result<AcceptedCommitment> {
        let mut requests = Vec::new();
        for funding @ Funding { id, counterparty, .. } in fundings {
            let spend = funding.build_commitment(Side::Remote, number)?;
            let (sighash, nonce) = (spend.compute_sighash(None)?, counterparty.generate_nonce());
            let request = SigningRequest::new(*id, sighash, PublicNonce(nonce.to_public_bytes()))
                .with_description(funding.describe_commitment(Side::Remote, number)?);
            let ours = signer.sign_remote_commitment(request).await?;

            let theirs = counterparty.sign_message(nonce, &ours.nonce.0, sighash)?;
            let signature = counterparty.complete_signature(&theirs, &ours.partial_signature.0)?;
            self.chain.verify_spend(&spend, vec![signature.into()])?;
            let description = funding.describe_commitment(Side::Local, number)?;
            requests
                .push(self.peer.sign_commitment(funding, number)?.with_description(description));
        }
        Ok(signer.accept_local_commitment(number, requests).await?)
    }

    /// Checks that the node can force-close now, on each funding output. It needs no nestsig process.
    pub async fn verify_latest_commitment(&self, signer: &ChannelSigner) -> Result<()> {
        let State { number, fundings, splice } = &self.state;
        let splice = splice.as_ref().filter(|splice| splice.is_accepted);
        for funding in fundings.iter().chain(splice.map(|splice| &splice.funding)) {
            let spend = funding.build_commitment(Side::Local, *number)?;
            let signature =
                signer.get_commitment_signature(funding.id, spend.compute_sighash(None)?).await?;
            self.chain.verify_spend(&spend, vec![signature.into()])?;
        }
        Ok(())
    }

    /// Returns whether one of `signatures` would publish a revoked commitment.
    pub fn has_revoked_signature(&self, signatures: &[[u8; 64]]) -> Result<bool> {
        for funding in &self.state.fundings {
            for number in 0..self.peer.revoked_count {
                let spend = funding.build_commitment(Side::Local, number)?;
                if signatures
                    .iter()
                    .any(|signature| spend.run_interpreter(&[signature.into()]).is_ok())
                {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    /// Returns the signature hash and the PSBT of the transaction that funds the open channel from the wallet.
    pub fn describe_funding(&self) -> Result<([u8; 32], Vec<u8>)> {
        let spend = self.build_funding_transaction()?;
        Ok((spend.compute_sighash(None)?, spend.encode_psbt()?))
    }

    /// Checks the wallet's `signature` of that transaction.
    pub fn publish_funding(&self, signature: &[u8]) -> Result<Txid> {
        self.chain.verify_spend(&self.build_funding_transaction()?, vec![signature.into()])
    }

    fn build_funding_transaction(&self) -> Result<Spend> {
        let output = &self.get_confirmed_funding()?.utxo.output;
        Ok(Spend::new(&self.wallet, vec![output.clone()]))
    }

    /// Publishes our latest commitment, and returns the transaction that sweeps our output.
    pub(crate) async fn force_close(&self, signer: &ChannelSigner) -> Result<Txid> {
        self.verify_latest_commitment(signer).await?;
        let (sweep, witness) = self
            .get_confirmed_funding()?
            .build_sweep(self.state.number, self.get_wallet_script())?;
        self.chain.verify_spend(&sweep, witness)
    }

    fn verify_result(&self, spend: &Spend, result: &SigningResult) -> Result<()> {
        let signature = result.signature.context("the result has no complete signature")?;
        self.chain.verify_spend(spend, vec![signature.into()]).map(drop)
    }

    fn get_confirmed_funding(&self) -> Result<&Funding> {
        self.state.fundings.first().context("the channel is not open")
    }

    fn get_wallet_script(&self) -> ScriptBuf {
        self.wallet.output.script_pubkey.clone()
    }

    fn store_state(&mut self, change: impl FnOnce(&mut State)) -> Result<()> {
        (self.write_hook)()?;
        change(&mut self.state);
        (self.write_hook)()
    }
}
