//! An owner's last step: the files and the certificate of each of its instances.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use nestsig_config::{FormatVersion, HexBytes, files};
use serde::{Deserialize, Serialize};
use serde_json::Value;

use super::exchange::{Bundle, PublicKeys, encode_json, read_json, write_json};
use super::generate::Generator;
use super::manifest::Instance;
use super::merge::{Change, apply_changes, list_changes, parse_fields};
use crate::defaults::STORE_DIRECTORY;
use crate::file_names::{CA_CERTIFICATE, CEREMONY_STATE, CONFIG, ENROLLMENTS, TLS_CERTIFICATE};
use crate::{NewCertificate, NodeDirectory};

/// What the ceremony keeps in an instance's directory.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct State {
    version: FormatVersion,
    pub(super) keys: PublicKeys,
    /// Whether this coordinator is the first, and has yet to create the record store.
    creates_store: bool,
    /// That of the last complete installation.
    pub(super) confirmation_code: Option<HexBytes<32>>,
    /// The fields of each file as they were last generated, which are the base of the next merge.
    generated_files: BTreeMap<String, Value>,
}

impl State {
    pub(super) fn new(keys: PublicKeys, creates_store: bool) -> Self {
        let generated_files = BTreeMap::new();
        Self {
            version: FormatVersion,
            keys,
            creates_store,
            confirmation_code: None,
            generated_files,
        }
    }

    /// Returns `None` if `directory` does not exist.
    pub(super) fn read(directory: &Path) -> Result<Option<Self>> {
        let state = read_json(&directory.join(CEREMONY_STATE))?;
        ensure!(
            state.is_some() || !directory.exists(),
            "{}: expected {CEREMONY_STATE}, since the manifest names this directory",
            directory.display()
        );
        Ok(state)
    }
}

/// The writes that bring one directory up to date.
pub(super) struct Installation {
    directory: NodeDirectory,
    /// Has the new generated files, and the earlier confirmation code.
    pub(super) state: State,
    outputs: Vec<(PathBuf, String)>,
    /// One line per field that changes in an existing file.
    pub(super) descriptions: Vec<String>,
    pub(super) needs_restart: bool,
    pub(super) changes_enrollments: bool,
}

impl Installation {
    /// Returns `None` if the directory is on another machine. Changes no file.
    pub(super) fn plan(
        root: &Path,
        instance: &Instance,
        generator: &Generator,
        bundle: &Bundle,
    ) -> Result<Option<Self>> {
        let directory = NodeDirectory::new(root.join(&instance.path));
        let Some(mut state) = State::read(directory.path())? else { return Ok(None) };
        ensure!(
            bundle.keys.get(&instance.path) == Some(&state.keys),
            "the bundle has other keys for {} than that directory",
            instance.path
        );
        // A store that precedes the first installation is the owner's.
        state.creates_store &=
            !state.generated_files.is_empty() || !directory.join(STORE_DIRECTORY).exists();
        let (mut outputs, mut descriptions, mut needs_restart) = (Vec::new(), Vec::new(), false);
        let mut changes_enrollments = false;
        for (file_name, new_text) in generator.generate_files(instance)? {
            let (path, new) = (directory.join(file_name), parse_fields(file_name, &new_text)?);
            let Some(base) = state.generated_files.insert(file_name.into(), new.clone()) else {
                outputs.push((path, new_text));
                continue;
            };
            let mut merge_file = || {
                let text = files::read_text(&path)?;
                let changes =
                    list_changes(file_name, &base, &parse_fields(file_name, &text)?, &new)?;
                needs_restart |= file_name == CONFIG && !changes.iter().all(Change::is_reloadable);
                changes_enrollments |= file_name == ENROLLMENTS && !changes.is_empty();
                descriptions.extend(changes.iter().map(|change| {
                    let action = if change.value.is_null() { "remove" } else { "set" };
                    format!("{file_name}: {action} {}", change.path.join("."))
                }));
                (!changes.is_empty()).then(|| apply_changes(file_name, &text, &changes)).transpose()
            };
            let merged = merge_file().with_context(|| format!("{}/{file_name}", instance.path))?;
            outputs.extend(merged.map(|text| (path, text)));
        }
        Ok(Some(Self {
            directory,
            state,
            outputs,
            descriptions,
            needs_restart,
            changes_enrollments,
        }))
    }

    /// The caller must have held the directory's lock since [`Self::plan`].
    pub(super) fn write_files(&mut self) -> Result<()> {
        // The state comes last. Until then, a repeat finds the new values and writes the rest.
        self.outputs.push((self.directory.join(CEREMONY_STATE), encode_json(&self.state)?));
        Ok(files::replace_public_files(&self.outputs)?)
    }

    /// Creates the first store, and then installs the first certificate. It can be repeated.
    pub(super) fn complete(
        mut self,
        instance: &Instance,
        bundle: &Bundle,
        confirmation_code: HexBytes<32>,
        create_store: &dyn Fn(&Path) -> Result<()>,
    ) -> Result<()> {
        let creates_store = std::mem::take(&mut self.state.creates_store);
        let has_certificates =
            [TLS_CERTIFICATE, CA_CERTIFICATE].iter().all(|name| self.directory.join(name).exists());
        if self.state.confirmation_code.is_none() && !has_certificates {
            if creates_store {
                // It is from an interrupted command. No coordinator can have run without certificates.
                let store_path = self.directory.join(STORE_DIRECTORY);
                if store_path.exists() {
                    std::fs::remove_dir_all(&store_path)
                        .with_context(|| store_path.display().to_string())?;
                }
                create_store(&self.directory.join(CONFIG)).context("cannot create the store")?;
            }
            let staging = tempfile::tempdir()?;
            let (certificate, ca) = (staging.path().join("certificate"), staging.path().join("ca"));
            let text = bundle
                .certificates
                .get(&instance.path)
                .context("the bundle lacks its certificate")?;
            std::fs::write(&certificate, text)?;
            std::fs::write(&ca, &bundle.ca_certificate)?;
            self.directory.install_certificate(NewCertificate {
                certificate,
                ca: Some(ca),
                peer_ca: None,
            })?;
        }
        self.state.confirmation_code = Some(confirmation_code);
        write_json(&self.directory.join(CEREMONY_STATE), &self.state)
    }
}
