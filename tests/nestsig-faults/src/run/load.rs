//! Open-loop Poisson load. The seed and a session's index determine its request and its calls.

use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use k256::Scalar;
use nestsig_client::Taproot;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::time::{sleep, sleep_until};
use tokio_util::task::TaskTracker;

use super::transport::Transport;
use super::{Run, lock_mutex};
use crate::check::keys::{compress_point, hash_to_scalar, multiply_generator};
use crate::check::signatures::OuterSession;
use crate::history::{Call, CallKind, Hex};

const CHANNEL_COUNT: f64 = 120_000.0;
/// The probability that a new session is accompanied by a call for an earlier one.
const REVISIT_PROBABILITY: f64 = 0.04;
const MAX_COMMITMENT_CALL_COUNT: usize = 4;
const AUDIT_CONCURRENCY: usize = 250;
/// The longer bound lets a reservation span a whole fault or a short retention period.
const MAX_RESERVATION_AGES_MS: [u64; 2] = [1000, 8000];

#[derive(Clone, Copy, PartialEq, Eq)]
enum Scenario {
    MainJob,
    Repeat,
    Conflict,
    Erasure,
    FreshNonce,
    ReservedNonce,
    ChannelUpdate,
}

/// Starts sessions until the run ends, waits for their answers and returns their number.
pub(super) async fn generate_load(transport: Arc<Transport>) -> u64 {
    let (run, tasks) = (&transport.run, TaskTracker::new());
    let mut random = ChaCha8Rng::seed_from_u64(run.options.seed);
    let (mut index, mut start_ms) = (0, run.get_elapsed_ms());
    let end_ms = start_ms + f64::from(run.options.duration_s) * 1000.0;
    while start_ms < end_ms && !run.stop.is_cancelled() {
        if start_ms > run.get_elapsed_ms() {
            sleep_until((run.start_time + Duration::from_secs_f64(start_ms / 1000.0)).into()).await;
        }
        run.session_ids.add_session(start_ms);
        let shared = transport.clone();
        tasks.spawn(async move { Session::new(&shared, index).run_scenario(start_ms).await });
        if random.random_bool(REVISIT_PROBABILITY) {
            // The age is log-uniform, so that recent and old records are both read.
            let earlier_index = index.saturating_sub((index as f64).powf(random.random()) as u64);
            let (shared, is_repeat) = (transport.clone(), random.random());
            tasks.spawn(async move {
                Session::new(&shared, earlier_index).revisit_session(is_repeat).await
            });
        }
        index += 1;
        start_ms -= (1.0 - random.random::<f64>()).ln() * 1000.0 / f64::from(run.options.rate);
    }
    run.stop.cancel();
    tasks.close();
    tasks.wait().await;
    index
}

/// Reads sessions back after the last fault, and signs a new one in each tree.
pub(super) async fn audit_sessions(transport: Arc<Transport>, session_count: u64) {
    let (run, transport) = (&transport.run, &transport);
    let step = session_count.div_ceil(run.options.max_audit_count).max(1) as usize;
    let look_up_session = |index| async move {
        let call = Call {
            kind: CallKind::Lookup,
            session_id: run.session_ids.format_id(index),
            ..Call::default()
        };
        transport.send_call(&call, None).await;
    };
    stream::iter((0..session_count).step_by(step))
        .for_each_concurrent(AUDIT_CONCURRENCY, look_up_session)
        .await;
    for tree in run.topology.trees.keys() {
        let (session_id, message) = (format!("final-{tree}"), Some(Hex::default()));
        transport
            .send_call(&Call { session_id, tree: tree.clone(), message, ..Call::default() }, None)
            .await;
    }
}

struct Session<'a> {
    transport: &'a Transport,
    random: ChaCha8Rng,
    scenario: Scenario,
    request: Call,
}

impl<'a> Session<'a> {
    fn new(transport: &'a Transport, index: u64) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(transport.run.options.seed);
        random.set_stream(index + 1);
        let scenario = match random.random_range(0..100) {
            _ if transport.run.options.channel_updates => Scenario::ChannelUpdate,
            0..2 => Scenario::Repeat,
            2..4 => Scenario::Conflict,
            4..6 => Scenario::Erasure,
            6..8 => Scenario::FreshNonce,
            8..10 => Scenario::ReservedNonce,
            _ => Scenario::MainJob,
        };
        let request = generate_request(&transport.run, index, &mut random);
        Self { transport, random, scenario, request }
    }

