//! `nestsig store`: creation, backup, restore, export and replication of the record store.

mod channels;
mod coordinators;
mod directories;
mod encryption;
mod export;
mod help;
mod lifecycle;
mod recovery;
mod relocation;
mod replication;
mod reversion;
mod upgrade;

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use nestsig_backup::{
    BackupInput, BackupOutput, BackupSource, create_backup, create_incremental_backup,
    import_backup, restore_backup, restore_partial_backup, verify_backups,
};
use nestsig_chain::{SETTINGS_KEY, Settings, compute_quorum_size};
use nestsig_config::{CoordinatorConfig, StoreConfig};
use nestsig_raft::is_replicated_store;
use nestsig_server::record_keys::RecordKeys;
use nestsig_server::recovery_checks::decode_settings;
use nestsig_server::store_paths::{LOST_SUFFIX, MOVED_SUFFIX, RESTORED_SUFFIX};
use nestsig_server::store_settings::{build_encrypted_postgres_config, create_admin_client};
use nestsig_server::store_witnesses::collect_checkpoints;
use nestsig_store::Entry;
use nestsig_store_postgres::PostgresConfig;
use nestsig_store_rocksdb::checkpoint::StoreView;
use nestsig_store_rocksdb::directory::list_incomplete_restores;
use nestsig_store_rocksdb::watermark::WATERMARK_FILE_NAME;

pub(crate) use self::encryption::EncryptionOptions;
pub(crate) use self::lifecycle::{create_embedded_store, create_store};
use crate::commands::{print_line, print_warning};

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Create an empty store. For a replicated one, run it on one stopped coordinator, which keeps
    /// the records of its embedded store.
    Init {
        /// A coordinator's configuration file.
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
    },
    /// Continue with a store that may lack confirmed records. Stop the coordinators first, and leave the
    /// store's witnesses running. From a member of a replicated store, it creates a new replicated store.
    #[command(after_long_help = help::RECOVER)]
    Recover(recovery::RecoverArguments),
    /// Give a stopped coordinator of an earlier release its store witnesses. It can be repeated.
    Upgrade(upgrade::Arguments),
    /// Write the records of a running or stopped coordinator to a new encrypted file.
    #[command(after_long_help = help::BACKUP)]
    Backup(BackupArguments),
    /// Check that backup files are intact, and form a chain that `restore` accepts.
    Verify(InputOptions),
    /// Create a store from a backup. Sessions recorded after the backup are lost.
    #[command(after_long_help = help::RESTORE)]
    Restore(RestoreArguments),
    /// Restore a backup, run `recover` on it, and put it in place of a stopped coordinator's lost store, which is
    /// kept as DIRECTORY.lost. While that exists, a repeat changes nothing, and fails if its arguments differ.
    Revert(reversion::Arguments),
    /// Move a stopped coordinator's store to another volume, and leave a symbolic link. It can be repeated.
    Move(relocation::Arguments),
    /// Print every record as one line of JSON, signatures included.
    #[command(after_long_help = help::EXPORT)]
    Export {
        #[command(flatten)]
        source: Source,
        /// Print the results of a damaged store even if it may have lost their erasures.
        #[arg(long)]
        include_unverified_results: bool,
    },
    /// Print the channels of a tree that may still be open, as one line of JSON each.
    ///
    /// A channel whose `state` is `reserved` has a reserved nonce, so it is open. One that is `lost` or
    /// `unreserved` has none, but its node has not released the last one. Retention removes those.
    Channels {
        #[command(flatten)]
        source: Source,
        /// The tree's name.
        #[arg(long, value_name = "NAME")]
        tree: String,
    },
    /// List the coordinators of a PostgreSQL store, or remove one that will not run again.
    Coordinators(coordinators::Arguments),
    #[command(flatten)]
    Replication(replication::Command),
}

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("source").required(true))]
pub(crate) struct Source {
    /// The configuration of a coordinator on this machine. A replicated member must be running.
    #[arg(long, value_name = "FILE", group = "source")]
    config: Option<PathBuf>,
    /// A store directory, read as it is. That of a replicated member may lack recent records.
    #[arg(long, group = "source")]
    directory: Option<PathBuf>,
}

