//! The layout of a register's 32 bytes.

use std::time::Duration;

use bytes::{Buf, BufMut};
use nestsig_signer_core::Head;

/// The value of a register that nobody has written.
pub(crate) const EMPTY_REGISTER: Head = [0; 32];
const LOADED_FLAG: u32 = 1 << 31;

/// The settings that one process of a replica has recorded.
#[derive(Clone, Copy)]
pub(crate) struct RegisterValue {
    pub digest_prefix: [u8; 12],
    pub process_id: u64,
    /// Distinguishes writes with equal versions by copies of that process.
    pub write_id: u32,
    /// The witness has read the value from its disk, so it may have missed or lost a later one.
    pub is_loaded: bool,
    pub version: u64,
}

impl RegisterValue {
    pub(crate) fn decode(head: &Head) -> Self {
        let digest_prefix = Self::truncate_digest(head);
        let mut rest = &head[digest_prefix.len()..];
        let (process_id, word, version) = (rest.get_u64(), rest.get_u32(), rest.get_u64());
        let (write_id, is_loaded) = (word & !LOADED_FLAG, word & LOADED_FLAG != 0);
        Self { digest_prefix, process_id, write_id, is_loaded, version }
    }

    pub(crate) fn encode(self) -> Head {
        let mut head = EMPTY_REGISTER;
        let mut rest = &mut head[..];
        rest.put_slice(&self.digest_prefix);
        rest.put_u64(self.process_id);
        rest.put_u32(if self.is_loaded { self.write_id | LOADED_FLAG } else { self.write_id });
        rest.put_u64(self.version);
        head
    }

    /// Uses the clock, because copies of a process share the state of its random generator.
    pub(crate) fn derive_write_id(elapsed: Duration) -> u32 {
        elapsed.as_nanos() as u32 & !LOADED_FLAG
    }

    pub(crate) fn truncate_digest(digest: &[u8; 32]) -> [u8; 12] {
        std::array::from_fn(|index| digest[index])
    }

    /// `digest` may also be another encoded value.
    pub(crate) fn has_digest(&self, digest: &[u8; 32]) -> bool {
        digest.starts_with(&self.digest_prefix)
    }
}
