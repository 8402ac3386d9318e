//! A channel node's calls to nestsig for one channel.

use nestsig_client::{Bytes, Client, CounterpartySignRequest, Error, Session, Taproot};

use crate::counterparty::SignedPart;

pub(crate) const TREE: &str = "custody";
/// Longer than the default, because the tests run this example on loaded machines.
pub(crate) const TIMEOUT_MS: u32 = 30_000;

/// A real node persists every field but `client` with the channel's state.
pub(crate) struct Node {
    client: Client,
    channel: u32,
    counterparty_key: [u8; 33],
    id_count: u64,
    /// The reservation behind the latest `next_local_nonce`.
    nonce_id: String,
    /// The session that recorded the complete signature of our current commitment.
    commitment_session_id: String,
    /// Our own copy of that signature. After a restore, the record store may hold only a revoked one.
    commitment_signature: Vec<u8>,
}

impl Node {
    pub(crate) fn new(client: Client, channel: u32, counterparty_key: [u8; 33]) -> Self {
        let (id_count, nonce_id, commitment_session_id, commitment_signature) = Default::default();
        Self {
            client,
            channel,
            counterparty_key,
            id_count,
            nonce_id,
            commitment_session_id,
            commitment_signature,
        }
    }

    /// Returns a `next_local_nonce`, with which the counterparty signs our next commitment.
    pub(crate) async fn reserve_nonce(&mut self) -> Result<Bytes, Error> {
        self.nonce_id = self.allocate_id();
        Ok(self.client.reserve_nonce(&self.nonce_id, TREE, self.channel).await?.public_nonce)
    }

    /// Frees the signers' quota of a `next_local_nonce` that the counterparty will not use.
    pub(crate) async fn release_nonce(&self) -> Result<(), Error> {
        self.client.release_nonce(&self.nonce_id).await.map(drop)
    }

    /// Signs the counterparty's commitment with a fresh nonce, for `partial_signature_with_nonce`.
    /// The session is erased at once, because a retransmission needs a new one.
    pub(crate) async fn sign_remote_commitment(
        &mut self,
        sighash: [u8; 32],
        counterparty_nonce: [u8; 66],
    ) -> Result<Session, Error> {
        let request = self.build_request(sighash, counterparty_nonce);
        let session = self.client.sign_with_counterparty(request.clone()).await?;
        self.client.erase_session(&request.session_id).await?;
        Ok(session)
    }

    /// Completes and keeps the signature of our own commitment with the reserved nonce, then
    /// erases that of the previous commitment. Only after this may the previous one be revoked.
    pub(crate) async fn accept_local_commitment(
        &mut self,
        sighash: [u8; 32],
        counterparty_part: &SignedPart,
    ) -> Result<Session, Error> {
        let request = CounterpartySignRequest {
            nonce_id: Some(self.nonce_id.clone()),
            counterparty_partial_signature: Some(
                counterparty_part.partial_signature.to_vec().into(),
            ),
            ..self.build_request(sighash, counterparty_part.public_nonce)
        };
        let session = self.client.sign_with_counterparty(request.clone()).await?;
        self.commitment_signature = session.signature().into();
        let previous_id = std::mem::replace(&mut self.commitment_session_id, request.session_id);
        if !previous_id.is_empty() {
            self.client.erase_session(&previous_id).await?;
        }
        Ok(session)
    }

    /// Returns our own copy of the current commitment's signature. It needs no nestsig process.
    pub(crate) fn get_commitment_signature(&self) -> &[u8] {
        &self.commitment_signature
    }

    fn build_request(
        &mut self,
        sighash: [u8; 32],
        counterparty_nonce: [u8; 66],
    ) -> CounterpartySignRequest {
        CounterpartySignRequest {
            session_id: self.allocate_id(),
            tree: TREE.into(),
            channel: Some(self.channel),
            taproot: Some(Taproot::BIP86),
            message: sighash.to_vec().into(),
            counterparty_key: self.counterparty_key.to_vec().into(),
            counterparty_nonce: counterparty_nonce.to_vec().into(),
            timeout_ms: Some(TIMEOUT_MS),
            ..CounterpartySignRequest::default()
        }
    }

    fn allocate_id(&mut self) -> String {
        self.id_count += 1;
        format!("channel-{}:{}", self.channel, self.id_count)
    }
}
