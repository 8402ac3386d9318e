//! A member that cannot read its own records says so, and leaves the leadership to one that can.
//!
//! It keeps voting and replicating, so that damaged blocks on several members do not stop the store.

use std::convert::Infallible;
use std::time::Duration;

use tokio::time::Instant;

use crate::replica::Replica;

const POLL_INTERVAL: Duration = Duration::from_millis(50);
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
const LOG_INTERVAL: Duration = Duration::from_secs(10);

/// Repeats a failed read until it succeeds, and meanwhile transfers any leadership.
pub(crate) async fn monitor_failed_reads(replica: &Replica) -> Infallible {
    let mut last_log_time: Option<Instant> = None;
    loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        let Err(error) = replica.state_machine.repeat_failed_read().await else { continue };
        if last_log_time.is_none_or(|time| time.elapsed() >= LOG_INTERVAL) {
            last_log_time = Some(Instant::now());
            tracing::error!(
                %error,
                "store member cannot read its records, and leads only if no other member can; \
                 empty its store directory while the others are ready"
            );
        }
        if let Some(successor) =
            replica.select_successor().await.filter(|successor| successor.is_ready)
        {
            replica.transfer_leadership(successor).await;
        }
        tokio::time::sleep(RETRY_INTERVAL).await;
    }
}
