//! Measures a record store with 200-byte random-key records.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use bytes::Buf;
use clap::{Parser, Subcommand};
use futures::{StreamExt, TryStreamExt};
use nestsig_store::testing::{BenchmarkOptions, RecordWrites, generate_entry, run_benchmark};
use nestsig_store::{Consistency, Entry, RecordStore};
use nestsig_store_postgres::{PostgresConfig, PostgresStore};
use nestsig_store_rocksdb::{RocksConfig, RocksStore};
use uuid::{Builder, Uuid};

#[derive(Parser)]
struct Arguments {
    /// The directory of a RocksDB store.
    #[arg(long, conflicts_with = "postgres_url")]
    directory: Option<PathBuf>,
    /// The connection string of a PostgreSQL store.
    #[arg(long)]
    postgres_url: Option<String>,
    /// The cache size of a RocksDB store.
    #[arg(long, default_value_t = 256)]
    cache_mib: usize,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Create an empty store.
    Create,
    /// Insert records that resemble sessions of the past at 4,000 per second, for a coordinator's store.
    FillSessions {
        record_count: u64,
        /// Use random IDs instead of UUIDv7.
        #[arg(long)]
        random_ids: bool,
    },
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
        Some(directory) => {
            if matches!(arguments.command, Command::Create) {
                RocksStore::create(&directory)?;
            }
            Arc::new(RocksStore::open(RocksConfig {
                cache_bytes: arguments.cache_mib << 20,
                ..RocksConfig::new(directory)
            })?)
        }
        None => {
            let url = arguments.postgres_url.context("expected --directory or --postgres-url")?;
            if matches!(arguments.command, Command::Create) {
                PostgresStore::create(&PostgresConfig::new(&url)).await?;
            }
            Arc::new(PostgresStore::connect(PostgresConfig::new(url)).await?)
        }
    };
    println!("start-up: {:.0?}", start_time.elapsed());

    match arguments.command {
        Command::Load(options) => {
            println!("{}", run_benchmark(Arc::clone(&store), options).await);
        }
        Command::Create => {}
        Command::Fill { record_count, sorted } => {
            let mut indexes: Vec<u64> = (0..record_count).collect();
            if sorted {
                indexes.sort_by_cached_key(|&index| generate_entry(index).key.get_u128());
            }
            fill_store(&*store, indexes.into_iter().map(generate_entry)).await?;
        }
        Command::FillSessions { record_count, random_ids } => {
            fill_store(&*store, generate_sessions(record_count, random_ids)?).await?;
        }
        Command::Lookup { record_count } => measure_lookups(&*store, record_count).await?,
    }
    store.shutdown().await;
    Ok(())
}

/// Random IDs ascend for the first 95% of the records, which fills a store several times faster.
/// The others spread over all levels, as in a store that grew under load.
fn generate_sessions(
    record_count: u64,
    has_random_ids: bool,
) -> Result<impl Iterator<Item = Entry>> {
    let now_ms = SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as u64;
    Ok((0..record_count).map(move |index| {
        let id = if !has_random_ids {
            Builder::from_unix_timestamp_millis(
                now_ms - (record_count - index) / 4,
                &rand::random(),
            )
            .into_uuid()
        } else if index < record_count / 100 * 95 {
            let step = u64::MAX / (record_count / 100 * 95);
            Uuid::from_u64_pair(index * step + rand::random_range(..step), rand::random())
        } else {
            Uuid::from_u128(rand::random())
        };
        let [digest, key, nonce, scalar]: [[u8; 32]; 4] = std::array::from_fn(|_| {
            let mut bytes = [0; 32];
            rand::fill(&mut bytes);
            bytes
        });
        let names = b"\0\0\0\x07custody\0\0\0\x06client";
        let value = [&[1][..], &digest, names, &key, &[1], &nonce, &scalar].concat();
        Entry::new(format!("s{id}"), value)
    }))
}

async fn fill_store(store: &dyn RecordStore, entries: impl Iterator<Item = Entry>) -> Result<()> {
    const BATCH_SIZE: usize = 1024;
    const CONCURRENT_BATCHES: usize = 32;

    let (start_time, (record_count, _)) = (Instant::now(), entries.size_hint());
    (futures::stream::iter(entries).chunks(BATCH_SIZE).map(Ok))
        .try_for_each_concurrent(CONCURRENT_BATCHES, async |entries| {
            store.insert_if_absent(entries).await.map(drop)
        })
        .await?;
    let rate = record_count as f64 / start_time.elapsed().as_secs_f64();
    println!("inserted {record_count} records at {rate:.0} records/s");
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
