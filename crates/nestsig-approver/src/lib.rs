//! The approver of `docs/approver.md`: it approves wallet spends and channel updates within limits.
//!
//! A call passes through three stages. `inspection` recomputes the message from `policy_data` and
//! applies the rules that need no state. `state` applies the others, one request at a time, and
//! syncs their effects. `approver` then writes the audit log, and only after that answers.

mod approver;
mod config;
mod destinations;
mod inspection;
mod lists;
mod policy;
mod recent;
mod server;
mod state;

pub use approver::Approver;
pub use config::Config;
pub use policy::Policy;
pub use server::bind_server;
pub use state::{Usage, create_state, read_usage};
