//! Ends a connection as soon as a new handshake with the same peer would fail: when its certificate
//! expires, its key is revoked, or its CA is removed. The [`SnapshotGuard`] can also end it, or
//! suspend its writes. Every connection passes through this type.

use std::io::{self, IoSlice};
use std::ops::{Deref, DerefMut};
use std::pin::Pin;
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll};
use std::time::Duration;

use futures::task::AtomicWaker;
use rustls::pki_types::CertificateDer;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::watch;
use tokio_util::task::AbortOnDropHandle;
use tracing::Instrument;

use crate::credentials::State;
use crate::{Credentials, Error, Expiry, Result, Side, SnapshotGuard};

/// Timers ignore a suspension of the machine and steps of the system clock, which expiry follows.
const CLOCK_CHECK_INTERVAL: Duration = Duration::from_secs(60);
const RESUMPTION_REASON: &str = "this process was paused, or has resumed from a snapshot";

/// A stream whose reads and writes fail once its peer is no longer trusted.
#[derive(Debug)]
pub struct VerifiedStream<S> {
    stream: S,
    rejection: Arc<Rejection>,
    peer: Peer,
    states: watch::Receiver<Arc<State>>,
    _watcher: AbortOnDropHandle<()>,
    _expiry: Option<Arc<Expiry>>,
}

#[derive(Debug, Default)]
struct Rejection {
    reason: OnceLock<String>,
    reader: AtomicWaker,
    writer: AtomicWaker,
}

impl Rejection {
    fn reject_peer(&self, name: &str, error: &Error) {
        self.reason.get_or_init(|| {
            tracing::warn!(peer = name, %error, "closing a connection");
            format!("`{name}` is no longer trusted: {error}")
        });
    }
}

/// The other end of a connection whose handshake succeeded.
#[derive(Clone, Debug)]
pub(crate) struct Peer {
    pub(crate) name: Arc<str>,
    pub(crate) side: Side,
    pub(crate) chain: Vec<CertificateDer<'static>>,
    /// The credentials under which `chain` was last verified.
    pub(crate) verified_state: Arc<State>,
    /// The generation in which the handshake started.
    pub(crate) generation: u64,
    pub(crate) tolerates_repeated_nonces: bool,
}

impl Peer {
    /// Fails if `state` revokes one of the peer's keys, or lacks its CA.
    fn check_trust(&self, State { trust, .. }: &State) -> Result<()> {
        if trust.may_be_revoked(&self.chain) || !trust.includes(&self.verified_state.trust) {
            trust.verify_chain(&self.chain, self.side)?;
        }
        Ok(())
    }

    async fn wait_for_rejection(&mut self, credentials: &Credentials) -> Error {
        let mut states = credentials.subscribe_to_state();
        let mut next_expiry = Expiry::find_earliest(&self.chain);
        loop {
            let state = states.borrow_and_update().clone();
            let remaining = next_expiry.map_or(Some(Duration::MAX), Expiry::get_remaining_time);
            if (remaining.is_none() || !state.trust.includes(&self.verified_state.trust))
                && let Err(error) = state.trust.verify_chain(&self.chain, self.side)
            {
                return error;
            }
            self.verified_state = state;
            if let Some(remaining) = remaining {
                let timeout = remaining.min(CLOCK_CHECK_INTERVAL);
                let _ = tokio::time::timeout(timeout, states.changed()).await;
            } else {
                // The certificate that expired is not on the path to the CA.
                let expiries = self.chain.iter().filter_map(Expiry::from_certificate);
                next_expiry = expiries.filter(|expiry| Some(*expiry) > next_expiry).min();
            }
        }
    }
}

