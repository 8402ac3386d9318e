//! A coordinator with a store in memory and four store witnesses, without delays or children.

#![expect(clippy::unwrap_used, reason = "test support")]

mod cluster;
mod cluster_version;
mod forks;
mod recovery;
mod rollback;
mod stale_reads;
mod witness_changes;
