//! `nestsig completions`.

use std::io::Write;

use clap::CommandFactory;

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// The shell that will load the script.
    shell: clap_complete::Shell,
}

pub(crate) fn run(arguments: Arguments) -> anyhow::Result<()> {
    // `generate` panics on a write error, such as a closed pipe, so it writes to memory.
    let mut script = Vec::new();
    clap_complete::generate(arguments.shell, &mut crate::Cli::command(), "nestsig", &mut script);
    Ok(std::io::stdout().write_all(&script)?)
}
