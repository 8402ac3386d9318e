//! A signer's backup: one age file with its key, configuration, enrollments, TLS identity, freeze,
//! cordon and former witnesses.
//!
//! No nonce is ever on disk, so restoring an old backup, or one backup twice, is safe.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use nestsig_config::{
    Address, ConfigFields, FormatVersion, KeyProtection, SecretBytes, SignerConfig, WitnessPeer,
    decrypt_secret, files,
};
use nestsig_host::owner::OUTDATED_CAUSE;
use nestsig_host::owner::OwnerRequest::{Cordon, Freeze};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::backup_shares::{
    RECIPIENT_FILE, ShareThreshold, combine_shares, read_recipient, write_shares,
};
use crate::edit::encode_item;
use crate::{Descriptor, NodeDirectory, WitnessDescriptor, file_names};

const SPECIFICATION_VERSION: &str = "0.2.0";
/// Names the signer's list of its current and former witnesses, beside its configuration.
const WITNESS_LIST_EXTENSION: &str = "witnesses";

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Backup {
    version: FormatVersion,
    /// The version of the NestedMuSig2 draft that derives the trees' keys. Absent up to 21bc6881, which used 0.2.0.
    specification_version: Option<String>,
    config: String,
    descriptor: Option<String>,
    /// Absent unless `ceremony next` created the signer.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    ceremony_state: Option<String>,
    enrollments: String,
    ca_certificate: String,
    tls_certificate: String,
    tls_key: Zeroizing<String>,
    secret_key: SecretBytes,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    is_frozen: bool,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    is_cordoned: bool,
    /// The replica had stopped only itself, which must not become a freeze of its siblings.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    is_outdated: bool,
    /// An older backup still asks them, so the restored signer gives them its freezes.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    former_witnesses: Vec<WitnessEntry>,
}

/// A line of the signer's list of witnesses.
#[derive(Clone, Serialize, Deserialize)]
struct WitnessEntry {
    witness: WitnessPeer,
    /// Whether `freeze` may succeed while it does not answer.
    is_notified: bool,
    freeze_id: Option<String>,
}

/// Ignores invalid lines, as the signer does, since nothing may prevent a backup of the key.
fn read_former_witnesses(config_path: &Path, config: &SignerConfig) -> Vec<WitnessEntry> {
    let path = config_path.with_extension(WITNESS_LIST_EXTENSION);
    let text = files::read_text(&path).unwrap_or_default();
    let entries = text.lines().filter_map(|line| serde_json::from_str::<WitnessEntry>(line).ok());
    entries.filter(|entry| !config.witnesses.contains(&entry.witness)).collect()
}

impl Backup {
    fn describe_other_specification(&self) -> Option<String> {
        let version = self.specification_version.as_deref()?;
        (version != SPECIFICATION_VERSION).then(|| {
            format!(
                "the backup is for NestedMuSig2 {version}, expected {SPECIFICATION_VERSION}; its trees \
                 may have other keys in this release"
            )
        })
    }
}

/// How a new backup is encrypted.
pub enum BackupEncryption {
    /// With the passphrase in this file.
    PassphraseFile(PathBuf),
    /// To a new key, whose shares are written to this directory. It must be absent or empty.
    NewShares(ShareThreshold, PathBuf),
    /// To the key of earlier shares, whose public recipient is in this file.
    RecipientFile(PathBuf),
}

impl BackupEncryption {
    fn create_encrypted_file(&self, path: &Path, plaintext: &[u8]) -> Result<()> {
        let encrypt = |recipient_path: &Path| {
            anyhow::Ok(age::encrypt(&read_recipient(recipient_path)?, plaintext)?)
        };
        let ciphertext = match self {
            Self::PassphraseFile(passphrase_path) => {
                let protection = KeyProtection::PassphraseFile(passphrase_path.clone());
                return Ok(protection.create_encrypted_file(path, plaintext)?);
            }
            Self::RecipientFile(recipient_path) => encrypt(recipient_path)?,
            Self::NewShares(threshold, directory) => {
                files::check_file_path(path)?;
                ensure!(!path.exists(), "{} exists", path.display());
                // The shares are durable before the backup is, so no backup exists without them.
                NodeDirectory::new(directory).create_atomically(|staging| {
                    let share_paths = write_shares(staging.path(), *threshold)?;
                    let ciphertext = encrypt(&staging.join(RECIPIENT_FILE))?;
                    let decrypted = decrypt_secret(&combine_shares(&share_paths)?, &ciphertext)?;
                    ensure!(*decrypted == plaintext, "the new shares do not open the backup");
                    Ok(ciphertext)
                })?
            }
        };
        Ok(files::create_secret_file(path, ciphertext)?)
    }
}

