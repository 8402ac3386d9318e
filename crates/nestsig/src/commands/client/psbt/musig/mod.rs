//! The tree as one participant of a 2-of-2 `musig()` (BIP-373), under a channel's funding key.
//!
//! The PSBT is the only state between the rounds. See `journal/psbt-musig.md`.
//!
//! | The input has | `psbt sign` adds |
//! |---|---|
//! | No nonce | A reserved nonce, and its ID in a proprietary field |
//! | Only the other nonce | A nonce and a partial signature |
//! | Both nonces | A partial signature. A repeat returns the same one. |
//! | Both partial signatures, now or before | The signature |
//!
//! `--replace-nonces` also removes the other nonce if that has signed. Unsupported are more than two participants,
//! `XPUB/i` as a participant, `musig()/i`, and `musig()` in a script or in `rawtr()`.

pub(super) mod fields;
mod key_path;

use anyhow::{Context, Result, bail, ensure};
use bitcoin::psbt::Input;
use nestsig_client::{
    Client, CounterpartySignRequest, NonceState, NonceStatus, Session, SignRequest,
};
use secp256k1::PublicKey;

use self::fields::{KeyAggregation, ParticipantFields};
use self::key_path::KeyPath;

const RESTART_HINT: &str = "--replace-nonces starts this input's rounds again";

/// An input of `tr(musig(FUNDING_KEY,OTHER))`, with or without a script tree.
pub(super) struct JointKey {
    key_path: KeyPath,
    counterparty_key: PublicKey,
    own_fields: ParticipantFields,
    counterparty_fields: ParticipantFields,
}

/// What the tree adds to an input next.
pub(super) enum Step {
    /// Round 1: the other participant's nonce is missing, so the tree must keep its own.
    ReserveNonce,
    /// Both rounds in one session, since the other participant's nonce is present.
    SignWithFreshNonce,
    /// Round 2, with the reservation of this ID.
    SignWithReservedNonce(String),
    /// The tree has added all that it can.
    None,
}

impl JointKey {
    /// Fails with the name of the form if the tree cannot sign for `aggregation` as `funding_key`.
    pub(super) fn new(
        KeyAggregation { aggregate_key, participant_keys }: &KeyAggregation,
        funding_key: PublicKey,
        input: &Input,
        output_key: &[u8],
    ) -> Result<Self> {
        let &[first_key, second_key] = participant_keys.as_slice() else {
            bail!(
                "a musig() of {} participants is not supported, only of 2",
                participant_keys.len()
            );
        };
        ensure!(
            first_key.serialize() < second_key.serialize(),
            "a musig() of unsorted or equal keys is not supported"
        );
        let Some(key_path) = KeyPath::new(participant_keys, input, output_key) else {
            bail!(describe_unsupported_position(&aggregate_key.serialize(), input, output_key));
        };
        let counterparty_key = if first_key == funding_key { second_key } else { first_key };
        let [own_fields, counterparty_fields] =
            [funding_key, counterparty_key].map(|key| key_path.get_fields(key));
        Ok(Self { key_path, counterparty_key, own_fields, counterparty_fields })
    }

    /// Removes the tree's nonce and all that depends on it, and returns the ID of its reservation.
    pub(super) fn remove_own_nonce(&self, input: &mut Input) -> Option<String> {
        let nonce_id = self.get_nonce_id(input);
        self.own_fields.remove_all(input);
        // A nonce that has signed must not sign again.
        if self.counterparty_fields.get_signature(input).is_some() {
            self.counterparty_fields.remove_all(input);
        }
        nonce_id
    }

    pub(super) fn get_nonce_id(&self, input: &Input) -> Option<String> {
        self.own_fields.get_nonce_id(input)
    }

    /// Fails if a partial signature in `input` is invalid for `message`.
    pub(super) fn select_step(&self, input: &Input, message: &[u8; 32]) -> Result<Step> {
        if self.aggregate_signatures(input, message)?.is_some()
            || self.own_fields.get_signature(input).is_some()
        {
            return Ok(Step::None);
        }
        Ok(match (self.own_fields.get_nonce(input), self.counterparty_fields.get_nonce(input)) {
            (None, None) => Step::ReserveNonce,
            (None, Some(_)) => Step::SignWithFreshNonce,
            (Some(_), None) => Step::None,
            (Some(_), Some(_)) => Step::SignWithReservedNonce(self.get_nonce_id(input).with_context(|| {
                format!(
                    "it has the tree's public nonce, but not the proprietary field with its ID; \
                     combine the PSBT with the output of round 1, or {RESTART_HINT}"
                )
            })?),
        })
    }

