//! What is stored of one funding output, and how its transactions change that.
//!
//! Either side's latest commitment may be published, so only the smaller of our two outputs is
//! *guaranteed*. A payment lowers that amount at the first commitment that has it, and not again at
//! the other side's. HTLCs are no part of it: the peer may claim an outgoing one.

use anyhow::{Context, Result, ensure};
use bitcoin::{OutPoint, consensus};
use serde::{Deserialize, Serialize};

use super::{Close, Registration};

/// The output's x-only key and its outpoint. A sighash commits to both.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct FundingKey(#[serde(with = "hex")] pub(super) [u8; 68]);

impl FundingKey {
    pub(crate) fn new(output_key: &[u8; 32], outpoint: OutPoint) -> Self {
        let mut bytes = [0; _];
        bytes[..32].copy_from_slice(output_key);
        bytes[32..].copy_from_slice(&consensus::serialize(&outpoint));
        Self(bytes)
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct CommitmentState {
    pub(crate) number: u64,
    #[serde(with = "hex")]
    pub(crate) sighash: [u8; 32],
    /// Of the per-commitment point.
    #[serde(with = "hex")]
    pub(crate) point_hash: [u8; 32],
    /// Ours, before the fee and the anchors.
    pub(crate) balance_sat: u64,
    pub(crate) has_htlcs: bool,
}

/// The commitments that one side can publish.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Side {
    /// `None` while only the owner's list tells the balance.
    latest: Option<CommitmentState>,
    /// Our smallest output in any approved version of that commitment, or in a close.
    output_sat: u64,
    /// How far the versions of that commitment have lowered the guaranteed amount.
    decrease_sat: u64,
}

/// What one commitment number of one side has counted, on any funding output of a channel.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct CountedDecrease {
    number: u64,
    amount_sat: u64,
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Funding {
    #[serde(with = "hex")]
    pub(super) parameters_hash: [u8; 32],
    pub(super) capacity_sat: u64,
    /// Our balance in the owner's list of existing channels, or 0.
    listed_sat: u64,
    /// Indexed by `is_local`.
    sides: [Option<Side>; 2],
    /// The least that was ever guaranteed. Whoever funds the output relies on no more.
    lowest_sat: u64,
    is_closing: bool,
    /// For the output of an approved splice, the channel's first funding output.
    pub(super) root: Option<FundingKey>,
    /// Used only in a root. Indexed by `is_local`.
    counted_decreases: [CountedDecrease; 2],
}

impl Funding {
    pub(super) fn register(registration: &Registration) -> Result<Self> {
        let Registration { parameters_hash, capacity_sat, .. } = *registration;
        let balance_sat = registration.initial_balance_sat.clone().map_err(anyhow::Error::msg)?;
        let lowest_sat = balance_sat.unwrap_or(capacity_sat);
        ensure!(
            lowest_sat <= capacity_sat,
            "channels.existing_channels_file: the balance {lowest_sat} exceeds capacity_sat {capacity_sat}"
        );
        let side = balance_sat.map(|output_sat| Side { latest: None, output_sat, decrease_sat: 0 });
        Ok(Self {
            parameters_hash,
            capacity_sat,
            listed_sat: balance_sat.unwrap_or(0),
            sides: [side; 2],
            lowest_sat,
            is_closing: false,
            root: None,
            counted_decreases: Default::default(),
        })
    }

    /// It is 0 before the first commitment.
    pub(super) fn get_guaranteed_amount(&self) -> u64 {
        self.sides.iter().flatten().map(|side| side.output_sat).min().unwrap_or(0)
    }

    /// Returns the least that any approved commitment pays us. Fails unless both sides have one,
    /// since funds without a commitment could never return.
    pub(super) fn get_lowest_amount(&self) -> Result<u64> {
        ensure!(!self.is_closing, "the channel is closing");
        ensure!(
            self.sides.iter().all(Option::is_some),
            "the channel needs a commitment of each side first"
        );
        Ok(self.lowest_sat)
    }

