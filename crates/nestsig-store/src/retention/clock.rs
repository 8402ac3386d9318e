//! A clock that a jump of the system time cannot advance.

use tokio::time::Instant;

/// Continues the stored reading at the rate of the monotonic clock, and never passes the system
/// time. It therefore stops while no coordinator runs.
pub(crate) struct RetentionClock {
    max_start_time_ms: u64,
    /// An earlier reading, and its instant.
    base: Option<(u64, Instant)>,
}

impl RetentionClock {
    /// Without a stored reading, the clock starts at the system time or at `max_start_time_ms`,
    /// whichever is earlier.
    pub(crate) fn new(max_start_time_ms: Option<u64>) -> Self {
        Self { max_start_time_ms: max_start_time_ms.unwrap_or(u64::MAX), base: None }
    }

    /// `stored_time_ms` is the last reading that any coordinator stored before `now`, or 0.
    pub(crate) fn read_time_ms(
        &mut self,
        now: Instant,
        system_time_ms: u64,
        stored_time_ms: u64,
    ) -> u64 {
        let own_time_ms =
            self.base.map(|(time_ms, instant)| time_ms + (now - instant).as_millis() as u64);
        let time_ms = match (own_time_ms, stored_time_ms) {
            (Some(own_time_ms), _) if own_time_ms >= stored_time_ms => own_time_ms,
            (_, 0) => self.base.insert((system_time_ms.min(self.max_start_time_ms), now)).0,
            _ => self.base.insert((stored_time_ms, now)).0,
        };
        time_ms.min(system_time_ms)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    const FUTURE_MS: u64 = 1 << 50;

    #[test]
    fn jump_of_the_system_time_never_advances_it() {
        let (mut clock, start) = (RetentionClock::new(None), Instant::now());
        for (elapsed_ms, system_time_ms, expected) in
            [(0, 1000, 1000), (10, FUTURE_MS, 1010), (20, 5, 5), (30, 1030, 1030)]
        {
            let now = start + Duration::from_millis(elapsed_ms);
            assert_eq!(clock.read_time_ms(now, system_time_ms, 0), expected);
        }
    }

    #[test]
    fn restart_with_a_wrong_system_time_continues_from_earlier_evidence() {
        assert_eq!(RetentionClock::new(None).read_time_ms(Instant::now(), FUTURE_MS, 1000), 1000);
        assert_eq!(RetentionClock::new(Some(900)).read_time_ms(Instant::now(), FUTURE_MS, 0), 900);
    }
}
