//! libpq's rules for a server's certificate.
//!
//! rustls verifies by the rules of the web. libpq also accepts what the PostgreSQL manual's commands
//! create: a self-signed certificate that is its own root, a version 1 certificate, and a host name
//! in the common name. It refuses an expired root or CRL, and verifies an intermediate CA in the CA
//! file like one that the server sends.

use std::sync::Arc;

use nestsig_tls::{Expiry, PeerExpiries};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{VerifierBuilderError, WebPkiServerVerifier};
use rustls::crypto::{CryptoProvider, verify_tls12_signature, verify_tls13_signature_with_raw_key};
use rustls::pki_types::{CertificateDer, CertificateRevocationListDer, ServerName, UnixTime};
use rustls::server::ParsedCertificate;
use rustls::{CertificateError, DigitallySignedStruct, Error, RootCertStore, SignatureScheme};
use webpki::{EndEntityCert, KeyUsage, VerifiedPath, anchor_from_trusted_cert};
use x509_parser::prelude::{FromDer, GeneralName, X509Certificate, X509Version};

#[derive(Debug)]
pub(crate) struct Verifier {
    /// Empty for `sslmode=require` without a CA, which accepts any certificate.
    pub(crate) roots: Vec<CertificateDer<'static>>,
    pub(crate) revocation_lists: Vec<CertificateRevocationListDer<'static>>,
    pub(crate) checks_host_name: bool,
    pub(crate) provider: Arc<CryptoProvider>,
    pub(crate) expiries: PeerExpiries,
}

