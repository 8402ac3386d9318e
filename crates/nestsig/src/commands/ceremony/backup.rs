//! `nestsig backup`.

use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::{Context, Result};
use nestsig_ceremony::{
    BackupEncryption, BackupSecret, NodeDirectory, RECIPIENT_FILE, RestoreOptions, ShareThreshold,
};
use nestsig_config::Address;

use super::options::{ProtectionOptions, read_descriptors};
use crate::commands::{backup_set, print_line, print_warning};

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Back up the directories of nodes and clients, and keep the earlier backups. It can be repeated.
    Save(backup_set::Arguments),
    /// Write a signer's key, configuration, enrollments and TLS identity to a new encrypted file.
    Create(CreateArguments),
    /// Create a signer's directory from a backup, to replace the original.
    Restore(RestoreArguments),
    /// Create the directory of a further replica from a backup, with a TLS key and witnesses of its own.
    #[command(mut_arg("witnesses", |argument| argument.required(true)))]
    Replicate(RestoreArguments),
}

#[derive(clap::Args)]
#[group(skip)]
#[command(group(clap::ArgGroup::new("encryption").required(true).args(["backup_passphrase_file", "shares", "recipient_file"])))]
pub(crate) struct CreateArguments {
    #[command(flatten)]
    backup: BackupOptions,
    /// Encrypt to a new key that is split into N shares, of which any K open the backup.
    #[arg(long, value_name = "K-of-N", requires = "share_directory")]
    shares: Option<ShareThreshold>,
    /// The directory to create for the shares and their public recipient.txt.
    #[arg(long = "share-dir", value_name = "DIR", requires = "shares")]
    share_directory: Option<PathBuf>,
    /// Encrypt for existing shares, with their recipient.txt. It needs none of them.
    #[arg(long, value_name = "FILE")]
    recipient_file: Option<PathBuf>,
}

#[derive(clap::Args)]
#[group(skip)]
#[command(group(clap::ArgGroup::new("secret").required(true).args(["backup_passphrase_file", "share_files"])))]
pub(crate) struct RestoreArguments {
    #[command(flatten)]
    backup: BackupOptions,
    /// A share of the backup's key, instead of a passphrase. Repeat it for as many as are required.
    #[arg(long = "share-file", value_name = "FILE")]
    share_files: Vec<PathBuf>,
    #[command(flatten)]
    protection: ProtectionOptions,
    /// Replace the address to bind.
    #[arg(long, value_name = "IP:PORT")]
    listen: Option<SocketAddr>,
    /// The address that parents and `freeze` connect to, which is added to descriptor.toml.
    #[arg(long, value_name = "HOST:PORT")]
    address: Option<Address>,
    /// The address of a replica that is gone for good, which is removed from descriptor.toml. Repeatable.
    #[arg(long = "lost-address", value_name = "HOST:PORT", requires = "address")]
    lost_addresses: Vec<Address>,
    /// Replace the metrics address.
    #[arg(long, value_name = "IP:PORT")]
    metrics_listen: Option<SocketAddr>,
    /// The descriptor of a witness to pin instead of those in the backup. Repeatable.
    #[arg(long = "witness", value_name = "FILE")]
    witnesses: Vec<PathBuf>,
}

#[derive(clap::Args)]
pub(crate) struct BackupOptions {
    /// The signer's directory.
    #[arg(long = "dir", value_name = "DIR")]
    directory: NodeDirectory,
    /// The backup file.
    #[arg(long)]
    file: PathBuf,
    /// A file with the backup's passphrase on its first line.
    #[arg(long, value_name = "FILE")]
    backup_passphrase_file: Option<PathBuf>,
}

pub(crate) fn run(command: Command) -> Result<()> {
    let is_replica = matches!(command, Command::Replicate(_));
    match command {
        Command::Save(arguments) => backup_set::run(&arguments),
        Command::Create(arguments) => create_backup(arguments),
        Command::Restore(arguments) | Command::Replicate(arguments) => {
            let RestoreArguments {
                backup,
                share_files,
                protection,
                listen,
                address,
                lost_addresses,
                metrics_listen,
                witnesses,
            } = arguments;
            if listen.is_some() && witnesses.is_empty() {
                print_warning(
                    "keeping the original's witnesses; add a replica with `backup replicate`",
                );
            }
            let secret = (backup.backup_passphrase_file)
                .map_or(BackupSecret::ShareFiles(share_files), BackupSecret::PassphraseFile);
            let options = RestoreOptions {
                witnesses: read_descriptors(&witnesses)?,
                protection: protection.prepare_protection()?,
                is_replica,
                listen,
                address,
                lost_addresses,
                metrics_listen,
            };
            let warnings = backup.directory.restore_backup(&backup.file, &secret, &options)?;
            warnings.into_iter().for_each(print_warning);
            print_warning(
                "the policy, enrollments, revoked keys, freeze and cordon are those of the backup; \
                 `freeze` reaches this replica from another one only if that one's descriptor.toml \
                 lists its address",
            );
            Ok(())
        }
    }
}

fn create_backup(arguments: CreateArguments) -> Result<()> {
    let CreateArguments { backup, shares, share_directory, recipient_file } = arguments;
    let encryption = (backup.backup_passphrase_file.map(BackupEncryption::PassphraseFile))
        .or(recipient_file.map(BackupEncryption::RecipientFile))
        .or(shares
            .zip(share_directory)
            .map(|(shares, path)| BackupEncryption::NewShares(shares, path)))
        .context("expected --backup-passphrase-file, --shares or --recipient-file")?;
    backup.directory.create_backup(&backup.file, &encryption)?;
    if let BackupEncryption::NewShares(_, directory) = encryption {
        print_line(format!(
            "Give each share in {} to another holder, and delete it here. Keep {RECIPIENT_FILE} for --recipient-file.",
            directory.display()
        ))?;
    }
    Ok(())
}
