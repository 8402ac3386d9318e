//! Creates and grows the replicated store of `dev up`.

use std::path::Path;

use anyhow::{Result, ensure};
use nestsig_ceremony::{defaults, file_names};
use nestsig_config::{ConfigFields, CoordinatorConfig, files};
use nestsig_raft::{initialize_store, is_replicated_store};
use nestsig_server::earlier_bookmarks::EarlierBookmarks;
use nestsig_server::store_settings::{build_replication_config, create_admin_client};

use super::cluster::{ClusterOptions, Plan};

/// Returns the configuration of each coordinator, or none if the store is embedded.
fn load_member_configs(plan: &Plan) -> Result<Vec<CoordinatorConfig>> {
    let coordinators: Vec<_> = plan.get_replicas(&plan.coordinator_name).collect();
    let members = coordinators.iter().filter(|_| coordinators.len() > 1);
    members
        .map(|node| Ok(CoordinatorConfig::load(&node.directory.join(file_names::CONFIG))?))
        .collect()
}

/// Refuses fewer coordinators than in an earlier run: the rejoin guard would wait for the others.
pub(super) fn check_coordinator_count(directory: &Path, count: usize) -> Result<()> {
    let path = directory.join("coordinator-count");
    let previous_count =
        std::fs::read_to_string(&path).map_or(Ok(1), |text| text.trim().parse())?;
    ensure!(
        count >= previous_count,
        "--coordinators is {count}, expected at least {previous_count} as in an earlier run on {}",
        directory.display()
    );
    Ok(files::replace_public_file(&path, count.to_string())?)
}

/// Before the configurations are replaced: checks an embedded store as `store upgrade` does.
pub(super) fn check_earlier_store(plan: &Plan, options: &ClusterOptions) -> Result<()> {
    let node_directory = &plan.get_first_replica(&plan.coordinator_name).directory;
    let config_path = node_directory.join(file_names::CONFIG);
    let kind =
        ConfigFields::read(&config_path).ok().and_then(|fields| fields.get::<String>("store.kind"));
    if kind.as_deref() == Some("embedded")
        && let Some(bookmarks) = EarlierBookmarks::read_file(&config_path)?
    {
        bookmarks.check_directory(&match &options.store_dir {
            Some(parent) => parent.join("0"),
            None => node_directory.join(defaults::STORE_DIRECTORY),
        })?;
    }
    Ok(())
}

/// Before the coordinators start: turns the first one's store into a replicated one, if needed.
pub(super) fn initialize_replicated_store(plan: &Plan, is_first_run: bool) -> Result<()> {
    let configs = load_member_configs(plan)?;
    let configs = configs.iter().map(|config| build_replication_config(&config.store));
    let configs = configs.collect::<Result<Vec<_>>>()?;
    if let Some(first_config) = configs.first()
        && !configs.iter().any(|config| is_replicated_store(&config.database.directory))
    {
        let directory = &first_config.database.directory;
        ensure!(
            is_first_run || directory.read_dir().is_ok_and(|mut entries| entries.next().is_some()),
            "record store {} is missing or empty, but an earlier run created it; restore it, or accept \
             the loss with `nestsig store init`",
            directory.display()
        );
        initialize_store(first_config)?;
    }
    Ok(())
}

/// After the coordinators start: adds those that are not voting members yet.
pub(super) async fn add_new_members(plan: &Plan) -> Result<()> {
    let configs = load_member_configs(plan)?;
    let Some(config) = configs.first() else { return Ok(()) };
    let client = create_admin_client(config)?;
    let members = client.list_members().await?;
    for (id, address) in build_replication_config(&config.store)?.members {
        if !members.iter().any(|member| member.id == id && member.is_voter) {
            client.add_member(id, &address).await?;
        }
    }
    Ok(())
}
