//! `nestsig ceremony`.

use std::path::PathBuf;

use anyhow::Result;
use nestsig_ceremony::GuidedCeremony;
use nestsig_config::{HexBytes, Name};

use crate::commands::store::create_store;
use crate::commands::{print_line, print_warning};

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Do all that an owner can do now, and say which file to send to whom. It can be repeated.
    Next {
        /// The owner's name in the manifest.
        #[arg(long, value_name = "NAME")]
        owner: Name,
        /// The manifest. The command reads and writes all other files in its directory.
        #[arg(long, value_name = "FILE", default_value = "ceremony.toml")]
        manifest: PathBuf,
        /// The confirmation code, as compared with all other owners. Without it, nothing is installed.
        #[arg(long, value_name = "CODE")]
        confirm: Option<HexBytes<32>>,
    },
}

pub(crate) fn run(Command::Next { owner, manifest, confirm }: Command) -> Result<()> {
    let mut ceremony = GuidedCeremony::open(&manifest, owner)?;
    let result = ceremony.run_steps(confirm, &create_store);
    ceremony.warnings.iter().for_each(print_warning);
    ceremony.lines.iter().try_for_each(print_line)?;
    result
}
