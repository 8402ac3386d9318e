//! `nestsig ca`.

use std::num::NonZeroU16;
use std::path::PathBuf;

use anyhow::{Context, Result};
use nestsig_ceremony::CertificateAuthority;
use nestsig_config::{Name, files};

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Create ca.key and the public ca.crt.
    Create {
        /// The CA's directory.
        #[arg(long = "dir", value_name = "DIR")]
        directory: PathBuf,
    },
    /// Issue a certificate for a signing request.
    Issue {
        /// The CA's directory.
        #[arg(long = "dir", value_name = "DIR")]
        directory: PathBuf,
        /// The certificate signing request.
        #[arg(long, value_name = "FILE")]
        request: PathBuf,
        /// The identity that the request's sender is entitled to.
        #[arg(long)]
        name: Name,
        /// For a coordinator, a DNS name or IP address in clients' URLs. Repeatable.
        #[arg(long = "host", value_name = "HOST")]
        hosts: Vec<String>,
        /// The certificate's lifetime [default: 365 to 395 at random, so that expiries are spread]
        #[arg(long, value_name = "DAYS")]
        validity_days: Option<NonZeroU16>,
        /// The certificate file to create.
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
    },
}

pub(crate) fn run(command: Command) -> Result<()> {
    match command {
        Command::Create { directory } => CertificateAuthority::create(&directory),
        Command::Issue { directory, request, name, hosts, validity_days, output } => {
            let validity_days =
                validity_days.map_or_else(CertificateAuthority::draw_validity_days, Ok)?;
            let certificate = CertificateAuthority::open(&directory)?
                .issue_certificate(&files::read_text(&request)?, &name, &hosts, validity_days)
                .with_context(|| request.display().to_string())?;
            files::create_public_file(&output, &certificate)?;
            // The CA may be on a read-only medium.
            if let Err(error) =
                CertificateAuthority::record_certificate(&directory, &name, &certificate)
            {
                eprintln!(
                    "warning: the ceremony will not revoke this key when it drops `{name}`: {error:#}"
                );
            }
            Ok(())
        }
    }
}