/// What opens a backup.
pub enum BackupSecret {
    /// The passphrase in this file.
    PassphraseFile(PathBuf),
    /// The shares in these files.
    ShareFiles(Vec<PathBuf>),
}

impl BackupSecret {
    fn read_encrypted_file(&self, path: &Path) -> Result<Zeroizing<Vec<u8>>> {
        match self {
            Self::PassphraseFile(passphrase_path) => {
                Ok(KeyProtection::PassphraseFile(passphrase_path.clone())
                    .read_encrypted_file(path)?)
            }
            Self::ShareFiles(share_paths) => {
                let identity = combine_shares(share_paths)?;
                let ciphertext = std::fs::read(path).with_context(|| path.display().to_string())?;
                decrypt_secret(&identity, &ciphertext).with_context(|| {
                    format!("{}: cannot decrypt with these shares", path.display())
                })
            }
        }
    }
}

/// What differs between a restored signer and the original.
pub struct RestoreOptions {
    /// The secret that protects the restored key.
    pub protection: KeyProtection,
    /// The original keeps running, so this signer gets a TLS key and an audit log of its own.
    pub is_replica: bool,
    /// Replaces `listen`.
    pub listen: Option<SocketAddr>,
    /// Is added to the descriptor.
    pub address: Option<Address>,
    /// Are removed from the descriptor.
    pub lost_addresses: Vec<Address>,
    /// Replaces `node.metrics_listen`.
    pub metrics_listen: Option<SocketAddr>,
    /// Replaces `witnesses`, unless it is empty.
    pub witnesses: Vec<WitnessDescriptor>,
}

impl NodeDirectory {
    /// Writes this signer's backup to `backup_path`, which must not exist.
    pub fn create_backup(&self, backup_path: &Path, encryption: &BackupEncryption) -> Result<()> {
        let plaintext = Zeroizing::new(serde_json::to_vec(&self.collect_backup()?)?);
        encryption.create_encrypted_file(backup_path, &plaintext)
    }

    fn collect_backup(&self) -> Result<Backup> {
        let _lock = self.lock_directory()?;
        let config_path = self.join(file_names::CONFIG);
        let config = SignerConfig::load(&config_path)?;
        let freeze_file = Freeze.get_marker(&config_path);
        let is_outdated = freeze_file.has_cause(OUTDATED_CAUSE);
        Ok(Backup {
            version: FormatVersion,
            specification_version: Some(SPECIFICATION_VERSION.into()),
            config: files::read_text(&config_path)?,
            descriptor: files::read_text(&self.join(file_names::DESCRIPTOR)).ok(),
            ceremony_state: files::read_text(&self.join(file_names::CEREMONY_STATE)).ok(),
            enrollments: files::read_text(&config.enrollments)?,
            ca_certificate: files::read_text(&config.tls.ca)?,
            tls_certificate: files::read_text(&config.tls.certificate)?,
            tls_key: files::read_secret_text(&config.tls.key)?,
            secret_key: config.key.read_secret_key()?,
            is_frozen: freeze_file.is_set() && !is_outdated,
            is_outdated,
            former_witnesses: read_former_witnesses(&config_path, &config),
            is_cordoned: Cordon.get_marker(&config_path).is_set(),
        })
    }

