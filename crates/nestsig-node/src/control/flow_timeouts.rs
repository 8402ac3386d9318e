//! The timeout that each flow has chosen.
//!
//! A client repeats a rejected call with its remaining time. Such calls must not shorten the queues that all flows share,
//! or any overload would lower the throughput. See `journal/bugs/blame/short-timeout-collapses-throughput.md`.

use std::time::{Duration, Instant};

use rustc_hash::FxHashMap;

use super::admission::FlowKey;

/// A call's timeout counts for one to two periods.
const PERIOD: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct FlowTimeouts {
    /// The longest timeout of each flow in the present period, and in the previous one.
    timeouts: [FxHashMap<FlowKey, Duration>; 2],
    period_ends_at: Option<Instant>,
}

impl FlowTimeouts {
    /// Notes a call of `flow` that has `timeout`, and returns the flow's longest recent timeout.
    pub fn record_call(&mut self, now: Instant, flow: FlowKey, timeout: Duration) -> Duration {
        let [present, previous] = &mut self.timeouts;
        let ends_at = self.period_ends_at.get_or_insert(now + PERIOD);
        if *ends_at <= now {
            *previous = std::mem::take(present);
            if *ends_at + PERIOD <= now {
                previous.clear();
            }
            *ends_at = now + PERIOD;
        }
        let previous_timeout = previous.get(&flow).copied().unwrap_or_default();
        let longest = present.entry(flow).or_default();
        *longest = timeout.max(*longest);
        previous_timeout.max(*longest)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn long_timeout_hides_only_the_recent_short_ones_of_its_own_flow() {
        let (mut timeouts, origin) = (FlowTimeouts::default(), Instant::now());
        for case @ (time_ms, client, timeout_ms, expected_ms) in [
            (0, "a", 2000, 2000),
            (10, "b", 300, 300),
            (1500, "a", 400, 2000),
            (2600, "a", 300, 400),
            (9000, "a", 100, 100),
        ] {
            let flow = FlowKey { client: client.into(), tree_id: 0, kind: 0 };
            let [time, timeout, expected] =
                [time_ms, timeout_ms, expected_ms].map(Duration::from_millis);
            assert_eq!(timeouts.record_call(origin + time, flow, timeout), expected, "{case:?}");
        }
    }
}
