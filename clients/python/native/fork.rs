//! The hooks that `nestsig._fork` registers.

use std::cell::Cell;

use nestsig_client::ForkGuard;
use pyo3::prelude::*;

use crate::io_thread::{SuspendedThreads, suspend_threads};

thread_local! {
    static GUARDS: Cell<Option<(SuspendedThreads, ForkGuard)>> = const { Cell::new(None) };
}

#[pyfunction]
pub(crate) fn prepare_fork() {
    // An I/O thread could not finish its task while the other guard exists.
    let threads = suspend_threads();
    GUARDS.set(Some((threads, nestsig_client::prepare_fork())));
}

#[pyfunction]
pub(crate) fn finish_fork() {
    GUARDS.set(None);
}

#[pyfunction]
pub(crate) fn finish_fork_in_child() {
    nestsig_channel::close_inherited_locks();
    finish_fork();
}
