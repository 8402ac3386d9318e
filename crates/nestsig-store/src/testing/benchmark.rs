//! Open-loop load with the access pattern of a coordinator: a local read, then an insert.

use std::fmt;
use std::sync::Arc;
use std::time::{Duration, Instant};

use clap::value_parser;
use hdrhistogram::Histogram;
use nestsig_chain::Heads;
use nix::sys::resource::{UsageWho, getrusage};
use nix::sys::time::TimeValLike;
use parking_lot::Mutex;
use tokio::sync::mpsc;

use super::{configure_store, generate_entry, read_full_snapshot};
use crate::retention::get_unix_time_ms;
use crate::{Change, Consistency, Entry, RecordStore, Write};

/// A record that is not durable this long after its intended send time counts as failed.
const TIMEOUT: Duration = Duration::from_secs(2);

/// The offered load.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct BenchmarkOptions {
    /// New records per second.
    #[arg(long = "rate", value_parser = value_parser!(u64).range(1..))]
    pub records_per_second: u64,
    /// Records in one call.
    #[arg(long, default_value_t = 16, value_parser = value_parser!(u64).range(1..))]
    pub batch_size: u64,
    /// Use the ascending keys of sessions with UUIDv7 IDs instead of random ones.
    #[arg(long)]
    pub uuid_v7: bool,
    /// Duration of the load.
    #[arg(long, default_value_t = 20)]
    pub duration_s: u64,
    /// Also print the latency and this process's memory at this interval.
    #[arg(long)]
    pub report_interval_s: Option<u64>,
}

/// The result of [`run_benchmark`].
#[derive(Clone, Debug)]
pub struct BenchmarkReport {
    /// Latencies of the successful records, from their intended send times.
    pub latencies_us: Histogram<u64>,
    /// Records that failed or timed out.
    pub failed_count: u64,
    /// Time from the first call to the last result.
    pub elapsed: Duration,
    /// The longest interval without a successful call. Under a fault, this is the outage.
    pub longest_gap: Duration,
    /// CPU time of this process, including load generation.
    pub cpu_time: Duration,
    /// Durable commits.
    pub sync_count: u64,
}

impl BenchmarkReport {
    /// Returns a latency quantile, in which failed records count as infinitely slow.
    pub(crate) fn get_quantile_ms(&self, quantile: f64) -> f64 {
        let success_count = self.latencies_us.len() as f64;
        let rank = quantile * (success_count + self.failed_count as f64);
        if rank > success_count {
            return f64::INFINITY;
        }
        self.latencies_us.value_at_quantile(rank / success_count) as f64 / 1000.0
    }
}

impl fmt::Display for BenchmarkReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let success_count = self.latencies_us.len() as f64;
        write!(
            formatter,
            "{:.0} records/s, {} failed, p50 {:.2} ms, p99 {:.2} ms, p99.9 {:.2} ms, \
             max {:.2} ms, longest gap {} ms, {:.0} syncs/s, {:.1} us CPU/record",
            success_count / self.elapsed.as_secs_f64(),
            self.failed_count,
            self.get_quantile_ms(0.5),
            self.get_quantile_ms(0.99),
            self.get_quantile_ms(0.999),
            self.get_quantile_ms(1.0),
            self.longest_gap.as_millis(),
            self.sync_count as f64 / self.elapsed.as_secs_f64(),
            self.cpu_time.as_secs_f64() * 1e6 / success_count,
        )
    }
}

/// The successful records since the last progress line.
struct Interval {
    start_time: Instant,
    latencies_us: Histogram<u64>,
}

impl Interval {
    fn print_and_reset(&mut self, elapsed: Duration) {
        let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
        let resident_kib = (status.split_whitespace().skip_while(|word| *word != "VmRSS:").nth(1))
            .and_then(|word| word.parse::<u64>().ok());
        println!(
            "{} s: mean {:.1} ms, p99 {:.1} ms, {} MiB",
            elapsed.as_secs(),
            self.latencies_us.mean() / 1000.0,
            self.latencies_us.value_at_quantile(0.99) as f64 / 1000.0,
            resident_kib.unwrap_or(0) / 1024,
        );
        self.start_time = Instant::now();
        self.latencies_us.reset();
    }
}

struct BatchResult {
    intended_send_time: Instant,
    /// `None` after an error or a timeout.
    completion_time: Option<Instant>,
}