    async fn run_scenario(mut self, start_ms: f64) {
        let (transport, request) = (self.transport, self.request.clone());
        let lookup = self.build_call(CallKind::Lookup);
        let [first, second] = [(); 2].map(|()| self.choose_coordinator());
        match self.scenario {
            Scenario::MainJob => {
                let start_ms = (start_ms * 1000.0).floor() / 1000.0;
                let call =
                    transport.send_scheduled_call(Call { start_ms, ..request.clone() }).await;
                self.record_latency(&call);
                if call.error_code.as_deref() == Some("outcome_unknown") {
                    transport.send_call(&request, None).await;
                }
            }
            Scenario::Repeat | Scenario::Conflict => {
                let mut other = request.clone();
                if self.scenario == Scenario::Conflict {
                    match self.random.random() {
                        true => other.message = Some(Hex(self.random.random::<[u8; 32]>().into())),
                        false => {
                            other.channel = Some(other.channel.map_or(0, |channel| channel + 1))
                        }
                    }
                }
                tokio::join!(
                    transport.send_call(&request, None),
                    transport.send_call(&other, first),
                    transport.send_call(&lookup, second)
                );
                tokio::join!(
                    transport.send_call(&lookup, second),
                    transport.send_call(&request, first),
                    transport.send_call(&other, None)
                );
            }
            Scenario::Erasure => {
                transport.send_call(&request, None).await;
                self.erase_session(&request).await;
            }
            Scenario::FreshNonce | Scenario::ReservedNonce => self.sign_with_counterparty().await,
            Scenario::ChannelUpdate => self.update_channel().await,
        }
    }

    /// Adds the first answer of a session to the figures of the current interval.
    fn record_latency(&self, call: &Call) {
        let run = &self.transport.run;
        let is_on_time =
            call.error_code.is_none() && call.latency_ms <= run.options.timeout_ms.into();
        // Some IDs are too old on purpose. The check `retention` judges their answers.
        if call.error_code.as_deref() != Some("expired") {
            let latency_ms = if is_on_time { call.latency_ms } else { f64::INFINITY };
            lock_mutex(&run.latencies_ms).push(latency_ms);
        }
    }

    /// Returns a counterparty call with a fresh nonce, and the counterparty's secret key and nonce.
    fn draw_counterparty(&mut self) -> (Call, Scalar, [Scalar; 2]) {
        let [secret_key, secret_nonce @ ..] =
            [(); 3].map(|()| hash_to_scalar("counterparty", &[&self.random.random::<[u8; 32]>()]));
        let encode_points = |secrets: &[Scalar]| {
            Some(Hex(secrets.iter().map(multiply_generator).flat_map(compress_point).collect()))
        };
        let request = Call {
            channel: Some(self.request.channel.unwrap_or_default()),
            taproot: Some(self.request.taproot.clone().unwrap_or_default()),
            counterparty_key: encode_points(&[secret_key]),
            counterparty_nonce: encode_points(&secret_nonce),
            ..self.request.clone()
        };
        (request, secret_key, secret_nonce)
    }

    /// Reserves a nonce under the session ID of `request`, which then names it.
    async fn reserve_nonce(&self, request: &mut Call) -> Call {
        request.nonce_id = Some(request.session_id.clone());
        let Call { tree, channel, nonce_id, .. } = request.clone();
        let reservation = Call { tree, channel, nonce_id, ..self.build_call(CallKind::Reserve) };
        self.transport.send_call(&reservation, None).await
    }

    /// Makes the calls of `docs/payment-channels.md`, and repeats the commitment until it has an outcome.
    async fn update_channel(mut self) {
        let (mut theirs, ..) = self.draw_counterparty();
        theirs.session_id += "-theirs";
        let (transport, (mut ours, secret_key, secret_nonce)) =
            (self.transport, self.draw_counterparty());
        let reservation = self.reserve_nonce(&mut ours).await;
        let public_nonce = reservation.public_nonce.clone();
        self.record_latency(&transport.send_call(&theirs, None).await);
        if let Ok(session) =
            OuterSession::new(&transport.run.topology, &Call { public_nonce, ..ours.clone() })
        {
            let signature = session.sign_as_counterparty(secret_key, secret_nonce);
            ours.counterparty_partial_signature = Some(Hex(signature.to_bytes().to_vec()));
            for call_index in 0..MAX_COMMITMENT_CALL_COUNT {
                let answer = transport.send_call(&ours, None).await;
                if call_index == 0 {
                    self.record_latency(&answer);
                }
                if !matches!(answer.error_code.as_deref(), Some("outcome_unknown" | "overloaded")) {
                    self.retry_failed_session(&answer, &ours).await;
                    break;
                }
            }
            self.erase_session(&ours).await;
        } else {
            // The session cannot start without its reservation.
            self.record_latency(&reservation);
        }
        self.erase_session(&theirs).await;
    }

