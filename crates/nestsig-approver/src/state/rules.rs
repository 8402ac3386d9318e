//! Decides an operation from the state, and lists its effects without applying them.
//!
//! An error is the reason for a refusal, unless it is SQLite's.

use anyhow::{Context, Result, ensure};

use super::database::{Batch, ChargeId};
use super::funding::Funding;
use super::{
    Amounts, ChannelAction, Coin, FundingKey, Limits, Operation, Registration, Splice,
    UnlistedOutput, WalletSpend,
};

#[derive(Default)]
struct Effects {
    /// Later entries replace earlier ones.
    fundings: Vec<(FundingKey, Funding)>,
    is_registration: bool,
    /// A transaction's ID, and its total over all inputs and repeats.
    transaction: Option<([u8; 32], Amounts)>,
    /// What counts besides that.
    increment: Amounts,
}

/// Applies `operation` if it is allowed, and returns what it adds to the limits' usage.
pub(super) fn apply_operation(
    batch: &mut Batch,
    operation: &Operation,
    limits: Limits,
) -> Result<Amounts> {
    let effects = match operation {
        Operation::Wallet(spend) => plan_wallet_spend(batch, spend)?,
        Operation::Channel(registration, action) => {
            plan_channel_action(batch, registration, action)?
        }
    };
    let mut charges = Vec::new();
    if effects.increment != Amounts::default() {
        charges.push((ChargeId::CurrentMinute, effects.increment));
    }
    // A repeat may be the first approval that leads to a signature, so it restarts the 24 hours.
    if let Some((id, total)) = effects.transaction.filter(|(_, total)| *total != Amounts::default())
    {
        let id = ChargeId::Transaction(id);
        // A txid does not cover the inputs' amounts, so the largest claim counts.
        charges.push((id, total.combine_amounts(batch.read_charge(id)?, u64::saturating_sub)));
    }
    let added = charges.iter().fold(Amounts::default(), |sum, (_, amounts)| {
        sum.combine_amounts(*amounts, u64::saturating_add)
    });
    let used = batch.get_used_amounts();
    for (field, added_sat, used_sat, limit_sat) in [
        ("wallet.daily_limit_sat", added.wallet_sat, used.wallet_sat, limits.wallet_sat),
        (
            "channels.daily_funding_limit_sat",
            added.funding_sat,
            used.funding_sat,
            limits.funding_sat,
        ),
        ("channels.daily_limit_sat", added.channels_sat, used.channels_sat, limits.channels_sat),
    ] {
        let remaining_sat = limit_sat.min(i64::MAX as u64).saturating_sub(used_sat);
        ensure!(
            added_sat <= remaining_sat,
            "{field}: {remaining_sat} of {limit_sat} sat remain, got {added_sat}"
        );
    }
    if effects.is_registration {
        let max_count = limits.funding_count;
        ensure!(
            batch.get_funding_count() < max_count,
            "channels.max_funding_count: all {max_count} are registered"
        );
        batch.increment_funding_count();
    }
    for (id, amounts) in charges {
        batch.add_charge(id, amounts)?;
    }
    for (key, funding) in &effects.fundings {
        batch.write_funding(key, funding)?;
    }
    Ok(added)
}

/// Returns the registered funding output that `coin` is.
fn find_funding(batch: &Batch, coin: &Coin) -> Result<Option<(FundingKey, Funding)>> {
    let Some(key) = coin.funding else { return Ok(None) };
    let funding =
        batch.read_funding(&key)?.filter(|funding| funding.capacity_sat == coin.amount_sat);
    Ok(funding.map(|funding| (key, funding)))
}

fn find_fundings(batch: &Batch, coins: &[Coin]) -> Result<Vec<(FundingKey, Funding)>> {
    coins.iter().filter_map(|coin| find_funding(batch, coin).transpose()).collect()
}

