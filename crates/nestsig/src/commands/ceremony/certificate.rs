//! `nestsig certificate`.

use std::path::PathBuf;

use anyhow::{Context, Result};
use nestsig_ceremony::{NewCertificate, NodeDirectory};
use nestsig_config::HexBytes;
use nestsig_tls::Identity;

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
        /// Also rotate the TLS key. The new key waits in tls.next.key, and this fails while that file exists. For a witness this changes the pin in its signers' files.
        #[arg(long)]
        new_key: bool,
    },
    /// Check a certificate and copy it to the configured path. A new key replaces the old one. A running node loads it within seconds.
    ///
    /// It deletes the old key and prints its pin. If it is interrupted, the node still starts. Repeat it
    /// then, because tls.key may hold both keys, of which other programs read the first.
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
    ///
    /// It edits every configuration (*.toml), cluster file (*.json) and approver's revoked-keys.txt in
    /// DIR, and fails if there is none. An invalid file fails it too, after the others have changed.
    /// A CA's key covers everything below it.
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
    /// A file with the certificates to revoke: the first, which may be a CA's, and each later one of a node or client.
    #[arg(long, value_name = "FILE")]
    certificate: Option<PathBuf>,
    /// The SHA-256 hash of the key's SubjectPublicKeyInfo.
    #[arg(long, value_name = "HEX")]
    pin: Option<HexBytes<32>>,
}

impl RevokedKey {
    fn read_pins(self) -> Result<Vec<HexBytes<32>>> {
        let Some(path) = self.certificate else { return Ok(Vec::from_iter(self.pin)) };
        let certificates = nestsig_tls::read_certificates(&path)?;
        let first_pin = nestsig_tls::compute_pin(&certificates[0])
            .with_context(|| path.display().to_string())?;
        // The issuers in a chain have no identity.
        let identities = certificates[1..].iter().flat_map(Identity::from_certificate);
        let pins = [first_pin].into_iter().chain(identities.map(|identity| identity.pin));
        Ok(pins.map(HexBytes).collect())
    }
}

pub(crate) fn run(command: Command) -> Result<()> {
    match command {
        Command::Request { directory, hosts, new_key } => directory.request_renewal(hosts, new_key),
        Command::Install { directory, certificate, ca, peer_ca } => {
            let report =
                directory.install_certificate(NewCertificate { certificate, ca, peer_ca })?;
            report.warnings.into_iter().for_each(print_warning);
            report.superseded_pin.into_iter().try_for_each(|pin| {
                print_line(format!(
                    "Deleted the previous key {pin}. Its copies work until it is revoked."
                ))
            })
        }
        Command::Revoke { directory, key } => {
            let pins = key.read_pins()?;
            directory.revoke_keys(&pins)?;
            pins.into_iter().try_for_each(print_line)
        }
    }
}
