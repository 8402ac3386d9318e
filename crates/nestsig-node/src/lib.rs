//! Sans-IO state machines of the signer, witness, group and coordinator.
//!
//! Nothing here reads a clock, a socket or a disk, so the same code runs under the async driver
//! and in the seeded simulator. [`machine::StateMachine`] is the interface to both.

pub mod coordinator;
pub mod machine;
pub mod outbox;
pub mod wire;
