//! The sessions of a run. The schedule is drawn beforehand, and IDs and messages are functions of
//! a random seed and the session's index, so they need no memory.

use std::sync::OnceLock;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use nestsig_client::{
    Bytes, CounterpartySignRequest, Request, ReserveNonceRequest, SignRequest, Taproot,
};
use rand::SeedableRng;
use rand::rngs::StdRng;
use rand_distr::{Distribution, Exp, Zipf};
use secp256k1::{Keypair, PublicKey};
use sha2::{Digest, Sha256};

use crate::Options;

/// A session takes about 160 bytes of memory until the run is verified.
const MAX_SESSION_COUNT: f64 = 200e6;

#[derive(Clone, Copy)]
pub(crate) struct PlannedSession {
    /// The intended send time, from the start of the run.
    pub(crate) start: Duration,
    pub(crate) channel: u32,
}

/// What a signing request holds beyond its ID and message.
#[derive(Default)]
pub(crate) struct SessionInputs {
    pub(crate) channel: u32,
    /// Its key and its nonce.
    pub(crate) counterparty: Option<(PublicKey, [u8; 66])>,
    pub(crate) nonce_index: Option<usize>,
    pub(crate) counterparty_signature: Option<[u8; 32]>,
}

pub(crate) struct Workload {
    pub(crate) options: Options,
    pub(crate) sessions: Vec<PlannedSession>,
    seed: [u8; 32],
    /// The origin of the times in session IDs, and of those in nonce IDs: their first use.
    id_epochs: [OnceLock<SystemTime>; 2],
}

impl Workload {
    pub(crate) fn generate(options: Options, seed: [u8; 32]) -> Result<Self> {
        let expected_count = options.rate * options.duration_s;
        ensure!(
            expected_count <= MAX_SESSION_COUNT,
            "--rate times --duration-s: expected at most {MAX_SESSION_COUNT}, got {expected_count}"
        );
        ensure!(!options.trees.is_empty(), "expected at least 1 tree, found 0");
        let burst_size = if options.channel_updates { 2 } else { options.burst_size };
        let gaps = Exp::new(options.rate / f64::from(burst_size)).context("--rate")?;
        let mut workload =
            Self { options, sessions: Vec::new(), seed, id_epochs: Default::default() };
        let (ranks, mut rng) = (workload.create_channel_ranks()?, StdRng::from_seed(seed));
        let mut start_s = gaps.sample(&mut rng);
        while start_s < workload.options.duration_s {
            let channel = ranks.sample(&mut rng) as u32 - 1;
            let session = PlannedSession { start: Duration::from_secs_f64(start_s), channel };
            workload.sessions.extend(std::iter::repeat_n(session, burst_size as usize));
            start_s += gaps.sample(&mut rng);
        }
        Ok(workload)
    }

    /// Returns the distribution of a channel's index plus 1.
    pub(crate) fn create_channel_ranks(&self) -> Result<Zipf<f64>> {
        Zipf::new(f64::from(self.options.channels), self.options.zipf_exponent)
            .context("--zipf-exponent")
    }

    /// Returns whether the counterparty signs in session `index`, which completes a commitment.
    pub(crate) fn is_completion(&self, index: usize) -> bool {
        self.options.channel_updates && index % 2 == 1
    }

    /// With `--reservations`, reservation `index` belongs to session `index`, and the last ones have no
    /// session. Channel updates keep their later reservations themselves.
    pub(crate) fn get_reservation_count(&self, session_count: usize) -> usize {
        self.options.count_initial_reservations()
            + self.options.reservations.map_or(0, |_| session_count)
    }

    /// Returns the index of every reservation that the run can make.
    pub(crate) fn list_nonce_indexes(&self) -> impl Iterator<Item = usize> {
        let initial_count = self.options.count_initial_reservations();
        let session_count = if initial_count > 0 { self.sessions.len() } else { 0 };
        let reserving_sessions = (0..session_count).filter(|index| !self.is_completion(*index));
        (0..initial_count).chain(reserving_sessions.map(move |index| initial_count + index))
    }

