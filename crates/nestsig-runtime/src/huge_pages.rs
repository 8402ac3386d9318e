//! Allows transparent huge pages only once a process is short of CPU time.
//!
//! They save TLB misses, and cost a process tens of megabytes. The allocator asks for them on its whole
//! heap, so they back what the load adds to it. See `journal/coordinator-io-thread.md`.

use std::sync::atomic::{AtomicBool, Ordering};

use nix::sys::prctl::{get_thp_disable, set_thp_disable};

static IS_POSTPONED: AtomicBool = AtomicBool::new(false);

/// Disables huge pages until [`allow_huge_pages`]. If they are already disabled, they stay so.
pub(crate) fn postpone_huge_pages() {
    if get_thp_disable() == Ok(false) && set_thp_disable(true).is_ok() {
        IS_POSTPONED.store(true, Ordering::Relaxed);
    }
}

pub(crate) fn allow_huge_pages() {
    if IS_POSTPONED.swap(false, Ordering::Relaxed)
        && let Err(error) = set_thp_disable(false)
    {
        tracing::warn!(%error, "transparent huge pages stay disabled");
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_postponed_huge_pages_are_allowed_later() {
        for is_disabled in [false, true] {
            set_thp_disable(is_disabled).unwrap();
            postpone_huge_pages();
            assert_eq!(get_thp_disable(), Ok(true));
            allow_huge_pages();
            assert_eq!(get_thp_disable(), Ok(is_disabled));
        }
    }
}
