//! The `nestsig-approver` binary.

use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::{Arc, Weak, mpsc};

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
    // A load can take a minute, so it has a thread that the exit does not wait for.
    let (reload_sender, reload_requests) = mpsc::sync_channel(1);
    let reload_rules = move || {
        for approver in reload_requests {
            reload_policy(&approver, &config_path);
        }
    };
    std::thread::Builder::new().name("reload".into()).spawn(reload_rules)?;
    let handle_signals = async {
        while matches!(signals.receive_request().await, SignalRequest::Reload) {
            // If a request is waiting, its load will read the same files.
            drop(reload_sender.try_send(Arc::downgrade(&approver)));
        }
    };
    tokio::select! {
        result = tokio::spawn(server) => Ok(result??),
        () = handle_signals => Ok(()),
    }
}

/// Holds no strong reference during the load, so that the exit closes the state.
fn reload_policy(approver: &Weak<Approver>, config_path: &Path) {
    let Some(previous) = approver.upgrade().map(|approver| approver.get_policy()) else { return };
    match Config::load(config_path).and_then(|config| previous.reload(&config)) {
        Ok(policy) => {
            if let Some(approver) = approver.upgrade() {
                approver.set_policy(policy);
                tracing::info!("reloaded the rules");
            }
        }
        Err(error) => tracing::error!("the previous rules stay in force: {error:#}"),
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
