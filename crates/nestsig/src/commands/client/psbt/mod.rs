//! `nestsig psbt`.

mod encoding;
mod inputs;
mod musig;
mod pacing;
mod policy_data;
mod signing;

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use bitcoin::base64::prelude::{BASE64_STANDARD, Engine};
use bitcoin::{TapSighashType, consensus};
use nestsig_client::Client;
use nestsig_config::files;
use serde_json::json;

use self::encoding::VersionedPsbt;
use self::inputs::list_spent_outputs;
use self::signing::sign_inputs;
use super::{CommonArguments, print_line};

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Sign every input of a PSBT that a tree can spend by its Taproot key path, alone or in a 2-of-2 musig().
    ///
    /// An input is the tree's if it has the tree key, or the key of the channel at the end of a derivation path.
    /// Each input that has such a key in a form that cannot be signed, such as a script path, is named. After a
    /// rate limit or an overload, the command continues in smaller rounds, until five in a row sign nothing.
    ///
    /// It prints the PSBT in base64 and in the same version, and nothing if a session fails or no input is the
    /// tree's. `--json` prints `psbt`, `signed_inputs` (`index`, `channel`, `session_id`), `incomplete_inputs`
    /// (`index`, `channel`, `nonce_id`), and `transaction` once every input is final.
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
    /// For each musig() input without a complete signature, release the tree's nonce and use a new one.
    #[arg(long)]
    replace_nonces: bool,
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
    let sign_and_write = async |client: &Client, unwritten_nonce_ids: &mut Vec<String>| {
        let psbt = &mut document.psbt;
        let report =
            sign_inputs(client, &arguments, psbt, &spent_outputs, unwritten_nonce_ids).await?;
        let bytes = document.serialize()?;
        if let Some(path) = output {
            check_output(path)?;
            files::replace_public_file(path, &bytes)?;
            unwritten_nonce_ids.clear();
        }
        let (psbt, text) = (document.psbt, BASE64_STANDARD.encode(bytes));
        if common.json {
            let transaction = (psbt.inputs.iter().all(inputs::is_final))
                .then(|| consensus::encode::serialize_hex(&psbt.extract_tx_unchecked_fee_rate()));
            print_line(json!({
                "psbt": text,
                "signed_inputs": report.signed_inputs,
                "incomplete_inputs": report.incomplete_inputs,
                "transaction": transaction,
            }))?;
        } else if output.is_none() {
            print_line(text)?;
        }
        anyhow::Ok(())
    };
    common.run_with_timeout(arguments.timeout_ms, async |client| {
        let mut unwritten_nonce_ids = Vec::new();
        let result = sign_and_write(&client, &mut unwritten_nonce_ids).await;
        if result.is_err() {
            musig::release_nonces(&client, unwritten_nonce_ids).await;
        }
        result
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
