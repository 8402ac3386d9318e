//! Linux's TCP socket options for which `nix` has no type.

use std::time::Duration;

use nix::sys::socket::{getsockopt, setsockopt};
use nix::{getsockopt_impl, libc, setsockopt_impl, sockopt_impl};
use tokio::net::TcpStream;

/// From `linux/tcp.h`, since Linux 6.15.
const TCP_RTO_MIN_US: libc::c_int = 45;
/// The kernel rounds up to ticks and requires two. The second value is for a tick of 10 ms.
const MIN_RETRANSMISSION_TIMEOUTS_US: [libc::c_int; 2] = [5_000, 20_000];
/// If this environment variable is set, sockets behave as on a kernel before 6.15.
#[cfg(feature = "fault-injection")]
const OLD_KERNEL_VARIABLE: &str = "NESTSIG_NO_TCP_RTO_MIN";

/// The indexes of `tcpi_unacked` and `tcpi_rtt` among the 32-bit words of `struct tcp_info`.
const UNACKED_INDEX: usize = 6;
const RTT_INDEX: usize = 17;

sockopt_impl!(TcpRtoMinUs, SetOnly, libc::IPPROTO_TCP, TCP_RTO_MIN_US, libc::c_int);
sockopt_impl!(TcpInfoPrefix, GetOnly, libc::IPPROTO_TCP, libc::TCP_INFO, [u32; RTT_INDEX + 1]);

/// What the kernel knows about the packets that a socket has sent.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct TcpState {
    /// The packets beyond the cumulative acknowledgement.
    pub unacknowledged_count: u32,
    /// The smoothed round-trip time.
    pub round_trip: Duration,
}

/// Returns whether the kernel accepted a lower bound on the retransmission timeout.
pub(super) fn lower_retransmission_timeout(socket: &TcpStream) -> bool {
    #[cfg(feature = "fault-injection")]
    if std::env::var_os(OLD_KERNEL_VARIABLE).is_some() {
        return false;
    }
    MIN_RETRANSMISSION_TIMEOUTS_US
        .iter()
        .any(|value| setsockopt(socket, TcpRtoMinUs, value).is_ok())
}

pub(super) fn read_tcp_state(socket: &TcpStream) -> std::io::Result<TcpState> {
    let words = getsockopt(socket, TcpInfoPrefix)?;
    Ok(TcpState {
        unacknowledged_count: words[UNACKED_INDEX],
        round_trip: Duration::from_micros(words[RTT_INDEX].into()),
    })
}

#[cfg(test)]
mod tests {
    use std::mem::offset_of;

    use super::*;

    #[test]
    fn word_indexes_match_the_layout_of_tcp_info() {
        let offsets =
            [offset_of!(libc::tcp_info, tcpi_unacked), offset_of!(libc::tcp_info, tcpi_rtt)];
        assert_eq!(offsets, [UNACKED_INDEX * 4, RTT_INDEX * 4]);
    }
}
