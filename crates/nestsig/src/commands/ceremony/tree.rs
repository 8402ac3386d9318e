//! `nestsig tree`.

use std::num::NonZeroU16;
use std::path::PathBuf;

use anyhow::{Result, bail, ensure};
use nestsig_ceremony::{DescriptorOptions, Invitation, NodeDirectory, build_output_descriptor};
use nestsig_config::{Name, files};

use super::options::read_descriptors;
use crate::commands::{print_line, print_warning};

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Add a tree to a coordinator's configuration, write its invitation and print its key.
    Create {
        /// The coordinator's directory.
        #[arg(long = "dir", value_name = "DIR")]
        directory: NodeDirectory,
        /// The tree's name.
        #[arg(long)]
        name: Name,
        /// The descriptor of a top-level signer or group. At least two.
        #[arg(long = "child", value_name = "FILE", required = true)]
        children: Vec<PathBuf>,
        /// The invitation to create for the children's owners.
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
    },
    /// Print the key of the tree in an invitation, or an output descriptor for a wallet.
    Export(ExportArguments),
}

#[derive(clap::Args)]
pub(crate) struct ExportArguments {
    /// An invitation to the tree, from any level.
    #[arg(long, value_name = "FILE")]
    invitation: PathBuf,
    /// The encoding [default: descriptor with --channel or --recovery-key, and otherwise key]
    #[arg(long)]
    format: Option<ExportFormat>,
    /// The wallet's network. Test networks need a tpub.
    #[arg(long, default_value = "mainnet")]
    network: Network,
    /// Use only this channel's key, so that the descriptor has no extended key of the tree.
    #[arg(long, value_name = "INDEX")]
    channel: Option<u32>,
    /// Share the funds with this key in a 2-of-2 musig(): 33 bytes in hex, or for example XPUB/<0;1>/*.
    #[arg(long, value_name = "KEY", requires = "channel")]
    counterparty_key: Option<String>,
    /// Let this key spend an output alone after --recovery-delay: hex, or for example XPUB/0/*.
    #[arg(long, value_name = "KEY", requires = "recovery_delay")]
    recovery_key: Option<String>,
    /// The age of an output from which --recovery-key can spend it, from 1 to 65535.
    #[arg(long, value_name = "BLOCKS", requires = "recovery_key")]
    recovery_delay: Option<NonZeroU16>,
}

#[derive(Clone, Copy, clap::ValueEnum)]
pub(crate) enum ExportFormat {
    /// The 33-byte aggregate key in hex.
    Key,
    /// Only fails, with the reason.
    #[value(hide = true)]
    Xpub,
    /// The output descriptor tr(XPUB/*), whose index i is channel i.
    Descriptor,
}

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub(crate) enum Network {
    #[value(alias = "bitcoin")]
    Mainnet,
    #[value(alias = "testnet4")]
    Testnet,
    Signet,
    Regtest,
}

pub(crate) fn run(command: Command) -> Result<()> {
    match command {
        Command::Create { directory, name, children, output } => {
            let (invitation, warnings) =
                directory.add_tree(&name, &read_descriptors(&children)?, &output)?;
            warnings.iter().for_each(print_warning);
            print_line(invitation.compute_tree_key()?.key())
        }
        Command::Export(arguments) => export_tree(&arguments),
    }
}

fn export_tree(arguments: &ExportArguments) -> Result<()> {
    let tree_key = files::read_toml::<Invitation>(&arguments.invitation)?.compute_tree_key()?;
    let options = DescriptorOptions {
        is_test_network: arguments.network != Network::Mainnet,
        channel: arguments.channel,
        counterparty_key: arguments.counterparty_key.as_deref(),
        recovery: arguments.recovery_key.as_deref().zip(arguments.recovery_delay),
    };
    let needs_descriptor = options.channel.is_some() || options.recovery.is_some();
    let default_format =
        if needs_descriptor { ExportFormat::Descriptor } else { ExportFormat::Key };
    match arguments.format.unwrap_or(default_format) {
        ExportFormat::Key => {
            ensure!(!needs_descriptor, "--channel and --recovery-key require --format descriptor");
            print_line(tree_key.key())
        }
        ExportFormat::Xpub => bail!(
            "--format xpub: wallets derive XPUB/0/i from a bare xpub, and the tree cannot spend \
             those addresses; use --format descriptor"
        ),
        ExportFormat::Descriptor => {
            let descriptor = build_output_descriptor(&tree_key, &options)?;
            if options.channel.is_none() {
                print_warning(
                    "import the whole descriptor: the tree signs for XPUB/i, but not for XPUB/0/i. \
                     For a wallet that ignores a descriptor's path, export single keys with --channel",
                );
            }
            print_line(descriptor)
        }
    }
}
