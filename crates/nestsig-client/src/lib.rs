//! The Rust client of nestsig.

mod cluster;

pub use cluster::{ClientTls, ClusterFile, ClusterFileError, CoordinatorUrls, Process, Role};
