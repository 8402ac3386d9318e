//! The options of every TCP socket, and the streams around it.
//!
//! Linux waits at least 200 ms before it retransmits a packet that no later packet shows to be
//! lost. Since 6.15 a socket can lower that bound. On older kernels, [`ProbedStream`] supplies the
//! later packets. See `journal/packet-loss.md`.

#[cfg(feature = "fault-injection")]
mod delay;
mod options;
mod probe;

use std::io;

use tokio::io::BufReader;
use tokio::net::TcpStream;
use tokio_rustls::{client, server};

#[cfg(feature = "fault-injection")]
pub use self::delay::set_link_delay;
pub use self::probe::ProbedStream;

/// rustls reads 4 KiB at a time, so without this buffer a large frame takes many system calls.
const READ_BUFFER_BYTES: usize = 64 * 1024;

type Socket = BufReader<TcpStream>;
#[cfg(not(feature = "fault-injection"))]
type AcceptedSocket = Socket;
#[cfg(feature = "fault-injection")]
type AcceptedSocket = delay::DelayedSocket;

/// The client side of an established connection.
pub type ClientStream = crate::VerifiedStream<ProbedStream<client::TlsStream<Socket>>>;
/// The server side of an established connection.
pub type ServerStream = crate::VerifiedStream<ProbedStream<server::TlsStream<AcceptedSocket>>>;

pub(crate) fn prepare_socket(socket: TcpStream) -> io::Result<Socket> {
    socket.set_nodelay(true)?;
    Ok(BufReader::with_capacity(READ_BUFFER_BYTES, socket))
}

pub(crate) fn prepare_accepted_socket(socket: TcpStream) -> io::Result<AcceptedSocket> {
    let socket = prepare_socket(socket);
    #[cfg(feature = "fault-injection")]
    let socket = socket.map(delay::DelayedSocket::new);
    socket
}

impl From<client::TlsStream<Socket>> for ProbedStream<client::TlsStream<Socket>> {
    fn from(stream: client::TlsStream<Socket>) -> Self {
        let (socket, session) = stream.get_ref();
        let needs_probes = configure_loss_recovery(socket.get_ref(), session);
        Self::new(stream, needs_probes, |stream| {
            options::read_tcp_state(stream.get_ref().0.get_ref())
        })
    }
}

impl From<server::TlsStream<AcceptedSocket>> for ProbedStream<server::TlsStream<AcceptedSocket>> {
    fn from(stream: server::TlsStream<AcceptedSocket>) -> Self {
        let (socket, session) = stream.get_ref();
        let needs_probes = configure_loss_recovery(socket.get_ref(), session);
        Self::new(stream, needs_probes, |stream| {
            options::read_tcp_state(stream.get_ref().0.get_ref())
        })
    }
}

/// Lowers the retransmission timeout of `socket`, and returns whether it needs probes instead.
fn configure_loss_recovery(socket: &TcpStream, session: &rustls::CommonState) -> bool {
    !options::lower_retransmission_timeout(socket) && session.alpn_protocol() == Some(b"h2")
}
