//! `nestsig tree`.

use std::num::NonZeroU16;
use std::ops::RangeInclusive;
use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use nestsig_ceremony::{DescriptorOptions, Invitation, NodeDirectory, build_output_descriptor};
use nestsig_config::{Name, files};

use super::options::read_descriptors;
use crate::commands::{print_line, print_warning};

/// All descriptors are built before the first is printed.
const MAX_DESCRIPTOR_COUNT: u32 = 100_000;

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
    /// Print the key of the tree in an invitation, or output descriptors for a wallet.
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
    /// The wallet's network, which an extended key in --counterparty-key or --recovery-key must match.
    #[arg(long, default_value = "mainnet")]
    network: Network,
    /// Print one descriptor per channel: INDEX, or up to 100000 as FIRST-LAST [default: 0 with --recovery-key]
    #[arg(long = "channel", value_name = "INDEXES", value_parser = parse_channel_range)]
    channels: Option<RangeInclusive<u32>>,
    /// Share the funds with this key in a 2-of-2 musig(): 33 bytes in hex, or for example XPUB/<0;1>/*.
    #[arg(long, value_name = "KEY", requires = "channels")]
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
    /// The output descriptor tr(KEY) of each --channel.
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

fn parse_channel_range(text: &str) -> Result<RangeInclusive<u32>> {
    let (first, last) = text.split_once('-').unwrap_or((text, text));
    let (first, last): (u32, u32) =
        first.parse().ok().zip(last.parse().ok()).context("expected INDEX or FIRST-LAST")?;
    ensure!(first <= last, "expected FIRST <= LAST");
    ensure!(
        last - first < MAX_DESCRIPTOR_COUNT,
        "expected at most {MAX_DESCRIPTOR_COUNT} channels"
    );
    Ok(first..=last)
}

fn export_tree(arguments: &ExportArguments) -> Result<()> {
    let tree_key = files::read_toml::<Invitation>(&arguments.invitation)?.compute_tree_key()?;
    let options = DescriptorOptions {
        is_test_network: arguments.network != Network::Mainnet,
        counterparty_key: arguments.counterparty_key.as_deref(),
        recovery: arguments.recovery_key.as_deref().zip(arguments.recovery_delay),
    };
    let channels = arguments.channels.clone().or(options.recovery.map(|_| 0..=0));
    match (arguments.format, channels) {
        (None | Some(ExportFormat::Key), None) => print_line(tree_key.key()),
        (Some(ExportFormat::Key), Some(_)) => {
            bail!("--channel and --recovery-key require --format descriptor")
        }
        (Some(ExportFormat::Xpub), _) => bail!(
            "--format xpub: wallets derive addresses from an xpub that the tree cannot spend, such \
             as XPUB/0/i; use --channel FIRST-LAST"
        ),
        // One default channel would hide the other funds of a wallet that had tr(XPUB/*).
        (Some(ExportFormat::Descriptor), None) => bail!(
            "--format descriptor requires --channel or --recovery-key; --channel 0-999 gives the \
             first 1000 addresses of tr(XPUB/*), one per line"
        ),
        (None | Some(ExportFormat::Descriptor), Some(channels)) => {
            let descriptors =
                channels.map(|channel| build_output_descriptor(&tree_key, channel, &options));
            print_line(descriptors.collect::<Result<Vec<_>>>()?.join("\n"))
        }
    }
}
