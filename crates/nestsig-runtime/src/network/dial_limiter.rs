//! Bounds concurrent outbound handshakes. Thousands that share one thread would all time out.

use std::pin::pin;
use std::time::Duration;

use tokio::sync::Semaphore;

const PERMIT_COUNT: usize = 64;
/// A dial that takes longer is waiting for its peer, and continues without its permit.
const PERMIT_DURATION: Duration = Duration::from_millis(100);

pub(super) struct DialLimiter {
    permits: Semaphore,
    /// For peers whose last dial timed out, so that their retries do not delay other peers.
    unresponsive_permits: Semaphore,
}

impl DialLimiter {
    pub(super) const fn new() -> Self {
        Self {
            permits: Semaphore::const_new(PERMIT_COUNT),
            unresponsive_permits: Semaphore::const_new(PERMIT_COUNT),
        }
    }

    /// Waits for a permit and then polls `dial`, whose own timeout therefore excludes the wait.
    pub(super) async fn run_dial<F: Future>(&self, is_unresponsive: bool, dial: F) -> F::Output {
        let permits = if is_unresponsive { &self.unresponsive_permits } else { &self.permits };
        let permit = permits.acquire().await;
        let mut dial = pin!(dial);
        if let Ok(output) = tokio::time::timeout(PERMIT_DURATION, &mut dial).await {
            return output;
        }
        drop(permit);
        dial.await
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use nestsig_tls::HANDSHAKE_TIMEOUT;
    use tokio::time::{Instant, sleep};

    use super::*;

    /// Returns how long a dial that lasts for `duration` waits for its permit.
    async fn measure_wait(
        limiter: &DialLimiter,
        is_unresponsive: bool,
        duration: Duration,
    ) -> Duration {
        let start_time = Instant::now();
        limiter.run_dial(is_unresponsive, async { sleep(duration).await }).await;
        start_time.elapsed() - duration
    }

    #[tokio::test(start_paused = true)]
    async fn permit_returns_when_its_dial_ends_or_stalls() {
        let limiter = DialLimiter::new();
        for duration in [PERMIT_DURATION / 10, HANDSHAKE_TIMEOUT] {
            let dials = (0..=PERMIT_COUNT).map(|_| measure_wait(&limiter, false, duration));
            let mut waits = join_all(dials).await;
            waits.retain(|wait| !wait.is_zero());
            assert_eq!(waits, [duration.min(PERMIT_DURATION)]);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn unresponsive_peers_do_not_delay_another_peer() {
        let limiter = DialLimiter::new();
        let retries = join_all((0..3000).map(|_| measure_wait(&limiter, true, HANDSHAKE_TIMEOUT)));
        let (_, wait) = tokio::join!(retries, async {
            sleep(PERMIT_DURATION / 2).await;
            measure_wait(&limiter, false, Duration::ZERO).await
        });
        assert_eq!(wait, Duration::ZERO);
    }
}
