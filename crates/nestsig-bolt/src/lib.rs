//! Describes a simple taproot channel's transactions to an approver, and rebuilds them.
//!
//! A node fills in a [`Description`]. `nestsig-channel` sends it as `policy_data`, and
//! `nestsig-approver` approves a message only if it is the sighash of [`Description::build_spend`].

mod commitment;
mod description;
mod error;
mod scripts;

pub use description::{FundingSpend, list_spent_outputs};
pub use error::{InvalidDescription, Result};
pub use v1::description::Transaction as DescribedTransaction;
pub use v1::{ChannelParameters, Close, Commitment, Description, Htlc, Party, Splice};

/// The messages of the package `nestsig.bolt.v1`.
#[allow(missing_docs, reason = "generated code")]
pub mod v1 {
    include!(concat!(env!("OUT_DIR"), "/nestsig.bolt.v1.rs"));
}
