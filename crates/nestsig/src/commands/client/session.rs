//! `nestsig session`.

use super::{CommonArguments, history};

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Print the recorded outcome of a session. `sign --recorded-only` also verifies it.
    Get(Arguments),
    /// Print the recorded sessions of a tree, oldest first: time, channel, outcome, duration, message ID, client and ID.
    ///
    /// It exits with 1 if it has skipped a damaged or withheld record. With --json, the fields are those
    /// of `SessionDetails` in coordinator.proto.
    List(history::ListArguments),
    /// Print how long a recorded session took, its attempts, and the node that it waited for longest.
    Explain(Arguments),
    /// Replace the result of a session with a tombstone. Its ID is never signed again.
    Erase(Arguments),
}

#[derive(clap::Args)]
pub(crate) struct Arguments {
    #[command(flatten)]
    common: CommonArguments,
    /// The session's ID.
    session_id: String,
}

pub(super) fn run(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Get(Arguments { common, session_id }) => common.run_with_client(async |client| {
            common.print_fields(client.get_session(&session_id).await?)
        }),
        Command::List(arguments) => history::list_sessions(arguments),
        Command::Explain(Arguments { common, session_id }) => {
            common.run_with_client(async |client| {
                history::explain_session(&common, &client, &session_id).await
            })
        }
        Command::Erase(Arguments { common, session_id }) => {
            common.run_with_client(async |client| {
                common.print_fields(client.erase_session(&session_id).await?)
            })
        }
    }
}
