//! Runs a cluster of real processes under load and faults, and checks the five promises against
//! what clients saw and what signers and groups sent. See `docs/testing.md`.

pub mod check;
pub mod history;
pub mod lookup;
pub mod run;
