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
//!
//! A quorum is 3 of 4 witnesses, or 4 of 6. Without one, the coordinator is not ready after 0.5 s, and answers
//! `overloaded` after 2 s. Lookups write nothing, so they work on a full or read-only store.
//!
//! | Event | Result |
//! |---|---|
//! | A store's first start | The store lists the configured witnesses. All must answer, and none may know its name. |
//! | A witness was down, or restored | It catches up with its first request. |
//! | A witness's file is lost or damaged | It votes again once a quorum of the others has admitted it. A backup from before two such losses needs `--replace-witnesses`. |
//! | `store.witnesses` changes | Once all new ones answer, the coordinator installs the list, with a quorum of each list. Running coordinators follow, at its addresses. |
//! | The store answers no read | The coordinator is not ready after at most 2.5 s. |
//! | Two copies split the witnesses two against two | Both stop until `store recover`. |
//! | A failover loses a commit that two witnesses hold | The store is refused, whether or not that commit was answered. |
//! | The coordinator's name or `store.name` changes | The witnesses have no evidence, so the store needs `store recover --replace-witnesses`, which closes the earlier IDs. |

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
pub use invalidation::DiscardedRecords;
pub use operation::{EXPIRED_VALUE, StoreOperation, StoreResult};
pub use recovery::RecoveryOptions;
pub use status::{StoreState, StoreStatus};
pub(crate) use witness_links::RequestIndex;
