//! `nestsig psbt`.

mod encoding;
mod inputs;
mod pacing;
mod policy_data;

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use bitcoin::base64::prelude::{BASE64_STANDARD, Engine};
use bitcoin::hashes::Hash;
use bitcoin::sighash::{Prevouts, SighashCache};
use bitcoin::{
    Psbt, TapSighash, TapSighashType, TxOut, Witness, consensus, psbt, secp256k1, taproot,
};
use nestsig_client::{Client, SignRequest, TreePins};
use nestsig_config::files;
use serde_json::json;

use self::encoding::{VersionedPsbt, restrict_modifications};
use self::inputs::{OwnInput, find_own_inputs, list_spent_outputs};
use self::policy_data::PolicyData;
use super::{CommonArguments, print_line};

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Sign every input of a PSBT that a tree can spend by its Taproot key path.
    Sign(Arguments),
}

#[derive(clap::Args)]
pub(crate) struct Arguments {
    #[command(flatten)]
    common: CommonArguments,
    /// The tree's name.
    #[arg(long, value_name = "NAME")]
    tree: String,
    /// The PSBT, of version 0 or 2, in base64, hex or binary, or `-` for standard input.
    file: PathBuf,
    /// Write the signed PSBT to this file, in binary, instead of printing it in base64. An existing file must be a PSBT.
    #[arg(long, value_name = "FILE")]
    output: Option<PathBuf>,
    /// Also try this channel's key for inputs that have no derivation path. Repeatable.
    #[arg(long = "channel", value_name = "INDEX", value_delimiter = ',')]
    channels: Vec<u32>,
    /// Turn the signatures into final witnesses.
    #[arg(long)]
    finalize: bool,
    /// Allow this sighash type, such as SIGHASH_SINGLE, which does not cover the whole transaction.
    #[arg(long, value_name = "TYPE")]
    allow_sighash: Option<TapSighashType>,
    /// Put this text before the generated session IDs, for a client with an `id_prefix`.
    #[arg(long, value_name = "TEXT", default_value = "")]
    id_prefix: String,
    /// The timeout of each input's session [default: 2000]
    #[arg(long, value_name = "MS")]
    timeout_ms: Option<u32>,
}

impl Arguments {
    fn generate_id(&self) -> String {
        self.id_prefix.clone() + &nestsig_client::generate_id()
    }
}

pub(super) fn run(Command::Sign(arguments): Command) -> Result<()> {
    let Arguments { common, file, output, .. } = &arguments;
    let mut document = VersionedPsbt::read(file)
        .with_context(|| format!("cannot read the PSBT {}", file.display()))?;
    let spent_outputs = list_spent_outputs(&document.psbt)?;
    output.as_deref().map(check_output).transpose()?;
    common.run_with_timeout(arguments.timeout_ms, async |client| {
        let signed_inputs =
            sign_inputs(&client, &arguments, &mut document.psbt, &spent_outputs).await?;
        let bytes = document.serialize()?;
        if let Some(path) = output {
            check_output(path)?;
            files::replace_public_file(path, &bytes)?;
        }
        let (psbt, text) = (document.psbt, BASE64_STANDARD.encode(bytes));
        if common.json {
            let transaction = (psbt.inputs.iter().all(inputs::is_final))
                .then(|| consensus::encode::serialize_hex(&psbt.extract_tx_unchecked_fee_rate()));
            print_line(
                json!({ "psbt": text, "signed_inputs": signed_inputs, "transaction": transaction }),
            )?;
        } else if output.is_none() {
            print_line(text)?;
        }
        Ok(())
    })
}

/// Accepts the magic bytes of BIP-174 in binary, base64 and hex.
fn check_output(path: &Path) -> nestsig_config::Result<()> {
    files::check_output(path, "a PSBT", |header| {
        let header =
            header.strip_prefix("\u{feff}".as_bytes()).unwrap_or(header).trim_ascii_start();
        let prefixes: [&[u8]; _] = [b"psbt\xff", b"cHNidP", b"70736274ff", b"70736274FF"];
        prefixes.iter().any(|prefix| header.starts_with(prefix))
    })
}

/// Adds the signatures to `psbt`, and describes each of their sessions.
async fn sign_inputs(
    client: &Client,
    arguments: &Arguments,
    psbt: &mut Psbt,
    spent_outputs: &[TxOut],
) -> Result<Vec<serde_json::Value>> {
    let Arguments { tree, channels, .. } = arguments;
    let no_pins = TreePins::default();
    let pins = client.get_pins().unwrap_or(&no_pins);
    let own_inputs = find_own_inputs(pins, tree, channels, psbt, spent_outputs)?;
    if own_inputs.is_empty() {
        let cause = describe_unusable_inputs(psbt, channels);
        bail!("tree {tree:?} can spend none of the inputs that are not final; {cause}");
    }
    let mut requests = build_requests(arguments, psbt, spent_outputs, &own_inputs)?;
    let sessions = pacing::run_sessions(client, &mut requests, || arguments.generate_id()).await?;

    let mut descriptions = Vec::new();
    for ((own_input, (_, request)), session) in own_inputs.into_iter().zip(requests).zip(sessions) {
        let (OwnInput { index, channel, sighash_type, .. }, session_id) =
            (own_input, request.session_id);
        restrict_modifications(psbt, sighash_type);
        let signature = secp256k1::schnorr::Signature::from_slice(session.signature())?;
        add_signature(
            &mut psbt.inputs[index],
            taproot::Signature { signature, sighash_type },
            arguments.finalize,
        );
        descriptions.push(json!({ "index": index, "channel": channel, "session_id": session_id }));
    }
    Ok(descriptions)
}

fn describe_unusable_inputs(psbt: &Psbt, channels: &[u32]) -> String {
    let has_scripts =
        |input: &psbt::Input| !inputs::is_final(input) && !input.tap_scripts.is_empty();
    let mut cause = match (inputs::find_musig_input(psbt), channels) {
        (Some(index), _) => {
            format!("input {index} has a musig() key (BIP-373), which is not supported")
        }
        (None, []) => {
            "an input needs a derivation path that ends in its channel, or --channel".into()
        }
        (None, _) => format!(
            "no Taproot internal key is that of the tree, of the channels {channels:?} or of a derivation \
             path's channel. musig() keys and XPUB/0/i are not supported"
        ),
    };
    if psbt.inputs.iter().any(has_scripts) {
        cause += ". Script paths are not supported";
    }
    cause
}

fn build_requests(
    arguments: &Arguments,
    psbt: &Psbt,
    spent_outputs: &[TxOut],
    own_inputs: &[OwnInput],
) -> Result<Vec<(usize, SignRequest)>> {
    let policy_data = PolicyData::new(&psbt.unsigned_tx, spent_outputs)?;
    let (mut cache, prevouts) =
        (SighashCache::new(&psbt.unsigned_tx), Prevouts::All(spent_outputs));
    let requests =
        own_inputs.iter().map(|&OwnInput { index, channel, sighash_type, ref taproot }| {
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
            Ok((
                index,
                SignRequest {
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
                },
            ))
        });
    requests.collect()
}

fn add_signature(input: &mut psbt::Input, signature: taproot::Signature, finalize: bool) {
    input.tap_key_sig = Some(signature);
    if finalize {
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
