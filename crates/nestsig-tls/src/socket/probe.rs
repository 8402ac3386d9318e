//! Tail loss probes (RFC 8985) above TLS, for kernels whose own probe waits 200 ms.
//!
//! While the last data of a connection is unacknowledged, the stream sends empty HTTP/2 frames. The
//! peer's selective acknowledgement of one makes the kernel retransmit what came before it.

use std::io::{self, IoSlice};
use std::ops::Deref;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::{Instant, Sleep};

use super::options::TcpState;

/// An empty frame on stream 0 with an unassigned type, which a peer must ignore (RFC 9113, 5.5).
/// A gRPC server would close the connection after a few PING frames.
const PROBE_FRAME: [u8; 9] = [0, 0, 0, 0xe4, 0, 0, 0, 0, 0];
/// The probes after one flush. The later ones cover a lost probe or a lost retransmission.
const MAX_PROBE_COUNT: u32 = 6;
/// A link under load writes more often than this, and so sends no probes.
const MIN_PROBE_INTERVAL: Duration = Duration::from_millis(4);

/// A TLS stream that follows unacknowledged data with probes, if its socket needs them.
#[derive(Debug)]
pub struct ProbedStream<S> {
    stream: S,
    read_state: fn(&S) -> io::Result<TcpState>,
    /// `None` if the stream sends no probes.
    timer: Option<Pin<Box<Sleep>>>,
    phase: Phase,
    interval: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Phase {
    Idle,
    /// The stream may be inside a frame. `h2` flushes only at the end of one.
    Unflushed,
    Flushed {
        probe_count: u32,
    },
}

impl<S> Deref for ProbedStream<S> {
    type Target = S;

    fn deref(&self) -> &S {
        &self.stream
    }
}

impl<S: AsyncWrite + Unpin> ProbedStream<S> {
    pub(super) fn new(
        stream: S,
        needs_probes: bool,
        read_state: fn(&S) -> io::Result<TcpState>,
    ) -> Self {
        let timer = needs_probes.then(|| Box::pin(tokio::time::sleep(Duration::ZERO)));
        Self { stream, read_state, timer, phase: Phase::Idle, interval: MIN_PROBE_INTERVAL }
    }

    /// Sends the probe that is due, and arranges a wake-up for the next.
    fn send_due_probes(&mut self, context: &mut Context<'_>) -> io::Result<()> {
        while let (Phase::Flushed { probe_count }, Some(timer)) = (self.phase, &mut self.timer)
            && timer.as_mut().poll(context).is_ready()
        {
            let state = (self.read_state)(&self.stream)?;
            self.interval = MIN_PROBE_INTERVAL.max(state.round_trip / 2);
            self.phase = Phase::Idle;
            if probe_count == MAX_PROBE_COUNT || state.unacknowledged_count <= probe_count {
                break;
            }
            // The TLS buffer is empty after a flush, so it takes the whole frame.
            if Pin::new(&mut self.stream).poll_write(context, &PROBE_FRAME)?.is_ready()
                && Pin::new(&mut self.stream).poll_flush(context)?.is_ready()
            {
                self.phase = Phase::Flushed { probe_count: probe_count + 1 };
                timer.as_mut().reset(Instant::now() + self.interval * (1 + probe_count / 2));
            }
        }
        Ok(())
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> AsyncRead for ProbedStream<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        // A write error must not hide data that has arrived. The next write reports it again.
        let _ = self.send_due_probes(context);
        Pin::new(&mut self.stream).poll_read(context, buffer)
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for ProbedStream<S> {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(buffer)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffers: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.phase = Phase::Unflushed;
        Pin::new(&mut self.stream).poll_write_vectored(context, buffers)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let this = self.get_mut();
        ready!(Pin::new(&mut this.stream).poll_flush(context))?;
        if let (Phase::Unflushed, Some(timer)) = (this.phase, &mut this.timer) {
            this.phase = Phase::Flushed { probe_count: 0 };
            timer.as_mut().reset(Instant::now() + this.interval);
            this.send_due_probes(context)?;
        }
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.timer = None;
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream};

    use super::*;

    fn report_unacknowledged<const COUNT: u32>(_: &DuplexStream) -> io::Result<TcpState> {
        Ok(TcpState { unacknowledged_count: COUNT, ..TcpState::default() })
    }

    /// Returns what follows a write while the stream waits for an answer that does not come.
    async fn collect_probes(
        read_state: fn(&DuplexStream) -> io::Result<TcpState>,
        is_flushed: bool,
    ) -> Vec<u8> {
        let (stream, mut peer) = tokio::io::duplex(1024);
        let mut stream = ProbedStream::new(stream, true, read_state);
        stream.write_all(b"data").await.unwrap();
        if is_flushed {
            stream.flush().await.unwrap();
        }
        assert!(tokio::time::timeout(Duration::from_secs(1), stream.read_u8()).await.is_err());
        drop(stream);
        let mut received = Vec::new();
        peer.read_to_end(&mut received).await.unwrap();
        received.strip_prefix(b"data").unwrap().to_vec()
    }

    #[tokio::test(start_paused = true)]
    async fn only_flushed_and_unacknowledged_data_is_followed_by_probes() {
        let expected = PROBE_FRAME.repeat(MAX_PROBE_COUNT as usize);
        assert_eq!(collect_probes(report_unacknowledged::<100>, true).await, expected);
        assert_eq!(collect_probes(report_unacknowledged::<1>, true).await, PROBE_FRAME);
        assert!(collect_probes(report_unacknowledged::<0>, true).await.is_empty());
        assert!(collect_probes(report_unacknowledged::<100>, false).await.is_empty());
    }
}
