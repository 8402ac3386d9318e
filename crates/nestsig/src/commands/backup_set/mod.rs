//! `nestsig backup save`, which backs up the directories of any role, and keeps the earlier backups.
//!
//! Each file is written under a temporary name first, so an interruption damages no backup.

mod archive;

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use nestsig_ceremony::{BackupEncryption, FileKind, NodeDirectory, file_names};
use nestsig_config::{CoordinatorConfig, SecretBytes, StoreConfig, WitnessConfig, files};
use nestsig_server::record_keys::RecordKeys;

use self::archive::ArchiveContents;
use super::backup_secret::prepare_secret;
use super::paths::{find_latest_version, is_present, replace_keeping_previous};
use super::store::{EncryptionOptions, back_up_records, has_store_files, list_store_paths};
use super::{print_line, print_warning};

#[derive(clap::Args)]
#[command(after_help = "\
For a directory NAME, it writes these files, and keeps earlier ones as FILE.~1~, FILE.~2~ and so on:
  signer            NAME.backup, for `backup restore`
  coordinator       NAME.backup with the records, for `store revert`, and NAME.tar without the store
                    and the backups' key. PostgreSQL needs its own tools. The readable records of a
                    damaged store go to NAME.backup.partial. An audit key, a history of trees and
                    record.keys that are outside the directory are below NAME.external in NAME.tar.
  witness           NAME.tar without checkpoint_file
  any other         NAME.tar
A tar file holds unencrypted keys. It omits every store, and every SQLite database, such as an approver's
state_file or a channel service's --database.")]
pub(crate) struct Arguments {
    /// The directory of a node, client, approver or channel service. It may be running.
    #[arg(value_name = "DIR", required = true)]
    directories: Vec<PathBuf>,
    /// The directory for the backups, which is created if absent.
    #[arg(long = "output-dir", value_name = "DIR")]
    output_directory: PathBuf,
    /// For a signer, the file with the backup's passphrase. The first backup generates it if it is absent.
    #[arg(long, value_name = "FILE")]
    backup_passphrase_file: Option<PathBuf>,
    /// For a signer, the recipient.txt of existing shares, instead of a passphrase.
    #[arg(long, value_name = "FILE", conflicts_with = "backup_passphrase_file")]
    recipient_file: Option<PathBuf>,
    #[command(flatten)]
    record_encryption: EncryptionOptions,
}

/// A failure does not prevent the other backups.
pub(crate) fn run(arguments: &Arguments) -> Result<()> {
    let mut names = BTreeSet::new();
    for directory in &arguments.directories {
        let name = get_name(directory)?;
        ensure!(
            names.insert(name),
            "two directories are named {name:?}; give each an --output-dir"
        );
    }
    files::create_private_directory(&arguments.output_directory)?;
    let lock = File::open(&arguments.output_directory)?;
    lock.try_lock().context("--output-dir: another backup is running")?;
    let mut failure_count = 0;
    for directory in &arguments.directories {
        let results = arguments.save_directory(directory).unwrap_or_else(|error| vec![Err(error)]);
        for error in results.into_iter().filter_map(Result::err) {
            eprintln!("error: {}: {error:#}", directory.display());
            failure_count += 1;
        }
    }
    ensure!(failure_count == 0, "{failure_count} of the backups failed");
    Ok(())
}

fn get_name(directory: &Path) -> Result<&Path> {
    let name = directory.file_name().map(Path::new);
    name.with_context(|| format!("{}: expected a path that ends in a name", directory.display()))
}

/// Resolves the links in the parent of `path`, as a walk of a canonical directory does.
fn canonicalize_parent(path: &Path) -> PathBuf {
    let parent = files::get_parent_directory(path).canonicalize();
    parent.map_or_else(|_| path.into(), |parent| parent.join(path.file_name().unwrap_or_default()))
}

/// Omits `path` from `contents`, and its target if it is a link.
fn exclude_path(contents: &mut ArchiveContents, path: &Path) {
    contents.excluded_paths.push(canonicalize_parent(path));
    contents.excluded_paths.extend(path.canonicalize());
}

/// Fails unless an archive is the right backup of `directory`, which has no `config.toml`, as for a client or
/// a service. Only that file tells what a node's backup must contain and omit.
fn check_no_node_files(directory: &Path) -> Result<()> {
    let has_file = |name: &str| is_present(&directory.join(name));
    let is_client = has_file(file_names::CLUSTER);
    ensure!(
        is_client || has_file(file_names::TLS_KEY),
        "expected {}, {} or {} in this directory",
        file_names::CONFIG,
        file_names::CLUSTER,
        file_names::TLS_KEY
    );
    let mut node_names = vec![file_names::SIGNER_KEY, file_names::AUDIT_KEY];
    // A device has both files, and a witness has only the descriptor.
    if !has_file(file_names::ENROLLMENTS) {
        node_names.push(file_names::DESCRIPTOR);
    }
    for entry in fs::read_dir(directory)? {
        let path = entry?.path();
        let is_node_file = !is_client && node_names.iter().any(|name| path.ends_with(name));
        ensure!(
            !is_node_file && !has_store_files(&path),
            "{} belongs to a node, so expected its configuration as {}",
            path.display(),
            directory.join(file_names::CONFIG).display()
        );
    }
    Ok(())
}