    /// Creates this directory as a further replica of the signer in `original`, unless an earlier call
    /// has, and adds `options.address` to the descriptor of `original`. Returns warnings.
    pub fn initialize_replica(
        &self,
        original: &Self,
        options: &RestoreOptions,
    ) -> Result<Vec<String>> {
        let address = options.address.as_ref().context("expected the replica's address")?;
        let mut warnings = Vec::new();
        if self.join(file_names::CONFIG).exists() {
            self.check_replica(original, address, options)?;
        } else {
            warnings = self.unpack_backup(&original.collect_backup()?, options)?;
        }
        let _lock = original.lock_directory()?;
        original.publish_address(address, &[])?;
        Ok(warnings)
    }

    /// Fails unless this directory is the replica that `options` describe.
    fn check_replica(
        &self,
        original: &Self,
        address: &Address,
        options: &RestoreOptions,
    ) -> Result<()> {
        let read_descriptor = |directory: &Self| {
            files::read_toml::<Descriptor>(&directory.join(file_names::DESCRIPTOR))
        };
        let descriptor = read_descriptor(self)?;
        let config: SignerConfig = files::read_toml(&self.join(file_names::CONFIG))?;
        let witnesses = Vec::from_iter(options.witnesses.iter().map(WitnessDescriptor::to_peer));
        ensure!(
            self.path().canonicalize()? != original.path().canonicalize()?
                && descriptor.key == read_descriptor(original)?.key
                && descriptor.addresses.contains(address)
                && config.witnesses == witnesses,
            "{} exists, and is not a further replica with that key, address and witnesses",
            self.path().display()
        );
        Ok(())
    }

    /// Creates this directory from a signer's backup. Returns warnings.
    pub fn restore_backup(
        &self,
        backup_path: &Path,
        secret: &BackupSecret,
        options: &RestoreOptions,
    ) -> Result<Vec<String>> {
        let backup: Backup = serde_json::from_slice(&secret.read_encrypted_file(backup_path)?)
            .with_context(|| format!("{}: expected a signer's backup", backup_path.display()))?;
        self.unpack_backup(&backup, options)
    }

    fn unpack_backup(&self, backup: &Backup, options: &RestoreOptions) -> Result<Vec<String>> {
        self.create_atomically(|directory| {
            directory.get_key_file(&options.protection).write_secret_key(&backup.secret_key)?;
            let mut warnings = Vec::from_iter(backup.describe_other_specification());
            let public_files = [
                (file_names::CONFIG, &backup.config),
                (file_names::ENROLLMENTS, &backup.enrollments),
                (file_names::CA_CERTIFICATE, &backup.ca_certificate),
            ];
            let descriptor = backup.descriptor.as_ref().map(|text| (file_names::DESCRIPTOR, text));
            let state = backup.ceremony_state.as_ref().filter(|_| !options.is_replica);
            let state = state.map(|text| (file_names::CEREMONY_STATE, text));
            for (file_name, contents) in public_files.into_iter().chain(descriptor).chain(state) {
                files::create_public_file(&directory.join(file_name), contents)?;
            }
            let config_path = directory.join(file_names::CONFIG);
            for (request, is_set) in [(Freeze, backup.is_frozen), (Cordon, backup.is_cordoned)] {
                if is_set {
                    request.get_marker(&config_path).record_request(request)?;
                }
            }
            if backup.is_outdated {
                Freeze.get_marker(&config_path).write_cause(OUTDATED_CAUSE)?;
            }
            if let Some(address) = &options.address {
                let other_addresses = directory.publish_address(address, &options.lost_addresses)?;
                if !options.is_replica && options.lost_addresses.is_empty() {
                    warnings.extend(other_addresses.iter().map(|other| format!(
                        "descriptor.toml still lists {other}, so `freeze` fails unless a replica confirms \
                         there; if that one is lost, remove it or restore with --lost-address"
                    )));
                }
            }
            // A further replica has no older backups, and the original still updates these witnesses.
            if !options.is_replica {
                directory.restore_former_witnesses(backup, options)?;
            }
            // The original may have kept these files outside its directory.
            directory.edit_config(|config| {
                config["enrollments"] = file_names::ENROLLMENTS.into();
                config["tls"]["ca"] = file_names::CA_CERTIFICATE.into();
                config["tls"]["certificate"] = file_names::TLS_CERTIFICATE.into();
                config["tls"]["key"] = file_names::TLS_KEY.into();
                config["key"]["file"] = file_names::SIGNER_KEY.into();
                config["key"]["protection"] = encode_item(&options.protection)?;
                let log_path = config.get("audit_log").and_then(|log| log.get("file")?.as_str());
                if options.is_replica
                    && let Some(path) = log_path
                    && let Some((_, file_name)) = path.rsplit_once('/')
                {
                    warnings.push(format!(
                        "audit_log.file is {file_name} in the new directory, since the original writes {path}"
                    ));
                    config["audit_log"]["file"] = file_name.into();
                }
                if let Some(listen) = &options.listen {
                    config["listen"] = encode_item(listen)?;
                }
                if let Some(metrics_listen) = &options.metrics_listen {
                    config["node"]["metrics_listen"] = encode_item(metrics_listen)?;
                }
                if !options.witnesses.is_empty() {
                    let peers =
                        Vec::from_iter(options.witnesses.iter().map(WitnessDescriptor::to_peer));
                    let tables = encode_item(&peers)?.into_array_of_tables();
                    config.remove("witnesses");
                    config["witnesses"] = tables.map_or_else(|item| item, Into::into);
                }
                Ok(())
            })?;
            warnings.extend(directory.restore_replication(options)?);
            // A key must be restored even if its configuration breaks a rule that is newer than the backup.
            let config: SignerConfig = files::read_toml(&config_path)?;
            if let Err(error) = config.validate() {
                warnings.push(format!("correct config.toml before the signer starts: {error:#}"));
            }
            if options.is_replica {
                directory.create_request_file(&config.node.name, &[])?;
                warnings.push("the replica has a new TLS key: install a certificate for its tls.csr".into());
            } else {
                files::create_secret_file(&directory.join(file_names::TLS_KEY), backup.tls_key.as_bytes())?;
                files::create_public_file(&directory.join(file_names::TLS_CERTIFICATE), &backup.tls_certificate)?;
            }
            Ok(warnings)
        })
    }

