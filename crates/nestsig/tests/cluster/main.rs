//! Tests on real processes, one module per topic.
#![allow(clippy::unwrap_used, reason = "helpers of tests panic like the tests themselves")]

mod approver;
mod ceremony;
mod client_commands;
mod conformance;
mod deployment_guide;
mod dev_up;
mod store_backup;

mod http_api;
mod operations;
mod replication;
mod support;
mod workspace;