    /// Ends the run at the first session after `sent_count`, if there is one.
    pub(crate) fn truncate_sessions(&mut self, sent_count: usize) {
        if let Some(first_unsent) = self.sessions.get(sent_count) {
            self.options.duration_s = first_unsent.start.as_secs_f64();
            self.sessions.truncate(sent_count);
        }
    }

    pub(crate) fn get_tree_index(&self, channel: u32) -> usize {
        channel as usize % self.options.trees.len()
    }

    pub(crate) fn get_tree(&self, channel: u32) -> &str {
        &self.options.trees[self.get_tree_index(channel)]
    }

    pub(crate) fn list_channels(&self) -> Vec<u32> {
        if self.options.channel_updates {
            return (0..self.options.channels).collect();
        }
        let mut channels: Vec<_> = self.sessions.iter().map(|session| session.channel).collect();
        channels.sort_unstable();
        channels.dedup();
        channels
    }

    pub(crate) fn derive_session_id(&self, index: usize) -> String {
        self.derive_id("session", index, &self.id_epochs[0], self.sessions[index].start)
    }

    pub(crate) fn derive_nonce_id(&self, index: usize) -> String {
        let reserving_index = index.checked_sub(self.options.count_initial_reservations());
        let start = reserving_index.map_or(Duration::ZERO, |index| self.sessions[index].start);
        self.derive_id("reservation", index, &self.id_epochs[1], start)
    }

    pub(crate) fn derive_message(&self, index: usize) -> [u8; 32] {
        self.derive_bytes("message", index)
    }

    pub(crate) fn derive_counterparty_keypair(&self, channel: u32) -> Keypair {
        let secret = self.derive_bytes("key", channel as usize);
        Keypair::from_secret_bytes(secret).expect("a hash is a valid secret key")
    }

    /// Returns a nonce with which the counterparty does not sign, so it needs no discrete logarithms.
    pub(crate) fn derive_counterparty_nonce(&self, index: usize) -> [u8; 66] {
        let points =
            ["nonce-1", "nonce-2"].map(|label| self.derive_point(label, index).serialize());
        std::array::from_fn(|offset| points.as_flattened()[offset])
    }

    pub(crate) fn build_planned_session(&self, index: usize) -> Request {
        let channel = self.sessions[index].channel;
        let counterparty = (self.options.counterparty).then(|| {
            (
                self.derive_counterparty_keypair(channel).public_key(),
                self.derive_counterparty_nonce(index),
            )
        });
        let nonce_index = self.options.reservations.map(|_| index);
        self.build_session(
            index,
            SessionInputs { channel, counterparty, nonce_index, counterparty_signature: None },
        )
    }

    pub(crate) fn build_session(&self, index: usize, inputs: SessionInputs) -> Request {
        let session_id = self.derive_session_id(index);
        let (tree, channel) = (self.get_tree(inputs.channel).into(), Some(inputs.channel));
        let message = Bytes::copy_from_slice(&self.derive_message(index));
        let timeout_ms = Some(self.options.timeout_ms);
        let Some((key, nonce)) = inputs.counterparty else {
            return Request::Sign(SignRequest {
                session_id,
                tree,
                message,
                channel,
                timeout_ms,
                ..Default::default()
            });
        };
        Request::SignWithCounterparty(CounterpartySignRequest {
            session_id,
            tree,
            message,
            channel,
            timeout_ms,
            taproot: Some(Taproot::BIP86),
            counterparty_key: Bytes::copy_from_slice(&key.serialize()),
            counterparty_nonce: Bytes::copy_from_slice(&nonce),
            nonce_id: inputs.nonce_index.map(|index| self.derive_nonce_id(index)),
            counterparty_partial_signature: inputs
                .counterparty_signature
                .map(|signature| Bytes::copy_from_slice(&signature)),
            ..Default::default()
        })
    }

