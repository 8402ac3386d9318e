//! The operations on the record store, and the checks that precede an answer.
//!
//! [`RollbackDetector`] releases the result of an operation only after these steps:
//!
//! 1. **Ask.** After the call has arrived, send a request to every witness. Any later request serves.
//! 2. **Read.** Take a snapshot, after the operation's commit if it has one. It is *fresh* if it contains
//!    the replies of a quorum to step 1. Otherwise repeat the operation.
//! 3. **Confirm.** Propose the snapshot's checkpoint, and wait until a quorum holds it. A result without
//!    any record or expired ID skips this step.
//!
//! The store is *refused* while so many replies are missing from a snapshot that was begun after them
//! that no quorum is possible. See `journal/store-witnesses.md`.

mod closure;
mod config;
mod detector;
pub(crate) mod expiry;
mod history;
pub(crate) mod history_writes;
mod intent_log;
mod intents;
mod invalidation;
mod operation;
mod recovery;
mod status;
pub(crate) mod store_queue;
mod transitions;
mod witness_links;

pub use config::{FirstStart, StoreWitnessAddress, StoreWitnessConfig};
pub(crate) use detector::RollbackDetector;
pub use detector::StoreEffect;
pub use operation::{EXPIRED_VALUE, StoreOperation, StoreResult};
pub use recovery::RecoveryOptions;
pub use status::{StoreState, StoreStatus};
pub(crate) use witness_links::RequestIndex;
