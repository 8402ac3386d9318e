//! Signing as one side of a BIP-327 2-of-2, as a channel node does.

mod channel_approver;
mod channel_crashes;
mod channel_service;
mod channel_signer;
mod failover;
mod fixture;
mod interoperability;
mod nonce_loss;
mod replica_changes;
mod reservations;
mod retention;
mod sessions;
mod upgrade;
