//! Tests of the table of bindings, through the crate's public interface. `scripts/check-table-mutations` runs them
//! against copies of the crate that each lack one safeguard.
#![allow(clippy::unwrap_used, reason = "test support")]

mod cluster;
mod encoding;
mod misuse;
mod process;
