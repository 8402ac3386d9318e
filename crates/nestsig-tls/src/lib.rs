//! Mutual TLS 1.3 in which each peer is identified by its node name.
//!
//! A certificate proves a name and nothing else. Whether that name may act as a parent, signer or
//! client is the caller's decision.

mod connector;
mod credentials;
mod error;
mod identity;
mod listener;
mod status_details;
#[cfg(feature = "testing")]
pub mod testing;

use std::time::Duration;

use tokio::io::BufReader;
use tokio::net::TcpStream;

pub use connector::{ClientStream, Target, connect, create_channel, create_endpoint};
pub use credentials::{CredentialFiles, Credentials, read_identity};
pub use error::{Error, Result};
pub use identity::{Identity, PublicKeyPin, get_dns_name, parse_dns_name};
pub use listener::{Connection, Listener, MAX_CONCURRENT_HANDSHAKES, ServerStream};
pub use status_details::{FilteredChannel, remove_status_details};

/// The limit on a TLS handshake, including the TCP connection on the client side.
pub const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);

/// rustls reads 4 KiB at a time, so without this buffer a large frame takes many system calls.
const READ_BUFFER_BYTES: usize = 64 * 1024;

fn prepare_socket(socket: TcpStream) -> std::io::Result<BufReader<TcpStream>> {
    socket.set_nodelay(true)?;
    Ok(BufReader::with_capacity(READ_BUFFER_BYTES, socket))
}
