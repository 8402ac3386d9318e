//! Measures one `ChannelSigner` on SQLite: opens many channels, updates them in an open loop, and
//! recovers them. libsecp256k1 is the peer, and verifies every signature.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow};
use clap::Parser;
use futures::{StreamExt, TryStreamExt, stream};
use nestsig_channel::{
    ChannelSigner, Error, FundingId, PartialSignature, PublicNonce, SignerOptions, SigningRequest,
    SqliteStorage,
};
use nestsig_client::{Client, ClusterFile};
use nestsig_example_channel::counterparty::Counterparty;
use rand::RngExt;
use rand_distr::{Exp, Zipf};
use tokio::sync::Mutex;

const SETUP_CONCURRENCY: usize = 512;

/// Runs channel updates through one ChannelSigner against a running cluster.
#[derive(Parser)]
struct Arguments {
    /// The cluster file. The signers need --allow-counterparty.
    #[arg(long)]
    cluster: PathBuf,
    #[arg(long)]
    tree: String,
    /// A new SQLite file.
    #[arg(long)]
    database: PathBuf,
    #[arg(long, default_value_t = 120_000)]
    channel_count: usize,
    /// Signing sessions per second, two per update.
    #[arg(long, default_value_t = 4_000.0)]
    rate: f64,
    #[arg(long, default_value_t = 60.0)]
    duration_s: f64,
}

struct Channel {
    id: FundingId,
    counterparty: Counterparty,
    next_number: u64,
    next_nonce: PublicNonce,
}

impl Channel {
    async fn open(signer: ChannelSigner) -> Result<Arc<Mutex<Self>>> {
        let new = signer.open().await?;
        let counterparty = Counterparty::generate(&new.funding_key, None)?;
        signer.set_counterparty_key(new.id, counterparty.get_funding_key()).await?;
        let mut channel = Self { id: new.id, counterparty, next_number: 0, next_nonce: new.nonce };
        channel.receive_commitment(&signer).await?;
        Ok(Arc::new(Mutex::new(channel)))
    }

    async fn send_commitment(&self, signer: &ChannelSigner) -> Result<()> {
        let (sighash, nonce) = (rand::random(), self.counterparty.generate_nonce());
        let request = SigningRequest::new(self.id, sighash, PublicNonce(nonce.to_public_bytes()));
        let ours = signer.sign_remote_commitment(request).await?;
        let theirs = self.counterparty.sign_message(nonce, &ours.nonce.0, sighash)?;
        self.counterparty.complete_signature(&theirs, &ours.partial_signature.0).map(drop)
    }

    async fn receive_commitment(&mut self, signer: &ChannelSigner) -> Result<()> {
        let sighash = rand::random();
        let accepted = loop {
            let nonce = self.counterparty.generate_nonce();
            let part = self.counterparty.sign_message(nonce, &self.next_nonce.0, sighash)?;
            let request = SigningRequest::new(self.id, sighash, PublicNonce(part.public_nonce))
                .with_counterparty_signature(PartialSignature(part.partial_signature));
            match signer.accept_local_commitment(self.next_number, vec![request]).await {
                Err(Error::ReconnectRequired(cause)) if self.next_number > 0 => {
                    eprintln!("{}: {cause}", self.id);
                    let nonces = signer.reestablish(self.next_number - 1, vec![self.id]).await?;
                    self.next_nonce = nonces[0].next_nonce;
                }
                result => break result?,
            }
        };
        self.next_nonce = signer.revoke(&accepted).await?[0].next_nonce;
        self.next_number += 1;
        let signature = signer.get_commitment_signature(self.id, sighash).await?;
        self.counterparty.verify_signature(signature, sighash)
    }
}

