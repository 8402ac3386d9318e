//! A directory's TLS settings, read from the file from which its node or client reads them.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use nestsig_config::{HexBytes, Name, NodeConfig, TlsFiles, files};
use nestsig_tls::Side;
use serde::Deserialize;

use crate::edit::encode_item;
use crate::file_kind::FileKind;
use crate::file_names::{CLUSTER, CONFIG, REVOKED_KEYS};
use crate::{NodeDirectory, defaults};

pub(crate) struct TlsSettings {
    /// The configured identity. A client has none.
    pub(crate) name: Option<Name>,
    pub(crate) files: TlsFiles,
    /// The ends of connections at which the certificate must be valid.
    pub(crate) sides: &'static [Side],
}

/// The tables that every role's configuration has.
#[derive(Deserialize)]
struct CommonTables {
    node: NodeConfig,
    tls: TlsFiles,
}

impl TlsSettings {
    pub(crate) fn read_config(path: &Path) -> Result<Self> {
        let CommonTables { node, tls } = files::read_toml(path)?;
        let sides: &[_] = match FileKind::detect(path)? {
            FileKind::Witness => &[Side::Server],
            _ => &[Side::Server, Side::Client],
        };
        Ok(Self { name: Some(node.name), files: tls.resolve_paths(path), sides })
    }

    pub(crate) fn read_cluster_file(path: &Path) -> Result<Self> {
        let tls = TlsFiles::deserialize(&read_json(path)?["client_tls"])
            .with_context(|| format!("{}: client_tls", path.display()))?;
        Ok(Self { name: None, files: tls.resolve_paths(path), sides: &[Side::Client] })
    }
}

impl NodeDirectory {
    /// A directory with neither a configuration nor a cluster file is an approver's or a device's.
    pub(crate) fn read_tls_settings(&self) -> Result<TlsSettings> {
        let (config_path, cluster_path) = (self.join(CONFIG), self.join(CLUSTER));
        if config_path.exists() {
            return TlsSettings::read_config(&config_path);
        }
        if cluster_path.exists() {
            return TlsSettings::read_cluster_file(&cluster_path);
        }
        let mut files = defaults::build_tls_files().resolve_paths(&config_path);
        ensure!(
            files.key.exists(),
            "{}: expected {CONFIG}, {CLUSTER} or a TLS key",
            self.path().display()
        );
        if self.join(REVOKED_KEYS).exists() {
            let text = files::read_text(&self.join(REVOKED_KEYS))?;
            files.revoked_keys = text
                .split_whitespace()
                .map(str::parse)
                .collect::<Result<_, _>>()
                .context(REVOKED_KEYS)?;
        }
        Ok(TlsSettings { name: None, files, sides: &[Side::Server] })
    }

    /// Adds `pin` to the revoked keys of this node, client or approver.
    pub fn revoke_key(&self, pin: HexBytes<32>) -> Result<()> {
        let _lock = self.lock_directory()?;
        let TlsFiles { certificate, mut revoked_keys, .. } = self.read_tls_settings()?.files;
        ensure!(
            !nestsig_tls::read_identity(&certificate).is_ok_and(|identity| identity.pin == pin.0),
            "{pin} is the key of {}: install a certificate for a new key first",
            certificate.display()
        );
        if !revoked_keys.contains(&pin) {
            revoked_keys.push(pin);
        }
        let cluster_path = self.join(CLUSTER);
        if self.join(CONFIG).exists() {
            self.edit_config(|config| {
                config["tls"]["revoked_keys"] = encode_item(&revoked_keys)?;
                Ok(())
            })
        } else if cluster_path.exists() {
            let mut cluster = read_json(&cluster_path)?;
            cluster["client_tls"]["revoked_keys"] = serde_json::to_value(revoked_keys)?;
            Ok(files::replace_public_file(&cluster_path, serde_json::to_vec_pretty(&cluster)?)?)
        } else {
            let lines = String::from_iter(revoked_keys.iter().map(|pin| format!("{pin}\n")));
            Ok(files::replace_public_file(&self.join(REVOKED_KEYS), lines)?)
        }
    }
}

pub(crate) fn read_json(path: &Path) -> Result<serde_json::Value> {
    serde_json::from_str(&files::read_text(path)?).with_context(|| path.display().to_string())
}
