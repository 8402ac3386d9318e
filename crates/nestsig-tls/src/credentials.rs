//! Loading and replacing a node's certificate, key, trusted CAs and revoked keys.

use std::collections::HashSet;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use prost::bytes::Bytes;
use rustls::client::WebPkiServerVerifier;
use rustls::crypto::CryptoProvider;
use rustls::crypto::ring::{self, cipher_suite, kx_group};
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::WebPkiClientVerifier;
use rustls::sign::{CertifiedKey, SigningKey, SingleCertAndKey};
use rustls::version::TLS13;
use rustls::{ClientConfig, ServerConfig};
use sha2::{Digest, Sha256};
use tokio::sync::watch;

use crate::error::blame_file;
use crate::pem::{read_certificates, read_intact_roots, read_private_key};
use crate::revocation_ledger::RevocationLedger;
use crate::trust::Trust;
use crate::verifier::RelaxedVerifier;
use crate::{Error, Expiry, Identity, PeerExpiries, PublicKeyPin, Result, Side};

const EXPIRY_WARNING_INTERVAL: Duration = Duration::from_secs(3600);
const FILE_CHECK_INTERVAL: Duration = Duration::from_secs(1);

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

/// The inode and the time of the last change of each of [`CredentialFiles`].
type FileVersions = [Option<(u64, i64, i64)>; 3];

impl CredentialFiles {
    fn read_versions(&self) -> FileVersions {
        [&self.ca, &self.certificate, &self.key].map(|path| {
            let metadata = path.metadata().ok()?;
            Some((metadata.ino(), metadata.ctime(), metadata.ctime_nsec()))
        })
    }
}

/// A node's TLS credentials. Clones share one state, so a change affects every later handshake of
/// every listener and channel, and closes the connections whose peers are no longer trusted.
#[derive(Clone, Debug)]
pub struct Credentials {
    state: watch::Sender<Arc<State>>,
    /// Locked before `state`.
    ledger: watch::Sender<RevocationLedger>,
    peer_expiries: PeerExpiries,
}

/// Follows the statements of revocations that [`Credentials`] hold.
#[derive(Debug)]
pub struct StatementChanges(watch::Receiver<RevocationLedger>);

impl StatementChanges {
    /// Returns once a statement was stored since the previous call or the subscription.
    pub async fn wait_for_change(&mut self) {
        if self.0.changed().await.is_err() {
            std::future::pending().await
        }
    }
}

#[derive(Clone, Debug)]
pub(crate) struct State {
    files: CredentialFiles,
    file_versions: FileVersions,
    pub(crate) identity: Identity,
    pub(crate) chain: Vec<CertificateDer<'static>>,
    pub(crate) signing_key: Arc<dyn SigningKey>,
    ca_expiry: Option<Expiry>,
    pub(crate) trust: Trust,
    /// The roots that remain after a restriction by another file than `files.ca`.
    root_limit: Option<Trust>,
    pub(crate) client_config: Arc<ClientConfig>,
    pub(crate) server_config: Arc<ServerConfig>,
}

impl Credentials {
    /// Reads `files`, and checks that the certificate has a node name, is within its validity
    /// period and matches the key.
    pub fn load(files: &CredentialFiles) -> Result<Self> {
        let credentials = Self::load_at_any_time(files)?;
        let state = credentials.get_state();
        // Only the validity period counts here: a node need not trust the CA that its peers trust.
        match state.trust.verify_chain(&state.chain, Side::Client) {
            Err(
                error @ Error::InvalidCertificate(
                    webpki::Error::CertExpired { .. } | webpki::Error::CertNotValidYet { .. },
                ),
            ) => Err(blame_file(&files.certificate)(error)),
            _ => Ok(credentials),
        }
    }

