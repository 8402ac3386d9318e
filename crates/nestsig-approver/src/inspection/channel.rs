//! The rules of `[channels]` that need no state.

use std::ops::RangeInclusive;

use anyhow::{Context, Result, bail, ensure};
use bitcoin::hashes::{Hash, sha256};
use nestsig_bolt::{
    ChannelParameters, Commitment, DescribedTransaction, Description, FundingSpend, Htlc,
};
use nestsig_proto::v1::ApproveRequest;
use serde::Serialize;

use super::Details;
use super::transaction::{VerifiedTransaction, find_malleable_input};
use crate::config::contains_channel;
use crate::policy::{ChannelPolicy, Policy};
use crate::state::{
    Allocation, ChannelAction, Close, CommitmentState, Digest, FundingKey, Operation, Registration,
    Splice,
};

/// The highest dust limit of a closing output. BOLT 3 omits a smaller one, which adds it to the fee.
const MAX_DUST_SAT: u64 = 546;
/// BOLT 2 allows no less. A commitment omits an output below the limit, which counts as no decrease.
const DUST_LIMITS_SAT: RangeInclusive<u64> = 354..=10_000;
const VBYTES_PER_KILOWEIGHT: u64 = 250;

#[derive(Serialize)]
pub(super) struct CommitmentDetails {
    number: u64,
    local_balance_msat: u64,
    remote_balance_msat: u64,
    outgoing_htlc_msat: u64,
    incoming_htlc_msat: u64,
    htlc_count: usize,
}

pub(super) fn inspect_description(
    policy: &Policy,
    request: &ApproveRequest,
    channel: u32,
    output_key: &[u8; 32],
    description: &Description,
    details: &mut Details,
) -> Result<Operation> {
    let channels = policy.channels.as_ref().context("the configuration has no [channels]")?;
    let (parameters, described) = description.get_fields()?;
    let spend = description.build_spend(output_key)?;
    ensure!(
        spend.sighash == request.message[..],
        "message is not the sighash of the described transaction"
    );
    let outpoint = parameters.get_outpoint()?;
    details.funding_outpoint = Some(outpoint.to_string());

    let action = match described {
        DescribedTransaction::Commitment(commitment) => {
            inspect_commitment(channels, parameters, commitment, &spend, details)?
        }
        DescribedTransaction::Close(_) => {
            let (transaction, returned_sat) = inspect_outputs(policy, "close", spend, details)?;
            let dust_sat = if returned_sat == 0 { MAX_DUST_SAT } else { 0 };
            let max_fee_sat = transaction.compute_fee(channels.config.max_fee_rate) + dust_sat;
            ChannelAction::Close(Close { returned_sat, fee_sat: transaction.fee_sat, max_fee_sat })
        }
        DescribedTransaction::Splice(_) => {
            if let Some(index) = find_malleable_input(&spend.spent_outputs) {
                bail!("psbt: input {index} is not native segwit, so the splice's txid can change");
            }
            let (transaction, returned_sat) = inspect_outputs(policy, "splice", spend, details)?;
            let outputs =
                (0..transaction.outputs.len()).map(|index| transaction.get_output_coin(index));
            let outputs = outputs.collect();
            let VerifiedTransaction { id, inputs, .. } = transaction;
            ChannelAction::Splice(Splice { id, inputs, outputs, returned_sat })
        }
    };
    let registration = Registration {
        key: FundingKey::new(output_key, outpoint),
        parameters_hash: parameters.compute_hash(),
        capacity_sat: parameters.capacity_sat,
        counterparty: compute_digest(request.counterparty_key.as_deref().unwrap_or_default()),
        initial_balance_sat: check_registration(channels, channel, parameters)
            .map_err(|error| error.to_string()),
    };
    Ok(Operation::Channel(registration, action))
}

fn compute_digest(bytes: &[u8]) -> Digest {
    Digest::from_hash(sha256::Hash::hash(bytes).as_byte_array())
}

