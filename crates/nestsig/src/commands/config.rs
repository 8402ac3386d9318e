//! `nestsig config`.

use std::path::PathBuf;

use crate::commands::{print_line, print_warning};

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Validate a topology, or a role's configuration with its keys, certificate and enrollments.
    Check {
        /// The TOML files, or a client's cluster.json. No socket or record store is opened, so the node may be running.
        #[arg(value_name = "FILE", required = true)]
        paths: Vec<PathBuf>,
    },
}

pub(crate) fn run(Command::Check { paths }: Command) -> anyhow::Result<()> {
    for path in paths {
        let report = nestsig_ceremony::check_file(&path)?;
        report.warnings.iter().for_each(print_warning);
        print_line(format!("valid: {}", report.summary))?;
    }
    Ok(())
}
