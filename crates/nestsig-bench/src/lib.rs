//! The open-loop load generator behind `nestsig bench`.
//!
//! During the run it only sends and records. Keys are derived before it and signatures are
//! verified after it, so neither competes with the service for CPU.

mod channel_updates;
mod counterparty;
mod flat_musig;
mod history;
mod interruption;
#[cfg(feature = "fault-injection")]
mod link_delay;
mod options;
mod peer;
mod progress;
mod recorder;
mod report;
mod reservations;
mod resources;
mod sender;
mod transport;
mod verifier;
mod workload;

use std::fs::File;
use std::sync::Arc;
use std::time::UNIX_EPOCH;

use anyhow::{Context, Result};
use nestsig_client::ClusterFile;

use crate::channel_updates::Channels;
pub use crate::history::is_history;
use crate::interruption::Interruption;
pub use crate::options::{Options, TransportKind};
use crate::recorder::{Answer, Recorder};
pub use crate::report::Report;
use crate::report::{Percentiles, Statistics};
use crate::reservations::HeldReservations;
use crate::resources::{Snapshot, Usage};
use crate::transport::Transport;
use crate::workload::Workload;

/// The transports without batching, and a counterparty that signs, need more than one core.
const MAX_THREAD_COUNT: usize = 4;
/// A streamed session takes 5 to 12 µs. Below this rate, further threads would only add wake-ups.
const MAX_SINGLE_THREAD_RATE: f64 = 30_000.0;
/// The number of concurrent calls before and after the run.
const SETUP_CONCURRENCY: usize = 1024;

/// Sends the load that `options` describes to `cluster`. Must be called outside a Tokio runtime.
pub fn run_benchmark(cluster: &ClusterFile, mut options: Options) -> Result<Report> {
    let history_file = (options.history.as_ref())
        .map(|path| File::create(path).with_context(|| format!("cannot create {}", path.display())))
        .transpose()?;
    let peer_signer_count = options.peer_signers.map_or(cluster.signer_keys.len(), usize::from);
    let mut peer = peer::PeerSamples::new(peer_signer_count);
    let needs_one_thread = options.transport == TransportKind::Grpc
        && !options.channel_updates
        && options.rate <= MAX_SINGLE_THREAD_RATE;
    let thread_count = if needs_one_thread { 1 } else { MAX_THREAD_COUNT };
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(thread_count)
        .enable_all()
        .build()?;

    let transport = Arc::new(runtime.block_on(Transport::connect(cluster, &options))?);
    let client = &transport.client;
    if options.all_trees {
        let trees = runtime.block_on(client.get_status())?.trees;
        options.trees = trees.into_iter().map(|tree| tree.name).collect();
    }
    let workload = Arc::new(Workload::generate(options, rand::random())?);
    let recorder = Arc::new(Recorder::new(&workload));
    let pins = cluster.trees.as_ref().filter(|pins| !pins.is_empty());
    let keys = runtime.block_on(verifier::fetch_channel_keys(&workload, client, pins))?;
    let interruption = Interruption::install_handlers(&runtime)?;
    let mut held = HeldReservations::new(&workload, client, &runtime);
    held.reserve_initial_nonces(&recorder, &interruption)?;
    let channels = (workload.options.channel_updates)
        .then(|| Channels::open(workload.clone(), transport.clone(), recorder.clone(), &keys))
        .transpose()?;

    #[cfg(feature = "fault-injection")]
    let _link_delay = link_delay::LinkDelay::apply(&runtime, cluster, workload.options.link_delay)?;
    peer.sample_idle();
    let before = runtime.block_on(Snapshot::capture(cluster));
    let start_unix_ms = report::convert_to_ms(UNIX_EPOCH.elapsed()?);
    let (mut updates, mut sent_count) = (Ok(Vec::new()), 0);
    peer.sample_during(|| match &channels {
        Some(channels) => updates = channels.run_updates(&interruption),
        None => sent_count = sender::send_sessions(&workload, &transport, &recorder, &interruption),
    });
    let updates = updates?;
    sent_count += 2 * updates.len();
    let after = runtime.block_on(Snapshot::capture(cluster));
    peer.sample_idle();

    let reservation_indexes = 0..workload.get_reservation_count(sent_count);
    let failed_reservations = (reservation_indexes.clone())
        .filter(|index| recorder.wait_for_reservation(*index).is_none())
        .count();
    // These include the failed ones, since a reservation with an unknown outcome may exist.
    let unused_indexes = reservation_indexes.filter(|&index| {
        index >= sent_count
            || matches!(recorder.wait_for_session(index).answer, Answer::Error { .. })
    });
    held.release_nonces(
        channels.map_or_else(|| unused_indexes.collect(), |channels| channels.list_nonce_indexes()),
    );

    let mut workload = Arc::into_inner(workload).context("a channel update has not ended")?;
    let is_interrupted = sent_count < workload.sessions.len();
    workload.truncate_sessions(sent_count);
    for (sessions, update) in workload.sessions.chunks_mut(2).zip(&updates) {
        sessions.iter_mut().for_each(|session| session.channel = update.channel);
    }
    let outcomes = verifier::verify_sessions(&workload, &keys, &recorder);
    if let Some(file) = history_file {
        history::write_history(file, &workload, &recorder, &outcomes, &updates)
            .context("cannot write the history")?;
    }

    let total = Statistics::compute(&workload, &recorder, &outcomes, 0..outcomes.len());
    Ok(Report {
        usage: Usage::compute(&before, &after, total.signed, total.sent - total.rejected, &peer),
        total,
        offered_rate: workload.options.rate,
        duration_s: workload.options.duration_s,
        start_unix_ms,
        errors: recorder.list_errors(),
        failed_reservations,
        is_interrupted,
        calls: Percentiles::compute_steps(&workload, &updates),
        seconds: Statistics::compute_series(&workload, &recorder, &outcomes),
    })
}
