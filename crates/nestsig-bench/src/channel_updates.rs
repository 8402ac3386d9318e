//! Updates payment channels with the calls of `docs/payment-channels.md`.
//!
//! Update `i` owns the workload's sessions `2i`, for the counterparty's commitment, and `2i + 1`, for ours.

use std::sync::{Arc, Mutex, PoisonError};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use nestsig_client::{Error, ErrorCode, Request, Response, SessionRequest};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand_distr::Distribution;
use rayon::prelude::*;
use secp256k1::musig::PublicNonce;
use tokio::sync::oneshot;

use crate::counterparty::Counterparty;
use crate::interruption::Interruption;
use crate::recorder::{Answer, Recorder, parse_reserved_nonce};
use crate::sender::run_schedule;
use crate::transport::Transport;
use crate::verifier::ChannelKeys;
use crate::workload::{SessionInputs, Workload};

/// An update that draws a busy channel draws again, and after this many draws takes any idle one.
const MAX_DRAW_COUNT: usize = 16;
/// The calls that may be needed to learn whether a reserved nonce has signed.
const MAX_REPEAT_COUNT: usize = 8;

/// The calls of an update. The three after the first are one round trip.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, serde::Serialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Step {
    SignTheirs,
    CompleteOurs,
    Erase,
    Reserve,
    /// From the intended start to the last answer.
    WholeUpdate,
}

impl Step {
    pub(crate) const ALL: [Self; 5] =
        [Self::SignTheirs, Self::CompleteOurs, Self::Erase, Self::Reserve, Self::WholeUpdate];

    pub(crate) fn get_label(self) -> &'static str {
        ["sign theirs", "complete ours", "erase", "reserve", "whole update"][self as usize]
    }
}

/// What is known of an update only after the run.
#[derive(Clone, Copy, Default)]
pub(crate) struct UpdateResult {
    pub(crate) channel: u32,
    /// The reservation that its second session was sent with.
    pub(crate) nonce_index: Option<usize>,
    /// By [`Step`], or `None` if that step did not succeed.
    pub(crate) latencies: [Option<Duration>; Step::ALL.len()],
}

struct Channel {
    counterparty: Counterparty,
    nonce_index: usize,
    /// `None` until the reservation `nonce_index` is confirmed.
    nonce: Option<PublicNonce>,
    /// The session of our current commitment.
    commitment_index: Option<usize>,
    /// The reservations that a failed update left, until their release is confirmed.
    unused_indexes: Vec<usize>,
}

/// The channels of a run.
pub(crate) struct Channels {
    workload: Arc<Workload>,
    transport: Arc<Transport>,
    recorder: Arc<Recorder>,
    /// `None` while the channel's update is in flight.
    channels: Vec<Mutex<Option<Channel>>>,
}

impl Channels {
    /// Channel `i` starts with the initial reservation `i`.
    pub(crate) fn open(
        workload: Arc<Workload>,
        transport: Arc<Transport>,
        recorder: Arc<Recorder>,
        keys: &ChannelKeys,
    ) -> Result<Arc<Self>> {
        let channels = (0..workload.options.channels).into_par_iter().map(|channel| {
            let funding_key = *keys.get(&channel).context("the channel has no key")?;
            let nonce = recorder.wait_for_reservation(channel as usize);
            Ok(Mutex::new(Some(Channel {
                counterparty: Counterparty::new(
                    workload.derive_counterparty_keypair(channel),
                    funding_key,
                )?,
                nonce_index: channel as usize,
                nonce: nonce.map(PublicNonce::from_byte_array).transpose()?,
                commitment_index: None,
                unused_indexes: Vec::new(),
            })))
        });
        let channels = channels.collect::<Result<_>>()?;
        Ok(Arc::new(Self { workload, transport, recorder, channels }))
    }

