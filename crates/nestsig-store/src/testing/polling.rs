//! Waits for a condition in a test.

use std::time::{Duration, Instant};

/// Far above any expected wait, so that a loaded machine does not fail a test.
const WAIT_TIMEOUT: Duration = Duration::from_secs(90);

/// Polls `get_value` until it returns a value. Panics with `description` after 90 s.
pub async fn wait_for_value<T>(
    description: &str,
    mut get_value: impl AsyncFnMut() -> Option<T>,
) -> T {
    let start_time = Instant::now();
    loop {
        if let Some(value) = get_value().await {
            return value;
        }
        assert!(start_time.elapsed() < WAIT_TIMEOUT, "timeout while waiting for: {description}");
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}

/// Polls `condition` until it holds. Panics with `description` after 90 s.
pub async fn wait_until(description: &str, mut condition: impl AsyncFnMut() -> bool) {
    wait_for_value(description, async || condition().await.then_some(())).await;
}
