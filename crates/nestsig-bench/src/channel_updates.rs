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

/// The calls of an update, in their order.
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
        channels.map(|channel| channel.nonce_index).collect()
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
            None => self.reserve_nonce(channel, state).await?,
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
        let mut sent_at = Instant::now();
        let mut finish_step = |step: Step| {
            let latency = std::mem::replace(&mut sent_at, Instant::now()).elapsed();
            *result.latencies[step as usize].insert(latency)
        };
        let response =
            self.complete_commitment(index + 1, workload.build_session(index + 1, ours)).await;
        if !response.as_ref().is_err_and(|error| error.code().is_rejection()) {
            (state.nonce, state.nonce_index) = (None, workload.options.channels as usize + index);
        }
        let response = response?;
        self.recorder.record_session(index + 1, finish_step(Step::CompleteOurs), Ok(response));

        // The first update of a channel has no previous commitment, and erases its other session instead.
        let session_id =
            workload.derive_session_id(state.commitment_index.replace(index + 1).unwrap_or(index));
        let erasure = SessionRequest {
            session_id,
            timeout_ms: Some(workload.options.timeout_ms),
            ..Default::default()
        };
        self.transport.client.execute_call(Request::EraseSession(erasure)).await?;
        finish_step(Step::Erase);
        self.reserve_nonce(channel, state).await?;
        finish_step(Step::Reserve);
        result.latencies[Step::WholeUpdate as usize] = Some(start.elapsed());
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

    async fn reserve_nonce(&self, channel: u32, state: &mut Channel) -> Result<PublicNonce, Error> {
        let request = self.workload.build_reservation(state.nonce_index, channel);
        let nonce = parse_reserved_nonce(&self.transport.client.execute_call(request).await?);
        state.nonce = nonce.and_then(|nonce| PublicNonce::from_byte_array(&nonce).ok());
        state
            .nonce
            .ok_or_else(|| Error::new(ErrorCode::OutcomeUnknown, "the reserved nonce is not valid"))
    }
}
