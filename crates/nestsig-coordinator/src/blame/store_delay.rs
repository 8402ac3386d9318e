//! A call that has spent most of its time on its first read names no child as late.
//!
//! The end of a store's stall releases many calls with little time left. They empty the pools of healthy
//! children, and their rounds expire at distant ones.

use std::time::Duration;

use nestsig_records::call::{CallError, Culprit, CulpritReason, ErrorCode, Origin};

/// How long a call has waited for the record store before it turned to the tree.
#[derive(Clone, Copy, Default)]
pub(crate) struct StoreDelay(pub(crate) Duration);

impl StoreDelay {
    /// Returns whether it has left the tree under half of the time of the call from `origin`.
    pub(crate) fn is_dominant(self, origin: &Origin) -> bool {
        2 * self.0 > origin.get_tree_timeout()
    }

    /// Returns the error of a call without a verdict, which has last waited for `culprit`.
    pub(crate) fn report_lateness(self, origin: &Origin, culprit: Option<Culprit>) -> CallError {
        let has_evidence =
            culprit.as_ref().is_some_and(|found| found.reason != CulpritReason::Late);
        if has_evidence || !self.is_dominant(origin) {
            return CallError::report_lateness(culprit);
        }
        let message = format!(
            "the record store took {} ms of timeout_ms; repeat the call with the same ID",
            self.0.as_millis()
        );
        CallError::new(ErrorCode::OutcomeUnknown, message)
    }
}
