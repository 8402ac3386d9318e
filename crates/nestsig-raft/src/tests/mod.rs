//! Tests of whole members, with real databases, on an in-process network.

mod cluster;
mod divergence;
mod failure_detector;
mod higher_term_tail;
mod protocol;
mod rejoin;
mod replication;
mod retention;
