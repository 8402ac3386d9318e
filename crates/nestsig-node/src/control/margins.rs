//! The margins between the deadlines of adjacent levels.

use std::time::Duration;

use super::parameters::{LEVEL_MARGIN, MARGIN_BASE_TIMEOUT, RECORDING_MARGIN};

/// Returns the part of a call's `timeout` that its tree gets.
pub(crate) fn compute_tree_timeout(timeout: Duration) -> Duration {
    timeout - scale_margin(RECORDING_MARGIN, timeout).min(timeout / 5)
}

/// Returns the time that children with `latency` get. The margin lets the node nearest to a silent
/// child time out first, and covers the trip of its report over a distant or congested link.
pub(crate) fn compute_child_timeout(remaining: Duration, latency: Duration) -> Duration {
    let margin = scale_margin(LEVEL_MARGIN, remaining) + latency;
    remaining - margin.min(remaining / 10)
}

/// Enlarges `margin` for a long `timeout`, so that a client can allow for slow links and disks.
fn scale_margin(margin: Duration, timeout: Duration) -> Duration {
    if timeout <= MARGIN_BASE_TIMEOUT {
        return margin;
    }
    margin.mul_f64(timeout.div_duration_f64(MARGIN_BASE_TIMEOUT))
}
