//! The long-running commands. Each builds a state machine from its configuration and runs it.

mod approver;
mod coordinator;
mod group;
mod host;
mod record_store;
mod reload;
mod settings;
mod signer;
mod witness;

use std::path::PathBuf;

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Run a signer, which holds one secret key.
    Signer(Arguments),
    /// Run a witness, which stops a rolled-back signer from reusing a nonce.
    Witness(Arguments),
    /// Run one or more groups, each of which aggregates its children.
    Group {
        /// A group's TOML configuration. Repeat it for each group. SIGHUP reloads them.
        #[arg(long = "config", value_name = "FILE", required = true)]
        config_paths: Vec<PathBuf>,
    },
    /// Run a coordinator, which serves clients and records signatures.
    Coordinator(Arguments),
}

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// The TOML configuration. SIGHUP reloads it.
    #[arg(long = "config", value_name = "FILE")]
    config_path: PathBuf,
}

pub(crate) fn run(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Signer(arguments) => signer::run(arguments.config_path),
        Command::Witness(arguments) => witness::run(arguments.config_path),
        Command::Group { config_paths } => group::run(config_paths),
        Command::Coordinator(arguments) => coordinator::run(arguments.config_path),
    }
}