    /// Returns how far the commitment lowers the guaranteed amount.
    pub(super) fn apply_commitment(
        &mut self,
        is_local: bool,
        state: CommitmentState,
        mut output_sat: u64,
    ) -> Result<u64> {
        let (index, guaranteed_sat) = (usize::from(is_local), self.get_guaranteed_amount());
        let (number, mut earlier_decrease_sat) = (state.number, 0);
        if let Some(side @ Side { latest: Some(latest), .. }) = self.sides[index] {
            if latest.sighash == state.sighash {
                return Ok(0);
            }
            ensure!(
                number >= latest.number,
                "number: expected at least {}, got {number}",
                latest.number
            );
            // A node that crashed before it stored a commitment may ask for another version.
            if number == latest.number {
                ensure!(
                    state.point_hash == latest.point_hash,
                    "per_commitment_point: commitment {number} has another, so one secret would not revoke both"
                );
                (output_sat, earlier_decrease_sat) =
                    (output_sat.min(side.output_sat), side.decrease_sat);
            }
        }
        ensure!(!self.is_closing, "the channel is closing, so it takes no commitment {number}");
        let decrease_sat = guaranteed_sat.saturating_sub(output_sat);
        let side = Side {
            latest: Some(state),
            output_sat,
            decrease_sat: earlier_decrease_sat.saturating_add(decrease_sat),
        };
        (self.sides[index], self.lowest_sat) = (Some(side), self.lowest_sat.min(output_sat));
        Ok(decrease_sat)
    }

    /// Returns the part of `decrease_sat`, a result of [`Self::apply_commitment`] for `funding`,
    /// that no other funding output of this root has counted. During a splice each update is signed
    /// for several of them, and at most one can confirm.
    pub(super) fn count_decrease(
        &mut self,
        funding: &Self,
        is_local: bool,
        decrease_sat: u64,
    ) -> u64 {
        let index = usize::from(is_local);
        let counted = &mut self.counted_decreases[index];
        let Some(Side {
            latest: Some(CommitmentState { number, .. }),
            decrease_sat: total_sat,
            ..
        }) = funding.sides[index]
        else {
            return decrease_sat;
        };
        if number < counted.number || decrease_sat == 0 {
            return decrease_sat;
        }
        let counted_sat = if number == counted.number { counted.amount_sat } else { 0 };
        let new_sat = decrease_sat.min(total_sat.saturating_sub(counted_sat));
        *counted = CountedDecrease { number, amount_sat: counted_sat.saturating_add(new_sat) };
        new_sat
    }

    /// A new splice starts from the lowered amount, so it must not get an earlier decrease for free.
    pub(super) fn clear_counted_decreases(&mut self) {
        self.counted_decreases = Default::default();
    }

    /// Returns how far the close lowers the guaranteed amount.
    pub(super) fn apply_close(&mut self, close: &Close) -> Result<u64> {
        let Close { returned_sat, fee_sat, max_fee_sat } = *close;
        let mut balance_sat = u64::MAX;
        for side in self.sides {
            let latest = side.context("the channel needs a commitment of each side first")?.latest;
            ensure!(
                latest.is_none_or(|latest| !latest.has_htlcs),
                "the latest commitment has HTLCs"
            );
            balance_sat =
                balance_sat.min(latest.map_or(self.listed_sat, |latest| latest.balance_sat));
        }
        let missing_sat = balance_sat.saturating_sub(returned_sat);
        ensure!(
            missing_sat <= fee_sat,
            "channels.close_destinations: expected our balance of {balance_sat} sat less the fee \
             of {fee_sat}, got {returned_sat}"
        );
        ensure!(
            missing_sat <= max_fee_sat,
            "channels.max_fee_rate: expected to pay a fee of at most {max_fee_sat} sat, got {missing_sat}"
        );
        let decrease_sat = self.get_guaranteed_amount().saturating_sub(returned_sat);
        for side in self.sides.iter_mut().flatten() {
            side.output_sat = side.output_sat.min(returned_sat);
        }
        // Nothing revokes a close, so a later payment to us could be undone.
        self.is_closing = true;
        Ok(decrease_sat)
    }
}