    /// Starts each update on schedule, and blocks until all have ended.
    pub(crate) fn run_updates(
        self: &Arc<Self>,
        interruption: &Interruption,
    ) -> Result<Vec<UpdateResult>> {
        let (ranks, mut rng) =
            (self.workload.create_channel_ranks()?, SmallRng::from_rng(&mut rand::rng()));
        let mut tasks = Vec::new();

        run_schedule(&self.workload, &self.recorder, interruption, 2, |index, start| {
            let drawn = (0..MAX_DRAW_COUNT).map(|_| ranks.sample(&mut rng) as u32 - 1);
            let idle = (drawn.chain(0..self.workload.options.channels))
                .find_map(|channel| Some((channel, self.replace_channel(channel, None)?)));
            tasks.push(self.transport.runtime.spawn(self.clone().run_update(index, start, idle)));
        });
        Ok(self.transport.runtime.block_on(futures::future::try_join_all(tasks))?)
    }

    /// Returns the reservations that the channels hold, or may hold.
    pub(crate) fn list_nonce_indexes(&self) -> Vec<usize> {
        let channels = (0..self.workload.options.channels)
            .filter_map(|channel| self.replace_channel(channel, None));
        channels
            .flat_map(|channel| channel.unused_indexes.into_iter().chain([channel.nonce_index]))
            .collect()
    }

    fn replace_channel(&self, channel: u32, state: Option<Channel>) -> Option<Channel> {
        let mut slot =
            self.channels[channel as usize].lock().unwrap_or_else(PoisonError::into_inner);
        std::mem::replace(&mut slot, state)
    }

    async fn run_update(
        self: Arc<Self>,
        index: usize,
        start: Instant,
        idle: Option<(u32, Channel)>,
    ) -> UpdateResult {
        let mut result = UpdateResult::default();
        let error = match idle {
            None => {
                Some(Error::new(ErrorCode::Overloaded, "every channel has an update in flight"))
            }
            Some((channel, mut state)) => {
                result.channel = channel;
                let error = self.send_calls(index, start, &mut state, &mut result).await.err();
                self.replace_channel(channel, Some(state));
                error
            }
        };
        // A session that was not sent shares the outcome of the call that ended its update.
        if let Some(error) = error {
            self.recorder.record_error(&error);
            for index in [index, index + 1] {
                self.recorder.record_answer(index, start.elapsed(), Answer::from(error.clone()));
            }
        }
        result
    }

    async fn send_calls(
        &self,
        index: usize,
        start: Instant,
        state: &mut Channel,
        result: &mut UpdateResult,
    ) -> Result<(), Error> {
        let (workload, channel) = (&self.workload, result.channel);
        let nonce = match state.nonce {
            Some(nonce) => nonce,
            None => *state.nonce.insert(self.reserve_nonce(channel, state.nonce_index).await?),
        };
        let key = state.counterparty.keypair.public_key();
        let theirs = SessionInputs {
            channel,
            counterparty: Some((key, workload.derive_counterparty_nonce(index))),
            ..Default::default()
        };
        let response = self.execute_session(index, workload.build_session(index, theirs)).await?;
        let latency = *result.latencies[Step::SignTheirs as usize].insert(start.elapsed());
        self.recorder.record_session(index, latency, Ok(response));

        let (their_nonce, signature) =
            state.counterparty.sign_message(&workload.derive_message(index + 1), &nonce);
        result.nonce_index = Some(state.nonce_index);
        let ours = SessionInputs {
            channel,
            counterparty: Some((key, their_nonce)),
            nonce_index: result.nonce_index,
            counterparty_signature: Some(signature),
        };
        // The first update of a channel has no previous commitment, and erases its other session instead.
        let previous_index = state.commitment_index.unwrap_or(index);
        let next_nonce_index = workload.options.channels as usize + index;
        let completion = measure_call(async {
            let (sent_at, request) = (Instant::now(), workload.build_session(index + 1, ours));
            let response = self.complete_commitment(index + 1, request).await?;
            self.recorder.record_session(index + 1, sent_at.elapsed(), Ok(response));
            Ok(())
        });
        let erasure = measure_call(self.erase_session(previous_index));
        let reservation = measure_call(self.reserve_nonce(channel, next_nonce_index));
        let (completion, erasure, reservation) = if workload.options.sequential_calls {
            (completion.await, erasure.await, reservation.await)
        } else {
            tokio::join!(completion, erasure, reservation)
        };
        let update_latency = start.elapsed();

        let next_nonce = reservation.as_ref().ok().map(|(nonce, _)| *nonce);
        match &completion {
            Err(error) if error.code().is_rejection() => {
                state.unused_indexes.push(next_nonce_index)
            }
            completion => {
                match completion {
                    Ok(_) => state.commitment_index = Some(index + 1),
                    Err(_) => state.unused_indexes.push(state.nonce_index),
                }
                (state.nonce, state.nonce_index) = (next_nonce, next_nonce_index);
            }
        }
        self.release_unused_nonces(state).await;

        result.latencies[Step::CompleteOurs as usize] = Some(completion?.1);
        result.latencies[Step::Erase as usize] = Some(erasure?.1);
        result.latencies[Step::Reserve as usize] = Some(reservation?.1);
        result.latencies[Step::WholeUpdate as usize] = Some(update_latency);
        Ok(())
    }

