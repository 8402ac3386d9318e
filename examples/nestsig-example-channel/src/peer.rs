//! The other end of the channel, which outlasts our node's crashes.

use std::collections::{HashMap, HashSet};

use anyhow::{Context, Result, ensure};
use nestsig_channel::{FundingId, LocalNonces, PartialSignature, PublicNonce, SigningRequest};

use crate::chain::Spend;
use crate::funding::Funding;
use crate::keys::Side;

#[derive(Default)]
pub(crate) struct Peer {
    /// Whether it violates the BOLT, and retransmits its earlier partial signature.
    pub replays_signatures: bool,
    /// The number of our commitments whose revocation secret it has.
    pub revoked_count: u64,
    /// Our latest nonce for each of our commitments.
    nonces: HashMap<(FundingId, u64), PublicNonce>,
    sent_requests: HashMap<(FundingId, u64), SigningRequest>,
    /// The splices for which it has sent `tx_signatures`.
    signed_splices: HashSet<FundingId>,
}

impl Peer {
    pub(crate) fn receive_nonce(&mut self, funding: FundingId, number: u64, nonce: PublicNonce) {
        self.nonces.insert((funding, number), nonce);
    }

    /// `revoke_and_ack`, `channel_ready` or `channel_reestablish`, with our latest commitment `number`.
    pub(crate) fn receive_revocation(&mut self, number: u64, nonces: Vec<LocalNonces>) {
        self.revoked_count = number;
        for LocalNonces { funding, next_nonce, current_nonce } in nonces {
            self.receive_nonce(funding, number + 1, next_nonce);
            self.nonces.extend(current_nonce.map(|nonce| ((funding, number), nonce)));
        }
    }

    /// Our `commitment_signed` for `splice`, which it answers with `tx_signatures`.
    pub(crate) fn receive_splice_commitment(&mut self, splice: FundingId) {
        self.signed_splices.insert(splice);
    }

    /// `tx_abort`. BOLT 2 forbids it to forget a splice that it has signed.
    pub(crate) fn receive_abort(&self, splice: FundingId) -> Result<()> {
        ensure!(!self.signed_splices.contains(&splice), "the peer has signed the aborted {splice}");
        Ok(())
    }

    /// Returns the content of its `commitment_signed`.
    pub(crate) fn sign_commitment(
        &mut self,
        funding: &Funding,
        number: u64,
    ) -> Result<SigningRequest> {
        let key = (funding.id, number);
        if let Some(request) = self.sent_requests.get(&key).filter(|_| self.replays_signatures) {
            return Ok(request.clone());
        }
        let nonce = self.nonces.get(&key).context("the peer has no nonce of ours")?;
        let request = sign_spend(funding, &funding.build_commitment(Side::Local, number)?, nonce)?;
        self.sent_requests.insert(key, request.clone());
        Ok(request)
    }
}

/// Returns the peer's part of the signature of `spend`, for our announced `nonce`.
pub(crate) fn sign_spend(
    funding: &Funding,
    spend: &Spend,
    nonce: &PublicNonce,
) -> Result<SigningRequest> {
    let (counterparty, sighash) = (&funding.counterparty, spend.compute_sighash(None)?);
    let part = counterparty.sign_message(counterparty.generate_nonce(), &nonce.0, sighash)?;
    let request = SigningRequest::new(funding.id, sighash, PublicNonce(part.public_nonce));
    Ok(request.with_counterparty_signature(PartialSignature(part.partial_signature)))
}