impl Verifier {
    pub(crate) fn build_chain_verifier(
        &self,
        roots: &[CertificateDer<'static>],
    ) -> Result<Arc<WebPkiServerVerifier>, VerifierBuilderError> {
        let mut root_store = RootCertStore::empty();
        root_store.add_parsable_certificates(roots.iter().cloned());
        WebPkiServerVerifier::builder_with_provider(root_store.into(), self.provider.clone())
            .with_crls(self.revocation_lists.clone())
            .enforce_revocation_expiration()
            .build()
    }

    fn verify_issuer(
        &self,
        leaf: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        now: UnixTime,
    ) -> Result<(), Error> {
        let is_current = |der: &CertificateDer| {
            parse_certificate(der).is_ok_and(|certificate| {
                let validity = certificate.validity();
                (validity.not_before.timestamp()..=validity.not_after.timestamp())
                    .contains(&now.as_secs().cast_signed())
            })
        };
        let roots = Vec::from_iter(self.roots.iter().filter(|root| is_current(root)).cloned());
        if roots.is_empty() {
            return Err(Error::General("every CA certificate is expired or not yet valid".into()));
        }
        let certificate = parse_certificate(leaf)?;
        let is_root = roots.contains(leaf);
        if self.revocation_lists.is_empty() && is_root {
            return Ok(());
        }
        if certificate.version() != X509Version::V1 {
            let (anchors, mut chain): (Vec<_>, Vec<_>) =
                (roots.into_iter().filter(|root| can_issue(root, 0)))
                    .partition(|root| self.find_issuers(root).is_empty());
            chain.extend(
                intermediates
                    .iter()
                    .filter(|der| can_issue(der, 0))
                    .map(|der| der.clone().into_owned()),
            );
            if anchors.is_empty() {
                return Err(CertificateError::UnknownIssuer.into());
            }
            let verifier = self.build_chain_verifier(&anchors);
            let verifier = verifier.map_err(|error| Error::General(error.to_string()))?;
            match verifier.verify_server_cert(leaf, &chain, name, &[], now) {
                // rustls checks the name only after it has verified the chain.
                Err(Error::InvalidCertificate(
                    CertificateError::NotValidForName
                    | CertificateError::NotValidForNameContext { .. },
                ))
                | Ok(_) => return self.verify_path_length(leaf, &chain, &anchors, now),
                Err(error) => return Err(error),
            }
        }
        let algorithms = self.provider.signature_verification_algorithms.all;
        let is_issuer = |root: X509Certificate| {
            let (key, signature) =
                (&root.public_key().subject_public_key, &certificate.signature_value);
            let message = certificate.tbs_certificate.as_ref();
            (root.is_ca() || root.version() == X509Version::V1)
                && !has_name_constraints(&root)
                && (algorithms.iter()).any(|algorithm| {
                    algorithm.verify_signature(&key.data, message, &signature.data).is_ok()
                })
        };
        if !is_current(leaf) {
            Err(CertificateError::Expired.into())
        } else if self.revocation_lists.is_empty()
            && roots
                .iter()
                .filter(|root| self.has_valid_issuers(root, &roots, 0))
                .flat_map(|root| parse_certificate(root))
                .any(is_issuer)
        {
            Ok(())
        } else {
            Err(Error::General(
                "unlike libpq, the store accepts a version 1 certificate only without sslcrl, and only \
                 if its direct issuer is among the CA certificates and has no name constraints; \
                 check the CA file, or reissue the certificate with a subjectAltName"
                    .into(),
            ))
        }
    }

    /// Returns the certificates in the CA file that have the name of the issuer of `der`. A root has none.
    fn find_issuers(&self, der: &CertificateDer<'_>) -> Vec<&CertificateDer<'static>> {
        let certificate = parse_certificate(der).ok();
        let Some(certificate) = certificate.filter(|own| own.issuer() != own.subject()) else {
            return Vec::new();
        };
        let is_issuer = |root: &&CertificateDer| {
            parse_certificate(root).is_ok_and(|root| root.subject() == certificate.issuer())
        };
        self.roots.iter().filter(is_issuer).collect()
    }

    /// Returns whether the CA `der`, with `depth` CAs below it, and its issuers in the CA file are
    /// among `current_roots` and may issue that chain.
    fn has_valid_issuers(
        &self,
        der: &CertificateDer<'static>,
        current_roots: &[CertificateDer<'static>],
        depth: usize,
    ) -> bool {
        let issuers = self.find_issuers(der);
        depth < current_roots.len()
            && current_roots.contains(der)
            && can_issue(der, depth)
            && (issuers.is_empty()
                || issuers
                    .iter()
                    .any(|issuer| self.has_valid_issuers(issuer, current_roots, depth + 1)))
    }

    /// rustls applies the path length constraint of every CA but the root.
    fn verify_path_length(
        &self,
        leaf: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        roots: &[CertificateDer<'_>],
        now: UnixTime,
    ) -> Result<(), Error> {
        let anchors = Vec::from_iter(roots.iter().flat_map(|root| anchor_from_trusted_cert(root)));
        let check_path = |path: &VerifiedPath<'_>| {
            let depth = path.intermediate_certificates().count();
            let is_allowed = roots.iter().any(|root| {
                anchor_from_trusted_cert(root).is_ok_and(|anchor| anchor == *path.anchor())
                    && can_issue(root, depth)
            });
            is_allowed.then_some(()).ok_or(webpki::Error::PathLenConstraintViolated)
        };
        let leaf = EndEntityCert::try_from(leaf).map_err(|_| CertificateError::BadEncoding)?;
        let (algorithms, usage) =
            (self.provider.signature_verification_algorithms.all, KeyUsage::server_auth());
        let result = leaf.verify_for_usage(
            algorithms,
            &anchors,
            intermediates,
            now,
            usage,
            None,
            Some(&check_path),
        );
        result
            .map(drop)
            .map_err(|error| Error::General(format!("invalid peer certificate: {error}")))
    }

    fn verify_name(
        &self,
        leaf: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        name: &ServerName<'_>,
    ) -> Result<(), Error> {
        let result = ParsedCertificate::try_from(leaf)
            .and_then(|certificate| rustls::client::verify_server_name(&certificate, name));
        let certificate = parse_certificate(leaf)?;
        let extension =
            certificate.subject_alternative_name().map_err(|_| CertificateError::BadEncoding)?;
        let has_alternative_name = extension.is_some_and(|extension| {
            extension.value.general_names.iter().any(|alternative| match name {
                ServerName::IpAddress(_) => matches!(alternative, GeneralName::IPAddress(_)),
                _ => matches!(alternative, GeneralName::DNSName(_)),
            })
        });
        if result.is_ok() || has_alternative_name {
            return result;
        }
        let host = name.to_str();
        let wildcard = host.split_once('.').map(|(_, domain)| format!("*.{domain}"));
        let common_name = certificate.subject().iter_common_name().next();
        let common_name = common_name.and_then(|value| value.as_str().ok()).unwrap_or_default();
        let mut patterns = [&*host].into_iter().chain(wildcard.as_deref());
        if !patterns.any(|pattern| pattern.eq_ignore_ascii_case(common_name)) {
            let message = format!("certificate of {common_name:?} not valid for name {host:?}");
            return Err(Error::General(message));
        }
        // rustls has applied name constraints to the alternative names only.
        let issuers = intermediates.iter().chain(&self.roots);
        if issuers
            .flat_map(|der| parse_certificate(der))
            .any(|issuer| has_name_constraints(&issuer))
        {
            return Err(Error::General(
                "unlike libpq, the store accepts no common name if a CA has name constraints; \
                 reissue the server's certificate with a subjectAltName"
                    .into(),
            ));
        }
        Ok(())
    }
}

fn parse_certificate(der: &[u8]) -> Result<X509Certificate<'_>, Error> {
    Ok(X509Certificate::from_der(der).map_err(|_| CertificateError::BadEncoding)?.1)
}

/// Returns whether the key usage and path length of a CA allow a chain with `depth` CAs below it.
fn can_issue(der: &[u8], depth: usize) -> bool {
    parse_certificate(der).is_ok_and(|certificate| {
        let constraints = certificate.basic_constraints().ok().flatten();
        let max_depth = constraints.and_then(|extension| extension.value.path_len_constraint);
        max_depth.is_none_or(|max_depth| depth <= max_depth as usize)
            && certificate
                .key_usage()
                .is_ok_and(|usage| usage.is_none_or(|usage| usage.value.key_cert_sign()))
    })
}

fn has_name_constraints(certificate: &X509Certificate) -> bool {
    !matches!(certificate.name_constraints(), Ok(None))
}

impl ServerCertVerifier for Verifier {
    fn verify_server_cert(
        &self,
        leaf: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        _ocsp_response: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let leaf = &nestsig_tls::relax_policies(leaf);
        let intermediates = &nestsig_tls::relax_chain(intermediates);
        if !self.roots.is_empty() {
            self.verify_issuer(leaf, intermediates, name, now)?;
            if self.checks_host_name {
                self.verify_name(leaf, intermediates, name)?;
            }
        }
        let expiry = Expiry::find_earliest([leaf].into_iter().chain(intermediates));
        self.expiries.record_expiry(&format!("postgresql:{}", name.to_str()), expiry);
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        if parse_certificate(certificate)?.version() == X509Version::V1 {
            // rustls cannot parse it. The schemes of TLS 1.3 are valid in TLS 1.2 too.
            return self.verify_tls13_signature(message, certificate, signature);
        }
        let algorithms = &self.provider.signature_verification_algorithms;
        verify_tls12_signature(
            message,
            &nestsig_tls::relax_policies(certificate),
            signature,
            algorithms,
        )
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        let key = parse_certificate(certificate)?.tbs_certificate.subject_pki.raw.into();
        let algorithms = &self.provider.signature_verification_algorithms;
        verify_tls13_signature_with_raw_key(message, &key, signature, algorithms)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.provider.signature_verification_algorithms.supported_schemes()
    }
}
