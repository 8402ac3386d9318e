//! The server side: an accept loop that yields authenticated connections.

use std::convert::Infallible;
use std::io::{self, IoSlice};
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use futures::Stream;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::task::JoinSet;
use tokio::time::{Sleep, sleep};
use tokio_rustls::TlsAcceptor;
use tracing::Instrument;

use crate::socket::STALLED_PEER_TIMEOUT;
use crate::verified_stream::Peer;
use crate::{Credentials, Error, HANDSHAKE_TIMEOUT, Identity, Result, ServerStream, Side};

const CONNECTION_ID_LABEL: &[u8] = b"EXPORTER-nestsig-connection-id";

/// Connections beyond this many handshakes wait in the kernel's backlog.
pub const MAX_CONCURRENT_HANDSHAKES: usize = 512;
const BACKLOG: u32 = 4096;
const HTTP2_PREFACE_BYTES: usize = 24;
/// Avoids a busy loop while the process has no free file descriptor.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);

/// A listening socket that requires a client certificate from a trusted CA.
#[derive(Debug)]
pub struct Listener {
    socket: TcpListener,
    local_address: SocketAddr,
    credentials: Credentials,
    protocols: &'static [&'static [u8]],
    handshakes: JoinSet<(SocketAddr, Result<Connection>)>,
}

impl Listener {
    /// Listens on `address` with `SO_REUSEADDR`. Must be called inside a Tokio runtime.
    pub fn bind(address: SocketAddr, credentials: &Credentials) -> Result<Self> {
        let listen = || {
            let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
            socket.set_reuseaddr(true)?;
            socket.bind(address)?;
            socket.listen(BACKLOG)
        };
        let socket = listen().map_err(|reason| Error::Bind { address, reason })?;
        Ok(Self {
            local_address: socket.local_addr()?,
            socket,
            credentials: credentials.clone(),
            protocols: &[],
            handshakes: JoinSet::new(),
        })
    }

    /// Prefers the application protocols `protocols` (ALPN) to HTTP, in that order, for a client that offers one.
    pub fn with_protocols(self, protocols: &'static [&'static [u8]]) -> Self {
        Self { protocols, ..self }
    }

    /// Returns the bound address.
    pub fn get_local_address(&self) -> SocketAddr {
        self.local_address
    }

    /// Returns the next authenticated connection, with `TCP_NODELAY`. The caller authorizes it.
    /// Failed handshakes are logged and skipped. Cancel safe.
    pub async fn accept(&mut self) -> Connection {
        loop {
            let has_capacity = self.handshakes.len() < MAX_CONCURRENT_HANDSHAKES;
            tokio::select! {
                Some(handshake) = self.handshakes.join_next() => match handshake {
                    Ok((_, Ok(connection))) => return connection,
                    Ok((address, Err(error))) => self.log_failed_handshake(address, &error),
                    Err(error) => tracing::warn!(%error, "a handshake task failed"),
                },
                accepted = self.socket.accept(), if has_capacity => match accepted {
                    Ok((socket, address)) => {
                        let handshake = perform_handshake(self.credentials.clone(), self.protocols, socket, address).in_current_span();
                        self.handshakes.spawn(async move { (address, handshake.await) });
                    }
                    Err(error) => {
                        tracing::warn!(listen = %self.local_address, %error, "cannot accept");
                        tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                    }
                },
            }
        }
    }

    /// Returns the connections as a stream, as tonic's `serve_with_incoming` takes it. Each fails
    /// without an HTTP/2 preface in 40 s, because hyper's keepalive starts only after that.
    pub fn into_stream(self) -> impl Stream<Item = std::result::Result<Connection, Infallible>> {
        futures::stream::unfold(self, |mut listener| async {
            let mut connection = listener.accept().await;
            connection.pending_preface =
                Some((HTTP2_PREFACE_BYTES, Box::pin(sleep(STALLED_PEER_TIMEOUT))));
            Some((Ok(connection), listener))
        })
    }

    fn log_failed_handshake(&self, remote_address: SocketAddr, error: &Error) {
        let listen = self.local_address;
        match error.get_io_kind() {
            // This is what the TCP health check of a load balancer does.
            Some(io::ErrorKind::UnexpectedEof | io::ErrorKind::ConnectionReset) => {
                tracing::debug!(%listen, %remote_address, "a client left without a handshake");
            }
            _ => tracing::warn!(%listen, %remote_address, %error, "cannot accept a connection"),
        }
    }
}

async fn perform_handshake(
    credentials: Credentials,
    protocols: &'static [&'static [u8]],
    socket: TcpStream,
    remote_address: SocketAddr,
) -> Result<Connection> {
    let socket = crate::socket::prepare_accepted_socket(socket)?;
    let generation = crate::SnapshotGuard::get_instance().wait_for_admission().await;
    let state = credentials.get_state();
    let mut config = state.server_config.clone();
    for protocol in protocols.iter().rev() {
        Arc::make_mut(&mut config).alpn_protocols.insert(0, protocol.to_vec());
    }
    let acceptor = TlsAcceptor::from(config);
    let stream = tokio::time::timeout(HANDSHAKE_TIMEOUT, acceptor.accept(socket))
        .await
        .map_err(|_| Error::HandshakeTimeout)??;
    let chain = stream.get_ref().1.peer_certificates().unwrap_or_default().to_vec();
    let identity = Identity::from_chain(&chain)?;
    let peer = Peer {
        name: identity.name.clone(),
        side: Side::Client,
        chain,
        verified_state: state,
        generation,
        tolerates_repeated_nonces: crate::gcm_siv::tolerates_repeated_nonces(stream.get_ref().1),
    };
    let exported = stream
        .get_ref()
        .1
        .export_keying_material([0; 8], CONNECTION_ID_LABEL, None)
        .map_err(io::Error::other)?;
    let (id, stream) =
        (u64::from_be_bytes(exported), ServerStream::new(stream, peer, &credentials)?);
    Ok(Connection { id, stream, peer: identity, remote_address, pending_preface: None })
}

/// An accepted connection. Under tonic, each request has the peer's [`Identity`] as an extension.
#[derive(Debug)]
pub struct Connection {
    /// Derives from the TLS session, so it depends on the client's random numbers too.
    pub id: u64,
    /// The encrypted stream.
    pub stream: ServerStream,
    /// The identity that the client proved.
    pub peer: Identity,
    /// The client's address.
    pub remote_address: SocketAddr,
    /// The number of bytes that must arrive before the timer ends.
    pending_preface: Option<(usize, Pin<Box<Sleep>>)>,
}

impl tonic::transport::server::Connected for Connection {
    type ConnectInfo = Identity;

    fn connect_info(&self) -> Identity {
        self.peer.clone()
    }
}

impl AsyncRead for Connection {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let initial_length = buffer.filled().len();
        let result = Pin::new(&mut self.stream).poll_read(context, buffer);
        if let Some((missing_bytes, timer)) = &mut self.pending_preface {
            *missing_bytes = missing_bytes.saturating_sub(buffer.filled().len() - initial_length);
            if *missing_bytes == 0 {
                self.pending_preface = None;
            } else if result.is_pending() && timer.as_mut().poll(context).is_ready() {
                return Poll::Ready(Err(io::Error::new(
                    io::ErrorKind::TimedOut,
                    "no HTTP/2 preface",
                )));
            }
        }
        result
    }
}

impl AsyncWrite for Connection {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(context, buffer)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffers: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write_vectored(context, buffers)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
