//! The signer and witness processes, which `nestsig-signer` and `nestsig` both run.

mod approver;
mod signer;
mod witness;

use nestsig_host::process::Arguments;

/// The roles that a key's owner runs.
#[derive(clap::Subcommand)]
pub enum Command {
    /// Run a signer, which holds one secret key.
    Signer(Arguments),
    /// Run a witness, which stops a rolled-back signer from reusing a nonce.
    Witness(Arguments),
}

impl Command {
    /// Runs the role until SIGTERM or SIGINT.
    pub fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Signer(arguments) => signer::run(arguments.config_path),
            Self::Witness(arguments) => witness::run(arguments.config_path),
        }
    }
}
