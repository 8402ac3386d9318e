//! `nestsig session`.

use super::CommonArguments;

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Print the recorded outcome of a session. `sign --recorded-only` also verifies it.
    Get(Arguments),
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
    let (Command::Get(arguments) | Command::Erase(arguments)) = &command;
    let Arguments { common, session_id } = arguments;
    common.run_with_client(async |client| match command {
        Command::Get(_) => common.print_fields(client.get_session(session_id).await?),
        Command::Erase(_) => common.print_fields(client.erase_session(session_id).await?),
    })
}
