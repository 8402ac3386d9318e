//! Sends open-loop channel updates to a `nestsig-approver` process over mutual TLS, and prints their
//! latencies and its CPU time. It fails unless each is approved and the counted total is exact.
#![allow(clippy::unwrap_used, reason = "a benchmark")]

#[path = "../tests/approver/requests.rs"]
mod requests;

use std::path::PathBuf;
use std::process::Stdio;
use std::time::{Duration, Instant};

use clap::Parser;
use futures::StreamExt;
use hdrhistogram::Histogram;
use nestsig_proto::v1::ApproveRequest;
use nestsig_proto::v1::approver_client::ApproverClient;
use nestsig_tls::testing::TestAuthority;
use nestsig_tls::{Target, create_channel, create_endpoint};
use rand::RngExt;
use rand_distr::{Exp, Zipf};
use rayon::prelude::*;
use serde_json::json;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::Command;

use crate::requests::{Channel, create_party, encode_enrollment, format_basepoints};

const BALANCE_SAT: u64 = 6_000_000;
const CLOCK_TICK_US: f64 = 10_000.0;

#[derive(Parser)]
struct Arguments {
    /// The `nestsig-approver` binary.
    #[arg(long)]
    binary: PathBuf,
    /// The cores of the approver, as for `taskset -c`.
    #[arg(long)]
    cores: String,
    /// Where the state and the audit log go.
    #[arg(long)]
    directory: PathBuf,
    /// Sessions per second. Each is one commitment that lowers our balance.
    #[arg(long, default_value_t = 4_000.0)]
    rate: f64,
    /// Further sessions per second, with 483 HTLCs each way.
    #[arg(long, default_value_t = 0.0)]
    large_rate: f64,
    #[arg(long, default_value_t = 60.0)]
    duration_s: f64,
    #[arg(long, default_value_t = 120_000)]
    channels: u32,
    /// The exponent of the channels' Zipf distribution. 0 is uniform.
    #[arg(long, default_value_t = 0.0)]
    zipf: f64,
    /// The replicas that ask about each session.
    #[arg(long, default_value_t = 3)]
    replicas: usize,
}

type Client = ApproverClient<tonic::transport::Channel>;

struct Session {
    start: Duration,
    channel: u32,
    number: u64,
    is_large: bool,
}

fn plan_sessions(arguments: &Arguments) -> Vec<Session> {
    let (mut random, total_rate) = (rand::rng(), arguments.rate + arguments.large_rate);
    let (gaps, channels) = (
        Exp::new(total_rate).unwrap(),
        Zipf::new(arguments.channels.into(), arguments.zipf).unwrap(),
    );
    let (mut numbers, mut start_s, mut sessions) =
        (vec![0; arguments.channels as usize], 0.0, Vec::new());
    while start_s < arguments.duration_s {
        let is_large = random.random_bool(arguments.large_rate / total_rate);
        let index: f64 = random.sample(channels);
        let channel = index as u32 - 1;
        numbers[channel as usize] += 1;
        sessions.push(Session {
            start: Duration::from_secs_f64(start_s),
            channel,
            number: numbers[channel as usize],
            is_large,
        });
        start_s += random.sample::<f64, _>(gaps);
    }
    sessions
}

async fn send_request(replicas: Vec<Client>, request: ApproveRequest) {
    let calls = replicas.into_iter().map(async |mut replica| {
        let response = replica.approve(request.clone()).await.unwrap().into_inner();
        assert!(response.is_approved, "{}", response.reason);
    });
    futures::future::join_all(calls).await;
}

fn read_cpu_time_us(pid: u32) -> f64 {
    let text = std::fs::read_to_string(format!("/proc/{pid}/stat")).unwrap();
    text.split(' ')
        .skip(13)
        .take(2)
        .map(|ticks| ticks.parse::<f64>().unwrap() * CLOCK_TICK_US)
        .sum()
}

