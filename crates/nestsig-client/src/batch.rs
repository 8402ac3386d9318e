//! Runs many calls without overloading a coordinator.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering};

use futures::{StreamExt, stream};
use tokio::time::Instant;

use crate::dispatcher::get_timeout;
use crate::{Error, ErrorCode, Request};

/// How many calls of one batch are in progress at once: a coordinator's lowest limit.
const BATCH_CONCURRENCY: usize = 256;

/// Returns the results in order. Once [`BATCH_CONCURRENCY`] consecutive calls have timed out, the
/// remaining calls are not started, so an outage costs two timeouts whatever the batch's size.
pub(crate) async fn execute_batch<T, F: Future<Output = Result<T, Error>>>(
    requests: Vec<Request>,
    execute: impl Fn(Request) -> F,
) -> Vec<Result<T, Error>> {
    let (timeout_count, outage) = (&AtomicUsize::new(0), &OnceLock::<Error>::new());
    let execute = &execute;
    let calls = stream::iter(requests).map(|mut request| async move {
        if let Some(error) = outage.get() {
            return Err(error.clone());
        }
        // A call can time out before its deadline, when too little time is left for a repeat.
        let overdue_at = Instant::now() + get_timeout(&mut request) / 2;
        let result = execute(request).await;
        match &result {
            Err(error)
                if matches!(error.code(), ErrorCode::Overloaded | ErrorCode::OutcomeUnknown)
                    && Instant::now() >= overdue_at =>
            {
                if timeout_count.fetch_add(1, Ordering::Relaxed) + 1 == BATCH_CONCURRENCY {
                    let message = format!("not started after timeouts in its batch: {error}");
                    outage.get_or_init(|| Error::new(ErrorCode::Overloaded, message));
                }
            }
            _ => timeout_count.store(0, Ordering::Relaxed),
        }
        result
    });
    calls.buffered(BATCH_CONCURRENCY).collect().await
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::NonceRequest;

    /// Returns the number of successes and the duration of 5,000 calls.
    async fn run_batch(times_out: fn(&str) -> bool) -> (usize, Duration) {
        let requests = (0..5_000).map(|index| {
            Request::GetNonce(NonceRequest { nonce_id: index.to_string(), timeout_ms: None })
        });
        let started_at = Instant::now();
        let results = execute_batch(requests.collect(), |mut request| async move {
            if times_out(request.get_nonce_id().unwrap()) {
                tokio::time::sleep(get_timeout(&mut request)).await;
                return Err(Error::new(ErrorCode::OutcomeUnknown, ""));
            }
            Ok(())
        });
        (results.await.iter().flatten().count(), started_at.elapsed())
    }

    #[tokio::test(start_paused = true)]
    async fn outage_costs_at_most_two_timeouts() {
        assert!(run_batch(|_| true).await.1 <= Duration::from_secs(4));
    }

    #[tokio::test(start_paused = true)]
    async fn timeout_of_one_call_affects_no_other() {
        assert_eq!(run_batch(|nonce_id| nonce_id == "255").await.0, 4_999);
    }
}