/// Sends batches of new records at Poisson times, and verifies every result.
///
/// # Panics
///
/// If the store returns a wrong value.
pub async fn run_benchmark(
    store: Arc<dyn RecordStore>,
    options: BenchmarkOptions,
) -> BenchmarkReport {
    // Only a store with a first link appends further ones.
    if read_full_snapshot(&*store, Vec::new()).await.chain.is_empty() {
        configure_store(&*store, 0, 0, Heads::default()).await;
    }
    let heads = read_full_snapshot(&*store, Vec::new()).await.chain.get_heads();
    let heads = Arc::new(Mutex::new(heads));
    let (start_time, initial_cpu_time) = (Instant::now(), get_cpu_time());
    let initial_sync_count = store.get_metrics().sync_count;
    let batch_size = options.batch_size;
    let (result_sender, mut result_receiver) = mpsc::unbounded_channel();
    // Tokio's timer has a resolution of 1 ms, which is longer than a sync.
    let generator = tokio::task::spawn_blocking({
        let store = Arc::clone(&store);
        move || send_batches(&store, &heads, &options, &result_sender)
    });

    let mut latencies_us = Histogram::new(3).expect("3 significant digits are supported");
    let mut interval = Interval { start_time, latencies_us: latencies_us.clone() };
    let (mut failed_count, mut longest_gap, mut last_success_time) =
        (0, Duration::ZERO, start_time);
    while let Some(result) = result_receiver.recv().await {
        let Some(completion_time) = result.completion_time else {
            failed_count += batch_size;
            continue;
        };
        let latency_us = (completion_time - result.intended_send_time).as_micros() as u64;
        for histogram in [&mut latencies_us, &mut interval.latencies_us] {
            histogram.record_n(latency_us, batch_size).expect("the histogram resizes itself");
        }
        if let Some(interval_s) = options.report_interval_s
            && interval.start_time.elapsed().as_secs() >= interval_s
        {
            interval.print_and_reset(start_time.elapsed());
        }
        longest_gap = longest_gap.max(completion_time - last_success_time);
        last_success_time = last_success_time.max(completion_time);
    }
    let sent_count = generator.await.expect("the load generator panicked");
    assert_eq!(latencies_us.len() + failed_count, sent_count, "a batch failed its verification");
    BenchmarkReport {
        latencies_us,
        failed_count,
        elapsed: start_time.elapsed(),
        longest_gap: longest_gap.max(last_success_time.elapsed()),
        cpu_time: get_cpu_time() - initial_cpu_time,
        sync_count: store.get_metrics().sync_count.saturating_sub(initial_sync_count),
    }
}

/// Returns the number of records sent.
fn send_batches(
    store: &Arc<dyn RecordStore>,
    heads: &Arc<Mutex<Heads>>,
    options: &BenchmarkOptions,
    result_sender: &mpsc::UnboundedSender<BatchResult>,
) -> u64 {
    let mean_interval_s = options.batch_size as f64 / options.records_per_second as f64;
    // Keys must be new in a store that earlier runs have filled.
    let first_index = rand::random_range(1 << 62..1 << 63);
    let mut next_index = first_index;
    let mut intended_send_time = Instant::now();
    let end_time = intended_send_time + Duration::from_secs(options.duration_s);
    while intended_send_time < end_time {
        std::thread::sleep(intended_send_time - Instant::now());
        let (indexes, has_uuid_v7) = (next_index..next_index + options.batch_size, options.uuid_v7);
        next_index = indexes.end;
        let (store, heads, result_sender) =
            (Arc::clone(store), Arc::clone(heads), result_sender.clone());
        tokio::spawn(async move {
            let deadline = (intended_send_time + TIMEOUT).into();
            let entries = indexes.map(if has_uuid_v7 { generate_session } else { generate_entry });
            let write = write_batch(&*store, &heads, entries.collect());
            let result = tokio::time::timeout_at(deadline, write).await;
            let completion_time = matches!(result, Ok(Ok(()))).then(Instant::now);
            let _ = result_sender.send(BatchResult { intended_send_time, completion_time });
        });
        let interval_s = -mean_interval_s * (1.0 - rand::random::<f64>()).ln();
        intended_send_time += Duration::from_secs_f64(interval_s.abs());
    }
    next_index - first_index
}

fn generate_session(index: u64) -> Entry {
    let id = uuid::Builder::from_unix_timestamp_millis(get_unix_time_ms(), &rand::random());
    Entry::new(format!("s{}", id.as_uuid()), generate_entry(index).value)
}

/// `heads` are those of a recent snapshot.
async fn write_batch(
    store: &dyn RecordStore,
    heads: &Mutex<Heads>,
    entries: Vec<Entry>,
) -> Result<(), crate::StoreError> {
    let keys = entries.iter().map(|entry| entry.key.clone()).collect();
    assert_eq!(store.get(keys, Consistency::Local).await?, vec![None; entries.len()]);
    let expected_values: Vec<_> = entries.iter().map(|entry| Some(entry.value.clone())).collect();
    let since = heads.lock().clone();
    let write = Write { required: since.clone(), since, ..Write::new(Change::Insert(entries)) };
    let snapshot = store.write_change(write).await?;
    assert_eq!(snapshot.values, expected_values);
    *heads.lock() = snapshot.chain.get_heads();
    Ok(())
}

fn get_cpu_time() -> Duration {
    let usage = getrusage(UsageWho::RUSAGE_SELF).expect("RUSAGE_SELF is valid");
    Duration::from_micros((usage.user_time() + usage.system_time()).num_microseconds() as u64)
}