#[tokio::main(worker_threads = 4)]
async fn main() {
    let (arguments, authority) = (Arguments::parse(), TestAuthority::generate());
    let (directory, files) =
        (tempfile::tempdir_in(&arguments.directory).unwrap(), authority.issue_files("approver"));
    let get_path = |name| directory.path().join(name);
    for (path, name) in
        [(&files.ca, "ca.crt"), (&files.key, "tls.key"), (&files.certificate, "tls.crt")]
    {
        std::fs::copy(path, get_path(name)).unwrap();
    }
    let config = "listen = '127.0.0.1:0'\nsigners = ['a']\nenrollments = 'enrollments.jsonl'\n\
                  [channels]\nbasepoints_file = 'basepoints.txt'\nnew_channels = [{ first = 0, last = 9_999_999 }]\n\
                  close_destinations = []\ndaily_limit_sat = 100_000_000\nmax_fee_rate = 20";
    std::fs::write(get_path("approver.toml"), config).unwrap();
    std::fs::write(get_path("enrollments.jsonl"), encode_enrollment("main")).unwrap();
    std::fs::write(get_path("basepoints.txt"), format_basepoints(&create_party("node"))).unwrap();
    nestsig_approver::create_state(&get_path("state.db")).unwrap();

    let (first_channel, sessions) = (Channel::new(0), plan_sessions(&arguments));
    let get_channel = |index| Channel { index, ..first_channel.clone() };
    let registrations: Vec<_> = (0..arguments.channels)
        .into_par_iter()
        .map(|index| get_channel(index).request_commitment(false, 0, BALANCE_SAT))
        .collect();
    let requests = sessions.par_iter().map(|&Session { channel, number, is_large, .. }| {
        let build_request =
            if is_large { Channel::request_full_commitment } else { Channel::request_commitment };
        // In the peer's commitment, the outgoing HTLCs would count as payments.
        build_request(
            &get_channel(channel),
            is_large || number % 2 == 1,
            number,
            BALANCE_SAT - number,
        )
    });
    let requests: Vec<_> = requests.collect();

    // A panic aborts this process without dropping the child.
    let mut command = Command::new("setpriv");
    command
        .args(["--pdeathsig", "KILL", "taskset", "-c", &arguments.cores])
        .arg(&arguments.binary)
        .args(["run", "--config"])
        .arg(get_path("approver.toml"));
    let mut process = command.stdout(Stdio::piped()).kill_on_drop(true).spawn().unwrap();
    let line =
        BufReader::new(process.stdout.take().unwrap()).lines().next_line().await.unwrap().unwrap();
    let target = Target::for_node("approver", line.rsplit(' ').next().unwrap());
    let connect_replica = |_| {
        Client::new(create_channel(
            &authority.issue_credentials("a"),
            target.clone(),
            create_endpoint(),
        ))
    };
    let replicas = Vec::from_iter((0..arguments.replicas).map(connect_replica));
    let registrations = futures::stream::iter(registrations);
    registrations
        .for_each_concurrent(512, |request| send_request(replicas[..1].into(), request))
        .await;

    let (pid, started_at) = (process.id().unwrap(), Instant::now());
    let (initial_cpu_us, mut latest_ends, mut tasks) =
        (read_cpu_time_us(pid), std::collections::HashMap::new(), Vec::new());
    for (session, request) in std::iter::zip(&sessions, requests) {
        let (start, replicas) = (started_at + session.start, replicas.clone());
        if start > Instant::now() {
            tokio::time::sleep_until(start.into()).await;
        }
        // A channel's sessions run in turn, and the wait counts as latency.
        let (end_sender, end) = tokio::sync::oneshot::channel::<()>();
        let previous_end = latest_ends.insert(session.channel, end);
        tasks.push(tokio::spawn(async move {
            if let Some(previous_end) = previous_end {
                drop(previous_end.await);
            }
            send_request(replicas, request).await;
            drop(end_sender);
            start.elapsed()
        }));
    }
    let mut latencies = [(); 2].map(|()| Histogram::<u64>::new(3).unwrap());
    for (session, task) in std::iter::zip(&sessions, tasks) {
        latencies[usize::from(session.is_large)] += task.await.unwrap().as_micros() as u64;
    }
    let cpu_us = (read_cpu_time_us(pid) - initial_cpu_us) / sessions.len() as f64;
    let usage = json!(nestsig_approver::read_usage(&get_path("state.db")).unwrap());
    assert_eq!(usage["channels_sat"], sessions.len());
    let [ordinary, large] = latencies.map(|latencies| {
        let [p50, p99, max] =
            [0.5, 0.99, 1.0].map(|quantile| latencies.value_at_quantile(quantile) as f64 / 1_000.0);
        json!({"count": latencies.len(), "p50_ms": p50, "p99_ms": p99, "max_ms": max})
    });
    let [state_mib, audit_mib] =
        ["state.db", "audit.jsonl"].map(|name| get_path(name).metadata().unwrap().len() >> 20);
    println!(
        "{}",
        json!({"ordinary": ordinary, "large": large, "cpu_us_per_session": cpu_us.round(), "state_mib": state_mib, "audit_mib": audit_mib})
    );
}
