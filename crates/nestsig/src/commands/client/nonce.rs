//! `nestsig nonce`.

use std::collections::{BTreeSet, VecDeque};
use std::convert::Infallible;
use std::io::Write;
use std::time::Duration;

use anyhow::{Result, bail};
use clap::builder::{PossibleValuesParser, TypedValueParser};
use nestsig_client::{
    Client, ClientOptions, FinalScan, NonceFilter, NonceState, NonceStatus, NonceWatcher,
};
use serde_json::json;

use super::{CommonArguments, print_warning, warn_unless_pinned};

/// How often a watch checks whether it still has a reservation that can be lost.
const END_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// The reservations that one such check queries.
const END_CHECK_BATCH_SIZE: usize = 256;

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Reserve nonces for a channel. Repeating an ID returns the same nonce.
    #[command(mut_arg("nonce_ids", |argument| {
        argument.required(false).help("The reservations' IDs [default: a new UUIDv7]")
    }))]
    Reserve {
        #[command(flatten)]
        arguments: Arguments,
        /// The tree's name.
        #[arg(long, value_name = "NAME")]
        tree: String,
        /// The channel's index.
        #[arg(long, value_name = "INDEX")]
        channel: u32,
    },
    /// Print the state of reservations.
    Get(Arguments),
    /// Print the reservations that a tree holds, and their states.
    List(ListArguments),
    /// Discard reserved nonces.
    Release(Arguments),
    /// Wait until one of the reservations is lost, and print the lost ones. Fails once all are consumed or released.
    ///
    /// After the first loss it queries every ID once more. It warns about the reservations that are at risk,
    /// that are unknown, or that ended over a retention period ago.
    Watch {
        #[command(flatten)]
        arguments: Arguments,
        /// The tree's name.
        #[arg(long, value_name = "NAME")]
        tree: String,
    },
}

#[derive(clap::Args)]
pub(crate) struct Arguments {
    #[command(flatten)]
    common: CommonArguments,
    /// The reservations' IDs.
    #[arg(required = true, value_name = "NONCE_ID")]
    nonce_ids: Vec<String>,
}

#[derive(clap::Args)]
pub(crate) struct ListArguments {
    #[command(flatten)]
    common: CommonArguments,
    /// The tree's name.
    #[arg(long, value_name = "NAME")]
    tree: String,
    /// Print only these. `at_risk` ones have a silent or cordoned node as their only holder.
    #[arg(long, value_parser = PossibleValuesParser::new(NonceFilter::NAMES).try_map(|name| name.parse::<NonceFilter>()))]
    state: Option<NonceFilter>,
}

fn list_nonces(ListArguments { common, tree, state }: &ListArguments) -> Result<()> {
    common.run_with_client(async |client| {
        warn_unless_pinned(&client, tree);
        let mut page_token = None;
        loop {
            let page = client.list_nonces(tree, *state, page_token).await?;
            for (nonce_id, status) in page.nonces {
                let mut fields = json!(status);
                fields["nonce_id"] = json!(nonce_id);
                common.print_fields(fields)?;
            }
            page_token = page.next_page_token;
            if page_token.is_none() {
                return Ok(());
            }
        }
    })
}

pub(super) fn run(mut command: Command) -> Result<()> {
    if let Command::Reserve { arguments, .. } = &mut command
        && arguments.nonce_ids.is_empty()
    {
        let nonce_id = nestsig_client::generate_id();
        // A reservation outlives a command that is killed before its result.
        let _ = writeln!(std::io::stderr(), "reserving nonce {nonce_id}");
        arguments.nonce_ids.push(nonce_id);
    }
    let arguments = match &command {
        Command::List(arguments) => return list_nonces(arguments),
        Command::Reserve { arguments, .. }
        | Command::Get(arguments)
        | Command::Release(arguments)
        | Command::Watch { arguments, .. } => arguments,
    };
    let nonce_ids = arguments.nonce_ids.clone();
    // A watch has no timeout that would report a connection error.
    let waits_for_connection = matches!(command, Command::Watch { .. });
    let options = ClientOptions { waits_for_connection, ..ClientOptions::default() };
    arguments.common.run_with_options(options, async |client| match &command {
        Command::Reserve { tree, channel, .. } => {
            let reservations = nonce_ids.into_iter().map(|nonce_id| (nonce_id, *channel));
            arguments.print_results(client.reserve_nonces(tree, reservations.collect()).await)
        }
        Command::Get(_) => arguments.print_statuses(&client, client.get_nonces(nonce_ids).await),
        Command::List(_) => unreachable!("it has no nonce IDs, and is handled above"),
        Command::Release(_) => {
            arguments.print_statuses(&client, client.release_nonces(nonce_ids).await)
        }
        Command::Watch { tree, .. } => {
            let watcher = NonceWatcher::new(client.clone(), tree);
            nonce_ids.iter().for_each(|nonce_id| watcher.track_nonce(nonce_id));
            tokio::select! {
                lost_ids = watcher.wait_for_losses() => arguments.print_losses(lost_ids?)?,
                never = warn_about_risks(&watcher) => match never {},
                () = wait_until_ended(&client, &watcher, nonce_ids.into()) => {
                    bail!("every reservation was consumed or released, so none can be lost")
                }
            }
            let FinalScan { lost_ids, unknown_ids, ended_ids } = watcher.run_final_scan().await;
            arguments.print_losses(lost_ids)?;
            ended_ids.iter().for_each(|nonce_id| warn_about_ending(nonce_id));
            for nonce_id in unknown_ids {
                print_warning(format!("the state of reservation {nonce_id:?} is unknown"));
            }
            Ok(())
        }
    })
}

