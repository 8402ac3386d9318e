//! A TCP proxy at the witness's address, which records the witness's ciphertext.

use std::net::SocketAddr;
use std::os::fd::AsRawFd;
use std::sync::Arc;

use tokio::io::{self, AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::OwnedWriteHalf;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Mutex;

/// Nothing is forwarded to a signer while this is locked.
pub(crate) struct ProxyState {
    pub upstream_address: SocketAddr,
    pub connections: Vec<Connection>,
}

pub(crate) struct Connection {
    /// Every byte forwarded to the signer.
    pub ciphertext: Vec<u8>,
    to_signer: OwnedWriteHalf,
}

impl Connection {
    /// Returns whether the signer's kernel has acknowledged all of `ciphertext`.
    #[allow(unsafe_code, reason = "SIOCOUTQ has no safe wrapper")]
    pub(crate) fn is_delivered(&self) -> bool {
        let (descriptor, mut byte_count) = (self.to_signer.as_ref().as_raw_fd(), 0i32);
        // SAFETY: this request writes one `int` to the given address.
        let result =
            unsafe { nix::libc::ioctl(descriptor, nix::libc::TIOCOUTQ, &raw mut byte_count) };
        assert_eq!(result, 0);
        byte_count == 0
    }
}

pub(crate) async fn start_proxy(
    upstream_address: SocketAddr,
) -> (SocketAddr, Arc<Mutex<ProxyState>>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let state = Arc::new(Mutex::new(ProxyState { upstream_address, connections: Vec::new() }));
    let result = (listener.local_addr().unwrap(), state.clone());
    tokio::spawn(async move {
        while let Ok((signer, _)) = listener.accept().await {
            tokio::spawn(forward_connection(signer, state.clone()));
        }
    });
    result
}

async fn forward_connection(signer: TcpStream, state: Arc<Mutex<ProxyState>>) -> io::Result<()> {
    let (mut from_signer, to_signer) = signer.into_split();
    let (index, upstream_address) = {
        let mut state = state.lock().await;
        state.connections.push(Connection { ciphertext: Vec::new(), to_signer });
        (state.connections.len() - 1, state.upstream_address)
    };
    let (mut from_witness, mut to_witness) =
        TcpStream::connect(upstream_address).await?.into_split();
    tokio::spawn(async move { io::copy(&mut from_signer, &mut to_witness).await });
    let mut buffer = [0; 4096];
    while let Ok(byte_count @ 1..) = from_witness.read(&mut buffer).await {
        let connection = &mut state.lock().await.connections[index];
        connection.ciphertext.extend(&buffer[..byte_count]);
        connection.to_signer.write_all(&buffer[..byte_count]).await?;
    }
    state.lock().await.connections[index].to_signer.shutdown().await
}