/// Starts Poisson-distributed updates on Zipf-distributed idle channels. Returns each one's latency
/// from its intended start, or its error.
async fn run_updates(
    signer: &ChannelSigner,
    channels: &[Arc<Mutex<Channel>>],
    arguments: &Arguments,
) -> Result<Vec<Result<Duration>>> {
    let (gaps, ranks) = (Exp::new(arguments.rate / 2.0)?, Zipf::new(channels.len() as f64, 1.0)?);
    let (started_at, mut offset_s, mut tasks) = (Instant::now(), 0.0, Vec::new());
    while offset_s < arguments.duration_s {
        let due_at = started_at + Duration::from_secs_f64(offset_s);
        std::thread::sleep(due_at.saturating_duration_since(Instant::now()));
        let indexes = rand::rng().sample_iter(ranks).take(16).map(|rank: f64| rank as usize - 1);
        let idle = (indexes.chain(0..channels.len()))
            .find_map(|index| channels[index].clone().try_lock_owned().ok());
        let signer = signer.clone();
        tasks.push(tokio::spawn(async move {
            let mut channel = idle.context("every channel has an update in flight")?;
            channel.send_commitment(&signer).await?;
            channel.receive_commitment(&signer).await?;
            Ok(due_at.elapsed())
        }));
        offset_s += rand::rng().sample(gaps);
    }
    Ok(futures::future::try_join_all(tasks).await?)
}

fn read_cpu_time() -> Result<Duration> {
    Ok(nix::time::ClockId::CLOCK_PROCESS_CPUTIME_ID.now()?.into())
}

fn print_latencies(results: &[Result<Duration>], cpu_time: Duration) {
    let mut latencies: Vec<_> = (results.iter())
        .map(|result| result.as_ref().map_or(f64::INFINITY, |latency| latency.as_secs_f64() * 1e3))
        .collect();
    latencies.sort_by(f64::total_cmp);
    let [p50, p99, max] =
        [0.5, 0.99, 1.0].map(|rank| latencies[((latencies.len() - 1) as f64 * rank) as usize]);
    let errors: Vec<_> = results.iter().filter_map(|result| result.as_ref().err()).collect();
    println!(
        "{} updates, {} failed; whole update: p50 {p50:.1} ms, p99 {p99:.1} ms, max {max:.1} ms; \
         CPU per update, with the peer's: {:.2?}",
        results.len(),
        errors.len(),
        cpu_time / results.len() as u32
    );
    errors.iter().take(3).for_each(|error| eprintln!("error: {error}"));
}

#[tokio::main]
async fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let client = Client::connect(&ClusterFile::load(&arguments.cluster)?).await?;
    let recover_signer = async || -> Result<_> {
        let storage = SqliteStorage::open(&arguments.database).map_err(|error| anyhow!(error))?;
        Ok(ChannelSigner::recover(client.clone(), storage, SignerOptions::new(&arguments.tree))
            .await?)
    };
    let signer = recover_signer().await?;
    anyhow::ensure!(signer.list_channels().is_empty(), "--database: expected one without channels");

    let started_at = Instant::now();
    let opens = stream::iter(0..arguments.channel_count)
        .map(async |_| tokio::spawn(Channel::open(signer.clone())).await?);
    let channels: Vec<_> = opens.buffer_unordered(SETUP_CONCURRENCY).try_collect().await?;
    println!("opened {} channels in {:.1?}", channels.len(), started_at.elapsed());

    let initial_cpu_time = read_cpu_time()?;
    let results = run_updates(&signer, &channels, &arguments).await?;
    print_latencies(&results, read_cpu_time()? - initial_cpu_time);
    let status = std::fs::read_to_string("/proc/self/status")?;
    status.lines().filter(|line| line.starts_with("VmHWM")).for_each(|line| println!("{line}"));

    drop(signer);
    let started_at = Instant::now();
    let signer = recover_signer().await?;
    let size_mb = arguments.database.metadata()?.len() / 1_000_000;
    println!("recovered {size_mb} MB in {:.1?}", started_at.elapsed());

    let started_at = Instant::now();
    let removals =
        stream::iter(signer.list_channels()).map(|channel| signer.remove_channel(channel));
    removals.buffer_unordered(SETUP_CONCURRENCY).try_collect::<()>().await?;
    println!("removed the channels in {:.1?}", started_at.elapsed());
    Ok(())
}
