//! The TLS files of a server without a configuration file. They are loaded again when they change and
//! on SIGHUP.

use std::path::PathBuf;

use anyhow::{Context, Result};
use hex::FromHex;
use nestsig_tls::{CredentialFiles, Credentials, PublicKeyPin};
use tokio::signal::unix::{SignalKind, signal};

/// Returns credentials that follow the files in `directory`.
pub fn watch_credentials(directory: PathBuf) -> Result<Credentials> {
    let [ca, certificate, key, revoked_keys_path] =
        ["ca.crt", "tls.crt", "tls.key", "revoked-keys.txt"].map(|name| directory.join(name));
    let files = CredentialFiles { ca, certificate, key };
    let revoke_keys = move |credentials: Credentials| {
        let mut result = anyhow::Ok(());
        if revoked_keys_path.exists() {
            // An invalid entry does not block the later ones.
            for pin in
                String::from_utf8_lossy(&std::fs::read(&revoked_keys_path)?).split_whitespace()
            {
                let describe_pin = || format!("{}: {pin:?}", revoked_keys_path.display());
                match PublicKeyPin::from_hex(pin).with_context(describe_pin) {
                    Ok(pin) => credentials.revoke_keys([pin]),
                    Err(error) => result = Err(error),
                }
            }
        }
        result.map(|()| credentials)
    };
    let credentials = revoke_keys(Credentials::load(&files)?)?;
    let (current, mut hangups) = (credentials.clone(), signal(SignalKind::hangup())?);
    let reload_files = move || {
        // A revocation applies even if another file is invalid.
        revoke_keys(current.clone())?;
        current.replace(&revoke_keys(Credentials::load(&files)?)?);
        anyhow::Ok(())
    };
    tokio::spawn(async move {
        while hangups.recv().await.is_some() {
            reload_files().unwrap_or_else(|error| eprintln!("reload failed: {error:#}"));
        }
    });
    tokio::spawn(credentials.clone().follow_files(Credentials::load));
    Ok(credentials)
}
