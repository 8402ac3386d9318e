//! A directory's TLS settings, read from the file from which its node or client reads them.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use nestsig_client::{ClusterFile, TlsKeyHash};
use nestsig_config::{HexBytes, Name, NodeConfig, TlsFiles, files};
use nestsig_tls::Side;
use serde::Deserialize;
use serde::de::IgnoredAny;

use crate::edit::{edit_toml, encode_item};
use crate::file_kind::FileKind;
use crate::file_names::{CEREMONY_STATE, CLUSTER, CONFIG, DESCRIPTOR, REVOKED_KEYS};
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

#[derive(Deserialize)]
struct OptionalTls {
    tls: Option<IgnoredAny>,
}

impl TlsSettings {
    fn read_file(path: &Path) -> Result<Self> {
        if is_json(path) { Self::read_cluster_file(path) } else { Self::read_config(path) }
    }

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
    /// Returns the configurations and cluster files, those with the default names first. An
    /// approver's or a device's directory has none.
    pub(crate) fn list_settings_files(&self) -> Result<Vec<PathBuf>> {
        let mut paths = Vec::new();
        for entry in self.path().read_dir().with_context(|| self.path().display().to_string())? {
            paths.push(entry?.path());
        }
        paths.retain(|path| may_have_tls_settings(path));
        paths.sort_by_key(|path| (!path.ends_with(CONFIG), !path.ends_with(CLUSTER), path.clone()));
        Ok(paths)
    }

    pub(crate) fn read_tls_settings(&self) -> Result<TlsSettings> {
        if let Some(path) = self.list_settings_files()?.first() {
            return TlsSettings::read_file(path);
        }
        let files = self.read_default_tls_files()?;
        ensure!(
            files.key.exists(),
            "{}: expected {CONFIG}, {CLUSTER} or a TLS key",
            self.path().display()
        );
        Ok(TlsSettings { name: None, files, sides: &[Side::Server] })
    }

    fn read_default_tls_files(&self) -> Result<TlsFiles> {
        let list_path = self.join(REVOKED_KEYS);
        let mut tls = defaults::build_tls_files().resolve_paths(&list_path);
        if list_path.exists() {
            let text = files::read_text(&list_path)?;
            let pins = text.split_whitespace().map(str::parse);
            tls.revoked_keys = pins.collect::<Result<_, _>>().context(REVOKED_KEYS)?;
        }
        Ok(tls)
    }

    /// Adds `pins` to the revoked keys of every node, client and approver in this directory. An unreadable
    /// file fails the call, but only after the others have changed.
    pub fn revoke_keys(&self, pins: &[HexBytes<32>]) -> Result<()> {
        let mut paths = self.list_settings_files()?;
        paths.extend(Some(self.join(REVOKED_KEYS)).filter(|path| path.exists()));
        ensure!(
            !paths.is_empty(),
            "{}: expected a node's *.toml, a client's *.json or an approver's {REVOKED_KEYS}; give \
             the directory of the configuration, or create that empty file for an approver",
            self.path().display()
        );
        let _lock = files::lock_files(&paths)?;
        let mut errors = Vec::new();
        paths.retain(|path| {
            path.ends_with(REVOKED_KEYS)
                || TlsSettings::read_file(path)
                    .map_err(|error| errors.push(format!("{error:#}")))
                    .is_ok()
        });
        let outputs = paths.into_iter().map(|path| {
            let text = self.add_revoked_keys(&path, pins)?;
            Ok((path, text))
        });
        files::replace_public_files(&outputs.collect::<Result<Vec<_>>>()?)?;
        ensure!(
            errors.is_empty(),
            "the revocation is missing only from these files: {}",
            errors.join("; ")
        );
        Ok(())
    }

    /// Returns the text of the file at `path` with `pins` among its revoked keys.
    fn add_revoked_keys(&self, path: &Path, pins: &[HexBytes<32>]) -> Result<String> {
        let is_list = path.ends_with(REVOKED_KEYS);
        let TlsFiles { certificate, mut revoked_keys, .. } = if is_list {
            self.read_default_tls_files()?
        } else {
            TlsSettings::read_file(path)?.files
        };
        let own_pin = nestsig_tls::read_identity(&certificate).ok().map(|identity| identity.pin);
        for pin in pins {
            ensure!(
                own_pin != Some(pin.0),
                "{pin} is the key of {}: install a certificate for a new key first",
                certificate.display()
            );
            if !revoked_keys.contains(pin) {
                revoked_keys.push(*pin);
            }
        }
        if is_list {
            Ok(revoked_keys.iter().map(|pin| format!("{pin}\n")).collect())
        } else if is_json(path) {
            let mut cluster = ClusterFile::load_verbatim(path)?;
            cluster.client_tls.revoked_keys =
                revoked_keys.iter().map(|pin| TlsKeyHash(pin.0)).collect();
            Ok(serde_json::to_string_pretty(&cluster)?)
        } else {
            edit_toml(path, |config| {
                config["tls"]["revoked_keys"] = encode_item(&revoked_keys)?;
                Ok(())
            })
        }
    }
}

/// An unreadable file counts, so that its error is reported.
fn may_have_tls_settings(path: &Path) -> bool {
    if path.ends_with(CONFIG) || path.ends_with(CLUSTER) {
        true
    } else if !path.is_file() || path.ends_with(DESCRIPTOR) || path.ends_with(CEREMONY_STATE) {
        false
    } else if is_json(path) {
        files::read_text(path).ok().is_none_or(|text| text.contains("\"client_tls\""))
    } else {
        path.extension().is_some_and(|extension| extension == "toml")
            && !matches!(files::read_toml(path), Ok(OptionalTls { tls: None }))
    }
}

pub(crate) fn is_json(path: &Path) -> bool {
    path.extension().is_some_and(|extension| extension == "json")
}

fn read_json(path: &Path) -> Result<serde_json::Value> {
    serde_json::from_str(&files::read_text(path)?).with_context(|| path.display().to_string())
}
