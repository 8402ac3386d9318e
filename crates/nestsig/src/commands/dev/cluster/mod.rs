//! Turns a topology into the node directories of a test cluster, by playing every owner's part in
//! the key ceremony.

mod configure;
mod identity;
mod membership;
mod options;
mod plan;
mod witnesses;

use std::path::Path;

use anyhow::{Context, Result};
use nestsig_client::{ClusterFile, CoordinatorUrls, Process, TreePins};
use nestsig_config::{Topology, files};
use rayon::prelude::*;

use self::membership::Membership;
pub(super) use self::options::ClusterOptions;
pub(super) use self::plan::{Placement, Plan};
use crate::commands::ceremony::build_client_tls;
use crate::commands::store::create_embedded_store;

/// The directory of the client's credentials, below the cluster's directory.
pub(super) const CLIENT_DIRECTORY: &str = "client";
/// Outlasts an interrupted first run.
const CREATION_MARKER: &str = "store-not-created";

/// Returns whether the cluster in `directory` has never had a store. Otherwise a missing one is lost.
pub(super) fn is_first_run(directory: &Path) -> bool {
    !directory.join(CLIENT_DIRECTORY).exists() || directory.join(CREATION_MARKER).exists()
}

/// Key generation waits for syncs, which the file system commits together if they are concurrent.
const WRITER_THREAD_COUNT: usize = 32;

/// Writes the directory of every node in `plan`. Existing keys and records are kept, and all other
/// files are replaced. With `creates_store`, the first run also creates an embedded store.
///
/// In the returned file, each command starts with `program` and each `pid` is 0.
pub(super) fn write_cluster(
    topology: &Topology,
    options: &ClusterOptions,
    plan: &Plan,
    directory: &Path,
    program: &Path,
    creates_store: bool,
) -> Result<ClusterFile> {
    let creation_marker = directory.join(CREATION_MARKER);
    let first_coordinator =
        plan.get_replicas(&plan.coordinator_name).next().context("no coordinator")?;
    if is_first_run(directory) {
        files::create_private_directory(directory)?;
        files::replace_public_file(&creation_marker, "")?;
    } else {
        let directory = directory.display();
        crate::commands::print_warning(format!(
            "replacing the configurations and enrollments in {directory}, with any edits"
        ));
    }
    let thread_pool = rayon::ThreadPoolBuilder::new().num_threads(WRITER_THREAD_COUNT).build()?;
    let membership = thread_pool.install(|| {
        identity::write_identities(plan, directory)?;
        let membership = Membership::new(topology, plan)?;
        plan.nodes.par_iter().try_for_each(|node| {
            configure::write_config(node, plan, &membership, options)
                .with_context(|| format!("cannot configure `{}`", node.name))
        })?;
        anyhow::Ok(membership)
    })?;
    if creation_marker.exists() {
        if creates_store {
            create_embedded_store(&first_coordinator.directory)?;
        }
        std::fs::remove_file(&creation_marker)?;
    }

    let coordinators = plan.get_replicas(&plan.coordinator_name).map(|node| CoordinatorUrls {
        http_url: format!("https://{}", node.endpoints[plan::HTTP_ENDPOINT].address),
        grpc_url: format!("https://{}", node.endpoints[plan::MAIN_ENDPOINT].address),
    });
    let signer_keys = topology
        .signers
        .iter()
        .map(|name| (name.to_string(), membership.descriptors[name].key.to_string()));
    let processes = plan.nodes.iter().map(|node| Process {
        role: node.role,
        name: node.name.to_string(),
        replica: node.replica,
        pid: 0,
        data_dir: node.directory.path().to_owned(),
        metrics_url: format!(
            "http://{}/metrics",
            plan.processes[node.process_index].metrics.address
        ),
        command: plan.build_command(&plan.processes[node.process_index], program, Path::new("")),
    });
    let mut pins = TreePins::default();
    for (tree, children) in &topology.trees {
        pins.insert_tree(tree, children.iter().map(|child| membership.descriptors[child].key.0));
    }
    Ok(ClusterFile {
        coordinators: coordinators.collect(),
        client_tls: build_client_tls(&directory.join(CLIENT_DIRECTORY)),
        trees: Some(pins),
        signer_keys: signer_keys.collect(),
        processes: processes.collect(),
    })
}

/// Writes a file that every run generates again, and that therefore needs no sync.
fn write_generated_file(path: &Path, contents: impl AsRef<[u8]>) -> Result<()> {
    std::fs::write(path, contents).with_context(|| format!("cannot write {}", path.display()))
}
