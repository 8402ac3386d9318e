//! The production state machines in virtual time: fixed seeds, planted bugs and scenarios.

mod blame;
mod checkers;
mod incarnations;
mod overload;
mod pools;
mod records;
mod repeats;
mod replicas;
mod reservations;
mod seeds;
mod support;