#[derive(clap::Args)]
pub(crate) struct BackupArguments {
    #[command(flatten)]
    source: Source,
    /// Write only the changes since this backup of the same directory, which is at most 8 days old.
    #[arg(long, value_name = "FILE")]
    base: Option<PathBuf>,
    /// The backup file to create. It must not exist.
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    #[command(flatten)]
    encryption: EncryptionOptions,
    /// Confirm that the --directory of a replicated member may lack acknowledged records.
    #[arg(long, conflicts_with = "config")]
    accept_data_loss: bool,
}

#[derive(clap::Args)]
pub(crate) struct InputOptions {
    /// A full backup, followed by the incremental backups that build on it, in order.
    #[arg(long, value_name = "FILE", required = true, num_args = 1..)]
    input: Vec<PathBuf>,
    /// The file with the backups' key [default: the path that it had during each backup].
    #[arg(long, value_name = "FILE")]
    identity_file: Option<PathBuf>,
}

impl From<InputOptions> for BackupInput {
    fn from(InputOptions { input, identity_file }: InputOptions) -> Self {
        Self { paths: input, identity_file, includes_unverified_results: false }
    }
}

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("destination").required(true))]
pub(crate) struct RestoreArguments {
    #[command(flatten)]
    input: InputOptions,
    /// The store directory to create. It must be missing or empty.
    #[arg(long, group = "destination")]
    directory: Option<PathBuf>,
    /// A private file with the connection string of the PostgreSQL database to insert into.
    #[arg(long, value_name = "FILE", group = "destination")]
    postgres_url_file: Option<PathBuf>,
    /// The PEM file of the CA that issued the PostgreSQL server's certificate [default: store.ca_certificate of --config].
    #[arg(long, value_name = "FILE", conflicts_with = "directory")]
    postgres_ca_certificate: Option<PathBuf>,
    /// The configuration of a coordinator of that database, whose key encrypts the signatures there.
    #[arg(long, value_name = "FILE", conflicts_with = "directory")]
    config: Option<PathBuf>,
    /// Accept a partial backup of a damaged store, which may lack IDs.
    #[arg(long, conflicts_with = "postgres_url_file")]
    accept_data_loss: bool,
    /// Restore the results of a partial backup even if its store may have lost their erasures.
    #[arg(long, requires = "accept_data_loss")]
    include_unverified_results: bool,
}

pub(crate) fn run(command: Command) -> Result<()> {
    match command {
        Command::Init { config } => lifecycle::create_store(&config),
        Command::Recover(arguments) => recovery::accept_loss(&arguments),
        Command::Upgrade(arguments) => upgrade::upgrade_store(arguments),
        Command::Backup(arguments) => run_backup(&arguments),
        Command::Verify(input) => {
            print_line(format!("Verified {} records.", verify_backups(input)?))
        }
        Command::Restore(arguments) => run_restore(arguments),
        Command::Revert(arguments) => reversion::revert_store(arguments),
        Command::Move(arguments) => relocation::move_store(arguments),
        Command::Export { source, include_unverified_results } => {
            run_export(&source, include_unverified_results)
        }
        Command::Channels { source, tree } => list_channels(&source, &tree),
        Command::Coordinators(arguments) => coordinators::run(arguments),
        Command::Replication(command) => replication::run(command),
    }
}

impl Source {
    /// Calls `visit` for each record, in key order.
    fn visit_records(
        &self,
        includes_unverified_results: bool,
        visit: impl FnMut(Entry) -> Result<()>,
    ) -> Result<()> {
        let config = self.config.as_deref().map(CoordinatorConfig::load).transpose()?;
        match config.zip(self.config.as_deref()) {
            Some((
                config @ CoordinatorConfig { store: StoreConfig::Postgres { .. }, .. },
                path,
            )) => export::visit_postgres_records(
                build_encrypted_postgres_config(&config, path)?,
                visit,
            ),
            _ => nestsig_backup::visit_records(
                self.find_directory()?,
                includes_unverified_results,
                visit,
            ),
        }
    }

