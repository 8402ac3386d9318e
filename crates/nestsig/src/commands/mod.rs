//! The command line. Each module has the options of its commands and a `run` function.

mod backup_secret;
mod backup_set;
mod ceremony;
mod channel_service;
mod client;
mod completions;
mod config;
mod conformance;
mod dev;
mod paths;
mod process;
mod store;

use std::io::Write;

use anyhow::{Context, Result};

/// The top-level commands.
#[derive(clap::Subcommand)]
pub(crate) enum Command {
    #[command(flatten)]
    Role(nestsig_server::Command),
    #[command(flatten)]
    Client(client::Command),
    #[command(flatten)]
    Ceremony(ceremony::Command),
    /// Sign a Lightning node's channels, which it calls over gRPC.
    ChannelService(channel_service::Arguments),
    /// Check configuration files.
    #[command(subcommand)]
    Config(config::Command),
    /// Check a signer implementation against the signer interface.
    #[command(subcommand)]
    Conformance(conformance::Command),
    /// Run test clusters.
    #[command(subcommand)]
    Dev(dev::Command),
    /// Start, stop or reload a node on a machine without a service manager.
    #[command(subcommand)]
    Process(process::Command),
    /// Print a completion script for a shell.
    Completions(completions::Arguments),
    /// Back up or restore the record store, or manage its members.
    #[command(subcommand)]
    Store(store::Command),
}

impl Command {
    pub(crate) fn run(self) -> Result<()> {
        dev::bind_lifetime_to_supervisor()?;
        match self {
            Self::Role(command) => nestsig_server::run(command),
            Self::Client(command) => client::run(command),
            Self::Ceremony(command) => ceremony::run(command),
            Self::ChannelService(arguments) => channel_service::run(arguments),
            Self::Config(command) => config::run(command),
            Self::Conformance(command) => conformance::run(command),
            Self::Dev(command) => dev::run(command),
            Self::Process(command) => process::run(command),
            Self::Completions(arguments) => completions::run(arguments),
            Self::Store(command) => store::run(command),
        }
    }
}

/// Unlike `println!`, this does not panic on a closed pipe.
fn print_line(line: impl std::fmt::Display) -> Result<()> {
    writeln!(std::io::stdout().lock(), "{line}").context("cannot write to standard output")
}

fn print_warning(warning: impl std::fmt::Display) {
    let _ = writeln!(std::io::stderr().lock(), "warning: {warning}");
}
