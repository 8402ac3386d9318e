//! Runs the calls for a PSBT's inputs, and adds their results to it.

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail, ensure};
use bitcoin::hashes::Hash;
use bitcoin::sighash::{Prevouts, SighashCache};
use bitcoin::{Psbt, TapSighash, TapSighashType, TxOut, Witness, psbt, secp256k1, taproot};
use nestsig_client::{Client, Request, SignRequest, TreePins};
use serde_json::{Value, json};

use super::encoding::restrict_modifications;
use super::inputs::{self, OwnInput, Selection};
use super::musig::{self, JointKey, Step};
use super::policy_data::PolicyData;
use super::{Arguments, pacing};
use crate::commands::print_warning;

#[derive(Default)]
pub(super) struct Report {
    /// One entry per session.
    pub(super) signed_inputs: Vec<Value>,
    /// One entry per `musig()` input that waits for the other participant.
    pub(super) incomplete_inputs: Vec<Value>,
}

/// An input of the tree during the command.
struct Task {
    own_input: OwnInput,
    message: [u8; 32],
    signature: Option<[u8; 64]>,
}

/// The calls that the inputs need.
#[derive(Default)]
struct Plan {
    /// Each session's request with its input's index, in ascending order.
    sessions: Vec<(usize, Request)>,
    /// The index of each input that needs a reserved nonce, in ascending order.
    reservations: Vec<usize>,
}

/// Adds signatures, and the nonces and partial signatures of BIP-373, to `psbt`. It adds the IDs of
/// its reservations to `new_nonce_ids`, also if it fails.
pub(super) async fn sign_inputs(
    client: &Client,
    arguments: &Arguments,
    psbt: &mut Psbt,
    spent_outputs: &[TxOut],
    new_nonce_ids: &mut Vec<String>,
) -> Result<Report> {
    let own_inputs = find_own_inputs(client, arguments, psbt, spent_outputs)?;
    let requests = build_requests(arguments, psbt, spent_outputs, &own_inputs)?;
    let mut tasks = BTreeMap::new();
    let (mut plan, mut replaced_nonce_ids) = (Plan::default(), Vec::new());
    for (own_input, request) in own_inputs.into_iter().zip(requests) {
        let (index, message) = (own_input.index, request.message[..].try_into()?);
        let mut task = Task { own_input, message, signature: None };
        let input = &mut psbt.inputs[index];
        match &task.own_input.joint_key {
            None => plan.sessions.push((index, Request::Sign(request))),
            Some(key) => {
                task.signature = find_valid_signature(input, &spent_outputs[index], &message);
                if task.signature.is_none() {
                    if arguments.replace_nonces
                        && !matches!(key.aggregate_signatures(input, &message), Ok(Some(_)))
                    {
                        replaced_nonce_ids.extend(key.remove_own_nonce(input));
                    }
                    let result = plan.add_joint_input(index, key, input, request);
                    result.with_context(|| format!("input {index}"))?;
                }
            }
        }
        tasks.insert(index, task);
    }
    plan.check_reservations(client, psbt, &tasks).await?;

    let mut report = Report::default();
    let sessions =
        pacing::run_sessions(client, &mut plan.sessions, || arguments.generate_id()).await?;
    for ((index, mut request), session) in plan.sessions.into_iter().zip(sessions) {
        let task = tasks.get_mut(&index).context("expected a task for each session")?;
        let (channel, session_id) = (task.own_input.channel, pacing::get_session_id(&mut request));
        report
            .signed_inputs
            .push(json!({ "index": index, "channel": channel, "session_id": session_id }));
        restrict_modifications(psbt, task.own_input.sighash_type);
        match &task.own_input.joint_key {
            Some(key) => key.add_session(&mut psbt.inputs[index], &session),
            None => task.signature = Some(session.signature().try_into()?),
        }
    }
    reserve_nonces(client, arguments, psbt, &tasks, &plan.reservations, new_nonce_ids).await?;
    musig::release_nonces(client, replaced_nonce_ids).await;

    for (index, Task { own_input, message, mut signature }) in tasks {
        let input = &mut psbt.inputs[index];
        if let (None, Some(key)) = (signature, &own_input.joint_key) {
            signature = key
                .aggregate_signatures(input, &message)
                .with_context(|| format!("input {index}"))?;
            if signature.is_none() {
                let (channel, nonce_id) = (own_input.channel, key.get_nonce_id(input));
                report
                    .incomplete_inputs
                    .push(json!({ "index": index, "channel": channel, "nonce_id": nonce_id }));
            }
        }
        if let Some(signature) = signature {
            let signature = secp256k1::schnorr::Signature::from_slice(&signature)?;
            let signature = taproot::Signature { signature, sighash_type: own_input.sighash_type };
            add_signature(input, signature, arguments.finalize);
        }
    }
    Ok(report)
}

