//! The parameters and results of a channel's calls. In JSON, bytes are hex.

use std::fmt;

use nestsig_bolt::Description;
use serde::{Deserialize, Serialize};

/// Identifies a channel for its whole life. It is the key index of its first funding output.
pub type ChannelId = u32;

/// Identifies one funding transaction of a channel. A channel has several only during a splice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FundingId {
    /// The channel.
    pub channel: ChannelId,
    /// 0 for the transaction that opens the channel, and one more for each splice candidate.
    pub sequence: u32,
}

impl fmt::Display for FundingId {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "funding {} of channel {}", self.sequence, self.channel)
    }
}

/// A BIP-327 public nonce, as the BOLT's messages carry it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PublicNonce(#[serde(with = "hex")] pub [u8; 66]);

/// A BIP-327 partial signature.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartialSignature(#[serde(with = "hex")] pub [u8; 32]);

/// Our side of a new funding output.
#[derive(Clone, Debug, Serialize)]
pub struct NewFunding {
    /// The node stores it with the channel.
    pub id: FundingId,
    /// Our `funding_pubkey`.
    #[serde(with = "hex")]
    pub funding_key: [u8; 33],
    /// The nonce of our first commitment on this output.
    pub nonce: PublicNonce,
    /// After a splice, the nonce of our following commitment.
    pub next_nonce: Option<PublicNonce>,
}

/// One entry of `next_local_nonces`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct LocalNonces {
    /// The funding transaction that the entry is for.
    pub funding: FundingId,
    /// The nonce of our next commitment.
    pub next_nonce: PublicNonce,
    /// After a reconnection during a splice's negotiation, the nonce with which the peer signs the
    /// candidate's first commitment again.
    pub current_nonce: Option<PublicNonce>,
}

/// A transaction that spends a funding output, and the counterparty's part of its signature.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SigningRequest {
    /// The output that the transaction spends.
    pub funding: FundingId,
    /// The BIP-341 signature hash.
    #[serde(with = "hex")]
    pub sighash: [u8; 32],
    /// The counterparty's nonce for this transaction.
    pub counterparty_nonce: PublicNonce,
    /// With it, the result has the complete signature.
    pub counterparty_signature: Option<PartialSignature>,
    /// Up to 65,536 bytes for the signers' policies.
    #[serde(with = "hex")]
    pub policy_data: Vec<u8>,
    /// What `nestsig-approver` needs. The signer checks it against `sighash`, and sends it as `policy_data`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub description: Option<Box<Description>>,
}

impl SigningRequest {
    /// Creates a request without `counterparty_signature`, `policy_data` and `description`.
    pub fn new(funding: FundingId, sighash: [u8; 32], counterparty_nonce: PublicNonce) -> Self {
        let (counterparty_signature, policy_data, description) = Default::default();
        Self {
            funding,
            sighash,
            counterparty_nonce,
            counterparty_signature,
            policy_data,
            description,
        }
    }

    /// Sets `description`.
    #[must_use]
    pub fn with_description(self, description: Description) -> Self {
        Self { description: Some(description.into()), ..self }
    }

    /// Sets `counterparty_signature`.
    #[must_use]
    pub fn with_counterparty_signature(self, signature: PartialSignature) -> Self {
        Self { counterparty_signature: Some(signature), ..self }
    }
}

/// Our part of a signature.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct SigningResult {
    /// The tree's partial signature.
    pub partial_signature: PartialSignature,
    /// The nonce of `partial_signature`.
    pub nonce: PublicNonce,
    /// The BIP-340 signature, if the request had a `counterparty_signature`.
    #[serde(serialize_with = "serialize_optional_hex")]
    pub signature: Option<[u8; 64]>,
}

fn serialize_optional_hex<S: serde::Serializer>(
    bytes: &Option<[u8; 64]>,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    bytes.map(hex::encode).serialize(serializer)
}

/// Which nonce of ours signs a closing transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum NonceSource {
    /// A new one, which is sent with our partial signature.
    Fresh,
    /// The latest result of [`reserve_spend_nonce`](crate::ChannelSigner::reserve_spend_nonce).
    Announced,
}

/// Proof that a commitment of ours has a complete signature, in storage, on every funding output.
///
/// [`revoke`](crate::ChannelSigner::revoke) requires one, and only the signer can create it:
///
/// ```compile_fail,E0451
/// # use nestsig_channel::*;
/// async fn revoke_early(signer: ChannelSigner) {
///     signer.revoke(&AcceptedCommitment { channel: 0, number: 1 }).await;
/// }
/// ```
///
/// A commitment whose signing has only started is not enough:
///
/// ```compile_fail,E0308
/// # use nestsig_channel::*;
/// async fn revoke_early(signer: ChannelSigner, request: SigningRequest) {
///     let pending = signer.accept_local_commitment(1, vec![request]);
///     signer.revoke(&pending).await;
/// }
/// ```
#[derive(Debug, Serialize)]
#[must_use = "the previous commitment stays valid until `revoke`"]
pub struct AcceptedCommitment {
    pub(crate) channel: ChannelId,
    pub(crate) number: u64,
}