/// Wakes `writer` at each admission, and returns when the connections of `generation` have ended.
async fn follow_snapshot_guard(
    generation: u64,
    tolerates_repeated_nonces: bool,
    writer: &AtomicWaker,
) {
    let guard = SnapshotGuard::get_instance();
    let mut changes = guard.subscribe_to_changes();
    while !guard.has_ended(generation, tolerates_repeated_nonces) {
        writer.wake();
        let _ = changes.changed().await;
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Direction {
    Read,
    Write,
}

impl<S: Unpin> VerifiedStream<S> {
    /// Fails if `peer` has a revoked key.
    pub(crate) fn new(stream: S, peer: Peer, credentials: &Credentials) -> Result<Self> {
        let mut states = credentials.subscribe_to_state();
        let state = states.borrow_and_update().clone();
        peer.check_trust(&state)?;
        let expiry = Expiry::find_earliest(&peer.chain);
        let expiry = credentials.get_peer_expiries().record_expiry(&peer.name, expiry);
        let rejection = Arc::<Rejection>::default();
        let (shared, credentials) = (rejection.clone(), credentials.clone());
        let Peer { generation, tolerates_repeated_nonces, .. } = peer;
        let mut watched_peer = peer.clone();
        let watch_peer = async move {
            tokio::select! {
                error = watched_peer.wait_for_rejection(&credentials) => shared.reject_peer(&watched_peer.name, &error),
                () = follow_snapshot_guard(generation, tolerates_repeated_nonces, &shared.writer) => {
                    let _ = shared.reason.set(RESUMPTION_REASON.into());
                }
            }
            shared.reader.wake();
            shared.writer.wake();
        };
        let watcher = AbortOnDropHandle::new(tokio::spawn(watch_peer.in_current_span()));
        Ok(Self { stream, rejection, peer, states, _watcher: watcher, _expiry: expiry })
    }

    fn poll_operation<T>(
        &mut self,
        context: &mut Context<'_>,
        direction: Direction,
        operation: impl FnOnce(Pin<&mut S>, &mut Context<'_>) -> Poll<io::Result<T>>,
    ) -> Poll<io::Result<T>> {
        let guard = SnapshotGuard::get_instance();
        let current_generation = guard.check_generation();
        if guard.has_ended(self.peer.generation, self.peer.tolerates_repeated_nonces) {
            self.rejection.reason.get_or_init(|| RESUMPTION_REASON.into());
        }
        // The watcher may run later than a write that the frames behind a peer's statement have caused.
        if self.states.has_changed().unwrap_or(false) {
            let state = self.states.borrow_and_update().clone();
            if let Err(error) = self.peer.check_trust(&state) {
                self.rejection.reject_peer(&self.peer.name, &error);
            }
        }
        if self.rejection.reason.get().is_none() {
            let is_suspended =
                direction == Direction::Write && !guard.is_admitted(current_generation);
            if !is_suspended
                && let Poll::Ready(result) = operation(Pin::new(&mut self.stream), context)
            {
                return Poll::Ready(result);
            }
            match direction {
                Direction::Read => self.rejection.reader.register(context.waker()),
                Direction::Write => self.rejection.writer.register(context.waker()),
            }
            if is_suspended && guard.is_admitted(current_generation) {
                context.waker().wake_by_ref();
            }
        }
        self.rejection.reason.get().map_or(Poll::Pending, |reason| {
            Poll::Ready(Err(io::Error::new(io::ErrorKind::ConnectionAborted, reason.as_str())))
        })
    }
}

impl<S> Deref for VerifiedStream<S> {
    type Target = S;

    fn deref(&self) -> &S {
        &self.stream
    }
}

impl<S> DerefMut for VerifiedStream<S> {
    fn deref_mut(&mut self) -> &mut S {
        &mut self.stream
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for VerifiedStream<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        self.poll_operation(context, Direction::Read, |stream, context| {
            stream.poll_read(context, buffer)
        })
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for VerifiedStream<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_operation(context, Direction::Write, |stream, context| {
            stream.poll_write(context, buffer)
        })
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffers: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.poll_operation(context, Direction::Write, |stream, context| {
            stream.poll_write_vectored(context, buffers)
        })
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.poll_operation(context, Direction::Write, S::poll_flush)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.poll_operation(context, Direction::Write, S::poll_shutdown)
    }
}
