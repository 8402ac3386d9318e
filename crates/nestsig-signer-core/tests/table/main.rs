//! Tests of the table of bindings, through the crate's public interface. `check_mutations.py` runs them
//! against copies of the crate that each lack one safeguard.
#![allow(clippy::unwrap_used, reason = "test support")]

mod cluster;
mod encoding;
mod frames;
mod misuse;
mod process;
mod releases;
mod safeguards;
mod simulation;
mod vectors;
