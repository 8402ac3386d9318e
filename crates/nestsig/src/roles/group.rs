//! `nestsig group`.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use nestsig_config::{ConfigFields, GroupConfig, Name};
use nestsig_host::{load_enrollments, load_valid_enrollments};
use nestsig_musig::{GroupKey, PublicKey};
use nestsig_node::group::{self, Group};
use nestsig_node::parents::ParentLimits;
use nestsig_runtime::{IoThread, NodeOptions, WorkerPool};

use nestsig_host::owner::{Cordon, build_owner_access_policy, handle_owner_frame};
use nestsig_host::process::{configure_arithmetic, count_cores, run_process, serve_nodes};
use nestsig_host::reload::{Reconfiguration, Restrictions, RunningNode, warn_about_fixed_fields};
use nestsig_host::settings::{convert_children, generate_seed, load_credentials};

/// A group locks no memory, and each of its reservations needs one from every signer below it, so
/// the signers' quotas are the effective limit.
const MAX_RESERVED_NONCES: usize = 1 << 23;

pub(super) fn run(config_paths: Vec<PathBuf>) -> Result<()> {
    run_process(0, async |signals| {
        let configs = config_paths.iter().map(|path| GroupConfig::load(path));
        let configs = configs.collect::<Result<Vec<_>, _>>()?;
        let workers = configure_shared_arithmetic(&configs)?;
        let threads = (0..configs.len().min(count_cores())).map(|_| IoThread::start());
        let threads = threads.collect::<Result<Vec<_>, _>>()?;
        let nodes = std::iter::zip(config_paths, configs)
            .zip(threads.iter().cycle())
            .map(|((path, config), thread)| start_group(thread, &workers, path, config))
            .collect::<Result<Vec<_>>>()?;
        serve_nodes(signals, &nodes, Vec::new(), async {}).await
    })
}

fn configure_shared_arithmetic(configs: &[GroupConfig]) -> Result<WorkerPool> {
    let first = &configs.first().context("--config: expected at least 1 file, got 0")?.node;
    for GroupConfig { node, .. } in configs {
        ensure!(
            (node.arithmetic, node.worker_threads) == (first.arithmetic, first.worker_threads),
            "groups `{}` and `{}` share a process, so expected equal node.arithmetic and \
             node.worker_threads",
            first.name,
            node.name
        );
    }
    configure_arithmetic(first)
}

fn start_group(
    thread: &IoThread,
    workers: &WorkerPool,
    config_path: PathBuf,
    initial: GroupConfig,
) -> Result<RunningNode<Group>> {
    let options = NodeOptions {
        credentials: load_credentials(&initial.node, &initial.tls)?,
        listen: Some(initial.listen),
        access_policy: build_owner_access_policy(&initial.node.name, &initial.parents),
        workers: workers.clone(),
    };
    let mut group = build_machine_config(&initial)
        .and_then(|machine_config| Ok(Group::new(machine_config, *generate_seed()?)?))
        .with_context(|| config_path.display().to_string())?;
    let cordon = Arc::new(Cordon::new(&config_path, initial.cordoned));
    group.set_cordoned(Instant::now(), cordon.is_set());
    let (key, name) = (compute_key(&initial)?, initial.node.name.clone());
    let handle = thread.spawn_node(group, options, |effect, _| match effect {})?;
    let [owner_cordon, restricted_cordon] = [(); 2].map(|()| cordon.clone());
    // A parent of the same name is indistinguishable from the owner.
    if !initial.parents.contains(&name) {
        handle.serve_owner(move |group, now, frame| {
            let result = handle_owner_frame(frame, |request| owner_cordon.record_request(request));
            group.set_cordoned(now, owner_cordon.is_set());
            result
        });
    }
    Ok(RunningNode {
        handle,
        config: initial.node.clone(),
        config_path: config_path.clone(),
        read_restrictions: Arc::new(move |fields| {
            read_restrictions(fields, &name, key, restricted_cordon.clone())
        }),
        read_reconfiguration: Arc::new(move || {
            read_reconfiguration(&config_path, &initial, cordon.clone())
        }),
    })
}

fn read_reconfiguration(
    config_path: &Path,
    initial: &GroupConfig,
    cordon: Arc<Cordon>,
) -> Result<Reconfiguration<Group>> {
    let config = GroupConfig::load(config_path)?;
    warn_about_fixed_fields!(initial, config, [listen]);
    let machine_config = build_machine_config(&config)?;
    Ok(Reconfiguration {
        access_policy: build_owner_access_policy(&initial.node.name, &config.parents),
        node: config.node,
        change_machine: Box::new(move |group| {
            group.reconfigure(machine_config)?;
            group.set_cordoned(Instant::now(), cordon.reconfigure(Some(config.cordoned)));
            Ok(())
        }),
    })
}

fn read_restrictions(
    fields: &ConfigFields,
    name: &Name,
    key: PublicKey,
    cordon: Arc<Cordon>,
) -> Restrictions<Group> {
    let (enrollments, parents) =
        (load_valid_enrollments(fields, key), fields.get::<Vec<_>>("parents"));
    let is_cordoned = fields.get("cordoned").filter(|&is_cordoned| is_cordoned);
    Restrictions {
        access_policy: parents.map(|parents| build_owner_access_policy(name, &parents)),
        change_machine: Box::new(move |group| {
            enrollments.inspect(|enrollments| group.restrict_enrollments(enrollments));
            if cordon.reconfigure(is_cordoned) {
                group.set_cordoned(Instant::now(), true);
            }
        }),
    }
}

fn compute_key(config: &GroupConfig) -> Result<PublicKey> {
    Ok(GroupKey::new(convert_children(&config.children)?.iter().map(|child| child.key))?.key())
}

fn build_machine_config(config: &GroupConfig) -> Result<group::GroupConfig> {
    Ok(group::GroupConfig {
        name: config.node.name.as_str().into(),
        children: convert_children(&config.children)?,
        enrollments: load_enrollments(&config.enrollments, compute_key(config)?, &config.parents)?,
        limits: ParentLimits {
            parent_count: config.parents.len(),
            max_reserved_nonces: MAX_RESERVED_NONCES,
            ..ParentLimits::default()
        },
    })
}
