//! `nestsig bench`.

use anyhow::{Result, ensure};
use nestsig_client::ClusterFile;

use super::{CommonArguments, print_line};

#[derive(clap::Args)]
pub(crate) struct Arguments {
    #[command(flatten)]
    common: CommonArguments,
    #[command(flatten)]
    options: nestsig_bench::Options,
}

pub(super) fn run(Arguments { common, options }: Arguments) -> Result<()> {
    if let Some(path) = &options.history {
        nestsig_config::files::check_output(path, "a history", nestsig_bench::is_history)?;
    }
    let report = nestsig_bench::run_benchmark(&ClusterFile::load(&common.cluster)?, options)?;
    print_line(if common.json { serde_json::to_string(&report)? } else { report.to_string() })?;
    let invalid_count = report.get_invalid_count();
    ensure!(invalid_count == 0, "{invalid_count} signatures do not verify");
    ensure!(!report.is_interrupted, "a signal ended the run early");
    Ok(())
}