    /// Like [`Self::load`], without the check of the validity period. Peers still make that check.
    pub fn load_at_any_time(files: &CredentialFiles) -> Result<Self> {
        let file_versions = files.read_versions();
        let chain = read_certificates(&files.certificate)?;
        let identity = Identity::from_chain(&chain).map_err(blame_file(&files.certificate))?;
        let key = read_private_key(&files.key, chain.first())?;
        let ca_certificates = read_certificates(&files.ca)?;
        let trust = Trust::new(&ca_certificates).map_err(blame_file(&files.ca))?;
        let (roots, provider) = (Arc::new(trust.roots.clone()), Arc::new(create_provider()));
        let client_verifier =
            WebPkiClientVerifier::builder_with_provider(roots.clone(), provider.clone())
                .build()
                .map_err(blame_file(&files.ca))?;
        let server_verifier = WebPkiServerVerifier::builder_with_provider(roots, provider.clone())
            .build()
            .map_err(blame_file(&files.ca))?;

        let blame_key = |error| {
            let certificate = files.certificate.display();
            blame_file(&files.key)(format!("cannot use this key with {certificate}: {error}"))
        };
        let certified_key = certify_key(&chain, key).map_err(blame_key)?;
        let signing_key = certified_key.key.clone();
        let resolver = Arc::new(SingleCertAndKey::from(certified_key));
        let mut server_config = ServerConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&TLS13])
            .map_err(blame_key)?
            .with_client_cert_verifier(Arc::new(RelaxedVerifier(client_verifier)))
            .with_cert_resolver(resolver.clone());
        let mut client_config = ClientConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&TLS13])
            .map_err(blame_key)?
            .dangerous()
            .with_custom_certificate_verifier(Arc::new(RelaxedVerifier(server_verifier)))
            .with_client_cert_resolver(resolver);
        server_config.alpn_protocols = vec![b"h2".to_vec(), b"http/1.1".to_vec()];
        client_config.alpn_protocols = vec![b"h2".to_vec()];
        // A resumed session skips certificate verification, so it could outlive the certificate.
        server_config.send_tls13_tickets = 0;
        client_config.resumption = rustls::client::Resumption::disabled();

        let state = State {
            files: files.clone(),
            file_versions,
            identity,
            chain,
            signing_key,
            ca_expiry: Expiry::find_earliest(&ca_certificates),
            trust,
            root_limit: None,
            client_config: Arc::new(client_config),
            server_config: Arc::new(server_config),
        };
        Ok(Self {
            state: watch::Sender::new(state.into()),
            ledger: watch::Sender::default(),
            peer_expiries: PeerExpiries::default(),
        })
    }

    /// Switches this value and all of its clones to the certificate, key, CAs and revoked keys of
    /// `replacement`. This ends the revocations that the previous settings had and `replacement` lacks.
    pub fn replace(&self, replacement: &Self) {
        let mut new_state = State::clone(&replacement.get_state());
        self.update_ledger(|ledger| {
            let Trust { revoked_keys, remembered_keys, .. } = &self.get_state().trust;
            let lifted_pins = revoked_keys - &new_state.trust.revoked_keys;
            log_signing_error(ledger.record_settings(&new_state, &lifted_pins));
            // The lifted keys stay revoked until the ledger has decided.
            new_state.trust.remembered_keys = remembered_keys | &lifted_pins;
            self.state.send_replace(new_state.into());
        });
    }

    /// Switches to the result of `load_files` whenever the files change, as when an agent renews the
    /// certificate. The name and the revoked keys stay. A failed load is repeated, since a certificate
    /// may not be valid yet. Never returns.
    pub async fn follow_files<E: From<Error> + std::fmt::Display>(
        self,
        load_files: impl Fn(&CredentialFiles) -> std::result::Result<Self, E>,
    ) {
        let (mut previous_versions, mut failed_versions) = (None, None);
        loop {
            tokio::time::sleep(FILE_CHECK_INTERVAL).await;
            let current = self.get_state();
            let versions = current.files.read_versions();
            // Files that have just changed may be incomplete.
            let is_settled = previous_versions.replace(versions) == Some(versions);
            if !is_settled || versions == current.file_versions {
                continue;
            }
            let renewed = load_files(&current.files).and_then(|renewed| {
                renewed.get_identity().check_name(&current.identity.name)?;
                Ok(renewed.get_state())
            });
            let mut state = match renewed {
                Ok(renewed) => {
                    tracing::info!(node = &*current.identity.name, "loaded the changed TLS files");
                    State::clone(&renewed)
                }
                Err(error) => {
                    if failed_versions.replace(versions) != Some(versions) {
                        tracing::error!(
                            error = format!("{error:#}"),
                            "keeping the previous TLS files"
                        );
                    }
                    continue;
                }
            };
            state.trust.revoked_keys.clone_from(&current.trust.revoked_keys);
            state.trust.remembered_keys.clone_from(&current.trust.remembered_keys);
            if let Some(limit) = &current.root_limit {
                state.trust.intersect_roots(state.root_limit.insert(limit.clone()));
            }
            // A concurrent reload or revocation takes precedence, and the next check follows it.
            self.update_ledger(|_| {
                self.state.send_if_modified(|latest| {
                    Arc::ptr_eq(latest, &current).then(|| *latest = state.into()).is_some()
                })
            });
        }
    }

    /// Rejects every peer whose own, intermediate or root certificate has a key in `pins`.
    pub fn revoke_keys(&self, pins: impl IntoIterator<Item = PublicKeyPin>) {
        self.update_ledger(|_| {
            self.state.send_modify(|state| Arc::make_mut(state).trust.revoked_keys.extend(pins));
        });
    }

    /// Stores a statement of revocations that the peer `peer_name` has sent. One by this node's name takes effect
    /// before the call returns, and one by `peer_name` is kept for that peer.
    pub fn receive_statement(&self, peer_name: &str, statement: Bytes) -> Result<()> {
        self.update_ledger(|ledger| {
            ledger.receive_statement(&self.get_state(), peer_name, statement)
        })
    }

    /// Returns the statements that a link to `peer_name` has yet to carry, and advances its `sent_version`, which
    /// starts at 0.
    pub fn list_new_statements(&self, peer_name: &str, sent_version: &mut u64) -> Vec<Bytes> {
        let ledger = self.ledger.borrow();
        let version = std::mem::replace(sent_version, ledger.version);
        ledger.list_statements(&self.get_state(), peer_name, version)
    }

    /// Returns all statements, for [`load_statements`](Self::load_statements).
    pub fn encode_statements(&self) -> Vec<u8> {
        self.ledger.borrow().encode_statements()
    }

    /// Adds the intact statements in `contents`, and fails if there are others.
    pub fn load_statements(&self, contents: &[u8]) -> Result<()> {
        self.update_ledger(|ledger| ledger.load_statements(&self.get_state(), contents))
    }

    /// Subscribes to later changes of the statements.
    pub fn subscribe_to_statements(&self) -> StatementChanges {
        StatementChanges(self.ledger.subscribe())
    }

    /// Runs `change`, and then makes the ledger and the trusted keys agree.
    fn update_ledger<T>(&self, change: impl FnOnce(&mut RevocationLedger) -> T) -> T {
        let mut result = None;
        self.ledger.send_if_modified(|ledger| {
            let version = ledger.version;
            result = Some(change(ledger));
            let state = self.get_state();
            log_signing_error(ledger.record_settings(&state, &HashSet::new()));
            let pins = ledger.list_remembered_keys(&state);
            if pins != state.trust.remembered_keys {
                for pin in &pins {
                    tracing::warn!(
                        node = &*state.identity.name,
                        pin = hex::encode(pin),
                        "refusing a key that `tls.revoked_keys` lacks, because this node or a replica has revoked it"
                    );
                }
                self.state.send_modify(|state| Arc::make_mut(state).trust.remembered_keys = pins);
            }
            ledger.version != version
        });
        result.expect("`send_if_modified` calls its closure")
    }

    /// Rejects every peer whose CA is not intact in the file `ca_path`, without trusting any further CA.
    /// If that is their own CA file, this lasts until the files next load, and otherwise until
    /// [`replace`](Self::replace).
    pub fn restrict_authorities(&self, ca_path: &Path) -> Result<()> {
        let other = Trust::new(&read_intact_roots(ca_path)?).map_err(blame_file(ca_path))?;
        self.state.send_modify(|state| {
            let state = Arc::make_mut(state);
            let has_changed = state.trust.intersect_roots(&other);
            if ca_path != state.files.ca {
                state.root_limit = Some(state.trust.clone());
            } else if has_changed {
                // A link that is switched back restores the previous versions too.
                state.file_versions = FileVersions::default();
            }
        });
        Ok(())
    }

    /// Fails if a peer that has the CAs and revoked keys of these credentials would reject their
    /// certificate on `side` of a connection.
    pub fn verify_own_certificate(&self, side: Side) -> Result<()> {
        let state = self.get_state();
        state.trust.verify_chain(&state.chain, side)
    }

    /// Returns the identity in this node's own certificate.
    pub fn get_identity(&self) -> Identity {
        self.get_state().identity.clone()
    }

    /// Returns the current client configuration, which offers HTTP/2.
    pub fn get_client_config(&self) -> Arc<ClientConfig> {
        self.get_state().client_config.clone()
    }

    /// Returns the name in [`CredentialFiles`], path and earliest expiry of both certificate files.
    pub fn list_expiries(&self) -> Vec<(&'static str, PathBuf, Expiry)> {
        let State { files, chain, ca_expiry, .. } = &*self.get_state();
        let own_expiry = Expiry::find_earliest(chain);
        [("certificate", &files.certificate, own_expiry), ("ca", &files.ca, *ca_expiry)]
            .into_iter()
            .filter_map(|(name, path, expiry)| Some((name, path.clone(), expiry?)))
            .collect()
    }

    /// Returns one message for each file with a certificate that expires within 30 days.
    pub fn list_expiry_warnings(&self) -> Vec<String> {
        let describe_expiry = |(_, path, expiry): (_, PathBuf, Expiry)| {
            Some(format!("{}: a certificate {}", path.display(), expiry.get_warning()?))
        };
        self.list_expiries().into_iter().filter_map(describe_expiry).collect()
    }

    /// Logs the expiry warnings now, after each change and once an hour. Never returns.
    pub async fn log_expiry_warnings(self) {
        let mut states = self.subscribe_to_state();
        loop {
            self.list_expiry_warnings().iter().for_each(|warning| tracing::warn!("{warning}"));
            let _ = tokio::time::timeout(EXPIRY_WARNING_INTERVAL, states.changed()).await;
        }
    }

    /// Calls `report_change` after each later change that revokes a key or removes a CA.
    pub fn follow_revocations<F: Fn()>(
        &self,
        report_change: F,
    ) -> impl Future<Output = ()> + use<F> {
        let mut states = self.subscribe_to_state();
        let mut previous = states.borrow_and_update().clone();
        async move {
            while states.changed().await.is_ok() {
                let current = states.borrow_and_update().clone();
                if !current.trust.includes(&previous.trust) {
                    report_change();
                }
                previous = current;
            }
        }
    }

    /// Calls `report_change` after each later change.
    pub fn follow_changes<F: Fn()>(&self, report_change: F) -> impl Future<Output = ()> + use<F> {
        let mut states = self.subscribe_to_state();
        async move {
            while states.changed().await.is_ok() {
                report_change();
            }
        }
    }

    /// Returns a hash of the keys of the CAs that are trusted now.
    pub fn hash_authorities(&self) -> [u8; 32] {
        let state = self.get_state();
        let keys = state.trust.roots.roots.iter().map(|root| &*root.subject_public_key_info);
        keys.fold(Sha256::new(), Digest::chain_update).finalize().into()
    }

    /// Returns the expiries of the peers' certificates.
    pub fn get_peer_expiries(&self) -> &PeerExpiries {
        &self.peer_expiries
    }

    pub(crate) fn get_state(&self) -> Arc<State> {
        self.state.borrow().clone()
    }

    pub(crate) fn subscribe_to_state(&self) -> watch::Receiver<Arc<State>> {
        self.state.subscribe()
    }
}

