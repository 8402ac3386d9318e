//! Seeded tests of the public API, for the cases that the published vectors do not cover.

#![allow(clippy::unwrap_used, reason = "a panic in a fixture fails the test")]

mod admission;
mod compact_paths;
mod hints;
mod keys;
mod libsecp256k1;
mod signing;
mod tree;
mod verification;
