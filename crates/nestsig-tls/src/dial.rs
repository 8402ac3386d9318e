//! Opens a connection to a host name. The lookup, and each address's TCP connection and handshake,
//! have timeouts of their own.

use std::collections::HashMap;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::{LazyLock, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use futures::channel::oneshot;
use futures::future::Shared;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::time::timeout;

use crate::{Error, Result};

/// By default, glibc tries up to three name servers twice, for 5 s each.
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(30);
const TCP_CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// The next address is tried this long after the previous one, as RFC 8305 recommends.
const ATTEMPT_DELAY: Duration = Duration::from_millis(250);
/// The longest that a slow name server delays a `fork`.
const SUSPENSION_TIMEOUT: Duration = Duration::from_secs(1);

type Lookup = Shared<oneshot::Receiver<std::result::Result<Vec<SocketAddr>, String>>>;

/// The lookups in progress, by host. They cannot be cancelled, so all callers share one thread.
static LOOKUPS: LazyLock<Mutex<HashMap<String, Lookup>>> = LazyLock::new(Mutex::default);

/// A step in opening a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, thiserror::Error)]
#[expect(missing_docs, reason = "the messages document the variants")]
pub enum Stage {
    #[error("name lookup of")]
    Lookup,
    #[error("TCP connection to")]
    Tcp,
    #[error("TLS handshake with")]
    Handshake,
}

impl Stage {
    /// Runs `operation` within this stage's timeout. The error names the stage and `address`.
    pub(crate) async fn run_operation<T>(
        self,
        address: impl ToString,
        operation: impl Future<Output = io::Result<T>>,
    ) -> Result<T> {
        let duration = match self {
            Self::Lookup => LOOKUP_TIMEOUT,
            Self::Tcp => TCP_CONNECT_TIMEOUT,
            Self::Handshake => crate::HANDSHAKE_TIMEOUT,
        };
        let result = timeout(duration, operation).await.unwrap_or_else(|_| {
            Err(io::Error::new(io::ErrorKind::TimedOut, format!("no answer within {duration:?}")))
        });
        result.map_err(|reason| Error::Connect {
            stage: self,
            address: address.to_string(),
            reason,
        })
    }
}

/// Returns the socket addresses of `host`, which is a DNS name or an IP address.
pub async fn resolve_host(host: &str, port: u16) -> Result<Vec<SocketAddr>> {
    if let Ok(ip) = host.parse() {
        return Ok(vec![SocketAddr::new(ip, port)]);
    }
    let lookup =
        async { start_lookup(host)?.await.map_err(io::Error::other)?.map_err(io::Error::other) };
    let mut addresses = Stage::Lookup.run_operation(host, lookup).await?;
    addresses.iter_mut().for_each(|address| address.set_port(port));
    Ok(addresses)
}

/// Tokio's own lookup panics if the process has reached its limit on threads.
fn start_lookup(host: &str) -> io::Result<Lookup> {
    let mut lookups = lock_lookups();
    if let Some(lookup) = lookups.get(host) {
        return Ok(lookup.clone());
    }
    let (sender, receiver) = oneshot::channel();
    let name = host.to_owned();
    std::thread::Builder::new().name("lookup".into()).spawn(move || {
        let result = (name.as_str(), 0).to_socket_addrs();
        lock_lookups().remove(&name);
        let _ = sender.send(result.map(Vec::from_iter).map_err(|error| error.to_string()));
    })?;
    Ok(lookups.entry(host.into()).or_insert(receiver.shared()).clone())
}

fn lock_lookups() -> MutexGuard<'static, HashMap<String, Lookup>> {
    LOOKUPS.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Keeps name lookups from starting, across a `fork`.
#[must_use]
pub struct SuspendedLookups {
    lookups: MutexGuard<'static, HashMap<String, Lookup>>,
    process_id: u32,
}

/// Waits for the lookups in progress, which may hold locks of the C library's resolver. One that
/// outlasts this wait is blocked on its name server instead.
pub fn suspend_lookups() -> SuspendedLookups {
    let deadline = Instant::now() + SUSPENSION_TIMEOUT;
    loop {
        let lookups = lock_lookups();
        if lookups.is_empty() || Instant::now() >= deadline {
            return SuspendedLookups { lookups, process_id: std::process::id() };
        }
        drop(lookups);
        std::thread::sleep(Duration::from_millis(1));
    }
}

impl Drop for SuspendedLookups {
    fn drop(&mut self) {
        if self.process_id != std::process::id() {
            // Their threads and waiting tasks exist only in the parent.
            self.lookups.drain().for_each(std::mem::forget);
        }
    }
}

/// Returns the result of the first of `attempts` that succeeds, or all errors. An attempt starts
/// when the one before it has failed or has run for 250 ms, so a dead address delays only that long.
pub async fn race_attempts<T, E>(
    attempts: Vec<impl Future<Output = std::result::Result<T, E>>>,
) -> std::result::Result<T, Vec<E>> {
    let (mut waiting, mut running) = (attempts.into_iter(), FuturesUnordered::new());
    let mut errors = Vec::new();
    loop {
        running.extend(waiting.next());
        tokio::select! {
            result = running.next() => match result {
                Some(Ok(connection)) => return Ok(connection),
                Some(Err(error)) => errors.push(error),
                None => return Err(errors),
            },
            () = tokio::time::sleep(ATTEMPT_DELAY), if waiting.len() > 0 => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpListener;

    use super::*;
    use crate::testing::TestAuthority;
    use crate::{HANDSHAKE_TIMEOUT, Listener, Target, connect};

    /// Makes the lookup of `host` wait for the returned sender.
    fn mock_lookup(host: &str) -> oneshot::Sender<std::result::Result<Vec<SocketAddr>, String>> {
        let (sender, receiver) = oneshot::channel();
        lock_lookups().insert(host.into(), receiver.shared());
        sender
    }

    #[tokio::test]
    async fn slow_lookup_and_dead_addresses_do_not_prevent_a_connection() {
        let credentials = TestAuthority::generate().issue_credentials("a");
        let mut listener = Listener::bind(([127, 0, 0, 1], 0).into(), &credentials).unwrap();
        let port = listener.get_local_address().port();
        let [silent, refusing, working] = [2, 3, 1].map(|host| ([127, 0, 0, host], port).into());
        let _silent_listener = TcpListener::bind(silent).await.unwrap();
        let lookup = mock_lookup("slow.invalid");
        let answer_late = async {
            tokio::time::pause();
            tokio::time::sleep(2 * HANDSHAKE_TIMEOUT).await;
            tokio::time::resume();
            lookup.send(Ok(vec![silent, refusing, working])).unwrap();
            tokio::spawn(async move { listener.accept().await });
        };
        let target = Target::for_node("a", &format!("slow.invalid:{port}"));
        tokio::join!(connect(&credentials, &target), answer_late).0.unwrap();
    }

    #[tokio::test]
    async fn error_names_the_stage() {
        let credentials = TestAuthority::generate().issue_credentials("a");
        let get_error = async |address: &str| {
            connect(&credentials, &Target::for_node("a", address)).await.unwrap_err().to_string()
        };
        let listener = TcpListener::bind("127.0.0.4:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let (error, ()) =
            tokio::join!(get_error(&address), async { drop(listener.accept().await) });
        assert!(error.starts_with(&format!("TLS handshake with {address} failed")), "{error}");

        drop(listener);
        let error = get_error(&address).await;
        assert!(error.starts_with(&format!("TCP connection to {address} failed")), "{error}");

        let _lookup = mock_lookup("silent.invalid");
        tokio::time::pause();
        let expected = "name lookup of silent.invalid failed: no answer within 30s";
        assert_eq!(get_error("silent.invalid:1").await, expected);
    }
}