    fn find_directory(&self) -> Result<BackupSource> {
        if let Some(path) = &self.config {
            return wait_for_current_directory(path);
        }
        let directory = self.directory.clone().context("--directory is missing")?;
        if is_replicated_store(&directory) {
            eprintln!(
                "warning: this replicated member may lack records; --config waits for all of them"
            );
        }
        Ok(BackupSource::from(&directory))
    }
}

fn run_backup(arguments: &BackupArguments) -> Result<()> {
    let BackupArguments { source, base, output, encryption, accept_data_loss } = arguments;
    ensure!(
        *accept_data_loss || !source.directory.as_deref().is_some_and(is_replicated_store),
        "--directory names a member of a replicated store, which may lack acknowledged records; \
         start a majority and use --config, or add --accept-data-loss"
    );
    let directory = source.find_directory()?;
    let source_path = source.config.as_ref().unwrap_or(&directory.directory);
    let identity_file = encryption.prepare_identity_file(source_path, base.as_deref())?;
    let backup_output = BackupOutput { path: output.clone(), identity_file };
    let record_count = match base {
        Some(base) => create_incremental_backup(directory, base, backup_output)?,
        None => create_backup(directory, backup_output)?,
    };
    print_line(format!("Wrote {record_count} records to {}.", output.display()))
}

/// Returns the store's directory, and the entries beside it that `move` and `revert` create.
pub(crate) fn list_store_paths(store: &StoreConfig) -> Result<Vec<PathBuf>> {
    let directory = lifecycle::get_local_directory(store)?;
    Ok([LOST_SUFFIX, RESTORED_SUFFIX, MOVED_SUFFIX]
        .into_iter()
        .map(|suffix| directory.with_added_extension(suffix))
        .chain([directory.clone()])
        .collect())
}

/// Returns whether `directory` holds a store, its remains, or an unfinished copy.
pub(crate) fn has_store_files(directory: &Path) -> bool {
    let names = [WATERMARK_FILE_NAME, "CURRENT", relocation::ORIGIN_FILE_NAME];
    names.iter().any(|name| directory.join(name).is_file())
        || list_incomplete_restores(directory).is_ok_and(|paths| !paths.is_empty())
}

/// Writes a full backup of the store that `config_path` names. `earlier_backup` is the one that it succeeds.
pub(crate) fn back_up_records(
    config_path: &Path,
    output_path: &Path,
    encryption: &EncryptionOptions,
    earlier_backup: Option<&Path>,
) -> Result<()> {
    let source = wait_for_current_directory(config_path)?;
    let identity_file = encryption.prepare_identity_file(config_path, earlier_backup)?;
    create_backup(source, BackupOutput { path: output_path.into(), identity_file })?;
    Ok(())
}

fn run_export(source: &Source, includes_unverified_results: bool) -> Result<()> {
    let mut output = export::LineWriter::new();
    source.visit_records(includes_unverified_results, |entry| output.write_line(entry))?;
    output.finish_export()
}

fn list_channels(source: &Source, tree: &str) -> Result<()> {
    let config = source.config.as_deref().map(CoordinatorConfig::load).transpose()?;
    let mut list = channels::ChannelList::new(
        tree,
        config.is_some_and(|config| config.trees.contains_key(tree)),
    );
    source.visit_records(false, |entry| list.add_record(entry))?;
    list.print_channels()
}