impl Arguments {
    /// Returns the result for each file of `directory`.
    fn save_directory(&self, directory: &Path) -> Result<Vec<Result<()>>> {
        let name = get_name(directory)?;
        let mut contents = ArchiveContents {
            directory: directory.canonicalize()?,
            name: name.into(),
            excluded_paths: Vec::new(),
            external_files: Vec::new(),
        };
        ensure!(
            !self.output_directory.canonicalize()?.starts_with(&contents.directory),
            "--output-dir: expected a path outside this directory"
        );
        let (config_path, mut results) = (directory.join(file_names::CONFIG), Vec::new());
        if is_present(&config_path) {
            match FileKind::detect(&config_path)? {
                FileKind::Signer => return Ok(vec![self.save_signer(directory, name)]),
                // The history of trees follows the records, so that it has the tree of each.
                FileKind::Coordinator => {
                    results.push(self.save_records(&config_path, &mut contents)?)
                }
                FileKind::Witness => {
                    let path = WitnessConfig::load(&config_path)?.get_checkpoint_path(&config_path);
                    exclude_path(&mut contents, &path);
                }
                FileKind::Group => {}
                FileKind::Topology => bail!("expected a role's configuration, got a topology"),
            }
        } else {
            check_no_node_files(directory)?;
        }
        results.push(self.save_file(name, "tar", |path| contents.write_archive(path)));
        Ok(results)
    }

    fn save_signer(&self, directory: &Path, name: &Path) -> Result<()> {
        let encryption = match (&self.backup_passphrase_file, &self.recipient_file) {
            (Some(path), _) => {
                prepare_secret(path, self.find_signer_backup()?.as_deref(), || {
                    create_passphrase(path)
                })?;
                BackupEncryption::PassphraseFile(path.clone())
            }
            (None, Some(path)) => BackupEncryption::RecipientFile(path.clone()),
            (None, None) => bail!("expected --backup-passphrase-file or --recipient-file"),
        };
        let directory = NodeDirectory::new(directory);
        self.save_file(name, "backup", |path| directory.create_backup(path, &encryption))
    }

    /// Returns an earlier backup of any signer in this command, since all of them share the passphrase.
    fn find_signer_backup(&self) -> Result<Option<PathBuf>> {
        for directory in &self.directories {
            if matches!(FileKind::detect(&directory.join(file_names::CONFIG)), Ok(FileKind::Signer))
                && let Some(path) = self.find_earlier_backup(get_name(directory)?)?
            {
                return Ok(Some(path));
            }
        }
        Ok(None)
    }

    fn find_earlier_backup(&self, name: &Path) -> Result<Option<PathBuf>> {
        let path = self.get_output_path(name, "backup");
        Ok(find_latest_version(&path)?
            .or(find_latest_version(&path.with_added_extension("partial"))?))
    }

    /// Adapts `contents` to the coordinator, and returns the result of its records' backup.
    fn save_records(
        &self,
        config_path: &Path,
        contents: &mut ArchiveContents,
    ) -> Result<Result<()>> {
        let config = CoordinatorConfig::load(config_path)?;
        let state_paths = [
            config.get_tree_history_path(config_path),
            RecordKeys::get_path(&config, config_path),
            config.audit_secret_key.clone(),
        ];
        let is_external = |path: &PathBuf| !path.starts_with(&contents.directory);
        contents.external_files =
            state_paths.iter().flat_map(|path| path.canonicalize()).filter(is_external).collect();
        let identity_paths = self.record_encryption.list_identity_paths(config_path);
        identity_paths.iter().for_each(|path| exclude_path(contents, path));
        if matches!(config.store, StoreConfig::Postgres { .. }) {
            print_warning("the records are in PostgreSQL; back them up with its own tools");
            return Ok(Ok(()));
        }
        list_store_paths(&config.store)?.iter().for_each(|path| exclude_path(contents, path));
        let earlier_backup = self.find_earlier_backup(&contents.name)?;
        Ok(self.save_file(&contents.name, "backup", |path| {
            back_up_records(config_path, path, &self.record_encryption, earlier_backup.as_deref())
        }))
    }

    fn get_output_path(&self, name: &Path, extension: &str) -> PathBuf {
        self.output_directory.join(name).with_added_extension(extension)
    }

    /// Lets `write_file` create a temporary file, or on damage its `.partial` variant, and renames that.
    fn save_file(
        &self,
        name: &Path,
        extension: &str,
        write_file: impl FnOnce(&Path) -> Result<()>,
    ) -> Result<()> {
        let output_path = self.get_output_path(name, extension);
        let staging_path = output_path.with_added_extension("incomplete");
        let partial_path = staging_path.with_added_extension("partial");
        files::remove_file(&staging_path)?;
        files::remove_file(&partial_path)?;
        let result = write_file(&staging_path);
        if is_present(&partial_path) {
            let output_path = output_path.with_added_extension("partial");
            replace_keeping_previous(&partial_path, &output_path)?;
            return result
                .with_context(|| format!("the partial backup is {}", output_path.display()));
        }
        result?;
        replace_keeping_previous(&staging_path, &output_path)?;
        print_line(format!("Wrote {}.", output_path.display()))
    }
}

fn create_passphrase(path: &Path) -> Result<()> {
    let mut secret = SecretBytes::default();
    getrandom::fill(&mut secret[..])?;
    files::create_secret_file(path, hex::encode(&secret[..24]) + "\n")?;
    print_warning(format!(
        "created {}, without which the backup cannot be restored; store it apart from the backup",
        path.display()
    ));
    Ok(())
}
