//! Tests of whole members, with real databases, on an in-process network.

mod cluster;
mod failure_detector;
mod network;
mod protocol;
mod randomized;
mod rejoin;
mod replication;
