//! A fault that lengthens the round trip of every connection that this process has accepted.
//!
//! Every link has exactly one accepting end, so it is delayed once, whatever program dials it. TCP
//! itself does not see the delay.

use std::collections::VecDeque;
use std::io;
use std::pin::Pin;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, LazyLock, mpsc};
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use futures::task::AtomicWaker;
use tokio::io::{AsyncBufRead, AsyncRead, AsyncWrite, ReadBuf};

use super::Socket;

/// The chunks in transit in each direction, each of at most about 64 KiB.
const MAX_CHUNKS: usize = 4096;

static ONE_WAY_DELAY_NS: AtomicU64 = AtomicU64::new(0);

/// Wakes tasks in the order of the requests. Tokio's timers would add up to 2 ms each way.
static ALARMS: LazyLock<mpsc::Sender<(Instant, Arc<AtomicWaker>)>> = LazyLock::new(|| {
    let (sender, alarms) = mpsc::channel::<(Instant, Arc<AtomicWaker>)>();
    std::thread::spawn(move || {
        for (due_at, waker) in alarms {
            std::thread::sleep(due_at - Instant::now());
            waker.wake();
        }
    });
    sender
});

/// Adds `round_trip` to every accepted connection, half in each direction. Zero removes the delay.
pub fn set_link_delay(round_trip: Duration) {
    ONE_WAY_DELAY_NS.store(round_trip.as_nanos() as u64 / 2, Ordering::Relaxed);
}

/// The bytes in transit in one direction, with their arrival times.
#[derive(Debug, Default)]
struct DelayQueue {
    chunks: VecDeque<(Instant, Vec<u8>)>,
    waker: Arc<AtomicWaker>,
}

impl DelayQueue {
    fn is_bypassed(&self) -> bool {
        self.chunks.is_empty() && ONE_WAY_DELAY_NS.load(Ordering::Relaxed) == 0
    }

    fn push_chunk(&mut self, chunk: Vec<u8>) {
        let due_at =
            Instant::now() + Duration::from_nanos(ONE_WAY_DELAY_NS.load(Ordering::Relaxed));
        self.chunks.push_back((due_at, chunk));
        let _ = ALARMS.send((due_at, self.waker.clone()));
    }

    fn get_due_chunk(&self, context: &Context<'_>) -> Option<&[u8]> {
        let (due_at, chunk) = self.chunks.front()?;
        self.waker.register(context.waker());
        (*due_at <= Instant::now()).then_some(chunk)
    }

    fn consume_bytes(&mut self, count: usize) {
        self.chunks.pop_front_if(|(_, chunk)| {
            chunk.drain(..count);
            chunk.is_empty()
        });
    }
}

/// An accepted socket. Its owner always waits for input, so reads also complete delayed writes.
#[derive(Debug)]
pub struct DelayedSocket {
    socket: Socket,
    /// An empty chunk is the end of the stream.
    incoming: DelayQueue,
    outgoing: DelayQueue,
}

impl DelayedSocket {
    pub(super) fn new(socket: Socket) -> Self {
        Self { socket, incoming: DelayQueue::default(), outgoing: DelayQueue::default() }
    }

    fn write_due_chunks(&mut self, context: &mut Context<'_>) -> io::Result<()> {
        while let Some(chunk) = self.outgoing.get_due_chunk(context)
            && let Poll::Ready(count) = Pin::new(&mut self.socket).poll_write(context, chunk)?
        {
            self.outgoing.consume_bytes(count);
        }
        Ok(())
    }
}

impl AsyncRead for DelayedSocket {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let this = self.get_mut();
        this.write_due_chunks(context)?;
        let Self { socket, incoming, .. } = this;
        if incoming.is_bypassed() {
            return Pin::new(socket).poll_read(context, buffer);
        }
        while incoming.chunks.len() < MAX_CHUNKS
            && incoming.chunks.back().is_none_or(|(_, chunk)| !chunk.is_empty())
            && let Poll::Ready(result) = Pin::new(&mut *socket).poll_fill_buf(context)
        {
            let chunk = result.unwrap_or_default().to_vec();
            Pin::new(&mut *socket).consume(chunk.len());
            incoming.push_chunk(chunk);
        }
        let Some(chunk) = incoming.get_due_chunk(context) else { return Poll::Pending };
        let count = chunk.len().min(buffer.remaining());
        buffer.put_slice(&chunk[..count]);
        incoming.consume_bytes(count);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for DelayedSocket {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[io::IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.write_due_chunks(context)?;
        if self.outgoing.is_bypassed() {
            return Pin::new(&mut self.socket).poll_write_vectored(context, slices);
        }
        if self.outgoing.chunks.len() == MAX_CHUNKS {
            return Poll::Pending;
        }
        let mut chunk = Vec::new();
        let count = io::Write::write_vectored(&mut chunk, slices)?;
        self.outgoing.push_chunk(chunk);
        Poll::Ready(self.write_due_chunks(context).map(|()| count))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    /// Bytes in transit count as flushed, as they do on a real network.
    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(self.write_due_chunks(context))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(self.as_mut().poll_flush(context))?;
        if !self.outgoing.chunks.is_empty() {
            return Poll::Pending;
        }
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::{TcpListener, TcpStream};

    use super::*;

    #[tokio::test]
    async fn echo_is_complete_and_takes_at_least_the_round_trip() {
        let round_trip = Duration::from_millis(40);
        set_link_delay(round_trip);
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let mut server = DelayedSocket::new(Socket::new(listener.accept().await.unwrap().0));
        tokio::spawn(async move {
            let mut request = Vec::new();
            server.read_to_end(&mut request).await.unwrap();
            server.write_all(&request).await.unwrap();
            server.shutdown().await.unwrap();
        });
        let request: Vec<u8> = (0..100_000u32).flat_map(u32::to_be_bytes).collect();
        let (started_at, mut response) = (Instant::now(), Vec::new());
        client.write_all(&request).await.unwrap();
        client.shutdown().await.unwrap();
        client.read_to_end(&mut response).await.unwrap();
        assert!(response == request && started_at.elapsed() >= round_trip);
    }
}
