//! libpq's TLS options on rustls.
//!
//! Besides its options for sessions and keepalives, the URL takes `sslmode`, `sslrootcert` (also `system`), `sslcert`,
//! `sslkey`, `sslcrl`, `sslsni` and limits on the TLS version. Relative paths start at the URL file. The store
//! reads no `~/.postgresql`, `PG*` variable or encrypted key, and loads changed files within about 10 s.
//!
//! | Setting | Connection |
//! |---|---|
//! | `ca_certificate`, or `sslrootcert` with `verify-full`, `prefer`, `allow` or no `sslmode` | TLS; the issuer and the host name are verified |
//! | `sslrootcert` with `verify-ca` or `require` | TLS; the issuer is verified |
//! | `sslmode=require` alone | TLS to an unverified server, with a warning |
//! | `sslmode=disable`, or no setting for loopback and Unix sockets | Plaintext |
//!
//! As in libpq, a server's certificate may be self-signed, have version 1, or name its host in the common name, and
//! an expired CA or CRL is refused. Unlike in libpq, version 1 excludes `sslcrl` and an intermediate CA outside
//! `sslrootcert`, name constraints require a `subjectAltName`, and an intermediate CA in `sslrootcert` counts as a
//! root if its issuer is not there.

use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use nestsig_tls::Expiry;
use rustls::ClientConfig;
use rustls::pki_types::CertificateRevocationListDer;
use rustls::pki_types::pem::PemObject;
use rustls::version::{TLS12, TLS13};
use tokio_postgres::config::{Host, SslMode};

use crate::PostgresConfig;
use crate::url::Options;
use crate::verifier::Verifier;

type Result<T, E = Box<dyn std::error::Error>> = std::result::Result<T, E>;

