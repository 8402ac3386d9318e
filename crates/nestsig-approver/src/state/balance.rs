//! Counts what the commitments of one funding output take from our balance.
//!
//! An honest peer acts only on what we have signed in *its* commitment, while a node can omit or
//! invent those of our own side. So the peer's commitments are the ledger. Each is compared with the
//! one that was approved before it, whether or not that was sent. Whichever of them the peer has
//! received, the steps between two of those add up to at least their difference.

use serde::{Deserialize, Serialize};

/// The start of a hash, as hex in the state.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Digest(#[serde(with = "hex")] [u8; 16]);

impl Digest {
    pub(crate) fn from_hash(hash: &[u8; 32]) -> Self {
        Self(std::array::from_fn(|index| hash[index]))
    }
}

/// What one commitment assigns to us.
#[derive(Default)]
pub(crate) struct Allocation {
    /// Before the fee and the anchors.
    pub(crate) balance_msat: u64,
    /// The anchors and our fee, without the fee of incoming HTLCs, which we cannot decline.
    pub(crate) cost_sat: u64,
    /// Sorted. Each is the digest of the payment hash, amount and expiry, and the amount in msat.
    pub(crate) outgoing_htlcs: Vec<(Digest, u64)>,
}

impl Allocation {
    fn sum_outgoing_htlcs(&self, sorted_exclusions: &[Digest]) -> u64 {
        let mut exclusions = sorted_exclusions.iter().peekable();
        let htlcs = self.outgoing_htlcs.iter().filter(|(digest, _)| {
            while exclusions.next_if(|excluded| *excluded < digest).is_some() {}
            exclusions.next_if_eq(&digest).is_none()
        });
        htlcs.map(|(_, amount_msat)| amount_msat).sum()
    }
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Balance {
    /// In the peer's latest commitment, before the fee and the anchors.
    pub(super) current_sat: u64,
    /// The same with its outgoing HTLCs.
    pub(super) total_sat: u64,
    /// Of those HTLCs, sorted. They have been counted.
    pub(super) outgoing_htlcs: Vec<Digest>,
    /// The least balance in our latest commitment and in the peer's since then. Our next commitment
    /// follows one of those, so it counts only what it takes beyond this.
    pub(super) floor_sat: u64,
    /// What our commitments have counted since the peer's latest, which its next will repeat.
    pub(super) credit_sat: u64,
    /// The least balance in any commitment. Whoever funds the output relies on no more.
    pub(super) lowest_sat: u64,
    /// The highest cost of any commitment. Only one can confirm, so only a new maximum counts.
    pub(super) cost_sat: u64,
}

impl Balance {
    pub(super) fn new(first: &Allocation) -> Self {
        let balance_sat = first.balance_msat / 1000;
        Self {
            current_sat: balance_sat,
            total_sat: (first.balance_msat + first.sum_outgoing_htlcs(&[])) / 1000,
            outgoing_htlcs: first.outgoing_htlcs.iter().map(|(digest, _)| *digest).collect(),
            floor_sat: balance_sat,
            credit_sat: 0,
            lowest_sat: balance_sat,
            // The first commitment counts nothing, so it must not set a cost that it cannot pay.
            cost_sat: first.cost_sat.min(balance_sat),
        }
    }

    /// Returns what the commitment counts.
    pub(super) fn apply_commitment(&mut self, is_local: bool, allocation: &Allocation) -> u64 {
        let next = Self::new(allocation);
        let payment_sat = if is_local {
            let payment_sat = self.floor_sat.saturating_sub(next.current_sat);
            self.credit_sat = self.credit_sat.saturating_add(payment_sat);
            self.floor_sat = self.current_sat.min(next.current_sat);
            payment_sat
        } else {
            // Income in the same commitment hides a new HTLC from the balance.
            let added_sat = allocation.sum_outgoing_htlcs(&self.outgoing_htlcs).div_ceil(1000);
            let payment_sat = added_sat.max(self.current_sat.saturating_sub(next.current_sat));
            (self.current_sat, self.total_sat) = (next.current_sat, next.total_sat);
            self.outgoing_htlcs = next.outgoing_htlcs;
            self.floor_sat = self.floor_sat.min(next.current_sat);
            payment_sat.saturating_sub(std::mem::take(&mut self.credit_sat))
        };
        self.lowest_sat = self.lowest_sat.min(next.current_sat);
        payment_sat + self.raise_cost(allocation.cost_sat)
    }

    /// Returns how far `cost_sat` exceeds every earlier cost.
    pub(super) fn raise_cost(&mut self, cost_sat: u64) -> u64 {
        let increase_sat = cost_sat.saturating_sub(self.cost_sat);
        self.cost_sat += increase_sat;
        increase_sat
    }

    /// Returns the part of the cost that our lowest balance pays. A node can invent any further one.
    pub(super) fn compute_paid_cost(&self) -> u64 {
        self.cost_sat.min(self.lowest_sat)
    }

    /// Returns the least that the output returns to us after its costs.
    pub(super) fn compute_retained_amount(&self) -> u64 {
        self.lowest_sat - self.compute_paid_cost()
    }

    /// Returns what a splice takes from the output. Its cost has been counted, so up to that much of
    /// the new output's `new_cost_sat` does not count again.
    pub(super) fn compute_spliced_amount(&self, new_cost_sat: u64) -> u64 {
        self.current_sat.saturating_sub(self.cost_sat.min(new_cost_sat))
    }
}
