//! `nestsig store coordinators`: the recorded coordinators of a PostgreSQL store.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use nestsig_config::CoordinatorConfig;
use nestsig_server::store_settings::build_postgres_config;
use nestsig_store_postgres::{PostgresConfig, PostgresStore};

use crate::commands::print_line;

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// A coordinator's configuration file.
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// The coordinator to remove. Reservations that only it could reach then count as lost.
    #[arg(long, value_name = "NAME")]
    remove: Option<String>,
}

#[tokio::main(flavor = "current_thread")]
pub(super) async fn run(arguments: Arguments) -> Result<()> {
    let config = build_postgres_config(&CoordinatorConfig::load(&arguments.config)?.store)?;
    let store = PostgresStore::connect(PostgresConfig { connection_count: 2, ..config }).await?;
    let names = store.list_coordinators().await?;
    let Some(name) = arguments.remove else { return names.into_iter().try_for_each(print_line) };
    ensure!(names.contains(&name), "--remove: expected one of {names:?}, got {name:?}");
    store.remove_coordinator(&name).await?;
    print_line(format!("Removed {name}."))
}
