//! `nestsig backup`.

use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::Result;
use nestsig_ceremony::{NodeDirectory, RestoreOptions};
use nestsig_config::{Address, KeyProtection};

use super::options::{ProtectionOptions, read_descriptors};
use crate::commands::print_warning;

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Write a signer's key, configuration, enrollments and TLS identity to a new encrypted file.
    Create(BackupOptions),
    /// Create a signer's directory from a backup, to replace the original.
    Restore(RestoreArguments),
    /// Create the directory of a further replica from a backup, with a TLS key and witnesses of its own.
    #[command(mut_arg("witnesses", |argument| argument.required(true)))]
    Replicate(RestoreArguments),
}

#[derive(clap::Args)]
pub(crate) struct RestoreArguments {
    #[command(flatten)]
    backup: BackupOptions,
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
    backup_passphrase_file: PathBuf,
}

pub(crate) fn run(command: Command) -> Result<()> {
    let is_replica = matches!(command, Command::Replicate(_));
    match command {
        Command::Create(backup) => {
            let passphrase = KeyProtection::PassphraseFile(backup.backup_passphrase_file);
            backup.directory.create_backup(&backup.file, &passphrase)
        }
        Command::Restore(arguments) | Command::Replicate(arguments) => {
            let RestoreArguments {
                backup,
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
            let passphrase = KeyProtection::PassphraseFile(backup.backup_passphrase_file);
            let options = RestoreOptions {
                witnesses: read_descriptors(&witnesses)?,
                protection: protection.prepare_protection()?,
                is_replica,
                listen,
                address,
                lost_addresses,
                metrics_listen,
            };
            let warnings = backup.directory.restore_backup(&backup.file, &passphrase, &options)?;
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
