//! The options of every TCP socket, and the streams around it.
//!
//! Linux waits at least 200 ms before it retransmits a packet that no later packet shows to be
//! lost. Since 6.15 a socket can lower that bound. On older kernels, only `rto_min` on a route
//! does. See `journal/packet-loss.md`.

#[cfg(feature = "fault-injection")]
mod delay;

use std::io;
use std::time::Duration;

use nix::sys::socket::setsockopt;
use nix::{libc, setsockopt_impl, sockopt_impl};
use tokio::io::BufReader;
use tokio::net::TcpStream;
use tokio_rustls::{client, server};

#[cfg(feature = "fault-injection")]
pub use self::delay::set_link_delay;

/// rustls reads 4 KiB at a time, so without this buffer a large frame takes many system calls.
const READ_BUFFER_BYTES: usize = 64 * 1024;
/// How long an accepted connection waits for a peer that reads nothing, or sends no HTTP/2 preface.
pub(crate) const STALLED_PEER_TIMEOUT: Duration = Duration::from_secs(40);
/// From `linux/tcp.h`, since Linux 6.15.
const TCP_RTO_MIN_US: libc::c_int = 45;
/// The kernel rounds up to ticks and requires two. The second value is for a tick of 10 ms.
const MIN_RETRANSMISSION_TIMEOUTS_US: [libc::c_int; 2] = [5_000, 20_000];
/// If this environment variable is set, sockets behave as on a kernel before 6.15.
#[cfg(feature = "fault-injection")]
const OLD_KERNEL_VARIABLE: &str = "NESTSIG_NO_TCP_RTO_MIN";

sockopt_impl!(TcpRtoMinUs, SetOnly, libc::IPPROTO_TCP, TCP_RTO_MIN_US, libc::c_int);
sockopt_impl!(TcpUserTimeoutMs, SetOnly, libc::IPPROTO_TCP, libc::TCP_USER_TIMEOUT, u32);

type Socket = BufReader<TcpStream>;
#[cfg(not(feature = "fault-injection"))]
type AcceptedSocket = Socket;
#[cfg(feature = "fault-injection")]
type AcceptedSocket = delay::DelayedSocket;

/// The client side of an established connection.
pub type ClientStream = crate::VerifiedStream<client::TlsStream<Socket>>;
/// The server side of an established connection.
pub type ServerStream = crate::VerifiedStream<server::TlsStream<AcceptedSocket>>;

pub(crate) fn prepare_socket(socket: TcpStream) -> io::Result<Socket> {
    socket.set_nodelay(true)?;
    lower_retransmission_timeout(&socket);
    Ok(BufReader::with_capacity(READ_BUFFER_BYTES, socket))
}

pub(crate) fn prepare_accepted_socket(socket: TcpStream) -> io::Result<AcceptedSocket> {
    // After a failed keepalive, hyper waits until it has written a GOAWAY frame.
    setsockopt(&socket, TcpUserTimeoutMs, &(STALLED_PEER_TIMEOUT.as_millis() as u32))?;
    let socket = prepare_socket(socket);
    #[cfg(feature = "fault-injection")]
    let socket = socket.map(delay::DelayedSocket::new);
    socket
}

/// An older kernel rejects every value, and keeps its default.
fn lower_retransmission_timeout(socket: &TcpStream) {
    #[cfg(feature = "fault-injection")]
    if std::env::var_os(OLD_KERNEL_VARIABLE).is_some() {
        return;
    }
    for value in &MIN_RETRANSMISSION_TIMEOUTS_US {
        if setsockopt(socket, TcpRtoMinUs, value).is_ok() {
            return;
        }
    }
}
