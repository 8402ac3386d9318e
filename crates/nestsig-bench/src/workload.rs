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
use secp256k1::PublicKey;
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
        let gaps = Exp::new(options.rate / f64::from(options.burst_size)).context("--rate")?;
        let ranks = Zipf::new(f64::from(options.channels), options.zipf_exponent)
            .context("--zipf-exponent")?;

        let mut rng = StdRng::from_seed(seed);
        let mut sessions = Vec::new();
        let mut start_s = gaps.sample(&mut rng);
        while start_s < options.duration_s {
            let channel = ranks.sample(&mut rng) as u32 - 1;
            let session = PlannedSession { start: Duration::from_secs_f64(start_s), channel };
            sessions.extend(std::iter::repeat_n(session, options.burst_size as usize));
            start_s += gaps.sample(&mut rng);
        }
        Ok(Self { options, sessions, seed, id_epochs: Default::default() })
    }

    /// Reservation `index` belongs to session `index`, and the last ones have no session.
    pub(crate) fn get_reservation_count(&self) -> usize {
        self.options.reservations.map_or(0, |count| count as usize + self.sessions.len())
    }

    pub(crate) fn get_tree_index(&self, channel: u32) -> usize {
        channel as usize % self.options.trees.len()
    }

    pub(crate) fn get_tree(&self, channel: u32) -> &str {
        &self.options.trees[self.get_tree_index(channel)]
    }

    pub(crate) fn list_channels(&self) -> Vec<u32> {
        let mut channels: Vec<_> = self.sessions.iter().map(|session| session.channel).collect();
        channels.sort_unstable();
        channels.dedup();
        channels
    }

    pub(crate) fn derive_session_id(&self, index: usize) -> String {
        self.derive_id("session", index, &self.id_epochs[0], self.sessions[index].start)
    }

    pub(crate) fn derive_nonce_id(&self, index: usize) -> String {
        let reserving_index = index.checked_sub(self.options.reservations.unwrap_or(0) as usize);
        let start = reserving_index.map_or(Duration::ZERO, |index| self.sessions[index].start);
        self.derive_id("reservation", index, &self.id_epochs[1], start)
    }

    pub(crate) fn derive_message(&self, index: usize) -> [u8; 32] {
        self.derive_bytes("message", index)
    }

    pub(crate) fn derive_counterparty_key(&self, channel: u32) -> PublicKey {
        self.derive_point("key", channel as usize)
    }

    pub(crate) fn derive_counterparty_nonce(&self, index: usize) -> Vec<u8> {
        ["nonce-1", "nonce-2"].map(|label| self.derive_point(label, index).serialize()).concat()
    }

    pub(crate) fn build_session(&self, index: usize) -> Request {
        let channel = self.sessions[index].channel;
        let session_id = self.derive_session_id(index);
        let tree = self.get_tree(channel).into();
        let message = Bytes::copy_from_slice(&self.derive_message(index));
        let timeout_ms = Some(self.options.timeout_ms);
        if !self.options.counterparty {
            let channel = Some(channel);
            return Request::Sign(SignRequest {
                session_id,
                tree,
                message,
                channel,
                timeout_ms,
                ..Default::default()
            });
        }
        Request::SignWithCounterparty(CounterpartySignRequest {
            session_id,
            tree,
            message,
            channel: Some(channel),
            timeout_ms,
            taproot: Some(Taproot::BIP86),
            counterparty_key: self.derive_counterparty_key(channel).serialize().to_vec().into(),
            counterparty_nonce: self.derive_counterparty_nonce(index).into(),
            nonce_id: self.options.reservations.map(|_| self.derive_nonce_id(index)),
            ..Default::default()
        })
    }

    pub(crate) fn build_reservation(&self, index: usize) -> Request {
        let channel = self
            .sessions
            .get(index)
            .map_or(index as u32 % self.options.channels, |session| session.channel);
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

    /// The simulated counterparty never signs, so its points need no discrete logarithms.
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
