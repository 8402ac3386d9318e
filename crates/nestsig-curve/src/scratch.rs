//! Temporary memory for one batch operation.
//!
//! A process's caches are cold when a batch arrives, so each call of the allocator misses them. An
//! arena also makes all operations of a thread share the same few pages.

use std::cell::Cell;

pub(crate) use bumpalo::Bump as Scratch;
pub(crate) use bumpalo::collections::Vec as ScratchVec;

/// A thread keeps its arena only up to this size, which suffices for the service's largest batches.
const MAX_RETAINED_BYTES: usize = 4 << 20;

thread_local! {
    static SCRATCH: Cell<Option<Scratch>> = const { Cell::new(None) };
}

/// Returns `count` copies of `value`. Unlike a slice of the arena, it is freed when it is dropped.
#[inline(always)]
pub(crate) fn fill_vector<T: Clone>(
    count: usize,
    value: T,
    scratch: &Scratch,
) -> ScratchVec<'_, T> {
    let mut vector = ScratchVec::with_capacity_in(count, scratch);
    vector.resize(count, value);
    vector
}

/// Lends this thread's arena to `operation`. Freeing the latest allocation makes it available again.
#[inline(always)]
pub(crate) fn run_with_scratch<Output>(operation: impl FnOnce(&Scratch) -> Output) -> Output {
    let mut scratch = SCRATCH.take().unwrap_or_default();
    let output = operation(&scratch);
    scratch.reset();
    SCRATCH.set(Some(scratch).filter(|scratch| scratch.allocated_bytes() <= MAX_RETAINED_BYTES));
    output
}
