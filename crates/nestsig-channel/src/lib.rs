//! Signs a Lightning node's simple taproot channels with a nestsig tree as their funding key.
//!
//! The node builds the transactions and talks to its peers. A [`ChannelSigner`] owns everything
//! between the node and nestsig: key indexes, IDs, repeats, erasures, releases, lost nonces, and the
//! signatures of the node's commitments. `docs/payment-channels.md` maps the BOLT's messages to its calls.
//!
//! ```no_run
//! # use nestsig_channel::*;
//! # async fn handle_commitment_signed(
//! #     signer: ChannelSigner, number: u64, request: SigningRequest,
//! # ) -> Result<()> {
//! let accepted = signer.accept_local_commitment(number, vec![request]).await?;
//! // The node stores its new state here.
//! let next_local_nonces = signer.revoke(&accepted).await?;
//! # Ok(())
//! # }
//! ```
//!
//! The node's `revoke_and_ack` and `channel_reestablish` always need `next_local_nonces` (TLV type 22), even without a
//! splice.

mod channel;
mod description;
mod erasures;
mod error;
mod force_close;
mod key_range;
mod losses;
mod messages;
mod quota;
mod record;
mod refresh;
mod service;
mod signature;
mod signer;
mod sqlite;
mod storage;
#[cfg(test)]
mod upgrade_tests;

pub use error::{Error, Result};
pub use key_range::is_key_range_claim;
pub use messages::{
    AcceptedCommitment, ChannelId, FundingId, LocalNonces, NewFunding, NonceSource,
    PartialSignature, PublicNonce, SigningRequest, SigningResult,
};
pub use nestsig_bolt as bolt;
pub use nestsig_sqlite::close_inherited_locks;
pub use signer::{ChannelSigner, SignerOptions};
pub use sqlite::SqliteStorage;
pub use storage::{Storage, StorageError};
