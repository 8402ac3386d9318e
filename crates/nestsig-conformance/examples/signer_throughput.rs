//! Measures the capacity of one signer, with its production driver, TLS and a witness.
//!
//! Parent threads keep the signer saturated and verify every partial signature. Each one uses a new
//! nonce and message, at depth 4. The key cache is shared in this process, so it is always warm.
//!
//! ```sh
//! cargo run --release -p nestsig-conformance --example signer_throughput
//! ```

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use bytes::Bytes;
use clap::Parser;
use nestsig_conformance::{ChildLink, Device, TestTrees};
use nestsig_musig::{KeySelector, SecretKey};
use nestsig_node::enrollment::Enrollments;
use nestsig_node::parents::ParentLimits;
use nestsig_node::signer::{Policy, Signer, SignerSettings, SigningKey, WitnessAddress};
use nestsig_node::wire::ParentRecord;
use nestsig_node::witness::Witness;
use nestsig_runtime::{AccessPolicy, IoThread, NodeOptions, WorkerPool};
use nestsig_tls::Target;
use nestsig_tls::testing::TestAuthority;
use nix::sys::resource::{UsageWho, getrusage};
use nix::time::ClockId;

const POOL_SIZE: u32 = 512;

#[derive(Parser)]
struct Arguments {
    /// The signer's worker threads. With 0 it uses only its I/O thread.
    #[arg(long, default_value_t = 4)]
    workers: usize,
    /// Parent threads, each with one link.
    #[arg(long, default_value_t = 12)]
    links: usize,
    /// Signing requests per frame.
    #[arg(long, default_value_t = 32)]
    batch_size: u32,
    #[arg(long, default_value_t = 5)]
    duration_s: u64,
    /// Reserved nonces that the signer holds during the run. Each locks 32 bytes.
    #[arg(long, default_value_t = 0)]
    reservations: usize,
    #[arg(long, default_value_t = true, action = clap::ArgAction::Set)]
    vector_nonce_generation: bool,
}

/// Returns the number of verified partial signatures and the CPU time of this thread.
#[tokio::main(flavor = "current_thread")]
async fn run_parent(device: &Device, count: u32, end: Instant) -> Result<(u32, Duration)> {
    let mut link = ChildLink::open(device).await?;
    link.send_records([ParentRecord::Refill { count: POOL_SIZE + count, is_urgent: true }]);
    let mut signature_count = 0;
    while Instant::now() < end {
        let items = link.receive_pooled_nonces(count).await?.into_iter().map(|nonce| {
            let channel = Some(rand::random_range(0..1_000));
            let message = Bytes::from_owner(rand::random::<[u8; 32]>());
            (nonce, KeySelector { channel, ..KeySelector::default() }, message)
        });
        let requests = link.prepare_requests(&device.trees.nested, items)?;
        let records = requests.iter().map(|prepared| ParentRecord::Sign(prepared.request.clone()));
        link.send_records(records.chain([ParentRecord::Refill { count, is_urgent: false }]));
        link.expect_signatures(&requests).await?;
        signature_count += count;
    }
    Ok((signature_count, ClockId::CLOCK_THREAD_CPUTIME_ID.now()?.into()))
}

#[tokio::main(flavor = "current_thread")]
async fn reserve_nonces(device: &Device, count: usize) -> Result<()> {
    const BATCH_SIZE: usize = 256;
    let mut link = ChildLink::open(device).await?;
    for start in (0..count).step_by(BATCH_SIZE) {
        let headers: Vec<_> = (start..count)
            .take(BATCH_SIZE)
            .map(|_| link.create_header(&device.trees.nested))
            .collect();
        link.send_records(
            headers.iter().map(|&header| ParentRecord::Commit { header, is_reserved: true }),
        );
        for header in headers {
            link.receive_nonce(header.request_id).await?;
        }
    }
    Ok(())
}

fn start_signer(arguments: &Arguments, threads: &[IoThread; 2]) -> Result<Device> {
    let authority = TestAuthority::generate();
    let create_options = |name, peer_name: &str| -> Result<NodeOptions> {
        Ok(NodeOptions {
            credentials: authority.issue_credentials(name),
            listen: Some("127.0.0.1:0".parse()?),
            access_policy: AccessPolicy {
                inbound_names: [peer_name.to_owned()].into(),
                outbound_pins: None,
            },
            workers: WorkerPool::new(arguments.workers)?,
        })
    };
    let options = create_options("witness", "signer")?;
    let witness = threads[0].spawn_node(Witness::new(rand::random()), options, |_, _| {})?;
    let address = witness.get_listen_address().context("no witness address")?.to_string().into();

    let secret_key = SecretKey::generate()?;
    let key = secret_key.public_key();
    let settings = SignerSettings {
        name: "signer".into(),
        enrollments: Enrollments::new(vec![TestTrees::new(key)?.nested.create_enrollment(true)])?,
        policy: Policy::default(),
        limits: ParentLimits {
            max_reserved_nonces: arguments.reservations,
            ..ParentLimits::default()
        },
        witnesses: vec![WitnessAddress { name: "witness".into(), address }],
    };
    let options = create_options("signer", "parent")?;
    let signer = threads[1].spawn_node(
        Signer::new(settings, SigningKey::new(secret_key)?, &rand::random())?,
        options,
        |_, _| {},
    )?;
    let address = signer.get_listen_address().context("no signer address")?.to_string();
    Device::new(key, Target::for_node("signer", &address), authority.issue_credentials("parent"))
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    nestsig_curve::set_vector_nonce_generation(arguments.vector_nonce_generation);
    let threads = [IoThread::start()?, IoThread::start()?];
    let device = start_signer(&arguments, &threads)?;
    reserve_nonces(&device, arguments.reservations)?;

    let start = Instant::now();
    let start_cpu_time = ClockId::CLOCK_PROCESS_CPUTIME_ID.now()?;
    let end = start + Duration::from_secs(arguments.duration_s);
    let results: Vec<_> = std::thread::scope(|scope| {
        let parents: Vec<_> = (0..arguments.links)
            .map(|_| scope.spawn(|| run_parent(&device, arguments.batch_size, end)))
            .collect();
        parents
            .into_iter()
            .map(|parent| parent.join().expect("a parent panicked"))
            .collect::<Result<_>>()
    })?;
    let signature_count: u32 = results.iter().map(|(count, _)| count).sum();
    let parent_cpu_time: Duration = results.iter().map(|(_, cpu_time)| cpu_time).sum();
    let cpu_time =
        Duration::from(ClockId::CLOCK_PROCESS_CPUTIME_ID.now()? - start_cpu_time) - parent_cpu_time;
    println!(
        "{:.0} partial signatures/s, {:.1?} of CPU each, {:.2} cores (signer and witness)",
        f64::from(signature_count) / start.elapsed().as_secs_f64(),
        cpu_time / signature_count.max(1),
        cpu_time.div_duration_f64(start.elapsed()),
    );
    let peak_memory_kib = getrusage(UsageWho::RUSAGE_SELF)?.max_rss();
    println!("{} MiB peak memory (including the parents)", peak_memory_kib / 1024);
    Ok(())
}
