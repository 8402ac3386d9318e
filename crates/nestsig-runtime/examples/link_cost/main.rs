//! Measures the CPU time per frame of the driver's links, beside three other transports.
//!
//! A parent thread sends a request to each of five child threads, waits for all replies and
//! repeats. The figure is the CPU time of both ends, including the kernel's.
//!
//!     cargo run --release -p nestsig-runtime --example link_cost [TRANSPORT...]
#![expect(clippy::unwrap_used, reason = "a benchmark stops at its first failure")]

mod alternatives;
mod driver;

use std::time::{Duration, Instant};

use bytes::Bytes;
use nestsig_tls::Credentials;
use nestsig_tls::testing::TestAuthority;
use nix::time::ClockId;

const TRANSPORTS: [&str; 4] = ["tonic", "driver", "tls", "tcp"];
const CHILD_COUNT: usize = 5;
/// A signing request at depth 3.
const REQUEST_BYTES_PER_SESSION: usize = 900;
/// A partial signature and a nonce.
const REPLY_BYTES_PER_SESSION: usize = 226;
const WARM_UP_ROUNDS: u32 = 200;
const MEASURED_ROUNDS: u32 = 3000;

#[derive(Clone)]
struct Workload {
    credentials: Credentials,
    request: Bytes,
    reply: Bytes,
}

#[derive(Default)]
struct Meter {
    round_count: u32,
    start: Option<(Instant, Duration)>,
}

impl Meter {
    /// Counts one round, and returns the result after the last one.
    fn finish_round(&mut self) -> Option<String> {
        let get_cpu_time = || Duration::from(ClockId::CLOCK_PROCESS_CPUTIME_ID.now().unwrap());
        self.round_count += 1;
        if self.round_count == WARM_UP_ROUNDS {
            self.start = Some((Instant::now(), get_cpu_time()));
        }
        let is_last = self.round_count == WARM_UP_ROUNDS + MEASURED_ROUNDS;
        let (start_time, start_cpu_time) = self.start.filter(|_| is_last)?;
        let frame_cost =
            (get_cpu_time() - start_cpu_time) / (MEASURED_ROUNDS * 2 * CHILD_COUNT as u32);
        let round_time = start_time.elapsed() / MEASURED_ROUNDS;
        Some(format!("CPU per frame {frame_cost:7.1?}, time per round {round_time:7.1?}"))
    }
}

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let mut transports: Vec<_> = std::env::args().skip(1).collect();
    if transports.is_empty() {
        transports = TRANSPORTS.map(String::from).into();
    }
    for batch_size in [1, 8, 32] {
        let workload = Workload {
            credentials: TestAuthority::generate().issue_credentials("node"),
            request: vec![1; batch_size * REQUEST_BYTES_PER_SESSION].into(),
            reply: vec![2; batch_size * REPLY_BYTES_PER_SESSION].into(),
        };
        for transport in &transports {
            let workload = workload.clone();
            let task = match transport.as_str() {
                "driver" => tokio::spawn(driver::measure_driver(workload)),
                "tonic" => tokio::spawn(alternatives::measure_tonic(workload)),
                "tls" => tokio::spawn(alternatives::measure_tls(workload)),
                "tcp" => tokio::spawn(alternatives::measure_tcp(workload)),
                other => panic!("expected one of {TRANSPORTS:?}, got {other:?}"),
            };
            println!("batch {batch_size:2} {transport:6} {}", task.await.unwrap());
        }
    }
}
