//! Determines what a signature on a request's message would authorize, without any state.
//!
//! Every field of `policy_data` is untrusted. A fact counts only if the message commits to it, so
//! that a lie yields a signature which no transaction can use.

mod channel;
mod transaction;
mod wallet;

use anyhow::{Context, Result, bail, ensure};
use bitcoin::{Script, TxOut};
use nestsig_bolt::Description;
use nestsig_musig::{Counterparty, KeySelector, PublicKey, PublicNonce, Taproot};
use nestsig_proto::v1::ApproveRequest;
use serde::Serialize;

use crate::destinations::format_destination;
use crate::policy::Policy;
use crate::state::Operation;

/// What the audit log shows of a message. It is filled in only once the message is recomputed.
#[derive(Default, Serialize)]
pub(crate) struct Details {
    #[serde(skip_serializing_if = "Option::is_none")]
    kind: Option<&'static str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    txid: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    fee_sat: Option<u64>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    outputs: Vec<OutputDetails>,
    #[serde(skip_serializing_if = "Option::is_none")]
    funding_outpoint: Option<String>,
    #[serde(flatten)]
    commitment: Option<channel::CommitmentDetails>,
}

#[derive(Serialize)]
struct OutputDetails {
    destination: String,
    amount_sat: u64,
    is_own: bool,
}

impl Details {
    fn set_outputs(
        &mut self,
        policy: &Policy,
        outputs: &[TxOut],
        is_own: impl Fn(&Script) -> bool,
    ) {
        let outputs = outputs.iter().map(|TxOut { value, script_pubkey }| OutputDetails {
            destination: format_destination(script_pubkey, policy.network),
            amount_sat: value.to_sat(),
            is_own: is_own(script_pubkey),
        });
        self.outputs = outputs.collect();
    }
}

/// The result of the rules that need no state.
pub(crate) struct Inspection {
    pub(crate) details: Details,
    /// The error is the reason for a refusal.
    pub(crate) operation: Result<std::sync::Arc<Operation>, String>,
}

pub(crate) fn inspect_request(policy: &Policy, request: &ApproveRequest) -> Inspection {
    let mut details = Details::default();
    let operation = find_operation(policy, request, &mut details);
    Inspection {
        details,
        operation: operation.map(Into::into).map_err(|error| format!("{error:#}")),
    }
}

fn find_operation(
    policy: &Policy,
    request: &ApproveRequest,
    details: &mut Details,
) -> Result<Operation> {
    let selector = parse_selector(request)?;
    let top =
        policy.trees.get(&request.tree_key[..]).context("enrollments: the tree is not listed")?;
    let output_key = top.derive_key(&selector)?.to_x_only_bytes();
    // A channel's funding output must never be spent under the wallet's rules, nor the reverse.
    let lightning_channel = (selector.counterparty.and(selector.channel))
        .filter(|channel| !policy.is_joint_channel(*channel));
    match (lightning_channel, Description::decode_policy_data(&request.policy_data)) {
        (None, None) => wallet::inspect_spend(policy, request, &output_key, details),
        (Some(channel), Some(description)) => {
            ensure!(
                selector.taproot == Some(Taproot::Bip86),
                "taproot: expected bip86 for a channel"
            );
            channel::inspect_description(
                policy,
                request,
                channel,
                &output_key,
                &description?,
                details,
            )
        }
        (Some(channel), None) => bail!(
            "policy_data: expected a channel's description, since wallet.joint_channels lacks {channel}"
        ),
        (None, Some(_)) => bail!("policy_data describes a channel, but the key is the wallet's"),
    }
}

fn parse_selector(request: &ApproveRequest) -> Result<KeySelector> {
    let taproot = request.taproot.as_ref().context("taproot: expected a key path spend")?;
    let counterparty = request.counterparty_key.as_deref().map(|bytes| {
        let key = PublicKey::from_bytes(bytes.try_into()?)?;
        // The approver is not told the nonce, and no key depends on it.
        let nonce = PublicNonce::from_bytes(bytes.repeat(2)[..].try_into()?)?;
        anyhow::Ok(Counterparty { key, nonce })
    });
    Ok(KeySelector {
        channel: request.channel,
        taproot: Some(taproot.parse_merkle_root()?.map_or(Taproot::Bip86, Taproot::MerkleRoot)),
        counterparty: counterparty.transpose().context("counterparty_key")?,
    })
}
