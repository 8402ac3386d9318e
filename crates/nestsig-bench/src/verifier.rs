//! Verifies every answer with libsecp256k1. Keys are derived here, with none of the service's code.

use std::collections::HashMap;

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use hmac::{Hmac, KeyInit, Mac};
use nestsig_client::{Client, ErrorCode, FundingKey, TreePins};
use rayon::prelude::*;
use secp256k1::musig::{AggregatedNonce, PartialSignature, PublicNonce, Session};
use secp256k1::{PublicKey, Scalar, schnorr};
use sha2::{Digest, Sha256, Sha512};

use crate::SETUP_CONCURRENCY;
use crate::counterparty::aggregate_funding_keys;
use crate::progress::create_progress_bar;
use crate::recorder::{Answer, Recorder};
use crate::workload::Workload;

/// The final outcome of a session.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize)]
#[serde(rename_all = "lowercase")]
pub(crate) enum Outcome {
    Signed,
    Failed,
    Rejected,
    Unknown,
    /// The service reported a success that does not verify.
    Invalid,
}

/// The key of each channel: its funding key in counterparty sessions, else its signing key.
pub(crate) type ChannelKeys = HashMap<u32, PublicKey>;

/// Runs before the load, so that verification works even if the cluster does not survive it.
pub(crate) async fn fetch_channel_keys(
    workload: &Workload,
    client: &Client,
    pins: Option<&TreePins>,
) -> Result<ChannelKeys> {
    if workload.options.has_counterparty() {
        let parse_key =
            |channel, key: FundingKey| Ok((channel, PublicKey::from_slice(&key.funding_key)?));
        let channels = workload.list_channels();
        if let Some(pins) = pins {
            let derive_key = |channel| {
                parse_key(channel, pins.derive_funding_key(workload.get_tree(channel), channel)?)
            };
            return channels.into_par_iter().map(derive_key).collect();
        }
        let keys = stream::iter(channels).map(async |channel| {
            parse_key(channel, client.get_funding_key(workload.get_tree(channel), channel).await?)
        });
        return keys.buffered(SETUP_CONCURRENCY).try_collect().await;
    }
    let tree_keys = stream::iter(&workload.options.trees).map(async |tree| {
        let key = match pins {
            Some(pins) => pins.derive_key(tree, None, None)?,
            None => client.get_key(tree, None, None).await?,
        };
        anyhow::Ok(PublicKey::from_slice(&key.plain_public_key)?)
    });
    let tree_keys: Vec<_> = tree_keys.buffered(SETUP_CONCURRENCY).try_collect().await?;
    let keys = workload.list_channels().into_par_iter().map(|channel| {
        Ok((channel, derive_child_key(tree_keys[workload.get_tree_index(channel)], channel)?))
    });
    keys.collect()
}

/// Returns the outcome of each session, in order.
pub(crate) fn verify_sessions(
    workload: &Workload,
    keys: &ChannelKeys,
    recorder: &Recorder,
) -> Vec<Outcome> {
    const PROGRESS_STEP: usize = 1_000;
    let progress = create_progress_bar("verifying", workload.sessions.len());
    let outcomes = (0..workload.sessions.len()).into_par_iter().map(|index| {
        if (index + 1) % PROGRESS_STEP == 0 {
            progress.inc(PROGRESS_STEP as u64);
        }
        match &recorder.wait_for_session(index).answer {
            Answer::Error { code: ErrorCode::OutcomeUnknown, .. } => Outcome::Unknown,
            Answer::Error { code, .. } if code.is_rejection() => Outcome::Rejected,
            Answer::Error { .. } => Outcome::Failed,
            _ if verify_answer(workload, keys, recorder, index).unwrap_or(false) => Outcome::Signed,
            _ => Outcome::Invalid,
        }
    });
    outcomes.collect()
}

fn verify_answer(
    workload: &Workload,
    keys: &ChannelKeys,
    recorder: &Recorder,
    index: usize,
) -> Result<bool> {
    let channel = workload.sessions[index].channel;
    let key = *keys.get(&channel).context("the channel has no key")?;
    let message = workload.derive_message(index);
    let aggregate_keys = || {
        aggregate_funding_keys([key, workload.derive_counterparty_keypair(channel).public_key()])
    };
    let is_partial = workload.options.has_counterparty() && !workload.is_completion(index);
    match (&recorder.wait_for_session(index).answer, is_partial) {
        (Answer::Signature { public_key, signature }, false) => {
            let key = if workload.is_completion(index) {
                aggregate_keys()?.agg_pk()
            } else {
                key.x_only_public_key().0
            };
            schnorr::verify(&schnorr::Signature::from_byte_array(*signature), &message, &key)?;
            Ok(*public_key == key.to_byte_array())
        }
        (Answer::Partial { public_key, partial_signature, public_nonce }, true) => {
            // A reservation may be recorded although its call got no answer.
            let has_expected_nonce = workload.options.reservations.is_none()
                || recorder
                    .wait_for_reservation(index)
                    .is_none_or(|nonce| *nonce == **public_nonce);
            let cache = aggregate_keys()?;
            let nonce = PublicNonce::from_byte_array(public_nonce)?;
            let counterparty_nonce =
                PublicNonce::from_byte_array(&workload.derive_counterparty_nonce(index))?;
            let session = Session::new(
                &cache,
                AggregatedNonce::new(&[&nonce, &counterparty_nonce]),
                &message,
            );
            let partial_signature = PartialSignature::from_byte_array(partial_signature)?;
            Ok(has_expected_nonce
                && *public_key == cache.agg_pk().to_byte_array()
                && session.partial_verify(&cache, &partial_signature, &nonce, key))
        }
        _ => Ok(false),
    }
}

