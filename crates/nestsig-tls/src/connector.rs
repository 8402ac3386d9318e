//! The client side: authenticated streams and gRPC channels.

use std::sync::Arc;
use std::time::Duration;

use hyper_util::rt::TokioIo;
use rustls::pki_types::ServerName;
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;
use tonic::transport::{Channel, Endpoint};

use crate::{
    ClientStream, Credentials, Error, HANDSHAKE_TIMEOUT, Identity, PublicKeyPin, Result,
    get_dns_name,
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
}

impl Target {
    /// The server at `address` (`host:port`) must be the node `name`.
    pub fn for_node(name: &str, address: &str) -> Self {
        Self { name: Some(name.into()), ..Self::for_host(address) }
    }

    /// The certificate must list the host name or IP address in `address`, as in HTTPS.
    pub fn for_host(address: &str) -> Self {
        Self { address: address.into(), name: None, pin: None }
    }

    /// Also requires the certificate's public key to have the hash `pin`.
    pub fn with_pin(self, pin: PublicKeyPin) -> Self {
        Self { pin: Some(pin), ..self }
    }

    fn get_server_name(&self) -> Result<ServerName<'static>> {
        let text = match &self.name {
            Some(name) => get_dns_name(name),
            None => {
                let host = self.address.rsplit_once(':').map_or(&*self.address, |(host, _)| host);
                host.trim_matches(['[', ']']).to_owned()
            }
        };
        ServerName::try_from(text.clone()).map_err(|_| Error::InvalidServerName(text))
    }

    fn check_peer(&self, stream: &ClientStream) -> Result<()> {
        let chain = stream.get_ref().1.peer_certificates().unwrap_or_default();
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

/// Connects to `target` with `TCP_NODELAY`, within [`HANDSHAKE_TIMEOUT`].
///
/// In TLS 1.3 the client finishes first, so the server's rejection appears on the first read.
pub async fn connect(credentials: &Credentials, target: &Target) -> Result<ClientStream> {
    let server_name = target.get_server_name()?;
    let handshake = async {
        let socket = crate::prepare_socket(TcpStream::connect(&*target.address).await?)?;
        TlsConnector::from(credentials.get_client_config()).connect(server_name, socket).await
    };
    let stream = tokio::time::timeout(HANDSHAKE_TIMEOUT, handshake)
        .await
        .map_err(|_| Error::HandshakeTimeout)??
        .into();
    target.check_peer(&stream)?;
    Ok(stream)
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
    let credentials = credentials.clone();
    endpoint.connect_with_connector_lazy(tower::service_fn(move |_| {
        let (credentials, target) = (credentials.clone(), target.clone());
        async move { connect(&credentials, &target).await.map(TokioIo::new) }
    }))
}
