//! A simple taproot channel between the custody tree and libsecp256k1's MuSig2 module.
//!
//! `node.rs` has a channel node's calls to nestsig, and `channel.rs` makes them in the order that
//! `docs/payment-channels.md` prescribes. The transactions follow `bolt-simple-taproot.md`, without
//! HTLCs, and with random keys in place of BOLT 3's per-commitment derivation.

mod chain;
mod channel;
mod commitment;
pub mod counterparty;
mod node;

use std::path::Path;

use anyhow::Result;
use bitcoin::Amount;
use nestsig_client::{Client, ClientOptions};
use nestsig_harness::Cluster;

use crate::chain::Chain;
use crate::channel::Channel;
use crate::node::TIMEOUT_MS;

const TOPOLOGY: &str = include_str!("../../../topologies/custody.toml");
const CHANNEL_INDEX: u32 = 7;
const RESTARTED_LEAF: &str = "team-a-2";
const UPDATE_COUNT: usize = 100;
const PAYMENT: Amount = Amount::from_sat(1_000);

/// What [`run_example`] did.
#[derive(Debug)]
pub struct Summary {
    /// The transactions that Bitcoin Core's interpreter accepted, and rejected when corrupted.
    pub verified_count: usize,
    /// How often the channel reconnected to replace an unusable nonce.
    pub reconnection_count: usize,
}

/// Starts a cluster with the nestsig executable `binary`, and runs a channel from open to close.
pub async fn run_example(binary: &Path) -> Result<Summary> {
    let cluster = Cluster::start(binary, TOPOLOGY, &["--allow-counterparty"]).await?;
    let options = ClientOptions { timeout_ms: Some(TIMEOUT_MS), ..ClientOptions::default() };
    let client = Client::connect_with_options(cluster.file(), &options).await?;
    let chain = Chain::default();

    let mut channel = Channel::open(client, &chain, CHANNEL_INDEX).await?;
    for update_number in 1..=UPDATE_COUNT {
        channel.send_payment(PAYMENT).await?;
        if update_number == UPDATE_COUNT / 2 {
            println!("Completed {update_number} updates. Restarting {RESTARTED_LEAF}.");
            cluster.restart_process(RESTARTED_LEAF, 0).await?;
        }
    }

    println!("Completed {UPDATE_COUNT} updates. Stopping every nestsig process.");
    for process in &cluster.file().processes {
        cluster.kill_process(&process.name, process.replica).await?;
    }
    let reconnection_count = channel.reconnection_count;
    channel.force_close()?;

    let verified_count = chain.get_verified_count();
    println!(
        "Bitcoin Core's interpreter accepted {verified_count} transactions and rejected corrupted \
         copies of each."
    );
    Ok(Summary { verified_count, reconnection_count })
}
