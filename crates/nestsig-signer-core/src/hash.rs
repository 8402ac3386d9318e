//! Domain-separated hashing.

use sha2::{Digest, Sha256};

/// Returns a SHA-256 state that has absorbed `domain || 0x00`.
pub fn create_hasher(domain: &str) -> Sha256 {
    Sha256::new_with_prefix(domain).chain_update([0])
}

/// Hashes the concatenation of `parts`. Within one `domain`, only the last may vary in length.
pub fn hash_parts(domain: &str, parts: &[&[u8]]) -> [u8; 32] {
    parts.iter().fold(create_hasher(domain), Digest::chain_update).finalize().into()
}
