//! Test and benchmark support for any [`RecordStore`](crate::RecordStore).

mod benchmark;
mod chain_conformance;
mod conformance;
mod files;
mod memory_store;
mod polling;
mod writes;

pub use benchmark::{BenchmarkOptions, BenchmarkReport, run_benchmark};
pub use chain_conformance::{configure_store, read_full_snapshot};
pub use conformance::{check_expiry, check_status_exchange, run_conformance_suite};
pub use files::{copy_directory, is_on_disk, read_files};
pub use memory_store::MemoryStore;
pub use polling::{wait_for_value, wait_until};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
pub use writes::RecordWrites;

use crate::Entry;

/// Returns the pseudorandom 200-byte record number `index`: a key of 32 hexadecimal digits and an
/// incompressible value.
pub fn generate_entry(index: u64) -> Entry {
    let mut random_bytes = [0; 16 + 168];
    ChaCha8Rng::seed_from_u64(index).fill_bytes(&mut random_bytes);
    let (key, value) = random_bytes.split_at(16);
    Entry::new(hex::encode(key), value.to_vec())
}