fn warn_about_ending(nonce_id: &str) {
    print_warning(format!("reservation {nonce_id:?} has ended, and retention has deleted it"));
}

/// Warns whenever a reservation comes to be at risk.
async fn warn_about_risks(watcher: &NonceWatcher) -> Infallible {
    let mut reported_ids = BTreeSet::new();
    loop {
        let at_risk_ids = BTreeSet::from_iter(watcher.list_at_risk_ids());
        for nonce_id in at_risk_ids.difference(&reported_ids) {
            print_warning(format!(
                "reservation {nonce_id:?} is at_risk: its only holder is silent or cordoned"
            ));
        }
        reported_ids = at_risk_ids;
        tokio::time::sleep(END_CHECK_INTERVAL).await;
    }
}

/// Waits until every reservation is consumed, released or deleted, which changes no nonce epoch.
async fn wait_until_ended(
    client: &Client,
    watcher: &NonceWatcher,
    mut nonce_ids: VecDeque<String>,
) {
    while !nonce_ids.is_empty() {
        let batch = Vec::from_iter(nonce_ids.drain(..nonce_ids.len().min(END_CHECK_BATCH_SIZE)));
        let unchecked_count = nonce_ids.len();
        for (result, nonce_id) in client.get_nonces(batch.clone()).await.into_iter().zip(batch) {
            match result.map(|status| status.state()) {
                Ok(NonceState::Consumed | NonceState::Released) => watcher.untrack_nonce(&nonce_id),
                Err(error) if error.code() == nestsig_client::ErrorCode::Expired => {
                    watcher.untrack_nonce(&nonce_id);
                    warn_about_ending(&nonce_id);
                }
                _ => nonce_ids.push_back(nonce_id),
            }
        }
        if nonce_ids.len() > unchecked_count {
            tokio::time::sleep(END_CHECK_INTERVAL).await;
        }
    }
}

impl Arguments {
    fn print_losses(&self, nonce_ids: Vec<String>) -> Result<()> {
        nonce_ids.iter().try_for_each(|nonce_id| {
            self.common.print_fields(json!({ "nonce_id": nonce_id, "state": "lost" }))
        })
    }

    fn print_statuses(
        &self,
        client: &Client,
        results: Vec<Result<NonceStatus, nestsig_client::Error>>,
    ) -> Result<()> {
        let trees = results.iter().flatten().filter_map(|status| status.tree.as_deref());
        BTreeSet::from_iter(trees).into_iter().for_each(|tree| warn_unless_pinned(client, tree));
        self.print_results(results)
    }

    fn print_results(
        &self,
        results: Vec<Result<impl serde::Serialize, nestsig_client::Error>>,
    ) -> Result<()> {
        for (nonce_id, result) in self.nonce_ids.iter().zip(&results) {
            let mut fields = match result {
                Ok(fields) => json!(fields),
                Err(error) if self.common.json => json!({ "error": error }),
                Err(error) => json!({ "error": error.to_string() }),
            };
            fields["nonce_id"] = json!(nonce_id);
            self.common.print_fields(fields)?;
        }
        let errors: Vec<_> = results.iter().filter_map(|result| result.as_ref().err()).collect();
        if let Some(first) = errors.first() {
            bail!("{} of {} calls failed, the first with {first}", errors.len(), results.len());
        }
        Ok(())
    }
}
