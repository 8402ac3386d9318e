//! `nestsig tree`.

use std::path::PathBuf;

use anyhow::Result;
use nestsig_ceremony::{Invitation, NodeDirectory, build_output_descriptor, convert_to_tpub};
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
    /// Print the key of the tree in an invitation.
    Export {
        /// An invitation to the tree, from any level.
        #[arg(long, value_name = "FILE")]
        invitation: PathBuf,
        /// The encoding.
        #[arg(long, default_value = "key")]
        format: ExportFormat,
        /// The wallet's network. Test networks need a tpub.
        #[arg(long, default_value = "mainnet")]
        network: Network,
    },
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
        Command::Export { invitation, format, network } => {
            let tree_key = files::read_toml::<Invitation>(&invitation)?.compute_tree_key()?;
            let xpub = tree_key.to_xpub();
            let extended_key =
                if network == Network::Mainnet { xpub } else { convert_to_tpub(&xpub)? };
            if matches!(format, ExportFormat::Descriptor) {
                print_warning(
                    "the tree signs only for XPUB/i. Funds at XPUB/0/i or XPUB/1/i, which some \
                     wallets derive, are unspendable. Before you fund an address, compare its key \
                     with `nestsig key --channel i --taproot bip86`",
                );
            }
            match format {
                ExportFormat::Key => print_line(tree_key.key()),
                ExportFormat::Xpub => anyhow::bail!(
                    "--format xpub: wallets derive XPUB/0/i from a bare xpub, and the tree cannot spend \
                     those addresses; use --format descriptor"
                ),
                ExportFormat::Descriptor => print_line(build_output_descriptor(&extended_key)),
            }
        }
    }
}
