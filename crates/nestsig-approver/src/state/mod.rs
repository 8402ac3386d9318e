//! The limits' usage and the channels, and the rules that depend on them.
//!
//! Invariants:
//! - One thread applies all operations in turn, and answers each only once its effects are synced.
//! - A refused operation changes nothing.
//! - Repeating an approved operation counts nothing again.

mod balance;
mod database;
mod format_1;
mod funding;
mod operation;
mod rules;
mod writer;

pub(crate) use balance::{Allocation, Digest};
pub use database::{Usage, create_state, read_usage};
pub(crate) use funding::FundingKey;
pub(crate) use operation::{
    Amounts, ChannelAction, Close, Coin, CommitmentState, Limits, Operation, Registration, Splice,
    UnlistedOutput, WalletSpend,
};
pub(crate) use writer::{Verdict, Writer};
