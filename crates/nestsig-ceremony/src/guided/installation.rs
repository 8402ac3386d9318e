//! An owner's last step: the files and the certificate of each of its instances.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use nestsig_config::{
    CoordinatorConfig, Enrollment, FormatVersion, GroupConfig, HexBytes, Name, SignerConfig,
    WitnessConfig, files,
};
use serde::{Deserialize, Serialize};
use serde_json::Value;

use super::current::{check_keys, check_trust, read_revoked_keys};
use super::exchange::{Bundle, PublicKeys, encode_json, read_json, write_json};
use super::generate::Generator;
use super::inheritance::InheritedEdits;
use super::manifest::{Deployment, Instance, Role};
use super::merge::{apply_changes, list_changes, parse_fields};
use crate::defaults::STORE_DIRECTORY;
use crate::descriptor::parse_key;
use crate::file_names::{CA_CERTIFICATE, CEREMONY_STATE, CONFIG, ENROLLMENTS, TLS_CERTIFICATE};
use crate::{NewCertificate, NodeDirectory, verify_enrollments};

pub(super) type FieldsByFile = BTreeMap<String, Value>;

/// What a running node needs for a change of its files.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Activation {
    Reload,
    Restart,
}

/// What the ceremony keeps in an instance's directory.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct State {
    version: FormatVersion,
    /// Those with which the directory was created. A coordinator has the first replica's audit key.
    pub(super) keys: PublicKeys,
    /// Whether this coordinator is the first, and has yet to create the record store.
    pub(super) creates_store: bool,
    /// That of the last complete installation.
    pub(super) confirmation_code: Option<HexBytes<32>>,
    /// The fields of each file as they were last generated, which are the base of the next merge.
    pub(super) generated_files: FieldsByFile,
    /// Whether the keys were created for a manifest with `test_cluster`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    is_rehearsal: bool,
    /// What the first installation takes over from another replica.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) inherited_edits: Option<InheritedEdits>,
    /// What the installation with this code needs, which a repeat can no longer tell from the files.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    activation: Option<(HexBytes<32>, Activation)>,
}

impl State {
    pub(super) fn new(keys: PublicKeys, creates_store: bool, is_rehearsal: bool) -> Self {
        let generated_files = BTreeMap::new();
        Self {
            version: FormatVersion,
            keys,
            creates_store,
            confirmation_code: None,
            generated_files,
            is_rehearsal,
            inherited_edits: None,
            activation: None,
        }
    }

    /// Returns whether an installation has written the directory's files.
    pub(super) fn has_files(&self) -> bool {
        !self.generated_files.is_empty()
    }

    /// Fails if the directory at `path` is from a rehearsal, and `deployment` is none.
    pub(super) fn check_origin(&self, path: &str, deployment: &Deployment) -> Result<()> {
        // A directory of ceed05a4 shows it only in its configuration.
        let has_rehearsal_config = self.generated_files.get(CONFIG).is_some_and(|config| {
            let listen = SocketAddr::deserialize(&config["listen"]);
            config["node"]["test_cluster"] == true
                && listen.is_ok_and(|listen| listen.ip().is_loopback())
        });
        ensure!(
            deployment.manifest.test_cluster || !(self.is_rehearsal || has_rehearsal_config),
            "{path} is from a rehearsal with `test_cluster`, whose keys must never hold funds; every owner \
             starts production in an empty directory"
        );
        Ok(())
    }

