//! `nestsig certificate`.

use std::path::PathBuf;

use anyhow::Result;
use nestsig_ceremony::NodeDirectory;

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Write a new signing request to DIR/tls.csr, to renew the installed certificate.
    Request {
        /// The node's or client's directory.
        #[arg(long = "dir", value_name = "DIR")]
        directory: NodeDirectory,
        /// For a coordinator, a DNS name or IP address in clients' URLs. Repeatable.
        #[arg(long = "host", value_name = "HOST")]
        hosts: Vec<String>,
        /// Also rotate the TLS key. For a witness this changes the pin in its signers' files.
        #[arg(long)]
        new_key: bool,
    },
    /// Check a certificate and copy it into DIR. A running node loads it on SIGHUP.
    Install {
        /// The node's or client's directory.
        #[arg(long = "dir", value_name = "DIR")]
        directory: NodeDirectory,
        /// The certificate, followed by any intermediate certificates.
        #[arg(long, value_name = "FILE")]
        certificate: PathBuf,
        /// The CA certificates to trust. Required the first time.
        #[arg(long, value_name = "FILE")]
        ca: Option<PathBuf>,
    },
}

pub(crate) fn run(command: Command) -> Result<()> {
    match command {
        Command::Request { directory, hosts, new_key } => {
            directory.request_renewal(&hosts, new_key)
        }
        Command::Install { directory, certificate, ca } => {
            directory.install_certificate(&certificate, ca.as_deref())
        }
    }
}
