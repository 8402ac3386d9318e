//! Reads a funding output's record of format 1, which `ceed05a4` wrote.

use serde::Deserialize;

use super::balance::Balance;
use super::funding::{CountedDecrease, Funding, Side};
use super::{Digest, FundingKey};

#[derive(Clone, Copy, Deserialize)]
struct CommitmentRecord {
    number: u64,
    #[serde(with = "hex")]
    sighash: [u8; 32],
    #[serde(with = "hex")]
    point_hash: [u8; 32],
    balance_sat: u64,
    has_htlcs: bool,
}

#[derive(Clone, Copy, Deserialize)]
struct SideRecord {
    /// `None` while only the owner's list tells the balance.
    latest: Option<CommitmentRecord>,
    /// After the fee and the anchors, or after a close's fee.
    output_sat: u64,
    decrease_sat: u64,
}

#[derive(Deserialize)]
pub(super) struct FundingRecord {
    #[serde(with = "hex")]
    parameters_hash: [u8; 32],
    capacity_sat: u64,
    listed_sat: u64,
    /// The peer's side is first.
    sides: [Option<SideRecord>; 2],
    /// The least output of any commitment.
    lowest_sat: u64,
    is_closing: bool,
    root: Option<FundingKey>,
    counted_decreases: [CountedDecrease; 2],
}

impl FundingRecord {
    /// The record has no outgoing HTLCs, so the peer's next commitment counts pending ones again.
    fn convert_balance(&self) -> Option<Balance> {
        let get_balance =
            |side: &SideRecord| side.latest.map_or(self.listed_sat, |latest| latest.balance_sat);
        let mut sides = self.sides.iter().flatten();
        let floor_sat = sides.clone().map(get_balance).min()?;
        let first = sides.next()?;
        let current_sat = get_balance(first);
        let cost_sat = current_sat.saturating_sub(first.output_sat);
        Some(Balance {
            current_sat,
            total_sat: current_sat,
            outgoing_htlcs: Vec::new(),
            floor_sat,
            credit_sat: 0,
            lowest_sat: floor_sat.min(self.lowest_sat + cost_sat),
            cost_sat,
        })
    }
}

impl From<FundingRecord> for Funding {
    fn from(record: FundingRecord) -> Self {
        let sides = record.sides.map(|side| {
            let SideRecord { latest, decrease_sat, .. } = side?;
            latest.map(|latest| Side {
                number: latest.number,
                point_hash: latest.point_hash,
                versions: vec![Digest::from_hash(&latest.sighash)],
                has_incoming_htlcs: latest.has_htlcs,
                decrease_sat,
            })
        });
        Self {
            parameters_hash: record.parameters_hash,
            capacity_sat: record.capacity_sat,
            is_listed: record.sides.iter().flatten().any(|side| side.latest.is_none()),
            sides,
            balance: record.convert_balance(),
            is_closing: record.is_closing,
            root: record.root,
            counted_decreases: record.counted_decreases,
            ..Self::default()
        }
    }
}
