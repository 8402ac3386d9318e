//! `nestsig tree`.

use std::path::PathBuf;

use anyhow::Result;
use nestsig_ceremony::{Invitation, NodeDirectory, build_output_descriptor};
use nestsig_config::{Name, files};

use super::options::read_descriptors;
use crate::commands::print_line;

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
    },
}

#[derive(Clone, Copy, clap::ValueEnum)]
pub(crate) enum ExportFormat {
    /// The 33-byte aggregate key in hex.
    Key,
    /// The BIP-328 extended public key, whose child i is channel i.
    Xpub,
    /// The output descriptor tr(XPUB/*).
    Descriptor,
}

pub(crate) fn run(command: Command) -> Result<()> {
    let (invitation, format): (Invitation, _) = match command {
        Command::Create { directory, name, children, output } => {
            let invitation = directory.add_tree(&name, &read_descriptors(&children)?, &output)?;
            (invitation, ExportFormat::Key)
        }
        Command::Export { invitation, format } => (files::read_toml(&invitation)?, format),
    };
    let tree_key = invitation.compute_tree_key()?;
    match format {
        ExportFormat::Key => print_line(tree_key.key()),
        ExportFormat::Xpub => print_line(tree_key.to_xpub()),
        ExportFormat::Descriptor => print_line(build_output_descriptor(&tree_key)),
    }
}
