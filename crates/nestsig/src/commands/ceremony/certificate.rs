//! `nestsig certificate`.

use std::path::PathBuf;

use anyhow::{Context, Result};
use nestsig_ceremony::{NewCertificate, NodeDirectory};
use nestsig_config::HexBytes;

use crate::commands::{print_line, print_warning};

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Write a new signing request to DIR/tls.csr, to renew the installed certificate.
    Request {
        /// The node's or client's directory.
        #[arg(long = "dir", value_name = "DIR")]
        directory: NodeDirectory,
        /// For a coordinator, a DNS name or IP address in clients' URLs. Repeatable. [default: those in the installed certificate]
        #[arg(long = "host", value_name = "HOST")]
        hosts: Vec<String>,
        /// Also rotate the TLS key. For a witness this changes the pin in its signers' files.
        #[arg(long)]
        new_key: bool,
    },
    /// Check a certificate and copy it to the configured path. A running node loads it within seconds.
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
        /// The CA certificates that the peers trust, to verify the certificate [default: the node's own]
        #[arg(long, value_name = "FILE")]
        peer_ca: Option<PathBuf>,
    },
    /// Stop trusting a peer's TLS key, and print its pin. On SIGHUP, a node closes its connections.
    Revoke {
        /// The directory of the node or client that must reject the key.
        #[arg(long = "dir", value_name = "DIR")]
        directory: NodeDirectory,
        #[command(flatten)]
        key: RevokedKey,
    },
}

#[derive(clap::Args)]
#[group(required = true, multiple = false)]
pub(crate) struct RevokedKey {
    /// A file whose first certificate has the key. It may be a CA's.
    #[arg(long, value_name = "FILE")]
    certificate: Option<PathBuf>,
    /// The SHA-256 hash of the key's SubjectPublicKeyInfo.
    #[arg(long, value_name = "HEX")]
    pin: Option<HexBytes<32>>,
}

impl RevokedKey {
    fn read_pin(self) -> Result<HexBytes<32>> {
        let Some(path) = self.certificate else { return self.pin.context("expected --pin") };
        let pin = nestsig_tls::compute_pin(&nestsig_tls::read_certificates(&path)?[0]);
        pin.map(HexBytes).with_context(|| path.display().to_string())
    }
}

pub(crate) fn run(command: Command) -> Result<()> {
    match command {
        Command::Request { directory, hosts, new_key } => directory.request_renewal(hosts, new_key),
        Command::Install { directory, certificate, ca, peer_ca } => {
            let warnings =
                directory.install_certificate(NewCertificate { certificate, ca, peer_ca })?;
            warnings.into_iter().for_each(print_warning);
            Ok(())
        }
        Command::Revoke { directory, key } => {
            let pin = key.read_pin()?;
            directory.revoke_key(pin)?;
            print_line(pin)
        }
    }
}