    /// Returns the counterparty session for the key and message of `request`.
    ///
    /// It never includes the other partial signature, so that a repeat is the same request whether
    /// or not that has arrived since.
    pub(super) fn build_request(
        &self,
        input: &Input,
        request: SignRequest,
        nonce_id: Option<String>,
    ) -> Result<CounterpartySignRequest> {
        let nonce =
            self.counterparty_fields.get_nonce(input).context("expected the other nonce")?;
        Ok(CounterpartySignRequest {
            session_id: request.session_id,
            tree: request.tree,
            message: request.message,
            channel: request.channel,
            taproot: request.taproot,
            expected_public_key: request.expected_public_key,
            timeout_ms: request.timeout_ms,
            policy_data: request.policy_data,
            counterparty_key: self.counterparty_key.serialize().to_vec().into(),
            counterparty_nonce: nonce.serialize().to_vec().into(),
            nonce_id,
            counterparty_partial_signature: None,
        })
    }

    /// Fails unless the reservation is the tree's nonce in `input` and may sign. Returns the ID of
    /// the session that has consumed it, whose result an interrupted command did not print.
    pub(super) fn check_reservation(
        &self,
        input: &Input,
        status: NonceStatus,
    ) -> Result<Option<String>> {
        let expected = self.own_fields.get_nonce(input).map(|nonce| nonce.serialize().to_vec());
        ensure!(
            expected.as_deref() == Some(&status.public_nonce),
            "it is not the tree's public nonce in the PSBT; {RESTART_HINT}"
        );
        match status.state() {
            NonceState::Lost => bail!("it is lost, as after a signer's restart; {RESTART_HINT}"),
            NonceState::Released => bail!("it was released; {RESTART_HINT}"),
            _ => Ok(status.session_id),
        }
    }

    pub(super) fn add_reservation(&self, input: &mut Input, nonce_id: &str, nonce: &[u8]) {
        self.own_fields.set_nonce(input, nonce);
        self.own_fields.set_nonce_id(input, nonce_id);
    }

    pub(super) fn add_session(&self, input: &mut Input, session: &Session) {
        self.own_fields.set_nonce(input, session.public_nonce());
        self.own_fields.set_signature(input, session.partial_signature());
    }

    /// Returns the BIP-340 signature once `input` has both partial signatures.
    pub(super) fn aggregate_signatures(
        &self,
        input: &Input,
        message: &[u8; 32],
    ) -> Result<Option<[u8; 64]>> {
        self.key_path
            .aggregate_signatures(input, message)
            .map_err(|error| anyhow::anyhow!("{error}; {RESTART_HINT}"))
    }
}

/// Releases reservations that no PSBT will use, and warns about each that remains.
pub(super) async fn release_nonces(client: &Client, nonce_ids: Vec<String>) {
    for (nonce_id, result) in nonce_ids.iter().zip(client.release_nonces(nonce_ids.clone()).await) {
        if let Err(error) = result
            && error.code() != nestsig_client::ErrorCode::NotFound
        {
            crate::commands::print_warning(format!(
                "cannot release the nonce {nonce_id:?}: {error}"
            ));
        }
    }
}

fn describe_unsupported_position(
    aggregate_key: &[u8; 33],
    input: &Input,
    output_key: &[u8],
) -> &'static str {
    let fingerprint = super::inputs::compute_fingerprint(aggregate_key);
    let mut origins = input.tap_key_origins.values().map(|(_, source)| source);
    let mut scripts = input.tap_scripts.values().map(|(script, _)| script.as_bytes());
    if aggregate_key[1..] == *output_key {
        "rawtr(musig()), an output key without a Taproot tweak, is not supported"
    } else if origins.any(|(origin, path)| *origin == fingerprint && !path.is_empty()) {
        "musig()/i, a key derived from the aggregate (BIP-328), is not supported; derive the other \
         participant's key instead"
    } else if scripts.any(|script| script.windows(32).any(|bytes| *bytes == aggregate_key[1..])) {
        "a musig() key in a script path is not supported"
    } else {
        "its musig() participants and PSBT_IN_TAP_MERKLE_ROOT do not give the key of its spent output"
    }
}
