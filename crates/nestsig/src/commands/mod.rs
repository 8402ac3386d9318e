//! One module per command. Each has an `Arguments` type and a `run` function.

mod ceremony;
mod client;
mod completions;
mod config;
mod conformance;
mod dev;
mod store;

/// The top-level commands.
#[derive(clap::Subcommand)]
pub(crate) enum Command {
    // Roles.
    #[command(flatten)]
    Role(crate::roles::Command),

    // Client calls.
    #[command(flatten)]
    Client(client::Command),

    // Setup and operation.
    #[command(flatten)]
    Ceremony(ceremony::Command),
    /// Check configuration files.
    #[command(subcommand)]
    Config(config::Command),
    /// Check a signer implementation against the signer interface.
    #[command(subcommand)]
    Conformance(conformance::Command),
    /// Run test clusters.
    #[command(subcommand)]
    Dev(dev::Command),
    /// Print a completion script for a shell.
    Completions(completions::Arguments),
    /// Back up or restore the record store.
    Store(store::Arguments),
}

impl Command {
    pub(crate) fn run(self) -> anyhow::Result<()> {
        dev::bind_lifetime_to_supervisor()?;
        match self {
            // Roles.
            Self::Role(command) => crate::roles::run(command),

            // Client calls.
            Self::Client(command) => client::run(command),

            // Setup and operation.
            Self::Ceremony(command) => ceremony::run(command),
            Self::Config(command) => config::run(command),
            Self::Conformance(command) => conformance::run(command),
            Self::Dev(command) => dev::run(command),
            Self::Completions(arguments) => completions::run(arguments),
            Self::Store(arguments) => store::run(arguments),
        }
    }
}