/// Fails unless `key` is that of the first certificate in `chain`.
pub(crate) fn certify_key(
    chain: &[CertificateDer<'_>],
    key: PrivateKeyDer<'static>,
) -> std::result::Result<CertifiedKey, rustls::Error> {
    let relaxed = crate::relax_chain(chain).into_iter().map(CertificateDer::into_owned);
    let key = CertifiedKey::from_der(relaxed.collect(), key, &create_provider())?.key;
    Ok(CertifiedKey::new(chain.iter().cloned().map(CertificateDer::into_owned).collect(), key))
}

fn log_signing_error(result: Result<()>) {
    if let Err(error) = result {
        tracing::error!(%error, "peers cannot keep this node's revocations");
    }
}

/// Returns the identity in the first certificate of a PEM file, without verifying it.
pub fn read_identity(path: &Path) -> Result<Identity> {
    Identity::from_chain(&read_certificates(path)?).map_err(blame_file(path))
}

/// Like [`read_private_key`], for any algorithm that [`Credentials::load`] accepts.
pub fn read_signing_key(
    path: &Path,
    certificate: Option<&CertificateDer<'_>>,
) -> Result<Arc<dyn SigningKey>> {
    let key = read_private_key(path, certificate)?;
    create_provider().key_provider.load_private_key(key).map_err(blame_file(path))
}

#[allow(
    deprecated,
    reason = "ring has no post-quantum key exchange, but links carry no secret key"
)]
pub(crate) fn create_provider() -> CryptoProvider {
    // A rustls server follows the client's order.
    let cipher_suites = vec![
        crate::gcm_siv::get_cipher_suite(),
        cipher_suite::TLS13_AES_128_GCM_SHA256,
        cipher_suite::TLS13_AES_256_GCM_SHA384,
        cipher_suite::TLS13_CHACHA20_POLY1305_SHA256,
    ];
    // A rustls server selects P-384 at any position in this list, and ring has no assembly for it.
    // See `journal/test-cluster-start-up.md`.
    let kx_groups = vec![kx_group::X25519, kx_group::SECP256R1];
    let signature_verification_algorithms = crate::get_signature_algorithms();
    CryptoProvider {
        cipher_suites,
        kx_groups,
        signature_verification_algorithms,
        ..ring::default_provider()
    }
}