/// Returns our balance if the owner has listed the channel as an existing one.
fn check_registration(
    channels: &ChannelPolicy,
    channel: u32,
    parameters: &ChannelParameters,
) -> Result<Option<u64>> {
    let config = &channels.config;
    let (local, remote) = (parameters.local.as_ref().zip(parameters.remote.as_ref()))
        .context("channel: expected the fields `local` and `remote`")?;
    let basepoints = [
        &local.revocation_basepoint[..],
        &local.payment_basepoint,
        &local.delayed_payment_basepoint,
        &local.htlc_basepoint,
    ];
    ensure!(
        basepoints.iter().all(|point| point.len() == 33)
            && channels.basepoints.contains(&basepoints.concat()),
        "channels.basepoints_file has no line with the local basepoints"
    );
    let (min_delay, max_delay) = (config.min_to_self_delay, config.max_to_self_delay);
    ensure!(
        local.to_self_delay >= min_delay,
        "channels.min_to_self_delay: expected the peer to wait at least {min_delay} blocks, got {}",
        local.to_self_delay
    );
    ensure!(
        remote.to_self_delay <= max_delay,
        "channels.max_to_self_delay: expected to wait at most {max_delay} blocks, got {}",
        remote.to_self_delay
    );
    for (field, dust_limit_sat) in
        [("local", local.dust_limit_sat), ("remote", remote.dust_limit_sat)]
    {
        ensure!(
            DUST_LIMITS_SAT.contains(&dust_limit_sat),
            "channel.{field}.dust_limit_sat: expected {} to {}, got {dust_limit_sat}",
            DUST_LIMITS_SAT.start(),
            DUST_LIMITS_SAT.end()
        );
    }
    // A new channel's first commitment sets its balance. For a funded one, that would give it away.
    let outpoint = parameters.get_outpoint()?;
    let balance_sat = channels.existing_channels.find_balance(channel, outpoint)?;
    ensure!(
        balance_sat.is_some() || contains_channel(&config.new_channels, channel),
        "channels.new_channels lacks {channel}, and existing_channels_file lacks {outpoint}"
    );
    Ok(balance_sat)
}

fn inspect_commitment(
    channels: &ChannelPolicy,
    parameters: &ChannelParameters,
    commitment: &Commitment,
    spend: &FundingSpend,
    details: &mut Details,
) -> Result<ChannelAction> {
    let Commitment {
        is_local,
        number,
        feerate_per_kw,
        local_balance_msat,
        remote_balance_msat,
        ..
    } = *commitment;
    let [outgoing_htlc_msat, incoming_htlc_msat] = [true, false].map(|is_outgoing| {
        let htlcs = commitment.htlcs.iter().filter(|htlc| htlc.is_outgoing == is_outgoing);
        htlcs.map(|htlc| htlc.amount_msat).sum()
    });
    let htlc_count = commitment.htlcs.len();
    details.kind = Some(if is_local { "local_commitment" } else { "remote_commitment" });
    details.commitment = Some(CommitmentDetails {
        number,
        local_balance_msat,
        remote_balance_msat,
        outgoing_htlc_msat,
        incoming_htlc_msat,
        htlc_count,
    });
    let max_fee_rate = channels.config.max_fee_rate;
    let max_feerate_per_kw = u64::from(max_fee_rate) * VBYTES_PER_KILOWEIGHT;
    ensure!(
        !parameters.is_opener || u64::from(feerate_per_kw) <= max_feerate_per_kw,
        "channels.max_fee_rate: {max_fee_rate} sat/vB allows a feerate_per_kw of {max_feerate_per_kw}, got {feerate_per_kw}"
    );
    let outgoing_htlcs = commitment.htlcs.iter().filter(|htlc| htlc.is_outgoing);
    let mut outgoing_htlcs = Vec::from_iter(outgoing_htlcs.map(|htlc| {
        let Htlc { payment_hash, amount_msat, cltv_expiry, .. } = htlc;
        let fields = [payment_hash, &amount_msat.to_be_bytes()[..], &cltv_expiry.to_be_bytes()];
        (compute_digest(&fields.concat()), *amount_msat)
    }));
    outgoing_htlcs.sort_unstable();
    Ok(ChannelAction::Commitment(CommitmentState {
        is_local,
        number,
        sighash: spend.sighash,
        point_hash: sha256::Hash::hash(&commitment.per_commitment_point).to_byte_array(),
        has_incoming_htlcs: outgoing_htlcs.len() < htlc_count,
        allocation: Allocation {
            balance_msat: local_balance_msat,
            cost_sat: commitment.compute_local_cost(parameters)?,
            outgoing_htlcs,
        },
    }))
}

/// Returns the transaction, and the amount that it pays to close destinations.
fn inspect_outputs(
    policy: &Policy,
    kind: &'static str,
    spend: FundingSpend,
    details: &mut Details,
) -> Result<(VerifiedTransaction, u64)> {
    let transaction =
        VerifiedTransaction::from_transaction(spend.transaction, &spend.spent_outputs)?;
    (details.kind, details.fee_sat) = (Some(kind), Some(transaction.fee_sat));
    details.txid = transaction.txid.map(|txid| txid.to_string());
    details.set_outputs(policy, &transaction.outputs, |script| policy.is_close_destination(script));
    let returned = details.outputs.iter().filter(|output| output.is_own);
    Ok((transaction, returned.map(|output| output.amount_sat).sum()))
}
