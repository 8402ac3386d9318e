//! The hooks that `nestsig._fork` registers.

use std::cell::Cell;

use nestsig_client::ForkGuard;
use pyo3::prelude::*;

thread_local! {
    static GUARD: Cell<Option<ForkGuard>> = const { Cell::new(None) };
}

#[pyfunction]
pub(crate) fn prepare_fork() {
    GUARD.set(Some(nestsig_client::prepare_fork()));
}

#[pyfunction]
pub(crate) fn finish_fork() {
    GUARD.set(None);
}