    /// Must precede the replacement of the configuration's `witnesses`.
    fn restore_former_witnesses(&self, backup: &Backup, options: &RestoreOptions) -> Result<()> {
        let (config_path, mut entries) =
            (self.join(file_names::CONFIG), backup.former_witnesses.clone());
        if !options.witnesses.is_empty() {
            // They were probably lost with the signer, so `freeze` must not depend on their answer.
            let create_entry =
                |witness| WitnessEntry { witness, is_notified: true, freeze_id: None };
            let replaced = ConfigFields::read(&config_path)?.get::<Vec<WitnessPeer>>("witnesses");
            entries.extend(replaced.into_iter().flatten().map(create_entry));
        }
        if !entries.is_empty() {
            let lines = entries.iter().map(|entry| format!("{}\n", serde_json::json!(entry)));
            let path = config_path.with_extension(WITNESS_LIST_EXTENSION);
            files::create_public_file(&path, String::from_iter(lines))?;
        }
        Ok(())
    }

    /// Returns the descriptor's other addresses. Only the owner knows which replica is lost: one that is
    /// stopped looks the same, and `freeze` must not succeed without it.
    fn publish_address(
        &self,
        address: &Address,
        lost_addresses: &[Address],
    ) -> Result<Vec<Address>> {
        let path = self.join(file_names::DESCRIPTOR);
        let mut descriptor: Descriptor = files::read_toml(&path)?;
        let addresses = &mut descriptor.addresses;
        if let Some(unknown) = lost_addresses.iter().find(|lost| !addresses.contains(lost)) {
            let expected = Vec::from_iter(addresses.iter().map(Address::as_str)).join(", ");
            bail!(
                "--lost-address: expected one of the backup's addresses ({expected}), got {unknown}"
            );
        }
        addresses.retain(|other| !lost_addresses.contains(other));
        if !addresses.contains(address) {
            addresses.push(address.clone());
        }
        files::replace_public_file(&path, files::encode_toml(&descriptor)?)?;
        Ok(descriptor.addresses.into_iter().filter(|other| other != address).collect())
    }
}