/// BIP-32 `CKDpub`, with the chain code that BIP-328 fixes for aggregate keys.
fn derive_child_key(parent: PublicKey, index: u32) -> Result<PublicKey> {
    let mac = Hmac::<Sha512>::new_from_slice(&Sha256::digest("MuSig2MuSig2MuSig2"))?;
    let output = mac.chain_update(parent.serialize()).chain_update(index.to_be_bytes()).finalize();
    let tweak = Scalar::from_be_bytes(output.into_bytes()[..32].try_into()?)?;
    Ok(parent.add_exp_tweak(&tweak)?)
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use nestsig_client::Response;
    use secp256k1::Keypair;

    use super::*;
    use crate::workload::tests::generate_workload;

    #[test]
    fn a_signature_for_another_message_or_key_is_invalid() {
        let mut workload = generate_workload("--rate 100 --channels 1");
        workload.sessions.truncate(4);
        let [keypair, other_keypair] =
            ["01", "02"].map(|byte| byte.repeat(32).parse::<Keypair>().unwrap());
        let sign_message = |keypair: &Keypair, index| {
            let signature = schnorr::sign_no_aux_rand(&workload.derive_message(index), keypair);
            nestsig_client::Session {
                signature: Some(signature.to_byte_array().to_vec().into()),
                public_key: keypair.x_only_public_key().0.to_byte_array().to_vec().into(),
                ..Default::default()
            }
        };
        let recorder = Recorder::new(&workload);
        let sessions = [
            sign_message(&keypair, 0),
            sign_message(&keypair, 0),
            sign_message(&other_keypair, 2),
            Default::default(),
        ];
        for (index, session) in sessions.into_iter().enumerate() {
            recorder.record_session(index, Duration::ZERO, Ok(Response::Session(session)));
        }
        let outcomes = verify_sessions(&workload, &[(0, keypair.public_key())].into(), &recorder);
        assert_eq!(
            outcomes,
            [Outcome::Signed, Outcome::Invalid, Outcome::Invalid, Outcome::Invalid]
        );
    }

    #[test]
    fn a_partial_signature_is_invalid_only_if_its_reservation_had_another_nonce() {
        let mut workload =
            generate_workload("--rate 100 --channels 1 --counterparty --reservations 1");
        workload.sessions.truncate(3);
        let keypair: Keypair = "01".repeat(32).parse().unwrap();
        let counterparty_key = workload.derive_counterparty_keypair(0).public_key();
        let cache = aggregate_funding_keys([keypair.public_key(), counterparty_key]).unwrap();
        let recorder = Recorder::new(&workload);
        for index in 0..3 {
            let message = workload.derive_message(index);
            let (secret_nonce, nonce) = cache.nonce_gen(0, &keypair, &message, None);
            let counterparty_nonce = workload.derive_counterparty_nonce(index);
            let nonces = [&nonce, &PublicNonce::from_byte_array(&counterparty_nonce).unwrap()];
            let signature = Session::new(&cache, AggregatedNonce::new(&nonces), &message)
                .partial_sign(secret_nonce, &keypair, &cache);
            let session = nestsig_client::Session {
                public_key: cache.agg_pk().to_byte_array().to_vec().into(),
                partial_signature: Some(signature.serialize().to_vec().into()),
                public_nonce: Some(nonce.serialize().to_vec().into()),
                ..Default::default()
            };
            recorder.record_session(index, Duration::ZERO, Ok(Response::Session(session)));
            let reserved_nonce = [Some(nonce.serialize()), None, Some(counterparty_nonce)][index];
            let reservation = reserved_nonce.map(|nonce| nestsig_client::Reservation {
                public_nonce: nonce.to_vec().into(),
                ..Default::default()
            });
            recorder.record_reservation(index, reservation.map(Response::Reservation));
        }
        let outcomes = verify_sessions(&workload, &[(0, keypair.public_key())].into(), &recorder);
        assert_eq!(outcomes, [Outcome::Signed, Outcome::Signed, Outcome::Invalid]);
    }
}
