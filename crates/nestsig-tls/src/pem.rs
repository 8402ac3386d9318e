//! The one parser of certificate and key files, for nodes, clients and commands.

use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use rustls::RootCertStore;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use zeroize::Zeroizing;

use crate::Result;
use crate::credentials::certify_key;
use crate::error::blame_file;

/// Returns the certificates in a PEM file, which may also contain other blocks and text.
pub fn read_certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>> {
    let text = read_text(path)?;
    // The parser's errors can quote a line, and the file may also contain a private key.
    let certificates: Vec<_> =
        CertificateDer::pem_slice_iter(text.as_bytes()).map_while(|block| block.ok()).collect();
    // The parser takes a block whose first line is indented or joined to another for a comment.
    let (expected, actual) =
        (text.matches("BEGIN CERTIFICATE-").count().max(1), certificates.len());
    if actual < expected {
        return Err(blame_file(path)(format!(
            "expected at least {expected} certificate(s) in PEM format, found {actual} intact"
        )));
    }
    Ok(certificates)
}

/// Returns the usable CA certificates of a PEM file whose other blocks may be damaged. Fails if there
/// is none.
pub(crate) fn read_intact_roots(path: &Path) -> Result<Vec<CertificateDer<'static>>> {
    const BLOCK_START: &str = "-----BEGIN CERTIFICATE-";
    let text = read_text(path)?;
    let roots: Vec<_> = (text.match_indices(BLOCK_START))
        .filter(|(offset, _)| *offset == 0 || text[..*offset].ends_with('\n'))
        .filter_map(|(offset, _)| CertificateDer::from_pem_slice(text[offset..].as_bytes()).ok())
        .filter(|certificate| build_roots(std::slice::from_ref(certificate)).is_ok())
        .collect();
    if roots.is_empty() {
        return Err(blame_file(path)("expected at least 1 intact CA certificate, found 0"));
    }
    Ok(roots)
}

/// Returns the CA certificates in a PEM file.
pub fn read_roots(path: &Path) -> Result<RootCertStore> {
    build_roots(&read_certificates(path)?).map_err(blame_file(path))
}

/// Returns a private key in a PEM file: PKCS #8, SEC 1 or PKCS #1. Of several, as during a rotation, it is
/// that of `certificate`, or else the first. Like any secret, it is refused if all users can access it.
pub fn read_private_key(
    path: &Path,
    certificate: Option<&CertificateDer<'_>>,
) -> Result<PrivateKeyDer<'static>> {
    let mode = path.metadata().map_err(blame_file(path))?.permissions().mode() & 0o777;
    if mode & 0o007 != 0 {
        let reason = format!("secret is accessible to all users: expected mode 600, got {mode:o}");
        return Err(blame_file(path)(reason));
    }
    let text = read_text(path)?;
    let keys = PrivateKeyDer::pem_slice_iter(text.as_bytes()).map_while(|block| block.ok());
    let is_other_key = |key: &PrivateKeyDer<'static>| {
        certify_key(certificate.cloned().as_slice(), key.clone_key()).is_err()
    };
    let mut keys = Vec::from_iter(keys);
    if keys.len() > 1 {
        keys.sort_by_cached_key(is_other_key);
    }
    (keys.into_iter().next())
        .ok_or_else(|| blame_file(path)("expected an unencrypted private key in PEM format"))
}

pub(crate) fn build_roots(
    certificates: &[CertificateDer<'_>],
) -> std::result::Result<RootCertStore, rustls::Error> {
    let mut roots = RootCertStore::empty();
    certificates.iter().try_for_each(|certificate| roots.add(certificate.clone()))?;
    Ok(roots)
}

/// Each of the files that were concatenated into a bundle may have had a byte order mark.
fn read_text(path: &Path) -> Result<Zeroizing<String>> {
    let bytes = Zeroizing::new(std::fs::read(path).map_err(blame_file(path))?);
    Ok(Zeroizing::new(String::from_utf8_lossy(&bytes).replace('\u{feff}', "")))
}
