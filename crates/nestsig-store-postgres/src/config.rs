//! Settings of a PostgreSQL store, and their translation to connection and TLS parameters.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use nestsig_config::{StoreConfig, files};
use nestsig_tls::PeerExpiries;
use parking_lot::Mutex;
use tokio_postgres::config::SslMode;
use tokio_postgres_rustls::MakeRustlsConnect;

use crate::hosts::split_hosts;
use crate::tls::TlsSettings;
use crate::url::parse_url;
use crate::{ConnectError, RecordCipher};

/// Applies per address, so that an unreachable host does not delay a failover for long.
const DEFAULT_TCP_CONNECT_TIMEOUT: Duration = Duration::from_secs(1);

/// Settings of a PostgreSQL store. It has no `Debug` because `url` may contain a password.
#[derive(Clone)]
pub struct PostgresConfig {
    /// A connection string in URL or key-value form. Of several hosts, the primary is used.
    pub url: String,
    /// The directory at which relative paths in `url` start.
    pub base_directory: PathBuf,
    /// A PEM file of CA certificates. If set, it replaces `sslrootcert` in `url`, and `sslmode` is
    /// `verify-full`.
    pub ca_certificate: Option<PathBuf>,
    /// 2 to 256 connections, of which half serve reads and half serve writes.
    pub connection_count: usize,
    /// Receives the expiries of the servers' certificates, `sslrootcert` and `sslcert`.
    pub expiries: PeerExpiries,
    /// Encrypts and decrypts values.
    pub cipher: Arc<RecordCipher>,
}

impl PostgresConfig {
    /// The default of `connection_count`.
    pub const DEFAULT_CONNECTION_COUNT: usize = 8;

    /// Creates the default settings for `url`.
    pub fn new(url: impl Into<String>) -> Self {
        Self {
            url: url.into(),
            base_directory: PathBuf::new(),
            ca_certificate: None,
            connection_count: Self::DEFAULT_CONNECTION_COUNT,
            expiries: PeerExpiries::default(),
            cipher: Arc::default(),
        }
    }

    /// Creates the default settings for the connection string in the private file `url_file`.
    pub fn read_url_file(url_file: &Path) -> nestsig_config::Result<Self> {
        let base_directory = files::get_parent_directory(url_file).into();
        Ok(Self { base_directory, ..Self::new(files::read_secret_text(url_file)?.as_str()) })
    }

    /// Does what opening the store does before it connects, and returns warnings.
    pub fn check_settings(&self) -> Result<Vec<String>, ConnectError> {
        let TlsSettings { mode, expiries, is_server_verified, .. } = self.load_settings()?.tls;
        let mut warnings = Vec::from_iter(expiries.into_iter().filter_map(|(option, expiry)| {
            Some(format!("a certificate in PostgreSQL's {option} {}", expiry?.get_warning()?))
        }));
        if mode == SslMode::Require && !is_server_verified {
            warnings.push("sslmode=require does not authenticate the server without a CA".into());
        }
        Ok(warnings)
    }

    fn load_settings(&self) -> Result<Settings, ConnectError> {
        let count_range = StoreConfig::CONNECTION_COUNT_RANGE;
        if !count_range.contains(&self.connection_count) {
            return Err(ConnectError::InvalidConfig(format!(
                "connection_count is {}, expected {count_range:?}",
                self.connection_count
            )));
        }
        let (mut server, options) = parse_url(self.url.trim())?;
        if server.get_connect_timeout().is_none() {
            server.connect_timeout(DEFAULT_TCP_CONNECT_TIMEOUT);
        }
        if server.get_application_name().is_none() {
            let name = options.get("fallback_application_name");
            server.application_name(name.map_or("nestsig", String::as_str));
        }
        let tls = TlsSettings::load(self, &server, &options)
            .map_err(|error| ConnectError::InvalidConfig(error.to_string()))?;
        Ok(Settings { source: self.clone(), hosts: split_hosts(server.ssl_mode(tls.mode))?, tls })
    }
}

#[derive(Clone)]
struct Settings {
    /// Names the files of `tls`.
    source: PostgresConfig,
    hosts: Vec<tokio_postgres::Config>,
    tls: TlsSettings,
}

/// The settings of new connections.
pub(crate) struct ConnectionParameters(Mutex<Arc<Settings>>);

