//! One module per command. Each has an `Arguments` type and a `run` function.

mod completions;

/// The top-level commands.
#[derive(clap::Subcommand)]
pub(crate) enum Command {
    // Roles.

    // Client calls.

    // Setup and operation.
    /// Print a completion script for a shell.
    Completions(completions::Arguments),
}

impl Command {
    pub(crate) fn run(self) -> anyhow::Result<()> {
        match self {
            // Roles.

            // Client calls.

            // Setup and operation.
            Self::Completions(arguments) => completions::run(arguments),
        }
    }
}
