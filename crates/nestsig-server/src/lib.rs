//! The long-running commands. Each builds a state machine from its configuration and runs it.

mod audit_spool;
mod call_log;
mod checked_store;
mod coordinator;
pub mod earlier_bookmarks;
mod group;
pub mod record_keys;
mod record_store;
pub mod recovery_checks;
mod replication_metrics;
pub mod store_paths;
pub mod store_settings;
pub mod store_witnesses;
mod tree_history;
mod unreadable_keys;
mod witness_poll;

use std::path::PathBuf;

use nestsig_host::process::Arguments;

pub use coordinator::check_coordinator;

/// A role that runs until it is stopped.
#[derive(clap::Subcommand)]
pub enum Command {
    /// A signer or a witness, or a command for its owner.
    #[command(flatten)]
    KeyOwner(nestsig_signer::Command),
    /// Run one or more groups, each of which aggregates its children.
    Group {
        /// A group's TOML configuration. Repeat it for each group. SIGHUP reloads them.
        #[arg(long = "config", value_name = "FILE", required = true)]
        config_paths: Vec<PathBuf>,
    },
    /// Run a coordinator, which serves clients and records signatures.
    Coordinator(Arguments),
}

/// Runs `command` until its process must exit.
pub fn run(command: Command) -> anyhow::Result<()> {
    match command {
        Command::KeyOwner(command) => command.run(),
        Command::Group { config_paths } => group::run(config_paths),
        Command::Coordinator(arguments) => coordinator::run(arguments.config_path),
    }
}
