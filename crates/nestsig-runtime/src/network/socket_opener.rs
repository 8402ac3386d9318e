//! Opens the TCP connections of one dial.
//!
//! The kernel repeats a lost SYN only after a second, and a peer that returned meanwhile would count as
//! silent. While the link is needed, further connections are therefore started beside a pending one.

use std::io;
use std::net::SocketAddr;
use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::net::TcpStream;
use tokio::sync::{Notify, Semaphore};
use tokio::time::{Instant, sleep_until, timeout};

/// The least time between two connections to one address.
const CONNECT_INTERVAL: Duration = Duration::from_millis(50);
/// The kernel's delay before it repeats a SYN. A further connection is abandoned then.
const SYN_TIMEOUT: Duration = Duration::from_secs(1);

/// Bounds the file descriptors of the further connections of a process. Each needed address takes 20.
static SOCKET_PERMITS: Semaphore = Semaphore::const_new(512);

pub(super) struct SocketOpener<'a> {
    /// Notified while the link is needed.
    demand: &'a Notify,
    /// Whether a connection has failed since the last one opened.
    has_failed: AtomicBool,
}

impl<'a> SocketOpener<'a> {
    pub(super) fn new(demand: &'a Notify) -> Self {
        Self { demand, has_failed: AtomicBool::new(false) }
    }

    /// Notes that an attempt has ended without a TCP connection.
    pub(super) fn record_failure(&self) {
        self.has_failed.store(true, Ordering::Relaxed);
    }

    /// Returns a connection to `address`, and whether an earlier SYN was lost or refused.
    pub(super) async fn open_socket(&self, address: SocketAddr) -> io::Result<(TcpStream, bool)> {
        let started_at = Instant::now();
        let (mut first, mut others) = (pin!(TcpStream::connect(address)), FuturesUnordered::new());
        let mut next_start_time = started_at + CONNECT_INTERVAL;
        let (socket, was_syn_lost) = loop {
            let wait_for_demand = async move {
                sleep_until(next_start_time).await;
                self.demand.notified().await
            };
            tokio::select! {
                biased;
                result = &mut first => break (result?, started_at.elapsed() >= SYN_TIMEOUT),
                Some(result) = others.next() => if let Some(result) = result {
                    break (result?, true);
                },
                () = wait_for_demand => {
                    next_start_time = Instant::now() + CONNECT_INTERVAL;
                    others.push(connect_briefly(address));
                }
            }
        };
        Ok((socket, self.has_failed.swap(false, Ordering::Relaxed) || was_syn_lost))
    }
}

/// Returns `None` without a permit, or without an answer to the first SYN.
async fn connect_briefly(address: SocketAddr) -> Option<io::Result<TcpStream>> {
    let _permit = SOCKET_PERMITS.try_acquire().ok()?;
    timeout(SYN_TIMEOUT, TcpStream::connect(address)).await.ok()
}
