//! The ways to give a message and other bytes on the command line.

use std::path::PathBuf;

use anyhow::{Context, Result, anyhow};
use nestsig_client::Bytes;

#[derive(clap::Args)]
#[group(required = true, multiple = false)]
pub(super) struct MessageArguments {
    /// The message in hex. It is not hashed.
    #[arg(long, value_name = "HEX", value_parser = parse_hex)]
    message: Option<Bytes>,
    /// The message as UTF-8 text.
    #[arg(long, value_name = "TEXT")]
    message_text: Option<String>,
    /// A file whose bytes are the message.
    #[arg(long, value_name = "FILE")]
    message_file: Option<PathBuf>,
}

impl MessageArguments {
    pub(super) fn read_message(self) -> Result<Bytes> {
        match self.message_file {
            Some(path) => Ok(std::fs::read(&path)
                .with_context(|| format!("cannot read {}", path.display()))?
                .into()),
            None => Ok(self.message.or(self.message_text.map(Bytes::from)).unwrap_or_default()),
        }
    }
}

pub(super) fn parse_hex(text: &str) -> Result<Bytes> {
    Ok(hex::decode(text.trim())?.into())
}

pub(super) fn parse_hex_array<const N: usize>(text: &str) -> Result<[u8; N]> {
    let bytes = parse_hex(text)?;
    bytes[..].try_into().map_err(|_| anyhow!("expected {N} bytes, got {}", bytes.len()))
}
