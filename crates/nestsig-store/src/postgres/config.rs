//! Settings of a PostgreSQL store, and their translation to connection and TLS parameters.

use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use nestsig_config::StoreConfig;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use rustls::{ClientConfig, RootCertStore};
use tokio_postgres::config::{Host, SslMode, TargetSessionAttrs};
use tokio_postgres_rustls::MakeRustlsConnect;

use super::ConnectError;

/// Applies per host, so that an unreachable host does not delay a failover for long.
const DEFAULT_TCP_CONNECT_TIMEOUT: Duration = Duration::from_secs(1);

/// Settings of a PostgreSQL store. It has no `Debug` because `url` may contain a password.
#[derive(Clone)]
pub struct PostgresConfig {
    /// A connection string in URL or key-value form. Of several hosts, the primary is used.
    pub url: String,
    /// A PEM file of CA certificates. If set, TLS is required, and the server's certificate and
    /// host name are verified. Otherwise a non-local host needs `sslmode=disable` in `url`.
    pub ca_certificate: Option<PathBuf>,
    /// 2 to 256 connections, of which half serve reads and half serve writes.
    pub connection_count: usize,
    /// Whether the operator guarantees that the primary is stopped before a standby is promoted.
    pub is_failover_fenced: bool,
}

impl PostgresConfig {
    /// The default of `connection_count`.
    pub const DEFAULT_CONNECTION_COUNT: usize = 8;

    /// Creates the default settings for `url`.
    pub fn new(url: impl Into<String>) -> Self {
        Self {
            url: url.into(),
            ca_certificate: None,
            connection_count: Self::DEFAULT_CONNECTION_COUNT,
            is_failover_fenced: false,
        }
    }
}

pub(super) struct ConnectionParameters {
    pub(super) server: tokio_postgres::Config,
    pub(super) tls: MakeRustlsConnect,
}

impl TryFrom<&PostgresConfig> for ConnectionParameters {
    type Error = ConnectError;

    fn try_from(config: &PostgresConfig) -> Result<Self, ConnectError> {
        let count_range = StoreConfig::CONNECTION_COUNT_RANGE;
        if !count_range.contains(&config.connection_count) {
            return Err(ConnectError::InvalidConfig(format!(
                "connection_count is {}, expected {count_range:?}",
                config.connection_count
            )));
        }
        let mut server: tokio_postgres::Config = config.url.trim().parse()?;
        // A standby could answer "not found" for a recorded key.
        server.target_session_attrs(TargetSessionAttrs::ReadWrite);
        if server.get_connect_timeout().is_none() {
            server.connect_timeout(DEFAULT_TCP_CONNECT_TIMEOUT);
        }
        if server.get_application_name().is_none() {
            server.application_name("nestsig");
        }

        let (ssl_mode, roots) = match &config.ca_certificate {
            Some(path) => {
                let roots = load_roots(path).map_err(|error| {
                    ConnectError::InvalidConfig(format!(
                        "ca_certificate {}: {error}",
                        path.display()
                    ))
                })?;
                (SslMode::Require, roots)
            }
            None if allows_plaintext(&server) => (SslMode::Disable, RootCertStore::empty()),
            None => {
                return Err(ConnectError::InvalidConfig(
                    "set ca_certificate to use TLS, or sslmode=disable to use plaintext".into(),
                ));
            }
        };
        server.ssl_mode(ssl_mode);
        #[allow(deprecated, reason = "ring is the only rustls provider that the workspace builds")]
        let tls =
            ClientConfig::builder_with_provider(Arc::new(rustls::crypto::ring::default_provider()))
                .with_safe_default_protocol_versions()
                .map_err(|error| ConnectError::InvalidConfig(error.to_string()))?
                .with_root_certificates(roots)
                .with_no_client_auth();
        Ok(Self { server, tls: MakeRustlsConnect::new(tls) })
    }
}

fn load_roots(path: &Path) -> Result<RootCertStore, Box<dyn std::error::Error>> {
    let mut roots = RootCertStore::empty();
    for certificate in CertificateDer::pem_file_iter(path)? {
        roots.add(certificate?)?;
    }
    if roots.is_empty() {
        return Err("the file contains no PEM certificate".into());
    }
    Ok(roots)
}

fn allows_plaintext(server: &tokio_postgres::Config) -> bool {
    let is_local_host = |host: &Host| match host {
        Host::Unix(_) => true,
        Host::Tcp(name) => {
            name == "localhost" || name.parse().is_ok_and(|address: IpAddr| address.is_loopback())
        }
    };
    match server.get_ssl_mode() {
        SslMode::Disable => true,
        SslMode::Prefer => {
            server.get_hosts().iter().all(is_local_host)
                && server.get_hostaddrs().iter().all(IpAddr::is_loopback)
        }
        _ => false,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn plaintext_needs_local_hosts_or_explicit_sslmode() {
        for (url, expected) in [
            ("host=/socket/directory", true),
            ("host=localhost,127.0.0.1,::1", true),
            ("host=database.invalid sslmode=disable", true),
            ("host=localhost sslmode=require", false),
            ("host=localhost,database.invalid", false),
        ] {
            assert_eq!(allows_plaintext(&url.parse().unwrap()), expected, "{url}");
        }
    }
}
