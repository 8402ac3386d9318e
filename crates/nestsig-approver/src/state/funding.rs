//! What is stored of one funding output, and which of its transactions may follow each other.

use anyhow::{Context, Result, ensure};
use bitcoin::{OutPoint, consensus};
use serde::{Deserialize, Serialize};

use super::balance::Balance;
use super::{Allocation, Close, CommitmentState, Digest, Registration};

/// A repeat of an older version of a commitment counts as a new version.
const MAX_VERSION_COUNT: usize = 8;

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

/// The latest commitment of one side.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Side {
    pub(super) number: u64,
    /// Of the per-commitment point.
    #[serde(with = "hex")]
    pub(super) point_hash: [u8; 32],
    /// Of the sighash of each approved version, oldest first.
    pub(super) versions: Vec<Digest>,
    pub(super) has_incoming_htlcs: bool,
    /// What those versions have taken from our balance.
    pub(super) decrease_sat: u64,
}

/// What one commitment number of one side has counted, on any funding output of a channel.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct CountedDecrease {
    number: u64,
    amount_sat: u64,
}

#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Funding {
    #[serde(with = "hex")]
    pub(super) parameters_hash: [u8; 32],
    pub(super) capacity_sat: u64,
    /// Of the peer's funding key. `None` until the next request, in a record of format 1.
    pub(super) counterparty: Option<Digest>,
    /// Whether the owner has listed it as an existing channel, which has its commitments.
    pub(super) is_listed: bool,
    /// Indexed by `is_local`.
    pub(super) sides: [Option<Side>; 2],
    /// `None` before the first commitment of a new channel.
    pub(super) balance: Option<Balance>,
    /// What it returned to us when the wallet's first payment into it was approved.
    pub(super) funded_sat: Option<u64>,
    /// The most that a splice has moved from it to an output with another counterparty.
    pub(super) moved_sat: u64,
    pub(super) is_closing: bool,
    /// For the output of an approved splice, the channel's first funding output.
    pub(super) root: Option<FundingKey>,
    /// Used only in a root. Indexed by `is_local`.
    pub(super) counted_decreases: [CountedDecrease; 2],
}

impl Funding {
    pub(super) fn register(registration: &Registration) -> Result<Self> {
        let Registration { parameters_hash, capacity_sat, .. } = *registration;
        let listed_sat = registration.initial_balance_sat.clone().map_err(anyhow::Error::msg)?;
        let balance = listed_sat.map(|listed_sat| {
            ensure!(
                listed_sat <= capacity_sat,
                "channels.existing_channels_file: the balance {listed_sat} exceeds capacity_sat {capacity_sat}"
            );
            Ok(Balance::new(&Allocation { balance_msat: listed_sat * 1000, ..Allocation::default() }))
        });
        let (is_listed, balance) = (balance.is_some(), balance.transpose()?);
        Ok(Self { parameters_hash, capacity_sat, is_listed, balance, ..Self::default() })
    }

    /// Fails unless both sides have a commitment, since funds without one could never return.
    fn get_committed_balance(&self) -> Result<&Balance> {
        let is_committed = self.is_listed || self.sides.iter().all(Option::is_some);
        let balance = self.balance.as_ref().filter(|_| is_committed);
        balance.context("the channel needs a commitment of each side first")
    }

    /// Returns the balance of an output that a transaction may fund or splice.
    pub(super) fn get_open_balance(&self) -> Result<&Balance> {
        ensure!(!self.is_closing, "the channel is closing");
        self.get_committed_balance()
    }

    /// Returns what the commitment takes from our balance.
    pub(super) fn apply_commitment(&mut self, state: &CommitmentState) -> Result<u64> {
        let CommitmentState { is_local, number, point_hash, has_incoming_htlcs, .. } = *state;
        let version = Digest::from_hash(&state.sighash);
        let (mut versions, mut earlier_decrease_sat) = (Vec::new(), 0);
        if let Some(side) = &self.sides[usize::from(is_local)] {
            if side.versions.contains(&version) {
                return Ok(0);
            }
            ensure!(
                number >= side.number,
                "number: expected at least {}, got {number}",
                side.number
            );
            // A node that crashed before it stored a commitment may ask for another version.
            if number == side.number {
                ensure!(
                    point_hash == side.point_hash,
                    "per_commitment_point: commitment {number} has another, so one secret would not revoke both"
                );
                let dropped_count = usize::from(side.versions.len() == MAX_VERSION_COUNT);
                (versions, earlier_decrease_sat) =
                    (side.versions[dropped_count..].into(), side.decrease_sat);
            }
        }
        ensure!(!self.is_closing, "the channel is closing, so it takes no commitment {number}");
        let balance = self.balance.get_or_insert_with(|| Balance::new(&state.allocation));
        let decrease_sat = balance.apply_commitment(is_local, &state.allocation);
        versions.push(version);
        self.sides[usize::from(is_local)] = Some(Side {
            number,
            point_hash,
            versions,
            has_incoming_htlcs,
            decrease_sat: earlier_decrease_sat.saturating_add(decrease_sat),
        });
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
        let Some(Side { number, decrease_sat: total_sat, .. }) = funding.sides[index] else {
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

    /// Returns how far our part of the close's fee exceeds what has been counted as a cost.
    pub(super) fn apply_close(&mut self, close: &Close) -> Result<u64> {
        let Close { returned_sat, fee_sat, max_fee_sat } = *close;
        let mut balance = self.get_committed_balance()?.clone();
        ensure!(
            !self
                .sides
                .iter()
                .all(|side| side.as_ref().is_some_and(|side| side.has_incoming_htlcs)),
            "the latest commitment of each side has HTLCs"
        );
        // The peer closes only without HTLCs. So outgoing ones were never sent, and are still ours.
        let balance_sat = balance.total_sat;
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
        let decrease_sat = balance.raise_cost(missing_sat);
        // Nothing revokes a close, so a later payment to us could be undone.
        (self.balance, self.is_closing) = (Some(balance), true);
        Ok(decrease_sat)
    }
}