    pub(crate) fn build_planned_reservation(&self, index: usize) -> Request {
        let session = self.sessions.get(index).filter(|_| !self.options.channel_updates);
        self.build_reservation(
            index,
            session.map_or(index as u32 % self.options.channels, |session| session.channel),
        )
    }

    pub(crate) fn build_reservation(&self, index: usize, channel: u32) -> Request {
        Request::ReserveNonce(ReserveNonceRequest {
            nonce_id: self.derive_nonce_id(index),
            tree: self.get_tree(channel).into(),
            channel: Some(channel),
            timeout_ms: Some(self.options.timeout_ms),
        })
    }

    fn derive_id(
        &self,
        label: &str,
        index: usize,
        epoch: &OnceLock<SystemTime>,
        start: Duration,
    ) -> String {
        let bytes = self.derive_bytes(label, index);
        if self.options.random_ids {
            return hex::encode(&bytes[..16]);
        }
        let time = *epoch.get_or_init(SystemTime::now) + start;
        let unix_ms = time.duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64;
        let builder = uuid::Builder::from_unix_timestamp_millis(unix_ms, &bytes.as_chunks().0[0]);
        builder.into_uuid().to_string()
    }

    fn derive_bytes(&self, label: &str, index: usize) -> [u8; 32] {
        let hasher = Sha256::new_with_prefix(self.seed).chain_update(index.to_le_bytes());
        hasher.chain_update(label).finalize().into()
    }

    fn derive_point(&self, label: &str, index: usize) -> PublicKey {
        let mut x = self.derive_bytes(label, index);
        loop {
            if let Ok(point) = PublicKey::from_slice(&[&[2 | (x[0] & 1)], &x[..]].concat()) {
                return point;
            }
            x = Sha256::digest(x).into();
        }
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use clap::Parser;

    use super::*;

    pub(crate) fn generate_workload(arguments: &str) -> Workload {
        let options = Options::parse_from(format!("bench --tree a {arguments}").split(' '));
        Workload::generate(options, [7; 32]).unwrap()
    }

    #[test]
    fn arrivals_are_poisson_and_channels_are_zipf() {
        let sessions = generate_workload("--rate 10000 --duration-s 10 --channels 3").sessions;
        assert!((99_000..101_000).contains(&sessions.len()));
        let assert_share = |count: usize, expected: f64| {
            assert!((count as f64 / sessions.len() as f64 - expected).abs() < 0.01, "{count}");
        };
        let gaps = sessions.windows(2).map(|pair| pair[1].start - pair[0].start);
        assert_share(gaps.filter(|gap| gap.as_micros() >= 100).count(), (-1f64).exp());
        for (channel, weight) in [(0, 6.0), (1, 3.0), (2, 2.0)] {
            assert_share(
                sessions.iter().filter(|session| session.channel == channel).count(),
                weight / 11.0,
            );
        }
    }

    #[test]
    fn ids_carry_their_intended_send_time_unless_they_are_random() {
        let workload = generate_workload("--rate 100 --duration-s 10");
        let [first_s, last_s] = [0, workload.sessions.len() - 1].map(|index| {
            let id: uuid::Uuid = workload.derive_session_id(index).parse().unwrap();
            id.get_timestamp().unwrap().to_unix().0
        });
        assert!((9..=10).contains(&(last_s - first_s)));
        assert_eq!(generate_workload("--rate 100 --random-ids").derive_session_id(0).len(), 32);
    }

    #[test]
    fn a_burst_shares_its_time_and_channel() {
        let sessions = generate_workload("--rate 1000 --burst-size 500").sessions;
        let bursts = sessions.chunk_by(|a, b| (a.start, a.channel) == (b.start, b.channel));
        let sizes: Vec<_> = bursts.map(<[_]>::len).collect();
        assert!(sizes.len() > 5 && sizes.iter().all(|size| *size == 500), "{sizes:?}");
    }
}