impl TryFrom<&PostgresConfig> for ConnectionParameters {
    type Error = ConnectError;

    fn try_from(config: &PostgresConfig) -> Result<Self, ConnectError> {
        let settings = config.load_settings()?;
        for &(option, expiry) in &settings.tls.expiries {
            config.expiries.record_expiry(&format!("postgresql:{option}"), expiry);
        }
        Ok(Self(Mutex::new(settings.into())))
    }
}

impl ConnectionParameters {
    /// Takes the password and the TLS files of `replacement`, which belong to its user and `sslmode`.
    /// Returns whether it has no other difference.
    pub(crate) fn replace_credentials(&self, replacement: Self) -> bool {
        let (mut current, replacement) = (self.0.lock(), replacement.0.into_inner());
        let mut settings = Settings::clone(&current);
        if let [host, ..] = &replacement.hosts[..]
            && current.hosts.iter().all(|current| current.get_user() == host.get_user())
        {
            if let Some(password) = host.get_password() {
                settings.hosts.iter_mut().for_each(|host| _ = host.password(password));
            }
            if replacement.tls.mode == current.tls.mode {
                (settings.source, settings.tls) =
                    (replacement.source.clone(), replacement.tls.clone());
            }
        }
        let is_complete = settings.hosts == replacement.hosts;
        *current = settings.into();
        is_complete
    }

    /// Reads the TLS files of the current settings again, unless a reload replaces those meanwhile.
    pub(crate) fn reload_tls_files(&self) -> Result<(), ConnectError> {
        let previous = self.0.lock().clone();
        let tls = Self::try_from(&previous.source)?.0.into_inner().tls.clone();
        let mut current = self.0.lock();
        if Arc::ptr_eq(&current, &previous) {
            *current = Settings { tls, ..Settings::clone(&previous) }.into();
        }
        Ok(())
    }

    /// Returns one configuration per host, and their TLS connector.
    pub(crate) fn get_hosts(&self) -> (Vec<tokio_postgres::Config>, MakeRustlsConnect) {
        let settings = self.0.lock().clone();
        (settings.hosts.clone(), MakeRustlsConnect::new(settings.tls.client_config.clone()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn plaintext_needs_local_hosts_or_explicit_sslmode() {
        for (url, expected) in [
            ("host=/socket/directory", Some(SslMode::Disable)),
            ("host=localhost,127.0.0.1,::1", Some(SslMode::Disable)),
            ("host=database.invalid sslmode=disable", Some(SslMode::Disable)),
            ("host=localhost sslmode=require", Some(SslMode::Require)),
            ("host=localhost sslmode=verify-ca", None),
            ("host=localhost,database.invalid", None),
        ] {
            let settings = PostgresConfig::new(url).load_settings();
            assert_eq!(settings.ok().map(|settings| settings.tls.mode), expected, "{url}");
        }
    }

    #[test]
    fn accepts_libpq_names_of_options() {
        let options = "keepalives_count=4 client_encoding=LATIN1 fallback_application_name=a@b";
        let query = options.replace(' ', "&");
        for (url, expected_name) in [
            (format!("host=::1 {options}"), "a@b"),
            (format!("postgres://u@[::1]?{query}"), "a@b"),
            (format!("host=::1 application_name=c {options}"), "c"),
        ] {
            let host = &PostgresConfig::new(&url).load_settings().unwrap().hosts[0];
            assert_eq!(host.get_application_name(), Some(expected_name), "{url}");
            assert_eq!(host.get_keepalives_retries(), Some(4), "{url}");
        }
    }

    #[test]
    fn check_names_what_would_prevent_a_connection() {
        for (url, expected) in [
            ("user=a", "at least 1 host"),
            ("host=::1,::1 port=1,2,3", "3 ports"),
            ("host=::1 sslmode=verify", "sslmode: expected"),
            ("host=::1 sslrootcert=absent.crt", "absent.crt"),
            ("host=::1 keepalives_count=many", "keepalives_count"),
            ("host=::1 sslcert=a.crt", "sslkey"),
            ("postgres://[::1]?sslpassword=a", "unknown option `sslpassword`"),
        ] {
            let error = PostgresConfig::new(url).check_settings().unwrap_err().to_string();
            assert!(error.contains(expected), "{url}: {error}");
        }
    }
}