/// Fails if there is no such input, and warns about each input in an unsupported form.
fn find_own_inputs(
    client: &Client,
    Arguments { tree, channels, .. }: &Arguments,
    psbt: &Psbt,
    spent_outputs: &[TxOut],
) -> Result<Vec<OwnInput>> {
    let no_pins = TreePins::default();
    let pins = client.get_pins().unwrap_or(&no_pins);
    let Selection { own_inputs, unsupported_inputs } =
        inputs::select_inputs(pins, tree, channels, psbt, spent_outputs)?;
    if own_inputs.is_empty() {
        let is_signed =
            |input: &psbt::Input| input.tap_key_sig.is_some() || inputs::is_final(input);
        let cause = match (unsupported_inputs.first(), &channels[..]) {
            (Some(error), _) => format!("{error:#}"),
            (None, _) if psbt.inputs.iter().all(is_signed) => {
                "each input already has its signature".into()
            }
            (None, []) => {
                "an input needs a derivation path that ends in its channel, or --channel".into()
            }
            (None, _) => format!(
                "no Taproot internal key or musig() participant is a key of the tree, of the \
                 channels {channels:?} or of a derivation path's channel"
            ),
        };
        bail!("tree {tree:?} can spend none of the inputs that are not final; {cause}");
    }
    unsupported_inputs.iter().for_each(|error| print_warning(format!("{error:#}")));
    Ok(own_inputs)
}

/// Returns the input's key path signature if it is valid. Whoever aggregates the partial signatures
/// may remove them.
fn find_valid_signature(
    input: &psbt::Input,
    spent_output: &TxOut,
    message: &[u8; 32],
) -> Option<[u8; 64]> {
    let signature = input.tap_key_sig?.signature.serialize();
    let output_key = inputs::get_output_key(spent_output).try_into().ok()?;
    nestsig_musig::verify_signature(output_key, message, &signature).ok().map(|()| signature)
}

impl Plan {
    fn add_joint_input(
        &mut self,
        index: usize,
        key: &JointKey,
        input: &psbt::Input,
        request: SignRequest,
    ) -> Result<()> {
        let nonce_id = match key.select_step(input, request.message[..].try_into()?)? {
            Step::None => return Ok(()),
            Step::ReserveNonce => {
                self.reservations.push(index);
                return Ok(());
            }
            Step::SignWithFreshNonce => None,
            Step::SignWithReservedNonce(nonce_id) => Some(nonce_id),
        };
        let request = key.build_request(input, request, nonce_id)?;
        self.sessions.push((index, Request::SignWithCounterparty(request)));
        Ok(())
    }

    /// Fails before any session if a reserved nonce cannot sign. A session whose nonce is consumed
    /// gets the recorded ID, so that the command can be repeated.
    async fn check_reservations(
        &mut self,
        client: &Client,
        psbt: &Psbt,
        tasks: &BTreeMap<usize, Task>,
    ) -> Result<()> {
        let sessions = self.sessions.iter_mut().filter_map(|(index, request)| match request {
            Request::SignWithCounterparty(request) => {
                let key = tasks[index].own_input.joint_key.as_ref()?;
                Some((request.nonce_id.clone()?, (*index, key, &mut request.session_id)))
            }
            _ => None,
        });
        let (nonce_ids, sessions): (Vec<_>, Vec<_>) = sessions.unzip();
        let statuses = client.get_nonces(nonce_ids.clone()).await;
        for ((nonce_id, (index, key, session_id)), status) in
            nonce_ids.iter().zip(sessions).zip(statuses)
        {
            let recorded_id = (status.map_err(Into::into))
                .and_then(|status| key.check_reservation(&psbt.inputs[index], status))
                .with_context(|| format!("input {index}: reserved nonce {nonce_id:?}"))?;
            if let Some(recorded_id) = recorded_id {
                *session_id = recorded_id;
            }
        }
        Ok(())
    }
}

