//! A simple taproot channel between the custody tree and libsecp256k1's MuSig2 module.
//!
//! `node.rs` is a channel node on `nestsig-channel`. The transactions follow `bolt-simple-taproot.md`,
//! without HTLCs and with public test keys. The node builds them itself, and describes them for an approver.

mod chain;
mod commitment;
pub mod counterparty;
mod funding;
mod keys;
mod node;
mod peer;

use std::path::Path;

use anyhow::{Result, anyhow};
use nestsig_channel::{ChannelSigner, SignerOptions, SqliteStorage};
use nestsig_client::{Client, ClientOptions, SignRequest, Taproot};
use nestsig_harness::Cluster;

pub use crate::keys::format_basepoints;
pub use crate::node::{Node, Operation};

const TOPOLOGY: &str = include_str!("../../../topologies/custody.toml");
const TREE: &str = "custody";
/// Longer than the default, because the tests run this example on loaded machines.
const TIMEOUT_MS: Option<u32> = Some(30_000);
const RESTARTED_LEAF: &str = "team-a-2";
const UPDATE_COUNT: u64 = 100;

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
    let options = ClientOptions { timeout_ms: TIMEOUT_MS, ..ClientOptions::default() };
    let client = Client::connect_with_options(cluster.file(), &options).await?;
    let recover_signer = async || -> Result<_> {
        let storage = SqliteStorage::open(cluster.directory().join("channels.db"));
        let storage = storage.map_err(|error| anyhow!(error))?;
        Ok(ChannelSigner::recover(client.clone(), storage, SignerOptions::new(TREE)).await?)
    };
    let signer = recover_signer().await?;
    let mut node = Node::new(&client.get_key(TREE, None, Some(Taproot::BIP86)).await?.public_key)?;

    node.run_operation(&signer, Operation::Open, true).await?;
    // The funds move only now that a complete commitment can return them.
    let (sighash, psbt) = node.describe_funding()?;
    let request = SignRequest {
        session_id: nestsig_client::generate_id(),
        tree: TREE.into(),
        taproot: Some(Taproot::BIP86),
        message: sighash.to_vec().into(),
        policy_data: Some(psbt.into()),
        timeout_ms: TIMEOUT_MS,
        ..SignRequest::default()
    };
    println!(
        "Opened the channel with {}.",
        node.publish_funding(client.sign(request).await?.signature())?
    );

    for number in 1..=UPDATE_COUNT {
        node.run_operation(&signer, Operation::Pay(number), true).await?;
        node.verify_latest_commitment(&signer).await?;
        if number == UPDATE_COUNT / 4 {
            node.run_operation(&signer, Operation::Splice(1), true).await?;
            node.run_operation(&signer, Operation::LockSplice, true).await?;
            println!("Completed {number} updates, and spliced the channel.");
        } else if number == UPDATE_COUNT / 2 {
            println!("Completed {number} updates. Restarting {RESTARTED_LEAF}.");
            cluster.restart_process(RESTARTED_LEAF, 0).await?;
        }
    }

    println!("Completed {UPDATE_COUNT} updates. Stopping the node and every nestsig process.");
    drop(signer);
    for process in &cluster.file().processes {
        cluster.kill_process(&process.name, process.replica).await?;
    }
    let txid = node.force_close(&recover_signer().await?).await?;
    println!("Restarted the node, force-closed, and swept our output with {txid}.");

    let verified_count = node.get_verified_count();
    println!(
        "Bitcoin Core's interpreter accepted {verified_count} transactions and rejected corrupted \
         copies of each."
    );
    Ok(Summary { verified_count, reconnection_count: node.get_reconnection_count() })
}
