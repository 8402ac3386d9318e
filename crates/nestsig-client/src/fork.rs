//! Lets a process with a client fork, and create another client in the child.
//!
//! Invariant: at the fork, no thread of a client holds a process-wide lock, such as that of the key
//! cache or the resolver. The child lacks that thread, and could never acquire the lock.

use std::sync::{PoisonError, RwLock, RwLockReadGuard, RwLockWriteGuard};

use nestsig_tls::SuspendedLookups;

static VERIFICATION_LOCK: RwLock<()> = RwLock::new(());

/// Suspends the verifications and name lookups of all clients until it is dropped.
#[must_use]
pub struct ForkGuard {
    _verifications: RwLockWriteGuard<'static, ()>,
    _lookups: SuspendedLookups,
}

/// Call this before a `fork`, and drop the result afterwards in both processes. Suspend the threads
/// that run the clients' tasks first, since a task may be inside a library's one-time initializer.
pub fn prepare_fork() -> ForkGuard {
    let _lookups = nestsig_tls::suspend_lookups();
    let _verifications = VERIFICATION_LOCK.write().unwrap_or_else(PoisonError::into_inner);
    ForkGuard { _verifications, _lookups }
}

/// Makes [`prepare_fork`] wait until the result is dropped. Hold it while a thread uses a library
/// with process-wide locks.
pub fn delay_fork() -> RwLockReadGuard<'static, ()> {
    VERIFICATION_LOCK.read().unwrap_or_else(PoisonError::into_inner)
}
