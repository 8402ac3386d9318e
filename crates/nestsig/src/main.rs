//! The `nestsig` binary: the four roles of a cluster and the tools that set up, use and test one.

mod commands;

use std::process::ExitCode;

use clap::Parser;

/// glibc's allocator reads cold neighboring chunks to merge them; see `journal/cpu-per-session.md`.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A tree of cosigners that produces one BIP-340 signature.
#[derive(Parser)]
#[command(name = "nestsig", version = nestsig_host::VERSION)]
struct Cli {
    #[command(subcommand)]
    command: commands::Command,
}

/// Synchronous, because each command builds a runtime with the thread count that it needs.
fn main() -> ExitCode {
    nestsig_host::process::report_result(Cli::parse().command.run())
}
