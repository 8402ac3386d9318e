//! What a directory holds now, which an incident or a rotation may have changed since the ceremony created it.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use nestsig_config::{CoordinatorConfig, HexBytes};

use super::exchange::{BUNDLE_FILE, Bundle, PublicKeys};
use super::installation::State;
use crate::NodeDirectory;
use crate::certificate::compute_certificate_pin;
use crate::directory::read_audit_public_key;
use crate::file_names::{AUDIT_KEY, CONFIG};
use crate::tls_key::TlsKey;

/// The manual step that gives the ceremony a directory's current contents.
pub(super) const COPY_ADVICE: &str = "copy the current directory to where its owner's request is, and repeat the steps from the first";

/// Returns the keys of `state`, with the current witness pin and audit key.
pub(super) fn read_current_keys(directory: &NodeDirectory, state: &State) -> Result<PublicKeys> {
    let mut keys = state.keys.clone();
    if keys.witness_pin.is_some() {
        keys.witness_pin = read_own_pin(directory)?.or(keys.witness_pin);
    }
    if keys.audit_key.is_some() {
        // `settings` may name a file that exists only on the host.
        let path = match directory.join(CONFIG) {
            path if path.exists() => CoordinatorConfig::load(&path)?.audit_secret_key,
            _ => directory.join(AUDIT_KEY),
        };
        if path.exists() {
            keys.audit_key = Some(read_audit_public_key(&path)?);
            keys.is_audit_key_replaced = keys.audit_key != state.keys.audit_key;
        }
    }
    Ok(keys)
}

/// Fails unless `bundle` has the current keys of the directory at `path`.
pub(super) fn check_keys(
    directory: &NodeDirectory,
    state: &State,
    path: &str,
    bundle: &Bundle,
) -> Result<()> {
    ensure!(
        bundle.keys.get(path) == Some(&read_current_keys(directory, state)?),
        "the bundle has other keys for {path} than that directory. Tell the other owners not to confirm it. If \
         you have replaced a key, {COPY_ADVICE}"
    );
    Ok(())
}

pub(super) fn read_revoked_keys(directory: &NodeDirectory) -> Result<BTreeSet<HexBytes<32>>> {
    Ok(directory.read_tls_settings()?.files.revoked_keys.into_iter().collect())
}

/// Returns `None` if the owner keeps the TLS files elsewhere.
fn read_own_pin(directory: &NodeDirectory) -> Result<Option<HexBytes<32>>> {
    let tls = directory.read_tls_settings()?.files;
    Ok(if tls.certificate.exists() {
        Some(HexBytes(nestsig_tls::read_identity(&tls.certificate)?.pin))
    } else if tls.key.exists() {
        Some(TlsKey::read(&tls.key)?.compute_pin())
    } else {
        None
    })
}

/// Fails if `bundle` would bring back a CA or a witness's key that the directory has given up, or
/// would revoke the directory's own key.
pub(super) fn check_trust(directory: &NodeDirectory, bundle: &Bundle) -> Result<()> {
    let tls = directory.read_tls_settings()?.files;
    bundle.check_witness_pins(|pin| tls.revoked_keys.contains(pin))?;
    ensure!(
        read_own_pin(directory)?.is_none_or(|pin| !bundle.revoked_keys.contains(&pin)),
        "{BUNDLE_FILE} revokes this directory's own TLS key. Install a certificate for a new key, or \
         replace the directory if it is an old copy"
    );
    if tls.ca.exists() {
        let trusted = nestsig_tls::read_certificates(&tls.ca)?;
        let trusted_pins = trusted.iter().map(nestsig_tls::compute_pin);
        ensure!(
            (trusted_pins.collect::<Result<Vec<_>, _>>()?)
                .contains(&compute_certificate_pin(&bundle.ca_certificate)?.0),
            "{} lacks the CA of {BUNDLE_FILE}. If the CA has changed, its owner puts the current one in the \
             directory `ca`, and repeats its step. Otherwise replace this old copy of the directory",
            tls.ca.display()
        );
    }
    Ok(())
}
