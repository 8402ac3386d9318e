//! The commands that act as a client of a running cluster.

mod bench;
mod history;
mod key;
mod message;
mod nonce;
mod pin;
mod psbt;
mod session;
mod sign;
mod status;
mod verify;

use std::path::PathBuf;

use anyhow::Result;
use futures::future::select_ok;
use nestsig_client::{Client, ClientOptions, ClusterFile, parse_target};
use nestsig_runtime::process::build_runtime;
use serde_json::{Value, json};

use crate::commands::{print_line, print_warning};

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Pin a tree's keys in a cluster file, so that clients need not trust the coordinator.
    Pin(pin::Arguments),
    /// Print a public key of a tree. A pinned tree's keys are derived offline.
    Key(key::Arguments),
    /// Sign a message, and verify the signature.
    Sign(Box<sign::Arguments>),
    /// Sign Bitcoin transactions.
    #[command(subcommand)]
    Psbt(psbt::Command),
    /// Verify a BIP-340 signature offline.
    Verify(verify::Arguments),
    /// List, read, explain or erase recorded sessions.
    #[command(subcommand)]
    Session(session::Command),
    /// Manage the nonces reserved for counterparty sessions.
    #[command(subcommand)]
    Nonce(nonce::Command),
    /// Show the health and latency of each node.
    ///
    /// A node has the worst values that any replica of its parent sees. It is `degraded` if it lacks a replica, and
    /// `down` without any. Levels below the top come from the metrics URLs in the cluster file's `processes`.
    Status(status::Arguments),
    /// Send open-loop load, verify every signature, and report latency and cost.
    ///
    /// Arrivals are Poisson, and latency counts from the intended send time. libsecp256k1 verifies the signatures
    /// after the run, and until then a session takes about 160 bytes. The exit status is 1 if one is invalid.
    ///
    /// With `--json`, `sent` is the sum of `signed`, `failed`, `rejected`, `unknown` and `invalid`, and `late`
    /// counts the signed sessions that exceeded their timeout. In `p50_ms`, `p90_ms`, `p99_ms`, `p999_ms` and
    /// `max_ms`, a session that was not signed in time counts as the largest double. `signed_latency` covers only
    /// the signed ones, and `seconds` repeats all this for each second from `start_unix_ms`. `errors` has each
    /// code's count and first instance, and `failed_reservations` counts the nonces that could not be reserved.
    /// `attempts_per_session` leaves out rejected sessions.
    ///
    /// `cpu_ms_per_session` and `roles` cover the local `processes` of the cluster file. `peer_cpu_ms_per_session`
    /// and `loaded_peer_cpu_ms_per_session` time a flat libsecp256k1 MuSig2 session on the idle and the loaded
    /// machine, and `peer_cpu_ratio` divides the first by `cpu_ms_per_session`.
    ///
    /// A line of `--history` has `session_id`, `tree`, `channel`, `message`, `start_ms`, `latency_ms`, `outcome`,
    /// and the result's fields or `error_code` and `culprits`.
    ///
    /// SIGINT, SIGTERM or SIGHUP ends a run early: it releases its reservations, reports what it sent, and exits
    /// with 1. A run with reservations first names a file in `TMPDIR` with their IDs. If that file remains, run
    /// `xargs nestsig nonce release < FILE`. The IDs that the run did not reach answer `not_found`.
    Bench(bench::Arguments),
}

pub(crate) fn run(command: Command) -> Result<()> {
    match command {
        Command::Pin(arguments) => pin::run(arguments),
        Command::Key(arguments) => key::run(arguments),
        Command::Sign(arguments) => sign::run(*arguments),
        Command::Psbt(command) => psbt::run(command),
        Command::Verify(arguments) => verify::run(arguments),
        Command::Session(command) => session::run(command),
        Command::Nonce(command) => nonce::run(command),
        Command::Status(arguments) => status::run(arguments),
        Command::Bench(arguments) => bench::run(arguments),
    }
}

/// The ID of the session that an error belongs to. The caller may not know a generated one.
#[derive(Debug)]
struct SessionContext(String);

impl std::fmt::Display for SessionContext {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "session {:?}", self.0)
    }
}

#[derive(clap::Args)]
struct CommonArguments {
    /// The cluster file, with the coordinators' URLs and the client's certificate.
    #[arg(long, value_name = "FILE", env = "NESTSIG_CLUSTER")]
    cluster: PathBuf,
    /// Print JSON.
    #[arg(long)]
    json: bool,
}

impl CommonArguments {
    /// Runs `action`, whose calls wait for a coordinator within their timeouts.
    fn run_with_client(&self, action: impl AsyncFnOnce(Client) -> Result<()>) -> Result<()> {
        self.run_with_timeout(None, action)
    }

    /// Like [`Self::run_with_client`]. An explicit `timeout_ms` also includes the name lookup.
    fn run_with_timeout(
        &self,
        timeout_ms: Option<u32>,
        action: impl AsyncFnOnce(Client) -> Result<()>,
    ) -> Result<()> {
        self.run_with_options(
            ClientOptions { timeout_ms, waits_for_connection: false, ..ClientOptions::default() },
            action,
        )
    }

    fn run_with_options(
        &self,
        options: ClientOptions,
        action: impl AsyncFnOnce(Client) -> Result<()>,
    ) -> Result<()> {
        let cluster = ClusterFile::load(&self.cluster)?;
        let runtime = build_runtime(tokio::runtime::Builder::new_current_thread().enable_all())?;
        self.print_api_error(runtime.block_on(async {
            let client = Client::connect_with_options(&cluster, &options).await?;
            client.list_expiry_warnings().iter().for_each(print_warning);
            if options.timeout_ms.is_none() && !options.waits_for_connection {
                wait_for_name_lookup(&cluster).await;
            }
            action(client).await
        }))
    }

    /// With `--json`, an API error is also printed in its JSON form, with its session's ID.
    fn print_api_error(&self, result: Result<()>) -> Result<()> {
        if self.json
            && let Err(error) = &result
            && let Some(api_error) = error.downcast_ref::<nestsig_client::Error>()
        {
            let mut fields = json!({ "error": api_error });
            if let Some(SessionContext(session_id)) = error.downcast_ref() {
                fields["session_id"] = json!(session_id);
            }
            print_line(fields)?;
        }
        result
    }

    /// Prints a flat struct as one JSON line, or with one field per line.
    fn print_fields(&self, fields: impl serde::Serialize) -> Result<()> {
        let value = serde_json::to_value(fields)?;
        let (false, Value::Object(fields)) = (self.json, &value) else { return print_line(value) };
        let width = fields.keys().map(String::len).max().unwrap_or(0);
        fields.iter().try_for_each(|(name, value)| match value {
            Value::String(text) => print_line(format!("{name:width$}  {text}")),
            value => print_line(format!("{name:width$}  {value}")),
        })
    }
}

/// Waits until one coordinator's name is resolved, or every lookup has failed. A resolver whose first
/// server is down takes longer than the default timeout, in every new process. The client's
/// connections share these lookups, and its calls report their errors.
async fn wait_for_name_lookup(cluster: &ClusterFile) {
    let targets = cluster.coordinators.iter().flat_map(|urls| parse_target(&urls.grpc_url));
    let lookups = targets.map(|target| Box::pin(async move { target.resolve_address().await }));
    let _ = select_ok(lookups).await;
}

fn warn_unless_pinned(client: &Client, tree: &str) {
    if !client.is_pinned(tree) {
        print_warning(format!(
            "tree {tree:?} is not pinned, so its keys are omitted; see `nestsig pin`"
        ));
    }
}
