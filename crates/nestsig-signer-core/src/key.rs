//! The secret key.

use std::fmt;
use std::sync::Arc;

use nestsig_curve::run_and_erase;
use nestsig_musig::{PublicKey, SecretKey};

use crate::locked_memory::{Locked, MemoryLockError};

/// A reference to the only copy of a secret key, which is in locked memory.
#[derive(Clone)]
pub struct SigningKey(pub(crate) Arc<Locked<SecretKey>>);

impl SigningKey {
    /// Moves `secret_key` into locked memory. Use [`load`](Self::load) for a key that matters.
    pub fn new(secret_key: SecretKey) -> Result<Self, MemoryLockError> {
        Ok(Self(Arc::new(Locked::new(secret_key)?)))
    }

    /// Moves the result of `read_key` into locked memory, and overwrites the stack that it used.
    pub fn load<E: From<MemoryLockError>>(
        read_key: impl FnOnce() -> Result<SecretKey, E>,
    ) -> Result<Self, E> {
        run_and_erase(|| Ok(Self::new(read_key()?)?))
    }

    /// The corresponding public key.
    pub fn public_key(&self) -> PublicKey {
        self.0.public_key()
    }
}

impl fmt::Debug for SigningKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("SigningKey").field(&self.public_key()).finish_non_exhaustive()
    }
}
