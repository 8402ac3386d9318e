//! `nestsig verify`.

use super::message::{MessageArguments, parse_hex_array};

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// The 32-byte x-only public key.
    #[arg(long, value_name = "HEX", value_parser = parse_hex_array::<32>)]
    public_key: [u8; 32],
    /// The 64-byte signature.
    #[arg(long, value_name = "HEX", value_parser = parse_hex_array::<64>)]
    signature: [u8; 64],
    #[command(flatten)]
    message: MessageArguments,
}

pub(super) fn run(Arguments { public_key, signature, message }: Arguments) -> anyhow::Result<()> {
    nestsig_musig::verify_signature(&public_key, &message.read_message()?, &signature)?;
    super::print_line("valid")
}
