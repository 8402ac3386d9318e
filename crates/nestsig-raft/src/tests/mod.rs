//! Tests of whole members, with real databases, on an in-process network.

mod cluster;
mod network;
mod protocol;
mod randomized;
mod rejoin;
mod replication;
