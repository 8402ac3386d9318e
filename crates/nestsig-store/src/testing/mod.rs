//! The conformance suite and the load generator for any [`RecordStore`](crate::RecordStore).

mod benchmark;
mod conformance;
mod postgres_server;

use std::time::{Duration, Instant};

pub use benchmark::{BenchmarkOptions, BenchmarkReport, run_benchmark};
pub use conformance::run_conformance_suite;
pub use postgres_server::PostgresServer;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::Entry;

/// Returns the pseudorandom 200-byte record number `index`: a key of 32 hexadecimal digits and an
/// incompressible value.
pub fn generate_entry(index: u64) -> Entry {
    let mut random_bytes = [0; 16 + 168];
    ChaCha8Rng::seed_from_u64(index).fill_bytes(&mut random_bytes);
    let (key, value) = random_bytes.split_at(16);
    Entry::new(hex::encode(key), value.to_vec())
}

/// Polls `condition` until it holds. Panics with `description` after 60 s.
pub async fn wait_until(description: &str, mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(60);
    while !condition() {
        assert!(Instant::now() < deadline, "timeout while waiting until {description}");
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}