/// Returns the store's directory once it must hold every record that was acknowledged before the
/// call, with the witnesses' checkpoints, which show whether it does.
#[tokio::main(flavor = "current_thread")]
async fn wait_for_current_directory(config_path: &Path) -> Result<BackupSource> {
    let config = &CoordinatorConfig::load(config_path)?;
    let (directory, member_id) = match &config.store {
        StoreConfig::Embedded { directory, .. } => (directory.clone(), None),
        StoreConfig::Replicated { directory, member_id, .. } => {
            (directory.clone(), Some(*member_id))
        }
        StoreConfig::Postgres { .. } => {
            bail!("store.kind is \"postgres\": use PostgreSQL's backup tools")
        }
    };
    // An outage or an expired certificate must not prevent a backup.
    let witnessed = collect_checkpoints(config)
        .await
        .inspect_err(|error| eprintln!("warning: {error:#}"))
        .unwrap_or_default();
    let quorum_size = compute_quorum_size(config.store.get_witnesses().len());
    if witnessed.len() < quorum_size {
        eprintln!(
            "warning: {} of store.witnesses answered, expected {quorum_size}; an older copy may go unnoticed",
            witnessed.len()
        );
    }
    if let Some(member_id) = member_id {
        create_admin_client(config)?.wait_until_current(member_id).await?;
    }
    Ok(BackupSource { directory, witnessed, quorum_size, is_owner_required: member_id.is_some() })
}

/// Returns the settings of the local store, unless it cannot be opened or the witnesses contradict it.
#[tokio::main(flavor = "current_thread")]
async fn read_current_settings(config: &CoordinatorConfig) -> Result<Option<Settings>> {
    let mut source = BackupSource::from(&lifecycle::get_local_directory(&config.store)?);
    // A stopped member may lag.
    if matches!(config.store, StoreConfig::Embedded { .. }) {
        source.witnessed = collect_checkpoints(config).await?;
        source.quorum_size = compute_quorum_size(config.store.get_witnesses().len());
    }
    let view = source.open_checked_view(StoreView::open)?;
    view.get_damage().map_or(Ok(()), Err)?;
    Ok(decode_settings(view.get_record(SETTINGS_KEY)?))
}

fn run_restore(arguments: RestoreArguments) -> Result<()> {
    let includes_unverified_results = arguments.include_unverified_results;
    let input = BackupInput { includes_unverified_results, ..arguments.input.into() };
    let record_count = match arguments.directory {
        Some(directory) if arguments.accept_data_loss => {
            let restore = restore_partial_backup(input, &directory)?;
            for path in restore.withheld_paths {
                print_warning(format!(
                    "{} may have erased results, so the calls with its IDs fail; \
                     --include-unverified-results restores them",
                    path.display()
                ));
            }
            restore.record_count
        }
        Some(directory) => restore_backup(input, &directory)?,
        None => {
            let url_file = arguments.postgres_url_file.context("--postgres-url-file is missing")?;
            let mut config = PostgresConfig::read_url_file(&url_file)?;
            config.ca_certificate = arguments.postgres_ca_certificate;
            match &arguments.config {
                Some(path) => {
                    let coordinator = CoordinatorConfig::load(path)?;
                    if let StoreConfig::Postgres { ca_certificate, .. } = &coordinator.store {
                        config.ca_certificate = config.ca_certificate.or(ca_certificate.clone());
                    }
                    let record_keys = RecordKeys::load(&coordinator, path)?;
                    record_keys.save_current_key()?;
                    config.cipher = record_keys.create_cipher();
                }
                None => print_warning(
                    "without --config, PostgreSQL holds these signatures unencrypted, also after their erasure",
                ),
            }
            config.check_settings()?.into_iter().for_each(print_warning);
            import_into_postgres(input, config)?
        }
    };
    print_line(format!("Restored {record_count} records."))?;
    eprintln!(
        "warning: the store lacks the records and erasures that followed the backup, and serves \
         nothing until `nestsig store recover --accept-data-loss`"
    );
    Ok(())
}

#[tokio::main(flavor = "current_thread")]
async fn import_into_postgres(input: BackupInput, config: PostgresConfig) -> Result<u64> {
    Ok(import_backup(input, config).await?)
}
