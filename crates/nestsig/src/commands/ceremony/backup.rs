//! `nestsig backup`.

use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::Result;
use nestsig_ceremony::{NodeDirectory, RestoreOptions};
use nestsig_config::KeyProtection;

use super::options::ProtectionOptions;

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Write a signer's key, configuration, enrollments and TLS identity to a new encrypted file.
    Create(BackupOptions),
    /// Create a signer's directory from a backup, as a replacement or as a further replica.
    Restore {
        #[command(flatten)]
        backup: BackupOptions,
        #[command(flatten)]
        protection: ProtectionOptions,
        /// Replace the address to bind.
        #[arg(long, value_name = "IP:PORT")]
        listen: Option<SocketAddr>,
        /// Replace the metrics address.
        #[arg(long, value_name = "IP:PORT")]
        metrics_listen: Option<SocketAddr>,
    },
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
    match command {
        Command::Create(backup) => {
            let passphrase = KeyProtection::PassphraseFile(backup.backup_passphrase_file);
            backup.directory.create_backup(&backup.file, &passphrase)
        }
        Command::Restore { backup, protection, listen, metrics_listen } => {
            let passphrase = KeyProtection::PassphraseFile(backup.backup_passphrase_file);
            let options = RestoreOptions {
                protection: protection.prepare_protection()?,
                listen,
                metrics_listen,
            };
            backup.directory.restore_backup(&backup.file, &passphrase, &options)
        }
    }
}
