//! The `nestsig-approver` binary.

use std::io::Write;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use clap::Parser;
use nestsig_approver::{Approver, Config, Policy, bind_server, create_state, read_usage};
use nestsig_host::process::{count_cores, report_result, run_process};
use nestsig_runtime::process::{SignalRequest, Signals};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Approves a signer's wallet spends and channel updates within its owner's limits.
#[derive(Parser)]
#[command(name = "nestsig-approver", version = nestsig_host::VERSION)]
enum Command {
    /// Creates the state file. It never replaces one.
    Init(Arguments),
    /// Validates the configuration and the lists that it names.
    Check(Arguments),
    /// Serves the signer's replicas. SIGHUP reloads the rules.
    Run(Arguments),
    /// Prints what counts towards each limit, as JSON. The approver may be running.
    Status(Arguments),
}

#[derive(clap::Args)]
struct Arguments {
    /// The TOML configuration, beside the approver's ca.crt, tls.crt and tls.key.
    #[arg(long = "config", value_name = "FILE")]
    config_path: PathBuf,
}

fn print_line(line: impl std::fmt::Display) -> Result<()> {
    Ok(writeln!(std::io::stdout(), "{line}")?)
}

async fn serve_signers(Arguments { config_path }: Arguments, mut signals: Signals) -> Result<()> {
    let config = Config::load(&config_path)?;
    let approver = Approver::open(&config)?;
    let (address, server) = bind_server(&config, approver.clone())?;
    print_line(format_args!("listening on {address}"))?;
    let handle_signals = async {
        while matches!(signals.receive_request().await, SignalRequest::Reload) {
            let path = config_path.clone();
            match tokio::task::spawn_blocking(move || Policy::load(&Config::load(&path)?)).await? {
                Ok(policy) => {
                    approver.set_policy(policy);
                    tracing::info!("reloaded the rules");
                }
                Err(error) => tracing::error!("the previous rules stay in force: {error:#}"),
            }
        }
        Ok(())
    };
    tokio::select! {
        result = tokio::spawn(server) => Ok(result??),
        result = handle_signals => result,
    }
}

fn run_command(command: Command) -> Result<()> {
    match command {
        Command::Init(arguments) => create_state(&Config::load(&arguments.config_path)?.state_file),
        Command::Check(arguments) => {
            let policy = Policy::load(&Config::load(&arguments.config_path)?)?;
            print_line(format_args!("valid: {policy}"))
        }
        Command::Run(arguments) => {
            run_process(count_cores(), async |signals| serve_signers(arguments, signals).await)
        }
        Command::Status(arguments) => {
            let usage = read_usage(&Config::load(&arguments.config_path)?.state_file)?;
            print_line(serde_json::to_string(&usage)?)
        }
    }
}

fn main() -> ExitCode {
    report_result(run_command(Command::parse()))
}
