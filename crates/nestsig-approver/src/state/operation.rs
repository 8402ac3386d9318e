//! What the state is asked, and what it answers. All amounts are at most 21 million bitcoins.

use serde::Serialize;

use super::{Allocation, Digest, FundingKey};

/// The effect of one message, verified against that message.
pub(crate) enum Operation {
    Wallet(WalletSpend),
    Channel(Registration, ChannelAction),
}

/// An input or an output.
#[derive(Clone, Copy)]
pub(crate) struct Coin {
    pub(crate) amount_sat: u64,
    /// Its key in the state, if it could be a channel's funding output.
    pub(crate) funding: Option<FundingKey>,
}

pub(crate) struct WalletSpend {
    /// Equal for all inputs of one transaction.
    pub(crate) id: [u8; 32],
    pub(crate) inputs: Vec<Coin>,
    pub(crate) change_sat: u64,
    /// The fee, and the outputs to allowed destinations.
    pub(crate) spent_sat: u64,
    /// Each must fund a registered channel.
    pub(crate) unlisted_outputs: Vec<UnlistedOutput>,
}

pub(crate) struct UnlistedOutput {
    pub(crate) index: usize,
    pub(crate) coin: Coin,
}

pub(crate) struct Registration {
    pub(crate) key: FundingKey,
    pub(crate) parameters_hash: [u8; 32],
    pub(crate) capacity_sat: u64,
    /// Of the peer's funding key.
    pub(crate) counterparty: Digest,
    /// Applies only if `key` is new: the balance that the owner has listed, or the reason for a refusal.
    pub(crate) initial_balance_sat: Result<Option<u64>, String>,
}

pub(crate) enum ChannelAction {
    Commitment(CommitmentState),
    Close(Close),
    Splice(Splice),
}

pub(crate) struct CommitmentState {
    pub(crate) is_local: bool,
    pub(crate) number: u64,
    pub(crate) sighash: [u8; 32],
    /// Of the per-commitment point.
    pub(crate) point_hash: [u8; 32],
    pub(crate) has_incoming_htlcs: bool,
    pub(crate) allocation: Allocation,
}

pub(crate) struct Close {
    /// The outputs to close destinations.
    pub(crate) returned_sat: u64,
    pub(crate) fee_sat: u64,
    /// The most that we may pay of the fee.
    pub(crate) max_fee_sat: u64,
}

pub(crate) struct Splice {
    /// That of a [`WalletSpend`] with the same transaction.
    pub(crate) id: [u8; 32],
    pub(crate) inputs: Vec<Coin>,
    pub(crate) outputs: Vec<Coin>,
    /// The outputs to close destinations.
    pub(crate) returned_sat: u64,
}

#[derive(Clone, Copy)]
pub(crate) struct Limits {
    pub(crate) wallet_sat: u64,
    pub(crate) channels_sat: u64,
    pub(crate) funding_sat: u64,
    pub(crate) funding_count: u64,
}

/// One amount for each daily limit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub(crate) struct Amounts {
    pub(crate) wallet_sat: u64,
    pub(crate) channels_sat: u64,
    pub(crate) funding_sat: u64,
}

impl Amounts {
    pub(super) fn combine_amounts(self, other: Self, combine: fn(u64, u64) -> u64) -> Self {
        Self {
            wallet_sat: combine(self.wallet_sat, other.wallet_sat),
            channels_sat: combine(self.channels_sat, other.channels_sat),
            funding_sat: combine(self.funding_sat, other.funding_sat),
        }
    }
}
