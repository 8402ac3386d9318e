//! The approver against an honest client, and against a compromised one.
#![cfg(test)]

mod channels;
mod config;
mod fixture;
mod model;
mod peer_model;
mod process;
mod requests;
mod splices;
mod upgrade;
mod wallet;
