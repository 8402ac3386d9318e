//! Everything that touches a signer's secrets. It has no clock, I/O or scheduling.
//!
//! No caller can obtain two partial signatures under one nonce, provided that the heads that it
//! passes to [`Chain::acknowledge_head`] come from the witness:
//!
//! 1. A [`Nonce`] cannot be cloned or serialized, and [`SigningKey::sign_batch`] consumes it.
//! 2. The result is an [`UnreleasedBatch`], whose signatures are verified but cannot be read.
//! 3. Only the [`Chain`] of the nonces' own incarnation accepts that batch.
//! 4. Only a head that the chain computed itself turns it into [`ReleasedSignature`]s. Of two copies
//!    of the process's memory that sign different batches, the witness gives one such a head.
//!
//! The nonces of the [`table`] can be derived again. Their signatures leave only through it, by its own rules.

#![deny(clippy::expect_used, clippy::indexing_slicing, clippy::panic, clippy::unwrap_used)]

mod chain;
pub mod hash;
mod key;
mod locked_memory;
mod nonce;
mod signing;
pub mod table;
#[cfg(test)]
mod tests;

pub use chain::{
    Chain, Extension, Head, Incarnation, IncarnationId, ReleasedSignature, Token,
    compute_initial_head, compute_next_head,
};
pub use key::SigningKey;
pub use locked_memory::MemoryLockError;
pub use nonce::{DrawnNonces, Nonce, NonceSource};
pub use signing::{
    SigningFailure, SigningOutput, SigningRequest, UnboundSignature, UnreleasedBatch,
};
