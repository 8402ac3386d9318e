//! Tests on real processes, one module per topic.
#![allow(clippy::unwrap_used, reason = "test support code panics on failure")]

mod approver;
mod backup_shares;
#[cfg(feature = "fault-injection")]
mod captured_traffic;
mod ceremony;
mod certificates;
mod client_access;
mod client_commands;
mod completions;
mod compose;
mod conformance;
mod counterparty;
mod deployment_guide;
mod dev_up;
mod enrollment;
mod failed_reloads;
mod released_stores;
mod secret_rotation;
mod store_backup;
mod store_rollback;

#[cfg(feature = "fault-injection")]
mod fault_harness;
mod http_api;
mod logging;
mod manifest_ceremony;
mod operations;
mod promises;
mod psbt;
mod psbt_musig;
mod replication;
mod revocation;
mod runbook;
mod runbook_commands;
mod session_history;
mod signer_controls;
mod support;
mod wallet_guide;
mod workspace;