fn plan_wallet_spend(batch: &Batch, spend: &WalletSpend) -> Result<Effects> {
    let mut effects = Effects::default();
    let (mut funding_sat, mut retained_sat, mut cost_sat) = (0, spend.change_sat, 0);
    for UnlistedOutput { index, coin } in &spend.unlisted_outputs {
        let (key, mut funding) = find_funding(batch, coin)?.with_context(|| {
            format!("wallet.allowed_destinations: output {index} is neither listed, change nor a registered channel's")
        })?;
        let balance = funding.get_open_balance().with_context(|| format!("output {index}"))?;
        // Each decrease since the first approval has counted by itself.
        let funded_sat = funding.funded_sat.unwrap_or(balance.compute_retained_amount());
        funding_sat += coin.amount_sat;
        retained_sat += funded_sat;
        cost_sat += balance.compute_paid_cost();
        if funding.funded_sat.replace(funded_sat).is_none() {
            effects.fundings.push((key, funding));
        }
    }
    // Any input may be the wallet's. Of a spliced channel, only our share is at stake.
    let mut own_input_sat: u64 = spend.inputs.iter().map(|input| input.amount_sat).sum();
    if !spend.unlisted_outputs.is_empty() {
        for (_, Funding { capacity_sat, balance, .. }) in find_fundings(batch, &spend.inputs)? {
            // Otherwise the channel's capacity would offset the funding of another output.
            let output_count = spend.unlisted_outputs.len();
            ensure!(
                output_count == 1,
                "expected the splice to fund 1 registered output, got {output_count}"
            );
            let share_sat = balance.map_or(0, |balance| balance.compute_spliced_amount(cost_sat));
            own_input_sat -= capacity_sat - share_sat;
            funding_sat = funding_sat.saturating_sub(capacity_sat);
        }
    }
    let channels_sat = own_input_sat.saturating_sub(retained_sat + spend.spent_sat);
    let amounts = Amounts { wallet_sat: spend.spent_sat, channels_sat, funding_sat };
    Ok(Effects { transaction: Some((spend.id, amounts)), ..effects })
}

fn plan_channel_action(
    batch: &Batch,
    registration: &Registration,
    action: &ChannelAction,
) -> Result<Effects> {
    let (key, stored) = (registration.key, batch.read_funding(&registration.key)?);
    let mut funding = stored.clone().map_or_else(|| Funding::register(registration), Ok)?;
    ensure!(
        funding.parameters_hash == registration.parameters_hash,
        "channel: the funding output is registered with other parameters"
    );
    funding.counterparty = Some(registration.counterparty);
    // `None` if the funding output is its channel's first.
    let read_root = |key| {
        anyhow::Ok((key, batch.read_funding(&key)?.context("the state lacks a spliced channel")?))
    };
    let mut root = funding.root.map(read_root).transpose()?;
    let mut effects = Effects { is_registration: stored.is_none(), ..Effects::default() };
    match action {
        ChannelAction::Commitment(state) => {
            let decrease_sat = funding.apply_commitment(state)?;
            let updated = funding.clone();
            let root = root.as_mut().map_or(&mut funding, |(_, root)| root);
            effects.increment.channels_sat =
                root.count_decrease(&updated, state.is_local, decrease_sat);
        }
        ChannelAction::Close(close) => {
            effects.increment.channels_sat = funding.apply_close(close)?
        }
        ChannelAction::Splice(splice) => {
            let (new_key, mut new_funding) = find_splice_output(batch, key, splice)?;
            let balance = funding.get_open_balance()?;
            let new_balance = new_funding.get_open_balance().context("the splice's output")?;
            let spliced_sat = balance.compute_spliced_amount(new_balance.compute_paid_cost());
            let remaining_sat = spliced_sat.saturating_sub(splice.returned_sat);
            let retained_sat = remaining_sat.min(new_balance.compute_retained_amount());
            let total =
                Amounts { channels_sat: remaining_sat - retained_sat, ..Amounts::default() };
            effects.transaction = Some((splice.id, total));
            // Only the peer's funding key shows that the output is no channel of the node to itself.
            if new_funding.counterparty != funding.counterparty {
                // At most one splice of an output can confirm, so a fee bump counts nothing again.
                effects.increment.funding_sat = retained_sat.saturating_sub(funding.moved_sat);
                funding.moved_sat += effects.increment.funding_sat;
            }
            // The txid covers the inputs, so an output that has a root has got it from this splice.
            if new_funding.root.is_none() {
                new_funding.root = Some(funding.root.unwrap_or(key));
                root.as_mut().map_or(&mut funding, |(_, root)| root).clear_counted_decreases();
                effects.fundings.push((new_key, new_funding));
            }
        }
    }
    effects.fundings.extend(root);
    if stored.as_ref() != Some(&funding) {
        effects.fundings.push((key, funding));
    }
    Ok(effects)
}

/// Two channels in one splice could both claim the same outputs as their balance.
fn find_splice_output(
    batch: &Batch,
    spent_key: FundingKey,
    splice: &Splice,
) -> Result<(FundingKey, Funding)> {
    let spent = find_fundings(batch, &splice.inputs)?;
    ensure!(
        spent.iter().all(|(key, _)| *key == spent_key),
        "the splice spends more than one channel"
    );
    let [output] =
        find_fundings(batch, &splice.outputs)?.try_into().map_err(|outputs: Vec<_>| {
            anyhow::anyhow!(
                "expected the splice to fund 1 registered output, got {}",
                outputs.len()
            )
        })?;
    Ok(output)
}