/// Adds a reserved nonce to each input in `indexes`. Their IDs go to `nonce_ids` first.
async fn reserve_nonces(
    client: &Client,
    arguments: &Arguments,
    psbt: &mut Psbt,
    tasks: &BTreeMap<usize, Task>,
    indexes: &[usize],
    nonce_ids: &mut Vec<String>,
) -> Result<()> {
    let reservations = indexes.iter().filter_map(|index| {
        let OwnInput { channel, joint_key, .. } = &tasks[index].own_input;
        Some(((arguments.generate_id(), (*channel)?), (*index, joint_key.as_ref()?)))
    });
    let (reservations, inputs): (Vec<_>, Vec<_>) = reservations.unzip();
    *nonce_ids = Vec::from_iter(reservations.iter().map(|(nonce_id, _)| nonce_id.clone()));
    let results = client.reserve_nonces(&arguments.tree, reservations).await;
    for (((index, key), nonce_id), result) in inputs.into_iter().zip(&*nonce_ids).zip(results) {
        let reservation =
            result.with_context(|| format!("input {index}: cannot reserve a nonce"))?;
        key.add_reservation(&mut psbt.inputs[index], nonce_id, &reservation.public_nonce);
    }
    Ok(())
}

fn build_requests(
    arguments: &Arguments,
    psbt: &Psbt,
    spent_outputs: &[TxOut],
    own_inputs: &[OwnInput],
) -> Result<Vec<SignRequest>> {
    let policy_data = PolicyData::new(&psbt.unsigned_tx, spent_outputs)?;
    let (mut cache, prevouts) =
        (SighashCache::new(&psbt.unsigned_tx), Prevouts::All(spent_outputs));
    let requests =
        own_inputs.iter().map(|&OwnInput { index, channel, sighash_type, ref taproot, .. }| {
            ensure!(
                matches!(sighash_type, TapSighashType::Default | TapSighashType::All)
                    || Some(sighash_type) == arguments.allow_sighash,
                "input {index} asks for {sighash_type}, which needs --allow-sighash"
            );
            let mut preimage = Vec::new();
            cache
                .taproot_encode_signing_data_to(
                    &mut preimage,
                    index,
                    &prevouts,
                    None,
                    None,
                    sighash_type,
                )
                .with_context(|| format!("input {index}"))?;
            Ok(SignRequest {
                session_id: arguments.generate_id(),
                tree: arguments.tree.clone(),
                message: TapSighash::hash(&preimage).to_byte_array().to_vec().into(),
                channel,
                taproot: Some(taproot.clone()),
                expected_public_key: Some(
                    inputs::get_output_key(&spent_outputs[index]).to_vec().into(),
                ),
                timeout_ms: arguments.timeout_ms,
                policy_data: policy_data.encode_for_input(&preimage),
            })
        });
    requests.collect()
}

fn add_signature(input: &mut psbt::Input, signature: taproot::Signature, finalize: bool) {
    input.tap_key_sig = Some(signature);
    if finalize {
        musig::fields::remove_fields(input);
        // BIP-174's finalizer removes all other fields.
        let psbt::Input { non_witness_utxo, witness_utxo, proprietary, unknown, .. } =
            std::mem::take(input);
        let final_script_witness = Some(Witness::p2tr_key_spend(&signature));
        *input = psbt::Input {
            non_witness_utxo,
            witness_utxo,
            final_script_witness,
            proprietary,
            unknown,
            ..Default::default()
        };
    }
}
