//! The distribution of the time that a node waits for its children's partial signatures.

use std::time::Duration;

use nestsig_wire::metrics::{Histogram, LATENCY_BOUNDS_SECONDS, Metric};

/// One histogram for all children, because a coordinator can have thousands.
pub(super) struct ReplyTimes(Histogram);

impl Default for ReplyTimes {
    fn default() -> Self {
        let help = "Time from a signing request to a child's partial signature.";
        Self(Histogram::new("child_reply_seconds", help, &LATENCY_BOUNDS_SECONDS))
    }
}

impl ReplyTimes {
    pub(super) fn record_reply(&self, latency: Duration) {
        self.0.observe(latency.as_secs_f64());
    }

    pub(super) fn to_metric(&self) -> Metric {
        self.0.to_metric()
    }
}
