//! Runs the payment channel example. `scripts/demo-channel` builds and starts it.

use std::path::PathBuf;

use clap::Parser;

/// Opens, updates and force-closes a simple taproot channel on a temporary cluster.
#[derive(Parser)]
struct Arguments {
    /// The nestsig binary.
    binary: PathBuf,
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    nestsig_example_channel::run_example(&Arguments::parse().binary).await.map(drop)
}
