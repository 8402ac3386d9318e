//! The commands of the key ceremony. `docs/deployment.md` shows them in order.

mod audit;
mod backup;
mod ca;
mod certificate;
mod enroll;
mod guided;
mod init;
mod options;
mod tree;

pub(super) use nestsig_ceremony::defaults::{build_client_tls, select_listen_ip};

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Set up or change a deployment from one manifest.
    #[command(subcommand)]
    Ceremony(guided::Command),
    /// Create a node's or client's directory, with new keys and a certificate signing request.
    #[command(subcommand)]
    Init(init::Command),
    /// Run a certificate authority, if you have none.
    #[command(subcommand)]
    Ca(ca::Command),
    /// Install or renew a node's certificate.
    #[command(subcommand)]
    Certificate(certificate::Command),
    /// Assemble a tree, or export its key.
    #[command(subcommand)]
    Tree(tree::Command),
    /// Review an invitation to a tree, and accept it for a signer or group.
    Enroll(enroll::Arguments),
    /// Create a key for a subtree's own auditor, or open a failure report with it.
    #[command(subcommand)]
    Audit(audit::Command),
    /// Back up any node, or restore a signer.
    #[command(subcommand)]
    Backup(backup::Command),
}

pub(crate) fn run(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Ceremony(command) => guided::run(command),
        Command::Init(command) => init::run(command),
        Command::Ca(command) => ca::run(command),
        Command::Certificate(command) => certificate::run(command),
        Command::Tree(command) => tree::run(command),
        Command::Enroll(arguments) => enroll::run(arguments),
        Command::Audit(command) => audit::run(command),
        Command::Backup(command) => backup::run(command),
    }
}