    async fn sign_with_counterparty(mut self) {
        let (transport, (mut request, secret_key, secret_nonce)) =
            (self.transport, self.draw_counterparty());
        let mut competitor = None;
        if self.scenario == Scenario::ReservedNonce {
            if self.reserve_nonce(&mut request).await.error_code.is_some() {
                return;
            }
            let max_age_ms = MAX_RESERVATION_AGES_MS[self.random.random_range(0..2)];
            let age = Duration::from_millis(self.random.random_range(0..max_age_ms));
            transport.run.stop.run_until_cancelled(sleep(age)).await;
            // A live reservation outlasts the retention period, so it must serve an ID without a time.
            if self.random.random() {
                request.session_id += "-untimed";
            }
            competitor = self.random.random_bool(0.25).then(|| Call {
                session_id: format!("{}-competitor", request.session_id),
                message: Some(Hex(self.random.random::<[u8; 32]>().into())),
                ..request.clone()
            });
        }
        let coordinator = self.choose_coordinator();
        let (answer, ()) = tokio::join!(transport.send_call(&request, None), async {
            if let Some(competitor) = &competitor {
                transport.send_call(competitor, coordinator).await;
            }
        });
        // An answer without a nonce has no outer session, and is repeated as it is.
        let session = OuterSession::new(&transport.run.topology, &answer).ok();
        let signature =
            session.map(|session| session.sign_as_counterparty(secret_key, secret_nonce));
        request.counterparty_partial_signature =
            signature.map(|scalar| Hex(scalar.to_bytes().to_vec()));
        let completion = transport.send_call(&request, None).await;
        self.retry_failed_session(&completion, &request).await;
        // The record must have the complete signature, also on another coordinator.
        let lookup =
            Call { session_id: request.session_id.clone(), ..self.build_call(CallKind::Lookup) };
        transport.send_call(&lookup, coordinator).await;
        if self.random.random() {
            self.erase_session(&request).await;
            if request.nonce_id.is_some() && answer.error_code.is_none() {
                // What remains of the reservation must still stop its reuse.
                let session_id = format!("{}-reuse", request.session_id);
                let reuse = Call {
                    session_id,
                    message: Some(Hex(vec![0; 32])),
                    counterparty_partial_signature: None,
                    ..request
                };
                transport.send_call(&reuse, coordinator).await;
            }
        }
    }

    /// Sends `request` under a new ID if its `answer` may have left its reservation live.
    async fn retry_failed_session(&self, answer: &Call, request: &Call) {
        if request.nonce_id.is_some() && answer.error_code.as_deref() == Some("failed") {
            let session_id = format!("{}-retry", request.session_id);
            self.transport.send_call(&Call { session_id, ..request.clone() }, None).await;
        }
    }

    /// Erases the result of `request` during a repeat, and then tries to read it.
    async fn erase_session(&mut self, request: &Call) {
        let transport = self.transport;
        let [first, second] = [(); 2].map(|()| self.choose_coordinator());
        let [erasure, lookup] = [CallKind::Erase, CallKind::Lookup].map(|kind| Call {
            kind,
            session_id: request.session_id.clone(),
            ..Call::default()
        });
        tokio::join!(transport.send_call(&erasure, None), transport.send_call(request, first));
        tokio::join!(transport.send_call(request, second), transport.send_call(&lookup, first));
    }

    async fn revisit_session(mut self, is_repeat: bool) {
        let coordinator = self.choose_coordinator();
        let is_repeat = is_repeat
            && !matches!(
                self.scenario,
                Scenario::FreshNonce | Scenario::ReservedNonce | Scenario::ChannelUpdate
            );
        let call = if is_repeat { self.request.clone() } else { self.build_call(CallKind::Lookup) };
        self.transport.send_call(&call, coordinator).await;
    }

    fn build_call(&self, kind: CallKind) -> Call {
        Call { kind, session_id: self.request.session_id.clone(), ..Call::default() }
    }

    fn choose_coordinator(&mut self) -> Option<usize> {
        Some(self.random.random_range(0..self.transport.count_coordinators()))
    }
}

fn generate_request(run: &Run, index: u64, random: &mut ChaCha8Rng) -> Call {
    let mut trees = run.topology.trees.iter();
    let tree = match random.random_bool(0.9) {
        true => trees.max_by_key(|(_, tree)| tree.paths.len()),
        false => trees.nth(random.random_range(0..trees.len())),
    };
    let message_size = if random.random_bool(0.01) { random.random_range(0..=4096) } else { 32 };
    let mut message = vec![0; message_size];
    random.fill(&mut message[..]);
    Call {
        session_id: run.session_ids.format_id(index),
        tree: tree.map(|(name, _)| name.clone()).unwrap_or_default(),
        // A log-uniform channel approximates a Zipf distribution with exponent 1.
        channel: random.random_bool(0.98).then(|| CHANNEL_COUNT.powf(random.random()) as u32 - 1),
        taproot: match random.random_range(0..20) {
            0 => Some(Taproot::default()),
            1 => Some(Taproot { merkle_root: Some(random.random::<[u8; 32]>().to_vec().into()) }),
            _ => None,
        },
        message: Some(Hex(message)),
        ..Call::default()
    }
}
