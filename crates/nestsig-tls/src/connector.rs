//! The client side: authenticated streams and gRPC channels.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use hyper_util::rt::TokioIo;
use rustls::pki_types::{CertificateDer, ServerName};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;
use tokio_util::task::AbortOnDropHandle;
use tonic::transport::{Channel, Endpoint};
use tracing::Instrument;

use crate::verified_stream::Peer;
use crate::{
    ClientStream, Credentials, Error, Identity, PublicKeyPin, Result, Stage, get_dns_name,
    race_attempts, resolve_host,
};

const FLOW_CONTROL_WINDOW_BYTES: u32 = 16 * 1024 * 1024;
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(1);
const KEEPALIVE_TIMEOUT: Duration = Duration::from_secs(4);

/// A server's address and what its certificate must prove.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Target {
    address: Arc<str>,
    name: Option<Arc<str>>,
    pin: Option<PublicKeyPin>,
    protocols: &'static [&'static [u8]],
}

impl Target {
    /// The server at `address` (`host:port`) must be the node `name`.
    pub fn for_node(name: &str, address: &str) -> Self {
        Self { name: Some(name.into()), ..Self::for_host(address) }
    }

    /// The certificate must list the host name or IP address in `address`, as in HTTPS.
    pub fn for_host(address: &str) -> Self {
        Self { address: address.into(), name: None, pin: None, protocols: &[] }
    }

    /// Also requires the certificate's public key to have the hash `pin`.
    pub fn with_pin(self, pin: PublicKeyPin) -> Self {
        Self { pin: Some(pin), ..self }
    }

    /// Offers the application protocols `protocols` (ALPN) before HTTP/2.
    pub fn with_protocols(self, protocols: &'static [&'static [u8]]) -> Self {
        Self { protocols, ..self }
    }

    /// Looks up the host's socket addresses. Concurrent callers share one lookup.
    pub async fn resolve_address(&self) -> Result<Vec<SocketAddr>> {
        let (host, port) = self.split_address()?;
        resolve_host(host, port).await
    }

    fn split_address(&self) -> Result<(&str, u16)> {
        let parts = self.address.rsplit_once(':');
        parts
            .and_then(|(host, port)| Some((host.trim_matches(['[', ']']), port.parse().ok()?)))
            .ok_or_else(|| Error::InvalidServerName(self.address.to_string()))
    }

    fn get_server_name(&self) -> Result<ServerName<'static>> {
        let text = match &self.name {
            Some(name) => get_dns_name(name),
            None => self.split_address()?.0.into(),
        };
        ServerName::try_from(text.clone()).map_err(|_| Error::InvalidServerName(text))
    }

    fn check_peer(&self, chain: &[CertificateDer<'_>]) -> Result<()> {
        // rustls also accepts a wildcard, or a certificate with several node names.
        if let Some(name) = &self.name {
            Identity::from_chain(chain)?.check_name(name)?;
        }
        if let Some(expected) = self.pin {
            let actual = Identity::from_chain(chain)?.pin;
            if actual != expected {
                let (expected, actual) = (hex::encode(expected), hex::encode(actual));
                return Err(Error::PinMismatch { expected, actual });
            }
        }
        Ok(())
    }
}

/// Connects to the first address of `target` that completes a handshake.
///
/// In TLS 1.3 the client finishes first, so the server's rejection appears on the first read.
pub async fn connect(credentials: &Credentials, target: &Target) -> Result<ClientStream> {
    connect_through(credentials, target, TcpStream::connect).await
}

/// Like [`connect`], and leaves the TCP connection to each address to `open_socket`.
pub async fn connect_through<F: Future<Output = io::Result<TcpStream>>>(
    credentials: &Credentials,
    target: &Target,
    open_socket: impl Fn(SocketAddr) -> F,
) -> Result<ClientStream> {
    let addresses = target.resolve_address().await?.into_iter();
    let attempts = addresses
        .map(|address| connect_address(credentials, target, address, open_socket(address)))
        .collect();
    race_attempts(attempts).await.map_err(|errors| {
        // An address without a listener must not hide the error of one that got further.
        let get_progress = |error: &Error| match error {
            Error::Connect { stage, .. } => *stage,
            _ => Stage::Handshake,
        };
        errors
            .into_iter()
            .max_by_key(get_progress)
            .unwrap_or(Error::InvalidServerName(target.address.to_string()))
    })
}

async fn connect_address(
    credentials: &Credentials,
    target: &Target,
    address: SocketAddr,
    open_socket: impl Future<Output = io::Result<TcpStream>>,
) -> Result<ClientStream> {
    let server_name = target.get_server_name()?;
    let socket = crate::prepare_socket(Stage::Tcp.run_operation(address, open_socket).await?)?;
    let generation = crate::SnapshotGuard::get_instance().wait_for_admission().await;
    let state = credentials.get_state();
    let mut config = state.client_config.clone();
    for protocol in target.protocols.iter().rev() {
        Arc::make_mut(&mut config).alpn_protocols.insert(0, protocol.to_vec());
    }
    let handshake = TlsConnector::from(config).connect(server_name, socket);
    let stream = Stage::Handshake.run_operation(address, handshake).await?;
    let chain = stream.get_ref().1.peer_certificates().unwrap_or_default().to_vec();
    target.check_peer(&chain)?;
    let name = target.name.as_ref().unwrap_or(&target.address).clone();
    let peer = Peer {
        name,
        side: crate::Side::Server,
        chain,
        verified_state: state,
        generation,
        tolerates_repeated_nonces: crate::gcm_siv::tolerates_repeated_nonces(stream.get_ref().1),
    };
    ClientStream::new(stream, peer, credentials)
}

/// Returns the default HTTP/2 settings for [`create_channel`]: 16 MiB flow-control windows, and a
/// keepalive that closes a silent connection within 5 s while a call is in progress.
pub fn create_endpoint() -> Endpoint {
    // The connector ignores this URI. With `https`, tonic would add a TLS layer of its own.
    Endpoint::from_static("http://nestsig.internal")
        .origin(tonic::transport::Uri::from_static("https://nestsig.internal"))
        .initial_connection_window_size(FLOW_CONTROL_WINDOW_BYTES)
        .initial_stream_window_size(FLOW_CONTROL_WINDOW_BYTES)
        .http2_keep_alive_interval(KEEPALIVE_INTERVAL)
        .keep_alive_timeout(KEEPALIVE_TIMEOUT)
}

/// Returns a gRPC channel to `target` with the settings of `endpoint`. It connects on first use,
/// and again on the first use after a failure. Must be called inside a Tokio runtime.
pub fn create_channel(credentials: &Credentials, target: Target, endpoint: Endpoint) -> Channel {
    // Proxies route by `:authority`. An address that no URI can hold keeps the origin of `endpoint`.
    let endpoint = match format!("https://{}", target.address).parse() {
        Ok(origin) => endpoint.origin(origin),
        Err(_) => endpoint,
    };
    let credentials = credentials.clone();
    endpoint.connect_with_connector_lazy(tower::service_fn(move |_| {
        let (credentials, target) = (credentials.clone(), target.clone());
        // tonic polls its connector only while a call waits, and calls may time out sooner.
        let task =
            tokio::spawn(async move { connect(&credentials, &target).await }.in_current_span());
        let task = AbortOnDropHandle::new(task);
        async move { task.await.map_err(std::io::Error::other)?.map(TokioIo::new) }
    }))
}
