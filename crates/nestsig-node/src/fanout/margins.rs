//! The margins between the deadlines of adjacent levels, and when a timeout has no culprit.

use std::time::{Duration, Instant};

/// A child that had less time than this is not blamed for missing the deadline.
pub(crate) const MIN_BLAME_TIMEOUT: Duration = Duration::from_millis(20);
/// Margins grow in proportion to timeouts above this.
const MARGIN_BASE_TIMEOUT: Duration = Duration::from_secs(2);
/// The time that the coordinator keeps for recording, after [`scale_margin`]. No node has a larger
/// margin, so a failure that is later than this would miss its parent's or client's deadline.
pub(crate) const RECORDING_MARGIN: Duration = Duration::from_millis(200);
/// The margin between a node's deadline and that of a child without latency.
const BASE_LEVEL_MARGIN: Duration = Duration::from_millis(40);

/// Returns the time that children with `latency` get. The margin lets the node nearest to a silent
/// child time out first, and covers the trip of its report over a distant or congested link.
pub(super) fn compute_child_timeout(remaining: Duration, latency: Duration) -> Duration {
    let margin = scale_margin(BASE_LEVEL_MARGIN, remaining) + latency;
    remaining - margin.min(remaining / 10)
}

/// Returns whether this node noticed `deadline` so late that it must have been stalled itself. The
/// missing replies may then be unread in its sockets, so it cannot blame a child.
pub(crate) fn was_stalled(now: Instant, started_at: Instant, deadline: Instant) -> bool {
    now > deadline + scale_margin(RECORDING_MARGIN, deadline - started_at)
}

/// Enlarges `margin` for a long `timeout`, so that a client can allow for slow links and disks.
pub(crate) fn scale_margin(margin: Duration, timeout: Duration) -> Duration {
    if timeout <= MARGIN_BASE_TIMEOUT {
        return margin;
    }
    margin.mul_f64(timeout.div_duration_f64(MARGIN_BASE_TIMEOUT))
}