    /// Returns `None` if `directory` does not exist.
    pub(super) fn read(directory: &Path) -> Result<Option<Self>> {
        let state = read_json(&directory.join(CEREMONY_STATE))?;
        ensure!(
            state.is_some() || !directory.exists(),
            "{}: expected {CEREMONY_STATE}, since the manifest names this directory; if you have rebuilt it, \
             copy that file from a trusted backup",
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
    /// The bundle's revocations that the directory lacks.
    new_revoked_keys: Vec<HexBytes<32>>,
    pub(super) activation: Option<Activation>,
    pub(super) changes_enrollments: bool,
}

impl Installation {
    /// Returns `None` if the directory is on another machine. Changes no file.
    pub(super) fn plan(
        root: &Path,
        instance: &Instance,
        deployment: &Deployment,
        generator: &Generator,
        bundle: &Bundle,
    ) -> Result<Option<Self>> {
        let directory = NodeDirectory::new(root.join(&instance.path));
        let Some(mut state) = State::read(directory.path())? else { return Ok(None) };
        state.check_origin(&instance.path, deployment)?;
        check_keys(&directory, &state, &instance.path, bundle)?;
        check_trust(&directory, bundle).with_context(|| instance.path.clone())?;
        // A store that precedes the first installation is the owner's.
        state.creates_store &= state.has_files() || !directory.join(STORE_DIRECTORY).exists();
        let new_revoked_keys =
            Vec::from_iter(&bundle.revoked_keys - &read_revoked_keys(&directory)?);
        let mut plan = Self {
            directory,
            state,
            outputs: Vec::new(),
            descriptions: Vec::from_iter(
                new_revoked_keys.iter().map(|pin| format!("tls: revoke {pin}")),
            ),
            activation: (!new_revoked_keys.is_empty()).then_some(Activation::Reload),
            new_revoked_keys,
            changes_enrollments: false,
        };
        let mut merged_files = FieldsByFile::new();
        for (file_name, new_text) in generator.generate_files(instance)? {
            let fields = plan.merge_file(file_name, new_text);
            merged_files.insert(
                file_name.into(),
                fields.with_context(|| format!("{}/{file_name}", instance.path))?,
            );
        }
        if plan
            .outputs
            .iter()
            .any(|(path, _)| path.ends_with(CONFIG) || path.ends_with(ENROLLMENTS))
        {
            validate_files(instance, generator, &merged_files).with_context(|| {
                format!(
                    "{}: your edits and the manifest's changes are invalid together",
                    instance.path
                )
            })?;
        }
        plan.state.inherited_edits = None;
        Ok(Some(plan))
    }

    /// Returns the file's fields after the installation.
    fn merge_file(&mut self, file_name: &str, new_text: String) -> Result<Value> {
        let (path, new) = (self.directory.join(file_name), parse_fields(file_name, &new_text)?);
        let base = self.state.generated_files.insert(file_name.into(), new.clone());
        let (mut text, mut changes) = (new_text, Vec::new());
        if let Some(base) = &base {
            text = files::read_text(&path)?;
            changes = list_changes(file_name, base, &parse_fields(file_name, &text)?, &new)?;
            self.activation = self.activation.max(
                changes
                    .iter()
                    .map(|change| {
                        if file_name != CONFIG || change.is_reloadable() {
                            Activation::Reload
                        } else {
                            Activation::Restart
                        }
                    })
                    .max(),
            );
            self.changes_enrollments |= file_name == ENROLLMENTS && !changes.is_empty();
            self.descriptions.extend(changes.iter().map(|change| change.describe(file_name)));
        } else if let Some(edits) = &self.state.inherited_edits {
            changes = edits.list_changes(file_name, &new)?;
            self.descriptions.extend(changes.iter().map(|change| {
                let value = if change.value.is_null() {
                    String::new()
                } else {
                    format!(" to {}", change.value)
                };
                format!("{}{value}, as in {}", change.describe(file_name), edits.source_path)
            }));
        }
        if !changes.is_empty() {
            text = apply_changes(file_name, &text, &changes)?;
        }
        let fields = parse_fields(file_name, &text)?;
        if base.is_none() || !changes.is_empty() {
            self.outputs.push((path, text));
        }
        Ok(fields)
    }

    /// The caller must have held the directory's lock since [`Self::plan`].
    pub(super) fn write_files(&mut self, confirmation_code: HexBytes<32>) -> Result<()> {
        let state_path = self.directory.join(CEREMONY_STATE);
        // An earlier one still counts if its installation was interrupted, or is being repeated.
        let earlier = self.state.activation.filter(|(code, _)| {
            *code == confirmation_code || Some(*code) != self.state.confirmation_code
        });
        self.activation = self.activation.max(earlier.map(|(_, activation)| activation));
        self.activation.take_if(|_| self.state.confirmation_code.is_none());
        let activation = self.activation.map(|activation| (confirmation_code, activation));
        if std::mem::replace(&mut self.state.activation, activation) != activation
            && let Some(saved) = State::read(self.directory.path())?
        {
            write_json(&state_path, &State { activation, ..saved })?;
        }
        // The state comes last. Until then, a repeat finds the new values and writes the rest.
        self.outputs.push((state_path, encode_json(&self.state)?));
        Ok(files::replace_public_files(&self.outputs)?)
    }

    /// Returns whether this coordinator's embedded store is neither here nor about to be created.
    pub(super) fn lacks_embedded_store(&self) -> bool {
        let config = self.state.generated_files.get(CONFIG);
        config.is_some_and(|config| config["store"]["kind"] == "embedded")
            && !self.state.creates_store
            && !self.directory.join(STORE_DIRECTORY).exists()
    }

    /// Adds the revocations, creates the first store, and then installs the first certificate. It can be repeated.
    pub(super) fn complete(
        mut self,
        instance: &Instance,
        bundle: &Bundle,
        confirmation_code: HexBytes<32>,
        create_store: &dyn Fn(&Path) -> Result<()>,
    ) -> Result<()> {
        if !self.new_revoked_keys.is_empty() {
            self.directory.revoke_keys(&self.new_revoked_keys)?;
        }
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

/// Fails if the node could not start with `files`.
fn validate_files(instance: &Instance, generator: &Generator, files: &FieldsByFile) -> Result<()> {
    let config = &files[CONFIG];
    match instance.role {
        Role::Witness => WitnessConfig::deserialize(config)?.validate()?,
        Role::Signer => SignerConfig::deserialize(config)?.validate()?,
        Role::Group => GroupConfig::deserialize(config)?.validate()?,
        Role::Coordinator => CoordinatorConfig::deserialize(config)?.validate()?,
        Role::Client | Role::Service => {}
    }
    if let Some(descriptor) = generator.descriptors.get(&instance.name) {
        let enrollments = BTreeMap::<Name, Enrollment>::deserialize(&files[ENROLLMENTS])?;
        let parents = Option::<Vec<Name>>::deserialize(&config["parents"])?.unwrap_or_default();
        let enrollments = Vec::from_iter(enrollments.into_values());
        verify_enrollments(&enrollments, parse_key(&descriptor.key)?, &parents)?;
    }
    Ok(())
}
