//! The margins between the deadlines of adjacent levels.

use std::time::Duration;

/// Margins grow in proportion to timeouts above this.
const MARGIN_BASE_TIMEOUT: Duration = Duration::from_secs(2);
/// The time that the coordinator keeps for recording an outcome.
const RECORDING_MARGIN: Duration = Duration::from_millis(200);
/// The margin between a node's deadline and that of a child without latency.
const LEVEL_MARGIN: Duration = Duration::from_millis(40);
/// A child that had less time than this is not named for missing the deadline.
pub const MIN_BLAME_TIMEOUT: Duration = Duration::from_millis(20);
/// The least time of a retry or a hedge. Each near level keeps at most a tenth, so the deepest one gets
/// [`MIN_BLAME_TIMEOUT`].
pub const MIN_RETRY_TIMEOUT: Duration = Duration::from_millis(50);

/// Returns the part of a call's `timeout` that its tree gets.
pub fn compute_tree_timeout(timeout: Duration) -> Duration {
    timeout - scale_margin(RECORDING_MARGIN, timeout).min(timeout / 5)
}

/// Returns the time that children with `latency` get. The margin lets the node nearest to a silent
/// child time out first, and covers the trip of its report over a congested link, or one with a long
/// `round_trip`.
pub(crate) fn compute_child_timeout(
    remaining: Duration,
    latency: Duration,
    round_trip: Duration,
) -> Duration {
    let margin = (scale_margin(LEVEL_MARGIN, remaining) + latency).min(remaining / 10);
    // A child cannot use the time that its link takes, so this costs it none.
    let link_margin = (round_trip + LEVEL_MARGIN.min(remaining / 20)).min(remaining / 2);
    remaining - margin.max(link_margin)
}

/// Enlarges `margin` for a long `timeout`, so that a client can allow for slow links and disks.
fn scale_margin(margin: Duration, timeout: Duration) -> Duration {
    if timeout <= MARGIN_BASE_TIMEOUT {
        return margin;
    }
    margin.mul_f64(timeout.div_duration_f64(MARGIN_BASE_TIMEOUT))
}
