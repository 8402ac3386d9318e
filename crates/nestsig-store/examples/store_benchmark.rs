//! Measures a record store with 200-byte random-key records. See `docs/storage.md`.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use bytes::Buf;
use clap::{Parser, Subcommand};
use futures::{StreamExt, TryStreamExt};
use nestsig_store::testing::{BenchmarkOptions, generate_entry, run_benchmark};
use nestsig_store::{
    Consistency, PostgresConfig, PostgresStore, RecordStore, RocksConfig, RocksStore,
};

#[derive(Parser)]
struct Arguments {
    /// The directory of a RocksDB store.
    #[arg(long, conflicts_with = "postgres_url")]
    directory: Option<PathBuf>,
    /// The connection string of a PostgreSQL store.
    #[arg(long)]
    postgres_url: Option<String>,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Send open-loop load: a local read and an insert for each new record.
    Load(BenchmarkOptions),
    /// Insert the first RECORD_COUNT records of a fixed sequence at the highest rate.
    Fill {
        record_count: u64,
        /// Insert in key order, to prepare a large store quickly. Needs 40 bytes of memory per record.
        #[arg(long)]
        sorted: bool,
    },
    /// Time single lookups of present and absent keys after `fill RECORD_COUNT`.
    Lookup { record_count: u64 },
}

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let start_time = Instant::now();
    let store: Arc<dyn RecordStore> = match arguments.directory {
        Some(directory) => Arc::new(RocksStore::open(RocksConfig::new(directory))?),
        None => {
            let url = arguments.postgres_url.context("expected --directory or --postgres-url")?;
            Arc::new(PostgresStore::connect(PostgresConfig::new(url)).await?)
        }
    };
    println!("start-up: {:.0?}", start_time.elapsed());

    match arguments.command {
        Command::Load(options) => {
            println!("{}", run_benchmark(Arc::clone(&store), options).await);
        }
        Command::Fill { record_count, sorted } => fill_store(&*store, record_count, sorted).await?,
        Command::Lookup { record_count } => measure_lookups(&*store, record_count).await?,
    }
    store.shutdown().await;
    Ok(())
}

async fn fill_store(store: &dyn RecordStore, record_count: u64, is_sorted: bool) -> Result<()> {
    const BATCH_SIZE: usize = 256;
    const CONCURRENT_BATCHES: usize = 32;
    const REPORT_INTERVAL_RECORDS: usize = 10_000_000;

    let mut indexes: Vec<u64> = (0..record_count).collect();
    if is_sorted {
        indexes.sort_by_cached_key(|&index| generate_entry(index).key.get_u128());
    }
    for interval in indexes.chunks(REPORT_INTERVAL_RECORDS) {
        let start_time = Instant::now();
        futures::stream::iter(interval.chunks(BATCH_SIZE))
            .map(|batch| Ok(batch.iter().copied().map(generate_entry).collect()))
            .try_for_each_concurrent(CONCURRENT_BATCHES, async |entries| {
                store.insert_if_absent(entries).await.map(drop)
            })
            .await?;
        let rate = interval.len() as f64 / start_time.elapsed().as_secs_f64();
        println!("inserted {} records at {rate:.0} records/s", interval.len());
    }
    Ok(())
}

async fn measure_lookups(store: &dyn RecordStore, record_count: u64) -> Result<()> {
    const LOOKUP_COUNT: usize = 100_000;

    for (label, first_index) in [("present", 0), ("absent", record_count)] {
        let mut latencies = Vec::with_capacity(LOOKUP_COUNT);
        for lookup_index in 0..LOOKUP_COUNT as u64 {
            let index = first_index + lookup_index * record_count / LOOKUP_COUNT as u64;
            let entry = generate_entry(index);
            let start_time = Instant::now();
            let values = store.get(vec![entry.key], Consistency::Local).await?;
            latencies.push(start_time.elapsed());
            let expected = (index < record_count).then_some(entry.value);
            ensure!(values == [expected], "record {index} has an unexpected value");
        }
        latencies.sort();
        let [p50, p99] = [50, 99].map(|percentile| latencies[LOOKUP_COUNT * percentile / 100]);
        println!("{label} keys: p50 {p50:.1?}, p99 {p99:.1?}");
    }
    Ok(())
}
