//! The `nestsig-signer` binary: signers and witnesses, without the other roles and the tools.

use std::process::ExitCode;

use clap::Parser;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// The signer and the witness of nestsig.
#[derive(Parser)]
#[command(name = "nestsig-signer", version = nestsig_host::VERSION)]
struct Cli {
    #[command(subcommand)]
    command: nestsig_signer::Command,
}

fn main() -> ExitCode {
    nestsig_host::process::report_result(Cli::parse().command.run())
}
