//! `nestsig key`.

use nestsig_client::{ClusterFile, Taproot};

use super::CommonArguments;

#[derive(clap::Args)]
pub(crate) struct Arguments {
    #[command(flatten)]
    common: CommonArguments,
    #[command(flatten)]
    selector: SelectorArguments,
    /// Print the tree's key in the channel's 2-of-2 with a counterparty.
    #[arg(long, requires = "channel", conflicts_with = "taproot")]
    funding: bool,
}

#[derive(clap::Args)]
pub(super) struct SelectorArguments {
    /// The tree's name.
    #[arg(long, value_name = "NAME")]
    pub(super) tree: String,
    /// Use this channel's key instead of the tree key.
    #[arg(long, value_name = "INDEX")]
    pub(super) channel: Option<u32>,
    /// Apply a Taproot tweak: `bip86`, or a script Merkle root in hex.
    #[arg(long, value_name = "MODE")]
    pub(super) taproot: Option<Taproot>,
}

pub(super) fn run(Arguments { common, selector, funding }: Arguments) -> anyhow::Result<()> {
    let SelectorArguments { tree, channel, taproot } = selector;
    let funding_channel = channel.filter(|_| funding);
    let pins = ClusterFile::load(&common.cluster)?.trees.unwrap_or_default();
    let print_key = || match funding_channel {
        Some(channel) => common.print_fields(pins.derive_funding_key(&tree, channel)?),
        None => common.print_fields(pins.derive_key(&tree, channel, taproot)?),
    };
    common.print_api_error(print_key())
}
