//! Loading and replacing a node's certificate, key and trusted CAs.

use std::fmt::Display;
use std::path::{Path, PathBuf};
use std::sync::{Arc, PoisonError, RwLock};

use rustls::crypto::CryptoProvider;
use rustls::crypto::ring::{self, cipher_suite, kx_group};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, UnixTime};
use rustls::server::WebPkiClientVerifier;
use rustls::version::TLS13;
use rustls::{CertificateError, ClientConfig, RootCertStore, ServerConfig};

use crate::{Error, Identity, Result};

/// The paths of a node's PEM files.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CredentialFiles {
    /// One or more trusted CA certificates.
    pub ca: PathBuf,
    /// The node's certificate, followed by any intermediate certificates.
    pub certificate: PathBuf,
    /// The certificate's private key.
    pub key: PathBuf,
}

/// A node's TLS credentials. Clones share one state, so [`replace`](Self::replace) affects every
/// later handshake of every listener and channel. Established connections stay open.
#[derive(Clone, Debug)]
pub struct Credentials(Arc<RwLock<State>>);

#[derive(Clone, Debug)]
struct State {
    identity: Identity,
    client_config: Arc<ClientConfig>,
    server_config: Arc<ServerConfig>,
}

impl Credentials {
    /// Reads `files`, and checks that the certificate has a node name, is within its validity
    /// period and matches the key.
    pub fn load(files: &CredentialFiles) -> Result<Self> {
        let chain = read_certificates(&files.certificate)?;
        let identity = Identity::from_chain(&chain).map_err(blame_file(&files.certificate))?;
        // The PEM parser's errors can quote a line of the file.
        let key = PrivateKeyDer::from_pem_file(&files.key).map_err(|error| match error {
            rustls::pki_types::pem::Error::Io(error) => blame_file(&files.key)(error),
            _ => blame_file(&files.key)("expected an unencrypted private key in PEM format"),
        })?;
        let mut roots = RootCertStore::empty();
        for certificate in read_certificates(&files.ca)? {
            roots.add(certificate).map_err(blame_file(&files.ca))?;
        }
        let roots = Arc::new(roots);
        let provider = Arc::new(create_provider());
        let verifier = WebPkiClientVerifier::builder_with_provider(roots.clone(), provider.clone())
            .build()
            .map_err(blame_file(&files.ca))?;

        // Only the validity period counts here: a node need not trust the CA that its peers trust.
        if let [leaf, intermediates @ ..] = chain.as_slice()
            && let Err(rustls::Error::InvalidCertificate(
                error @ (CertificateError::ExpiredContext { .. }
                | CertificateError::NotValidYetContext { .. }),
            )) = verifier.verify_client_cert(leaf, intermediates, UnixTime::now())
        {
            return Err(blame_file(&files.certificate)(error));
        }

        let blame_key = |error| {
            let certificate = files.certificate.display();
            blame_file(&files.key)(format!("cannot use this key with {certificate}: {error}"))
        };
        let mut server_config = ServerConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&TLS13])
            .map_err(blame_key)?
            .with_client_cert_verifier(verifier)
            .with_single_cert(chain.clone(), key.clone_key())
            .map_err(blame_key)?;
        let mut client_config = ClientConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&TLS13])
            .map_err(blame_key)?
            .with_root_certificates(roots)
            .with_client_auth_cert(chain, key)
            .map_err(blame_key)?;
        server_config.alpn_protocols = vec![b"h2".to_vec(), b"http/1.1".to_vec()];
        client_config.alpn_protocols = vec![b"h2".to_vec()];
        // A resumed session skips certificate verification, so it could outlive the certificate.
        server_config.send_tls13_tickets = 0;
        client_config.resumption = rustls::client::Resumption::disabled();

        let (client_config, server_config) = (Arc::new(client_config), Arc::new(server_config));
        Ok(Self(Arc::new(RwLock::new(State { identity, client_config, server_config }))))
    }

    /// Switches this value and all of its clones to the certificate, key and CAs of `replacement`.
    pub fn replace(&self, replacement: &Self) {
        let state = replacement.get_state();
        *self.0.write().unwrap_or_else(PoisonError::into_inner) = state;
    }

    /// Returns the identity in this node's own certificate.
    pub fn get_identity(&self) -> Identity {
        self.get_state().identity
    }

    /// Returns the current client configuration, which offers HTTP/2.
    pub fn get_client_config(&self) -> Arc<ClientConfig> {
        self.get_state().client_config
    }

    pub(crate) fn get_server_config(&self) -> Arc<ServerConfig> {
        self.get_state().server_config
    }

    fn get_state(&self) -> State {
        self.0.read().unwrap_or_else(PoisonError::into_inner).clone()
    }
}

/// Returns the identity in the first certificate of a PEM file, without verifying it.
pub fn read_identity(path: &Path) -> Result<Identity> {
    Identity::from_chain(&read_certificates(path)?).map_err(blame_file(path))
}

#[allow(
    deprecated,
    reason = "ring has no post-quantum key exchange, but links carry no secret key"
)]
fn create_provider() -> CryptoProvider {
    let cipher_suites = vec![
        cipher_suite::TLS13_AES_128_GCM_SHA256,
        cipher_suite::TLS13_AES_256_GCM_SHA384,
        cipher_suite::TLS13_CHACHA20_POLY1305_SHA256,
    ];
    // A rustls server selects P-384 at any position in this list, and ring has no assembly for it.
    // See `journal/test-cluster-start-up.md`.
    let kx_groups = vec![kx_group::X25519, kx_group::SECP256R1];
    CryptoProvider { cipher_suites, kx_groups, ..ring::default_provider() }
}

fn read_certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>> {
    let certificates: Vec<_> = CertificateDer::pem_file_iter(path)
        .and_then(Iterator::collect)
        .map_err(blame_file(path))?;
    if certificates.is_empty() {
        return Err(blame_file(path)("expected at least 1 certificate in PEM format, found 0"));
    }
    Ok(certificates)
}

fn blame_file<E: Display>(path: &Path) -> impl Fn(E) -> Error {
    move |error| Error::InvalidFile { path: path.to_owned(), reason: error.to_string() }
}