#[derive(Clone)]
pub(crate) struct TlsSettings {
    pub(crate) mode: SslMode,
    pub(crate) client_config: ClientConfig,
    /// The earliest expiry in each certificate file, with the name of its option.
    pub(crate) expiries: Vec<(&'static str, Option<Expiry>)>,
    pub(crate) is_server_verified: bool,
}

impl TlsSettings {
    /// Reads the files that `config` and the connection string's `options` name.
    pub(crate) fn load(
        config: &PostgresConfig,
        server: &tokio_postgres::Config,
        options: &Options,
    ) -> Result<Self> {
        let get_path = |name| options.get(name).map(|path| config.base_directory.join(path));
        let modes = ["prefer", "allow", "disable", "require", "verify-ca", "verify-full"];
        let mut ssl_mode = get_choice(options, "sslmode", &modes)?;
        get_choice(options, "gssencmode", &["prefer", "disable"])?;
        let uses_system_roots = options.get("sslrootcert").is_some_and(|value| value == "system");
        if config.ca_certificate.is_some() || uses_system_roots {
            ssl_mode = "verify-full";
        }
        let mut expiries = Vec::new();
        let mut roots = Vec::new();
        if uses_system_roots && config.ca_certificate.is_none() {
            roots = rustls_native_certs::load_native_certs().certs;
        } else if let Some(path) = config.ca_certificate.clone().or_else(|| get_path("sslrootcert"))
        {
            nestsig_tls::read_roots(&path)?;
            roots = nestsig_tls::read_certificates(&path)?;
            expiries.push(("sslrootcert", Expiry::find_earliest(&roots)));
        }
        let is_server_verified = !roots.is_empty();
        let mode = match (ssl_mode, is_server_verified) {
            ("disable", _) => SslMode::Disable,
            ("require", _) | (_, true) => SslMode::Require,
            ("prefer" | "allow", _) if has_only_local_hosts(server) => SslMode::Disable,
            _ => return Err(
                "set ca_certificate or sslrootcert to use TLS, or sslmode=disable to use plaintext"
                    .into(),
            ),
        };

        #[allow(deprecated, reason = "ring is the only rustls provider that the workspace builds")]
        let provider = Arc::new(rustls::crypto::CryptoProvider {
            signature_verification_algorithms: nestsig_tls::get_signature_algorithms(),
            ..rustls::crypto::ring::default_provider()
        });
        let verifier = Verifier {
            roots: roots
                .iter()
                .map(|root| nestsig_tls::relax_policies(root).into_owned())
                .collect(),
            revocation_lists: get_path("sslcrl")
                .map(read_revocation_lists)
                .transpose()?
                .unwrap_or_default(),
            checks_host_name: !["require", "verify-ca"].contains(&ssl_mode),
            provider: provider.clone(),
            expiries: config.expiries.clone(),
        };
        if is_server_verified {
            verifier.build_chain_verifier(&verifier.roots)?;
        }
        let versions = get_choice(
            options,
            "ssl_min_protocol_version",
            &["TLSv1.2", "TLSv1.3", "TLSv1.1", "TLSv1"],
        )?
            ..=get_choice(options, "ssl_max_protocol_version", &["TLSv1.3", "TLSv1.2"])?;
        let versions = [("TLSv1.2", &TLS12), ("TLSv1.3", &TLS13)]
            .into_iter()
            .filter_map(|(name, version)| versions.contains(&name).then_some(version));
        let builder = ClientConfig::builder_with_provider(provider)
            .with_protocol_versions(&Vec::from_iter(versions))?
            .dangerous()
            .with_custom_certificate_verifier(Arc::new(verifier));
        let mut client_config = match (get_path("sslcert"), get_path("sslkey")) {
            (None, None) => builder.with_no_client_auth(),
            (Some(certificate_path), Some(key_path)) => {
                nestsig_config::files::check_secret_mode(&key_path)?;
                let chain = nestsig_tls::read_certificates(&certificate_path)?;
                expiries.push(("sslcert", Expiry::find_earliest(&chain)));
                let key = nestsig_tls::read_private_key(&key_path, chain.first())?;
                builder.with_client_auth_cert(chain, key).map_err(blame_file(&key_path))?
            }
            _ => return Err("expected both sslcert and sslkey, or neither".into()),
        };
        client_config.enable_sni = get_choice(options, "sslsni", &["1", "0"])? == "1";
        // The server requires this with `sslnegotiation=direct`.
        client_config.alpn_protocols = vec![b"postgresql".to_vec()];
        Ok(Self { mode, client_config, expiries, is_server_verified })
    }
}

/// Returns the value of the option `name`, which defaults to the first of `choices`.
fn get_choice(options: &Options, name: &str, choices: &[&'static str]) -> Result<&'static str> {
    let value = options.get(name).map_or(choices[0], String::as_str);
    let choice = choices.iter().find(|choice| choice.eq_ignore_ascii_case(value));
    Ok(choice.ok_or_else(|| format!("{name}: expected one of {choices:?}, got {value:?}"))?)
}

fn read_revocation_lists(path: PathBuf) -> Result<Vec<CertificateRevocationListDer<'static>>> {
    let text = nestsig_config::files::read_text(&path)?;
    let lists = CertificateRevocationListDer::pem_slice_iter(text.as_bytes());
    let lists = lists.collect::<Result<Vec<_>, _>>().map_err(blame_file(&path))?;
    if lists.is_empty() {
        return Err(blame_file(&path)("expected a CRL in PEM format").into());
    }
    Ok(lists)
}

fn blame_file<E: std::fmt::Display>(path: &Path) -> impl Fn(E) -> String {
    move |error| format!("{}: {error}", path.display())
}

fn has_only_local_hosts(server: &tokio_postgres::Config) -> bool {
    let is_local_host = |host: &Host| match host {
        Host::Unix(_) => true,
        Host::Tcp(name) => {
            name == "localhost" || name.parse().is_ok_and(|address: IpAddr| address.is_loopback())
        }
    };
    server.get_hosts().iter().all(is_local_host)
        && server.get_hostaddrs().iter().all(IpAddr::is_loopback)
}