    /// Repeats the call while its outcome is unknown. A later rejection says nothing about the first call.
    async fn complete_commitment(&self, index: usize, request: Request) -> Result<Response, Error> {
        let mut result = self.execute_session(index, request.clone()).await;
        for _ in 0..MAX_REPEAT_COUNT {
            if !result.as_ref().is_err_and(|error| error.code() == ErrorCode::OutcomeUnknown) {
                break;
            }
            match self.execute_session(index, request.clone()).await {
                Err(error) if error.code().is_rejection() => {}
                repeated => result = repeated,
            }
        }
        result
    }

    async fn execute_session(&self, index: usize, request: Request) -> Result<Response, Error> {
        let (sender, receiver) = oneshot::channel();
        self.transport.submit_session(index / 2, request, move |result| drop(sender.send(result)));
        receiver.await.map_err(|error| Error::new(ErrorCode::OutcomeUnknown, error.to_string()))?
    }

    async fn erase_session(&self, index: usize) -> Result<(), Error> {
        let erasure = SessionRequest {
            session_id: self.workload.derive_session_id(index),
            timeout_ms: Some(self.workload.options.timeout_ms),
            ..Default::default()
        };
        self.transport.client.execute_call(Request::EraseSession(erasure)).await.map(drop)
    }

    async fn reserve_nonce(&self, channel: u32, nonce_index: usize) -> Result<PublicNonce, Error> {
        let request = self.workload.build_reservation(nonce_index, channel);
        parse_reserved_nonce(&self.transport.client.execute_call(request).await?)
            .and_then(|nonce| PublicNonce::from_byte_array(&nonce).ok())
            .ok_or_else(|| Error::new(ErrorCode::OutcomeUnknown, "the reserved nonce is not valid"))
    }

    /// Stops at the first release without an answer. A later update or the run's end repeats it.
    async fn release_unused_nonces(&self, state: &mut Channel) {
        while let Some(&nonce_index) = state.unused_indexes.last() {
            let nonce_id = self.workload.derive_nonce_id(nonce_index);
            match self.transport.client.release_nonce(&nonce_id).await {
                Err(error) if error.code() != ErrorCode::NotFound => return,
                _ => state.unused_indexes.pop(),
            };
        }
    }
}

/// Adds the call's latency to its result.
async fn measure_call<T>(
    call: impl Future<Output = Result<T, Error>>,
) -> Result<(T, Duration), Error> {
    let sent_at = Instant::now();
    Ok((call.await?, sent_at.elapsed()))
}
