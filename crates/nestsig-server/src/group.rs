//! `nestsig group`.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use nestsig_config::{GroupConfig, ValidSettings};
use nestsig_host::{EnrollmentFile, load_enrollments};
use nestsig_musig::{GroupKey, PublicKey};
use nestsig_node::group::{self, Group};
use nestsig_node::parents::ParentLimits;
use nestsig_runtime::{AccessPolicy, IoThread, NodeOptions, OwnerIdentity, WorkerPool};

use nestsig_host::owner::{Cordon, handle_owner_frame};
use nestsig_host::process::{configure_arithmetic, count_cores, run_process, serve_nodes};
use nestsig_host::reload::{
    MachineChange, NodeHost, Restriction, RunningNode, warn_about_fixed_fields,
};
use nestsig_host::settings::{
    build_access_policy, convert_children, describe_installation, generate_seed, load_credentials,
};

/// A group locks no memory, and each of its reservations needs one from every signer below it, so
/// the signers' quotas are the effective limit.
const MAX_RESERVED_NONCES: usize = 1 << 23;

pub(crate) fn run(config_paths: Vec<PathBuf>) -> Result<()> {
    run_process(0, async |signals| {
        let configs = config_paths.iter().map(|path| GroupConfig::load(path));
        let configs = configs.collect::<Result<Vec<_>, _>>()?;
        let workers = configure_shared_arithmetic(&configs)?;
        let threads = (0..configs.len().min(count_cores())).map(|_| IoThread::start());
        let threads = threads.collect::<Result<Vec<_>, _>>()?;
        let mut nodes = std::iter::zip(config_paths, configs)
            .zip(threads.iter().cycle())
            .map(|((path, config), thread)| start_group(thread, &workers, path, config))
            .collect::<Result<Vec<_>>>()?;
        serve_nodes(signals, &mut nodes, Vec::new(), async {}).await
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
) -> Result<RunningNode<GroupHost>> {
    let options = NodeOptions {
        credentials: load_credentials(&initial.node, &initial.tls)?,
        listen: Some(initial.listen),
        access_policy: build_group_policy(&initial),
        workers: workers.clone(),
    };
    nestsig_host::persist_revocations(&options.credentials, &config_path);
    let describe_file = || config_path.display().to_string();
    let machine_config = build_machine_config(&initial).with_context(describe_file)?;
    let enrollment_file =
        EnrollmentFile::new(compute_key(&initial)?, machine_config.enrollments.clone());
    let mut group = Group::new(machine_config, *generate_seed()?).with_context(describe_file)?;
    group.set_installation(&describe_installation(&config_path, initial.listen));
    let cordon = Arc::new(Cordon::new(&config_path, initial.cordoned));
    group.set_cordoned(Instant::now(), cordon.is_set());
    let handle = thread.spawn_node(group, options, |effect, _| match effect {})?;
    let owner_cordon = cordon.clone();
    handle.serve_owner(move |group, now, frame| {
        let result = handle_owner_frame(frame, |request| owner_cordon.record_request(request));
        group.set_cordoned(now, owner_cordon.is_set());
        result
    });
    let host = Arc::new(GroupHost { initial: initial.clone(), enrollment_file, cordon });
    Ok(RunningNode::new(handle, host, config_path, initial))
}

fn build_group_policy(config: &GroupConfig) -> AccessPolicy {
    AccessPolicy { owner: OwnerIdentity::Key, ..build_access_policy(&config.parents) }
}

/// What a running group has outside its state machine.
struct GroupHost {
    initial: GroupConfig,
    enrollment_file: EnrollmentFile,
    cordon: Arc<Cordon>,
}

impl NodeHost for GroupHost {
    type Machine = Group;
    type Config = GroupConfig;

    fn build_access_policy(&self, config: &GroupConfig) -> AccessPolicy {
        build_group_policy(config)
    }

    fn prepare_change(self: Arc<Self>, config: GroupConfig) -> Result<MachineChange<Group>> {
        warn_about_fixed_fields!(self.initial, config, [listen]);
        let machine_config = build_machine_config(&config)?;
        Ok(Box::new(move |group| {
            let enrollments = machine_config.enrollments.clone();
            group.reconfigure(machine_config)?;
            self.enrollment_file.set_enrollments(enrollments);
            group.set_cordoned(Instant::now(), self.cordon.reconfigure(config.cordoned));
            Ok(())
        }))
    }

    fn prepare_restriction(
        self: Arc<Self>,
        config: GroupConfig,
        settings: &mut ValidSettings,
    ) -> Restriction<Group> {
        let enrollments =
            self.enrollment_file.read_restrictions(settings, &config.enrollments, &config.parents);
        Box::new(move |group| {
            enrollments.inspect(|enrollments| group.restrict_enrollments(enrollments));
            if self.cordon.reconfigure(config.cordoned) {
                group.set_cordoned(Instant::now(), true);
            }
        })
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
