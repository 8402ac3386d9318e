//! The one parser of certificate and key files, for nodes, clients and commands.

use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use rustls::RootCertStore;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use zeroize::Zeroizing;

use crate::Result;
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

/// Returns the CA certificates in a PEM file.
pub fn read_roots(path: &Path) -> Result<RootCertStore> {
    build_roots(&read_certificates(path)?).map_err(blame_file(path))
}

/// Returns the first private key in a PEM file: PKCS #8, SEC 1 or PKCS #1.
/// Like any secret, it is refused if all users can access it.
pub fn read_private_key(path: &Path) -> Result<PrivateKeyDer<'static>> {
    let mode = path.metadata().map_err(blame_file(path))?.permissions().mode() & 0o777;
    if mode & 0o007 != 0 {
        let reason = format!("secret is accessible to all users: expected mode 600, got {mode:o}");
        return Err(blame_file(path)(reason));
    }
    PrivateKeyDer::from_pem_slice(read_text(path)?.as_bytes())
        .map_err(|_| blame_file(path)("expected an unencrypted private key in PEM format"))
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
